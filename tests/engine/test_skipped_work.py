"""Windows and joins skip the rows that cannot reach a result, and still equal DuckDB."""

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.vectors import DOUBLE_OPCODES, to_numpy
from riverbend.model.relations import Window, walk_relation
from tests.engine.cases import write_synthetic_rows
from tests.engine.test_engine_differential import assert_same_values
from tests.engine.test_engine_operators import AGGREGATES, ORDER, assert_same_columns
from tests.query.harness import compile_sql, load_plain_database

LAST_YEAR = "ORDER BY admit_date RANGE BETWEEN INTERVAL 365 DAY PRECEDING AND CURRENT ROW"


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("skipped"), 8000, 5000)


def record_calls(sql, snapshot, kernel_name, monkeypatch):
    """Return the arguments of each call of a kernel in one execution."""
    calls, kernel = [], getattr(kernels, kernel_name)
    monkeypatch.setattr(kernels, kernel_name, lambda *items: calls.append(items) or kernel(*items))
    prepare_statistic(compile_sql(sql), snapshot).execute({})
    return calls


def count_visits(snapshot, condition):
    with load_plain_database(snapshot) as database:
        return database.sql(f"SELECT count(*) FROM visits b WHERE {condition}").fetchall()[0][0]


@pytest.mark.parametrize(
    "frame",
    [
        "PARTITION BY patient_id",
        "PARTITION BY patient_id, visit_type",
        f"PARTITION BY patient_id {LAST_YEAR}",
        f"PARTITION BY patient_id, year(admit_date) {LAST_YEAR}",
        "PARTITION BY patient_id ORDER BY systolic_bp RANGE BETWEEN 5 PRECEDING AND 9 FOLLOWING",
        "PARTITION BY patient_id ORDER BY year(admit_date)",
        f"{ORDER} ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING",
        f"{ORDER} ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
    ],
)
def test_frames_of_filtered_rows(frame, snapshot):
    functions = [*AGGREGATES, "first_value(systolic_bp) {}", "ln(avg(total_cost) {}) * 3"]
    columns = [item.format("OVER w") for item in functions]
    qualify = "QUALIFY age % 3 = 0 AND count(*) OVER w <> 4"
    assert_same_columns(snapshot, columns, f"FROM visits WINDOW w AS ({frame}) {qualify}")


@pytest.mark.parametrize(
    "window",
    [
        ORDER,
        "PARTITION BY patient_id, year(admit_date) ORDER BY admit_date",
        "PARTITION BY patient_id, year(admit_date) ORDER BY admit_date DESC",
        "PARTITION BY patient_id, year(admit_date) ORDER BY hba1c DESC, total_cost",
    ],
)
def test_rankings_and_shifts_of_filtered_rows(window, snapshot):
    columns = ["row_number() OVER w = 1", "rank() OVER w = 1", "dense_rank() OVER w"]
    columns += [f"lag(systolic_bp, {offset}) OVER w" for offset in (0, 1, 13)]
    columns += ["lead(visit_type) OVER w = 'emergency'", "lead(age > 50, 2) OVER w"]
    qualify = "QUALIFY visit_type <> 'outpatient' AND row_number() OVER w <> 4"
    clauses = f"FROM visits WHERE age > 20 WINDOW w AS ({window}) {qualify}"
    assert_same_columns(snapshot, columns, clauses)


def test_runs_filter_a_shared_window(snapshot):
    sql = f"""SELECT count(*) FROM (FROM visits
        QUALIFY age > $age AND count(*) OVER (PARTITION BY patient_id {LAST_YEAR}) > 2)"""
    plan = compile_sql(sql, parameters={"age": {"type": "int", "min": 0, "max": 110}})
    batch = [{"age": age} for age in (0, 30, 60)]
    expected = [assert_same_values(plan, snapshot, parameters, sql) for parameters in batch]
    np.testing.assert_array_equal(prepare_statistic(plan, snapshot).execute_batch(batch), expected)


def test_only_filtered_rows_search_for_their_frame(snapshot, monkeypatch):
    sql = f"""SELECT count(*) FROM (FROM visits
        QUALIFY age > 70 AND count(*) OVER (PARTITION BY patient_id {LAST_YEAR}) > 2)"""
    calls = record_calls(sql, snapshot, "search_ranges", monkeypatch)
    assert sum(targets.length for _, targets, *_ in calls) == count_visits(snapshot, "age > 70")


def test_a_function_of_a_partitions_aggregates_is_computed_once(snapshot, monkeypatch):
    sql = """SELECT count_if(total_cost > x), count_if(age > x) FROM (
        SELECT *, pow(avg(total_cost) OVER (PARTITION BY patient_id), 0.7) AS x FROM visits)"""
    calls = record_calls(sql, snapshot, "compute_doubles", monkeypatch)
    opcode = DOUBLE_OPCODES.index("pow")
    lengths = (length for length, _, program, *_ in calls if opcode in to_numpy(program)[::4])
    assert sum(lengths) == snapshot.patient_count


