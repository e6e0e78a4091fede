"""Spellings that programs write for symbols, identifiers, errors, Booleans and times."""

import gzip
import json

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from riverbend.deploy.local.data import list_data_files
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping
from riverbend.model.request_file import parse_dataset_names
from riverbend.system.errors import InvalidRequestError
from tests.data.exports import create_value_schema, import_export, import_values
from tests.data.samples import read_snapshot

TEXT = '"text", nullable = true'
DATE = '"date", min = 2000-01-01, max = 2030-12-31'


def create_csv(*values):
    return "person,value\n" + "".join(f'{n},"{value}"\n' for n, value in enumerate(values, 1))


@pytest.mark.parametrize("declaration", [TEXT, f"{TEXT}, verbatim = true"])
@pytest.mark.parametrize("mapping", ['null_values = ["NA"]', '[values.value]\nNA = ""'])
def test_sodium_is_no_missing_value(tmp_path, declaration, mapping):
    values = import_values(tmp_path, declaration, create_csv("Na", "NA", "K"), mapping)
    assert values == ["K", "Na", "None"]


@pytest.mark.parametrize(
    ("mapping", "remedy"),
    [
        ('null_values = ["ND"]', 'verbatim_columns = ["value"]\nnull_values = ["ND"]'),
        ('null_values = ["ND"]', 'null_values = ["ND"]\n[values.value]\nNd = "Nd"'),
        ('[values.value]\nND = ""', '[values.value]\nND = ""\nNd = "Nd"'),
    ],
)
def test_a_symbol_that_matches_only_in_another_case_is_ambiguous(tmp_path, mapping, remedy):
    content = create_csv("Nd", "ND")
    with pytest.raises(InvalidRequestError, match=r"'Nd' .*another letter case"):
        import_values(tmp_path, TEXT, content, mapping)
    assert import_values(tmp_path, TEXT, content, remedy) == ["Nd", "None"]


def test_a_word_matches_in_any_case(tmp_path):
    content = create_csv("Unknown", "K")
    assert import_values(tmp_path, TEXT, content, 'null_values = ["unknown"]') == ["K", "None"]


@pytest.mark.parametrize(
    "spellings",
    [
        *(
            ("1234500", other)
            for other in (
                *("1234500.", "+1234500", "+0001234500.", "1,234,500.00", "1.234.500,00"),
                *("1 234 500", "1\u202f234\u202f500", "1'234'500", "'1234500", "'01234500"),
            )
        ),
        ("-1234", "-1 234"),
        ("-7", "-007"),
        ("1A7B", "'1A7B"),
    ],
)
def test_one_identifier_in_two_number_formats_is_refused(tmp_path, spellings):
    schema = create_value_schema(tmp_path, '"identifier"')
    others = "".join(f"{person},1\n" for person in range(100, 400))
    files = {f"{n}.csv": f'person,value\n"{text}",1\n' for n, text in enumerate(spellings)}
    with pytest.raises(InvalidRequestError, match=r"may be one patient.*verbatim_columns"):
        import_export(tmp_path, schema, files | {"2.csv": f"person,value\n{others}"})
    content = "person,value\n" + "".join(f'1,"{text}"\n' for text in spellings)
    with pytest.raises(InvalidRequestError, match="may be one identifier"):
        import_export(tmp_path, schema, content)
    assert import_export(tmp_path, schema, files["1.csv"]).row_count == 1


@pytest.mark.parametrize("space", "\u3000\u2009\u2003")
def test_unicode_spaces_pad_codes_and_missing_values(tmp_path, space):
    content = create_csv(f"I10{space}", space, f"{space}NULL")
    assert import_values(tmp_path, TEXT, content) == ["I10", "None", "None"]


@pytest.mark.parametrize(
    "error",
    ["#REF!", "#VALUE!", "#NULL!", "#DIV/0!", "#NAME?", "#WERT!", "#NV", "#####", "Err:502", ".A"],
)
def test_an_error_value_is_no_code_and_no_patient(tmp_path, error):
    content = create_csv("99213", error)
    for declaration in (TEXT, f"{TEXT}, verbatim = true"):
        with pytest.raises(InvalidRequestError, match=r"error value.*null_values"):
            import_values(tmp_path, declaration, content)
    with pytest.raises(InvalidRequestError, match="error value"):
        import_values(tmp_path, TEXT, f"person,value\n1234501B,a\n{error},a\n")
    mapping = f'null_values = ["{error}"]'
    assert import_values(tmp_path, TEXT, content, mapping) == ["99213", "None"]
    assert error in import_values(tmp_path, TEXT, content, 'verbatim_columns = ["value"]')


CODE = f"{TEXT}, pattern = '[A-Z][0-9]{{2}}([.][0-9])?', allows_other_text = true"


