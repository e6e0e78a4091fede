# A linear model's intervals covered 75% when the variance differed between groups

Found by an independent model tester of numbers. Costs were gamma distributed, and twice as high for the 10% with a disease. On real processes,
150 of 200 intervals contained the true difference.

**Cause.** The fit used one dispersion. It had one round, at coefficients of 0, so it had no residuals for a sandwich variance.

**Fix.** A linear model has two rounds, with 10% and 90% of the cost. The second releases the squared residuals of the first round's coefficients times each
product of two features. The score stays that of coefficients of 0, since a residual has twice the outcome's range, and so both rounds pool exactly.
A term's variance is the largest of the sandwich, that of one dispersion, and the deviation of the sandwich's noise. The same script now gives 190 of 200.
In process, the worst term of that tester's costs covers 93.7 to 98% of 400 fits at eleven sizes and epsilons from 3,000 to 2 million patients, where it covered 74% at the largest.

A request of 0.4 has one round. Hospitals decline it as `needs_revision`, `request resubmit` adds the round, and its stored fits open with a notice.

**Rejected.** One round would need the features' fourth moments, which are 10,626 sums for 20 terms. A floor of one dispersion in every direction,
as for Poisson models, with the noise added in quadrature, covered 98.6% where 97% is the tests' limit.

**Cost.** One more round. The squares take 15% of a round and not 3%, so a Laplace fit has about 25% more noise and a Gaussian one 7%. For 4 terms and 12 hospitals,
the recommended cohort rose from 66,000 to 100,000 and from 37,000 to 42,000. With 1,000 patients at epsilon 10, noise hides the squares, and intervals cover over 99%.

**Test.** `test_linear_variance_follows_the_variance_of_each_group` in `tests/inference/test_model_coverage.py`,
`test_linear_model_of_an_earlier_release_is_read_but_needs_revision` in `tests/inference/test_regression.py`, and
`test_linear_model_with_one_round_is_resubmitted_with_two` in `tests/inference/test_fits.py`.
The test of a linear model near its noise now takes 1,500 fits and not 400. Its limit of 90% failed by chance on 38 estimates, and on the 28 of the first 400 fits, where 10,000 fits covered 96%. An independent model tester got 94.9% on unused seeds, and 69% from a mutant.
Another found intervals about 2.6 times as wide as before at 2,090 patients and epsilon 5, in two fits each, so a small cohort pays more than the added noise suggests.
