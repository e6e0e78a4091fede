import datetime
import itertools
import os

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from riverbend.storage import spill as snapshot_spill
from riverbend.storage.encoding import MAX_PATIENT_ROW_COUNT
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import create_staging_directory, write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.data.samples import SCHEMA, generate_table, list_histories, read_snapshot, write_schema

TABLE = generate_table(6_000)


def replace_column(table, name, values):
    return table.set_column(table.schema.get_field_index(name), name, pa.array(values))


def write_and_read(directory, schema, **columns):
    batch = pa.RecordBatch.from_pydict(columns)
    return read_snapshot(directory, write_snapshot([batch], schema, directory))


@pytest.mark.parametrize("has_ties", [False, True])
def test_id_is_independent_of_row_order_and_batching(tmp_path, monkeypatch, has_ties):
    table = TABLE
    if has_ties:
        table = replace_column(table, "visit_id", [1] * len(table))
        table = replace_column(table, "admit_date", [datetime.date(2020, 1, 1)] * len(table))
    expected_id = write_snapshot(table.to_batches(), SCHEMA, tmp_path, segment_row_count=2_000)
    monkeypatch.setattr(snapshot_spill, "RUN_ROW_COUNT", 1_000)
    shuffled = table.take(np.random.default_rng(0).permutation(len(table))).to_batches(333)
    assert write_snapshot(shuffled, SCHEMA, tmp_path, segment_row_count=2_000) == expected_id
    assert list_histories(read_snapshot(tmp_path, expected_id)) == list_histories(table)
    assert len(open_snapshot(tmp_path / expected_id).segments) >= 3


def test_derived_arrays_agree_with_the_rows(tmp_path):
    snapshot = open_snapshot(tmp_path / write_snapshot(TABLE.to_batches(), SCHEMA, tmp_path))
    snapshot.verify()
    (segment,), (batch,) = snapshot.segments, snapshot.read_batches()
    starts = batch["_ordinal"].to_numpy() == 0
    assert (segment.read_array("starts") == starts).all()
    assert list(segment.read_array("ranks")) == [starts[:n].sum() for n in range(0, 6_000, 64)]
    month = snapshot.columns["admit_date.month"]
    expected_months = [(d.year - 1970) * 12 + d.month - 1 for d in batch["admit_date"].to_pylist()]
    assert list(segment.read_codes(month) + month.minimum) == expected_months
    assert snapshot.columns["visit_id"].is_increasing


def test_removing_a_patient_changes_no_other_patients_order_or_seed(tmp_path):
    def list_rows(table):
        rows = read_snapshot(tmp_path, write_snapshot(table.to_batches(), SCHEMA, tmp_path))
        return {tuple(row.values()) for row in rows.drop_columns("patient_id").to_pylist()}

    # The first patient alone has a code that shifts all others, and a non-numeric identifier.
    is_first = pc.equal(TABLE["patient_id"], TABLE["patient_id"][0])
    table = TABLE
    for name, value in (("diagnosis_code", "A00.0"), ("visit_id", "x"), ("patient_id", "y")):
        table = replace_column(table, name, pc.if_else(is_first, value, table[name].cast("string")))
    assert list_rows(TABLE.filter(pc.invert(is_first))) < list_rows(table)


@pytest.mark.parametrize("identifier_format", ["{}", "P{:05}", "{:x}-a"])
def test_patients_with_equal_rows_get_uniform_seeds(tmp_path, identifier_format):
    schema = write_schema(tmp_path, 'flag = { type = "boolean" }')
    people = [identifier_format.format(number) for number in range(8_000)]
    seeds = write_and_read(tmp_path, schema, person=people, flag=[True] * 8_000)["_seed"]
    assert (np.abs(np.bincount(seeds.to_numpy() >> 13) - 1_000) < 130).all()


def test_identifiers_keep_their_order_and_equality_across_columns(tmp_path):
    schema = write_schema(
        tmp_path,
        'visit = { type = "identifier" }\nprevious = { type = "identifier", nullable = true }\n'
        'position = { type = "integer", min = 0, max = 9 }',
    )
    visits = sorted(["-10", "-9", "2", "07", "10", "V9", "V10"])
    rows = write_and_read(
        tmp_path,
        schema,
        person=[1] * 7,
        visit=visits,
        previous=[None, *visits[:-1]],
        position=range(7),
    )
    assert rows["position"].to_pylist() == rows["visit"].to_pylist() == list(range(7))
    assert rows["previous"].to_pylist() == [None, *range(6)]


