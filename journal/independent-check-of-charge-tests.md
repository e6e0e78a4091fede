# The changed tests of charges and of the simulator

Release 0.5 replaced several tests of reservations, uploads, admission and the simulator's excuses. They were checked by an independent model reader, who had written none of them.

| Change | Verdict |
|---|---|
| An outage of the hub is now modelled as failing read barriers. | Weaker. The earlier input, in which no client calls for 17 s, [wasted a charge](bugs/client-outage-reorders-reservations.md). That is fixed for waiting calls, and an expected failure for new ones. |
| The tests of silent and returning hospitals, and of runs behind a fit | As strict |
| The tests of narrow links | As strict. They missed [a gateway that refuses slices](bugs/upload-stays-at-refusing-gateway.md), which now has a test. |
| The tests of the debit queue, the report stream and admission | As strict or stricter. They missed [free runs](bugs/free-runs-throttled-at-zero-allowance.md), which now have a test. |
| The excuses for a lost vote and an undeclared loss end at the sync. | Stricter |
| New excuses for a receipt's reply after a double loss, and for a settled partial of which both copies were lost | Slightly weaker, and justified. No deliberate bug guards their limits. |
| The tests of restored members, hub copies, failure detection and large commands, and four status reads that retry | As strict in what they assert |
