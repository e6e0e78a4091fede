"""The per-patient bound: which rows, and which cells, a patient contributes (see query/plan.py)."""

from collections.abc import Sequence

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.blocks import Block, MergedPartitions
from riverbend.engine.operators.ordering import mark_key_changes, sort_rows
from riverbend.engine.operators.rows import (
    Rows,
    Subset,
    find_mask,
    find_origin,
    is_sparse,
    restrict_rows,
)
from riverbend.engine.scalars.operands import Operand, Predicate, merge_tokens
from riverbend.engine.vectors import AND, AND_NOT, find_bits, invert_bits, scatter_vector


def mark_long_spans(starts: Vector, limit: int) -> Vector:
    """Return the first row of each span that has more than `limit` rows."""
    return kernels.combine_bits(AND_NOT, starts, kernels.mark_last_rows(starts, limit))


def find_kept_rows(block: Block, rows: Rows, limit: int) -> tuple[Vector | None, int]:
    """Return at most `limit` rows of each patient, and the number of patients who have more.

    The rows are a bitmap, or None if they are all rows.
    """
    starts = rows.starts
    long_spans = mark_long_spans(starts, limit)
    if not (excess_count := kernels.count_bits(long_spans)):
        return None, 0
    if rows.finds_groups_directly:
        patients = rows.find_groups(long_spans)
    else:
        patients = rows.select_groups(kernels.compress_vector(long_spans, starts))
    seeds = kernels.compress_vector(block.read_patient_array("seeds"), patients)
    return kernels.bound_spans(starts, find_bits(long_spans), seeds, limit), excess_count


def bound_rows(block: Block, rows: Rows, limit: int) -> tuple[Rows, int]:
    """Return at most `limit` rows of each patient, and the number of patients who have more."""
    if find_origin(rows) is not block:
        kept, excess_count = find_kept_rows(block, rows, limit)
        return rows if kept is None else Subset(rows, kept), excess_count
    # Stored rows are bounded in place, with the stored offsets of the large enough patients.
    first = block.count_small_patients(limit)
    if first == block.patient_count:
        return rows, 0
    patient, count = block.first_patient + first, block.patient_count - first
    offsets = kernels.slice_vector(block.segment.vectors["offsets"], patient, count + 1, 0)
    seeds, mask = block.read_range("seeds", patient, count), find_mask(rows, block)
    mask, excess_count = kernels.bound_patients(mask, offsets, block.first_row, seeds, limit)
    return Subset(block, mask), excess_count


def inherit_vectors(bounded: Subset, rows: Rows, operands: Sequence[Operand]) -> None:
    """Give bounded, which bound_rows made in place, what rows has copied out for operands."""
    tokens = merge_tokens(item for item in operands if item.compute)
    while isinstance(rows, Subset):
        held = [
            item
            for item in rows.vectors
            if item in operands
            or (item.stored_name and not item.is_bitmap and item.tokens <= tokens)
        ]
        if held:
            kept = kernels.compress_vector(bounded.mask, find_mask(rows, bounded.parent))
            for operand in held:
                bounded.vectors[operand] = kernels.compress_vector(rows.vectors[operand], kept)
            return
        rows = rows.parent


def count_bounded_rows(rows: Rows, limit: int) -> tuple[int, int]:
    """Return the length of bound_rows(...), and the number of patients who lose a row."""
    last_rows = kernels.mark_last_rows(rows.starts, limit)
    long_spans = kernels.combine_bits(AND_NOT, rows.starts, last_rows)
    return kernels.count_bits(last_rows), kernels.count_bits(long_spans)


def count_matching_patients(rows: Rows, test: Predicate, sources: Sequence[Operand | None]) -> int:
    """Return how many patients have one of the few rows that satisfy test, which reads sources."""
    if isinstance(rows, MergedPartitions):
        rows = rows.read_unordered(rows, sources)
    origin = find_origin(rows)
    if not all(map(origin.is_stored, sources)):
        return Subset(rows, test.narrow(rows, 0)).count_spans()
    mask = find_mask(rows, origin)
    if origin.is_shared(test):
        matches = kernels.combine_bits(AND, mask, origin.get_vector(test))
    elif any(_is_costly(origin, item) for item in sources if item) and is_sparse(mask):
        # The values are copied out, so that adding them up does not read the column again.
        matches = find_mask(Subset(rows, test.narrow(rows, 0)), origin)
    else:
        matches = test.narrow(origin, mask)
    if origin.is_in_row_order:
        return Subset(origin, matches).count_spans()
    return kernels.count_bits(origin.find_groups(matches))


def _is_costly(origin: Rows, column: Operand) -> bool:
    """Return whether a stored column has over 16 bits, or has to be unpacked."""
    return column.encoding.bit_width > 16 or not origin.is_read_in_place(column)


def drop_cells(rows: Rows, cell: Operand, first_rows: Rows, excess: Vector) -> Rows:
    """Return rows without those that share their patient and cell with an excess first row."""
    is_dropped = kernels.expand_vector(excess, find_mask(first_rows, rows), 0)
    affected = restrict_rows(rows, first_rows.find_groups(excess))
    is_affected = find_mask(affected, rows)
    flags = kernels.compress_vector(is_dropped, is_affected)
    ordered = sort_rows(affected, [cell])
    starts = mark_key_changes(ordered or affected, [cell], affected.starts)
    if ordered:
        flags = kernels.gather_values(flags, ordered.permutation)
    flags = kernels.scan_bits(flags, starts, False)
    if ordered:
        flags = scatter_vector(flags, ordered.permutation)
    return Subset(rows, invert_bits(kernels.expand_vector(flags, is_affected, 0)))
