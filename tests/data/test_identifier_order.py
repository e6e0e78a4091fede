"""Each identifier column has its SQL order, whatever the patient's other columns contain."""

import itertools
import random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError
from riverbend.model.schema import Column, Schema, load_schema
from riverbend.query.analysis.identifier_uses import reads_identifier_order
from riverbend.query.compiler import compile_statistic
from riverbend.storage.identifiers import compute_sort_keys
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.test_engine_differential import assert_same_values
from tests.query.harness import make_statistic

IDENTIFIERS = [Column(name, "identifier") for name in ("patient_id", "visit_id", "claim_id")]
SCHEMA = Schema("visits", "patient_id", (*IDENTIFIERS, Column("age", "integer", maximum=110)))
SEVERAL_TABLES = Schema("dataset", "patient_id", (), tables=(SCHEMA,))
CONFLICTING_ROWS = [(9, "9", 1), (10, "10", 20), (11, "R11", 100)]
SUBQUERY = "FROM visits b WHERE a.patient_id = b.patient_id"


def write_patients(patients, schema, directory):
    rows = [(index, *row) for index, patient in enumerate(patients) for row in patient]
    batch = pa.record_batch(list(zip(*rows, strict=True)), [item.name for item in SCHEMA.columns])
    snapshot_id = write_snapshot({"visits": [batch]}, schema, directory, segment_row_count=1)
    return open_snapshot(directory / snapshot_id)


def sum_over_patients(call, snapshot):
    sql = f"SELECT sum(x) FROM (SELECT {call} AS x FROM visits GROUP BY patient_id)"
    plan = compile_statistic(make_statistic(sql), snapshot.schema)
    return assert_same_values(plan, snapshot, {}, sql)[0]


def test_integers_keep_their_order_although_one_is_also_in_a_column_of_text(tmp_path):
    snapshot = write_patients([[(9, "9", 1), (10, "R10", 20), (11, "R11", 100)]], SCHEMA, tmp_path)
    assert sum_over_patients("arg_min(age, visit_id)", snapshot) == 1
    assert sum_over_patients("max(age) FILTER (visit_id = claim_id)", snapshot) == 1


@pytest.mark.parametrize("schema", [SCHEMA, SEVERAL_TABLES])
def test_conflicting_orders_are_both_kept(tmp_path, schema):
    snapshot = write_patients([CONFLICTING_ROWS] * 2, schema, tmp_path)
    assert snapshot.schema == replace(schema, compares_identifiers=False, declared_schema=schema)
    assert sum_over_patients("arg_min(age, visit_id)", snapshot) == 2
    assert sum_over_patients("arg_min(age, claim_id)", snapshot) == 40


def test_one_patient_does_not_decide_compares_identifiers(tmp_path):
    patients = [[(1, "A", 0)], CONFLICTING_ROWS]
    with pytest.raises(InvalidRequestError, match=r"patient_id '1' .* compares_identifiers = fa"):
        write_patients(patients, SCHEMA, tmp_path)
    snapshot = write_patients(patients, replace(SCHEMA, compares_identifiers=False), tmp_path)
    assert sum_over_patients("arg_min(age, visit_id)", snapshot) == 1


def test_a_schema_file_declares_compares_identifiers(tmp_path):
    (path := tmp_path / "schema.toml").write_text(
        'name = "dataset"\nprivacy_unit = "id"\ncompares_identifiers = false\n'
        '[tables.visits.columns]\nid = { type = "identifier" }'
    )
    assert not load_schema(path).compares_identifiers


@pytest.mark.parametrize(
    "condition",
    [
        "visit_id = claim_id",
        "visit_id IS DISTINCT FROM claim_id",
        "nullif(visit_id, claim_id) IS NULL",
        f"visit_id IN (SELECT claim_id {SUBQUERY})",
        f"EXISTS ({SUBQUERY} AND a.visit_id <> b.claim_id)",
    ],
)
def test_only_compares_identifiers_allows_a_mixed_comparison(condition):
    statistic = make_statistic(f"SELECT count(*) FROM visits a WHERE {condition}")
    assert not reads_identifier_order(compile_statistic(statistic, SCHEMA))
    with pytest.raises(InvalidRequestError, match="compares_identifiers = false"):
        compile_statistic(statistic, replace(SCHEMA, compares_identifiers=False))


@pytest.mark.parametrize(
    ("clause", "expected"),
    [
        ("QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY {}) = 1", True),
        ("QUALIFY lag(sex) OVER (PARTITION BY patient_id ORDER BY admit_date, {}) = 'F'", True),
        ("QUALIFY max({0}) OVER (PARTITION BY patient_id) = {0}", True),
        (f"WHERE age = (SELECT arg_min(b.age, b.{{}}) {SUBQUERY})", True),
        (f"WHERE EXISTS ({SUBQUERY} AND b.sex = 'F' AND a.{{0}} < b.{{0}})", True),
        (f"WHERE EXISTS ({SUBQUERY} AND b.sex = 'F' AND a.{{0}} <> b.{{0}})", False),
        (f"WHERE (SELECT count(DISTINCT b.{{}}) {SUBQUERY}) > 1", False),
    ],
)
def test_only_an_ordered_identifier_is_detected(clause, expected):
    for name in ("visit_id", "age"):
        statistic = make_statistic(f"SELECT count(*) FROM (FROM visits a {clause.format(name)})")
        plan = compile_statistic(statistic, load_schema("visits"))
        assert reads_identifier_order(plan) == (expected and name == "visit_id")


def test_random_columns_keep_their_order_and_equality():
    source, texts = random.Random(0), ["-2", "-1", "2", "9", "10", "11", "100", "09", "1a", "R"]
    patients = [[source.sample(texts, 3) for _ in range(3)] for _ in range(500)]
    identifiers = pa.array(np.ravel(patients))
    indexes = np.arange(len(identifiers))
    keys, conflicting_indexes = compute_sort_keys(identifiers, indexes // 9, indexes // 3 % 3)
    assert len(conflicting_indexes)
    for index, (columns, rows) in enumerate(zip(patients, keys.reshape(-1, 3, 3), strict=True)):
        values_by_type = {int: set(), str: set()}
        for column, row in zip(columns, rows, strict=True):
            column_type = int if set(column) <= set(texts[:7]) else str
            values_by_type[column_type].update(column)
            assert [column[i] for i in row.argsort()] == sorted(column, key=column_type)
        common = values_by_type[int] & values_by_type[str]
        assert (index in conflicting_indexes) == (sorted(common) != sorted(common, key=int))
        if index not in conflicting_indexes:
            for first, second in itertools.combinations(
                zip(np.ravel(columns), rows.flat, strict=True), 2
            ):
                assert (first[0] == second[0]) == (first[1] == second[1])
