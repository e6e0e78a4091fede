"""The engine equals DuckDB bit for bit. --engine-seeds N runs a longer campaign."""

import contextlib
import subprocess
import sys
import zlib

import numpy as np
import pytest

from riverbend.engine import executor
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.engine.prediction import predict_execution
from riverbend.engine.reference import executor as reference
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.tiles.tile_set import LIGHT_ROW_LIMIT
from riverbend.system.errors import InvalidRequestError
from tests.engine.cases import REQUEST_PATHS, ROOT, load_case, write_synthetic_rows
from tests.engine.compiled.harness import omit_heavy_kernels
from tests.engine.earlier_forms import write_earlier_forms
from tests.query.generator import QueryGenerator, generate_case, generate_rows, write_rows
from tests.query.harness import compile_sql, make_statistic
from tests.query.test_sql_refusals import list_valid_queries

SEEDS_PER_DATASET = 25


def pytest_generate_tests(metafunc):
    if "first_seed" in metafunc.fixturenames:
        seed_count = metafunc.config.getoption("--engine-seeds", 400)
        metafunc.parametrize("first_seed", range(0, seed_count, SEEDS_PER_DATASET))


@pytest.fixture(scope="module", params=[0, 2])
def synthetic_snapshot(request, tmp_path_factory):
    with write_earlier_forms() if request.param else contextlib.nullcontext():
        return write_synthetic_rows(
            tmp_path_factory.mktemp("engine"), 60_000, 35_000, variant=request.param
        )


def prepare_quickly(plan, snapshot, instruction_set=None):
    """Like prepare_statistic, without the kernels for heavy patients if snapshot has none."""
    is_light = snapshot.manifest.max_patient_row_count <= LIGHT_ROW_LIMIT
    with omit_heavy_kernels() if is_light else contextlib.nullcontext():
        return executor.prepare_statistic(plan, snapshot, instruction_set)


def assert_same_values(plan, snapshot, parameters, context=""):
    """Compare in the instruction set and with the number of parts that the plan selects."""
    expected = reference.prepare_statistic(plan, snapshot).execute(parameters)
    number, names = zlib.crc32(repr(plan.aggregations).encode()), list_instruction_sets()
    name, part_count = names[number % len(names)], 1 + number // len(names) % 3
    prepared = prepare_quickly(plan, snapshot, name)
    parts = [prepared.execute_batch([parameters], i, part_count)[0] for i in range(part_count)]
    np.testing.assert_array_equal(sum(parts), expected, f"{name}: {context}")
    return expected


def assert_same_batch_values(plan, snapshot, parameters, seed):
    """Compare runs that have all, some or no values in common with separate executions."""
    drawn = QueryGenerator(f"batch {seed}", False).generate_parameters()
    batch = [parameters, {name: drawn[name] for name in parameters}, parameters]
    batch += [parameters | {name: drawn[name]} for name in parameters]
    if not parameters:
        return
    prepared = prepare_quickly(plan, snapshot)
    expected = [prepared.execute(item) for item in batch]
    np.testing.assert_array_equal(prepared.execute_batch(batch), expected, f"seed {seed}")


def test_generated_statistics(first_seed, tmp_path):
    shape = first_seed // SEEDS_PER_DATASET % 4
    rows = generate_rows(first_seed, patient_count=500 if shape == 3 else 30)
    if shape == 1:
        # Identifiers that increase with the date, as most hospitals' do, take other paths.
        rows.sort(key=lambda row: row["admit_date"])
        rows = [{**row, "visit_id": index} for index, row in enumerate(rows)]
    has_earlier_forms = first_seed // SEEDS_PER_DATASET // 4 % 2
    with write_earlier_forms() if has_earlier_forms else contextlib.nullcontext():
        snapshot = write_rows(rows, tmp_path, segment_row_count=150 if shape == 0 else 10**6)
    nonzero_count = 0
    for seed in range(first_seed, first_seed + SEEDS_PER_DATASET):
        statistic, plan, parameters = generate_case(seed)
        values = assert_same_values(plan, snapshot, parameters, f"seed {seed}:\n{statistic.sql}")
        assert_same_batch_values(plan, snapshot, parameters, seed)
        nonzero_count += values.any()
    assert nonzero_count >= 5


@pytest.mark.parametrize("path", REQUEST_PATHS, ids=lambda path: path.stem)
def test_a_run_has_its_values_in_any_batch_and_after_any_run(path, synthetic_snapshot):
    plan, batch = load_case(path)[0], [load_case(path, seed)[1] for seed in (0, 1, 2, 1)]
    assert predict_execution(plan, synthetic_snapshot.schema).duckdb_reason is None
    expected = reference.prepare_statistic(plan, synthetic_snapshot).execute_batch(batch[:3])
    prepared = executor.prepare_statistic(plan, synthetic_snapshot)
    np.testing.assert_array_equal(list(map(prepared.execute, batch[:3])), expected)
    parts = [prepared.execute_batch(batch, index, 2) for index in range(2)]
    np.testing.assert_array_equal(np.sum(parts, 0), [*expected, expected[1]])


