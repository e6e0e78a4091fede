"""Finds the SQL that drops patients by their time before they are counted.

A release describes only the cells, and a result has no schema to compile its SQL with. So this
follows a key through the syntax tree, to the values that it rounds, shifts or caps.
"""

from collections.abc import Iterator

from sqlglot import exp

from riverbend.model.statistic import Statistic
from riverbend.query.syntax.parsing import parse_sql, unwrap_parentheses
from riverbend.query.syntax.references import find_cte

# Of the operands of these, only the first raises the result.
_ASYMMETRIC_OPERATORS = exp.Sub, exp.Div, exp.IntDiv


class TimeTrace:
    """The expressions of `statistic` from which its group key `name` is computed."""

    def __init__(self, statistic: Statistic, name: str) -> None:
        cohorts = statistic.cohorts or {}
        self._cohorts = {key.lower(): parse_sql(sql) for key, sql in cohorts.items()}
        self._keys = [
            item.unalias()
            for select in parse_sql(statistic.sql).find_all(exp.Select)
            for item in select.expressions
            if select.args.get("group") and item.output_name.lower() == name.lower()
        ]

    def find_upper_limit(self) -> str | None:
        """Return a filter or an inner join's condition that drops the later times."""
        terms = [term for key in self._keys for term in self._list_terms(key)]
        identities = set(map(_identify_term, terms))
        for select in {id(term.parent_select): term.parent_select for term in terms}.values():
            for test, value in _list_limited_values(select) if select else ():
                if identities.intersection(map(_identify_term, self._list_terms(value))):
                    return test.sql("duckdb")
        return None

    def has_explicit_null(self) -> bool:
        """Return whether a CASE, IF or NULLIF makes the key NULL for some patients."""
        return any(
            isinstance(term, exp.Null | exp.Nullif)
            or (isinstance(term, exp.Case) and not term.args.get("default"))
            for key in self._keys
            for term in self._list_terms(key, propagates_null=True)
        )

    def _list_terms(self, root: exp.Expr, propagates_null: bool = False) -> list[exp.Expr]:
        """Return root, and the values of the same row of which it is an increasing function."""
        terms, stack = {}, [root]
        while stack:
            node = stack.pop()
            skips_null = isinstance(node, exp.Least | exp.Greatest | exp.Coalesce)
            if id(node) not in terms and not (propagates_null and skips_null):
                terms[id(node)] = node
                is_column = isinstance(node, exp.Column)
                stack += self._resolve_column(node) if is_column else _list_operands(node)
        return list(terms.values())

    def _resolve_column(self, column: exp.Expr) -> list[exp.Expr]:
        if (select := column.parent_select) is None:
            return []
        name, table = column.name.lower(), column.text("table").lower()
        definitions = self._search_sources(select, name, table)
        aliases = (item for item in select.expressions if item.alias.lower() == name)
        return definitions or [item.this for item in aliases if not table]

    def _search_sources(self, select: exp.Expr, name: str, table: str = "") -> list[exp.Expr]:
        """Return the definitions of a column. An outer join's filter does not drop a patient."""
        clauses = [select.args.get("from_"), *_list_inner_joins(select)]
        definitions = []
        for source in (clause.this for clause in clauses if clause):
            if table in ("", source.alias_or_name.lower()):
                definitions += self._search_query(source, name)
        return definitions

    def _search_query(self, query: exp.Expr | None, name: str) -> list[exp.Expr]:
        if isinstance(query, exp.Table):
            cte = find_cte(query)
            cohort = self._cohorts.get(query.name.lower())
            return self._search_query(cte or (None if cohort is query.root() else cohort), name)
        if isinstance(query, exp.Subquery | exp.CTE | exp.SetOperation):
            parts = query.this, query.args.get("expression")
            return [item for part in parts for item in self._search_query(part, name)]
        if not isinstance(query, exp.Select):
            return []
        items = [item.unalias() for item in query.expressions if item.output_name.lower() == name]
        if items or not query.is_star:
            return items
        # The star stands for the column, so that the filters of its SELECT are examined.
        star = next(item for item in query.expressions if item.is_star)
        definitions = self._search_sources(query, name)
        return [star, *definitions] if definitions else []


def _identify_term(term: exp.Expr) -> tuple[int, str]:
    """A term is its text within one SELECT. Constants and stars equal only themselves."""
    is_constant = term.is_star or not term.find(exp.Column)
    return id(term if is_constant else term.parent_select), term.sql().lower()


def _list_operands(node: exp.Expr) -> list[exp.Expr]:
    if isinstance(node, exp.Case):
        results = [*(item.args["true"] for item in node.args["ifs"]), node.args.get("default")]
        return [item for item in results if item]
    if isinstance(node, exp.If):
        return [item for item in (node.args["true"], node.args.get("false")) if item]
    if isinstance(node, exp.AggFunc | exp.Filter | exp.Window | exp.Query | exp.Predicate):
        return []
    operands = [item for item in node.iter_expressions() if item.find(exp.Column)]
    if isinstance(node, _ASYMMETRIC_OPERATORS) and not any(item is node.this for item in operands):
        return []
    return operands if len(operands) == 1 else []


def _list_inner_joins(select: exp.Expr) -> list[exp.Join]:
    return [join for join in select.args.get("joins") or () if not join.side]


def _list_limited_values(select: exp.Expr) -> Iterator[tuple[exp.Expr, exp.Expr]]:
    """Yield each test that limits a value in select's rows by a constant, with that value."""
    clauses = filter(None, map(select.args.get, ("where", "having", "qualify")))
    joins = _list_inner_joins(select)
    tests = [*(clause.this for clause in clauses), *(join.args.get("on") for join in joins)]
    constant_joins = [join for join in joins if _is_constant_table(join.this)]
    for join in constant_joins:
        for name in join.args.get("using") or ():
            column = exp.column(name.name)
            column.parent = join
            yield join, column
    while tests:
        if (test := tests.pop()) is None:
            continue
        test, pairs = unwrap_parentheses(test), []
        if isinstance(test, exp.And):
            tests += [test.this, test.expression]
        if isinstance(test, exp.LT | exp.LTE | exp.EQ | exp.Between | exp.In):
            pairs.append((test.this, test.args.get("high") or test.expression))
        if isinstance(test, exp.GT | exp.GTE | exp.EQ):
            pairs.append((test.expression, test.this))
        is_lookup = any(test.find_ancestor(exp.Join) is join for join in constant_joins)
        for value, limit in pairs:
            # A comparison with another value of the patient, such as her last day, selects a row.
            if is_lookup or limit is None or not limit.find(exp.Column):
                yield test, value


def _is_constant_table(source: exp.Expr) -> bool:
    query = (find_cte(source) if isinstance(source, exp.Table) else None) or source
    return not any(isinstance(table.this, exp.Identifier) for table in query.find_all(exp.Table))
