"""Finds the tests that select a life table's patients, and the values that its SQL computes twice.

Two aggregates are one value if they have equal arguments and read rows under equal conditions. Two
stored columns are one value only if nothing keeps them in different rows.
"""

from collections.abc import Collection, Hashable, Iterable, Iterator

from sqlglot import exp

from riverbend.inference.sql_sources import (
    find_cte,
    is_aggregate,
    is_constant_table,
    list_conjuncts,
    list_own_nodes,
    list_row_tests,
    list_selects,
    list_sources,
    resolve_column,
    split_test,
)
from riverbend.query.syntax.parsing import unwrap_parentheses


def list_selecting_tests(roots: Iterable[exp.Expr]) -> Iterator[tuple[exp.Expr, bool]]:
    """Yield each condition that decides which rows the SELECTs roots have, and its negation."""
    stack, visited = [(root, False) for root in roots], set()
    while stack:
        select, is_negated = stack.pop()
        if (id(select), is_negated) in visited:
            continue
        visited.add((id(select), is_negated))
        for source in list_sources(select):
            join = source.parent
            is_excluded = isinstance(join, exp.Join) and _excludes_matches(select, join)
            if is_excluded is not None:
                stack += list_selects(source, is_negated != is_excluded)
                if isinstance(join, exp.Join) and join.side and join.args.get("on"):
                    yield join.args["on"], is_negated != is_excluded
        for condition, is_anti_join in list_row_tests(select):
            yield condition, is_negated != is_anti_join
            for test, is_test_negated in split_test(condition, is_negated != is_anti_join):
                query = test.this if isinstance(test, exp.Exists) else test.args.get("query")
                stack += list_selects(query, is_test_negated)


def _excludes_matches(select: exp.Expr, join: exp.Join) -> bool | None:
    """Return whether select drops the rows with a match, or None if it keeps both kinds."""
    if join.side != "LEFT":
        return None if join.side == "FULL" else join.kind == "ANTI"
    where, name = select.args.get("where"), join.this.alias_or_name.lower()
    for conjunct in list_conjuncts(where.this) if where else ():
        match list(split_test(conjunct, False)):
            case [(exp.Is(this=exp.Column() as column, expression=exp.Null()), is_negated)]:
                is_optional = len(resolve_column(column, True)) > len(resolve_column(column))
                if column.table.lower() == name or (not column.table and is_optional):
                    return not is_negated
    return None


def _is_link(test: exp.Expr) -> bool:
    """Return whether test equates two columns of one name, such as the patient's."""
    sides = test.this, test.args.get("expression")
    is_equality = isinstance(test, exp.EQ) and all(isinstance(s, exp.Column) for s in sides)
    return is_equality and test.this.name.lower() == test.expression.name.lower()


def _list_table_names(select: exp.Expr | None, qualifier: str = "") -> frozenset[str]:
    """Return the stored tables below the sources of select that qualifier can name."""
    names = set[str]()
    for source in list_sources(select) if select else ():
        if qualifier not in ("", source.alias_or_name.lower()):
            continue
        if isinstance(source, exp.Table) and not find_cte(source):
            names.add(source.name.lower())
        for child, _ in list_selects(source):
            names |= set() if child.args.get("group") else _list_table_names(child)
    return frozenset(names)


