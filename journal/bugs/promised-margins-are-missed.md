# A margin was missed under `LIMIT`, and a relative margin was falsely "met"

Independent model testers of the budget and of the clients found them. `margin=200` gave 398 for the ten largest counts. A histogram with 366 keys reported 5% in groups with 90% of the total, where it was 122%.

**Cause.** The quote ignored that a selection widens intervals. The relative margin used a lower bound on the share of the groups that noise hides, which is 0 whenever noise hides their total.

**Fix.** The quote assumes the widest selection, of one row from all candidates. The relative margin uses an upper bound on the hidden share.

**Cost.** A margin under `HAVING` or `LIMIT` costs more epsilon: in the test, the widest actual margin was as small as 79 for a quoted 200. With k empty groups, a relative margin is
met only once the total is about 10 times the root of k margins. An existing test expected "met" beside 5,000 empty groups whose noise could hide 12% of the total; it now expects that with 500.

**Tests.** `test_a_quoted_margin_holds_in_every_row_of_a_selection_or_union` and `test_a_relative_margin_covers_the_groups_with_most_of_the_total` in `tests/aggregator/test_accuracy.py`.
