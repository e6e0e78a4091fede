"""Eliminates the baseline hazard from a round of a Cox model.

A round's score is a sum of martingale residuals under the baseline that it sent. The score of the
partial likelihood differs from it by a product, summed over the periods: the events beyond those
expected, times the drift of the covariates' mean among the patients at risk. Both factors are
small, so their noise matters far less than that of the score itself.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from riverbend.inference.periods import Array, Baseline, compute_overlaps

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
# The relative change of a drift between rounds. It grows with the coefficients and the mean limit.
_DRIFT_GROWTH = 0.7
# Under noise both factors of a score offset are underestimated. These two allow for that in
# proportion to the drift, and are calibrated on benchmarks.models.TIME_PATTERNS.
_DRIFT_VARIANCE_FACTOR, _OFFSET_ERROR = 6, 0.25
# A sum beyond this many deviations of its noise overrides the prior from neighboring periods.
_OUTLIER_DEVIATIONS = 3
# The relative error of the first-order correction for the trends.
_TREND_ERROR = 0.25
# A period with this many times the hazard rate of both neighbors can hide any trend, or a tie.
_SPIKE_RATIO = 4


class Profile(NamedTuple):
    """What a round's periods say. Arrays are by period, by covariate, or by both in that order."""

    # The factor by which each period's hazard should change, beside a common one.
    hazard_factors: Array
    event_counts: Array
    # The share of the risk set that leaves in each period.
    turnovers: Array
    tie_shares: Array
    drifts: Array
    # Of the baseline's relative error after that change, and of each covariate's drift.
    error_covariance: Array
    drift_covariances: list[Array]
    # The amounts by which the partial likelihood's score and information are smaller.
    score_offsets: Array
    score_variances: Array
    information_offsets: Array
    # The error in the score that remains because the hazard is constant in each period.
    resolution_errors: Array
    # The part of `drifts` that the coefficients imply.
    implied_drifts: Array
    # The number of leading periods in which noise does not hide the risk set.
    visible_count: int


def remap_profile(profile: Profile, old: Baseline, new: Baseline) -> Profile:
    """Return profile with its drifts and covariances on the periods of `new`, as their prior."""
    weights = compute_overlaps(new.edges, old.edges) * profile.event_counts
    weights /= weights.sum(1, keepdims=True)
    return profile._replace(
        drifts=weights @ profile.drifts,
        implied_drifts=weights @ profile.implied_drifts,
        error_covariance=weights @ profile.error_covariance @ weights.T,
        drift_covariances=[weights @ item @ weights.T for item in profile.drift_covariances],
    )


class _Side(NamedTuple):
    """Expected events from the time's lower bound on, until patients leave or until they enter.

    The follow-up is the first less the second. Arrays are by the period in which that time ends.
    """

    sign: int
    means: Array
    mean_variance: float
    last_means: Array
    trends: Array
    trend_variance: float
    covariate_sums: Array
    covariate_variances: Array
    # The share of `means` (column) that fell in each period (row).
    shares: Array
    # By the period in which they fell.
    expected: Array
    expected_noise: Array


def _list_sides(
    baseline: Baseline, sums: Array, variances: Array, total: float, covariate_count: int
) -> list[_Side]:
    """Return the exits of profile_baseline's sums and, if the model has them, the entries."""
    count = 4 + covariate_count
    if len(sums) == count:
        return [_build_side(1, baseline, sums, variances, total)]
    # Both sides take the events, which only weight a prior.
    rows = [0, *range(count, len(sums))]
    earlier_total = max(sums[count : count + 2].sum(), total / 10)
    return [
        _build_side(1, baseline, sums[:count], variances[:count], total + earlier_total),
        _build_side(-1, baseline, sums[rows], variances[rows], earlier_total),
    ]


def _build_side(
    sign: int, baseline: Baseline, sums: Array, variances: Array, total: float
) -> _Side:
    earlier_means, hazards, increments = sums[2], baseline.hazards, baseline.increments
    # The share of a patient's earlier expected events that fell in each period, by her last one.
    shares = np.triu(np.outer(increments, np.append(0, 1 / hazards[:-1])), 1)
    last_means, last_variances = _denoise_last_means(baseline, sums, variances, total)
    expected = last_means + shares @ earlier_means
    expected_noise = np.diag(last_variances) + variances[2] * shares @ shares.T
    # The share of a patient's expected events in her last period. The prior is half of that period.
    means, half_shares = earlier_means + last_means, increments / (2 * hazards - increments)
    prior_weights = 4 * (variances[2] + last_variances)
    last_shares = (last_means * means + half_shares * prior_weights) / (means**2 + prior_weights)
    last_shares = np.clip(last_shares, 0, increments / hazards)
    shares = shares * (1 - last_shares) + np.diag(last_shares)
    released = last_means, sums[3], variances[3], sums[4:], variances[4:]
    return _Side(sign, means, variances[2], *released, shares, expected, expected_noise)


