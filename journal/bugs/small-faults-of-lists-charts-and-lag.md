# Three small faults of lists, charts and LAG

**Found by** independent model testers of clients and of SQL, as leads. Each test failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `list_runs(before=PREFIX)` and `list_requests` raised `NotFoundError` | Only this id was not resolved | Resolve it | `tests/hub/test_large_submissions.py` |
| A chart of values near 1e308 raised `OverflowError` | The axis' range was infinite | Values from 1e300 on are not drawn | `tests/console/test_charts.py` |
| `lag(boolean, 1, 5)` gave numbers | The cast of the default left out Booleans | Include them | `tests/query/test_sql_number_types.py` |

A result that 0.2 pickled does not load in 0.3. That stays, with a line in the changelog: the pickle has 0.2's intervals, and reading the run again is free.
