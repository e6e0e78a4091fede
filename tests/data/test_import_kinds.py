"""Each kind of export that can be misread gives the right values, or names its cause and remedy."""

import datetime
import uuid
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from riverbend.importing import csv_source
from riverbend.importing.conversion import ColumnConverter
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping
from riverbend.model.schema import load_schema
from riverbend.system.errors import InvalidRequestError
from tests.data.samples import SCHEMA, format_csv, generate_records, read_snapshot, write_schema

AGE = '"integer", min = 0, max = 110, nullable = true'
COST = '"decimal(10,2)", min = 0, max = 10_000_000'
DOSE = '"decimal(10,3)", min = 0, max = 100_000'
DAY = '"date", min = 1800-01-01, max = 9999-12-31'
TEXT = '"text", nullable = true'
ICD10 = r""""text", pattern = '[A-Z][0-9]{2}(\.[0-9A-Z]{1,4})?'"""
UUID = "6F9619FF-8B86-D011-B42D-00C04FC9AAAA"
NUMBER_TYPE = pa.decimal128(38, 10)
VERBATIM = {"verbatim_columns": ("value",)}
BERLIN = {"time_zone": "Europe/Berlin"}
BERLIN_MIDNIGHTS = [datetime.datetime(2023, 12, 31, 23), datetime.datetime(2024, 6, 30, 22)]


def create_csv(*fields, delimiter=","):
    return format_csv([{"person": 1, "value": field} for field in fields], delimiter=delimiter)


def create_table(values, value_type=None):
    return pa.table({"person": [1] * len(values), "value": pa.array(values, value_type)})


def create_patients(identifiers, identifier_type=None):
    return pa.table(
        {"person": pa.array(identifiers, identifier_type), "value": [5] * len(identifiers)}
    )


@pytest.fixture
def import_parts(tmp_path):
    def import_parts(declaration, parts, on_invalid="stop", **options):
        for name, content in (parts if isinstance(parts, dict) else {"a": parts}).items():
            path = tmp_path / "export" / name
            path.parent.mkdir(parents=True, exist_ok=True)
            if isinstance(content, str):
                path.write_text(content)
            else:
                pq.write_table(content, path, use_deprecated_int96_timestamps="int96" in name)
        schema = write_schema(tmp_path, f"value = {{ type = {declaration} }}")
        report = import_files(
            [tmp_path / "export"],
            schema,
            tmp_path,
            mapping=Mapping(**options),
            on_invalid=on_invalid,
        )
        return read_snapshot(tmp_path, report.snapshot_id)

    return import_parts