def test_moments_of_scaled_integers_need_no_window():
    plan = compile_sql(
        """SELECT count(*) FROM (SELECT 1 FROM visits GROUP BY patient_id
        HAVING regr_slope(hba1c::DOUBLE, (admit_date - DATE '2015-01-01') / 365.25) > 1)"""
    )
    assert not any(isinstance(node, Window) for node in walk_relation(plan.aggregations[0].input))


def test_remainders_by_a_constant(snapshot):
    dividends = "age * systolic_bp + 1000003", "age * length_of_stay", "age * systolic_bp - 9000"
    columns = [f"({item}) % {divisor}" for item in dividends for divisor in (1, 256, 70001, -7)]
    assert_same_columns(snapshot, columns, "FROM visits")


SOON = "b.admit_date - a.admit_date BETWEEN 1 AND 60"


@pytest.mark.parametrize(
    ("link", "condition"),
    [
        (f"b.diagnosis_code = a.diagnosis_code AND {SOON}", "a.diagnosis_code LIKE 'I10%'"),
        (f"b.procedure_code = a.procedure_code AND {SOON}", "a.procedure_code < '9'"),
        (f"a.visit_type = b.visit_type AND {SOON}", "a.visit_type <> 'outpatient'"),
        ("left(b.diagnosis_code, 3) = left(a.diagnosis_code, 3)", "a.diagnosis_code LIKE 'E11%'"),
        ("left(b.diagnosis_code, 2) = left(a.diagnosis_code, 2)", "a.diagnosis_code LIKE 'I10%'"),
        ("left(b.diagnosis_code, 1) = left(a.diagnosis_code, 1)", "a.diagnosis_code = 'I10'"),
        ("left(b.diagnosis_code, 3) = a.diagnosis_code", "a.diagnosis_code <= 'I10'"),
        ("b.diagnosis_code <> a.diagnosis_code", "a.diagnosis_code LIKE 'E11%'"),
        ("b.diagnosis_code > a.diagnosis_code", "a.diagnosis_code LIKE 'E11%'"),
        ("b.procedure_code IS NOT DISTINCT FROM a.procedure_code", "a.procedure_code IS NULL"),
        (f"b.age = a.age AND b.visit_id <> a.visit_id AND {SOON}", "a.age > 40"),
        (
            """b.visit_type = a.visit_type AND b.admit_date
            BETWEEN a.admit_date - a.systolic_bp * 7 % 400 AND a.admit_date + a.age - 50""",
            "true",
        ),
    ],
)
def test_joins_on_an_equality(link, condition, snapshot):
    matches = f"FROM visits b WHERE b.patient_id = a.patient_id AND {link}"
    aggregates = "count(*)", "sum(b.age)", "min(b.total_cost)", "arg_min(b.age, b.admit_date)"
    columns = [f"EXISTS ({matches})", *(f"(SELECT {item} {matches})" for item in aggregates)]
    assert_same_columns(snapshot, columns, f"FROM visits a WHERE {condition}")
    for kind in ("INNER", "LEFT"):
        clauses = f"FROM visits a {kind} JOIN visits b ON b.patient_id = a.patient_id AND {link}"
        assert_same_columns(snapshot, ["a.age", "b.total_cost"], f"{clauses} WHERE {condition}")


@pytest.mark.parametrize("link", ["true", SOON])
def test_a_join_sorts_only_rows_that_can_match(link, snapshot, monkeypatch):
    sql = f"""SELECT count(*) FROM visits a WHERE diagnosis_code < 'K' AND EXISTS (FROM visits b
        WHERE b.patient_id = a.patient_id AND b.diagnosis_code = a.diagnosis_code AND {link})"""
    calls = record_calls(sql, snapshot, "sort_spans", monkeypatch)
    condition = f"""diagnosis_code < 'K' AND EXISTS (FROM visits a
        WHERE a.patient_id = b.patient_id AND a.diagnosis_code < 'K' AND {link})"""
    assert sum(keys.length for keys, _ in calls) == count_visits(snapshot, condition)


def test_runs_share_the_rows_of_a_few_codes(snapshot, monkeypatch):
    sql = """SELECT procedure_code, count(*), avg(age) FROM visits
        WHERE procedure_code IN ('83036', '80061') AND age > $age GROUP BY 1"""
    plan = compile_sql(sql, 2, parameters={"age": {"type": "int", "min": 0, "max": 110}})
    batch = [{"age": age} for age in range(0, 60, 10)]
    expected = [assert_same_values(plan, snapshot, parameters, sql) for parameters in batch]
    lengths, match_set = [], kernels.match_set
    monkeypatch.setattr(
        kernels, "match_set", lambda *items: lengths.append(items[0].length) or match_set(*items)
    )
    np.testing.assert_array_equal(prepare_statistic(plan, snapshot).execute_batch(batch), expected)
    assert expected[0].any() and sum(lengths) < 2 * snapshot.row_count
