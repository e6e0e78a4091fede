"""Refuses a query of a catalog that selects key values without a cell, which would count 0."""

from collections.abc import Sequence

from riverbend.model.expressions import (
    BOOLEAN,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Value,
    decode_value,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    list_column_sources,
    walk_relation,
)
from riverbend.model.release import CellTable, Key
from riverbend.query.builders import (
    is_operation,
    make_and,
    split_connective,
    substitute_expressions,
)
from riverbend.query.refusals import RefusalError
from riverbend.query.render.evaluation import evaluate_expression
from riverbend.query.rewriting import list_expressions

# Unions of unions could otherwise double the sources of a column at each level.
_MAX_SOURCE_COUNT = 10_000


def check_key_selections(relation: Relation, outputs: list[Expression], table: CellTable) -> None:
    """Raise RefusalError if a test of one key, in `relation` or `outputs`, holds for no cell."""
    check = _SelectionCheck(table)
    for node in reversed(list(walk_relation(relation))):
        check.check_expressions(list_expressions(node))
        check.add_operator(node)
    check.check_expressions(outputs)


class _SelectionCheck:
    """Visits the operators from the scans upward."""

    def __init__(self, table: CellTable) -> None:
        self._table = table
        # Both by the name of a scan's column. The conditions are those of the filters so far.
        self._keys: dict[str, Key] = {}
        self._conditions: dict[str, list[Expression]] = {}
        # By the name of a derived column, its value in each branch or listed row.
        self._sources: dict[str, tuple[Column, list[Expression]]] = {}

    def add_operator(self, node: Relation) -> None:
        if isinstance(node, Scan):
            keys = {key.name: key for key in self._table.keys}
            pairs = zip(node.sources, node.columns, strict=True)
            self._keys.update((item.name, keys[name]) for name, item in pairs if name in keys)
        elif isinstance(node, Filter):
            for test in split_connective("and", node.condition):
                for item in self._list_sources(test):
                    if name := self._find_key_column(item):
                        self._conditions.setdefault(name, []).append(item)
        elif isinstance(node, Project | Group | UnionAll | Values):
            columns = list_column_sources(node)
            for column, items in columns[: len(node.keys)] if isinstance(node, Group) else columns:
                sources = [source for item in items if item for source in self._list_sources(item)]
                if len(sources) <= _MAX_SOURCE_COUNT:
                    self._sources[column.name] = column, sources

    def check_expressions(self, expressions: Sequence[Expression]) -> None:
        pending, visited = [(item, True) for item in expressions], set()
        while pending:
            node, is_selection = pending.pop()
            if not isinstance(node, Operation | Call) or (id(node), is_selection) in visited:
                continue
            visited.add((id(node), is_selection))
            if any(is_operation(node, operator) for operator in ("equal", "not_equal", "in")):
                self._check_options(node, is_selection and not is_operation(node, "not_equal"))
            if is_selection and node.type == BOOLEAN:
                self._check_test(node)
            # An exclusion of no cell, and a label that no cell gets, hide nothing.
            is_label = is_operation(node, "case") and node.type.kind == "text"
            is_selection &= not (is_label or is_operation(node, "not"))
            pending += ((item, is_selection) for item in node.arguments)

    def _list_sources(self, expression: Expression) -> list[Expression]:
        """Return expression over scanned columns, once for each source of a column that varies."""
        items = [self._sources[n] for n in get_column_names(expression) if n in self._sources]
        fixed: dict[Expression, Expression] = {
            column: sources[0] for column, sources in items if len(sources) == 1
        }
        varying = [item for item in items if len(item[1]) > 1]
        if len(varying) != 1:
            return [substitute_expressions(expression, fixed)]
        ((column, sources),) = varying
        return [substitute_expressions(expression, fixed | {column: item}) for item in sources]

    def _find_key_column(self, expression: Expression) -> str:
        """Return the name of the key column that expression reads, if it reads no other."""
        names = get_column_names(expression)
        return min(names) if len(names) == 1 and names <= self._keys.keys() else ""

    def _check_test(self, test: Expression) -> None:
        conjuncts = split_connective("and", test)
        for column_name in sorted(get_column_names(test)):
            parts = [item for item in conjuncts if get_column_names(item) == {column_name}]
            tests = self._list_sources(make_and(*parts)) if parts else []
            names = list(map(self._find_key_column, tests))
            if names and all(names) and self._selects_no_cell(tests, names):
                raise _create_refusal(self._keys[names[0]], "passes its condition in the query")

    def _selects_no_cell(self, tests: list[Expression], names: list[str]) -> bool:
        if not any(any(self._evaluate(*pair)) for pair in zip(tests, names, strict=True)):
            return True
        # With the filters below it, a range can lie between two cells. A contradiction is a true 0.
        has_gap = False
        for test, name in zip(tests, names, strict=True):
            condition = make_and(test, *self._conditions.get(name, ()))
            if condition == test or any(self._evaluate(condition, name)):
                return False
            limits = [
                item.value
                for item in list_distinct_nodes(condition)
                if isinstance(item, Constant) and item.type == self._keys[name].type
            ]
            values = [*limits, *(item + 1 for item in limits if type(item) is int)]
            has_gap |= bool(values) and any(evaluate_expression(condition, {name: values}, {}))
        return has_gap

    def _check_options(self, test: Operation | Call, is_selection: bool) -> None:
        """A misspelled value of a key itself would also exclude nothing."""
        arguments = list(map(self._list_sources, test.arguments))
        options = [item for items in arguments for item in items if not get_column_names(item)]
        for subjects in arguments if options else ():
            names = list(map(self._find_key_column, subjects))
            is_key = all(isinstance(item, Column) for item in subjects)
            if not (names and all(names) and (is_key or is_selection)):
                continue
            values: set[Value] = {None} if is_selection else {None, ""}
            values.update(*map(self._evaluate, subjects, names))
            for option in options:
                value = option.value if isinstance(option, Constant) else self._evaluate(option)[0]
                if value not in values:
                    predicate = f"{'is' if is_key else 'gives'} {decode_value(value, option.type)}"
                    raise _create_refusal(self._keys[names[0]], predicate)

    def _evaluate(self, expression: Expression, name: str = "") -> list[Value]:
        """Evaluate expression for each value of a key, and for the NULL of an outer join."""
        columns = {name: [*self._keys[name].values, None]} if name else {}
        if isinstance(expression, Column):
            return columns[name]
        return evaluate_expression(expression, columns, {})


def _create_refusal(key: Key, predicate: str) -> RefusalError:
    return RefusalError(
        f"the catalog has no cell whose {key.name} {predicate}; "
        f"SELECT DISTINCT {key.name} FROM cells lists its values"
    )
