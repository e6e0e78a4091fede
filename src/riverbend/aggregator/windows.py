"""Groups and windows of the output plan. Both reduce ranges of sorted rows.

A mask selects the rows of a table, and has the columns that Evaluator.evaluate_mask returns.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Literal

import numpy as np

from riverbend.aggregator.aggregate_bounds import RowRanges
from riverbend.aggregator.bounds import (
    Bounds,
    create_bounds,
    create_unbounded,
    merge_alternatives,
    select_bounds,
)
from riverbend.aggregator.empty_cells import (
    allow_null_sum,
    compute_presence_mask,
    create_presences,
    mask_empty_cells,
    mask_empty_groups,
    nullify_sum,
)
from riverbend.aggregator.evaluator import EXACT_DTYPE, Evaluator, Table
from riverbend.aggregator.implied_ranges import (
    clip_enclosures,
    estimate_variances,
    restrict_running_values,
    revert_contradicted_partitions,
)
from riverbend.aggregator.order_bounds import OrderBounds, list_certain_keys
from riverbend.aggregator.ranges import (
    REDUCTIONS,
    Flags,
    Floats,
    Indexes,
    aggregate_sorted_ranges,
    count_ranges,
    find_runs,
    reduce_ranges,
    sort_rows,
    take_or_null,
)
from riverbend.model.expressions import BOOLEAN, INTEGER, Column, Constant, Expression, Operation
from riverbend.model.relations import Aggregate, Frame, Group, SortKey, Window, WindowFunction

RANK_FUNCTIONS = ("row_number", "rank", "dense_rank")


def _aggregate_ranges(
    evaluator: Evaluator,
    item: Aggregate | WindowFunction,
    table: Table,
    starts: Indexes,
    ends: Indexes,
    mask: Flags,
    is_restricted: bool = False,
) -> Floats:
    if item.condition is not None:
        mask = mask & (evaluator.evaluate_column(item.condition, table) == 1)
    if item.argument is None:
        return count_ranges(mask, starts, ends).astype(EXACT_DTYPE)
    values = evaluator.evaluate_column(item.argument, table)
    if item.function in ("first", "last"):
        order_by = item.order_by if isinstance(item, Aggregate) else ()
        order = sort_rows(evaluator.compute_sort_columns(order_by, table), table.row_count)
        ranks = np.where(mask, np.argsort(order)[:, None], math.nan)
        ranks = reduce_ranges("min" if item.function == "first" else "max", ranks, starts, ends)
        return take_or_null(values[order], np.nan_to_num(ranks[:, 0], nan=-1).astype(np.intp))
    values = np.where(mask, evaluator.convert_to_ordered(values, item.argument.type), math.nan)
    if item.function == "product" and is_restricted:
        # Factors above their range stay, since they cancel the noise of those below their value.
        values = np.maximum(values, 0)
    if item.function in REDUCTIONS:
        results = reduce_ranges(item.function, values, starts, ends)
        results[np.isinf(results)] = math.nan
    else:
        fraction = item.fraction if isinstance(item, Aggregate) else 0.0
        results = aggregate_sorted_ranges(item.function, values, starts, ends, fraction)
    return evaluator.convert_from_ordered(results, item.output.type)


def split_mask(mask: Flags) -> tuple[Flags, Flags]:
    """Return whether each row is certainly selected, and whether it possibly is."""
    return (mask, mask) if mask.shape[1] == 1 else (mask[:, 1:2], mask[:, 2:])


def find_uncertain_rows(mask: Flags) -> Flags:
    """Return whether the estimates may have selected or dropped each row wrongly."""
    return np.asarray((mask != mask[:, :1]).any(axis=1, keepdims=True))


def _list_inputs(item: Aggregate | WindowFunction) -> list[Expression | None]:
    order_by = item.order_by if isinstance(item, Aggregate) else ()
    return [item.argument, item.condition, *(key.expression for key in order_by)]


def _depends_on_noise(table: Table, mask: Flags, *expressions: Expression | None) -> bool:
    return mask.shape[1] > 1 or bool(table.select_columns(*expressions).bounds)


def _bound_ranges(
    evaluator: Evaluator,
    item: Aggregate | WindowFunction,
    table: Table,
    order: Indexes,
    ranges: tuple[Indexes, Indexes],
    mask: Flags,
    function: str,
) -> Bounds:
    """Return the bounds of function, for item's inputs, over ranges of the indexes in order."""
    table, mask = table.select_columns(*_list_inputs(item)).take_rows(order), mask[order]
    if item.condition is not None:
        mask = mask & evaluator.evaluate_mask(item.condition, table)
    rows = RowRanges(*ranges, *split_mask(mask), evaluator.enclosure_factor)
    if item.argument is None:
        return rows.bound_count()
    if function == "sum":
        table = table.fill_empty_matches(item.argument)
    values = evaluator.evaluate_bounds(item.argument, table)
    if limits := evaluator.term_limits.get(item.output):
        values = clip_enclosures(values, limits)
    if item.function in ("first", "last", "shift"):
        order_by = item.order_by if isinstance(item, Aggregate) else ()
        positions = OrderBounds(evaluator, order_by, table, breaks_ties=True).bound_positions()
        is_last = item.function == "last"
        return rows.bound_last_row(values, positions if is_last else positions.negate_values())
    if item.output.type.kind == "text":
        return rows.bound_any_row(values)
    fraction = item.fraction if isinstance(item, Aggregate) else 0.0
    return rows.bound_aggregate(function, values, fraction)


