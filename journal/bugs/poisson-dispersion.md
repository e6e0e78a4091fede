# A Poisson model's dispersion was 600 on Poisson data, and too small on others

Found by independent model testers. A rare count with a bound of 50 had a standard error of 0.35 for 0.014. Where only the patients with small
means were overdispersed, 42 of 60 intervals covered.

**Cause.** The squared residuals of the first round, which predicts far too many events, were pooled with the error of a much smaller sum.
And one ratio of squared residuals to means describes the patients with the largest means.

**Fix.** An earlier round's squares have an error in proportion to their own size. A round also releases the squared residuals times each product
of two features, which gives the sandwich variance. It is shrunk toward one dispersion where noise explains the difference, and is never below the
Poisson variance. Pearson's dispersion was rejected: it is unbounded for small means, and covered only 54 of those 60.

**Cost.** The new sums take 2% of a round's cost, and nearly double the number of its sums. The limit of a model's components rose from 384 to 512.

**Test.** `test_dispersion_of_a_rare_poisson_count_is_1` and `test_poisson_variance_follows_the_dispersion_of_each_group` in
`tests/inference/test_model_coverage.py`.
