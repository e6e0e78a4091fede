# No fact about the dataset in one patient's evaluation

In 0.1 one patient could move a count of sensitivity 1 from 188,377 to 17, make a run fail, or add half to its time. The
cause was the same each time: the binder looked at lookup tables over a dictionary that she could change, and any exception
switched to DuckDB.

## The executor

| Option | Verdict |
|---|---|
| Predict from the plan when the kernels would give up | Rejected without building. It would repeat the binder's range arithmetic, and each disagreement would be a failed run that depends on data. |
| Bind against an invented worst-case snapshot | Rejected. `code::INTEGER` takes its range from the dictionary, so there is no worst case to bind. |
| **Let the kernels execute everything, and decide only on memory** | Chosen. A wrong estimate then costs memory, never a result. |

| 0.1 gave up on | Now |
|---|---|
| Text from more than 2^20 inputs | Nested functions become one DuckDB expression on a block's distinct rows. A text that an operator reads gets a 64-bit code between those of its neighbours. |
| A sum near 64 bits | Two sums of 32-bit halves, joined for each group. A patient's sum of doubles went from 8 to 14 ns per row. |
| The integer -2^63, which has no code | It is an overflow in both executors. |
| A `RANGE` frame on a key of unknown range | The keys are clamped before the offset is added. |
| More than 2^25 pairs of one patient | They are tested in slices of 2^20. |
| 2 GiB under `RLIMIT_DATA` | The compiler bounds the memory. None of the 125 request files for the default schema needs DuckDB. |

## The plan's shape

Not folding an all-false table was the first idea, and is not enough. Her code also decided between a range test and a set
test, between one partition and a merge, whether an index was exact, the range of `CASE WHEN code = $code THEN 1 ELSE 0 END`,
the number of cells, and whether a code list was a lookup or a join. `HAVING count(*) > $n` folded on the largest patient's
row count. So an encoding is now marked as private, and every decision reads facts of the SQL instead.

Index shares are rounded, because a researcher could tune a sum of exact shares to the threshold for merging. Dictionary
tables are built in the first run, which is padded, and no longer when a statistic is prepared.

The price, with the version 1 plans on both sides, alternating on one core of a loaded machine with 16 million rows, and
together with the [removed kernels](engine-less-work.md): the examples take 3.7 ms instead of 3.3, and the holdout 6.9
instead of 6.5. A key such as the code's first letter loses most, 4.0 ms instead of 2.9, since its table is no longer a clamp.
The first version also lost `bool_or(code LIKE ...)`'s index, which made one example four times slower.

What remains are thresholds of the whole snapshot that no parameter moves: the width of a dictionary's codes, a partition's
rounded share, and whether identifiers are unique or increasing. SQL can also make one code costly: a regular expression with
a counted repetition took 0.2 s on a text that was padded to 4,000 characters. Only the approval stops that.

## The generator

A case is a statistic on a dataset, on one more patient, and on both. It checks additivity, the executor, and the multiset of
functions that the plan was bound to. One case in 16 is also compared with DuckDB, with each part of the dataset alone, and in
a batch, in parts and in another instruction set.

Its first version found the final escape character, but not the sign of zero in over 1,000 cases: random expressions were mostly
constants, and no measure looked at a value's spelling. Chains in which each level reads the one before, passed through an
aggregate and summed as the length of their text, find it. On 0.1's engine, seed 0 now reports both faults in 568 cases.

It found these too:

- In 0.1, a column that is NULL in every row compared as equal to itself, until one patient had a value.
- A dictionary of one code folded comparisons, and made a union's column constant within a patient.
- DuckDB widens a negated constant, so `-(-x)` did not turn a constant -2^63 into NULL.

Every function was also applied to hostile values, alone and in columns with different statistics. Only the two with `ESCAPE`
raised an error that `TRY` does not catch. `ILIKE` does so after converting the pattern to lower case, with `İ` becoming `i`.

A first long run of 87,000 cases found two bugs, and a second of 98,428 reported eight differences of plan shape with one cause
that did not depend on the data. At c4ce0b0, seeds 0 to 191 gave 116,736 cases, 58,324 with a nonzero contribution, and no failure.

## The argument in release 0.6

A patient's contribution is a function of her rows, the plan and the parameters. A dataset's exact values equal the sum of
those of each patient alone.

| What could reveal her | Why it does not |
|---|---|
| An error | Every pattern and format is checked, with each value of its parameters, before a request is accepted. An invalid result is NULL. |
| An error in the engine | A compiled scan raises none. If DuckDB does, she is left out. Each partial has the number of such patients, noised with a share of the run's cost that they leave unused. If one hospital's number or the total passes what noise gives once in 10^8, the result says that it is biased: for a count at epsilon 0.1, from 178 patients at one hospital, or 14 at each of 40. This assumes that an error depends on her rows alone: one that DuckDB raises for everyone, because of her, is not covered. |
| The executor | It follows from the SQL and the schema, and `riverbend request check` shows it. |
| The method of computation | It ignores which codes occur in the data and how many rows the largest patient has, apart from the thresholds under [Answer time](../docs/privacy.md#answer-time). |

`python -m tests.engine.neighbours 0 160` checks these on about 100,000 generated pairs of neighbouring datasets.
