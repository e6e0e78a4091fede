"""An estimate is shown only if its divisor passes a threshold. Its interval must cover then too."""

import math

import numpy as np
import pytest

from riverbend.inference.cells import Noised
from riverbend.inference.curves import estimate_incidence
from riverbend.inference.estimates import Z_95
from riverbend.inference.intervals import (
    bound_proportion,
    bound_rate,
    bound_selected_divisor,
    bound_weighted_rate,
)
from riverbend.inference.life_tables import Counts

DEVIATION, SHARE = 10_000, 0.3


def bound_survival(events, total):
    events, total = (Counts(*np.reshape(item, (2, 1))) for item in (events, total))
    return np.ravel(estimate_incidence(events, None, total))


ESTIMATORS = {
    "proportion": lambda events, total: bound_proportion(events, total, Z_95),
    "rate": lambda events, total: bound_rate(events, total, Z_95),
    "standardized_rate": lambda events, total: bound_weighted_rate([(1, events, total)], Z_95),
    "survival": bound_survival,
}


def draw_shown_intervals(name, deviation_count, hospital_count):
    random, size, intervals = np.random.default_rng(0), deviation_count * DEVIATION, []
    scale = DEVIATION / math.sqrt(2 * hospital_count)
    while len(intervals) < 400:
        noises = random.laplace(0, scale, (2, hospital_count)).sum(1)
        events = Noised(random.binomial(size, SHARE) + noises[0] / 50, (DEVIATION / 50) ** 2)
        interval = ESTIMATORS[name](events, Noised(size + noises[1], DEVIATION**2))
        if not math.isnan(interval[0]):
            intervals.append(interval)
    return intervals


@pytest.mark.parametrize("hospital_count", [3, 12])
@pytest.mark.parametrize(
    ("name", "deviation_count"),
    [
        *((name, count) for name in ("proportion", "rate") for count in (0.5, 1, 3, 8)),
        *((name, count) for name in ("standardized_rate", "survival") for count in (2, 3, 4, 8)),
    ],
)
def test_shown_intervals_cover(name, deviation_count, hospital_count):
    intervals = draw_shown_intervals(name, deviation_count, hospital_count)
    assert np.mean([low <= SHARE <= high for _, low, high in intervals]) >= 0.9


NEAR_NOISE = pytest.param(
    2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise has inflated it")
)


@pytest.mark.parametrize("name", ESTIMATORS)
@pytest.mark.parametrize("deviation_count", [NEAR_NOISE, 8])
def test_shown_estimates_have_no_bias(name, deviation_count):
    estimates = [item[0] for item in draw_shown_intervals(name, deviation_count, 12)]
    assert np.mean(estimates) == pytest.approx(SHARE, rel=0.05)


def test_divisor_far_above_its_threshold_has_the_ordinary_limit():
    limits = [bound_selected_divisor(observed, 4, Z_95) for observed in (9, 11.9, 12, 1000)]
    assert limits == pytest.approx(np.subtract([9, 11.9, 12, 1000], Z_95), abs=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only many survivors show the point")
def test_a_survival_point_that_few_small_cohorts_show_is_covered():
    """Of 60 patients, about 3 are at risk at the last time. It is shown if there are 7."""
    random, outcomes = np.random.default_rng(0), []
    while len(outcomes) < 200:
        events = random.binomial(60, 0.95)
        counts = np.array([[[events, 0], [0, 0]], [[60, 60 - events], [2.5, 2.5]]])
        curve = estimate_incidence(Counts(*counts[0]), None, Counts(*counts[1]))
        if not math.isnan(curve.estimates[1]):
            outcomes.append(curve.lows[1] <= 0.95 <= curve.highs[1])
    assert np.mean(outcomes) >= 0.9
