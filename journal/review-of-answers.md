# Review of answers, from the imported file to the export

An independent check of results, import, several tables, the upgrade and the console. The oracle was plain DuckDB on
the imported files. Runs went through local clusters at an epsilon of 1e6 or more.

| Input | Outcome |
|---|---|
| 180,000 visits with Pareto costs and patients of up to 9,000 rows; about 40 statistics | Every effect of the row bound, clamping and the join limit had its notice. Rounding had none (below) |
| `person` and `drug`, with patients missing from either; 19 statistics with every kind of join | All equal DuckDB |
| `omop` from CSV, each table without a random fifth of the persons; 19 statistics | Three refusals with a remedy, the constant doubles below, and the first open item. The rest agree |
| 18 exports that 0.1 misread, 74 variants of one file, about 90 written for this review | The 18 are right or refused with a remedy, and no variant is misread. Faults among the rest are below |
| A network that 0.1 built: its 41 examples run once, a revocation, a rejection, a pending request, zCDP | Rows, intervals, partials, budgets, keys and ids are unchanged. Old exports verify, and every integrated request runs again |

## Rounding was the error that no result stated

| Statistic | Got | Expected | Now |
|---|---|---|---|
| `sum(hba1c / 50000000) * 50000000` | 150 (150 to 150) | 238,026 | The scale follows a range below 1 |
| Patients with `avg(1 / (1e5 + total_cost * 1e5)) > 0` | 5,321 | 14,068 | One patient's sum has 11 digits of its range |
| Patients whose sum of doubles passes 1e13 | 0 | 444 | A wide range sums integer parts and fractions separately |
| Series with `stddev(value_as_number / 7) = 0` | 6 | 70 | The covariance is 0 if the minimum equals the maximum, so a slope over one date is NULL |
| `avg` and `sum` of `value_as_number` without bounds | Values in multiples of 10,000, unstated | | The mean's interval includes the rounding. The sum has a cut-off count |
| `median(total_cost)` with 10,000 rows per patient | Refused | 137 | A histogram's unit does not depend on the row bound |

Three ways to treat a sum that drops decimal places were considered. A refusal would stop `sum(total_cost)` with over
68 rows per patient, which 0.1 accepted. A wider interval needs a row count, which a sum does not release. A cut-off
count costs a share of epsilon, and only where places are dropped, so that was chosen.

## Other faults that were fixed

- One `9999-12-31T00:00Z`, or one real time of day, hid a column of local midnights, and every date was a day early.
  So did a missing zone, as in `2023-12-31 23:00:00`.
- Two comparisons with DuckDB took their tolerance from the result's own widest interval, even without a quantile.
- A repeated header in another letter case became a row of a table of texts.
- A file that 0.1 had accepted and 0.2 refuses could not be submitted again to get its request. It now can, and has a warning.
- `run submit` printed no warnings. Importing the compiler takes 0.26 s of CPU, about as much as the rest of the command,
  so a script gets them before a request's first run, and a terminal before every run.
- Warnings missed parameter values, and `diagnosis_code = 'E119'`, which finds nothing now that import adds the dot.
- The approval summary called tables `person_1` and `death_4`, described different cut-off counts in the same words, and
  did not say that a key declared as `["B20"]` selects one diagnosis.

## Fixed after the review

- Aggregates of selected cells (noised-selection.md) and overflow (overflow-check.md).
- A sum of doubles has a rounding count whenever its domain has values within 25 units of 0.
- `NA` is NULL in open text only with evidence from a pattern or another column. A word among numbered identifiers is refused,
  since no list has every language's total. Midnights without a zone are found up to UTC+14, so a constant 12:00 needs `time_zone`.
- Binary UUIDs get their own refusal. They are not decoded, since their byte order depends on the database.
- OMOP's provider and care site ids are text: integers have 18 digits, and an identifier cannot be a group key.
- Grouping sets share one notice, with their largest count.

## Open

- The interval of a window after a noised filter does not cover which rows passed it.
- A ledger entry's tables use the author's aliases.
