"""The score and the information that one round of a fit released, and their noise."""

import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from riverbend.inference.baseline import Profile, profile_baseline, remap_profile
from riverbend.inference.periods import Array, Baseline, decode_baseline
from riverbend.model.design import (
    INFORMATION_SCALE,
    LAST_PERIOD,
    MEAN_LIMIT,
    PERIOD_SCALE,
    RESIDUAL_SCALE,
    TERM_UNITS,
    Design,
    Sum,
    SumKind,
)
from riverbend.model.release import ReleaseSpec
from riverbend.privacy.sensitivity import compute_noise_variances

_SCALE_PARAMETERS = {
    "score": RESIDUAL_SCALE,
    "information": INFORMATION_SCALE,
    "omitted": MEAN_LIMIT,
    "mean": INFORMATION_SCALE,
    "earlier_mean": INFORMATION_SCALE,
    "last_mean": PERIOD_SCALE,
    "slope": INFORMATION_SCALE,
}
# That of rounding the terms of about a million patients to units. It remains without noise.
_ROUNDING_VARIANCE = 1e5


@dataclass(frozen=True)
class Round:
    """The sums of a design over all contributors, at the parameters that a round sent.

    Rounds with equal `mean_limit` and `data_version` solve the same equations, so can be pooled.
    """

    coefficients: Array
    mean_limit: float
    data_version: object
    sums: Array
    variances: Array
    # A Cox model's baseline. Its scores in `sums` no longer depend on it.
    baseline: Baseline | None
    profile: Profile | None
    # The coefficients whose residuals the sums "squares" have. Only a linear model's differ from
    # `coefficients`, which are 0 there.
    residual_coefficients: Array
    # A comparison's Design.arm_sums, each with a column for both arms, and the noise of each sum.
    arm_sums: Array
    arm_variances: Array


def list_noise_variances(release: ReleaseSpec, epsilon: int, hospital_count: int) -> list[float]:
    """Return the variance of the noise in each component's total over hospital_count partials."""
    variances = itertools.chain(*compute_noise_variances(release, epsilon))
    return [variance * hospital_count for variance in variances]


def build_round(
    design: Design,
    parameters: Mapping[str, object],
    totals: Sequence[float],
    noise_variances: Sequence[float],
    earlier_rounds: Sequence[Round],
    data_version: object = None,
) -> Round:
    """Return a round from the total of its partials, and the noise variance of each component."""
    values = {name: float(str(parameters[name])) for name in design.list_numeric_parameters()}
    scales = {kind: values.get(name, 1) for kind, name in _SCALE_PARAMETERS.items()}
    scales["squares"] = scales["score"] ** 2
    if is_linear := design.model.family == "linear":
        scales["score"] = 1
    scales["trend"] = max(scales["last_mean"], 1)
    by_period = [*design.period_sums, *design.entry_sums]
    kinds = [kind for kind, *_ in (*design.sums, *by_period, *design.arm_sums)]
    units, count = np.array([scales.get(kind, 1) / TERM_UNITS for kind in kinds]), len(design.sums)
    variances = (np.array(noise_variances[: len(kinds)], float) + _ROUNDING_VARIANCE) * units**2
    sums = np.array(totals[:count], float) * units[:count]
    coefficients = [values[name] for name in design.list_coefficient_parameters()]
    sent_coefficients = np.array(coefficients or [0.0] * design.feature_count)
    position = np.zeros(design.feature_count) if is_linear else sent_coefficients
    baseline = profile = None
    if design.period_sums:
        baseline = decode_baseline(design, values)
        shape = len(by_period), LAST_PERIOD + 1
        cells = np.array(totals[count : count + shape[0] * shape[1]], float).reshape(shape)
        period_sums = cells[:, : baseline.edges.size] * units[count:, None]
        moments = np.tensordot(sums, build_information_basis(design), 1)
        event_count = sums[0] + moments[0, 0]
        moments[0, 0] = max(moments[0, 0], np.sqrt(variances[design.feature_count]))
        previous = None
        if earlier_rounds and (last := earlier_rounds[-1]).profile and last.baseline:
            previous = remap_profile(last.profile, last.baseline, baseline)
        profile = profile_baseline(
            baseline, period_sums, variances[count:], moments, event_count, previous, position
        )
        sums[1 : design.feature_count] -= profile.score_offsets
        variances[1 : design.feature_count] += profile.score_variances
    mean_limit = values.get(MEAN_LIMIT, np.inf)
    arguments = sums, variances[:count], baseline, profile, sent_coefficients
    arm_span = slice(count, count + len(design.arm_sums))
    cells = np.array(totals[count : count + 2 * len(design.arm_sums)], float).reshape(-1, 2)
    arms = cells * units[arm_span, None], variances[arm_span]
    return Round(position, mean_limit, data_version, *arguments, *arms)


