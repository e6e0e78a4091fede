"""Finds the SQL that drops patients by their time before they are counted.

A release describes only the cells, and a result has no schema to compile its SQL with. So this
follows a key through the syntax tree, to the values that it rounds, shifts or caps.
"""

from collections.abc import Collection, Iterator

from sqlglot import exp

from riverbend.model.statistic import Statistic
from riverbend.query.syntax.parsing import get_function_name, parse_sql, unwrap_parentheses

# Of the operands of these, only the first raises the result.
_ASYMMETRIC_OPERATORS = exp.Sub, exp.Div, exp.IntDiv
# These rise with each of their arguments, and skip a NULL.
_CHOICE_FUNCTIONS = "least", "greatest", "coalesce", "ifnull"
# These rise with their first argument that reads a column.
_INCREASING_FUNCTIONS = (
    *("floor", "ceil", "ceiling", "round", "trunc", "abs", "sqrt", "ln", "log", "log2", "log10"),
    *("nullif", "year", "date_trunc"),
)
_COMPARISONS = exp.LT, exp.LTE, exp.GT, exp.GTE


class TimeTrace:
    """The expressions of `statistic` from which its group key `name` is computed."""

    def __init__(self, statistic: Statistic, name: str) -> None:
        self._keys = [
            item.unalias()
            for select in parse_sql(statistic.sql).find_all(exp.Select)
            for item in select.expressions
            if select.args.get("group") and item.output_name.lower() == name.lower()
        ]

    def find_time_filter(self, total_names: Collection[str]) -> str | None:
        """Return a test that can drop a patient, although it keeps one with an earlier time.

        The tests are those of the rows, and the FILTER of the aggregates total_names.
        """
        terms = [term for key in self._keys for term in self._list_terms(key)]
        selects = {id(term.parent_select): term.parent_select for term in terms}.values()
        tests = [test for select in selects if select for test in _list_row_tests(select)]
        for key in self._keys:
            for item in key.parent_select.expressions if key.parent_select else ():
                if item.output_name in total_names:
                    tests += (node.this for node in item.find_all(exp.Where))
                    tests += filter(None, map(_get_counted_test, item.walk()))
        for test in tests:
            for node, is_negated in _split_test(test, is_negated=False):
                if self._drops_later_times(node, is_negated, terms):
                    return ("NOT " * is_negated) + node.sql("duckdb")
        return None

    def _drops_later_times(self, test: exp.Expr, is_negated: bool, terms: list[exp.Expr]) -> bool:
        """Allow only a lower limit, a test for NULL, or a comparison with another of her values."""

        def reads_terms(value: exp.Expr, targets: list[exp.Expr]) -> bool:
            identities = set(map(_identify_term, targets))
            return not identities.isdisjoint(map(_identify_term, self._list_terms(value)))

        if self.has_explicit_null() and any(reads_terms(n, terms) for n in _list_own_nodes(test)):
            # Even a lower limit drops the times that the SQL has made NULL.
            return True
        if isinstance(test, exp.Is) and isinstance(test.expression, exp.Null):
            return False
        if isinstance(test, exp.Column):
            # A Boolean column stands for the test that defines it.
            parts = (_split_test(item, is_negated) for item in self._resolve_column(test))
            return any(self._drops_later_times(*part, terms) for items in parts for part in items)
        if isinstance(test, exp.Join):
            columns = [exp.column(name.name) for name in test.args["using"]]
            for column in columns:
                column.parent = test
            return any(reads_terms(column, terms) for column in columns)
        # Pairs of values, of which the test can require the first to be the smaller.
        if isinstance(test, _COMPARISONS):
            is_less = isinstance(test, exp.LT | exp.LTE) != is_negated
            pairs = [(test.this, test.expression) if is_less else (test.expression, test.this)]
        elif isinstance(test, exp.Between):
            pairs = [(test.this, test.args["high"]), (test.args["low"], test.this)]
        elif isinstance(test, exp.EQ | exp.NEQ):
            pairs = [(test.this, test.expression), (test.expression, test.this)]
        else:
            pairs = [(column, exp.null()) for column in _list_own_nodes(test)]
        join = test.find_ancestor(exp.Join, exp.Select)
        is_lookup = isinstance(join, exp.Join) and _is_constant_table(join.this)
        differences = list(filter(None, map(_split_difference, terms)))
        return any(
            # A comparison with another value of the patient, such as her last day, selects a row.
            ((is_lookup or not limit.find(exp.Column)) and reads_terms(value, terms))
            or any(
                reads_terms(value, self._list_terms(end))
                and reads_terms(limit, self._list_terms(start))
                for start, end in differences
            )
            for value, limit in pairs
        )

    def has_explicit_null(self) -> bool:
        """Return whether a CASE, IF or NULLIF makes the key NULL for some patients."""
        return any(
            isinstance(term, exp.Null)
            or get_function_name(term) == "nullif"
            or (isinstance(term, exp.Case) and not term.args.get("default"))
            for key in self._keys
            for term in self._list_terms(key, propagates_null=True)
        )

    def _list_terms(self, root: exp.Expr, propagates_null: bool = False) -> list[exp.Expr]:
        """Return root, and the values of the same row of which it is an increasing function."""
        terms, stack = {}, [root]
        while stack:
            node = stack.pop()
            skips_null = get_function_name(node) in _CHOICE_FUNCTIONS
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
        # An alias is visible only after its own definition.
        own = column.find_ancestor(exp.Alias)
        items = select.expressions[: own.index if own and own.parent is select else None]
        aliases = (item for item in items if item.alias.lower() == name)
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
            return self._search_query(_find_cte(query), name)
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
    if isinstance(node, exp.Filter | exp.Window | exp.Query | exp.Predicate):
        return []
    operands = [item for item in node.iter_expressions() if item.find(exp.Column)]
    if name := get_function_name(node):
        return operands if name in _CHOICE_FUNCTIONS else operands[: name in _INCREASING_FUNCTIONS]
    if isinstance(node, _ASYMMETRIC_OPERATORS) and not any(item is node.this for item in operands):
        return []
    return operands if len(operands) == 1 else []


