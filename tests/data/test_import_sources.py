"""Copies of files, durations and invalid texts change no imported value."""

import gzip

import pyarrow as pa
import pytest

from riverbend.system.errors import InvalidRequestError
from tests.data.exports import create_value_schema, import_values
from tests.data.test_import_kinds import create_csv, create_table
from tests.data.test_import_values import CONCEPT

RESULT = '"decimal(12,3)", min = -1_000_000, max = 1_000_000'


@pytest.mark.parametrize("is_table_name", [True, False])
@pytest.mark.parametrize(
    "suffixes",
    [
        *((".csv", suffix) for suffix in (".csv.bak", ".csv~", ".csv.gz", "_old.csv")),
        *((".csv", suffix) for suffix in (" - Copy.csv", " (1).csv", " copy 2.csv")),
        ("/a.csv", "_old/a.csv"),
    ],
)
def test_copy_beside_a_file_is_refused(tmp_path, is_table_name, suffixes):
    name = create_value_schema(tmp_path, CONCEPT).table if is_table_name else "part-1"
    content = b"person,value\n1,5\n"
    files = {name + s: gzip.compress(content) if s.endswith("gz") else content for s in suffixes}
    with pytest.raises(InvalidRequestError, match="remove one"):
        import_values(tmp_path, CONCEPT, files)


@pytest.mark.parametrize(
    "name", ["Copy of 2024.csv", "2024 - Kopie.csv", "2024.csv.1", "b/2024.csv"]
)
def test_equal_file_under_any_name_is_refused(tmp_path, name):
    content = "person,value\n1,5\n2,6\n"
    with pytest.raises(InvalidRequestError, match="are equal"):
        import_values(tmp_path, CONCEPT, {"2024.csv": content, name: content})


def test_parts_of_equal_size_or_without_rows_are_no_copies(tmp_path):
    files = {f"{n}.csv": f"person,value\n1,{n}\n2,{n}\n" for n in (5, 6)}
    files |= dict.fromkeys(["7.csv", "8.csv"], "person,value\n")
    assert sorted(import_values(tmp_path, CONCEPT, files)) == ["5", "5", "6", "6"]


@pytest.mark.parametrize("pattern", ["{}.{}.csv", "{}_{}.csv", "{}.csv.{}", "{}=a ({})/a.csv"])
def test_numbered_parts_are_no_copies(tmp_path, pattern):
    name = create_value_schema(tmp_path, CONCEPT).table
    files = {pattern.format(name, number): create_csv("5") for number in (1, 2)}
    assert import_values(tmp_path, CONCEPT, files) == ["5", "5"]


@pytest.mark.parametrize("unit", ["s", "ms", "ns"])
def test_duration_is_refused(tmp_path, unit):
    with pytest.raises(InvalidRequestError, match="holds durations"):
        import_values(tmp_path, CONCEPT, create_table([90], pa.duration(unit)))


@pytest.mark.parametrize(
    ("number", "text"), [("250,000", "clotted tubes 1,2"), ("250.000", "Nr.2"), ("7,500", "1,2-3")]
)
def test_invalid_text_proves_no_separator(tmp_path, number, text):
    with pytest.raises(InvalidRequestError, match="set decimal_separator"):
        import_values(tmp_path, RESULT, f"person;value\n1;{number}\n2;{text}\n")


@pytest.mark.parametrize("proof", ["1,5", "-1.234,5", "1\u00a0234,5 €", "\u22120,5", "$1,5"])
def test_valid_number_proves_the_separator(tmp_path, proof):
    assert "7.500" in import_values(tmp_path, RESULT, f"person;value\n1;7,500\n2;{proof}\n")


@pytest.mark.parametrize("label", ["7 Total", "P-7 Sum", "Total 7", "7 Ergebnis", "Subtotal: 7"])
def test_subtotal_row_is_no_patient(tmp_path, label):
    content = f"person,value\n7,2\n7,3\n{label},5\nsum7,9\n"
    assert import_values(tmp_path, CONCEPT, content) == ["2", "3", "9"]
