"""Joins with lists of codes fit the default deadline, and a machine with 8 GB."""

import pytest

from riverbend.engine.memory import compute_min_memory_bytes
from riverbend.engine.prediction import find_longer_deadline
from riverbend.engine.reference import executor as reference
from riverbend.owner.compute.memory_shares import choose_worker_count, divide_memory
from riverbend.query.compiler import compile_statistic
from riverbend.query.limits import MAX_PATIENT_BYTES
from tests.engine.test_engine_differential import assert_same_values
from tests.privacy.test_large_patients import SCHEMA
from tests.privacy.test_stored_row_limits import write_patients
from tests.query.harness import make_statistic

CODES = [f"{letter}{number}" for letter in "EICJKN" for number in range(10, 80)]
POSITION_TEST = "strpos(diagnosis_code, code) = 1"
UNDOTTED_TEST = "upper(left(replace(diagnosis_code, '.', ''), length(code))) = code"
LAPTOP_BYTES = int(7.6 * 2**30)


def compile_join(code_count, condition):
    values = ", ".join(f"('{code}', {n % 6 + 1})" for n, code in enumerate(CODES[:code_count]))
    statistic = make_statistic(f"""SELECT count(*) FROM (SELECT sum(weight) AS score FROM (
        SELECT DISTINCT patient_id, code, weight
        FROM visits JOIN (VALUES {values}) t(code, weight) ON {condition}
    ) GROUP BY patient_id) WHERE score > 0""")
    return compile_statistic(statistic, SCHEMA)


def test_long_list_fits_the_default_deadline():
    plan = compile_join(400, POSITION_TEST)
    assert find_longer_deadline(plan, SCHEMA) is None


def test_limit_on_stored_rows_replaces_that_of_the_join(tmp_path):
    snapshot = write_patients(tmp_path, [3, 4096, 4097], diagnosis_code=["E11.9"] * 8196)
    assert assert_same_values(compile_join(400, POSITION_TEST), snapshot, {}).tolist() == [2, 1]


def test_duckdb_executes_a_short_list_within_a_small_share(tmp_path):
    plan = compile_join(20, UNDOTTED_TEST)
    memory_bytes = compute_min_memory_bytes(plan.duckdb_bytes)
    assert memory_bytes < divide_memory(LAPTOP_BYTES, 8)[0]
    snapshot = write_patients(tmp_path, [3, 500], diagnosis_code=["e11.9"] * 503)
    assert reference.prepare_statistic(plan, snapshot, 0.01).execute({})[0] == 2
    database = reference._open_database(reference.os.getpid())
    [(limit,)] = database.execute("SELECT current_setting('memory_limit')").fetchall()
    assert float(limit.removesuffix(" MiB")) == pytest.approx(plan.duckdb_bytes / 2**20, abs=1)


@pytest.mark.parametrize("core_count", [1, 4, 8, 64])
@pytest.mark.parametrize("memory_bytes", [LAPTOP_BYTES, 12 << 30, 16 << 30, 128 << 30])
def test_default_worker_count_leaves_a_worker_for_the_widest_plan(memory_bytes, core_count):
    worker_count = choose_worker_count(memory_bytes, core_count)
    assert worker_count >= min(core_count, 2 if memory_bytes == LAPTOP_BYTES else 8)
    shares = divide_memory(memory_bytes, worker_count)
    assert shares[0] >= compute_min_memory_bytes(MAX_PATIENT_BYTES)
