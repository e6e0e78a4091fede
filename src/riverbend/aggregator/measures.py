"""Estimates of SQL aggregates from noised totals, and their bounds.

Simulating noise is post-processing, so it needs no secure randomness. Its seed derives from the
totals, so that a result reads the same every time.
"""

import math
import zlib
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.random import Generator, default_rng

from riverbend.aggregator.bounds import (
    FIRST_REPLICATE,
    Bounds,
    compute_deviations,
    create_bounds,
    get_centers,
)
from riverbend.aggregator.bounds_arithmetic import apply_monotonic
from riverbend.aggregator.loss_bounds import LossBound
from riverbend.aggregator.margins import TotalNoise
from riverbend.aggregator.ranges import Flags, Floats, compute_discrete_ranks
from riverbend.aggregator.totals import Totals
from riverbend.model.release import Component, Measure
from riverbend.privacy.sensitivity import match_continuous_scale

# Array widths are multiples of 40, so that 2.5% of a width is a whole rank.
_WIDTH_STEP = 40
_MIN_WIDTH, _MAX_WIDTH = 80, 1_000
_TARGET_ELEMENT_COUNT = 200_000
# The probability that any total of a result is outside its enclosure.
_ENCLOSURE_ERROR = 0.005
# The arguments of the moment generating function that Chernoff's bound tries, times the scale.
_CHERNOFF_FRACTIONS = np.geomspace(1e-3, 0.99, 200)
# Below this scale, rounded continuous noise has another variance than discrete noise.
_MIN_CONTINUOUS_SCALE = 2
# The probability that noise makes the estimates read a table's empty cells.
_FALSE_PRESENCE_RATE = 0.001


def choose_width(value_count: int) -> int:
    """Return the width of bounds: smaller for larger releases, to bound the work."""
    width = _TARGET_ELEMENT_COUNT // max(value_count, 1) // _WIDTH_STEP * _WIDTH_STEP
    return max(_MIN_WIDTH, min(width, _MAX_WIDTH))


def _compute_enclosure_margin(totals: Totals, noise: TotalNoise) -> float:
    """Return Chernoff's bound on noise."""
    exponent = math.log(2 * len(totals.values) / _ENCLOSURE_ERROR)
    if noise.is_gaussian:
        return math.floor(noise.deviation * math.sqrt(2 * exponent))
    fractions, scale = _CHERNOFF_FRACTIONS, noise.scale
    log_moments = 2 * math.log(-math.expm1(-1 / scale)) - np.log(
        np.expm1((fractions - 1) / scale) * np.expm1((-fractions - 1) / scale)
    )
    margins = (exponent + noise.sample_count * log_moments) * scale / fractions
    return float(np.floor(np.min(margins)))


def compute_enclosure_factor(totals: Totals) -> float:
    """Return the radius of a total's enclosure, in standard deviations of its noise."""
    noise = totals.get_heaviest_noise()._replace(scale=1e6)
    return _compute_enclosure_margin(totals, noise) / noise.deviation


def _simulate_noise(generator: Generator, noise: TotalNoise, shape: tuple[int, int]) -> Floats:
    if noise.is_gaussian:
        return np.rint(generator.standard_normal(shape) * noise.deviation)
    if noise.scale < _MIN_CONTINUOUS_SCALE:
        probability = -math.expm1(-1 / noise.scale)
        first, second = generator.negative_binomial(noise.sample_count, probability, (2, *shape))
        return np.asarray(first - second, np.float64)
    # A sum of Laplace samples is normal, with a variance that has a gamma distribution.
    factors = np.sqrt(2 * generator.standard_gamma(noise.sample_count, shape))
    factors *= generator.standard_normal(shape)
    return np.asarray(np.rint(factors * match_continuous_scale(noise.scale)))


def bound_totals(totals: Totals, span: slice, total_noise: TotalNoise, width: int) -> Bounds:
    """Return the bounds of the totals in span. Every total has its own simulated noise."""
    values = np.array(totals.values[span], "<f8")[:, None]
    generator = default_rng([span.start, zlib.crc32(values.tobytes())])
    shape = len(values), (width - FIRST_REPLICATE) // 2
    margin = _compute_enclosure_margin(totals, total_noise)
    noise = _simulate_noise(generator, total_noise, shape).clip(-margin, margin)
    lows = np.hstack([values - margin, values, values + noise, values - noise])
    return create_bounds(lows, np.hstack([values + margin, lows[:, 1:]]))


