# Regression in noised rounds

Researchers who wrote Newton steps in SQL spent epsilon 4 and diverged, and a Cox model on noised cells gave a significant
hazard ratio of 2 to 3 where the truth was 1. The target was a logistic or Cox model of 250,000 patients within one pooled
standard error (SE), for 1% of a year's rho. `python -m benchmarks.models --fits 400 --seed 1` gives 0.63 SE for both, with 94.3%
and 96.1% coverage. All tuning used seed 0, with the same generator and formula.

## A round is an ordinary statistic

A model is lowered to SQL whose sums are clamped by the engine, so the privacy argument has no new step. A norm bound on a
patient's whole vector would suit sparse covariates better, but would rest on floating-point arithmetic; it was not built.

The fit id and the round are parameters, and determine the idempotency key. One debit per run id then means one per round, and
no stored format changed. Numbering fits from 1 to `max_runs` would need no state, but run ids include the researcher, so each
collaborator could take the largest round of every fit. Instead, only round 1 counts, and each later round needs the previous debit.

## Newton steps under noise

Figures are for 100 fits, 6 covariates and 12 hospitals.

| Change | Effect |
|---|---|
| No step in a direction that noise explains | Logistic, 20,000 patients: 84% to 99% converge with Gaussian noise, 47% to 70% with Laplace |
| 60% more cost for the information matrix | No more fits converge, and the error grows from 0.83 to 1.02 SE. Reverted |
| More of the same cost for its first row, on which a rare level's variance depends | 70% to 82% converge |

A test of the last step against the standard error passed a perfect predictor, whose standard error is huge. There is now an
absolute limit too. Laplace tails also let an empty cohort pass, until the total information had to exceed 8 deviations.

## Cox: few knots were wrong

The first design was a piecewise exponential model with adaptive knots as further coefficients. On the synthetic cohort it looked
right: 0.06 SE from lifelines without noise. That cohort has weak effects. With Weibull baselines, a hazard ratio of 2 or 3 and
unequal censoring, on 250,000 patients without noise, the largest distance from lifelines in SE was:

| Shape, cumulative hazard | 3 knots | 5 knots | 32 periods |
|---|--:|--:|--:|
| 0.5, 0.2 | 6.1 | 2.2 | 0.08 |
| 2.5, 0.5 | 13.0 | 7.0 | 0.13 |
| 0.6, 4 | 21.1 | 3.7 | 4.1 |

Each knot also cost a share of epsilon. Sums grouped by a patient's last period cost the same for any number of periods, so the
client now profiles the baseline out with them. Three mistakes showed only as low coverage on those Weibull cohorts:

- Priors chosen by marginal likelihood alone shrank both factors of the correction, which biased it. They now have floors, and
  carry over between rounds.
- Rounds with different baselines have different intercepts. Pooling them as equal biased a coefficient by 4 total SE.
- A hazard that changes within a period biases the score. The interval now allows for that.

With 32 fixed periods, coverage was 92 to 98% over 50 fits each, except in the last row: 91% without noise and 84% with Laplace noise.

## Cox: periods that adapt

Edges are now parameters. After each round, the client splits the periods with the most events times turnover of the risk set, and
merges the cheapest neighbours. Event quantiles were the first idea, and were not built: they join the start of a cluster to the empty
interval before it, in which censoring moves the covariates. Each period also releases the trend of its residual, which corrects the score
to first order and tells when the periods are too coarse. Without noise, the last row above fell from 4.1 to 0.06 SE.

Ties need more than edges, since equal times give Breslow's score. Efron's method equals giving a patient with an event a share of
her last day, which depends only on that day. The shares are parameters too. With 6 distinct days, the fit is within 0.01 SE of lifelines.
Whole times are detected by a released count and not by the column's type, because a double can hold whole days.

Adapting under noise went wrong in four ways, on `TIME_PATTERNS` with 250,000 patients and 15 to 30 fits:

| Mistake | Effect | Remedy |
|---|---|---|
| Noise gave expected events to periods without hazard | A bias of 20 SE | A prior from the same patients' earlier expected events |
| The carried prior kept a hazard near 0, against 14,000 observed events | Errors of 7 total SE | Outliers widen the prior |
| Leavers were assumed to stay for half of a period | Drifts of -8,000, then an overflow | Estimate that share |
| Doubling every carried prior, to repair hard cohorts | 98% coverage on the target cohort with Laplace noise | Widen in proportion to the drift |

`python -m benchmarks.models --time-patterns --sizes 250000 --fits 40 --seed 1` measures 12 such cohorts, on which the variance was also
calibrated. With `_DRIFT_VARIANCE_FACTOR` at 2.5, coverage was 96 to 99.5% with Gaussian noise, but three cohorts had 88 to 92% with Laplace
noise. At 6, Laplace noise gives 96 to 99.8%, except 91% for `wide_bound`, and 40 to 100% of those fits give an estimate. Intervals on cohorts
with strong effects are thus wider than needed.

## Limits must not move the estimate

The mean limit is harmless only if the model holds. With heavy ties, a limit of 1 moved a coefficient by 37 SE inside an interval of
1.4 SE. The limit now rises until the count of limited patients is within its noise, and what remains widens the interval. That
about doubles the interval of a cohort in which 87% have the event, and leaves the target cohort alone. Refusing whenever the worst case
exceeded half an SE rejected up to 13 of 15 sound fits. Linear and Poisson rounds release the residual that clamping removed, and refuse
by its worst case.

The journal's files on bugs describe later changes of the Poisson model's limit and variance, and of the Cox model's priors.

