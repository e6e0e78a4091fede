"""Ways in which one patient could change a scan's time by more than padding covers."""

import time

import pyarrow as pa
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.operators.storage import get_storage
from riverbend.engine.recovery import execute_with_recovery
from riverbend.engine.synthetic import generate_batches
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.test_error_recovery import inject_kernel_error
from tests.privacy.test_large_patients import PAIR_SQL, SCHEMA, compile_plan
from tests.privacy.test_stored_row_limits import COSTLY_SQL, write_patients
from tests.query.harness import make_statistic


def mark_uncovered(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def measure_seconds(plan, snapshot):
    """Return the least CPU time of a scan, with its lookup tables."""
    durations = []
    for _ in range(2):
        statistic, start_time = prepare_statistic(plan, snapshot), time.thread_time()
        execute_with_recovery(statistic, [{}])
        durations.append(time.thread_time() - start_time)
    return min(durations)


def assert_is_covered(plan, snapshot, other_snapshot):
    durations = [measure_seconds(plan, item) for item in (snapshot, other_snapshot)]
    assert abs(durations[1] - durations[0]) < plan.patient_seconds


@mark_uncovered("a subquery of version 1 has no limit on its pairs")
def test_request_of_version_1_limits_the_pairs_of_a_subquery():
    statistic = make_statistic("""SELECT count(*) FROM visits a WHERE EXISTS (FROM visits b
        WHERE a.patient_id = b.patient_id AND a.total_cost * b.age = b.total_cost * a.age + 1)""")
    plan = compile_statistic(replace(statistic, version=UNSET), SCHEMA)
    assert plan.aggregations[0].max_unchecked_rows <= 4096


@mark_uncovered("the estimate counts one code of her own")
def test_padding_covers_a_patient_with_thousands_of_her_own_codes(tmp_path):
    plan = compile_plan("SELECT count(*) FROM visits WHERE regexp_matches(diagnosis_code, '1.*7')")
    snapshots = [
        write_patients(tmp_path, [count], diagnosis_code=[f"A{n:06}" for n in range(count)])
        for count in (1, 60_000)
    ]
    assert_is_covered(plan, *snapshots)


@pytest.mark.parametrize("part_count", [2, 3, 7])
@pytest.mark.parametrize(
    ("sql", "row_counts"),
    [(PAIR_SQL.format("avg"), [1500] * 12), (COSTLY_SQL, [10] * 3000)],
    ids=["pairs", "functions"],
)
def test_patient_who_is_left_out_moves_at_most_her_limit_between_parts(
    tmp_path, sql, row_counts, part_count
):
    plan, boundaries = compile_plan(sql), []
    for counts in (row_counts, [*row_counts, 100_000]):
        statistic = prepare_statistic(plan, write_patients(tmp_path, counts))
        parts = [statistic.find_patients(index, part_count) for index in range(part_count)]
        assert [index for part in parts for index in part] == list(range(len(counts)))
        boundaries.append([part.start for part in parts])
    moved_count = max(abs(first - second) for first, second in zip(*boundaries, strict=True))
    assert moved_count * row_counts[0] <= plan.aggregations[0].max_unchecked_rows


@mark_uncovered("an import groups hash buckets into segments by their row counts")
def test_one_patient_moves_no_other_between_segments(tmp_path):
    patient_counts = []
    for row_count in (1, 2000):
        table = pa.Table.from_batches(generate_batches(SCHEMA, 6000 + row_count, 0))
        patients = pa.array([*range(6000), *[6000] * row_count], pa.int64())
        table = table.set_column(table.column_names.index("patient_id"), "patient_id", patients)
        snapshot_id = write_snapshot(table.to_batches(), SCHEMA, tmp_path, segment_row_count=5000)
        patient_counts.append(
            open_snapshot(tmp_path / snapshot_id).manifest.segments[0].patient_count
        )
    assert patient_counts[0] == patient_counts[1]


def test_one_row_does_not_decide_whether_a_whole_scan_uses_an_index(tmp_path):
    plan = compile_plan("SELECT count(*) FROM visits WHERE diagnosis_code IN ('E11.9', 'I10')")
    partition_counts = []
    for count in (469, 470):
        codes = ["J18.9"] * 7200 + ["I10"] * 512 + ["E11.9"] * count
        snapshot = write_patients(tmp_path, [1] * len(codes), diagnosis_code=codes)
        prepare_statistic(plan, snapshot).execute({})
        partition_counts.append(len(get_storage(snapshot).selected_partitions))
    assert partition_counts == [2, 2]


@mark_uncovered("a block skips the bound on rows unless one of its patients passes it")
def test_one_patient_over_the_bound_does_not_change_the_method_of_her_block(tmp_path):
    plan, call_counts = compile_plan("SELECT sex, sum(age) FROM visits GROUP BY 1"), []
    for row_count in (1, 60):
        statistic = prepare_statistic(plan, write_patients(tmp_path, [1] * 5000 + [row_count]))
        earlier_count = kernels.get_call_count()
        statistic.execute({})
        call_counts.append(kernels.get_call_count() - earlier_count)
    assert call_counts[0] == call_counts[1]


@mark_uncovered("the estimate omits the bisection and DuckDB")
def test_padding_covers_the_recovery_from_an_engine_error(tmp_path, monkeypatch):
    plan, snapshot = compile_plan("SELECT sum(age) FROM visits"), write_patients(tmp_path, [5] * 40)
    seconds = measure_seconds(plan, snapshot)
    inject_kernel_error(monkeypatch, snapshot, ValueError())
    assert measure_seconds(plan, snapshot) - seconds < plan.patient_seconds
