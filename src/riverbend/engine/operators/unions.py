"""UNION ALL. Its rows are merged only if more is read than which patients have any."""

from collections.abc import Sequence
from functools import partial, reduce

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import MAX_ROW_COUNT, Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.rows import ROW, Extended, Rows
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.choices import unify_terms
from riverbend.engine.scalars.operands import Operand, create_column, merge_tokens
from riverbend.engine.vectors import (
    OR,
    add_vectors,
    convert_vector,
    create_ones,
    find_bits,
    invert_bits,
    widen_vector,
)
from riverbend.model import relations


class UnionRows(Rows):
    """The rows of all branches. sources[column][i] is that column in branches[i]."""

    def __init__(self, branches: Sequence[Rows], sources: dict[Operand, list[Operand]]) -> None:
        super().__init__()
        self._branches = branches
        self._sources = sources

    @cached_property
    def length(self) -> int:
        return sum(branch.length for branch in self._branches)

    @cached_property
    def groups(self) -> Vector:
        return reduce(
            partial(kernels.combine_bits, OR), (branch.groups for branch in self._branches)
        )

    @cached_property
    def starts(self) -> Vector:
        patients = self._interleave(
            [
                kernels.broadcast_spans(find_bits(item.groups), item.starts)
                for item in self._branches
            ]
        )
        return kernels.mark_changes(
            patients, kernels.slice_vector(create_ones(1), 0, self.length, 0)
        )

    @cached_property
    def _masks(self) -> list[Vector]:
        """For each later branch, its rows in the merge with all the branches before it."""
        keys, *others = (convert_vector(item, 32) for item in self._read_branches(ROW))
        masks = []
        for other in others:
            masks.append(kernels.mark_merge(keys, other))
            if len(masks) < len(others):
                keys = _interleave_pair(keys, other, masks[-1])
        return masks

    def count_spans(self) -> int:
        return kernels.count_bits(self.groups)

    def _read_branches(self, column: Operand) -> list[Vector]:
        pairs = zip(self._branches, self._sources[column], strict=True)
        return [branch.get_vector(source) for branch, source in pairs]

    def _interleave(self, vectors: Sequence[Vector]) -> Vector:
        result = widen_vector(vectors[0])
        for vector, mask in zip(vectors[1:], self._masks, strict=True):
            result = _interleave_pair(result, vector, mask)
        return result

    def load_column(self, column: Operand) -> Vector:
        return self._interleave(self._read_branches(column))


def _interleave_pair(a: Vector, b: Vector, mask: Vector) -> Vector:
    """Return the elements of b where mask is set, and those of a elsewhere."""
    return kernels.blend_values(
        max(a.bit_width, b.bit_width),
        mask,
        kernels.expand_vector(b, mask, 0),
        kernels.expand_vector(a, invert_bits(mask), 0),
    )


class Union(Operator):
    """The rows of all branches."""

    def __init__(
        self, binder: Binder, union: relations.UnionAll, branches: Sequence[Operator]
    ) -> None:
        self._branches = branches
        self._is_ordered_by_one_table = _find_ordering_table(union) is not None
        self._ordering_tables = list(map(_find_ordering_table, union.inputs))
        self._sources: dict[Operand, list[Operand]] = {}
        for index, output in enumerate(union.columns):
            sources = unify_terms([binder.bind_term(row[index]) for row in union.sources])
            nullable = any(source.encoding.nullable for source in sources)
            column = create_column(sources[0].encoding.with_nullable(nullable))
            self._sources[column] = sources
            if column.encoding.public_size == 1:
                self.patient_tokens |= column.tokens
            binder.define_column(output, column)
        self.tokens = merge_tokens(self._sources)
        self._sources[ROW] = [ROW] * len(branches)
        self.max_row_count = min(sum(branch.max_row_count for branch in branches), MAX_ROW_COUNT)
        self.selectivity = min(sum(branch.selectivity for branch in branches), 1.0)
        self.cost = sum(branch.cost for branch in branches)

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        branches = [branch.execute(block, candidates) for branch in self._branches]
        if not self._is_ordered_by_one_table:
            branches = [
                rows if table_index is None else _renumber_rows(rows, block, table_index)
                for rows, table_index in zip(branches, self._ordering_tables, strict=True)
            ]
        return UnionRows(branches, self._sources)


def _find_ordering_table(relation: relations.Relation) -> int | None:
    """Return the index of the table whose rows ROW numbers, or None if it numbers the dataset's."""
    if isinstance(relation, relations.Scan):
        return relation.table_index
    if not isinstance(relation, relations.UnionAll):
        return _find_ordering_table(relations.get_inputs(relation)[0])
    indexes = set(map(_find_ordering_table, relation.inputs))
    return indexes.pop() if len(indexes) == 1 else None


def _renumber_rows(rows: Rows, block: Block, table_index: int) -> Rows:
    """Return rows whose ROW counts from the patient's offset in the dataset, not in one table."""

    def compute_row_numbers(_: Operand) -> Vector:
        table_offsets = block.get_table(table_index).read_patient_array("offsets")
        shifts = add_vectors(block.read_patient_array("offsets"), table_offsets, -1)
        shifts = kernels.broadcast_spans(kernels.compress_vector(shifts, rows.groups), rows.starts)
        return add_vectors(rows.get_vector(ROW), shifts)

    return Extended(rows, ROW.tokens, compute_row_numbers)