def _add_arrays(arrays: Iterable[Array]) -> Array:
    return np.asarray(sum(arrays))


def profile_baseline(
    baseline: Baseline,
    sums: Array,
    variances: Array,
    moments: Array,
    event_count: float,
    previous: Profile | None,
    coefficients: Array,
) -> Profile:
    """Return the profile of a round that sent `baseline`.

    `sums` are Design.period_sums and entry_sums by period, and `variances` their noise. `moments`
    is the round's information matrix, whose first entry is the number of expected events.
    """
    events, hazards, increments = sums[0], baseline.hazards, baseline.increments
    size, total = hazards.size, moments[0, 0]
    sides = _list_sides(baseline, sums, variances, total, len(moments) - 1)
    expected = _add_arrays(side.sign * side.expected for side in sides)
    expected_noise = _add_arrays(side.expected_noise for side in sides)
    trends = _add_arrays(side.sign * side.trends for side in sides)
    trend_variance = sum(side.trend_variance for side in sides)
    weights = np.maximum(expected, np.sqrt(np.diag(expected_noise)) / 4)
    weights *= total / weights.sum()

    level = max(event_count, np.sqrt(variances[0])) / total
    kernel = _build_kernel(np.linspace(0, 2, size), _INDEPENDENT_ERROR)
    kernel[0, 0] += _START_ERROR
    first_prior = 0 if previous else _NARROW_PRIOR_COUNT
    residuals = events - level * expected
    noise = variances[0] * np.eye(size) + level**2 * expected_noise
    # Without this term, a period whose hazard was wrongly set near 0 would never recover.
    outliers = np.maximum(residuals**2 - _OUTLIER_DEVIATIONS**2 * np.diag(noise), 0)
    prior = np.diag(outliers / (level * weights) ** 2)
    prior = prior + (previous.error_covariance if previous else 0)
    errors, error_covariance = _estimate_curve(
        residuals,
        level * weights,
        noise,
        [_center_kernel(prior + d**2 * kernel, weights) for d in _ERROR_DEVIATIONS[first_prior:]],
    )
    excess, excess_covariance = level * weights * errors, np.outer(weights, weights) * level**2
    excess_covariance *= error_covariance

    factors = np.maximum(1 + errors, _MIN_HAZARD_FACTOR)
    event_counts = level * weights * np.maximum(1 + errors, 1e-4)
    event_counts = np.maximum(event_counts, events - 2 * np.sqrt(variances[0]))
    implied_drifts, risks = _predict_risk_sets(
        increments * factors * level, event_counts, moments, coefficients
    )
    tie_shares, tie_excess = _estimate_tie_shares(
        baseline, trends, trend_variance, event_counts, weights, risks
    )
    trends, trend_errors, spikes = _estimate_trends(
        baseline, trends, trend_variance, event_counts, factors
    )

    half_shares = increments / (2 * hazards - increments)
    at_risk = np.maximum(sum(side.sign * side.shares @ side.means for side in sides), 0)
    # The expected events of those who leave or enter in each period, and of those who leave.
    counts = [np.maximum(side.means, np.sqrt(side.mean_variance)) for side in sides]
    moves, exits = _add_arrays(counts), counts[0]
    last_means = sum(side.sign * side.last_means for side in sides)
    exposures = np.maximum(weights - last_means, 0) + half_shares * exits
    turnovers = 2 * half_shares * moves / np.hypot(exposures, np.sqrt(variances[0]) / level)
    kernel = _build_kernel((weights.cumsum() - weights / 2) / total, _INDEPENDENT_DRIFT)
    drifts, covariances, score_variances, trend_offsets, resolution_errors = [], [], [], [], []
    noise_share = variances[2] / (variances[2] + total)
    risk_variances = sum(side.mean_variance * (side.shares**2).sum(1) for side in sides)
    is_visible = at_risk > _OUTLIER_DEVIATIONS * np.sqrt(risk_variances)
    is_visible |= weights.cumsum() < total / 2
    for index in range(1, len(moments)):
        mean = np.clip(moments[0, index] / total, -1, 1)
        spread = np.clip(moments[index, index] / total - mean**2, 0.01, 1)
        drift = implied_drifts[:, index - 1]
        if previous:
            drift = drift + (previous.drifts - previous.implied_drifts)[:, index - 1]
        drift = drift - drift @ weights / total
        prior = _DRIFT_GROWTH**2 * np.outer(drift, drift)
        prior = prior + (previous.drift_covariances[index - 1] if previous else 0)
        deviations = [side.covariate_sums[index - 1] - mean * side.means for side in sides]
        observed = sum(s.sign * s.shares @ item for s, item in zip(sides, deviations, strict=True))
        noise = _add_arrays(
            (s.covariate_variances[index - 1] + mean**2 * s.mean_variance)
            * (s.shares @ s.shares.T + np.eye(size) / 1e3 + np.outer(at_risk, at_risk) / total**2)
            for s in sides
        )
        change, covariance = _estimate_curve(
            observed - at_risk * drift,
            at_risk,
            noise,
            [
                _center_kernel(prior + d**2 * spread * kernel, weights)
                for d in _DRIFT_DEVIATIONS[first_prior:]
            ],
        )
        drifts.append(drift := np.clip(drift + change, -2, 2))
        covariances.append(covariance)
        # If the hazard and the drift both change within a period, a constant hazard biases the
        # score by their product. The drift changes by what the patients who leave take with them.
        losses = [s.sign * ((mean + drift) * s.means - s.covariate_sums[index - 1]) for s in sides]
        drift_changes = np.clip(turnovers / moves * sum(losses), -2, 2)
        trend_offsets.append(trends @ drift_changes / 2)
        resolution_errors.append(
            _TREND_ERROR * np.hypot(trend_offsets[-1], spikes @ drift_changes / 2)
        )
        exit_changes = np.clip(turnovers / moves * losses[0], -2, 2) / turnovers * (moves / exits)
        tie_offset = -tie_excess @ np.clip(exit_changes, -1, 1)
        trend_offsets[-1] += tie_offset
        score_variances.append(
            excess @ covariance @ excess
            + (trend_errors @ np.gradient(drift) / 2) ** 2
            + (_TREND_ERROR * tie_offset) ** 2
            + resolution_errors[-1] ** 2
            + (_OFFSET_ERROR * excess @ drift) ** 2 * noise_share
            + _DRIFT_VARIANCE_FACTOR * drift @ excess_covariance @ drift
            + np.sum(covariance * excess_covariance)
        )
    matrix = np.transpose(drifts)
    factors *= total / (factors @ weights)
    divisors = np.maximum(factors, np.sqrt(np.abs(np.diag(error_covariance))))
    return Profile(
        hazard_factors=factors,
        event_counts=event_counts,
        turnovers=turnovers,
        tie_shares=tie_shares,
        drifts=matrix,
        error_covariance=error_covariance / np.outer(divisors, divisors),
        drift_covariances=covariances,
        score_offsets=excess @ matrix + trend_offsets,
        score_variances=_VARIANCE_FACTOR * np.array(score_variances),
        information_offsets=matrix.T * weights @ matrix,
        resolution_errors=np.array(resolution_errors),
        implied_drifts=implied_drifts,
        visible_count=int(np.logical_and.accumulate(is_visible).sum()),
    )


