import bz2
import csv
import datetime
import gzip
import io
import lzma
import re
import zipfile
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from riverbend.importing import csv_source
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping, load_mapping
from riverbend.importing.sources import MAX_PROBLEM_COUNT
from riverbend.model.schema import load_schema
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.data.samples import (
    HEADER,
    SCHEMA,
    format_csv,
    generate_records,
    generate_table,
    read_snapshot,
    write_schema,
)

RECORDS = generate_records()
TABLE = generate_table(len(RECORDS))
CLEAN_TEXT = format_csv(RECORDS)
HEADER_LINE, *ROW_LINES = CLEAN_TEXT.splitlines(keepends=True)


@pytest.fixture(scope="module")
def clean_id(tmp_path_factory):
    return write_snapshot(TABLE.to_batches(), SCHEMA, tmp_path_factory.mktemp("clean"))


@pytest.fixture
def import_content(tmp_path):
    def import_content(content, name="visits.csv", schema=SCHEMA, **options):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return import_files([tmp_path / name], schema, tmp_path / "snapshots", **options)

    return import_content


def rewrite_fields(**functions):
    """Return RECORDS with a function applied to each non-empty field of the named columns."""
    return [
        {name: value and functions.get(name, str)(value) for name, value in record.items()}
        for record in RECORDS
    ]


def replace_field(row_index, name, value):
    return [{**r, name: value} if index == row_index else r for index, r in enumerate(RECORDS)]


def format_dates(date_format):
    dates = rewrite_fields(
        admit_date=lambda v: datetime.date.fromisoformat(v).strftime(date_format)
    )
    return format_csv(dates)


def format_numbers(thousands_separator, decimal_separator, delimiter):
    table = str.maketrans({",": thousands_separator, ".": decimal_separator})

    def format_number(value):
        return f"{Decimal(value):,}".translate(table)

    return format_csv(
        rewrite_fields(total_cost=format_number, hba1c=format_number), delimiter=delimiter
    )


def create_zip(*names):
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED) as archive:
        for name in names:
            archive.writestr(name, CLEAN_TEXT)
    return content.getvalue()


def create_parquet(table):
    content = io.BytesIO()
    pq.write_table(table, content, row_group_size=50)
    return content.getvalue()


FLOAT_COLUMNS = ("patient_id", "visit_id", "age", "procedure_code", "systolic_bp")
EQUIVALENT_FILES = {
    "clean": CLEAN_TEXT,
    "semicolons": format_csv(RECORDS, delimiter=";"),
    "tabs": format_csv(RECORDS, delimiter="\t"),
    "pipes": format_csv(RECORDS, delimiter="|"),
    "byte-order mark": "\ufeff" + format_csv(RECORDS, quoting=csv.QUOTE_ALL),
    "crlf": CLEAN_TEXT.replace("\n", "\r\n"),
    "cr": CLEAN_TEXT.replace("\n", "\r"),
    "no final line break": CLEAN_TEXT.rstrip(),
    "header case": format_csv(RECORDS, [name.upper() + " " for name in HEADER]),
    "header words": format_csv(RECORDS, [name.replace("_", " ").title() for name in HEADER]),
    "title rows": '\ufeffsep=,\r\n"Visits,\nby age",,\n\nage\n' + CLEAN_TEXT,
    "empty rows": "\n".join([HEADER_LINE, *ROW_LINES, ",,,", "," * 12, "  ", "\x1a"]),
    "spaces": CLEAN_TEXT.replace(",", " ,\u00a0"),
    "quotes after spaces": format_csv(RECORDS, quoting=csv.QUOTE_ALL).replace(",", ", "),
    "trailing delimiter": CLEAN_TEXT.replace("\n", ",\n"),
    "row order": "".join([HEADER_LINE, *reversed(ROW_LINES)]),
    "column order": format_csv([dict(reversed(record.items())) for record in RECORDS]),
    "extra column": format_csv([{**record, "note": 'a, "b"\nc'} for record in RECORDS]),
    "extra column in cp1252": CLEAN_TEXT.replace("\n", ",é\n").encode("cp1252"),
    "value case": format_csv(rewrite_fields(sex=str.lower, visit_type=str.title)),
    "null words": format_csv([{k: v or "NULL" for k, v in record.items()} for record in RECORDS]),
    "padded identifiers": format_csv(
        rewrite_fields(patient_id="P{:0>6}".format, visit_id="{:0>2}".format)
    ),
    "prefixed identifiers": format_csv(
        rewrite_fields(patient_id="MRN-{}".format, visit_id="V{:0>4}".format)
    ),
    "excel text formulas": format_csv(rewrite_fields(procedure_code='="{}"'.format)),
    "integers as floats": format_csv(rewrite_fields(**dict.fromkeys(FLOAT_COLUMNS, "{}.0".format))),
    "float error": format_csv(rewrite_fields(total_cost=lambda value: f"{float(value):.17g}")),
    "exponents": format_csv(rewrite_fields(total_cost=lambda value: f"{Decimal(value):E}")),
    "currency": format_csv(rewrite_fields(total_cost=lambda value: f"${Decimal(value):,}")),
    "thousands points": format_numbers(".", ",", ";"),
    "thousands spaces": format_numbers("\u202f", ",", ";"),
    "quoted decimal commas": format_numbers("", ",", ","),
    **{
        date_format: format_dates(date_format)
        for date_format in (
            *("%Y-%m-%d 00:00:00", "%Y-%m-%dT23:59:59.123", "%Y-%m-%dT08:12:00", "%Y%m%d"),
            *("%d.%m.%Y", "%d/%m/%Y 14:35", "%-m/%-d/%Y 2:30 PM", "%d-%b-%Y", "%B %d, %Y"),
        )
    },
}


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_file_as_people_save_it_gives_the_clean_snapshot(import_content, clean_id, name):
    report = import_content(EQUIVALENT_FILES[name])
    assert (report.snapshot_id, report.row_count) == (clean_id, len(RECORDS))


