"""Request files, models, indexes, shared passes, and inputs that no kernel may trust."""

import random
from datetime import date, timedelta
from decimal import Decimal
from unittest import mock

import numpy as np
import pytest

from benchmarks.engine import draw_parameters
from benchmarks.mixed import COSTLY_REQUEST
from benchmarks.models import compile_model
from riverbend.engine.compiled import passes
from riverbend.engine.compiled.executor import compile_plan
from riverbend.engine.compiled.morsels import Morsel, list_morsels
from riverbend.engine.compiled.scalars import tabulation
from riverbend.engine.reference import executor as reference
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.array_groups import list_part_segments
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.tiles.heavy_region import extend_heavy_tiles
from riverbend.storage.tiles.tile_set import TileSet
from riverbend.system.errors import InvalidRequestError
from tests.engine.cases import REQUEST_PATHS, ROOT, write_synthetic_rows
from tests.engine.compiled.guards import guard_memory
from tests.engine.compiled.harness import (
    assert_same_sql,
    assert_same_values,
    compile_here,
    write_limited_rows,
)
from tests.engine.compiled.test_operators import FRAMES, LINKS, build_search_sql, build_window_sql
from tests.examples import OMOP_EXAMPLE_PATHS
from tests.query import clinic
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, make_statistic

PAIR_SQL = "SELECT count(*) FROM visits a JOIN visits b USING (patient_id) WHERE a.age * b.age > 9"
SEARCH_SQL = f"""SELECT sum((SELECT count(*) FROM visits b
  WHERE b.patient_id = a.patient_id AND {LINKS[1]}) % 9) FROM visits a"""
OMOP_PATHS = [*OMOP_EXAMPLE_PATHS, *sorted(ROOT.glob("benchmarks/holdout_omop/*.toml"))]


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("visits"), 30_000, 18_000)


@pytest.fixture(scope="module")
def omop_snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("omop")
    name = create_synthetic_snapshot(load_schema("omop"), 40_000, 1, directory)
    return open_snapshot(directory / name)


def load_batch(path, snapshot):
    statistic = load_request_draft(path).statistic
    batch = [draw_parameters(statistic, random.Random(seed)) for seed in range(2)]
    return compile_statistic(statistic, snapshot.schema), statistic.parameters, snapshot, batch


@pytest.mark.parametrize("path", REQUEST_PATHS, ids=lambda path: path.stem)
def test_request_file(path, snapshot):
    assert_same_values(*load_batch(path, snapshot))


@pytest.mark.parametrize("path", OMOP_PATHS, ids=lambda path: path.stem)
def test_request_file_of_several_tables(path, omop_snapshot):
    assert_same_values(*load_batch(path, omop_snapshot))


@pytest.mark.parametrize(
    ("family", "formula"),
    [("logistic", "is_admitted ~ age + sex"), ("cox", "Surv(days, is_admitted) ~ age + sex")],
)
def test_a_round_of_a_model(family, formula, snapshot):
    sql = """SELECT max(age) AS age, min(sex) AS sex, max(length_of_stay) + 1 AS days,
      bool_or(visit_type = 'inpatient') AS is_admitted FROM visits GROUP BY patient_id"""
    statistic, plan = compile_model(family, formula, sql, bounds={"age": [0, 110]})
    source, domains = random.Random(0), statistic.parameters
    parameters = {
        name: {"text": "fit", "int": 1}.get(domain.type, Decimal(source.randint(1, 900)) / 1000)
        for name, domain in domains.items()
    }
    assert np.count_nonzero(assert_same_values(plan, domains, snapshot, [parameters])) > 5


