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

**Tests.** `test_life_table_with_lost_times_is_refused`, `test_exhaustive_case_needs_no_else` and `test_lower_limit_is_accepted_in_any_spelling`
in `tests/inference/test_estimator_inputs.py`.