@pytest.mark.parametrize(
    ("name", "compress"),
    [
        ("a.CSV.GZ", lambda content: gzip.compress(content[:999]) + gzip.compress(content[999:])),
        ("a.csv.bz2", bz2.compress),
        ("a.csv.xz", lzma.compress),
        ("a.csv.zst", lambda content: pa.compress(content, "zstd", asbytes=True)),
        ("a.zip", lambda content: create_zip("a.csv", "__MACOSX/._a.csv")),
    ],
)
def test_compressed_file_is_read_and_a_truncated_one_refused(
    import_content, clean_id, name, compress
):
    content = compress(CLEAN_TEXT.encode())
    assert import_content(content, name).snapshot_id == clean_id
    with pytest.raises(InvalidRequestError, match="cannot read"):
        import_content(content[:-20], name, on_invalid="skip")


@pytest.mark.parametrize(
    "types",
    [
        {},
        {"hba1c": "float32", "total_cost": "float64", "systolic_bp": "float64", "age": "uint8"},
        {"admit_date": pa.timestamp("ns"), "patient_id": "float64", "procedure_code": "float64"},
        {"admit_date": pa.timestamp("ms"), "total_cost": pa.decimal128(38, 18)},
        {"sex": pa.dictionary(pa.int8(), pa.string()), "diagnosis_code": "large_binary"},
        dict.fromkeys(HEADER, "large_string"),
    ],
)
def test_parquet_types_give_the_clean_snapshot(import_content, clean_id, types):
    table = pa.table({name: TABLE[name].cast(types.get(name, TABLE[name].type)) for name in HEADER})
    mapping = Mapping(date_format="%d/%m/%Y %H:%M")
    assert (
        import_content(create_parquet(table), "a.parquet", mapping=mapping).snapshot_id == clean_id
    )


def test_several_files_form_one_snapshot(tmp_path, clean_id):
    paths = [tmp_path / "a.csv", tmp_path / "b.parquet"]
    paths[0].write_text(format_csv(RECORDS[:50], delimiter=";"))
    pq.write_table(TABLE.slice(50), paths[1])
    progress = []
    report = import_files(paths, SCHEMA, tmp_path, on_progress=lambda *step: progress.append(step))
    assert report.snapshot_id == clean_id
    size = sum(path.stat().st_size for path in paths)
    assert progress == sorted(progress)
    assert progress[-2:] == [("reading", size, size), ("writing", len(RECORDS), len(RECORDS))]
    with pytest.raises(InvalidRequestError, match="listed twice"):
        import_files([*paths, tmp_path / "." / "a.csv"], SCHEMA, tmp_path)


