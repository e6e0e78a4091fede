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

## Flags, other tables, admissions and joined rows

An independent model tester of estimates showed the first two forms on real processes, and the others were reproduced there from the expected failures. The true survival is 0.783, and each is now refused.

| Form | Result | Cause | Fix |
|---|---|---|---|
| A limit on a stored `death_date` that `count(death_date)` reads, or on a death in another table | 0.753 and 0.223 | Only a filtered minimum in the end's table was an event. | A counted date of any table is an end. |
| `JOIN visits v ON v.admit_date = last WHERE year(v.admit_date) <= 2020` | 0.536 | An equality of two stored columns had no trend, so the joined date did not move. | `equated_dates.py`: each test is repeated with the end in place of the joined date. A join by `arg_max(visit_id, admit_date)` counts too. |
| `EXISTS` of a death within 900 days, if the event is a flag | 0.753 and 0.126 | No count read the date. | `event_rows.py`: a flag stands for `min(date) FILTER (test)`. |
| A limit on the admission, if the time ends at `min(admit_date + length_of_stay)` | 0.531 | The admission was taken for a criterion. | It is an end, from the eighth day after the start. |

A subquery had to repeat every filter of the event's rows, such as `admit_date >= start`. It may now omit those that the start or the last row also passes, and may name some of the values of an `IN`.
`last <> start` is accepted, since a maximum is at least any of its values.

**What is allowed.** The seven days keep a valid cohort that no rule can tell from a limit otherwise: an emergency visit, an admission within a day or two, and the time to its discharge. That curve describes the patients who were
admitted so soon. With a longer window, the time must begin at the admission. A flag that the total requires too, as `treated` in `count_if(treated)` and `count_if(treated AND died)`, is no event.

**Figures.** A generated set had 2,734 tables, most of them from 44 ways to compute the time and the event.

| Tables | Before | After |
|---|--:|--:|
| Limited through the death that ends the time, and accepted | 108 | 0 |
| With an admission up to 8 or 365 days after the start, and accepted | 106 | 0 |
| Other cohorts that are refused, of 2,273 | 10 | 15 |

**Cost.** Of the 7 cohorts that are newly refused, 2 select by the event: `WHERE died` for a death within a horizon, and an inpatient visit within a week of the start if the next one is the event. The other 5 are valid. They test
`IS DISTINCT FROM start` on a subquery's date of death whose filters differ from the event's. `death IS NULL OR death > start` works. A window on a flag or a stored date is also refused if a count beside `count(*)` reads that flag or tests that date for NULL, as in `count_if(surgery IS NOT NULL AND died)`.
The tests had a first discharge after an admission within a year among the valid tables. It has the bias of the last row above, and is now among the limits.

**Wrong guesses.** The first version refused `died OR days >= 365` for a flag with a horizon, since the bisection could not evaluate an aggregate. It now evaluates the flag's tests. It also refused every `death <> start`
on a subquery's date, because the correlation left the condition `0 = 0`, which made its rows differ from the event's.

**Regressions.** An independent model tester of this fix found valid tables that it refused. Its 280 tables of stays and 323 other cohorts now have their earlier verdicts again.

| Table | Cause | Correction |
|---|---|---|
| Readmission after an index stay that is joined on the first admission's date | A subquery could also omit the event's `admit_date > discharge`, so the first admission seemed to be the event. | That rule was removed. A limit that omits such a test of the event is missed again. |
| `coalesce(readmission, discharge + 365)`, with a year of discharge | The horizon made the index admission an end. | A fallback has no admission. |
| `death_date <> start` above a left join | A date that can be NULL through the join was not evaluated. | It is. |
| `diagnosed + survival_days - surgery`, with a year of diagnosis | A date of a table with one row per patient was taken for a later admission. | It is none. |
| A study's end in one CTE, whose last visit is joined | The joined row's filter was repeated on `last`, whose rows had passed it. | Such a test is not repeated. |

That tester also got 0.843 for 0.783 with flags that are spelled `THEN 'Y' ELSE 'N'`, `THEN 0 ELSE 1` or `'died' = status`, which are now read too. It got 0.223 if the count only compared a stored date of death, and 0.843 if it tested a left-joined row's identifier.
A date that every counted event compares is now an end, and so is a date of a joined row that a count looks for. The figures above are from before these corrections.

A second independent model tester found that this refused a range of birth years after `LEFT JOIN patients`, since every date of that row became an end. If a count reads a date of the row, only the dates that it reads are now ends.
It also found that a study's end on the joined last visit is refused if the time ends at that visit's discharge. That false refusal came with the rule for admissions, and was kept, since the rule ends a wrong answer. Joining the unfiltered table gives the same rows, and is accepted.

**Open.** The proof relates two sets of rows only through their tests. So it misses a limit on rows that include the event's by another test, such as `IN ('died', 'transfer')` for the event `= 'died'`. Counting any overlap would
refuse an index visit of `IN ('inpatient', 'emergency')` before a readmission, and was not built. It also misses a last row that `lead(...) IS NULL` selects, `last` equated with a second, filtered maximum or by `IS NOT DISTINCT FROM`, and a stored date that only one of several counted tests compares.
`last <= death` is refused if the time does not read `death`. `died OR days >= 30` stays refused if a start can be within 30 days of the study's end, which is right: only those who die are then kept.

**Tests.** The first entries of `OTHER_LIMITS` and `OTHER_CRITERIA` in `tests/inference/life_tables.py`, and `tests/inference/test_unproved_limits.py`, which also has the expected failures.