READABLE_EXPORTS = {
    "decimal code": (TEXT, create_table([Decimal(99213), 0], NUMBER_TYPE), "0 99213"),
    "double code": (
        TEXT,
        create_table([12345678901.0, 470.0, float("nan")]),
        "12345678901 470 None",
    ),
    "UUID code": (
        TEXT,
        create_table([uuid.UUID(UUID).bytes, None], pa.uuid()),
        f"{UUID.lower()} None",
    ),
    "float codes with commas": (TEXT, create_csv("470,0", "99213,0"), "470 99213"),
    "float codes": (TEXT, create_csv("470.0", "99213.0", "G0439"), "470 99213 G0439"),
    "repeated header in another case": (TEXT, "person,value\n1,I10\nPERSON,VALUE\n", "I10"),
    "declared float code": ('"text", values = ["1", "2"]', create_csv("1.0", "2"), "1 2"),
    "sodium": (TEXT, create_csv("Na", "K", ""), "K Na None"),
    "sodium in Parquet": (TEXT, create_table(["NA", "K", None]), "K NA None"),
    "NA outside a pattern": (f"{ICD10}, nullable = true", create_csv("NA", "I10"), "I10 None"),
    "null markers": (TEXT, create_csv(".", "<NA>", "(null)", "nan"), "None None None None"),
    "missing numbers": (AGE, create_csv(".", "None", "<NA>", "na"), "None None None None"),
    "ICD-10 beside placeholders": (
        f"{ICD10}, allows_other_text = true",
        create_csv("E8770", "E030", "999", "0000"),
        "0000 999 E03.0 E87.70",
    ),
    "ICD-10 beside ICD-9": (
        f"{ICD10}, allows_other_text = true",
        create_csv("E119", "E039", "E87.6", "V5861", "4019"),
        "4019 E03.9 E11.9 E87.6 V58.61",
    ),
    "declared form": (ICD10, create_csv("E11.9", "e11.9", "E119", "i10."), "E11.9 E11.9 E11.9 I10"),
    "thousands in tabs": (
        COST,
        create_csv("1.234,50", "12.000", delimiter="\t"),
        "1234.50 12000.00",
    ),
    "thousands in commas": (COST, create_csv("1.234,50", "12.000"), "1234.50 12000.00"),
    "millions": (
        DOSE.replace("100_", "9_000_"),
        create_csv("1.234.000", "12.000", delimiter=";"),
        "12000.000 1234000.000",
    ),
    "three decimals": (DOSE, create_csv("0.5", "12.125", delimiter="|"), "0.500 12.125"),
    "year 9999": (DAY, {"int96": create_table([datetime.datetime(9999, 12, 31)])}, "9999-12-31"),
    "before 1970": (DAY, create_table([datetime.datetime(1969, 12, 31, 8, 1)]), "1969-12-31"),
    "late local time": (
        DAY,
        create_csv("2024-01-31 23:00:00", "2024-02-02 08:41:00"),
        "2024-01-31 2024-02-02",
    ),
    "two date styles": (
        DAY,
        create_csv("31.01.2024", "3/10/2024", "4/30/2024"),
        "2024-01-31 2024-03-10 2024-04-30",
    ),
    "sqlcmd": (TEXT, "person,value\n------,-----\n1,I10\n\n(1 rows affected)\n", "I10"),
    "psql": (AGE, " person | value\n--------+------\n      1 |    50\n(1 row)\n", "50"),
    "padded footer": (TEXT, "person,value\n1,I10\n1 row selected.,\n", "I10"),
    "concatenated files": (TEXT, create_csv("I10") + "\ufeff" + create_csv("J45"), "I10 J45"),
    "delimiter after rows": (AGE, "person,value\n1,50,\n", "50"),
    "delimiter after header": (AGE, "person,value,\n1,50\n", "50"),
    "inch marks": (AGE, 'person\tnote\tvalue\n1\t5"\t50\n1\t6"\t60\n', "50 60"),
    "parts": (
        AGE,
        {"part-0": create_table([50]), "b/part-1": create_csv(60), "_SUCCESS": "", ".a.crc": "x"},
        "50 60",
    ),
    "Hive partitions": (
        AGE,
        {
            f"VALUE={value}/part-0": pa.table({"person": [1]})
            for value in (50, "__HIVE_DEFAULT_PARTITION__")
        },
        "50 None",
    ),
}


@pytest.mark.parametrize("name", READABLE_EXPORTS)
def test_export_gives_its_values_without_options(import_parts, name):
    declaration, parts, expected_values = READABLE_EXPORTS[name]
    assert (
        " ".join(map(str, import_parts(declaration, parts)["value"].to_pylist())) == expected_values
    )


