"""Every input record is imported, or counted and reported, or the import is refused."""

import csv
import lzma
import random

import pyarrow as pa
import pytest

from riverbend.importing import csv_source
from riverbend.importing.conversion import ColumnConverter
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping
from riverbend.model.schema import load_schema
from riverbend.system.errors import InvalidRequestError
from tests.data.exports import create_value_schema, import_export, import_values
from tests.data.samples import format_csv, read_snapshot, write_schema
from tests.data.test_import import create_zip
from tests.data.test_import_kinds import AGE, TEXT

FIRST_STREAM, SECOND_STREAM = lzma.compress(b"person,value\n1,50\n"), lzma.compress(b"2,60\n")


@pytest.mark.parametrize(
    "rows",
    [
        '1,"laceration, 2\\"",50\n2,"routine",60\n',
        '1,"a, b, 2\\"",50\n2,"",60\n3,"c",70\n',
        '1,"a, b,50\n2,"c, d",60\n',
        '1,"a, b,50\n2,5",60\n',
        '1,",999\n2,",60\n',
        '1,",50\n,",60\n',
        'ab,",50\ncd,",60\n',
    ],
)
@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\r"])
def test_unclosed_quote_is_refused(tmp_path, rows, line_break):
    content = f"person,note,value\n9,,9\n{rows}".replace("\n", line_break)
    with pytest.raises(InvalidRequestError, match="line 3: a quote is not closed"):
        import_values(tmp_path, AGE, content)


@pytest.mark.parametrize(
    "note", ["12 Main St, Apt 4\nSpringfield, IL", 'Plan:\nrest, "fluids", review\nin a week']
)
@pytest.mark.parametrize("header", ["person note value", "person value note", "note value person"])
def test_multiline_value_is_imported(tmp_path, note, header):
    row = {"person": 1, "note": note, "value": 50}
    content = format_csv([{name: row[name] for name in header.split()}])
    assert import_values(tmp_path, AGE, content) == ["50"]


def test_multiline_value_that_resembles_rows_needs_an_option(tmp_path):
    content, mapping = 'person,note,value\n1,"a,50\n2,b",60\n', "multiline_values = true"
    with pytest.raises(InvalidRequestError, match=mapping):
        import_values(tmp_path, AGE, content)
    assert import_values(tmp_path, AGE, content, mapping) == ["60"]
    with pytest.raises(InvalidRequestError, match="a quote is not closed"):
        import_values(tmp_path, AGE, content.replace(",b", ',"b'), mapping)


@pytest.mark.parametrize("style", ["backslash", "unescaped", "unquoted", "doubled"])
def test_random_notes_never_merge_rows(tmp_path, style):
    source, schema = random.Random(0), create_value_schema(tmp_path, AGE)
    quote = {"backslash": '\\"', "doubled": '""'}.get(style, '"')
    for _ in range(150):
        notes = ["".join(source.choices('",a', k=source.randrange(4))) for _ in range(3)]
        notes = [n if style == "unquoted" else '"' + n.replace('"', quote) + '"' for n in notes]
        content = "person,note,value\n" + "".join(f"{i},{n},{i}\n" for i, n in enumerate(notes))
        try:
            report = import_export(tmp_path, schema, content)
        except InvalidRequestError:
            assert style != "doubled", content
        else:
            assert report.row_count + report.skipped_row_count == len(notes), content


def test_literal_quote_does_not_move_a_block_boundary_into_a_value(tmp_path, monkeypatch):
    content = "person,note,value\n" + '1,5",50\n2,"a\nb",60\n' * 3
    for block_bytes in range(20, 40):
        monkeypatch.setattr(csv_source, "BLOCK_BYTES", block_bytes)
        assert import_values(tmp_path, AGE, content) == ["50"] * 3 + ["60"] * 3


