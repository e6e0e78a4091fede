# After a replacement of a researcher's keys, her fit always failed

**Found by** an independent model tester of operations. It was a regression of [continuing an undelivered fit](repeated-fit-pays-twice.md).

**Symptom.** A researcher lost her machine and got new keys. Each `model fit` of a question that she had fitted before failed with "the profile's partial_key does not open the partial".

**Cause.** The new machine had no copy of her latest fit, so the client took that for undelivered, and continued it.

**Fix.** It continues only a fit whose partials the profile's key opens.

**Test.** `test_fit_of_a_replaced_partial_key_is_not_continued` in `tests/cli/test_interrupted_spending.py`.
