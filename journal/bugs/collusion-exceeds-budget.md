# A colluding hub and researcher got epsilon 11 on a budget of 10

**Found by** a model's comparison of the documents with the brief. The design had accepted it.

**Cause.** A refused envelope was refunded in full, and counted only against an allowance on top of the budget and of each cap.

**Fix.** A voided debit whose envelope may have left stays reserved. A hold must fit beside the reserve in the budget, in the zCDP
filter and in the caps. Without faults the reserve is 0, so the whole budget can be spent. The audit recomputes the reserve.

**Wrong guesses.** The first version computed zCDP charges without the reserve; the model test
showed that `remaining` then promised runs that the filter refused. It also reserved the allowance that a recovery of 0.2 had forfeited. That is no
record of any envelope: on real processes it left a reserve of 10,000 on a budget of 5. The upgrade now reserves only voided debits.

**What remains, and why.** That epsilon is not in `spent`, but the excluded hospital cannot use it in that year. Take a hospital that has sent
an envelope and hears that the run ended without it. In one history the link delayed the envelope. In the other the hub got it in time and gave
it to the researcher. The hospital's messages and disks are equal. A full refund is due in the first, and passes the budget in the second.
The only way to avoid that state is never to end a run while an envelope may be on its way, which is strict release and its stall. So of
"within the budget", "ends at its deadline" and "full refund", any protocol has at most two. The budget comes first, and the data
owner's `escrow_allowance` chooses between the others.

**Keeping the reserve small.** At most a tenth of the budget is held for open runs, and half of that is in flight, where one delayed report
could carry the whole allowance before. Both shrink with the reserve, to a fifth. No envelope first leaves within two round trips of its
deadline, since an overloaded hospital serves the oldest run first and would lose one window after another.

One hospital got bursts of 500 runs at epsilon 0.01 with a deadline of 6 s (100 runs when the hub was killed), on real processes of a loaded machine.
Each burst had a fault of 11 s: a pause or kill of the hospital, a kill of the hub, or a partition, twice each. All 8 reserved 0. Release 0.2 voided
0.15 of sent envelopes in one partition, and 0 in the other 7. The mixed soak of seed 920007, with 15 kills, 9 cuts and 3 power losses, left
reserves of 0.057, 0.011 and 0.001 in three of its six hospitals. Its checker now counts the reserve, both as a limit and as a cause of a decline.

**Tests.** `test_a_hub_gets_no_more_envelopes_by_refusing_them`, the model in `tests/owner/test_charges.py`, the simulator's rule that all
envelopes ever sent fit in the budget, and `tests/simulation/test_escrow_reserve.py`, which has the expected failure for what remains.
