"""A quantile of dates across patients is a date, whose interval covers DuckDB's."""

import datetime

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.query.harness import (
    compile_sql,
    load_plain_database,
    normalize_value,
    run_noiseless,
    run_plain,
)


@pytest.mark.parametrize(("condition", "max_days"), [("year(admit_date) = 2021", 0), ("TRUE", 40)])
@pytest.mark.parametrize(
    "call",
    [
        "median(admit_date)",
        "quantile_cont(admit_date, 0.99)",
        "quantile_disc(admit_date + 3, 0.1) FILTER (age > 30)",
    ],
)
def test_a_quantile_is_exact_or_within_its_bin(call, condition, max_days, snapshot):
    sql = f"SELECT {call} AS day FROM visits WHERE {condition}"
    table = run_noiseless(compile_sql(sql, 1000), snapshot, {})
    with load_plain_database(snapshot) as database:
        _, [(expected,)] = run_plain(database, sql, {})
    low, high = table.intervals[0]["day"]
    assert low <= normalize_value(expected) <= high and low <= table.rows[0]["day"] <= high
    assert high - low <= datetime.timedelta(max_days)


def test_numeric_bounds_of_a_date_are_refused():
    with pytest.raises(InvalidRequestError, match="WHERE x BETWEEN"):
        compile_sql("SELECT median(admit_date) FROM visits", bounds={"admit_date": [2020, 2024]})


def test_the_advice_for_the_median_date_of_one_patient_is_accepted():
    sql = "SELECT median(day) FROM (SELECT {} AS day FROM visits GROUP BY patient_id)"
    with pytest.raises(InvalidRequestError, match="quantile_disc"):
        compile_sql(sql.format("median(admit_date)"))
    assert compile_sql(sql.format("quantile_disc(admit_date, 0.5)")).columns_read == ("admit_date",)
