"""No Unicode spelling of one identifier makes two patients."""

import unicodedata

import pyarrow as pa
import pytest

from riverbend.storage.identifiers import hash_identifiers
from riverbend.storage.snapshot import read_manifest
from riverbend.system.errors import InvalidRequestError
from tests.data.exports import create_value_schema, import_export

IDENTIFIERS = ["Müller-1", "José-2", "각-3"]


def create_csv(patients, values):
    return "person,value\n" + "".join(f"{a},{b}\n" for a, b in zip(patients, values, strict=True))


def create_parquet(patients, values):
    return pa.table({"person": patients, "value": values})


def count_patients(directory, report):
    _, manifest = read_manifest(directory / report.snapshot_id)
    return sum(segment.patient_count for segment in manifest.segments)


@pytest.mark.parametrize("create_file", [create_csv, create_parquet])
@pytest.mark.parametrize("mapping", ["", 'verbatim_columns = ["person", "value"]'])
def test_decomposed_identifiers_give_the_snapshot_of_composed_ones(tmp_path, create_file, mapping):
    schema = create_value_schema(tmp_path, '"identifier"')
    mixed = IDENTIFIERS + [unicodedata.normalize("NFD", text) for text in IDENTIFIERS]
    expected = import_export(tmp_path, schema, create_file(IDENTIFIERS * 2, IDENTIFIERS * 2))
    report = import_export(tmp_path, schema, create_file(mixed, mixed), mapping)
    assert count_patients(tmp_path, report) == len(IDENTIFIERS)
    assert report.snapshot_id == expected.snapshot_id


def test_decomposed_replacement_is_composed(tmp_path):
    schema = create_value_schema(tmp_path, '"identifier"')
    mapping = '[values.person]\n"old-1" = "Jose\\u0301-2"'
    report = import_export(tmp_path, schema, create_csv(["old-1", "José-2"], [1, 2]), mapping)
    assert count_patients(tmp_path, report) == 1


@pytest.mark.parametrize("padding", "\u2003\u3000\u2060\u202a\u00ad\u2028")
def test_unicode_padding_is_removed(tmp_path, padding):
    schema = create_value_schema(tmp_path, '"identifier"')
    report = import_export(tmp_path, schema, create_csv(["P1", f"{padding}P1{padding}"], [1, 2]))
    assert (report.row_count, count_patients(tmp_path, report)) == (2, 1)


@pytest.mark.parametrize(
    "spellings",
    [
        ("12", "\uff11\uff12"),
        ("12", "\u0660\u0661\u0662"),
        ("P12", "\uff3012"),
        ("P12", "P1\u200b2"),
        ("1 2", "1\u00a02"),
        ("1-2", "1\u20132"),
        ("1-2", "1\u22122"),
        ("1STRASSE", "1straße"),
        ("1É", "1e\u0301"),
    ],
)
def test_spellings_that_may_be_one_identifier_are_refused(tmp_path, spellings):
    schema = create_value_schema(tmp_path, '"identifier"')
    others = list(range(100, 400))
    content = create_csv([*spellings, *others], [1, 2, *others])
    for ambiguous_content in (content, create_csv([1, 1], spellings)):
        with pytest.raises(InvalidRequestError, match=r"Unicode.*verbatim_columns"):
            import_export(tmp_path, schema, ambiguous_content)
    report = import_export(tmp_path, schema, content, 'verbatim_columns = ["person"]')
    assert count_patients(tmp_path, report) == 2 + len(others)
    assert len(set(hash_identifiers(pa.array(spellings)))) == 1
