# Declared life tables and rates

**Problem.** Release 0.5 tried to prove that the author's own SQL was an unbiased life table. That took 14 modules and about 3,400 lines, and each round of proofs let the next form through.
With "last visit by 2020" written through `lead`, three-year survival was 0.479 (0.473 to 0.485) for a true 0.761, without a warning. A condition that every patient meets was refused after its charge,
as was follow-up capped with `least`. Events per person-year, the usual form of a rate, were refused after the charge too.

**Decision.** A request names the columns of its patients' rows in `[survival]` or `[rate]`, and `query/analyses.py` generates the aggregation, as for a model. The provers are deleted.
`estimate_survival` refuses other SQL unless the caller states that follow-up is complete. The section is one tagged field, `Statistic.analysis`, that is not encoded if it is absent.
So the statistic's version stays 5, earlier requests keep their hashes, and a third section needs no further field.

## The release

One count has the cells (groups, period, outcome), so it takes the whole epsilon. The usual two counts, of events and of exits, have four times the variance in the events and twice that in the number at risk.
Delayed entry adds a second count. The period and the outcome are declared keys: inferred from the schema's dates, they differed between hospitals.

## Censoring within a period

Survival at day 1,799, in 20 periods of 90 days and without noise:

| Cohort | Kaplan-Meier on days | On periods | Actuarial |
|---|--:|--:|--:|
| Synthetic visits, death | 0.9785 | 0.9794 | 0.9784 |
| Synthetic visits, first admission | 0.3736 | 0.3889 | 0.3721 |
| Exponential events (mean 4,000 days) and censoring (3,000) | 0.6365 | 0.6408 | 0.6365 |

The bias of the curve on periods can exceed the sampling error of a hospital network, so 0.5's intervals were too narrow for the curve on days. The options were these.

| Option | Verdict |
|---|---|
| Cells of single days, added up afterwards | Exact, but 90 times the noise variance. It remains available as `period_days = 1`. |
| Round censoring to the nearest period | Not built. If everybody is censored on day 365, the period from day 360 has a hazard of 1. |
| The actuarial estimate, with half of the censored at risk | Closest in the table. But it equals no lifelines fit, and errs in the other direction if events and censoring share a day. |
| Kaplan-Meier on periods, with an interval that reaches the curve in which the censored are never at risk | Chosen. The curve on days lies between those two for any data. |

The price is coverage of 97 to 100% where sampling error dominates, and an estimate that is off center. A patient who enters late is at risk from the next period, which needs no such bound.

## The cohort is still the author's SQL

`WHERE year(last_day) <= 2020` biases a declared table just as much. Restricting the cohort's SQL to rows up to the start was rejected, since one SQL also computes the event and the end.
In place of proofs, `client/synthetic_checks.py` runs the SQL on synthetic rows, with and without the rows after the middle of each year, and counts the patients who have started by then.
A cohort that depends only on the past has equal counts, in any spelling, and a difference is a witness that it does not. Removing a fifth is refused. Smaller changes, added patients and changed groups
get a warning, since a landmark or "ever diagnosed" can be deliberate. The two shares are judgments, not measurements. The check needs 30 synthetic patients.

With times in days, nothing says who has started by a date, and the check was skipped: the biased table still gave 0.480 for 0.761. It now counts the patients with follow-up, whose number
later rows cannot lower in a valid cohort, and refuses a decrease by a fifth. That misses other selections, so every such request also gets a warning that names dates as the remedy.
A valid cohort with a fixed start, a fixed end and an exclusion by earlier rows can be refused in days, and passes with dates.

The same rows warn of a key or count that matches nothing. Of 90 examples, library statistics and benchmark statistics, one got that warning, for diagnosis chapters that the generator lacks.
The median cost was 0.09 s of CPU time.

## Rates

A Poisson interval is too narrow if events cluster in patients. It also is for first events if they come early: if a share p has the event at once, the variance is 1 / (1 - p) times Poisson's.
So the release has the sums of each patient's events², events × years and years², for a sixth of the epsilon, and the interval uses the sandwich variance plus one deviation of its noise.
It covered 95.5 to 98.2% for both cases. Releasing only events² was rejected, since it misses the second case and is far too wide for frequent events.

An event after `end` is censored. Counting it would bias every capped follow-up, and the opposite mistake, a death on the day after the last admission, shows in the synthetic rows.

`examples/temporal/kaplan_meier.toml` and `incidence_rate.toml` keep their plain SQL, because they are a part of the burst's workload. `examples/studies/` has the declared forms.

## Small early risk sets

Under delayed entry, a period with few patients at risk and no event adds nothing to Greenwood's sum, and later periods with many events then set the interval.
The limits now also allow for Wilson's limit of no events in the smallest risk set that a later one exceeds twofold, added in quadrature. A competing event lowers the incidence likewise.
Curves without delayed entry do not change. The table has the coverage at periods 2 and 11, for 6,000 patients, almost no noise and 400 trials.

| Patients observed from day 0 | Survival before | after | Incidence before | after |
|---|--:|--:|--:|--:|
| 6 | 66.2%, 49.2% | 98.8%, 99.5% | 94.2%, 95.0% | 99.2%, 100% |
| 12 | 72.8%, 73.8% | 98.5%, 99.5% | 74.0%, 90.2% | 98.8%, 99.2% |
| 25 | 92.2%, 92.8% | 98.5%, 99.2% | 76.2%, 86.2% | 98.2%, 99.0% |

With 50 such patients, the last interval's width rose from 0.136 to 0.148. Adding every period's Wilson limit in quadrature covered as well, with 0.153. It was rejected because that
term grows with the number of periods, also without delayed entry.

The check of the cohort cut the rows only on June 30, so it missed selection within a year: one curve showed 1.000 for 0.858. It now cuts on the first day of each quarter.
That warns of four more of nine biased cohorts, and gives no new warning for 11 valid ones. Selection within a few weeks can still pass.
