# The history checker excused too much

**Found by** an independent model audit of the test suite.

**How it showed.** Seven kinds of invalid history passed without a violation. Each contained a fault that served as an excuse for the rest of the history.

**Cause.** The history had no record of when a fault's effect ends, so the rules asked only whether one had happened earlier.

**Fix.** The runner now [records each recovery and each sync](checker-dates-an-epoch-at-its-fault.md), and `checker/recoveries.py` derives the excuses from them.

| Excuse | It used to need | It now needs |
|---|---|---|
| An interruption | The loss of any one disk | The loss of a majority, until the group's recovery |
| A hospital's stop | Any earlier disk loss in both groups, and any earlier restore | An epoch in both and a restore since the last sync, or a backup from before an earlier stop |
| `budget_unconfirmed`, `needs_approval` | A stop at any time | A stop before the exclusion, which no new debit had ended before the submission |
| A lost debit or decision | A restore of each group, at any two times | Two restores without a sync between them, from backups that both lack the record |
| An undone confirmed budget | Any double loss | One after the read |
| A run past `max_runs` | Any lost run | A lost run without a debit, or the removal of a hospital |
| A falling run count | Any lost run | A restore between the two reads |
| A second closure | Any restore of the hub | One before the client had stored the first result |
| `pace_limit` | Any researcher at her limit, at any time | The run's own researcher, while the run was open |

A backup that is taken between a restore and the next sync lacks what that restore has lost, so it counts as the older backup.

**What it found.** The rule on second closures at once showed [a real bug](stored-result-computed-again.md). Repeated soaks on a loaded machine also showed four
false alarms, each an effect of a double loss that the guarantees allow. The client of a provisional read keeps no copies, so it misses a result that only the
researcher's other client has. A resumption submits a lost run again, and is refused if its request's votes are lost too. A result that nobody has read can be
lost with its contributor. And a lost run that is submitted again can get a new debit, whose refund says nothing about the lost one's envelope.

**A second pass** ended the excuses that the first had left open, and gave both checkers the new ledger entries.

| Excuse or rule | It used to need | It now needs |
|---|---|---|
| A request's reads, listings and decisions out of order | A double loss at any earlier time | A restore between them, or a read before the next sync. Each period between a sync and a restore is checked by itself, so an excused pair hides no later one. |
| A claim or a released partial without a debit | A double loss during its run | That the envelope left before the sync after that loss |
| A listing without a run's closure | Any restore of the hub | That no listing has shown the closure since the restore, and no contributor that had 10 s to store it has synced |
| A data owner who must be listed again | Any earlier stop | That no new debit has followed her new listing |
| `budget_unconfirmed` whose `LossEntry` was erased | Any time from the first stop to the last double loss | A stop that no sync and new claim have followed |
| `year_not_open` | An exhausted budget | Also wrong clocks on two of the hospital's nodes |
| `reserved` and `unresolved` | Nothing: the recorder added them | Each read shows both amounts of one ledger position. A plain reserve needs the hub's refusal, and an unresolved debit an epoch of the hub since the last sync. |
| `restored`, in the simulator | Any earlier restore, or any `LostRunsEntry` | A restore or a missing import after the run's submission, or a `LostRunsEntry` that follows its `LossEntry` and lists only what the hub awaited at that session. No such run may get a new debit. |
| A `LossEntry`, in the simulator | Any earlier epochs of both groups, and any earlier loss | Faults of both groups since the last sync, of which one is a loss. Otherwise new evidence of an earlier double loss: a backup of an ended history, or an origin that the ledger has not named yet. |
| A request's outcome, in the simulator | Any double loss since its submission | That the hospital has not synced since, or that its ledger lacked a vote on that request at the sync |
| A reserve that counts as spent, in the simulator | Any earlier epoch of the hub, for the whole reserve | The same, but only for the debits of interrupted runs |

The simulator also raised one false alarm. It counted a receipt only with the reply to its own report, although the reply to a later report acknowledges it too.

**What remains broad.** The overlapping soak returns to old backups on purpose, so many of its debits are really lost and still exempt. The soak
that restores one group at a time has no such excuse.

**Tests.** `tests/faults/test_restore_excuses.py` has, for each row, a history that passes and one that fails.

A second model tester then built invalid histories that seven newly widened rules accepted. Each of those excuses now ends or names its cause, and
`tests/faults/test_excuse_limits.py` has the histories, with those of the second pass. `tests/simulation/test_recovery_scenarios.py` has deliberate bugs for the simulator's new rules.
