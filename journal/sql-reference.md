# The DuckDB reference executor

## Problem

The native engine needs an oracle that agrees bit for bit, a fallback, and a fair baseline on 1.2
billion rows. All three are the checked plan rendered as SQL, never the researcher's text.

## Choices

- Each operation that can fail has its own `TRY`. `TRY` does not catch NaN, infinity or a date past
  9999, so those need a test that repeats the operand. Past 300 characters the operand is bound to
  a lambda variable instead, or nested operations would grow exponentially.
- `TRY` does not catch an invalid `strftime` format either. Patterns and formats must be public, and
  the compiler tries every value that they can take.
- DuckDB's own storage is optional. Without it, each execution decodes the snapshot's segments. The
  copy takes 15.2 bytes per row and 1.5 CPU microseconds per row to build.
- The first version left DuckDB's memory limit at its default, 80% of the machine, in every worker.
  A statement now reads about 2 million rows, under 450 MB with the cache file, and a range that
  still does not fit is halved. The mean time did not rise (250 ms before, 234 ms after).

## Cost

Mean over the 41 examples on 5 million rows, one thread, CPU time on a shared machine, one run each:

| Variant | ms |
|---|--:|
| Plain DuckDB on the raw SQL, in memory, no bound | 163 |
| Rendered plan without the bound | 105 |
| Rendered plan with the bound | 250 |

So the rendering does not handicap the baseline. The bound's window dominates unselective
statistics (1,416 ms against 135 ms for visits by year and type), and is skipped where the plan's
structure has one row per patient.

## Open

A large patient makes a quadratic join slow, which depends on the data like run time in general.
[The design review](design-review.md) bounds the rows that such a join holds.

## Rare cases of the dialect in release 0.6

The bound applies to each aggregate separately. A row that `FILTER`, `COUNT_IF` or a NULL argument keeps out
of an aggregate does not count toward it; a zero does. Aggregates of one `SELECT` that meet in an expression,
such as a ratio, keep the same rows instead, chosen among those that enter any of them. So **compute ratios in
the SQL**: with a bound of 3, a patient with 3 readmissions in 30 stays adds 3 to both of two separate counts.
A new request with such a part and its total is refused if the bound would more than double their quotient on synthetic rows.
A ratio of two `SELECT`s keeps the same rows too, if their rows differ only by filters that follow all joins, windows and `DISTINCT`.
Such a filter can have subqueries, or be a `LEFT JOIN` that keeps the unmatched rows. Otherwise the ratio is refused if the bound can cut off both sides.

Values are summed in fixed point: exactly for integers and decimals, and to 6 decimal places for
doubles, or to 6 digits of a range below 1. Decimal places are dropped if the range would otherwise exceed
2^30 units, or, except for a quantile, 2^36 units when multiplied by the rows per patient. A sum then has a
[cut-off count](../docs/sql.md#cut-off-counts), as does a sum of doubles that can be within 25 units of 0. The interval of any other aggregate includes its rounding.
A quantile of a range over 2^30 needs declared bounds.

An entry of `[keys]`, `[bounds]` or `[parameters]` that the SQL does not use is refused. So is one that names both an output column
and an input column with other values, as `total_cost` does in `SUM(total_cost / 1000) AS total_cost, AVG(total_cost)`.

| Case | Here |
|---|---|
| Overflow, a failed cast, division by zero, NaN, infinity | NULL. No value in a row can raise an error. A literal infinity or NaN, as in `DATE 'infinity'`, is refused, and so is a literal or parameter that is no valid date |
| A quoted fraction in arithmetic, as in `x + '0.5'` | Refused |
| Texts in literals, keys and parameters | Converted to Unicode's form NFC, like imported texts |
| `%z` and `%Z` in `strptime` | Refused |
| NULL as the options of a regular expression | The result is NULL |
| Integer or decimal arithmetic whose public range exceeds 64 bits | Refused; cast to `DOUBLE`. One patient's counts and sums are checked for 4,096 rows at the end of their range. What further rows take past 64 bits keeps 15 digits; where that is possible, its remainder, text and distinct count are refused. A value without a range, such as parsed text, has that of the type that its cast names, so a `BIGINT` of it cannot enter a sum, difference or product |
| Integers and decimals | 64 bits, whatever width `CAST` names; `TRY_CAST` gives NULL outside that width. -2^63 is an overflow. Past 9 decimal places, a double |
| A position or length beyond 32 bits in `left`, `right` or `substring` | NULL |
| `FLOAT` and `REAL` | Refused on patients' rows. Over cells and in constant tables, 64 bits like `DOUBLE` |
| Negative zero | As text, `0.0` |
| A `LIKE` pattern that ends with its `ESCAPE` character | Refused, also as a parameter's value |
| Timestamps | None: a date plus an interval, and `date_trunc`, are dates. Intervals are whole days or months. Import drops the time of day, so differences in hours, minutes or seconds, times in literals and formats, and `epoch` unless divided by 86,400 or more, are refused |
| One patient's sum, mean or variance of doubles | Each term is rounded to 11 digits of its range; past a range of 500,000, to 11 decimal places. NULL past 2e55. With `GROUP BY`, a variance keeps at least 5 digits. In a window or a correlated subquery, its terms are rounded to 18 digits of their range |
| `median` and `quantile_cont` of decimals | Across patients or cells, a double with more decimal places. For one patient, truncated to the argument's places, where DuckDB's own rounding can differ by one unit |
| Empty groups | Present in the result, but [not in aggregates over it](../docs/sql.md#over-the-cells). A noised count can be negative; a mean is NULL if its count is within its noise |

## Rules for subqueries and joins in release 0.6

- A scalar subquery must provably have at most one row: an aggregate, `LIMIT 1`, or a table that is
  grouped by the columns that it is matched on.
- A subquery that has a window, a set operation, `GROUP BY` on other columns or a `LIMIT` above 1,
  or that is two levels down, can read only `patient_id` of the outer row.
- The `ON` of an outer or anti join ties only the joined table to the patient, not the other tables to each other.
- An aggregate in a subquery must read a column of the subquery's own tables, or none at all.
- After a left join, group by the left table's `patient_id`. After a full join, use `USING` or
  `COALESCE(a.patient_id, b.patient_id)`.
- **Work is at most quadratic** in a patient's rows, in a dataset of one table. Two tables of visits can be joined, with any
  number of tables that have one row per patient (`GROUP BY patient_id`, `ROW_NUMBER() = 1`,
  `DISTINCT ON`) and subqueries that read one of the two. A third table of visits is refused:
  aggregate in between, or use `EXISTS`. With [several tables](../docs/sql.md#several-tables), joins can have up to n⁴ row
  combinations, and the next limit bounds each join.