def _predict_risk_sets(
    increments: Array, event_counts: Array, moments: Array, coefficients: Array
) -> tuple[Array, Array]:
    """Return the drifts that the coefficients imply, and the typical risk in each period.

    Patients at a high risk have their events first. As with a gamma frailty, the covariates' mean
    thus falls by their covariance with the linear predictor, ever more slowly.
    """
    means = np.clip(moments[0, 1:] / moments[0, 0], -1, 1)
    covariance = moments[1:, 1:] / moments[0, 0] - np.outer(means, means)
    eigenvalues, eigenvectors = np.linalg.eigh(covariance)
    slopes = eigenvectors * eigenvalues.clip(0, 1) @ eigenvectors.T @ coefficients[1:]
    predictor, variance = coefficients @ np.append(1, means), max(slopes @ coefficients[1:], 1e-6)
    hazards = (increments.cumsum() - increments / 2) * np.exp(min(predictor, 20))
    losses = np.log1p(variance * hazards) / variance
    losses -= np.average(losses, weights=event_counts)
    drifts = np.clip(-np.outer(losses, slopes), -1 - means, 1 - means)
    return drifts, np.exp(np.minimum(predictor + drifts @ coefficients[1:], 20))


def _denoise_last_means(
    baseline: Baseline, sums: Array, variances: Array, total: float
) -> tuple[Array, Array]:
    """Return the posterior means and variances of last_means, given earlier_means.

    Both are sums over the same patients, so only the mean fraction of their last period is unknown.
    Without this, noise would put expected events into periods that have almost no hazard.
    """
    (events, last_means, earlier_means), increments = sums[:3], baseline.increments
    # The whole cohort's risk is the prior deviation of the risk of those who leave in one period.
    prior_variance = (total / np.average(baseline.hazards, weights=events**2 + 1)) ** 2
    start_hazards = baseline.hazards - increments
    risk_variances = 1 / (1 / prior_variance + start_hazards**2 / variances[2])
    risks = earlier_means * start_hazards / variances[2] * risk_variances
    # At whole times, a censored patient is at risk for all of her last step.
    fractions = np.append(1, 0.5 + np.minimum(baseline.time_step / np.diff(baseline.edges), 1) / 4)
    priors = increments * fractions * risks
    prior_variances = increments**2 * (risks**2 / 12 + risk_variances / 3)
    gains = prior_variances / (prior_variances + variances[1])
    return priors + gains * (last_means - priors), gains * variances[1]


