# A continued fit wasted rounds, and a margin could hide a paid step

**Found by** an independent model tester of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated fit took a hospital's last budget, and then left it out. | Only a new fit was checked. | The remaining rounds are checked too. A hospital that cannot pay them is left out first, since a refusal would waste the others' rounds. |
| After a hub restore during a refinement, the call returned the probe and stated only its charge. The console said "No run was started" of a paid fit. | Every `ConflictError` counted as a refusal. | If the step was admitted, the call raises `UnavailableError` with its key. The console names an unfinished fit. |
| After a double click, the page showed the probe although the refinement was paid. | The second call planned with budgets from before the probe's debit, and took the other call's step for a refusal. | A call reads the budgets again after a step that it did not start, and follows a step that another call has submitted. |

**Tests.** `test_continued_fit_leaves_out_a_hospital_before_it_pays_in_vain`, `test_interrupted_refinement_names_its_key`,
`test_repeated_margin_plans_with_the_budgets_after_its_probe` and `test_concurrent_margins_with_one_key_return_the_same_refinement` in `tests/promises/test_wasted_charges.py`.
