# Changing all addresses stranded a learner

**Found by** an independent model tester of the operator's tools. The learner stayed unreachable.

**Cause.** The documented configuration of a learner listed only itself, so no machine knew the other side's new
address.

**Fix.** The procedure lists the voters, and "Change addresses" has older learners add them. No code can find an address
that no machine has.

**Tests.** `tests/deploy/test_hub_procedures.py` executes the procedure; the change of addresses was checked with the
tester's script.
