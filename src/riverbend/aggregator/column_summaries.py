"""Turns the estimates and bounds of a result's columns into values with 95% intervals.

A row of a union keeps the range and the exact margin that it has in its own branch.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from riverbend.aggregator.bounds import Bounds, compute_intervals, get_centers
from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.margins import TAIL_PROBABILITY
from riverbend.aggregator.ranges import Floats, Indexes
from riverbend.aggregator.totals import ResultColumn, Totals
from riverbend.model.expressions import MAX_DATE, MIN_DATE, Column, Expression
from riverbend.model.release import Measure
from riverbend.query.analysis.output_ranges import remove_exact_casts

_TYPE_LIMITS: dict[str, tuple[float, float]] = {"boolean": (0, 1), "date": (MIN_DATE, MAX_DATE)}
_UNLIMITED = -math.inf, math.inf


class ColumnSummaries:
    """Records, while an output plan runs, which values each of its columns only copies."""

    def __init__(self, totals: Totals, evaluator: Evaluator) -> None:
        # The table index and measure of each column that is an unchanged measure.
        self.measures: dict[str, tuple[int, Measure]] = {}
        self.noised_rank_names: set[str] = set()
        self._totals = totals
        self._evaluator = evaluator
        self._ranges = {item.column: item.limits for item in totals.release.column_ranges or ()}
        # The columns of branches. A union's column has a hidden one with each row's index in them.
        self._origins: list[Column] = []
        self._origin_names: dict[str, str] = {}

    def register_alias(self, name: str, source: str) -> None:
        """Record that the column `name` has the values of `source`, perhaps in a wider type."""
        if source in self.measures:
            self.measures[name] = self.measures[source]
        if source in self.noised_rank_names:
            self.noised_rank_names.add(name)
        if source in self._origin_names:
            self._origin_names[name] = self._origin_names[source]

    def trace_union(
        self, outputs: Sequence[Column], branches: Sequence[tuple[Table, Sequence[Expression]]]
    ) -> dict[str, Floats]:
        """Return the hidden columns of a union, given each input with its sources."""
        columns = {}
        for index, output in enumerate(outputs):
            if any(table.select_columns(row[index]).bounds for table, row in branches):
                name = self._origin_names[output.name] = f"{output.name}/origin"
                parts = [self._index_origins(row[index], table) for table, row in branches]
                columns[name] = np.concatenate(parts)
        return columns

    def _index_origins(self, source: Expression, table: Table) -> Floats:
        if not isinstance(column := remove_exact_casts(source), Column):
            return np.full((table.row_count, 1), math.nan)
        if (indexes := self._get_origin_indexes(column, table)) is not None:
            return indexes
        self._origins.append(column)
        return np.full((table.row_count, 1), len(self._origins) - 1.0)

    def _get_origin_indexes(self, column: Column, table: Table) -> Floats | None:
        """Return each row's index in _origins, or NaN if it may be of another branch."""
        name = self._origin_names.get(column.name, "")
        if bounds := table.bounds.get(name):
            is_known = bounds.lows[:, :1] == bounds.highs[:, :1]
            return np.where(is_known, table.columns[name], math.nan)
        return table.columns.get(name)

    def _split_rows(self, column: Column, table: Table) -> Iterator[tuple[Indexes, Column, float]]:
        """Yield the rows that have one origin and one selected share, with those two."""
        indexes = self._get_origin_indexes(column, table)
        indexes = np.full((table.row_count, 1), math.nan) if indexes is None else indexes
        indexes, shares = np.nan_to_num(indexes, nan=-1), table.row_shares
        # The first call of np.unique imports numpy.ma, which takes longer than most results.
        for index in sorted(set(indexes.ravel().tolist())):
            origin = column if index < 0 else self._origins[int(index)]
            for share in sorted(set(shares[indexes == index].tolist())):
                yield np.flatnonzero((indexes == index) & (shares == share)), origin, share

    def summarize_column(self, column: Column, table: Table, order: Indexes) -> ResultColumn:
        """Return the estimates of column in order and, if they depend on noise, their intervals."""
        values, bounds = table.columns[column.name], table.bounds.get(column.name)
        arrays = [values]
        if bounds and column.type.kind != "text" and column.name not in self.noised_rank_names:
            arrays = [values.copy() for _ in range(3)]
            for rows, origin, share in self._split_rows(column, table):
                low, high = self._find_limits(column, origin)
                # np.clip has no loop for the EXACT_DTYPE of Windows and macOS.
                estimates = np.minimum(np.maximum(values[rows], low), high)
                own_bounds = bounds if len(rows) == len(values) else bounds.take_rows(rows)
                lows, highs = self._compute_intervals(column, origin, estimates, own_bounds, share)
                parts = estimates, np.fmin(lows, estimates), np.fmax(highs, estimates)
                for array, part in zip(arrays, parts, strict=True):
                    # Adding 0 turns -0.0 into 0.0.
                    array[rows] = np.minimum(np.maximum(part, low), high) + 0
        return ResultColumn(
            *(self._evaluator.decode_values(array[order, 0], column.type) for array in arrays)
        )

    def _get_total(self, origin: Column) -> tuple[int, Measure] | None:
        source = self.measures.get(origin.name)
        return source if source and source[1].function in ("count", "sum") else None

    def _find_limits(self, column: Column, origin: Column) -> tuple[float, float]:
        # A release of version 4 can have a range for a union of counts and quotients.
        if self._get_total(origin):
            return _UNLIMITED
        if origin in self._ranges:
            unit = 10.0 ** (column.type.scale - origin.type.scale)
            return self._ranges[origin][0] * unit, self._ranges[origin][1] * unit
        return self._ranges.get(column, _TYPE_LIMITS.get(column.type.kind, _UNLIMITED))

    def _compute_intervals(
        self, column: Column, origin: Column, values: Floats, bounds: Bounds, selected_share: float
    ) -> tuple[Floats, Floats]:
        """Return intervals of which 95% hold, even if the selected rows have the largest errors."""
        source = self._get_total(origin)
        if source is None:
            return self._simulate_intervals(origin, bounds, selected_share)
        margin = self._totals.compute_sum_margin(*source, TAIL_PROBABILITY * selected_share)
        margin *= 10.0 ** (column.type.scale - source[1].type.scale)
        # A row that may be another cell has a range as its center.
        is_exact = (get_centers(bounds.lows) == get_centers(bounds.highs)) & ~np.isnan(values)
        if (is_exact | bounds.is_null).all():
            return values - margin, values + margin
        lows, highs = self._simulate_intervals(origin, bounds, selected_share)
        return np.where(is_exact, values - margin, lows), np.where(is_exact, values + margin, highs)

    def _simulate_intervals(
        self, origin: Column, bounds: Bounds, selected_share: float
    ) -> tuple[Floats, Floats]:
        lows, highs = compute_intervals(bounds, is_monotonic=origin.name in self.measures)
        if selected_share == 1:
            return lows, highs
        # There are too few replicates for a smaller tail, so extrapolate as for a total.
        tail, noise = TAIL_PROBABILITY * selected_share, self._totals.get_heaviest_noise()
        growth = noise.compute_unit_margin(tail) / noise.compute_unit_margin() - 1

        def extend_lows(ends: Floats, ranges: Floats) -> Floats:
            distances = np.where(
                bounds.is_irregular, ends - ranges[:, :1], get_centers(ranges) - ends
            )
            return np.asarray(np.maximum(ends - np.fmax(growth * distances, 0), ranges[:, :1]))

        return extend_lows(lows, bounds.lows), -extend_lows(-highs, -bounds.highs)
