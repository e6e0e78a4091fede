"""The accuracy of model fits on resampled cohorts, against statsmodels and lifelines.

A round's exact sums come from NumPy, which tests/inference compares with the engine. The compiled
release, the noise sampler and the estimator are the product's.
"""

import argparse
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
        with warnings.catch_warnings(action="ignore"):
            fit = lifelines.CoxPHFitter().fit(
                rows,
                "time",
                "event",
                batch_mode=True,
                fit_options={"step_size": 0.5, "precision": 1e-9, "r_precision": 1e-13},
            )
        return fit.params_.values, fit.standard_errors_.values
    families = {"linear": "Gaussian", "logistic": "Binomial", "poisson": "Poisson"}
    family = getattr(sm.families, families[design.model.family])()
    exposure = frame[formula.exposure].to_numpy(float) if formula.exposure else None
    fit = sm.GLM(outcomes, sm.add_constant(covariates), family, exposure=exposure).fit()
    return fit.params, fit.bse


class ReferenceSums:
    """Computes the exact integers of a round on complete rows that are within their bounds."""

    def __init__(self, design, frame):
        self._design, formula = design, design.formula
        ranges = [
            (0, 1) if item.level is not None else design.get_range(item.column)
            for item in design.covariates
        ]
        lows, highs = np.array(ranges).T
        scaled = 2 * (build_covariates(design, frame) - lows) / (highs - lows) - 1
        self._features = np.column_stack([np.ones(len(frame)), scaled])
        self._outcomes = frame[formula.outcome].to_numpy(float)
        if design.model.family == "linear":
            self._outcomes = np.interp(self._outcomes, design.get_range(formula.outcome), (-1, 1))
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
        residuals, weights = outcomes, np.ones(len(outcomes))
        risks = np.exp(np.minimum(features @ coefficients, 50)) if values else None
        if design.model.family == "logistic":
            means = risks / (1 + risks)
            residuals, weights = residuals - means, means * (1 - means)
        elif design.model.family == "poisson":
            means = risks * self._durations
            is_limited, factors = means > limit, limit / np.maximum(means, limit)
            residuals, weights = (residuals - means) * factors, means * factors
        elif design.model.family == "cox":
            hazards = np.array([0, *(values[name] for name in design.list_hazard_parameters())])
            times = np.linspace(0, 1, designs.LAST_PERIOD + 1) ** 2
            unlimited = np.interp(self._durations, times, hazards[1:]) * risks
            is_limited, weights = unlimited >= limit, np.minimum(unlimited, limit)
            periods = np.minimum(
                np.searchsorted(times, self._durations), np.searchsorted(hazards[1:], limit / risks)
            )
            events, earlier_means = outcomes * ~is_limited, hazards[periods] * risks
            residuals = events - weights
            last_means = (weights - earlier_means) / values[designs.PERIOD_SCALE]
            products = features.T * earlier_means / values[designs.INFORMATION_SCALE]
            columns = events, last_means, *products
            period_sums = [np.bincount(periods, column, times.size) for column in columns]
        residuals = residuals / values.get(designs.RESIDUAL_SCALE, 1)
        weights = weights / values.get(designs.INFORMATION_SCALE, 1)
        tables = {
            "score": [residuals @ features],
            "information": features.T * weights @ features,
            "squares": [[residuals @ residuals]],
            "patients": [[len(outcomes)]],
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
        margins = 1.96 * np.sqrt(np.diag(estimate.covariance))
        coverages.append(np.abs(estimate.coefficients - expected) <= margins)
        if index < compared_count:
            pooled, standard_errors = fit_pooled(design, cohort)
            distances = (estimate.coefficients - pooled) / standard_errors
            errors.append(np.sqrt(np.mean(distances**2)))
    return len(coverages) / fit_count, np.median(errors or np.nan), np.mean(coverages or np.nan)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--families", nargs="+", choices=RESPONSES, default=list(RESPONSES))
    parser.add_argument("--noises", nargs="+", choices=COSTS, default=list(COSTS))
    parser.add_argument("--sizes", nargs="+", type=int, default=[50_000, 250_000])
    parser.add_argument("--epsilon", help=f"default: {COSTS}")
    parser.add_argument("--fits", type=int, default=200)
    parser.add_argument("--compared-fits", type=int, default=40)
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    population = generate_population(options.rows, options.seed)
    cases = list(itertools.product(options.families, options.noises, options.sizes))
    arguments = options.fits, options.compared_fits, options.seed, options.epsilon
    with ProcessPoolExecutor(options.processes) as pool:
        futures = [pool.submit(measure_accuracy, population, *case, *arguments) for case in cases]
        for case, future in zip(cases, futures, strict=True):
            line = "{:9}{:9}{:8,} patients: {:4.0%} converged, error {:.2f}, coverage {:.1%}"
            print(line.format(*case, *future.result()), flush=True)


if __name__ == "__main__":
    main()
