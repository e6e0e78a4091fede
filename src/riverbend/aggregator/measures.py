"""Estimates of SQL aggregates from noised totals, with replicates for their intervals.

A replicate is the totals plus simulated noise of the same distribution as the real noise. Any
function of the totals is evaluated on every replicate, and the central 95% of the outcomes is its
interval (journal/intervals.md). This is post-processing, so the simulation needs no secure
randomness; its seed is fixed so that a result reads the same every time.

Arrays have the estimate at index 0 of their last axis, followed by the replicates. NaN is NULL.
"""

import functools
import math
import zlib
from collections.abc import Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.random import default_rng
from numpy.typing import NDArray

from riverbend.aggregator.margins import (
    TAIL_PROBABILITY,
    compute_margin,
    match_continuous_scale,
)
from riverbend.model.release import CellTable, Component, Measure

Floats = NDArray[np.float64]

# Array widths are multiples of 40, so that 2.5% of a width is a whole rank.
_WIDTH_STEP = 40
_MIN_WIDTH, _MAX_WIDTH = 80, 1_000
_TARGET_ELEMENT_COUNT = 100_000
_POOL_SIZE = 2**15


def choose_width(value_count: int) -> int:
    """Return 1 + the number of replicates: fewer for larger releases, to bound the work."""
    width = _TARGET_ELEMENT_COUNT // max(value_count, 1) // _WIDTH_STEP * _WIDTH_STEP
    return max(_MIN_WIDTH, min(width, _MAX_WIDTH))


@functools.lru_cache(maxsize=32)
def _generate_noise_pool(owner_count: int, width: int) -> Floats:
    """Return overlapping rows of sums of owner_count Laplace samples of scale 1."""
    generator = default_rng(owner_count)
    gammas = generator.standard_gamma(owner_count, (2, _POOL_SIZE + width))
    return sliding_window_view(gammas[0] - gammas[1], width)


@functools.cache
def _generate_row_permutation() -> NDArray[np.int64]:
    return default_rng(0).permutation(_POOL_SIZE)


def simulate_replicates(
    totals: Sequence[int], first_index: int, scale: float, owner_count: int, width: int
) -> Floats:
    """Return totals with replicates. first_index is their offset in the partial."""
    positions = np.arange(first_index, first_index + len(totals)) % _POOL_SIZE
    values = _generate_noise_pool(owner_count, width)[_generate_row_permutation()[positions]]
    values *= match_continuous_scale(scale)
    values[:, 0] = 0
    values += np.array(totals, np.float64)[:, None]
    return values


def estimate_measure(
    table: CellTable,
    measure: Measure,
    components: Sequence[Floats],
    scales: Sequence[float],
    owner_count: int,
) -> Floats:
    """Return measure for each cell, in the representation of its type."""
    first_index, last_index = measure.component_indexes[0], measure.component_indexes[-1]
    component = table.components[last_index]
    unit = 10.0 ** (measure.type.scale - component.scale)
    if measure.function in ("count", "sum"):
        return components[first_index] if unit == 1 else components[first_index] * unit
    if component.kind == "histogram":
        histograms = components[first_index].reshape(table.cell_count, component.bin_count, -1)
        counts = histograms[:, :, 0].sum(axis=1)
        values = _estimate_quantile(histograms, component, measure) * unit
        limits = (component.lower * unit, component.upper * unit)
    else:
        counts = components[first_index][:, 0]
        moments = [components[index] for index in measure.component_indexes]
        if measure.function == "mean":
            values = _divide(moments[1], moments[0])
            values += component.lower + component.upper
            if component.rounding_margin:
                values += 2 * component.rounding_margin * _choose_signs(moments[1], measure)
            values *= unit / 2
            limits = (component.lower * unit, component.upper * unit)
        else:
            values = _estimate_variance(moments, component, measure) * unit**2
            limits = (0.0, ((component.upper - component.lower) * unit) ** 2 / 2)
    np.clip(values, *limits, out=values)

    # A cell that may be empty has no estimate, and its interval is the whole range.
    draw_count = owner_count * table.components[first_index].bin_count
    min_count = 2 if measure.function == "var_samp" else 1
    is_unknown = counts < compute_margin(scales[first_index], draw_count) + min_count
    values[is_unknown, 0::2], values[is_unknown, 1::2] = limits
    values[is_unknown, 0] = math.nan
    return values


