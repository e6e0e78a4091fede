"""The accuracy of model fits on resampled cohorts, against statsmodels and lifelines.

A round's exact sums come from NumPy, which tests/inference compares with the engine. The compiled
release, the noise sampler and the estimator are the product's.
"""

import argparse
import functools
import itertools
import math
import warnings
from concurrent.futures import ProcessPoolExecutor

import duckdb
import numpy as np
import pyarrow

from riverbend.engine.synthetic import generate_batches
from riverbend.inference.simulation import simulate_fit
from riverbend.model import design as designs
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic, complete_statistic

COHORT_SQL = """
WITH dated AS (
    SELECT *, admit_date - min(admit_date) OVER (PARTITION BY patient_id) AS day FROM visits
)
SELECT patient_id, min(age) AS age, bool_or(sex = 'F') AS female,
    bool_or(diagnosis_code LIKE 'E11%') AS diabetes,
    bool_or(diagnosis_code LIKE 'I10%') AS hypertension,
    bool_or(diagnosis_code LIKE 'E78%') AS lipids,
    bool_or(diagnosis_code LIKE 'J06%') AS infection,
    CASE WHEN count(*) < 5 THEN 'low' WHEN count(*) < 15 THEN 'mid' ELSE 'top' END AS usage,
    least(greatest(avg(systolic_bp), 90), 170) AS pressure,
    bool_or(visit_type = 'inpatient') AS admitted,
    least(count_if(visit_type = 'emergency' AND day BETWEEN 1 AND 1095), 5) AS emergencies,
    least(max(day), 1095) AS observed_days,
    bool_or(visit_type = 'inpatient' AND day BETWEEN 1 AND 1095) AS readmitted,
    least(min(day) FILTER (visit_type = 'inpatient' AND day > 0), max(day), 1095) AS days
FROM dated GROUP BY patient_id
HAVING min(age) BETWEEN 20 AND 99 AND count(systolic_bp) > 0 AND max(day) > 0
"""
TERMS = "age + female + diabetes + hypertension + lipids + infection"
RESPONSES = {
    "linear": "pressure ~",
    "logistic": "admitted ~",
    "poisson": "emergencies ~ offset(log(observed_days)) +",
    "cox": "Surv(days, readmitted) ~",
}
WEIBULL_FORMULA = "Surv(days, readmitted) ~ age + diabetes + female"
# Its times can be fractional, as are those of generate_weibull_patients.
WEIBULL_SQL = f"SELECT * REPLACE (least(days * 1.5, 1095) AS days) FROM ({COHORT_SQL})"
# 1% of the zCDP budget of epsilon 10 is rho = 0.0109.
COSTS = {"gaussian": round(math.sqrt(2 * 0.0109), 4), "laplace": 1}


def compile_model(family, formula, sql=COHORT_SQL, schema=None, **fields):
    """Return the completed statistic of a model, and its plan."""
    request = {"title": "Model", "purpose": "Accuracy", "datasets": ["hospital-01/visits"]}
    request |= {"epsilon": 1, "max_runs": 1, "sql": sql, **fields}
    request["model"] = {"family": family, "formula": formula, **fields.get("model", {})}
    schema = schema or load_default_schema()
    statistic = complete_statistic(load_request_draft(request).statistic, schema)
    return statistic, compile_statistic(statistic, schema)


def build_covariates(design, frame):
    """Return a column for each of the design's covariates, in the units of frame."""
    columns = (
        frame[item.column] if item.level is None else frame[item.column] == item.level
        for item in design.covariates
    )
    return np.column_stack([column.to_numpy(float) for column in columns])


