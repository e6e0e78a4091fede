"""The coverage of adjusted comparisons on simulated cohorts with confounding.

A round's exact sums come from NumPy, which tests/inference compares with the engine. The compiled
release, the noise sampler and the estimators are the product's.
"""

import argparse
import collections
import functools
import math

import numpy as np
import pandas
from scipy.special import expit

from benchmarks.models import COSTS, ReferenceSums
from riverbend.inference.balance import tabulate_balance
from riverbend.inference.comparisons import check_overlap, compare_outcomes
from riverbend.inference.rounds import build_round
from riverbend.inference.simulation import simulate_rounds
from riverbend.model import design as designs
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic, complete_statistic

COHORT_SQL = """
SELECT bool_or(diagnosis_code LIKE 'E11%') AS treated, greatest(least(min(age), 90), 20) AS age,
    bool_or(sex = 'F') AS female, bool_or(diagnosis_code LIKE 'I10%') AS hypertension,
    CASE WHEN count(*) < 5 THEN 'low' WHEN count(*) < 15 THEN 'mid' ELSE 'top' END AS usage,
    bool_or(visit_type = 'inpatient') AS admitted, bool_or(discharge_status = 'died') AS died,
    least(count_if(visit_type = 'emergency'), 10) AS emergencies
FROM visits GROUP BY patient_id
"""
COMPARISON = {
    "treatment": "treated",
    "covariates": ["age", "female", "hypertension", "usage"],
    "outcomes": ["admitted", "died", "emergencies"],
    "weighting": "overlap",
}
# The number of patients, the noise and its epsilon, for 12 hospitals.
CASES = [
    (3_000, "laplace", 1000),
    (50_000, "gaussian", COSTS["gaussian"]),
    (250_000, "gaussian", COSTS["gaussian"]),
    (100_000, "laplace", 1),
    (250_000, "laplace", 1),
]
_POPULATION_SIZE = 4_000_000


def compile_comparison(sql=COHORT_SQL, comparison=COMPARISON, **fields):
    """Return the completed statistic of a comparison, and its plan."""
    request = {"title": "Comparison", "purpose": "Accuracy", "datasets": ["hospital-01/visits"]}
    request |= {"epsilon": 1, "max_runs": 1, "sql": sql, "comparison": comparison, **fields}
    schema = load_default_schema()
    statistic = complete_statistic(load_request_draft(request).statistic, schema)
    return statistic, compile_statistic(statistic, schema)


def generate_patients(count, generator):
    """Return rows like those of COHORT_SQL. The treated are older and sicker."""
    age = generator.normal(58, 14, count).clip(20, 90).round()
    female, usage = generator.random(count) < 0.5, generator.choice(3, count, p=[0.5, 0.35, 0.15])
    hypertension = generator.random(count) < expit((age - 65) / 15)
    severity = (age - 58) / 20 + 0.8 * hypertension + 0.5 * usage - 0.3 * female
    propensity = expit(severity - 1.8)
    treated = generator.random(count) < propensity
    columns = {
        "admitted": generator.random(count) < expit(severity - 1.5 - 0.4 * treated),
        "died": generator.random(count) < expit(severity - 5 + 0.3 * treated),
        "emergencies": generator.poisson(np.exp(0.4 * severity - 0.2 * treated)).clip(0, 10),
    }
    columns |= {"age": age, "female": female, "hypertension": hypertension, "treated": treated}
    levels = pandas.Categorical.from_codes(usage, ["low", "mid", "top"])
    return pandas.DataFrame(columns | {"usage": levels, "propensity": propensity})


