"""Rounds and prints numbers in integer arithmetic, where a double would lose digits."""

from collections.abc import Sequence

from riverbend.model.expressions import INTEGER, Call, Constant, Expression, Operation
from riverbend.query import builders as build
from riverbend.query.binder.scopes import QueryBlock

_FUNCTION_NAMES = ("floor", "ceil", "ceiling", "trunc", "round")
_MAX_EXACT_MAGNITUDE = 2**52


def record_exact_rounding(
    block: QueryBlock, name: str, arguments: Sequence[Expression], result: Expression
) -> None:
    """Record an exact form of `result`, if the function `name` rounds a large value as a double."""
    if name not in _FUNCTION_NAMES or not block.checks_overflow:
        return
    value, places = arguments[0], [*arguments, build.ZERO][1]
    if not (
        isinstance(places, Constant) and places.type == INTEGER and isinstance(places.value, int)
    ):
        return
    exponent = value.type.scale - places.value
    if (
        result.type.kind not in ("integer", "decimal")
        or (name == "round" and places.value >= 0)
        or not 0 <= exponent <= 18
        or block.compilation.checks.overflow.find_magnitude(value, block.relation)
        <= _MAX_EXACT_MAGNITUDE
    ):
        return
    step = 10**exponent
    # The least remainders that round up and down, away from the truncated value.
    up, down = {"floor": (step, 1), "trunc": (step, step), "round": (step // 2,) * 2}.get(
        name, (1, step)
    )
    # Unlike a remainder, a quotient also has a value for a sum past 64 bits.
    quotient = Operation("integer_divide", (value, Constant(step, value.type)), INTEGER)
    truncated = build.make_multiply(quotient, Constant(step, value.type))
    remainder = build.make_subtract(value, truncated)
    correction = build.make_case(
        build.make_comparison("greater_equal", remainder, Constant(up, value.type)),
        Constant(step, value.type),
        build.make_comparison("less_equal", remainder, Constant(-down, value.type)),
        Constant(-step, value.type),
        build.ZERO,
    )
    rounded = build.make_add(truncated, correction)
    block.compilation.exact_forms[result] = build.make_cast(rounded, result.type)


def record_exact_text(block: QueryBlock, call: Call) -> None:
    """Record an exact form of `call`, if it prints a large decimal as a double."""
    match call:
        case Call("decimal_to_text", (Operation("cast", (value,)), _)) if block.checks_overflow:
            overflow = block.compilation.checks.overflow
            if overflow.find_magnitude(value, block.relation) <= _MAX_EXACT_MAGNITUDE:
                return
            fraction = build.make_modulo(value, build.ONE)
            whole = build.make_cast(build.make_subtract(value, fraction), INTEGER)
            suffix = build.make_call(
                "ltrim", build.make_cast(fraction, call.type), build.make_constant("-0")
            )
            text = build.make_call("concat", build.make_cast(whole, call.type), suffix)
            # A whole part of 0 would lose the sign.
            is_small = build.make_comparison("equal", whole, build.ZERO)
            block.compilation.exact_forms[call] = build.make_case(is_small, call, text)
