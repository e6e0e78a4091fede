# In a container with systemd, every restart of the service deleted the witness

An independent model tester of the operator's tools found it by reading. It was not run under systemd.

## Cause

In a container, `node init` chose a witness under `/var/tmp`, which the unit's `PrivateTmp` empties. Each restart then counted as a reboot, so a restarted majority waited for every replica.

## Fix

`node init` chooses `/dev/shm` wherever systemd runs, and `node check` warns of an existing witness under `/tmp` or `/var/tmp` there.

## Test

`test_witness_is_in_no_directory_that_the_service_gets_empty` in `tests/deploy/test_witness_directory.py`.
