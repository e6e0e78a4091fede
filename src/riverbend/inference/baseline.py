"""Eliminates the baseline hazard from a round of a Cox model.

A round's score is a sum of martingale residuals under the baseline that it sent. The score of the
partial likelihood differs from it by a product, summed over the periods: the events beyond those
expected, times the drift of the covariates' mean among the patients at risk. Both factors are
small, so their noise matters far less than that of the score itself.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.floating[Any]]
# Prior deviations of the baseline's relative error, and of a drift in deviations of its covariate.
# The first round has the wide ones. A later round adds a narrow one to the previous posterior. The
# marginal likelihood selects among them. A prior that is too narrow biases the estimate.
_ERROR_DEVIATIONS, _DRIFT_DEVIATIONS = (0.2, 0.5, 1, 3, 10), (0.1, 0.25, 0.5, 1)
_NARROW_PRIOR_COUNT = 2
# The share of a prior's variance that neighboring periods do not have in common.
_INDEPENDENT_ERROR, _INDEPENDENT_DRIFT = 0.1, 0.002
# Events at time 0 have no relation to the later hazard.
_START_ERROR = 10
_MIN_HAZARD_FACTOR = 0.05
# A posterior ignores that its prior was selected, and that the expected events have noise too.
_VARIANCE_FACTOR = 1.5


class Profile(NamedTuple):
    """What a round's periods say. Arrays are by period, by covariate, or by both in that order."""

    # The factor by which each period's hazard should change, beside a common one.
    hazard_factors: Array
    drifts: Array
    # Of the baseline's relative error after that change, and of each covariate's drift.
    error_covariance: Array
    drift_covariances: list[Array]
    # The amounts by which the partial likelihood's score and information are smaller.
    score_offsets: Array
    score_variances: Array
    information_offsets: Array


def profile_baseline(
    hazards: Array,
    sums: Array,
    variances: Array,
    moments: Array,
    event_count: float,
    previous: Profile | None,
) -> Profile:
    """Return the profile of a round that sent the cumulative `hazards`.

    `sums` are Design.period_sums by period, and `variances` their noise. `moments` is the round's
    information matrix, whose first entry is the number of expected events.
    """
    events, last_means, earlier_means, *covariate_sums = sums
    size, total = hazards.size, moments[0, 0]
    # The share of a patient's earlier expected events that fell in each period, by her last one.
    ratios = np.outer(np.diff(hazards, prepend=0), np.append(0, 1 / hazards[:-1]))
    shares = np.triu(ratios, 1)
    expected = last_means + shares @ earlier_means
    expected_noise = variances[1] * np.eye(size) + variances[2] * shares @ shares.T
    weights = np.maximum(expected, np.sqrt(np.diag(expected_noise)) / 4)
    weights *= total / weights.sum()

    level = max(event_count, np.sqrt(variances[0])) / total
    kernel = _build_kernel(np.linspace(0, 2, size), _INDEPENDENT_ERROR)
    kernel[0, 0] += _START_ERROR
    first_prior = 0 if previous else _NARROW_PRIOR_COUNT
    prior = previous.error_covariance if previous else 0
    errors, error_covariance = _estimate_curve(
        events - level * expected,
        level * weights,
        variances[0] * np.eye(size) + level**2 * expected_noise,
        [_center_kernel(prior + d**2 * kernel, weights) for d in _ERROR_DEVIATIONS[first_prior:]],
    )
    excess, excess_covariance = level * weights * errors, np.outer(weights, weights) * level**2
    excess_covariance *= error_covariance

    # A patient is at risk for about half of her last period.
    shares += np.diag(np.minimum(np.diag(ratios) / 2, 1))
    at_risk = np.clip(shares @ earlier_means, 0, 2 * weights)
    kernel = _build_kernel((weights.cumsum() - weights / 2) / total, _INDEPENDENT_DRIFT)
    drifts, covariances, score_variances = [], [], []
    # If the hazard and a drift both change within a period, a constant hazard biases the score by
    # about the product of those changes over 8. The interval allows for that.
    rates = (
        np.diff(hazards) * np.maximum(1 + errors[1:], _MIN_HAZARD_FACTOR) / np.arange(0.5, size - 1)
    )
    hazard_changes = level * weights[1:] * np.gradient(np.log(rates)).clip(-1, 1)
    for index, covariate_sum in enumerate(covariate_sums, 1):
        mean = np.clip(moments[0, index] / total, -1, 1)
        spread = np.clip(moments[index, index] / total - mean**2, 0.01, 1)
        drift = previous.drifts[:, index - 1] if previous else np.zeros(size)
        drift = drift - drift @ weights / total
        prior = previous.drift_covariances[index - 1] if previous else 0
        change, covariance = _estimate_curve(
            shares @ (covariate_sum - mean * earlier_means) - at_risk * drift,
            at_risk,
            (variances[2 + index] + mean**2 * variances[2])
            * (shares @ shares.T + np.eye(size) / 1e3),
            [
                _center_kernel(prior + d**2 * spread * kernel, weights)
                for d in _DRIFT_DEVIATIONS[first_prior:]
            ],
        )
        drifts.append(drift := drift + change)
        covariances.append(covariance)
        score_variances.append(
            excess @ covariance @ excess
            + (hazard_changes @ np.gradient(drift[1:]) / 8) ** 2
            + np.sum((covariance + np.outer(drift, drift)) * excess_covariance)
        )
    matrix, factors = np.transpose(drifts), np.maximum(1 + errors, _MIN_HAZARD_FACTOR)
    factors *= total / (factors @ weights)
    offsets = (
        excess @ matrix,
        _VARIANCE_FACTOR * np.array(score_variances),
        matrix.T * weights @ matrix,
    )
    divisors = np.maximum(factors, np.sqrt(np.abs(np.diag(error_covariance))))
    return Profile(
        factors, matrix, error_covariance / np.outer(divisors, divisors), covariances, *offsets
    )


def _build_kernel(positions: Array, independent_share: float) -> Array:
    """Return the covariance of a linear trend plus Ornstein-Uhlenbeck and white noise."""
    kernel: Array = np.exp(-np.abs(positions[:, None] - positions)) / 2
    kernel += 2 * np.outer(positions, positions)
    return kernel + independent_share * np.eye(positions.size)


def _center_kernel(kernel: Array, weights: Array) -> Array:
    """Return the covariance of a process less its weighted mean."""
    centering: Array = np.eye(weights.size) - weights / weights.sum()
    return centering @ kernel @ centering.T


def _estimate_curve(
    observed: Array, factors: Array, noise: Array, priors: list[Array]
) -> tuple[Array, Array]:
    """Return the posterior mean and covariance of a curve, given factors * curve + noise."""

    def compute_deviance(prior: Array) -> float:
        covariance = np.outer(factors, factors) * prior + noise
        return float(
            observed @ np.linalg.solve(covariance, observed) + np.linalg.slogdet(covariance)[1]
        )

    # The relative term keeps the matrix invertible when there is almost no noise.
    noise = noise + np.diag(1e-8 * factors**2)
    prior = min(priors, key=compute_deviance)
    cross = prior * factors
    gain = np.linalg.solve(np.outer(factors, factors) * prior + noise, cross.T).T
    return gain @ observed, prior - gain @ cross.T
