# After a power loss between `group add` and `group remove`, the advice named an address that was taken

An independent model tester of the operator's tools suspected a stopped group. On real processes the hub did wait for the dead replica, and asked to start it under the same name and address, which its replacement had.

## Cause

The advice was too narrow. A replica tells its peers its address when it connects, so the empty replica can start at any address. The hub then elected a leader, and `group remove` and a run succeeded.

## Fix

The status and the guide say so. Only those texts changed, so there is no new test.
