"""The bound on memory covers the lookup tables over the largest dictionary."""

import tracemalloc

import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.memory import compute_min_memory_bytes
from riverbend.engine.prediction import predict_execution
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.owner.compute.memory_shares import divide_available_memory, divide_memory
from riverbend.query.compiler import compile_statistic
from riverbend.query.limits import MAX_DICTIONARY_SIZE
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.tiles.layouts import list_tile_layouts
from tests.engine.test_engine_differential import assert_same_values
from tests.examples import EXAMPLES_DIRECTORY
from tests.privacy.test_code_lists import compile_join
from tests.privacy.test_large_patients import SCHEMA, compile_plan
from tests.privacy.test_stored_row_limits import write_patients
from tests.query.harness import make_statistic

CODE_COUNT = 16_000
PREFIXES = ", ".join(f"('{index}')" for index in range(100, 400))
JOIN_SQL = f"""SELECT count(*) FROM visits JOIN (VALUES {PREFIXES}) t(prefix)
    ON starts_with(diagnosis_code, prefix)"""


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    codes = list(map(str, range(CODE_COUNT)))
    return write_patients(tmp_path_factory.mktemp("codes"), [CODE_COUNT], diagnosis_code=codes)


def measure_largest_bytes(plan, snapshot):
    """Return the peak memory, scaled to the most codes that an import accepts."""
    statistic = prepare_statistic(plan, snapshot := open_snapshot(snapshot.directory))
    snapshot.get_tile_set(0, list_tile_layouts(SCHEMA)[0])
    tracemalloc.start()
    try:
        statistic.execute({})
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    return peak_bytes * MAX_DICTIONARY_SIZE / CODE_COUNT


def build_sql(term, term_count):
    return JOIN_SQL + "".join(" AND " + term.format(index + 2) for index in range(term_count))


@pytest.mark.parametrize(
    ("term", "term_count"),
    [
        ("", 0),
        ("strpos(diagnosis_code, prefix) * {} < age", 3),
        ("replace(diagnosis_code, prefix, '{}') <> '29'", 2),
    ],
)
@pytest.mark.timeout(1800)
def test_bound_covers_the_tables_of_each_constant_row(snapshot, term, term_count):
    plan = compile_plan(build_sql(term, term_count))
    assert assert_same_values(plan, snapshot, {})[0] > 0
    assert measure_largest_bytes(plan, snapshot) < plan.table_bytes


def test_bound_covers_the_matches_of_a_left_out_patient(snapshot):
    plan = compile_join(40, "diagnosis_code <> code")
    assert plan.aggregations[0].max_row_product < CODE_COUNT
    assert measure_largest_bytes(plan, snapshot) < plan.table_bytes


def test_bound_covers_a_table_of_long_texts(tmp_path):
    codes = list(map(str, range(CODE_COUNT)))
    snapshot = write_patients(tmp_path, [1] * CODE_COUNT, diagnosis_code=codes)
    sql = "SELECT count(*) FROM visits WHERE lpad(diagnosis_code, 500, '\U0001f600') LIKE '%7'"
    plan = compile_plan(sql)
    assert measure_largest_bytes(plan, snapshot) < plan.table_bytes


def test_widest_tables_of_the_kernels_fit_one_worker_of_a_node_with_16_gibibytes():
    plan = compile_plan(build_sql("strpos(diagnosis_code, prefix) * {} < age", 3))
    min_bytes = compute_min_memory_bytes(plan.table_bytes)
    assert 8 << 30 < min_bytes <= divide_available_memory(16 << 30, 15 << 30, 1)[0] <= 14 << 30
    assert divide_available_memory(128 << 30, 20 << 30, 3) == (8 << 30, 8 << 30, 4 << 30)


def test_tables_past_the_limit_select_duckdb():
    statistic = make_statistic(build_sql("strpos(diagnosis_code, prefix) * {} < age", 10))
    assert predict_execution(compile_statistic(statistic, SCHEMA), SCHEMA).duckdb_reason


def test_every_example_keeps_4096_rows_and_fits_every_worker_of_a_small_machine():
    paths = list(EXAMPLES_DIRECTORY.rglob("*.toml"))
    assert len(paths) > 30
    for path in paths:
        schema = load_schema("omop") if path.parent.name == "omop" else SCHEMA
        plan = compile_statistic(load_request_draft(path).statistic, schema)
        assert compute_min_memory_bytes(plan.table_bytes) <= min(divide_memory(4 << 30, 4)), path
        for aggregation in plan.aggregations:
            assert aggregation.max_unchecked_rows >= 4096, path
            assert not aggregation.limits_stored_rows, path
