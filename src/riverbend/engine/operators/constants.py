"""Joins with a public table, such as a code list or a list of years."""

from collections.abc import Sequence

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.joins import bind_join
from riverbend.engine.operators.ranges import mark_run_starts
from riverbend.engine.operators.rows import Rows
from riverbend.engine.scalars.arrays import Array, create_array
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import NEVER, Operand, create_column, negate_predicate
from riverbend.engine.scalars.tables import Table, Term, to_condition, to_table
from riverbend.engine.vectors import add_vectors, create_sequence
from riverbend.model import relations
from riverbend.model.expressions import BOOLEAN, Constant, Expression

# The condition is bound once for each row of a table that has at most this many.
_MAX_BOUND_ROW_COUNT = 400


class ConstantRows(Rows):
    """The row indexes of a public table, for each of the patients in `groups`."""

    def __init__(self, groups: Vector, row_count: int) -> None:
        super().__init__()
        self.groups = groups
        self._row_count = row_count

    @cached_property
    def starts(self) -> Vector:
        patient_count = kernels.count_bits(self.groups)
        lengths = kernels.fill_vector(patient_count, 32, self._row_count)
        return mark_run_starts(lengths, patient_count)[0]

    def load_column(self, column: Operand) -> Vector:
        return add_vectors(
            create_sequence(0, self.length), kernels.broadcast_runs(self.offsets, self.starts), -1
        )


class ConstantTable(Operator):
    """A public table. Its only column is the row index; the others are tables over that."""

    # It never runs before the other side of a join.
    selectivity = 2.0
    cost = 0.0

    def __init__(self, row_count: int) -> None:
        self.max_row_count = max(row_count, 1)
        self.index = create_column(get_integer_encoding(0, self.max_row_count - 1, False))
        self.tokens = self.index.tokens
        self.sorted_operands = frozenset([self.index])

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        return ConstantRows(block.groups if candidates is None else candidates, self.max_row_count)


def bind_constant_join(
    binder: Binder, join: relations.Join, table: relations.Values, left: Operator
) -> Operator:
    """Return the operator of a join whose right input is `table`, and define its columns."""
    arrays = [_bind_column(binder, table, index) for index in range(len(table.columns))]
    if 0 < len(table.rows) <= _MAX_BOUND_ROW_COUNT and join.kind != "aggregate":
        conditions = [_bind_condition(binder, join.condition, table, row) for row in table.rows]
        has_match = to_condition(binder.combine_logic("or", conditions))
        if join.kind == "anti":
            return left.add_filter([negate_predicate(has_match)])
        if join.mark is not None:
            binder.define_column(join.mark, has_match)
            return left
        if join.kind != "left":
            left = left.add_filter([has_match])
        if join.kind == "semi" or _define_lookups(
            binder, table, arrays, conditions, join.kind == "left"
        ):
            return left
    right = ConstantTable(len(table.rows))
    for column, array in zip(table.columns, arrays, strict=True):
        binder.define_column(column, Table(right.index if len(table.rows) > 1 else None, array))
    return bind_join(binder, join, left, right if table.rows else right.add_filter([NEVER]))


def _bind_column(binder: Binder, table: relations.Values, index: int) -> Array:
    terms = [binder.bind_term(row[index]) for row in table.rows]
    arrays = [term.array for term in terms if isinstance(term, Table)]
    column = table.columns[index]
    return binder.memoize(
        column,
        arrays,
        lambda: create_array([item.to_list()[0] for item in arrays] or [None], column.type),
    )


def _bind_condition(
    binder: Binder, condition: Expression | None, table: relations.Values, row: Sequence[Expression]
) -> Term:
    for column, expression in zip(table.columns, row, strict=True):
        binder.define_column(column, binder.bind_term(expression))
    return binder.bind_term(condition or Constant(True, BOOLEAN))


def _define_lookups(
    binder: Binder,
    table: relations.Values,
    arrays: Sequence[Array],
    conditions: Sequence[Term],
    is_outer: bool,
) -> bool:
    """Define the table's columns as lookups, if one left operand selects at most one row."""
    tests = [test for test in map(to_table, conditions) if test]
    sources = {test.source for test in tests} - {None}
    if len(sources) > 1:
        return False
    matches = np.array(np.broadcast_arrays(*(test.array.match_truth(True) for test in tests)))
    if matches.sum(axis=0).max() > 1:
        return False
    source = sources.pop() if sources else None
    for column, array in zip(table.columns, arrays, strict=True):

        def look_up(array: Array = array) -> Array:
            values = array.take_rows(matches.argmax(axis=0))
            return Array(values.values, values.nulls | (is_outer & ~matches.any(axis=0)))

        inputs = [array, *(test.array for test in tests)]
        binder.define_column(column, Table(source, binder.memoize("lookup", inputs, look_up)))
    return True
