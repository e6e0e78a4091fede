# One late run reserved a default dataset's whole budget

Found by an independent model tester of [the fix of the stall](default-dataset-turns-strict.md), which had introduced it.

**Symptom.** A run of epsilon 10 met a partition of 6 s. It failed, and left 0 spent and 10 reserved. Release 0.2 completed it.

**Cause.** The default allowance was the whole budget, so nothing limited the reserve.

**Fix.** The default is a quarter of the budget, and a run that does not fit beside the reserve is released strictly.

**Why a quarter.** A fault between an envelope's departure and its arrival [must either reserve it or stall its run](collusion-exceeds-budget.md).
A stall ends with the fault and leaves a provisional result, while a reserve lasts the year. So a large loss must not be risked. With a tenth, which is also the
window, one power loss made a dataset strict. With a quarter, runs at a fiftieth of the budget or less turn strict only after eight such faults in a year.
That figure is computed, not measured: the first reserves at most a tenth, and each later one a fiftieth.

**Cost.** A run above a quarter of the budget, and any run once that much is reserved, can stall past its deadline again.

**Tests.** `test_one_partition_does_not_reserve_the_whole_budget` and
`test_each_run_ends_at_its_deadline_until_a_quarter_of_the_budget_is_reserved` in `tests/simulation/test_escrow_reserve.py`.
