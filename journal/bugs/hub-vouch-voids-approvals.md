# Vouching for the hub after a general power loss voided every hospital's approvals

Found by an independent model tester of reboots.

**Symptom.** After a power loss of the network, one hub machine stayed dead. The manual offered an empty replacement and `node vouch` as equals.
After the vouch, every hospital needed its budget confirmed and each request approved again.

**Cause.** A vouch counts as a known loss, and together with a hospital's reboot that is a loss of both copies of its ledger.

**Fix.** The hub refuses a vouch while a majority of its voters run with disks that show no loss. In that state an empty replacement always suffices, and the
refusal says so.

**Rejected.** Counting such a vouch as a reboot. One of those disks may be silently old, and a vouch would then stop being the step after which a
budget is never assumed fresh. A hospital may still vouch in that state, which affects only itself.

**Cost.** The admin must start a process under the dead machine's name.

**Test.** `test_vouch_for_an_intact_majority_is_refused_where_it_requires_a_loss` in `tests/consensus/test_restored_members.py`.