def _find_ranges_without_values(
    evaluator: Evaluator,
    item: Aggregate | WindowFunction,
    table: Table,
    order: Indexes,
    ranges: tuple[Indexes, Indexes],
    mask: Flags,
    *,
    has_own_row: bool,
) -> Flags:
    """Return whether plain SQL may have each range's output row, but no value of item in it.

    has_own_row says that an output row exists only if a row of its range does.
    """
    assert item.argument is not None
    has_value = ~evaluator.evaluate_bounds(item.argument, table).may_be_null
    if item.condition is not None:
        has_value = has_value & evaluator.evaluate_bounds(item.condition, table).is_true
    is_certain, is_possible = split_mask(mask)
    is_present = compute_presence_mask(table)[:, 1:2]
    has_certain_value = count_ranges((has_value & is_certain & is_present)[order], *ranges) > 0
    has_only_values = count_ranges((is_possible & ~has_value)[order], *ranges) == 0
    return np.asarray(~(has_certain_value | (has_only_values & has_own_row)))


def _mask_ranges_with_values(
    evaluator: Evaluator,
    item: Aggregate | WindowFunction,
    table: Table,
    order: Indexes,
    ranges: tuple[Indexes, Indexes],
    mask: Flags,
) -> Flags:
    """Return the presence mask of the rows that item reads in each range."""
    if item.condition is not None:
        mask = mask & evaluator.evaluate_mask(item.condition, table)
    return mask_empty_groups(table, mask, order, ranges)


def _list_conjuncts(condition: Expression | None) -> set[Expression]:
    if isinstance(condition, Operation) and condition.operator == "and":
        return set(condition.arguments)
    return set() if condition is None else {condition}


def _list_bounded_functions(
    evaluator: Evaluator,
    table: Table,
    item: Aggregate | WindowFunction,
    items: Sequence[Aggregate | WindowFunction],
) -> dict[str, str]:
    """Return item's function by its key in Table.bounds and, if it is AVG's sum, the mean too."""
    functions: dict[str, str] = {item.output.name: item.function}
    if item.function != "sum" or item.argument is None:
        return functions
    is_present = Operation("not", (Operation("is_null", (item.argument,), BOOLEAN),), BOOLEAN)
    conditions = [_list_conjuncts(item.condition) | {is_present}]
    if not evaluator.evaluate_bounds(item.argument, table).may_be_null.any():
        conditions.append(_list_conjuncts(item.condition))
    for count in items:
        if (
            count.function == "count"
            and getattr(count, "frame", None) == getattr(item, "frame", None)
            and _list_conjuncts(count.condition) in conditions
        ):
            functions[f"{item.output.name}/{count.output.name}"] = "mean"
    return functions


