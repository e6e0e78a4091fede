# A hospital that joined after a loss counted toward the half that reopens the hub

An independent model tester of the core suspected it, and a tester of restores showed it on real processes. Two of three hospitals had stored a revocation, and were down at a restore.
The third and a new hospital made two of four, and the revoked researcher got a result.

## Cause

Every member that had returned its records counted, also one that had joined too late to hold any. The check for lost removals counted in the same way.

## Fix

A member whose admission is not durable counts only while it is absent. An admission becomes durable only once most earlier members have stored it, and so have returned. That state survives a reboot and a backup.
At an empty hub the first admission is durable at once, so a returned roster with unknown names makes every member that it lacks uncertain again.

## An empty hub

If every disk of the hub is empty and only the new hospital has connected, no count can tell it from a new network, which must open. [Its machines now keep the list themselves](revocation-lost-with-data-directories.md).

## Test

`test_a_new_hospital_does_not_count_toward_the_half_that_ends_the_wait` in `tests/hub/test_changes_after_loss.py`.
