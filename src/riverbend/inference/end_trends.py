"""Proves that no condition on a patient turns from TRUE to FALSE as her follow-up ends later.

It derives in which directions each expression can change. An operation without a rule can change
in both, so that a condition is accepted only with a proof. The end changes in two ways: the dates
that the key reads rise, and an aggregate over their table gains a later row.
"""

import bisect
import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from riverbend.inference.end_dates import DatedPatient, Entry, FollowUp
from riverbend.inference.equated_dates import list_equated_dates, list_shared_tests
from riverbend.inference.linear_ranges import LinearRange, decide_condition, get_range, is_null
from riverbend.inference.patient_terms import RowAggregate, Witness, get_scope, get_table
from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.query import builders as build

# A value can rise (+), fall (-), cease to be NULL (v) or become NULL (n). Each direction comes with
# the SQL of the innermost test that causes it, or an empty text.
_Trend = frozenset[tuple[str, str]]
# By a direction of an operand, those of the result.
_Rule = Mapping[str, str]
_SAME: _Rule = {"+": "+", "-": "-", "v": "v", "n": "n"}
_OPPOSITE: _Rule = {**_SAME, "+": "-", "-": "+"}
_UNKNOWN: _Rule = {**_SAME, "+": "+-", "-": "+-"}
_IS_TRUE: _Rule = {**_SAME, "v": "+", "n": "-"}
_SKIPS_NULL: _Rule = {**_SAME, "v": "+-v", "n": "+-n"}

_INCREASING_OPERATIONS = (
    *("and", "or", "add", "cast", "floor", "ceil", "round", "sqrt", "ln", "exp"),
    *("year", "add_months", "date_trunc", "last_day", "make_date"),
)
_OPERAND_RULES: Mapping[str, Sequence[_Rule]] = {
    "not": [_OPPOSITE],
    "is_null": [{"v": "-", "n": "+"}],
    "date_sub": [_SAME, _OPPOSITE, _SAME],
    **dict.fromkeys(("subtract", "greater", "greater_equal"), (_SAME, _OPPOSITE)),
    **dict.fromkeys(("less", "less_equal"), (_OPPOSITE, _SAME)),
}
_ORDER_OPERATORS = "less", "less_equal", "greater", "greater_equal"
# The days after an origin, within a century.
_OFFSETS = range(36_525)


class EndRows(NamedTuple):
    """The rows and expressions through which a key reads its dates."""

    starts: Collection[Witness]
    ends: Collection[Witness]
    # Each CASE of the key. It chooses among ends, so the time rises whichever it chooses.
    choices: Collection[Expression]
    # Whether a later end can be in another row, unlike the end of a stay.
    has_later_rows: bool = True


def find_limiting_test(
    follow_up: FollowUp, rows: EndRows, conditions: Sequence[Expression]
) -> str | None:
    """Return the SQL of a test by which a later end can fail conditions, or "" if it has none."""
    trends = _Trends(follow_up, rows, follow_up.ends)
    tests = trends.add_equated_tests(conditions, follow_up.terms.list_match_conditions())
    changes = _convert_trend(_merge_trends(map(trends.derive_trend, tests)), _IS_TRUE)
    return max((cause for direction, cause in changes if direction == "-"), default=None)


def is_calendar_remainder(node: Expression) -> bool:
    """Return whether node is the smaller part of a sum such as year * 12 + month."""
    match node:
        case Operation("month" | "day") | Call("date_part"):
            return True
        case Operation("subtract", operands):
            return any(map(is_calendar_remainder, operands))
    return False


def _merge_trends(trends: Iterable[_Trend]) -> _Trend:
    return frozenset[tuple[str, str]]().union(*trends)


def _convert_trend(trend: _Trend, rule: _Rule) -> _Trend:
    return frozenset((new, cause) for old, cause in trend for new in rule.get(old, ""))


def _can_change(trend: _Trend, directions: str) -> bool:
    return any(direction in directions for direction, _ in trend)


