# Types and functions differed from DuckDB

**Found by** an independent model tester of SQL, and earlier reviews. `quantile_disc(age, 0.5) // 10 * 10` gave 46.0
for 40. The rest were that tester's leads, or were listed as differences.

**Cause.** The generators compared with DuckDB only on SQL that avoided these cases.

**Fix.** `quantile_disc` and `round` keep their argument's type, as do `lag` and `lead` with a numeric default.
`format` prints a decimal as a double, `mode() WITHIN
GROUP` breaks ties by its order, and NULL in a row value or a list compares as in DuckDB. Refused: an aggregate of
only outer columns, a time of day in any format, and `[keys]` that omit a constant key's value. It can change a
release, so it applies from [version 3](statistic-version-3.md). For version 2 as well, `floor`, `ceil`, `trunc` and
`round` are exact past 2^53, and DuckDB computes `ascii` in 64 bits.

**What remains.** A median of decimals and a cast to `FLOAT` are more precise than in DuckDB, which truncates the
median of 6.4 and 6.5 to 6.4; copying that would help nobody. Casts between text and decimals pass through a double. Ties
such as '1.005' are corrected, but digits past the 15th are lost. One patient's variance of doubles is computed after
subtracting the low end of a narrow public range; in a wide range, it still loses digits if it is tiny beside the mean.
`sum(x) / count(x)` beside `avg(x)` is as exact as that mean, while DuckDB's has a rounding error.

**Cost.** SQL that relied on NULL being unknown within a row value or a list gives another result as a new request.

**Tests.** `tests/query/test_sql_shapes.py`; `tests/query/test_sql_known_differences.py` for what remains.
