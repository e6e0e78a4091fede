# `margin=100` gave 351 for a selected row without its key

An independent model tester found it with `SELECT count(*) FROM visits GROUP BY age ORDER BY 1 DESC LIMIT 1`, in checking [the fix of margins](promised-margins-are-missed.md).

**Cause.** The quote allowed for the smaller tail of a selected cell. A row that does not show its key has the union of the intervals of all cells that it could be, whose width
depends on the data. The test of the quote had only queries that show their keys.

**Fix.** Before a quote, `aggregator/selection_keys.py` evaluates the keys below each selection, and asks whether the result's columns tell all candidates apart.
If not, `margin=` is refused before any charge, with the advice to select the keys or use a relative margin.

**Cost.** A key that shows only as a label from a join does not count as shown. The interval of a largest count without its key stays about four times as wide as that of `MAX`.

**Tests.** `test_a_selection_without_its_keys_has_no_public_margin` and `test_a_selection_with_its_keys_has_a_public_margin` in `tests/aggregator/test_accuracy.py`.
