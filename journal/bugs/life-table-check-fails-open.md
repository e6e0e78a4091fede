# A life table's check accepted every condition that it could not decide

An independent model tester of estimates showed twelve forms on real processes, each without a notice. For a survival of 0.783, a calendar limit on the end such as `last <= DATE '2020-12-31'` gave 0.536.
`NOT EXISTS` of a later visit with `abs`, `date_trunc` or a bounded `BETWEEN` gave about 0.62. So did a window on exits below `max(admit_date) - start`, and one whose exits a join with a list of codes selects.

**Cause.** [Both](time-filter-check-depends-on-spelling.md) [checks](life-table-limited-through-other-rows.md) refused only what they had proved wrong. Each new function, or a limit on only some patients, was undecided and passed.

**Fix.** For a time that is a difference of dates, `inference/end_trends.py` must prove that no condition turns from TRUE to FALSE as the end gets later. It derives whether each expression can rise, fall, become NULL or cease
to be NULL. An operation without a rule can do all of these. `inference/end_dates.py` evaluates a monotone test on the day after the start and on the schema's last day, for the extremes of the start and of the parameters.
That shows a washout period to be constant. An aggregate keeps its earlier rows, unless they are the end's own and the start's row is not among them. `limited_keys` now holds the SQL of the test, which the refusal names.

| Life tables of `tests/inference/life_tables.py` | At ae2ddb37 | After |
|---|--:|--:|
| Invalid and accepted, of 570 | 160 | 0 |
| Valid and refused, of 591 | 0 | 0 |

The fix was developed on that table, and on about 550 further cases. Of the tester's 144 OMOP cohorts, which it had not seen, it first refused 4: a visit within 30 days of a start of another table. That was corrected.
Among 1,000 mutated tables one had no possible start, and raised an OverflowError, which is fixed. The 258 requests of the docs, examples, benchmarks and tests got no warning about a survival estimate.

**Cost.** The median check rose from 0.06 to 0.08 s, and a mutated table with three parameters took 3 s. These were accepted before, and are now refused with the spelling that works:

- `last <= death + 30`, or no visit after death, if the time does not read the date of death.
- A study end as a filter on visits that the start's row need not pass, as with a visit type, `admit_date > start`, or a start of another table.
- An exclusion by a window that begins after the start, also before a landmark that is written `last - start - 365` and not `last - (start + 365)`.
- A calendar period on `treated`, if the time is `greatest(last, treated) - start`.

**Limits.** A condition that reads no date of the end's table remains a [choice of cohort](life-table-filter-on-a-copy.md), and so does a count of distinct dates or years. The proof is not required of a time that is a stored
number, whose start and end are one row's, or that is the first of `admit_date + length_of_stay`. The two earlier checks still apply to those, and they stay because a request of an earlier release may have no schema.

**What remains (open).** An independent model reviewer tried those times in process. A length of stay under `start + days <= DATE '2020-12-31'` or `days % 30 = days` is accepted, and so is a calendar limit on a first discharge.
Each drops later times without a notice. The bias was not measured, and no fix has been tried.

**Tests.** `tests/inference/test_limited_keys.py`. The expected failures are in `tests/inference/test_unproved_limits.py`.
