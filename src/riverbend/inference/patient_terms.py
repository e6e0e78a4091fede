"""Rewrites a patient-local relation as expressions of one patient, whatever its joins and CTEs.

A table's row is a variable, whose columns are named `scope variable:column`. An aggregate binds the
variables that it reads. So two copies of a CTE give equal expressions, and EXISTS, an anti join and
a count with FILTER all become a RowAggregate. What has no such form becomes an unknown column.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.model.expressions import (
    BOOLEAN,
    INTEGER,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Frame,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    SortKey,
    UnionAll,
    Values,
    Window,
    WindowFunction,
    get_columns,
)
from riverbend.query import builders as build
from riverbend.query.analysis.domains import Domain
from riverbend.query.binder.scopes import Compilation
from riverbend.query.functions import NULL_SKIPPING_OPERATORS

_ONE = Constant(1, INTEGER)


class RowAggregate(Call, frozen=True, cache_hash=True):
    """A count, a sum of zeros and ones, or the value in the first of sorted rows.

    Its arguments are the value, one sort key for each of `descending`, and the rows' conditions.
    """

    descending: tuple[bool, ...]
    # The scope of its variables' columns. It differs from that of each aggregate that reads them.
    scope: int
    variables: frozenset[str]

    @property
    def sort_keys(self) -> tuple[Expression, ...]:
        """The order of the function `first`. A minimum or maximum is sorted by its value."""
        return self.arguments[1 : 1 + len(self.descending)]

    @property
    def conditions(self) -> tuple[Expression, ...]:
        """The conjuncts that each of its rows satisfies."""
        return self.arguments[1 + len(self.descending) :]


class Witness(NamedTuple):
    """The row that the function `first` selects. Its expressions have a scope of their own."""

    scope: str
    variables: frozenset[str]
    conditions: frozenset[Expression]
    sort_key: Expression | None
    is_descending: bool


class Rows(NamedTuple):
    """The expression of each column of a relation, and the conjuncts that each row satisfies."""

    values: Mapping[Expression, Expression]
    conditions: tuple[Expression, ...] = ()
    # The table of each free variable, by its scope. A relation without any has at most one row.
    tables: Mapping[str, str] = {}


class PatientTerms:
    """Builds the expressions. Equal ones are one object, so that comparing them is cheap."""

    def __init__(self, compilation: Compilation, labels: Mapping[Expression, str]) -> None:
        self._compilation = compilation
        # The SQL of tests, which their rewritten forms inherit.
        self.labels = dict(labels)
        # By the name of an unknown column, the expressions with which it rises and falls.
        self._dependencies: dict[str, list[Expression]] = {}
        self._nodes: dict[Expression, tuple[Expression, int]] = {}
        # By the part of a column's name that follows the colon.
        self._stored_domains: dict[str, Domain] = {}
        # By the column of a row number, the rows that it numbers and their order.
        self._rankings: dict[Expression, tuple[Rows, Sequence[SortKey]]] = {}
        # By the test for a match of a left join, the conditions on the matching row.
        self._matches: dict[Expression, Sequence[Expression]] = {}
        # By the name of a union's column, each branch and its expression of that column.
        self._branches: dict[str, list[tuple[Rows, Expression]]] = {}

    def get_stored_domain(self, column: Column) -> Domain | None:
        """Return the schema's domain of a column, unless it is an unknown one."""
        return self._stored_domains.get(column.name.partition(":")[2])

    def get_dependencies(self, column: Column) -> Sequence[Expression]:
        """Return the expressions with which an unknown column rises and falls."""
        return self._dependencies.get(column.name.partition(":")[2], ())

    def list_match_conditions(self) -> list[Expression]:
        """Return the conditions on the matching row of each left join."""
        return [test for tests in self._matches.values() for test in tests]

    def map_nodes(
        self, root: Expression, find_replacement: Callable[[Expression], Expression | None]
    ) -> Expression:
        """Return root with its outermost nodes replaced that have a replacement."""
        results: dict[int, Expression] = {}

        def map_node(node: Expression) -> Expression:
            if id(node) not in results:
                result = find_replacement(node)
                if result is None and isinstance(node, Operation | Call):
                    result = replace(node, arguments=tuple(map(map_node, node.arguments)))
                result = node if result is None else result
                results[id(node)] = self._nodes.setdefault(result, (result, len(self._nodes)))[0]
                if node in self.labels:
                    self.labels.setdefault(result, self.labels[node])
            return results[id(node)]

        return map_node(root)

    def rename_scopes(self, root: Expression, prefixes: Mapping[str, str]) -> Expression:
        """Return root with a new prefix for each column whose scope is a key of prefixes."""

        def rename_column(node: Expression) -> Expression | None:
            if isinstance(node, RowAggregate) and str(node.scope) in prefixes:
                return node
            if not isinstance(node, Column) or (scope := get_scope(node)) not in prefixes:
                return None
            return Column(prefixes[scope] + node.name[len(scope) + 1 :], node.type)

        return self.map_nodes(root, rename_column)

    def open_aggregate(self, node: RowAggregate, scope: str) -> RowAggregate:
        """Return node with its variables in another scope."""
        prefixes = {str(node.scope): f"{scope} "}
        arguments = (self.rename_scopes(item, prefixes) for item in node.arguments)
        return replace(node, arguments=tuple(arguments))

    def translate_relation(self, relation: Relation) -> Rows:
        """Return the columns and conditions of relation."""
        match relation:
            case Scan():
                return self._translate_scan(relation)
            case Values(columns, (row,)):
                return Rows(dict(zip(columns, row, strict=True)))
            case Filter():
                return self._add_condition(
                    self.translate_relation(relation.input), relation.condition
                )
            case Project():
                rows = self.translate_relation(relation.input)
                added: dict[Expression, Expression] = {
                    item.output: self.translate_value(item.expression, rows)
                    for item in relation.definitions
                }
                return rows._replace(values={**rows.values, **added})
            case Group():
                return self._translate_group(relation)
            case Join():
                return self._translate_join(relation)
            case Window():
                return self._translate_window(relation)
            case UnionAll():
                inputs = list(map(self.translate_relation, relation.inputs))
                for column, *sources in zip(relation.columns, *relation.sources, strict=True):
                    self._branches[column.name] = list(zip(inputs, sources, strict=True))
                rows = _create_unknown_rows(relation.columns)
                # A row exists only if it passes the conditions of a branch.
                name = f"{relation.columns[0].name} exists"
                self._dependencies[name] = list(map(self._test_presence, inputs))
                test = _create_unknown_column(Column(name, BOOLEAN), rows.tables)
                return rows._replace(conditions=(test,))
        return _create_unknown_rows(get_columns(relation))

    def list_branch_values(self, column: Column) -> list[RowAggregate]:
        """Return the value of a union's column or a group key in an unknown row of each input."""
        return [
            self._create_row_value(self.translate_value(source, rows), rows, get_scope(column))
            for rows, source in self._branches.get(column.name.partition(":")[2], ())
        ]

    def _create_row_value(self, value: Expression, rows: Rows, row_id: str) -> RowAggregate:
        """Return value in some one of rows, which is the same for an equal row_id."""
        order = [SortKey(Column(f"patient :{row_id}", INTEGER))]
        return self._create_aggregate("first", value, rows, order)

    def translate_value(self, expression: Expression, rows: Rows) -> Expression:
        """Return an expression of a relation's columns as one of the patient."""
        return self.map_nodes(expression, rows.values.get)

    def _translate_scan(self, scan: Scan) -> Rows:
        table = self._compilation.schema.list_tables()[scan.table_index]
        scope = "patient" if table.one_row_per_patient else f"row{id(scan)}"
        values: dict[Expression, Expression] = {}
        for column, source in zip(scan.columns, scan.sources, strict=True):
            name = f"{table.table}.{source}"
            self._stored_domains[name] = self._compilation.inference.scan_domains[column.name]
            values[column] = Column(f"{scope} :{name}", column.type)
        if table.one_row_per_patient:
            return Rows(values, (Column(f"{scope} :{table.table}", BOOLEAN),))
        return Rows(values, (), {scope: table.table})

    def _add_condition(self, rows: Rows, condition: Expression | None) -> Rows:
        for part in build.split_connective("and", condition):
            test = self.translate_value(part, rows)
            match test:
                case Operation("equal" | "less_equal", (rank, Constant(1))) if (
                    rank in self._rankings
                    and self._rankings[rank][0].tables.keys() <= rows.tables.keys()
                ):
                    rows = self._select_first_row(rows, *self._rankings[rank])
                case _:
                    parts = (p for p in build.split_connective("and", test) if not _is_trivial(p))
                    rows = rows._replace(conditions=(*rows.conditions, *parts))
        return rows

    def _select_first_row(self, rows: Rows, ranked: Rows, order: Sequence[SortKey]) -> Rows:
        """Return rows with the first of `ranked` in place of its variables."""

        def select_column(node: Expression) -> Expression | None:
            is_ranked = isinstance(node, Column) and get_scope(node) in ranked.tables
            return self._create_aggregate("first", node, ranked, order) if is_ranked else None

        kept = (item for item in rows.conditions if item not in ranked.conditions)
        return Rows(
            {name: self.map_nodes(value, select_column) for name, value in rows.values.items()},
            (*(self.map_nodes(item, select_column) for item in kept), self._test_presence(ranked)),
            {scope: name for scope, name in rows.tables.items() if scope not in ranked.tables},
        )

    def _translate_group(self, group: Group) -> Rows:
        rows = self.translate_relation(group.input)
        keys = {item.output: self.translate_value(item.expression, rows) for item in group.keys}
        row_keys = [name for name, value in keys.items() if _reads_rows(value, rows)]
        groups = _create_unknown_rows(row_keys) if row_keys else Rows({})
        for item in (item for item in group.keys if item.output in row_keys):
            self._branches[item.output.name] = [(rows, item.expression)]
        tests = (Operation("equal", (keys[n], groups.values[n]), BOOLEAN) for n in row_keys)
        patient_tests = tuple(item for item in rows.conditions if not _reads_rows(item, rows))
        rows = rows._replace(conditions=(*_list_row_conditions(rows), *tests))
        values = {item.output: self._translate_aggregate(item, rows) for item in group.aggregates}
        conditions = (*patient_tests, self._test_presence(rows), *self._test_matched_rows(rows))
        outputs = [*keys.items(), *groups.values.items(), *values.items()]
        return Rows(dict(outputs), conditions, groups.tables)

    def _test_matched_rows(self, rows: Rows) -> list[Expression]:
        """Return what `WHERE x IS NULL OR test` requires of a patient with a left join's match."""
        alternatives = (item for item in rows.conditions if build.is_operation(item, "or"))
        tests = (
            build.make_not(item)
            for alternative in alternatives
            for item in build.split_connective("or", alternative)
            if isinstance(item, Operation) and item.operator == "is_null"
            if (case := _find_required_case(item.arguments)) and case.arguments[0] in self._matches
        )
        return [self._test_presence(rows._replace(conditions=(*rows.conditions, t))) for t in tests]

    def _translate_join(self, join: Join) -> Rows:
        left, right = self.translate_relation(join.left), self.translate_relation(join.right)
        values = {**left.values, **right.values}
        if join.kind == "inner":
            pairs = Rows(
                values, left.conditions + right.conditions, {**left.tables, **right.tables}
            )
            return self._add_condition(pairs, join.condition)
        matches = self._add_condition(right._replace(values=values), join.condition)
        has_match = self._test_presence(matches)
        if join.kind in ("semi", "anti"):
            test = has_match if join.kind == "semi" else build.make_not(has_match)
            return left._replace(conditions=(*left.conditions, test))
        values = dict(left.values)
        values |= {
            item.output: self._translate_aggregate(item, matches) for item in join.aggregates
        }
        if join.mark:
            values[join.mark] = has_match
        if join.kind != "left":
            return left._replace(values=values)
        if matches.tables:
            self._matches[has_match] = matches.conditions
        values |= {name: _make_optional(has_match, matches.values[name]) for name in right.values}
        return Rows(values, left.conditions, {**left.tables, **matches.tables})

    def _translate_window(self, window: Window) -> Rows:
        rows = self.translate_relation(window.input)
        keys = (self.translate_value(item, rows) for item in window.partition_by)
        has_all_rows = not any(_reads_rows(key, rows) for key in keys)
        own_rows, values = rows._replace(conditions=_list_row_conditions(rows)), dict(rows.values)
        for item in window.functions:
            values[item.output] = unknown = _create_unknown_column(item.output, rows.tables)
            is_first = item.function == "first" and item.frame.start is None
            is_whole = item.frame == Frame() or (is_first and item.frame.has_current_row)
            if item.function in ("row_number", "rank", "dense_rank"):
                if has_all_rows:
                    self._rankings[unknown] = own_rows, self._translate_order(window.order_by, rows)
            elif has_all_rows and is_whole and item.function != "shift":
                values[item.output] = self._translate_aggregate(item, own_rows, window.order_by)
            elif item.argument and item.function in ("shift", "first", "last", "min", "max"):
                tests = self.translate_value(item.condition or build.TRUE, rows)
                frame = own_rows._replace(conditions=(*own_rows.conditions, tests))
                value = self._create_row_value(self.translate_value(item.argument, rows), frame, "")
                # Which row it is depends on the current one.
                arguments = value.arguments[0], unknown, *value.conditions
                values[item.output] = replace(value, arguments=arguments)
        return rows._replace(values=values)

    def _translate_order(self, order: Iterable[SortKey], rows: Rows) -> list[SortKey]:
        keys = (SortKey(self.translate_value(k.expression, rows), k.descending) for k in order)
        return [key for key in keys if _reads_rows(key.expression, rows)]

    def _translate_aggregate(
        self, item: Aggregate | WindowFunction, rows: Rows, order: Sequence[SortKey] = ()
    ) -> Expression:
        value = _ONE if item.argument is None else self.translate_value(item.argument, rows)
        tests = self.translate_value(item.condition, rows) if item.condition else None
        rows = rows._replace(conditions=(*rows.conditions, *build.split_connective("and", tests)))
        match item.function:
            case "count" | "count_distinct":
                return self._create_aggregate("count", value, rows)
            case "sum" if _is_indicator(value):
                return self._create_aggregate("sum", value, rows)
            case "min" | "max":
                order = [SortKey(value, descending=item.function == "max")]
            case "first":
                order = item.order_by if isinstance(item, Aggregate) else order
                order = self._translate_order(order, rows)
            case _:
                nodes = list_distinct_nodes(value, *rows.conditions)
                scopes = {get_scope(node) for node in nodes if isinstance(node, Column)}
                free_scopes = sorted(s for s in scopes - rows.tables.keys() if s.startswith("row"))
                self._dependencies[item.output.name] = [
                    self._create_aggregate("other", value, rows)
                ]
                return _create_unknown_column(item.output, free_scopes)
        return self._create_aggregate("first", value, rows, order)

    def _test_presence(self, rows: Rows) -> Expression:
        test = build.make_is_true(build.make_and(*rows.conditions))
        if rows.tables:
            count = self._create_aggregate("count", _ONE, rows)
            test = Operation("greater_equal", (count, _ONE), BOOLEAN)
        return self.map_nodes(test, lambda _: None)

    def _create_aggregate(
        self, function: str, value: Expression, rows: Rows, order: Sequence[SortKey] = ()
    ) -> RowAggregate:
        keys = [item.expression for item in order]
        skips_null = function != "first" or keys == [value]
        arguments = [value, *keys, *rows.conditions]
        # min(CASE WHEN test THEN x END) is min(x) FILTER (test), and so is x of a left join.
        while optional := _find_required_case(arguments[not skips_null :]):
            test, inner, _ = optional.arguments
            arguments += self._matches.get(test) or build.split_connective("and", test)
            replacements: dict[Expression, Expression] = {optional: inner}
            arguments = [self.map_nodes(item, replacements.get) for item in arguments]
        nodes = list_distinct_nodes(*arguments)
        scope = 1 + max((item.scope for item in nodes if isinstance(item, RowAggregate)), default=0)
        read_scopes = {get_scope(node) for node in nodes if isinstance(node, Column)}
        variables: dict[str, str] = {}
        for name in (name for name in rows.tables if name in read_scopes or len(rows.tables) == 1):
            variable = rows.tables[name]
            while variable in variables.values():
                variable += "'"
            variables[name] = variable
        prefixes = {name: f"{scope} {variable}" for name, variable in variables.items()}
        arguments = [self.rename_scopes(item, prefixes) for item in arguments]
        conditions = sorted(set(arguments[1 + len(keys) :]), key=lambda item: self._nodes[item][1])
        return RowAggregate(
            function,
            (*arguments[: 1 + len(keys)], *conditions),
            INTEGER if function == "count" else value.type,
            tuple(item.descending for item in order),
            scope,
            frozenset(variables.values()),
        )