def mask_present_cells(
    totals: Totals, table_index: int, indexes: tuple[int, int] | None = None
) -> Flags:
    """Return whether each cell has patients: by the estimates, certainly, and possibly.

    With the component indexes of a count and a sum, only the rows that enter them are considered.
    """
    release, noises = totals.release, totals.noises[table_index]
    table, sums, margins = release.tables[table_index], [], []
    for item, span, noise in zip(table.components, totals.spans[table_index], noises, strict=True):
        sums.append(np.array(totals.values[span], float).reshape(table.cell_count, -1).sum(axis=1))
        margins.append(_compute_enclosure_margin(totals, noise.sum_copies(item.bin_count)))
    mask = np.ones((table.cell_count, 3), np.bool_)
    exceeds_noise = margins < np.abs(sums).T
    index = release.row_count_indexes[table_index] if release.row_count_indexes else None
    if indexes:
        index, exceeds_noise = indexes[0], exceeds_noise[:, indexes]
    mask[:, 1] = is_certain = exceeds_noise.any(axis=1)
    if index is None:
        return mask
    mask[:, 0] = mask[:, 2] = is_certain | (sums[index] + margins[index] > 0)
    if is_certain.any():
        shape = [len(key.values) for key in table.keys]
        noise = noises[index].sum_copies(table.components[index].bin_count)
        counts, is_uncertain = sums[index].reshape(shape), ~mask[:, 1].reshape(shape)
        mask[:, 0] &= ~_estimate_empty_cells(counts, is_uncertain, noise).ravel()
    return mask


def _estimate_empty_cells(counts: Floats, is_uncertain: Flags, noise: TotalNoise) -> Flags:
    """Return the uncertain cells that the estimates take as empty. Each axis is a key.

    Those are the sets of cells whose total count noise explains. A test of each cell would drop the
    small cells with negative noise, and keep the others. The sets are all uncertain cells, those
    outside rare key values, and those of a key's values that seem to have no patient.
    """

    def has_patients(cell_counts: Floats) -> bool:
        total, total_noise = float(cell_counts.sum()), noise.sum_copies(cell_counts.size)
        return total > 0 and total > total_noise.compute_margin(_FALSE_PRESENCE_RATE)

    is_rare, candidates = np.zeros_like(is_uncertain), [is_uncertain]
    for axis in range(counts.ndim if counts.ndim > 1 else 0):
        is_unused = np.zeros_like(is_uncertain)
        for index in range(counts.shape[axis]):
            cells = (slice(None),) * axis + (index,)
            if has_patients(counts[cells][is_uncertain[cells]]):
                is_rare[cells] = True
            else:
                is_unused[cells] = is_uncertain[cells].all()
        candidates.append(is_unused)
    candidates.append(is_uncertain & ~is_rare)
    empty_sets = [cells & (not has_patients(counts[cells])) for cells in candidates]
    return np.asarray(np.logical_or.reduce(empty_sets))


def estimate_measure(
    totals: Totals, table_index: int, measure: Measure, components: Sequence[Bounds]
) -> tuple[Floats, Bounds]:
    """Return measure for each cell, in the representation of its type, and its bounds."""
    table = totals.release.tables[table_index]
    first_index, last_index = measure.component_indexes[0], measure.component_indexes[-1]
    component, noise = table.components[last_index], totals.noises[table_index][first_index]
    unit = 10.0 ** (measure.type.scale - component.scale)
    moments = [components[index] for index in measure.component_indexes]
    first_totals = get_centers(moments[0].lows).reshape(table.cell_count, -1)
    if measure.function in ("count", "sum"):
        bounds = _scale_bounds(moments[0], unit)
        if losses := totals.compute_sum_losses(table_index, measure):
            below, above = np.array(losses, np.float64)[:, :, None]
            bounds = replace(bounds, lows=bounds.lows - below, highs=bounds.highs + above)
        return first_totals * unit, bounds
    loss = totals.find_loss_bound(table_index, measure) or LossBound(0)
    count_noise = noise.sum_copies(table.components[first_index].bin_count)
    kept_counts = first_totals.sum(axis=1, keepdims=True)
    max_kept_counts = np.abs(kept_counts) + count_noise.compute_margin()
    lost_counts = max_kept_counts.clip(loss.max_count, loss.max_count + loss.hidden_count)
    limits: tuple[float, float] = component.lower * unit, component.upper * unit
    if component.kind == "histogram":
        values = _estimate_quantile(first_totals, component, measure)
        bounds = _bound_quantile(totals, moments[0], component, measure, noise, lost_counts)
    elif measure.function == "mean":
        values, bounds = _estimate_mean(moments, component)
    else:
        values, bounds = _estimate_variance(moments, component, measure)
        limits = 0.0, ((component.upper - component.lower) * unit) ** 2 / 2
        unit **= 2
    # Replicates stay unclipped, since clipping would bias a sum over cells.
    lows, highs = bounds.lows * unit, bounds.highs * unit
    clamping = totals.find_clamping_bound(component)
    if component.kind != "histogram" and (any(loss) or clamping):
        counts = np.maximum(moments[0].lows, 0.5)
        shares = lost_counts / (lost_counts + counts), loss.max_count / (loss.max_count + counts)
        clamped_count = clamping.hidden_count * component.max_contributions if clamping else 0
        lows, highs = _widen_moment(lows, highs, measure, limits, *shares, clamped_count / counts)
    lows[:, 0], highs[:, 0] = lows[:, 0].clip(*limits), highs[:, 0].clip(*limits)

    # A cell that may be empty has no estimate, and its interval is the whole range.
    min_count = 2 if measure.function == "var_samp" else 1
    spare_counts = kept_counts - min_count
    is_unknown = spare_counts < count_noise.compute_margin()
    margin = _compute_enclosure_margin(totals, count_noise)
    may_be_null = is_unknown | (spare_counts < margin)
    bounds = Bounds(lows, highs, may_be_null, may_be_null | (component.kind == "histogram"))
    values = np.where(is_unknown, math.nan, np.clip(values * unit, *limits))
    return values, bounds.replace_ranges(is_unknown, *limits)


