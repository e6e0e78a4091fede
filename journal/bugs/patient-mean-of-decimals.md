# A patient's mean of 6.4, 6.4 and 6.4 was less than 6.4

**Found by** an independent model tester of SQL. `HAVING AVG(hba1c) >= 6.4` lost 50 of 100 patients, who also fell
outside the inferred keys.

**Cause.** The decimal sum was cast to a double and then divided, which rounds twice.

**Fix.** The sum in whole units is divided once. Two relatives had the same effect: a mean of doubles could leave its
argument's range, and is now clamped to it, and an interpolated quantile of decimals is rounded to 6 more places.
These forms replace the plain ones after inference (`Compilation.exact_forms`), so no release changes and version 2
gets them too.

**Cost.** A few operations per group.

**Tests.** The templates `mean of decimals` and `mean of doubles`, and the test of interpolated quantiles, in
`tests/query/test_sql_shapes.py`.
