# An independent measurement of the intervals' coverage

An independent model tester, which had written no fix, measured the models and estimators on cohorts of its own at 6d13f4e0, and the models also at 168bdbac.

## Method

Each trial drew a new sample and new noise. It ran in one process with the product's compiler, sampler, aggregator and estimators, and NumPy gave the exact sums. Only failures were repeated on real processes.
The models had 17 cohorts, 12 hospitals, and Laplace noise at epsilon 1 or Gaussian noise at 0.3. Their sizes were the minimum and the recommendation of `request check`, and 2 million patients, which made 73
cases of 400 trials. The expected coefficients came from statsmodels or lifelines, and one term was exactly null. The estimators had 16 cohorts of 1,000 trials.

A case fails if its worst term covers significantly less than 93%, or its null test rejects significantly more than 6%, by a one-sided binomial test at 0.05.
Text covariates with several levels, `by_hospital` and estimators on catalogs were not measured.

## Results

| Family | Trials | No estimate, at 168bdbac | At 6d13f4e0 | Failing cases, at 168bdbac | At 6d13f4e0 |
|---|--:|--:|--:|--:|--:|
| Linear | 6,000 | 8.1% | 8.1% | 1 of 15 | 1 of 15 |
| Logistic | 6,800 | 28.1% | 27.9% | 2 of 17 | 0 |
| Poisson | 6,800 | 0.8% | 0.8% | 2 of 17 | 0 |
| Cox | 9,600 | 32.4% | 32.5% | 4 of 24 | 0 |

The failing linear case had a variance that differs by group, and covered 74%. Every estimator passed, except among the few rows that were shown although noise nearly hid their denominator: those covered 58 to 61%.
Both have their entries in [bugs](bugs/README.md).

The shares without an estimate are high because the cases include the minimum size and common outcomes. At the recommended size, two Cox cohorts with a very common event gave none in 55 to 93% of
fits, against 50 to 87% before. One with a rare level of hazard ratio 7 gave none in 45%, at both commits.

## A second measurement, at 55ee2779

