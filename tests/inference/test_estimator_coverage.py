"""Over resampled datasets, intervals cover the population's value and null tests hold their level.

Each rate is over 2,000 datasets, so its standard error is half a percentage point.
"""

import collections

import numpy as np
import pytest

from riverbend import inference
from tests.inference import results
from tests.inference.results import draw_patients, estimate_stated_survival, run_statistic

DATASET_COUNT = 2000
# Patients, epsilon and hospitals. Noise is either like the sampling error, or dominates it.
REGIMES = {"mixed": (3000, 1, 3), "noisy": (30_000, 0.1, 4)}
COUNTS, RATES = ("deaths", "patients"), ("deaths", "months")
MEANS = ("mean_age", "age_deviation", "patients")
WEIGHTS = {0: 2, 1: 3, 2: 5}


def list_estimates(name, result):
    """Yield a label, a row and the population's value."""
    if name == "counts":
        low, high = results.RISKS
        yield (
            "proportion",
            inference.estimate_proportion(result, *COUNTS, by="treated").rows[1],
            high,
        )
        for function, expected in (
            (inference.estimate_risk_difference, high - low),
            (inference.estimate_risk_ratio, high / low),
            (inference.estimate_odds_ratio, high / low * (1 - low) / (1 - high)),
        ):
            yield function.__name__, function(result, *COUNTS, "treated"), expected
    elif name == "rates":
        rates = inference.estimate_rate(result, *RATES, by=["treated", "band"])
        yield "rate", rates.rows[2], results.MONTHLY_RATES[2]
        ratios = inference.estimate_rate_ratio(result, *RATES, "treated", by="band")
        yield "rate ratio", ratios.rows[2], results.RATE_RATIO
        rates = inference.estimate_standardized_rate(result, *RATES, "band", WEIGHTS, by="treated")
        yield "standardized", rates.rows[0], results.MONTHLY_RATES @ [0.2, 0.3, 0.5]
    elif name == "means":
        means = inference.estimate_mean(result, *MEANS, by="treated")
        yield "mean", means.rows[1], results.MEAN_AGES[1]
        yield "difference", inference.estimate_mean_difference(result, *MEANS, "treated"), 3
    else:
        rows = estimate_stated_survival(result, "month", *COUNTS, by="treated").rows[:60]
        estimates = [row["estimate"] for row in rows if row["estimate"] is not None]
        assert estimates == sorted(estimates, reverse=True) and estimates[0] <= 1
        for month in (11, 35, 55):
            yield f"month {month}", rows[month], (1 - results.MONTHLY_HAZARD) ** (month + 1)


def list_tests(name, result):
    if name == "counts":
        functions = inference.estimate_risk_difference, inference.estimate_odds_ratio
        return [function(result, *COUNTS, "treated") for function in functions]
    if name == "rates":
        return [inference.estimate_rate_ratio(result, *RATES, "treated", by="band").rows[2]]
    if name == "means":
        return [inference.estimate_mean_difference(result, *MEANS, "treated")]
    return [inference.compute_log_rank(result, "month", *COUNTS, "treated")]


@pytest.fixture
def regime(request):
    return request.config.getoption("--noise-regime", "mixed")


def generate_results(name, regime, has_effect):
    (size, *noise), random = REGIMES[regime], np.random.default_rng(0)
    for _ in range(DATASET_COUNT):
        yield run_statistic(name, draw_patients(name, size, random, has_effect), *noise, random)


@pytest.mark.parametrize("name", results.STATISTICS)
def test_intervals_cover_the_population(name, regime):
    shares = collections.Counter()
    for result in generate_results(name, regime, has_effect=True):
        for label, row, expected in list_estimates(name, result):
            shares[label] += (row["low"] <= expected <= row["high"]) / DATASET_COUNT
    print(name, regime, {label: f"{share:.1%}" for label, share in shares.items()})
    assert all(0.93 <= share <= 0.97 for share in shares.values()), shares


@pytest.mark.parametrize("name", results.STATISTICS)
def test_null_tests_hold_their_level(name, regime):
    tests = [list_tests(name, item) for item in generate_results(name, regime, has_effect=False)]
    shares = np.mean([[row["p_value"] < 0.05 for row in rows] for rows in tests], 0)
    print(name, regime, shares)
    assert ((shares >= 0.025) & (shares <= 0.06)).all(), shares


def test_a_sum_of_cells_with_small_noise_is_covered():
    """Each of the 60 cells of a group has a margin of 0."""
    release, random = results.compile_release("life_table"), np.random.default_rng(0)
    values, outcomes = np.full(release.value_count, 50), []
    for _ in range(100):
        result = results.release_values(release, values, 8, 1, random)
        rows = inference.build_table_one(result, "patients", group="treated").rows
        outcomes += (row["low"] <= 3000 <= row["high"] for row in rows)
    assert np.mean(outcomes) >= 0.92
