"""Finds the SQL that drops patients by their time before they are counted.

A release describes only the cells, and a result has no schema to compile its SQL with. So this
follows a key through the syntax tree, to the values that it rounds, shifts or caps.
"""

from collections.abc import Collection, Iterable, Iterator

from sqlglot import exp

from riverbend.inference.case_coverage import is_exhaustive
from riverbend.model.statistic import Statistic
from riverbend.query.syntax.parsing import (
    get_function_name,
    parse_sql,
    remove_qualifiers,
    unwrap_parentheses,
)

# Of the operands of these, only the first raises the result.
_ASYMMETRIC_OPERATORS = exp.Sub, exp.Div, exp.IntDiv
# These rise with each of their arguments, and skip a NULL.
_CHOICE_FUNCTIONS = "least", "greatest", "coalesce", "ifnull"
# These rise with their first argument that reads a column.
_INCREASING_FUNCTIONS = (
    *("floor", "ceil", "ceiling", "round", "trunc", "abs", "sqrt", "ln", "log", "log2", "log10"),
    *("nullif", "year", "date_trunc"),
)
_COMPARISONS = exp.LT | exp.LTE | exp.GT | exp.GTE

_Pair = tuple[exp.Expr, exp.Expr]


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
        null_terms = self._list_null_terms(self._keys)
        if null_terms and null_terms & self._list_null_terms(_list_own_nodes(test)):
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
            return any(self._reads_terms(column, terms) for column in columns)
        join = test.find_ancestor(exp.Join, exp.Select)
        is_lookup = isinstance(join, exp.Join) and _is_constant_table(join.this)
        pairs = _list_ordered_pairs(test, is_negated, is_lookup)
        pairs += [moved for pair in pairs for moved in self._move_subtrahends(*pair)]
        return any(
            # A comparison with another value of the patient, such as her last day, selects a row.
            ((is_lookup or not limit.find(exp.Column)) and self._reads_terms(value, terms))
            or any(self._limits_difference(value, limit, *ends) for ends in _list_ends(terms))
            for value, limit in pairs
        )

    def _reads_terms(self, value: exp.Expr, targets: Iterable[exp.Expr]) -> bool:
        identities = set(map(_identify_term, targets))
        return not identities.isdisjoint(map(_identify_term, self._list_terms(value)))

    def _move_subtrahends(self, value: exp.Expr, limit: exp.Expr) -> list[_Pair]:
        """Rewrite `end - start < 9` as end < start, and `0 < end - start` as start < end."""
        if not limit.find(exp.Column):
            return [(end, start) for start, end in _list_ends(self._list_terms(value))]
        return [] if value.find(exp.Column) else _list_ends(self._list_terms(limit))

    def _limits_difference(
        self, value: exp.Expr, limit: exp.Expr, start: exp.Expr, end: exp.Expr
    ) -> bool:
        """Return whether value < limit sets an upper limit on end - start."""
        # An end such as least(last, start + 365) rises with the start too.
        start_terms = self._list_terms(start)
        end_terms = (t for t in self._list_terms(end) if not self._reads_terms(t, start_terms))
        return self._reads_terms(value, end_terms) and self._reads_terms(limit, start_terms)

    def has_explicit_null(self) -> bool:
        """Return whether a CASE, IF or NULLIF makes the key NULL for some patients."""
        return bool(self._list_null_terms(self._keys))

    def _list_null_terms(self, roots: Iterable[exp.Expr]) -> set[tuple[int, str]]:
        """Return the identities of the terms that can make one of roots NULL."""
        return {
            _identify_term(term)
            for root in roots
            for term in self._list_terms(root, propagates_null=True)
            if _returns_null(term)
        }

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
                stack += [] if propagates_null else _list_binned_values(node)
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

    def _search_query(
        self, query: exp.Expr | None, name: str, index: int | None = None
    ) -> list[exp.Expr]:
        """Return the definitions of the column `name`, or of the one at index if it is given."""
        names = [item.lower() for item in query.alias_column_names] if query else []
        if index is None and name in names:
            index = names.index(name)
        if isinstance(query, exp.Table):
            return self._search_query(_find_cte(query), name, index)
        if isinstance(query, exp.Subquery | exp.CTE | exp.SetOperation):
            parts = query.this, query.args.get("expression")
            return [item for part in parts for item in self._search_query(part, name, index)]
        if not isinstance(query, exp.Select):
            return []
        if index is not None and not query.is_star:
            return [query.expressions[index].unalias()]
        items = [item.unalias() for item in query.expressions if item.output_name.lower() == name]
        if items or not query.is_star:
            return items
        # The star stands for the column, so that the filters of its SELECT are examined.
        star = next(item for item in query.expressions if item.is_star)
        definitions = self._search_sources(query, name)
        return [star, *definitions] if definitions else []