@pytest.mark.parametrize("last_row", ["3", "3,ho"])
def test_truncated_last_row_is_refused(tmp_path, last_row):
    content = "person,value\n1,home\n" + "2\n2,other\n" * 30 + last_row
    declaration = '"text", values = ["home"]'
    with pytest.raises(InvalidRequestError, match=r"line 63.*may be truncated"):
        import_values(tmp_path, declaration, content)
    assert import_values(tmp_path, declaration, content + "\n") == ["home"]


@pytest.mark.parametrize("padding_bytes", [0, 4, 200_000])
@pytest.mark.parametrize("mapping", ["", 'encoding = "cp1252"'])
def test_every_xz_stream_is_imported(tmp_path, padding_bytes, mapping):
    content = bytes(padding_bytes).join([FIRST_STREAM, SECOND_STREAM, b""])
    assert import_values(tmp_path, AGE, {"a.xz": content}, mapping) == ["50", "60"]


def test_damaged_later_xz_stream_is_refused(tmp_path):
    with pytest.raises(InvalidRequestError, match="cannot read"):
        import_values(tmp_path, AGE, {"a.xz": FIRST_STREAM + b"\xfc" + SECOND_STREAM[1:]})


def test_encrypted_zip_is_refused(tmp_path):
    content = bytearray(create_zip("a.csv"))
    content[content.rfind(b"PK\x01\x02") + 8] |= 1
    with pytest.raises(InvalidRequestError, match="is encrypted"):
        import_values(tmp_path, AGE, {"a.zip": content})


def test_data_row_above_the_header_is_refused(tmp_path):
    with pytest.raises(InvalidRequestError, match="line 1: a data row precedes the header"):
        import_values(tmp_path, AGE, "1,50\nperson,value\n2,60\n")


def test_title_rows_are_counted(tmp_path):
    content = "Report 2024,\n\nExported:,2024-01-31\nperson,value\n2,60\n"
    [note] = import_export(tmp_path, create_value_schema(tmp_path, AGE), content).notes
    assert note.endswith("ignored 2 rows above the header")


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_repeated_header_in_another_order_is_refused(tmp_path, quoting):
    content = "person,value\n1,50\n" + format_csv([{"Value": 60, "Person": 2}], quoting=quoting)
    with pytest.raises(InvalidRequestError, match="line 3: the header is repeated"):
        import_values(tmp_path, AGE, content)


@pytest.mark.parametrize("name", ["emergency_events.csv", "2024.csv", "ward/part.csv"])
def test_second_file_of_a_single_table_is_not_ignored(tmp_path, name):
    files = dict.fromkeys(["events.csv", name], "person,value\n1,50\n")
    with pytest.raises(InvalidRequestError, match="may hold the table events"):
        import_values(tmp_path, AGE, files)


@pytest.mark.parametrize("name", ["synthea", "synthea_encounters"])
def test_unrounded_synthea_amounts_are_rounded(name):
    amounts = {
        str(ColumnConverter(c, Mapping()).convert_column(pa.array(["731.4574999999998"])).values[0])
        for table in load_schema(name).list_tables()
        for c in table.columns
        if c.type == "decimal"
    }
    assert amounts == {"731.46"}


def test_unclosed_quote_in_the_header_is_refused(tmp_path):
    with pytest.raises(InvalidRequestError, match="a quote is not closed"):
        import_values(tmp_path, AGE, 'person,value,"note\n1,50,a\n2,60,"b"\n3,70,c\n')
    assert import_values(tmp_path, AGE, '\ufeff"free\rtext",person,value\ra,1,50\r') == ["50"]


def test_backslash_escape_in_an_imported_value_is_refused(tmp_path):
    with pytest.raises(InvalidRequestError, match="line 3: a quote is escaped with a backslash"):
        import_values(tmp_path, '"text"', 'person,value\n1,5"\n2,"2\\" cut"\n')
    content = 'person,value\n1,5"\n2,"2\\"" cut"\n3,"a\\"\n'
    assert import_values(tmp_path, '"text"', content) == ['2\\" cut', '5"', "a\\"]


