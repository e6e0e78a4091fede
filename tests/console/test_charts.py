"""The layout of charts, and what the console and plot() draw from it."""

import datetime
import itertools
import math
import re
import tomllib
from pathlib import Path

import pytest
from playwright.sync_api import expect

from riverbend.views.charts import build_chart, list_shapes
from riverbend.views.svg import render_chart
from tests.console.studies import approve_study, run_study, submit_study

SURVIVAL_PATH = Path(__file__).parents[2] / "examples/temporal/kaplan_meier.toml"


def list_lines(chart):
    return [
        shape.vertices for shape in list_shapes(chart, chart.panels[""]) if shape.kind == "line"
    ]


def build_test_chart(keys, values, margins=None):
    rows = [key | {"n": value} for key, value in zip(keys, values, strict=True)]
    intervals = [
        {"n": None if value is None else (value - margin, value + margin)}
        for value, margin in zip(values, margins or [1] * len(values), strict=True)
    ]
    return build_chart("n", rows, intervals)


def test_chart_says_which_categories_it_leaves_out():
    chart = build_test_chart([{"code": f"c{i}"} for i in range(5000)], range(5000))
    assert chart.x_labels == [f"c{i}" for i in range(4970, 5000)]
    assert chart.notes == ["The largest 30 of 5,000 values of code."]


def test_line_does_not_bridge_a_missing_value():
    chart = build_test_chart([{"age": i} for i in range(20)], [1] * 5 + [None] + [2] * 14)
    assert [len(line) for line in list_lines(chart)] == [5, 14]


def test_unbounded_interval_is_clipped_and_noted():
    chart = build_test_chart([{"sex": key} for key in "FMU"], [1, 2, 3], [1, 1, math.inf])
    assert chart.y_range == (-3, 6) and "shortened" in chart.notes[0]


def test_rows_without_distinct_keys_are_numbered():
    assert build_test_chart([{"sex": "F"}] * 2, [1, 2]).x_labels == ["1", "2"]
    keys = [{"code": code, "label": code * 2} for code in "AB"]
    assert build_test_chart(keys, [1, 2]).series_labels == [""]


def test_line_is_to_scale_and_does_not_bridge_a_gap_between_keys():
    months = [datetime.date(year, month, 1) for year in (2015, 2025) for month in range(1, 13)]
    first, second = list_lines(build_test_chart([{"month": m} for m in months], [1] * 24))
    assert second[0][0] - first[-1][0] > 9 * (first[-1][0] - first[0][0])


@pytest.mark.parametrize("key_count", [1, 5, 30])
def test_null_group_and_total_have_no_position_on_an_ordered_axis(key_count):
    keys = [{"age": age} for age in (None, *range(key_count), None)]
    chart = build_test_chart(keys, [900, *[1] * key_count, 1000])
    assert len(chart.x_labels) == key_count and chart.y_range[1] < 5
    assert "NULL in age is a missing value or a total" in chart.notes[0]


def read_lines(page):
    """Return the vertices of each line in the page's chart."""
    return [
        [
            tuple(map(float, pair))
            for pair in re.findall(r"([\d.]+) ([\d.]+)", line.get_attribute("d"))
        ]
        for line in page.locator(".chart .line").all()
    ]


def test_console_joins_only_neighboring_keys(cluster, open_console, check_page):
    rika = open_console(cluster.get_profile_path("rika"))
    for name, key, clauses, expected_lengths in (
        ("null", "systolic_bp // 10 * 10", "GROUP BY 1", [31]),
        ("rollup", "age", "GROUP BY ROLLUP (age)", [111]),
        ("gap", "age", "GROUP BY 1 HAVING age < 10 OR age > 100", [10, 10]),
    ):
        sql = f"SELECT {key} AS x, COUNT(*) AS visits FROM visits {clauses}"
        result = run_study(
            cluster, approve_study(cluster, submit_study(cluster, sql=sql, epsilon=9))
        )
        rika.goto(f"runs/{result.run.id}")
        check_page(rika, f"chart-{name}", "visits by x")
        assert list(map(len, read_lines(rika))) == expected_lengths
        assert [len(line.get_xdata()) for line in result.plot().axes[0].lines] == expected_lengths


@pytest.mark.parametrize("formula", [r"\g<0>", r"EXP(SUM(LN(\1)) OVER (ORDER BY quarter))"])
def test_survival_curve_is_first_and_stepped(cluster, open_console, check_page, formula):
    fields = tomllib.loads(SURVIVAL_PATH.read_text()) | {
        "datasets": cluster.datasets,
        "epsilon": 99,
    }
    sql, count = re.subn(r"PRODUCT\((.*)\) OVER \(ORDER BY quarter\)", formula, fields["sql"])
    assert count == 1
    request = approve_study(cluster, submit_study(cluster, **fields | {"sql": sql}))
    result = run_study(cluster, request, parameters={"pattern": "E11%", "min_age": 18})
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"runs/{result.run.id}")
    check_page(rika, "chart-survival", "survival by quarter")
    expect(rika.get_by_label("Charted column").locator("a").first).to_have_text("survival")
    axes = result.plot().axes[0]
    assert axes.get_ylabel() == "survival"
    for vertices in (read_lines(rika)[0], axes.lines[0].get_xydata()):
        assert all(a[0] == b[0] or a[1] == b[1] for a, b in itertools.pairwise(vertices))
        assert vertices[1][0] == vertices[2][0]


@pytest.mark.parametrize("row_count", [3, 20])
def test_estimate_at_its_bound_is_marked(row_count):
    rows = [{"age": age, "days": 4.0 * bool(age)} for age in range(row_count)]
    intervals = [{"days": (0.0, 0.05)}] + [{"days": (1.0, 7.0)}] * (row_count - 1)
    chart = build_chart("days", rows, intervals)
    rings = [shape for shape in list_shapes(chart, chart.panels[""]) if shape.kind == "bound"]
    assert [shape.vertices[0][1] for shape in rings] == [0] and "A ring marks" in chart.notes[0]
    assert not build_chart("days", rows, [{"days": (row["days"],) * 2} for row in rows]).notes


def test_console_and_plot_mark_the_estimates_at_their_bound(cluster, open_console, check_page):
    # Each of the 30 shares is 0, so noise takes it to that bound with a chance of about 1/2.
    sql = (
        "SELECT age % 30 AS key, AVG(CASE WHEN days = 300 THEN 1.0 ELSE 0 END) AS share FROM "
        "(SELECT min(age) AS age, min(length_of_stay) AS days FROM visits GROUP BY patient_id) "
        "GROUP BY 1"
    )
    request = submit_study(cluster, sql=sql, epsilon=5, max_rows_per_patient=1)
    result = run_study(cluster, approve_study(cluster, request))
    bound_count = sum(row["share"] == 0 for row in result.rows)
    assert bound_count > 0
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"runs/{result.run.id}")
    check_page(rika, "chart-bound", "A ring marks")
    expect(rika.locator("path.bound")).to_have_count(bound_count)
    expect(rika.locator("path.bound").first).to_be_visible()
    lines = result.plot().axes[0].lines
    assert sum(line.get_fillstyle() == "none" for line in lines) == bound_count


def test_a_chart_omits_values_whose_range_overflows():
    rows = [
        {"k": key, "x": value} for key, value in zip("abc", (1.7e308, -1.7e308, 5), strict=True)
    ]
    intervals = [{"x": (row["x"], row["x"])} for row in rows]
    assert "<svg" in render_chart(build_chart("x", rows, intervals))