@pytest.mark.parametrize(
    ("condition", "column"),
    [
        ("diagnosis_code LIKE 'E1%' AND age > 9", "diagnosis_code"),
        (
            "left(diagnosis_code, 3) IN ('I10', 'I50') OR diagnosis_code = 'I25.10'",
            "diagnosis_code",
        ),
        ("diagnosis_code BETWEEN 'J00' AND 'J99'", "diagnosis_code"),
        ("visit_type IN ('emergency', 'inpatient')", "visit_type"),
        ("diagnosis_code LIKE 'E1%' OR age > 9", ""),
        ("diagnosis_code LIKE 'E1%' OR diagnosis_code LIKE 'I1%'", ""),
        ("diagnosis_code BETWEEN 'I00' AND 'J99'", ""),
        ("diagnosis_code NOT LIKE 'E1%' AND diagnosis_code LIKE '_1%'", ""),
        ("visit_type IN ('emergency', 'outpatient')", ""),
        ("diagnosis_code IN (diagnosis_code, 'I10')", ""),
        ("visit_type IN (visit_type, 'inpatient')", ""),
        ("diagnosis_code = diagnosis_code OR diagnosis_code = 'I10'", ""),
        (
            "visit_type = 'emergency' AND patient_id IN "
            "(SELECT patient_id FROM visits WHERE age > 9)",
            "",
        ),
    ],
)
def test_an_index_is_read_only_if_it_has_all_rows(condition, column, snapshot):
    sql = f"SELECT sex, count(*), sum(length_of_stay) FROM visits WHERE {condition} GROUP BY 1"
    assert_same_sql(snapshot, sql, 2)
    run = passes.BoundRun(compile_here(compile_sql(sql), {}, snapshot), {})
    assert run.partition.layout.index_column == column


def test_a_table_without_rows(tmp_path):
    snapshot = clinic.write_tables(clinic.generate_tables(0) | {"people": []}, tmp_path)
    assert_same_sql(snapshot, "SELECT count(*) FROM visits ANTI JOIN people USING (patient_id)")


def test_different_statistics_share_a_pass(snapshot, monkeypatch):
    monkeypatch.setattr(passes, "BLOCK_STEP_COUNT", 20)
    runs, expected = [], []
    for path in REQUEST_PATHS[::12]:
        plan, domains, _, batch = load_batch(path, snapshot)
        statistic = compile_here(plan, domains, snapshot)
        runs += [passes.BoundRun(statistic, parameters) for parameters in batch]
        expected += map(reference.prepare_statistic(plan, snapshot).execute, batch)
    assert len({run.partition for run in runs}) < len(runs) // 2
    for index in range(5):
        passes.scan_morsels(runs, list_morsels(len(snapshot.segments), index, 5))
    for run, values in zip(runs, expected, strict=True):
        np.testing.assert_array_equal(run.read_values(), values)


def test_the_cpu_time_of_a_run_hides_the_real_time_of_heavy_tiles(uneven_snapshot, monkeypatch):
    queries = "SELECT count(*) FROM visits", SEARCH_SQL, PAIR_SQL
    statistics = [compile_here(compile_sql(sql), {}, uneven_snapshot) for sql in queries]
    assert [item.pads_heavy_tiles for item in statistics] == [True, True, False]
    morsels = [x for x in list_morsels(len(uneven_snapshot.segments)) if x.region == "heavy"]

    def read_clock():
        clock[0] += 2**-17
        return clock[0]

    def measure_runs(call_seconds):
        def scan_blocks(*arguments):
            clock[0] += call_seconds
            return driver(*arguments)

        for statistic in statistics:
            statistic.scan_blocks = scan_blocks
        runs = [passes.BoundRun(statistic, {}) for statistic in statistics]
        passes.scan_morsels(runs, morsels, pads_heavy_tiles=True)
        return [run.meter.cpu_seconds for run in runs]

    clock, driver = [1.0], statistics[0].scan_blocks
    monkeypatch.setattr(passes.time, "thread_time", read_clock)
    fast, slow = measure_runs(0), measure_runs(2**-10)
    assert fast[:2] == pytest.approx(slow[:2], abs=1e-9)
    assert slow[2] > fast[2]


def test_no_address_of_a_detached_array_is_used(snapshot, monkeypatch):
    statistic = compile_here(compile_sql("SELECT count(*) FROM visits WHERE age > 9"), {}, snapshot)
    arrays, tile_set = snapshot.get_tile_set(0, statistic.layouts[-1]).arrays, TileSet()
    tile_set.attach_arrays({name: x for name, x in arrays.items() if name != "visits/age"})
    detach_ages = tile_set.attach_arrays({"visits/age": arrays["visits/age"]})
    monkeypatch.setattr(snapshot, "get_tile_set", lambda *_: tile_set)
    run = passes.BoundRun(statistic, {})
    passes.scan_morsels([run], [Morsel(0, "light")])
    assert run.read_values()[0]
    detach_ages()
    with pytest.raises(SnapshotError, match="visits/age"):
        passes.scan_morsels([run], [Morsel(0, "light")])


