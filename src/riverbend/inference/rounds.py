"""The score and the information that one round of a fit released, and their noise."""

import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from riverbend.model.design import (
    INFORMATION_SCALE,
    MEAN_LIMIT,
    RESIDUAL_SCALE,
    TERM_UNITS,
    Design,
    Sum,
)

Array = NDArray[np.floating[Any]]
# The prior deviation of a covariate's mean in a part of follow-up from its mean in all of it.
_COVARIATE_DRIFT = 0.1


@dataclass(frozen=True)
class Round:
    """The sums of a design over all contributors, at the parameters that a round sent.

    Rounds with equal `equations` estimate the same coefficients, so their sums can be pooled.
    """

    coefficients: Array
    knots: Array
    mean_limit: float
    sums: Array
    variances: Array
    equations: tuple[object, ...]


def build_round(
    design: Design,
    parameters: Mapping[str, object],
    totals: ArrayLike,
    noise_variances: ArrayLike,
    data_version: object = None,
) -> Round:
    """Return a round from its released integers, which are in the order of design.sums."""
    values = {name: float(str(parameters[name])) for name in design.list_numeric_parameters()}
    residual_scale = values.get(RESIDUAL_SCALE, 1)
    scales = {"score": residual_scale, "squares": residual_scale**2}
    scales["information"] = values.get(INFORMATION_SCALE, 1)
    units = np.array([scales.get(item.kind, 1) / TERM_UNITS for item in design.sums])
    knots = [values[name] for name in design.list_knot_parameters()]
    mean_limit = values.get(MEAN_LIMIT, np.inf)
    return Round(
        np.array([values[name] for name in design.list_coefficient_parameters()] or [0.0])
        * np.ones(design.feature_count),
        np.array(knots),
        mean_limit,
        np.asarray(totals, float) * units,
        # Without noise, each patient's rounding remains. This allows for a million patients.
        (np.asarray(noise_variances, float) + 1e5) * units**2,
        (*knots, mean_limit, data_version),
    )


def build_information_basis(design: Design) -> Array:
    """Return, for each sum, the matrix that one unit of it adds to the information matrix."""
    size, knots = design.feature_count, design.knot_indexes
    basis = np.zeros((len(design.sums), size, size))
    for index, (kind, first, second) in enumerate(design.sums):
        basis[index, first, second] = kind == "information"
    for first, second in itertools.combinations_with_replacement(range(size), 2):
        if first in knots:
            basis[:, first, second] = basis[:, 0, first]
        elif not basis[:, first, second].any():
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
        self._total_index = design.sums.index(Sum("information"))
        rounds = [item for item in rounds if item.equations == self.last.equations]
        self.sums, self.variances = self.last.sums, self.last.variances
        steps = [self.last.coefficients - item.coefficients for item in rounds]
        information = self.estimate_information(1)
        total = information[0, 0]
        # The mean square by which each round's linear predictor differs from the last one's.
        distances = np.array([step @ information @ step / total for step in steps])
        errors = [(total / 2) ** 2 * distance for distance in distances]
        weights = 1 / np.array([item.variances + e for item, e in zip(rounds, errors, strict=True)])
        self.variances = 1 / weights.sum(0)
        self.sums = (weights * [item.sums for item in rounds]).sum(0) * self.variances
        self._shrink_knot_sums()
        self.score, self.score_covariance = self._pool_scores(rounds, steps, distances, total)

    def _shrink_knot_sums(self) -> None:
        """Where noise hides how the covariates' means change over time, assume that they do not."""
        sums, design = self.sums, self.design
        total = max(sums[self._total_index], np.sqrt(self.variances[self._total_index]))
        for first, knot in itertools.product(
            range(1, design.knot_indexes.start), design.knot_indexes
        ):
            index = design.sums.index(Sum("information", first, knot))
            share = np.clip(self.get_sum(Sum("information", 0, knot)) / total, 0.02, 0.98)
            expected = share * self.get_sum(Sum("information", 0, first))
            prior_variance = (2 * _COVARIATE_DRIFT * total * share * (1 - share)) ** 2
            gain = prior_variance / (prior_variance + self.variances[index])
            sums[index] = expected + gain * (sums[index] - expected)
            self.variances[index] *= gain

    def _pool_scores(
        self, rounds: Sequence[Round], steps: Sequence[Array], distances: Array, total: float
    ) -> tuple[Array, Array]:
        size = self.design.feature_count
        precision, weighted_score = np.zeros((size, size)), np.zeros(size)
        information = self._build_matrix(self.sums)
        for item, step, distance in zip(rounds, steps, distances, strict=True):
            variances = item.variances[:size] + (total * distance / 2) ** 2
            weight = np.linalg.inv(np.diag(variances) + self.compute_step_covariance(step))
            precision += weight
            weighted_score += weight @ (item.sums[:size] - information @ step)
        covariance = np.linalg.inv(precision)
        return covariance @ weighted_score, covariance

    def _build_matrix(self, sums: Array) -> Array:
        return np.tensordot(sums, self._basis, 1)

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

        The baseline's block and the covariates' Schur complement are limited separately, so that
        a period with few events does not change the covariates' information.
        """
        matrix, knots = self._build_matrix(self.sums), self.design.knot_indexes
        baseline, covariates = [0, *knots], list(range(1, knots.start))
        first, cross = np.ix_(baseline, baseline), matrix[np.ix_(baseline, covariates)]
        floors = [
            min_deviations * self.get_deviation(Sum("information", 0, index))
            for index in (baseline[-1], 1)
        ]
        matrix[first] = _raise_eigenvalues(matrix[first], floors[0])
        second = np.ix_(covariates, covariates)
        explained = cross.T @ np.linalg.solve(matrix[first], cross)
        matrix[second] = explained + _raise_eigenvalues(matrix[second] - explained, floors[1])
        return matrix


def _raise_eigenvalues(matrix: Array, minimum: float) -> Array:
    eigenvalues, eigenvectors = np.linalg.eigh(matrix)
    raised: Array = eigenvectors * np.maximum(eigenvalues, minimum) @ eigenvectors.T
    return raised