def fit_pooled(design, frame):
    """Return the coefficients and standard errors that statsmodels or lifelines give."""
    import lifelines
    import pandas
    import statsmodels.api as sm

    formula, covariates = design.formula, build_covariates(design, frame)
    outcomes = frame[formula.outcome].to_numpy(float)
    if design.model.family == "cox":
        rows = pandas.DataFrame(covariates).assign(time=frame[formula.time].values, event=outcomes)
        options = {"batch_mode": not formula.entry}
        if formula.entry:
            rows["entry"], options["entry_col"] = frame[formula.entry].values, "entry"
        if formula.is_stratified:
            rows["hospital"], options["strata"] = frame.hospital.values, "hospital"
        with warnings.catch_warnings(action="ignore"):
            fit = lifelines.CoxPHFitter().fit(
                rows,
                "time",
                "event",
                **options,
                fit_options={"step_size": 0.5, "precision": 1e-9, "r_precision": 1e-13},
            )
        return fit.params_.values, fit.standard_errors_.values
    families = {"linear": "Gaussian", "logistic": "Binomial", "poisson": "Poisson"}
    family = getattr(sm.families, families[design.model.family])()
    exposure = frame[formula.exposure].to_numpy(float) if formula.exposure else None
    model = sm.GLM(outcomes, sm.add_constant(covariates), family, exposure=exposure)
    fit = model.fit()
    if design.model.family == "logistic":
        return fit.params, fit.bse
    return fit.params, np.maximum(fit.bse, model.fit(cov_type="HC0").bse)


class ReferenceSums:
    """Computes the exact integers of a round on complete rows whose covariates are in bounds."""

    def __init__(self, design, frame):
        self._design, formula = design, design.formula
        ranges = [
            (0, 1) if item.level is not None else design.get_range(item.column)
            for item in design.covariates
        ]
        lows, highs = np.array(ranges).T
        scaled = 2 * (build_covariates(design, frame) - lows) / (highs - lows) - 1
        self._features = np.column_stack([np.ones(len(frame)), scaled])
        outcomes = frame[formula.outcome].to_numpy(float)
        low, high = design.get_range(formula.outcome)
        if design.model.family == "linear":
            outcomes, low, high = 2 * (outcomes - low) / (high - low) - 1, -1, 1
        self._outcomes = outcomes.clip(low, high)
        self._excesses = outcomes - self._outcomes
        self._fractional_count = np.count_nonzero(frame[formula.time] % 1) if formula.time else 0
        self._entries = frame[formula.entry].to_numpy(float) if formula.entry else None
        name = formula.time or formula.exposure
        low, high = design.get_range(name or formula.outcome)
        self._durations = (
            np.interp(frame[name], (low * bool(formula.time), high), (0, 1)) if name else 1
        )

    def __call__(self, parameters):
        design, features, outcomes = self._design, self._features, self._outcomes
        values = {name: float(text) for name, text in parameters.items()}
        coefficients = np.array([values[name] for name in design.list_coefficient_parameters()])
        limit, is_limited, period_sums = values.get(designs.MEAN_LIMIT), False, []
        residuals, weights, omitted = outcomes, np.ones(len(outcomes)), self._excesses
        risks = np.exp(np.minimum(features @ coefficients, 50))
        if design.model.family == "logistic":
            means = risks / (1 + risks)
            residuals, weights = residuals - means, means * (1 - means)
        elif design.model.family == "poisson":
            means = risks * self._durations
            is_limited, residuals = means > limit, np.maximum(outcomes - means, -limit)
            omitted = (omitted + outcomes - means - residuals) / limit
            weights = np.minimum(means, limit)
        elif design.model.family == "cox":
            edges, hazards, tie_shares = (
                np.array([values[name] for name in design.list_period_parameters(field)])
                for field in designs.PERIOD_FIELDS
            )
            step = values[designs.TIME_STEP]

            def follow_patients(times, outcomes, risks):
                periods = np.minimum(
                    np.searchsorted(edges, times - step / 2),
                    np.searchsorted(hazards, limit / np.maximum(risks, 1e-100)),
                )
                widths = np.diff(edges, prepend=-step)[periods]
                remaining = edges[periods] - times + outcomes * (1 - tie_shares[periods]) * step
                fractions = 1 - np.maximum(remaining, 0) / np.maximum(widths, 1e-300)
                earlier_means = np.append(0, hazards)[periods] * risks
                unlimited = earlier_means + np.diff(hazards, prepend=0)[periods] * fractions * risks
                is_limited, weights = unlimited >= limit, np.minimum(unlimited, limit)
                events, last_means = outcomes * ~is_limited, weights - earlier_means
                trends = events * (2 * fractions - 1) + last_means * (1 - fractions)
                columns = (
                    events,
                    last_means / values[designs.PERIOD_SCALE],
                    earlier_means / values[designs.INFORMATION_SCALE],
                    trends / max(values[designs.PERIOD_SCALE], 1),
                    *(features.T[1:] * weights / values[designs.INFORMATION_SCALE]),
                )
                sums = [np.bincount(periods, column, edges.size) for column in columns]
                return events, weights, is_limited, sums

            times = self._durations * designs.EDGE_UNITS
            events, weights, is_limited, period_sums = follow_patients(times, outcomes, risks)
            if design.formula.entry:
                low, high = design.get_range(design.formula.time)
                entries = np.floor(self._entries) if step else self._entries
                times = np.interp(entries, (low, high), (0, designs.EDGE_UNITS))
                _, earlier, _, sums = follow_patients(times, 0, risks * (entries >= low))
                weights, period_sums = weights - earlier, period_sums + sums[1:]
            residuals = events - weights
        residuals = residuals / values.get(designs.RESIDUAL_SCALE, 1)
        weights = weights / values.get(designs.INFORMATION_SCALE, 1)
        scores = residuals
        if design.model.family == "linear":
            scores = outcomes
            residuals = (residuals - features @ coefficients / values[designs.RESIDUAL_SCALE]).clip(
                -1, 1
            )
        tables = {
            "score": [scores @ features],
            "information": features.T * weights @ features,
            "squares": features.T * residuals**2 @ features,
            "patients": [[len(outcomes)]],
            "fractional": [[self._fractional_count]],
            "omitted": [[np.minimum(np.abs(omitted), 1).sum()]],
            "limited": [[np.sum(is_limited)]],
        }
        sums = [tables.get(kind, [[0]])[first][second] for kind, first, second in design.sums]
        return np.rint(np.concatenate([sums, *period_sums]) * designs.TERM_UNITS).astype(np.int64)


