"""Mistakes that other differential privacy systems have made in the SQL that they accept."""

import collections
import datetime
from decimal import Decimal

import pytest

from benchmarks.duckdb_cache import create_cache_file
from riverbend.engine.reference import executor as reference
from riverbend.model.release import MAX_PATIENT_COUNT
from riverbend.system.errors import InvalidRequestError
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import allow_overflow, compile_sql, run_noiseless

VISIT = generate_rows(0)[0] | {"age": 50, "sex": "F", "systolic_bp": 120, "length_of_stay": 1}


@pytest.fixture
def write_visits(tmp_path):
    """Return a function that writes one visit for each dictionary of changed columns."""

    def write_changed_visits(*changes):
        rows = [VISIT | {"patient_id": i, "visit_id": i} | item for i, item in enumerate(changes)]
        return write_rows(rows, tmp_path)

    return write_changed_visits


def execute_plan(plan, snapshot):
    """Return the exact values of the aggregates. test_sql_cutoffs.py has the cut-off counts."""
    values = reference.prepare_statistic(plan, snapshot).execute({}).tolist()
    return values[: len(values) - len(plan.release.cutoff_components)]


def get_sensitivities(plan):
    components = (item for table in plan.release.aggregate_tables for item in table.components)
    return [item.max_contributions * item.max_magnitude for item in components]


def test_sensitivity_uses_the_larger_bound_and_is_never_zero():
    assert get_sensitivities(
        compile_sql("SELECT sum(age) FROM visits", 3, bounds={"age": [-90, 5]})
    ) == [270]
    assert get_sensitivities(compile_sql("SELECT sum(age) FROM visits WHERE age = 0", 3)) == [3]
    assert get_sensitivities(compile_sql("SELECT avg(7) FROM visits", 1)) == [1, 7]
    with pytest.raises(InvalidRequestError, match="low < high"):
        compile_sql("SELECT sum(age) FROM visits", bounds={"age": [5, 5]})


def test_bounds_round_outward_and_keep_their_decimal_places(write_visits):
    plan = compile_sql("SELECT sum(age) FROM visits", 1, bounds={"age": [0, 49.5]})
    assert (get_sensitivities(plan), execute_plan(plan, write_visits({}))) == ([495], [495])
    (component,) = compile_sql("SELECT sum(age / 3) FROM visits", 1).release.tables[0].components
    assert component.upper == 36_666_667


@pytest.mark.parametrize("max_rows", [1, 68, 69, 100_000])
def test_no_total_can_overflow(max_rows):
    sql = "SELECT sum(total_cost), var_pop(total_cost), avg(total_cost * 1e6) FROM visits"
    assert all(
        item * MAX_PATIENT_COUNT < 2**63 for item in get_sensitivities(compile_sql(sql, max_rows))
    )


def test_the_clamp_applies_to_the_final_argument(write_visits):
    sql = "SELECT sum(least(age, 10) * 1000 - 3) AS total, sum(exp(age * 3)) AS huge FROM visits"
    plan = compile_sql(sql, 1, bounds={"total": [0, 20], "huge": [0, 1]})
    assert execute_plan(plan, write_visits({})) == [20, 10**6]


def test_null_is_skipped_in_both_the_sum_and_the_count(write_visits):
    snapshot = write_visits({"systolic_bp": None}, {"systolic_bp": 300}, {"systolic_bp": 100})
    plan = compile_sql("SELECT avg(systolic_bp) AS mean FROM visits", bounds={"mean": [80, 200]})
    assert run_noiseless(plan, snapshot, {}).rows == [{"mean": pytest.approx(150)}]


