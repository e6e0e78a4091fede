"""Derives, from a SELECT, a condition that every needed row of a vocabulary table satisfies."""

import itertools
from collections.abc import Collection, Iterator, Sequence
from typing import Any

from sqlglot import exp

from riverbend.cohorts.vocabulary import Vocabulary
from riverbend.model.scalars import Scalar
from riverbend.model.statistic import Statistic, expand_key_domain
from riverbend.query.binder.aggregate_calls import find_aggregates
from riverbend.query.binder.declarations import Section
from riverbend.query.binder.grouping import find_select_aggregates
from riverbend.query.syntax.parsing import list_names, unwrap_parentheses
from riverbend.query.syntax.references import find_cte, find_only_reference, list_visible_ctes
from riverbend.system.errors import InvalidRequestError


class PublicSources:
    """Evaluates the parts of a statement that read only the vocabulary."""

    def __init__(
        self, root: exp.Expr, table_names: set[str], vocabulary: Vocabulary | None
    ) -> None:
        self._vocabulary = vocabulary
        self._table_names = table_names
        self._table_names = {table.name.lower() for table in self.list_tables(root)}
        self._descriptions: dict[str, list[tuple[str, str]]] = {}
        self._public_flags: dict[int, bool] = {}

    def is_vocabulary_table(self, table: exp.Table) -> bool:
        """Return whether table is one of the vocabulary, and not a CTE of that name."""
        return table.name.lower() in self._table_names and find_cte(table) is None

    def list_tables(self, node: exp.Expr) -> list[exp.Table]:
        """Return the vocabulary tables within node."""
        return list(filter(self.is_vocabulary_table, node.find_all(exp.Table)))

    def _is_public(self, node: exp.Expr) -> bool:
        """Return whether node reads the vocabulary, and no other table and no parameter."""
        if id(node) not in self._public_flags:
            tables = list(node.find_all(exp.Table))
            self._public_flags[id(node)] = bool(tables and not node.find(exp.Placeholder)) and all(
                self._is_public(cte) if (cte := find_cte(item)) else self.is_vocabulary_table(item)
                for item in tables
            )
        return self._public_flags[id(node)]

    def is_public_query(self, node: exp.Expr) -> bool:
        """Return whether node is a query that the vocabulary alone answers."""
        is_query = isinstance(node, exp.Select | exp.SetOperation)
        return is_query and self.describe_source(node) is not None

    def describe_source(self, node: exp.Expr) -> list[str] | None:
        """Return the column names of a table or query, or None if it is not public."""
        if not self._is_public(node):
            return None
        is_table = isinstance(node, exp.Table)
        sql = "FROM " * isinstance(node, exp.Table | exp.Subquery) + node.sql("duckdb")
        try:
            return [name.lower() for name, _ in self.describe_query(self.add_ctes(sql, node))]
        except InvalidRequestError:
            if is_table:
                raise
            # It may read a column of an outer query.
            return None

    def describe_query(self, sql: str) -> list[tuple[str, str]]:
        """Return the name and type of each column of sql, without reading a row."""
        if sql not in self._descriptions:
            self._descriptions[sql] = [row[:2] for row in self.query_rows(f"DESCRIBE {sql}")]
        return self._descriptions[sql]

    def query_rows(self, sql: str) -> list[tuple[Any, ...]]:
        """Return the rows of sql."""
        assert self._vocabulary is not None
        return self._vocabulary.query_rows(sql, self._table_names)

    def add_ctes(self, sql: str, node: exp.Expr) -> str:
        """Return sql with the public CTEs that node can read."""
        for cte in filter(self._is_public, list_visible_ctes(node)):
            sql = f"WITH {cte.sql('duckdb')} SELECT * FROM ({sql}\n)"
        return sql


def _list_conjuncts(condition: exp.Expr | None) -> list[exp.Expr]:
    """Omit a test with a table of an outer query, whose column could pass for an inner one."""
    if condition is None or (select := condition.parent_select) is None:
        return []
    if isinstance(condition := unwrap_parentheses(condition), exp.And):
        return [part for item in condition.iter_expressions() for part in _list_conjuncts(item)]
    clauses = (select.args["from_"], *(select.args.get("joins") or ()))
    qualifiers = {"", *(clause.this.alias_or_name.lower() for clause in clauses)}
    is_local = all(item.table.lower() in qualifiers for item in condition.find_all(exp.Column))
    return [condition] if is_local else []


