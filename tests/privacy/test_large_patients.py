"""What answer times and failures reveal about a patient with many rows."""

import multiprocessing
import resource
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.memory import keep_freed_memory
from riverbend.engine.synthetic import generate_batches
from riverbend.query.analysis.pattern_checks import estimate_compilation_time
from riverbend.query.compiler import compile_statistic
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.writer import write_snapshot
from tests.data.samples import UNLIMITED_SCHEMA as SCHEMA
from tests.query.harness import make_statistic
from tests.simulation.hospital_model import (
    HospitalModel,
    create_statistic,
    create_unmeasured_statistic,
)
from tests.simulation.timing_campaign import COVERED_CASES, compute_accuracy, list_log_ratios

PAIR_CASE = COVERED_CASES["mean over pairs, 1,500 rows"]
PAIR_SQL = """SELECT count(*) FROM (SELECT {}(a.total_cost - b.total_cost) AS m
    FROM visits a JOIN visits b USING (patient_id) WHERE a.age + b.age > 3 GROUP BY patient_id
) WHERE m > 1"""


def compile_plan(sql):
    return compile_statistic(make_statistic(sql), SCHEMA)


def write_patient(directory, row_count):
    """Return the directory of a snapshot with one patient."""
    table = pa.Table.from_batches(generate_batches(SCHEMA, row_count, 0))
    index = table.schema.get_field_index(SCHEMA.privacy_unit)
    table = table.set_column(index, SCHEMA.privacy_unit, pa.array(np.ones(row_count, np.int64)))
    return directory / write_snapshot(table.to_batches(), SCHEMA, directory)


def test_waits_outside_the_scan_do_not_change_the_time_of_a_long_job():
    def measure_wait(other_seconds):
        hospital = HospitalModel()
        hospital.draw_stall_seconds = lambda *_: other_seconds
        work = hospital.submit_run(create_statistic(2.5), 0.06)
        hospital.run_for(30)
        return hospital.get_wait(work)

    assert measure_wait(0.002) == measure_wait(0.04) < 30


def test_scan_that_outlasts_its_padding_on_starved_cores_is_a_noised_overrun():
    def measure_wait(seed):
        hospital, statistic = HospitalModel(seed), create_unmeasured_statistic(0.06, 1)
        hospital.slowdowns = dict.fromkeys(hospital.workers, 10)
        work = hospital.submit_run(statistic, 1.0)
        hospital.run_for(30)
        assert statistic.account.spent_evidence
        return hospital.get_wait(work)

    assert np.std([measure_wait(seed) for seed in range(100)]) > 3.5 * 0.06


@pytest.mark.parametrize("strategy", ["tuned", "hedge", "queued hedge"])
@pytest.mark.parametrize("field", ["slowdown", "replica_slowdown"])
def test_starved_cores_hide_a_patient_whose_slowed_time_is_covered(field, strategy):
    case = PAIR_CASE._replace(patient_seconds=PAIR_CASE.patient_seconds / 10, **{field: 10})
    assert compute_accuracy(list_log_ratios(case, strategy, 40)) < 0.61


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="her time is 10 times the estimate")
def test_answer_time_does_not_reveal_the_largest_patient_on_starved_cores():
    assert compute_accuracy(list_log_ratios(PAIR_CASE._replace(slowdown=10), "tuned", 20)) < 0.61


def test_a_scan_that_waits_past_its_padding_hides_its_duration():
    def measure_wait(seed, cpu_seconds):
        hospital = HospitalModel(seed)
        hospital.slowdowns = dict.fromkeys(hospital.workers, 10)
        work = hospital.submit_run(create_unmeasured_statistic(0.06, 1), cpu_seconds)
        hospital.run_for(30)
        return hospital.get_wait(work)

    # Her 6 ms take 60 ms on these cores, which equals the estimate for one patient.
    waits, waits_with_patient = (
        [measure_wait(seed, cpu_seconds) for seed in range(40)] for cpu_seconds in (1.0, 1.006)
    )
    assert np.mean(np.less.outer(waits, waits_with_patient)) < 0.61


