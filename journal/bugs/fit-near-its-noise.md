# A fit near its noise converged with less than half of the slope

Found by an independent model tester of studies. Of 1,600 linear fits, 124 gave an estimate. They averaged 6.2 for 15, and 32 covered it.

**Cause.** A weak cohort passes the test of its information only if noise has inflated that information, which shrinks both the slope and its interval.

**Fix.** The interval reaches the far limit of Fieller's, with the information's lower confidence limit conditional on passing the test
(`inference/variances.py`). Requiring 6 deviations was rejected, since it would refuse sound fits and only move the selection.
A rare level has the same fault on the scale of its events. `inference/levels.py` widens its interval, or opens one end.

**Wrong guess.** The conditional limit is unbounded near the threshold, so it needs a floor. At one deviation, five cohorts covered 83 to 93%,
against 0 to 68% before. At half a deviation they covered 93 to 96%. Six fresh cohorts with 1,000 fits each then covered 93 to 96%.

**Cost.** The same fits give an estimate as before, but near the threshold their intervals are up to about 7 times wider.

**Test.** `test_linear_model_whose_information_is_near_its_noise` in `tests/inference/test_model_coverage.py`, and
`test_level_with_hidden_events_has_an_infinite_limit` in `tests/inference/test_regression.py`.