class _Trends:
    """The trends of expressions while the columns `moved` rise from the origin on."""

    def __init__(self, follow_up: FollowUp, rows: EndRows, moved: frozenset[Column]) -> None:
        self._follow_up, self._rows, self._moved = follow_up, rows, moved
        self._terms = follow_up.terms
        self._trends: dict[Expression, _Trend] = {}
        # The tests that read a moved column, and have one outcome for all its values.
        self._outcomes: dict[Expression, bool] = {}
        self._patients: dict[int | None, list[DatedPatient]] = {}
        self._row_trends: dict[frozenset[Column], _Trends] = {}

    def derive_trend(self, node: Expression) -> _Trend:
        """Return the directions in which node can change."""
        if node not in self._trends:
            trend = self._compute_trend(node)
            if node.type == BOOLEAN and (outcome := self._decide_test(node, trend)) is not None:
                self._outcomes[node] = outcome
                trend = _convert_trend(trend, {"v": "v", "n": "n"} if outcome else {})
            label = self._terms.labels.get(node, "")
            self._trends[node] = frozenset((d, cause or label) for d, cause in trend)
        return self._trends[node]

    def add_equated_tests(
        self, tests: Sequence[Expression], joins: Sequence[Expression] = ()
    ) -> list[Expression]:
        """Return tests, and each with a rising date in place of one that they or joins equate."""
        dates = {
            own: other
            for own, other in list_equated_dates((*tests, *joins))
            if not self.derive_trend(own) and own not in self._follow_up.starts
            if get_column_names(own)
            if not any(isinstance(node, RowAggregate) for node in list_distinct_nodes(own))
            if _can_change(self.derive_trend(other), "+")
        }

        def replace_date(node: Expression) -> Expression | None:
            # Within an aggregate, a column of the same name can be that of another row.
            is_kept = isinstance(node, RowAggregate) or (
                isinstance(node, Operation) and self._compares_rows(node)
            )
            return node if is_kept else dates.get(node)

        # The row that gave the date has passed these.
        shared = {test for pair in dates.items() for test in list_shared_tests(self._terms, *pair)}
        others = (test for test in tests if dates and test not in shared)
        return [*tests, *(self._terms.map_nodes(test, replace_date) for test in others)]

    def _list_patients(self, offset: int | None) -> list[DatedPatient]:
        if offset not in self._patients:
            self._patients[offset] = [
                DatedPatient(self._follow_up, entry, self._moved, offset)
                for entry in self._follow_up.entries
            ]
        return self._patients[offset]

    def _is_always(self, test: Expression, outcome: bool, offset: int | None) -> bool:
        values = (patient.evaluate_term(test) for patient in self._list_patients(offset))
        return all(decide_condition(value) is outcome for value in values)

    def _decide_test(self, test: Expression, trend: _Trend) -> bool | None:
        """Return the one outcome of a test, which a monotone one shows at its extremes."""
        match test:
            case Operation("and" | "or" as operator, operands):
                outcomes = {self._outcomes.get(item) for item in operands}
                if (operator == "or") in outcomes:
                    return operator == "or"
                return None if None in outcomes else operator == "and"
            case Operation("not", (operand,)) if operand in self._outcomes:
                return not self._outcomes[operand]
            case Operation("equal" | "not_equal" | "in"):
                return self._outcomes.get(test)
            case Operation("greater_equal", (high, low)) | Operation("less_equal", (low, high)) if (
                _is_maximum_of(high, low)
            ):
                return True
        if (is_rising := _can_change(trend, "+")) == _can_change(trend, "-"):
            return None
        if self._is_always(test, is_rising, offset=1) or (is_rising and self._is_sign_test(test)):
            return is_rising
        return not is_rising if self._is_always(test, not is_rising, offset=None) else None

    def _is_sign_test(self, test: Expression) -> bool:
        """Return whether test is `time >= 0`, which fails only for a start after a study's end."""
        match test:
            case Operation("greater_equal", (time, Constant(0))):
                reads_start = any(
                    i in self._follow_up.starts for i in self._follow_up.list_inputs(time)
                )
                return reads_start and bool(
                    decide_condition(self._list_patients(1)[0].evaluate_term(test))
                )
        return False

    def _get_bounds(self, node: Expression) -> LinearRange | None:
        """Return the range of a value, unless a start or a moved column has a part in it."""
        inputs = set(self._follow_up.list_inputs(node))
        if not (inputs.isdisjoint(self._moved) and inputs.isdisjoint(self._follow_up.starts)):
            return LinearRange(0, 1) if node.type == BOOLEAN else None
        ranges = [get_range(patient.evaluate_term(node)) for patient in self._list_patients(1)]
        if not all(ranges):
            return None
        return LinearRange(min(r.low for r in ranges if r), max(r.high for r in ranges if r))

    def _compute_trend(self, node: Expression) -> _Trend:
        if node in self._moved:
            return frozenset({("+", "")})
        if definitions := self._follow_up.list_definitions(node):
            return _merge_trends(map(self.derive_trend, definitions))
        if isinstance(node, Column):
            return _merge_trends(map(self.derive_trend, self._terms.get_dependencies(node)))
        if isinstance(node, RowAggregate):
            return self._compute_aggregate_trend(node)
        if not isinstance(node, Operation | Call):
            return frozenset()
        trends = list(map(self.derive_trend, node.arguments))
        # The length of a stay does not depend on when it is.
        is_stay = self._moved != self._follow_up.ends and build.is_operation(node, "subtract")
        is_stay = is_stay and self._moved.issuperset(node.arguments)
        if not any(trends) or is_stay or self._compares_rows(node):
            return frozenset()
        if build.is_operation(node, "or"):
            trends = [self._derive_operand_trend(item, node.arguments) for item in node.arguments]
        elif self._is_disjunction(node):
            trends[0] = self._derive_operand_trend(node.arguments[0], node.arguments[2:])
        if equivalent := _rewrite_operation(node):
            trend = self.derive_trend(equivalent)
            if equivalent in self._outcomes:
                self._outcomes[node] = self._outcomes[equivalent]
            return trend
        return _merge_trends(map(_convert_trend, trends, self._list_rules(node, trends)))

    def _is_disjunction(self, node: Expression) -> bool:
        """Return whether node is CASE WHEN test THEN TRUE ELSE other END."""
        match node:
            case Operation("case", (_, result, _)) if node.type == BOOLEAN:
                return not get_column_names(result) and self._is_always(result, True, offset=1)
        return False

    def _derive_operand_trend(self, test: Expression, operands: Sequence[Expression]) -> _Trend:
        """Return the trend of an operand of OR, without a fall after another has become TRUE."""
        trend = self.derive_trend(test)
        rising = [item for item in operands if not _can_change(self.derive_trend(item), "-n")]
        if not (rising and _can_change(trend, "-")) or _can_change(trend, "+"):
            return trend
        pairs = itertools.product(self._follow_up.entries, self._list_falling_tests(test))
        is_replaced = all(self._is_replaced(part, rising, entry) for entry, part in pairs)
        return _convert_trend(trend, {"v": "v", "n": "n"}) if is_replaced else trend

    def _is_replaced(self, test: Expression, others: Sequence[Expression], entry: Entry) -> bool:
        """Return whether one of others is TRUE on the first day on which test need not be."""

        def is_true(node: Expression, offset: int) -> bool:
            patient = DatedPatient(self._follow_up, entry, self._moved, offset)
            return decide_condition(patient.evaluate_term(node)) is True

        if not is_true(test, 1):
            # A start on the last day of a study has no follow-up.
            entry = entry._replace(start=entry.start - 1)
        offset = bisect.bisect_left(_OFFSETS, True, 1, key=lambda day: not is_true(test, day))
        return any(is_true(item, offset) for item in others)

    def _list_falling_tests(self, test: Expression) -> list[Expression]:
        """Return the conjuncts through which test can fall, without their handling of NULL."""
        match test:
            case Operation("and", operands) | Operation("coalesce", (*operands, Constant(False))):
                if len(operands) == 1 or build.is_operation(test, "and"):
                    return [part for item in operands for part in self._list_falling_tests(item)]
        if not _can_change(self.derive_trend(test), "-n"):
            return []
        return self._list_window_tests(test) or [test]

    def _list_window_tests(self, flag: Expression) -> list[Expression]:
        """Return the falling tests of the end's row whose presence flag tests, as bool_or does."""
        match flag:
            case Operation(_, (operand, Constant())):
                return self._list_window_tests(operand)
            case RowAggregate():
                return [
                    test
                    for row in self._rows.ends
                    for tests in [{self._open_test(flag, t, row) for t in _list_row_tests(flag)}]
                    if not row.is_descending and row.conditions <= tests
                    for test in tests
                    if test.type == BOOLEAN and _can_change(self.derive_trend(test), "-")
                ]
        return []

    def _compares_rows(self, node: Operation | Call) -> bool:
        """Return whether node joins two rows by a value, or compares two ends with each other."""
        is_join = build.is_operation(node, "equal") and node.arguments[0].type != BOOLEAN
        is_order = isinstance(node, Operation) and node.operator in _ORDER_OPERATORS
        if not (is_join or is_order):
            return False
        sides = [set(self._follow_up.list_inputs(item)) for item in node.arguments]
        if is_join:
            starts = self._follow_up.starts
            left, right = (
                {c for c in side if self._is_stored(c) and c not in starts} for side in sides
            )
            return bool(left and right) and left.isdisjoint(right)
        ends = self._moved | self._follow_up.ends
        dates = [
            {i for i in side if (i.type == DATE or i in ends) and not _is_null(i)} for side in sides
        ]
        is_distinct = self._rows.has_later_rows or dates[0].isdisjoint(dates[1])
        return is_distinct and all(side and side <= ends for side in dates)

    def _is_stored(self, node: Expression) -> bool:
        """Return whether node is a table's column, unlike one of VALUES."""
        return isinstance(node, Column) and self._terms.get_stored_domain(node) is not None

    def _list_rules(self, node: Operation | Call, trends: Sequence[_Trend]) -> Sequence[_Rule]:
        """Return how each operand changes node."""
        name = node.operator if isinstance(node, Operation) else node.function
        match name, node.arguments:
            case "case", _:
                return self._list_case_rules(node)
            case "coalesce", (_, Constant(False)) if node.type == BOOLEAN:
                return [_IS_TRUE, _SAME]
            case "coalesce", (RowAggregate("count" | "sum"), Constant(0)):
                return [_IS_TRUE, _SAME]
            case "coalesce" | "least" | "greatest", _:
                return [_SKIPS_NULL] * len(trends)
            case "add", (larger, smaller) if (
                is_calendar_remainder(smaller) and trends[0] and larger.type != DATE
            ):
                return [_SAME, {}]
            case "abs", (operand,):
                zero = Constant(0, operand.type)
                self.derive_trend(test := Operation("greater_equal", (operand, zero), BOOLEAN))
                return [_SAME if self._outcomes.get(test) else _UNKNOWN]
            case "multiply" | "round_product", (left, right):
                return [self._get_scaling_rule(right), self._get_scaling_rule(left)]
            case "divide" | "integer_divide", (_, divisor):
                return [self._get_scaling_rule(divisor), _UNKNOWN]
        default = _SAME if name in _INCREASING_OPERATIONS else _UNKNOWN
        return _OPERAND_RULES.get(name, [default] * len(trends))

    def _get_scaling_rule(self, factor: Expression) -> _Rule:
        bounds = self._get_bounds(factor) or LinearRange()
        return _SAME if bounds.low >= 0 else _OPPOSITE if bounds.high <= 0 else _UNKNOWN

    def _list_case_rules(self, node: Operation | Call) -> list[_Rule]:
        """Return the rules of a CASE with one WHEN."""
        _, result, default = node.arguments
        first, second = map(self._get_bounds, (result, default))
        patient = self._list_patients(1)[0]
        values = [patient.evaluate_term(item) for item in (result, default)]
        is_constant = isinstance(values[0], Constant) and not get_column_names(result, default)
        rule: _Rule
        if is_null(values[0]) != is_null(values[1]):
            rule = {"+": "n", "-": "v"} if is_null(values[0]) else {"+": "v", "-": "n"}
        elif node in self._rows.choices or (is_constant and values[0] == values[1]):
            rule = {}
        elif first and second and (first.low >= second.high or first.high <= second.low):
            rule = _SAME if first.low >= second.high else _OPPOSITE
        else:
            rule = dict.fromkeys("+-", "+-")
        return [{old: rule.get(new, "") for old, new in _IS_TRUE.items()}, _SAME, _SAME]

    def _compute_aggregate_trend(self, node: RowAggregate) -> _Trend:
        tests = [item for item in node.conditions if not self._holds_at_start(node, item)]
        trend = self._combine_rows(node, self.add_equated_tests(tests), has_earlier_rows=False)
        if self._moved != self._follow_up.ends or not self._rows.has_later_rows:
            return trend
        for dates in self._list_row_dates(node):
            # A later row has later dates. In the row of an end, that date can also rise alone.
            trend |= self._get_row_trends(dates)._combine_rows(node, tests, has_earlier_rows=True)
            for row, date in itertools.product(self._rows.ends, dates):
                trends = self._get_row_trends(frozenset({date}))
                is_end = self._open_test(node, date, row) in self._follow_up.ends
                if is_end and trends._selects_end_rows(node, row):
                    # A window on the rows of the last date censors the event too.
                    own = [test for test in tests if not self._holds_at_last(node, test, row)]
                    trend |= trends._combine_rows(node, own, has_earlier_rows=False)
        return trend

    def _get_row_trends(self, columns: frozenset[Column]) -> "_Trends":
        if columns not in self._row_trends:
            self._row_trends[columns] = _Trends(self._follow_up, self._rows, columns)
        return self._row_trends[columns]

    def _list_row_dates(self, node: RowAggregate) -> list[frozenset[Column]]:
        """Return the dates that node reads of each of its rows that is of an end's table."""
        tables = set(map(get_table, self._follow_up.ends))
        dates: dict[str, set[Column]] = {}
        for column in list_distinct_nodes(*node.arguments):
            if isinstance(column, Column) and get_scope(column) == str(node.scope):
                dates.setdefault(column.name.partition(":")[0], set()).update(
                    item
                    for item in self._follow_up.list_inputs(column)
                    if isinstance(item, Column) and item.type == DATE and get_table(item) in tables
                    if get_scope(item).partition(".")[0] == str(node.scope)
                )
        return [frozenset(items) for items in dates.values() if items]

    def _open_test(self, node: RowAggregate, test: Expression, row: Witness) -> Expression:
        return self._terms.rename_scopes(test, {str(node.scope): f"{row.scope} "})

    def _holds_at_start(self, node: RowAggregate, test: Expression) -> bool:
        """Return whether test is among those that define the row of a start."""
        return any(self._open_test(node, test, row) in row.conditions for row in self._rows.starts)

    def _holds_at_last(self, node: RowAggregate, test: Expression, row: Witness) -> bool:
        """Return whether row is a first one, and test is among those that define a last row."""
        rows = (item for item in self._rows.ends if item.is_descending and not row.is_descending)
        return any(self._open_test(node, test, item) in item.conditions for item in rows)

    def _selects_end_rows(self, node: RowAggregate, row: Witness) -> bool:
        """Return whether each row of node is of the kind of the end's, and the start's is not."""
        tests = _list_row_tests(node)
        prefixes = {row.scope: f"{node.scope} "}
        filters = {self._terms.rename_scopes(test, prefixes) for test in row.conditions}
        kind = [test for test in filters if not _can_change(self.derive_trend(test), "-")]
        kind = [test for test in kind if self._outcomes.get(test) is not False]
        # A subquery need not repeat the filters that all of the time's rows pass.
        common = {
            test
            for test in set(kind).difference(tests)
            if self._holds_at_start(node, test) or self._holds_at_last(node, test, row)
        }
        kind = [test for test in kind if test not in common]
        if not all(any(_implies_test(own, test) for own in tests) for test in kind):
            return False
        # A patient's last visit of any type does not replace one in a window around her start.
        is_any_row = all(self._reads_only_date(node, test) for test in kind)
        if row.is_descending and is_any_row and filters != set(node.conditions):
            return False
        starts = [item for item in self._follow_up.starts if isinstance(item, Column)]
        if starts and set(map(get_table, starts)).isdisjoint(map(get_table, self._moved)):
            return True
        return not all(
            self._holds_at_start(node, test)
            or (self._reads_only_date(node, test) and not self._is_always(test, False, offset=0))
            for test in kind
        )

    def _reads_only_date(self, node: RowAggregate, test: Expression) -> bool:
        """Return whether test reads no column of node's rows but the moved date."""
        columns = (item for item in list_distinct_nodes(test) if isinstance(item, Column))
        return all(item in self._moved for item in columns if get_scope(item) == str(node.scope))

    def _combine_rows(
        self, node: RowAggregate, tests: Sequence[Expression], has_earlier_rows: bool
    ) -> _Trend:
        """Return the trend of an aggregate. With has_earlier_rows it only gains the moved row."""
        membership = _convert_trend(_merge_trends(map(self.derive_trend, tests)), _IS_TRUE)
        if any(self._outcomes.get(test) is False for test in tests):
            return frozenset()
        value = self.derive_trend(node.arguments[0])
        is_extreme = node.function == "first" and node.sort_keys[:1] == node.arguments[:1]
        order = _merge_trends(map(self.derive_trend, node.sort_keys[: 1 - is_extreme]))
        if node.function == "count" or node.function == "sum" or is_extreme:
            membership |= _convert_trend(value, {"v": "+", "n": "-"})
        if node.function == "count":
            gain, loss, changes = "+", "-", ""
        elif node.function == "sum" or (is_extreme and node.descending[0]):
            gain, loss, changes = "+v", "-n", "+" if has_earlier_rows else "+-"
        elif is_extreme:
            gain, loss, changes = "-v", "+n", "-" if has_earlier_rows else "+-"
        else:
            is_earliest = node.descending[:1] == (False,) and not _can_change(order, "-")
            gain, loss = "+-v", "+-n"
            changes = "" if has_earlier_rows and order and is_earliest else "+-vn"
            value = value if node.function == "first" else _convert_trend(value, _UNKNOWN)
        rule = {"+": gain, "-": "" if has_earlier_rows else loss}
        return _convert_trend(membership, rule) | _convert_trend(value, {d: d for d in changes})


