# Recovered policies and removals of data owners never reached a restored hub

Found by an independent model tester of the operator's tools.

**Symptom.** After restores of the hospital, the hub and the hospital, a budget of 1 was 10, and a removed data owner was listed.

**Cause.** Receipts omitted the copies of recovered changes, since a receipt that ended with an early copy would undo the later
changes in the next recovery. A restored hub had lost the originals too.

**Fix.** Receipts carry every copy. A record and its copies share an origin id, from their time and content, and a recovery
applies each origin once. A hub whose latest receipt has nothing new no longer causes a recovery, which used to cost the escrow
allowance. The upgrade adds the copies that 0.1 and 0.2 omitted.

**Wrong guess.** The first fix sent the copies only once the hub was seen to lack the recovered receipt. A random test of restores
from any backup of either group failed on 15 of 100 seeds: after a backup of an abandoned history, a copy could follow a later change.

**After an upgrade.** A further model tester showed that changes which 0.2 had already withheld stayed so, because reporting resumes after the
hub's latest receipt. The first session after the upgrade now records the recovered policies and listings that are still in force.
`test_the_upgrade_sends_the_changes_that_0_2_withheld_from_a_restored_hub` shows it.

**Test.** `tests/owner/test_repeated_restores.py`, which has that random test.
