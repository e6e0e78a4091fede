"""Operations and functions, in NumPy and in the kernels, equal DuckDB's on extreme values."""

import itertools
import math
import random

import pytest

from riverbend.engine.operators.rows import Rows
from riverbend.engine.scalars.arrays import create_array, evaluate_operation
from riverbend.engine.scalars.calls import evaluate_call
from riverbend.engine.scalars.doubles import bind_doubles
from riverbend.engine.scalars.encodings import ANY_DOUBLE, choose_encoding
from riverbend.engine.scalars.operands import create_column
from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    DOUBLE,
    INTEGER,
    MAX_DATE,
    MIN_DATE,
    TEXT,
    Call,
    Column,
    Constant,
    Operation,
    ValueType,
)
from riverbend.query.functions import SIGNATURES
from riverbend.query.render.evaluation import evaluate_expression

CENTS = ValueType("decimal", 2)
MAGNITUDES = [0, 1, 2, 7, 49, 50, 149, 150, 2**31, 3_037_000_499, 3_037_000_500, 2**62, 2**63 - 1]
INTEGERS = [*MAGNITUDES, *(-item for item in MAGNITUDES), None]
FRACTIONS = [0.0, 0.005, 0.49999999999999994, 0.5, 1.005, 1.5, 2.5, 2.0**52 + 1, 2.0**63, 1e308]
# January 28 to March 3 and December 31 of 2023 and 2024, and the limits.
DAYS = [
    first + offset for first in (19_385, 19_750) for offset in (0, 1, 2, 3, 31, 32, 33, 34, 337)
]
VALUES = {
    INTEGER: INTEGERS,
    CENTS: INTEGERS,
    DOUBLE: [*FRACTIONS, *(-item for item in FRACTIONS[1:]), None],
    DATE: [*DAYS, -1, MIN_DATE, MAX_DATE, None],
    TEXT: ["", "E11.9", "e1", " E ", "1", "%", "a_c", "abcabc", None],
}
OPERATIONS = [
    *(
        (name, (INTEGER, INTEGER), INTEGER)
        for name in ("add", "subtract", "multiply", "integer_divide", "modulo", "least")
    ),
    *(
        (name, (DOUBLE, DOUBLE), DOUBLE)
        for name in ("add", "multiply", "divide", "power", "greatest", "round_product")
    ),
    *((name, (DOUBLE,), DOUBLE) for name in ("floor", "ceil", "round", "sqrt", "ln", "exp")),
    *((name, (DATE,), INTEGER) for name in ("year", "month", "day")),
    *(("cast", (a,), b) for a, b in itertools.permutations([INTEGER, CENTS, DOUBLE], 2)),
    ("abs", (INTEGER,), INTEGER),
    ("add", (DATE, INTEGER), DATE),
    ("add_months", (DATE, INTEGER), DATE),
]


def assert_same_results(create_expression, evaluate, types, constants=None, values=VALUES):
    """Compare on all combinations of values. constants replaces the arguments at its indexes."""
    constants = constants or {}
    options = [
        [constants[index]] if index in constants else values[item]
        for index, item in enumerate(types)
    ]
    columns = dict(enumerate(zip(*itertools.product(*options), strict=True)))
    expression = create_expression(
        tuple(
            Constant(constants[index], item) if index in constants else Column(str(index), item)
            for index, item in enumerate(types)
        )
    )
    arrays = [
        create_array(options[index] if index in constants else columns[index], item)
        for index, item in enumerate(types)
    ]
    expected = evaluate_expression(
        expression, {str(index): column for index, column in columns.items()}, {}
    )
    rows = zip(*columns.values(), evaluate(expression, arrays).to_list(), expected, strict=True)
    assert [row for row in rows if row[-2] != row[-1]] == []


@pytest.mark.parametrize(("operator", "types", "result_type"), OPERATIONS)
def test_operation(operator, types, result_type):
    assert_same_results(
        lambda arguments: Operation(operator, arguments, result_type), evaluate_operation, types
    )


def evaluate_formula(operation, arrays):
    """Evaluate an operation with the kernels, on a column for each array."""
    rows, columns = Rows(), []
    rows.length = len(arrays[0].values)
    for argument, array in zip(operation.arguments, arrays, strict=True):
        encoding = ANY_DOUBLE if argument.type == DOUBLE else choose_encoding(array)
        columns.append(create_column(encoding))
        rows.vectors[columns[-1]] = encoding.encode_vector(array, rows.length)
    result = bind_doubles(operation, columns)
    return result.encoding.decode_vector(rows.get_vector(result))


COMPARISONS = ("equal", "not_equal", "less", "less_equal", "greater", "greater_equal")


@pytest.mark.usefixtures("instruction_set")
@pytest.mark.parametrize("limit", [2**40, math.inf])
@pytest.mark.parametrize(
    ("operator", "types", "result_type"),
    [
        *(item for item in OPERATIONS if DOUBLE in (item[1][0], item[2])),
        *((name, (DOUBLE, DOUBLE), DOUBLE) for name in ("subtract", "least", "coalesce")),
        *((name, (DOUBLE, DOUBLE), BOOLEAN) for name in COMPARISONS),
        ("abs", (DOUBLE,), DOUBLE),
        ("case", (BOOLEAN, DOUBLE, DOUBLE), DOUBLE),
    ],
)
def test_formula(operator, types, result_type, limit):
    """Conversions take another path if a magnitude exceeds 2**51, which the limit prevents."""
    values = {
        key: [item for item in VALUES[key] if item is None or abs(item) < limit]
        for key in (INTEGER, CENTS, DOUBLE)
    }
    assert_same_results(
        lambda arguments: Operation(operator, arguments, result_type),
        evaluate_formula,
        types,
        values=values | {BOOLEAN: [False, True, None]},
    )


def test_like():
    source = random.Random(0)
    for _ in range(60):
        pattern = "".join(source.choices("%%_abcE1.", k=source.randrange(5)))
        assert_same_results(
            lambda arguments: Operation("like", arguments, BOOLEAN),
            evaluate_operation,
            (TEXT, TEXT),
            {1: pattern},
        )


@pytest.mark.parametrize(
    "function", sorted(name for name, item in SIGNATURES.items() if not item.public_indexes)
)
@pytest.mark.parametrize("integers", [[1, 2, 9], [-2, 0, 3, None], [2, 12, 29, 31, 2024, 10_000]])
def test_function(function, integers):
    types, result_type, *_ = SIGNATURES[function]
    values = VALUES | {INTEGER: integers, BOOLEAN: [False, True, None]}
    assert_same_results(
        lambda arguments: Call(function, arguments, result_type),
        evaluate_call,
        types,
        values=values,
    )


@pytest.mark.parametrize(
    ("function", "unit"),
    [
        *itertools.product(
            ["date_trunc", "date_sub"], ["day", "week", "month", "quarter", "year", "decade"]
        ),
        *itertools.product(["date_part"], ["quarter", "dow", "dayofweek", "isodow", "week"]),
    ],
)
def test_date_function(function, unit):
    types, result_type, *_ = SIGNATURES[function]
    assert_same_results(
        lambda arguments: Call(function, arguments, result_type), evaluate_call, types, {0: unit}
    )
