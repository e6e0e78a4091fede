"""Finds what a query of a catalog computes across a key of which some values have no cell.

A request would release a count of the patients outside its keys. A catalog's SQL reads no cell
across another, so it has no such count, and the amount that is missing is unknown.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from riverbend.model.expressions import (
    Call,
    Constant,
    Expression,
    Operation,
    Value,
    get_column_names,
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
)
from riverbend.query.builders import is_operation, make_and, split_connective
from riverbend.query.render.evaluation import evaluate_expression
from riverbend.query.rewriting import list_expressions


class MissingValues(NamedTuple):
    """What is known of the values that a row's key can have, and that have no cell."""

    values: frozenset[Value] | None = None
    # The most characters of a text.
    max_length: int | None = None

    def unite_with(self, other: "MissingValues") -> "MissingValues":
        """Return what holds for the values of both."""
        values = None if self.values is None or other.values is None else self.values | other.values
        return MissingValues(values, self.max_length if self[1] == other[1] else None)


class _Axis(NamedTuple):
    """A relation lacks the rows of some values of key, which each of columns holds."""

    key: str
    columns: frozenset[Expression]
    missing: MissingValues


class OpenKeyAnalysis:
    """Follows each of open_keys through an output plan."""

    def __init__(self, relation: Relation, open_keys: Mapping[str, MissingValues]) -> None:
        self._open_keys = open_keys
        self._keys_by_column: dict[str, set[str]] = {}
        # The columns that hold a key's value, and the names of those that derive from any cell.
        self._copied_keys: dict[Expression, str] = {}
        self._scanned_names: set[str] = set()
        # The keys whose missing cells could change which rows pass a filter.
        self.selecting_keys: set[str] = set()
        self._list_axes(relation)

    def find_keys(self, *expressions: Expression | None) -> set[str]:
        """Return the keys whose missing cells could change the value of expressions."""
        names = get_column_names(*expressions)
        return {key for name in names for key in self._keys_by_column.get(name, ())}

    def _list_axes(self, node: Relation) -> list[_Axis]:
        inputs = [self._list_axes(item) for item in get_inputs(node)]
        axes = [axis for items in inputs for axis in items]
        match node:
            case Scan():
                columns = list(zip(node.sources, node.columns, strict=True))
                self._copied_keys.update((item, name) for name, item in columns)
                self._scanned_names |= get_output_names(node)
                keys = self._open_keys
                return [_Axis(k, frozenset([item]), keys[k]) for k, item in columns if k in keys]
            case Filter():
                self.selecting_keys |= self.find_keys(node.condition)
                return [axis for axis in axes if not _is_listed(axis, node.condition)]
            case Project():
                pairs = [(item.expression, item.output) for item in node.definitions]
                self._define_columns(pairs)
                return [_extend_axis(axis, pairs) for axis in axes]
            case Group():
                pairs = [(item.expression, item.output) for item in node.keys]
                self._define_columns(pairs)
                self._add_aggregates(node.aggregates, axes, [item for item, _ in pairs])
                return [new for axis in axes if (new := _rename_axis(axis, pairs)).columns]
            case Window():
                self._add_aggregates(node.functions, axes, node.partition_by, node.order_by)
            case UnionAll():
                axes = []
                for items, sources in zip(inputs, node.sources, strict=True):
                    pairs = list(zip(sources, node.columns, strict=True))
                    self._define_columns(pairs)
                    axes += (_rename_axis(axis, pairs) for axis in items)
            case Join():
                return self._join_axes(node, *inputs)
        return axes

    def _join_axes(self, join: Join, left: list[_Axis], right: list[_Axis]) -> list[_Axis]:
        """A match on a key selects the values of the other side, which has its own axes."""
        self.selecting_keys |= self.find_keys(join.condition)
        matches = all_matches = [
            (pair[0], pair[1])
            for test in split_connective("and", join.condition)
            if isinstance(test, Operation) and test.operator == "equal"
            for pair in (test.arguments, test.arguments[::-1])
        ]
        left_names, right_names = map(get_output_names, (join.left, join.right))

        def is_matched(axis: _Axis, own_names: set[str]) -> bool:
            return _is_listed(axis, join.condition) or any(
                own in axis.columns
                and own_names.isdisjoint(get_column_names(other))
                and self._has_cells(other, axis.key)
                for own, other in matches
            )

        open_columns = {column for axis in right for column in axis.columns}
        unmatched = [axis for axis in right if not is_matched(axis, right_names)]
        self._add_aggregates(join.aggregates, unmatched, ())
        if join.kind in ("inner", "semi"):
            matches = [pair for pair in matches if pair[1] not in open_columns]
            left = [axis for axis in left if not is_matched(axis, left_names)]
        if join.kind in ("inner", "left"):
            aliases = all_matches if join.kind == "inner" else []
            return [_extend_axis(axis, aliases) for axis in left] + unmatched
        if join.kind != "aggregate":
            self.selecting_keys.update(axis.key for axis in unmatched)
        return left

    def _has_cells(self, value: Expression, key: str) -> bool:
        """Tell whether value is that of key in a cell, or a constant, which has been checked."""
        is_constant = self._scanned_names.isdisjoint(get_column_names(value))
        return is_constant or self._copied_keys.get(value) == key

    def _define_columns(self, pairs: Iterable[tuple[Expression, Expression]]) -> None:
        for source, output in pairs:
            if source in self._copied_keys:
                self._copied_keys[output] = self._copied_keys[source]
            if not self._scanned_names.isdisjoint(get_column_names(source)):
                self._scanned_names |= get_column_names(output)
            for name in get_column_names(output):
                self._keys_by_column.setdefault(name, set()).update(self.find_keys(source))

    def _add_aggregates(
        self,
        items: Iterable[Aggregate | WindowFunction],
        axes: list[_Axis],
        partition: Sequence[Expression],
        order: object = (),
    ) -> None:
        crossed = [axis for axis in axes if axis.columns.isdisjoint(partition)]
        for item in items:
            self._scanned_names.add(item.output.name)
            keys = {axis.key for axis in crossed if not _reads_listed_values(axis, item)}
            expressions = [*list_expressions((item, order)), *partition]
            self._keys_by_column[item.output.name] = keys | self.find_keys(*expressions)


