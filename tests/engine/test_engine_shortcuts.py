"""Plans for which the engine narrows a result or skips work equal DuckDB."""

import pytest

from tests.engine.cases import write_synthetic_rows
from tests.engine.test_engine_operators import ORDER, assert_same_columns


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("shortcuts"), 30_000, 20_000)


@pytest.mark.parametrize(
    "frame",
    [
        "CURRENT ROW AND CURRENT ROW",
        "1 PRECEDING AND 3 PRECEDING",
        "2 PRECEDING AND 1 PRECEDING",
        "1 PRECEDING AND 1 FOLLOWING",
        "254 PRECEDING AND CURRENT ROW",
        "1 FOLLOWING AND 256 FOLLOWING",
    ],
)
def test_sums_over_a_short_frame_fit_their_width(frame, snapshot):
    aggregates = "count(*)", "count(hba1c)", "sum(age)", "sum(age - 50)", "avg(systolic_bp)"
    columns = [f"{item} OVER ({ORDER} ROWS BETWEEN {frame})" for item in aggregates]
    assert_same_columns(snapshot, [*columns, "age"], "FROM visits")


def test_a_quotient_of_integers_is_null_for_a_null_or_a_zero_divisor(snapshot):
    columns = [
        "systolic_bp / length_of_stay",
        "total_cost / (age - 50)",
        "total_cost / nullif(length_of_stay, 1) / systolic_bp",
        "total_cost / hba1c",
        "total_cost / (visit_type = 'emergency')::INT",
        "total_cost / nullif(age, 110)",
        "total_cost / 0.5",
    ]
    assert_same_columns(snapshot, columns, "FROM visits")
