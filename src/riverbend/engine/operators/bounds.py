"""The per-patient bound: which rows, and which cells, a patient contributes (see query/plan.py)."""

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.ordering import mark_key_changes, sort_rows
from riverbend.engine.operators.rows import Rows, Subset, find_mask, restrict_rows
from riverbend.engine.scalars.operands import Operand
from riverbend.engine.vectors import gather_vector, invert_bits, scatter_vector


def find_excess(block: Block, rows: Rows, limit: int) -> Vector | None:
    """Return the rows that exceed `limit` rows per patient, or None if there are none."""
    if rows.length - rows.count_runs() < limit:
        return None
    long_runs = kernels.match_range(32, rows.run_lengths, 0, limit + 1, 2**32 - 1, 0)
    if not kernels.count_bits(long_runs):
        return None
    offsets = kernels.compress_vector(rows.offsets, long_runs)
    lengths = kernels.compress_vector(rows.run_lengths, long_runs)
    seeds = block.read_seeds(rows.select_groups(long_runs))
    return kernels.mark_excess(offsets, lengths, seeds, limit, rows.length)


def bound_rows(block: Block, rows: Rows, limit: int) -> Rows:
    """Return at most `limit` rows of each patient."""
    excess = find_excess(block, rows, limit)
    return rows if excess is None else Subset(rows, invert_bits(excess))


def count_bounded_rows(rows: Rows, limit: int) -> int:
    """Return the length of bound_rows(...), which does not depend on which rows are kept."""
    if limit == 1:
        return rows.count_runs()
    return kernels.sum_values(kernels.clamp_values(32, rows.run_lengths, 0, limit, 0))


def drop_cells(rows: Rows, cell: Operand, first_rows: Rows, excess: Vector) -> Rows:
    """Return rows without those that share their patient and cell with an excess first row."""
    is_dropped = kernels.expand_vector(excess, find_mask(first_rows, rows), 0)
    affected = restrict_rows(rows, first_rows.find_groups(excess))
    is_affected = find_mask(affected, rows)
    flags = kernels.compress_vector(is_dropped, is_affected)
    ordered = sort_rows(affected, [cell])
    starts = mark_key_changes(ordered or affected, [cell], affected.starts)
    if ordered:
        flags = gather_vector(flags, ordered.permutation)
    flags = kernels.scan_bits(flags, starts, False)
    if ordered:
        flags = scatter_vector(flags, ordered.permutation)
    return Subset(rows, invert_bits(kernels.expand_vector(flags, is_affected, 0)))
