"""Sums one patient's doubles in fixed point.

A floating-point sum depends on the order of its terms, and so on how an executor batches other
patients' rows.
"""

import functools
import math
from collections.abc import Callable

from riverbend.model.expressions import DOUBLE, Expression, ValueType
from riverbend.model.schema import MAX_SCALE
from riverbend.query import builders as build

_MIN_SCALE, _MAX_SCALE = 6, 60
# The sum of 2**24 such terms, which is the limit on a patient's rows in a step, fits in 64 bits.
_MAX_TERM = 5e11
# A limb of 46 bits cannot overflow over MAX_PATIENT_ROW_COUNT rows. Limbs cover values up to 2e55.
_LIMB_BITS, _MAX_SUMMED_BITS = 46, 184
_UNITS = ValueType("decimal", 0)

# Adds the sum of an integer or a decimal to an operator, and returns its column.
AddSum = Callable[[Expression], Expression]


def sum_doubles(
    add_sum: AddSum, value: Expression, magnitude: float, estimate: float, row_count: int
) -> Expression:
    """Return the sum of `value`, which `magnitude` bounds and `estimate` roughly bounds."""
    if (scale := _choose_scale(magnitude)) >= _MIN_SCALE:
        return _sum_fixed_point(add_sum, value, scale)
    totals, bits = [], min(_LIMB_BITS, 63 - (row_count - 1).bit_length())
    capacity = 2 ** (63 - bits - (row_count - 1).bit_length())
    for exponent in reversed(range(bits, _MAX_SUMMED_BITS, bits)):
        if 2.0**exponent * capacity < min(magnitude, estimate):
            unit = build.make_constant(2.0**exponent)
            limb = build.make_operation("round", DOUBLE, build.make_divide(value, unit))
            totals.append(build.make_multiply(_sum_fixed_point(add_sum, limb, 0), unit))
            value = build.make_subtract(value, build.make_multiply(limb, unit))
    fraction = build.make_subtract(value, build.make_cast(value, _UNITS))
    totals.append(_sum_fixed_point(add_sum, value, 0))
    totals.append(_sum_fixed_point(add_sum, fraction, _choose_scale(0.5)))
    return functools.reduce(build.make_add, totals)


def _choose_scale(magnitude: float) -> int:
    """Return the decimal places in which doubles up to `magnitude` can be summed, or else 0."""
    if magnitude * 10**_MAX_SCALE <= _MAX_TERM:
        return _MAX_SCALE
    return math.floor(math.log10(max(_MAX_TERM / magnitude, 1)))


def _sum_fixed_point(add_sum: AddSum, value: Expression, scale: int) -> Expression:
    if scale > MAX_SCALE:
        factor = build.make_constant(10.0**scale)
        total = _sum_fixed_point(add_sum, build.make_multiply(value, factor), 0)
        return build.make_divide(total, factor)
    return build.make_cast(add_sum(build.make_cast(value, ValueType("decimal", scale))), DOUBLE)
