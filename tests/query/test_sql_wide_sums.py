"""One patient's aggregates keep their value past 64 bits, and their digits in a window."""

import datetime
import random
from decimal import Decimal

import pytest

from riverbend.engine.prediction import predict_execution
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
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
    duckdb_reason, patient_seconds = predict_execution(plan, load_schema("omop"))
    assert not duckdb_reason and patient_seconds < 0.5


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


@pytest.fixture(scope="module")
def mixed_snapshot(tmp_path_factory):
    """Patient 1 has three groups by age, of which the sums of TERM over two pass 64 bits."""
    row = generate_rows(0)[0] | {"patient_id": 1, "total_cost": Decimal(10**7)}
    ages = [40] * 5000 + [41] * 6000 + [42] * 3
    rows = [row | {"visit_id": index, "age": age} for index, age in enumerate(ages)]
    return write_rows(rows + generate_rows(2), tmp_path_factory.mktemp("mixed"))


@pytest.mark.parametrize(
    "rows",
    [
        "FROM sums WHERE x + 1 > 0.01",
        "FROM sums WHERE x / n BETWEEN 1.9999e13 AND 2.0001e13",
        "FROM sums WHERE x - n * 1000000000000 BETWEEN 9.4e16 AND 9.6e16",
        "FROM sums WHERE x > y AND x <> y AND -x < -y AND abs(-x) > y",
        "FROM sums WHERE x NOT IN (0, 5) AND x IS NOT NULL",
        "FROM sums WHERE coalesce(x, 0) > 1e15 AND greatest(x, 5) > 1e15 AND least(x, 5) = 5",
        "FROM sums WHERE CASE WHEN age = 40 THEN x ELSE 1 END + 3 > 0.9e17",
        "FROM sums WHERE round(x) > 0.99e17 AND floor(x) < 1.01e17",
        "FROM sums WHERE z // n BETWEEN 1.9999e15 AND 2.0001e15",
        "FROM sums WHERE n::DECIMAL(38, 0) * n * n * n * n * 2 > 1e19",
        "SELECT 1 FROM sums GROUP BY patient_id HAVING max(x) > 1.1e17 AND min(x) = 6e13",
        "SELECT 1 FROM sums GROUP BY patient_id HAVING arg_max(age, x) = 41",
        "SELECT 1 FROM sums GROUP BY patient_id HAVING arg_min(x, age) / 1e17 = 1",
        "SELECT 1 FROM sums GROUP BY patient_id HAVING quantile_disc(x, 0.5) / 1e17 = 1",
        "SELECT 1 FROM sums GROUP BY patient_id HAVING median(x) / 1e17 BETWEEN 0.99 AND 1.01",
        "SELECT 1 FROM sums GROUP BY patient_id HAVING stddev(x) BETWEEN 6.4e16 AND 6.5e16",
        "SELECT 1 FROM sums GROUP BY patient_id HAVING sum(z // 10000) > 2.2e15",
        "SELECT DISTINCT patient_id, x FROM sums",
        "FROM sums QUALIFY rank() OVER (PARTITION BY patient_id ORDER BY x DESC) = 1",
        "FROM sums QUALIFY x > lag(x) OVER (PARTITION BY patient_id ORDER BY age)",
        "FROM sums QUALIFY count(*) OVER (PARTITION BY patient_id, x) = 1",
        "FROM sums a JOIN sums b USING (patient_id, x)",
        "FROM sums a WHERE x = (SELECT max(x) FROM sums b WHERE a.patient_id = b.patient_id)",
        "FROM (SELECT x FROM sums UNION ALL SELECT total_cost FROM visits) WHERE x > 1.1e17",
        f"FROM visits QUALIFY sum({TERM}) OVER (PARTITION BY patient_id ORDER BY visit_id) > 2e17",
        f"""FROM sums a WHERE (SELECT sum({TERM}) FROM visits b
            WHERE a.patient_id = b.patient_id AND b.age <= a.age) > 2e17""",
    ],
)
def test_each_use_of_a_sum_past_64_bits(rows, mixed_snapshot):
    sql = f"""WITH sums AS (SELECT patient_id, age, count(*) AS n, sum({TERM}) AS x,
        sum(total_cost * 200000) * 9 AS y, sum(total_cost::BIGINT * 200000000) AS z
        FROM visits GROUP BY ALL) SELECT count(*) FROM ({rows})"""
    assert_equals_duckdb(sql, compile_sql(sql, 20_000), mixed_snapshot)


