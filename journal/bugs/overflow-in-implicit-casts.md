# An overflow in BETWEEN and other implicit casts silently gave NULL

**Found by** an independent model tester of SQL. `total_cost * 1.0825 * 0.937 BETWEEN 100 AND 9999999999` selected no
row, while `<=` was refused.

**Cause.** The check saw only casts directly under an expression's outermost operation. It also took the magnitude of
any function, such as `length`, for 1, and ignored divisors below 1.

**Fix.** Every cast to more decimal places is checked, at any depth, and also those of joins, subqueries, unions and
constant tables. Functions have their true magnitudes, and a decimal divisor counts as one unit of its last place. It
can change a release, so it applies from [version 3](../statistic-version-3.md).

A value without a public range, such as parsed text or a quotient by a double, had the magnitude 1. Now it has none until
a cast names a type, past whose range DuckDB fails too. Decimal arithmetic and sums on such a `BIGINT` are refused, since DuckDB
widens them. A sum of such doubles has all five limbs, and so is right up to 2e55.

**What remains.** One patient's sum over more than 4,096 rows near the end of their range is NULL. Checking for the 100,000 rows that
import admits was tried. It refuses every sum and mean of OMOP's `value_as_number` or `quantity`, and with them a shipped
example, to guard against a patient with 9,224 values of 10^12.
A limit on those rows would leave out real patients whose small values add up correctly. A fix needs 128-bit values in
the kernels, or a second plan in doubles beside each exact one; neither was built.

**Cost.** More SQL is refused, with the advice to cast to `DOUBLE`.

**Tests.** The template `implicit casts` in `tests/query/test_sql_shapes.py`;
`tests/query/test_sql_known_differences.py` for what remains.