def _split_select(select: exp.Expr) -> tuple[list[exp.Expr], list[exp.Expr]]:
    """Return the tables that have a row in each row of select, and the tests that those pass."""
    joins = select.args.get("joins") or ()
    if not select.args.get("from_") or any(j.side in ("RIGHT", "FULL") or j.method for j in joins):
        return [], []
    tables, where = [select.args["from_"].this], select.args.get("where")
    tests = _list_conjuncts(where.this if where else None)
    for join in joins:
        if not join.side and join.kind in ("", "INNER", "CROSS"):
            tables.append(join.this)
            tests += _list_conjuncts(join.args.get("on"))
    return tables, tests


def format_table_filter(table: exp.Expr, sources: PublicSources, statistic: Statistic) -> str:
    """Return a condition on table without whose other rows statistic has the same result."""
    select, join = table.parent_select, table.parent
    assert select is not None and join is not None
    tables, tests = _split_select(select)
    is_inner = any(item is table for item in tables)
    if not tables:
        return "TRUE"
    others = [item for item in tables if item is not table and sources.describe_source(item)]
    columns = {
        (qualifier, name): item
        for item in (*others, table)
        for name in sources.describe_source(item) or ()
        for qualifier in ("", item.alias_or_name.lower())
    }

    def list_owners(test: exp.Expr) -> list[exp.Expr | None]:
        return [columns.get((c.table.lower(), c.name.lower())) for c in test.find_all(exp.Column)]

    tests += _list_key_tests(select, statistic)
    if not is_inner:
        # If WHERE removed a match, the outer join would give a row of NULL in its place.
        tests = [test for test in tests if not any(item is table for item in list_owners(test))]
        tests += _list_conjuncts(join.args.get("on"))
    tests += (test for item in tables for test in _list_inner_tests(item, statistic))
    tests = [_expand_list(test, statistic) for test in tests]
    tests += list(_list_implied_equalities(tests))
    conditions = [
        test
        for test in (*tests, *_list_implied_tests(tests))
        if not test.find(exp.Query, exp.Placeholder) and all(list_owners(test))
    ]
    condition = " AND ".join(f"({test.sql('duckdb')})" for test in conditions) or "TRUE"
    linked_ids = {id(owner) for test in conditions for owner in list_owners(test)}
    names = ", ".join(item.sql("duckdb") for item in others if id(item) in linked_ids)
    return f"EXISTS (SELECT 1 FROM {names} WHERE {condition})" if names else condition


def _get_options(test: exp.Expr) -> list[exp.Expr]:
    """Return the literals if test is `column = literal` or `column IN (literals)`."""
    if not isinstance(test, exp.EQ | exp.In) or not isinstance(test.this, exp.Column):
        return []
    options = [test.expression] if isinstance(test, exp.EQ) else test.expressions
    return options if all(isinstance(item, exp.Literal) for item in options) else []


def _expand_list(test: exp.Expr, statistic: Statistic) -> exp.Expr:
    """Return test with literals for a code list, or for all declared values of a parameter."""
    operands = list(test.iter_expressions())
    if isinstance(test, exp.EQ | exp.In) and list(map(type, operands[1:])) == [exp.Placeholder]:
        name = operands[1].name
        codes: Sequence[object] = (statistic.code_lists or {}).get(name, ())
        if (domain := statistic.parameters.get(name)) and domain.type in ("int", "text"):
            codes = [int(text) if domain.type == "int" else text for text in domain.values or ()]
        return test.this.isin(*codes) if codes else test
    return test


def _is_same_column(first: exp.Expr, second: exp.Expr) -> bool:
    if not isinstance(first, exp.Column) or not isinstance(second, exp.Column):
        return False
    qualifiers = {first.table.lower(), second.table.lower()} - {""}
    return first.name.lower() == second.name.lower() and len(qualifiers) <= 1


def _list_implied_equalities(tests: Collection[exp.Expr]) -> Iterator[exp.Expr]:
    """Yield a = c for each a = b and b = c among tests, where b may be a patient's column."""
    equalities = [
        (test.this, test.expression)
        for test in tests
        if isinstance(test, exp.EQ) and {type(test.this), type(test.expression)} == {exp.Column}
    ]
    for first, second in itertools.combinations(equalities, 2):
        for (a, b), (other_b, c) in itertools.product((first, first[::-1]), (second, second[::-1])):
            if _is_same_column(b, other_b):
                yield a.eq(c)


def _list_implied_tests(tests: Collection[exp.Expr]) -> Iterator[exp.Expr]:
    """Yield b IN (...) for each a = b and a IN (...) among tests."""
    memberships = [(test.this, options) for test in tests if (options := _get_options(test))]
    for test in tests:
        sides = [test.this, test.expression] if isinstance(test, exp.EQ) else []
        for first, second in zip(sides, reversed(sides), strict=True):
            for column, options in memberships:
                if _is_same_column(first, column) and isinstance(second, exp.Column):
                    yield second.isin(*options)


