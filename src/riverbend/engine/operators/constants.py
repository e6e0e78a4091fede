"""Joins with a public table, such as a code list or a list of years."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import MAX_ROW_COUNT, Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.joins import bind_join
from riverbend.engine.operators.ranges import list_ranges, mark_run_starts
from riverbend.engine.operators.rows import Extended, Repeated, Rows
from riverbend.engine.scalars.arrays import Array, Values, create_array
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import NEVER, Operand, create_column, negate_predicate
from riverbend.engine.scalars.tables import (
    Table,
    Term,
    find_first_match,
    list_matches,
    to_condition,
    to_table,
)
from riverbend.engine.vectors import add_vectors, compute_offsets, create_sequence, from_numpy
from riverbend.model import relations
from riverbend.model.expressions import BOOLEAN, Constant, Expression
from riverbend.query.limits import MAX_BOUND_CONSTANT_ROWS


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


class LookupJoin(Operator):
    """Each row of `left`, once for each table row i with matches[i, code of source].

    A row without a match occurs once, with len(matches) as its index.
    """

    def __init__(self, left: Operator, source: Operand, matches: Values) -> None:
        self.inherit_facts(left)
        self.index = create_column(get_integer_encoding(0, len(matches), False))
        self.tokens |= self.index.tokens
        self.max_row_count = min(left.max_row_count * len(matches), MAX_ROW_COUNT)
        self._left, self._source = left, source
        by_code = np.vstack([matches, ~matches.any(axis=0)]).T
        counts = by_code.sum(axis=1, dtype=np.uint32)
        self._counts = from_numpy(counts)
        self._offsets = compute_offsets(self._counts)
        self._indexes = from_numpy(self.index.encoding.encode_array(Array(by_code.nonzero()[1])))

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        rows = self._left.execute(block, candidates)
        codes = rows.get_vector(self._source)
        counts, lows = (
            kernels.gather_values(item, codes) for item in (self._counts, self._offsets)
        )
        starts, entries = list_ranges(lows, counts, rows.count_runs())
        indexes = kernels.gather_values(self._indexes, entries)
        return Extended(Repeated(rows, starts), self.index.tokens, lambda _: indexes)


def bind_constant_join(
    binder: Binder, join: relations.Join, table: relations.Values, left: Operator
) -> Operator:
    """Return the operator of a join whose right input is `table`, and define its columns."""
    arrays = [_bind_column(binder, table, index) for index in range(len(table.columns))]
    if 0 < len(table.rows) <= MAX_BOUND_CONSTANT_ROWS and join.kind != "aggregate":
        conditions = [_bind_condition(binder, join.condition, table, row) for row in table.rows]
        has_match = to_condition(binder.combine_logic("or", conditions))
        if join.kind == "anti":
            return left.add_filter([negate_predicate(has_match)])
        if join.mark is not None:
            binder.define_column(join.mark, has_match)
            return left
        if join.kind != "left":
            left = left.add_filter([has_match])
        if join.kind == "semi":
            return left
        tests = [test for test in map(to_table, conditions) if test]
        sources = {test.source for test in tests if test.source}
        if len(sources) == 1:
            operator, index = _bind_lookup(left, sources.pop(), tests)
            for column, array in zip(table.columns, arrays, strict=True):
                entries = binder.memoize(
                    join.kind, [array], partial(_append_default, array, join.kind == "left")
                )
                binder.define_column(column, _look_up(index, entries))
            return operator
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


def _append_default(array: Array, is_null: bool) -> Array:
    """Return array with an entry for the rows without a match, which an inner join never reads."""
    indexes = np.arange(len(array.values) + 1)
    entries = array.take_rows(indexes)
    return Array(entries.values, entries.nulls | (indexes == indexes[-1])) if is_null else entries


def _look_up(index: Term, entries: Array) -> Table:
    if isinstance(index, Operand):
        return Table(index, entries)
    return Table(index.source, entries.take_rows(index.array.values))


def _bind_lookup(left: Operator, source: Operand, tests: Sequence[Table]) -> tuple[Operator, Term]:
    """Return the joined rows, and the index of each one's test, or len(tests) if none holds."""
    matches = list_matches(tests)
    if not source.encoding.is_private and matches.sum(axis=0).max() <= 1:
        indexes = np.where(matches.any(axis=0), matches.argmax(axis=0), len(tests))
        return left, Table(source, Array(indexes))
    # With a private source, two tests that one stored text satisfies must change nothing.
    prefixes = sorted(prefix for test in tests for prefix in test.facts.prefixes)
    if source.encoding.is_private and not any(map(str.startswith, prefixes[1:], prefixes)):
        return left, find_first_match(source, tests)
    operator = LookupJoin(left, source, matches)
    return operator, operator.index