@pytest.mark.parametrize("run_count", [1, 5])
def test_no_row_decides_how_often_python_calls_the_kernels(run_count, tmp_path, monkeypatch):
    def count_calls(codes):
        (directory := tmp_path / str(len(codes))).mkdir()
        rows = [row | {"diagnosis_code": "I10"} for row in generate_rows(1, 200)]
        rows[: len(codes)] = [
            row | {"diagnosis_code": x} for row, x in zip(rows, codes, strict=False)
        ]
        plan = compile_sql("SELECT count(*) FROM visits WHERE diagnosis_code LIKE 'U07%'")
        statistic = compile_here(plan, {}, write_rows(rows, directory))
        statistic.scan_blocks = mock.Mock(side_effect=statistic.scan_blocks)
        passes.scan_batches([passes.BoundBatch(statistic, [{}]) for _ in range(run_count)], True)
        return statistic.scan_blocks.call_count

    monkeypatch.setattr(passes, "BLOCK_STEP_COUNT", 2)
    assert count_calls([]) == count_calls(["U07.1"]) == count_calls(["U07.1"] * 500)


@pytest.mark.parametrize("limit", ["max_cpu_seconds", "deadline"])
def test_padding_ends_at_a_limit_whenever_it_starts(limit, uneven_snapshot, monkeypatch):
    def read_clock():
        clock[0] += 1e-6
        return clock[0]

    statistic, clock = compile_here(compile_sql(SEARCH_SQL), {}, uneven_snapshot), [0.0]
    monkeypatch.setattr(passes, "time", mock.Mock(thread_time=read_clock, monotonic=read_clock))
    morsels = [Morsel(index, "heavy") for index in range(len(uneven_snapshot.segments))]
    for seconds in (0, 1e-5, 1e-4, 0.003):
        clock[0], run = 0.0, passes.BoundRun(statistic, {}, passes.ScanMeter(**{limit: seconds}))
        passes.scan_morsels([run], morsels, pads_heavy_tiles=True)
        assert run.meter.is_exhausted()
        assert seconds <= clock[0] < seconds + 2 * passes.HEAVY_OVERHEAD_SECONDS


def test_a_batch_past_its_limit_leaves_the_pass_to_the_others(snapshot, monkeypatch):
    def count_kernel_calls(runs, calls, *arguments):
        block_count, _ = call_driver(runs, calls, *arguments)
        call_counts.append(block_count * len(calls))
        return block_count, [block_count] * len(calls)

    # Each call of a kernel counts as 1 s of CPU time.
    call_driver, call_counts = passes._call_driver, []
    clock = mock.Mock(thread_time=lambda: sum(call_counts), monotonic=passes.time.monotonic)
    monkeypatch.setattr(passes, "time", clock)
    monkeypatch.setattr(passes, "_call_driver", count_kernel_calls)
    monkeypatch.setattr(passes, "BLOCK_STEP_COUNT", 20)
    statistic = compile_here(compile_sql("SELECT count(*) FROM visits"), {}, snapshot)
    meters = passes.ScanMeter(1e-9), passes.ScanMeter(), passes.ScanMeter(deadline=0)
    batches = [passes.BoundBatch(statistic, [{}], meter=meter) for meter in meters]
    passes.scan_batches(batches)
    stopped, complete, late = (batch.read_values()[0][0] for batch in batches)
    assert 0 == late < stopped < complete == statistic.execute({})[0]
    assert [meter.is_exhausted() for meter in meters] == [True, False, True]
    assert 0 == meters[2].cpu_seconds < meters[0].cpu_seconds == 1 < meters[1].cpu_seconds


