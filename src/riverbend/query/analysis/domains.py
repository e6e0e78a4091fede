"""The public domain of an expression: a superset of the values that it can take.

Domains come from the schema and the SQL only. They supply default keys and bounds, which the
executor then enforces, so an error here can cost accuracy but never privacy.
"""

import functools
import itertools
import json
import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    DATE_PART_RANGES,
    DOUBLE,
    MAX_DATE,
    MIN_DATE,
    Call,
    Column,
    Expression,
    Operation,
    Value,
    ValueType,
)
from riverbend.query.builders import MAX_INTEGER, replace_arguments, substitute_expressions
from riverbend.query.render.evaluation import evaluate_expression

MAX_ENUMERATED_VALUES = 20_000
_HUGE_MAGNITUDE = 10**12
_MONOTONE_OPERATORS = ("cast", "floor", "ceil", "round", "sqrt", "ln", "exp", "year")
_PARTIAL_FUNCTION_PREFIXES = (
    "text_to_",
    "log",
    "make_date",
    "strptime",
    "remainder",
    "lpad",
    "rpad",
)


@dataclass(frozen=True)
class Domain:
    """Non-NULL values lie from `low` to `high` and, if `values` is given, among them.

    All are in the representation of the expression's type. `is_integral` marks a range of doubles
    that holds whole numbers only.
    """

    low: float = -math.inf
    high: float = math.inf
    values: tuple[Value, ...] | None = None
    is_nullable: bool = True
    is_integral: bool = False

    @property
    def is_bounded(self) -> bool:
        """Whether both ends of the range are finite."""
        return self.low != -math.inf and self.high != math.inf

    @property
    def has_huge_end(self) -> bool:
        """Whether a finite end of the range is so large that a sum may overflow."""
        return any(_HUGE_MAGNITUDE < abs(end) < math.inf for end in (self.low, self.high))

    def list_values(self, value_type: ValueType) -> tuple[Value, ...] | None:
        """Return the non-NULL values, or None if they are unknown or too many."""
        if self.values is not None:
            return self.values
        if self.low > self.high:
            return ()
        if not self.is_bounded or self.high - self.low >= MAX_ENUMERATED_VALUES:
            return None
        if value_type == DOUBLE and not self.is_integral:
            return None
        convert = {"boolean": bool, "double": float}.get(value_type.kind, int)
        return tuple(map(convert, range(math.ceil(self.low), math.floor(self.high) + 1)))

    def restrict_range(self, low: float, high: float) -> "Domain":
        """Return the part of the domain from `low` to `high`."""
        if self.values is None:
            return replace(self, low=max(low, self.low), high=min(high, self.high))
        return self.restrict_values(lambda value: isinstance(value, str) or low <= value <= high)

    def restrict_values(self, predicate: Callable[[float | str], bool]) -> "Domain":
        """Return the listed values that satisfy `predicate`."""
        kept = (value for value in self.values or () if value is not None and predicate(value))
        return make_listed_domain(kept, self.is_nullable)

    def allow_null(self, is_nullable: bool = True) -> "Domain":
        """Return the same values, with or without NULL."""
        return replace(self, is_nullable=is_nullable)


def make_listed_domain(values: Iterable[Value], is_nullable: bool = False) -> Domain:
    """Return the domain of exactly `values`. Numbers are sorted, and text keeps its order."""
    distinct = dict.fromkeys(values)
    is_nullable = is_nullable or None in distinct
    texts = tuple(value for value in distinct if isinstance(value, str))
    if texts:
        return Domain(values=texts, is_nullable=is_nullable)
    numbers = sorted(
        value + 0.0 if isinstance(value, float) else value  # -0.0 + 0.0 is 0.0
        for value in distinct
        if isinstance(value, int | float)
    )
    low, high = (numbers[0], numbers[-1]) if numbers else (math.inf, -math.inf)
    is_integral = all(number == int(number) for number in numbers)
    return Domain(low, high, tuple(numbers), is_nullable, is_integral)


