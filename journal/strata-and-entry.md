# Strata by hospital and delayed entry in a Cox model

**Problem.** Published multi-site studies stratify by site, and use age or calendar time as the time scale. Both were refused.

## Strata

A run has one set of parameters, and a hospital's SQL does not know which hospital it is. But the client reads each partial separately, so `strata(hospital)` changes neither the SQL nor the release.

| Option | Verdict |
|---|---|
| Parameters for each hospital | A new kind of run, in the hub, the hospitals and the audit. Not built. |
| Eliminate each hospital's intercept by a Newton step | It is linear in the difference between hospitals, which does not shrink as the fit converges. Not built. |
| Scale each hospital's expected events by its own ratio | Exact for a different level, since the hazard is a factor. Alone it is a hospital term, and not strata. |
| **That, and a profile of each hospital's own periods** | Chosen. It reuses the profile of the pooled baseline, and the pooled one still plans the next round. |

A hospital's profile starts from the wide priors in every round, because the baseline that was sent is not its own. That makes the intervals wider than needed, and is the first thing to improve.
A logistic model has no such factor, so only a Cox model takes strata.

## Delayed entry

A patient's follow-up is that from the time's lower bound, less that of a copy who is censored at her entry. The totals take the difference in one row, so their sensitivity stays.
The sums by period get a second table, by the period of entry. Subtracting the two tables before the profile was not built: its priors assume that a period's sum is that of patients who leave, and so is positive.
The profile therefore denoises each table, and then subtracts. A model without entry has the SQL and the release of 0.5, and gave its coefficients to all eight printed digits for one noised fit.

**A surprise.** The first such fit on a loaded cluster took 141 s. Its SQL took 5.7 CPU s to compile, and half of that was one DuckDB query, repeated 2,653 times, for the range of a parameter's cast.
With a cache, it compiles in 2.7 s, and a plain Cox model in 1.5 s in place of 2.0.

## Accuracy

`benchmarks/strata.py` has hospitals whose sizes differ tenfold and whose hazards differ ninefold and in shape. Without strata or entry, the coefficient of diabetes is biased.
Without noise, on 6,000 patients in 4 hospitals, the coefficients of all five cases were within 0.04 standard errors of lifelines, and the standard errors within 2.2%.

With noise, `python -m benchmarks.strata --fits 400 --sizes 50000 --seed 1` gave the following for 12 hospitals and 1% of a year. The errors are those of diabetes, whose true coefficient is 0.7.

| Case | Fits with an estimate | Least coverage of the three terms | Stated standard error | Actual error | Bias |
|---|--:|--:|--:|--:|--:|
| Strata | 99% | 100% | 0.128 | 0.074 | 0.029 |
| Strata, whole months | 99% | 99.7% | 0.117 | 0.065 | -0.028 |
| Entry | 87% | 99.4% | 0.120 | 0.082 | -0.001 |
| Entry, whole months | 94% | 99.5% | 0.109 | 0.080 | -0.025 |
| Both | 81% | 100% | 0.218 | 0.117 | 0.035 |

So the intervals are conservative, and under this much noise an estimate has a bias of about a quarter of its stated error. With whole months, the truth is that of exact times, so ties can cause a part of it.
Where sampling error dominates, with 10,000 patients at epsilon 5 and 200 fits, strata covered 94.5 to 98% and both 95 to 98.5%, with a bias under 0.004. Nothing was tuned on these cohorts. Laplace noise was not measured.
`request check` states the same cohort size with strata as without, which is too small for them.
