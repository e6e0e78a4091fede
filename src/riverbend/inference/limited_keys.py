"""Finds the keys whose latest time the bound plan provably drops, through any rows or aggregates.

It evaluates the plan's conditions for a patient of whom only two rows are known: those that give
the start and the end of her time, as far apart as the schema and the filters on each allow. A key
is limited if a condition certainly fails for her, and need not fail if that distance is unknown.
A result has no schema to bind with, so the author's client records these keys in the request.
"""

import contextlib
import itertools
import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.inference.linear_ranges import (
    Estimate,
    LinearRange,
    apply_operation,
    decide_condition,
    get_range,
    is_null,
)
from riverbend.inference.patient_terms import PatientTerms, RowAggregate, Rows, get_scope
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
from riverbend.model.relations import Scan
from riverbend.model.release import CellTable, ReleaseSpec
from riverbend.model.schema import SCHEMA_DIRECTORY, Schema, load_schema
from riverbend.model.statistic import STATISTIC_VERSION, Statistic
from riverbend.protocol.documents import RequestDocument
from riverbend.query import builders as build
from riverbend.query import limits
from riverbend.query.analysis.domains import Domain
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.compiler import bind_statistic
from riverbend.query.syntax.parsing import parse_sql
from riverbend.system.errors import InvalidRequestError

# These rise with their first argument.
_INCREASING_OPERATORS = "cast", "floor", "ceil", "round", "year", "abs", "add_months"
_SCALING_OPERATORS = "multiply", "divide", "integer_divide", "round_product"
_ORDER_OPERATORS = "less", "less_equal", "greater", "greater_equal"
# The scope of any row that follows the one with the end.
_LATER_SCOPE = "later"


def list_time_keys(table: CellTable) -> list[str]:
    """Return the keys that can be the time of a life table."""
    if all(item.function not in ("count", "sum") for item in table.measures):
        return []
    return [key.name for key in table.keys if key.type.kind not in ("text", "boolean")]


def list_limited_keys(
    statistic: Statistic, release: ReleaseSpec, schemas: Iterable[Schema]
) -> tuple[str, ...]:
    """Return the names of the keys that are limited with any of schemas."""
    has_counts = sum(column.is_noised for column in release.columns) > 1
    if statistic.model or not (has_counts and any(map(list_time_keys, release.aggregate_tables))):
        return ()
    return tuple(sorted({name for item in set(schemas) for name in _find_keys(statistic, item)}))


def read_limited_keys(request: RequestDocument) -> Collection[str]:
    """Return the recorded keys or, for an earlier request, those with the shipped schemas."""
    if (statistic := request.draft.statistic).version == STATISTIC_VERSION:
        return request.limited_keys or ()
    names: list[str] = []
    for path in SCHEMA_DIRECTORY.glob("*.toml"):
        # The SQL reads another schema's tables or columns.
        with contextlib.suppress(InvalidRequestError):
            names += list_limited_keys(statistic, request.release, [load_schema(path)])
    return names


def _find_keys(statistic: Statistic, schema: Schema) -> Iterator[str]:
    limits.raise_recursion_limit()
    _, compilation, _ = bind_statistic(statistic, parse_sql(statistic.sql), schema)
    terms, parameters = PatientTerms(compilation), compilation.declarations.parameter_domains
    for _, aggregation in compilation.aggregations.values():
        if names := list_time_keys(aggregation.table):
            rows = terms.translate_relation(aggregation.input)
            for key, value in zip(aggregation.table.keys, aggregation.keys, strict=True):
                # A limit of the inference or of DuckDB leaves no proof, and refuses no request.
                with contextlib.suppress(InvalidRequestError):
                    if key.name in names and _Time(terms, rows, value).is_limited(parameters):
                        yield key.name


class _Witness(NamedTuple):
    """The row that the function `first` selects. Its expressions have a scope of their own."""

    scope: str
    variables: frozenset[str]
    conditions: frozenset[Expression]
    sort_key: Expression | None
    is_descending: bool


class _Effect(NamedTuple):
    """How a value changes the key."""

    is_rising: bool = True
    # Whether the key is early if the value is present and early, unlike in greatest(value, other).
    is_decisive: bool = True
    # The rows through which the key reads it, outermost first.
    witnesses: tuple[_Witness, ...] = ()