def _list_masked_functions(
    evaluator: Evaluator,
    table: Table,
    mask: Flags,
    item: Aggregate | WindowFunction,
    items: Sequence[Aggregate | WindowFunction],
) -> list[tuple[str, str, Flags]]:
    """Return each bounded function's key, name and mask. The last mask is that of the estimate."""
    return [
        (name, function, mask_empty_cells(evaluator, item, function, table, mask))
        for name, function in _list_bounded_functions(evaluator, table, item, items).items()
    ]


def _allow_any_subset(mask: Flags) -> Flags:
    """Return a mask in which no row is certainly selected."""
    return np.logical_and(mask, [True, False, True])


def _compute_partition_columns(
    evaluator: Evaluator, expressions: Sequence[Expression], table: Table
) -> list[Floats]:
    return evaluator.compute_sort_columns([SortKey(item) for item in expressions], table)


def execute_group(
    evaluator: Evaluator, group: Group, table: Table, mask: Flags, is_subquery: bool = False
) -> Table:
    """Return one row per group of the rows in mask, in the order of each group's first row."""
    expressions = [key.expression for key in group.keys]
    keys = _compute_partition_columns(evaluator, expressions, table)
    order = sort_rows([*keys, np.where(mask[:, 0], 0.0, 1.0)], table.row_count)
    estimates, is_selected = Table(table.row_count, table.columns).take_rows(order), mask[order, :1]
    estimate_order, output_functions = order, dict[str, str]()
    starts, ends = np.array([0]), np.array([table.row_count])
    if keys:
        starts, ends = map(np.unique, find_runs([key[order] for key in keys], table.row_count))
        starts, ends = starts[is_selected[starts, 0]], ends[is_selected[starts, 0]]
        group_order = np.argsort(order[starts])
        starts, ends = starts[group_order], ends[group_order]
    columns, bounds = {}, {}
    for key in group.keys:
        columns[key.output.name] = evaluator.evaluate_column(key.expression, estimates)[starts]
        if key_bounds := evaluator.find_bounds(key.expression, table):
            bounds[key.output.name] = key_bounds.take_rows(order[starts])
    order, ranges = sort_rows(keys, table.row_count), (starts, ends)
    if list_certain_keys(evaluator, expressions, table) != expressions:
        ranges = np.zeros_like(starts), np.full_like(ends, table.row_count)
        mask = _allow_any_subset(mask)
    for item in group.aggregates:
        functions = _list_masked_functions(evaluator, table, mask, item, group.aggregates)
        output_functions |= {name: function for name, function, _ in functions}
        name, item_mask = item.output.name, functions[-1][2]
        is_selected = item_mask[estimate_order, :1]
        columns[name] = _aggregate_ranges(evaluator, item, estimates, starts, ends, is_selected)
        if table.has_uncertain_rows:
            bounds[name] = create_unbounded(len(starts))
        elif _depends_on_noise(table, item_mask, *expressions, *_list_inputs(item)):
            for name, function, rows in functions:
                bounds[name] = _bound_ranges(evaluator, item, table, order, ranges, rows, function)
                if function == "sum":
                    flags = _find_ranges_without_values(
                        evaluator,
                        item,
                        table,
                        order,
                        ranges,
                        rows,
                        has_own_row=bool(keys) and not is_subquery,
                    )
                    bounds |= allow_null_sum(name, bounds[name], flags)
        if item.output in evaluator.value_count_indexes:
            has_values = _mask_ranges_with_values(evaluator, item, table, order, ranges, mask)
            nullify_sum(item.output.name, columns, bounds, has_values)
    share = float(np.min(table.selected_share, initial=1))
    result = Table(len(starts), columns, bounds, selected_share=share)
    if not keys:
        return result
    if table.presences:
        group_mask = mask_empty_groups(table, mask, order, ranges)
        result = replace(result, presences=create_presences(group_mask, output_functions))
    is_uncertain = table.has_uncertain_rows or bool(find_uncertain_rows(mask).any())
    return replace(result, has_uncertain_rows=is_uncertain)


