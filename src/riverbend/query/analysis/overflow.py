"""Refuses arithmetic whose public range exceeds 64 bits, since an overflow would be NULL."""

import math
import sys
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from riverbend.model.expressions import (
    DATE_PART_RANGES,
    DOUBLE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
)
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Join,
    Relation,
    UnionAll,
    Values,
    WindowFunction,
    get_inputs,
    walk_relation,
)
from riverbend.query.analysis.domains import Domain
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.builders import MAX_INTEGER, NUMERIC_KINDS
from riverbend.query.limits import MAX_TEXT_LENGTH
from riverbend.query.refusals import RefusalError
from riverbend.query.rewriting import list_expressions

# One patient's counts and sums have no public range. They are checked for this many rows, each at
# the end of its range. optimizer/wide_numbers.py provides for more rows.
CHECKED_ROW_COUNT = 4096
EXACT_KINDS = ("integer", "decimal")
_GROWING_OPERATORS = ("add", "subtract", "multiply", "cast")
_CALL_MAGNITUDES = {
    **dict.fromkeys(("length", "strpos"), MAX_TEXT_LENGTH),
    **{"ascii": sys.maxunicode, "date_part": 999_953, "date_sub": 120_000},
    **dict.fromkeys(("log2", "log10"), 1074),
}
_COUNTING_FUNCTIONS = ("count", "count_distinct", "row_number", "rank", "dense_rank")


