"""Finds the SQL that drops patients by their time before they are counted.

A release describes only the cells, and a result has no schema to compile its SQL with. So this
follows a key through the syntax tree, to the values that it rounds, shifts or caps.
"""

import collections
import functools
from collections.abc import Collection, Hashable, Iterable, Iterator

from sqlglot import exp

from riverbend.inference.case_coverage import is_exhaustive
from riverbend.inference.flag_tests import evaluate_condition, list_flag_conditions
from riverbend.inference.sql_sources import (
    find_star_source,
    has_constant_values,
    is_constant_table,
    list_conjuncts,
    list_own_nodes,
    list_results,
    list_row_tests,
    resolve_column,
    split_test,
)
from riverbend.inference.time_copies import ValueNumbers, list_selecting_tests
from riverbend.query.syntax.parsing import (
    get_function_name,
    remove_qualifiers,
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
# These return their first argument's value in one of the rows.
_PICKING_AGGREGATES = (
    *("min", "max", "first", "last", "any_value"),
    *("arg_min", "arg_max", "argmin", "argmax", "min_by", "max_by"),
)
_CLAUSES = exp.Where, exp.Join, exp.Select
_COMPARISONS = exp.LT | exp.LTE | exp.GT | exp.GTE

_Pair = tuple[exp.Expr, exp.Expr]
# A condition, and whether it is negated.
_Test = tuple[exp.Expr, bool]


class TimeTrace:
    """The expressions of the query `root` from which its group key `name` is computed.

    redundant_tests are the filters and bins that the schemas have proved to drop no later time.
    """

    # An outer join's filter does not drop a patient.
    _has_outer_joins = False

    def __init__(self, root: exp.Expr, name: str, redundant_tests: Collection[str] = ()) -> None:
        self._redundant_tests = redundant_tests
        # By a term's id, the term and its identity, which takes as long as printing it.
        self._identities: dict[int, tuple[exp.Expr, Hashable]] = {}
        self._keys = [
            item.unalias()
            for select in root.find_all(exp.Select)
            for item in select.expressions
            if select.args.get("group") and item.output_name.lower() == name.lower()
        ]

    @property
    def is_duration(self) -> bool:
        """Whether the key derives from the difference of two values."""
        return bool(_list_ends(self._list_picked_terms(self._keys)))

    def list_time_filters(self, total_names: Collection[str]) -> Iterator[tuple[exp.Expr, bool]]:
        """Yield each test that can drop a patient, although it keeps one with an earlier time.

        The tests are those of the rows, and the FILTER of the aggregates total_names. Each comes
        with whether it is negated.
        """
        terms = [term for key in self._keys for term in self._list_terms(key)]
        # A filter below the aggregate that picks the time limits that time too.
        has_fixed_origin = any(map(_has_fixed_origin, terms))
        for term in [item for item in terms if get_function_name(item) in _PICKING_AGGREGATES]:
            inner_terms = self._list_terms(term.expressions[0])
            # One on the dates of a patient's last row only censors her.
            has_origin = has_fixed_origin or any(map(self._keeps_start_row, inner_terms))
            terms += [] if has_origin and get_function_name(term) == "max" else inner_terms
        selects = {id(term.parent_select): term.parent_select for term in terms}.values()
        tests = [test for select in selects if select for test in list_row_tests(select)]
        for key in self._keys:
            for item in key.parent_select.expressions if key.parent_select else ():
                if item.output_name in total_names:
                    tests += ((node.this, False) for node in item.find_all(exp.Where))
                    tests += ((t, False) for t in map(_get_counted_test, item.walk()) if t)
        for node, is_negated in self._split_tests(tests):
            if self._drops_later_times(node, is_negated, terms):
                yield node, is_negated
        yield from _CopyTrace(self._keys, self._redundant_tests).list_copy_filters()

    def _keeps_start_row(self, term: exp.Expr) -> bool:
        """Return whether term is a time since a start, whose row passes the filters of the end's.

        Only then does a window leave a row to each patient whose last row is later.
        """
        is_fixed = _has_fixed_origin(term)
        ends = _split_difference(term) or ((term.expression, term.this) if is_fixed else None)
        if ends is None:
            return False
        start, end = ends
        if not isinstance(end, exp.Column) or resolve_column(end, True) or find_star_source(end):
            return False
        names = {item.name.lower() for item in self._list_picked_terms([start])}
        if not (end.parent_select and (is_fixed or end.name.lower() in names)):
            return False
        # A join with a list of codes filters the rows by another column.
        if any(is_constant_table(join.this) for join in end.parent_select.args.get("joins") or ()):
            return False
        return all(
            not is_negated and _admits_start_row(test, start, end)
            for condition, is_negated in list_row_tests(end.parent_select)
            if isinstance(condition.parent, exp.Where | exp.Join)
            for test in list_conjuncts(condition)
        )

    def _list_picked_terms(self, roots: Iterable[exp.Expr]) -> list[exp.Expr]:
        """Return the terms of roots, and those of the values that their aggregates pick."""
        terms = [term for root in roots for term in self._list_terms(root)]
        picked = (t.expressions[0] for t in terms if get_function_name(t) in _PICKING_AGGREGATES)
        return [*terms, *(term for item in picked for term in self._list_terms(item))]

    def _split_tests(
        self, tests: Iterable[tuple[exp.Expr, bool]]
    ) -> Iterator[tuple[exp.Expr, bool]]:
        """Yield the parts of tests, with the conditions that set a flag in place of its test."""
        queue, visited = collections.deque(tests), set()
        while queue:
            for node, is_negated in split_test(*queue.popleft()):
                if (id(node), is_negated) in visited:
                    continue
                visited.add((id(node), is_negated))
                conditions = list_flag_conditions(node, is_negated, self._has_outer_joins)
                if conditions is None or self._drops_null_times(node):
                    yield node, is_negated
                else:
                    queue += conditions

    def _drops_null_times(self, test: exp.Expr) -> bool:
        """Even a lower limit drops the times that the SQL has made NULL."""
        null_terms = self.null_terms
        test_terms = self._list_null_terms(list_own_nodes(test)) if null_terms else ()
        return any(_identify_term(a) == _identify_term(b) for a in null_terms for b in test_terms)

    def _identify_term(self, term: exp.Expr) -> Hashable:
        if id(term) not in self._identities:
            self._identities[id(term)] = term, _identify_term(term)
        return self._identities[id(term)][1]

    def _drops_later_times(self, test: exp.Expr, is_negated: bool, terms: list[exp.Expr]) -> bool:
        """Allow only a lower limit, a test for NULL, or a comparison with another of her values."""
        if self._drops_null_times(test):
            return True
        if self._redundant_tests and format_test(test, is_negated) in self._redundant_tests:
            return False
        if isinstance(test, exp.Is) and isinstance(test.expression, exp.Null):
            return False
        # `days NOT IN (0, 1)` is a lower limit, unless it reads a flag, which may fall with time.
        is_lower_limit = is_negated and _lists_first_times(test)
        if is_lower_limit and not any(map(_list_binned_values, self._list_terms(test.this))):
            return False
        if isinstance(test, exp.Column):
            # A Boolean column stands for the test that defines it.
            definitions = resolve_column(test, self._has_outer_joins)
            parts = self._split_tests((item, is_negated) for item in definitions)
            return any(self._drops_later_times(*part, terms) for part in parts)
        if isinstance(test, exp.Join):
            columns = [exp.column(name.name) for name in test.args["using"]]
            for column in columns:
                column.parent = test
            return any(self._reads_terms(column, terms) for column in columns)
        if self._only_censors(test, terms):
            return False
        join = test.find_ancestor(exp.Join, exp.Select)
        is_lookup = isinstance(join, exp.Join) and is_constant_table(join.this)
        pairs = _list_ordered_pairs(test, is_negated, is_lookup)
        pairs += [moved for pair in pairs for moved in self._move_subtrahends(*pair)]
        # Each branch of a CASE can spell the same difference.
        differences = {self._identify_term(item): item for item in terms if _split_difference(item)}
        all_ends = _list_ends(differences.values())
        return any(
            # A comparison with another value of the patient, such as her last day, selects a row.
            ((is_lookup or has_constant_values(limit)) and self._reads_terms(value, terms))
            or any(self._limits_difference(value, limit, *ends) for ends in all_ends)
            for value, limit in pairs
        )

    def _only_censors(self, test: exp.Expr, terms: Iterable[exp.Expr]) -> bool:
        """Return whether test filters the rows of which a window then selects the last by date."""
        select = test.parent_select
        if not (select and isinstance(test.find_ancestor(*_CLAUSES), exp.Where | exp.Join)):
            return False
        dates = [
            key.this
            for window in select.find_all(exp.Window)
            if window.parent_select is select and get_function_name(window.this) == "row_number"
            for key in (window.args["order"].expressions[:1] if window.args.get("order") else ())
            if key.args.get("desc")
        ]
        differences = filter(self._keeps_start_row, terms) if dates else ()
        ends = [end for _, end in _list_ends(differences)]
        return any(self._reads_terms(date, ends) for date in dates)

    def _reads_terms(self, value: exp.Expr, targets: Iterable[exp.Expr]) -> bool:
        # One star passes on many columns.
        identities = {self._identify_term(term) for term in targets if not term.is_star}
        return not identities.isdisjoint(map(self._identify_term, self._list_terms(value)))

    def _move_subtrahends(self, value: exp.Expr, limit: exp.Expr) -> list[_Pair]:
        """Rewrite `end - start < 9` as end < start, and `0 < end - start` as start < end."""
        if has_constant_values(limit):
            return [(end, start) for start, end in _list_ends(self._list_terms(value))]
        return _list_ends(self._list_terms(limit)) if has_constant_values(value) else []

    def _limits_difference(
        self, value: exp.Expr, limit: exp.Expr, start: exp.Expr, end: exp.Expr
    ) -> bool:
        """Return whether value < limit sets an upper limit on end - start."""
        # An end such as least(last, start + 365) rises with the start too.
        start_terms = self._list_terms(start)
        end_terms = (t for t in self._list_terms(end) if not self._reads_terms(t, start_terms))
        return self._reads_terms(value, end_terms) and self._reads_terms(limit, start_terms)

    @functools.cached_property
    def null_terms(self) -> list[exp.Expr]:
        """Each CASE, IF or NULLIF that makes the key NULL for some patients."""
        return self._list_null_terms(self._keys)

    def _list_null_terms(self, roots: Iterable[exp.Expr]) -> list[exp.Expr]:
        return [
            term
            for root in roots
            for term in self._list_terms(root, propagates_null=True)
            if _returns_null(term) and format_test(term, False) not in self._redundant_tests
        ]

    def _list_terms(self, root: exp.Expr, propagates_null: bool = False) -> list[exp.Expr]:
        """Return root, and the values of the same row of which it is an increasing function."""
        terms, stack = {}, [root]
        while stack:
            node = stack.pop()
            skips_null = get_function_name(node) in _CHOICE_FUNCTIONS
            if id(node) not in terms and not (propagates_null and skips_null):
                terms[id(node)] = node
                if isinstance(node, exp.Column):
                    stack += resolve_column(node, self._has_outer_joins)
                else:
                    stack += _list_operands(node)
                stack += [] if propagates_null else _list_binned_values(node)
        return list(terms.values())


class _CopyTrace(TimeTrace):
    """Takes the terms that compute equal values for one, wherever the SQL has them."""

    _has_outer_joins = True

    def __init__(self, keys: list[exp.Expr], redundant_tests: Collection[str]) -> None:
        self._keys, self._redundant_tests = keys, redundant_tests
        self._numbers = ValueNumbers()
        self._equates_stored_columns = False

    def list_copy_filters(self) -> Iterator[tuple[exp.Expr, bool]]:
        """Yield the tests, in any SELECT that selects the patients, that drop later times."""
        terms = [term for key in self._keys for term in self._list_terms(key)]
        names = {name for key in self._keys for name in self._numbers.list_stored_names(key)}
        own_selects = {id(node.parent_select): node.parent_select for node in self._list_inputs()}
        own_tests = {
            self._numbers.number_value(test)
            for select in filter(None, own_selects.values())
            for condition, _ in list_row_tests(select)
            for test in list_conjuncts(condition)
        }
        roots = filter(None, (key.parent_select for key in self._keys))
        for test, is_negated in self._split_tests(list_selecting_tests(roots)):
            select = test.parent_select
            self._equates_stored_columns = bool(
                names
                and select
                and id(select) not in own_selects
                and self._numbers.reads_any_row(select, names, own_tests)
            )
            if self._drops_later_times(test, is_negated, terms):
                yield test, is_negated

    def _list_inputs(self) -> list[exp.Expr]:
        """Return the keys, and the definitions and stars of every column that they read."""
        nodes, stack = {}, list(self._keys)
        while stack:
            if id(node := stack.pop()) not in nodes:
                nodes[id(node)] = node
                stack += (d for c in node.find_all(exp.Column) for d in resolve_column(c, True))
        return list(nodes.values())

    def _identify_term(self, term: exp.Expr) -> Hashable:
        is_stored = self._numbers.list_stored_names(term) and not self._equates_stored_columns
        if term.is_star or not term.find(exp.Column) or is_stored:
            # Two reads of one CTE share its nodes, but not its rows.
            return object()
        return self._numbers.number_value(term)

    def _drops_null_times(self, test: exp.Expr) -> bool:
        return False


def format_test(test: exp.Expr, is_negated: bool) -> str:
    """Return the SQL of a test or CASE, as messages and RequestDocument.redundant_tests have it."""
    return "NOT " * (is_negated != bool(test.args.get("negate"))) + test.sql("duckdb")


def _identify_term(term: exp.Expr) -> tuple[int, str]:
    """A term is its text within one SELECT. Constants and stars equal only themselves."""
    if term.is_star or not term.find(exp.Column):
        return id(term), ""
    source = find_star_source(term) if isinstance(term, exp.Column) else None
    if source and not resolve_column(term, True):
        return id(source), term.name.lower()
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
    tests = (item for item in list_own_nodes(node) if isinstance(item, _COMPARISONS | exp.Between))
    operands = (
        [item for item in test.iter_expressions() if item.find(exp.Column)] for test in tests
    )
    return [items[0] for items in operands if len(items) == 1]


def _lists_first_times(test: exp.Expr) -> bool:
    items = test.expressions if isinstance(test, exp.In) else []
    values = {item.to_py() if item.is_number else None for item in items}
    return bool(values) and values in [set(range(start, start + len(values))) for start in (0, -1)]


def _has_fixed_origin(term: exp.Expr) -> bool:
    """Return whether term is the time since a date that is the same for all patients."""
    ends = _split_difference(term)
    origin = term.expression if isinstance(term, exp.Sub) else ends and ends[0]
    is_date = isinstance(origin, exp.Cast) and origin.to.is_type("date")
    return bool(
        origin and (is_date or origin.find(exp.Placeholder)) and has_constant_values(origin)
    )


def _admits_start_row(test: exp.Expr, start: exp.Expr, end: exp.Expr) -> bool:
    """Return whether test reads no other column of end's row, and can hold if end equals start."""
    columns = list(test.find_all(exp.Column))
    # A join by the patient's id.
    if isinstance(test, exp.EQ) and len(columns) > len({item.name.lower() for item in columns}):
        return True
    if any(item not in (start, end) and not resolve_column(item, True) for item in columns):
        return False
    date = exp.cast(exp.Literal.string("2020-01-01"), "date")
    instance = test.transform(lambda node: date.copy() if node in (start, end) else node)
    reads_both = start in columns and end in columns
    return not reads_both or evaluate_condition(instance.sql("duckdb")) is not False


def _list_ordered_pairs(test: exp.Expr, is_negated: bool, is_lookup: bool) -> list[_Pair]:
    """Return pairs of values, of which test can require the first to be the smaller."""
    if isinstance(test, _COMPARISONS):
        is_less = isinstance(test, exp.LT | exp.LTE) != is_negated
        return [(test.this, test.expression) if is_less else (test.expression, test.this)]
    if isinstance(test, exp.Between):
        low = test.args["low"]
        is_origin = low.to_py() <= 0 if low.is_number else isinstance(low, exp.Column)
        if is_negated and is_origin and not is_lookup:
            # It excludes the times from the start of follow-up on, as a lower limit does.
            return [(test.args["high"], test.this)]
        return [(test.this, test.args["high"]), (test.args["low"], test.this)]
    if not isinstance(test, exp.EQ | exp.NEQ):
        return [(column, exp.null()) for column in list_own_nodes(test)]
    operands = test.this, test.expression
    # `days <> 0` and `last <> first` drop only the earliest time, as a lower limit does.
    is_zero = any(item.is_number and item.to_py() == 0 for item in operands)
    is_span = not is_lookup and all(isinstance(item, exp.Column) for item in operands)
    if isinstance(test, exp.NEQ) != is_negated and (is_zero or is_span):
        return []
    return [operands, operands[::-1]]


def _list_operands(node: exp.Expr) -> list[exp.Expr]:
    if isinstance(node, exp.Case | exp.If):
        return list_results(node)
    if isinstance(node, exp.Filter | exp.Window | exp.Query | exp.Predicate):
        return []
    operands = [item for item in node.iter_expressions() if item.find(exp.Column)]
    if get_function_name(node) in ("date_part", "datepart") or isinstance(node, exp.Extract):
        return [item for item in operands if get_function_name(item) == "age"]
    if name := get_function_name(node):
        return operands if name in _CHOICE_FUNCTIONS else operands[: name in _INCREASING_FUNCTIONS]
    if isinstance(node, _ASYMMETRIC_OPERATORS) and not any(item is node.this for item in operands):
        return []
    return operands if len(operands) == 1 else []


def _get_counted_test(node: exp.Expr) -> exp.Expr | None:
    """Return the condition of a COUNT_IF, or of the CASE or IF inside an aggregate."""
    if get_function_name(node) in ("count_if", "countif"):
        return next(iter(node.expressions), None)
    return node.this if isinstance(node, exp.If) else None


def _split_difference(term: exp.Expr) -> _Pair | None:
    """Return the start and the end of a term that is the time between them."""
    if get_function_name(term) in ("date_diff", "datediff", "date_sub", "datesub"):
        return term.expressions[-2], term.expressions[-1]
    if get_function_name(term) == "age" and len(term.expressions) == 2:
        return term.expressions[1], term.expressions[0]
    is_difference = isinstance(term, exp.Sub) and term.expression.find(exp.Column)
    return (term.expression, term.this) if is_difference else None


def _list_ends(terms: Iterable[exp.Expr]) -> list[_Pair]:
    """Return the start and the end of each of terms that is a difference."""
    return list(filter(None, map(_split_difference, terms)))
