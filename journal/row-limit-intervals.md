# Intervals that cover what a row limit cuts off

## Problem

With 90 of 120,000 patients over a limit of 100 rows, a count was 7.7% too low, and none of 20 intervals covered it. The run's
[cut-off count](cut-off-counts.md) has a margin of about 500 patients at epsilon 0.1, so it did not see them. Where it did detect a
cut-off, the interval had no upper end.

## What cannot be had

Let D' add m patients with L rows each to D. Under epsilon-DP, an interval that covers the count of D' with probability 1 - a reaches it
for D with probability at least 1 - a exp(m epsilon). The run's own evidence on cut-offs has a tenth of its epsilon, so the same holds for
hundreds of patients. Thus **covering a loss by hidden patients means being that wide on data without them.** Only three things move
that: a public limit on a patient's rows, evidence that is paid once for many runs, and a stated assumption.

## Options

| Option | Outcome |
|---|---|
| Always allow the cut-off count's upper end times 100,000 rows | It needs no assumption. But the count of about 1 million would end near 60 million, whether or not anyone is cut off. Kept only for a detected cut-off without a histogram. |
| Assume that a cut-off patient has at most 10 times the limit | By calculation, the allowance is 90 noise margins, and it still misses 90 patients of 1,000 rows under a limit of 3. Not built. |
| Release the lost rows up to a higher limit | With a limit of 1,000 and the tenth of epsilon, its margin is half of the count. Not built. |
| Release a histogram of the rows in each run, in place of the cut-off count | It costs no more epsilon, and would narrow a detected cut-off without a published histogram. It does not see the 90 patients. It needs a second aggregation by patient or a new operator, and a new release, so it helps no approved request. Not built. |
| Let each import publish a histogram | It would release values of code that no data owner approved, and charge nightly loads daily. |
| **A histogram as a catalog** | It is approved, debited and revocable like any request, and needs no new format. Chosen. |
| Trust the histogram's empty bins | Built first. Intervals on data without large patients were as narrow as their noise, 0.6%. But with 15 patients of 5,000 rows, coverage fell to 9%, against 100% without a histogram. Publishing one must not make answers wrong. |
| **Bound the empty bins by their noise, up to the schema's `patient_row_limit`** | That case has 100%. It allows about 500,000 rows at three hospitals, whatever their size: 26% as a half width on 1 million rows, and under 1% on 360 million. Chosen. |
| **Without a histogram, assume that hidden patients supply at most half of a total** | It is independent of the limit, the keys and epsilon. A total that a few patients dominate describes no population. A quarter would halve the width, and miss 60 patients of 10,000 rows. Chosen. |
| Apply that assumption to means and quotients too | By calculation, a proportion of 0.15 would have 0.075 to 0.575, and a mean stay of 4 days 2 to 17, on any data. Rejected, so those keep a known limit. |
| Apply the histogram's absolute bound to every filtered count | The 1,000 largest patients of a network store more rows than most filtered counts have. So the bound is relative there, with a factor of 10 for their concentration in the filter. That factor is a judgement, and no real data has tested it. |

## Measurements

`python -m benchmarks.cutoffs` has 400 trials a case with the real engine and sampler. Each cell has the coverage, the share of finite
intervals, and the median half width relative to the true value.

