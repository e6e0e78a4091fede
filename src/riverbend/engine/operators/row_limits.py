"""Finds the patients who are within the row limits of an aggregation (see query/plan.py)."""

import math
from collections.abc import Callable

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.rows import Rows
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.vectors import from_numpy, to_numpy
from riverbend.model.relations import Relation
from riverbend.query import plan


class RowLimits:
    """The row limits of one run. `bind` returns an operator that is independent of all others.

    The limits are not tested in the aggregation's own operators: which rows reach those depends
    on the order of evaluation, and so on other patients.
    """

    def __init__(self, aggregation: plan.Aggregation, bind: Callable[[Relation], Operator]) -> None:
        self._aggregation = aggregation
        self._bind = bind

    @cached_property
    def _limits(self) -> list[tuple[list[Operator], int]]:
        limits = self._aggregation.resolve_row_limits()
        return [(list(map(self._bind, inputs)), max_product) for inputs, max_product in limits]

    def find_admitted_patients(self, block: Block) -> Vector | None:
        """Return the patients of block who are within every limit, or None if that is all."""
        first = block.count_small_patients(self._aggregation.max_unchecked_rows)
        if first == block.patient_count:
            return None
        is_admitted = np.ones(block.patient_count - first, np.bool_)

        def create_bitmap(fill: int) -> Vector:
            return kernels.slice_vector(from_numpy(is_admitted), -first, block.patient_count, fill)

        for operators, max_product in self._limits:
            inputs = (item.execute(block, create_bitmap(0)) for item in operators)
            is_admitted &= math.prod(_count_rows(rows, first) for rows in inputs) <= max_product
        return None if is_admitted.all() else create_bitmap(1)


def _count_rows(rows: Rows, first: int) -> Values:
    """Return the number of rows of each patient of the block, from index `first` on."""
    groups = kernels.slice_vector(rows.groups, first, rows.groups.length - first, 0)
    return to_numpy(kernels.expand_vector(rows.span_lengths, groups, 0)).astype(np.int64)
