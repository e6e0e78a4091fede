# A replacement at a dead member's address answered for that member

Found by an independent model tester of the operator's tools. The manual suggests pointing the old host name at the new machine.

**Symptom.** At a hospital, `group wait` passed and listed three healthy replicas of four, and stopping one then halted the group. At the hub,
`group add` failed for ever, since the empty joiner answered as the dead voter and so had to have every blob. By reading, one disk also counted
as two copies of a blob or a dataset.

**Cause.** Only consensus checked the name in a peer's certificate. The status, the blob stores and the count of datasets knew members by address.

**Fix.** A blob store's connection must reach the expected name. A hospital counts copies by the name that answered. `group status` and
`dataset snapshots` have a row for each name.

**Cost.** None.

**Tests.** `test_another_node_at_a_members_address_does_not_answer_for_it` in `tests/transport/test_group_client.py`, and the tests of a shared address in
`tests/consensus/test_group_status.py` and `tests/owner/test_member_removal.py`.
