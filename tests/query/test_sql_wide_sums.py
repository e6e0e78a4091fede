"""One patient's aggregates keep their value past 64 bits, and their digits in a window."""

from decimal import Decimal

import pytest

from riverbend.model.schema import load_schema
from riverbend.query.analysis.patient_time import compute_min_deadline_seconds
from riverbend.query.compiler import compile_statistic
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, make_statistic
from tests.query.test_sql_known_differences import assert_same_patients, write_patient
from tests.query.test_sql_shapes import assert_equals_duckdb

# Each of the patient's terms is 2e13, which is 2e15 hundredths.
TERM = "total_cost * 2000000"
TINY_VARIANCE = "var_pop({}hba1c / 7e3 + age * {}) OVER (PARTITION BY patient_id {})"


@pytest.fixture(scope="module")
def large_snapshot(tmp_path_factory):
    return write_patient(5000, tmp_path_factory.mktemp("wide"))


@pytest.mark.parametrize(
    "condition",
    [
        f"sum({TERM}) > 0",
        f"sum(-{TERM}) < -5",
        f"sum({TERM}) IS NOT NULL AND sum({TERM}) FILTER (age < 0) IS NULL",
        f"sum({TERM}) / count(*) BETWEEN 1.9999e13 AND 2.0001e13",
        f"sum({TERM})::DOUBLE = 1e17",
        f"avg({TERM}) = 2e13",
        "avg(total_cost::BIGINT * 200000000) = 2e15",
        "sum(total_cost * 2e8 - hba1c) > 9.9e18",
        "var_pop(age * 43000000 // 46 + (hba1c > 6.4)::INT) BETWEEN 0.2 AND 0.3",
        "covar_pop(total_cost, hba1c * 2000) = 0",
        "covar_pop(total_cost - hba1c, hba1c / 7e3) BETWEEN -3.572e-7 AND -3.571e-7",
    ],
)
def test_aggregate_over_many_rows_passes_64_bits(condition, large_snapshot):
    assert_same_patients(condition, large_snapshot)


def test_small_variance_of_large_decimals(tmp_path):
    assert_same_patients(
        "var_pop(total_cost - hba1c) BETWEEN 0.0024 AND 0.0026", write_patient(2, tmp_path)
    )


def test_sum_of_doubles_over_many_pairs(tmp_path):
    sql = """SELECT count(*) FROM (SELECT 1 FROM visits a JOIN visits b USING (patient_id)
        GROUP BY patient_id HAVING sum((a.total_cost + b.total_cost) * 3e6 - a.hba1c) > 5e19)"""
    assert_equals_duckdb(sql, compile_sql(sql), write_patient(1000, tmp_path))


@pytest.mark.parametrize("function", ["sum", "avg", "stddev"])
def test_aggregate_of_a_wide_decimal_over_pairs_fits_the_default_deadline(function):
    sql = f"""SELECT count(*) FROM (SELECT {function}(value_as_number) AS x
        FROM drug_exposure d JOIN measurement m USING (person_id)
        WHERE measurement_date >= drug_exposure_start_date
        GROUP BY person_id, drug_exposure_start_date) WHERE x > 1"""
    plan = compile_statistic(make_statistic(sql), load_schema("omop"))
    assert not plan.duckdb_reason and compute_min_deadline_seconds(plan.patient_seconds) < 25


def test_bounds_clamp_a_sum_past_64_bits(large_snapshot):
    sql = f"""SELECT sum(least(greatest(total, 0), 7)) FROM (
        SELECT sum({TERM}) AS total FROM visits GROUP BY patient_id)"""
    assert_equals_duckdb(sql, compile_sql(sql), large_snapshot)


@pytest.mark.parametrize("frame", ["", "ORDER BY visit_id", "ORDER BY visit_id ROWS 1 PRECEDING"])
@pytest.mark.parametrize(("sign", "factor"), [("", 20), ("-", -20)])
def test_tiny_variance_in_a_window(sign, factor, frame, tmp_path):
    sql = f"""SELECT count(*) FROM (SELECT 1 FROM visits
        QUALIFY {TINY_VARIANCE.format(sign, factor, frame)} BETWEEN 5e-11 AND 5.2e-11)"""
    assert_equals_duckdb(sql, compile_sql(sql, 100), write_patient(50, tmp_path))


def test_outlier_costs_other_frames_no_digits(tmp_path):
    row = generate_rows(0)[0]
    costs = [Decimal(10**7), *(Decimal(index % 2) for index in range(9))]
    rows = [row | {"visit_id": index, "total_cost": cost} for index, cost in enumerate(costs)]
    sql = """SELECT count(*) FROM (SELECT 1 FROM visits QUALIFY var_pop(-total_cost / 7e0)
        OVER (PARTITION BY patient_id ORDER BY visit_id ROWS 1 PRECEDING)
        BETWEEN 0.005102 AND 0.005103)"""
    assert_equals_duckdb(sql, compile_sql(sql, 100), write_rows(rows, tmp_path))
