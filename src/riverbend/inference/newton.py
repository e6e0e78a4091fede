"""Chooses the parameters of a fit's next round. See journal/model-fits.md."""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from riverbend.inference.rounds import Array, PooledRounds, Round
from riverbend.model.design import (
    INFORMATION_SCALE,
    MAX_PARAMETER_MAGNITUDE,
    MEAN_LIMIT,
    RESIDUAL_SCALE,
    Design,
    Sum,
)

# A Cox model's knots and each model's mean limit are fixed for this many last rounds.
POOLED_ROUND_COUNT = 3
_FIRST_KNOTS = (0, 0.02, 0.08, 0.25, 0.55)
# Events are interpolated between knots on the scale log(time + _TIME_OFFSET).
_TIME_OFFSET = 0.005
# The knot at time 0 stays if it has this share of the events.
_MIN_START_SHARE = 0.02
_MAX_MEAN_LIMIT, _MIN_SCALE = 1000, 1e-6
# The mean limit rises until the score's noise is this share of its sampling error.
_NEGLIGIBLE_NOISE = 0.3
# The most that one step changes the linear predictor through one term.
_MAX_TERM_STEP = 2.5


def plan_round(design: Design, rounds: Sequence[Round]) -> dict[str, str]:
    """Return the numeric parameters of the round that follows `rounds`."""
    max_outcome = design.get_range(design.formula.outcome)[1]
    if rounds:
        pooled = PooledRounds(design, rounds)
        information = pooled.estimate_information(1.5 * math.sqrt(len(design.covariates) + 1))
        step = np.linalg.solve(information, pooled.score)
        coefficients: Array = pooled.last.coefficients + correct_step(pooled, information, step)
        knots, mean_limit = pooled.last.knots, pooled.last.mean_limit
        if len(rounds) <= design.model.round_count - POOLED_ROUND_COUNT:
            mean_limit = max(max_outcome, _find_affordable_limit(design, rounds[0]))
            if knots.size:
                knots, coefficients = _move_knots(pooled, coefficients)
    else:
        coefficients, mean_limit = np.zeros(design.feature_count), max_outcome
        knots = np.array(_FIRST_KNOTS[: len(design.knot_indexes)], float)
        if design.model.family in ("poisson", "cox"):
            coefficients[0] = math.log(max_outcome / 4 / (knots.size + 1))
    max_variance = min(max(_compute_max_variance(design, coefficients), _MIN_SCALE), mean_limit)
    values = dict(zip(design.list_coefficient_parameters(), coefficients, strict=False))
    values |= zip(design.list_knot_parameters(), knots, strict=True)
    values |= {INFORMATION_SCALE: max_variance, MEAN_LIMIT: mean_limit}
    values[RESIDUAL_SCALE] = max(max_outcome, max_variance)
    limit = MAX_PARAMETER_MAGNITUDE
    names = design.list_numeric_parameters()
    return {name: f"{np.clip(values[name], -limit, limit):.9f}" for name in names}


def _compute_baseline(design: Design, coefficients: Array) -> Array:
    """Return exp(linear predictor) for covariates of 0, in each period between knots."""
    offsets = np.append(coefficients[design.knot_indexes.start :], 0)[::-1].cumsum()[::-1]
    baseline: Array = np.exp(np.clip(coefficients[0] + offsets, -50, 50))
    return baseline


def _compute_max_variance(design: Design, coefficients: Array) -> float:
    """Return the largest variance of the outcome within the bounds. No patient is then clamped."""
    spread = min(np.abs(coefficients[1 : design.knot_indexes.start]).sum(), 50)
    baseline = float(_compute_baseline(design, coefficients).sum())
    if design.model.family != "logistic":
        return baseline * math.exp(spread)
    odds = math.exp(min(spread - abs(math.log(baseline)), 0))
    return odds / (1 + odds) ** 2


def _find_affordable_limit(design: Design, first: Round) -> float:
    """Return the mean limit at which the noise is still negligible."""
    event_count = max(first.sums[0] + first.sums[design.sums.index(Sum("information"))], 0)
    noise = math.sqrt(first.variances[0]) / design.get_range(design.formula.outcome)[1]
    return min(_NEGLIGIBLE_NOISE * math.sqrt(event_count) / noise, _MAX_MEAN_LIMIT)


