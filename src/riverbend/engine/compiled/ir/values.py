"""One SQL value for each lane, and arithmetic in the narrowest type that its range allows.

An integer is unsigned if its range has no negative number. The range holds only in the lanes that
have a selected row and are not NULL. Other lanes hold any bits, so no operation may trap or give
poison on any operand, and no memory access relies on a range.
"""

import math
import operator
import struct
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

from riverbend.engine.compiled.ir.control import Scalar, widen_scalar
from riverbend.engine.compiled.ir.derived import Dictionary
from riverbend.engine.compiled.ir.function import (
    Element,
    apply_operation,
    broadcast_operand,
    call_intrinsic,
    cast_vector,
    count_registers,
    emit,
    find_memoized,
    format_type,
    get_bit_count,
    get_function,
    memoize,
)
from riverbend.engine.compiled.ir.masks import FALSE, TRUE, Mask

MAX_INTEGER, MAX_DOUBLE = 2**63 - 1, sys.float_info.max
_INTEGER_ELEMENTS: tuple[Element, ...] = ("i16", "i32", "i64")
# The quotient of two doubles up to this magnitude truncates to that of the integers.
_MAX_EXACT_DOUBLE = 2**52
# In units of one vector operation.
DIVISION_WEIGHT = 32
_SCALAR_DIVISION_CYCLES = 20
_OPERATIONS: dict[str, Callable[[Any, Any], Any]] = {
    "add": operator.add,
    "sub": operator.sub,
    "mul": operator.mul,
    "div": operator.truediv,
}


@dataclass(frozen=True, eq=False)
class Value:
    """Arithmetic gives NULL on overflow and on division by 0. Comparisons ignore NULL."""

    operand: str
    element: Element
    # Integers, unless element is double.
    low: Any = 0
    high: Any = 1
    valid: Mask = TRUE
    # A text is its index in this.
    dictionary: Dictionary | None = None
    # The bits of a stored code, from the lowest.
    planes: tuple[Mask, ...] = ()
    # Whether it is the same in all lanes, steps and tiles.
    is_uniform: bool = False
    # Whether it never decreases in row order. That says nothing about NULL.
    is_sorted: bool = False
    # Its rank, from 1, among the columns by which the rows are stored, or else 0.
    order_rank: int = 0

    def __add__(self, other: "Operand") -> "Value":
        return _compute("add", self, to_value(other))

    def __sub__(self, other: "Operand") -> "Value":
        return _compute("sub", self, to_value(other))

    def __mul__(self, other: "Operand") -> "Value":
        return _compute("mul", self, to_value(other))

    def __truediv__(self, other: "Operand") -> "Value":
        return _compute("div", self, to_value(other))

    def __floordiv__(self, other: "Operand") -> "Value":
        """As in C, the quotient is truncated toward zero."""
        return _divide_integers(self, to_value(other))

    def __mod__(self, other: "Operand") -> "Value":
        """As in C, the remainder has the sign of the dividend."""
        return _compute_remainder(self, to_value(other))

    def __lt__(self, other: "Operand") -> Mask:
        return _test_less(self, to_value(other))

    def __gt__(self, other: "Operand") -> Mask:
        return _test_less(to_value(other), self)

    def __le__(self, other: "Operand") -> Mask:
        return ~(self > other)

    def __ge__(self, other: "Operand") -> Mask:
        return ~(self < other)

    def equals(self, other: "Operand") -> Mask:
        """Return the lanes in which both are equal."""
        other = to_value(other)
        if self.high < other.low or self.low > other.high:
            return FALSE
        return _compare_values("eq", self, other)

    @property
    def is_true(self) -> Mask:
        """The lanes in which a Boolean is TRUE."""
        return Mask(self.operand) & self.valid

    @property
    def is_false(self) -> Mask:
        """The lanes in which a Boolean is FALSE."""
        return ~Mask(self.operand) & self.valid

    def convert(self, element: Element) -> str:
        """Return the operand of an integer or a Boolean with another width."""
        if self.low == self.high and self.element != element:
            return format_constant(self.low, element)
        is_wider = get_bit_count(element) > get_bit_count(self.element)
        operation = ("zext" if self.low >= 0 else "sext") if is_wider else "trunc"
        return cast_vector(operation, self.operand, self.element, element)

    def with_range(self, low: int, high: int) -> "Value":
        """Return an integer or a Boolean as an integer whose range the caller has established."""
        element = choose_element(low, high)
        operand = format_constant(low, element) if low == high else self.convert(element)
        return replace(self, operand=operand, element=element, low=low, high=high, planes=())

    def with_validity(self, valid: Mask) -> "Value":
        """Return the value, which is NULL exactly outside valid."""
        return self if valid == self.valid else replace(self, valid=valid, planes=(), order_rank=0)

    def mask_lanes(self, mask: Mask) -> "Value":
        """Return the value, which is also NULL outside mask."""
        return replace(self.with_validity(self.valid & mask), is_uniform=False)

    def with_operand(self, operand: str, valid: Mask = TRUE) -> "Value":
        """Return another value with the same type and range."""
        return Value(operand, self.element, self.low, self.high, valid, self.dictionary)

    def forget_order(self) -> "Value":
        """Return the value for rows with another row order."""
        return replace(self, is_sorted=False, order_rank=0)


