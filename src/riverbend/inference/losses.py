"""How far a request's limits can have moved a mean, or a quotient of two released totals."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal, NamedTuple

from riverbend.inference.cells import Cell, NoisedTable, get_analysis, sum_column
from riverbend.inference.intervals import Interval
from riverbend.model.analyses import EVENTS, PERSON_YEARS, Rate
from riverbend.model.schema import MAX_PATIENT_ROW_COUNT

QuotientKind = Literal["rate", "proportion", "odds"]
# No patient is observed for longer.
_MAX_PATIENT_YEARS = 125
# The most that one patient is assumed to add to each total of a [rate].
_MAX_PATIENT_TOTALS = {EVENTS: MAX_PATIENT_ROW_COUNT, PERSON_YEARS: _MAX_PATIENT_YEARS}


class QuotientLoss(NamedTuple):
    """The factors by which cut-offs can have lowered a quotient's numerator and denominator."""

    numerator_factor: float
    denominator_factor: float
    max_quotient: float

    def widen_function(self, function: Callable[[float], Interval]) -> Callable[[float], Interval]:
        """Return the function from z to the interval without limits."""

        def compute_interval(z: float) -> Interval:
            estimate, low, high = function(z)
            high = min(high * self.numerator_factor, self.max_quotient)
            return Interval(estimate, low / self.denominator_factor, high)

        return compute_interval


class ColumnLosses:
    """The most that cut-offs can have removed from the totals of a result, by their keys."""

    def __init__(self, result: NoisedTable, names: Sequence[str]) -> None:
        self._result = result
        counts = [item for item in result.cutoff_counts if set(names).intersection(item.columns)]
        self._keys = [item.name for item in result.release.columns if not item.is_noised]
        # How far the interval without limits passes the noise interval, above and below.
        self._losses: dict[tuple[tuple[Any, ...], str], float] = {}
        self._falls: dict[tuple[tuple[Any, ...], str], float] = {}
        if not counts:
            return
        rows = zip(result.rows, result.intervals, result.noise_intervals, strict=True)
        for row, intervals, noise_intervals in rows:
            for name in (name for name in names if intervals.get(name)):
                key = self._get_key(row), name
                loss = float(intervals[name][1] - noise_intervals[name][1])
                self._losses[key] = max(self._losses.get(key, 0), loss)
                fall = float(noise_intervals[name][0] - intervals[name][0])
                self._falls[key] = max(self._falls.get(key, 0), fall)

    def widen_mean(
        self, cell: Cell, name: str, function: Callable[[float], Interval]
    ) -> Callable[[float], Interval]:
        """Return the function from z to the interval of the mean `name` without limits."""
        key = self._get_key(cell.row), name
        fall, rise = self._falls.get(key, 0), self._losses.get(key, 0)

        def compute_interval(z: float) -> Interval:
            estimate, low, high = function(z)
            return Interval(estimate, low - fall, high + rise)

        return compute_interval

    def _get_key(self, row: Mapping[str, Any]) -> tuple[Any, ...]:
        return tuple(row[key] for key in self._keys)

    def _bound_loss(self, cells: Sequence[Cell], name: str) -> float:
        loss = sum(self._losses.get((self._get_key(cell.row), name), 0) for cell in cells)
        if name in _MAX_PATIENT_TOTALS and isinstance(get_analysis(self._result), Rate):
            origin = cells[0].origins[name]
            component = origin.table.components[origin.measure.component_indexes[0]]
            counts = [item.high for item in self._result.cutoff_counts if name in item.columns]
            # A higher bound shows that the column has another unit.
            if component.upper * 10.0**-component.scale <= _MAX_PATIENT_TOTALS[name]:
                return min(loss, sum(counts) * _MAX_PATIENT_TOTALS[name])
        return loss

    def bound_quotient(
        self, cells: Sequence[Cell], events: str, total: str, kind: QuotientKind
    ) -> QuotientLoss:
        """Return the loss of the quotient of the columns events and total in cells."""
        numerator, denominator = (sum_column(cells, name).value for name in (events, total))
        if kind == "odds":
            denominator -= numerator
        return QuotientLoss(
            _compute_factor(self._bound_loss(cells, events), numerator),
            _compute_factor(self._bound_loss(cells, total), denominator),
            1 if kind == "proportion" else math.inf,
        )


def list_event_loss_notices(result: NoisedTable) -> list[str]:
    """Return what the interval of a [rate] assumes if [bounds] has detectably clamped events."""
    counts = (item for item in result.cutoff_counts if item.cause == "clamping")
    is_clamped = any(item.is_detected and EVENTS in item.columns for item in counts)
    notice = (
        f"The interval allows for {MAX_PATIENT_ROW_COUNT:,} events of each patient outside "
        "[bounds]. To narrow it, widen [bounds], or limit the events in the SQL with least."
    )
    return [notice] if is_clamped and isinstance(get_analysis(result), Rate) else []


def _compute_factor(loss: float, total: float) -> float:
    return 1.0 if loss <= 0 else 1 + loss / total if total > 0 else math.inf
