# After an abandonment, a healthy hospital could not integrate a returned request

An independent model tester found it in the first version of the hub's [recovery](absent-hospital-after-hub-restore.md).

**Cause.** Only the abandoned hospital would have sent its own approval.

**Fix.** Hospitals return all endorsements of their integrations.

**Test.** `test_a_returned_request_has_the_approval_of_an_absent_hospital` in `tests/hub/test_lost_results.py`.