def _rewrite_operation(node: Operation | Call) -> Expression | None:
    """Return an equal expression of monotone operations, or None if node has no simpler form."""
    match node:
        case Operation("case", (test, result, *rest)):
            later = Operation("case", tuple(rest), node.type)
            return Operation("case", (test, result, later), node.type) if len(rest) > 1 else None
        case _ if choice := _distribute_over_case(node):
            return choice
        case Operation("not_equal", operands):
            return Operation("not", (Operation("equal", operands, BOOLEAN),), BOOLEAN)
        case Operation("equal", (left, right)):
            return _make_range_test(left, right, right)
        case Operation("in", (value, *options)) if value.type.kind in ("integer", "date"):
            numbers = [o.value for o in options if isinstance(o, Constant)]
            days = sorted(item for item in numbers if isinstance(item, int))
            if len(days) < len(options):
                return None
            # Consecutive numbers are one range, so that NOT IN (0, 1) is a lower limit.
            runs = itertools.groupby(enumerate(days), lambda pair: pair[1] - pair[0])
            ranges = ([Constant(day, value.type) for _, day in run] for _, run in runs)
            tests = (_make_range_test(value, items[0], items[-1]) for items in ranges)
            return Operation("or", tuple(tests), BOOLEAN)
    return None


def _distribute_over_case(node: Expression) -> Operation | None:
    """Return a function of one CASE with a constant result as a CASE of the function's values."""
    if isinstance(node, RowAggregate) or not isinstance(node, Operation | Call):
        return None
    if build.is_operation(node, "case"):
        results = (*node.arguments[1::2], node.arguments[-1])
        is_flag = any(not get_column_names(item) and not _is_null(item) for item in results)
        return Operation("case", node.arguments, node.type) if is_flag else None
    operands = [item for item in node.arguments if not isinstance(item, Constant | Parameter)]
    if len(operands) != 1 or (case := _distribute_over_case(operands[0])) is None:
        return None
    parts = list(case.arguments)
    for index in (*range(1, len(parts), 2), -1):
        arguments = (parts[index] if item is operands[0] else item for item in node.arguments)
        parts[index] = build.replace_arguments(node, arguments)
    return Operation("case", tuple(parts), node.type)


