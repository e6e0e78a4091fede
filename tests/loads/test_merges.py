"""A merge gives the snapshot of a full import of the resulting rows."""

import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from riverbend.engine.synthetic import generate_batches
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping
from riverbend.importing.patient_lists import parse_patient_list
from riverbend.model.schema import load_schema
from riverbend.owner.state.publications import Publication, decrypt_publication, encrypt_publication
from riverbend.protocol.schema import load_default_schema
from riverbend.protocol.snapshot_calls import ExclusionList
from riverbend.storage import upsert_keys
from riverbend.storage.format import SnapshotError
from riverbend.storage.identifier_map import pack_identifiers, unpack_identifiers
from riverbend.storage.merge_tasks import MergeTask
from riverbend.storage.merging import merge_snapshots
from riverbend.storage.stored_rows import StoredRows
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from riverbend.system.threads import ThreadPool
from tests.loads.clinic import SCHEMA_PATH, load_clinic_schema, write_export, write_patients

VISIT = (1, 10, "2024-01-01", "E11", 1)


def import_rows(directory, is_increment=False, **rows):
    rows = rows if is_increment else {"person": [], "visit": [], "drug": []} | rows
    export = write_export(directory, **rows)
    report = import_files([export], load_clinic_schema(), directory, is_increment=is_increment)
    return report.snapshot_id


def upsert_rows(directory, snapshot_id, keys=(), **rows):
    paths = (directory / snapshot_id, directory, directory / import_rows(directory, True, **rows))
    return merge_snapshots(MergeTask(*map(str, paths), dict(keys))).snapshot_id


@pytest.mark.parametrize(
    "format_id", [str, lambda number: f"P{number}" if number % 7 == 0 else number]
)
def test_thirty_increments_equal_one_full_import(tmp_path, format_id):
    rng, persons, visits, drugs = random.Random(1), {}, {}, {}
    snapshot_id = import_rows(tmp_path)
    for index in range(30):
        patients = [format_id(number) for number in rng.sample(range(40), 6)]
        new_persons = {key: (key, rng.randrange(100)) for key in patients[: index % 3]}
        new_visits = {
            key: (rng.choice(patients), key, f"2024-01-0{rng.randint(1, 2)}", *values)
            for key in map(format_id, rng.sample(range(300), 20))
            for values in [rng.choice([("", ""), (f"C{index}", index / 4)])]
        }
        new_drugs = {
            (key, visit): [(key, visit, dose) for dose in rng.choices(range(3), k=2)]
            for key in patients
            for visit in [rng.choice(["", f"9{key}000"])]
        }
        rows = {"visit": new_visits.values(), "drug": sum(new_drugs.values(), [])}  # noqa: RUF017
        rows |= {"person": new_persons.values()} if new_persons else {}
        snapshot_id = upsert_rows(tmp_path, snapshot_id, {"drug": ("visit_id",)}, **rows)
        persons, visits, drugs = persons | new_persons, visits | new_visits, drugs | new_drugs
    assert 200 < len(visits) < 30 * 20
    drug_rows = [row for rows in drugs.values() for row in rows]
    expected = import_rows(tmp_path, person=persons.values(), visit=visits.values(), drug=drug_rows)
    assert snapshot_id == expected


def test_merge_reads_every_stored_form_of_several_segments(tmp_path):
    schema = load_default_schema()
    rows = pa.Table.from_batches(generate_batches(schema, row_count=20_000, seed=1, variant=0))
    options = {"stores_identifiers": True}
    current = rows[:19_000].to_batches()
    current_id = write_snapshot(current, schema, tmp_path, segment_row_count=5000, **options)
    pq.write_table(rows[18_000:], path := tmp_path / "increment.parquet")
    increment_id = import_files([path], schema, tmp_path, is_increment=True).snapshot_id
    task = MergeTask(*map(str, (tmp_path / current_id, tmp_path, tmp_path / increment_id)))
    expected = write_snapshot(rows.to_batches(), schema, tmp_path, **options)
    assert merge_snapshots(task).snapshot_id == expected


@pytest.mark.parametrize("has_collisions", [False, True])
def test_only_rows_with_an_equal_key_are_replaced(tmp_path, monkeypatch, has_collisions):
    if has_collisions:
        monkeypatch.setattr(upsert_keys, "_hash_values", lambda _, rows: np.zeros(len(rows), "u8"))
    kept = [(1, 1, "2024-01-02", "", 1), (2, 2, "2024-01-01", "", 1), (1, 3, "2024-01-01", "", 2)]
    replaced = [(1, 4, "2024-01-01", "", 1), (1, 5, "2024-01-01", "E11", "")]
    new = [(1, 6, "2024-01-01", "", 1), (1, 7, "2024-01-01", "E11", "")]
    current_id, keys = import_rows(tmp_path, visit=kept + replaced), ("day", "code", "cost")
    merged_id = upsert_rows(tmp_path, current_id, {"visit": keys}, visit=new)
    assert merged_id == import_rows(tmp_path, visit=kept + new)