## Speed

The engine fuses doubles into one formula per sum, so each sum repeated the linear predictor. CPU seconds for one round on 1 million
rows of 103,000 patients, in single runs on a loaded machine:

| | Logistic, 6 | Logistic, 20 | Cox, 6 | Cox, 20 |
|---|--:|--:|--:|--:|
| At first | 0.087 | 2.1 | 0.41 | 3.2 |
| Without `coalesce` in each sum | 0.079 | 1.5 | 0.28 | 2.0 |
| With the residual as an integer | 0.036 | 1.2 | 0.36 | 1.4 |
| Both | 0.029 | 0.44 | 0.24 | 0.76 |

Compiling takes 0.5 to 4 s. A Cox round evaluates the cohort twice, once for each aggregation.

## Estimators

Each interval inverts a score test whose variance is sampling error plus noise, which gives Wilson's interval without noise and Fieller's
without sampling error. Comparisons recover variances from those limits, and their p-values invert the interval. Over 2,000 datasets in each
of two regimes (`pytest tests/inference/test_estimator_coverage.py --noise-regime noisy`), coverage was 94.0 to 96.1%, and null tests
rejected 3.9 to 5.9%.

## The privacy argument in release 0.6

Each round of a [model's fit](../docs/studies.md#regression) is an ordinary run. Every hospital derives its SQL from the approved request.
It releases sums of each patient's residual and weight times her covariates, and a few counts. A linear or Poisson model adds such sums of her squared residual.
A Cox model adds sums by the period in which her follow-up ends, and with delayed entry by that in which it starts.
The periods' edges are parameters too. Whatever their values or order, a patient is in one period of each.
A [comparison](../docs/studies.md#adjusted-comparisons) adds sums for each of its two groups. Their outcomes are 0 in every round but the last, which has two thirds of the cost.

- **Sensitivity does not depend on the coefficients.** A patient has at most one row in each sum, and adds an integer that the engine
  clamps to a fixed range, as in step 3 above. An overflow or a division by zero adds 0. Chosen coefficients can select a few patients
  by the model's columns, as any parameter can, but the noise still covers each of them.
- **A fit costs its epsilon.** With R rounds, the last has half of the cost, the one before it 1/R, and each other 1/(2R). A linear model's two rounds have 10% and 90%. That is a share of
  epsilon for Laplace noise, and of rho for Gaussian noise. Both compose when a round depends on earlier results.
- **No round is answered twice.** The signed fit id and round number determine the run's id, which has one debit. A later round has a second id
  for its retry, and a hospital debits one of the two only if the other has no debit or a refunded one. Round 1 counts toward `max_runs`, and a hospital debits a later round only if it has debited the one before. `audit verify` checks these rules and the shares.

## Approximations in release 0.6

Where the released values show that one of the following can move the estimate, the intervals widen. If its effect is large, the fit
gives no estimate, and its `failure` says what to change. An effect on so few patients that noise hides it cannot be detected.

- A Cox model stops following a patient once a limit of events is expected of her. Likewise, a Poisson model limits the amount by which
  a count can fall short of its prediction. That limit rises from round to round while predictions exceed it, which adds noise.
  A cohort in which most patients have the event therefore needs more epsilon than `request check` states, and its intervals are wider than needed.
- If noise nearly hides the information on a term, its interval and those of correlated terms are several times wider, because the fits that give an estimate
  are those in which noise has shrunk it. Report the interval, or fit again with narrower bounds.
  That of a strongly correlated term [still covers only about 90%](../docs/known-issues.md#answers).
- If noise could explain all events of a level, or all its non-events in a logistic model, one end of its interval is infinite,
  so a ratio's is 0 or infinite. A notice names the term. Report that interval, because the estimate is biased toward no effect
  and its standard error does not describe it. The same holds for a numeric term whose events can all be at one of its bounds.
- A linear model's standard errors are never below those of a constant variance. They are larger than needed if noise hides the squared residuals, as in a cohort of a few thousand.
- The outcome of a linear or Poisson model is clamped to its bounds. To model the clamped value, clamp it in `sql`.
- A Cox model's baseline hazard is constant in each of 32 periods, whose edges move to the events of the earlier rounds.
  Tight clusters of events, or an upper bound far above the follow-up, can need more `rounds`.
- If the time has an integer type, or the rounds prove that its values are whole, ties are handled by Efron's method. Give other tied times in a unit that makes them consecutive
  integers, such as `days // 90` for quarters.

## Continuing a fit in release 0.6

- If your client crashes, repeat the call. It continues the fit that you have not received, and no round is charged twice. The
  client records the fit's id in its result directory before the first round, and an error names that id.
- On another machine, or with a result directory that cannot be written, the call returns your latest fit with the same arguments,
  unless a contributor has imported since it finished. Pass a new `fit_id` to pay for another.
- With a `fit_id` that you have used, the call returns that fit, and pays only for the rounds that it lacks.
- If a hospital misses a later round, at its deadline or through a restore of the hub, that round is run once more for it, and costs it no more. It is left out of the fit, with the rounds
  that it has paid for, only if it misses that run too, or if its late answer is [reserved](../docs/guarantees.md#the-reserve).
  A fit is [refused beforehand](../docs/researchers.md#when-a-hospital-cannot-pay) if a hospital's budget, caps or paced limit cannot pay for all rounds. A continued fit leaves such a hospital out as
  `cannot_finish` before it pays more, and is refused only if none can pay.
- If a hospital imports during a fit, only the later rounds enter the estimate.