class _Time:
    """The stored columns with which a key rises and falls, and the rows that have them."""

    def __init__(self, terms: PatientTerms, rows: Rows, key: Expression) -> None:
        self.terms, self._rows = terms, rows
        # By the aggregates that the key reads, their rows and their values in these.
        self.selections: dict[Expression, tuple[_Witness, Expression]] = {}
        self._witnesses: dict[object, _Witness] = {}
        # By a union's column in a witness, that value in a row of each branch.
        self.branches: dict[Expression, list[RowAggregate]] = {}
        stack, visited = [(terms.translate_value(key, rows), _Effect())], set()
        self.leaves: list[tuple[Expression, _Effect]] = []
        while stack:
            node, effect = stack.pop()
            if (item := (node, effect.is_rising, effect.is_decisive)) not in visited:
                visited.add(item)
                stack += (operands := list(self._list_operands(node, effect)))
                self.leaves += [(node, effect)] if not operands and get_column_names(node) else []
        self._starts = list(dict.fromkeys(n for n, effect in self.leaves if not effect.is_rising))
        self._ends = list(dict.fromkeys(n for n, _ in self.leaves if n not in self._starts))

    def open_aggregate(self, node: RowAggregate, scope: str) -> RowAggregate:
        """Return node with its variables in another scope."""
        prefixes = {str(node.scope): f"{scope} "}
        arguments = (self.terms.rename_scopes(item, prefixes) for item in node.arguments)
        return replace(node, arguments=tuple(arguments))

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
            case Call("date_sub", (_, start, end)) | Operation("subtract", (end, start)):
                yield from ((end, effect), (start, opposite))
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

    def _select_row(self, node: RowAggregate) -> tuple[_Witness, Expression]:
        identity = node.arguments[1:], node.descending
        if identity not in self._witnesses:
            opened = self.open_aggregate(node, scope := f"witness{len(self._witnesses)}")
            self._witnesses[identity] = _Witness(
                *(scope, node.variables, frozenset(opened.conditions)),
                next(iter(opened.sort_keys), None),
                any(node.descending[:1]),
            )
        witness = self._witnesses[identity]
        value = self.open_aggregate(node, witness.scope).arguments[0]
        self.selections[node] = witness, value
        return witness, value

    def find_witness(self, column: Column) -> _Witness | None:
        """Return the row that has column, unless its table has one row per patient."""
        return next((w for w in self._witnesses.values() if w.scope == get_scope(column)), None)

    def is_order_of(self, sort_key: Expression, end: Column) -> bool:
        """Return whether sort_key is end, or the value through which the key rises with end."""
        values = (value for _, value in self.selections.values())
        return sort_key == end or (sort_key in values and end in list_distinct_nodes(sort_key))

    def is_limited(self, parameters: Mapping[str, Domain]) -> bool:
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
        condition = build.substitute_expressions(build.make_and(*tests), {column: plain})
        inference = DomainInference(parameters)
        inference.scan_domains[plain.name] = domain or Domain()
        return inference.infer_domain(plain, Scan((plain,), (plain.name,)), condition)


def _is_shifted(node: Expression) -> bool:
    match node:
        case Operation("add" | "add_months", operands):
            return not all(map(get_column_names, operands))
    return False


def _hides_limits(node: Operation, effect: _Effect) -> bool:
    """Return whether a limit on an operand of a sum, as in admitted + stay, can be a criterion."""
    is_last = bool(effect.witnesses) and effect.witnesses[-1].is_descending
    is_month = any(build.is_operation(item, "month") for item in node.arguments)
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
        rows = [self._time.open_aggregate(node, scope) for scope in scopes]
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
            own, common = (self._time.open_aggregate(item, scope) for item in (part, whole))
            has_row = all(decide_condition(self._evaluate(test)) for test in common.conditions)
            tests = (*own.conditions, *own.arguments[: part.function == "sum"])
            if has_row and set(common.conditions) <= set(tests) and self.list_failures(tests):
                return True
        return False

    def _is_empty(self, node: RowAggregate) -> bool:
        if self._earliest_kind and self._earliest_kind[0] <= node.variables:
            later = self._time.open_aggregate(node, _LATER_SCOPE)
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