@pytest.mark.parametrize("static_condition", ["true", "sex = 'F'"])
@pytest.mark.parametrize("codes", ["'I50', 'J44', 'N18'", "'C18', 'C34'"])
def test_a_batch_shares_entries_that_are_not_in_row_order(
    codes, static_condition, synthetic_snapshot
):
    """With min_age = 0, a run computes the groups of the entries that the next run filters."""
    plan = compile_sql(
        f"""SELECT count(*) FROM visits WHERE patient_id IN (SELECT patient_id FROM visits
          WHERE left(diagnosis_code, 3) IN ({codes}) AND {static_condition} AND age >= $min_age)""",
        parameters={"min_age": {"type": "int", "min": 0, "max": 110}},
    )
    batch = [{"min_age": age} for age in (0, 70, 0, 50)]
    oracle = reference.prepare_statistic(plan, synthetic_snapshot)
    expected = [oracle.execute(parameters) for parameters in batch]
    assert expected[0][0] > expected[1][0] > 0
    values = executor.prepare_statistic(plan, synthetic_snapshot).execute_batch(batch)
    np.testing.assert_array_equal(values, expected)


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT year(admit_date), age // 40 AS band, length_of_stay % 3 AS stay,
          systolic_bp % 3 AS pressure, total_cost::BIGINT % 3 AS remainder,
          sex, count(*) FROM visits GROUP BY ALL""",
        """SELECT sex, sum(age), sum(age + 1), sum(length_of_stay), sum(age // 3), sum(age % 7),
          var_pop(total_cost), var_pop(systolic_bp), median(age) FROM visits GROUP BY 1""",
        """SELECT sex, visit_type, discharge_status, count(hba1c), count(systolic_bp),
          count_if(age > 50), count_if(age > 50 AND total_cost > 99), count(procedure_code),
          count_if(age > length_of_stay) FROM visits WHERE age > 9 GROUP BY ALL""",
        # Several partitions, whose entries have or lack the columns that are added up.
        """SELECT year(admit_date), sex, count(*), count(hba1c), avg(age) FROM visits
          WHERE diagnosis_code LIKE 'J%' AND age > 9 GROUP BY ALL""",
        """SELECT year(admit_date), count(*), count(procedure_code) FROM visits
          WHERE diagnosis_code LIKE 'J%' GROUP BY ALL""",
        "SELECT sex, count(DISTINCT patient_id) FROM visits WHERE age > 9 GROUP BY 1",
        "SELECT discharge_status, count(DISTINCT patient_id) FROM visits WHERE age > 9 GROUP BY 1",
    ],
)
def test_totals_that_share_passes(sql, synthetic_snapshot):
    names = [name for name in ("band", "stay", "pressure", "remainder") if f" AS {name}" in sql]
    keys = {name: {"min": 0, "max": 2, "step": 1} for name in names}
    assert assert_same_values(compile_sql(sql, 3, keys=keys), synthetic_snapshot, {}).any()


def test_every_documented_construct(tmp_path):
    snapshot, compared_count = write_rows(generate_rows(1, patient_count=60), tmp_path), 0
    for sql in list_valid_queries():
        if "$" in sql:
            continue
        try:
            plan = compile_sql(sql, 3)
        except InvalidRequestError:
            continue
        assert_same_values(plan, snapshot, {}, sql)
        compared_count += 1
    assert compared_count >= 150


OTHER_SCHEMA = """
table = "visits"
privacy_unit = "person"
indexes = [{ column = "code", prefix_length = 1, columns = [] }, { column = "ward" }]
[columns]
person = { type = "identifier" }
stay = { type = "identifier", nullable = true, belongs_to_patient = true }
day = { type = "date", min = 2018-01-01, max = 2024-12-31, nullable = true }
score = { type = "integer", min = -3, max = 3, nullable = true }
is_urgent = { type = "boolean" }
is_insured = { type = "boolean", nullable = true }
ward = { type = "text", values = ["e", "d", "c", "b", "a"], nullable = true }
code = { type = "text", nullable = true, examples = ["A1", "A2", "B1", "C1", "D1", "E1", "G1"] }
balance = { type = "decimal(14,3)", min = -9e9, max = 9e9, nullable = true }
"""
OTHER_FILTERS = (
    "true",
    "code LIKE 'A%'",
    "code IN ('E1', 'G1') AND is_urgent",
    "ward = 'b' AND (day IS NULL OR score > 1)",
    "NOT is_insured",
)
OTHER_QUERIES = """
SELECT ward, is_insured, year(day), count(*), sum(score), count(stay) FROM r GROUP BY ALL;
SELECT score, count(DISTINCT person), count(DISTINCT person) FILTER (balance > 0) FROM r GROUP BY 1;
SELECT year(d), sum(s), count(*) FILTER (n > 1 AND b < 0) FROM (
  SELECT max(day) d, min(score) s, count(DISTINCT stay) n, sum(balance) b FROM r GROUP BY person)
  GROUP BY 1;
SELECT w, count_if(n > 1), count_if(s > 1), count(d) FROM (
  SELECT ward w, count(*) n, sum(score) s, min(day) FILTER (is_urgent) d FROM r
  GROUP BY person, ward) GROUP BY 1;
SELECT ward, count(*) FROM (FROM r QUALIFY
  row_number() OVER (PARTITION BY person ORDER BY day DESC NULLS FIRST, score) = 1) GROUP BY 1;
SELECT is_insured, sum(CASE WHEN ward = 'a' THEN 7 WHEN ward < 'd' THEN -2 END) FROM (
  FROM r UNION ALL FROM r WHERE is_urgent UNION ALL FROM visits WHERE score = 1) GROUP BY 1;
SELECT count(*) FROM r WHERE EXISTS (FROM visits b WHERE b.person = r.person AND b.day > r.day);
SELECT count(*) FROM r JOIN visits b USING (person) WHERE b.score BETWEEN r.score - 1 AND r.score;
SELECT ward, count(*) FROM (FROM r QUALIFY
  day - lag(day) OVER (PARTITION BY person ORDER BY day NULLS FIRST) < 90) GROUP BY 1;
SELECT count(*) FROM (FROM r QUALIFY
  sum(score) OVER (PARTITION BY person ORDER BY day DESC RANGE INTERVAL 99 DAY PRECEDING) > 0)
"""


@pytest.mark.parametrize("order_column", ["day", "score", ""])
def test_other_column_types_and_layouts(order_column, tmp_path):
    """Nullable order columns and identifiers, Booleans, 1 to 3 planes, and a posting list."""
    (tmp_path / "schema.toml").write_text(f'order_column = "{order_column}"' + OTHER_SCHEMA)
    schema = load_schema(tmp_path / "schema.toml")
    snapshot = write_synthetic_rows(tmp_path, 20_000, 12_000, schema)
    snapshot.verify()
    for query in OTHER_QUERIES.split(";"):
        has_values = False
        for condition in OTHER_FILTERS:
            sql = f"WITH r AS (FROM visits WHERE {condition}) {query}"
            plan = compile_statistic(make_statistic(sql, 2), schema)
            has_values |= assert_same_values(plan, snapshot, {}, sql).any()
        assert has_values


@pytest.mark.parametrize("function", ["quantile_cont", "quantile_disc"])
def test_a_patients_quantile_is_equal_in_the_last_bit(function, synthetic_snapshot):
    plan = compile_sql(
        f"""
        SELECT (q * 1e15)::BIGINT % 101 AS remainder, count(*) FROM (
          SELECT {function}(total_cost % 900, 0.3)::DOUBLE AS q FROM visits GROUP BY patient_id)
        GROUP BY 1""",
        keys={"remainder": {"min": 0, "max": 100, "step": 1}},
    )
    assert assert_same_values(plan, synthetic_snapshot, {}).all()


def test_a_lookup_accepts_codes_that_are_wider_than_their_encoding(synthetic_snapshot):
    plan = compile_sql("""
        SELECT count(*) FROM (FROM visits QUALIFY
          row_number() OVER (PARTITION BY patient_id ORDER BY age) % 3 = 0
          OR sum(sex = 'F') OVER (PARTITION BY patient_id ORDER BY age) % 2 = 1)""")
    assert assert_same_values(plan, synthetic_snapshot, {})[0] > 0


def test_an_empty_snapshot_gives_zeros(tmp_path):
    plan, parameters = load_case(REQUEST_PATHS[0])
    values = executor.prepare_statistic(plan, write_synthetic_rows(tmp_path, 0, 100)).execute(
        parameters
    )
    assert values.tolist() == [0] * plan.release.value_count


def test_a_patient_with_many_pairs_keeps_max_rows(tmp_path):
    row = generate_rows(0)[0]
    rows = [{**row, "patient_id": min(index, 1), "age": index} for index in range(100)]
    plan = compile_sql(
        "SELECT count(*) FROM visits a JOIN visits b USING (patient_id) WHERE a.age <> b.age"
    )
    assert assert_same_values(plan, write_rows(rows, tmp_path), {})[0] == 50


def test_the_executor_imports_no_heavy_library():
    names = "{'duckdb', 'pyarrow'}"
    code = f"import sys, riverbend.engine.executor; print(*{names} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], cwd=ROOT, text=True).split() == []
