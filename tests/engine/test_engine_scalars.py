"""Operations and functions, in compiled code, equal DuckDB's on extreme values."""

import ctypes
import itertools
import math
from unittest.mock import Mock

import numpy as np
import pytest

from riverbend.engine.compiled.ir.control import Scalar, compute_address, loop_over
from riverbend.engine.compiled.ir.derived import Derived, Resolver
from riverbend.engine.compiled.ir.function import Function, activate_function, append_line
from riverbend.engine.compiled.ir.masks import TRUE
from riverbend.engine.compiled.ir.values import broadcast_scalar, to_boolean
from riverbend.engine.compiled.passes import _encode_argument
from riverbend.engine.compiled.program import _MODULE_SUFFIX
from riverbend.engine.compiled.scalars.expressions import Row, evaluate
from riverbend.engine.compiled.scalars.lookups import derive_constant
from riverbend.engine.compiled.scalars.tabulation import look_up_results
from riverbend.engine.compiled.scalars.uniforms import declare_plan
from riverbend.engine.compiled.toolchain import LoadedCode, compile_source
from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    DOUBLE,
    INTEGER,
    MAX_DATE,
    MIN_DATE,
    Call,
    Column,
    Constant,
    Operation,
    ValueType,
)
from riverbend.query.functions import SIGNATURES
from riverbend.query.render.evaluation import evaluate_expression
from tests.engine.compiled.guards import map_bytes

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


def load_values(values, value_type, index):
    """Return the value at index, as a kernel reads it from a table."""
    entries = Derived(list, derive_constant(tuple(values)))
    return look_up_results(index, entries, [Column("", value_type)], len(values))


def compute_in_kernel(expression, columns):
    """Return expression on each row of columns, from a kernel with one lane."""
    row_count, function = len(columns[0]), Function("portable", 1, 1 << 20)
    with (
        activate_function(function),
        declare_plan(Mock(text_call_seconds=0), {}),
        loop_over(Scalar("%count"), row_count) as step,
    ):
        index = broadcast_scalar(step, 0, row_count - 1)
        values = {
            node: load_values(columns[int(node.name)], node.type, index)
            for node in expression.arguments
            if isinstance(node, Column)
        }
        result = evaluate(expression, Row(TRUE, {}).add_values(values))
        element = "double" if result.element == "double" else "i64"
        operands = result.convert(element), to_boolean(result.valid).convert("i64")
        for offset, (operand, name) in enumerate(zip(operands, (element, "i64"), strict=True)):
            address = compute_address("%totals", step * 2 + offset, 8)
            append_line(f"store <1 x {name}> {operand}, ptr {address}, align 8")
    header = "define void @compute(ptr %arguments, ptr %totals, ptr %scratch, i64 %count)"
    parts = f"{header} {{", function.render_body(), "ret void\n}", *function.declarations.values()
    code = LoadedCode(compile_source("\n".join([*parts, _MODULE_SUFFIX]), "portable"))
    inputs = Resolver({}).resolve_inputs(function.arguments, {})
    arguments = np.array([_encode_argument(inputs[x]) for x in function.arguments], np.uint64)
    totals = np.zeros((row_count, 2), np.int64)
    compute = ctypes.CFUNCTYPE(None, *[ctypes.c_int64] * 4)(code.get_address("compute"))
    scratch = map_bytes(function.scratch_bytes + 1)
    compute(arguments.ctypes.data, totals.ctypes.data, scratch.ctypes.data, row_count)
    numbers = totals.view(float if element == "double" else np.int64)[:, 0].tolist()
    return [
        item if is_valid else None for item, is_valid in zip(numbers, totals[:, 1], strict=True)
    ]


def assert_same_results(create_expression, types, constants=None, values=VALUES):
    """Compare on all combinations of values. constants replaces the arguments at its indexes."""
    constants = constants or {}
    options = [
        [constants[index]] if index in constants else values[item]
        for index, item in enumerate(types)
    ]
    columns = list(zip(*itertools.product(*options), strict=True))
    expression = create_expression(
        tuple(
            Constant(constants[index], item) if index in constants else Column(str(index), item)
            for index, item in enumerate(types)
        )
    )
    expected = evaluate_expression(expression, {str(i): x for i, x in enumerate(columns)}, {})
    rows = zip(*columns, compute_in_kernel(expression, columns), expected, strict=True)
    assert [row for row in rows if row[-2] != row[-1]] == []


@pytest.mark.parametrize(("operator", "types", "result_type"), OPERATIONS)
def test_operation(operator, types, result_type):
    assert_same_results(lambda arguments: Operation(operator, arguments, result_type), types)


COMPARISONS = ("equal", "not_equal", "less", "less_equal", "greater", "greater_equal")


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
    """The range of the arguments chooses the instructions."""
    values = {
        key: [item for item in VALUES[key] if item is None or abs(item) < limit]
        for key in (INTEGER, CENTS, DOUBLE)
    }
    assert_same_results(
        lambda arguments: Operation(operator, arguments, result_type),
        types,
        values=values | {BOOLEAN: [False, True, None]},
    )


@pytest.mark.parametrize(
    ("function", "unit"),
    [
        *itertools.product(["date_trunc", "date_sub"], ["day", "week", "month", "quarter", "year"]),
        *itertools.product(["date_part"], ["quarter", "dow", "isodow"]),
    ],
)
def test_date_function(function, unit):
    types, result_type, *_ = SIGNATURES[function]
    assert_same_results(lambda arguments: Call(function, arguments, result_type), types, {0: unit})


@pytest.mark.parametrize("function", ["make_date", "last_day", "remainder", "log2", "log10"])
@pytest.mark.parametrize("integers", [[1, 2, 9], [-2, 0, 3, None], [2, 12, 29, 31, 2024, 10_000]])
def test_function(function, integers):
    types, result_type, *_ = SIGNATURES[function]
    values = VALUES | {INTEGER: integers}
    assert_same_results(lambda items: Call(function, items, result_type), types, values=values)
