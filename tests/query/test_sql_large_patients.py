"""A patient whose join would exhaust memory is left out, since a failure would reveal her."""

import pytest
from msgspec.structs import replace

from riverbend.engine import executor
from riverbend.engine.reference import executor as reference
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql

VISIT = generate_rows(0)[0] | {"age": 50}
COUNT = "SELECT COUNT(*) FROM visits a"
SELF_JOIN = f"{COUNT} JOIN visits b ON a.patient_id = b.patient_id AND a.age <= b.age"
SLIDING_COUNT = """count(DISTINCT age) OVER (
    PARTITION BY patient_id ORDER BY admit_date RANGE INTERVAL 30 DAYS PRECEDING)"""
MATCHES = "FROM visits b WHERE b.patient_id = a.patient_id AND b.age <= a.age"


def write_patients(row_counts, directory, **options):
    rows = [
        VISIT | {"patient_id": patient, "visit_id": patient * MAX_PATIENT_ROW_COUNT + visit}
        for patient, row_count in enumerate(row_counts)
        for visit in range(row_count)
    ]
    return write_rows(rows, directory, **options)


def execute_everywhere(plan, snapshot, part_count=1):
    """Return the totals of the native and of the reference executor."""
    functions = (
        executor.prepare_statistic(plan, snapshot).execute_batch,
        reference.prepare_statistic(plan, snapshot).execute_batch,
    )
    return [
        sum(execute([{}], index, part_count)[0] for index in range(part_count)).tolist()
        for execute in functions
    ]


@pytest.mark.parametrize(
    ("sql", "expected_row_count"),
    [
        (COUNT, MAX_PATIENT_ROW_COUNT),
        (f"{COUNT} WHERE EXISTS (SELECT 1 {MATCHES})", MAX_PATIENT_ROW_COUNT),
        (f"{COUNT} WHERE (SELECT avg(b.age) {MATCHES}) > 1", MAX_PATIENT_ROW_COUNT),
        (f"{COUNT} WHERE (SELECT median(b.age) {MATCHES}) > 1", 1500),
        (f"{COUNT} WHERE EXISTS (SELECT 1 {MATCHES} AND a.age * b.age = 77)", 1500),
        (f"{COUNT} WHERE (SELECT sum(a.age * b.age % 7) {MATCHES}) > 1", 1500),
        (
            f"SELECT COUNT(*) FROM (SELECT {SLIDING_COUNT} AS n FROM visits) WHERE n > 1",
            16_384,
        ),
        (f"{COUNT} WHERE a.age = 1 OR EXISTS (SELECT 1 {MATCHES})", 4096),
        (SELF_JOIN, 1500),
        (f"{COUNT}, range(2000)", 8388),
        (f"{SELF_JOIN}, range(400)", 75),
    ],
)
def test_the_limit_follows_from_the_rows_that_an_operator_holds_or_pairs(sql, expected_row_count):
    assert compile_sql(sql).aggregations[0].max_unchecked_rows == expected_row_count


def test_the_largest_importable_patient_changes_nothing_in_a_self_join(tmp_path):
    snapshot = write_patients([3, MAX_PATIENT_ROW_COUNT, 2], tmp_path)
    assert execute_everywhere(compile_sql(SELF_JOIN), snapshot) == [[9 + 4, 0, 1]] * 2
    assert execute_everywhere(compile_sql(COUNT), snapshot) == [[3 + 50 + 2, 1]] * 2


@pytest.mark.parametrize("part_count", [1, 2, 5])
@pytest.mark.parametrize("max_stored_rows", [0, 1, 4, 5, 7])
def test_exactly_the_patients_over_the_limit_are_left_out(tmp_path, max_stored_rows, part_count):
    row_counts = [5, 1, 7, 4, 5, 2, 6, 4] * 3
    snapshot = write_patients(row_counts, tmp_path, segment_row_count=40)
    assert len(snapshot.segments) > 1
    plan = compile_sql(SELF_JOIN)
    aggregation = replace(
        plan.aggregations[0], max_unchecked_rows=0, max_row_product=max_stored_rows**2
    )
    plan = replace(plan, aggregations=(aggregation,))
    expected = sum(count**2 for count in row_counts if count <= max_stored_rows)
    left_out_count = sum(count > max_stored_rows for count in row_counts)
    assert execute_everywhere(plan, snapshot, part_count) == [[expected, 0, left_out_count]] * 2