def test_a_missing_final_line_break_and_codes_of_only_digits_are_accepted(tmp_path):
    assert import_values(tmp_path, TEXT, "person,value\n1,00100\n2,200") == ["00100", "200"]


@pytest.mark.parametrize("expected_rows", [0, 2, 4, -1, "3"])
def test_expected_rows_counts_valid_and_invalid_rows(tmp_path, expected_rows):
    path, output_directory = tmp_path / "events.csv", tmp_path / "snapshots"
    path.write_text("person,value\n1,50\n2,invalid\n\n3,60")
    arguments = [path], create_value_schema(tmp_path, AGE), output_directory
    with pytest.raises(InvalidRequestError, match="expected_rows"):
        import_files(*arguments, on_invalid="skip", expected_rows=expected_rows)
    assert not list(output_directory.glob("*"))
    assert import_files(*arguments, on_invalid="skip", expected_rows=3).row_count == 2


@pytest.mark.parametrize(
    ("name", "content"),
    [("ward.parquet", b"PAR1 truncated"), ("ward.csv.gz", b"\x1f\x8b\x08"), ("ward/a", b"PAR1")],
)
def test_unreadable_file_beside_a_single_table_is_not_ignored(tmp_path, name, content):
    with pytest.raises(InvalidRequestError, match=r"cannot read .*ward"):
        import_values(tmp_path, AGE, {"events.csv": "person,value\n1,50\n", name: content})


@pytest.mark.parametrize("content", [b"", b"%PDF-1.7\n\xff\xfe\x00", b"code,name\n1,\xe4\n"])
def test_file_of_another_kind_beside_a_single_table_is_ignored(tmp_path, content):
    files = {"events.csv": "person,value\n1,50\n", "notes": content}
    assert import_values(tmp_path, AGE, files) == ["50"]


def import_verbatim_units(directory, parts, mapping=""):
    columns = f"value = {{ type = {TEXT}, verbatim = true }}\nage = {{ type = {AGE} }}"
    files = {f"part{index}": f"person,value,age\n{rows}" for index, rows in enumerate(parts)}
    report = import_export(directory, write_schema(directory, columns), files, mapping)
    return set(read_snapshot(directory, report.snapshot_id)["value"].to_pylist())


@pytest.mark.parametrize(
    ("age", "mapping", "expected"),
    [
        ("NA", 'null_values = ["NA"]', None),
        (50, "", "NA"),
        ("NA", 'verbatim_columns = ["value"]', "NA"),
    ],
    ids=["listed as NULL", "without a marker", "listed as verbatim"],
)
def test_null_marker_of_r_in_a_verbatim_column_of_the_schema(tmp_path, age, mapping, expected):
    units = import_verbatim_units(tmp_path, [f"1,None,{age}\n1,NA,{age}\n"], mapping)
    assert units == {"None", expected}


@pytest.mark.parametrize(
    "parts", [["1,kg,NA\n2,NA,50\n"], ["1,kg,NA\n", "2,NA,50\n"], ['1,"NA",NA\n']]
)
def test_null_marker_of_r_in_a_verbatim_column_is_refused(tmp_path, parts):
    with pytest.raises(InvalidRequestError, match="may be a text or a missing value"):
        import_verbatim_units(tmp_path, parts)


def test_unquoted_delimiter_is_not_taken_for_a_trailing_one(tmp_path):
    content = "person,physician,value,comment\n1,{0},A1,{1}\n2,{0},A1,{1}\n"
    assert import_values(tmp_path, TEXT, content.format("Smith", ",")) == ["A1", "A1"]
    assert import_values(tmp_path, TEXT, content.format('"Smith, Ann"', ",")) == ["A1", "A1"]
    with pytest.raises(InvalidRequestError, match="expected 4 fields, found 5"):
        import_values(tmp_path, TEXT, content.format("Smith, Ann", ""))