Operand = Value | int | float


def choose_element(low: int, high: int) -> Element:
    """Return the narrowest integer type that holds low to high."""
    for element in _INTEGER_ELEMENTS:
        limit = 1 << get_bit_count(element) - (low < 0)
        if -limit <= low and high < limit:
            return element
    raise ValueError(f"no integer type holds {low} to {high}")


def format_constant(number: float, element: Element) -> str:
    """Return a vector with number in each lane. An integer wraps around."""
    if element == "double":
        return f"splat (double 0x{struct.pack('>d', number).hex()})"
    if element == "i1":
        return (TRUE if number else FALSE).operand
    half = 1 << get_bit_count(element) - 1
    return f"splat ({element} {(int(number) + half) % (2 * half) - half})"


def to_value(number: Operand) -> Value:
    """Return a constant for a Python number."""
    if isinstance(number, Value):
        return number
    element = "double" if isinstance(number, float) else choose_element(number, number)
    return Value(format_constant(number, element), element, number, number, is_uniform=True)


def to_boolean(mask: Mask, valid: Mask = TRUE) -> Value:
    """Return a Boolean that is TRUE in the lanes of mask."""
    return Value(mask.operand, "i1", valid=valid)


def to_double(value: Value) -> Value:
    """Return the double that is nearest to an integer."""
    operation = "sitofp" if value.low < 0 or value.element == "i64" else "uitofp"
    operand = cast_vector(operation, value.operand, value.element, "double")
    limits = float(value.low), float(value.high)
    memoize((to_double, operand), lambda: value)
    return Value(operand, "double", *limits, value.valid, is_uniform=value.is_uniform)


def truncate_double(value: Value, low: int, high: int) -> Value:
    """Return a double without its fraction, if that is from low to high."""
    element: Element = "i32" if low >= -(2**31) and high < 2**31 else "i64"
    operand = cast_vector("fptosi", value.operand, "double", element)
    # The conversion of a number out of range is poison.
    operand = apply_operation("freeze", element, operand, weight=0)
    return Value(operand, element, low, high, value.valid).with_range(low, high)


def broadcast_scalar(scalar: Scalar, low: int, high: int) -> Value:
    """Return scalar, which is from low to high, in each lane."""
    element = choose_element(low, high)
    return Value(broadcast_operand(scalar.truncate(element), element), element, low, high)


def reduce_maximum(value: Value) -> Scalar:
    """Return the greatest of all lanes of an unsigned integer."""
    name = f"llvm.vector.reduce.umax.v{get_function().lane_count}{value.element}"
    argument = format_type(value.element), value.operand
    return widen_scalar(call_intrinsic(name, value.element, 12, argument), value.element)