@pytest.mark.parametrize(
    ("rows", "expected_message"),
    [
        ({"visit": [VISIT, VISIT]}, "repeats a visit_id.*--key"),
        ({"drug": [(1, 10, 5)]}, "no identifier of its rows.*--key"),
        ({"person": [("001", 5)]}, "may be one patient"),
        ({"visit": [(1, "010", *VISIT[2:])]}, "may be one identifier"),
        ({"visit": [(2, "010", *VISIT[2:])]}, "key '10' and the increment '010'"),
        ({"visit": [(1, 20 + n, *VISIT[2:]) for n in range(100)]}, "101 rows in visit"),
    ],
)
def test_ambiguous_or_invalid_increment_is_refused(tmp_path, rows, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        upsert_rows(tmp_path, import_rows(tmp_path, visit=[VISIT]), **rows)


def test_damage_after_the_first_verification_stops_a_merge(tmp_path):
    directory = tmp_path / import_rows(tmp_path, visit=[VISIT])
    rows, path = StoredRows(directory, tmp_path), directory / "segment-0000.bin"
    path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
    with pytest.raises(SnapshotError, match="checksum"):
        list(rows.list_readers("visit", ThreadPool()))


@pytest.mark.parametrize(
    "values", [[None, 2**63 - 1, -(2**63), None, 0], ["7", "007", None], ["0x10"], ["-0"]]
)
def test_identifier_map_keeps_every_spelling(values):
    content = pack_identifiers([pa.array(values)], np.arange(len(values)))
    assert unpack_identifiers(content.tobytes()).to_pylist() == values


UUID = "123e4567-e89b-12d3-a456-426614174000"


@pytest.mark.parametrize(
    ("stored", "listed"),
    [
        (7, " 007\t"),
        ("007", 7),
        (0, "00"),
        (7, '"7.0"'),
        ("José1", "JOSE\u03011"),
        (UUID, f"{{{UUID.upper()}}}"),
    ],
)
def test_exclusion_matches_any_spelling(tmp_path, stored, listed):
    def import_patients(patients, **options):
        export = write_patients(tmp_path, patients)
        return import_files([export], load_clinic_schema(), tmp_path, **options).snapshot_id

    fingerprints = parse_patient_list([listed, "", "999"])
    options = {"exclusion_list": ExclusionList(fingerprints)}
    path = tmp_path / import_patients([stored, 70])
    merged = merge_snapshots(MergeTask(str(path), str(tmp_path), exclusion_list=fingerprints))
    assert (merged.excluded_patient_count, merged.excluded_row_count) == (1, 3)
    assert merged.snapshot_id == import_patients([70], **options)
    assert merged.snapshot_id == import_patients([stored, 70], **options)


@pytest.mark.parametrize(
    "line",
    [
        "'1'",
        "'2",
        "1 2",
        "1 # left",
        "1#x",
        "+1",
        "1.10",
        "person_id",
        "7,Smith",
        "7;8",
        "7\t8",
        "1.23457E+11",
        "7\0",
        "x" * 300,
    ],
)
def test_unclear_line_of_a_patient_list_is_refused(line):
    with pytest.raises(InvalidRequestError, match="line 2"):
        parse_patient_list(["1", line])


@pytest.mark.parametrize("patient", ["1E+3", "NA", "12345678901234567.0", "+7", "a b", "1.10"])
def test_verbatim_identifier_can_be_excluded(tmp_path, patient):
    report = import_files(
        [write_export(tmp_path, person=[(patient, 1), (7, 1)], visit=[], drug=[])],
        load_clinic_schema(),
        tmp_path,
        mapping=Mapping(verbatim_columns=("person_id",)),
        exclusion_list=ExclusionList(parse_patient_list([f'="{patient}"', "8"])),
    )
    assert (report.excluded_patient_count, report.row_count) == (1, 1)


def test_increment_may_omit_tables_but_no_column(tmp_path):
    export, schema = write_export(tmp_path, visit=[VISIT]), load_clinic_schema()
    assert not import_files([export], schema, tmp_path, is_increment=True).notes
    (export / "visit.csv").write_text("person_id,visit_id,day,code\n1,10,2024-01-01,E11\n")
    with pytest.raises(InvalidRequestError, match="cost"):
        import_files([export], schema, tmp_path, is_increment=True)


def test_increment_needs_the_pattern_of_the_dataset(tmp_path):
    text = SCHEMA_PATH.read_text().replace('"text",', '"text", pattern = "E[0-9]+",')
    (path := tmp_path / "strict.toml").write_text(text)
    current = import_files([write_patients(tmp_path, [1])], load_schema(path), tmp_path)
    with pytest.raises(InvalidRequestError, match="columns of visit are not the dataset's"):
        upsert_rows(tmp_path, current.snapshot_id, visit=[(1, 2, "2024-01-01", "ZZ", 1)])


def test_fingerprints_are_those_that_ledgers_hold():
    assert (
        parse_patient_list([7, "José-1", UUID]).hex()
        == "12ae30237b17df14192420bb0e974f458c394dd3678f3b72"
    )


def test_ledger_entry_has_one_length_for_any_number_of_excluded_patients():
    lengths = set()
    for added, leaves_list_incomplete in ((b"", False), (bytes(8), False), (b"\1" * 8000, True)):
        fields = ("operator", "h/clinic", "id", load_clinic_schema(), "0" * 64, False, False)
        publication = Publication(*fields, added, 1000, leaves_list_incomplete)
        entry = encrypt_publication(publication, b"secret")
        assert decrypt_publication(entry, b"secret") == publication
        lengths.add(len(entry.ciphertext))
    assert len(lengths) == 1
