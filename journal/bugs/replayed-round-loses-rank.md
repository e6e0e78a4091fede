# After a crash of the hub's replicas, a waiting margin passed a fit's last round

An independent model tester of charges found it on real processes. A hospital was paused in a fit's last round, and the replicas were killed one at a time. The fit or the margin then lost that hospital, after a charge.

## Cause

A replica skipped replayed [reservations](hub-restart-reorders-reservations.md), so it ranked a replayed admission after the last of them, and thus after the waiting margin. A renewal restores only the rounds without a run.

## Fix

A first fix gave a replayed admission rank 0. Ranks are now [part of the hub's state](hub-restart-reorders-reservations.md), so a replay gives the same ones.

## Test

`test_a_replayed_last_round_precedes_a_waiting_run` in `tests/hub/test_reservations.py`.