@pytest.mark.parametrize("declaration", [TEXT, CODE, f"{TEXT}, verbatim = true"])
@pytest.mark.parametrize(
    "text", ["b'E11.9'", "b'asthma'", "'E11.9", "'e119'", "'00100", "'2160-0", '"""E11.9"""']
)
def test_a_wrapped_code_is_refused(tmp_path, declaration, text):
    content = f"person,value\n1,{text}\n"
    with pytest.raises(InvalidRequestError, match=r"may have added.*verbatim_columns"):
        import_values(tmp_path, declaration, content)
    (value,) = import_values(tmp_path, declaration, content, 'verbatim_columns = ["value"]')
    assert value == text.replace('"""', '"')


def test_other_texts_with_an_apostrophe_are_kept(tmp_path):
    texts = ["Crohn's", "'t Hooft", "5'-NT", "b12"]
    assert set(import_values(tmp_path, TEXT, create_csv(*texts, "<null>"))) == {*texts, "None"}
    declaration = f'''{TEXT}, pattern = "'[0-9]{{2}}"'''
    assert import_values(tmp_path, declaration, create_csv("'99")) == ["'99"]


@pytest.mark.parametrize("identifier", ["b'1234'", "'1234'"])
def test_a_wrapped_identifier_does_not_split_a_patient(tmp_path, identifier):
    with pytest.raises(InvalidRequestError, match="1234"):
        import_values(tmp_path, TEXT, f"person,value\n1234,a\n{identifier},a\n")


@pytest.mark.parametrize("texts", [["e119", "I10", ""], ["e119", "ICD:I10", "ICD:I11", ""]])
def test_texts_outside_the_pattern_are_noted(tmp_path, texts):
    (path := tmp_path / "rows.csv").write_text(create_csv(*texts))
    notes = import_files([path], create_value_schema(tmp_path, CODE), tmp_path / "output").notes
    expected = (
        "column value has 2 of 3 distinct texts outside its pattern, such as 'ICD:I10'; they stay "
        "as they are"
    )
    assert notes == [expected] * ("ICD:I10" in texts)


def test_a_boolean_may_be_written_as_a_float(tmp_path):
    content = create_csv("1.0", "0.0", "", "1,00")
    values = import_values(tmp_path, '"boolean", nullable = true', content)
    assert values == ["False", "None", "True", "True"]


@pytest.mark.parametrize(
    ("text", "date_format", "expected"),
    [
        ("02/01/2024 01:30 PM +0000", "%m/%d/%Y %H:%M %p %z", "2024-02-01"),
        ("02/01/2024 13:30 PM +0000", "%m/%d/%Y %H:%M %p %z", "2024-02-01"),
        ("02/01/2024 12:30 AM +0000", "%m/%d/%Y %H:%M %p %z", "2024-01-31"),
        ("02/01/2024 01:30 PM +0000", "%m/%d/%Y %I:%M PM %z", "2024-02-01"),
        ("Feb 02 01:30:00 +0000 2024", "%b %d %H:%M:%S +0000 %Y", "2024-02-01"),
        ("01:30 -08:00 2024-02-02", "%H:%M -08:00 %Y-%m-%d", "2024-02-02"),
        ("01:30Z 2024-02-02", "%H:%MZ %Y-%m-%d", "2024-02-01"),
        ("Fri Feb 02 01:30:00 +0000 2024", "%a %b %d %X %z %Y", "2024-02-01"),
        ("02.02.2024 01:30:00+0000", "%d.%m.%Y %X%z", "2024-02-01"),
        ("2024-02-02-01-30", "%Y-%m-%d-%H-%M", "2024-02-02"),
        ("2024-02-02 01-00", "%Y-%m-%d %H-%M", "2024-02-02"),
    ],
)
def test_date_format_applies_the_half_of_the_day_and_an_offset(
    tmp_path, text, date_format, expected
):
    mapping = f'date_format = "{date_format}"\ntime_zone = "America/New_York"'
    assert import_values(tmp_path, DATE, create_csv(text), mapping) == [expected]


def test_an_hour_of_12_without_its_half_is_refused_only_if_it_decides_the_date(tmp_path):
    mapping = 'date_format = "%m/%d/%Y %I:%M"\ntime_zone = "America/New_York"'
    content = create_csv("02/01/2024 01:30")
    assert import_values(tmp_path, DATE, content, mapping) == ["2024-02-01"]
    with pytest.raises(InvalidRequestError, match="AM or PM"):
        import_values(tmp_path, DATE, content, f'{mapping}\nutc_columns = ["value"]')


@pytest.mark.parametrize("path", ["export/value=a/part.csv", "export/value=a/year=2024"])
def test_a_named_file_has_the_values_of_its_parent_directories(tmp_path, path):
    file_path = tmp_path / path if path.endswith(".csv") else tmp_path / path / "part.csv"
    file_path.parent.mkdir(parents=True)
    file_path.write_text("person\n1\n")
    schema, mapping = create_value_schema(tmp_path, TEXT), Mapping(constants={"value": "b"})
    report = import_files([tmp_path / path], schema, tmp_path, mapping=mapping)
    assert read_snapshot(tmp_path, report.snapshot_id)["value"].to_pylist() == ["a"]