class _SortedWindow:
    """A window's input in partition and sort order, with each row's partition and peer range."""

    def __init__(self, evaluator: Evaluator, window: Window, table: Table) -> None:
        self._evaluator = evaluator
        partition_keys = _compute_partition_columns(evaluator, window.partition_by, table)
        keys = partition_keys + evaluator.compute_sort_columns(window.order_by, table)
        self.order = sort_rows(keys, table.row_count)
        self._table = Table(table.row_count, table.columns).take_rows(self.order)
        self._keys = [key[self.order] for key in keys]
        self.partition = find_runs(self._keys[: len(partition_keys)], table.row_count)
        self._peers = find_runs(self._keys, table.row_count)
        self._rows = np.arange(table.row_count)

    def compute_function(self, item: WindowFunction, mask: Flags) -> Floats:
        """Return item for each input row. An aggregate reads only the rows in mask."""
        return self._compute_sorted(item, mask[self.order])[np.argsort(self.order)]

    def compute_restricted(
        self, item: WindowFunction, mask: Flags, term_variances: Floats, limits: tuple[float, float]
    ) -> Floats:
        """Like compute_function, for a sum or product whose noise-free terms are within limits."""
        frames, mask = self.find_frames(item), mask[self.order]
        values = _aggregate_ranges(
            self._evaluator, item, self._table, *frames, mask, is_restricted=True
        )
        variances = reduce_ranges("sum", np.where(mask, term_variances[self.order], 0), *frames)
        variances /= count_ranges(mask, *frames)
        values = restrict_running_values(item, values, variances, limits, self.partition[0])
        return values[np.argsort(self.order)]

    def _compute_sorted(self, item: WindowFunction, mask: Flags) -> Floats:
        partition_starts, partition_ends = self.partition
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
                starts, ends = self.find_frames(item)
                return _aggregate_ranges(self._evaluator, item, self._table, starts, ends, mask)
        return np.asarray(ranks + 1, EXACT_DTYPE)[:, None]

    def find_frames(self, item: WindowFunction) -> tuple[Indexes, Indexes]:
        """Return the start and exclusive end of the sorted rows that item reads for each row."""
        frame = Frame("rows", item.offset, item.offset) if item.function == "shift" else item.frame
        starts = self._find_frame_boundary(frame, frame.start, is_end=False)
        return starts, np.maximum(starts, self._find_frame_boundary(frame, frame.end, is_end=True))

    def _evaluate_offset(self, offset: Expression) -> int:
        value = self._evaluator.evaluate_estimate(offset, Table(1, {}))[0]
        return int(min(max(value, -(2**53)), 2**53))

    def _find_frame_boundary(
        self, frame: Frame, offset: Expression | None, *, is_end: bool
    ) -> Indexes:
        if offset is None:
            return self.partition[is_end]
        distance = self._evaluate_offset(offset)
        if frame.unit == "rows":
            return np.clip(self._rows + distance + is_end, *self.partition)
        if distance == 0:
            return self._peers[is_end]
        # A NULL key is infinite here, so it stays among its peers at any distance.
        boundaries = np.empty_like(self._rows)
        for start, end in zip(*map(np.unique, self.partition), strict=True):
            keys = self._keys[-1][start:end]
            side: Literal["left", "right"] = "right" if is_end else "left"
            boundaries[start:end] = start + np.searchsorted(keys, keys + distance, side)
        return boundaries