def _widen_moment(
    lows: Floats,
    highs: Floats,
    measure: Measure,
    limits: tuple[float, float],
    lost_shares: Floats,
    shown_shares: Floats,
    clamped_shares: Floats,
) -> tuple[Floats, Floats]:
    """Return the ends of a mean or a variance without the request's limits.

    Cut-off rows with any values are at most lost_shares of a cell, of which a release has shown
    shown_shares. The others, and the clamped values, at most double its sum, or that of its
    squared deviations. As for a sum, a clamped value is assumed to have the sign of a bound.
    """
    low, high = limits
    is_clamped, is_mean = clamped_shares > 0, measure.function == "mean"
    max_rises = high - highs if is_mean else np.full_like(highs, 2 * high)
    sizes = np.maximum(np.abs(lows), np.abs(highs))
    rises = lost_shares * max_rises
    if low >= 0:
        rises = np.minimum(rises, np.maximum(shown_shares * max_rises, sizes))
    falls = lost_shares * np.maximum(lows - low, 0)
    if high > 0:
        rises = np.maximum(rises, is_clamped * sizes)
    else:
        rises = rises + np.minimum(clamped_shares, 1) * -high
    if low < 0:
        falls = np.maximum(falls, is_clamped * sizes)
    else:
        falls = falls + np.minimum(clamped_shares, 1) * low
    return (lows - falls).clip(low, high), (highs + rises).clip(low, high)


def _scale_bounds(bounds: Bounds, unit: float) -> Bounds:
    if unit == 1:
        return bounds
    return replace(bounds, lows=bounds.lows * unit, highs=bounds.highs * unit)


def _divide(sums: Floats, counts: Floats) -> Floats:
    # A count that is not positive stands for a tiny count, and so an extreme ratio.
    return np.asarray(sums / np.maximum(counts, 0.5))


def _estimate_mean(moments: Sequence[Bounds], component: Component) -> tuple[Floats, Bounds]:
    ratios = apply_monotonic(_divide, moments[1], moments[0])
    lows, highs = (
        (ends + (component.lower + component.upper)) / 2 for ends in (ratios.lows, ratios.highs)
    )
    margin = component.rounding_margin
    return get_centers(lows), create_bounds(lows - margin, highs + margin)


def _estimate_variance(
    moments: Sequence[Bounds], component: Component, measure: Measure
) -> tuple[Floats, Bounds]:
    counts = moments[0]
    means, squares = (apply_monotonic(_divide, sums, counts) for sums in moments[1:])
    squared_width = (component.upper - component.lower) ** 2
    offset = squared_width // component.divisor // 2
    lows = (squares.lows + offset) * component.divisor - np.maximum(-means.lows, means.highs) ** 2
    highs = (squares.highs + offset) * component.divisor - np.clip(0, means.lows, means.highs) ** 2
    values = np.clip(get_centers(lows), 0, squared_width) / 4
    # Each square was rounded down to a multiple of divisor.
    lows, highs = lows / 4, (highs + component.divisor - 1) / 4
    highs[:, 0] = np.minimum(highs[:, 0], squared_width / 4)
    lows[:, 0] = np.minimum(lows[:, 0], highs[:, 0])
    if margin := component.rounding_margin:
        # Rounding the values changes their standard deviation by at most margin.
        lows -= 2 * margin * np.sqrt(np.maximum(lows, 0))
        highs += 2 * margin * np.sqrt(np.maximum(highs, 0)) + margin**2
    bounds = create_bounds(lows, highs)
    if measure.function == "var_samp":
        values *= _divide(get_centers(counts.lows), get_centers(counts.lows) - 1)
        corrections = apply_monotonic(lambda ends: 1 + 1 / np.maximum(ends - 1, 1), counts)
        bounds = apply_monotonic(np.multiply, bounds, corrections)
    return values, bounds


