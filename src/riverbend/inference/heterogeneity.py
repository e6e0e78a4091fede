"""How much an estimate differs between hospitals, beyond sampling error and privacy noise."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from riverbend.inference.cells import ALL_HOSPITALS, HOSPITAL
from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates
from riverbend.inference.intervals import Interval
from riverbend.inference.periods import Array
from riverbend.system.errors import InvalidRequestError
from riverbend.views.blocks import Block
from riverbend.views.formatting import format_value

RANDOM_EFFECTS = "random effects"
_ENDS = ("low", "high")
_Row = Mapping[str, Any]


@dataclass(frozen=True, repr=False, kw_only=True)
class Heterogeneity(Estimates):
    """Each hospital's estimate, and their mean under random effects. plot() is a forest plot."""

    # For each value of the other keys: tau and i_squared with their intervals, and Cochran's test.
    statistics: Estimates

    def list_blocks(self) -> list[Block]:
        """Return the report that a terminal or a notebook shows."""
        table, *others = super().list_blocks()
        return [table, *self.statistics.list_blocks()[:2], *others]


def estimate_heterogeneity(table: Estimates) -> Heterogeneity:
    """Pool the hospitals' rows of `table`, from by_hospital=True or a comparison's *_by_hospital.

    Each value of its other keys is pooled separately. Ratios are pooled on the log scale.
    """
    if not isinstance(table, Estimates) or HOSPITAL not in table.keys or table.style == "curve":
        raise InvalidRequestError(
            "table must have an estimate for each hospital, as estimate_risk_ratio(..., "
            "by_hospital=True) and a comparison's ratios_by_hospital do, and must not be a curve"
        )
    keys = [key for key in table.keys if key != HOSPITAL]
    groups: dict[tuple[Any, ...], list[_Row]] = {}
    for row in table.rows:
        groups.setdefault(tuple(row[key] for key in keys), []).append(row)
    rows: list[dict[str, Any]] = []
    statistics: list[dict[str, Any]] = []
    notices = list(table.notices)
    for values, group in groups.items():
        labels = dict(zip(keys, values, strict=True))
        pool = _Pool(group, table.style == "ratio")
        if pool.omitted_names:
            subject = "".join(f", for {key} = {format_value(v)}" for key, v in labels.items())
            names = ", ".join(pool.omitted_names)
            notices.append(f"Not pooled, for lack of a finite interval{subject}: {names}.")
        rows += ({HOSPITAL: None} | labels | row for row in pool.tabulate_hospitals())
        statistics += (labels | row for row in pool.tabulate_statistics())
    if not statistics:
        raise InvalidRequestError(
            "fewer than two hospitals have an estimate with a finite interval"
        )
    if "p_value" not in table.columns:
        rows = [{name: v for name, v in row.items() if name != "p_value"} for row in rows]
    scale = "log " * (table.style == "ratio")
    method = (
        f"{table.method.removesuffix(INTERVAL_NOTE)}The hospitals' {scale}estimates were pooled "
        "with random effects, by the Paule-Mandel variance and the modified Knapp-Hartung "
        f"interval, widened for skewed intervals and for omitted hospitals. {INTERVAL_NOTE}"
    )
    explanation = (
        f"tau is the standard deviation of the hospitals' true {scale}values, and i_squared the "
        "share of the estimates' variance that it causes. Both have Q-profile intervals. q and "
        "p_value are Cochran's test of equal values."
    )
    summary = Estimates("Heterogeneity", explanation, [*keys, "statistic"], statistics, notices)
    return Heterogeneity(
        table.title, method, [HOSPITAL, *keys], rows, notices, table.style, statistics=summary
    )