def _choose_signs(totals: Floats, measure: Measure) -> Floats:
    """Return 0 for each estimate, and for each replicate -1 or 1: the end that an error takes.

    The choice differs by measure and cell, or the errors would cancel in a difference.
    """
    seed = zlib.crc32(totals[0, ..., :2].tobytes(), zlib.crc32(measure.name.encode()))
    signs = np.where(default_rng(seed).random((len(totals), totals.shape[-1])) < 0.5, 1.0, -1.0)
    signs[:, 0] = 0
    return signs


def _divide(sums: Floats, counts: Floats) -> Floats:
    # A replicate whose count is not positive stands for a tiny count, and so an extreme ratio.
    divisors = np.maximum(counts, 0.5)
    return np.divide(sums, divisors, out=divisors)


def _estimate_variance(moments: Sequence[Floats], component: Component, measure: Measure) -> Floats:
    counts, centered_sums, centered_squares = moments
    squared_width = (component.upper - component.lower) ** 2
    offset = squared_width // component.divisor // 2
    mean_squares = (_divide(centered_squares, counts) + offset) * component.divisor
    signs = _choose_signs(centered_squares, measure)
    # Each square was rounded down to a multiple of divisor.
    mean_squares += (signs > 0) * (component.divisor - 1)
    variances = np.clip(mean_squares - _divide(centered_sums, counts) ** 2, 0, squared_width) / 4
    if component.rounding_margin:
        variances = np.maximum(np.sqrt(variances) + signs * component.rounding_margin, 0) ** 2
    if measure.function == "var_samp":
        variances *= _divide(counts, counts - 1)
    return variances


def compute_discrete_ranks(counts: Floats, fraction: float) -> Floats:
    """Return the 0-based rank of quantile_disc among counts sorted values."""
    return np.asarray(np.maximum(np.ceil(np.round(counts * fraction, 6)), 1) - 1)


def _estimate_quantile(histograms: Floats, component: Component, measure: Measure) -> Floats:
    cumulative_counts = np.cumsum(histograms, axis=1)
    counts = np.round(cumulative_counts[:, -1])
    # A row can lie anywhere in its bin, so each replicate takes one end of the bin.
    takes_end = _choose_signs(histograms, measure) > 0
    if measure.function == "quantile_disc":
        ranks = compute_discrete_ranks(counts, measure.fraction)
        return _find_ranked_value(cumulative_counts, ranks, component, takes_end)
    positions = (counts - 1) * measure.fraction
    ranks = np.floor(positions)
    low = _find_ranked_value(cumulative_counts, ranks, component, takes_end)
    high = _find_ranked_value(cumulative_counts, np.ceil(positions), component, takes_end)
    return np.asarray(low + (high - low) * (positions - ranks))


def _find_ranked_value(
    cumulative_counts: Floats, ranks: Floats, component: Component, takes_end: NDArray[np.bool_]
) -> Floats:
    """Return the value of the row at each 0-based rank.

    Noised cumulative counts are not monotonic. Counting the bins below the rank sorts them in
    effect. Clamping negative bins to 0 instead would pull every quantile toward the middle.
    """
    targets = ranks[:, None, :] + 0.5
    is_below = cumulative_counts < targets
    bins = np.minimum(is_below.sum(axis=1), component.bin_count - 1)
    # Only the estimate is interpolated within its bin.
    is_below, counts = is_below[:, :, 0], cumulative_counts[:, :, 0]
    counts_before = np.where(is_below, counts, 0).max(axis=1)
    counts_after = np.where(is_below, math.inf, counts).min(axis=1)
    fractions = takes_end.astype(np.float64)
    fractions[:, 0] = _divide(targets[:, 0, 0] - counts_before, counts_after - counts_before)
    starts, ends = np.array(component.bin_starts)[bins], np.array(component.bin_ends)[bins]
    starts, ends = starts - component.rounding_margin, ends + component.rounding_margin
    return np.asarray(starts + np.clip(fractions, 0, 1) * (ends - starts))


def compute_intervals(values: Floats) -> tuple[Floats, Floats]:
    """Return the ends of the central 95% of each row's replicates, widened to its estimate.

    A NULL replicate, such as the logarithm of a negative count, counts against both tails.
    """
    replicates = np.sort(values[:, 1:], axis=1)
    valid_counts = np.count_nonzero(replicates == replicates, axis=1)
    tail_index = round(values.shape[1] * TAIL_PROBABILITY) - 1
    low_indexes = np.maximum(tail_index - (replicates.shape[1] - valid_counts), 0)
    rows = np.arange(len(values))
    return (
        np.fmin(replicates[rows, low_indexes], values[:, 0]),
        np.fmax(replicates[rows, valid_counts - 1 - low_indexes], values[:, 0]),
    )
