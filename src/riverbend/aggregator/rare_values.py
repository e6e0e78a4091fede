"""Estimates of MIN, MAX and COUNT(DISTINCT) of a key that also use the cells within their noise.

Such a cell proves nothing alone, but many of them do together. See journal/rare-values.md.
"""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.aggregator.evaluator import Table
from riverbend.aggregator.margins import TotalNoise
from riverbend.aggregator.measures import mask_present_cells
from riverbend.aggregator.ranges import Floats
from riverbend.aggregator.totals import Totals
from riverbend.model.expressions import Expression
from riverbend.model.relations import Group, Scan

# The probability that noise moves any extreme of an aggregate past the true one.
_FALSE_EXTREME_RATE = 0.005
# In standard deviations, the least excess of positive over negative counts that is not noise.
_MIN_SIGN_SCORE = 3.3


def include_rare_values(totals: Totals, group: Group, cells: Table, groups: Table) -> Table:
    """Return groups, the result of group over the scanned cells, with less biased estimates."""
    scan, indexes = group.input, totals.release.row_count_indexes
    assert isinstance(scan, Scan)
    table = totals.release.tables[scan.table_index]
    index = indexes[scan.table_index] if indexes else None
    key_names = [key.name for key in table.keys]
    axes: dict[Expression | None, int] = {
        column: key_names.index(source)
        for column, source in zip(scan.columns, scan.sources, strict=True)
        if source in key_names
    }
    group_axes = {axes.get(key.expression) for key in group.keys}
    # The result has one row for each combination of the other keys, in the order of the cells.
    other_axes = set(range(len(key_names))) - group_axes
    if index is None or None in group_axes or len(other_axes) != 1:
        return groups
    (axis,), shape = other_axes, [len(key.values) for key in table.keys]

    def split_groups(array: NDArray[Any]) -> NDArray[Any]:
        return np.moveaxis(array.reshape(shape), axis, -1).reshape(-1, shape[axis])

    columns, bin_count = dict(groups.columns), table.components[index].bin_count
    for item in group.aggregates:
        is_supported = item.function in ("min", "max", "count_distinct") and item.condition is None
        name = item.output.name
        if not is_supported or axes.get(item.argument) != axis or name not in groups.bounds:
            continue
        if item.function != "count_distinct" and item.output.type.kind == "text":
            continue
        sums = np.array(totals.values[totals.spans[scan.table_index][index]], float)
        values = split_groups(cells.columns[scan.columns[scan.sources.index(key_names[axis])].name])
        order = np.argsort(values[0])[: np.count_nonzero(~np.isnan(values[0]))]
        counts = split_groups(sums.reshape(-1, bin_count).sum(axis=1))[:, order]
        if item.function == "count_distinct":
            is_certain = split_groups(mask_present_cells(totals, scan.table_index)[:, 1])
            rare_counts = count_rare_values(np.where(is_certain[:, order], 0, counts))
            columns[name] = np.minimum(
                columns[name] + rare_counts, groups.bounds[name].highs[:, :1]
            )
        elif len(order):
            noise = totals.noises[scan.table_index][index].sum_copies(bin_count)
            step, combine = (1, np.fmax) if item.function == "max" else (-1, np.fmin)
            extremes = find_last_values(counts[:, ::step], values[0, order][::step], noise)
            columns[name] = combine(columns[name], extremes)
    return replace(groups, columns=columns)


def count_rare_values(counts: Floats) -> Floats:
    """Estimate, for each row of noised counts, how many are positive without their noise.

    Noise is symmetric, so an empty cell is as likely below -t as above t. The estimate is the
    largest significant excess of the cells above t over those below -t, for any threshold t.
    """
    counts = np.take_along_axis(counts, np.argsort(-np.abs(counts), axis=1), axis=1)
    excesses = np.cumsum(np.sign(counts), axis=1)
    is_threshold = np.diff(np.abs(counts), axis=1, append=0) < 0
    is_significant = excesses > _MIN_SIGN_SCORE * np.sqrt(np.arange(1, counts.shape[1] + 1))
    excesses = np.where(is_threshold & is_significant, excesses, 0)
    return np.asarray(excesses.max(axis=1, keepdims=True, initial=0))


def find_last_values(counts: Floats, values: Floats, noise: TotalNoise) -> Floats:
    """Return, for each row of counts, the last of values from which on some cell has patients.

    The proof is a range of 1, 2, 4 or more cells whose total exceeds its noise. NaN means none.
    """
    value_count = len(values)
    lengths = [2**power for power in range(value_count.bit_length())]
    tail = _FALSE_EXTREME_RATE / (counts.size * len(lengths))
    cumulative_counts = np.pad(counts, ((0, 0), (1, 0))).cumsum(axis=1)
    is_proven = np.zeros(counts.shape, np.bool_)
    for length in lengths:
        sums = cumulative_counts[:, length:] - cumulative_counts[:, :-length]
        is_proven[:, : sums.shape[1]] |= sums > noise.sum_copies(length).compute_threshold(tail)
    last_values = values[value_count - 1 - is_proven[:, ::-1].argmax(axis=1)]
    return np.where(is_proven.any(axis=1), last_values, np.nan)[:, None]
