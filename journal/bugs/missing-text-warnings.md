# The warning of a text that a column never has was missing above a group

**Found by** an independent model tester of studies. `visit_type = 'Inpatient'` above `DISTINCT`, in a code list or under `[keys]` counted 0 without a warning.

**Cause.** The check knew only the columns of scans, and only constants beside them.

**Fix.** It follows copied values through every operator, on both sides of a comparison, and also compares each key with its declared values. That first version warned of the label `'all'` that a
union adds, as a model tester of analyses showed, so a union's other branches now count as values of the column.

**Tests.** `tests/query/test_sql_names_and_lists.py`.
