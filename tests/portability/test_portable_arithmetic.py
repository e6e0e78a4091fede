"""Functions of doubles equal DuckDB's, and no result depends on the width of a long double."""

import itertools
import math

import numpy as np
import pytest
from numpy_quaddtype import QuadPrecDType

from riverbend.aggregator import evaluator, windows
from riverbend.aggregator.double_functions import DOUBLE_FUNCTIONS, apply_double_function
from riverbend.model.expressions import DOUBLE, Call, Column, Operation
from riverbend.query.render.evaluation import evaluate_expression
from tests.aggregator.test_large_keys import test_result_equals_duckdb  # noqa: F401

BINARY_FUNCTIONS = ("add", "subtract", "multiply", "divide", "power", "round_product")
MAGNITUDES = [0, 5e-324, math.nextafter(0.5, 0), 0.5, 1, 2.5, 10, 2**52 + 1, 1e23, 1e308]
EDGE_VALUES = [math.nan, *MAGNITUDES, *(-float(value) for value in MAGNITUDES)]


@pytest.fixture(autouse=True)
def use_quadruple_precision(monkeypatch):
    for module in (evaluator, windows):
        monkeypatch.setattr(module, "EXACT_DTYPE", QuadPrecDType())


@pytest.mark.parametrize("name", DOUBLE_FUNCTIONS)
def test_a_function_equals_duckdb(name):
    generator = np.random.default_rng(0)
    pairs = np.vstack(
        [
            np.array(list(itertools.product(EDGE_VALUES, repeat=2)), float),
            generator.normal(size=(20_000, 2)) * 10.0 ** generator.integers(-3, 6, (20_000, 2)),
            # Many of these products are halves only after rounding.
            [(index / 1000, 100) for index in range(-5000, 5000, 5)],
        ]
    )
    arguments = pairs.T[: 1 + (name in BINARY_FUNCTIONS)]
    columns = {
        str(index): [None if math.isnan(item) else item for item in values.tolist()]
        for index, values in enumerate(arguments)
    }
    node_type = Call if name in ("log2", "log10") else Operation
    node = node_type(name, tuple(Column(item, DOUBLE) for item in columns), DOUBLE)
    expected = np.array(evaluate_expression(node, columns, {}), float)
    np.testing.assert_array_equal(apply_double_function(name, *arguments), expected)
