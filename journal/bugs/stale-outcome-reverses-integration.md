# A stored outcome of an abandoned history made an integrated request withdrawn

**Found by** an independent model tester of the fixes to the hub. It was a regression of [stored outcomes](lost-rejection-stays-unreadable.md).

**Symptom.** A request was withdrawn, both groups were restored to the time before, and it was then integrated and run. The hospital was later restored from a backup that had the withdrawal.
At the next restore of the hub, the request read `withdrawn` for good.

**Cause.** The outcome is no ledger entry, so it outlived the veto when the hospital adopted the hub's branch. It was returned before the integration.

**Fix.** A hospital that discards ledger records forgets every stored outcome. Its session fetches those that still apply, as after any restore.

**Test.** `test_an_outcome_of_a_discarded_history_is_not_returned` in `tests/owner/test_kept_requests.py`.
