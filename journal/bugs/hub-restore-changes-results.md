# After a hub restore, results, reasons, decisions and `max_runs` changed

Independent model testers of histories and of operations found six cases.

## Cause

| Effect | Cause | Fix |
|---|---|---|
| A result gained a contributor | Only a deadline's exclusions had witnesses, and a claim could overtake them | Removals have witnesses. A run in the backup takes no answer until its other hospitals are synced. |
| A reason changed | A replayed decline overtook the witness | The same |
| A failed run was computed | A repeated key waited only for the run's hospitals | It also waits for the two outside witnesses. |
| `max_runs` was passed | Lost runs were not counted | A syncing hospital names the request of each debit. |
| A refused approval showed | Reports lost the order of decisions and outcomes | They carry the outcomes' positions. |
| A revocation read as approved | A hospital of release 0.1 was exempt from the epoch rules | It is exempt only until an epoch. Until then its pending requests are served, which they were not. |

## Fix

See the table. `docs/hub.md` now lists each acknowledged fact and its record. The log switches to the new rules at an entry, so 400 random logs of
release 0.2 replay to the state that it had.

At first, two rules took a deferred decline for no answer. In simulation its reason became `deadline`, and then its run was lost.

These rules still went on without some absent hospitals. [A later fix](absent-hospital-after-hub-restore.md) waits for all of them after a known loss.

## Tests

`tests/hub/test_restored_answers.py`, `test_removals_across_restores.py` and `test_log_replay.py`.
