# After a reboot or restore of the hub, one absent hospital stopped every fit

**Found by** an independent model tester of recovery.

**Symptom.** After a reboot of the hub, a fit that named an absent hospital was refused, even once that hospital was removed. After a restore,
so were the fits of requests that did not name it. The backup's policy of that hospital also refused valid Gaussian runs.

**Cause.** A round's idempotency key counted as the caller's own, for which an absent hospital may hold a result. Each round also began with a read of its
run's id, and a restored hub refuses every unknown id while any member is absent. The check for zCDP trusted the last report of an unsynced hospital.

**Fix.** The client [draws a fit's id first](repeated-fit-pays-twice.md), so it knows that the keys of its rounds are new, and reads nothing. A continued fit asks whether
the key is used, which concerns only the request's hospitals. The check for zCDP [ignores an unsynced hospital](refused-run-admitted-by-delayed-copy.md).

**Tests.** `tests/cli/test_fits_after_hub_faults.py`, and `test_the_policy_of_an_absent_hospital_refuses_no_gaussian_run` in `tests/hub/test_refused_runs.py`.
[The lists of catalogs](one-loss-fails-catalog-lists.md) have their own entry.
