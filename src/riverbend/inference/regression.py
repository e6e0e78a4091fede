"""A model's estimate from the rounds of its fit, and the cohort size that a fit needs."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, get_args

import numpy as np

from riverbend.inference.estimates import Z_95
from riverbend.inference.levels import list_levels
from riverbend.inference.newton import compute_max_variance, compute_shrunk_step, correct_step
from riverbend.inference.periods import Array
from riverbend.inference.rounds import PooledRounds, Round, list_noise_variances
from riverbend.inference.variances import (
    MAX_INFORMATION_ERROR,
    compute_fieller_factors,
    estimate_dispersion,
    estimate_sampling_covariance,
    share_factors,
)
from riverbend.model.design import (
    TERM_UNITS,
    CohortSize,
    CountKind,
    Design,
    Sum,
    build_design,
    split_epsilon,
)
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import Statistic

INTERCEPT = "intercept"
# A fit has converged only if the curvature that its last step met moved each coefficient by at most
# this many standard errors.
_MAX_STEP_ERROR = 0.5
# A perfect predictor has a huge standard error, but each step moves its coefficient by 0.5.
_MAX_STEP = 0.3
# An approximation's possible bias widens the interval. Beyond this share of the resulting standard
# error, there is no estimate.
_MAX_BIAS_SHARE = 0.5
# The bias of limited follow-up is pessimistic, and 0 if the model holds, so it may be larger.
_MAX_LIMITED_SHARE = 0.9
# The effect of a limit counts only beyond this many deviations of its noise.
_LIMIT_DEVIATIONS = 3
# The share of the mean limit that a Poisson model can omit of a limited patient's residual, on
# average. It omits nothing unless her mean exceeds that limit by more than her count.
_OMITTED_SHARE = 0.1
# The total information must exceed this many deviations of its noise, whose tails can be heavy.
_MIN_TOTAL_DEVIATIONS = 8
# The variance of a feature for which a cohort is sized: that of a level that 5% have, or of values
# that deviate by about a fifth of their bounds.
_ASSUMED_VARIANCE = 0.19
# A fit stops if its first round estimates less than this share of the stated minimum, and also this
# many deviations less than that minimum. Cohorts of a third of it often give a useful estimate.
_STOP_SHARE, _STOP_DEVIATIONS = 0.2, 2.5


class NoisedCount(NamedTuple):
    """A number of patients, with the standard deviation of its noise."""

    value: float
    deviation: float


class NewtonStep(NamedTuple):
    """The step of the features' coefficients from those that the last round sent."""

    values: Array
    noise_covariance: Array
    # The mean square by which it changes the linear predictor.
    distance: float


@dataclass(frozen=True)
class ModelEstimate:
    """Coefficients in the units of the columns, or the `failure` because of which there are none.

    `covariance` is that of sampling error and noise together. `counts` has the patients in the
    model, those who are "incomplete" and left out, those with a "clamped" value, and those
    whom the mean limit has "limited".
    """

    counts: dict[str, NoisedCount]
    failure: str | None = None
    terms: list[str] = field(default_factory=list)
    coefficients: Array = field(default_factory=lambda: np.zeros(0))
    covariance: Array = field(default_factory=lambda: np.zeros((0, 0)))
    noise_covariance: Array = field(default_factory=lambda: np.zeros((0, 0)))
    dispersion: float = 1.0
    # A term's index and the sign of its infinite confidence limit, if noise hides a level's events.
    unbounded_ends: frozenset[tuple[int, int]] = frozenset()
    # Set for the stored rounds of a design that is_outdated.
    has_one_dispersion: bool = False
    # Also set if the only failure is that this step is too long.
    last_step: NewtonStep | None = None

    def compute_limits(self) -> Array:
        """Return the lower and the upper 95% confidence limits of the terms, as two rows."""
        margins = Z_95 * np.sqrt(np.diag(self.covariance))
        limits = np.array([self.coefficients - margins, self.coefficients + margins])
        for index, sign in self.unbounded_ends:
            limits[int(sign > 0), index] = sign * math.inf
        return limits


def estimate_model(design: Design, rounds: Sequence[Round]) -> ModelEstimate:
    """Return the estimate after one more Newton step from the last of `rounds`."""
    return estimate_pooled_model(PooledRounds(design, rounds))


