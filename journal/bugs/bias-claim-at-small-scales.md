# At an epsilon above 50, noise alone could make a result say "biased"

**Found by** a model developer, while setting the threshold of omitted patients. The rate was about 1 in 1,000 for a promised 1 in 10,000.

**Cause.** The threshold came from continuous noise of equal variance. Discrete noise of a small scale has a heavier tail than that.

**Fix.** The threshold uses continuous noise of the same scale.

**Test.** `test_a_count_that_small_discrete_noise_explains_is_not_detected` in `tests/aggregator/test_result_claims.py`.
