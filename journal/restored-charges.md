# Charges after a restore of a whole hospital

Three of 100,000 network seeds failed at a811980. Later commits change their schedules, so they reproduce only there.

| Seed | History | State |
|---|---|---|
| 83,612 | The backup had an uncommitted zCDP debit. The lost history changed to basic composition, and debited the same run. Noise repeats, so the commitments were equal, and the recovery kept a cost in the wrong units. In the other direction that undercharges. | Fixed: a receipted debit also supersedes one with another cost or year. |
| 73,018 | A settled strict debit was refunded as unsent, and its budget was spent again. The backup preceded the refund, which no receipt carries, so `spent` exceeded the budget. Releases did not. | [Fixed later](bugs/restore-changes-strict-debits.md). |
| 98,706 | The recovery restored a raise of the budget, which was the data owner's last change. The checker expected the reduction before it, which an earlier recovery had repeated. | [A fault of the checker](bugs/stale-supersession-and-budget-checks.md). |
