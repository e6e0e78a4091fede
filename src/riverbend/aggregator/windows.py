"""Groups and windows of the output plan. Both reduce ranges of sorted rows."""

import math
from collections.abc import Sequence
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from riverbend.aggregator.evaluator import Evaluator, Indexes, Table
from riverbend.aggregator.measures import Floats, compute_discrete_ranks
from riverbend.model.expressions import Expression
from riverbend.model.relations import Aggregate, Frame, Group, SortKey, Window, WindowFunction

_REDUCTIONS: dict[str, tuple[np.ufunc, float]] = {
    "sum": (np.add, 0.0),
    "product": (np.multiply, 1.0),
    "min": (np.minimum, math.inf),
    "max": (np.maximum, -math.inf),
}


def sort_rows(sort_columns: Sequence[Floats], row_count: int) -> Indexes:
    """Return the row indexes in the order of sort_columns, with ties in row order."""
    return np.lexsort([np.arange(row_count), *reversed(sort_columns)])


def _find_runs(sorted_columns: Sequence[Floats], row_count: int) -> tuple[Indexes, Indexes]:
    """Return, for each row, the start and exclusive end of its run of equal rows."""
    is_start = np.zeros(row_count, np.bool_)
    is_start[:1] = True
    for column in sorted_columns:
        is_start[1:] |= column[1:] != column[:-1]
    boundaries = np.append(np.flatnonzero(is_start), row_count)
    run_numbers = np.cumsum(is_start)
    return boundaries[run_numbers - 1], boundaries[run_numbers]


def _reduce_ranges(function: str, values: Floats, starts: Indexes, ends: Indexes) -> Floats:
    """Reduce the non-NULL values[start:end] of each range, or give NULL if there are none.

    Each range is split into blocks whose sizes are the bits of its length, so overlapping
    frames cost O(n log n) in total.
    """
    operation, identity = _REDUCTIONS[function]
    is_null = np.isnan(values)
    blocks = np.where(is_null, identity, values)
    results = np.full((len(starts), values.shape[1]), identity)
    positions, lengths = starts.copy(), ends - starts
    for bit in range(int(lengths.max(initial=0)).bit_length()):
        size = 1 << bit
        rows = np.flatnonzero(lengths & size)
        results[rows] = operation(results[rows], blocks[positions[rows]])
        positions[rows] += size
        blocks = operation(blocks[:-size], blocks[size:])
    has_value = _count_ranges(~is_null, starts, ends) > 0
    return np.where(has_value & np.isfinite(results), results, math.nan)


def _count_ranges(mask: NDArray[np.bool_], starts: Indexes, ends: Indexes) -> Floats:
    prefix_counts = np.zeros((len(mask) + 1, mask.shape[1]))
    np.cumsum(mask, axis=0, out=prefix_counts[1:])
    return prefix_counts[ends] - prefix_counts[starts]


def take_or_null(values: Floats, indexes: Indexes) -> Floats:
    """Return the rows of values at indexes, where index -1 gives NULL."""
    return np.concatenate([values, np.full((1, values.shape[1]), math.nan)])[indexes]


def _aggregate_ranges(
    evaluator: Evaluator,
    item: Aggregate | WindowFunction,
    table: Table,
    starts: Indexes,
    ends: Indexes,
    mask: NDArray[np.bool_],
) -> Floats:
    if item.condition is not None:
        mask = mask & (evaluator.evaluate_column(item.condition, table) == 1)
    if item.argument is None:
        return _count_ranges(mask, starts, ends)
    values = evaluator.evaluate_column(item.argument, table)
    if item.function in ("first", "last"):
        order_by = item.order_by if isinstance(item, Aggregate) else ()
        order = sort_rows(evaluator.compute_sort_columns(order_by, table), table.row_count)
        ranks = np.where(mask[:, :1], np.argsort(order)[:, None], math.nan)
        ranks = _reduce_ranges("min" if item.function == "first" else "max", ranks, starts, ends)
        return take_or_null(values[order], np.nan_to_num(ranks[:, 0], nan=-1).astype(np.intp))
    values = np.where(mask, evaluator.convert_to_ordered(values, item.argument.type), math.nan)
    if item.function in _REDUCTIONS:
        results = _reduce_ranges(item.function, values, starts, ends)
    else:
        fraction = item.fraction if isinstance(item, Aggregate) else 0.0
        ranges = list(zip(starts.tolist(), ends.tolist(), strict=True))
        by_range = {
            (start, end): _aggregate_sorted(item.function, values[start:end], fraction)
            for start, end in set(ranges)
        }
        results = np.array([by_range[key] for key in ranges]).reshape(-1, values.shape[1])
    return evaluator.convert_from_ordered(results, item.output.type)


def _aggregate_sorted(function: str, values: Floats, fraction: float) -> Floats:
    """Return count_distinct or a quantile of the non-NULL values of each replicate."""
    values = np.sort(np.concatenate([values, np.full((1, values.shape[1]), math.nan)]), axis=0)
    counts = np.count_nonzero(~np.isnan(values), axis=0)
    if function == "count_distinct":
        return np.asarray(counts - (values[1:] == values[:-1]).sum(axis=0), np.float64)
    if function == "quantile_disc":
        positions = compute_discrete_ranks(counts, fraction)
    else:
        positions = np.maximum(counts - 1, 0) * fraction
    replicates = np.arange(values.shape[1])
    low = values[np.floor(positions).astype(np.intp), replicates]
    high = values[np.ceil(positions).astype(np.intp), replicates]
    return np.asarray(low + (high - low) * (positions % 1))


