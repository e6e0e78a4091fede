"""UNION ALL. Its rows are merged only if more is read than which patients have any."""

from collections.abc import Sequence
from functools import partial, reduce

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import MAX_ROW_COUNT, Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.rows import ROW, Rows
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.choices import unify_terms
from riverbend.engine.scalars.operands import Operand, create_column, merge_tokens
from riverbend.engine.vectors import OR, concatenate_vectors, from_numpy, to_numpy
from riverbend.protocol import relations


class UnionRows(Rows):
    """The rows of all branches. sources[column][i] is that column in branches[i]."""

    def __init__(
        self, block: Block, branches: Sequence[Rows], sources: dict[Operand, list[Operand]]
    ) -> None:
        super().__init__()
        self._block = block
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
        only_first = kernels.slice_vector(kernels.fill_vector(1, 1, 1), 0, self.length, 0)
        return kernels.mark_changes(self._block.find_patients(self.get_vector(ROW)), only_first)

    @cached_property
    def _order(self) -> Vector:
        # NumPy's stable sort merges the ascending runs that it finds.
        order = np.argsort(to_numpy(self._concatenate(ROW)), kind="stable")
        return from_numpy(order.astype(np.uint32))

    def count_runs(self) -> int:
        return kernels.count_bits(self.groups)

    def _concatenate(self, column: Operand) -> Vector:
        pairs = zip(self._branches, self._sources[column], strict=True)
        return concatenate_vectors([branch.get_vector(source) for branch, source in pairs])

    def load_column(self, column: Operand) -> Vector:
        return kernels.gather_values(self._concatenate(column), self._order)


class Union(Operator):
    """The rows of all branches."""

    def __init__(
        self, binder: Binder, union: relations.UnionAll, branches: Sequence[Operator]
    ) -> None:
        self._branches = branches
        self._sources: dict[Operand, list[Operand]] = {}
        for index, output in enumerate(union.columns):
            sources = unify_terms([binder.bind_term(row[index]) for row in union.sources])
            nullable = any(source.encoding.nullable for source in sources)
            column = create_column(sources[0].encoding.with_nullable(nullable))
            self._sources[column] = sources
            if column.encoding.size == 1:
                self.patient_tokens |= column.tokens
            binder.define_column(output, column)
        self.tokens = merge_tokens(self._sources)
        self._sources[ROW] = [ROW] * len(branches)
        self.max_row_count = min(sum(branch.max_row_count for branch in branches), MAX_ROW_COUNT)
        self.selectivity = min(sum(branch.selectivity for branch in branches), 1.0)
        self.cost = sum(branch.cost for branch in branches)

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        return UnionRows(
            block, [branch.execute(block, candidates) for branch in self._branches], self._sources
        )