Another independent model tester measured the models and estimators at 55ee2779, and the models also at 168bdbac, with its own cohorts and SQL.
That was before the fixes of [summed cells](bugs/summed-cells-understate-noise.md) and [correlated terms](bugs/fit-near-its-noise.md#correlated-terms). The grid was not repeated after them.

### Method

Trials and the rule for a failure were as above, without a correction for the number of cases. `benchmarks.models.ReferenceSums` gave the exact sums of a model's round, and NumPy those of an estimator.
The expected values were those that generated the data. Every model had an exactly null term, and every comparison two equal arms. Coverage counts only the trials that gave an estimate.
Failures were repeated with another seed, and then on real processes.

The models had 17 cohorts, with terms of 4 or 5 levels, a reference level of 4%, skewed and correlated terms, unequal variances, overdispersion, and censoring by group. Each had 400 trials in each of three settings:
15,000 patients in 3 hospitals with Laplace noise at epsilon 1, 40,000 in 12 with Gaussian noise at 0.3, and 100,000 in 2 with Laplace noise at 2.
The first is near or below the needed size on purpose, so the shares without an estimate are not those of a planned study.

The estimators had 13 cohorts, and 600 trials with Laplace noise in each of three settings: 600 patients in 1 hospital at epsilon 5, 4,000 in 3 at 1, and 40,000 in 12 at 0.3.
The means of `build_table_one`, and the estimators at 168bdbac, were not measured. `by_hospital` and catalogs were only compared without noise.

### Models

| Family | Trials | No estimate, at 168bdbac | At 55ee2779 | For 15,000, 40,000 and 100,000 patients | Failing cases, at 168bdbac | At 55ee2779 |
|---|--:|--:|--:|--:|--:|--:|
| Linear | 6,000 | 0.3% | 0.3% | 0.3%, 0.1%, 0.3% | 3 of 15 | 0 |
| Logistic | 4,800 | 22.9% | 22.8% | 57.2%, 10.3%, 1.0% | 3 of 12 | 1 |
| Poisson | 4,800 | 54.5% | 53.8% | 88.5%, 47.0%, 26.0% | 3 of 12 | 0 |
| Cox | 4,800 | 48.2% | 47.9% | 92.8%, 37.1%, 13.8% | 3 of 12 | 0 |

### Estimators

A case is one row of an estimator in one cohort and setting.

| Estimator | Cases | Rows with an estimate | Coverage | Rejections by its null test | Failing cases |
|---|--:|--:|--:|--:|--:|
| Proportion | 27 | 16,200 | 96.1% | | 0 |
| Risk difference | 18 | 10,800 | 96.4% | 3.9% of 5,400 | 0 |
| Risk ratio | 18 | 10,780 | 96.4% | 3.9% of 5,392 | 0 |
| Odds ratio | 18 | 10,780 | 96.2% | 4.1% of 5,392 | 0 |
| Attrition | 12 | 7,200 | 96.7% | | 0 |
| Table 1 | 36 | 21,600 | 96.3% | | 0 |
| Rate | 24 | 12,083 | 96.3% | | 0 |
| Rate ratio | 24 | 10,813 | 97.0% | 3.0% of 6,359 | 0 |
| Standardized rate | 18 | 5,934 | 97.8% | | 2 |
| Mean | 27 | 16,200 | 96.0% | | 0 |
| Mean difference | 18 | 10,800 | 96.5% | 3.8% of 5,400 | 0 |
| Survival | 72 | 36,298 | 96.2% | | 1 |
| Log-rank test | 9 | 5,400 | | 3.6% | 0 |

### Failures

- A logistic model with [correlated terms near its noise](bugs/fit-near-its-noise.md#correlated-terms) covered in 283 of 321 estimates, in 2,000 further trials.
- A [late survival point of a small group](bugs/shown-rates-missed.md) covered in 12 of 20 estimates, and in 57 of 68 in 3,000 further trials.
- Two standardized rates were each shown in 2 of 600 trials, and never covered. The rule [allows for no estimate that is shown in under 1%](bugs/shown-rates-missed.md). They were not repeated.
- Outside this grid, [sums of cells](bugs/summed-cells-understate-noise.md) at an epsilon of 2 or more covered as little as 20%, and a null log-rank test rejected up to 13%.
- Three low cases were repeated, and were not significant: the strong, skewed logistic cohort of 15,000 (91.7% of 1,113), and the Poisson cohorts of 40,000 with a skewed term (93.9% of 847) and a rare reference (96.1% of 128).

### Each case of the models

| Cohort | Patients | Estimates of 400 | Worst coverage | Worst null rejections | At 168bdbac: estimates, worst coverage |
|---|--:|--:|--:|--:|--:|
| cox heavy censoring, collinear | 15,000 | 1 | 0.0% | 0.0% | 0 |
| cox heavy censoring, collinear | 40,000 | 24 | 91.7% | 0.0% | 27, 92.6% |
| cox heavy censoring, collinear | 100,000 | 329 | 99.4% | 0.0% | 340, 99.7% |
| cox levels | 15,000 | 47 | 97.9% | 2.1% | 39, 97.4% |
| cox levels | 40,000 | 398 | 98.0% | 2.0% | 399, 97.2% |
| cox levels | 100,000 | 369 | 95.7% | 4.3% | 371, 95.4% |
| cox rare reference, days | 15,000 | 49 | 100.0% | 2.0% | 58, 86.2% (fails) |
| cox rare reference, days | 40,000 | 203 | 97.0% | 3.0% | 206, 89.3% (fails) |
| cox rare reference, days | 100,000 | 375 | 97.1% | 2.9% | 354, 94.9% |
| cox skewed | 15,000 | 19 | 89.5% | 0.0% | 11, 63.6% (fails) |
| cox skewed | 40,000 | 381 | 98.7% | 0.3% | 383, 96.6% |
| cox skewed | 100,000 | 306 | 97.1% | 2.9% | 299, 97.0% |
| linear high R2, collinear | 15,000 | 399 | 97.5% | 2.5% | 399, 96.2% |
| linear high R2, collinear | 40,000 | 400 | 96.8% | 3.2% | 399, 93.2% |
| linear high R2, collinear | 100,000 | 397 | 98.7% | 1.3% | 393, 95.4% |
| linear levels | 15,000 | 400 | 93.5% | 5.0% | 399, 93.0% |
| linear levels | 40,000 | 400 | 94.8% | 5.0% | 400, 92.5% |
| linear levels | 100,000 | 398 | 94.7% | 4.8% | 398, 93.5% |
| linear probability | 15,000 | 398 | 94.7% | 4.3% | 398, 92.7% |
| linear probability | 40,000 | 400 | 94.5% | 5.0% | 400, 92.8% |
| linear probability | 100,000 | 400 | 94.5% | 5.5% | 400, 88.5% (fails) |
| linear rare reference, unequal variance | 15,000 | 399 | 96.5% | 3.5% | 399, 94.0% |
| linear rare reference, unequal variance | 40,000 | 398 | 92.2% | 7.8% | 398, 92.2% |
| linear rare reference, unequal variance | 100,000 | 399 | 95.2% | 4.5% | 399, 56.4% (fails) |
| linear variance rises with x | 15,000 | 397 | 97.0% | 2.0% | 398, 93.5% |
| linear variance rises with x | 40,000 | 399 | 94.0% | 6.0% | 399, 93.7% |
| linear variance rises with x | 100,000 | 400 | 94.5% | 5.5% | 400, 70.8% (fails) |
| logistic common, collinear | 15,000 | 65 | 87.7% (fails) | 12.3% | 65, 78.5% (fails) |
| logistic common, collinear | 40,000 | 400 | 93.5% | 6.5% | 400, 93.2% |
| logistic common, collinear | 100,000 | 400 | 94.0% | 5.2% | 400, 94.0% |
| logistic levels | 15,000 | 336 | 95.5% | 3.6% | 334, 92.5% |
| logistic levels | 40,000 | 400 | 92.5% | 5.0% | 400, 92.2% |
| logistic levels | 100,000 | 400 | 95.5% | 4.5% | 400, 95.0% |
| logistic rare reference | 15,000 | 85 | 95.3% | 4.7% | 82, 86.6% (fails) |
| logistic rare reference | 40,000 | 235 | 94.5% | 5.5% | 235, 93.6% |
| logistic rare reference | 100,000 | 384 | 94.8% | 5.2% | 384, 94.8% |
| logistic strong skewed | 15,000 | 199 | 91.0% | 3.0% | 199, 83.9% (fails) |
| logistic strong skewed | 40,000 | 400 | 93.2% | 6.8% | 400, 93.2% |
| logistic strong skewed | 100,000 | 400 | 95.2% | 4.8% | 400, 95.2% |
| poisson levels | 15,000 | 12 | 100.0% | 0.0% | 6, 100.0% |
| poisson levels | 40,000 | 185 | 97.8% | 2.2% | 171, 97.1% |
| poisson levels | 100,000 | 364 | 96.4% | 3.6% | 348, 94.0% |
| poisson overdispersed | 15,000 | 156 | 99.4% | 0.0% | 149, 91.3% |
| poisson overdispersed | 40,000 | 342 | 98.0% | 2.0% | 347, 94.5% |
| poisson overdispersed | 100,000 | 397 | 94.2% | 2.0% | 394, 96.4% |
| poisson rare reference | 15,000 | 8 | 100.0% | 0.0% | 4, 75.0% |
| poisson rare reference | 40,000 | 32 | 93.8% | 9.4% | 42, 78.6% (fails) |
| poisson rare reference | 100,000 | 35 | 94.3% | 2.9% | 54, 79.6% (fails) |
| poisson skewed | 15,000 | 8 | 100.0% | 0.0% | 2, 100.0% |
| poisson skewed | 40,000 | 289 | 92.4% | 1.7% | 272, 79.8% (fails) |
| poisson skewed | 100,000 | 388 | 94.1% | 2.6% | 393, 93.9% |

## The benchmark's figures in release 0.6

With 6 covariates and 12 hospitals, `python -m benchmarks.models --fits 400 --seed 1` gives the following. Each cell has the share of fits with an
estimate, their median distance from the fit on the pooled rows in its standard errors, and their intervals' coverage. The Gaussian
epsilon is 1% of a year's [`zcdp` budget](../docs/privacy.md#budget).

| Family | Gaussian at 0.1476; 50,000 patients | 250,000 | Laplace at 1; 50,000 patients | 250,000 |
|---|--:|--:|--:|--:|
| Linear | 100%; 3.4; 95.2% | 100%; 1.5; 94.8% | 100%; 4.8; 96.6% | 100%; 2.5; 94.8% |
| Logistic | 100%; 1.5; 95.2% | 100%; 0.6; 94.3% | 97%; 1.9; 96.5% | 100%; 0.7; 94.9% |
| Poisson | 100%; 3.1; 96.8% | 100%; 1.4; 95.6% | 57%; 4.5; 98.4% | 100%; 2.6; 95.7% |
| Cox | 99%; 1.5; 98.9% | 100%; 0.6; 96.4% | 43%; 3.4; 99.5% | 99%; 1.1; 97.2% |

At a huge epsilon, the tests require coefficients within 0.002 standard errors of statsmodels, and for Cox within 0.1 of lifelines.

A fit stops after its first round, which takes a tenth of its epsilon by default, if that shows under a fifth of the stated minimum. It then counts as a run.
Noise lets about one hopeless logistic fit in three go on, and stops under 1% of the fits that have the minimum. `stop_early = false` in `[model]` runs every round.

### Measured coverage

`python -m benchmarks.coverage` draws 400 cohorts for each case, with Laplace noise. Each cell has the least and the greatest share of the intervals that covered the population's value,
over four periods of a curve or over the characteristics.

| Case | 20,000 patients, 3 hospitals, epsilon 20 | 10,000, 3, epsilon 1 | 30,000, 12, epsilon 0.1 |
|---|--:|--:|--:|
| Survival, also with delayed entry | 94.8 to 100% | 95.8 to 100% | 96.8 to 100% |
| Cumulative incidence | 97.2 to 99.5% | 96.2 to 99.8% | 95.5 to 99% |
| Rates of repeated and of early events | 95.5 to 96.5% | 95.8 to 98.2% | 96.8% |
| Standardized differences | 92.2 to 97% | 94 to 96.5% | 94 to 98.5% |
| Deviations | 100% | 98.2 to 100% | 96.2 to 97.2% |

The 92.2% is chance: with `--trials 3000 --seed 1`, that case covered 94.9%. All intervals were finite, except those of the standardized difference of a skewed mean whose deviation noise hides: 57% of them at epsilon 1, and 95% at 0.1.

## What the estimators refuse in release 0.6

- The rows that an estimator adds up or compares must be distinct cells of one `GROUP BY`. Name in `by` any key that separates the totals
  of a `ROLLUP`, the branches of a `UNION ALL`, or the copies that a join makes. Only for rates may a patient be in several compared groups.
  To combine cells by a computed key such as `band >= 60`, select it beside them without `GROUP BY`, and the estimator adds them up.
- Rows that `HAVING`, `LIMIT` or another condition selects by noised values are refused, since that biases every estimate.
- SQL that an estimator refuses is still a valid request, and its result stays readable. `request check` names the counts that no estimator accepts, and warns of selected rows.
  To get any other refusal before a charge, call the estimator on `rika.dry_run(file)`, without `by_hospital`.
- A rate is never negative. An estimate is `None` if noise hides its denominator. If noise nearly hides it, the estimate of a rate tends to be too low. The interval allows for this, so report the interval, whose upper limit can be infinite. It does not allow for an estimate that under 1% of runs would show.


## The checks and approximations of a life table in release 0.6

If the times are dates, Riverbend tests this on synthetic rows: without the rows after the first day of any quarter, the same patients must have started by then. It refuses a request whose later rows remove a fifth
  of them. `request check` and `request submit` warn if they change 2%, also by adding patients or changing groups. A condition that few synthetic patients meet [goes unnoticed](../docs/known-issues.md#answers).
- Without noise, the estimates equal those of lifelines for the times `days // period_days`. A patient thus counts as at risk for the whole period in which she is censored,
  which raises survival: five-year curves in periods of 90 days were 0.001 to 0.015 too high. The intervals allow for any day within it. Shorter periods reduce that part of their width, and add noise.
- A curve ends where noise hides the number at risk. If noise nearly hides it, survival tends to be too high, within its interval.
  With under ten patients at risk, a late point [can be too high beyond its interval](../docs/known-issues.md#answers).
- With `entry`, the intervals allow for unobserved events in the smallest early risk set. If that is small, a later `from_period` narrows them.
- Notices count the patients who were never at risk, and those who have neither an event nor an end. The intervals allow for any follow-up of the latter.

## Rates in release 0.6

- `[bounds]` gives the most that one row can have of each, unless that follows from the schema. Noise grows in proportion, and a larger value is [cut off](../docs/sql.md#cut-off-counts).
  The interval [allows for that](../docs/studies.md#tables), so it can reach twice the rate. The example caps both columns in its SQL, which needs no allowance:
  it estimates the rate of each patient's first 30 stays.
- With several rows per patient, such as one for each year, select `patient_id` and set `max_rows_per_patient`.
- The interval has a sandwich variance, which allows for events that cluster in some patients, and is never narrower than a Poisson interval.
  For that, a sixth of the epsilon releases `events_squared`, `event_years` and `years_squared`, the sums of the products of each patient's totals.


## The figures of adjusted comparisons in release 0.6

`python -m benchmarks.comparisons` draws 400 confounded cohorts for each case, with 12 hospitals, 5 coefficients and 3 outcomes. The Gaussian epsilon is 1% of a year's [`zcdp` budget](../docs/privacy.md#budget).

| Patients; noise | With an estimate | Coverage of effects and means | Of balance | Margin of a risk difference, for risks of 0.30 and 0.37 |
|---|--:|--:|--:|--:|
| 3,000; almost none | 100% | 95.2 to 98.8% | 91.8 to 97.5% | 0.042 |
| 50,000; Gaussian at 0.1476 | 100% | 93.0 to 97.5% | 93.5 to 96.2% | 0.044 |
| 250,000; Gaussian at 0.1476 | 100% | 94.8 to 97.5% | 93.2 to 96.8% | 0.009 |
| 100,000; Laplace at 1 | 99% | 96.0 to 99.2% | 92.2 to 96.2% | 0.057 |
| 250,000; Laplace at 1 | 100% | 95.2 to 97.5% | 94.2 to 97.2% | 0.012 |

Noise hid a risk of about 2% in two thirds of the trials of the second and fourth case, so its ratio had no upper limit. At least 98% of every other figure's intervals were finite.
