# What one patient's time includes

## Problem

Padding assumed that any patient has 100,000 rows, and [omitted](bugs/answer-time-large-patient.md) the costs that do not grow with her rows. Shrinking the
estimate p to the schema's `patient_row_limit` would have made those omissions several times p.

## Decisions

The time that a patient of 60 rows adds was measured for 134 statistics on four datasets of a million rows. Three were built so that she alone has several rows, a NULL or two values of a key.
The largest difference for a statistic had a median of 0.035 ms, and a 90th percentile of 0.17 ms.

| She changes | Measured | Decision | Cost |
|---|---|---|---|
| The method for her block | Up to 0.3 ms, and 0.18 ms in a single pass on 4 million rows. An earlier review found 0.6 ms. | p includes 0.6 ms, or 0.3 ms for a single pass. A first value of 0.15 ms failed its test. | It is most of p, and cancels the gain from the row limit |
| Whether her segment stores an identifier, by having ids out of date order | 2 to 2.5 ms on 4 million rows. Nobody had listed it. | It is always stored, which is also the faster form | 33.9 to 35.9 bytes per row |
| Lookup tables, by codes of her own | For 1,000 codes, 0.3 to 1.6 ms for a filter, and 16 to 21 ms for a text function of 100 listed codes | Import refuses over 256 in a column, and p includes that many | 0.13 ms for each text function, and that much for each entry of such a list |
| Which patients share a segment | | Segments are equal hash ranges | None. Their number is still a threshold. |

A limit on all her distinct codes would depend on her rows alone, but would refuse ordinary large patients. Only the operator sees a refusal, so it may depend on others' rows.

With the shipped schema, p fell from 0.43 to 0.37 ms for a single pass, and from 2.1 to 3.8 ms to 0.9 to 1.4 ms for a sort. For other plans it went from
0.43 to 1.1 ms to 0.7 to 1 ms. The row limits of costly SQL are part of a release, so they still follow the old estimate.

## A smaller term for methods

`python -m benchmarks.patient_time` adds one patient to four populations of 500,000 rows. On an idle Zen 5, a patient of 60 rows added at most 0.073 ms to every statistic but one. That was a union, with 0.31 ms. The likely cause was
that a group by a small key skipped each code without rows, which it no longer does. The other choices are cheap and make scans faster, so p counts them: 0.09 ms, and 0.02 ms for each operator and stored number.
The old 0.6 ms had also hidden the time of a join's searches and a union's merge, which now have their own terms.

The median p of the examples and `benchmarks/unseen` is now 0.24 ms for a single pass and 0.36 ms otherwise. With a patient of 16,384 rows, on a machine with a load of about twice its cores, the highest share of p
was 1.29 and the next 0.91. The statistics at the top differed between runs, so that is probably noise, but it was not repeated on an idle machine.

## Costly kernels

Charging 2 ns per row for every window function and range aggregate was wrong. The lower row limit exposed it, since p for 100,000 rows had hidden part of the error. We measured 118 statistics with five
functions each, and sums of 20 scalar expressions, as the CPU time that a patient of 16,384 rows adds on a loaded machine. `kernel_costs.py` now charges the times below. Only padding reads them, since row limits would change releases.

| Kernel | Highest share of p before | Charge per row |
|---|--:|---|
| Framed or ranged minimum and maximum | 8.1 | 30 ns, and 4 ns for other functions |
| Ends of distinct `RANGE` frames | 3.8 | 12 ns each |
| A `FILTER` that reads the outer row | 8.7 | Twice a search and its sort |
| `<>` in a searched join | 2.1 | 14 ns for each aggregate, or 30 ns for `EXISTS` |
| Pairs that a large bound keeps | 1.8 | 40 ns for each pair |
| Integer division and modulo, also within `ntile` and `stddev` | 21 | 45 ns by a column, 26 ns by a constant, 1 ns for an unsigned quotient |
| `CASE`, `coalesce`, `greatest`, and casts of doubles | 3.0 | 3 to 6 ns |

Groups, ranks, `lag` and running sums were already covered. The highest share afterwards was 1.04, and 1.31 in a run with more load. Nine of 134 example and benchmark statistics got a larger p, none of them an example.
Two guesses were wrong: a power of 2 is no cheaper as a divisor, and charging every quotient alike made p for a patient's standard deviations eight times as large.

## Stored forms

One outlier used to double the width of her segment's column. Widths from the schema alone would add about 2 bytes per row, by calculation. So a narrow array lists its outliers, and only a block that has one decodes the array.
The remaining thresholds, for outliers, sparse arrays and the number of segments, are multiplied by a secret factor from 1 to 1.25. A declared row count was the alternative for segments, but operators would copy it from the data.

Drawing the factors at each import was a mistake: four writes of the same 7.5 million rows gave two snapshot ids, a debit's recomputation needs the same id, and the probabilities added up over imports.
Factors from a hash of the rows would all change with one patient, and a secret in an operator's profile would differ between operators. So they derive from the hospital's noise secret, which a recomputation needs anyway.
A local cluster imports its files before that secret exists, and so has public factors at first.

A stride sample used to choose the default code and the base. One more row shifted it, and on periodic data changed three columns, by up to 2.5 p. Now a random sample only rules out distant candidates, and exact counts decide.

## What remains

- Recovery from an engine error runs DuckDB, whose p is 20 ms. Hiding it would pad every run for a second, for an error that no known SQL causes. Skipping the
  recovery would leave her out, and still show the bisection.

## Two errors that no design can report

Take two datasets that differ in one patient, whom the bound on rows cuts off, or whom both executors fail on. Any notice, refusal or wider interval is an output, so
it is at most exp(epsilon) times as likely with her as without her, and exp(k × epsilon) times for k such patients. A notice that is rare on clean data is
therefore rare for a few affected patients, however many rows they lose. Noised counts are the most that a result can carry. Only a public
`patient_row_limit` at or below the request's bound rules the first error out.

The first times for frames and range extremes had too little slack. On a busy machine, the largest patient added up to 1.2 p to an `EXISTS`
with `<>`, and passed p in two windows. Those times are now 2.5 times as large, and that `EXISTS` counts both of its extremes.
