# From SQL to a checked plan

## Problem

Owners approve code, and the platform must bound what one patient can change in its result. Python
cannot be bounded. SQL can, and researchers already write it, but systems that rewrite SQL for
differential privacy have repeatedly got joins, windows and redefined columns wrong: a stale
contribution bound, arithmetic after a clamp, NaN passing a clamp, an error that depends on one row.

## Options

| Option | Verdict |
|---|---|
| Check the text, then wrap it in a bounding query for DuckDB | Not built. Privacy would rest on the checker missing nothing, and on sqlglot and DuckDB reading the text alike. DuckDB raises on `7 // 0` and returns infinity for `7 / 0` |
| A plan with an explicit patient column, and a proof that each operator is keyed by it | Not built. Every rewrite would have to preserve the proof |
| **A plan that cannot name a second patient** | Chosen |

The plan is evaluated for each patient as if the table held that patient's rows only. It never scans
the privacy unit, which is the constant 0 within a patient. The bound and the clamps come after it,
in `Aggregation`, and the sensitivity is the product of two numbers that the executor enforces.

So the binder is outside the privacy argument. Its rules (join on the patient, partition by the
patient) exist to refuse SQL whose meaning the plan would change. A bug in them, or in the inference
of keys, bounds and row counts, can give a wrong answer but not a larger sensitivity.

## Decisions that followed

- **One set of operators for both sides of the noise.** What lies above the aggregation is bound by
  the same code into a second tree, which the aggregator evaluates. Windows over cells, Kaplan-Meier
  products and joins of numerator and denominator needed no syntax of their own.
- **Several aggregations in one statistic.** Attrition tables and `x / (SELECT COUNT(*) ...)` are
  ordinary spellings. A CTE is bound again at each use, so aggregations are keyed by their syntax
  node; otherwise a second reference would release, and pay for, the same cells twice.
- **No floating-point sum within a patient.** Its last bit depends on how an executor batches rows,
  and so on other patients. Removing one patient could then flip a threshold for many others.
  Doubles are summed in fixed point.
- **Function calls keep DuckDB's names.** sqlglot maps them to dialect-neutral classes and reorders
  arguments (`date_diff('day', a, b)` becomes `DateDiff(b, a)`). The parser's function table is
  emptied, so the allow-list is a list of DuckDB names.
- **Subqueries become joins.** A correlated aggregate is one join kind, rather than a row number, a
  left join and a group. A reference to the outer patient is a constant, so a subquery correlated
  on the patient alone can have any shape. Other outer columns reach one level down only.
- **Work is a polynomial.** A row bound is an integer in which 10^30 stands for n, so products and
  minimums need no symbolic algebra. Keys with at most 400 values count as constants; dates do not,
  or a cubic join on distinct dates would pass as constant work.
- **Inference by evaluation.** An expression of small domains is evaluated by DuckDB on all of them,
  so `strftime(admit_date, '%Y-%m')` needs no rule. Interval arithmetic covers the rest.

## Wrong guesses

- The first plan had a hint that no patient exceeds the bound, so that executors could skip it. That
  put the row-count analysis inside the privacy argument, and it was removed. The analysis only
  lowers the bound, which is then enforced.
- The bound was to keep the first rows in an order given by a hash of each row. That forces a sort
  in every temporal query. A cyclic window from a per-patient seed keeps each row with the same
  probability, in storage order.
- Text length was first checked on the finished plan. Constant folding and inference evaluate
  expressions before that, so nested `replace` calls could have exhausted the compiler's memory.
  Each node is now checked when it is built.
- Counts were assumed never to overflow, so `COUNT(n * 1e308)` would have dropped its NULL test.
  This was found by reading the range code after a generated query crashed in it.
- sqlglot backtracks exponentially on nested brackets. With a limit of 300,000 parser steps, a
  malformed input of under 300 characters took 2.5 s to refuse. The examples need 1.0 to 1.15 steps
  per token, so the limit is 40,000.

## Evidence

| Check | Size | Found |
|---|---|---|
| Examples against plain DuckDB | 41 | nothing |
| Generated statistics: against plain DuckDB, removing a patient, splitting the patients | 3,000 seeds each | no privacy fault. Earlier runs: two crashes on empty ranges, `AND FALSE` hiding a join condition, a parameter of an unused CTE refused |
| Valid queries with mutated tokens: refused or executed | 50,000 | no crash |
| Further spellings in the style of studies | 54 | no wrong answer; 29 refusals, of which 11 are now accepted (subtotals, regressions, formats, prefixes as keys, series per row) |

One difference was DuckDB's: `greatest(12.25, s)` gives 12.3 when `s` is a `DECIMAL(38,1)` sum.

Compiling an example takes 9 ms on average, and the largest accepted inputs tried take 0.3 to 1.9 s
(CPU time on a shared machine).

## Left out

`RANGE` frames in months, lists, correlation across patients, a constant table as the kept side of
an outer join, and joins of three tables of visits. Each refusal names a rewrite.
