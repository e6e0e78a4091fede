"""Computes n * sum(x * y) - sum(x) * sum(y) of integers without cancellation.

In doubles, that difference loses all digits if the values lie close together and far from 0. Here
each value is split into limbs, whose sums and sums of products are exact in 64 bits. The minimum of
the aggregated rows is subtracted from those sums, still exactly, and only then are they rounded.
Sums and minima exist for groups, frames and joins alike, and do not depend on the order of rows.
"""

import functools
import itertools
from collections.abc import Callable, Sequence
from typing import Literal, NamedTuple

from riverbend.model.expressions import DOUBLE, Expression
from riverbend.query import builders as build

# Each row adds to a coefficient at most 4 products of two differences of limbs: 16 squares of the
# base.
_PRODUCT_BITS = 4

AddAggregate = Callable[[Literal["sum", "min"], Expression], Expression]


class FixedPoint(NamedTuple):
    """A value as `integer` / `divisor`. The integer's magnitude is below 2**bit_count."""

    integer: Expression
    divisor: Expression
    bit_count: int


def lower_comoment(
    add_aggregate: AddAggregate, x: FixedPoint, y: FixedPoint, count: Expression, max_count: int
) -> Expression:
    """Return count**2 times the covariance of the integers, over at most `max_count` rows."""
    limb_bits = (63 - _PRODUCT_BITS - max_count.bit_length()) // 2
    base = build.make_constant(2**limb_bits)

    def list_limbs(value: FixedPoint) -> list[tuple[Expression, Expression, Expression]]:
        """Return each limb, that limb of the minimum, and the sum of their differences."""
        limb_count = max(-(-value.bit_count // limb_bits), 1)
        limbs = _split_integer(value.integer, base, limb_count)
        pivots = _split_integer(add_aggregate("min", value.integer), base, limb_count)
        return [
            (limb, pivot, _subtract_product(add_aggregate("sum", limb), count, pivot))
            for limb, pivot in zip(limbs, pivots, strict=True)
        ]

    x_limbs, y_limbs = list_limbs(x), list_limbs(y)
    coefficients = []
    for power in range(len(x_limbs) + len(y_limbs) - 1):
        indexes = itertools.product(range(len(x_limbs)), range(len(y_limbs)))
        pairs = [(x_limbs[i], y_limbs[j]) for i, j in indexes if i + j == power]
        products = (build.make_multiply(first[0], second[0]) for first, second in pairs)
        total = add_aggregate("sum", functools.reduce(build.make_add, products))
        # sum((a - p) * (b - q)) = sum(a * b) - q * sum(a) - p * sum(b - q)
        for (x_limb, x_pivot, _), (_, y_pivot, y_total) in pairs:
            total = _subtract_product(total, y_pivot, add_aggregate("sum", x_limb))
            total = _subtract_product(total, x_pivot, y_total)
        coefficients.append(total)
    x_sum, y_sum = (_join_limbs([item[2] for item in limbs], base) for limbs in (x_limbs, y_limbs))
    product_sum = _join_limbs(coefficients, base)
    return _subtract_product(build.make_multiply(count, product_sum), x_sum, y_sum)


def _subtract_product(value: Expression, first: Expression, second: Expression) -> Expression:
    return build.make_subtract(value, build.make_multiply(first, second))


def _split_integer(value: Expression, base: Expression, limb_count: int) -> list[Expression]:
    """Return the digits of `value`, each with its sign, from the least significant one."""
    limbs = []
    for _ in range(limb_count - 1):
        limbs.append(build.make_modulo(value, base))
        value = build.make_integer_divide(value, base)
    return [*limbs, value]


def _join_limbs(coefficients: Sequence[Expression], base: Expression) -> Expression:
    """Return the polynomial in `base` as a double. Carrying first keeps a small result exact."""
    digits, highest = [], coefficients[0]
    for coefficient in coefficients[1:]:
        digit, carry = _split_integer(highest, base, 2)
        digits.append(digit)
        highest = build.make_add(coefficient, carry)
    result = build.make_cast(highest, DOUBLE)
    for digit in reversed(digits):
        result = build.make_add(build.make_multiply(result, base), digit)
    return result
