"""Results do not depend on the kernels, or on the width of a long double."""

import itertools
import math

import numpy as np
import pytest
from numpy_quaddtype import QuadPrecDType

from riverbend.aggregator import evaluator, windows
from riverbend.engine.double_functions import apply_portable_function
from riverbend.engine.vectors import DOUBLE_FUNCTIONS, apply_double_function
from tests.aggregator.test_large_keys import test_result_equals_duckdb  # noqa: F401

BINARY_FUNCTIONS = ("add", "subtract", "multiply", "divide", "power", "round_product")
MAGNITUDES = [0, 5e-324, math.nextafter(0.5, 0), 0.5, 1, 2.5, 10, 2**52 + 1, 1e23, 1e308, math.inf]
EDGE_VALUES = [math.nan, *MAGNITUDES, *(-float(value) for value in MAGNITUDES)]


@pytest.fixture(autouse=True)
def use_quadruple_precision(monkeypatch):
    for module in (evaluator, windows):
        monkeypatch.setattr(module, "EXACT_DTYPE", QuadPrecDType())


@pytest.mark.parametrize("name", DOUBLE_FUNCTIONS)
def test_a_portable_function_equals_the_kernel(name):
    generator = np.random.default_rng(0)
    pairs = np.vstack(
        [
            np.array(list(itertools.product(EDGE_VALUES, repeat=2)), float),
            generator.normal(size=(20_000, 2)) * 10.0 ** generator.integers(-3, 6, (20_000, 2)),
            # Many of these products are halves only after rounding.
            [(index / 1000, 100) for index in range(-5000, 5000, 5)],
        ]
    )
    arguments = [pairs[:, :1], pairs[:, 1:]][: 1 + (name in BINARY_FUNCTIONS)]
    actual = apply_portable_function(name, *arguments)
    expected = apply_double_function(name, *arguments)
    assert actual.shape == expected.shape
    assert list(map(float.hex, actual.flat)) == list(map(float.hex, expected.flat))