def _compute_partition_columns(
    evaluator: Evaluator, expressions: Sequence[Expression], table: Table
) -> list[Floats]:
    return evaluator.compute_sort_columns([SortKey(item) for item in expressions], table)


def execute_group(
    evaluator: Evaluator, group: Group, table: Table, mask: NDArray[np.bool_]
) -> Table:
    """Return one row per group, in the order of each group's first row.

    mask selects the rows of table, for the estimate and for each replicate.
    """
    keys = _compute_partition_columns(evaluator, [key.expression for key in group.keys], table)
    order = sort_rows([*keys, np.where(mask[:, 0], 0.0, 1.0)], table.row_count)
    table, mask = table.take_rows(order), mask[order]
    starts, ends = np.array([0]), np.array([table.row_count])
    if keys:
        starts, ends = map(np.unique, _find_runs([key[order] for key in keys], table.row_count))
        starts, ends = starts[mask[starts, 0]], ends[mask[starts, 0]]
        group_order = np.argsort(order[starts])
        starts, ends = starts[group_order], ends[group_order]
    columns = {
        key.output.name: evaluator.evaluate_column(key.expression, table)[starts]
        for key in group.keys
    }
    for item in group.aggregates:
        columns[item.output.name] = _aggregate_ranges(evaluator, item, table, starts, ends, mask)
    return Table(len(starts), columns)


class _SortedWindow:
    """A window's input in partition and sort order, with each row's partition and peer range."""

    def __init__(self, evaluator: Evaluator, window: Window, table: Table) -> None:
        self._evaluator = evaluator
        partition_keys = _compute_partition_columns(evaluator, window.partition_by, table)
        keys = partition_keys + evaluator.compute_sort_columns(window.order_by, table)
        self._order = sort_rows(keys, table.row_count)
        self._table = table.take_rows(self._order)
        self._keys = [key[self._order] for key in keys]
        self._partition = _find_runs(self._keys[: len(partition_keys)], table.row_count)
        self._peers = _find_runs(self._keys, table.row_count)
        self._rows = np.arange(table.row_count)

    def compute_function(self, item: WindowFunction, mask: NDArray[np.bool_]) -> Floats:
        """Return item for each input row. An aggregate reads only the rows in mask."""
        return self._compute_sorted(item, mask[self._order])[np.argsort(self._order)]

    def _compute_sorted(self, item: WindowFunction, mask: NDArray[np.bool_]) -> Floats:
        partition_starts, partition_ends = self._partition
        match item.function:
            case "row_number":
                ranks = self._rows - partition_starts
            case "rank":
                ranks = self._peers[0] - partition_starts
            case "dense_rank":
                peer_numbers = np.cumsum(self._peers[0] == self._rows)
                ranks = peer_numbers - peer_numbers[partition_starts]
            case "shift":
                assert item.argument is not None and item.offset is not None
                indexes = self._rows + self._evaluate_offset(item.offset)
                indexes[(indexes < partition_starts) | (indexes >= partition_ends)] = -1
                values = self._evaluator.evaluate_column(item.argument, self._table)
                return take_or_null(values, indexes)
            case _:
                starts = self._find_frame_boundary(item.frame, item.frame.start, is_end=False)
                ends = self._find_frame_boundary(item.frame, item.frame.end, is_end=True)
                ends = np.maximum(starts, ends)
                return _aggregate_ranges(self._evaluator, item, self._table, starts, ends, mask)
        return np.asarray(ranks + 1.0)[:, None]

    def _evaluate_offset(self, offset: Expression) -> int:
        value = self._evaluator.evaluate_estimate(offset, Table(1, {}))[0]
        return int(np.clip(value, -(2**53), 2**53))

    def _find_frame_boundary(
        self, frame: Frame, offset: Expression | None, *, is_end: bool
    ) -> Indexes:
        if offset is None:
            return self._partition[is_end]
        distance = self._evaluate_offset(offset)
        if frame.unit == "rows":
            return np.clip(self._rows + distance + is_end, *self._partition)
        if distance == 0:
            return self._peers[is_end]
        # A NULL key is infinite here, so it stays among its peers at any distance.
        boundaries = np.empty_like(self._rows)
        for start, end in zip(*map(np.unique, self._partition), strict=True):
            keys = self._keys[-1][start:end]
            side: Literal["left", "right"] = "right" if is_end else "left"
            boundaries[start:end] = start + np.searchsorted(keys, keys + distance, side)
        return boundaries


def execute_window(
    evaluator: Evaluator, window: Window, table: Table, mask: NDArray[np.bool_]
) -> Table:
    """Return table with the window's functions added. mask is as for execute_group.

    A positional function sees only the estimate's rows, and is NULL for the others.
    """
    sorted_window, columns = _SortedWindow(evaluator, window, table), dict(table.columns)
    is_selected, selected_window = mask[:, 0], sorted_window
    if not is_selected.all():
        selected_rows = table.take_rows(np.flatnonzero(is_selected))
        selected_window = _SortedWindow(evaluator, window, selected_rows)
    indexes = np.where(is_selected, np.cumsum(is_selected) - 1, -1)
    for item in window.functions:
        if item.is_positional:
            values = selected_window.compute_function(item, mask[is_selected, :1])
            columns[item.output.name] = take_or_null(values, indexes)
        else:
            columns[item.output.name] = sorted_window.compute_function(item, mask)
    return Table(table.row_count, columns)
