"""One patient's rows can stop an import, but never change how it reads another patient's."""

import itertools

import pytest

from riverbend.storage.snapshot import read_manifest
from riverbend.system.errors import InvalidRequestError
from tests.data.exports import create_value_schema, import_export, import_values
from tests.data.samples import read_snapshot, write_schema

DECIMAL = '"decimal(15,3)", min = -999_999_999, max = 999_999_999'
CASES = {
    '"text"': ["470.0", "470.00", "99213.0", "38.93", "x 2.5 mg", "470"],
    DECIMAL: ["4.500", "4,500", "1.234,5", "1,234.5", "1.234.567", "2.5", "2,5"],
    '"decimal(6,3)", min = 0, max = 999': ["4.500", "4,500", "1.234,5", "2.5", "2,5"],
    '"date", min = 2000-01-01, max = 2030-12-31': ["01/02/2024", "13/02/2024", "02/13/2024"],
}


def read_by_patient(directory, schema, values, delimiter):
    """Return each valid row's value by its index in values, or None after a refusal."""
    rows = [("person", "number", "value"), *((index, index, text) for index, text in values)]
    content = "".join(delimiter.join(f'"{field}"' for field in row) + "\n" for row in rows)
    try:
        report = import_export(directory, schema, content)
    except InvalidRequestError:
        return None
    table = read_snapshot(directory, report.snapshot_id)
    return dict(zip(table["number"].to_pylist(), table["value"].to_pylist(), strict=True))


@pytest.mark.parametrize("delimiter", ",;")
@pytest.mark.parametrize("declaration", CASES)
def test_an_added_patient_changes_no_other_value(tmp_path, declaration, delimiter):
    columns = (
        f'number = {{ type = "integer", min = 0, max = 9 }}\nvalue = {{ type = {declaration} }}'
    )
    schema, items = write_schema(tmp_path, columns), list(enumerate(CASES[declaration]))
    readings = {
        values: read_by_patient(tmp_path, schema, values, delimiter)
        for size in (1, 2, 3)
        for values in itertools.combinations(items, size)
    }
    accepted = {values: reading for values, reading in readings.items() if reading}
    pairs = [pair for pair in itertools.permutations(accepted, 2) if {*pair[0]} < {*pair[1]}]
    assert pairs
    for smaller, larger in pairs:
        common = {index: accepted[larger].get(index) for index, _ in smaller}
        assert common == {index: accepted[smaller].get(index) for index, _ in smaller}, larger


def test_conflicting_proofs_name_the_options_that_settle_them(tmp_path):
    codes = "person,value\n1,470.0\n2,99213.0\n3,38.93\n"
    with pytest.raises(InvalidRequestError, match=r"verbatim_columns or in integer_code_columns"):
        import_values(tmp_path, '"text"', codes)
    mapping = 'integer_code_columns = ["value"]'
    assert import_values(tmp_path, '"text"', codes, mapping) == ["38.93", "470", "99213"]
    numbers = 'person,value\n1,4.500\n2,"1.234,5"\n'
    with pytest.raises(InvalidRequestError, match="decimal_separator"):
        import_values(tmp_path, DECIMAL, numbers)
    mapping = 'decimal_separator = ","'
    assert import_values(tmp_path, DECIMAL, numbers, mapping) == ["1234.500", "4500.000"]


@pytest.mark.parametrize(
    ("header", "ending", "her_ending"),
    [("person,value", ",", ""), ("person,value", "", ","), ("person,value,", "", ",")],
)
@pytest.mark.parametrize("her_row_count", [1, 150])
@pytest.mark.parametrize("is_first", [False, True])
def test_a_final_delimiter_of_one_patient_makes_no_other_row_invalid(
    tmp_path, header, ending, her_ending, her_row_count, is_first
):
    schema = create_value_schema(tmp_path, '"text"')
    rows = "".join(f"{person},a{ending}\n" for person in range(1, 201))
    report = import_export(tmp_path, schema, f"{header}\n{rows}")
    assert read_manifest(tmp_path / report.snapshot_id)[1].segments[0].patient_count == 200
    her_rows = f"999,a{her_ending}\n" * her_row_count
    content = f"{header}\n" + (her_rows + rows if is_first else rows + her_rows)
    with pytest.raises(InvalidRequestError, match="only some rows end with a delimiter"):
        import_export(tmp_path, schema, content)


def test_a_file_in_which_no_row_has_the_fields_of_its_header_stops_the_import(tmp_path):
    """One patient without the leading space would make all of these rows valid."""
    rows = "".join(f"{person}, North,\n" for person in range(2, 9))
    files = {"a.csv": "person,value\n1,a\n", "b.csv": f"person,value\n{rows}"}
    with pytest.raises(InvalidRequestError, match=r"b\.csv: no row is valid"):
        import_export(tmp_path, create_value_schema(tmp_path, '"text"'), files)
