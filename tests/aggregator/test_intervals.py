"""Margins against exact distributions, and intervals against repeated simulated noise."""

import math
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from scipy import stats

from riverbend.aggregator import margins
from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.description import REFERENCE_ROW_COUNT, describe_release, estimate_errors
from riverbend.aggregator.margins import compute_margin
from riverbend.model.epsilon import MAX_EPSILON_UNITS, parse_epsilon
from riverbend.model.expressions import DOUBLE, INTEGER, ValueType
from riverbend.model.relations import SortKey
from riverbend.model.release import Component, Measure
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.privacy.releases import COUNT, COUNT_MEASURE, build_release
from tests.query.harness import compile_sql

# Values from 4.0 to 14.0, with one decimal place.
COMPONENTS = [
    COUNT,
    *(
        Component(kind, "x", 1, lower=40, upper=140, scale=1)
        for kind in ("sum", "centered_sum", "centered_square", "histogram")
    ),
]
MEASURES = [
    COUNT_MEASURE,
    Measure("sum", "sum", (1,), ValueType("decimal", 2)),
    Measure("mean", "mean", (0, 2), DOUBLE),
    Measure("var_pop", "var_pop", (0, 2, 3), DOUBLE),
    Measure("var_samp", "var_samp", (0, 2, 3), DOUBLE),
    Measure("median", "quantile_cont", (4,), DOUBLE, 0.5),
    Measure("p90", "quantile_disc", (4,), DOUBLE, 0.9),
]
RELEASE = build_release(COMPONENTS, MEASURES)


def compute_components(tenths):
    centered = 2 * tenths - 180
    sums = [len(tenths), tenths.sum(), centered.sum(), (centered**2 - 5_000).sum()]
    return [int(value) for value in (*sums, *np.bincount(tenths - 40, minlength=101))]


def compute_expected_row(tenths):
    values = tenths / 10
    return {
        "cell": 0,
        "n": len(values),
        "sum": values.sum(),
        "mean": values.mean(),
        "var_pop": values.var(),
        "var_samp": values.var(ddof=1),
        "median": np.median(values),
        "p90": np.quantile(values, 0.9, method="inverted_cdf"),
    }


@pytest.mark.parametrize("owner_count", [1, 2, 3, 12, 40, 200])
def test_margin_has_the_coverage_of_the_exact_distribution(owner_count):
    for scale in np.geomspace(0.05, 100, 60):
        # A sum of discrete Laplace samples is a difference of two negative binomials.
        distribution = stats.nbinom(owner_count, -math.expm1(-1 / scale))
        support = np.arange(distribution.isf(1e-12) + 2)
        margin = compute_margin(scale, owner_count)
        coverage, narrower_coverage = (
            1 - 2 * (distribution.pmf(support) * distribution.sf(support + width)).sum()
            for width in (margin, margin - 1)
        )
        assert coverage > (0.9495 if scale > 5 else 0.935)
        assert narrower_coverage < (0.9505 if scale > 5 else 0.965)


@pytest.mark.parametrize("count", [margins.MAX_EXACT_COUNT + 1, 200, 6000])
def test_series_for_large_counts_agrees_with_the_exact_quantile(count):
    expected = margins._solve_quantile(count) * 10**9
    assert compute_margin(10**9, count) == pytest.approx(expected, rel=1e-6)


def test_count_is_the_unclamped_sum_of_the_partials():
    table = combine_partials(build_release(), [[-7]] * 11 + [[2]], parse_epsilon("0.1"), {})
    assert table.rows == [{"cell": 0, "n": -75}]
    assert table.intervals == [{"n": (-75 - 97, -75 + 97)}]


@pytest.mark.parametrize("is_sorted", [False, True], ids=["plain", "output_plan"])
@pytest.mark.parametrize(
    ("value_type", "scale", "expected", "margin"),
    [
        (DOUBLE, 6, 0.123456, 0.0003),
        (DOUBLE, -1, 1_234_560.0, 3_000),
        (INTEGER, 1, 12_346, 30),
        (INTEGER, -2, 12_345_600, 30_000),
        (ValueType("decimal", 2), 1, 12_345.6, 30),
        (ValueType("decimal", 1), 2, 1_234.6, 3),
    ],
)
def test_sum_is_converted_from_any_fixed_point(value_type, scale, expected, margin, is_sorted):
    component = Component("sum", "x", 1, lower=0, upper=100, scale=scale)
    release = build_release([component], [Measure("x", "sum", (0,), value_type)])
    if is_sorted:
        release = msgspec.structs.replace(release, order_by=(SortKey(release.columns[0].source),))
    table = combine_partials(release, [[123_456]], parse_epsilon(1), {})
    assert table.rows[0]["x"] == pytest.approx(expected)
    assert type(table.rows[0]["x"]) is type(expected)
    assert table.intervals[0]["x"] == pytest.approx((expected - margin, expected + margin))


