"""Expressions of the output plan: their estimates, and their bounds if they depend on noise.

A column of estimates is a float array of width 1. Values are in the representation of their type,
except that text is an index into the evaluator's string table. NaN is NULL. Public integers and
decimals have EXACT_DTYPE, which holds every 64-bit integer.
"""

import functools
import math
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from riverbend.aggregator import bounds_arithmetic as arithmetic
from riverbend.aggregator.bounds import (
    Bounds,
    concatenate_bounds,
    create_bounds,
    create_unbounded,
    select_bounds,
)
from riverbend.aggregator.double_functions import DOUBLE_FUNCTIONS, apply_double_function
from riverbend.aggregator.logic import apply_logic
from riverbend.aggregator.ranges import Flags, Floats, Indexes, take_or_null
from riverbend.model.expressions import (
    MAX_DATE,
    MIN_DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    Value,
    ValueType,
    encode_value,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import SortKey
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import ParameterValue

# Limits the memory of the intermediate bounds of an expression.
_BATCH_ROW_COUNT = 2_048
ZERO_SUFFIX = "/0"


def _choose_exact_dtype() -> np.dtype[np.floating]:
    """A long double is only a double on Windows and on Apple silicon."""
    if np.finfo(np.longdouble).nmant >= 63:
        return np.dtype(np.longdouble)
    from numpy_quaddtype import QuadPrecDType

    return np.dtype(QuadPrecDType())


EXACT_DTYPE = _choose_exact_dtype()


@dataclass(frozen=True)
class Presence:
    """Whether a cell from which each row derives has patients, and the row's values if not."""

    # By the estimates, certainly, and possibly.
    mask: Flags
    empty_bounds: dict[str, Bounds]

    def take_rows(self, indexes: Indexes) -> "Presence":
        """Return the rows at indexes, where index -1 gives a row that is present."""
        bounds = {name: item.take_rows(indexes) for name, item in self.empty_bounds.items()}
        return Presence(np.vstack([self.mask, [True] * 3])[indexes], bounds)


@dataclass(frozen=True)
class Table:
    """Rows in row order: the estimates of all columns, and the bounds of the noised ones.

    bounds also has "SUM/COUNT" for a mean, which is narrower than the quotient of the two columns.
    "COLUMN/0" is a sum, or a left join's column, with 0 where it is NULL for lack of values.
    """

    row_count: int
    columns: dict[str, Floats]
    bounds: dict[str, Bounds] = field(default_factory=dict)
    # Whether the noise-free table may have other rows, so that no aggregate of it has bounds.
    has_uncertain_rows: bool = False
    # The share of the candidate rows that noised conditions kept. Under a union, it is by row.
    selected_share: Floats | float = 1.0
    # Plain SQL has a row only if it is present in all of these. See empty_cells.py.
    presences: tuple[Presence, ...] = ()
    # In a union whose mask is not applied yet: the share that each row's own branch keeps, or 0 if
    # that branch does not keep the row.
    branch_shares: Floats | None = None

    @property
    def row_shares(self) -> Floats:
        """The selected_share of each row."""
        return np.broadcast_to(self.selected_share, (self.row_count, 1))

    def take_rows(self, indexes: Indexes) -> "Table":
        """Return the rows at indexes, where index -1 gives a row of NULL."""
        share, branch_shares = self.selected_share, self.branch_shares
        if isinstance(share, np.ndarray):
            share = np.append(share, share.min(initial=1))[indexes, None]
        return replace(
            self,
            selected_share=share,
            branch_shares=None if branch_shares is None else take_or_null(branch_shares, indexes),
            row_count=len(indexes),
            columns={name: take_or_null(array, indexes) for name, array in self.columns.items()},
            bounds={name: bounds.take_rows(indexes) for name, bounds in self.bounds.items()},
            presences=tuple(item.take_rows(indexes) for item in self.presences),
        )

    def keep_enclosures(self) -> "Table":
        """Return the table with bounds of width 1, which have no replicates."""
        bounds = {
            name: replace(item, lows=item.lows[:, :1], highs=item.highs[:, :1])
            for name, item in self.bounds.items()
        }
        return replace(self, bounds=bounds)

    def split_batches(self) -> Iterator["Table"]:
        """Yield the rows in batches of _BATCH_ROW_COUNT, without copying them."""
        for start in range(0, self.row_count, _BATCH_ROW_COUNT):
            rows = slice(start, min(start + _BATCH_ROW_COUNT, self.row_count))
            yield Table(
                rows.stop - start,
                {name: array[rows] for name, array in self.columns.items()},
                {name: bounds.slice_rows(rows) for name, bounds in self.bounds.items()},
            )

    def fill_empty_matches(self, expression: Expression) -> "Table":
        """Return narrower bounds for a consumer of expression to which NULL and 0 are equal."""
        if isinstance(expression, Column) and (
            item := self.bounds.get(expression.name + ZERO_SUFFIX)
        ):
            return replace(self, bounds=self.bounds | {expression.name: item})
        return self

    def select_columns(self, *expressions: Expression | None) -> "Table":
        """Return only the columns that expressions read."""
        names = get_column_names(*expressions)
        return replace(
            self,
            columns={name: array for name, array in self.columns.items() if name in names},
            bounds={
                name: bounds
                for name, bounds in self.bounds.items()
                if name.removesuffix(ZERO_SUFFIX) in names
            },
            presences=(),
        )


# Noised estimates are doubles whatever their type, so they have the engine's functions of doubles.
_ARITHMETIC: dict[str, Callable[..., Floats]] = {
    **{name: functools.partial(apply_double_function, name) for name in DOUBLE_FUNCTIONS},
    "integer_divide": lambda left, right: np.trunc(apply_double_function("divide", left, right)),
    "modulo": np.fmod,
    "remainder": np.fmod,
}
_EXACT_ARITHMETIC: dict[str, Callable[..., Floats]] = {
    "add": np.add,
    "subtract": np.subtract,
    "multiply": np.multiply,
    "abs": np.abs,
    "modulo": np.fmod,
    "integer_divide": lambda left, right: (left - np.fmod(left, right)) / right,
}
_EXACT_KINDS = ("integer", "decimal")
_LOGARITHMS = {"ln": np.log, "log2": np.log2, "log10": np.log10}
_TEXT_AND_DATE_OPERATORS = ("like", "year", "month", "day", "add_months")
_ORDERING_OPERATORS = {"less", "less_equal", "greater", "greater_equal", "least", "greatest"}


def _cast_values(values: Floats, source: ValueType, target: ValueType) -> Floats:
    if values.dtype == EXACT_DTYPE and {source.kind, target.kind} <= set(_EXACT_KINDS):
        factor = np.array(10 ** abs(target.scale - source.scale), EXACT_DTYPE)
        if target.scale >= source.scale:
            return values * factor
        return _EXACT_ARITHMETIC["integer_divide"](values + np.sign(values) * factor / 2, factor)
    values = values.astype(np.float64, copy=False)
    if target.scale >= source.scale:
        values = values * 10.0 ** (target.scale - source.scale)
    else:
        values = values / 10.0 ** (source.scale - target.scale)
    if target.kind == "double" or (source.kind != "double" and target.scale >= source.scale):
        return values
    is_half_even = source.kind == "double" and target.kind == "integer"
    return np.rint(values) if is_half_even else _round_values(values)


def _round_values(values: Floats) -> Floats:
    return np.where(np.isinf(values), values, apply_double_function("round", values))


def _apply_arithmetic(name: str, arguments: Sequence[Floats], value_type: ValueType) -> Floats:
    is_exact = value_type.kind in _EXACT_KINDS and name in _EXACT_ARITHMETIC
    if is_exact and all(item.dtype == EXACT_DTYPE for item in arguments):
        return _EXACT_ARITHMETIC[name](*arguments)
    return _ARITHMETIC[name](*(item.astype(np.float64) for item in arguments))


def _remove_double_cast(expression: Expression) -> Expression:
    match expression:
        case Operation(operator="cast", type=ValueType(kind="double")):
            return expression.arguments[0]
    return expression


def _find_min_magnitude(expression: Expression) -> float:
    """Return a lower bound on the magnitude of the noise-free values other than 0."""
    if expression.type.kind in _EXACT_KINDS:
        return 1
    if isinstance(expression, Operation) and expression.operator == "cast":
        (source,) = expression.arguments
        return _find_min_magnitude(source) / 10.0**source.type.scale
    return 0


def _bound_numeric(name: str, node: Operation | Call, arguments: list[Bounds]) -> Bounds | None:
    """Return the bounds of a function of numbers, or None if it has no interval arithmetic."""
    first, source = arguments[0], node.arguments[0].type
    min_magnitude = _find_min_magnitude(node.arguments[-1])
    match name:
        case "cast":
            cast = functools.partial(_cast_values, source=source, target=node.type)
            is_lossy = source.kind == "double" or node.type.scale < source.scale
            if is_lossy and node.type.kind != "double":
                return arithmetic.apply_rounding(cast, first)
            return arithmetic.apply_monotonic(cast, first)
        case "floor" | "ceil" | "round":
            functions = {"floor": np.floor, "ceil": np.ceil}
            return arithmetic.apply_rounding(functions.get(name, _round_values), first)
        case "ln" | "log2" | "log10":
            argument = arithmetic.restrict_domain(first, min_magnitude)
            return arithmetic.apply_monotonic(_LOGARITHMS[name], argument)
        case "divide" | "integer_divide":
            quotient = arithmetic.divide_bounds(first, arguments[1], min_magnitude)
            return quotient if name == "divide" else arithmetic.apply_rounding(np.trunc, quotient)
        case "multiply" if node.arguments[0] == node.arguments[1]:
            exponents = np.full((len(first.lows), 1), 2.0)
            return arithmetic.compute_power(first, create_bounds(exponents, exponents))
    function = arithmetic.ORDERED_OPERATORS.get(name)
    return function(*arguments) if function else None


class Evaluator:
    """Evaluates expressions for one run's parameters."""

    def __init__(
        self,
        release: ReleaseSpec,
        parameters: Mapping[str, ParameterValue],
        enclosure_factor: float,
    ) -> None:
        self.value_count_indexes = dict(release.value_count_indexes or ())
        self.has_value_tables = bool(release.has_value_tables)
        self.term_limits = {item.column: item.limits for item in release.term_ranges or ()}
        self.assumed_term_limits = {
            item.column: item.limits for item in release.assumed_term_ranges or ()
        }
        self.enclosure_factor = enclosure_factor
        # The column that evaluate_mask returns in place of the estimates. See moved_rows.py.
        self.mask_index = 0
        self._parameters = parameters
        self._string_indexes: dict[str, int] = {}

    def can_evaluate(self, expression: Expression, column_names: Container[str]) -> bool:
        """Return whether expression reads only column_names, and parameters that have values."""
        return all(
            node.name in (column_names if isinstance(node, Column) else self._parameters)
            for node in list_distinct_nodes(expression)
            if isinstance(node, Column) or (isinstance(node, Parameter) and not node.codes)
        )

    def encode_values(self, values: Iterable[Value]) -> Floats:
        """Return values as a column of width 1."""
        indexes = self._string_indexes
        numbers = [
            indexes.setdefault(value, len(indexes)) if isinstance(value, str) else value
            for value in values
        ]
        is_double = any(isinstance(number, float) for number in numbers)
        filled = [math.nan if number is None else number for number in numbers]
        return np.array(filled, np.float64 if is_double else EXACT_DTYPE).reshape(-1, 1)

    def decode_values(self, values: Floats, value_type: ValueType) -> list[Value]:
        """Return a one-dimensional array in the representation of value_type."""
        is_null = np.isnan(values)
        numbers = np.where(is_null, 0, values)
        decoded: list[Value]
        if value_type.kind == "double":
            decoded = numbers.astype(np.float64).tolist()
        elif value_type.kind == "boolean":
            decoded = (numbers != 0).tolist()
        elif value_type.kind == "text":
            strings = np.array([*self._string_indexes, None], object)
            decoded = strings[numbers.astype(np.intp)].tolist()
        else:
            # Only the end of an interval can be infinite.
            items = np.rint(numbers).tolist()
            decoded = [float(item) if math.isinf(item) else int(item) for item in items]
        for row in np.flatnonzero(is_null).tolist():
            decoded[row] = None
        return decoded

    def convert_to_ordered(self, values: Floats, value_type: ValueType) -> Floats:
        """Return values such that numeric order is SQL order: for text, ranks by code point."""
        if value_type.kind != "text":
            return values
        return self._map_indexes(values, np.argsort(self._sort_string_indexes()))

    def convert_from_ordered(self, values: Floats, value_type: ValueType) -> Floats:
        """Invert convert_to_ordered, provided that no string was encoded in between."""
        if value_type.kind != "text":
            return values
        return self._map_indexes(values, self._sort_string_indexes())

    def _sort_string_indexes(self) -> Indexes:
        return np.array([index for _, index in sorted(self._string_indexes.items())], np.intp)

    @staticmethod
    def _map_indexes(values: Floats, mapping: Indexes) -> Floats:
        indexes = np.nan_to_num(values, nan=len(mapping)).astype(np.intp)
        return np.asarray(np.append(mapping, math.nan)[indexes])

    def evaluate_column(self, expression: Expression, table: Table) -> Floats:
        """Return expression for each row of table."""
        values = self._evaluate(expression, table)
        if len(values) == table.row_count:
            return values
        return np.broadcast_to(values, (table.row_count, values.shape[1]))

    def evaluate_estimate(self, expression: Expression, table: Table) -> Floats:
        """Return expression for each row, as a one-dimensional array."""
        return self.evaluate_column(expression, table)[:, 0]

    def evaluate_mask(self, condition: Expression, table: Table) -> Flags:
        """Return whether each row meets condition by its estimates.

        If that depends on noise, two more columns say whether it certainly and possibly does.
        """
        mask = np.asarray(self.evaluate_column(condition, table) == 1)
        if not (bounds := self.find_bounds(condition, table)):
            return mask
        columns = mask, bounds.is_true, bounds.may_be_true
        return np.hstack([columns[self.mask_index], *columns[1:]])

    def evaluate_bounds(self, expression: Expression, table: Table) -> Bounds:
        """Return the bounds of expression, which are its values if it does not depend on noise."""
        return self.find_bounds(expression, table) or self._bound_public(expression, table)

    def _bound_public(self, expression: Expression, table: Table) -> Bounds:
        values = self.evaluate_column(expression, table)
        return create_bounds(values, values)

    def find_bounds(self, expression: Expression, table: Table) -> Bounds | None:
        """Return the bounds of expression, or None if it does not depend on noise."""
        if not isinstance(expression, Operation | Call):
            return table.bounds.get(expression.name) if isinstance(expression, Column) else None
        if table.row_count > _BATCH_ROW_COUNT:
            batches = (self.find_bounds(expression, batch) for batch in table.split_batches())
            return concatenate_bounds(parts) if (parts := list(filter(None, batches))) else None
        match expression:
            case Operation("coalesce", (value, Constant(0))):
                table = table.fill_empty_matches(value)
        inputs = [(item, self.find_bounds(item, table)) for item in expression.arguments]
        noised_inputs = [(item, bounds) for item, bounds in inputs if bounds]
        if not noised_inputs:
            return None
        name = expression.operator if isinstance(expression, Operation) else expression.function
        if name == "divide" and (mean := self._find_mean_bounds(expression, table)):
            return mean
        if name == "in":
            options = [self._evaluate(item, table) for item in expression.arguments[1:]]
            return arithmetic.match_options(noised_inputs[0][1], np.concatenate(options))
        arguments = [bounds or self._bound_public(item, table) for item, bounds in inputs]
        if name in arithmetic.UNORDERED_OPERATORS:
            return arithmetic.UNORDERED_OPERATORS[name](*arguments)
        has_text = any(item.type.kind == "text" for item in expression.arguments)
        if not has_text and (result := _bound_numeric(name, expression, arguments)):
            return result
        # Any other function is known only where its arguments are.
        is_known = np.logical_and.reduce(
            [
                bounds.equals_values(self.evaluate_column(item, table))
                for item, bounds in noised_inputs
            ]
        )
        exact_bounds = self._bound_public(expression, table)
        return select_bounds(is_known, exact_bounds, create_unbounded(table.row_count))

    def _find_mean_bounds(self, quotient: Operation | Call, table: Table) -> Bounds | None:
        total, count = map(_remove_double_cast, quotient.arguments)
        if not (isinstance(total, Column) and isinstance(count, Column)):
            return None
        if (mean := table.bounds.get(f"{total.name}/{count.name}")) is None:
            return None
        return self.find_bounds(quotient.arguments[0], replace(table, bounds={total.name: mean}))

    def compute_sort_columns(self, keys: Sequence[SortKey], table: Table) -> list[Floats]:
        """Return one array per key, whose ascending order is that key's order, NULLs included."""
        columns = []
        for key in keys:
            values = self.evaluate_estimate(key.expression, table)
            values = self.convert_to_ordered(values, key.expression.type)
            null_value = -math.inf if key.nulls_first else math.inf
            columns.append(
                np.where(np.isnan(values), null_value, -values if key.descending else values)
            )
        return columns

    def _evaluate(self, expression: Expression, table: Table) -> Floats:
        """Return an array that has one row, rather than row_count, if expression is constant."""
        match expression:
            case Column():
                return table.columns[expression.name]
            case Constant():
                return self.encode_values([expression.value])
            case Parameter():
                value = expression.codes or self._parameters[expression.name]
                items = value if isinstance(value, tuple) else (value,)
                return self.encode_values(encode_value(item, expression.type) for item in items)
            case Operation(operator=operator) if operator not in _TEXT_AND_DATE_OPERATORS:
                return self._evaluate_operation(expression, table)
            case Call(function=function) if function in _ARITHMETIC:
                arguments = [self._evaluate(argument, table) for argument in expression.arguments]
                return _apply_arithmetic(function, arguments, expression.type)
        return self._evaluate_with_duckdb(expression, table)

    def _evaluate_operation(self, operation: Operation, table: Table) -> Floats:
        arguments = [self._evaluate(argument, table) for argument in operation.arguments]
        first_type = operation.arguments[0].type
        if operation.operator == "cast":
            return _cast_values(arguments[0], first_type, operation.type)
        if operation.operator in _ORDERING_OPERATORS:
            arguments = [self.convert_to_ordered(argument, first_type) for argument in arguments]
            return self.convert_from_ordered(
                apply_logic(operation.operator, arguments), operation.type
            )
        if operation.operator not in _ARITHMETIC:
            return apply_logic(operation.operator, arguments)
        values = _apply_arithmetic(operation.operator, arguments, operation.type)
        if operation.type.kind == "date":
            return np.where((values >= MIN_DATE) & (values <= MAX_DATE), values, math.nan)
        return values

    def _evaluate_with_duckdb(self, expression: Operation | Call, table: Table) -> Floats:
        """Evaluate a text or date function. These are rare above the aggregation and see keys."""
        from riverbend.query.render.evaluation import evaluate_expression

        columns: dict[str, list[Value]] = {}
        arguments: list[Expression] = []
        for index, argument in enumerate(expression.arguments):
            if get_column_names(argument):
                values = self.evaluate_estimate(argument, table)
                columns[f"argument_{index}"] = self.decode_values(values, argument.type)
                argument = Column(f"argument_{index}", argument.type)
            arguments.append(argument)
        rewritten = msgspec.structs.replace(expression, arguments=tuple(arguments))
        return self.encode_values(evaluate_expression(rewritten, columns, self._parameters))
