"""Plans for which the engine narrows a result or skips work equal DuckDB."""

import numpy as np
import pytest

from riverbend.engine import executor
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.cases import write_synthetic_rows
from tests.engine.test_engine_differential import assert_same_values
from tests.engine.test_engine_operators import AGGREGATES, ORDER, assert_same_columns
from tests.query.harness import compile_sql


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("shortcuts"), 30_000, 20_000)


@pytest.mark.parametrize(
    "frame",
    [
        "CURRENT ROW AND CURRENT ROW",
        "1 PRECEDING AND 3 PRECEDING",
        "2 PRECEDING AND 1 PRECEDING",
        "1 PRECEDING AND 1 FOLLOWING",
        "254 PRECEDING AND CURRENT ROW",
        "1 FOLLOWING AND 256 FOLLOWING",
    ],
)
def test_sums_over_a_short_frame_fit_their_width(frame, snapshot):
    aggregates = "count(*)", "count(hba1c)", "sum(age)", "sum(age - 50)", "avg(systolic_bp)"
    columns = [f"{item} OVER ({ORDER} ROWS BETWEEN {frame})" for item in aggregates]
    assert_same_columns(snapshot, [*columns, "age"], "FROM visits")


def test_a_quotient_of_integers_is_null_for_a_null_or_a_zero_divisor(snapshot):
    columns = [
        "systolic_bp / length_of_stay",
        "total_cost / (age - 50)",
        "total_cost / nullif(length_of_stay, 1) / systolic_bp",
        "total_cost / hba1c",
        "total_cost / (visit_type = 'emergency')::INT",
        "total_cost / nullif(age, 110)",
        "total_cost / 0.5",
    ]
    assert_same_columns(snapshot, columns, "FROM visits")


def test_a_count_of_a_nullable_condition_is_null_without_a_value(snapshot):
    columns = "count_if(hba1c > 7)", "sum((systolic_bp > 140)::INT) FILTER (age > 60) >= 2"
    assert_same_columns(snapshot, columns, "FROM visits GROUP BY patient_id")
    assert_same_columns(snapshot, [f"count_if(hba1c > 7) OVER ({ORDER})"], "FROM visits")


@pytest.mark.parametrize(
    "keys",
    [
        "discharge_status",
        "visit_type, age > 50",
        "year(admit_date), visit_type",
        "year(admit_date), sex, age // 20",
    ],
)
def test_patients_are_counted_once_in_each_cell(keys, snapshot):
    sql = f"""SELECT {keys}, count(DISTINCT patient_id), count(DISTINCT patient_id)
        FILTER (total_cost > 300) / count(DISTINCT patient_id) FROM visits GROUP BY ALL"""
    assert assert_same_values(compile_sql(sql, 3), snapshot, {}, sql).any()


@pytest.mark.parametrize(
    "condition",
    [
        "true",
        "year(admit_date) = 2021",
        "visit_type = 'inpatient'",
        "left(diagnosis_code, 3) IN ('I50', 'J44', 'N18')",
    ],
)
@pytest.mark.parametrize(
    ("aggregate", "column", "bounds"),
    [
        ("avg", "total_cost", [50, 900]),
        ("median", "total_cost", [0, 9000]),
        ("sum", "length_of_stay", [0, 3]),
    ],
)
def test_clamped_patients_are_counted_on_each_access_path(
    aggregate, column, bounds, condition, snapshot
):
    sql = f"""SELECT sex, {aggregate}({column}) FROM visits
        WHERE {condition} AND age >= $age GROUP BY 1"""
    domains = {"age": {"type": "int", "min": 0, "max": 110}}
    plan = compile_sql(sql, 2, parameters=domains, bounds={column: bounds})
    batch = [{"age": age} for age in (0, 30, 60)]
    expected = [assert_same_values(plan, snapshot, parameters, sql) for parameters in batch]
    (sample,) = plan.aggregations[0].samples
    causes = [test.cause for test in sample.cutoff_tests]
    assert expected[0][causes.index("clamping") - len(causes)] > 0
    actual = executor.prepare_statistic(plan, snapshot).execute_batch(batch)
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("operator", ["<", "<=", ">", ">=", "<>"])
@pytest.mark.parametrize("constant", ["J4", "J44", "J44.", "J44.1"])
def test_an_index_on_a_prefix_answers_a_comparison_of_texts(constant, operator, snapshot):
    for comparison in (
        f"diagnosis_code {operator} '{constant}'",
        f"'{constant}' {operator} diagnosis_code",
    ):
        sql = f"SELECT count(*) FROM visits WHERE diagnosis_code LIKE 'J%' AND {comparison}"
        assert assert_same_values(compile_sql(sql, 100), snapshot, {}, sql).any()