class OverflowCheck:
    """Tracks the largest magnitude of each representation.

    An unknown one is infinite.
    Domain inference evaluates expressions, so it runs only where this estimate is too large.
    """

    def __init__(
        self, inference: DomainInference, count_terms: Callable[[Relation], int] | None = None
    ) -> None:
        """`count_terms` bounds the rows of an operator's aggregates, in place of the default."""
        self._count_terms = count_terms or (lambda _: CHECKED_ROW_COUNT)
        # The aggregates whose terms the binder has sized, so that all their uses fit in 64 bits.
        self.bounded_sums: set[Column] = set()
        self._inference = inference
        self._checked_nodes: set[Expression] = set()
        self._relations: dict[int, Relation] = {}
        self._magnitudes: dict[Expression, float] = {}

    def check_expression(self, expression: Expression, relation: Relation) -> None:
        """Check the outermost operation of `expression`, and the implicit casts of its operands."""
        self._infer_magnitude(expression, relation)
        if not isinstance(expression, Operation):
            return
        self.define_columns(relation)
        if _is_exponential(expression):
            high = self._inference.infer_domain(expression, relation).high
            if math.isfinite(high):
                self._magnitudes[expression] = abs(high)
        self._check_casts(expression.arguments, relation)
        casts = [
            item
            for item in expression.arguments
            if isinstance(item, Operation) and item.operator == "cast"
        ]
        for node in (*casts, expression):
            self._check_operation(node, relation)

    def _infer_magnitude(self, expression: Expression, relation: Relation) -> None:
        """Record the magnitude of `expression` if those of its operands do not bound it."""
        if self.find_magnitude(expression, relation) < math.inf:
            return
        match expression:
            case Call() | Operation("exp" | "power"):
                self._magnitudes[expression] = self._narrow_magnitude(expression, relation)
            case Operation("divide", (dividend, divisor)):
                domain = self._inference.infer_domain(divisor, relation)
                if 0 < (least_divisor := max(domain.low, -domain.high)) < math.inf:
                    self._magnitudes[expression] = self.estimate_magnitude(dividend) / least_divisor

    def assume_magnitude(self, expression: Expression, magnitude: float) -> None:
        """Record a bound that the arithmetic of `expression` hides."""
        self._magnitudes[expression] = magnitude

    def declare_magnitude(self, cast: Expression, relation: Relation, magnitude: int) -> None:
        """Give a `cast` without a range that of the type that it names, past which DuckDB fails."""
        if self.find_magnitude(cast, relation) == math.inf:
            self._magnitudes[cast] = min(self._narrow_magnitude(cast, relation), magnitude)
            _check_magnitude(self._magnitudes[cast], cast, "its value")

    def check_operator_casts(self, root: Relation) -> None:
        """Check the implicit casts of joins, unions and constant tables, which have no syntax."""
        self.define_columns(root)
        for node in walk_relation(root):
            if isinstance(node, UnionAll):
                for branch, sources in zip(node.inputs, node.sources, strict=True):
                    self._check_casts(sources, branch)
            elif isinstance(node, Join):
                self._check_casts(list_expressions(node), Join("inner", node.left, node.right))
            elif isinstance(node, Filter | Values):
                self._check_casts(list_expressions(node), (*get_inputs(node), node)[0])

    def _check_casts(self, expressions: Iterable[Expression], relation: Relation) -> None:
        """Check each cast to more decimal places within `expressions`, at any depth."""
        for node in expressions:
            if isinstance(node, Operation | Call) and node not in self._checked_nodes:
                self._checked_nodes.add(node)
                self._check_casts(node.arguments, relation)
                match node:
                    case Operation("cast", (value,)) if value.type.kind in EXACT_KINDS:
                        self._check_operation(node, relation)

    def _check_operation(self, node: Operation, relation: Relation) -> None:
        is_growing = node.type.kind in EXACT_KINDS and node.operator in _GROWING_OPERATORS
        if is_growing and self.estimate_magnitude(node) > MAX_INTEGER:
            operands = [self._narrow_magnitude(item, relation) for item in node.arguments]
            self._magnitudes[node] = _combine_magnitudes(node, operands)
            # Like any failed cast, that of a double without a range is NULL.
            if not (node.arguments[0].type == DOUBLE and self._magnitudes[node] == math.inf):
                _check_magnitude(self._magnitudes[node], node, "its value")

    def check_sum(self, argument: Expression, relation: Relation) -> None:
        """Check one patient's sum of `argument`."""
        is_large = self.find_magnitude(argument, relation) * CHECKED_ROW_COUNT > MAX_INTEGER
        if is_large and argument.type.kind in EXACT_KINDS:
            magnitude = self._narrow_magnitude(argument, relation) * CHECKED_ROW_COUNT
            _check_magnitude(magnitude, argument, f"its sum over {CHECKED_ROW_COUNT} rows")

    def may_overflow(self, expression: Expression) -> bool:
        """Return whether `expression`, whose columns are already defined, can pass 64 bits."""
        return self.estimate_magnitude(expression) > MAX_INTEGER

    def find_magnitude(self, expression: Expression, relation: Relation) -> float:
        """Return the estimated largest magnitude of `expression`, ignoring filters."""
        self.define_columns(relation)
        return self.estimate_magnitude(expression)

    def _narrow_magnitude(self, expression: Expression, relation: Relation) -> float:
        domain = self._inference.infer_domain(expression, relation)
        return min(self.estimate_magnitude(expression), max(-domain.low, domain.high, 0))

    def define_columns(self, relation: Relation) -> None:
        """Record the magnitudes of the columns of `relation` and of its inputs."""
        if id(relation) in self._relations:
            return
        self._relations[id(relation)] = relation
        for child in get_inputs(relation):
            self.define_columns(child)
        if isinstance(relation, Values | UnionAll):
            rows = relation.rows if isinstance(relation, Values) else relation.sources
            for index, column in enumerate(relation.columns):
                magnitudes = (self.estimate_magnitude(row[index]) for row in rows)
                self._magnitudes[column] = max(magnitudes, default=0)
        for item in (*getattr(relation, "definitions", ()), *getattr(relation, "keys", ())):
            self._magnitudes[item.output] = self.estimate_magnitude(item.expression)
        for item in (*getattr(relation, "aggregates", ()), *getattr(relation, "functions", ())):
            is_count = item.function in _COUNTING_FUNCTIONS
            magnitude = 1 if is_count else self.estimate_magnitude(item.argument)
            row_count = self._count_terms(relation) if grows_with_rows(item) else 1
            is_checked_sum = item.function == "sum" and item.output not in self.bounded_sums
            if is_checked_sum and magnitude * row_count > MAX_INTEGER:
                is_join = isinstance(relation, Join)
                source = replace(relation, kind="inner") if is_join else get_inputs(relation)[0]
                magnitude = self._narrow_magnitude(item.argument, source)
            self._magnitudes[item.output] = magnitude * row_count

    def estimate_magnitude(self, expression: Expression) -> float:
        """Return the largest magnitude of `expression`, whose columns are already defined."""
        if expression not in self._magnitudes:
            magnitude: float = 1
            match expression:
                case Constant(value=int(value) | float(value)):
                    magnitude = abs(value)
                case Parameter():
                    magnitude = _get_magnitude(self._inference.infer_domain(expression, None))
                case Column(name=name):
                    return _get_magnitude(self._inference.scan_domains.get(name, Domain()))
                case Call(function=function):
                    magnitude = _CALL_MAGNITUDES.get(function, 1)
                    if function.startswith("text_to_") and expression.type.kind in NUMERIC_KINDS:
                        magnitude = math.inf
                    if function == "remainder":
                        magnitude = min(map(self.estimate_magnitude, expression.arguments))
                case Operation("divide", (dividend, Operation("cast", (divisor,)))):
                    # The least divisor other than 0 is one unit of its last decimal place.
                    magnitude = self.estimate_magnitude(dividend) * 10**divisor.type.scale
                case Operation() if _has_pole(expression):
                    magnitude = math.inf
                case Operation() if expression.type.kind not in ("boolean", "text"):
                    operands = list(map(self.estimate_magnitude, expression.arguments))
                    magnitude = _combine_magnitudes(expression, operands)
                    magnitude = magnitude if math.inf in operands else min(magnitude, 1e100)
            self._magnitudes[expression] = magnitude
        return self._magnitudes[expression]


