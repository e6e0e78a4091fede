"""Import notes the stored codes that a filter on the usual spelling would not find."""

import pytest

from riverbend.importing.importer import import_files
from tests.data.samples import SCHEMA

HEADER = ";".join(column.name for column in SCHEMA.columns)


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        ("E119;99213", None),
        ("E11.9;", None),
        ("'E11.9;99213", "diagnosis_code has 1 distinct value outside its pattern"),
        ("E11,9;99213", "diagnosis_code has 1 distinct value outside its pattern"),
        ("E11 9;99213", "diagnosis_code has 1 distinct value outside its pattern"),
        ("E11.9;'99213", "procedure_code has 1 distinct value with a leading apostrophe"),
        ("E11.9;99,213", "procedure_code has 1 distinct value with a leading apostrophe"),
    ],
)
def test_an_unusual_code_gets_a_note(codes, expected, tmp_path):
    rows = (f"{i};{i};2024-01-15;inpatient;2;60;F;{codes};;;100.00;home\n" for i in range(1, 4))
    export = tmp_path / "visits.csv"
    export.write_text(f"{HEADER}\n{''.join(rows)}")
    notes = import_files([export], SCHEMA, tmp_path / "snapshots").notes
    assert [expected in note for note in notes] == ([True] if expected else [])