def build_information_basis(design: Design, matrix_kind: SumKind = "information") -> Array:
    """Return, for each sum, what one unit of it adds to the matrix of the sums of matrix_kind."""
    size = design.feature_count
    basis = np.zeros((len(design.sums), size, size))
    for index, (kind, first, second) in enumerate(design.sums):
        basis[index, first, second] = kind == matrix_kind
    for first, second in itertools.combinations_with_replacement(range(size), 2):
        if not basis[:, first, second].any():
            # The square of a binary feature is 1. Two levels a and b have ab = -1 - a - b.
            other = -basis[:, 0, 0] - basis[:, 0, first] - basis[:, 0, second]
            basis[:, first, second] = basis[:, 0, 0] if first == second else other
        basis[:, second, first] = basis[:, first, second]
    return basis


class PooledRounds:
    """The score and the information at the last round's coefficients, from all rounds.

    An earlier round is weighted by the inverse of its noise variance plus the square of the error
    that its distance from those coefficients can cause. Without noise, only the last round counts.
    """

    def __init__(self, design: Design, rounds: Sequence[Round]) -> None:
        self.design, self.last = design, rounds[-1]
        self._basis = build_information_basis(design)
        key = self.last.mean_limit, self.last.data_version
        rounds = [item for item in rounds if (item.mean_limit, item.data_version) == key]
        self.sums, self.variances = self.last.sums, self.last.variances
        steps = [self.last.coefficients - item.coefficients for item in rounds]
        information = self.estimate_information(1)
        total = information[0, 0]
        # The mean square by which each round's linear predictor differs from the last one's.
        distances = np.array([step @ information @ step / total for step in steps])
        if baseline := self.last.baseline:
            curves = (item.baseline for item in rounds if item.baseline)
            hazards = np.array([np.interp(baseline.edges, c.edges, c.hazards) for c in curves])
            changes = hazards - baseline.hazards
            distances += (changes**2).sum(1) / (baseline.hazards**2).sum() / 10
        # A round that predicts far too many events has squares far above the last one's.
        is_square = np.array([item.kind == "squares" for item in design.sums])
        errors = []
        for item, distance in zip(rounds, distances, strict=True):
            sizes = np.where(is_square, item.sums[is_square].max(initial=total), total)
            errors.append((sizes / 2) ** 2 * distance)
            if design.model.family == "linear" and item is not self.last:
                errors[-1][is_square] = np.inf
        weights = 1 / np.array([item.variances + e for item, e in zip(rounds, errors, strict=True)])
        self.variances = 1 / weights.sum(0)
        self.sums = (weights * [item.sums for item in rounds]).sum(0) * self.variances
        self.score, self.score_covariance = self._pool_scores(rounds, steps, distances, total)

    def _pool_scores(
        self, rounds: Sequence[Round], steps: Sequence[Array], distances: Array, total: float
    ) -> tuple[Array, Array]:
        size = self.design.feature_count
        precision, weighted_score = np.zeros((size, size)), np.zeros(size)
        information = self._build_matrix(self.sums)
        for item, step, distance in zip(rounds, steps, distances, strict=True):
            variances = item.variances[:size] + (total * distance / 2) ** 2
            covariance: Array = np.diag(variances) + self.compute_step_covariance(step)
            if item.profile and item is not self.last:
                # Another baseline implies another intercept. A profile's error also recurs in the
                # later rounds, which start from its posterior.
                covariance += np.outer(information[0], information[0])
                covariance[1:, 1:] += np.diag(item.profile.score_variances) * len(rounds)
            weight = np.linalg.inv(covariance)
            precision += weight
            weighted_score += weight @ (item.sums[:size] - information @ step)
        covariance = np.linalg.inv(precision)
        return covariance @ weighted_score, covariance

    def _build_matrix(self, sums: Array) -> Array:
        matrix = np.tensordot(sums, self._basis, 1)
        if self.last.profile:
            matrix[1:, 1:] -= self.last.profile.information_offsets
        return matrix

    def get_sum(self, item: Sum) -> float:
        """Return the pooled value of one sum."""
        return float(self.sums[self.design.sums.index(item)])

    def get_deviation(self, item: Sum) -> float:
        """Return the standard deviation of the noise in get_sum."""
        return float(np.sqrt(self.variances[self.design.sums.index(item)]))

    def compute_step_covariance(self, step: Array) -> Array:
        """Return the covariance of the noise in the information matrix times `step`."""
        effects = self._basis @ step
        return (effects.T * self.variances) @ effects

    def estimate_information(self, min_deviations: float) -> Array:
        """Return the information, with no eigenvalue below that many deviations of its noise.

        The limit applies to the constant, and then to the covariates' Schur complement.
        """
        matrix = self._build_matrix(self.sums)
        variances = np.tensordot(self.variances, self._basis**2, 1)
        matrix[0, 0] = max(matrix[0, 0], min_deviations * np.sqrt(variances[0, 0]))
        explained = np.outer(matrix[0, 1:], matrix[0, 1:]) / matrix[0, 0]
        eigenvalues, eigenvectors = np.linalg.eigh(matrix[1:, 1:] - explained)
        minimum = max(min_deviations * np.sqrt(variances[1:, 1:].mean()), 1e-12 * matrix[0, 0])
        matrix[1:, 1:] = (
            explained + eigenvectors * np.maximum(eigenvalues, minimum) @ eigenvectors.T
        )
        return matrix