def test_mapping_file(import_content, tmp_path, clean_id):
    (tmp_path / "mapping.toml").write_text(
        'encoding = "utf-16"\ndelimiter = "~"\ndate_format = "%d.%m.%y"\nnull_values = ["-"]\n'
        '[columns]\npatient_id = "Nº"\n[values.sex]\nfemale = "F"\n2 = "M"\n'
    )
    records = rewrite_fields(
        admit_date=lambda value: f"{datetime.date.fromisoformat(value):%d.%m.%y}",
        sex=lambda value: {"F": "Female", "M": "2"}.get(value, value),
    )
    records = [{name: value or "-" for name, value in record.items()} for record in records]
    content = format_csv(records, ["Nº", *HEADER[1:]], delimiter="~").encode("utf-16")
    report = import_content(content, mapping=load_mapping(tmp_path / "mapping.toml"))
    assert report.snapshot_id == clean_id


def test_constants_fill_absent_columns(import_content, tmp_path):
    records = [{k: v for k, v in record.items() if k not in ("sex", "hba1c")} for record in RECORDS]
    report = import_content(
        format_csv(records), mapping=Mapping(constants={"sex": "U", "hba1c": ""})
    )
    rows = read_snapshot(tmp_path / "snapshots", report.snapshot_id)
    assert (rows["sex"].unique().to_pylist(), rows["hba1c"].null_count) == (["U"], len(RECORDS))


@pytest.mark.parametrize(
    ("mapping", "expected_message"),
    [
        (Mapping(columns={"gender": "sex"}), r"\[columns\]: .* no column 'gender'"),
        (Mapping(constants={"age": 200}), "constant age: '200' is outside"),
        (Mapping(constants={"patient_id": 1}), "cannot be a constant"),
        (Mapping(delimiter="ab"), "one ASCII character"),
        (Mapping(date_format="DD/MM/YYYY"), "as in %d/%m/%Y"),
        (Mapping(encoding="base64"), "encoding 'base64' is unknown"),
    ],
)
def test_invalid_mapping_is_refused(import_content, mapping, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        import_content(CLEAN_TEXT, mapping=mapping)


@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [
        ("patient_id", "", "the value is missing"),
        ("patient_id", "NULL", "'NULL' is missing"),
        ("age", "111", "'111' is outside the range 0 to 110"),
        ("age", "9" * 40, "is outside the range"),
        ("age", "40.5", "is no integer"),
        ("age", "forty", "is not a number"),
        ("hba1c", "7.25", "has more than 1 decimals"),
        ("admit_date", "2023-02-29", "is not a valid date"),
        ("admit_date", "2014-12-31", "outside the range 2015-01-01 to 2030-12-31"),
        ("sex", "W", "'W' is not one of F, M, U"),
        ("diagnosis_code", "\x1b[31m", r"'\x1b[31m' contains a control character"),
        ("diagnosis_code", "x" * 257, "is longer than 256 bytes"),
    ],
)
def test_invalid_value_stops_the_import_or_is_skipped(import_content, tmp_path, name, value, cause):
    content = format_csv(replace_field(40, name, value))
    with pytest.raises(InvalidRequestError, match=f"line 42, column {name}: .*{re.escape(cause)}"):
        import_content(content)
    assert list((tmp_path / "snapshots").iterdir()) == []
    report = import_content(content, on_invalid="skip")
    assert report.skipped_row_count == len(report.problems) == 1
    assert report.snapshot_id == import_content(format_csv(RECORDS[:40] + RECORDS[41:])).snapshot_id


def test_invalid_parquet_value_names_its_row(import_content):
    table = pa.Table.from_pylist(replace_field(70, "age", "-1"))
    with pytest.raises(InvalidRequestError, match="row 71, column age: '-1' is outside"):
        import_content(create_parquet(table))