@pytest.mark.parametrize("segment_count", [0, 1, 3, 19])
def test_each_segment_is_whole_in_one_part_that_loads_it(segment_count):
    for part_count in range(1, 25):
        parts = [list_morsels(segment_count, index, part_count) for index in range(part_count)]
        assert [morsel for part in parts for morsel in part] == list_morsels(segment_count)
        for index, part in enumerate(parts):
            segments = {morsel.segment_index for morsel in part}
            assert len(part) == 2 * len(segments) <= 2 * -(-segment_count // part_count)
            assert segments <= set(list_part_segments(segment_count, index, part_count))


def test_heavy_tiles_take_the_time_of_their_capacity(snapshot, monkeypatch):
    statistic = compile_here(compile_sql("SELECT count(*) FROM visits"), {}, snapshot)
    run, times = passes.BoundRun(statistic, {}), [1.0]
    monkeypatch.setattr(
        passes.time, "thread_time", lambda: times.append(times[-1] + 1e-6) or times[-1]
    )
    passes.scan_morsels([run], [Morsel(0, "heavy")], pads_heavy_tiles=True)
    heights = snapshot.get_tile_set(0, run.partition.layout).get_heavy_heights()
    capacity, _ = extend_heavy_tiles(heights, snapshot.schema.get_patient_row_limit())
    seconds = statistic.count_heavy_seconds(capacity) + passes.HEAVY_OVERHEAD_SECONDS
    assert times[-1] - times[2] == pytest.approx(seconds, abs=4e-6)
    assert len(times) > 10


@pytest.mark.parametrize("count", [384, 385, 400])
def test_a_patient_at_the_row_limit_keeps_all_her_groups(count, tmp_path):
    """A heavy kernel skips no step, so its groups fill their arrays."""
    sample = generate_rows(3)[0]
    rows = [
        sample | {"visit_id": x, "admit_date": date(2020, 1, 1) + timedelta(x)}
        for x in range(count)
    ]
    snapshot = write_limited_rows(rows, tmp_path, count)
    sql = "SELECT count(*) FROM (SELECT max(age) FROM visits GROUP BY patient_id, admit_date)"
    plan = compile_statistic(make_statistic(sql, count - 1), snapshot.schema)
    # She is counted among the patients who lose a row.
    assert assert_same_values(plan, {}, snapshot, [{}]).tolist() == [count - 1, 1]


@pytest.mark.parametrize(
    "sql",
    [
        build_window_sql(FRAMES[-1]),
        build_search_sql(LINKS[1]),
        """SELECT a.age, left(b.diagnosis_code, 1) AS chapter, count(DISTINCT a.patient_id),
          median(b.total_cost), sum(a.total_cost::BIGINT // b.age),
          count_if(lower(b.procedure_code) > 'a')
          FROM visits a JOIN visits b USING (patient_id) WHERE a.age + b.age > 9 GROUP BY ALL""",
    ],
    ids=["window", "search", "pairs"],
)
def test_random_bytes_in_any_array_cause_no_stray_access(sql, uneven_snapshot):
    keys = {"chapter": {"values": ["E", "I"]}} if "chapter" in sql else {}
    statistic, source = (
        compile_here(compile_sql(sql, keys=keys), {}, uneven_snapshot),
        np.random.default_rng(0),
    )

    def damage_arrays(arrays):
        for name, array in arrays.items():
            if name.endswith("/offsets"):
                # The tiles beside these overlap others, end before they start, or pass the end.
                array[2:-1:5] = source.choice([0, 40, 2**31, 2**32 - 1], len(array[2:-1:5]))
            elif "/" in name or name == "seeds":
                array.view(np.uint8)[:] = source.integers(0, 256, array.nbytes)

    with guard_memory(damage_arrays):
        assert statistic.execute({}).any()


def test_an_error_for_one_text_does_not_fail_the_run(tmp_path, monkeypatch):
    def evaluate_expression(node, columns, parameters, evaluate=tabulation.evaluate_expression):
        if any("I10" in values for values in columns.values()):
            raise InvalidRequestError("an error of DuckDB")
        return evaluate(node, columns, parameters)

    snapshot = write_rows(generate_rows(3), tmp_path)
    sql = "SELECT count(*) FROM visits WHERE contains(diagnosis_code, '1')"
    plan = compile_sql(f"{sql} AND diagnosis_code <> 'I10'")
    expected = reference.prepare_statistic(plan, snapshot).execute({})
    monkeypatch.setattr(tabulation, "evaluate_expression", evaluate_expression)
    np.testing.assert_array_equal(
        compile_here(compile_sql(sql), {}, snapshot).execute({}), expected
    )


def test_the_first_estimate_for_pairs_on_a_small_snapshot_leaves_time_for_the_margin(tmp_path):
    snapshot = write_rows(generate_rows(0), tmp_path)
    plan = compile_sql(COSTLY_REQUEST["sql"], bounds=COSTLY_REQUEST["bounds"])
    assert 0.1 <= compile_plan(plan, {}, snapshot).estimate_segment_seconds({}) < 2
