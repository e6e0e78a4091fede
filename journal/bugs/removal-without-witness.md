# A removal that preceded every answer of a run had no witness

An independent model reviewer of the hub found it. After a hub restore, the result was lost and stayed charged, or `failed` became `incomplete`.

## Cause

The witnesses are chosen once, among the hospitals that have answered and those outside the run. A fresh run over all hospitals has neither.

## Fix

With fewer than two such witnesses, all of the run's pending hospitals are asked as well.

The reviewer also read that an exclusion had no witness if a late answer caused it while the run awaited an unsynced hospital. It now gets the same kind of entry.
An independent model tester of the core saw runs go from `failed` to a charged result, after all hospitals had missed a short deadline. So an expiry now chooses
its witnesses in the same way. Such a run closes up to 0.25 s later.

## Tests

`test_a_run_that_every_hospital_has_missed_is_not_computed_again`, `test_a_removal_that_precedes_every_answer_survives` and `test_the_reason_of_a_late_decline_after_a_reboot_survives` in `tests/hub/test_lost_results.py`.
