# Changing all addresses stranded a learner

**Today.** Fixed. A learner that lists only itself names the repair, and no test of it is an expected failure. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of the operator's tools. The learner stayed unreachable.

**Cause.** The documented configuration of a learner listed only itself, so no machine knew the other side's new
address.

**Fix.** The procedure lists the voters, and "Change addresses" has older learners add them. `node init` refuses a
replica that lists only itself.

**What remains.** A learner's file from release 0.2 that is not completed. No code can find an address that no machine
has, and refusing to start with such a file would stop every such learner at its upgrade.

**Tests.** `tests/consensus/test_learner_addresses.py`, with an expected failure for the remainder, and
`test_init_refuses_a_configuration_that_cannot_work`.
