"""Finds where an output plan's answer depends on whether a cell has rows, or a sum has values.

A release has a row for an empty cell and 0 for a sum of no values, where plain SQL has no row and
NULL. Telling them apart takes a count, and so a share of epsilon. Each such difference is followed
up the plan, to see whether it reaches an operator that it changes. See journal/empty-cells.md.
"""

import operator
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from riverbend.model.expressions import (
    Column,
    Constant,
    Expression,
    Operation,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Window,
    WindowFunction,
    get_inputs,
    get_output_names,
    walk_relation,
)
from riverbend.model.release import CellTable
from riverbend.query.rewriting import list_expressions

# A number in its natural unit, None for NULL, or _UNKNOWN.
_Value = Any
_UNKNOWN = object()
_IDENTITIES = {"sum": 0, "product": 1}
_FUNCTIONS: dict[str, Callable[..., _Value]] = {
    "add": operator.add,
    "subtract": operator.sub,
    "abs": abs,
    "not": operator.not_,
    "equal": operator.eq,
    "not_equal": operator.ne,
    "less": operator.lt,
    "less_equal": operator.le,
    "greater": operator.gt,
    "greater_equal": operator.ge,
}
# These give 0 or NULL if their first argument is 0.
_ZERO_PRESERVING = ("cast", "round", "floor", "ceil", "sqrt", "divide", "integer_divide")
# These can give a value although an argument is NULL.
_NULL_HANDLING = ("is_null", "coalesce", "case", "least", "greatest", "and", "or")


class _Difference(NamedTuple):
    """How one row of the release differs from plain SQL."""

    # Whether plain SQL lacks the row.
    is_extra_row: bool
    released: Mapping[str, _Value]
    # Only the columns that may have another value in plain SQL.
    plain: Mapping[str, _Value]

    def evaluate_both(self, expression: Expression) -> tuple[_Value, _Value]:
        """Return the value of expression in the release, and in plain SQL."""
        plain_values = {**self.released, **self.plain}
        return _evaluate(expression, self.released), _evaluate(expression, plain_values)

    def changes_value(self, expression: Expression) -> bool:
        """Return whether expression may have another value in plain SQL."""
        if get_column_names(expression).isdisjoint(self.plain):
            return False
        released, plain = self.evaluate_both(expression)
        return released is _UNKNOWN or released != plain

    def fails_condition(self, condition: Expression | None) -> bool:
        """Return whether condition drops the row both in the release and in plain SQL."""
        return condition is not None and not any(self.evaluate_both(condition))

    def changes_null_test(self, expressions: Sequence[Expression]) -> bool:
        """Return whether expressions turn a NULL of plain SQL into another value than 0 gives."""
        return bool(self.plain) and any(
            self.changes_value(node) and self.evaluate_both(node)[1] is not None
            for node in list_distinct_nodes(*expressions)
            if isinstance(node, Operation) and node.operator in _NULL_HANDLING
        )

    def changes_aggregate(self, item: Aggregate | WindowFunction) -> bool:
        """Return whether the row may add something else to item than it does in plain SQL."""
        # A first or last value only passes its argument on, as for a scalar subquery.
        inputs = replace(item, argument=None) if item.function in ("first", "last") else item
        if not (self.is_extra_row or any(map(self.changes_value, list_expressions(inputs)))):
            return False
        if isinstance(item, WindowFunction) and item.counts_absent_rows:
            return True
        if self.fails_condition(item.condition):
            return False
        if item.argument is None or item.function in ("first", "last"):
            return True
        return not {None, _IDENTITIES.get(item.function)} >= set(self.evaluate_both(item.argument))

    def define_columns(self, definitions: Sequence[tuple[Column, Expression]]) -> "_Difference":
        """Return the difference with a column for each of definitions."""
        released, plain = dict(self.released), dict(self.plain)
        for column, expression in definitions:
            released[column.name], plain_value = self.evaluate_both(expression)
            if self.changes_value(expression):
                plain[column.name] = plain_value
        return _Difference(self.is_extra_row, released, plain)


