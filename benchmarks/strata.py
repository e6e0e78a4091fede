"""The accuracy of Cox models with strata(hospital) and with delayed entry, on simulated cohorts.

python -m benchmarks.strata --fits 400
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.models import COHORT_SQL, COSTS, ReferenceSums, compile_model
from riverbend.inference.simulation import simulate_fit
from riverbend.model.design import build_design
from riverbend.model.epsilon import parse_epsilon

TERMS = "age + diabetes + female"
COEFFICIENTS = np.array([0.03, 0.7, 0.3])
# Its times can be fractional.
SQL = f"""SELECT * REPLACE (least(days * 1.5, 1095) AS days), observed_days * 0.25 AS entry
          FROM ({COHORT_SQL})"""
# Whether hospitals differ, whether patients enter late, and whether times are whole months.
CASES = {
    "strata": (True, False, False),
    "strata_months": (True, False, True),
    "entry": (False, True, False),
    "entry_months": (False, True, True),
    "both": (True, True, False),
}


def compile_case(name, **fields):
    """Return the statistic and the plan of one of CASES."""
    has_strata, has_entry, has_months = CASES[name]
    formula = f"Surv({'entry, ' * has_entry}days, readmitted) ~ {TERMS}"
    formula += " + strata(hospital)" * has_strata
    bounds = {"age": [20, 99], "days": [0, 37 if has_months else 1095]}
    return compile_model("cox", formula, SQL, bounds=bounds, **fields)


def generate_patients(name, size, hospital_count, random):
    """Return a cohort in which a model without the case's strata or entry is biased.

    Hospitals' sizes differ tenfold, and their hazards ninefold and in shape. Those with a high
    hazard have more diabetes, and patients with diabetes enter later.
    """
    import pandas

    has_strata, has_entry, has_months = CASES[name]
    shares = np.random.default_rng(0).permutation(np.geomspace(1, 10, hospital_count))
    hospitals = random.choice(hospital_count, size, p=shares / shares.sum())
    positions = np.linspace(-1, 1, hospital_count)[hospitals] * has_strata
    frame = pandas.DataFrame({"hospital": hospitals, "age": random.integers(20, 100, size)})
    frame["diabetes"] = random.random(size) < 0.3 + 0.15 * positions
    frame["female"] = random.random(size) < 0.5
    predictors = (frame[TERMS.split(" + ")].to_numpy(float) - [60, 0, 0]) @ COEFFICIENTS
    risks = 0.25 * 3**positions * np.exp(predictors)
    shapes = 0.8 * 1.5 ** (has_strata * (hospitals % 3 - 1))
    entries = has_entry * random.uniform(0, np.where(frame.diabetes, 800, 400))
    entries = entries // 30 * 30 if has_months else entries
    hazards = (entries / 1000) ** shapes + random.exponential(size=size) / risks
    times = 1000 * hazards ** (1 / shapes)
    ends = np.minimum(entries + random.exponential(np.where(frame.diabetes, 500, 1200)), 1095)
    days = np.maximum(np.minimum(times, ends), entries + 1e-6)
    if has_months:
        days, entries = np.ceil(days / 30), entries / 30
    return frame.assign(entry=entries, days=days, readmitted=times <= ends)


def bind_hospitals(design, frame, hospital_count):
    """Return a function from a round's parameters to each hospital's exact values."""
    parts = [ReferenceSums(design, frame[frame.hospital == i]) for i in range(hospital_count)]
    return lambda parameters: np.array([part(parameters) for part in parts])


def measure_case(name, noise, size, fit_count, seed, epsilon=None, hospital_count=12):
    """Return the share of fits with an estimate, and by term their coverage and errors.

    Those are the median stated error, the root mean square of the actual one, and its mean.
    """
    statistic, plan = compile_case(name, noise=noise)
    design, random = build_design(statistic), np.random.default_rng(seed)
    coverages, errors, distances = [], [], []
    for _ in range(fit_count):
        frame = generate_patients(name, size, hospital_count, random)
        sums, units = bind_hospitals(design, frame, hospital_count), epsilon or COSTS[noise]
        arguments = sums, parse_epsilon(units), hospital_count, random.bytes
        if not (estimate := simulate_fit(statistic, plan.release, *arguments)).failure:
            lows, highs = estimate.compute_limits()
            coverages.append((lows <= COEFFICIENTS) & (highs >= COEFFICIENTS))
            distances.append(estimate.coefficients - COEFFICIENTS)
            errors.append(np.sqrt(np.diag(estimate.covariance)))
    if not errors:
        return 0, np.full(3, np.nan), np.full((3, 3), np.nan)
    sizes = np.median(errors, 0), np.sqrt(np.mean(np.square(distances), 0)), np.mean(distances, 0)
    return len(errors) / fit_count, np.mean(coverages, 0), np.array(sizes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--noises", nargs="+", choices=COSTS, default=["gaussian"])
    parser.add_argument("--sizes", nargs="+", type=int, default=[50_000, 250_000])
    parser.add_argument("--epsilon", help=f"default: {COSTS}")
    parser.add_argument("--fits", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=3)
    options = parser.parse_args()
    cases = list(itertools.product(options.cases, options.noises, options.sizes))
    arguments = options.fits, options.seed, options.epsilon
    with ProcessPoolExecutor(options.processes) as pool:
        futures = [pool.submit(measure_case, *case, *arguments) for case in cases]
        for (name, noise, size), future in zip(cases, futures, strict=True):
            share, coverages, errors = future.result()
            print(
                f"{name:14}{noise:9}{size:8,} patients: {share:4.0%} converged, coverage",
                *(f"{item:.1%}" for item in coverages),
                "diabetes: stated {:.3f}, actual {:.3f}, bias {:.3f}".format(*errors[:, 1]),
                flush=True,
            )


if __name__ == "__main__":
    main()