AMBIGUOUS_EXPORTS = {
    "short float codes": (
        TEXT,
        create_csv("470.0", "871.0"),
        {"integer_code_columns": ("value",)},
        ["470", "871"],
    ),
    "ICD-9 codes": (TEXT, create_csv("250.0", "401.0"), VERBATIM, ["250.0", "401.0"]),
    "fractional code": (TEXT, create_table([250.1]), VERBATIM, ["250.1"]),
    "None as text": (TEXT, create_csv("None", "Mild"), VERBATIM, ["Mild", "None"]),
    "None as NULL": (TEXT, create_csv("None", "Mild"), {"null_values": ("None",)}, ["Mild", None]),
    "NA among symbols": (TEXT, create_csv("NA", "K"), VERBATIM, ["K", "NA"]),
    "NA among numeric codes": (TEXT, create_csv("NA", "99213"), VERBATIM, ["99213", "NA"]),
    **{
        f"UTC midnights of {zone}": (
            DAY,
            create_csv(f"2023-12-31 {time}:00Z", f"2024-01-31 {time}:00Z"),
            {"time_zone": zone},
            [datetime.date(2024, 1, 1), datetime.date(2024, 2, 1)],
        )
        for zone, time in [
            ("Asia/Kolkata", "18:30"),
            ("Asia/Kathmandu", "18:15"),
            ("Asia/Tokyo", "15:00"),
            ("Pacific/Auckland", "11:00"),
        ]
    },
    "code case": (TEXT, create_csv("E11.9", "e11.9"), VERBATIM, ["E11.9", "e11.9"]),
    "ICD-9 external cause": (
        f"{ICD10}, allows_other_text = true",
        {"a": create_csv("E8490", "E119", "E871"), "b": create_table(["4019"])},
        {"values": {"value": {"E8490": "E849.0", "E871": "E87.1"}}},
        ["4019", "E11.9", "E849.0", "E87.1"],
    ),
    "code dots": (
        TEXT,
        {"a": create_csv("E11.9"), "b": create_table(["E119"])},
        {"values": {"value": {"E119": "E11.9"}}},
        ["E11.9", "E11.9"],
    ),
    "thousands": (
        COST,
        create_csv("12.000", "950", delimiter="\t"),
        {"decimal_separator": ","},
        [950, 12000],
    ),
    "one date style": (
        DAY,
        create_csv("2024-01-31", "3/10/2024"),
        {"date_format": "%m/%d/%Y"},
        [datetime.date(2024, 1, 31), datetime.date(2024, 3, 10)],
    ),
    "UTC midnights and an open end": (
        DAY,
        create_csv("2023-12-31T23:00:00Z", "2024-06-30T22:00:00Z", "9999-12-31T00:00:00Z"),
        BERLIN,
        [datetime.date(2024, 1, 1), datetime.date(2024, 7, 1), datetime.date(9999, 12, 31)],
    ),
    "UTC midnights and one time of day": (
        DAY,
        create_table(
            [datetime.datetime(2024, 1, day, 23, 7 * (day == 9)) for day in range(1, 10)],
            pa.timestamp("us", "UTC"),
        ),
        BERLIN,
        [datetime.date(2024, 1, day + 1) for day in range(1, 10)],
    ),
    **{
        f"UTC midnights, {name}": (
            DAY,
            {name: content},
            BERLIN,
            [datetime.date(2024, 1, 1), datetime.date(2024, 7, 1)],
        )
        for name, content in {
            "Z": create_csv("2023-12-31T23:00:00.000Z", "2024-06-30T22:00:00.000Z"),
            "offset": create_csv("2023-12-31 11:00 PM +00:00", "2024-06-30 22:00:00+00"),
            "parquet": create_table(BERLIN_MIDNIGHTS, pa.timestamp("us", "UTC")),
            "int96": create_table(BERLIN_MIDNIGHTS),
            "named zone": create_table(BERLIN_MIDNIGHTS, pa.timestamp("us", "Europe/Berlin")),
        }.items()
    },
}


@pytest.mark.parametrize("name", AMBIGUOUS_EXPORTS)
def test_ambiguous_export_names_the_option_that_gives_its_values(import_parts, name):
    declaration, parts, options, expected_values = AMBIGUOUS_EXPORTS[name]
    with pytest.raises(InvalidRequestError, match=next(iter(options))):
        import_parts(declaration, parts, "skip")
    assert import_parts(declaration, parts, **options)["value"].to_pylist() == expected_values


@pytest.mark.parametrize(
    ("declaration", "parts", "expected_message"),
    [
        (AGE, 'person\tnote\tvalue\n1\t"\t50\n2\t"\t60\n', "line 2: a quote is not closed"),
        (AGE, 'person,value,note\n1,50,\n2,60,"a\n', "line 3: a quote is not closed"),
        (AGE, 'person,a,b,value\n1,"x,,50\n2,,y",60\n3,,,70\n', "line 2: a quote is not closed"),
        (AGE, create_patients([1e8, 1e8 + 1], pa.float32()), "32-bit float.*as an integer"),
        (AGE, create_patients([2.0**60]), "64-bit float.*as an integer"),
        (AGE, create_patients(["12.000", "12"]), "thousands separator"),
        (AGE, create_patients(["ab1x", "AB1X"]), "both 'AB1X' and 'ab1x'.*verbatim_columns"),
        (AGE, {"a": create_patients([7]), "b": "person,value\n007,5\n"}, "both '007' and '7'"),
        (AGE, "person,value\nTotal,50\n", "row of totals"),
        (AGE, "person,value\nSumme,50\n", "row of totals"),
        (AGE, "person,value\nP1,20\nP2,30\nJumlah,50\n", "line 4.*row of totals"),
        (AGE, create_patients([uuid.UUID(UUID).bytes], pa.binary(16)), "binary.*UUID type"),
        (AGE, "person,value\n1,0x10\n", "is not a number"),
        (AGE, {"a": create_table([5]), "_delta_log/0.json": ""}, "deleted or uncommitted"),
        (COST, create_table([1234567.89], pa.float32()), "32-bit float.*round_decimals"),
        (DAY, create_csv("31.01.2024", "3/10/2024"), "set date_format to %d/%m/%Y or"),
        (DAY, create_table([(2**32 + 5) * 86_400_000], pa.timestamp("ms")), "row 1, column value"),
        (TEXT, create_csv("4.49411E+14"), "scientific notation.*export it as text"),
        (ICD10, create_csv("25000"), "does not match the column's pattern.*translate it"),
    ],
)
def test_export_that_has_lost_information_is_refused(
    import_parts, declaration, parts, expected_message
):
    with pytest.raises(InvalidRequestError, match=expected_message):
        import_parts(declaration, parts, "skip")