def _estimate_trends(
    baseline: Baseline, trends: Array, variance: float, event_counts: Array, factors: Array
) -> tuple[Array, Array, Array]:
    """Return the denoised trends, the trends that noise can hide, and the events in spikes."""
    log_rates = np.log((baseline.increments * factors)[1:] / np.diff(baseline.edges))
    priors = event_counts * np.gradient(np.append(log_rates[0], log_rates)).clip(-1, 1) / 4
    signals = np.maximum(priors**2, trends**2 - _OUTLIER_DEVIATIONS**2 * variance)
    gains, has_trend = signals / (signals + variance), ~baseline.is_single_time
    padded = np.pad(log_rates, 1, constant_values=-np.inf)
    is_spike = np.append(
        False, log_rates - np.maximum(padded[2:], padded[:-2]) > np.log(_SPIKE_RATIO)
    )
    trends, priors, event_counts = has_trend * np.array([trends, priors, event_counts])
    return gains * trends, np.sqrt(1 - gains) * priors, is_spike * event_counts


def _estimate_tie_shares(
    baseline: Baseline,
    trends: Array,
    variance: float,
    event_counts: Array,
    expected: Array,
    risks: Array,
) -> tuple[Array, Array]:
    """Return the tie shares at which a period of a single time has the score of Efron's method.

    The second array has the expected events that those shares add to the round's. `risks` are
    those of a typical patient, which apply where noise hides the risks of those with an event.
    """
    shares = baseline.tie_shares
    # Only patients with an event add to such a period's trend, so it gives their total risk.
    priors = np.minimum(event_counts * baseline.increments * risks, expected)
    errors = trends - event_counts * (2 * shares - 1) - priors * shares * (1 - shares)
    threshold = _OUTLIER_DEVIATIONS**2 * variance
    errors *= 1 - threshold / np.maximum(errors**2, threshold)
    event_risks = np.maximum(priors + errors / (shares * (1 - shares)), 0)
    risk_shares = np.clip(event_risks / (expected + (1 - shares) * event_risks), 1e-4, 0.999)
    efron_shares = 1 - 1 / risk_shares - 1 / np.log1p(-risk_shares)
    is_tied = baseline.is_single_time & (baseline.time_step > 0)
    return np.where(is_tied, efron_shares, 0.5), is_tied * (efron_shares - shares) * event_risks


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
    """Return an estimate of a curve and its posterior covariance, given factors * curve + noise.

    A product of two posterior means is too near 0, which would bias the coefficients toward 0. So
    the residuals of the posterior mean are smoothed again and added (Tukey's twicing).
    """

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
    mean = gain @ observed
    return mean + gain @ (observed - factors * mean), prior - gain @ cross.T
