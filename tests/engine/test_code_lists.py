"""Lists of concept ids and patterns equal DuckDB."""

import pytest

from riverbend.engine import executor
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from tests.engine.cases import write_synthetic_rows
from tests.engine.test_engine_differential import assert_same_values
from tests.query.harness import compile_sql, make_statistic

CONCEPT_IDS = [201826, 320128, 5]
PARAMETERS = {"concept": {"type": "int", "values": CONCEPT_IDS}}
LOCAL_IDS = range(2_000_000_000, 2_000_001_500, 3)


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("omop")
    name = create_synthetic_snapshot(load_schema("omop"), 40_000, 1, directory)
    return open_snapshot(directory / name)


def compile_omop(sql, snapshot):
    statistic = make_statistic(sql, 5, parameters=PARAMETERS if "$concept" in sql else {})
    return compile_statistic(statistic, snapshot.schema)


@pytest.mark.parametrize(
    "condition",
    [
        "visit_concept_id IN (9201, 262)",
        "9203 = visit_concept_id",
        "visit_concept_id IN (9201, 5083)",
        "visit_concept_id NOT IN (9201, 262)",
        "visit_concept_id + 1 IN (9203, 262)",
        "visit_concept_id IN (9201, 9457, 1, 2, 3, 4, 5, 74737)",
        "discharged_to_concept_id IN (8863, 1, 2, 3, 4, 5, 6)",
    ],
)
def test_index_answers_only_its_declared_values(condition, snapshot):
    plan = compile_omop(f"SELECT count(*) FROM visit_occurrence WHERE {condition}", snapshot)
    assert assert_same_values(plan, snapshot, {})[0] > 0


@pytest.mark.parametrize(
    "rows",
    [
        "(201826, 1), (NULL, 2), (0, 3), (-1, 4), (32902, 5)",
        "(320128, 1), (201826, 2), (320128, 3), (0, 4), (0, 5)",
        "($concept, 1), (201826, $concept % 7), (32908, 3)",
        ", ".join(f"({key}, {key % 7})" for key in [*LOCAL_IDS, 32902]),
    ],
    ids=["distinct", "repeated", "parameter", "long"],
)
@pytest.mark.parametrize("key", ["condition_concept_id", "condition_status_concept_id"])
@pytest.mark.parametrize("kind", ["INNER", "LEFT", "ANTI"])
def test_join_with_concept_ids_equals_duckdb(kind, key, rows, snapshot):
    measures = "count(*)" if kind == "ANTI" else "count(*), count(weight), sum(weight)"
    plan = compile_omop(
        f"SELECT {measures} FROM condition_occurrence {kind} JOIN (VALUES {rows}) t(id, weight) "
        f"ON id = {key}",
        snapshot,
    )
    prepared = executor.prepare_statistic(plan, snapshot)
    for parameters in [{"concept": item} for item in CONCEPT_IDS] if "$" in rows else [{}]:
        expected = assert_same_values(plan, snapshot, parameters)
        assert expected[0] > 0
        assert prepared.execute(parameters).tolist() == expected.tolist()


@pytest.mark.parametrize(
    "condition", ["diagnosis_code LIKE pattern", "weight < 5 AND diagnosis_code LIKE pattern"]
)
def test_long_list_of_patterns_equals_duckdb(condition, tmp_path):
    snapshot = write_synthetic_rows(tmp_path, 500, 500)
    rows = ", ".join(f"('{letter}{n}%', {n % 7})" for letter in "EIJKN" for n in range(10, 40))
    plan = compile_sql(
        f"SELECT sum(weight) FROM visits JOIN (VALUES {rows}) t(pattern, weight) ON {condition}"
    )
    assert assert_same_values(plan, snapshot, {})[0] > 0
