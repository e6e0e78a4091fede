# Noise alone made results state that they were biased

**Found by** an independent model tester of the console.

**Symptom.** 7 of 200 runs of the README's example said "the result is biased", although nothing was cut off.

**Cause.** A cut-off count was detected if its 95% interval excluded 0, which noise does for 2.5% of counts.

**Fix.** Noise alone now passes the threshold in one of 10,000 results. A smaller count whose interval excludes 0 says
"may be biased", gives the remedy, and still adds its column to a data frame.

**Cost.** The warning's heading needs a count two to three times as large.

**Test.** `tests/aggregator/test_result_claims.py`: `test_noise_alone_is_not_stated_as_bias`.
