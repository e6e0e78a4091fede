# Types and functions differed from DuckDB

**Today.** [Text identifiers are now ordered as in DuckDB](../identifiers.md), and `tests/query/test_sql_known_differences.py` has no expected failure. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of SQL, and earlier reviews. `quantile_disc(age, 0.5) // 10 * 10` gave 46.0
for 40. The rest were that tester's leads, or were listed as differences.

**Cause.** The generators compared with DuckDB only on SQL that avoided these cases.

**Fix.** `quantile_disc` and `round` keep their argument's type, as do `lag` and `lead` with a numeric default.
`format` prints a decimal as a double, `mode() WITHIN
GROUP` breaks ties by its order, and NULL in a row value or a list compares as in DuckDB. Refused: an aggregate of
only outer columns, a time of day in any format, and `[keys]` that omit a constant key's value. It can change a
release, so it applies from [version 3](../statistic-version-3.md). For version 2 as well, `floor`, `ceil`, `trunc` and
`round` are exact past 2^53, and DuckDB computes `ascii` in 64 bits.

From version 3, one patient's median of decimals is truncated as in DuckDB, to 6.4 for 6.4 and 6.5. Casts between text and
decimals keep 18 digits. `FLOAT` is refused on patients' rows: rounding only the cast would make `x::FLOAT = 6.4` false,
since DuckDB also computes the other operand in 32 bits. A variance of doubles subtracts its group's minimum and scales a
spread below 1 up by a power of ten. A written `sum(x) / count(x)` no longer shares the exact form of `avg(x)`; in a request
of 0.2 that has both, both are as in 0.2.

**What remains.** A tiny variance in a window or a correlated subquery has [its own entry](wide-sums-and-tiny-variances.md). DuckDB's optimizer turns `avg(x)` beside `count(x)` into a quotient with a
rounding error. Riverbend's mean stays that of DuckDB without its optimizer.

Identifiers are ranks within a patient, by length first, so SQL on the source file can differ in two ways. Ordering by bytes would give
`10` before `9` from a CSV file and the reverse from Parquet integers. Refusing a `visit_id` that two patients share would refuse exports that number each
patient's visits from 1, for which the present answer is the intended one. Neither was built; an expected failure shows both.

**Cost.** SQL that relied on NULL being unknown within a row value or a list gives another result as a new request,
as does a patient's median of decimals. A variance of doubles needs two more window functions.

**Tests.** `tests/query/test_sql_shapes.py`; `tests/query/test_sql_known_differences.py` for what remains.