def test_forty_statistics_do_not_reveal_a_covered_patient():
    assert compute_accuracy(list_log_ratios(PAIR_CASE, "tuned", 20, statistic_count=40)) < 0.61


@pytest.mark.parametrize(
    "condition",
    [
        "regexp_replace({0}, '[Qb]*Q[Qb]{{300}}z|[Qb]', 'x', 'g') = 'x'",
        "regexp_replace({0}, '[Qb]*Q([Qb]{{20}})(?i){{15}}z|[Qb]', 'x', 'g') = 'x'",
        "regexp_replace(replace(regexp_replace(lpad(diagnosis_code, 0, 'a'), '^', '{1}'), "
        "'c', 'Q'), '[Qb]*Q[Qb]{{300}}z|[Qb]', 'x', 'g') = 'x'",
    ],
)
def test_padding_covers_a_replacement_that_rescans_the_text_of_her_code(condition):
    text = "".join(np.random.default_rng(0).choice(["b", "c"], 800))
    condition = condition.format(f"replace('{text}', 'c', if(diagnosis_code > '', 'Q', 'R'))", text)
    plan = compile_plan(f"SELECT count(*) FROM visits WHERE {condition}")
    # One such call was measured to take 25 ms.
    assert min(plan.text_call_seconds, plan.duckdb_patient_seconds) > 0.025


@pytest.mark.parametrize(
    "pattern", [r"\C{1,99}" * 90, "a{0,999}" * 9, r"\pL{13}"], ids=["bytes", "optional", "letters"]
)
def test_padding_covers_a_pattern_that_only_her_row_causes_to_be_compiled(pattern):
    plan = compile_plan(f"""SELECT count(*) FROM (SELECT max(total_cost) AS cost FROM visits
        GROUP BY patient_id) WHERE regexp_matches(cost::VARCHAR, '{pattern}')""")
    # Each statement compiles the pattern, and she can add one statement.
    seconds = estimate_compilation_time(pattern) / 1e9
    assert plan.duckdb_patient_seconds > seconds > 0.001


def try_scans_with_little_memory(sql, directories, is_short_at_start):
    """Return whether each scan succeeds if the process can get only 2 MiB more."""
    plan, outcomes = compile_plan(sql), []
    statistics = [prepare_statistic(plan, open_snapshot(item)) for item in directories]
    keep_freed_memory()
    for statistic in statistics:
        # A node derives the tiles in another process.
        statistic.snapshot.get_tile_set(0, list_tile_layouts(SCHEMA)[0])
    if not is_short_at_start:
        statistics[0].execute({})
    byte_count = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (byte_count + (2 << 20),) * 2)
    for statistic in statistics:
        try:
            outcomes.append(len(statistic.execute({})) > 0)
        except (MemoryError, OSError, ImportError, duckdb.OutOfMemoryException):
            outcomes.append(False)
    return outcomes


WINDOW_SQL = """SELECT count(*) FROM (SELECT rank() OVER (PARTITION BY patient_id
    ORDER BY total_cost * age, hba1c) AS n FROM visits) WHERE n = 3"""
TEXT_SQL = "SELECT count(*) FROM visits WHERE lpad(total_cost::VARCHAR, 900, 'a') LIKE '%7'"
UNRESERVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is not reserved")


@pytest.mark.parametrize(
    ("sql", "row_count", "is_short_at_start"),
    [
        *((PAIR_SQL.format(name), 1500, item) for name in ("median", "stddev") for item in (0, 1)),
        *((WINDOW_SQL, MAX_PATIENT_ROW_COUNT, item) for item in (0, 1)),
        pytest.param(TEXT_SQL, 16_384, 0, marks=UNRESERVED),
    ],
    ids=range(7),
)
def test_lack_of_memory_does_not_reveal_a_patient(tmp_path, sql, row_count, is_short_at_start):
    directories = [write_patient(tmp_path, count) for count in (1, row_count)]
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        call = pool.apply_async(try_scans_with_little_memory, [sql, directories, is_short_at_start])
        assert call.get(120) == [not is_short_at_start] * 2
