"""Chooses the parameters of a fit's next round. See journal/model-fits.md."""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from riverbend.inference.periods import (
    MIN_HAZARD,
    Array,
    adapt_periods,
    build_first_baseline,
    encode_baseline,
    extrapolate_hazards,
)
from riverbend.inference.rounds import PooledRounds, Round
from riverbend.model.design import (
    EDGE_UNITS,
    INFORMATION_SCALE,
    MAX_PARAMETER_MAGNITUDE,
    MEAN_LIMIT,
    PERIOD_SCALE,
    RESIDUAL_SCALE,
    Design,
    Sum,
)

_MAX_MEAN_LIMIT, _MIN_SCALE = 1000, 1e-6
# The mean limit rises until the score's noise is this share of its sampling error.
_NEGLIGIBLE_NOISE = 0.3
# It also rises, by a factor in this range, while the limited patients exceed that many deviations.
_LIMIT_FACTORS, _LIMITED_DEVIATIONS = (1.3, 6), 3
# The last round has less noise, so the count should fall this many times below its deviation.
_LIMIT_MARGIN = 10
# The margin of the count of times that are not whole numbers, in deviations of its noise.
_FRACTION_DEVIATIONS = 3
# The most that one step changes the linear predictor through one term.
_MAX_TERM_STEP = 2.5
# No step is taken whose square is within this many times the variance of its noise.
_SHRINKAGE = 2


def plan_round(design: Design, rounds: Sequence[Round]) -> dict[str, str]:
    """Return the numeric parameters of the round that follows `rounds`."""
    if design.model.family == "linear":
        return _format_parameters(design, _plan_linear_round(design, rounds))
    max_outcome = design.get_range(design.formula.outcome)[1]
    coefficients: Array = np.zeros(design.feature_count)
    mean_limit, baseline = max_outcome, None
    if rounds:
        pooled = PooledRounds(design, rounds)
        information = pooled.estimate_information(1.5 * math.sqrt(design.feature_count))
        step = correct_step(pooled, information, compute_shrunk_step(pooled, information))
        coefficients = pooled.last.coefficients + step
        mean_limit = _choose_mean_limit(pooled, rounds)
        if (profile := pooled.last.profile) and (baseline := pooled.last.baseline):
            factors = profile.hazard_factors * np.exp(-profile.drifts @ step[1:])
            baseline = baseline._replace(
                hazards=np.maximum(baseline.increments * factors, MIN_HAZARD).cumsum(),
                tie_shares=profile.tie_shares,
                time_step=_find_time_step(design, rounds),
            )
            risk = math.exp(min(information[0] @ coefficients / information[0, 0], 20))
            baseline = extrapolate_hazards(baseline, profile.visible_count, risk, mean_limit)
            baseline = adapt_periods(design, baseline, profile.event_counts, profile.turnovers)
    elif design.model.family in ("poisson", "cox"):
        coefficients[0] = math.log(max_outcome / 4)
        if design.period_sums:
            baseline = build_first_baseline()
    max_variance = compute_max_variance(design, coefficients)
    values = dict(zip(design.list_coefficient_parameters(), coefficients, strict=False))
    values |= encode_baseline(design, baseline) if baseline else {}
    increments = baseline.increments if baseline else np.ones(1)
    for name, hazard in ((INFORMATION_SCALE, increments.sum()), (PERIOD_SCALE, increments.max())):
        values[name] = np.clip(max_variance * hazard, _MIN_SCALE, mean_limit)
    values |= {RESIDUAL_SCALE: max(max_outcome, values[INFORMATION_SCALE]), MEAN_LIMIT: mean_limit}
    return _format_parameters(design, values)


def _plan_linear_round(design: Design, rounds: Sequence[Round]) -> dict[str, float]:
    """Return the coefficients so far, and the largest residual, up to the outcome's range of 2."""
    coefficients: Array = np.zeros(design.feature_count)
    if rounds:
        pooled = PooledRounds(design, rounds)
        information = pooled.estimate_information(1.5 * math.sqrt(design.feature_count))
        coefficients = compute_shrunk_step(pooled, information)
    values = dict(zip(design.list_coefficient_parameters(), coefficients, strict=False))
    return values | {RESIDUAL_SCALE: min(1 + np.abs(coefficients).sum(), 2)}


def _format_parameters(design: Design, values: dict[str, float]) -> dict[str, str]:
    limit = MAX_PARAMETER_MAGNITUDE
    names = design.list_numeric_parameters()
    return {name: f"{np.clip(values[name], -limit, limit):.9f}" for name in names}


