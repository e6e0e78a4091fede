"""A result keeps its digits in a table and in a data frame."""

import datetime
import math

import pytest

from riverbend.views.results import tabulate_estimates


@pytest.mark.parametrize(
    ("value", "interval", "expected"),
    [
        (None, (0.04, 0.15), "0.04 to 0.15"),
        (None, (6.6, 7.4), "6.60 to 7.40"),
        (3e-12, (1e-12, 5e-12), "0.0000000000010 to 0.0000000000050"),
        (7, (2, math.inf), "2 to inf"),
        (None, (datetime.date(2020, 1, 1), math.inf), "2020-01-01 to inf"),
    ],
)
def test_table_shows_the_width_of_an_interval(value, interval, expected):
    table = tabulate_estimates(["mean"], [{"mean": value}], [{"mean": interval}])
    assert table.rows[0]["mean 95% noise interval"] == expected


def test_data_frame_keeps_large_keys_beside_null(cluster):
    keys = [10811161000119107, 10811161000119109]
    draft = {
        "title": "Large keys",
        "purpose": "Keys that no float holds",
        "datasets": ["hospital-01/visits"],
        "epsilon": "0.001",
        "max_runs": 1,
        "max_rows_per_patient": 1,
        "sql": f"SELECT CASE sex WHEN 'F' THEN {keys[0]} WHEN 'M' THEN {keys[1]} END AS code, "
        "COUNT(*) AS n FROM visits GROUP BY 1",
    }
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        request = rika.submit_request(draft)
        data_owner.approve_request(request.id)
        codes = rika.wait_for_result(rika.submit_run(request.id).id).to_pandas()["code"]
    assert (codes.dropna().tolist(), codes.isna().sum()) == (keys, 1)