def _move_knots(pooled: PooledRounds, coefficients: Array) -> tuple[Array, Array]:
    """Return knots that divide the events equally, and `coefficients` for those knots."""
    design, last = pooled.design, pooled.last
    # A score is the events less their expected number, and that number is an information sum.
    indexes = [*design.knot_indexes, 0]
    expected_indexes = [design.sums.index(Sum("information", 0, index)) for index in indexes]
    counts = last.sums[indexes] + last.sums[expected_indexes]
    noise = math.sqrt(last.variances[indexes[0]] + last.variances[expected_indexes[0]])
    increments = np.maximum(np.diff(counts, prepend=0), max(noise, 1e-4 * abs(counts[-1])))
    shares = np.append(0, increments.cumsum() / increments.sum())
    keeps_start = last.knots[0] == 0 and counts[0] > max(3 * noise, _MIN_START_SHARE * counts[-1])
    first_share = shares[1] if last.knots[0] == 0 else 0
    targets = np.linspace(first_share, 1, last.knots.size + 2 - keeps_start)[
        -last.knots.size - 1 : -1
    ]
    times = np.log(np.array([-1e-6, *last.knots, 1]) + _TIME_OFFSET)
    new_times = np.interp(targets, shares, times)
    # The grid keeps the knots distinct once they are rounded.
    knots = np.round(np.exp(new_times) - _TIME_OFFSET, 7) + np.arange(new_times.size) * 1e-7
    hazards = np.append(0, _compute_baseline(design, coefficients).cumsum())
    new_hazards = np.interp([*new_times, times[-1]], times, hazards)
    logarithms = np.log(np.maximum(np.diff(new_hazards, prepend=0), 1e-3 * hazards[-1]))
    slopes = coefficients[1 : design.knot_indexes.start]
    return knots, np.array([logarithms[-1], *slopes, *-np.diff(logarithms)])


def correct_step(pooled: PooledRounds, information: Array, step: Array) -> Array:
    """Return a Newton step that is corrected for the curvature of the link function.

    A Newton step predicts by how much each group's mean must change, but applies that change on
    the scale of the link: it moves a group whose rate is 10 times too low by 9, and not by log(10).
    The correction is exact for one categorical term, and vanishes faster than the step.
    """
    design = pooled.design
    if design.model.family == "linear":
        return step
    transform = _build_indicator_transform(design)
    step = np.linalg.solve(transform.T, step)
    moments = transform @ information @ transform.T / information[0, 0]
    means = moments[0]
    probability = 0.0
    if design.model.family == "logistic":
        predictor = information[0] @ pooled.last.coefficients / information[0, 0]
        probability = 1 / (1 + math.exp(-np.clip(predictor, -20, 20)))
    # The rates of the outcome and of its complement change by a factor of 1 + slopes * change.
    slopes, mean_change = np.array([1 - probability, -probability]), means @ step
    noise = math.sqrt(pooled.score_covariance[0, 0]) / information[0, 0]
    factors = np.maximum(1 + slopes * mean_change, np.clip(noise, 1e-5, 0.5))
    gains, corrected = slopes / factors, np.zeros_like(step)
    corrected[0] = math.log(factors[0] / factors[1])
    for indexes, is_categorical in _list_terms(design):
        if is_categorical:
            changes = np.append(0, step[indexes]) - means[indexes] @ step[indexes]
            ratios = np.maximum(1 + np.outer(gains, changes), math.exp(-_MAX_TERM_STEP))
            effects = np.clip(np.log(ratios[0] / ratios[1]), -_MAX_TERM_STEP, _MAX_TERM_STEP)
            corrected[indexes] = effects[1:] - effects[0]
            corrected[0] += effects[0]
        elif indexes:
            effects = step[indexes] * (gains[0] - gains[1])
            covariance = (moments - np.outer(means, means))[np.ix_(indexes, indexes)]
            deviation = math.sqrt(max(effects @ covariance @ effects, 1e-30))
            corrected[indexes] = effects * min(1, _MAX_TERM_STEP / 2 / deviation)
            curvature = gains.sum() / (gains[0] - gains[1])
            corrected[0] -= means[indexes] @ corrected[indexes]
            corrected[0] -= curvature * min(deviation, _MAX_TERM_STEP / 2) ** 2 / 2
    return transform.T @ corrected


def _list_terms(design: Design) -> list[tuple[list[int], bool]]:
    """Return the feature indexes of each categorical term, and of all numeric terms together."""
    features = list(enumerate(design.covariates, 1))
    binary_features = (item for item in features if item[1].is_binary)
    groups = itertools.groupby(binary_features, lambda item: item[1].column)
    return [
        *(([index for index, _ in group], True) for _, group in groups),
        (list(design.knot_indexes), True),
        ([index for index, covariate in features if not covariate.is_binary], False),
    ]


def _build_indicator_transform(design: Design) -> Array:
    """Return the matrix that turns the features of levels and periods into indicators of 0 or 1."""
    transform = np.eye(design.feature_count)
    for index, covariate in enumerate(design.covariates, 1):
        if covariate.is_binary:
            transform[index, [0, index]] = 0.5
    for index in design.knot_indexes[1:]:
        transform[index, index - 1] = -1
    return transform
