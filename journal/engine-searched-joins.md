# Joins without pairs

A plan that lists pairs of rows is padded for 1 or 12 s, so it cannot be part of a burst. Three of the 125 request files were
such plans, and so was nearly every way to write a readmission rate as a `JOIN`.

| Option | Verdict |
|---|---|
| List pairs lazily, as 0.1 did | It saves CPU, but the plan cannot promise it, so the padding stays. |
| Cap each row's matches at the row bound | Not built. Kept rows would no longer be equally likely. |
| **Rewrite the plan, and search** | Chosen. The compiler knows the class, and such a join needs no row limit. |

The optimizer turns a join into a semi or aggregate join if its consumer reads only counts, sums, extremes, flags or the first row
of one side. The engine sorts by all equalities and one more key. One further comparison is a test of each range's extreme, or
for `<>` a difference of two counts. Requests of version 1 keep their joins, which decide whom they leave out.

All 125 files are now linear or a single pass. `python -m benchmarks.dialect --rows 1000000`, CPU ns per row, one run of each
version at the same time on a heavily loaded machine, where unchanged code varied by up to a factor of two:

| Construct | 0.1 | Now |
|---|--:|--:|
| Distinct count of earlier visits, as a window | 1,082 | 13 |
| `arg_max` of earlier visits | 212 | 33 |
| `EXISTS` a costlier visit | 149 | 15 |
| `EXISTS` a later visit of twice the cost | 98 | 30 |
| Maximum of earlier visits | 81 | 6 |
| `EXISTS` a later visit with another code | 64 | 24 |

Always sorting by an equality doubled the time of a join with a short date range, from 8 to 15 ms. A block with at most 8 pairs
per row now tests them instead, which is still linear.

Pairs remain for a count of the pairs themselves, a median or distinct count of the matches, a condition under `OR`, and
arithmetic over both sides.

The differential tests found two bugs: an aggregate's own condition was not applied to a range's extreme, and a constant table
could be swapped to the left side.

## Pairs that the bound keeps

An aggregate across patients keeps only `max_rows_per_patient` of a patient's pairs, by rank. Searches give each left row's number of pairs, so the engine finds the kept ranks without listing the
others. A rewrite to counts for each left row was the alternative, but it keeps other pairs, and so changes approved answers. The limit on pairs stays for the same reason.

For `vascular_events_after_infection`, p fell from 60 to 0.66 ms, and the margin from 2.5 s to 36 ms. A patient of 16,384 rows added 0.23 to 0.29 ms.

Sums over pairs within a patient still list them. `regr_slope` over a self-join has p = 0.5 s, and a patient of 1,500 rows took 0.05 to 0.08 s. Expanding its polynomials into range sums was not tried.

## Which joins are searched in release 0.6

A join is searched if both of these hold:

- Across its sides it has only equalities, comparisons of one key such as `b.admit_date - a.admit_date BETWEEN 1 AND 30`,
  and one more test: `<>` for counts and sums, or any comparison for `EXISTS`.
- No pair itself is read. That is so in `EXISTS`, in a count of distinct patients or visits, and in a subquery or a
  `GROUP BY` on one side with counts, sums, extremes, flags or the first row of the other.

An aggregate across patients keeps only `max_rows_per_patient` pairs of each patient. The engine finds those by search, and the plan is padded like a linear one although its class is
`enumerated_pairs`, if both of these hold:

- Across its sides, the join has only equalities and comparisons of the `order_column`, of which one may be `<>`.
- Nothing has to be tested on every pair: no aggregate has a `FILTER`, a nullable value or a value to clamp, and every possible key is declared.
