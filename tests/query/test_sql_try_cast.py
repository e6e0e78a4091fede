"""TRY_CAST gives NULL for a value that does not fit the type that it names."""

from decimal import Decimal

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql
from tests.query.test_sql_shapes import assert_equals_duckdb

TEXTS = ["7.25", "99.99", "99.995", "100", "-99.99", "-100", "127", "128", "-128", "-129", "32767"]
TEXTS += ["32768", "-32768", "2147483647", "2147483648", "-2147483648", "-2147483649", "high"]


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    row = generate_rows(0)[0]
    rows = [
        row | {"patient_id": i, "procedure_code": text, "total_cost": Decimal(2**i) - 1}
        for i, text in enumerate(TEXTS)
    ]
    return write_rows(rows, tmp_path_factory.mktemp("try_cast"))


@pytest.mark.parametrize("type_name", ["TINYINT", "SMALLINT", "INT", "DECIMAL(4, 2)", "DECIMAL(3)"])
@pytest.mark.parametrize("value", ["procedure_code", "total_cost", "-total_cost / 3"])
def test_a_value_outside_the_type_is_null(value, type_name, snapshot):
    sql = f"SELECT count(TRY_CAST({value} AS {type_name})) FROM visits"
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT avg(TRY_CAST(procedure_code AS DECIMAL(4, 2))) FROM visits",
        "SELECT TRY_CAST(total_cost AS TINYINT) // 100, count(*) FROM visits GROUP BY 1",
        "SELECT count(*) FROM visits WHERE TRY_CAST(300 AS TINYINT) IS NULL",
        "SELECT coalesce(TRY_CAST(count(*) * 10 AS TINYINT), -1) FROM visits",
    ],
)
def test_the_range_of_the_type_bounds_keys_and_values(sql, snapshot):
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize("type_name", ["INT", "DECIMAL"])
def test_the_range_of_a_wide_type_does_not_replace_declared_bounds(type_name):
    with pytest.raises(InvalidRequestError, match="bounds"):
        compile_sql(f"SELECT avg(TRY_CAST(procedure_code AS {type_name})) FROM visits")
