# An independent check of recorded histories

A model tester who wrote none of the code recorded every client call, every envelope between hospitals and the hub, and the exported ledgers, on real processes. The network had three
hospitals, a governance group and two run groups, each of three replicas. The load used reuse and refinement, pacing, zCDP, catalogs, library requests, early debits, model fits, slot
moves, `max_runs`, revocations, upserts, exclusions and a new year.

A second checker, which imports none of the project's code, applied 49 rules to each record. Of those, 48 reported a violation when one fact of a record was changed for them. That test of the deadline rule never finished. It also caught two
bugs that were injected into the nodes: charging a late hospital, and checking the budget only at proposal.

## Eight short soaks

Eight soaks, from commit b53e73ad to 1124b3b3, lasted 64 minutes in all. They had 13,976 results, 20,000 debits and 140 restores of whole groups, among them 16 double losses of a ledger.
Scripted faults were also aimed at recent changes. No run used unapproved code, no ledger exceeded its budget, and no excluded hospital was charged, except as the fourth row says.

| Finding | Outcome |
|---|---|
| After a double loss and a confirmed budget, runs read patients whose exclusion had been acknowledged | Fixed in 3a04bb49, and checked again |
| An exclusion in several publications returned success with 50,000 of 60,000 patients stored, after a double loss between them | Fixed in 1d5f8c2f, and checked again |
| After a restore, `run_count` was too low and marked exact while a hospital was absent | Fixed in 354ab50e, and checked again |
| After two losses of a run group, a removal and a slot move, a charged run was admitted again and read as failed | Fixed in 0189037c and f64e1d16, and checked again |
| A lost run without a debit counts twice toward `max_runs` if another group admits it | Known issue |
| If a run group and a hospital are restored together, a catalog can be unreadable until it is refreshed, and `run_count` can stay too low | Known issues |
| After a double loss, one resumed run got a second partial, since both copies had lost its debit and the rows were imported again | Known issue, within exception 2 |
| `vouch()` in Python did not wait for a replica that was still starting, as the command does | Fixed in ed4f7bb9 |

## The long soak

Commit 6e7a1e88 ran for 1,841 s, with 67,409 client calls, 8,340 results, 11,338 debits, 233 kills, 108 pauses, 52 power losses, 276 slot moves and 60 restores of whole groups,
among them 6 double losses. Three changes to the source came later: the compiler's searches for clamped pairs, the intervals of full joins, and the wait in `vouch()`.

Every debit was approved and within its budget, no run had two debits or two partials, no result changed, and no excluded hospital was charged. In the double losses,
239 partials that clients had read lost their debits, as exception 2 allows. The second checker reported two things. Their causes were read from the record.

| Report | Cause |
|---|---|
| 573 runs were declined as `budget_exhausted` while the replayed ledger had epsilon 6 or more left | The replay ignored a budget confirmation that reserved epsilon 6. None remained once it counted that. |
| One request had 13 answered runs of a `max_runs` of 12. No hospital debited more than 12. | A restored run group admitted one before two running hospitals had returned three lost runs. Exception 3 covers that only if a hospital that has not yet synced counts as absent. |

The project's own checker models neither loads nor a new year, so it reported thousands of violations, which a script assigned to those gaps and to the exceptions. Three were left:

- One submission failed with `NotFoundError` for another run's id, probably a lost price check. Nothing was charged, and it was not reproduced.
- One run excluded a hospital as `already_answered`. Its debit named a run group that had lost the run, and stayed reserved.
- A merge process logged a traceback for truncated input twice, probably because its node was killed while it sent the task.

The check did not cover the distribution of noise, answer time, the size of the escrow window, other caps, certificates, membership changes, notifications or the takeover of a reserved draw.
