"""The sizes and covariates of the two groups of a [comparison], before and after weighting."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from riverbend.inference.cells import Noised
from riverbend.inference.comparisons import CONTRAST, GROUP_NAMES
from riverbend.inference.estimates import Z_95, Estimates
from riverbend.inference.intervals import (
    MIN_DIVISOR_DEVIATIONS,
    Interval,
    bound_deviation,
    bound_normal,
    divide_signed_interval,
)
from riverbend.inference.periods import Array
from riverbend.inference.rounds import Round
from riverbend.model.design import ArmSum, Design

_NOISE_NOTE = "The 95% intervals describe these patients, so they cover only the privacy noise."


class _ArmTotals:
    """The weighted sums by arm of the last round, or the plain sums of the earlier ones."""

    def __init__(self, design: Design, rounds: Sequence[Round], is_weighted: bool) -> None:
        rounds = rounds[-1:] if is_weighted else rounds[:-1]
        rounds = [item for item in rounds if item.data_version == rounds[-1].data_version]
        precisions = 1 / np.array([item.arm_variances for item in rounds])
        self._items, variances = design.arm_sums, 1 / precisions.sum(0)
        sums = (precisions[:, :, None] * [item.arm_sums for item in rounds]).sum(0)
        self._sums = sums * variances[:, None]
        self._covariances = variances[:, None, None] * np.eye(2)
        for feature_index in range(design.feature_count * is_weighted):
            # A score is a second measurement of the difference between the arms' weighted sums.
            index = self._items.index(ArmSum("weight", (), (feature_index,) * bool(feature_index)))
            variance = variances[index]
            gains = CONTRAST * variance / (2 * variance + rounds[0].variances[feature_index])
            error = rounds[0].sums[feature_index] - CONTRAST @ self._sums[index]
            self._sums[index] += gains * error
            self._covariances[index] -= variance * np.outer(gains, CONTRAST)
        self.weights, self.weight_covariance = self._get_sums()
        thresholds = MIN_DIVISOR_DEVIATIONS * np.sqrt(np.diag(self.weight_covariance))
        self.is_hidden = bool((self.weights <= thresholds).any())

    def _get_sums(self, *feature_indexes: int) -> tuple[Array, Array]:
        index = self._items.index(ArmSum("weight", (), feature_indexes))
        return self._sums[index], self._covariances[index]

    def estimate_means(self, *feature_indexes: int) -> tuple[Array, Array]:
        """Return the arms' means of a product of features, and the covariance of their noise."""
        sums, covariance = self._get_sums(*feature_indexes)
        means = sums / self.weights
        covariance = covariance + np.outer(means, means) * self.weight_covariance
        return means, covariance / np.outer(self.weights, self.weights)


def tabulate_group_sizes(design: Design, rounds: Sequence[Round]) -> Estimates:
    """Return the number of patients in each group. rounds is empty, or has all rounds."""
    rows: list[dict[str, Any]] = []
    if rounds:
        totals = _ArmTotals(design, rounds, is_weighted=False)
        for arm in (1, 0):
            variance = totals.weight_covariance[arm, arm]
            interval = bound_normal(totals.weights[arm], variance, 0, math.inf)
            counts = {name: round(value) for name, value in interval._asdict().items()}
            rows.append({"group": GROUP_NAMES[arm]} | counts)
    return Estimates("Patients", _NOISE_NOTE, ["group"], rows, error_sources="privacy noise")


def tabulate_balance(design: Design, rounds: Sequence[Round], notices: Sequence[str]) -> Estimates:
    """Return the covariates' standardized differences, and their means. rounds is as above."""
    rows: list[dict[str, Any]] = []
    if rounds:
        plain, weighted = (_ArmTotals(design, rounds, flag) for flag in (False, True))
        for index, covariate in enumerate(design.covariates, 1):
            limits = (0, 1) if covariate.level is not None else design.get_range(covariate.column)
            deviation, covariance = _bound_pooled_deviation(plain, index, covariate.is_binary)
            for name, totals, shared in (("none", plain, covariance), ("overlap", weighted, 0.0)):
                rows.append(
                    {"covariate": covariate.name, "weighting": name}
                    | _standardize_difference(totals, index, deviation, shared).to_row()
                    | _tabulate_means(totals, index, *limits)
                )
    method = (
        "An estimate is the difference of the groups' means over their unweighted pooled standard "
        "deviation. The weights are those of the last round, and the outcomes are corrected for "
        f"the imbalance that they leave. {_NOISE_NOTE}"
    )
    keys = ["covariate", "weighting"]
    return Estimates("Balance", method, keys, rows, notices, error_sources="privacy noise")


def _bound_pooled_deviation(
    totals: _ArmTotals, index: int, is_binary: bool
) -> tuple[Interval, float]:
    """Return the root of the arms' average variance of a feature.

    The number is the covariance of that variance with the difference of the arms' means.
    """
    if totals.is_hidden:
        return Interval(math.nan, 0, 1), 0
    means, covariance = totals.estimate_means(index)
    variances, square_variances = np.diag(covariance), 0.0
    squares: Array = np.ones(2)
    shared: Array = np.zeros(2)
    if not is_binary:
        squares, square_covariance = totals.estimate_means(index, index)
        square_variances = np.trace(square_covariance)
        shared = means * squares * np.diag(totals.weight_covariance) / totals.weights**2
    noise = square_variances + (4 * means * (means * variances - shared) + 2 * variances**2).sum()
    variance = Noised((squares - means**2 + variances).mean(), noise / 4)
    return bound_deviation(variance, 0, Z_95), CONTRAST @ (shared / 2 - means * variances)


def _standardize_difference(
    totals: _ArmTotals, index: int, deviation: Interval, shared_covariance: float
) -> Interval:
    if totals.is_hidden or not deviation.low > 0:
        return Interval(math.nan, -math.inf, math.inf)
    means, covariance = totals.estimate_means(index)
    difference, variance = CONTRAST @ means, CONTRAST @ covariance @ CONTRAST
    # divide_signed_interval assumes independent noise, so the difference takes the cross term.
    variance = max(variance - difference / deviation.estimate**2 * shared_covariance, variance / 2)
    return divide_signed_interval(bound_normal(difference, variance, -2, 2), deviation)


def _tabulate_means(
    totals: _ArmTotals, index: int, low: float, high: float
) -> dict[str, float | None]:
    intervals = [Interval(math.nan, low, high)] * 2
    if not totals.is_hidden:
        means, covariance = totals.estimate_means(index)
        unit, center = (high - low) / 2, (high + low) / 2
        pairs = zip(center + unit * means, unit**2 * np.diag(covariance), strict=True)
        intervals = [bound_normal(value, variance, low, high) for value, variance in pairs]
    return {
        GROUP_NAMES[arm] + suffix: value
        for arm in (1, 0)
        for suffix, value in zip(
            ("", "_low", "_high"), intervals[arm].to_row().values(), strict=True
        )
    }
