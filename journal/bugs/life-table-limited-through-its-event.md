# A life table was limited through its event or a join, and a valid OR was refused (partly open)

An independent model tester of life tables showed these on real processes, after [the check required a proof](life-table-check-fails-open.md).

| Form | Result | Cause | Fix |
|---|---|---|---|
| `death IS NULL OR death <= DATE '2020-12-31'` or `death <= start + 1095`, with the time `last - start` | 0.753 and 0.223 for 0.783 | Only the dates that the key reads rose. | The proof is repeated with each first or last date of the end's table that a count reads. |
| `JOIN (VALUES (2018), ...) ON y = year(last)` | 0.536 for 0.783 | Any equality of two columns counted as a join of two rows. | Both must be stored columns. |
| `WHERE r.admit_date IS NULL OR r.admit_date <= start + 900` above a left join | 0.762 for 0.789 | The group's test for a row lacked the join's conditions, so its rows did not seem to be the end's. | A patient with a match must also have a matching row that passes. |
| `died OR days >= 30`, where `died` ends at a study's end | Refused, which was a regression | An `OR` fell if any operand fell. | A fall is ignored if an operand that cannot fall holds on that day, for each extreme of the start. A bisection finds the day. |

**Cost.** A window on a first date is now refused if any count of the table reads that date, even a count that the estimate does not use.

**Wrong guess.** The first bisection evaluated `coalesce(death <= end, false)`, which is never certainly TRUE, and so changed nothing. It now evaluates the comparison.

**Open.** If the event is a flag such as `bool_or(discharge_status = 'died')`, no count reads its date, and `EXISTS` of a death within 900 days passes. So does a limit on the admission of a first discharge.
Treating a flag's rows as ends was not tried. `last <> start` is refused if the time does not read `last`, since no rule knows that a maximum is at least the start. `died OR days >= 30` stays refused
if a start can be within 30 days of the study's end, which is right: only those who die are then kept.

**Tests.** The first entries of `OTHER_LIMITS` and `OTHER_CRITERIA` in `tests/inference/life_tables.py`. The expected failures are in `tests/inference/test_unproved_limits.py`.