def _list_row_tests(node: RowAggregate) -> list[Expression]:
    """Return the conditions of node, and those in bool_or(test) and sum(CASE WHEN test ...)."""
    value = node.arguments[0]
    flags = [value, *(value.arguments[:1] if isinstance(value, Operation) else ())]
    return [*node.conditions, *(t for f in flags for t in build.split_connective("and", f))]


def _implies_test(test: Expression, other: Expression) -> bool:
    """Return whether each alternative of test, in an OR or an IN, is one of other."""
    return _list_alternatives(test) <= _list_alternatives(other)


def _list_alternatives(test: Expression) -> set[Expression]:
    match test:
        case Operation("or", operands):
            return {item for operand in operands for item in _list_alternatives(operand)}
        case Operation("in", (value, *options)):
            return {Operation("equal", (value, item), BOOLEAN) for item in options}
        case Operation("equal", (Constant() as option, value)):
            return {Operation("equal", (value, option), BOOLEAN)}
    return {test}


def _is_maximum_of(maximum: Expression, value: Expression) -> bool:
    """Return whether value is one of those of which `maximum` is the greatest."""
    if not (isinstance(maximum, RowAggregate) and isinstance(value, RowAggregate)):
        return False
    is_maximum = maximum.descending == (True,) and maximum.sort_keys == maximum.arguments[:1]
    is_member = value.function == "first" and value.arguments[0] == maximum.arguments[0]
    return is_maximum and is_member and set(maximum.conditions) <= set(value.conditions)


def _is_null(node: Expression) -> bool:
    return isinstance(node, Constant) and node.value is None


def _make_range_test(value: Expression, low: Expression, high: Expression) -> Expression:
    lower = Operation("greater_equal", (value, low), BOOLEAN)
    return Operation("and", (lower, Operation("less_equal", (value, high), BOOLEAN)), BOOLEAN)
