# A file's NULL marker became a code in its text columns

**Found by** an independent model tester of clients. With every NULL written as `(NULL)`, `COUNT(procedure_code)` gave 1,000 for 100.

**Cause.** Open text compared the default markers by case, so that `Na` stays sodium. All other columns ignore case.

**Fix.** Markers that cannot be a code are NULL in any case. Another spelling of `NA`, `None`, `NaN` or `NaT` is refused as ambiguous if the table's CSV
files also have it in a column of another type, and otherwise stays text.

**Tests.** `tests/data/test_import_marker_cases.py`.
