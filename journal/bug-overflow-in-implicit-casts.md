# An overflow in BETWEEN and other implicit casts silently gave NULL

**Found by** an independent model tester of SQL. `total_cost * 1.0825 * 0.937 BETWEEN 100 AND 9999999999` selected no
row, while `<=` was refused.

**Cause.** The check saw only casts directly under an expression's outermost operation. It also took the magnitude of
any function, such as `length`, for 1, and ignored divisors below 1.

**Fix.** Every cast to more decimal places is checked, at any depth, and also those of joins, subqueries, unions and
constant tables. Functions have their true magnitudes, and a decimal divisor counts as one unit of its last place. It
can change a release, so it applies from [version 3](statistic-version-3.md).

**What remains.** A value without a public range still overflows to NULL: a patient's sum over more than 4,096 rows at
the end of their range, a number parsed from text, and a quotient by a double. A second attempt took the last two from
domain inference. That covers text with known values and a divisor whose range excludes 0, and no more. Refusing
all the rest would refuse a patient's mean of any OMOP measurement.
A full fix needs 128-bit kernels or a cut-off count of overflows, and neither was
attempted.

**Cost.** More SQL is refused, with the advice to cast to `DOUBLE`.

**Tests.** The template `implicit casts` in `tests/query/test_sql_shapes.py`;
`tests/query/test_sql_known_differences.py` for what remains.
