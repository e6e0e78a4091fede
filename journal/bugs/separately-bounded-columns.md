# Two separately bounded columns divide to 1.0 for 0.1

An independent model tester confirmed this known issue. Each patient has 3 inpatient stays among 30 visits, and the bound is 3. Both columns are 3,000.

**Cause.** Each aggregate keeps its own rows. The stays are exact, and the visits are cut off. The result says so, and their interval is open above, so the quotients that the two intervals allow reach from 0 to 1.

## Attempts

**One sample for two counts if one filter implies the other,** as a versioned rule. The table has the errors without noise, on 300,000 synthetic visits with seed 0.

| Numerator | Bound | Count, separate | Count, shared | Quotient, separate | Quotient, shared |
|---|--:|--:|--:|--:|--:|
| Inpatient visits | 3 | -22% | -74% | +196% | -2% |
| | 10 | -4% | -43% | +68% | -1% |
| Deaths | 3 | 0% | -43% | +279% | +117% |
| | 10 | 0% | -15% | +74% | +47% |

It was rejected. It makes an exact column wrong for every reader, and leaves the quotient wrong wherever the events do not grow with a patient's rows. SQL that divides the two gets this rule already.

**A refusal of such a pair, unless the request chooses its samples,** as a model's review proposed. That test holds for 4 of the 76 shipped statistics without a model, two of them examples. It was rejected,
since it refuses documented SQL, and both choices are the columns of the table above. It would also miss two requests with one count each.

**No estimate for a column whose cut-off is detected.** That is post-processing, so it keeps the privacy promise, and a reader could not divide the columns. On 300,000 synthetic visits at one hospital, with seed 0 and epsilon 1,
9 of the 81 examples and evaluation statistics without a model have such a column. They would be charged and lose it, although a count is then a valid lower limit. It was rejected.
By the second argument below, it would also miss the data in which few patients are cut off.

**A refusal on evidence.** Chosen. `client/quotient_checks.py` finds the shown counts or sums whose rows are among another's, and counts on synthetic rows what the limit keeps of each.
If that would more than double their quotient, the request is refused before anybody approves. Selecting the quotient too always satisfies it, since the two then share a sample.
Of 201 request files, 8 have such a pair, which costs them 0.1 s, and none is refused. The factor is a judgment: 1.25 was tried first, and refused one benchmark statistic whose quotient is 1.6 times too high.
That one still runs, with its notice and covering intervals. Approved requests are not checked, and no value changes.

## Why no release avoids it

1. **Within the row bound.** Take any rule that computes its totals from at most 3 rows of a patient for each aggregate, and counts the patients who have more. Give 500 patients 3 stays each, and 500 others
   either 57 or 597 equal outpatient visits. Whichever rows the rule keeps, every total and count is the same for both datasets, and so is the distribution of the result. The true quotients are 0.05 and 0.005,
   so no result is within a factor of 3 of both.
2. **With any private release.** Let D have 1,000 patients with 3 stays each and no other visit. Let D' add two patients with 13,500 outpatient visits each, which the default schema admits. The true quotients are 1.0
   and 0.1. Let S be the results that give a quotient below 0.5, give none, or have a notice. A right result for D' is in S, and one for D is not. With Laplace noise, differential privacy gives P(S | D) >= P(S | D') / exp(2 epsilon).
   At epsilon 0.1, a release that is right for D' in 95% of the runs is wrong, withheld or called biased for D in 77%. A refusal of the SQL is in S for both.

The first argument covers many affected patients, for whom the result has its notice and a larger bound is the remedy. The second shows that no other mechanism removes the bias on all data. An independent model reader checked both, and derived at least 85% for Gaussian noise from Pinsker's inequality. A bound of
`patient_row_limit` is unbiased, and pays with noise that hides both quotients. Independent model testers gave and confirmed an earlier form of the first argument.

**Wrong guess.** An earlier argument was that no release under this bound makes both the first column and the quotient right. On the first data, `count_if(x)` and `avg(x::INT)` give 3,000 and 0.106. That holds
only if all patients are alike.

**Tests.** In `tests/aggregator/test_result_claims.py`, `test_separate_columns_with_a_distorted_quotient_are_refused` has the refusal, and `test_a_bounded_release_cannot_tell_two_quotients_apart` has the datasets of the first argument.