def grows_with_rows(function: Aggregate | WindowFunction) -> bool:
    """Return whether the magnitude of `function` grows with the number of its rows."""
    return function.function in (*_COUNTING_FUNCTIONS, "sum")


def _is_exponential(operation: Operation) -> bool:
    has_constant_exponent = isinstance(operation.arguments[-1], Constant)
    return operation.operator in ("exp", "power") and not has_constant_exponent


def _has_pole(operation: Operation) -> bool:
    """Return whether the magnitudes of its operands give `operation` no useful bound."""
    match operation:
        case Operation("divide", (_, divisor)):
            return not isinstance(divisor, Constant)
        case Operation("power", (_, Constant(float(exponent)))):
            return exponent < 0
    return _is_exponential(operation)


def _get_magnitude(domain: Domain) -> float:
    return max(-domain.low, domain.high, 0) if domain.is_bounded else 1


def _combine_magnitudes(operation: Operation, operands: list[float]) -> float:
    first, last = operation.arguments[0], operation.arguments[-1]
    match operation.operator:
        case "add" | "subtract":
            return sum(operands)
        case "multiply" | "round_product":
            return math.prod(operands) if all(operands) else 0
        case "cast":
            factor: float = 10 ** (operation.type.scale - first.type.scale)
            return operands[0] * factor
        case "divide" | "integer_divide":
            is_constant = isinstance(last, Constant) and operands[1] > 0
            is_identity = operation.type != DOUBLE and operands[1] == 1
            return operands[0] / operands[1] if is_constant and not is_identity else operands[0]
        case "modulo":
            return min(operands)
        case "power" if isinstance(last, Constant) and isinstance(last.value, float):
            if operands[0] == math.inf:
                return math.inf
            return math.exp(min(math.log(max(operands[0], 1)) * max(last.value, 0), 200))
        case "sqrt":
            return math.sqrt(operands[0])
        case "ln":
            return math.log(min(max(operands[0], math.e), sys.float_info.max))
        case name if name in DATE_PART_RANGES:
            return DATE_PART_RANGES[name][1]
    return max(operands)


def _check_magnitude(magnitude: float, expression: Expression, subject: str) -> None:
    if magnitude == math.inf:
        raise RefusalError(
            "it has no public range, and so overflows the 64-bit limit for some rows; compute it "
            "as a DOUBLE, as in x::DOUBLE * y, or cast the operand to INTEGER in place of BIGINT"
        )
    if magnitude > MAX_INTEGER:
        unit = 10**expression.type.scale
        raise RefusalError(
            f"{subject} can reach {magnitude / unit:.2g}, which overflows the 64-bit limit of "
            f"{MAX_INTEGER / unit:.2g}; compute it as a DOUBLE, as in x::DOUBLE * y, or narrow "
            "the operands with WHERE or LEAST"
        )