def _list_inner_joins(select: exp.Expr) -> list[exp.Join]:
    return [join for join in select.args.get("joins") or () if not join.side]


def _list_row_tests(select: exp.Expr) -> list[exp.Expr]:
    """Return the conditions on select's rows. A join of constants with USING stands for its own."""
    clauses = filter(None, map(select.args.get, ("where", "having", "qualify")))
    tests = [clause.this for clause in clauses]
    for join in _list_inner_joins(select):
        if condition := join.args.get("on"):
            tests.append(condition)
        elif join.args.get("using") and _is_constant_table(join.this):
            tests.append(join)
    return tests


def _get_counted_test(node: exp.Expr) -> exp.Expr | None:
    """Return the condition of a COUNT_IF, or of the CASE or IF inside an aggregate."""
    if get_function_name(node) in ("count_if", "countif"):
        return next(iter(node.expressions), None)
    return node.this if isinstance(node, exp.If) else None


def _split_test(test: exp.Expr, is_negated: bool) -> Iterator[tuple[exp.Expr, bool]]:
    """Yield the operands of AND, OR and NOT, and whether each is negated."""
    stack = [(test, is_negated)]
    while stack:
        node, is_negated = stack.pop()
        node = unwrap_parentheses(node)
        if isinstance(node, exp.And | exp.Or | exp.Not):
            is_negated ^= isinstance(node, exp.Not)
            stack += ((item, is_negated) for item in node.iter_expressions())
        else:
            yield node, is_negated != bool(node.args.get("negate"))


def _list_own_nodes(test: exp.Expr) -> list[exp.Expr]:
    """Return the nodes of test, without those inside its subqueries."""
    return list(test.walk(prune=lambda node: isinstance(node, exp.Query)))


def _split_difference(term: exp.Expr) -> tuple[exp.Expr, exp.Expr] | None:
    """Return the start and the end of a term that is the time between them."""
    if get_function_name(term) in ("date_diff", "datediff", "date_sub", "datesub"):
        return term.expressions[-2], term.expressions[-1]
    is_difference = isinstance(term, exp.Sub) and term.expression.find(exp.Column)
    return (term.expression, term.this) if is_difference else None


def _find_cte(table: exp.Table) -> exp.CTE | None:
    """Return the CTE that `table` names, if any."""
    node: exp.Expr = table
    while (parent := node.parent) is not None:
        clause = parent.args.get("with_")
        ctes = clause.expressions if clause and clause is not node else []
        for cte in parent.expressions[: node.index] if isinstance(parent, exp.With) else ctes:
            if cte.alias.lower() == table.name.lower():
                return cte if isinstance(cte, exp.CTE) else None
        node = parent
    return None


def _is_constant_table(source: exp.Expr) -> bool:
    query = (_find_cte(source) if isinstance(source, exp.Table) else None) or source
    return not any(isinstance(table.this, exp.Identifier) for table in query.find_all(exp.Table))
