# The rows that count against a join limit

Background and method: [Bias that a result did not show](cut-off-counts.md).

The limit is now on the product of the rows on the two sides of a join. Testing it inside the join would be cheapest, but the
engine narrows patients and pushes filters according to the dataset's selectivities. Whether a patient reached the test would then
depend on other patients. Instead the join's inputs are evaluated separately, and only for patients whose stored rows could
pass the limit. One limit per plan replaced a limit of n rows per input: a code list joined to visits would otherwise have
inherited the 4,096 rows of a self-join elsewhere in the plan.

## The limits in release 0.6

- **A patient with too many rows for a join is left out** of that aggregation, since her join could
  exhaust a hospital's memory or show in its [answer time](../docs/privacy.md#answer-time). That is a patient whose rows on the two sides of one join, after their
  filters, multiply to more than 2,250,000, for example 1,500 by 1,500.
  If the plan [enumerates no pairs](../docs/engine.md#cost-classes), the limit is 16,777,216, for example 8,388 by 2,000 constant rows.
  A subquery that compares visits with visits counts as such a join, unless it only
  searches a range for a count, sum, mean, `min`, `max`, or an `EXISTS` or `NOT EXISTS` that `WHERE` requires.
- **So is a patient whose rows could need more than 4 GiB.** This lowers that limit when many
  columns or long computed texts pass through a join, a group or a window. A stored text counts as
  256 bytes and a computed one as 4 per character, so shorten texts with `left(text, n)`. The limit
  follows from the SQL alone, and `riverbend request check` warns if a patient with 1,000 rows could pass it.
- **So is a patient with more rows in one table than padding can hide**, if the SQL is costly for each row: a text function of
  several columns, many date or floating-point functions, several sorts, or a constant table that multiplies rows. That limit is 4,096 to 65,536 stored rows, before any filter,
  and replaces the two limits above if it is stricter and they allow a long time. `riverbend request check` states it.