def read_only_lane(value: Value) -> Scalar:
    """Return an unsigned integer, in a function with one lane."""
    text = f"extractelement {format_type(value.element)} {value.operand}, i32 0"
    return widen_scalar(emit(text, 0), value.element)


def apply_bits(operation: str, left: Value, right: Operand, high: int) -> Value:
    """Return a bitwise or wrapping operation on integers, whose result is from 0 to high."""
    element = choose_element(0, high)
    if operation == "lshr" and get_bit_count(left.element) > get_bit_count(element):
        element = left.element
    operand = apply_operation(
        operation, element, left.convert(element), to_value(right).convert(element)
    )
    return Value(operand, element, 0, high).with_range(0, high)


def _unify_elements(left: Value, right: Value) -> tuple[Element, str, str]:
    if left.element == right.element and left.element in ("double", "i1"):
        return left.element, left.operand, right.operand
    element = choose_element(min(left.low, right.low), max(left.high, right.high))
    return element, left.convert(element), right.convert(element)


def select_value(mask: Mask, if_true: Operand, if_false: Operand) -> Value:
    """Return if_true in the lanes of mask, and if_false in the others."""
    first, second = to_value(if_true), to_value(if_false)
    if mask in (TRUE, FALSE):
        return first if mask == TRUE else second
    if FALSE in (first.valid, second.valid):
        return second.mask_lanes(~mask) if first.valid == FALSE else first.mask_lanes(mask)
    element, *operands = _unify_elements(first, second)
    limits = min(first.low, second.low), max(first.high, second.high)
    valid = mask.select_mask(first.valid, second.valid)
    return Value(mask.select_operand(element, *operands), element, *limits, valid, first.dictionary)


def compute_minimum(left: Value, right: Operand) -> Value:
    """Return the lesser of two values, or NULL if one is."""
    return _compute_extreme(min, left, to_value(right))


def compute_maximum(left: Value, right: Operand) -> Value:
    """Return the greater of two values, or NULL if one is."""
    return _compute_extreme(max, left, to_value(right))


def _compute_extreme(pick: Callable[[Any, Any], Any], left: Value, right: Value) -> Value:
    valid, limits = (
        left.valid & right.valid,
        (pick(left.low, right.low), pick(left.high, right.high)),
    )
    if left.high <= right.low or right.high <= left.low:
        return (left if (left.high <= right.low) == (pick is min) else right).with_validity(valid)
    element, *operands = _unify_elements(left, right)
    if element == "double":
        is_left = left < right if pick is min else left > right
        operand = is_left.select_operand(element, *operands)
    elif element == "i1":
        operand = apply_operation("and" if pick is min else "or", element, *operands)
    else:
        sign = "s" if min(left.low, right.low) < 0 else "u"
        operand = apply_operation(f"llvm.{sign}{pick.__name__}", element, *operands)
    is_uniform = left.is_uniform and right.is_uniform
    result = Value(operand, element, *limits, valid, left.dictionary, is_uniform=is_uniform)
    return result if element in ("double", "i1") else result.with_range(*limits)


def clamp_value(value: Value, low: Operand, high: Operand) -> Value:
    """Return the nearest value from low to high."""
    return compute_minimum(compute_maximum(value, low), high)


def restrict_range(value: Value, low: int, high: int) -> Value:
    """Return an integer, or NULL if it is not from low to high."""
    valid = value.valid & (value >= low) & (value <= high)
    low, high = min(max(low, value.low), high), max(min(high, value.high), low)
    return value.with_range(low, high).with_validity(valid)


def _test_less(left: Value, right: Value) -> Mask:
    if left.high < right.low or left.low >= right.high:
        return TRUE if left.high < right.low else FALSE
    return _compare_values("lt", left, right)


