"""The plan's functions of doubles on NumPy arrays, also in an installation without kernels."""

import math
from collections.abc import Callable
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.system.installation import has_kernels

_Doubles = NDArray[Any]


def _wrap_math_function(function: Callable[..., float]) -> Callable[..., _Doubles]:
    """The math module calls the C library, like the kernel. NumPy can differ in the last bit."""

    def call_function(*values: float) -> float:
        try:
            return math.nan if any(map(math.isnan, values)) else function(*values)
        except (ValueError, OverflowError):
            return math.nan

    return np.vectorize(call_function, [np.float64])


def _round_half_away(values: _Doubles) -> _Doubles:
    return np.asarray(np.trunc(values + np.copysign(math.nextafter(0.5, 0), values)))


def _round_product(values: _Doubles, factors: _Doubles) -> _Doubles:
    """A product that only its rounding error has moved up to a half is rounded toward zero."""
    products = values * factors
    results, wholes = _round_half_away(products), np.trunc(products)
    is_half = (abs(products) == abs(wholes) + 0.5) & (factors > 1) & (factors <= 1e22)
    for index in np.flatnonzero(is_half & (results != wholes)):
        exact_product = Fraction(values.flat[index]) * Fraction(factors.flat[index])
        if abs(exact_product) < abs(Fraction(products.flat[index])):
            results.flat[index] = wholes.flat[index]
    return results


PORTABLE_FUNCTIONS: dict[str, Callable[..., _Doubles]] = {
    "add": np.add,
    "subtract": np.subtract,
    "multiply": np.multiply,
    "divide": np.divide,
    "abs": np.abs,
    "floor": np.floor,
    "ceil": np.ceil,
    "round": _round_half_away,
    "sqrt": np.sqrt,
    "round_product": _round_product,
    "ln": _wrap_math_function(math.log),
    "log2": _wrap_math_function(math.log2),
    "log10": _wrap_math_function(math.log10),
    "exp": _wrap_math_function(math.exp),
    "power": _wrap_math_function(math.pow),
}
# These cannot overflow, and return an infinite argument as it is.
_UNCHECKED_FUNCTIONS = ("abs", "floor", "ceil", "round", "sqrt")


def apply_portable_function(name: str, *arguments: _Doubles) -> _Doubles:
    """Return what vectors.apply_double_function returns, bit for bit, without the kernels."""
    with np.errstate(all="ignore"):
        results = PORTABLE_FUNCTIONS[name](*np.broadcast_arrays(*arguments))
    return results if name in _UNCHECKED_FUNCTIONS else np.where(np.isinf(results), np.nan, results)


def apply_double_function(name: str, *arguments: _Doubles) -> _Doubles:
    """Apply a function with the kernel, whose time the cost model bounds, if it is installed."""
    if not has_kernels():
        return apply_portable_function(name, *arguments)
    from riverbend.engine import vectors

    return vectors.apply_double_function(name, *arguments)
