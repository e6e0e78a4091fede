# The retry of a catalog's replaced, incomplete run was refused

**Found by** an independent model tester of the fixes to charges. It was a regression of two fixes together.

**Symptom.** `run submit --retry-excluded` said that it did not repeat the incomplete run, although only the excluded hospital would have paid.

**Cause.** A replaced run of a catalog is not offered as an earlier run, since reading it publishes nothing. The retry's check took that for an unequal question.

**Fix.** A retry, on the command line or in the console, also finds a replaced run that is incomplete. It never reads that run.

**Test.** `test_retry_of_a_replaced_catalog_run_charges_only_the_excluded` in `tests/promises/test_wasted_charges.py`.