| Large patients | Statistic | release 0.5 | no histogram | histogram |
|---|---|---|---|---|
| None | count, limit 100 | 96%; 100%; 0.6% | 98%; 100%; 50.9% | 98%; 100%; 25.8% |
| None | mean, limit 100 | 96%; 100%; 1.2% | 96%; 100%; 1.2% | 96%; 100%; 1.2% |
| 90 of 1,000 rows | count, limit 100 | 0%; 100%; 0.5% | 100%; 100%; 46.9% | 100%; 100%; 29.8% |
| 90 of 1,000 rows | count, limit 100, epsilon 1 | 10%; 90%; 0.1% | 100%; 100%; 46.2% | 100%; 100%; 28.5% |
| 90 of 1,000 rows | count, limit 3 | 100%; 0%; inf% | 100%; 100%; 421,186.1% | 100%; 100%; 68.0% |
| 90 of 1,000 rows | filtered count, limit 10 | 0%; 100%; 0.5% | 100%; 100%; 47.0% | 100%; 100%; 148.7% |
| 90 of 1,000 rows | count by sex, limit 100 | 0%; 100%; 1.1% | 100%; 100%; 47.8% | 100%; 100%; 58.3% |
| 90 of 1,000 rows | mean, limit 100 | 0%; 100%; 1.1% | 0%; 100%; 1.1% | 100%; 100%; 12.2% |
| 90 of 1,000 rows | quotient, limit 3 | 100%; 100%; 500.4% | 100%; 100%; 500.4% | 100%; 100%; 488.6% |
| 300 of 400 rows | count, limit 100 | 0%; 100%; 0.5% | 100%; 100%; 46.6% | 100%; 100%; 29.5% |
| 300 of 400 rows | mean, limit 100 | 0%; 100%; 1.1% | 0%; 100%; 1.1% | 100%; 100%; 13.0% |
| 60 of 10,000 rows | count, limit 100 | 0%; 100%; 0.4% | 100%; 100%; 31.5% | 100%; 100%; 60.1% |
| 60 of 10,000 rows | mean, limit 100 | 0%; 100%; 1.0% | 0%; 100%; 1.0% | 94%; 100%; 57.1% |
| 15 of 5,000 rows | count, limit 100 | 0%; 100%; 0.5% | 100%; 100%; 47.3% | 100%; 100%; 29.8% |
| 15 of 5,000 rows | mean, limit 100 | 0%; 100%; 1.1% | 0%; 100%; 1.1% | 4%; 100%; 1.2% |
| 90 of 16,000 rows | count, limit 100 | 0%; 100%; 0.2% | 0%; 100%; 20.5% | 100%; 100%; 49.2% |
| 90 of 16,000 rows | mean, limit 100 | 0%; 100%; 0.9% | 0%; 100%; 0.9% | 100%; 100%; 56.3% |

The last cohort's large patients have 60% of the rows, which breaks the assumption that replaces a histogram.

`--examples --trials 20` runs the shipped examples on 12 hospitals at epsilon 0.01. It multiplies the exact values of 1 million synthetic rows by 30.
Of the 21 that a row limit can affect, these show the price of the assumption, and what a histogram gives back:

| Statistic | release 0.5 | no histogram | histogram |
|---|---|---|---|
| age_sex_pyramid | 96%; 100%; 3.0% | 99%; 100%; 12.1% | 99%; 100%; 12.1% |
| count_inpatient_deaths | 100%; 100%; 3.8% | 100%; 100%; 55.5% | 100%; 100%; 15.8% |
| data_completeness | 98%; 100%; 14.9% | 98%; 100%; 72.7% | 98%; 100%; 16.9% |
| top_diagnosis_chapters | 100%; 100%; 4.8% | 100%; 100%; 57.4% | 100%; 100%; 7.6% |
| two_by_two_hypertension | 89%; 100%; 3.2% | 94%; 100%; 53.4% | 94%; 100%; 4.8% |
| readmission_rate | 98%; 100%; 18.1% | 98%; 100%; 69.9% | 98%; 100%; 34.2% |

The same method on the 130 statistics of `examples` and the sets `evaluation`, `holdout` and `validation`, with two trials at epsilon 0.03, gave:

| Statistics with | release 0.5 | no histogram | histogram |
|---|--:|--:|--:|
| An infinite interval | 37 | 4 | 4 |
| A median half width over 100% | 46 | 48 | 46 |

**Wrong guess.** Finite intervals were expected to make many more of those answers useful. A histogram of stored rows bounds a filtered count under a low limit only
loosely, so that probably needs the histogram in each run. Other intervals became wider: every count that a limit can affect now pays
for patients who may not exist, and a detected cut-off without a histogram is finite only in name. The remedies are the histogram, and
SQL that limits each patient's rows itself, as most examples do.

## After an independent test

The tables above are from before these changes. The test used other cohorts, with 860,000 rows at three hospitals, a limit of 50 and 400 trials a case.