class _Pool:
    """The rows of one quantity. A hospital's variance follows from its interval within limits."""

    def __init__(self, rows: Sequence[_Row], is_ratio: bool) -> None:
        self._rows, self._is_ratio = rows, is_ratio
        intervals = {row[HOSPITAL]: self._read_interval(row, "_within_limits") for row in rows}
        intervals.pop(ALL_HOSPITALS, None)
        usable = {
            name: item
            for name, item in intervals.items()
            if math.isfinite(sum(item)) and item.low < item.high
        }
        self._names = list(usable)
        self.omitted_names = [name for name in intervals if name not in usable]
        self._values, lows, highs = np.reshape(list(usable.values()), (-1, 3)).T
        below, above = self._values - lows, highs - self._values
        # An end at 0 may have been clipped, and then understates the error.
        margins = np.where(lows == 0, np.maximum(below, above), (below + above) / 2)
        self._variances, self._skews = (margins / Z_95) ** 2, (above - below) / 2
        self._omitted_share = len(self.omitted_names) / max(len(intervals), 1)
        self._freedom = len(usable) - 1

    def _read_interval(self, row: _Row, suffix: str = "") -> Interval:
        ends = (row.get(end + suffix, row[end]) for end in _ENDS)
        values = np.array([row["estimate"], *ends], float)
        with np.errstate(divide="ignore"):
            return Interval(*map(float, np.log(values) if self._is_ratio else values))

    def _compute_q(self, variance: float) -> float:
        weights = 1 / (self._variances + variance)
        return float(weights @ (self._values - np.average(self._values, weights=weights)) ** 2)

    def _solve_variance(self, q: float) -> float:
        """Return the variance between hospitals at which Cochran's statistic is q, or 0."""
        from scipy.optimize import brentq

        if self._compute_q(0) <= q:
            return 0.0
        limit = 2 * len(self._values) * float(self._values.var()) / q
        return float(brentq(lambda v: self._compute_q(v) - q, 0, limit, xtol=limit * 1e-15))

    def tabulate_hospitals(self) -> list[dict[str, Any]]:
        """Return the rows with each hospital's share of the weight, and that of random effects."""
        from scipy.stats import t

        names = (HOSPITAL, "estimate", *_ENDS, "p_value")
        rows = [{name: row.get(name) for name in names} | {"weight": None} for row in self._rows]
        if self._freedom < 1:
            return rows
        weights: Array = 1 / (self._variances + self._solve_variance(self._freedom))
        shares = dict(zip(self._names, (weights / weights.sum()).tolist(), strict=True))
        mean, error = np.average(self._values, weights=weights), weights.sum() ** -0.5
        margin, (fall, rise) = t.ppf(0.975, self._freedom) * error, self._find_limit_allowance()
        # Two biases do not shrink with more hospitals. A skewed interval shows that the variance,
        # and so the weight, depends on the estimate. And omitted hospitals have extreme estimates.
        skew = np.average(self._skews, weights=weights)
        selection = 2 * self._omitted_share * np.average(self._variances**0.5, weights=weights)
        fall, rise = fall + max(-skew, 0) + selection, rise + max(skew, 0) + selection
        ends = np.array([mean, mean - margin - fall, mean + margin + rise])
        distance = max(mean - fall, -mean - rise, 0)
        pooled = Interval(*(np.exp(ends.clip(max=709)) if self._is_ratio else ends)).to_row()
        pooled["p_value"] = float(2 * t.sf(distance / error, self._freedom))
        rows = [row | {"weight": shares.get(row[HOSPITAL])} for row in rows]
        return [*rows, {HOSPITAL: RANDOM_EFFECTS} | pooled | {"weight": 1.0}]

    def _find_limit_allowance(self) -> tuple[float, float]:
        """Return how far cut-offs widen the row of all hospitals. Pooling does not reduce that."""
        for row in (row for row in self._rows if row[HOSPITAL] == ALL_HOSPITALS):
            wide, narrow = self._read_interval(row), self._read_interval(row, "_within_limits")
            fall = narrow.low - wide.low if wide.low < narrow.low else 0.0
            return fall, wide.high - narrow.high if wide.high > narrow.high else 0.0
        return 0.0, 0.0

    def tabulate_statistics(self) -> list[dict[str, Any]]:
        """Return the rows of tau and i_squared, or none for fewer than two hospitals."""
        from scipy.stats import chi2

        if (freedom := self._freedom) < 1:
            return []
        q, weights = self._compute_q(0), 1 / self._variances
        low, high = map(self._solve_variance, chi2.ppf([0.975, 0.025], freedom))
        # Higgins and Thompson's typical variance within a hospital.
        typical = freedom * weights.sum() / (weights.sum() ** 2 - weights @ weights)
        share = 1 - freedom / max(q, freedom)
        share_low, share_high = (end / (end + typical) for end in (low, high))
        intervals = {
            "tau": Interval(*np.sqrt([self._solve_variance(freedom), low, high])),
            "i_squared": Interval(share, min(share_low, share), max(share_high, share)),
        }
        test = {"p_value": float(chi2.sf(q, freedom)), "q": q, "hospitals": freedom + 1}
        return [{"statistic": name} | item.to_row() | test for name, item in intervals.items()]
