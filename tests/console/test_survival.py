"""A survival curve of a small cohort is readable in its rows, its CSV, its table and its chart."""

import csv
import tomllib

import pytest

from riverbend.views.charts import build_chart
from riverbend.views.results import tabulate_estimates
from tests.console.actions import download_file
from tests.console.studies import approve_study, run_study, submit_study
from tests.console.test_charts import SURVIVAL_PATH


def test_wide_intervals_do_not_round_values_to_whole_numbers():
    table = tabulate_estimates(["x"], [{"x": 0.53}, {"x": 0.45}], [{"x": (-40.0, 40.0)}] * 2)
    assert [row["x"] for row in table.rows] == ["0.53", "0.45"]


@pytest.mark.parametrize("epsilon", ["0.1", "5"])
def test_survival_falls_within_0_and_1(cluster, open_console, check_page, epsilon):
    fields = tomllib.loads(SURVIVAL_PATH.read_text())
    fields |= {"datasets": cluster.datasets, "epsilon": epsilon}
    request = approve_study(cluster, submit_study(cluster, **fields))
    result = run_study(cluster, request, parameters={"pattern": "I50%", "min_age": 75})
    bottom, top = build_chart("survival", result.rows, result.intervals, is_stepped=True).y_range
    assert 0 <= bottom < top <= 1
    page = open_console(cluster.get_profile_path("rika"))
    page.goto(f"runs/{result.run.id}")
    check_page(page, f"survival-{epsilon}", "survival")
    rows = list(csv.DictReader(download_file(page, "CSV").read_text().splitlines()))
    values = [float(row["survival"]) for row in rows if row["survival"]]
    assert len(rows) == 21 and values and values == sorted(values, reverse=True)
    for row in rows:
        low, high = float(row["survival_low"]), float(row["survival_high"])
        assert 0 <= low <= float(row["survival"] or low) <= high <= 1