@pytest.mark.parametrize("line_break", ["\n", "\r\n"])
def test_line_numbers_are_exact_across_blocks(import_content, monkeypatch, line_break):
    monkeypatch.setattr(csv_source, "BLOCK_BYTES", 700)
    text, expected_lines = "Title\n\n" + HEADER_LINE.replace("\n", ",note\n"), []
    for index, line in enumerate(ROW_LINES):
        text += line.replace("\n", ',"two\nlines"\n' if index % 3 else ",\n\n")
        if index % 7 == 0 or index == len(ROW_LINES) - 1:
            expected_lines.append(text.count("\n") + 1)
            text += ["x," * 13 + "\n", 'too,"few\nfields"\n', "short\n"][len(expected_lines) % 3]
    report = import_content(text.replace("\n", line_break), on_invalid="skip")
    assert (report.row_count, report.skipped_row_count) == (len(RECORDS), len(expected_lines))
    assert [
        int(re.search(r"line (\d+)", problem)[1]) for problem in report.problems
    ] == expected_lines


def test_malformed_record_in_another_encoding_names_its_line(import_content):
    report = import_content((CLEAN_TEXT + "Total: 12 €\n").encode("cp1252"), on_invalid="skip")
    assert report.problems[0].endswith("line 122: expected 13 fields, found 1")


def test_report_counts_every_skipped_row_but_lists_few(import_content):
    report = import_content(CLEAN_TEXT + "short\n" * 100, on_invalid="skip")
    assert (report.skipped_row_count, len(report.problems)) == (100, MAX_PROBLEM_COUNT)


NOTED_TEXT = CLEAN_TEXT.replace("\n", ",note\n")
REFUSED_FILES = {
    "day or the month.*set date_format": format_csv(
        rewrite_fields(admit_date=lambda _: "01/02/2024")
    ),
    "line 3, column total_cost: '1,234'.*set decimal_separator": format_csv(
        replace_field(1, "total_cost", "1,234")
    ),
    "'1.230'.*set decimal_separator": format_csv(
        replace_field(1, "total_cost", "1.230"), delimiter=";"
    ),
    "line 3, column diagnosis_code.*not utf-8 text": format_csv(
        replace_field(1, "diagnosis_code", "é")
    ).encode("cp1252"),
    "line 42, column patient_id: .*scientific notation": format_csv(
        replace_field(40, "patient_id", "1.23457E+11")
    ),
    "set encoding, for example to utf-16": CLEAN_TEXT.encode("utf-16"),
    "Save a workbook as CSV": create_zip("xl/workbook.xml"),
    "lacks the column 'sex'.*Unused columns of the file: 'gender'": CLEAN_TEXT.replace(
        "sex", "gender"
    ),
    "columns 6 and 14 both match the name 'age'": CLEAN_TEXT.replace("\n", ",age\n"),
    "has no header line": "".join(ROW_LINES),
    "is empty": "",
    "every row is invalid.*line 2: expected 14 fields, found 13": CLEAN_TEXT.replace(
        "\n", ",x\n", 1
    ),
    "line 122: a quote is not closed": NOTED_TEXT
    + ROW_LINES[0].replace("\n", ',"open\n')
    + NOTED_TEXT,
    "line 122: a record is longer than": CLEAN_TEXT + '"' + "x" * 3 * csv_source.BLOCK_BYTES,
    "nearby lines do not have the header's 13 fields": HEADER_LINE + "x\n" * 600_000,
    "cannot read": create_parquet(TABLE)[:-9],
    "column 'age' holds lists": create_parquet(TABLE.set_column(5, "age", [[[1]] * len(TABLE)])),
}