class ValueNumbers:
    """Gives equal numbers to the expressions that compute one value of a patient."""

    def __init__(self) -> None:
        self._numbers: dict[Hashable, int] = {}
        self._numbers_by_node: dict[int, int] = {}
        # The numbers that read a stored column outside an aggregate, with the columns' names.
        self._stored_names: dict[int, frozenset[str]] = {}

    def list_stored_names(self, node: exp.Expr) -> frozenset[str]:
        """Return the stored columns that node reads outside aggregates."""
        return self._stored_names[self.number_value(node)]

    def number_value(self, node: exp.Expr) -> int:
        """Return the number of node. It does not tell a stored column's rows apart."""
        if id(node) not in self._numbers_by_node:
            # A condition can name the aggregate whose rows it selects.
            self._numbers_by_node[id(node)] = self._register_value(id(node), frozenset())
            self._numbers_by_node[id(node)] = self._compute_number(unwrap_parentheses(node))
        return self._numbers_by_node[id(node)]

    def _register_value(self, description: Hashable, stored_names: frozenset[str]) -> int:
        number = self._numbers.setdefault(description, len(self._numbers))
        self._stored_names[number] = stored_names
        return number

    def _compute_number(self, node: exp.Expr) -> int:
        if isinstance(node, exp.Column) and not node.is_star:
            parts = [item for item in resolve_column(node, True) if not item.is_star]
            if not parts:
                name, tables = (
                    node.name.lower(),
                    _list_table_names(node.parent_select, node.table.lower()),
                )
                return self._register_value((name, tables), frozenset([name]))
            if len(set(map(self.number_value, parts))) == 1:
                return self.number_value(parts[0])
        elif isinstance(node, exp.Query):
            match list_selects(node):
                case [(exp.Select(expressions=[item]), _)] if any(map(is_aggregate, item.walk())):
                    return self.number_value(item.unalias())
                case [(exp.Select(expressions=[exp.Column() as item]), _)] if resolve_column(item):
                    return self.number_value(item)
            return self._register_value(node.sql(), frozenset())
        elif is_aggregate(node):
            return self._register_value(self._describe_aggregate(node), frozenset())
        else:
            parts = list(node.iter_expressions())
        stored_names = frozenset[str]().union(*map(self.list_stored_names, parts))
        return self._register_value(self._describe_node(node, parts), stored_names)

    def _describe_node(self, node: exp.Expr, parts: Iterable[exp.Expr]) -> tuple[object, ...]:
        values = (v for v in node.args.values() if v and isinstance(v, str | bool))
        texts = tuple(str(v) if isinstance(node, exp.Literal) else str(v).lower() for v in values)
        return type(node), texts, tuple(map(self.number_value, parts))

    def _describe_aggregate(self, node: exp.Expr) -> Hashable:
        conditions = self._number_conditions(node.parent_select, has_having=False)
        if isinstance(node, exp.Filter):
            conditions |= set(map(self.number_value, list_conjuncts(node.expression.this)))
            node = node.this
        return self._describe_node(node, node.iter_expressions()), frozenset(conditions)

    def _number_conditions(self, select: exp.Expr | None, has_having: bool) -> set[Hashable]:
        """Return what restricts the rows of a patient, without what selects whole patients."""
        if select is None:
            return set()
        conditions: set[Hashable] = set()
        for condition, is_negated in list_row_tests(select):
            if isinstance(condition.parent, exp.Having | exp.Qualify) and not has_having:
                continue
            for test in list_conjuncts(condition):
                if not _is_link(test) and not _selects_groups(select, test):
                    number = self.number_value(test)
                    conditions.add(("not", number) if is_negated else number)
        for index, source in enumerate(list_sources(select, has_outer_joins=False)):
            join = source.parent
            on = join.args.get("on") if isinstance(join, exp.Join) else None
            link_count = (
                len(list_conjuncts(on) if on else join.args.get("using") or ()) if join else 0
            )
            if index and link_count == 1 and _has_grouped_rows(source):
                continue
            for child, _ in list_selects(source):
                conditions |= self._number_conditions(child, has_having=True)
        return conditions

    def reads_any_row(self, select: exp.Expr, names: Collection[str], tests: set[int]) -> bool:
        """Return whether select has each row that passes tests, unless columns `names` drop it."""
        for condition, _ in list_row_tests(select):
            for test in list_conjuncts(condition):
                nodes = list_own_nodes(test)
                tables = {node.table.lower() for node in nodes if isinstance(node, exp.Column)}
                if _is_link(test) or (len(tables) == 1 and self.number_value(test) in tests):
                    continue
                is_plain = not any(isinstance(n, exp.Query | exp.Window) for n in nodes)
                stored_names = self.list_stored_names(test)
                if len(tables) > 1 or not (is_plain and stored_names.issubset(names)):
                    return False
        children = (child for source in list_sources(select) for child, _ in list_selects(source))
        return all(self.reads_any_row(child, names, tests) for child in children)


def _has_grouped_rows(source: exp.Expr) -> bool:
    """Return whether source derives from a GROUP BY of stored rows, as a list of patients does."""
    return not is_constant_table(source) and any(
        select.args.get("group") or any(map(_has_grouped_rows, list_sources(select)))
        for select, _ in list_selects(source)
    )


def _selects_groups(select: exp.Expr, test: exp.Expr) -> bool:
    """Return whether test is an IN or EXISTS that keeps or drops all rows of select's groups."""
    while isinstance(test, exp.Not):
        test = unwrap_parentheses(test.this)
    if isinstance(test, exp.Exists):
        return _has_grouped_rows(test.this)
    if not (isinstance(test, exp.In) and (group := select.args.get("group"))):
        return False
    keys = (*group.expressions, *(item.unalias() for item in select.expressions))
    names = {key.name.lower() for key in keys if isinstance(key, exp.Column)}
    query = test.args.get("query")
    return query is not None and test.this.name.lower() in names and not is_constant_table(query)