def _identify_term(term: exp.Expr) -> tuple[int, str]:
    """A term is its text within one SELECT. Constants and stars equal only themselves."""
    if term.is_star or not term.find(exp.Column):
        return id(term), ""
    select = term.parent_select
    if select is None or not select.args.get("joins"):
        return id(select), remove_qualifiers(term).sql().lower()
    # A qualifier matters only if the SELECT reads that name from two of its sources.
    names = {column.name.lower() for column in term.find_all(exp.Column)}
    qualified = {
        (column.name.lower(), column.table.lower())
        for column in select.find_all(exp.Column)
        if column.table and column.name.lower() in names and column.parent_select is select
    }
    is_ambiguous = len(qualified) > len(dict(qualified))
    return id(select), (term if is_ambiguous else remove_qualifiers(term)).sql().lower()


def _returns_null(term: exp.Expr) -> bool:
    if isinstance(term, exp.Case) and not term.args.get("default") and not is_exhaustive(term):
        return True
    is_choice = isinstance(term, exp.Case | exp.If)
    results = _list_operands(term) if is_choice else []
    return get_function_name(term) == "nullif" or any(r.unnest() == exp.null() for r in results)


def _list_binned_values(node: exp.Expr) -> list[exp.Expr]:
    """Return the values that node compares with constants, if its results are constants."""
    if isinstance(node, exp.Case | exp.If):
        if any(item.find(exp.Column) for item in _list_operands(node)):
            return []
        if isinstance(node, exp.Case) and node.this:
            return [node.this]
    elif not isinstance(node, exp.Add | exp.Cast) or not all(
        isinstance(column.find_ancestor(exp.Predicate, exp.Cast), exp.Predicate)
        for column in node.find_all(exp.Column)
    ):
        return []
    tests = (item for item in _list_own_nodes(node) if isinstance(item, _COMPARISONS | exp.Between))
    operands = (
        [item for item in test.iter_expressions() if item.find(exp.Column)] for test in tests
    )
    return [items[0] for items in operands if len(items) == 1]


def _list_ordered_pairs(test: exp.Expr, is_negated: bool, is_lookup: bool) -> list[_Pair]:
    """Return pairs of values, of which test can require the first to be the smaller."""
    if isinstance(test, _COMPARISONS):
        is_less = isinstance(test, exp.LT | exp.LTE) != is_negated
        return [(test.this, test.expression) if is_less else (test.expression, test.this)]
    if isinstance(test, exp.Between):
        return [(test.this, test.args["high"]), (test.args["low"], test.this)]
    if not isinstance(test, exp.EQ | exp.NEQ):
        return [(column, exp.null()) for column in _list_own_nodes(test)]
    operands = test.this, test.expression
    # `days <> 0` and `last <> first` drop only the earliest time, as a lower limit does.
    is_zero = any(item.is_number and item.to_py() == 0 for item in operands)
    is_span = not is_lookup and all(isinstance(item, exp.Column) for item in operands)
    if isinstance(test, exp.NEQ) != is_negated and (is_zero or is_span):
        return []
    return [operands, operands[::-1]]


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
    """Yield the tests that the logic of `test` combines, and whether each is negated."""
    stack = [(test, is_negated)]
    while stack:
        node, is_negated = stack.pop()
        node = unwrap_parentheses(node)
        is_negated ^= isinstance(node, exp.Not) or bool(node.args.get("negate"))
        is_logic = isinstance(node, exp.And | exp.Or | exp.Not)
        if is_logic or get_function_name(node) in ("coalesce", "ifnull"):
            stack += ((item, is_negated) for item in node.iter_expressions())
        elif isinstance(node, exp.Is | exp.EQ) and isinstance(node.expression, exp.Boolean):
            stack.append((node.this, is_negated == node.expression.this))
        elif isinstance(node, exp.If) or (isinstance(node, exp.Case) and not node.this):
            stack += ((item, is_negated) for item in _list_operands(node))
            for branch in node.args.get("ifs") or [node]:
                result = branch.args["true"]
                values = [result.this] if isinstance(result, exp.Boolean) else [True, False]
                stack += ((branch.this, is_negated == value) for value in values)
        else:
            yield node, is_negated


def _list_own_nodes(test: exp.Expr) -> list[exp.Expr]:
    """Return the nodes of test, without those inside its subqueries."""
    return list(test.walk(prune=lambda node: isinstance(node, exp.Query)))


def _split_difference(term: exp.Expr) -> _Pair | None:
    """Return the start and the end of a term that is the time between them."""
    if get_function_name(term) in ("date_diff", "datediff", "date_sub", "datesub"):
        return term.expressions[-2], term.expressions[-1]
    is_difference = isinstance(term, exp.Sub) and term.expression.find(exp.Column)
    return (term.expression, term.this) if is_difference else None


def _list_ends(terms: Iterable[exp.Expr]) -> list[_Pair]:
    """Return the start and the end of each of terms that is a difference."""
    return list(filter(None, map(_split_difference, terms)))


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