@pytest.mark.parametrize(
    "value",
    [
        *("1 / (age - 50)", "1 // (age - 50)", "1 % (age - 50)", "0e0 / (age - 50)"),
        *("ln(50 - age)", "sqrt(49 - age)", "exp((age - 49) * 1200)", "pow(age - 50, -1)"),
        "(51 - abs(age - 50) * 51) * 9223372036854775807",
        "(CASE WHEN age = 50 THEN 'NaN' ELSE total_cost::VARCHAR END)::DOUBLE",
        "(CASE WHEN age = 50 THEN sex ELSE '1' END)::INTEGER",
        "year(admit_date + (50 - age + 1) * 2000000000 * (age // 50))",
        "year(make_date(2020, age - 37, 1))",
    ],
)
@allow_overflow()
def test_a_failing_expression_is_null_for_that_row_only(write_visits, value):
    plan = compile_sql(f"SELECT count({value}), count(*) FROM visits")
    assert execute_plan(plan, write_visits({"age": 49}, {"age": 50})) == [1, 2]


@pytest.mark.parametrize(
    "total",
    [
        "sum(age * 184467440737095516)",
        "sum(5000000000000000000)",
        "count(*) * 3000000000 * 3000000000",
        "count(*) * 1e308",
        "count(*) + 9223372036854775806",
    ],
)
@allow_overflow()
def test_one_patients_overflowing_total_is_null(write_visits, total):
    sql = f"""SELECT count(total), count(*) FROM
        (SELECT {total} AS total FROM visits GROUP BY patient_id)"""
    snapshot = write_visits({"patient_id": 1}, {"patient_id": 1}, {"patient_id": 2})
    assert execute_plan(compile_sql(sql), snapshot) == [1, 2]


def test_every_declared_cell_is_released_in_order_and_no_other(write_visits):
    sql = "SELECT diagnosis_code, count(*) FROM visits GROUP BY 1"
    plan = compile_sql(sql, keys={"diagnosis_code": {"values": ["Z99", "absent", "A00"]}})
    snapshot = write_visits({"diagnosis_code": "A00"}, {"diagnosis_code": "rare"})
    assert execute_plan(plan, snapshot) == [0, 0, 1]


def test_keys_that_are_equal_after_conversion_are_one_cell():
    sql = "SELECT admit_date, count(*) FROM visits GROUP BY 1"
    plan = compile_sql(sql, keys={"admit_date": {"values": ["2020-01-01", " 2020-01-01"]}})
    assert plan.release.tables[0].value_count == 1


def test_an_unknown_literal_matches_nothing(write_visits):
    plan = compile_sql("SELECT count(*) FROM visits WHERE sex = 'X' OR diagnosis_code = 'absent'")
    assert execute_plan(plan, write_visits({})) == [0]


@pytest.mark.parametrize(
    "rows",
    [
        "visits a JOIN visits b USING (patient_id)",
        "(FROM visits UNION ALL FROM visits)",
        "visits, range(100)",
        "(SELECT patient_id, visit_id FROM visits GROUP BY ALL)",
    ],
)
def test_the_bound_applies_after_rows_are_multiplied(write_visits, rows):
    plan = compile_sql(f"SELECT count(*) FROM {rows}", max_rows_per_patient=3)
    assert execute_plan(plan, write_visits(*[{"patient_id": 1}] * 20)) == [3]


def test_the_bound_applies_after_the_filter_and_the_keys(write_visits):
    snapshot = write_visits(*({"patient_id": 1, "age": age} for age in range(40)))
    sql = "SELECT age, count(*) FROM visits WHERE age % 2 = 1 GROUP BY 1"
    assert execute_plan(compile_sql(sql, 2, keys={"age": {"values": [7, 8, 33]}}), snapshot) == [
        1,
        0,
        1,
    ]


def test_the_bound_favours_neither_early_nor_late_visits(write_visits):
    years = range(2015, 2025)
    visits = [
        {"patient_id": p, "admit_date": datetime.date(y, 1, 1)} for p in range(2000) for y in years
    ]
    sql = (
        "SELECT year(admit_date) AS y, count(*), count(DISTINCT patient_id) FROM visits GROUP BY 1"
    )
    plan = compile_sql(sql, 2, keys={"y": {"min": 2015, "max": 2024}})
    # Each count is binomial with mean 400 and standard deviation 18.
    assert all(330 < count < 470 for count in execute_plan(plan, write_visits(*visits)))


