"""Joins with a public table, such as a code list or a list of years."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import MAX_ROW_COUNT, Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.joins import bind_join
from riverbend.engine.operators.ranges import list_ranges, mark_span_starts
from riverbend.engine.operators.rows import Extended, Repeated, Rows
from riverbend.engine.scalars.arithmetic import list_options, match_options, rank_options
from riverbend.engine.scalars.arrays import MIN_INTEGER, Array, Values, create_array
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import (
    NEVER,
    Operand,
    Predicate,
    create_column,
    negate_predicate,
)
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
from riverbend.model.expressions import (
    BOOLEAN,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    get_column_names,
    walk_expression,
)
from riverbend.query.analysis.text_tables import discards_text_tables
from riverbend.query.limits import MAX_BOUND_CONSTANT_ROWS
from riverbend.query.rewriting import list_expressions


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
        return mark_span_starts(lengths, patient_count)[0]

    def load_column(self, column: Operand) -> Vector:
        return add_vectors(
            create_sequence(0, self.length), kernels.broadcast_spans(self.offsets, self.starts), -1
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


class MatchLists:
    """For each code of source, each row index i with matches[i, code], or else len(matches)."""

    def __init__(self, source: Operand, matches: Values) -> None:
        self.index = create_column(get_integer_encoding(0, len(matches), False))
        self._source = source
        by_code = np.vstack([matches, ~matches.any(axis=0)]).T
        counts = by_code.sum(axis=1, dtype=np.uint32)
        self._counts = from_numpy(counts)
        self._offsets = compute_offsets(self._counts)
        self._indexes = from_numpy(self.index.encoding.encode_array(Array(by_code.nonzero()[1])))

    def repeat_rows(self, rows: Rows) -> Rows:
        """Return each of rows once for each entry of its list, which is the column `index`."""
        codes = rows.get_vector(self._source)
        counts, lows = (
            kernels.gather_values(item, codes) for item in (self._counts, self._offsets)
        )
        starts, entries = list_ranges(lows, counts, rows.count_spans())
        indexes = kernels.gather_values(self._indexes, entries)
        return Extended(Repeated(rows, starts), self.index.tokens, lambda _: indexes)


class LookupJoin(Operator):
    """Each row of `left`, once for each entry of its list in `matches`."""

    def __init__(self, left: Operator, matches: MatchLists) -> None:
        self.inherit_facts(left)
        self.tokens |= matches.index.tokens
        self.max_row_count = min(left.max_row_count * matches.index.encoding.maximum, MAX_ROW_COUNT)
        self._left, self._matches = left, matches

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        return self._matches.repeat_rows(self._left.execute(block, candidates))


class _Lookup(NamedTuple):
    """A join with a public table, as functions of the left row."""

    has_match: Predicate
    # If the condition reads only one operand: the term of each of the table's columns.
    columns: tuple[Term, ...] | None = None
    # If a left row can match several rows: the lists whose index those terms read.
    matches: MatchLists | None = None


def bind_constant_join(
    binder: Binder, join: relations.Join, table: relations.Values, left: Operator
) -> Operator:
    """Return the operator of a join whose right input is `table`, and define its columns."""
    variables = binder.memoize((id(join), "variables"), (), partial(_list_variables, join))
    lookup = binder.reuse_binding(
        (id(join), "lookup"),
        binder.bind_terms(variables),
        partial(_bind_lookup, binder, join, table),
        lambda item: [item.has_match, *(item.columns or ())] if item else [],
    )
    if lookup:
        if join.kind == "anti":
            return left.add_filter([negate_predicate(lookup.has_match)])
        if join.mark is not None:
            binder.define_column(join.mark, lookup.has_match)
            return left
        if join.kind != "left":
            left = left.add_filter([lookup.has_match])
        if join.kind == "semi":
            return left
        if lookup.columns is not None:
            for column, term in zip(table.columns, lookup.columns, strict=True):
                binder.define_column(column, term)
            return LookupJoin(left, lookup.matches) if lookup.matches else left
    right = _define_table(binder, table)
    return bind_join(binder, join, left, right if table.rows else right.add_filter([NEVER]))


def _list_variables(join: relations.Join) -> list[Expression]:
    """Return the parameters and left columns that the condition and the table of join read."""
    roots = [*list_expressions(join), *list_expressions(join.right)]
    nodes = dict.fromkeys(node for root in roots for node in walk_expression(root))
    columns = relations.get_columns(join.right)
    return [node for node in nodes if isinstance(node, Column | Parameter) and node not in columns]


def _define_table(binder: Binder, table: relations.Values) -> ConstantTable:
    operator = ConstantTable(len(table.rows))
    source = operator.index if len(table.rows) > 1 else None
    for column in table.columns:
        binder.define_column(column, Table(source, _bind_column(binder, table, column)))
    return operator


def _bind_column(binder: Binder, table: relations.Values, column: Expression) -> Array:
    index = table.columns.index(column)
    items = [row[index] for row in table.rows]
    terms = binder.bind_terms(item for item in items if not isinstance(item, Constant))

    def evaluate() -> Array:
        values = [
            item.value if isinstance(item, Constant) else binder.evaluate_constant(item)
            for item in items
        ]
        return create_array(values or [None], column.type)

    arrays = [term.array for term in terms if isinstance(term, Table)]
    return binder.memoize((id(table), index), arrays, evaluate)


def _bind_lookup(binder: Binder, join: relations.Join, table: relations.Values) -> _Lookup | None:
    if not table.rows or join.kind == "aggregate":
        return None
    if keyed := _bind_integer_key(binder, join.condition, table):
        has_match, tests = keyed
    elif len(table.rows) <= MAX_BOUND_CONSTANT_ROWS:
        expressions = _select_branches(binder, join.condition or Constant(True, BOOLEAN), table)
        # The first row's tables are kept, with those that all rows share.
        discards_tables = discards_text_tables(join)
        conditions = [
            _bind_condition(binder, expression, table, row, discards_tables and index > 0)
            for index, (expression, row) in enumerate(zip(expressions, table.rows, strict=True))
        ]
        has_match = to_condition(binder.combine_logic("or", conditions))
        tests = [test for test in map(to_table, conditions) if test]
    else:
        return None
    sources = {test.source for test in tests if test.source}
    if len(sources) != 1 or join.kind not in ("inner", "left"):
        return _Lookup(has_match)
    source, matches = sources.pop(), list_matches(tests)
    if index := _find_only_match(source, tests, matches):
        return _Lookup(has_match, _look_up_columns(binder, join, table, index))
    lists = MatchLists(source, matches)
    return _Lookup(has_match, _look_up_columns(binder, join, table, lists.index), lists)


def _bind_integer_key(
    binder: Binder, condition: Expression | None, table: relations.Values
) -> tuple[Predicate, list[Table]] | None:
    """Bind an equality with an integer that is too wide to tabulate, such as a concept id.

    Return where it holds for any row of table, and for each row, as a table over the key's rank.
    """
    if not isinstance(condition, Operation) or condition.operator != "equal":
        return None
    key, column = sorted(condition.arguments, key=table.columns.__contains__)
    if column not in table.columns or get_column_names(key) & relations.get_output_names(table):
        return None
    term = binder.bind_term(key)
    if isinstance(term, Table) or term.encoding.is_small or not term.encoding.is_integer:
        return None
    keys = _bind_column(binder, table, column)
    values = list_options(term, (item for item in keys.to_list() if isinstance(item, int)))
    if not values:
        return None
    matches = (np.array([*values, MIN_INTEGER]) == keys.values[:, None]) & ~keys.nulls[:, None]
    rank = rank_options(term, values)
    return match_options(term, values), [Table(rank, Array(row)) for row in matches]


def _select_branches(
    binder: Binder, condition: Expression, table: relations.Values
) -> list[Expression]:
    """Return condition for each row of table, with only that row's branch of a CASE on table.

    LIKE with a column of patterns is such a CASE, whose binding would otherwise be quadratic.
    """
    if isinstance(condition, Operation) and condition.operator in ("and", "or", "not"):
        parts = [_select_branches(binder, item, table) for item in condition.arguments]
        return [replace(condition, arguments=items) for items in zip(*parts, strict=True)]
    if isinstance(condition, Operation) and condition.operator == "case":
        tests, results = condition.arguments[:-1:2], condition.arguments[1::2]
        if get_column_names(*tests) <= relations.get_output_names(table):
            index = _define_table(binder, table).index
            branches = [condition.arguments[-1]] * len(table.rows)
            for test, result in zip(reversed(tests), reversed(results), strict=True):
                if not isinstance(term := binder.bind_term(test), Table) or term.source not in (
                    None,
                    index,
                ):
                    return [condition] * len(table.rows)
                for row in np.flatnonzero(np.resize(term.array.match_truth(True), len(branches))):
                    branches[row] = result
            return branches
    return [condition] * len(table.rows)


def _bind_condition(
    binder: Binder,
    condition: Expression,
    table: relations.Values,
    row: Sequence[Expression],
    discards_tables: bool,
) -> Term:
    for column, expression in zip(table.columns, row, strict=True):
        binder.define_column(column, binder.bind_term(expression))
    return binder.bind_uncached(condition) if discards_tables else binder.bind_term(condition)


def _look_up_columns(
    binder: Binder, join: relations.Join, table: relations.Values, index: Term
) -> tuple[Term, ...]:
    arrays = (_bind_column(binder, table, column) for column in table.columns)
    entries = (
        binder.memoize(join.kind, [array], partial(_append_default, array, join.kind == "left"))
        for array in arrays
    )
    return tuple(_look_up(index, item) for item in entries)


def _append_default(array: Array, is_null: bool) -> Array:
    """Return array with an entry for the rows without a match, which an inner join never reads."""
    indexes = np.arange(len(array.values) + 1)
    entries = array.take_rows(indexes)
    return Array(entries.values, entries.nulls | (indexes == indexes[-1])) if is_null else entries


def _look_up(index: Term, entries: Array) -> Table:
    if isinstance(index, Operand):
        return Table(index, entries)
    return Table(index.source, entries.take_rows(index.array.values))


def _find_only_match(source: Operand, tests: Sequence[Table], matches: Values) -> Term | None:
    """Return the index of the test that holds, or else len(tests), unless several can hold."""
    if source.encoding.is_private:
        # Two tests that one stored text satisfies must change nothing.
        prefixes = sorted(prefix for test in tests for prefix in test.facts.prefixes)
        is_disjoint = not any(map(str.startswith, prefixes[1:], prefixes))
        return find_first_match(source, tests) if is_disjoint else None
    indexes = np.where(matches.any(axis=0), matches.argmax(axis=0), len(tests))
    return Table(source, Array(indexes)) if matches.sum(axis=0).max() <= 1 else None
