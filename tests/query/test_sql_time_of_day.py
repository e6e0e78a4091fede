"""Import drops the time of day, so no new statistic may compute with it."""

import pytest

from riverbend.model.statistic import Statistic
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError


def compile_condition(condition):
    sql = (
        f"SELECT count(*) FROM (SELECT admit_date AS a, a + age AS b FROM visits) WHERE {condition}"
    )
    statistic = Statistic(sql=sql, max_rows_per_patient=1)
    return compile_statistic(statistic, load_default_schema())


@pytest.mark.parametrize(
    "condition",
    [
        "date_diff('hour', a, b) > 4",
        "datediff('Minutes', a::TIMESTAMP, b::TIMESTAMP) > 240",
        "date_sub('second', a, b) > 0",
        "(epoch(b) - epoch(a)) / 3600 > 4",
        "extract(epoch FROM b - a) > 14400",
        "date_part('epoch', b - a) / 60 / 60 > 4",
    ],
)
def test_duration_below_a_day_is_refused(condition):
    with pytest.raises(InvalidRequestError, match=r"not its time of day.*integer column"):
        compile_condition(condition)


@pytest.mark.parametrize(
    "condition",
    [
        "b > a + INTERVAL 4 HOUR",
        "hour(a) > 4",
        "a >= TIMESTAMP '2024-01-01 12:00:00'",
        "a >= '2024-01-01 12:00:00'",
        "a BETWEEN '2024-01-01 12:00' AND '2024-02-01'",
        "strftime(a, '%H') = '04'",
    ],
)
def test_time_of_day_is_refused(condition):
    with pytest.raises(InvalidRequestError):
        compile_condition(condition)


@pytest.mark.parametrize("divisor", ["86400.0", "(24 * 3600)", "3600 / 24 / 365.25"])
def test_seconds_that_are_converted_to_days_are_accepted(divisor):
    plan = compile_condition(f"(epoch(b) - epoch(a)) / {divisor} > 4")
    assert plan.columns_read == ("admit_date", "age")