def _extend_axis(axis: _Axis, pairs: Iterable[tuple[Expression, Expression]]) -> _Axis:
    return axis._replace(columns=axis.columns | _rename_axis(axis, pairs).columns)


def _rename_axis(axis: _Axis, pairs: Iterable[tuple[Expression, Expression]]) -> _Axis:
    return axis._replace(columns=frozenset(new for old, new in pairs if old in axis.columns))


def _is_listed(axis: _Axis, condition: Expression | None) -> bool:
    """Tell whether condition holds only for values that have a cell."""
    if not isinstance(condition, Operation | Call):
        return False
    if _excludes_values(axis, [condition]):
        return True
    if isinstance(condition, Operation) and condition.operator in ("and", "or"):
        parts = condition.arguments
        if condition.operator == "or":
            return all(_is_listed(axis, item) for item in parts)
        return any(_is_listed(axis, item) for item in parts) or _excludes_values(axis, parts)
    variables = [item for item in condition.arguments if not isinstance(item, Constant)]
    if len(variables) != 1 or variables[0] not in axis.columns:
        return False
    match condition:
        case Operation("like", (_, Constant(str(pattern)))):
            prefix = pattern.rstrip("%")
            if {"%", "_"} & set(prefix):
                return False
            return prefix == pattern or len(prefix) == axis.missing.max_length
        case Call("starts_with", (_, Constant(str(prefix)))):
            return len(prefix) == axis.missing.max_length
    return isinstance(condition, Operation) and condition.operator in ("equal", "in")


def _excludes_values(axis: _Axis, tests: Sequence[Expression]) -> bool:
    """Tell whether no missing value passes all of the tests that read only one column of axis."""
    values = axis.missing.values
    for column in axis.columns if values else ():
        names = get_column_names(column)
        if own_tests := [test for test in tests if get_column_names(test) == names]:
            table = {name: list(values or ()) for name in names}
            if not any(evaluate_expression(make_and(*own_tests), table, {})):
                return True
    return False


def _reads_listed_values(axis: _Axis, item: Aggregate | WindowFunction) -> bool:
    if _is_listed(axis, item.condition):
        return True
    value = item.argument
    if not (
        item.function == "sum" and isinstance(value, Operation) and is_operation(value, "case")
    ):
        return False
    default = value.arguments[-1]
    is_neutral = isinstance(default, Constant) and not default.value
    return is_neutral and all(_is_listed(axis, test) for test in value.arguments[:-1:2])
