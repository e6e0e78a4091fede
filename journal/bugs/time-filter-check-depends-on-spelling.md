# The check of a life table's filter depended on its spelling

An independent model tester found it, in checking [the first fix](life-table-with-lost-times.md). `WHERE days < 365` still gave a survival of 0.910 for 0.972
if the time was binned by a `CASE`, or if the filter spelled the difference of the dates another way. Conversely, `days <> 0`, `(days > 0) IS TRUE` and an exhaustive
`CASE` without `ELSE` were refused after their charge, although 0.4 gave the right curve.

**Cause.** The trace followed only the results of a `CASE`, compared terms by their text, and took every test that it did not know for an upper limit.

**Fix.** A `CASE` with constant results is a function of the values that it compares. A limit on a difference is rewritten as a comparison of its end with its start,
whichever function computes it. Qualifiers and column lists are resolved. `IS TRUE`, `coalesce` and `CASE` pass their polarity on to the tests inside them, and
`<> 0` is a lower limit. A `CASE` without `ELSE` is evaluated at and between its thresholds.

**Wrong guess.** The count of patients outside the declared keys could have shown whether such a `CASE` drops anybody. A plain table does not release that count.

**Cost.** A result has no schema. So an upper limit that no patient can exceed was still refused, as were bins without `ELSE` that cover only whole numbers,
until [a later fix](estimators-refuse-after-the-charge.md).

**Twelve more spellings.** A further model tester got 0.443 for 0.806 from a limit under a name (`days < horizon`), a flag of 0 and 1, a reason for exclusion that is tested for NULL, a filter
below the `arg_min` that picks the time, and `age()`. Any column had counted as another value of the patient, and any `CASE` as rising with the time. A limit is now constant if it reaches no stored column.
`inference/flag_tests.py` evaluates a test for each branch of a `CASE`, and passes the branches' conditions on with their polarity. That also accepts `eligible = 1` for a lower limit, which was refused.
A stored column that `SELECT *` passes on had also counted as another value in each `SELECT`.
The cost is that `max(age) ... WHERE age < 65` is refused although it only censors, since its syntax equals that of a biased `max(length_of_stay)`.

**Regressions of that fix.** The next model tester found that chained flags took exponential time at submission, that `flag NOT IN (0)` and a list parameter passed as lower limits, and that a window of
visits after a fixed origin was refused. Each test is now visited once, and those forms are judged rightly, as are nested and exhaustive `CASE`s. In repairing them it showed that two columns which one
`SELECT *` passes on counted as one value, which refused `WHERE age < 80`. That repair in turn refused a landmark in a nested `CASE`, and `max(flag) = 1`, which asks for one row only. Both are accepted again. A number in a list of texts, as in `flag IN ('1')`, then passed as never matching, and is refused now.

**Later.** Three of the tester's 66 forms limit the time through other rows or another aggregate. [A check on the bound plan](life-table-limited-through-other-rows.md) finds them, and that change also
accepts a flag that is tested with `LIKE`, and `max(date - origin)` within a window of visits.

**Tests.** `test_life_table_with_lost_times_is_refused`, `test_exhaustive_case_needs_no_else` and `test_lower_limit_is_accepted_in_any_spelling`
in `tests/inference/test_estimator_inputs.py`.