def test_identifiers_with_equal_hashes_remain_different_patients(tmp_path):
    schema = write_schema(tmp_path, "")
    rows = write_and_read(tmp_path, schema, person=["7", "007", "A7", "B7", "7"])
    assert len(rows["person"].unique()) == 4


@pytest.mark.parametrize(
    ("visits", "expected_flags"),
    [([1, 2, 1], (True, True)), ([2, 1, 1], (False, True)), ([1, 1, 2], (False, False))],
)
def test_identifier_flags(tmp_path, visits, expected_flags):
    columns = 'visit = { type = "identifier" }\nday = { type = "integer", min = 0, max = 9 }'
    schema = write_schema(tmp_path, columns, 'order_column = "day"')
    batch = pa.RecordBatch.from_pydict({"person": [1, 1, 2], "visit": visits, "day": [0, 1, 2]})
    column = open_snapshot(tmp_path / write_snapshot([batch], schema, tmp_path)).columns["visit"]
    assert (column.is_increasing, column.is_unique) == expected_flags


def test_largest_patient_is_stored_and_a_larger_one_refused(tmp_path):
    schema, count = write_schema(tmp_path, 'visit = { type = "identifier" }'), MAX_PATIENT_ROW_COUNT
    rows = write_and_read(tmp_path, schema, person=[0] * count, visit=range(count))
    assert rows["visit"].to_pylist() == list(range(count))
    with pytest.raises(InvalidRequestError, match=f"person '0' has {count + 1} rows"):
        write_and_read(tmp_path, schema, person=[0] * (count + 1), visit=range(count + 1))


def test_empty_input_and_null_only_text(tmp_path):
    assert open_snapshot(tmp_path / write_snapshot([], SCHEMA, tmp_path)).row_count == 0
    columns = 'code = { type = "text", nullable = true }\n[[indexes]]\ncolumn = "code"'
    rows = write_and_read(tmp_path, write_schema(tmp_path, columns), person=[1], code=[None])
    assert rows["code"].to_pylist() == [None]


@pytest.mark.parametrize(
    ("name", "value"), [("age", 111), ("age", -1), ("age", None), ("sex", "X")]
)
def test_value_outside_the_schema_is_refused_and_leaves_no_files(tmp_path, name, value):
    table = replace_column(TABLE, name, [value, *TABLE[name].to_pylist()[1:]])
    with pytest.raises(InvalidRequestError, match=f"column {name} has"):
        write_snapshot(table.to_batches(), SCHEMA, tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_too_many_distinct_texts_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("riverbend.storage.values.MAX_DICTIONARY_SIZE", 100)
    with pytest.raises(InvalidRequestError, match="diagnosis_code has more than 100 distinct"):
        write_snapshot(TABLE.to_batches(), SCHEMA, tmp_path)


def test_snapshot_appears_only_after_its_files_are_synced(tmp_path, monkeypatch):
    synced_inodes = {False: set(), True: set()}

    def record_sync(descriptor):
        is_visible = any(not path.name.startswith(".") for path in tmp_path.iterdir())
        synced_inodes[is_visible].add(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", record_sync)
    directory = tmp_path / write_snapshot(TABLE.to_batches(), SCHEMA, tmp_path)
    paths = itertools.chain([directory], directory.iterdir())
    assert synced_inodes[False] == {path.stat().st_ino for path in paths}
    assert synced_inodes[True] == {tmp_path.stat().st_ino}


def test_writing_again_repairs_the_snapshot_and_removes_only_abandoned_staging(tmp_path):
    directory = tmp_path / write_snapshot(TABLE.to_batches(), SCHEMA, tmp_path)
    (directory / "segment-0000.bin").write_bytes(b"damaged")
    with create_staging_directory(tmp_path) as active_directory:
        (tmp_path / ".staging-abandoned").mkdir()
        write_snapshot(TABLE.to_batches(), SCHEMA, tmp_path)
        assert set(tmp_path.iterdir()) == {directory, active_directory}
    open_snapshot(directory).verify()
