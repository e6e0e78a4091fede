"""SQL on identifiers gives DuckDB's answer for the source rows, or is refused."""

import itertools
import random

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from riverbend.model.schema import Column, Schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage import shared_identifiers
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.engine.test_engine_differential import assert_same_values
from tests.query.harness import make_statistic

COLUMNS = (
    Column("person", "identifier"),
    Column("visit", "identifier", nullable=True, belongs_to_patient=True),
    Column("previous", "identifier", nullable=True, belongs_to_patient=True),
    Column("age", "integer", maximum=999),
)
TABLES = tuple(Schema(name, "person", COLUMNS) for name in ("visits", "labs"))
SCHEMA = Schema("clinic", "person", (), tables=TABLES)
ID_ONLY_SQL = [
    "SELECT count(DISTINCT visit) FROM visits",
    "SELECT count(*) FROM visits a JOIN labs b ON a.visit = b.visit AND a.person <> b.person",
    "SELECT count(*) FROM (SELECT 1 FROM visits WHERE visit IS NOT NULL GROUP BY visit)",
    "SELECT count(*) FROM labs WHERE visit IN (SELECT visit FROM visits)",
]


def create_batch(person=(), visit=(), previous=None):
    columns = {"person": person, "visit": visit, "previous": previous or [None] * len(person)}
    return pa.record_batch(columns | {"age": pa.array(range(len(person)), pa.int64())})


def write_tables(directory, **batches):
    batches = {"labs": []} | batches
    return open_snapshot(directory / write_snapshot(batches, SCHEMA, directory))


def assert_equals_source(sql, directory, visits, labs):
    snapshot = write_tables(directory, visits=[visits], labs=[labs])
    with duckdb.connect() as database:
        database.register("visits", pa.table(visits)).register("labs", pa.table(labs))
        (expected,) = database.execute(sql).fetchone()
    plan = compile_statistic(make_statistic(sql), snapshot.schema)
    assert assert_same_values(plan, snapshot, {}, sql)[0] == expected


@pytest.mark.parametrize("sql", ID_ONLY_SQL)
def test_an_identifier_stands_for_its_patient_only_if_none_is_shared(sql, tmp_path):
    distinct = create_batch([1, 1, 2, 3, 4], [71, 71, 72, None, None])
    assert_equals_source(sql, tmp_path, distinct, distinct)
    shared = create_batch([1, 2, 3, 4], [71, 71, 72, 72])
    with pytest.raises(InvalidRequestError, match="person"):
        assert_equals_source(sql, tmp_path, shared, shared)
    advised_sql = "SELECT count(DISTINCT (person, visit)) FROM visits"
    assert_equals_source(advised_sql, tmp_path, shared, shared)


@pytest.mark.parametrize("value", [7, -7, 2**63 - 1])
def test_a_value_that_one_patient_shares_is_refused_across_tables_and_types(value, tmp_path):
    visits, labs = create_batch([1, 3], [value, 8]), create_batch(["2", "3"], [str(value), "8"])
    with pytest.raises(InvalidRequestError, match=f"visit '{value}' occurs for person '1' and '2'"):
        write_tables(tmp_path, visits=[visits], labs=[labs])


def test_no_one_patient_changes_the_published_schema(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_identifiers, "_TASK_BYTES", 16)

    def find_schema(rows):
        try:
            return write_tables(tmp_path, visits=[create_batch(*zip(*rows, strict=True))]).schema
        except InvalidRequestError:
            return None

    source, schemas = random.Random(0), set()
    for _ in range(40):
        rows = [(person, source.randrange(16)) for person in 2 * list(range(4))]
        schemas.add(schema := find_schema(rows))
        is_shared = any(a[0] != b[0] and a[1] == b[1] for a, b in itertools.combinations(rows, 2))
        assert (schema == SCHEMA) != is_shared
        for person in range(4):
            neighbour = find_schema([row for row in rows if row[0] != person])
            assert schema is None or neighbour in (None, schema)
    assert len(schemas) == 3


def test_colliding_fingerprints_are_not_a_shared_value(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "riverbend.storage.identifiers.hash_texts", lambda texts: np.zeros(len(texts), np.uint64)
    )
    assert write_tables(tmp_path, visits=[create_batch([1, 2], ["a", "b"])]).schema == SCHEMA


@pytest.mark.parametrize(
    ("visit", "previous"),
    [
        (["b", "aa"], None),
        (["V9", "V10"], None),
        ([10, 9, -9, -10], ["a", "b", "c", "d"]),
        (["1001", "1000", "0999"], ["1000", None, None]),
    ],
)
def test_integers_are_ordered_by_value_and_texts_by_bytes(visit, previous, tmp_path):
    sql = """SELECT sum(age) FROM (SELECT age FROM visits
        QUALIFY row_number() OVER (PARTITION BY person ORDER BY visit) = 1)"""
    visits = create_batch([1] * len(visit), visit, previous)
    assert_equals_source(sql, tmp_path, visits, visits.slice(0, 1))


@pytest.mark.parametrize(
    "source",
    [
        "JOIN visits b ON a.person = b.person AND b.visit = a.previous",
        "JOIN labs b ON a.person = b.person AND a.previous <> b.visit",
        "LEFT JOIN labs b ON (a.person, a.previous) = (b.person, b.visit) WHERE b.age IS NULL",
        "WHERE (person, previous) IN (SELECT person, visit FROM labs)",
        "WHERE NOT EXISTS (FROM labs b WHERE a.person = b.person AND b.previous = a.visit)",
        "WHERE visit IS DISTINCT FROM previous",
    ],
)
def test_identifiers_of_different_names_match_within_a_patient(source, tmp_path):
    generator, people = random.Random(1), [index // 5 for index in range(200)]
    previous = [generator.choice([None, *range(5 * item, 5 * item + 7)]) for item in people]
    rows = create_batch(people, range(200), previous)
    assert_equals_source(f"SELECT sum(a.age) FROM visits a {source}", tmp_path, rows, rows)


@pytest.mark.parametrize(
    ("condition", "message"),
    [
        ("a.previous = b.visit", "person"),
        ("a.person = b.person AND a.previous < b.visit", "only be compared with = or <>"),
        ("a.person = b.person AND a.person = b.visit", "is an identifier"),
    ],
)
def test_other_comparisons_of_different_identifiers_are_refused(condition, message):
    statistic = make_statistic(f"SELECT count(*) FROM visits a JOIN visits b ON {condition}")
    with pytest.raises(InvalidRequestError, match=message):
        compile_statistic(statistic, SCHEMA)
