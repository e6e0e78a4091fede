"""An import leaves out the patients of an exclusion list."""

import hashlib

import pyarrow as pa
import pytest
from msgspec.structs import replace

from riverbend.importing.exclusions import compute_tokens, parse_identifiers
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping
from riverbend.model.schema import load_schema
from riverbend.protocol.exclusion_calls import ExclusionList
from riverbend.storage.snapshot import read_manifest
from riverbend.system.errors import InvalidRequestError

KEY = bytes(range(32))
UUID = "123e4567-e89b-12d3-a456-426614174000"
SCHEMA_TEXT = """
name = "clinic"
privacy_unit = "patient_id"
[tables.people.columns]
patient_id = {type = "identifier"}
age = {type = "integer", min = 0, max = 120}
[tables.stays.columns]
patient_id = {type = "identifier"}
ward = {type = "text"}
"""


def build_list(lines, version=""):
    return ExclusionList(KEY, compute_tokens(parse_identifiers(lines), KEY).tobytes(), version)


def import_patients(directory, patients, **options):
    (source := directory / "source").mkdir(parents=True)
    (directory / "schema.toml").write_text(SCHEMA_TEXT)
    rows = "".join(f"{patient},40\n" for patient in patients)
    (source / "people.csv").write_text("patient_id,age\n" + rows)
    (source / "stays.csv").write_text("patient_id,ward\n" + 2 * rows.replace(",40", ",east"))
    return import_files([source], load_schema(directory / "schema.toml"), directory, **options)


@pytest.mark.parametrize(
    ("stored", "listed"),
    [
        ("7", "7"),
        ("7", 7),
        ("007", " 7\r"),
        ("7", "007"),
        ("7", '"7"'),
        ("7", "7.0"),
        ("0", "00"),
        ("-7", "-7"),
        ("P7", "p7"),
        ("12345678901234567890123", "12345678901234567890123"),
        (UUID, UUID.upper()),
        ("Jos\u00e9 1", '"Jose\u0301 1"'),
    ],
)
def test_the_snapshot_equals_that_of_an_export_without_the_patient(stored, listed, tmp_path):
    others = ["17", "70", "Q7"] if stored[0].isalpha() else ["17", "70", "71"]
    exclusion_list = build_list([listed, "", "999"])
    report = import_patients(
        tmp_path / "a", [stored, *others], exclusion_list=exclusion_list, expected_rows=12
    )
    _, manifest = read_manifest(tmp_path / "a" / report.snapshot_id)
    expected_id = import_patients(tmp_path / "b", others).snapshot_id
    assert replace(manifest, source_row_counts={}) == read_manifest(tmp_path / "b" / expected_id)[1]
    assert report.source_row_counts == {"people": 4, "stays": 8}
    assert (report.row_count, report.table_row_counts) == (9, {"people": 3, "stays": 6})
    assert "3 rows were left out, which belong to 1 of the 2 excluded patients" in report.notes


@pytest.mark.parametrize("listed", [UUID, f'="{UUID}"'])
@pytest.mark.parametrize("verbatim_columns", [(), ("patient_id",)])
def test_a_uuid_matches_with_and_without_its_punctuation(listed, verbatim_columns, tmp_path):
    report = import_patients(
        tmp_path,
        [UUID, UUID.replace("4000", "4001")],
        mapping=Mapping(verbatim_columns=verbatim_columns),
        exclusion_list=build_list([listed]),
    )
    assert report.row_count == 3


def test_the_manifest_has_the_version_of_the_list(tmp_path):
    report = import_patients(tmp_path, ["1"], exclusion_list=build_list(["1"], "version"))
    assert report.row_count == 0
    assert read_manifest(tmp_path / report.snapshot_id)[1].exclusion_version == "version"


@pytest.mark.parametrize("line", ["1,2", "1 2", "1\t2", "'1'", "+1", "1.10", "1E+3", "#1", "1 # x"])
def test_an_unclear_line_is_refused_with_its_number(line):
    with pytest.raises(InvalidRequestError, match="line 2"):
        parse_identifiers(["5", line])


def test_one_text_is_no_list():
    with pytest.raises(InvalidRequestError, match="expected a list"):
        parse_identifiers("123")


def test_tokens_never_change_and_depend_on_the_key():
    texts = pa.array(["7", "-7", "P7", UUID, "Jos\u00e9"])
    tokens = compute_tokens(texts, KEY)
    assert hashlib.sha256(tokens.tobytes()).hexdigest()[:16] == "930e2f41d6d4941d"
    assert list(compute_tokens(pa.array([7, -7]), KEY)) == list(tokens[:2])
    assert not set(tokens) & set(compute_tokens(texts, bytes(32)))
