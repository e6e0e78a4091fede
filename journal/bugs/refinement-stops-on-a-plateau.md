# A relative margin stopped as `no_progress` although more epsilon would meet it

An independent model tester of the clients saw this in about 1 of 30 calls for some means and medians.

**Cause.** A plan ended if one refinement left the margin above 95% of the last. Declared bounds and a quantile's bins keep an interval constant over a range of epsilon, and noise can do so by chance.

**Fix.** Before it stops, the client combines the same partials again as if they had the largest affordable epsilon. If that meets the target, the plan continues. This reads only released values.

Each row is 100 simulated plans on 20,000 synthetic visits, with Laplace noise and a limit of epsilon 2.

| Statistic and target | `no_progress` before, after | `met` before, after | Mean epsilon before, after |
|---|--:|--:|--:|
| Mean pressure within bounds, 5% | 2, 0 | 98, 100 | 0.57, 0.58 |
| Mean age from 80, 3% | 2, 0 | 98, 100 | 0.77, 0.78 |
| Median pressure, 3% | 2, 0 | 98, 100 | 0.44, 0.44 |
| Median age, 2% | 82, 68 | 12, 10 | 1.93, 2.48 |

**Cost.** In the last row the target is about one bin, so the prediction is itself a matter of noise, and the further steps gain nothing. Two targets beyond any affordable epsilon cost the same as before.

**Tests.** `test_a_refinement_continues_past_a_constant_margin` in `tests/privacy/test_accuracy_first.py`, and `test_a_constant_margin_continues_only_if_the_limit_meets_the_target` in `tests/aggregator/test_accuracy.py`.
