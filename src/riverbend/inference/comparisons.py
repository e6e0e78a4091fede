"""The outcomes of two groups with overlap weights, from the rounds of a [comparison].

The last round has the weights of the coefficients that it sent. One Newton step gives the final
coefficients, and the released slopes move each weighted mean along that step. So the step's noise,
which is the imbalance that can remain, enters the intervals. See journal/comparisons.md.
"""

import dataclasses
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates, compute_p_value
from riverbend.inference.intervals import (
    MIN_DIVISOR_DEVIATIONS,
    Interval,
    bound_normal,
    invert_interval,
)
from riverbend.inference.periods import Array
from riverbend.inference.regression import ModelEstimate, NewtonStep, estimate_pooled_model
from riverbend.inference.rounds import PooledRounds, Round
from riverbend.model.design import ArmSum, Design

# The names of the arms, by their index.
GROUP_NAMES = ("control", "treated")
# A normal interval is too narrow for fewer events, so a risk has at least their sampling variance.
_MIN_EVENT_COUNT = 10
# The largest NewtonStep.distance that the slopes correct. Per unit of it, the curvature that they
# omit is taken to move a mean by this share of the outcome's deviation.
_MAX_DISTANCE, _CURVATURE = 0.25, 0.25
_POOLED_CAUSE = "the comparison needs more rounds or a larger epsilon, or the groups do not overlap"
_HOSPITAL_CAUSE = (
    "its covariates predict treatment differently than in the other hospitals, or it has too few "
    "patients for this epsilon"
)
# The treated less the controls.
CONTRAST = np.array([-1, 1])


class OutcomeTables(NamedTuple):
    """The weighted means of both groups, their differences, and the ratios of binary outcomes."""

    means: Estimates
    differences: Estimates
    ratios: Estimates


class _ArmMeans(NamedTuple):
    """An outcome's means by arm in its own unit, and their two covariance matrices."""

    values: Array
    sampling: Array
    noise: Array
    has_few_events: bool


def compare_outcomes(
    design: Design, rounds: Sequence[Round], estimate: ModelEstimate, notices: Sequence[str]
) -> OutcomeTables:
    """Return the tables of a comparison for an `estimate` of check_overlap, or empty ones."""
    means: list[dict[str, Any]] = []
    differences: list[dict[str, Any]] = []
    ratios: list[dict[str, Any]] = []
    for index, name in enumerate(() if estimate.failure else design.formula.compared_columns, 1):
        assert estimate.last_step
        item = _estimate_arm_means(design, rounds[-1], estimate.last_step, index)
        key = {"outcome": name}
        covariance, (low, high) = item.sampling + item.noise, design.get_range(name)
        for arm in (1, 0):
            interval = bound_normal(item.values[arm], covariance[arm, arm], low, high)
            means.append(key | {"group": GROUP_NAMES[arm]} | interval.to_row())
        value, variance = CONTRAST @ item.values, CONTRAST @ covariance @ CONTRAST
        row = bound_normal(value, variance, low - high, high - low).to_row()
        differences.append(key | row | {"p_value": compute_p_value(value / math.sqrt(variance))})
        if name in design.model.binary_columns:
            ratios.append(key | _tabulate_ratio(item))
    method = (
        f"Patients with and without {design.formula.outcome} were compared with overlap weights "
        f"from the logistic propensity model {design.model.formula}, with sandwich variances that "
        f"take the weights as given. {INTERVAL_NOTE}"
    )
    subject = f"with and without {design.formula.outcome}"
    return OutcomeTables(
        Estimates("Weighted means", method, ["outcome", "group"], means, notices),
        Estimates(f"Weighted differences, {subject}", method, ["outcome"], differences, notices),
        Estimates(
            f"Weighted risk ratios, {subject}", method, ["outcome"], ratios, notices, "ratio"
        ),
    )


def check_overlap(
    design: Design, last: Round, estimate: ModelEstimate, imbalance_cause: str = _POOLED_CAUSE
) -> ModelEstimate:
    """Return the propensity model's `estimate`, with the failure of the comparison, if any.

    The outcomes need less convergence than the coefficients, which can then have no terms.
    """
    if not estimate.last_step:
        return estimate
    index = design.arm_sums.index(ArmSum("weight"))
    if last.arm_sums[index].min() <= MIN_DIVISOR_DEVIATIONS * math.sqrt(last.arm_variances[index]):
        failure = "noise hides the patients who could be in either group: the groups hardly overlap"
    elif not estimate.last_step.distance <= _MAX_DISTANCE:
        failure = (
            f"the last round's weights were still far from balancing the groups: {imbalance_cause}"
        )
    else:
        return dataclasses.replace(estimate, failure=None)
    return ModelEstimate(estimate.counts, failure)