def estimate_pooled_model(pooled: PooledRounds) -> ModelEstimate:
    """Return the estimate after the Newton step for the score and the information of `pooled`."""
    design = pooled.design
    counts: dict[str, NoisedCount] = {
        item.kind: NoisedCount(pooled.get_sum(item), pooled.get_deviation(item))
        for item in design.sums
        if item.kind in get_args(CountKind)
    }
    information = pooled.estimate_information(1)
    if information[0, 0] < _MIN_TOTAL_DEVIATIONS * pooled.get_deviation(Sum("information")):
        return ModelEstimate(counts, "noise hides the cohort: it has too few patients or events")
    inverse = np.linalg.inv(information)
    step = inverse @ pooled.score
    terms, transform, offsets = _build_unit_transform(design)
    # The relative error that noise gives each coefficient's variance.
    uncertainties = np.array([c @ pooled.compute_step_covariance(c) @ c for c in inverse]) ** 0.5
    uncertainties /= np.diag(inverse)
    pairs = zip(design.covariates, uncertainties[1:], strict=True)
    if weak_terms := [item.name for item, error in pairs if not error <= MAX_INFORMATION_ERROR]:
        return ModelEstimate(
            counts,
            f"noise hides the information on {', '.join(weak_terms)}: the cohort has too few "
            "patients or events for this epsilon, or those terms are rare, constant or collinear, "
            "or their bounds are much wider than their values",
        )
    dispersion = estimate_dispersion(pooled, information, step)
    sampling = estimate_sampling_covariance(pooled, information, dispersion, transform)
    score_noise = inverse @ pooled.score_covariance @ inverse
    noise = score_noise + inverse @ pooled.compute_step_covariance(step) @ inverse
    factors = compute_fieller_factors(
        step, np.diag(sampling + noise), uncertainties, np.diag(score_noise)
    )
    factors = share_factors(factors, inverse)
    noise = (sampling + noise) * np.outer(factors, factors) - sampling
    covariance = transform @ (sampling + noise) @ transform.T
    biases = _list_biases(pooled, transform @ inverse)
    covariance += np.diag(sum((bias**2 for bias, *_ in biases), np.zeros(len(terms))))
    for bias, max_share, failure in biases:
        if not (np.abs(bias) <= max_share * np.sqrt(np.diag(covariance))).all():
            return ModelEstimate(counts, failure)
    last_step = NewtonStep(step, noise, step @ information @ step / information[0, 0])
    shrunk = compute_shrunk_step(pooled, information)
    correction = correct_step(pooled, information, shrunk) - shrunk
    if design.model.family != "linear":
        # The second term is the curvature of numeric terms, which correct_step leaves.
        errors = np.abs(transform @ correction)
        curvature = shrunk @ information @ shrunk / math.sqrt(information[0, 0]) / 4
        errors = np.maximum(errors, curvature * np.sqrt(np.diag(transform @ inverse @ transform.T)))
        is_moving = ~(errors <= _MAX_STEP_ERROR * np.sqrt(np.diag(covariance)))
        is_moving |= (np.abs(step) > _MAX_STEP + 4 * np.sqrt(np.diag(noise)))[-len(terms) :]
        if moving_terms := [term for term, flag in zip(terms, is_moving, strict=True) if flag]:
            return ModelEstimate(
                counts,
                f"the last round still moved {', '.join(moving_terms)}: the model needs more "
                "rounds or a larger epsilon, or a term predicts the outcome perfectly",
                last_step=last_step,
            )
    coefficients = transform @ (pooled.last.coefficients + step + correction) + offsets
    noise = transform @ noise @ transform.T
    ends: set[tuple[int, int]] = set()
    for level in list_levels(pooled, information, dispersion):
        effects = transform @ level.direction
        added = level.added_variance * np.outer(effects, effects)
        covariance, noise = covariance + added, noise + added
        for index in np.flatnonzero(effects).tolist():
            ends.update(
                (index, sign * int(np.sign(effects[index]))) for sign in level.unbounded_signs
            )
    arguments = terms, coefficients, covariance, noise, dispersion, frozenset(ends)
    return ModelEstimate(counts, None, *arguments, design.is_outdated, last_step)


def _list_biases(pooled: PooledRounds, influence: Array) -> list[tuple[Array, float, str]]:
    """Return each approximation's error by term, its largest allowed share, and the failure.

    `influence` is the derivative of the terms' coefficients by the score.
    """
    formula, biases = pooled.design.formula, []

    def get_excess(item: Sum, deviation_count: float = _LIMIT_DEVIATIONS) -> float:
        threshold = deviation_count * pooled.get_deviation(item)
        return math.sqrt(max(pooled.get_sum(item), threshold) ** 2 - threshold**2)

    if Sum("omitted") in pooled.design.sums:
        failure = (
            f"too many values or predictions of {formula.outcome} are outside its bounds: widen "
            f"bounds.{formula.outcome}, or clamp it in sql if the model is of the clamped value"
        )
        # Two deviations cover the omitted residuals even at the worst corner of the bounds.
        bias = np.abs(influence).sum(1) * get_excess(Sum("omitted")) / 2
        biases.append((bias, _MAX_BIAS_SHARE, failure))
    if pooled.design.model.family == "poisson":
        # Omitted residuals can move the estimate while noise hides their sum. The patients beyond
        # the mean limit are far more, so their count shows first. It only widens the interval.
        share = 0.5 if pooled.design.is_outdated else _OMITTED_SHARE
        residual = get_excess(Sum("limited"), 1) * pooled.last.mean_limit * share
        if pooled.last.mean_limit < compute_max_variance(pooled.design, pooled.last.coefficients):
            biases.append((np.linalg.norm(influence, axis=1) * residual / 2, math.inf, failure))
    if profile := pooled.last.profile:
        failure = (
            "the periods of the baseline hazard are still too coarse for the events: raise "
            f"`rounds` in [model], narrow bounds.{formula.time} to the follow-up, or, if many "
            f"times are equal, give {formula.time} in a unit that makes them consecutive integers"
        )
        biases.append((influence[:, 1:] @ profile.resolution_errors, _MAX_BIAS_SHARE, failure))
        failure = (
            "too many patients stay without an event far longer than the model predicts: raise "
            f"`rounds` in [model] or epsilon, or lower the upper bound of {formula.time}"
        )
        # A patient who outlasts a high limit can outlast it again. Two deviations cover that
        # residual for each limited patient, at a typical corner of the bounds.
        residual = get_excess(Sum("limited")) * max(pooled.last.mean_limit / 2, 1)
        bias = np.linalg.norm(influence, axis=1) * residual / 2
        biases.append((bias, _MAX_LIMITED_SHARE, failure))
    return biases


