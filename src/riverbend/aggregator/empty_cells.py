"""Keeps cells without patients, for which plain SQL has no row, out of aggregates and windows.

Such a cell stays a row of the result. Noise hides whether a small cell is empty, so bounds cover
both cases, unless an empty cell could not change the value, as in a sum of counts.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from riverbend.aggregator.bounds import Bounds, concatenate_bounds, create_bounds
from riverbend.aggregator.evaluator import ZERO_SUFFIX, Evaluator, Presence, Table
from riverbend.aggregator.ranges import Flags, Floats, Indexes, count_ranges
from riverbend.model.expressions import Expression
from riverbend.model.relations import Aggregate, WindowFunction

# The argument that does not change an aggregate, apart from NULL.
_IDENTITIES = {"sum": 0.0, "product": 1.0}


def create_presences(mask: Flags, functions: Mapping[str, str]) -> tuple[Presence, ...]:
    """Return the presence of groups, given the aggregate function of each of their columns."""

    def bound_empty_aggregate(function: str) -> Bounds:
        is_count = function.startswith("count")
        values = np.full((len(mask), 1), 0.0 if is_count else _IDENTITIES.get(function, math.nan))
        return create_bounds(values, values, may_be_null=not is_count)

    bounds = {name: bound_empty_aggregate(function) for name, function in functions.items()}
    return () if mask.all() else (Presence(mask, bounds),)


def allow_null_sum(
    name: str, total: Bounds, may_lack_values: Flags | bool = True
) -> dict[str, Bounds]:
    """Return the entries of Table.bounds for a sum, given a total that is 0 without values."""
    may_be_zero = (total.lows[:, :1] <= 0) & (total.highs[:, :1] >= 0)
    may_be_null = total.may_be_null | (may_be_zero & may_lack_values)
    if not may_be_null.any():
        return {name: total}
    filled = total.replace_ranges(total.is_null, 0, 0)
    return {
        name: replace(total, may_be_null=may_be_null),
        name + ZERO_SUFFIX: replace(filled, may_be_null=np.zeros_like(may_be_null)),
    }


def nullify_sum(
    name: str, columns: dict[str, Floats], bounds: dict[str, Bounds], has_values: Flags
) -> None:
    """Make a sum NULL, in columns and bounds, where the presence mask has_values says so."""
    columns[name] = np.where(has_values[:, :1], columns[name], math.nan)
    if item := bounds.get(name):
        item = replace(item, may_be_null=item.may_be_null | ~has_values[:, :1])
        bounds[name] = item.replace_ranges(~has_values[:, 2:], math.nan, math.nan)


def compute_presence_mask(table: Table) -> Flags:
    """Return whether plain SQL has each row: by the estimates, certainly, and possibly."""
    masks = [np.ones((table.row_count, 3), np.bool_), *(item.mask for item in table.presences)]
    return np.asarray(np.logical_and.reduce(masks))


def keep_empty_cells(table: Table, mask: Flags | bool = True) -> Table:
    """Return table with the rows of a presence mask present too, though not certainly."""
    mask = np.logical_and(mask, [True, False, True])
    presences = (replace(item, mask=item.mask | mask) for item in table.presences)
    return replace(table, presences=tuple(presences))


def keep_matched_cells(left: Table, is_matched: Flags, right_rows: Indexes) -> Table:
    """Return the left columns of a full join, whose right row indexes are right_rows.

    If all matches of a right row are empty cells, the first stands for its row of NULL.
    """
    is_absent = ~compute_presence_mask(left)
    order = np.argsort(right_rows, kind="stable")
    starts, ends = np.searchsorted(right_rows[order], [right_rows, right_rows + 1])
    is_first = (order[starts] == np.arange(len(order)))[:, None]
    # A right row may be unmatched unless a match is certain.
    is_unmatched = count_ranges(~is_absent[order][:, [0, 2, 1]], starts, ends) == 0
    may_be_null = is_absent[:, 1:2] & is_matched[:, 2:]
    is_null = is_absent[:, 2:] & is_matched[:, 1:2]
    columns, bounds = dict(left.columns), {}
    for name, item in left.bounds.items():
        if name in columns:
            columns[name] = np.where(is_null, math.nan, columns[name])
            nullable_bounds = replace(item, may_be_null=item.may_be_null | may_be_null)
            bounds[name] = nullable_bounds.replace_ranges(is_null, math.nan, math.nan)
            if _is_zero_if_empty(left, name):
                bounds[name + ZERO_SUFFIX] = left.bounds.get(name + ZERO_SUFFIX, item)
    left = replace(left, columns=columns, bounds=bounds)
    return keep_empty_cells(left, is_matched & is_first & is_unmatched)


def _is_zero_if_empty(table: Table, name: str) -> bool:
    """Return whether the column is 0 or NULL in each row whose only cell is empty."""
    item = table.presences[0].empty_bounds.get(name) if len(table.presences) == 1 else None
    return item is not None and bool(_is_zero_or_null(item).all())


def _is_zero_or_null(bounds: Bounds) -> Flags:
    return np.asarray(bounds.is_null | (bounds.lows[:, :1] == 0) & (bounds.highs[:, :1] == 0))


def _assume_empty(table: Table, presence: Presence) -> Table:
    """Return table with the enclosures that each row has if its cell of presence is empty."""
    enclosures = {
        name: item
        for name, item in table.keep_enclosures().bounds.items()
        if name.removesuffix(ZERO_SUFFIX) not in presence.empty_bounds
    }
    return Table(table.row_count, table.columns, enclosures | presence.empty_bounds)


def project_presences(
    evaluator: Evaluator, table: Table, expressions: Mapping[str, Expression]
) -> tuple[Presence, ...]:
    """Return the presences of table with a column added for each of expressions."""
    presences = []
    for presence in table.presences:
        empty_table, bounds = _assume_empty(table, presence), dict(presence.empty_bounds)
        for name, expression in expressions.items():
            bounds[name] = evaluator.evaluate_bounds(expression, empty_table)
        presences.append(Presence(presence.mask, bounds))
    return tuple(presences)


def filter_presences(evaluator: Evaluator, table: Table, condition: Expression) -> Table:
    """Mark a row as present if it could not meet condition with an empty cell."""
    presences = []
    for presence in table.presences:
        bounds = evaluator.evaluate_bounds(condition, _assume_empty(table, presence))
        presences.append(replace(presence, mask=presence.mask | ~bounds.may_be_true))
    return replace(table, presences=tuple(item for item in presences if not item.mask.all()))


def concatenate_presences(
    evaluator: Evaluator, branches: Sequence[tuple[Table, Mapping[str, Expression]]]
) -> tuple[Presence, ...]:
    """Return the presences of a union, given each input and its sources by output column."""
    count, parts = max((len(table.presences) for table, _ in branches), default=0), []
    for table, sources in branches:
        padding = itertools.repeat(Presence(np.ones((table.row_count, 3), np.bool_), {}), count)
        padded_table = replace(table, presences=(*table.presences, *padding)[:count])
        parts.append(project_presences(evaluator, padded_table, sources))
    names = list(branches[0][1])
    return tuple(concatenate_presence_rows(items, names) for items in zip(*parts, strict=True))


def concatenate_presence_rows(
    parts: Sequence[Presence], names: Sequence[str] | None = None
) -> Presence:
    """Return the rows of all parts, with the columns in names, or by default with all."""
    bounds = {
        name: concatenate_bounds([item.empty_bounds[name] for item in parts])
        for name in (parts[0].empty_bounds if names is None else names)
    }
    return Presence(np.concatenate([item.mask for item in parts]), bounds)


def mask_empty_cells(
    evaluator: Evaluator, item: Aggregate | WindowFunction, function: str, table: Table, mask: Flags
) -> Flags:
    """Return mask without the empty cells that would change function over item's inputs."""
    is_positional = isinstance(item, WindowFunction) and item.counts_absent_rows
    # One empty cell changes these functions as much as a full one, so their estimates read only
    # the cells that exceed their noise. A noised test, as in a percentile, selects cells itself.
    needs_certain_cells = (
        evaluator.has_value_tables
        and function in ("min", "max", "count_distinct")
        and bool((mask == mask[:, :1]).all())
        and not table.select_columns(*filter(None, (item.argument, item.condition))).bounds
    )
    for presence in table.presences:
        is_present = presence.mask[:, [1, 1, 2]] if needs_certain_cells else presence.mask
        empty_table = _assume_empty(table, presence)
        is_neutral = ~mask.any(axis=1, keepdims=True)
        if item.condition is not None and not is_positional:
            is_neutral |= ~evaluator.evaluate_bounds(item.condition, empty_table).may_be_true
        if item.argument is not None and not is_positional and function not in ("first", "last"):
            values = evaluator.evaluate_bounds(item.argument, empty_table)
            identity = _IDENTITIES.get(function, math.nan)
            is_neutral |= values.is_null | ((values.lows == identity) & (values.highs == identity))
        if not (is_present | is_neutral).all():
            mask = mask & (is_present | is_neutral)
    return mask


