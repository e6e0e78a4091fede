"""The schema key patient_row_limit, which bounds the largest patient of every snapshot."""

import collections

import msgspec
import pyarrow as pa
import pytest
from msgspec.structs import replace

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.importing.importer import import_files
from riverbend.model.schema import load_schema, validate_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.validation import validate_manifest
from riverbend.system.errors import InvalidRequestError
from tests.data.samples import SCHEMA, UNLIMITED_SCHEMA, write_schema
from tests.privacy.test_large_patients import PAIR_SQL
from tests.query.harness import make_statistic

COLUMN = 'is_urgent = { type = "boolean" }'


def import_patient(directory, row_count, limit, **options):
    schema = write_schema(directory, COLUMN, f"patient_row_limit = {limit}")
    (directory / "events.csv").write_text("person,is_urgent\n1,no\n" + "2,yes\n" * row_count)
    report = import_files([directory / "events.csv"], schema, directory, **options)
    return open_snapshot(directory / report.snapshot_id)


def test_only_the_visits_schema_lowers_the_default_limit():
    assert SCHEMA.get_patient_row_limit() == 16_384
    assert UNLIMITED_SCHEMA.get_patient_row_limit() == 100_000
    assert {table.get_patient_row_limit() for table in load_schema("omop").tables} == {1, 100_000}


def test_import_refuses_a_patient_with_too_many_texts_of_her_own(tmp_path):
    schema, path = write_schema(tmp_path, 'code = { type = "text" }'), tmp_path / "events.csv"
    path.write_text("person,code\n1,A0\n" + "".join(f"2,A{index}\n" for index in range(258)))
    with pytest.raises(InvalidRequestError, match="one patient has 257 values of code"):
        import_files([path], schema, tmp_path)


def test_an_absent_limit_is_not_encoded():
    assert b"patient_row_limit" not in msgspec.json.encode(UNLIMITED_SCHEMA)


@pytest.mark.parametrize("on_invalid", ["stop", "skip"])
def test_import_refuses_a_patient_above_the_limit(tmp_path, on_invalid):
    assert import_patient(tmp_path, 5, 5).row_count == 6
    with pytest.raises(InvalidRequestError, match=r"'2' has 6 rows.*limit is 5.*patient_row_limit"):
        import_patient(tmp_path, 6, 5, on_invalid=on_invalid)


def test_a_manifest_above_its_limit_is_refused(tmp_path):
    manifest = import_patient(tmp_path, 5, 5).manifest
    with pytest.raises(SnapshotError, match="patient_row_limit"):
        validate_manifest(replace(manifest, schema=replace(manifest.schema, patient_row_limit=4)))


@pytest.mark.parametrize("value", ["0", "-1", "100_001", "1.5", "2\none_row_per_patient = true"])
def test_an_invalid_limit_is_refused(tmp_path, value):
    with pytest.raises(InvalidRequestError, match="patient_row_limit"):
        write_schema(tmp_path, COLUMN, f"patient_row_limit = {value}")


def test_a_dataset_of_several_tables_has_no_limit_of_its_own():
    with pytest.raises(InvalidRequestError, match=r"belong under \[tables.NAME\]"):
        validate_schema(replace(load_schema("omop"), patient_row_limit=5))


@pytest.mark.parametrize(
    "sql", [PAIR_SQL.format("max"), "SELECT sex, avg(total_cost) FROM visits GROUP BY sex"]
)
def test_the_limit_changes_neither_release_nor_aggregations(sql):
    expected = compile_statistic(make_statistic(sql), UNLIMITED_SCHEMA)
    for limit in (2, 16_384):
        plan = compile_statistic(make_statistic(sql), replace(SCHEMA, patient_row_limit=limit))
        assert plan.release == expected.release
        for first, second in zip(plan.aggregations, expected.aggregations, strict=True):
            # These only shorten the padding.
            assert replace(first, max_pair_counts=second.max_pair_counts) == second


@pytest.mark.parametrize("schema_name", ["visits", "omop", "synthea"])
def test_synthetic_data_stays_within_the_limit(tmp_path, schema_name):
    schema = load_schema(schema_name)
    tables = tuple(
        table if table.one_row_per_patient else replace(table, patient_row_limit=3)
        for table in schema.list_tables()
    )
    schema = replace(schema, tables=tables) if schema.tables else tables[0]
    snapshot = open_snapshot(tmp_path / create_synthetic_snapshot(schema, 5000, 0, tmp_path))
    snapshot.verify()
    assert snapshot.row_count == 5000
    row_counts = []
    for table in tables:
        rows = pa.Table.from_batches(snapshot.get_table(table.table).read_batches())
        row_counts += collections.Counter(rows[schema.privacy_unit].to_pylist()).values()
    assert max(row_counts) == 3
