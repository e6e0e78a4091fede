# After a crash of the hub's replicas, a waiting margin passed a fit's last round

An independent model tester of charges found it on real processes. A hospital was paused in a fit's last round, and the replicas were killed one at a time. The fit or the margin then lost that hospital, after a charge.

## Cause

A replica skips replayed [reservations](hub-restart-reorders-reservations.md), so it ranked a replayed admission after the last of them, and thus after the waiting margin. A renewal restores only the rounds without a run.

## Fix

A replayed admission has rank 0, as a run from a snapshot has.

## Cost

At that replica, a waiting run also counts the replayed open runs that had followed it.

## Test

`test_a_replayed_last_round_precedes_a_waiting_run` in `tests/hub/test_reservations.py`.