def mask_empty_groups(
    table: Table, mask: Flags, order: Indexes, ranges: tuple[Indexes, Indexes]
) -> Flags:
    """Return the presence mask of groups, which have mask's rows in ranges of order."""
    return np.asarray(count_ranges((mask & compute_presence_mask(table))[order], *ranges) > 0)


def drop_empty_matches(table: Table, noised_names: Sequence[str]) -> Table:
    """Return a result without the rows that an inner join matched with an empty cell.

    A cell that may be only small keeps its row if a column in noised_names shows it as about 0.
    """
    is_kept = np.ones((table.row_count, 1), np.bool_)
    for presence in table.presences:
        is_shown = np.zeros_like(is_kept)
        for item in filter(None, map(presence.empty_bounds.get, noised_names)):
            is_shown |= _is_zero_or_null(item)
        is_kept &= np.where(is_shown, presence.mask[:, 2:], presence.mask[:, :1])
    return table.take_rows(np.flatnonzero(is_kept))


def nullify_empty_matches(matches: Table, left_rows: Indexes) -> Table:
    """Return the right columns of a left join, whose left row indexes are the sorted left_rows.

    If all matches of a left row are empty cells, the first stands for its row of NULL. Only a
    match that is certainly empty loses its estimates, since a small count is more useful than NULL.
    """
    mask = compute_presence_mask(matches)[:, [2, 1, 2]]
    if mask.all():
        return matches
    starts, ends = np.searchsorted(left_rows, [left_rows, left_rows + 1])
    is_first = (starts == np.arange(len(starts)))[:, None]
    match_counts = count_ranges(mask, starts, ends)
    may_be_null, is_null = np.hsplit(is_first & (match_counts[:, 1:] == 0), 2)
    columns, bounds = {}, {}
    for name, values in matches.columns.items():
        columns[name] = np.where(is_null, math.nan, values)
        bounds[name] = create_bounds(values, values)
    for name, item in (bounds | matches.bounds).items():
        nullable_bounds = replace(item, may_be_null=item.may_be_null | may_be_null)
        bounds[name] = nullable_bounds.replace_ranges(is_null, math.nan, math.nan)
    for name, item in matches.bounds.items():
        if _is_zero_if_empty(matches, name):
            bounds[name + ZERO_SUFFIX] = item
    mask |= is_first & (match_counts == mask)[:, [0, 2, 1]]
    return replace(matches, columns=columns, bounds=bounds, presences=create_presences(mask, {}))
