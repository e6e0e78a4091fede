# Answer time reveals a patient whom an import admits

Found by the model-written [second review of privacy](../second-review-of-privacy.md).

**How it showed.** Padding covered 4,096 rows, and an import admits 100,000. Such a patient was told apart with an AUC of 1.00.

**Cause.** The estimate p was for 4,096 rows. Covering more was thought to need 0.25 s for every linear plan.

**First fix.** That was a wrong guess: only the costliest plan of a class scales so. Five patients of 100,000 rows, each concentrated on
other filters, were added to 111 example and benchmark statistics. The costliest added 0.19 ms on average, and more than p in 36.
The estimate is now also made for 100,000 rows, plus 0.4 ms to read them, and counts up to 0.6 ms. She then exceeds p in 7
statistics, by a factor of at most 4.8, where it was 12.

**A failed attempt.** A limit of 2 ms left 5 statistics and a factor of 2.8, and a mixed burst on 12 workers met its deadline. But
an independent model tester found that 63 to 80 of 500 runs of one example then failed on three workers.

**Cost.** The mean p of those statistics rose from 0.17 to 0.53 ms. The shortest padded time rose from 2.6 or 11 ms to between 17
and 25 ms.

**Second fix.** A plan with a sort or a costly function still revealed her. p now covers every patient whom the plan includes. Up to 9 ms
that is 100,000 rows, which holds for all examples. A costlier plan gets a public limit on stored rows, and a noised count of
the patients past it. Those patients get blocks of their own, since a kernel may evaluate a whole block. Requests from 0.1 and 0.2 must release
what was approved, so they are padded in full. The estimate gained two measured terms: a sort by a wide value (7.7 ms for 100,000 costs,
against 2 ms), and further aggregates over pairs (a deviation took 0.41 s, against 0.11 s).

| Option | Why not |
|---|---|
| Pad every plan in full | One text function per row would take seconds, and a burst of 500 would miss its deadline even on 24 workers |
| A row limit from 0.6 ms | Half of the examples would leave out patients with some 10,000 rows |
| Refuse her at import | It rejects supported data |
| Pad by the snapshot's largest patient | It shows her to everyone |

An independent model tester then found the estimate wrong in both directions. It counted one sort per operator, so three wide distinct counts added 15 p.
It also charged a text function per row where the kernels use a table, so an approved code list over `coalesce` needed 42 s, and a sort for rows that are in order
already, so 25 of 500 runs of an example failed. Sorts are now counted per aggregate and per word of keys, as the kernels execute them
(`tests/privacy/test_sort_estimates.py`).

**Its cost.** A plan with a sort is padded to at least 84 ms, where it was 25 ms, so three workers may not finish 500 runs of it
in 30 s. A costly request from 0.1 or 0.2 takes much longer: an independent model tester's ordinary code lists went from 2 or 4 s to 44 or 82 s, past the default deadline. A longer deadline works, `run submit`
states it, and a new revision gets the row limit instead. Less padding would reveal a large patient, and a limit would change the approved release. That had an expected failure in
`tests/privacy/test_code_lists.py` until release 0.4. A later change of the
estimate must keep the limits of version 3, since they are part of a release.

**Third fix.** Two more channels were thought too costly to close. That was a wrong guess for both.

- Rounded row counts chose the index, the order of a join and the block size, so one row at a rounding edge changed a whole scan. Every listed key now counts as a fixed share of
  the rows, and a filter that lists none, such as a range, uses no index. On a busy machine, the examples and the unseen statistics on 16 million rows took the same mean time, and the worst 1.5 times as long. OMOP's examples were no slower.
- Parts had equal row counts, so a patient whom the plan left out still moved up to 100,000 rows of others between them. She now weighs at most the plan's row limit.

**What remains.** Each has an expected failure in `tests/privacy/test_uncovered_channels.py`, except the processor's caches, which no deterministic test shows. They are open: an independent model tester confirmed that the table gives costs, and shows no fix to be impossible. Late runs are of a modelled burst of 500 at one hospital, which the default deadline has to hold.

| Channel | Option | Result |
|---|---|---|
| Her own codes | Pad for 100,000 of them | They added 13 ms to a regular expression and 52 ms to `left(code, 3) IN`. With p at 30 ms, 147 runs were late on 24 workers, and 455 on three. |
| | Limit a patient's distinct codes at import | Open, not tried. It would reject supported data. |
| A block's method | Add its 0.6 ms to p | With p at 1.7 ms and three overruns, 253 runs were late on three workers, and none at 1.1 ms. On 24 workers none was, so this is a weak reason. Always using the general method is open, not tried. |
| Recovery from an engine error | Pad every plan for DuckDB, whose p is at least 20 ms | At 10 ms, 363 runs were late on three workers. No known SQL causes such an error. |
| She moves others between segments | Segments of fixed hash ranges | Open, not tried. It would cover new imports, apart from the number of segments. |
| A subquery of 0.1 over pairs | The row limit of a join | Open, by choice: see below |

Take a dataset, and the same with a patient of 100,000 rows. An exact answer to the second needs 10^10 pairs, which take minutes. So equal answer times need either minutes for the first too, which makes the approved
request miss its deadline everywhere, or leaving her out, which changes what was approved without a count that says so. It keeps the leak instead, although refusing such requests is possible too. A new revision has the limit and its count. A costly request of 0.2 has the same three choices, and takes the longer time.

**Tests.** `tests/privacy/test_large_patients.py`, `tests/privacy/test_uncovered_channels.py` and `tests/privacy/test_stored_row_limits.py`.
