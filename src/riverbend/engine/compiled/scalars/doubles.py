"""Casts, and the functions of doubles. No operation is contracted or reordered."""

import math
from collections.abc import Sequence
from dataclasses import replace

from riverbend.engine.compiled.ir.control import Counter, compute_address, loop_until_exit
from riverbend.engine.compiled.ir.function import (
    add_lane_cycles,
    append_line,
    apply_operation,
    emit_effect,
    format_call,
    get_function,
)
from riverbend.engine.compiled.ir.masks import Mask, intersect_masks
from riverbend.engine.compiled.ir.memory import allocate_scratch, load_vector, store_vector
from riverbend.engine.compiled.ir.values import (
    DIVISION_WEIGHT,
    MAX_INTEGER,
    Value,
    check_finite,
    format_constant,
    to_double,
    truncate_double,
)
from riverbend.model.expressions import ValueType

# The C library's names. DuckDB calls the same functions, so the results are equal in every bit.
LIBRARY_FUNCTIONS = {
    "ln": "log",
    "exp": "exp",
    "power": "pow",
    "log10": "log10",
    "log2": "log2",
    "remainder": "fmod",
}
# The slowest arguments. fmod loops over the difference of the exponents.
_LIBRARY_CYCLES, _REMAINDER_CYCLES = 200, 10_000
# The portable target calls the C library to round.
_ROUNDING_WEIGHTS = {"avx512": 3, "avx2": 3, "portable": 60}


def round_double(name: str, value: Value) -> Value:
    """Apply floor, ceil, trunc, round, or rint, which rounds halves to even."""
    weight = _ROUNDING_WEIGHTS[get_function().instruction_set]
    operand = apply_operation(f"llvm.{name}", "double", value.operand, weight=weight)
    limits = float(math.floor(value.low)), float(math.ceil(value.high))
    return Value(operand, "double", *limits, value.valid, is_uniform=value.is_uniform)


def compute_square_root(value: Value) -> Value:
    """Return the square root, or NULL for a negative number."""
    operand = apply_operation("llvm.sqrt", "double", value.operand, weight=2 * DIVISION_WEIGHT)
    high = math.sqrt(max(value.high, 0.0))
    return Value(operand, "double", 0.0, high, value.valid & (value >= 0.0))


def call_library(name: str, arguments: Sequence[Value], mask: Mask) -> Value:
    """Call one of LIBRARY_FUNCTIONS for each lane in mask."""
    valid, lane_count = intersect_masks(item.valid for item in arguments), get_function().lane_count
    arrays = [allocate_scratch(8 * lane_count) for _ in arguments]
    for array, argument in zip(arrays, arguments, strict=True):
        store_vector(argument.operand, array, "double")
    remaining = Counter((mask & valid).pack_bits())
    add_lane_cycles(_REMAINDER_CYCLES if name == "remainder" else _LIBRARY_CYCLES)
    with loop_until_exit(1) as loop:
        loop.exit_unless(bits := remaining.read_count())
        following = bits & (bits - 1)
        remaining.write_count(following)
        lane = ((bits ^ following).compute_bit_length() - 1).limit(lane_count - 1)
        addresses = [compute_address(array, lane, 8) for array in arrays]
        operands = (("double", emit_effect(f"load double, ptr {item}", 1)) for item in addresses)
        call = format_call(LIBRARY_FUNCTIONS[name], "double", *operands)
        result = emit_effect(f"{call} nobuiltin", 0)
        append_line(f"store double {result}, ptr {addresses[0]}", 1)
    return check_finite(load_vector(arrays[0], "double"), valid)


def round_product(value: Value, factor: Value) -> Value:
    """As in query/render/expression_sql.py, Dekker's algorithm gives the error of the product."""

    def apply(operation: str, left: str, right: str | float) -> str:
        operand = right if isinstance(right, str) else format_constant(right, "double")
        return apply_operation(operation, "double", left, operand)

    def split_double(operand: str) -> tuple[str, str]:
        scaled = apply("fmul", operand, 134217729.0)
        high = apply("fsub", scaled, apply("fsub", scaled, operand))
        return high, apply("fsub", operand, high)

    product = value * factor
    (a_high, a_low), (b_high, b_low) = split_double(value.operand), split_double(factor.operand)
    error = apply("fsub", apply("fmul", a_high, b_high), product.operand)
    for pair in ((a_high, b_low), (a_low, b_high), (a_low, b_low)):
        error = apply("fadd", error, apply("fmul", *pair))
    truncated, rounded = round_double("trunc", product), round_double("round", product)
    fraction = apply("fsub", product.operand, truncated.operand)
    is_half = Mask(apply("fcmp oeq", apply_operation("llvm.fabs", "double", fraction), 0.5))
    is_smaller = Mask(apply("fcmp olt", apply("fmul", error, product.operand), 0.0))
    is_truncated = is_half & is_smaller & (factor > 1.0) & (factor <= 1e22)
    operand = is_truncated.select_operand("double", truncated.operand, rounded.operand)
    return replace(rounded, operand=operand)


def cast_value(value: Value, source: ValueType, target: ValueType) -> Value:
    """Convert between numeric types, or from a Boolean to an integer."""
    if value.element == "i1":
        value = value.with_range(0, 1)
    if target.kind == "double":
        value = value if source.kind == "double" else to_double(value)
        return value / float(10**source.scale) if source.scale else value
    if source.kind == "double":
        if target.kind == "decimal":
            value = round_double("round", value * float(10**target.scale))
        else:
            value = round_double("rint", value)
        valid = value.valid & (value > -(2.0**63)) & (value < 2.0**63)
        low, high = (min(max(int(x), -MAX_INTEGER), MAX_INTEGER) for x in (value.low, value.high))
        return replace(truncate_double(value, low, high), valid=valid, is_uniform=value.is_uniform)
    if target.scale >= source.scale:
        return value * int(10 ** (target.scale - source.scale))
    unit: int = 10 ** (source.scale - target.scale)
    if value.low >= 0 and value.high + unit <= MAX_INTEGER:
        return (value + unit // 2) // unit
    return value // unit + value % unit // (unit // 2)
