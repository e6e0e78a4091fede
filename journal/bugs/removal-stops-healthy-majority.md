# `group remove` stopped a group that had a healthy majority

Found by an independent model reviewer of the consensus code, and shown on real processes.

**Symptom.** With two of five replicas dead, the removal of one of them timed out, and the group committed nothing afterwards, not even
a revocation. A hub of three stopped likewise when a learner that was not its last member was removed while one voter was down.

**Cause.** A voter's addition commits only once a majority of the previous voters has it. The leader recognized an addition as any
membership that was not shorter than the previous one and ended with a voter. A removal's first entry, which only marks a member as
leaving, has that form too, and so has its cancellation. It then needed 3 of the first 4 voters, and held back every later entry.

**Fix.** The rule applies only if the number of voters has grown.

**Cost.** None.

**Test.** `tests/simulation/test_membership_with_dead_voters.py` runs every removal, cancellation and addition in seven layouts of voters
and learners, with every tolerated set of dead voters. 24 of its 220 cases failed before the fix. No earlier test had combined a removal
with the largest tolerated set.
