"""Expressions of the output plan, evaluated on the estimate and all its replicates at once.

A column is a float array with one row per table row. Its width is 1 if it does not depend on
noise, and otherwise that of measures.py. Values are in the representation of their type, except
that text is an index into the evaluator's string table. NaN is NULL.
"""

import functools
import math
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from riverbend.aggregator.margins import TAIL_PROBABILITY
from riverbend.aggregator.measures import Floats
from riverbend.engine.scalars.arrays import Array, evaluate_operation
from riverbend.engine.vectors import DOUBLE_FUNCTIONS, apply_double_function
from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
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
)
from riverbend.model.relations import SortKey
from riverbend.model.statistic import ParameterValue

Indexes = NDArray[np.intp]


@dataclass(frozen=True)
class Table:
    """Rows in row order, by column name."""

    row_count: int
    columns: dict[str, Floats]

    def take_rows(self, indexes: Indexes) -> "Table":
        """Return the rows at indexes."""
        return Table(len(indexes), {name: array[indexes] for name, array in self.columns.items()})

    def drop_replicates(self) -> "Table":
        """Return the estimates alone, which decide filters, joins, groups and order."""
        return Table(self.row_count, {name: array[:, :1] for name, array in self.columns.items()})


def _apply_logic(operation: Operation, arguments: Sequence[Floats]) -> Floats:
    result = evaluate_operation(operation, [Array(item, np.isnan(item)) for item in arguments])
    return np.where(result.nulls, math.nan, result.values)


# Estimates are doubles whatever their type, so integers have the engine's functions of doubles.
_ARITHMETIC: dict[str, Callable[..., Floats]] = {
    **{name: functools.partial(apply_double_function, name) for name in DOUBLE_FUNCTIONS},
    "integer_divide": lambda left, right: np.trunc(apply_double_function("divide", left, right)),
    "modulo": np.fmod,
    "remainder": np.fmod,
}
_TEXT_AND_DATE_OPERATORS = ("like", "year", "month", "day", "add_months")
_ORDERING_OPERATORS = {"less", "less_equal", "greater", "greater_equal", "least", "greatest"}


def _cast_values(values: Floats, source: ValueType, target: ValueType) -> Floats:
    if target.scale >= source.scale:
        values = values * 10.0 ** (target.scale - source.scale)
    else:
        values = values / 10.0 ** (source.scale - target.scale)
    if target.kind == "double" or (source.kind != "double" and target.scale >= source.scale):
        return values
    is_half_even = source.kind == "double" and target.kind == "integer"
    return np.rint(values) if is_half_even else apply_double_function("round", values)


def _vary_outcomes(comparison: Operation, left: Floats, right: Floats) -> Floats:
    """Return outcomes in which half of the replicates give all uncertain rows the same outcome.

    Noise biases a count of outcomes, and independent replicates would repeat that bias. These
    span the counts from the certain rows alone to all possible rows. A quarter shift the threshold
    by a share of the margin, which covers a minimum or mean of the rows in between.

    The margin is a Laplace tail bound for all rows at once, plus a tenth for the estimated scale.
    """
    differences = left - right
    row_count, width = differences.shape
    errors = np.nan_to_num(differences[:, 1:] - differences[:, :1])
    scales = np.sqrt(np.mean(errors**2, axis=1, keepdims=True) / 2)
    margins = 1.1 * scales * math.log(max(row_count, 1) / TAIL_PROBABILITY)
    generator = np.random.default_rng(zlib.crc32(msgspec.msgpack.encode(comparison)))
    shifts = generator.uniform(-1, 1, width) * (np.arange(width) % 4 == 1)
    outcomes = _apply_logic(comparison, [left + shifts * np.nan_to_num(margins), right])
    is_varied = np.arange(width) % 4 > 1
    is_uncertain = np.abs(differences[:, :1]) < margins
    return np.where(is_uncertain & is_varied, generator.integers(2, size=width), outcomes)


class Evaluator:
    """Evaluates expressions for one run's parameters."""

    def __init__(
        self, parameters: Mapping[str, ParameterValue], varies_outcomes: bool = False
    ) -> None:
        self._varies_outcomes = varies_outcomes
        self._parameters = parameters
        self._string_indexes: dict[str, int] = {}

    def encode_values(self, values: Iterable[Value]) -> Floats:
        """Return values as a column of width 1."""
        indexes = self._string_indexes
        numbers = [
            indexes.setdefault(value, len(indexes)) if isinstance(value, str) else value
            for value in values
        ]
        return np.array(numbers, np.float64).reshape(-1, 1)

    def decode_values(self, values: Floats, value_type: ValueType) -> list[Value]:
        """Return a one-dimensional array in the representation of value_type."""
        is_null = np.isnan(values)
        numbers = np.where(is_null, 0, values)
        decoded: list[Value]
        if value_type.kind == "double":
            decoded = numbers.tolist()
        elif value_type.kind == "boolean":
            decoded = (numbers != 0).tolist()
        elif value_type.kind == "text":
            strings = np.array([*self._string_indexes, None], object)
            decoded = strings[numbers.astype(np.intp)].tolist()
        else:
            decoded = list(map(int, np.rint(numbers).tolist()))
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
        """Return expression for each row, without replicates, as a one-dimensional array."""
        return self.evaluate_column(expression, table.drop_replicates())[:, 0]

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
                value = self._parameters[expression.name]
                items = value if isinstance(value, tuple) else (value,)
                return self.encode_values(encode_value(item, expression.type) for item in items)
            case Operation(operator=operator) if operator not in _TEXT_AND_DATE_OPERATORS:
                return self._evaluate_operation(expression, table)
            case Call(function=function) if function in _ARITHMETIC:
                arguments = (self._evaluate(argument, table) for argument in expression.arguments)
                return _ARITHMETIC[function](*arguments)
        return self._evaluate_with_duckdb(expression, table)

    def _evaluate_operation(self, operation: Operation, table: Table) -> Floats:
        arguments = [self._evaluate(argument, table) for argument in operation.arguments]
        first_type = operation.arguments[0].type
        if operation.operator == "cast":
            return _cast_values(arguments[0], first_type, operation.type)
        if self._varies_outcomes and operation.operator in COMPARISON_OPERATORS:
            is_noised = any(argument.shape[1] > 1 for argument in arguments)
            if is_noised and first_type.kind not in ("text", "boolean"):
                return _vary_outcomes(operation, *arguments)
        if operation.operator in _ORDERING_OPERATORS:
            arguments = [self.convert_to_ordered(argument, first_type) for argument in arguments]
            return self.convert_from_ordered(_apply_logic(operation, arguments), operation.type)
        if operation.operator not in _ARITHMETIC:
            return _apply_logic(operation, arguments)
        values = _ARITHMETIC[operation.operator](*arguments)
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
