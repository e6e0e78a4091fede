"""Checks and dry runs of a request."""

from decimal import Decimal
from pathlib import Path

import duckdb
import msgspec
import pyarrow
import pytest

from riverbend.client.estimates import check_draft, dry_run_draft
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import InvalidRequestError
from tests.privacy.test_request_file import DIABETES_TABLE

SCHEMA = load_default_schema()
EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def build_draft(sql, **changes):
    defaults = {"max_rows_per_patient": 3, "parameters": {}, "bounds": {}, "keys": {}}
    return load_request_draft(DIABETES_TABLE | defaults | {"sql": sql} | changes)


def test_check_reports_cost_shape_and_error():
    check = check_draft(load_request_draft(DIABETES_TABLE), SCHEMA)
    assert (check.epsilon_per_run, check.total_epsilon) == (Decimal("0.1"), Decimal("0.5"))
    assert (check.cell_count, check.columns) == (18, ["age_band", "sex", "stays", "mean_days"])
    assert "total_cost" not in check.columns_read
    assert "diagnosis_code" in check.columns_read
    # 9.689 scales for 12 owners. The scale is 1 row per patient over one component's epsilon,
    # which is half of the 0.09 that the cut-off count leaves.
    margin = 9.689 / 0.045
    assert check.value_count == 2 * 18 + 1
    assert {error.name: error.margin for error in check.errors} == pytest.approx(
        {"stays": margin, "mean_days": margin * 45 / 2 / 10_000}, rel=0.002
    )
    assert msgspec.json.decode(msgspec.json.encode(check), type=type(check)) == check


def test_check_lists_derived_outputs_without_a_margin():
    draft = load_request_draft(EXAMPLES_DIRECTORY / "temporal" / "kaplan_meier.toml")
    margins = {error.name: error.margin for error in check_draft(draft, SCHEMA).errors}
    assert margins["survival"] is None
    assert margins["deaths"] > 0


def test_check_refuses_a_quadratic_join_of_cells():
    draft = build_draft(
        "WITH c AS (SELECT admit_date AS day, count(*) AS n FROM visits GROUP BY 1) "
        "SELECT a.day, sum(b.n) AS total FROM c a JOIN c b ON b.day <= a.day GROUP BY 1"
    )
    with pytest.raises(InvalidRequestError, match="250000"):
        check_draft(draft, SCHEMA)


def test_dry_run_counts_what_each_limit_cuts_off():
    draft = build_draft(
        "SELECT sex, count(*) AS n, avg(systolic_bp) AS bp FROM visits GROUP BY sex",
        epsilon=1_000_000,
        keys={"sex": ["F"]},
        bounds={"systolic_bp": [100, 150]},
    )
    dry_run = dry_run_draft(draft, SCHEMA, row_count=5_000)
    visits = duckdb.from_arrow(pyarrow.Table.from_batches(generate_batches(SCHEMA, 5_000, 0)))
    row_count, kept_count, value_count, kept_value_count, clamped_count = (
        visits.filter("sex = 'F'")
        .aggregate(
            "count(*) AS n, count(systolic_bp) AS v, "
            "count(*) FILTER (systolic_bp NOT BETWEEN 100 AND 150) AS c",
            "patient_id",
        )
        .aggregate("sum(n), sum(least(n, 3)), sum(v), sum(least(v, 3)), sum(c)")
        .fetchall()[0]
    )
    assert [(item.affected_count, item.total_count) for item in dry_run.cutoffs] == [
        (5_000 - row_count, 5_000),
        (row_count - kept_count, row_count),
        (value_count - kept_value_count, value_count),
        (clamped_count, value_count),
    ]
    assert dry_run.rows[0]["n"] == 12 * kept_count


def test_dry_run_adds_fresh_noise_and_completes_parameters():
    draft = load_request_draft(DIABETES_TABLE)
    first, second = (dry_run_draft(draft, SCHEMA, {"pattern": "E10%"}, 1_000) for _ in range(2))
    assert first.parameters == {"pattern": "E10%", "since": "2015-01-01"}
    assert first.rows != second.rows


@pytest.mark.parametrize("row_count", [0, 10**12])
def test_dry_run_refuses_an_invalid_row_count(row_count):
    with pytest.raises(InvalidRequestError, match="row_count"):
        dry_run_draft(load_request_draft(DIABETES_TABLE), SCHEMA, row_count=row_count)