def _list_inner_tests(
    table: exp.Expr, statistic: Statistic, max_depth: int = 4
) -> Iterator[exp.Expr]:
    """Yield `column IN (literals)` for the output columns that a subquery or CTE so restricts."""
    source = find_cte(table) if isinstance(table, exp.Table) else table
    if not max_depth or source is None or source.alias_column_names or table.alias_column_names:
        return
    select = source.this
    if not isinstance(select, exp.Select) or select.find(exp.Rollup, exp.Cube, exp.GroupingSets):
        return
    tables, tests = _split_select(select)
    tests += (test for item in tables for test in _list_inner_tests(item, statistic, max_depth - 1))
    tests += _list_key_tests(select, statistic) if select.args.get("group") else ()
    if select.expressions == [exp.Star()] and not select.args.get("joins"):
        for test in filter(_get_options, tests):
            yield _qualify_column(test.this.name, table).isin(*_get_options(test))
    for output, column in _pair_columns(select, table):
        for test in tests:
            if (options := _get_options(test)) and _is_same_column(column, test.this):
                yield output.isin(*options)


def _list_key_tests(select: exp.Expr, statistic: Statistic) -> Iterator[exp.Expr]:
    """Yield the tests that [keys] implies, since rows whose key is not listed are dropped."""
    if group := select.args.get("group"):
        items = [item.unalias() for item in select.expressions]
        for key in items if group.args.get("all") else group.expressions:
            is_position = key.is_int and 0 < int(key.name) <= len(items)
            node = items[int(key.name) - 1] if is_position else key
            if isinstance(node, exp.Column) and (values := _list_keys(select, node, statistic)):
                yield node.isin(*values)
        return
    # Without these clauses, no row of select depends on another one.
    distinct, table = select.args.get("distinct"), find_only_reference(select)
    if (
        table
        and (outer := table.parent_select)
        and any(item is table for item in _split_select(outer)[0])
        and not any(map(select.args.get, ("limit", "offset", "qualify")))
        and not (distinct and distinct.args.get("on"))
        and not any(item.find(exp.Window) for item in select.expressions)
    ):
        for test in _list_key_tests(outer, statistic):
            for output, source in _pair_columns(select, table):
                if _is_same_column(output, test.this):
                    yield source.isin(*test.expressions)


def _qualify_column(name: str, table: exp.Expr) -> exp.Column:
    return exp.column(name, table.alias_or_name or "unnamed subquery")


def _pair_columns(select: exp.Expr, table: exp.Expr) -> Iterator[tuple[exp.Column, exp.Column]]:
    """Yield each plain column that select outputs: as one of table, and as select reads it."""
    names = [item.alias_or_name.lower() for item in select.expressions]
    for item, name in zip(select.expressions, names, strict=True):
        source = item.unalias()
        if isinstance(source, exp.Column) and names.count(name) == 1 and not select.is_star:
            yield _qualify_column(name, table), source


def _has_independent_rows(query: exp.Expr) -> bool:
    """Return whether the rows of query reach the result through no window, aggregate or LIMIT."""
    has_window = any(window.parent_select is query for window in query.find_all(exp.Window))
    distinct = query.args.get("distinct")
    if has_window or distinct or query.args.get("limit") or query.args.get("offset"):
        return False
    if query.parent is None:
        return True
    if isinstance(query.parent, exp.Union):
        return _has_independent_rows(query.parent)
    table = find_only_reference(query)
    outer = table.parent_select if table else None
    if outer is None or outer.args.get("group") or find_select_aggregates(outer):
        return False
    return _has_independent_rows(outer)


def _list_keys(select: exp.Expr, key: exp.Column, statistic: Statistic) -> list[Scalar] | None:
    """Return the values that [keys] lists for a key of select, unless they include NULL."""
    names = [i.alias_or_name for i in select.expressions if _is_same_column(i.unalias(), key)]
    output_names = [i.alias_or_name for i in select.expressions if not any(find_aggregates(i))]
    domain = Section("keys", statistic.keys).find_entry(names, key, output_names)
    if not domain or domain.includes_null or statistic.model or not _has_independent_rows(select):
        return None
    # An entry that no other SELECT can use either applies to this one, or is refused as unused.
    for other in select.root().find_all(exp.Select):
        calls, group = find_select_aggregates(other), other.args.get("group")
        if other is not select and (calls or group):
            parts = [*calls, *other.expressions, *filter(None, [group])]
            other_names = list_names(parts, exp.Identifier)
            if other.is_star or other_names.intersection(map(str.lower, (*names, key.name))):
                return None
    return expand_key_domain(domain, "keys")