def estimate_hospital_balance(design: Design, rounds: Sequence[Round]) -> ModelEstimate:
    """Return check_overlap of the step that equalizes the arms' weighted means in one hospital.

    The rounds sent the coefficients of all hospitals. Another intercept multiplies one arm's
    weighted density by a constant, which needs no correction, so the score excludes that part.
    """
    pooled, last = PooledRounds(design, rounds), rounds[-1]
    features = [(), *((index,) for index in range(1, design.feature_count))]
    indexes = [design.arm_sums.index(ArmSum("weight", (), item)) for item in features]
    sums, variances = last.arm_sums[indexes], last.arm_variances[indexes, None]
    weights = np.maximum(sums[0], np.sqrt(variances[0]))
    means = sums[1:] / weights
    mean_variances = ((variances[1:] + means**2 * variances[0]) / weights**2).sum(1) / 4
    # projection @ score is the arms' average weight times the difference of their means.
    projection = np.diag([0.0] + [1.0] * len(means))
    projection[1:, 0] = -means.mean(1)
    covariance = projection @ pooled.score_covariance @ projection.T
    covariance += np.diag([pooled.score_covariance[0, 0], *mean_variances * pooled.score[0] ** 2])
    scale = pooled.estimate_information(1)[0, 0] / weights.mean()
    pooled.score, pooled.score_covariance = scale * projection @ pooled.score, scale**2 * covariance
    return check_overlap(design, last, estimate_pooled_model(pooled), _HOSPITAL_CAUSE)


def _estimate_arm_means(
    design: Design, last: Round, step: NewtonStep, outcome_index: int
) -> _ArmMeans:
    name, outcome = design.formula.compared_columns[outcome_index - 1], (outcome_index,)
    is_binary = name in design.model.binary_columns

    def read_sums(*items: ArmSum) -> tuple[Array, Array]:
        indexes = list(map(design.arm_sums.index, items))
        return last.arm_sums[indexes], last.arm_variances[indexes, None]

    (weights, totals), variances = read_sums(ArmSum("weight"), ArmSum("weight", outcome))
    means = totals / weights
    own_noise = variances[1] + means**2 * variances[0]

    # The derivatives of the sums of weight * (y - mean) by the coefficients, by feature and arm.
    features = [(), *((index,) for index in range(1, design.feature_count))]
    slopes, slope_variances = read_sums(*(ArmSum("slope", (), item) for item in features))
    products, product_variances = read_sums(*(ArmSum("slope", outcome, item) for item in features))
    gradients = -CONTRAST * (products - means * slopes) / weights
    own_noise += step.values**2 @ (product_variances + means**2 * slope_variances)
    noise = gradients.T @ step.noise_covariance @ gradients
    noise += np.diag(own_noise / weights**2)

    # The sum of (weight * (y - mean))**2, plus one deviation of its noise.
    powers = (), outcome, outcome if is_binary else outcome * 2
    squares, square_variances = read_sums(*(ArmSum("squared_weight", item) for item in powers))
    factors = np.array([means**2, -2 * means, np.ones(2)])
    residuals = np.maximum((factors * squares).sum(0), 0)
    residuals += np.sqrt((factors**2 * square_variances).sum(0))
    lower_end = 0 if is_binary else -1
    max_variances = np.maximum((means - lower_end) * (1 - means), 0)
    variances = np.minimum(residuals / np.maximum(squares[0], 1e-9), max_variances)
    noise += np.diag(variances) * (_CURVATURE * step.distance) ** 2
    means = means + step.values @ gradients
    # With mean_weights each, so many events have the sum min_residuals.
    mean_weights = np.clip(squares[0] / weights, 0, 1)
    min_residuals = np.minimum(_MIN_EVENT_COUNT * mean_weights**2, squares[0] / 4) * is_binary
    sampling = np.diag(np.maximum(residuals, min_residuals) / weights**2)
    low, high = design.get_range(name)
    unit, center = (1.0, 0.0) if is_binary else ((high - low) / 2, (high + low) / 2)
    has_few_events = bool((residuals < min_residuals).any())
    return _ArmMeans(center + unit * means, unit**2 * sampling, unit**2 * noise, has_few_events)


def _solve_fieller(values: Array, covariance: Array, z: float) -> Interval:
    """Return the ratios r >= 0 for which values[1] - r * values[0] is within z deviations of 0."""
    values = np.maximum(values, 0)
    (square, product), (_, constant) = np.outer(values, values) - z**2 * covariance
    root = math.sqrt(max(product**2 - square * constant, 0))
    low = constant / (product + root) if constant > 0 and product + root > 0 else 0
    if square <= 0:
        return Interval(math.nan, low, math.inf)
    return Interval(values[1] / values[0], low, (product + root) / square)


def _tabulate_ratio(item: _ArmMeans) -> dict[str, float | None]:
    """Sampling error is normal on the log scale, and noise has Fieller's limits."""

    def compute_interval(z: float) -> Interval:
        estimate, low, high = _solve_fieller(item.values, item.noise, z)
        if item.has_few_events or not 0 < low <= high < math.inf:
            return _solve_fieller(item.values, item.noise + item.sampling, z)
        margin = z * math.sqrt((np.diag(item.sampling) / item.values**2).sum())
        below, above = (math.hypot(margin, math.log(end / estimate)) for end in (low, high))
        return Interval(estimate, estimate * math.exp(-below), estimate * math.exp(above))

    return compute_interval(Z_95).to_row() | {"p_value": invert_interval(compute_interval, 1)}