@pytest.mark.parametrize("value", ["{} % 7 > 0", "{}::VARCHAR LIKE '1%'"])
def test_a_use_that_needs_every_digit_is_refused(value, large_snapshot):
    with pytest.raises(InvalidRequestError, match=r"64-bit limit.*WHERE or LEAST"):
        assert_same_patients(value.format(f"sum({TERM})"), large_snapshot)
    assert_same_patients(value.format(f"sum(least({TERM}, 1000))"), large_snapshot)


@pytest.fixture(scope="module")
def clustered_snapshot(tmp_path_factory):
    """Each patient has a cost of 0, followed by large costs that differ by a few cents."""
    source, row = random.Random(0), generate_rows(0)[0]
    rows = [
        row
        | {"patient_id": patient, "visit_id": day, "admit_date": datetime.date(2020, 1, day + 1)}
        | {"total_cost": Decimal(day and center + source.randrange(-3, 4)) / 100, "age": day}
        for patient, center in enumerate([2**17, 2**21, 2**29, 999_999_990] * 3)
        for day in range(8)
    ]
    return write_rows(rows, tmp_path_factory.mktemp("clustered"))


@pytest.mark.parametrize(
    "rows",
    [
        "SELECT {} AS x FROM visits b WHERE age > 0 GROUP BY patient_id",
        "SELECT {} OVER (PARTITION BY patient_id ORDER BY age ROWS 2 PRECEDING) AS x FROM visits b",
        """SELECT (SELECT {} FROM visits b WHERE a.patient_id = b.patient_id
            AND b.admit_date > a.admit_date) AS x FROM visits a""",
        """SELECT {} AS x FROM visits a JOIN visits b USING (patient_id)
            WHERE b.admit_date > a.admit_date GROUP BY patient_id, a.visit_id""",
    ],
    ids=["group", "frame", "subquery", "join"],
)
@pytest.mark.parametrize(
    "call",
    [
        "var_pop(b.total_cost)",
        "var_samp(-b.total_cost / 1.1e0)",
        "covar_pop(b.total_cost, b.age / 70)",
        "covar_samp(b.total_cost - 7, -b.total_cost)",
    ],
)
def test_a_variance_of_close_values_keeps_its_digits(call, rows, clustered_snapshot):
    sql = f"""SELECT sum(round(x * pi() * 3e6)) AS total
        FROM ({rows.format(call)}) WHERE abs(x) < 0.01"""
    plan = compile_sql(sql, bounds={"total": [-100_000, 100_000]})
    assert_equals_duckdb(sql, plan, clustered_snapshot)


@pytest.mark.parametrize(
    "call",
    [
        "stddev(b.admit_date - a.admit_date)",
        "stddev(b.total_cost - a.total_cost)",
        "var_pop((b.age - a.age) / 7e0)",
        "regr_slope(b.age, b.admit_date - a.admit_date)",
    ],
)
def test_a_variance_may_read_the_outer_row(call, clustered_snapshot):
    sql = f"""SELECT sum(round(x * pi() * 100)) AS total FROM (
        SELECT (SELECT {call} FROM visits b WHERE a.patient_id = b.patient_id
            AND b.admit_date > a.admit_date) AS x FROM visits a WHERE a.age < 6)"""
    plan = compile_sql(sql, bounds={"total": [-100_000, 100_000]})
    assert_equals_duckdb(sql, plan, clustered_snapshot)


def test_a_variance_that_would_lose_the_digits_of_the_outer_row_is_refused():
    sql = """SELECT sum(x) AS total FROM (SELECT (SELECT stddev(pow(b.total_cost / a.total_cost, 2))
        FROM visits b WHERE a.patient_id = b.patient_id) AS x FROM visits a)"""
    with pytest.raises(InvalidRequestError, match="too wide"):
        compile_sql(sql, bounds={"total": [0, 10]})