@pytest.mark.parametrize(
    ("first", "second", "options", "expected_count"),
    [
        (create_patients([Decimal(7)], NUMBER_TYPE), create_patients([7]), {}, 1),
        (create_patients([10**20], NUMBER_TYPE), create_patients([str(10**20)]), {}, 1),
        (create_patients([9434765919.0, 2.0**52]), create_patients([9434765919, 2**52]), {}, 2),
        (create_patients(["7.00"]), create_patients([7]), {}, 1),
        (create_patients([UUID, f"{{{UUID}}}"]), create_patients([UUID.lower()]), {}, 1),
        (
            create_patients(["007", "a"]),
            create_patients(["7", "A"]),
            {"verbatim_columns": ("person",)},
            4,
        ),
    ],
)
def test_patient_is_neither_split_nor_merged(import_parts, first, second, options, expected_count):
    rows = import_parts(AGE, {"a": first, "b": second}, **options)
    assert len(rows["person"].unique()) == expected_count


def test_advice_on_an_icd9_code_keeps_the_dots_of_other_codes(import_parts):
    with pytest.raises(InvalidRequestError, match="with its dot") as raised:
        import_parts(f"{ICD10}, allows_other_text = true", create_csv("E871", "E119", "4019"))
    assert "verbatim_columns" not in str(raised.value)


def test_distant_row_settles_an_ambiguous_value(import_parts, monkeypatch):
    monkeypatch.setattr(csv_source, "BLOCK_BYTES", 100)
    rows = import_parts(DAY, create_csv(*["01/02/2024"] * 50, "13/02/2024", *["01/02/2024"] * 50))
    assert [day.isoformat() for day in rows["value"].unique().to_pylist()] == [
        "2024-02-01",
        "2024-02-13",
    ]


def test_default_schema_reads_diagnoses_without_dots(tmp_path):
    records, snapshot_ids = generate_records(), set()
    for respell in (str, lambda code: code.replace(".", "").lower()):
        content = format_csv(
            [r | {"diagnosis_code": respell(r["diagnosis_code"])} for r in records]
        )
        (tmp_path / "visits.csv").write_text(content)
        snapshot_ids.add(import_files([tmp_path / "visits.csv"], SCHEMA, tmp_path).snapshot_id)
    assert len(snapshot_ids) == 1


@pytest.mark.parametrize("options", [{}, {"time_zone": "Asia/Tokyo"}])
def test_local_appointments_at_whole_hours_keep_their_date(import_parts, options):
    content = create_csv(*(f"2024-01-01 {hour}:00" for hour in range(10, 24)))
    days = import_parts(DAY, content, **options)["value"].unique().to_pylist()
    assert days == [datetime.date(2024, 1, 1)]


@pytest.mark.parametrize(
    ("mapping", "expected"),
    [(Mapping(null_values=("NA",)), None), (Mapping(verbatim_columns=("value",)), "NA")],
)
def test_na_in_a_number_column_does_not_show_that_the_code_na_is_null(tmp_path, mapping, expected):
    schema = write_schema(tmp_path, f"value = {{ type = {TEXT} }}\nage = {{ type = {AGE} }}")
    (tmp_path / "a.csv").write_text("person,value,age\n1,NA,5\n1,99213,NA\n")
    with pytest.raises(InvalidRequestError, match="may be a text or a missing value"):
        import_files([tmp_path / "a.csv"], schema, tmp_path)
    report = import_files([tmp_path / "a.csv"], schema, tmp_path, mapping=mapping)
    values = read_snapshot(tmp_path, report.snapshot_id)["value"].to_pylist()
    assert set(values) == {"99213", expected}


@pytest.mark.parametrize("name", ["provider_id", "care_site_id"])
def test_omop_keeps_64_bit_identifiers(name):
    column, values = load_schema("omop").list_tables()[0].get_column(name), [-(2**63), 2**63 - 1]
    converted = ColumnConverter(column, Mapping()).convert_column(pa.array(values))
    assert converted.values.to_pylist() == list(map(str, values))