class ComparisonSums(ReferenceSums):
    """Computes the exact integers of a comparison's round."""

    def __init__(self, design, frame):
        super().__init__(design, frame)
        self._compared = [None]
        for name in design.formula.compared_columns:
            ends = (0, 1) if name in design.model.binary_columns else (-1, 1)
            self._compared.append(np.interp(frame[name], design.get_range(name), ends))
        self._arms = np.array([1 - self._outcomes, self._outcomes])

    def __call__(self, parameters):
        design, features = self._design, self._features
        is_last = int(parameters[designs.FIT_ROUND]) == design.model.round_count
        coefficients = [float(parameters[name]) for name in design.list_coefficient_parameters()]
        means = expit(features @ coefficients)
        weights = np.abs(self._outcomes - means) if is_last else np.ones(len(means))
        slopes = is_last * means * (1 - means) / float(parameters[designs.INFORMATION_SCALE])
        terms = {"weight": weights, "squared_weight": weights**2, "slope": slopes}
        sums = []
        for kind, outcome_indexes, feature_indexes in design.arm_sums:
            if not is_last and (outcome_indexes or kind == "slope"):
                sums += [0, 0]
                continue
            factors = [self._compared[index] for index in outcome_indexes]
            factors += [features[:, index] for index in feature_indexes]
            sums += list(self._arms @ math.prod(factors, start=terms[kind]))
        arm_sums = np.rint(np.array(sums) * designs.TERM_UNITS).astype(np.int64)
        return np.concatenate([super().__call__(parameters), arm_sums])


@functools.cache
def compute_true_values(population_size=_POPULATION_SIZE):
    """Return the population's value of each row of the tables, by the table's name and its keys."""
    frame = generate_patients(population_size, np.random.default_rng(12345))
    weights, values = (frame.treated - frame.propensity).abs(), {}
    for name in COMPARISON["outcomes"]:
        treated, control = (
            np.average(frame[name][rows], weights=weights[rows])
            for rows in (frame.treated, ~frame.treated)
        )
        values |= {("means", name, "treated"): treated, ("means", name, "control"): control}
        values |= {("differences", name): treated - control, ("ratios", name): treated / control}
    return values


def run_trials(patient_count, noise, epsilon, trial_count, seed, hospital_count=12):
    """Return the share of fits with an estimate, and (is_covering, half width) by table row."""
    statistic, plan = compile_comparison(noise=noise)
    design, generator = designs.build_design(statistic), np.random.default_rng(seed)
    outcomes, estimate_count = collections.defaultdict(list), 0
    for _ in range(trial_count):
        sums = ComparisonSums(design, generate_patients(patient_count, generator))
        sent_parameters = []

        def compute_totals(parameters, sums=sums, sent_parameters=sent_parameters):
            sent_parameters.append((parameters, totals := sums(parameters)))
            return totals

        arguments = compute_totals, parse_epsilon(epsilon), hospital_count, generator.bytes
        rounds, estimate = simulate_rounds(statistic, plan.release, *arguments)
        if (estimate := check_overlap(design, rounds[-1], estimate)).failure:
            continue
        estimate_count += 1
        tables = compare_outcomes(design, rounds, estimate, [])._asdict()
        tables["balance"] = tabulate_balance(design, rounds, [])
        variances = [0] * plan.release.value_count
        exact_rounds = [build_round(design, *item, variances, []) for item in sent_parameters]
        true_values = compute_true_values() | {
            ("balance", row["covariate"], row["weighting"]): row["estimate"]
            for row in tabulate_balance(design, exact_rounds, []).rows
        }
        for name, table in tables.items():
            for row in table.rows:
                key = name, *(row[key] for key in table.keys)
                is_covering = row["low"] <= true_values[key] <= row["high"]
                outcomes[key].append((is_covering, (row["high"] - row["low"]) / 2))
    return estimate_count / trial_count, outcomes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cases", type=int, nargs="+", default=range(len(CASES)))
    options = parser.parse_args()
    for case in (CASES[index] for index in options.cases):
        share, outcomes = run_trials(*case, options.trials, options.seed)
        print(f"{case[0]:,} patients, {case[1]} noise at {case[2]}: {share:.1%} have an estimate")
        for key, items in outcomes.items():
            is_covering, widths = np.transpose(items)
            print(
                f"  {' '.join(key)}: {is_covering.mean():.1%} cover, "
                f"{np.isfinite(widths).mean():.1%} finite, half width {np.median(widths):.4f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
