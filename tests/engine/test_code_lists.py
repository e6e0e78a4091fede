"""Lists of concept ids and patterns equal DuckDB, and use an index or a lookup table."""

import random
from unittest import mock

import pytest

from benchmarks.engine import draw_parameters
from riverbend.engine import executor
from riverbend.engine.operators import constants
from riverbend.engine.operators.planner import bind_relation
from riverbend.engine.operators.storage import get_storage
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from tests.engine.cases import ROOT, write_synthetic_rows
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
    "path", sorted((ROOT / "benchmarks/holdout_omop").iterdir()), ids=lambda path: path.stem
)
def test_holdout_equals_duckdb(path, snapshot):
    statistic = load_request_draft(path).statistic
    plan = compile_statistic(statistic, snapshot.schema)
    assert_same_values(plan, snapshot, draw_parameters(statistic, random.Random(0)))


@pytest.mark.parametrize(
    ("condition", "is_indexed"),
    [
        ("visit_concept_id IN (9201, 262)", True),
        ("9203 = visit_concept_id", True),
        ("visit_concept_id IN (9201, 5083)", False),
        ("visit_concept_id NOT IN (9201, 262)", False),
        ("visit_concept_id + 1 IN (9203, 262)", False),
        ("visit_concept_id IN (9201, 9457, 1, 2, 3, 4, 5, 74737)", False),
        ("discharged_to_concept_id IN (8863, 1, 2, 3, 4, 5, 6)", False),
    ],
)
def test_index_answers_only_its_declared_values(condition, is_indexed, snapshot):
    plan = compile_omop(f"SELECT count(*) FROM visit_occurrence WHERE {condition}", snapshot)
    assert assert_same_values(plan, snapshot, {})[0] > 0
    scan = bind_relation(Binder({}, {}, {}), get_storage(snapshot), plan.aggregations[0].input)
    assert (scan.cost < 0.1) == is_indexed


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
def test_join_with_concept_ids_is_a_lookup(kind, key, rows, snapshot):
    measures = "count(*)" if kind == "ANTI" else "count(*), count(weight), sum(weight)"
    plan = compile_omop(
        f"SELECT {measures} FROM condition_occurrence {kind} JOIN (VALUES {rows}) t(id, weight) "
        f"ON id = {key}",
        snapshot,
    )
    prepared = executor.prepare_statistic(plan, snapshot)
    for parameters in [{"concept": item} for item in CONCEPT_IDS] if "$" in rows else [{}]:
        with mock.patch.object(constants, "bind_join", side_effect=AssertionError):
            expected = assert_same_values(plan, snapshot, parameters)
        assert expected[0] > 0
        assert prepared.execute(parameters).tolist() == expected.tolist()


@pytest.mark.parametrize(
    "condition", ["diagnosis_code LIKE pattern", "weight < 5 AND diagnosis_code LIKE pattern"]
)
def test_long_list_of_patterns_is_bound_in_linear_time(condition, tmp_path):
    snapshot = write_synthetic_rows(tmp_path, 500, 500)
    rows = ", ".join(f"('{letter}{n}%', {n % 7})" for letter in "EIJKN" for n in range(10, 40))
    plan = compile_sql(
        f"SELECT sum(weight) FROM visits JOIN (VALUES {rows}) t(pattern, weight) ON {condition}"
    )
    assert plan.duckdb_reason is None
    apply = Binder.apply_function
    with mock.patch.object(Binder, "apply_function", autospec=True, side_effect=apply) as spy:
        assert assert_same_values(plan, snapshot, {})[0] > 0
    assert spy.call_count < 10 * 150