@pytest.mark.parametrize("low", ["I", "I1", "I10", "I48.0", "I60"])
@pytest.mark.parametrize("high", ["I1", "I10", "I15.9", "I50.2", "J"])
def test_a_range_of_texts_equals_duckdb(low, high, snapshot):
    conditions = (
        f"diagnosis_code BETWEEN '{low}' AND '{high}'",
        f"'{low}' < diagnosis_code AND '{high}' > diagnosis_code AND diagnosis_code <> 'I10'",
        f"diagnosis_code >= '{low}' AND left(diagnosis_code, 1) <= '{high}'",
        f"left(diagnosis_code, 2) BETWEEN '{low}' AND '{high}'",
    )
    for condition in conditions:
        sql = f"SELECT count(*) FROM visits WHERE {condition} OR diagnosis_code LIKE 'E1%'"
        assert assert_same_values(compile_sql(sql, 100), snapshot, {}, sql).any()
    assert_same_columns(snapshot, conditions, "FROM visits")


@pytest.mark.parametrize("condition", ["BETWEEN 'J40' AND 'J44.9'", "LIKE 'J4%'"])
def test_a_narrow_range_of_texts_equals_duckdb(condition, snapshot):
    sql = f"SELECT count(*) FROM visits WHERE diagnosis_code {condition}"
    assert assert_same_values(compile_sql(sql, 100), snapshot, {}, sql).any()


@pytest.mark.parametrize(
    "restriction", ["", "WHERE patient_id IN (SELECT patient_id FROM visits WHERE age > 60)"]
)
def test_patients_are_grouped_across_partitions(restriction, snapshot):
    aggregates = [
        *(item.format("") for item in AGGREGATES if "total_cost" not in item),
        "count(DISTINCT diagnosis_code)",
        "count(DISTINCT left(diagnosis_code, 3)) FILTER (age > 50)",
        "count(DISTINCT left(diagnosis_code, 5))",
        "sum(systolic_bp - 200) FILTER (age > 50)",
        "max(admit_date) - min(admit_date) FILTER (visit_type = 'emergency')",
    ]
    outputs = ", ".join(f"{item} AS a{index}" for index, item in enumerate(aggregates))
    clauses = f"""FROM (SELECT patient_id, {outputs} FROM visits WHERE age > 20
        AND left(diagnosis_code, 3) IN ('E11', 'I10', 'I50', 'J44') GROUP BY 1) {restriction}"""
    assert_same_columns(snapshot, [f"a{index}" for index in range(len(aggregates))], clauses)


@pytest.mark.parametrize("argument", ["left(diagnosis_code, 1)", "age", "right(diagnosis_code, 1)"])
def test_a_value_in_several_partitions_is_counted_once(argument, snapshot):
    clauses = (
        "FROM visits WHERE left(diagnosis_code, 3) IN ('E11', 'I10', 'I50') GROUP BY patient_id"
    )
    assert_same_columns(snapshot, [f"count(DISTINCT {argument})"], clauses)


@pytest.mark.parametrize("alternative", ["", "OR coalesce(procedure_code, '') = ''"])
def test_a_set_is_tested_on_the_values_of_a_sparse_array(alternative, tmp_path):
    codes = [None if index % 5 else str(index) for index in range(3000)]
    (batch,) = generate_batches(load_default_schema(), len(codes), 3)
    batch = batch.set_column(batch.column_names.index("procedure_code"), "procedure_code", codes)
    snapshot = open_snapshot(tmp_path / write_snapshot([batch], load_default_schema(), tmp_path))
    assert snapshot.manifest.segments[0].arrays["procedure_code#values"].bit_width == 16
    sql = f"SELECT count(*) FROM visits WHERE procedure_code IN ('5', '710', '2995') {alternative}"
    assert assert_same_values(compile_sql(sql, 100), snapshot, {}, sql).any()