def test_a_directory_that_names_no_column_does_not_tell_equal_files_apart(tmp_path):
    files = {f"run={number}/part.csv": create_csv("a", "b") for number in (1, 2)}
    with pytest.raises(InvalidRequestError, match="would double their rows"):
        import_values(tmp_path, TEXT, files)
    files["run=2/part.csv"] = create_csv("a", "c")
    report = import_export(tmp_path, create_value_schema(tmp_path, TEXT), files)
    assert any(note.endswith("ignored the columns 'run'") for note in report.notes)


@pytest.mark.parametrize(
    "logs",
    [
        {"_spark_metadata/0": "v1"},
        {"_committed_1": json.dumps({"added": ["part-tid-1-a"], "removed": []}), "_started_2": ""},
        {
            "_committed_1": json.dumps({"added": ["part-tid-1-a"], "removed": []}),
            "_committed_2": json.dumps({"added": ["part-tid-2-a"], "removed": ["part-tid-1-a"]}),
        },
        {"_started_1": ""},
    ],
)
def test_files_that_spark_has_not_committed_are_refused(tmp_path, logs):
    files = {"part-tid-1-a": create_csv("a"), "part-tid-2-a": create_csv("b")}
    with pytest.raises(InvalidRequestError, match="committed"):
        import_values(tmp_path, TEXT, files | logs)
    log = json.dumps({"added": list(files), "removed": []})
    assert import_values(tmp_path, TEXT, files | {"_started_1": "", "_committed_1": log}) == [
        "a",
        "b",
    ]


@pytest.mark.parametrize("other_name", ["b.csv.gz", "b.csv"])
def test_equal_files_are_refused_whatever_their_compression(tmp_path, other_name):
    content = create_csv("a", "b").encode()
    other = gzip.compress(content, mtime=2) if other_name.endswith(".gz") else content
    with pytest.raises(InvalidRequestError, match="would double their rows"):
        import_values(
            tmp_path, TEXT, {"a.csv.gz": gzip.compress(content, mtime=1), other_name: other}
        )


def test_none_in_the_open_text_of_a_parquet_file_is_ambiguous(tmp_path):
    table = pa.table({"person": [1, 2], "value": ["None", "NA"]})
    with pytest.raises(InvalidRequestError, match="'None' may be a text or a missing value"):
        import_values(tmp_path, TEXT, table)
    assert import_values(tmp_path, '"text"', table) == ["NA", "None"]


@pytest.mark.parametrize("date_format", ["", "%Y-%m-%d", "%Y-%m-%d %H:%M:%S %Z"])
def test_rows_with_a_named_zone_are_not_skipped(tmp_path, date_format):
    content = create_csv("2024-01-05 10:00:00 GMT", "2024-07-05 10:00:00 BST")
    mapping = f'date_format = "{date_format}"\ntime_zone = "Europe/London"'
    with pytest.raises(InvalidRequestError, match="names a time zone"):
        import_values(tmp_path, DATE, content, mapping)


def test_a_local_cluster_takes_every_kind_of_file_that_import_reads(tmp_path):
    names = ["a.csv", "b.zip", "c.tsv.xz"]
    for name in [*names, "notes.md"]:
        (tmp_path / name).touch()
    assert list_data_files(tmp_path) == [str(tmp_path / name) for name in names]


def test_dataset_names_may_be_an_array():
    names = parse_dataset_names(np.array(["a/visits"]))
    assert msgspec.json.encode(names) == b'["a/visits"]'


def test_a_file_is_committed_once_a_vacuum_has_deleted_the_markers_of_its_job(tmp_path):
    files = {"part-tid-1-a": create_csv("a"), "part-tid-2-a": create_csv("b")}
    log = json.dumps({"added": ["part-tid-2-a"], "removed": []})
    assert import_values(tmp_path, TEXT, files | {"_committed_2": log}) == ["a", "b"]
    with pytest.raises(InvalidRequestError, match="never committed"):
        import_values(tmp_path, TEXT, files | {"_committed_2": log, "_committed_1": log})


@pytest.mark.parametrize("marker", ["NULL", "\\N", "<NA>", "nan"])
def test_a_default_marker_that_null_values_omits_is_refused_in_open_text(tmp_path, marker):
    content, mapping = create_csv(marker, "N/A", "999"), 'null_values = ["999"]'
    with pytest.raises(InvalidRequestError, match="verbatim_columns, or the value in null_values"):
        import_values(tmp_path, TEXT, content, mapping)
    for options, expected in (
        (f"null_values = ['999', '{marker}']", ["N/A", "None", "None"]),
        (f'{mapping}\nverbatim_columns = ["value"]', [marker, "N/A", "None"]),
        ("null_values = []", [marker, "N/A", "999"]),
    ):
        assert import_values(tmp_path, TEXT, content, options) == sorted(expected)