def _compute_positions(cumulative_counts: Floats, measure: Measure) -> Floats:
    """Return the 0-based rank of each cell's quantile, with a fraction if it is interpolated."""
    counts = cumulative_counts[:, -1:]
    if measure.function == "quantile_disc":
        return compute_discrete_ranks(counts, measure.fraction)
    return (counts - 1) * measure.fraction


def _list_bin_limits(component: Component) -> tuple[Floats, Floats]:
    starts, ends = np.array([component.bin_starts, component.bin_ends], np.float64)
    return starts - component.rounding_margin, ends + component.rounding_margin


def _estimate_quantile(histograms: Floats, component: Component, measure: Measure) -> Floats:
    cumulative_counts = np.cumsum(histograms, axis=1)
    positions = _compute_positions(cumulative_counts, measure)
    low = _find_ranked_value(cumulative_counts, np.floor(positions), component)
    high = _find_ranked_value(cumulative_counts, np.ceil(positions), component)
    return np.asarray(low + (high - low) * (positions % 1))


def _find_ranked_value(cumulative_counts: Floats, ranks: Floats, component: Component) -> Floats:
    """Return the value of the row at each 0-based rank, interpolated within its bin.

    Noised cumulative counts are not monotonic. Counting the bins below the rank sorts them in
    effect. Clamping negative bins to 0 instead would pull every quantile toward the middle.
    """
    targets = ranks + 0.5
    is_below = cumulative_counts < targets
    bins = np.minimum(is_below.sum(axis=1, keepdims=True), component.bin_count - 1)
    counts_before = np.where(is_below, cumulative_counts, 0).max(axis=1, keepdims=True)
    counts_after = np.where(is_below, math.inf, cumulative_counts).min(axis=1, keepdims=True)
    fractions = _divide(targets - counts_before, counts_after - counts_before)
    starts, ends = (limits[bins] for limits in _list_bin_limits(component))
    return np.asarray(starts + np.clip(fractions, 0, 1) * (ends - starts))


def _bound_quantile(
    totals: Totals,
    histograms: Bounds,
    component: Component,
    measure: Measure,
    bin_noise: TotalNoise,
    lost_counts: Floats,
) -> Bounds:
    """Return the range from the first to the last bin at which a cumulative count crosses the rank.

    Each replicate moves all cumulative counts by one number of standard deviations, so the
    interval has every bin that a test at that bin alone would not reject. Up to lost_counts rows of
    each cell were cut off, which may all be below or above the others.
    """
    bin_count, fraction = component.bin_count, measure.fraction
    cumulative_counts = get_centers(histograms.lows).reshape(-1, bin_count).cumsum(axis=1)
    positions = _compute_positions(cumulative_counts, measure)
    # The standard deviation of (cumulative count - fraction * count), relative to that of a bin.
    sizes = np.arange(1, bin_count + 1)
    spreads = np.sqrt((1 - fraction) ** 2 * sizes + fraction**2 * (bin_count - sizes))
    # The noise at the estimate's bin gives two quantiles of one histogram their correlation.
    noise = (
        compute_deviations(histograms.lows).reshape(len(positions), bin_count, -1).cumsum(axis=1)
    )
    bins = np.minimum((cumulative_counts < positions + 0.5).sum(axis=1), bin_count - 2)
    errors = noise[np.arange(len(bins)), bins] - fraction * noise[:, -1]
    scores = np.nan_to_num(errors / spreads[bins, None])
    is_exact = _compute_enclosure_margin(totals, bin_noise) == 0
    deviation = 0 if is_exact else bin_noise.deviation
    enclosure_shifts = np.ceil(compute_enclosure_factor(totals) * deviation * spreads)
    counts = cumulative_counts[:, :, None] + spreads[:, None] * scores[:, None, :]

    def find_values(monotonic_counts: Floats, limits: Floats, weight: int) -> Floats:
        low, high = (
            limits[(monotonic_counts[:, :-1] < ranks[:, None] + 0.5).sum(axis=1)]
            for ranks in (np.floor(positions), np.ceil(positions))
        )
        return np.asarray(low + (high - low) * (positions % 1 if is_exact else weight))

    starts, ends = _list_bin_limits(component)
    counts[:, :, 0] = cumulative_counts + enclosure_shifts
    lows = find_values(
        np.maximum.accumulate(counts, axis=1) + lost_counts[:, None] * (1 - fraction), starts, 0
    )
    counts[:, :, 0] = cumulative_counts - enclosure_shifts
    counts -= lost_counts[:, None] * fraction
    highs = find_values(np.minimum.accumulate(counts[:, ::-1], axis=1)[:, ::-1], ends, 1)
    return create_bounds(lows, highs)
