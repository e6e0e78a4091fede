"""Arithmetic whose public range exceeds 64 bits is refused."""

from datetime import date
from decimal import Decimal

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.query.harness import compile_sql
from tests.query.test_sql_cutoffs import run_statistic, write_patients


def compile_select(select):
    return compile_sql(f"SELECT count(*) FROM (SELECT {select}) WHERE x > 5", 1)


@pytest.mark.parametrize(
    "select",
    [
        "total_cost * total_cost * age AS x FROM visits",
        "age + 9223372036854775800 AS x FROM visits",
        "age * 10000000000000000 + 0.001 AS x FROM visits",
        "power(total_cost, 3)::BIGINT AS x FROM visits",
        "power(2, age)::BIGINT AS x FROM visits",
        "exp(age)::BIGINT AS x FROM visits",
        "y * y AS x FROM (SELECT total_cost * age AS y FROM visits)",
        "sum(total_cost * total_cost) AS x FROM visits GROUP BY patient_id",
        "sum(total_cost * total_cost) OVER (PARTITION BY patient_id) AS x FROM visits",
        "sum(total_cost) * sum(total_cost) AS x FROM visits GROUP BY patient_id",
    ],
)
def test_possible_overflow_is_refused(select):
    with pytest.raises(InvalidRequestError, match=r"overflows the 64-bit limit.*DOUBLE"):
        compile_select(select)


@pytest.mark.parametrize(
    "select",
    [
        "total_cost::DOUBLE * total_cost * age AS x FROM visits",
        "total_cost * total_cost * age AS x FROM visits WHERE total_cost < 1000",
        "least(total_cost, 1000) * total_cost * age AS x FROM visits",
        "count(*) * sum(age * systolic_bp) AS x FROM visits GROUP BY patient_id",
        "round(stddev(total_cost))::INTEGER AS x FROM visits GROUP BY patient_id",
        "exp(avg(ln(total_cost)))::INTEGER AS x FROM visits GROUP BY patient_id",
        "power(2, age // 10)::BIGINT AS x FROM visits",
        "avg(total_cost / 7)::INTEGER AS x FROM visits GROUP BY patient_id",
    ],
)
def test_arithmetic_within_the_limit_is_accepted(select):
    assert compile_select(select).release.columns[0].is_noised


def test_squares_of_a_variance_do_not_overflow(tmp_path):
    rows = [{"total_cost": Decimal(cost)} for cost in [8_000_000, 10_000_000] * 10]
    sql = """SELECT count_if(abs(x - 1e6) < 1) AS n
        FROM (SELECT stddev_pop(total_cost) AS x FROM visits GROUP BY patient_id)"""
    assert run_statistic(write_patients([rows], tmp_path), sql, 1)[0].rows == [{"n": 1}]


@pytest.mark.parametrize(
    ("aggregate", "expected"),
    [
        # Platelet counts per litre have this magnitude.
        ("stddev_pop(total_cost * 50000)", 5e9 * (399 / 12) ** 0.5),
        ("avg(power(total_cost - 100000 * day(admit_date), 3))", 5e6**3),
        ("sum(-power(total_cost - 100000 * day(admit_date), 7))", -20 * 5e6**7),
        ("sum(if(day(admit_date) < 21, 0.25, power(total_cost, 5)))", 5),
    ],
)
def test_sum_of_large_doubles_does_not_overflow(aggregate, expected, tmp_path):
    rows = [
        {"total_cost": Decimal(5_000_000 + 100_000 * day), "admit_date": date(2024, 1, day)}
        for day in range(1, 21)
    ]
    sql = f"""SELECT count_if(abs(x / {expected:e} - 1) < 1e-6) AS n
        FROM (SELECT {aggregate} AS x FROM visits GROUP BY patient_id)"""
    assert run_statistic(write_patients([rows], tmp_path), sql, 1)[0].rows == [{"n": 1}]