@pytest.mark.parametrize("expected_message", REFUSED_FILES)
def test_ambiguous_or_broken_file_is_refused_even_when_skipping(import_content, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        import_content(REFUSED_FILES[expected_message], on_invalid="skip")


@pytest.mark.parametrize(
    ("declaration", "fields", "mapping", "expected_values"),
    [
        (
            '"decimal(9,3)", min = 0, max = 9999',
            ["1,234"],
            Mapping(decimal_separator=","),
            ["1.234"],
        ),
        (
            '"decimal(9,3)", min = 0, max = 9999',
            ["1,234"],
            Mapping(decimal_separator="."),
            ["1234.000"],
        ),
        ('"integer", min = 0, max = 9999', ["1.234"], Mapping(decimal_separator=","), ["1234"]),
        (
            '"integer", min = -9, max = 9',
            ["\u22122.5", "+2.4"],
            Mapping(round_decimals=True),
            ["-3", "2"],
        ),
        ('"boolean"', ["No", "TRUE"], Mapping(), ["False", "True"]),
        ('"text"', ["250.0", "401.9"], Mapping(), ["250.0", "401.9"]),
        ('"text"', ["00100", "e\u0301", "é"], Mapping(), ["00100", "é", "é"]),
        ('"text", values = ["NA", "a", "A"]', ["A", "NA", "a"], Mapping(), ["A", "NA", "a"]),
    ],
)
def test_values(import_content, tmp_path, declaration, fields, mapping, expected_values):
    schema = write_schema(tmp_path, f"value = {{ type = {declaration} }}")
    content = format_csv([{"person": 1, "value": field} for field in fields])
    report = import_content(content, schema=schema, mapping=mapping)
    rows = read_snapshot(tmp_path / "snapshots", report.snapshot_id)
    assert list(map(str, rows["value"].to_pylist())) == expected_values


def test_dry_run_reports_and_keeps_nothing(import_content, tmp_path):
    report = import_content(NOTED_TEXT, dry_run=True)
    assert (report.snapshot_id, report.row_count) == (None, len(RECORDS))
    assert "ignored the columns 'note'" in report.notes[0]
    assert list((tmp_path / "snapshots").iterdir()) == []


@pytest.mark.parametrize("content", [HEADER_LINE, HEADER_LINE.rstrip()])
def test_header_alone_gives_an_empty_dataset_and_a_note(import_content, content):
    report = import_content(content)
    assert report.row_count == 0 and "no rows" in report.notes[0]


def test_synthea_encounters(import_content, tmp_path):
    content = (
        "Id,START,STOP,PATIENT,ORGANIZATION,PROVIDER,PAYER,ENCOUNTERCLASS,CODE,DESCRIPTION,"
        "BASE_ENCOUNTER_COST,TOTAL_CLAIM_COST,PAYER_COVERAGE,REASONCODE,REASONDESCRIPTION\n"
        "5e1f-2,2019-02-17T05:07:38Z,,b9c6-1,ef58-3,421e-4,b1c4-5,snf,185349003,Stay,85.55,1018.02,0.00,,\n"
        "0b7d-6,1961-03-01T23:04:51Z,1961-03-02T01:04:51Z,b9c6-1,ef58-3,421e-4,b1c4-5,emergency,"
        "50849002,Admission,146.18,146.18,100.00,44054006,Diabetes\n"
    )
    report = import_content(
        content, schema=load_schema("synthea_encounters"), mapping=Mapping(time_zone="UTC")
    )
    rows = read_snapshot(tmp_path / "snapshots", report.snapshot_id)
    assert rows["stop"].to_pylist() == [datetime.date(1961, 3, 2), None]
    assert rows["reasoncode"].to_pylist() == ["44054006", None]


def test_omop_versions_give_the_same_snapshot(import_content, tmp_path):
    content = (
        "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_start_datetime,"
        "visit_end_date,visit_end_datetime,visit_type_concept_id,provider_id,care_site_id,"
        "visit_source_value,visit_source_concept_id,admitted_from_concept_id,"
        "admitted_from_source_value,discharged_to_concept_id,discharged_to_source_value,"
        "preceding_visit_occurrence_id\n"
        "80,1,9201,2020-01-01,2020-01-01 08:00:00,2020-01-05,,32817,,3,IP,0,8870,ER,0,,\n"
        "95,1,9202,2020-02-01,,2020-02-01,,32817,4,3,OP,0,,,,,80\n"
    )
    schema = load_schema("omop_visit_occurrence")
    snapshot_id = import_content(content, schema=schema).snapshot_id
    first, second = read_snapshot(tmp_path / "snapshots", snapshot_id).to_pylist()
    assert second["preceding_visit_occurrence_id"] == first["visit_occurrence_id"]
    assert (first["visit_concept_id"], first["admitted_from_concept_id"]) == (9201, 8870)
    older = content.replace("admitted_from", "admitting_source").replace("discharged", "discharge")
    assert (
        import_content(older, schema=schema, mapping=load_mapping("omop_5_3")).snapshot_id
        == snapshot_id
    )