def unite_domains(domains: Sequence[Domain], value_type: ValueType) -> Domain:
    """Return a domain that contains each of `domains`."""
    is_nullable = any(domain.is_nullable for domain in domains)
    lists = [domain.list_values(value_type) for domain in domains]
    known_lists = [values for values in lists if values is not None]
    if len(known_lists) == len(lists) and sum(map(len, known_lists)) <= MAX_ENUMERATED_VALUES:
        return make_listed_domain(itertools.chain(*known_lists), is_nullable)
    low, high = min(item.low for item in domains), max(item.high for item in domains)
    return Domain(low, high, None, is_nullable, all(item.is_integral for item in domains))


def enumerate_results(
    expression: Operation | Call,
    inputs: dict[Expression, Domain],
    charge_steps: Callable[[int], None],
) -> tuple[list[tuple[Value, ...]], list[Value]] | None:
    """Evaluate `expression` on every combination of `inputs`, unless there are too many."""
    lists = []
    for leaf, domain in inputs.items():
        values = domain.list_values(leaf.type)
        if values is None:
            return None
        lists.append((*values, None) if domain.is_nullable else values)
    count = math.prod(map(len, lists))
    if count > MAX_ENUMERATED_VALUES:
        return None
    if count == 0:
        return [], []
    charge_steps(500 + count // 4)
    columns = [Column(f"input_{index}", leaf.type) for index, leaf in enumerate(inputs)]
    rows = list(itertools.product(*lists))
    table = {column.name: [row[index] for row in rows] for index, column in enumerate(columns)}
    substituted = substitute_expressions(expression, dict(zip(inputs, columns, strict=True)))
    return rows, evaluate_expression(substituted, table, {})


def derive_range(expression: Operation | Call, arguments: Sequence[Domain]) -> Domain:
    """Return the domain of `expression` from the ranges of its arguments."""
    is_nullable = any(argument.is_nullable for argument in arguments)
    if isinstance(expression, Call):
        is_nullable = is_nullable or expression.function.startswith(_PARTIAL_FUNCTION_PREFIXES)
        result = Domain(0, 1) if expression.type == BOOLEAN else Domain()
        return result.allow_null(is_nullable)
    operator = expression.operator
    if operator in ("coalesce", "least", "greatest"):
        return _derive_selection(expression, arguments)
    if expression.type == BOOLEAN:
        return Domain(0, 1, is_nullable=is_nullable and operator != "is_null")
    if any(argument.low > argument.high for argument in arguments):
        return make_listed_domain([None])
    if operator in _MONOTONE_OPERATORS:
        return _derive_monotone(expression, arguments[0])
    if operator == "round_product":
        product = derive_range(Operation("multiply", expression.arguments, DOUBLE), arguments)
        # The exact product can be nearer to 0 than its double.
        low, high = (math.nextafter(end, 0) for end in (product.low, product.high))
        product = replace(product, low=min(low, product.low), high=max(high, product.high))
        return _derive_monotone(Operation("round", expression.arguments[:1], DOUBLE), product)
    if operator in DATE_PART_RANGES:
        return Domain(*DATE_PART_RANGES[operator], is_nullable=is_nullable)
    result = _derive_arithmetic(expression, arguments[0], arguments[-1])
    low, high = {"date": (MIN_DATE, MAX_DATE), "double": (-1e308, 1e308)}.get(
        expression.type.kind, (-MAX_INTEGER, MAX_INTEGER)
    )
    if all(argument.is_bounded for argument in arguments):
        if result.low < low or result.high > high:
            # Keep a range that overflows altogether, or a result that is unknown, unbounded.
            kept_low = max(result.low, low) if -math.inf < result.low <= high else -math.inf
            kept_high = min(result.high, high) if low <= result.high < math.inf else math.inf
            return Domain(kept_low, kept_high)
    elif operator == "multiply" or any(argument.has_huge_end for argument in arguments):
        # Otherwise the range comes from counts and sums of one patient's rows, which stay small.
        is_valid = result.low < math.inf and result.high > -math.inf
        return result.allow_null() if is_valid else Domain()
    return result.allow_null(is_nullable or result.is_nullable)


def may_leave_type_range(expression: Operation | Call, arguments: Sequence[Domain]) -> bool:
    """Return whether `expression` can be NULL for an argument that derive_range takes as small."""
    if isinstance(expression, Call):
        positions = arguments[1:] if expression.function in ("left", "right", "substring") else ()
        is_truncated = expression.function == "date_trunc" and arguments[1].low < MIN_DATE + 3660
        return is_truncated or any(max(-item.low, item.high) >= 2**31 for item in positions)
    is_shift = expression.type == DATE and expression.operator in ("add", "subtract", "add_months")
    is_narrowing = expression.operator == "cast" and expression.arguments[0].type == DOUBLE
    return (is_shift or is_narrowing) and not all(item.is_bounded for item in arguments)


def _derive_selection(operation: Operation, arguments: Sequence[Domain]) -> Domain:
    certain = [argument for argument in arguments if not argument.is_nullable]
    if operation.operator == "coalesce" and certain:
        arguments = arguments[: arguments.index(certain[0]) + 1]
    result = unite_domains(arguments, operation.type).allow_null(not certain)
    if operation.operator == "least" and certain:
        return result.restrict_range(-math.inf, min(item.high for item in certain))
    if operation.operator == "greatest" and certain:
        return result.restrict_range(max(item.low for item in certain), math.inf)
    return result


@functools.lru_cache(1024)
def _evaluate_ends(operation: Operation, encoded_ends: str) -> tuple[Value, ...]:
    """A Cox model casts thousands of parameters of one range. As JSON, -0.0 differs from 0.0."""
    return tuple(evaluate_expression(operation, {"input": json.loads(encoded_ends)}, {}))


def _derive_monotone(operation: Operation, argument: Domain) -> Domain:
    column = Column("input", operation.arguments[0].type)
    ends = [end if math.isfinite(end) else None for end in (argument.low, argument.high)]
    results = _evaluate_ends(replace_arguments(operation, [column]), json.dumps(ends))
    low, high = (result if isinstance(result, int | float) else None for result in results)
    is_partial = operation.operator in ("sqrt", "ln", "exp") and None in results
    has_failed = results.count(None) > ends.count(None)
    keeps_integers = operation.operator == "cast" and column.type.kind == "integer"
    return Domain(
        -math.inf if low is None else low,
        math.inf if high is None else high,
        is_nullable=argument.is_nullable or is_partial or has_failed,
        is_integral=keeps_integers or operation.operator in ("floor", "ceil", "round"),
    )


def _derive_arithmetic(operation: Operation, left: Domain, right: Domain) -> Domain:
    """Return the range of an arithmetic operation, nullable only if it can fail."""
    corners = list(itertools.product((left.low, left.high), (right.low, right.high)))
    is_integral = left.is_integral and right.is_integral
    has_zero_divisor = right.low <= 0 <= right.high
    magnitude = max(-left.low, left.high)
    match operation.operator:
        case "add":
            results = [left.low + right.low, left.high + right.high]
        case "subtract":
            results = [left.low - right.high, left.high - right.low]
        case "add_months":
            results = [left.low + min(28 * right.low, 31 * right.low) - 3]
            results.append(left.high + max(28 * right.high, 31 * right.high) + 3)
        case "multiply":
            results = [first * second if first and second else 0 for first, second in corners]
        case "abs":
            results = [max(0, left.low, -left.high), magnitude]
        case "modulo":
            largest = max(-right.low, right.high, 1) - 1
            low, high = max(min(left.low, 0), -largest), min(max(left.high, 0), largest)
            return Domain(low, high, is_nullable=has_zero_divisor)
        case "integer_divide" if has_zero_divisor:
            return Domain(0 if min(left.low, right.low) >= 0 else -magnitude, magnitude)
        case "divide" | "integer_divide" if not has_zero_divisor:
            results = [_divide_ends(first, second, operation.type) for first, second in corners]
            is_integral = False
        case _:
            return Domain()
    return Domain(min(results), max(results), is_nullable=False, is_integral=is_integral)


def _divide_ends(dividend: float, divisor: float, result_type: ValueType) -> float:
    if math.isinf(divisor):
        return 0
    if result_type == DOUBLE or math.isinf(dividend):
        return dividend / divisor
    return abs(dividend) // abs(divisor) * (1 if (dividend < 0) == (divisor < 0) else -1)
