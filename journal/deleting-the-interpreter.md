# Deleting the interpreter

## Problem

Compiled scans had become the default, but the interpreter and its 4,400 lines of C still took the plans that do not compile, and every plan after a failure of the compiler.
Two engines need two models of time and memory, two sets of stored structures, and a C compiler for every installation. Commit e69db2d3 still has both.

## What replaced each use

| Use | Now |
|---|---|
| Text functions of over 131,072 inputs | DuckDB, with a p of its own |
| Self-joins of a few distinct codes | The plan gives each join a bound on its pairs. Their p is 1.3 ms with AVX-512 and 2.3 ms with AVX2, against the interpreter's 1.8 ms. It had been counted at 1.3 s. |
| A compiler that crashes | The next instruction set, then another replica, and then DuckDB for a minute. A failure used to last until the next leader, which the interpreter had made harmless. |
| Replicas with a larger p than the planner's | The leader plans on every replica, and takes the largest p. |
| Recovery from an error | Kernels raise none. DuckDB still bisects. |
| Dry runs | DuckDB, as in a client without the C |
| The benchmarks' check of values | Compiled scans for all partials, and DuckDB for a sample and for one partial of each request |

The nominal time and memory of the interpreter stay in `query/analysis/`, since they chose the row limits in approved releases.
Imports no longer write projections, which also closes the channel of their bitmaps. The month column stays, because it is part of each patient's seed.

## The p of DuckDB

This model omitted the work that DuckDB skips on other patients. [Buckets](duckdb-buckets.md) correct that, and raise the figures below.

The earlier estimate had a floor of 20 ms, and was only for very wide plans. A first model by operators was up to 4.7 times too low, since planning a statement takes 7 ms and more, and one patient can add a statement.
The factors were then fitted by a linear program to 561 measurements of one patient with 512 or 16,384 rows, on a saturated Zen 5, and rounded. The median measurement is 0.44 of its estimate. No held-out set has been measured.
Plans with an estimate of over 1 s were not in the fit. A searched join with 16,384 rows took 1.4 s, against an estimate of 4.3 s.

An invalid date or a division by zero made DuckDB raise and catch an exception, at 7 to 14 µs a row, so the SQL now tests those arguments.
DuckDB needed a worker of 3.1 GiB, mostly to decode a whole segment. It now decodes one statement's rows at a time, and needs about 0.6 GiB.

## What it costs

These are for 805 generated statistics on `visits`, with the p of release 0.5 and the one predicted for AVX2. The generators use far more text functions than the examples, of which all compile.

| Executor | Statistics | Median p, ms: before and now | No longer within the default deadline |
|---|--:|---|--:|
| Compiled | 694 | 2.2, 1.1 | 12, all over pairs |
| DuckDB | 111 | 14, 110 | 19, mostly with a searched join |

**So the aim that every approved request keeps its deadline is missed.** The count precedes a correction for joins without a condition, which two of the 19 have.
If the compiler fails for every instruction set on most replicas, a plan with a searched join is declined for the same reason.

The 111 are a long tail: 21 casts of decimals to text, 33 of doubles, 18 of integers, 10 of wide dates, and 28 functions of several texts or positions.
A call into DuckDB for each tile would take an estimated ten times as long as DuckDB alone. A kernel that records its arguments and runs again would keep the searches, and was not built.
