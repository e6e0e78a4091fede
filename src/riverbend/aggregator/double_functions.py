"""The plan's functions of doubles on NumPy arrays."""

import math
from collections.abc import Callable
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

_Doubles = NDArray[Any]


def _wrap_math_function(function: Callable[..., float]) -> Callable[..., _Doubles]:
    """The math module calls the C library, like DuckDB. NumPy can differ in the last bit."""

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


DOUBLE_FUNCTIONS: dict[str, Callable[..., _Doubles]] = {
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


def apply_double_function(name: str, *arguments: _Doubles) -> _Doubles:
    """Apply one of DOUBLE_FUNCTIONS to arrays of any shape. An overflow gives NaN."""
    with np.errstate(all="ignore"):
        results = DOUBLE_FUNCTIONS[name](*np.broadcast_arrays(*arguments))
    return results if name in _UNCHECKED_FUNCTIONS else np.where(np.isinf(results), np.nan, results)
