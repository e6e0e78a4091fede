"""Ranks and distinct counts of overlapping ranges of rows, without listing the ranges' rows.

Both descend a wavelet matrix, in one pass for each bit of the longest span's length. Each range is
nonempty and lies within one span.
"""

from collections.abc import Callable

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.ordering import mark_key_changes, sort_rows
from riverbend.engine.operators.rows import Permuted, Rows
from riverbend.engine.scalars.operands import Operand
from riverbend.engine.vectors import (
    add_vectors,
    compute_offsets,
    concatenate_vectors,
    convert_vector,
    create_sequence,
    invert_bits,
    match_less,
    to_numpy,
)


def find_ranked_rows(
    rows: Rows, key: Operand, lows: Vector, highs: Vector, ranks: Vector
) -> Vector:
    """Return the index of the row of each range that a sort by key would put at its rank."""
    permutation, firsts = _sort_spans(rows, key).permutation, _find_first_rows(rows)
    positions = kernels.scatter_values(create_sequence(0, rows.length), permutation)
    found, _ = _descend_matrix(
        add_vectors(positions, firsts, -1), lows, highs, lambda _, counts: match_less(ranks, counts)
    )
    return kernels.gather_values(
        permutation, add_vectors(found, kernels.gather_values(firsts, lows))
    )


def count_distinct_keys(rows: Rows, key: Operand, lows: Vector, highs: Vector) -> Vector:
    """Return the number of each range's rows whose previous equal row is before the range."""
    ordered, origins = _sort_spans(rows, key), add_vectors(_find_first_rows(rows), -1)
    previous = add_vectors(
        kernels.slice_vector(ordered.permutation, -1, rows.length, 0), origins, -1
    )
    # Rows are numbered from 1 within their span, and 0 stands for none.
    previous = kernels.blend_values(32, mark_key_changes(ordered, [key], rows.starts), 0, previous)
    limits = add_vectors(lows, kernels.gather_values(origins, lows), -1)
    _, counts = _descend_matrix(
        kernels.scatter_values(previous, ordered.permutation),
        lows,
        highs,
        lambda bounds, _: match_less(limits, bounds),
        int(to_numpy(limits).max(initial=0)),
    )
    return counts


def _sort_spans(rows: Rows, key: Operand) -> Permuted:
    return sort_rows(rows, [key]) or Permuted(rows, create_sequence(0, rows.length))


def _find_first_rows(rows: Rows) -> Vector:
    return kernels.broadcast_spans(rows.offsets, rows.starts)


def _descend_matrix(
    values: Vector,
    lows: Vector,
    highs: Vector,
    match_excess: Callable[[Vector, Vector], Vector],
    max_bound: int = 0,
) -> tuple[Vector, Vector]:
    """Return each range's largest bound that is no excess, and its count of smaller values.

    match_excess receives such bounds and counts. Bounds reach max_bound and the largest value.
    """
    bounds = counts = kernels.fill_vector(lows.length, 32, 0)
    for bit in reversed(range(int(to_numpy(values).max(initial=max_bound)).bit_length())):
        is_clear = kernels.match_range(32, values, 0, 0, (1 << bit) - 1, 0)
        offsets, clear_count = (
            compute_offsets(convert_vector(is_clear, 32)),
            kernels.count_bits(is_clear),
        )
        clear_lows, clear_highs = (kernels.gather_values(offsets, ends) for ends in (lows, highs))
        next_bounds = add_vectors(bounds, 1 << bit)
        next_counts = add_vectors(counts, add_vectors(clear_highs, clear_lows, -1))
        is_excess = match_excess(next_bounds, next_counts)
        bounds = kernels.blend_values(32, is_excess, bounds, next_bounds)
        counts = kernels.blend_values(32, is_excess, counts, next_counts)
        # The values with a clear bit move to the front, and each range follows one of its halves.
        lows, highs = (
            kernels.blend_values(
                32, is_excess, clear, kernels.combine_values(32, ends, 1, clear, -1, clear_count, 0)
            )
            for ends, clear in ((lows, clear_lows), (highs, clear_highs))
        )
        others = add_vectors(kernels.compress_vector(values, invert_bits(is_clear)), -(1 << bit))
        values = concatenate_vectors([kernels.compress_vector(values, is_clear), others])
    return bounds, counts