class EmptyValueAnalysis:
    """Answers for the plan `output`, whose result has the columns `fields`."""

    def __init__(
        self, output: Relation, fields: Sequence[Expression], tables: Sequence[CellTable]
    ) -> None:
        self._fields, self._has_inner_join = fields, has_inner_cell_join(output, tables)
        nodes = list(walk_relation(output))
        self._parents = {id(child): node for node in nodes for child in get_inputs(node)}
        # The sums over cells that must be NULL if all their cells are empty.
        self.null_sums: list[Column] = []
        for node in nodes:
            for item in _list_sums_without_own_row(node):
                if self.depends_on_null(node, item.output):
                    self.null_sums.append(item.output)

    def depends_on_null(self, node: Relation, column: Column) -> bool:
        """Return whether the answer may change if a sum of `node` is 0 instead of NULL."""
        return self._changes_answer(node, _Difference(False, {column.name: 0}, {column.name: None}))

    def depends_on_row(self, node: Relation, values: Mapping[str, int | None]) -> bool:
        """Return whether another row of `node`, with `values`, may change the other result rows."""
        return self._changes_answer(node, _Difference(True, values, {}))

    def _changes_answer(self, child: Relation, row: _Difference) -> bool:
        node = self._parents.get(id(child))
        if node is None:
            shows_empty_cell = any(row.evaluate_both(item)[0] in (0, None) for item in self._fields)
            is_false_match = self._has_inner_join and row.is_extra_row and not shows_empty_cell
            return is_false_match or row.changes_null_test(self._fields)
        if isinstance(node, Filter | Join) and node.condition is not None:
            if row.fails_condition(node.condition):
                if isinstance(node, Filter) or child is node.right or node.kind == "inner":
                    return False
            elif row.changes_value(node.condition):
                return True
        match node:
            case Project():
                definitions = [(item.output, item.expression) for item in node.definitions]
            case UnionAll():
                sources = node.sources[list(map(id, node.inputs)).index(id(child))]
                definitions = list(zip(node.columns, sources, strict=True))
            case Join(kind="semi" | "anti" | "mark") if child is node.right:
                return row.is_extra_row
            case Join(kind="left") if child is node.right and row.is_extra_row:
                nulls = dict.fromkeys(get_output_names(child))
                return self._changes_answer(node, row._replace(plain=nulls))
            case Join(kind="aggregate") if child is node.left:
                inputs = list_expressions(node.aggregates)
                return any(map(row.changes_value, inputs)) or self._changes_answer(node, row)
            case Group() | Window() | Join(kind="aggregate"):
                return self._changes_aggregates(node, row)
            case _:
                definitions = []
        is_tested = row.changes_null_test([expression for _, expression in definitions])
        return is_tested or self._changes_answer(node, row.define_columns(definitions))

    def _changes_aggregates(self, node: Group | Window | Join, row: _Difference) -> bool:
        items: Sequence[Aggregate | WindowFunction]
        if isinstance(node, Window):
            items, keys = node.functions, list_expressions((node.partition_by, node.order_by))
        else:
            items, keys = node.aggregates, list_expressions(getattr(node, "keys", ()))
        if any(map(row.changes_value, keys)) or any(map(row.changes_aggregate, items)):
            return True
        if row.is_extra_row and any(item.output in self.null_sums for item in items):
            return True
        # What remains is a group or a frame that has only such rows.
        arguments = [(item.output, item.argument) for item in items if item.argument is not None]
        if isinstance(node, Window):
            arguments = [pair for pair in arguments if row.changes_value(pair[1])]
            if arguments and self._changes_answer(node, row):
                return True
        elif not keys:
            row = row._replace(is_extra_row=False)
        return self._changes_answer(node, row.define_columns(arguments))


def has_inner_cell_join(output: Relation, tables: Sequence[CellTable]) -> bool:
    """Return whether `output` has an inner join whose two sides can both have empty cells."""

    def has_cell_rows(node: Relation) -> bool:
        if isinstance(node, Scan):
            return bool(tables[node.table_index].keys)
        is_total = isinstance(node, Group) and not node.keys
        return not is_total and any(map(has_cell_rows, get_inputs(node)))

    return any(
        isinstance(node, Join)
        and node.kind == "inner"
        and all(map(has_cell_rows, get_inputs(node)))
        for node in walk_relation(output)
    )


def _list_sums_without_own_row(node: Relation) -> Iterator[Aggregate | WindowFunction]:
    """Yield the sums whose output row exists in plain SQL even if they read no row."""
    for item in node.functions if isinstance(node, Window) else getattr(node, "aggregates", ()):
        if isinstance(item, WindowFunction):
            has_own_row = item.frame.has_current_row
        else:
            has_own_row = isinstance(node, Group) and bool(node.keys)
        if item.function in _IDENTITIES and (item.condition is not None or not has_own_row):
            yield item


def _evaluate(root: Expression, columns: Mapping[str, _Value]) -> _Value:
    values: dict[int, _Value] = {}

    def evaluate_node(node: Expression) -> _Value:
        match node:
            case Column():
                return columns.get(node.name, _UNKNOWN)
            case Constant(value=None):
                return None
            case Constant(value=int() | float() as number):
                return number / 10**node.type.scale
            case Operation():
                if id(node) not in values:
                    arguments = list(map(evaluate_node, node.arguments))
                    values[id(node)] = _apply_operator(node.operator, arguments)
                return values[id(node)]
        return _UNKNOWN

    return evaluate_node(root)


def _apply_operator(name: str, arguments: list[_Value]) -> _Value:
    if name in _NULL_HANDLING:
        return _apply_null_handling(name, arguments)
    if None in arguments[: 1 if name == "in" else None]:
        return None
    if name in ("divide", "integer_divide") and arguments[1] == 0:
        return None
    if (name in _ZERO_PRESERVING and arguments[0] == 0) or (name == "multiply" and 0 in arguments):
        return 0
    is_known = name in _FUNCTIONS and _UNKNOWN not in arguments
    return _FUNCTIONS[name](*arguments) if is_known else _UNKNOWN


def _apply_null_handling(name: str, arguments: list[_Value]) -> _Value:
    present = [item for item in arguments if item is not None]
    if name == "coalesce":
        return present[0] if present else None
    if name == "case":
        results = set()
        conditions = [*arguments[:-1:2], True]
        for condition, result in zip(conditions, [*arguments[1::2], arguments[-1]], strict=True):
            if condition:
                results.add(result)
                if condition is not _UNKNOWN:
                    break
        return results.pop() if len(results) == 1 else _UNKNOWN
    if name == "and" and 0 in present:
        return False
    if _UNKNOWN in present:
        return _UNKNOWN
    if name == "is_null":
        return not present
    if name in ("least", "greatest"):
        return (min if name == "least" else max)(present, default=None)
    if name == "or" and any(present):
        return True
    return None if None in arguments else name == "and"
