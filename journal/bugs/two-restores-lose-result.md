# A hospital's restore, and later the hub's, lost a paid result

Found by a model's reading of what a recovery brings back.

**Symptom.** Both backups preceded a run. Although the hospital had synced in between, the result gave `ConflictError`, and its debits stayed.

**Wrong guess.** The settlement of an escrow debit has no receipt, and was thought to be the cause. In 72 simulated histories, with both backups
taken at each step of a run and the restores 0 to 8 s apart, no result changed. The hub repeats its verdict, and a hub backup that has such a
receipt would have the result too. What the hospital lacked was its sealed partial.

**Fix.** After a recovery, the hospital fetches its own partial of each settled, recovered debit from the hub, in the background.
Two independent model testers found that decided requests were lost in the same way, so it fetches those too.
Another found it of the debits that were open at the upgrade from 0.1 or 0.2, so those are fetched as well. Earlier settled ones were left out at first,
since the backup that the upgrade requires has them, but an older backup then lost them. They are now fetched too, newest first. That is a warning and not a problem,
so that a year of results does not delay an upgrade. An escrow debit's copy is dated by its settlement, or a hub restored to the upgrade would get all of them back.
A model reviewer found that search quadratic after a recovery under 0.2, whose settlements follow all of its debits. It now skips recovered debits and reads at most 1,000 records.
On real processes, 30 of 30 results of 0.2 survived a restore of an older backup.

**What remains.** A restore of the hub before that has finished. No disk then has the partial.
The fetch takes a round trip per 8 partials; a model tester lost 750 of 900 results that way while every check passed. So the hospital is [unhealthy](fetch-of-partials.md)
while a recovered debit lacks its partial. `test_a_result_survives_a_restore_of_the_hub_during_the_fetch` is the expected failure.

**Test.** `tests/simulation/test_hub_copies.py`, and the two tests `test_the_partial_of_a_debit_...` in `tests/owner/test_repeated_restores.py`.