class _MaskedWindow:
    """A window over the rows in a mask."""

    def __init__(self, evaluator: Evaluator, window: Window, table: Table, mask: Flags) -> None:
        self._evaluator, self._window, self._table, self._mask = evaluator, window, table, mask
        self._all_rows = self._selected_rows = _SortedWindow(evaluator, window, table)
        if not mask[:, 0].all():
            selected = Table(table.row_count, table.columns).take_rows(np.flatnonzero(mask[:, 0]))
            self._selected_rows = _SortedWindow(evaluator, window, selected)
        self._certain_keys = list_certain_keys(evaluator, window.partition_by, table)
        self._has_certain_partitions = len(self._certain_keys) == len(window.partition_by)

    def compute_function(self, item: WindowFunction) -> Floats:
        """Return the estimates. A positional function is NULL for a row outside the mask."""
        window, rows = self._all_rows, np.ones(self._table.row_count, np.bool_)
        if item.is_positional:
            window, rows = self._selected_rows, self._mask[:, 0]
        indexes = np.where(rows, np.cumsum(rows) - 1, -1)
        evaluator, table, mask = self._evaluator, self._table, self._mask[:, :1]
        values = take_or_null(window.compute_function(item, mask[rows]), indexes)
        assumed_limits = evaluator.assumed_term_limits.get(item.output)
        if not (limits := assumed_limits or evaluator.term_limits.get(item.output)):
            return values
        assert item.argument is not None
        # Noise becomes bias at the ends of the range, so the terms of empty cells are neutral.
        mask = mask & compute_presence_mask(table)[:, :1]
        if item.condition is not None:
            mask &= evaluator.evaluate_column(item.condition, table) == 1
        variances = estimate_variances(evaluator.evaluate_bounds(item.argument, table))
        restricted = window.compute_restricted(item, mask[rows], variances[rows], limits)
        restricted = take_or_null(restricted, indexes)
        restricted[np.isnan(restricted) & ~np.isnan(values)] = REDUCTIONS[item.function][1]
        if not assumed_limits:
            return restricted
        order, bounds = self._all_rows.order, self.bound_function(item, item.function)
        return revert_contradicted_partitions(
            restricted[order], values[order], bounds.take_rows(order), self._all_rows.partition
        )[np.argsort(order)]

    def bound_function(self, item: WindowFunction, function: str) -> Bounds:
        """Return the bounds. A frame that noise can change may be any subset of its partition."""
        evaluator, table, mask = self._evaluator, self._table, self._mask
        partition_keys = [SortKey(key) for key in self._certain_keys]
        keys = [*partition_keys, *self._window.order_by]
        order_bounds = OrderBounds(evaluator, keys, table, item.function == "row_number")
        columns = _compute_partition_columns(evaluator, self._certain_keys, table)
        order = sort_rows(columns, table.row_count)
        starts, ends = find_runs([column[order] for column in columns], table.row_count)
        partitions = starts[np.argsort(order)], ends[np.argsort(order)]
        if item.function in RANK_FUNCTIONS:
            mask = mask if self._has_certain_partitions else _allow_any_subset(mask)
            is_dense = item.function == "dense_rank"
            return order_bounds.bound_ranks(partitions[0], *split_mask(mask), is_dense)
        frames, is_stable = self._find_stable_frames(item, order_bounds)
        result = _bound_ranges(evaluator, item, table, self._all_rows.order, frames, mask, function)
        if is_stable.all():
            return result
        default = _bound_ranges(
            evaluator, item, table, order, partitions, _allow_any_subset(mask), function
        )
        return select_bounds(is_stable, result, default)

    def find_frames_without_values(self, item: WindowFunction) -> Flags:
        """Return whether plain SQL may have each row, but no value of item in its frame."""
        order, frames = self._all_rows.order, self._all_rows.find_frames(item)
        flags = _find_ranges_without_values(
            self._evaluator,
            item,
            self._table,
            order,
            frames,
            self._mask,
            has_own_row=item.frame.has_current_row,
        )
        return flags[np.argsort(order)]

    def mask_frames_with_values(self, item: WindowFunction) -> Flags:
        """Return the presence mask of the rows that item reads in each row's frame."""
        order, frames = self._all_rows.order, self._all_rows.find_frames(item)
        arguments = self._evaluator, item, self._table, order, frames, self._mask
        return _mask_ranges_with_values(*arguments)[np.argsort(order)]

    def _find_stable_frames(
        self, item: WindowFunction, order_bounds: OrderBounds
    ) -> tuple[tuple[Indexes, Indexes], Flags]:
        """Return each row's frame among all sorted rows, and whether noise cannot change it."""
        order, (first_rows, end_rows) = self._all_rows.order, self._all_rows.partition
        starts, ends = map(np.copy, self._all_rows.find_frames(item))
        is_unstable = order_bounds.find_overlaps()[order]
        offsets = {item.frame.start, item.frame.end} - {None}
        rows = np.arange(len(order))
        if item.is_positional:
            is_unstable |= find_uncertain_rows(self._mask)[order]
            # A frame reaches to the partition's end if it runs out of selected rows.
            selected = np.flatnonzero(self._mask[order, 0])
            low, high = self._selected_rows.find_frames(item)
            positions, indexes = np.append(selected, len(order)), np.arange(len(selected))
            is_short = (
                indexes - low < selected - starts[selected],
                high - indexes < ends[selected] - selected,
            )
            limits = first_rows[selected], end_rows[selected]
            new_starts = np.where(is_short[0], limits[0], positions[low].clip(*limits))
            new_ends = np.where(is_short[1], limits[1], np.append(0, selected + 1)[high])
            starts[selected], ends[selected] = new_starts, np.maximum(new_starts, new_ends)
        elif not offsets:
            is_unstable[:] = False
        spans = np.minimum(starts, rows), np.maximum(ends, rows + 1)
        if item.frame.unit == "range" and offsets - {Constant(0, INTEGER)}:
            is_unstable |= order_bounds.is_uncertain[order]
            spans = first_rows, end_rows
        is_stable = (count_ranges(is_unstable, *spans) == 0) & self._has_certain_partitions
        inverse = np.argsort(order)
        return (starts[inverse], ends[inverse]), is_stable[inverse]