def get_scope(column: Column) -> str:
    """Return the name of the aggregate, relation or patient to which a column belongs."""
    return column.name.partition(" ")[0]


def get_table(column: Column) -> str:
    """Return the name of a stored column's table, or the name of an unknown column."""
    return column.name.partition(":")[2].partition(".")[0]


def _is_trivial(test: Expression) -> bool:
    """Return whether test is TRUE, or equates the patient with herself, as a correlation does."""
    match test:
        case Operation("equal", (Constant(int(left)), Constant(int(right)))):
            return left == right
    return test == build.TRUE


def _reads_rows(expression: Expression, rows: Rows) -> bool:
    nodes = list_distinct_nodes(expression)
    return any(isinstance(node, Column) and get_scope(node) in rows.tables for node in nodes)


def _list_row_conditions(rows: Rows) -> tuple[Expression, ...]:
    return tuple(item for item in rows.conditions if _reads_rows(item, rows))


def _create_unknown_column(column: Column, scopes: Iterable[str]) -> Column:
    return Column(f"{next(iter(scopes), 'patient')} :{column.name}", column.type)


def _create_unknown_rows(columns: Sequence[Column]) -> Rows:
    name = "".join(column.name for column in columns[:1])
    tables = {f"row_{name}": name}
    return Rows({column: _create_unknown_column(column, tables) for column in columns}, (), tables)


def _make_optional(test: Expression, value: Expression) -> Expression:
    return Operation("case", (test, value, Constant(None, value.type)), value.type)


def _find_required_case(expressions: Sequence[Expression]) -> Operation | None:
    """Return a CASE with one WHEN and no ELSE, without whose value one of expressions is NULL."""
    stack, visited = list(expressions), set()
    for item in expressions:
        match item:
            case Operation("not", (Operation("is_null", operands),)):
                stack += operands
    while stack:
        match node := stack.pop():
            case Operation("case", (_, _, Constant(None))):
                return node
            case Operation(operator, operands) if (
                operator not in NULL_SKIPPING_OPERATORS and id(node) not in visited
            ):
                visited.add(id(node))
                stack += operands
    return None


def _is_indicator(value: Expression) -> bool:
    """Return whether value is a Boolean's number, or a choice between 0 and 1."""
    match value:
        case Operation("cast", (source,)):
            return source.type == BOOLEAN or _is_indicator(source)
        case Operation("case", arguments):
            return all(map(_is_indicator, (*arguments[1::2], arguments[-1])))
        case Constant(number):
            return number in (None, 0, 1)
    return False
