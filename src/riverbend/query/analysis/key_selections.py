"""Refuses a query of a catalog that selects key values without a cell, which would count 0."""

from collections.abc import Iterator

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
    Group,
    Project,
    Relation,
    Scan,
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


def check_key_selections(relation: Relation, outputs: list[Expression], table: CellTable) -> None:
    """Raise RefusalError if a test of one key, in `relation` or `outputs`, holds for no cell."""
    check, expressions = _SelectionCheck(table), list(outputs)
    for node in reversed(list(walk_relation(relation))):
        check.add_columns(node)
        expressions += list_expressions(node)
    for test in list_distinct_nodes(*expressions):
        if isinstance(test, Operation | Call) and test.type == BOOLEAN:
            check.check_test(test)


class _SelectionCheck:
    def __init__(self, table: CellTable) -> None:
        self._table = table
        # By the name of a scan's column.
        self._keys: dict[str, Key] = {}
        # The derived columns, as expressions of scanned ones.
        self._definitions: dict[Expression, Expression] = {}
        self._listed_constants: dict[Expression, list[Expression]] = {}

    def add_columns(self, node: Relation) -> None:
        if isinstance(node, Scan):
            columns = dict(zip(node.sources, node.columns, strict=True))
            self._keys.update(
                (columns[k.name].name, k) for k in self._table.keys if k.name in columns
            )
        elif isinstance(node, Values):
            for column, sources in list_column_sources(node):
                self._listed_constants[column] = [item for item in sources if item]
        elif isinstance(node, Project | Group):
            for item in node.definitions if isinstance(node, Project) else node.keys:
                self._definitions[item.output] = self._expand(item.expression)

    def check_test(self, test: Operation | Call) -> None:
        if any(is_operation(test, operator) for operator in ("equal", "not_equal", "in")):
            arguments = list(map(self._expand, test.arguments))
            options = [o for item in arguments for o in self._listed_constants.get(item, [item])]
            for subject in arguments:
                self._check_options(subject, options)
        # A test for NULL guards against a value, and selects none that the catalog could lack.
        elif not any(is_operation(test, operator) for operator in ("is_null", "not", "or")):
            for name, condition in self._split_by_key(self._expand(test)):
                if not any(self._evaluate(condition, name)):
                    raise _create_refusal(self._keys[name], "passes its condition in the query")

    def _expand(self, expression: Expression) -> Expression:
        return substitute_expressions(expression, self._definitions)

    def _find_key_column(self, expression: Expression) -> str | None:
        """Return the name of the key column that expression reads, if it reads no other."""
        names = get_column_names(expression)
        return min(names) if len(names) == 1 and names <= self._keys.keys() else None

    def _split_by_key(self, test: Expression) -> Iterator[tuple[str, Expression]]:
        conjuncts = split_connective("and", test)
        for name in sorted(get_column_names(test) & self._keys.keys()):
            if parts := [item for item in conjuncts if self._find_key_column(item) == name]:
                yield name, make_and(*parts)

    def _check_options(self, subject: Expression, options: list[Expression]) -> None:
        if not (name := self._find_key_column(subject)):
            return
        values = {None, *self._evaluate(subject, name)}
        for option in (item for item in options if not get_column_names(item)):
            (value,) = (
                [option.value] if isinstance(option, Constant) else self._evaluate(option, "")
            )
            if value not in values:
                verb = "is" if isinstance(subject, Column) else "gives"
                raise _create_refusal(
                    self._keys[name], f"{verb} {decode_value(value, option.type)}"
                )

    def _evaluate(self, expression: Expression, name: str) -> list[Value]:
        columns = {name: self._keys[name].values} if name else {}
        if isinstance(expression, Column):
            return list(columns[name])
        return evaluate_expression(expression, columns, {})


def _create_refusal(key: Key, predicate: str) -> RefusalError:
    return RefusalError(
        f"the catalog has no cell whose {key.name} {predicate}; "
        f"SELECT DISTINCT {key.name} FROM cells lists its values"
    )
