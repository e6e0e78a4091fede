# After a change of addresses, the empty replacement of a joined replica was never dialed

An independent model tester of the operator's tools followed the guide after a power loss. The group waited for a replica that was running, and the hub refused a vouch.

## Cause

The founders' logs had the joined replica's first address, and they learned a later one only from its greeting. A joining replica without a log dialed nobody.

## Fix

It dials the members of its configuration until it has a membership. `node vouch` also prefers the address that answers.

## Test

`test_empty_replacement_of_a_joined_replica_announces_its_new_address` in `tests/consensus/test_restored_members.py`.