| Fault | Change | Effect |
|---|---|---|
| Undetected clamping had no allowance. A sum of per-patient counts was 9% low, with a coverage of 0%. | Clamping shares the allowance of hidden patients: a sum at most doubles. | 100%, with a half width of 46%. |
| A declared rate showed 0.142 for 0.154, and covered in 0%. | Estimators of rates, proportions and odds get a second interval from their totals' allowances. A patient has at most 125 person-years, which keeps its lower end close. | 100%: 0.134 to 0.289, beside 0.140 to 0.144. |
| With a histogram, a mean covered 95.5% at a limit of 64 and 0.8% at 50. The whole bin from 33 to 64 counted as over the limit, which read as a selective filter. | The bins wholly above the limit decide that, if any is occupied. | 94% with 60 patients of 1,500 rows, and 100% with 240 of 500. The clean mean keeps its half width of 1.4%. |
| A histogram widened intervals on clean data: a sum from 52% to 63%, and a self-join from 128% to 611%. | Only a few patients whom it shows in bins above the limit can take a loss past the kept total. | Both equal the widths without a histogram, within 0.2 points. |
| Tables called the wide interval a noise interval, so a met margin of 0.8% stood beside 570,807 to 1,160,650. | Tables, CSV and charts show the noise interval. The other has its own column, where it differs. | |
| `audit verify` printed the intervals of an export's unsigned `loss_bound`. | It prints those that the signed partials give, and refuses a bound below the signed count. | |

Options that were not taken:

- **Widen an estimator's own `low` and `high` for undetected cut-offs.** Every rate with a bound on its events would end at twice its value, and no rate ratio from 0.5 to 2 could be significant.
- **Bound clamped values by the schema or the histogram.** A per-patient count is at most the patient's rows, but the release does not say that a sum's argument is such a count.
  The reader could compile the SQL for the argument's domain, which would narrow sums of a column with a small range. It was not built.
- **Never let a histogram widen an interval.** The self-join's coverage with 60 large patients fell from 95% to 0%, since they supply nearly all its pairs.
  So a histogram still widens where it shows such patients, also if the filter happens to miss them: one filtered count over a Pareto tail went from 45% to 250%.
- **Use the schema's `patient_row_limit` without a histogram too.** It was built, by listing the datasets with the histograms, and would cut the bound of a detected cut-off sixfold for the shipped schema.
  But a result's intervals then changed whenever the hub was unreachable or a hospital had imported again, and a result must read the same each time. The limit has to be in a signed document first.
- **A hidden ratio of 0.25.** The clean count had a half width of 12.9%, but sums covered 0% with 60 patients of 1,500 rows.

The argument above sets no particular width: covering a loss of 8% needs a half width of 4%. The 51% follows from the assumed ratio, and "hundreds of patients" from the
tenth of epsilon that the cut-off counts get.

## One rule for every interval

The special cases above left intervals that missed by default: a mean or quotient had no allowance, a histogram's bound was divided by a guessed concentration, and a rate covered only in extra columns.
They were chosen while one interval had to serve as both the noise interval and the covering one. Since tables show both, that reason is gone.
Now every patient that a release shows counts in full, and hidden patients at most double a total. Means, variances, quantiles, quotients and estimators all follow from that.

| Large patients | Statistic | Before, no histogram | After | Before, histogram | After |
|---|---|---|---|---|---|
| None | mean | 96%; 1.2% | 100%; 52.4% | 96%; 1.2% | 100%; 34.9% |
| 90 of 1,000 rows | mean | 0%; 1.1% | 100%; 50.3% | 100%; 12.2% | 100%; 39.0% |
| 60 of 10,000 rows | mean | 0%; 1.0% | 100%; 44.0% | 94%; 57.1% | 100%; 57.1% |
| 90 of 1,000 rows | filtered count | 100%; 47.0% | 100%; 47.0% | 100%; 148.7% | 100%; 79.1% |

Each cell has the coverage and the half width, as above. The price is width: a mean or median that a limit can affect has no narrow interval without limits, and a filtered count of 2 million
in a network of 23 million patients now ends at 2.77 million, not below 2.1. SQL that states its own limits pays nothing, but 16 of the 44 shipped examples have a limit beside a mean, a quantile or a division. Table 1 keeps winsorized means, since twice the sum would make every standardized difference useless.

Two designs would narrow this, and were not built. A signed range of each clamped argument would bound its loss without the assumption, such as 20 years for each patient over a bound of 90.
And the schema's `patient_row_limit` in the signed request would replace the 100,000 rows of a detected patient.

## Detected clamping of a rate

With 300 of 90,000 patients above a bound of 30 stays, 19% of a declared rate's intervals were finite at epsilon 0.5. A cut-off patient is now assumed to have at most 100,000 events, as she has at most that many rows.
In 400 trials, all are finite and cover, but the median half width is 290 times the rate. So this is finite only in name, like a detected row cut-off without a histogram, and a notice names the remedies.
A histogram could narrow it only for events that are known to be distinct stored rows, which the release does not say. That was not built.

## The quotient of two columns

[No release makes it right](bugs/separately-bounded-columns.md), so a request whose limit would distort it is refused before any charge.
