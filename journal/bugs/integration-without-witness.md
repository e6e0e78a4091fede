# A request that only removed hospitals had approved could not be read

An independent model tester found it in the first version of the hub's [recovery](absent-hospital-after-hub-restore.md).

**Cause.** Only a request's own members could witness its integration.

**Fix.** Other hospitals witness it, as they do its other outcomes. Each hospital still verifies the approvals before it runs anything.

**Test.** `test_another_hospital_witnesses_the_integration_of_removed_ones` in `tests/hub/test_recovery.py`.