def _compare_values(predicate: str, left: Value, right: Value) -> Mask:
    if left.element == "double":
        return Mask(apply_operation(f"fcmp o{predicate}", "double", left.operand, right.operand))
    # A wide parameter is clamped once, so that each row is compared in its own narrow type.
    if right.is_uniform and not left.is_uniform:
        right = _clamp_beside(right, left)
    elif left.is_uniform and not right.is_uniform:
        left = _clamp_beside(left, right)
    element, *operands = _unify_elements(left, right)
    # Only AVX-512 compares unsigned integers in one instruction.
    is_unsigned = max(left.high, right.high) >> get_bit_count(element) - 1 > 0 or element == "i1"
    sign = "" if predicate == "eq" else "u" if is_unsigned else "s"
    return Mask(apply_operation(f"icmp {sign}{predicate}", element, *operands))


def _clamp_beside(value: Value, other: Value) -> Value:
    if value.element in ("i1", "i16") or other.element == "i64":
        return value
    return clamp_value(value, other.low - 1, other.high + 1)


def check_finite(operand: str, valid: Mask) -> Value:
    """Return a double, or NULL if it is infinite or NaN."""
    magnitude = apply_operation("llvm.fabs", "double", operand)
    is_finite = apply_operation(
        "fcmp olt", "double", magnitude, format_constant(math.inf, "double")
    )
    return Value(operand, "double", -MAX_DOUBLE, MAX_DOUBLE, valid & Mask(is_finite))


def _inherit_flags(result: Value, left: Value, right: Value, keeps_order: bool) -> Value:
    is_sorted = left.is_sorted and right.is_uniform and keeps_order
    return replace(result, is_uniform=left.is_uniform and right.is_uniform, is_sorted=is_sorted)


def _compute(operation: str, left: Value, right: Value) -> Value:
    valid = left.valid & right.valid
    if left.element == "double":
        result = _compute_doubles(operation, left, right, valid)
    else:
        result = _compute_integers(operation, left, right, valid)
    return _inherit_flags(result, left, right, operation in ("add", "sub") or right.low > 0)


def _list_corners(operation: str, left: Value, right: Value) -> list[Any]:
    compute = _OPERATIONS[operation]
    return [compute(x, y) for x in (left.low, left.high) for y in (right.low, right.high)]


def _compute_doubles(operation: str, left: Value, right: Value, valid: Mask) -> Value:
    weight = DIVISION_WEIGHT if operation == "div" else 1
    operand = apply_operation(f"f{operation}", "double", left.operand, right.operand, weight=weight)
    if operation == "div" and right.low <= 0 <= right.high:
        if not (integer := find_memoized((to_double, right.operand))):
            return check_finite(operand, valid)
        # No divisor but 0 has a magnitude below 1, so the quotient is finite without a test.
        magnitude, is_negative = max(-left.low, left.high), min(left.low, right.low) < 0
        is_zero = Mask(
            apply_operation("icmp eq", integer.element, integer.operand, "zeroinitializer")
        )
        return Value(operand, "double", -magnitude * is_negative, magnitude, valid & ~is_zero)
    corners = _list_corners(operation, left, right)
    if all(map(math.isfinite, corners)):
        return Value(operand, "double", min(corners), max(corners), valid)
    return check_finite(operand, valid)


def _compute_integers(operation: str, left: Value, right: Value, valid: Mask) -> Value:
    corners = _list_corners(operation, left, right)
    low, high = min(corners), max(corners)
    if low >= -MAX_INTEGER and high <= MAX_INTEGER:
        element = choose_element(low, high)
        if low == high:
            operand = format_constant(low, element)
        elif right.low == right.high == (operation == "mul"):
            operand = left.convert(element)
        else:
            weight = 1 if operation != "mul" or element == "i16" else 3
            operands = left.convert(element), right.convert(element)
            operand = apply_operation(operation, element, *operands, weight=weight)
        return Value(operand, element, low, high, valid)
    vector, lane_count = format_type("i64"), get_function().lane_count
    pair_type = f"{{{vector}, {format_type('i1')}}}"
    # No processor has a vector instruction for the upper half of a product.
    cycles = 4 * lane_count if operation == "mul" else 3 * count_registers("i64")
    arguments = ((vector, item.convert("i64")) for item in (left, right))
    name = f"llvm.s{operation}.with.overflow.v{lane_count}i64"
    pair = call_intrinsic(name, pair_type, cycles, *arguments)
    operand, overflow = (emit(f"extractvalue {pair_type} {pair}, {index}", 0) for index in (0, 1))
    valid &= ~Mask(overflow) & test_negatable(operand)
    low, high = (min(max(limit, -MAX_INTEGER), MAX_INTEGER) for limit in (low, high))
    return Value(operand, "i64", low, high, valid)


