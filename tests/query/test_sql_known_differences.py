"""Accepted SQL whose result is known to differ from DuckDB's."""

from decimal import Decimal

import pytest
from msgspec.structs import replace

from riverbend.client.reviews import _review_encoded
from riverbend.protocol.encoding import encode
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, make_statistic
from tests.query.test_sql_shapes import assert_equals_duckdb

MISBOUND_SQL = "SELECT quantile_disc(age, 0.5) // 10 FROM visits"


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    """One patient with 5,000 rows."""
    row = generate_rows(0)[0] | {"age": 46, "total_cost": Decimal(10**7), "procedure_code": "1.005"}
    rows = [row | {"visit_id": i, "hba1c": Decimal(64 + i % 2) / 10} for i in range(5000)]
    return write_rows(rows, tmp_path_factory.mktemp("differences"))


def assert_same_patients(condition, snapshot):
    sql = f"SELECT count(*) FROM (SELECT 1 FROM visits GROUP BY patient_id HAVING {condition})"
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unchecked overflow gives NULL")
@pytest.mark.parametrize(
    "condition",
    [
        "sum(total_cost * 2000000) > 0",
        "max((total_cost::INT || '0000000000')::BIGINT * 9.5) > 0",
        "max((total_cost / (hba1c / 1e6))::BIGINT * 1000000.5) > 0",
        "sum((total_cost || 'e18')::DOUBLE) > 0",
    ],
)
def test_an_overflow_without_a_public_range(condition, snapshot):
    assert_same_patients(condition, snapshot)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the value is computed as a double")
@pytest.mark.parametrize(
    "condition",
    [
        "median(hba1c) > 6.4",
        "max((total_cost + 0.01)::FLOAT) > 10000000",
        "max(('90071992547409' || procedure_code)::DECIMAL(18, 3)) % 1 = 0.005",
        "var_pop(hba1c / 7e3 + age * 20) BETWEEN 5e-11 AND 5.2e-11",
    ],
)
def test_the_precision_of_a_type(condition, snapshot):
    assert_same_patients(condition, snapshot)


@pytest.mark.parametrize(
    "condition",
    [
        "max(procedure_code::DECIMAL(5, 2)) > 1",
        "max(('-' || procedure_code)::DECIMAL(5, 2)) < -1",
        "var_pop(hba1c / 7e3 + 1000) BETWEEN 5e-11 AND 5.2e-11",
    ],
)
def test_a_former_difference_in_precision(condition, snapshot):
    assert_same_patients(condition, snapshot)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it shares the exact form of avg")
def test_a_quotient_beside_an_equal_mean_keeps_its_rounding_error(tmp_path):
    rows = [generate_rows(0)[0] | {"hba1c": Decimal("6.4")}] * 3
    condition = "avg(hba1c) > 6 AND sum(hba1c) / count(hba1c) < 6.4"
    assert_same_patients(condition, write_rows(rows, tmp_path))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its approved release has the error")
def test_a_request_of_version_2_gets_the_corrections(snapshot):
    statistic = replace(make_statistic(MISBOUND_SQL), version=2)
    assert_equals_duckdb(
        MISBOUND_SQL, compile_statistic(statistic, load_default_schema()), snapshot
    )


@pytest.mark.parametrize(
    ("sql", "expected_count"),
    [
        (MISBOUND_SQL, 1),
        ("SELECT count(*) FROM visits WHERE admit_date < DATE 'infinity'", 1),
        ("SELECT sex, avg(age) + 1 FROM visits GROUP BY sex", 0),
    ],
)
def test_a_review_warns_if_version_3_corrects_the_sql(sql, expected_count):
    statistic = replace(make_statistic(sql), version=2)
    review = _review_encoded(encode(statistic), encode(load_default_schema()))
    assert sum("Riverbend 0.2" in warning for warning in review.warnings) == expected_count