def generate_population(row_count, seed):
    """Return the rows of COHORT_SQL on synthetic visits."""
    database, batches = duckdb.connect(), generate_batches(load_default_schema(), row_count, seed)
    database.register("visits", pyarrow.Table.from_batches(list(batches)))
    return database.execute(f"{COHORT_SQL} ORDER BY patient_id").df()


def generate_weibull_patients(size, shape, scale, random):
    """Return patients for WEIBULL_FORMULA. Diabetes triples the hazard and shortens follow-up."""
    import pandas

    frame = pandas.DataFrame({"age": random.integers(20, 100, size)})
    frame["diabetes"] = random.random(size) < 0.1 + frame.age / 600
    frame["female"] = random.random(size) < 0.5
    risks = scale * np.exp(0.04 * (frame.age - 60) + 0.3 * frame.female) * 3**frame.diabetes
    times = 1000 * (random.exponential(size=size) / risks) ** (1 / shape)
    limits = np.minimum(random.exponential(np.where(frame.diabetes, 400, 1500)), 1094)
    return frame.assign(days=1 + np.minimum(times, limits).round(2), readmitted=times <= limits)


def _cluster_times(days):
    """Map a third of the events into each of two intervals of 2 days."""
    return np.interp(days, [0, 10, 100, 110, 400, 1095], [0, 300, 302, 700, 702, 1095])


