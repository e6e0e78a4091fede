# Honest result exports of 0.1 failed `audit verify` again

Found by an independent model tester of regressions.

**Symptom.** An unchanged export of a mean or a median exited with the code of a forgery. An auditor who has only the file cannot export it again.

**Cause.** Release 0.4 failed on every interval that it could not reproduce, and the simulations of 0.1 and 0.2 are not kept, since they were wrong.

**Fix.** If the signed request is of 0.1 or 0.2 and the export is too, the values and the intervals of plain counts and sums must match. A difference in
another interval gives a note that it is not verified, and the report has the right one.

**Cost.** An edit of such an interval gives the same note. The report does not repeat the edited numbers.

**Test.** `tests/audit/test_earlier_intervals.py`.