def _find_time_step(design: Design, rounds: Sequence[Round]) -> float:
    """Return 1 in EDGE_UNITS if the times of the events are whole numbers, and otherwise 0.

    Unless the SQL proves it, the count of other times must be within its noise, and certainly less
    than half of the events. That count depends on no parameter, so all rounds estimate it.
    """
    assert design.formula.time
    low, high = design.get_range(design.formula.time)
    rounds = [item for item in rounds if item.data_version == rounds[-1].data_version]
    index = design.sums.index(Sum("fractional"))
    precisions = np.array([1 / item.variances[index] for item in rounds])
    count = np.average([item.sums[index] for item in rounds], weights=precisions)
    margin = _FRACTION_DEVIATIONS / math.sqrt(precisions.sum())
    is_rare = count < max(margin, 0.5) and count + margin < _count_events(design, rounds[-1]) / 2
    is_whole = bool(design.model.has_whole_times or is_rare) and high - low >= 1
    return EDGE_UNITS / (high - low) * is_whole


def compute_shrunk_step(pooled: PooledRounds, information: Array) -> Array:
    """Return the Newton step, shortened in each direction in which noise could explain it.

    A step that follows noise moves away from the estimate, and keeps rounds from being pooled.
    """
    whitening = np.linalg.inv(np.linalg.cholesky(information))
    variances, directions = np.linalg.eigh(whitening @ pooled.score_covariance @ whitening.T)
    step = directions.T @ whitening @ pooled.score
    gains = 1 - variances / np.maximum(step**2 / _SHRINKAGE, variances)
    shrunk: Array = whitening.T @ directions @ (gains * step)
    return shrunk


def compute_max_variance(design: Design, coefficients: Array) -> float:
    """Return the largest variance of the outcome within the bounds. No patient is then clamped."""
    spread = np.abs(coefficients[1:]).sum()
    if design.model.family != "logistic":
        return math.exp(min(coefficients[0] + spread, 50))
    odds = math.exp(min(spread - abs(coefficients[0]), 0))
    return odds / (1 + odds) ** 2


def _count_events(design: Design, item: Round) -> float:
    return max(float(item.sums[0] + item.sums[design.sums.index(Sum("information"))]), 0)


def _find_affordable_limit(design: Design, first: Round) -> float:
    """Return the mean limit at which the noise is still negligible."""
    noise = math.sqrt(first.variances[0]) / design.get_range(design.formula.outcome)[1]
    return min(_NEGLIGIBLE_NOISE * math.sqrt(_count_events(design, first)) / noise, _MAX_MEAN_LIMIT)


def _choose_mean_limit(pooled: PooledRounds, rounds: Sequence[Round]) -> float:
    """Return the mean limit of the round that follows `rounds`."""
    design, is_first_round = pooled.design, len(rounds) == 1
    affordable_limit = _find_affordable_limit(design, rounds[0])
    # Once a limit has had to rise, a count needs less evidence.
    has_risen = pooled.last.mean_limit >= 3 * design.get_range(design.formula.outcome)[1]
    limit = _raise_mean_limit(pooled, is_first_round, 1 if has_risen else _LIMITED_DEVIATIONS)
    if pooled.last.profile and len(rounds) == design.model.round_count - 1:
        # The last round detects a count that the earlier ones barely show, when no round is left
        # to remove it. So less evidence suffices too if that round's noise stays negligible.
        raised_limit = _raise_mean_limit(pooled, is_first_round, 1)
        if raised_limit <= affordable_limit * design.last_epsilon_ratio:
            limit = raised_limit
    return max(limit, affordable_limit)


def _raise_mean_limit(pooled: PooledRounds, is_first_round: bool, deviation_count: float) -> float:
    """Return a mean limit at which the count of limited patients should vanish in its noise."""
    if (item := Sum("limited")) not in pooled.design.sums:
        return 1
    limit, count, deviation = (
        pooled.last.mean_limit,
        pooled.get_sum(item),
        pooled.get_deviation(item),
    )
    patient_count = max(pooled.get_sum(Sum("patients")), 2 * count, 1)
    if is_first_round and pooled.last.profile:
        # That round's hazard is too low to limit anyone, so the share with an event predicts it.
        event_share = np.clip(_count_events(pooled.design, pooled.last) / patient_count, 0, 1)
        count = patient_count * event_share**4 / math.e
    if count < max(deviation_count * deviation, 0.5):
        return limit
    # If the model holds, the share of limited patients falls exponentially with the limit.
    factor = math.log(patient_count / deviation * _LIMIT_MARGIN) / math.log(patient_count / count)
    return min(limit * float(np.clip(factor, *_LIMIT_FACTORS)), _MAX_MEAN_LIMIT)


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
        ([index for index, covariate in features if not covariate.is_binary], False),
    ]


def _build_indicator_transform(design: Design) -> Array:
    """Return the matrix that turns the features of levels and periods into indicators of 0 or 1."""
    transform = np.eye(design.feature_count)
    for index, covariate in enumerate(design.covariates, 1):
        if covariate.is_binary:
            transform[index, [0, index]] = 0.5
    return transform
