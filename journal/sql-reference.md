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