def test_a_column_named_like_the_privacy_unit_does_not_replace_it(write_visits):
    sql = """SELECT patient_id, count(*) FROM
        (SELECT age // 50 AS patient_id FROM visits) GROUP BY patient_id"""
    snapshot = write_visits(*({"patient_id": 1, "age": age} for age in (0, 50, 100)))
    assert sum(execute_plan(compile_sql(sql, 1), snapshot)) == 1


def test_having_order_and_limit_do_not_change_what_is_released(write_visits):
    sql = "SELECT sex, count(*) AS n FROM visits GROUP BY 1"
    plan = compile_sql(f"{sql} HAVING n > 1 ORDER BY n DESC LIMIT 1")
    snapshot = write_visits({"sex": "M"}, {"sex": "M"}, {"sex": "U"})
    assert plan.release.tables == compile_sql(sql).release.tables
    assert execute_plan(plan, snapshot) == [0, 2, 1]
    assert run_noiseless(plan, snapshot, {}).rows == [{"sex": "M", "n": 2}]


def test_distinct_patients_are_bounded_by_cells_and_differ_from_rows(write_visits):
    snapshot = write_visits(*({"patient_id": 1, "age": age} for age in [1] * 9 + [2, 3]))
    sql = "SELECT age, count(DISTINCT patient_id) FROM visits GROUP BY 1"
    assert collections.Counter(execute_plan(compile_sql(sql, 2), snapshot)) == {1: 2, 0: 109}
    plan = compile_sql("SELECT count(DISTINCT patient_id), count(patient_id) FROM visits", 5)
    assert (execute_plan(plan, snapshot), get_sensitivities(plan)) == ([1, 5], [1, 5])


def test_hidden_components_are_declared_once():
    plan = compile_sql("""
        WITH cells AS (SELECT sex, count(*) AS n, avg(age) AS mean, stddev(age) FROM visits
                       GROUP BY 1 HAVING count(hba1c) > 9 ORDER BY median(age))
        SELECT a.mean - b.mean FROM cells a JOIN cells b ON a.sex < b.sex""")
    (table,) = plan.release.aggregate_tables
    kinds = [component.kind for component in table.components]
    assert kinds == ["count", "centered_sum", "centered_square", "count", "histogram"]


def test_one_row_per_patient_lowers_the_sensitivity():
    sql = "SELECT count(*) FROM (SELECT DISTINCT patient_id{} FROM visits)"
    plans = [compile_sql(sql.format(keys), 9) for keys in ("", ", sex", ", age")]
    assert list(map(get_sensitivities, plans)) == [[1], [3], [9]]


def test_text_in_the_sql_and_in_parameters_stays_text(write_visits):
    text = "x') OR TRUE; --\"{0}\\"
    sql = f"""SELECT count(*) FILTER (diagnosis_code = '{text.replace("'", "''")}') AS "a"" b",
                     count(*) FILTER (diagnosis_code = $code) FROM visits"""
    plan = compile_sql(sql, parameters={"code": {"type": "text", "values": [text]}})
    snapshot = write_visits({"diagnosis_code": text}, {"total_cost": Decimal(1)})
    assert list(run_noiseless(plan, snapshot, {"code": text}).rows[0].values()) == [1, 1]


def test_the_cache_file_gives_the_same_values_as_the_snapshot(tmp_path):
    snapshot = write_rows(generate_rows(1), tmp_path, segment_row_count=50)
    plan = compile_sql(
        "SELECT sex, count(DISTINCT patient_id), avg(hba1c) FROM visits GROUP BY 1", 2
    )
    expected = reference.prepare_statistic(plan, snapshot).execute({}).tolist()
    assert create_cache_file(snapshot) == create_cache_file(snapshot)
    snapshot.read_batches = None
    prepared = reference.prepare_statistic(plan, snapshot)
    assert sum(prepared.execute({}, index, 3) for index in range(3)).tolist() == expected