# The Weibull shape and scale, a non-decreasing function of the times, and their upper bound.
TIME_PATTERNS = {
    "falling": (0.5, 0.2, np.asarray, 1095),
    "rising": (2.5, 0.5, np.asarray, 1095),
    "early": (0.6, 4, np.asarray, 1095),
    "wide_bound": (0.6, 4, np.asarray, 1_000_000),
    "wide_bound_whole": (1, 1, np.floor, 1_000_000),
    "one_cluster": (1, 1, lambda days: 700 + days / 200, 1095),
    "two_clusters": (1, 2, _cluster_times, 1095),
    "early_whole": (0.6, 4, lambda days: np.floor(days) - 1, 1095),
    "37_days": (0.6, 4, lambda days: days // 30, 1095),
    "6_days": (1, 1, lambda days: days // 200 + 1, 1095),
    "6_days_narrow_bound": (1, 1, lambda days: days // 200, 5),
    "multiples_of_90": (1, 1, lambda days: days // 90 * 90, 1095),
}


def generate_time_pattern(name, size, random, **fields):
    """Return the statistic, the plan and the patients of a Cox model for one of TIME_PATTERNS."""
    shape, scale, transform_times, bound = TIME_PATTERNS[name]
    frame = generate_weibull_patients(size, shape, scale, random)
    statistic, plan = compile_model(
        "cox", WEIBULL_FORMULA, WEIBULL_SQL, bounds={"days": [0, bound]}, **fields
    )
    return statistic, plan, frame.assign(days=transform_times(frame.days))


def measure_accuracy(
    population,
    family,
    noise,
    size,
    fit_count,
    compared_count,
    seed,
    epsilon=None,
    hospital_count=12,
):
    """Return the share that converged, their median error, and their intervals' coverage.

    The error is the root mean square distance from the pooled fit, in its standard errors, for the
    first compared_count cohorts. Coverage is that of the population's coefficients.
    """
    formula, bounds = f"{RESPONSES[family]} {TERMS}", {"age": [20, 99]}
    statistic, plan = compile_model(family, formula, noise=noise, bounds=bounds)
    design, random = designs.build_design(statistic), np.random.default_rng(seed)
    expected, _ = fit_pooled(design, population)
    population, errors, coverages = population[design.formula.list_columns()], [], []
    for index in range(fit_count):
        cohort = population.iloc[random.integers(len(population), size=size)]
        arguments = (
            ReferenceSums(design, cohort),
            parse_epsilon(epsilon or COSTS[noise]),
            hospital_count,
            random.bytes,
        )
        estimate = simulate_fit(statistic, plan.release, *arguments)
        if estimate.failure:
            continue
        lows, highs = estimate.compute_limits()
        coverages.append((lows <= expected) & (expected <= highs))
        if index < compared_count:
            pooled, standard_errors = fit_pooled(design, cohort)
            distances = (estimate.coefficients - pooled) / standard_errors
            errors.append(np.sqrt(np.mean(distances**2)))
    return len(coverages) / fit_count, np.median(errors or np.nan), np.mean(coverages or np.nan)


def measure_time_pattern(pattern, noise, size, fit_count, _compared_count, seed, epsilon=None):
    """Return the figures of measure_accuracy for repeated fits of one cohort of TIME_PATTERNS.

    The pooled fit's sampling error is drawn from its normal distribution.
    """
    random = np.random.default_rng(seed)
    statistic, plan, frame = generate_time_pattern(pattern, size, random, noise=noise)
    design, units = designs.build_design(statistic), parse_epsilon(epsilon or COSTS[noise])
    (pooled, standard_errors), sums = fit_pooled(design, frame), ReferenceSums(design, frame)
    errors, coverages = [], []
    for _ in range(fit_count):
        estimate = simulate_fit(statistic, plan.release, sums, units, 12, random.bytes)
        if not estimate.failure:
            errors.append(
                np.sqrt(np.mean(((estimate.coefficients - pooled) / standard_errors) ** 2))
            )
            distances = estimate.coefficients - random.normal(pooled, standard_errors, (100, 3))
            coverages.append(np.abs(distances) <= 1.96 * np.sqrt(np.diag(estimate.covariance)))
    return len(errors) / fit_count, np.median(errors or np.nan), np.mean(coverages or np.nan)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--families", nargs="+", choices=RESPONSES, default=list(RESPONSES))
    parser.add_argument("--time-patterns", action="store_true", help="Cox on TIME_PATTERNS")
    parser.add_argument("--noises", nargs="+", choices=COSTS, default=list(COSTS))
    parser.add_argument("--sizes", nargs="+", type=int, default=[50_000, 250_000])
    parser.add_argument("--epsilon", help=f"default: {COSTS}")
    parser.add_argument("--fits", type=int, default=200)
    parser.add_argument("--compared-fits", type=int, default=40)
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    measure, names = measure_time_pattern, TIME_PATTERNS
    if not options.time_patterns:
        population = generate_population(options.rows, options.seed)
        measure, names = functools.partial(measure_accuracy, population), options.families
    cases = list(itertools.product(names, options.noises, options.sizes))
    arguments = options.fits, options.compared_fits, options.seed, options.epsilon
    with ProcessPoolExecutor(options.processes) as pool:
        futures = [pool.submit(measure, *case, *arguments) for case in cases]
        for case, future in zip(cases, futures, strict=True):
            line = "{:20}{:9}{:8,} patients: {:4.0%} converged, error {:.2f}, coverage {:.1%}"
            print(line.format(*case, *future.result()), flush=True)


if __name__ == "__main__":
    main()