def _build_unit_transform(design: Design) -> tuple[list[str], Array, Array]:
    """Return the terms, and the matrix and offsets that give them in the columns' units."""
    formula, size = design.formula, len(design.covariates) + 1
    transform, offsets = np.eye(size, design.feature_count), np.zeros(size)
    for index, covariate in enumerate(design.covariates, 1):
        low, high = design.get_range(covariate.column) if covariate.level is None else (0, 1)
        transform[index, index] = 2 / (high - low)
        transform[0, index] = -(high + low) / (high - low)
    if design.model.family == "linear":
        low, high = design.get_range(formula.outcome)
        transform, offsets[0] = transform * (high - low) / 2, (high + low) / 2
    if formula.exposure:
        offsets[0] = -math.log(design.get_range(formula.exposure)[1])
    start = int(design.model.family == "cox")
    terms = [INTERCEPT, *(covariate.name for covariate in design.covariates)]
    return terms[start:], transform[start:], offsets[start:]


def find_early_failure(design: Design, first_round: Round, size: CohortSize) -> str | None:
    """Return why a fit that needs `size` should not pay for its later rounds, if it should not."""
    index = design.sums.index(Sum("information"))
    score, information = first_round.sums[[0, index]]
    # The first round predicts the same for everybody. A logistic model's information is n / 4.
    count, factors = {
        "linear": (information, (0, 1)),
        "logistic": (2 * information - abs(score), (1, 4)),
    }.get(design.model.family, (information + score, (1, 1)))
    high = max(count, 0) + _STOP_DEVIATIONS * math.sqrt(first_round.variances[[0, index]] @ factors)
    if design.model.runs_all_rounds or count >= _STOP_SHARE * size.minimum or high >= size.minimum:
        return None
    return (
        f"the first round shows at most {math.ceil(high):,} {size.unit}, and this epsilon needs "
        f"about {size.minimum:,}, so the other rounds were not run or charged; use a larger cohort "
        f"or epsilon, or set stop_early = false in [{design.model.section}]"
    )


def estimate_cohort_size(
    statistic: Statistic, release: ReleaseSpec, epsilon: int, hospital_count: int
) -> CohortSize:
    """Return the size that a whole fit at epsilon needs."""
    design, epsilons = build_design(statistic), split_epsilon(statistic, epsilon)
    noise_variances = [list_noise_variances(release, item, hospital_count) for item in epsilons]
    # The first two of several rounds are too far from the estimate to count.
    precisions = 1 / np.maximum(noise_variances[2:] or noise_variances, 1)
    variances = 1 / precisions.sum(0) / TERM_UNITS**2
    family = design.model.family
    scale = design.get_range(design.formula.outcome)[1] if family == "poisson" else 1
    indexes = [index for index, item in enumerate(design.sums) if item.kind == "information"]
    information_noise = math.sqrt(variances[indexes].max())
    information_noise *= 0.25 if family == "logistic" else scale
    minimum = 3 * information_noise / MAX_INFORMATION_ERROR / _ASSUMED_VARIANCE
    # A linear model's residuals are assumed to have that variance too.
    recommended = (
        variances[1]
        * scale**2
        / _ASSUMED_VARIANCE
        / (_ASSUMED_VARIANCE if family == "linear" else 1)
    )
    sizes = np.maximum.accumulate([10 * len(design.covariates), minimum, recommended])[1:]
    # A logistic model's information is n p (1 - p), whichever outcome is the event.
    unit = {"linear": "patients", "logistic": "patients with the rarer outcome"}.get(
        family, "events"
    )
    if design.arm_sums:
        unit = "patients in the smaller group"
    return CohortSize(unit, *(int(float(f"{size:.2g}")) for size in sizes))