def test_negatable(operand: str) -> Mask:
    """Return the lanes of a 64-bit operand that are not -2**63, which SQL's integers lack."""
    return Mask(apply_operation("icmp ne", "i64", operand, format_constant(-(2**63), "i64")))


def _divide_integers(left: Value, right: Value) -> Value:
    valid, magnitude = left.valid & right.valid, max(-left.low, left.high)
    is_constant = right.low == right.high > 0
    if is_constant:
        low, high = (abs(x) // right.low * (1 if x > 0 else -1) for x in (left.low, left.high))
    else:
        valid &= ~right.equals(0)
        low, high = 0 if min(left.low, right.low) >= 0 else -magnitude, magnitude
    element, dividend, divisor = _unify_elements(left, right)
    sign = "s" if min(left.low, right.low) < 0 else "u"
    is_shift = is_constant and right.low.bit_count() == 1
    factor = -(-(2**16) // right.low) if is_constant and not is_shift and sign == "u" else 0
    if factor and element == "i16" and left.high * (factor * right.low - 2**16) < 2**16:
        # LLVM would narrow a small dividend to bytes, which x86 cannot multiply.
        wide = cast_vector("zext", dividend, "i16", "i32", weight=0)
        wide = apply_operation("mul", "i32", wide, format_constant(factor, "i32"), weight=0.5)
        wide = apply_operation("lshr", "i32", wide, format_constant(16, "i32"), weight=0)
        result = Value(cast_vector("trunc", wide, "i32", "i16", weight=0), "i16", low, high)
    elif is_shift or (is_constant and element != "i64"):
        weight = 1 if is_shift and sign == "u" else 3 if element == "i16" else 6
        divisor = format_constant(right.low, element)
        operand = apply_operation(f"{sign}div", element, dividend, divisor, weight=weight)
        result = Value(operand, element, low, high)
    elif max(magnitude, -right.low, right.high) <= _MAX_EXACT_DOUBLE:
        operands = to_double(left).operand, to_double(right).operand
        operand = apply_operation("fdiv", "double", *operands, weight=DIVISION_WEIGHT)
        result = truncate_double(Value(operand, "double"), low, high)
    else:
        # Neither 0 nor -2**63 / -1 may trap, in any lane.
        is_zero = Mask(apply_operation("icmp eq", element, divisor, "zeroinitializer"))
        is_safe = ~is_zero & test_negatable(dividend)
        divisor = is_safe.select_operand(element, divisor, format_constant(1, element))
        cycles = _SCALAR_DIVISION_CYCLES * get_function().lane_count
        operand = emit(f"sdiv {format_type(element)} {dividend}, {divisor}", cycles)
        result = Value(operand, element, low, high)
    result = result.with_range(low, high).with_validity(valid)
    return _inherit_flags(result, left, right, right.low > 0)


def _compute_remainder(left: Value, right: Value) -> Value:
    limit = max(-right.low, right.high, 1) - 1
    low, high = max(min(left.low, 0), -limit), min(max(left.high, 0), limit)
    quotient, element = left // right, choose_element(low, high)
    product = apply_operation("mul", element, quotient.convert(element), right.convert(element))
    operand = apply_operation("sub", element, left.convert(element), product)
    return _inherit_flags(Value(operand, element, low, high, quotient.valid), left, right, False)
