"""Finds the keys whose later times the bound plan can drop, through any rows or aggregates.

A duration is limited unless end_trends proves that no condition fails for a later end.
For any key, this also evaluates the conditions for a patient of whom only two rows are known: those
that give the start and the end of her time, as far apart as the schema and the filters on each
allow. It is limited if a condition certainly fails for her, and need not at an unknown distance.
A result has no schema to bind with, so the author's client records these keys in the request.
"""

import contextlib
import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from sqlglot import exp

from riverbend.inference.end_dates import LATEST_DATE, Entry, FollowUp
from riverbend.inference.end_trends import EndRows, find_limiting_test, is_calendar_remainder
from riverbend.inference.event_rows import list_event_dates, list_event_tests, list_stored_dates
from riverbend.inference.linear_ranges import (
    Estimate,
    LinearRange,
    apply_operation,
    decide_condition,
    get_range,
    is_null,
)
from riverbend.inference.patient_terms import (
    PatientTerms,
    RowAggregate,
    Rows,
    Witness,
    get_scope,
)
from riverbend.model.expressions import (
    BOOLEAN,
    COMPARISON_OPERATORS,
    DATE,
    INTEGER,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import Scan
from riverbend.model.release import CellTable, ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.query import builders as build
from riverbend.query import limits
from riverbend.query.analysis.domains import Domain
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.binder.expressions import bind_expression
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.compiler import bind_statistic
from riverbend.query.syntax.parsing import get_function_name, parse_sql
from riverbend.system.errors import InvalidRequestError

# These rise with their first argument.
_INCREASING_OPERATORS = "cast", "floor", "ceil", "round", "year", "abs", "add_months"
_SCALING_OPERATORS = "multiply", "divide", "integer_divide", "round_product"
_ORDER_OPERATORS = "less", "less_equal", "greater", "greater_equal"
# The scope of any row that follows the one with the end.
_LATER_SCOPE = "later"
_MAX_LABEL_LENGTH = 200
# An unbounded date is taken to begin about the year 1000.
_EARLIEST_DATE = -350_000
# Each doubles the entries. Further parameters keep their whole range.
_MAX_FIXED_PARAMETERS = 3
# An admission up to this many days after the start belongs to it, as after an emergency visit.
_MAX_ADMISSION_DELAY_DAYS = 7


def list_time_keys(table: CellTable) -> list[str]:
    """Return the keys that can be the time of a life table."""
    if all(item.function not in ("count", "sum") for item in table.measures):
        return []
    return [key.name for key in table.keys if key.type.kind not in ("text", "boolean")]


def list_limited_keys(
    statistic: Statistic, release: ReleaseSpec, schemas: Iterable[Schema]
) -> tuple[tuple[str, str], ...]:
    """Return each key that is limited with any of schemas, and the SQL of its limit or ""."""
    has_counts = sum(column.is_noised for column in release.columns) > 1
    if statistic.model or not (has_counts and any(map(list_time_keys, release.aggregate_tables))):
        return ()
    return tuple(sorted({pair for item in set(schemas) for pair in _find_keys(statistic, item)}))


def _find_keys(statistic: Statistic, schema: Schema) -> Iterator[tuple[str, str]]:
    limits.raise_recursion_limit()
    labels: dict[Expression, str] = {}
    # The plan has count(*) for count(x) if a condition excludes NULL.
    count_arguments: list[Expression] = []

    def bind_node(block: QueryBlock, node: exp.Expr) -> Expression:
        expression = bind_expression(block, node)
        if node.parent and get_function_name(node.parent) == "count" and expression.type == DATE:
            count_arguments.append(expression)
        if isinstance(node, exp.Predicate) and not node.find(exp.Query):
            labels.setdefault(expression, text := node.sql("duckdb")[:_MAX_LABEL_LENGTH])
            # A conjunction, as of BETWEEN, is split, and a negation changes the operator.
            for part in build.split_connective("and", expression):
                labels.setdefault(part, text)
                labels.setdefault(build.make_not(part), text)
        return expression

    _, compilation, _ = bind_statistic(statistic, parse_sql(statistic.sql), schema, bind=bind_node)
    terms = PatientTerms(compilation, labels)
    parameters = compilation.declarations.parameter_domains
    for _, aggregation in compilation.aggregations.values():
        if names := list_time_keys(aggregation.table):
            rows = terms.translate_relation(aggregation.input)
            counts = [(item.condition, item.value) for item in aggregation.contributions]
            counted = list_event_tests(
                [terms.translate_value(part, rows) for part in parts if part]
                for parts in (*counts, *([item] for item in count_arguments))
            )
            for key, value in zip(aggregation.table.keys, aggregation.keys, strict=True):
                # A limit of the inference or of DuckDB leaves no proof, and refuses no request.
                with contextlib.suppress(InvalidRequestError):
                    time = _Time(terms, rows, value) if key.name in names else None
                    if time and (test := time.find_limit(parameters, counted)) is not None:
                        yield key.name, test


class _Effect(NamedTuple):
    """How a value changes the key."""

    is_rising: bool = True
    # Whether the key is early if the value is present and early, unlike in greatest(value, other).
    is_decisive: bool = True
    # The rows through which the key reads it, outermost first.
    witnesses: tuple[Witness, ...] = ()


class _Time:
    """The stored columns with which a key rises and falls, and the rows that have them."""

    def __init__(self, terms: PatientTerms, rows: Rows, key: Expression) -> None:
        self.terms, self._rows = terms, rows
        # By the aggregates that the key reads, their rows and their values in these.
        self.selections: dict[Expression, tuple[Witness, Expression]] = {}
        self._witnesses: dict[object, Witness] = {}
        # By a union's column in a witness, that value in a row of each branch.
        self.branches: dict[Expression, list[RowAggregate]] = {}
        self.leaves: list[tuple[Expression, _Effect]] = []
        self._nodes: set[tuple[Expression, bool, bool]] = set()
        self._starts: list[Expression] = []
        self._ends: list[Expression] = []
        self._add_leaves([(terms.translate_value(key, rows), _Effect())])

    def _add_leaves(self, stack: list[tuple[Expression, _Effect]]) -> None:
        """Add the values with which each expression of stack rises or falls."""
        while stack:
            node, effect = stack.pop()
            if (item := (node, effect.is_rising, effect.is_decisive)) not in self._nodes:
                self._nodes.add(item)
                stack += (operands := list(self._list_operands(node, effect)))
                self.leaves += [(node, effect)] if not operands and get_column_names(node) else []
        self._starts = list(dict.fromkeys(n for n, effect in self.leaves if not effect.is_rising))
        self._ends = list(dict.fromkeys(n for n, _ in self.leaves if n not in self._starts))

    def _list_operands(
        self, node: Expression, effect: _Effect
    ) -> Iterator[tuple[Expression, _Effect]]:
        """Yield the operands of which node is a monotone function, and their effect on the key."""
        opposite = effect._replace(is_rising=not effect.is_rising)
        alternative = effect._replace(is_decisive=False)
        match node:
            case RowAggregate("first"):
                witness, value = self._select_row(node)
                yield value, effect._replace(witnesses=(*effect.witnesses, witness))
            case Column() if self.find_witness(node):
                self.branches[node] = self.terms.list_branch_values(node)
                yield from ((item, alternative) for item in self.branches[node])
            case Operation("subtract", (value, Operation("modulo", (other, _)))) if value == other:
                yield value, effect
            case Call("date_sub", (_, start, end)) | Operation("subtract", (end, start)):
                yield from ((end, effect), (start, opposite))
            case Call("date_trunc" | "last_day", (*_, operand)):
                yield operand, effect
            case Operation("add", operands) if not _hides_limits(node, effect):
                yield from ((item, effect) for item in operands)
            case Operation("least", operands):
                # In least(last, treated + 365), the second is a horizon and no event.
                yield from ((item, effect) for item in operands if not _is_shifted(item))
            case Operation("coalesce", (first, *others)):
                yield from ((first, effect), *((item, alternative) for item in others))
            case Operation("greatest", operands):
                has_one = sum(bool(get_column_names(item)) for item in operands) == 1
                yield from ((item, effect if has_one else alternative) for item in operands)
            case Operation(operator, (operand, *_)) if operator in _INCREASING_OPERATORS:
                yield operand, effect
            case Operation(operator, (operand, Constant(int(factor) | float(factor)))) if (
                operator in _SCALING_OPERATORS
            ):
                yield operand, effect if factor > 0 else opposite
            case Operation(operator, (operand, Constant())) if operator in _ORDER_OPERATORS:
                yield operand, effect
            case Operation("and" | "or", operands):
                yield from ((item, effect) for item in operands)
            case Operation("case", (_, result, Constant(None))):
                yield result, effect
            case Operation("case", operands):
                results = (*operands[1::2], operands[-1])
                if get_column_names(*results):
                    yield from ((item, alternative) for item in results)
                else:
                    yield from ((item, effect) for item in operands[:-1:2])
            case Operation(_, operands) if node.type != BOOLEAN and not is_calendar_remainder(node):
                # Any other function of one value, such as a root or a quotient by a parameter.
                values = [item for item in operands if get_column_names(item)]
                yield from ((item, effect) for item in values if len(values) == 1)

    def _open_witness(self, node: RowAggregate) -> Witness:
        identity = node.arguments[1:], node.descending
        if identity not in self._witnesses:
            opened = self.terms.open_aggregate(node, scope := f"witness{len(self._witnesses)}")
            self._witnesses[identity] = Witness(
                *(scope, node.variables, frozenset(opened.conditions)),
                next(iter(opened.sort_keys), None),
                any(node.descending[:1]),
            )
        return self._witnesses[identity]

    def _select_row(self, node: RowAggregate) -> tuple[Witness, Expression]:
        witness = self._open_witness(node)
        value = self.terms.open_aggregate(node, witness.scope).arguments[0]
        self.selections[node] = witness, value
        return witness, value

    def find_witness(self, column: Column) -> Witness | None:
        """Return the row that has column, unless its table has one row per patient."""
        return next((w for w in self._witnesses.values() if w.scope == get_scope(column)), None)

    def is_order_of(self, sort_key: Expression, end: Column) -> bool:
        """Return whether sort_key is end, or the value through which the key rises with end."""
        values = (value for _, value in self.selections.values())
        return sort_key == end or (sort_key in values and end in list_distinct_nodes(sort_key))

    def find_limit(
        self, parameters: Mapping[str, Domain], counted: Sequence[Expression]
    ) -> str | None:
        """Return the SQL of a test that can drop a later time, or "" if that is not known."""
        if (test := self._find_unproven_test(parameters)) is not None:
            return test
        if self._is_limited(parameters):
            return ""
        has_admissions = self._add_admissions()
        has_events = bool(self._list_end_dates()) and self._add_events(counted)
        delay_days = _MAX_ADMISSION_DELAY_DAYS if has_admissions else 0
        is_extended = has_admissions or has_events
        return self._find_unproven_test(parameters, delay_days) if is_extended else None

    def _add_admissions(self) -> bool:
        """Add the date of each end such as admitted + stay, unless it is that of the start's stay.

        A fallback, as in coalesce(event, discharged + 30), is none. Return whether there is one.
        """
        start_rows = {w for _, e in self.leaves if not e.is_rising for w in e.witnesses}
        stack = [
            (item, effect)
            for node, effect in self.leaves
            if isinstance(node, Operation) and node.operator == "add" and effect.is_rising
            if effect.is_decisive
            if not any(
                self._has_rows(row, other) and self._has_rows(other, row)
                for row, other in itertools.product(effect.witnesses[-1:], start_rows)
            )
            for item in node.arguments
            if item.type == DATE
            if not (isinstance(item, Column) and get_scope(item) == "patient")
        ]
        return self._add_ends(stack, [row for _, e in stack for row in e.witnesses[-1:]])

    def _add_events(self, counted: Sequence[Expression]) -> bool:
        """Add the date of each counted event as an end, and return whether there is a new one.

        A death ends the time last - start, although the key does not read its date.
        """
        nodes = list_distinct_nodes(*self._rows.conditions, *self._ends)
        columns = [node for node in nodes if isinstance(node, Column) and node.type == DATE]
        starts = set(list_distinct_nodes(*(n for n, is_rising, _ in self._nodes if not is_rising)))
        last_rows = [row for row in self._witnesses.values() if row.is_descending]
        dates = [
            date
            for date in list_event_dates(self.terms, counted, starts, columns)
            if not isinstance(date, RowAggregate)
            or not any(self._has_rows(self._open_witness(date), row) for row in last_rows)
        ]
        dates += (date for date in list_stored_dates(counted, nodes) if date not in starts)
        rows = [self._open_witness(date) for date in dates if isinstance(date, RowAggregate)]
        return self._add_ends([(date, _Effect()) for date in dates], rows)

    def _add_ends(self, stack: list[tuple[Expression, _Effect]], rows: Sequence[Witness]) -> bool:
        """Add stack, and the conditions' other spellings of the first date of each of rows.

        Such a spelling may omit the filters of a last row. Return whether an end is new.
        """
        last_rows = [row for row in self._witnesses.values() if row.is_descending]
        for node in list_distinct_nodes(*self._rows.conditions) if rows else ():
            if isinstance(node, RowAggregate) and node.function == "first" and node.type == DATE:
                own = self._open_witness(node)
                is_equal = (
                    self._has_rows(own, r) and self._has_rows(r, own, *last_rows) for r in rows
                )
                stack += [(node, _Effect())] if not own.is_descending and any(is_equal) else []
        ends = self._list_end_dates()
        self._add_leaves(stack)
        return self._list_end_dates() != ends

    def _has_rows(self, row: Witness, *others: Witness) -> bool:
        """Return whether each condition of `row` is a condition of one of others."""
        tests = {
            self.terms.rename_scopes(test, {other.scope: f"{row.scope} "})
            for other in others
            for test in other.conditions
        }
        return row.variables <= others[0].variables and row.conditions <= tests

    def _list_end_dates(self) -> frozenset[Column]:
        """Return the stored dates with which the key rises, except those in a start's row."""
        scopes = {get_scope(item) for item in self._starts if isinstance(item, Column)}
        return frozenset(
            item
            for item in self._ends
            if isinstance(item, Column) and item.type == DATE
            if get_scope(item) not in scopes - {"patient"}
        )

    def _find_unproven_test(
        self, parameters: Mapping[str, Domain], delay_days: int = 0
    ) -> str | None:
        """Return a test that can fail for a later end, from delay_days after the origin on."""
        starts = [item for item in self._starts if isinstance(item, Column)]
        ends = self._list_end_dates()
        subtracted = [node for node, is_rising, _ in self._nodes if not is_rising]
        origins = [node for node in subtracted if node.type == DATE]
        if not ends:
            return self._find_stay_test(starts, origins, parameters)
        if not subtracted:
            return None
        end_effects = [effect for node, effect in self.leaves if node in ends]
        start_rows = {w for node, effect in self.leaves if node in starts for w in effect.witnesses}
        rows = EndRows(
            start_rows.difference(*(effect.witnesses for effect in end_effects)),
            {w for e in end_effects for w in e.witnesses if w.is_descending or e.is_decisive},
            {node for node, _, _ in self._nodes if _chooses_among_values(node)},
        )
        values = {node: value for node, (_, value) in self.selections.items()}
        entries = self._list_entries(
            [s for s in starts if s.type == DATE], ends, origins, parameters
        )
        if delay_days:
            origins = [Operation("add", (o, Constant(delay_days, INTEGER)), DATE) for o in origins]
        follow_up = FollowUp(self.terms, starts, ends, origins, values, entries)
        return find_limiting_test(follow_up, rows, self._rows.conditions) if entries else None

    def _find_stay_test(
        self,
        starts: Sequence[Column],
        origins: Sequence[Expression],
        parameters: Mapping[str, Domain],
    ) -> str | None:
        """Return a test that can fail for a longer time that one row has, such as a stay.

        The filters that select this row define the cohort, as with stays that end in one year.
        """
        ends = frozenset(
            column
            for end in self._ends
            for column in _list_length_columns(end)
            if column.type.kind in ("integer", "decimal") or (column.type == DATE and origins)
        )
        values = {node: value for node, (_, value) in self.selections.items()}
        for node in list_distinct_nodes(*self._rows.conditions) if ends else ():
            if isinstance(node, RowAggregate) and node.function == "first":
                witness = self._witnesses.get((node.arguments[1:], node.descending))
                if witness:
                    values[node] = self.terms.open_aggregate(node, witness.scope).arguments[0]
        dates = [item for item in starts if item.type == DATE]
        entries = self._list_entries(dates, ends, origins, parameters) if ends else []
        follow_up = FollowUp(self.terms, starts, ends, origins, values, entries)
        choices = {node for node, _, _ in self._nodes if _chooses_among_values(node)}
        rows = EndRows((), (), choices, has_later_rows=False)
        return find_limiting_test(follow_up, rows, self._rows.conditions) if entries else None

    def _list_entries(
        self,
        starts: Sequence[Column],
        ends: Iterable[Column],
        origins: Sequence[Expression],
        parameters: Mapping[str, Domain],
    ) -> list[Entry]:
        """Return the earliest and the latest start, for each extreme of the parameters of dates."""
        tests = [
            node
            for node in list_distinct_nodes(*self._rows.conditions)
            if isinstance(node, Operation) and node.operator in COMPARISON_OPERATORS
            if any(item.type == DATE or build.is_operation(item, "year") for item in node.arguments)
        ]
        nodes = list_distinct_nodes(*tests, *origins)
        dates = {
            n.name
            for n in nodes
            if isinstance(n, Parameter) and n.type.kind in ("date", "integer") and not n.is_list
        }
        names = [name for name in sorted(dates) if parameters[name].is_bounded][
            :_MAX_FIXED_PARAMETERS
        ]
        entries: list[Entry] = []
        for values in itertools.product(*({parameters[n].low, parameters[n].high} for n in names)):
            fixed = {n: Domain(v, v, (int(v),), False) for n, v in zip(names, values, strict=True)}
            domains = {**parameters, **fixed}
            for start in starts or ends:
                domain = self._infer_domain(start, domains, selects_period=bool(starts))
                low, high = max(domain.low, _EARLIEST_DATE), min(domain.high, LATEST_DATE)
                if domain.values != () and low <= high:
                    days = (low, high) if starts else (low,)
                    entries += (Entry(int(day), domains) for day in days)
        return entries

    def _is_limited(self, parameters: Mapping[str, Domain]) -> bool:
        """Return whether a condition certainly drops a patient with the latest of some end."""
        ends = [item for item in self._ends if isinstance(item, Column)]
        starts: list[Column | None] = [item for item in self._starts if isinstance(item, Column)]
        for end, start in itertools.product(ends, starts if self._starts else [None]):
            if get_scope(end) in self._rows.tables or (start and start.type != end.type):
                continue
            # A limit on the dates of one row, such as a stay, selects a period.
            is_one_row = start is not None and get_scope(start) == get_scope(end)
            latest = self._infer_domain(end, parameters, selects_period=is_one_row).high
            # Without a start, the end is a calendar date that a constant can limit.
            cases: dict[Column | None, float] = {} if is_one_row else {None: latest}
            if start:
                earliest = self._infer_domain(start, parameters, selects_period=True).low
                cases[start] = latest - earliest
            if any(self._drops_patient(end, *case, parameters) for case in cases.items()):
                return True
        return False

    def _drops_patient(
        self, end: Column, start: Column | None, distance: float, parameters: Mapping[str, Domain]
    ) -> bool:
        """Return whether a condition fails at this distance, and none at an unknown one."""
        patients = (
            _Patient(self, end, start, item, parameters)
            for item in (LinearRange(distance, distance), LinearRange())
        )
        failures = (patient.list_failures(self._rows.conditions) for patient in patients)
        return bool(math.isfinite(distance) and next(failures) and not next(failures))

    def _infer_domain(
        self, column: Column, parameters: Mapping[str, Domain], selects_period: bool
    ) -> Domain:
        """Return the values of column that the conditions on it alone allow."""
        witness, domain = self.find_witness(column), self.terms.get_stored_domain(column)
        values = {node: value for node, (_, value) in self.selections.items()}
        conditions = self._rows.conditions if selects_period else ()
        tests = [self.terms.map_nodes(test, values.get) for test in conditions]
        tests = [
            test
            for test in (*tests, *(witness.conditions if witness else ()))
            if get_column_names(test) == {column.name}
            if not any(isinstance(node, Call) for node in list_distinct_nodes(test))
        ]
        plain = Column("time", column.type)
        constants: dict[Expression, Expression] = {
            node: Constant(options[0], node.type)
            for node in list_distinct_nodes(*tests)
            if isinstance(node, Parameter) and not node.is_list
            if len(options := parameters[node.name].values or ()) == 1
        }
        condition = build.substitute_expressions(
            build.make_and(*tests), {**constants, column: plain}
        )
        inference = DomainInference(parameters)
        inference.scan_domains[plain.name] = domain or Domain()
        return inference.infer_domain(plain, Scan((plain,), (plain.name,)), condition)


def _chooses_among_values(node: Expression) -> bool:
    match node:
        case Operation("case", operands):
            return bool(get_column_names(*operands[1::2], operands[-1]))
    return False


def _list_length_columns(end: Expression) -> list[Column]:
    """Return a column itself, or the numbers that a sum such as admitted + stay adds to a date."""
    if isinstance(end, Column):
        return [end]
    nodes = list_distinct_nodes(end) if end.type == DATE else []
    if any(isinstance(node, RowAggregate) for node in nodes):
        return []
    return [node for node in nodes if isinstance(node, Column) and node.type != DATE]


def _is_shifted(node: Expression) -> bool:
    match node:
        case Operation("add" | "add_months", operands):
            return not all(map(get_column_names, operands))
    return False


def _hides_limits(node: Operation, effect: _Effect) -> bool:
    """Return whether a limit on an operand of a sum, as in admitted + stay, can be a criterion."""
    is_last = bool(effect.witnesses) and effect.witnesses[-1].is_descending
    is_last |= any(isinstance(i, RowAggregate) and any(i.descending[:1]) for i in node.arguments)
    is_month = any(map(is_calendar_remainder, node.arguments))
    has_two_terms = all(map(get_column_names, node.arguments)) and not is_month
    return effect.is_rising and has_two_terms and not (is_last and node.type == DATE)


class _Patient:
    """Evaluates expressions for a patient whose `end` is `distance` after her `start`."""

    def __init__(
        self,
        time: _Time,
        end: Column,
        start: Column | None,
        distance: LinearRange,
        parameters: Mapping[str, Domain],
    ) -> None:
        self._time, self._parameters = time, parameters
        distance = distance._replace(slope=Fraction(bool(start)))
        later_end = time.terms.rename_scopes(end, {get_scope(end): f"{_LATER_SCOPE} "})
        self._values: dict[Expression, Estimate] = {end: distance}
        self._values[later_end] = distance._replace(high=math.inf)
        if start:
            self._values[start] = LinearRange(0, 0, Fraction(1))
        effects = [effect for node, effect in time.leaves if node in (end, start)]
        self._witnesses = list(dict.fromkeys(row for item in effects for row in item.witnesses))
        # A date plus a stay is within the longest stay of that date.
        for node, _ in time.leaves if end.type == DATE else ():
            domain = time.terms.get_stored_domain(node) if isinstance(node, Column) else None
            if domain and not domain.is_nullable and node.type.kind == "integer":
                self._values[node] = LinearRange(domain.low, domain.high)
        self._assumptions = {test for item in self._witnesses for test in item.conditions}
        # If the end is that of her earliest row of a kind, the conditions that define this kind.
        self._earliest_kind: tuple[frozenset[str], set[Expression]] | None = None
        is_decisive = any(effect.is_decisive for node, effect in time.leaves if node == end)
        row = time.find_witness(end) if is_decisive else None
        if row and row.sort_key and not row.is_descending and time.is_order_of(row.sort_key, end):
            tests = row.conditions.difference(self.list_failures(row.conditions))
            prefixes = {row.scope: f"{_LATER_SCOPE} "}
            later_tests = {time.terms.rename_scopes(test, prefixes) for test in tests}
            self._earliest_kind = row.variables, later_tests

    def list_failures(self, conditions: Iterable[Expression]) -> list[Expression]:
        """Return those of conditions that are certainly not TRUE."""
        return [item for item in conditions if decide_condition(self._evaluate(item)) is False]

    def _evaluate(self, node: Expression) -> Estimate:
        if node not in self._values:
            # A row's conditions can read the aggregate that selects it.
            self._values[node] = None
            value = self._compute_value(node)
            is_assumed = node in self._assumptions and decide_condition(value) is None
            self._values[node] = Constant(True, BOOLEAN) if is_assumed else value
        return self._values[node]

    def _compute_value(self, node: Expression) -> Estimate:
        match node:
            case Constant():
                return node
            case Parameter():
                domain = self._parameters[node.name]
                return LinearRange(domain.low, domain.high)
            case Column():
                for item in self._time.branches.get(node, ()):
                    if self._time.selections[item][0] in self._witnesses:
                        value = self._evaluate(item)
                        # The row of another branch is not NULL because this branch has none.
                        return None if is_null(value) else value
                stored = self._time.terms.get_stored_domain(node)
                return LinearRange() if stored and not stored.is_nullable else None
            case RowAggregate():
                return self._compute_aggregate(node)
            case Operation("equal", (RowAggregate() as left, RowAggregate() as right)):
                if self._counts_fewer_rows(left, right) or self._counts_fewer_rows(right, left):
                    return Constant(False, BOOLEAN)
        return apply_operation(node, list(map(self._evaluate, node.arguments)))

    def _compute_aggregate(self, node: RowAggregate) -> Estimate:
        witness, value = self._time.selections.get(node, (None, node))
        if witness in self._witnesses and not self.list_failures(witness.conditions):
            return self._evaluate(value)
        if self._is_empty(node):
            return Constant(0 if node.function == "count" else None, node.type)
        scopes = [item.scope for item in self._witnesses if node.variables <= item.variables]
        rows = [self._time.terms.open_aggregate(node, scope) for scope in scopes]
        values = [
            self._evaluate(row.arguments[0])
            for row in (rows if node.variables else [node])
            if all(decide_condition(self._evaluate(test)) for test in row.conditions)
        ]
        ranges = [item for item in map(get_range, values) if item]
        if node.function == "count":
            return LinearRange(low=int(bool(ranges)))
        if node.function == "first" and values and not node.variables:
            return values[0]
        return _bound_aggregate(node, ranges) if ranges else None

    def _counts_fewer_rows(self, part: RowAggregate, whole: RowAggregate) -> bool:
        """Return whether part counts only rows of whole, and certainly not one known row of it."""
        if part.function == "first" or whole.function != "count":
            return False
        if whole.variables - part.variables or get_column_names(whole.arguments[0]):
            return False
        for scope in (item.scope for item in self._witnesses if part.variables <= item.variables):
            own, common = (self._time.terms.open_aggregate(item, scope) for item in (part, whole))
            has_row = all(decide_condition(self._evaluate(test)) for test in common.conditions)
            tests = (*own.conditions, *own.arguments[: part.function == "sum"])
            if has_row and set(common.conditions) <= set(tests) and self.list_failures(tests):
                return True
        return False

    def _is_empty(self, node: RowAggregate) -> bool:
        if self._earliest_kind and self._earliest_kind[0] <= node.variables:
            later = self._time.terms.open_aggregate(node, _LATER_SCOPE)
            if self._earliest_kind[1].issubset(later.conditions):
                node = later
        return bool(self.list_failures(node.conditions))


def _bound_aggregate(node: RowAggregate, ranges: Sequence[LinearRange]) -> Estimate:
    """Return the range of an aggregate, given those of its value in some of its rows."""
    if node.function == "first" and node.sort_keys[:1] != node.arguments[:1]:
        return None
    if node.function == "sum" or node.descending[0]:
        return max(ranges, key=lambda item: item.low)._replace(high=math.inf)
    return min(ranges, key=lambda item: item.high)._replace(low=-math.inf)
