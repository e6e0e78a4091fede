"""Sorts rows, and reduces ranges of them. Arrays have one row per table row, and NaN is NULL."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

Flags = NDArray[np.bool_]
Floats = NDArray[np.floating]
Indexes = NDArray[np.intp]

REDUCTIONS: dict[str, tuple[np.ufunc, float]] = {
    "sum": (np.add, 0.0),
    "product": (np.multiply, 1.0),
    "min": (np.minimum, math.inf),
    "max": (np.maximum, -math.inf),
}


def sort_rows(sort_columns: Sequence[Floats], row_count: int) -> Indexes:
    """Return the row indexes in the order of sort_columns, with ties in row order."""
    return np.lexsort([np.arange(row_count), *reversed(sort_columns)])


def find_runs(sorted_columns: Sequence[Floats], row_count: int) -> tuple[Indexes, Indexes]:
    """Return, for each row, the start and exclusive end of its run of equal rows."""
    is_start = np.zeros(row_count, np.bool_)
    is_start[:1] = True
    for column in sorted_columns:
        is_start[1:] |= column[1:] != column[:-1]
    boundaries = np.append(np.flatnonzero(is_start), row_count)
    run_numbers = np.cumsum(is_start)
    return boundaries[run_numbers - 1], boundaries[run_numbers]


def reduce_ranges(function: str, values: Floats, starts: Indexes, ends: Indexes) -> Floats:
    """Reduce the non-NULL values[start:end] of each range, or give NULL if there are none.

    Each range is split into blocks whose sizes are the bits of its length, so overlapping
    frames cost O(n log n) in total.
    """
    operation, identity = REDUCTIONS[function]
    is_null = np.isnan(values)
    blocks = np.where(is_null, identity, values)
    results = np.full((len(starts), values.shape[1]), identity, values.dtype)
    positions, lengths = starts.copy(), ends - starts
    for bit in range(int(lengths.max(initial=0)).bit_length()):
        size = 1 << bit
        rows = np.flatnonzero(lengths & size)
        results[rows] = operation(results[rows], blocks[positions[rows]])
        positions[rows] += size
        blocks = operation(blocks[:-size], blocks[size:])
    has_value = count_ranges(~is_null, starts, ends) > 0
    return np.where(has_value, results, math.nan)


def count_ranges(mask: Flags, starts: Indexes, ends: Indexes) -> Floats:
    """Return the number of flagged rows in each range."""
    prefix_counts = np.zeros((len(mask) + 1, mask.shape[1]))
    np.cumsum(mask, axis=0, out=prefix_counts[1:])
    return prefix_counts[ends] - prefix_counts[starts]


def take_or_null(values: Floats, indexes: Indexes) -> Floats:
    """Return the rows of values at indexes, where index -1 gives NULL."""
    return np.concatenate([values, np.full((1, values.shape[1]), math.nan)])[indexes]


def compute_discrete_ranks(counts: Floats, fraction: float) -> Floats:
    """Return the 0-based rank of quantile_disc among counts sorted values."""
    return np.asarray(np.maximum(np.ceil(np.round(counts * fraction, 6)), 1) - 1)


def aggregate_sorted_ranges(
    function: str, values: Floats, starts: Indexes, ends: Indexes, fraction: float
) -> Floats:
    """Return count_distinct or a quantile of the non-NULL values[start:end] of each range."""
    ranges = list(zip(starts.tolist(), ends.tolist(), strict=True))
    by_range = {
        (start, end): _aggregate_sorted(function, values[start:end], fraction)
        for start, end in set(ranges)
    }
    return np.array([by_range[key] for key in ranges]).reshape(-1, values.shape[1])


def _aggregate_sorted(function: str, values: Floats, fraction: float) -> Floats:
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