def execute_window(evaluator: Evaluator, window: Window, table: Table, mask: Flags) -> Table:
    """Return table with the window's functions over the rows in mask added."""
    columns, bounds = dict(table.columns), dict(table.bounds)
    keys = [*window.partition_by, *(key.expression for key in window.order_by)]
    for item in window.functions:
        functions = _list_masked_functions(evaluator, table, mask, item, window.functions)
        item_mask = functions[-1][2]
        is_skipped = mask[:, :1] & ~item_mask[:, :1]
        if item.function == "row_number" and is_skipped.any():
            values = _number_skipped_rows_last(evaluator, window, item, table, mask, is_skipped)
        else:
            values = _MaskedWindow(evaluator, window, table, item_mask).compute_function(item)
        columns[item.output.name] = values
        if table.has_uncertain_rows:
            bounds[item.output.name] = create_unbounded(table.row_count)
        elif _depends_on_noise(table, item_mask, *keys, *_list_inputs(item)):
            for name, function, rows in functions:
                masked_window = _MaskedWindow(evaluator, window, table, rows)
                bounds[name] = masked_window.bound_function(item, function)
                if item.is_positional and is_skipped.any():
                    if_present = ~is_skipped | rows[:, -1:], bounds[name]
                    if_empty = is_skipped, create_bounds(values, values)
                    bounds[name] = merge_alternatives([if_present, if_empty])
                if function == "sum":
                    flags = masked_window.find_frames_without_values(item)
                    bounds |= allow_null_sum(name, bounds[name], flags)
        # A frame that counts positions has already skipped the empty cells.
        if item.output in evaluator.value_count_indexes and not item.counts_absent_rows:
            has_values = _MaskedWindow(evaluator, window, table, mask).mask_frames_with_values(item)
            nullify_sum(item.output.name, columns, bounds, has_values)
    return replace(table, columns=columns, bounds=bounds)


def _number_skipped_rows_last(
    evaluator: Evaluator,
    window: Window,
    item: WindowFunction,
    table: Table,
    mask: Flags,
    is_skipped: Flags,
) -> Floats:
    """Return row numbers in which empty cells follow the others, so that LIMIT can reach them."""
    key = Column(f"{item.output.name}/is_skipped", BOOLEAN)
    rows = Table(table.row_count, table.columns | {key.name: is_skipped + 0.0})
    window = Window(window.input, window.partition_by, (SortKey(key), *window.order_by), (item,))
    return _MaskedWindow(evaluator, window, rows, mask).compute_function(item)
