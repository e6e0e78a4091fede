# A Poisson model of a capped count was biased

Found by an independent model tester of studies. With `least(stays, 10)` and an offset, 4 of 40 intervals covered the pooled estimate.

**Cause.** A round gave less weight to a patient whose prediction exceeded the mean limit. Under a cap, all those residuals are negative, and
their sum moved the estimate while noise still hid it.

**Fix.** A round now limits the residual instead. It is exact until the prediction exceeds the limit plus the count, which for capped
patients is twice as far, at the same sensitivity. The count of predictions above the limit still raises it, and now also widens the interval.

**Wrong guess.** Counting only the patients whose residual is limited gave 21 to 94% coverage, since the limit then rises too late.
Widening by the upper limit of the omitted sum was not built: its noise is several times the score's, in every cohort.

**Measured.** `_OMITTED_SHARE` was set on six cohorts. On four others, with another seed, 400 fits each and 12 hospitals, the least coverage of a
term rose from 45 to 71% to 95 to 97%. Fits without an estimate fell from 0.5 to 2.3% to at most 0.8%.

**Cost.** The release changed, so Poisson requests of 0.4 are declined as `needs_revision`. Their stored fits open with a notice.

**Test.** `test_poisson_model_of_a_capped_count` in `tests/inference/test_model_coverage.py`.
