# A vouch for the first hub voter to boot voided all approvals

**Found by** an independent model tester of the consensus fixes.

**Symptom.** After a power loss of the network, an operator vouched before the other voters had started. All disks returned intact, and yet each hospital had to confirm its budget.

**Cause.** The hub refused a needless vouch only while a majority ran.

**Fix.** It also refuses while only a minority runs and none of it shows a loss. Such a vouch could elect nobody, so the refusal delays nothing.

**Test.** `test_vouch_for_an_intact_minority_is_refused_where_it_requires_a_loss` in `tests/consensus/test_restored_members.py`.