@pytest.mark.parametrize("partials", [[], [[1], [1, 2]], [[]]])
def test_partials_of_the_wrong_shape_are_refused(partials):
    with pytest.raises(InvalidRequestError, match="partials of 1 values"):
        combine_partials(build_release(), partials, 1, {})


@pytest.mark.parametrize("row_count", [2, 3, 10, 30, 1_001])
def test_measures_without_noise_equal_numpy(row_count):
    tenths = np.random.default_rng(row_count).integers(40, 141, row_count)
    partials = [compute_components(part) for part in np.array_split(tenths, 3)]
    table = combine_partials(RELEASE, partials, MAX_EPSILON_UNITS, {})
    assert table.rows == [pytest.approx(compute_expected_row(tenths))]


def test_cell_that_may_be_empty_has_no_estimate_and_the_whole_range():
    table = combine_partials(RELEASE, [compute_components(np.array([70, 80]))], 10**8, {})
    for name in ("mean", "median", "p90"):
        assert table.rows[0][name] is None
        assert table.intervals[0][name] == pytest.approx((4, 14))
    assert table.rows[0]["var_samp"] is None


@pytest.mark.parametrize("owner_count", [1, 12])
def test_intervals_cover_the_exact_values_95_percent_of_the_time(owner_count):
    generator = np.random.default_rng(owner_count)
    tenths = np.clip(generator.gamma(9, 8, 4_000), 40, 140).astype(int)
    expected, epsilon = compute_expected_row(tenths), parse_epsilon(1)
    trials = [
        simulate_partials(RELEASE, compute_components(tenths), epsilon, owner_count, generator)
        for _ in range(2_000)
    ]
    intervals = [combine_partials(RELEASE, trial, epsilon, {}).intervals[0] for trial in trials]
    for measure in MEASURES:
        value = expected[measure.name]
        hits = [
            row[measure.name][0] - 1e-9 <= value <= row[measure.name][1] + 1e-9 for row in intervals
        ]
        # A quantile moves in whole bins, so its interval errs on the wide side.
        assert_coverage(hits, measure.name, may_overcover=measure.fraction > 0)


def test_expected_errors_match_the_intervals_of_a_reference_cell():
    tenths = np.arange(REFERENCE_ROW_COUNT) % 101 + 40
    partials = [compute_components(part) for part in np.array_split(tenths, 12)]
    epsilon = parse_epsilon("0.5")
    (intervals,) = combine_partials(RELEASE, partials, epsilon, {}).intervals
    estimates = estimate_errors(RELEASE, epsilon, 12)
    assert [estimate.name for estimate in estimates] == [measure.name for measure in MEASURES]
    for estimate in estimates:
        low, high = intervals[estimate.name]
        assert estimate.margin == pytest.approx((high - low) / 2, rel=0.3), estimate.name


def test_description_names_every_component_and_its_limits():
    sentences = describe_release(RELEASE)
    assert "105 numbers" in sentences[0]
    assert sum("at most 1 row, each limited to the range 4 to 14" in s for s in sentences) == 4


def test_plain_count_imports_no_heavy_library():
    program = (
        "import sys\n"
        "import riverbend.client.estimates\n"
        "from riverbend.aggregator.combine import combine_partials\n"
        "from tests.privacy.releases import build_release\n"
        "combine_partials(build_release(), [[1]], 1, {})\n"
        "print(sorted({'numpy', 'sqlglot', 'duckdb', 'opendp'} & set(sys.modules)))"
    )
    repository = Path(__file__).parents[2]
    output = subprocess.check_output([sys.executable, "-c", program], cwd=repository, text=True)
    assert output == "[]\n"


@pytest.mark.parametrize(
    ("expression", "equivalent"),
    [
        ("log2(count(*))", "ln(count(*)) / ln(2)"),
        ("count(*) * log10(count(*))", "count(*) * ln(count(*)) / ln(10)"),
        ("(count(*) / 2) % 1000", "count(*) / 2"),
    ],
)
def test_numeric_function_carries_the_noise_of_its_argument(expression, equivalent):
    release = compile_sql(f"SELECT {expression} AS a, {equivalent} AS b FROM visits", 1).release
    (intervals,) = combine_partials(release, [[500, 0]], parse_epsilon("0.1"), {}).intervals
    assert intervals["a"] == pytest.approx(intervals["b"])
