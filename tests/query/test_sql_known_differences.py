"""SQL at the limits of the number types gives DuckDB's result, or is refused."""

import re
from decimal import Decimal

import pytest

from riverbend.protocol.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, make_statistic
from tests.query.test_sql_shapes import assert_equals_duckdb


def write_patient(row_count, directory):
    row = generate_rows(0)[0] | {"age": 46, "total_cost": Decimal(10**7), "procedure_code": "1.005"}
    rows = [row | {"visit_id": i, "hba1c": Decimal(64 + i % 2) / 10} for i in range(row_count)]
    return write_rows(rows, directory)


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_patient(1000, tmp_path_factory.mktemp("differences"))


def assert_same_patients(condition, snapshot):
    sql = f"SELECT count(*) FROM (SELECT 1 FROM visits GROUP BY patient_id HAVING {condition})"
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize("test", ["+ 1 > 0", "= sum(total_cost * 1900000)"])
def test_exact_arithmetic_on_a_sum_past_64_bits(test, tmp_path):
    assert_same_patients(f"sum(total_cost * 2000000) {test}", write_patient(5000, tmp_path))


def test_an_overflow_of_an_exact_sum_over_many_pairs(tmp_path):
    sql = """SELECT count(*) FROM (SELECT 1 FROM visits a JOIN visits b USING (patient_id)
        GROUP BY patient_id HAVING sum((a.total_cost + b.total_cost) * 1000000) > 0)"""
    assert_equals_duckdb(sql, compile_sql(sql), write_patient(100, tmp_path))


def test_an_overflow_of_a_sum_over_many_rows(tmp_path):
    assert_same_patients("sum(total_cost * 2000000) > 0", write_patient(5000, tmp_path))


@pytest.mark.parametrize("function", ["avg", "sum"])
def test_an_aggregate_of_one_double_equals_it(function, tmp_path):
    sql = f"""SELECT count(*) FROM (SELECT 1 FROM visits
        QUALIFY age / 7 = {function}(age / 7) OVER (PARTITION BY patient_id, visit_id))"""
    assert_equals_duckdb(sql, compile_sql(sql, 1000), write_rows(generate_rows(3), tmp_path))


@pytest.mark.parametrize(
    "condition",
    [
        "sum((total_cost || 'e18')::DOUBLE) > 0",
        "avg(total_cost / (hba1c / 1e18)) > 1e24",
        "sum(power(hba1c / 1e6, -5)) > 1e28",
    ],
)
def test_an_overflow_without_a_public_range(condition, snapshot):
    assert_same_patients(condition, snapshot)


@pytest.mark.parametrize(
    ("condition", "cause"),
    [
        ("max((total_cost::INT || '0000000000')::BIGINT * 9.5) > 0", "no public range"),
        ("max((total_cost / (hba1c / 1e6))::BIGINT * 1000000.5) > 0", "no public range"),
        ("sum((total_cost::INT || '0000000000')::BIGINT) > 0", "no public range"),
        ("max((total_cost || 'e18')::DECIMAL(38, 2)) > 0", "64-bit limit"),
        ("max((total_cost + 0.01)::FLOAT) > 10000000", "32 bits"),
    ],
)
def test_an_unsupported_width_is_refused_and_its_advice_works(condition, cause, snapshot):
    with pytest.raises(InvalidRequestError, match=f"{cause}.*DOUBLE"):
        assert_same_patients(condition, snapshot)
    assert_same_patients(re.sub(r"BIGINT|FLOAT|DECIMAL\(38, 2\)", "DOUBLE", condition), snapshot)


@pytest.mark.parametrize(
    "condition",
    [
        "median(hba1c) > 6.4",
        "median(-hba1c) = -6.4",
        "median(hba1c)::VARCHAR = '6.4'",
        "max(('90071992547409' || procedure_code)::DECIMAL(18, 3)) % 1 = 0.005",
        "max(hba1c - total_cost * 900000000) || '' = '-8999999999999993.50'",
        "var_pop(hba1c / 7e3 + age * 20) BETWEEN 5e-11 AND 5.2e-11",
        "corr(hba1c / 7e3 + age * 20, total_cost / 3 - hba1c / 1e4) BETWEEN -1.001 AND -0.999",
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


def test_a_tiny_variance_in_a_frame_far_from_its_partitions_other_values(snapshot):
    sql = """SELECT count(DISTINCT patient_id) FROM (SELECT patient_id FROM (
        SELECT *, row_number() OVER (PARTITION BY patient_id ORDER BY visit_id) AS n FROM visits
        ) QUALIFY var_pop(hba1c / 7e3 + age * 20 * (n > 1)::INT)
        OVER (PARTITION BY patient_id ORDER BY n ROWS 1 PRECEDING) BETWEEN 5e-11 AND 5.2e-11)"""
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


def test_a_tiny_variance_in_a_window(snapshot):
    sql = """SELECT count(DISTINCT patient_id) FROM (SELECT patient_id FROM visits QUALIFY
        var_pop(hba1c / 7e3 + age * 20)
        OVER (PARTITION BY patient_id ORDER BY visit_id ROWS 1 PRECEDING)
        BETWEEN 5e-11 AND 5.2e-11)"""
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


def test_a_median_of_decimals_without_a_public_range(snapshot):
    sql = """SELECT avg(least(cost, 50)) FROM (SELECT median(total) AS cost FROM (
        SELECT patient_id, sum(total_cost) AS total FROM visits GROUP BY patient_id, hba1c)
        GROUP BY patient_id)"""
    assert_equals_duckdb(sql, compile_sql(sql, bounds={"least(cost, 50)": [0, 50]}), snapshot)


def test_a_slope_of_a_long_formula_is_accepted():
    sql = """SELECT avg(slope) FROM (SELECT regr_slope(egfr, years) AS slope FROM (
        SELECT person_id, (measurement_date - DATE '2015-01-01') / 365.25 AS years,
            175 * pow(value_as_number, -1.154) * pow(year(measurement_date) - year_of_birth, -0.203)
            * CASE WHEN gender_concept_id = 8532 THEN 0.742 ELSE 1 END AS egfr
        FROM measurement JOIN person USING (person_id) WHERE measurement_concept_id = 3016723)
        GROUP BY person_id)"""
    statistic = make_statistic(sql, 1, bounds={"slope": [-20, 20]})
    (table,) = compile_statistic(statistic, load_schema("omop")).release.aggregate_tables
    assert [measure.function for measure in table.measures] == ["mean"]


@pytest.mark.parametrize("part", ["DOW", "DAYOFWEEK", "weekday"])
def test_extract_gives_the_day_of_the_week(part, snapshot):
    sql = f"SELECT sum(EXTRACT({part} FROM admit_date + 1) * 7 + dayofweek(admit_date)) FROM visits"
    assert_equals_duckdb(sql, compile_sql(sql, 1000), snapshot)


def test_a_quotient_beside_an_equal_mean_keeps_its_rounding_error(tmp_path):
    rows = [generate_rows(0)[0] | {"hba1c": Decimal("6.4")}] * 3
    condition = "avg(hba1c) > 6 AND sum(hba1c) / count(hba1c) < 6.4"
    snapshot = write_rows(rows, tmp_path)
    assert_same_patients(condition, snapshot)


def test_integer_division_of_a_discrete_quantile(snapshot):
    sql = "SELECT quantile_disc(age, 0.5) // 10 FROM visits"
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)
