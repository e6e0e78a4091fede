"""Dates, numbers, codes and identifiers keep their meaning, and mapping options take effect."""

import datetime

import pyarrow as pa
import pytest

from riverbend.model.schema import load_schema
from riverbend.storage.identifiers import hash_identifiers
from riverbend.storage.snapshot import open_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.data.exports import import_export, import_values
from tests.data.test_import_kinds import AGE, COST, DAY, TEXT, UUID, create_csv, create_table
from tests.data.test_several_tables import read_tables

BIRTH = '"date", min = 1900-01-01, max = 2050-12-31, nullable = true'
CONCEPT = '"integer", min = 0, max = 999_999_999_999_999_999'
GLUCOSE = '"decimal(6,1)", min = 0, max = 20_000, nullable = true'
SEVERITY = '"text", values = ["none", "mild"], nullable = true'
BERLIN = 'time_zone = "Europe/Berlin"\n'
UTC_COLUMN = 'utc_columns = ["value"]\n'
UNITS = '[values.value]\n"g/L" = "gram"\n"G/L" = "billion"'
MIDNIGHT_IN_2038 = [datetime.datetime(2038, 6, 30, 22)]


@pytest.mark.parametrize(
    ("text", "date_format"),
    [
        ("20240131233000+0000", "%Y%m%d%H%M%S%z"),
        ("20240131233000Z", "%Y%m%d%H%M%SZ"),
        ("20240131233000+0000", "%Y%m%d%H%M%S+0000"),
        ("31-JAN-2024 11.30.00.000000 PM +00:00", "%d-%b-%Y %I.%M.%S.%f %p %z"),
        ("Jan 31 23:30:00 UTC 2024", "%b %d %H:%M:%S %Z %Y"),
        ("31.01.2024 23:00:00Z", "%d.%m.%Y"),
        ("31JAN2024:23:00:00 GMT", ""),
        ("1/31/2024 11:00:00 PM UTC", ""),
    ],
)
def test_time_zone_applies_to_every_timestamp_form(tmp_path, text, date_format):
    mapping = f'date_format = "{date_format}"'
    assert import_values(tmp_path, DAY, create_csv(text), BERLIN + mapping) == ["2024-02-01"]
    with pytest.raises(InvalidRequestError, match="set time_zone"):
        import_values(tmp_path, DAY, create_csv(text), mapping)


READABLE_EXPORTS = {
    "offsets": (
        DAY,
        create_csv("2024-01-31T18:41:07-05:00", "2024-02-02 03:12 +09", "2024-01-31 23:41+00:00"),
        BERLIN,
        "2024-02-01 " * 3,
    ),
    "summer of 2038": (DAY, create_csv("2038-06-30T22:00:00Z"), BERLIN, "2038-07-01"),
    "summer of 9999": (DAY, create_csv("9999-06-30T22:00:00Z"), BERLIN, "9999-07-01"),
    **{
        f"summer of 2038 in Parquet, {zone}": (
            DAY,
            create_table(MIDNIGHT_IN_2038, pa.timestamp("us", zone)),
            mapping,
            "2038-07-01",
        )
        for zone, mapping in [
            ("UTC", BERLIN),
            (None, BERLIN + UTC_COLUMN),
            ("Europe/Berlin", BERLIN),
        ]
    },
    "daily files": (
        DAY,
        {"a": create_csv("2024-01-30 09:12:00"), "b": create_csv("2024-01-31 23:00:00")},
        BERLIN,
        "2024-01-30 2024-01-31",
    ),
    "century from the range": (
        BIRTH.replace("2050", "2030"),
        create_csv("12.03.45"),
        'date_format = "%d.%m.%y"',
        "1945-03-12",
    ),
    "century from the mapping": (
        BIRTH,
        create_csv("12.03.25", "29.02.24"),
        'date_format = "%d.%m.%y"\ntwo_digit_year_start = 1925',
        "1925-03-12 2024-02-29",
    ),
    "compact date": (DAY, create_csv("01152024"), 'date_format = "%m%d%Y"', "2024-01-15"),
    "float beside dotted codes": (
        TEXT,
        create_csv("47.0", "38.93", "99213.00"),
        "",
        "38.93 47.0 99213",
    ),
    **{
        f"marker {marker}": (
            GLUCOSE,
            {
                "a": create_csv("999", "999.00", "999,0", "9.99E2", "99.9"),
                "b": create_table([999.0]),
            },
            f'null_values = ["{marker}"]',
            "99.9 None None None None None",
        )
        for marker in ("999", "999.0")
    },
    "marker of a code": (TEXT, create_csv("9999.0", "I10"), 'null_values = ["9999"]', "I10 None"),
    "code near a marker": (TEXT, create_csv("999.0", "1.5"), 'null_values = ["999"]', "1.5 999.0"),
    "numeric key": (SEVERITY, create_csv("1.0"), '[values.value]\n1 = "mild"', "mild"),
    "keys in two cases": (TEXT, create_csv("g/L", "G/L"), UNITS, "billion gram"),
    "keys beyond ASCII": (
        TEXT,
        create_csv("BİLİNMİYOR", "ΘΕΤΙΚΟΣ"),
        'null_values = ["BİLİNMİYOR"]\n[values.value]\n"ΘΕΤΙΚΟΣ" = "positive"',
        "None positive",
    ),
    "translated None": (SEVERITY, create_csv("None"), '[values.value]\nNone = "none"', "none"),
    "None beside none": (
        SEVERITY,
        create_csv("None", "none"),
        'null_values = ["None"]',
        "None none",
    ),
    "constant": (
        AGE,
        {"a": "person\n1\n", "b": create_csv(50), "value=60/c": "person\n2\n"},
        '[constants]\nvalue = ""',
        "50 60 None",
    ),
    "exact exponents": (
        CONCEPT,
        create_csv("1.2E+3", "1e+07", "4.1234567E7"),
        "",
        "10000000 1200 41234567",
    ),
}


@pytest.mark.parametrize("name", READABLE_EXPORTS)
def test_export_gives_its_values(tmp_path, name):
    *arguments, expected = READABLE_EXPORTS[name]
    assert import_values(tmp_path, *arguments) == expected.split()


@pytest.mark.parametrize(
    ("declaration", "files", "mapping", "expected_message"),
    [
        (BIRTH, create_csv("12.03.45"), 'date_format = "%d.%m.%y"', "1945 or 2045.*year_start"),
        (DAY, create_csv("1152024", "12252024"), 'date_format = "%m%d%Y"', "leading zeros"),
        (
            f"{DAY}, nullable = true",
            create_csv("01/07/2024", "12/31/9999"),
            'null_values = ["12/31/9999"]',
            "set date_format",
        ),
        (BIRTH, create_csv("01/07/2024", "12/31/9999", "02/30/2024"), "", "set date_format"),
        (TEXT, create_csv(*(f"{code}.0" for code in range(420, 440))), "", "verbatim_columns"),
        (TEXT, create_csv("1000.0", "1,000"), "", "verbatim_columns"),
        ('"text", values = ["1", "1000"]', create_csv("1,000"), "", "thousands separator"),
        (TEXT, create_csv("1", "1.0939881000119104e+16"), "", "scientific notation"),
        (TEXT, create_csv("g/l"), UNITS, "several keys"),
        (SEVERITY, create_csv("None", "mild"), "", "declared value or a missing one"),
        (CONCEPT, create_csv("1", "1.0811161000119108e+16"), "", "lost its last digits"),
        (CONCEPT, create_csv("1", "9007199254740992.0"), "", "lost its last digits"),
        (CONCEPT, create_csv("1", "4.123457e+07"), "", "lost its last digits"),
        (CONCEPT, create_table([2.0**55]), "round_decimals = true", "lost its last digits"),
        (COST, create_csv("1", "1.23457E+06"), "", "lost its last digits.*round_decimals"),
    ],
)
def test_value_with_two_readings_is_refused(
    tmp_path, declaration, files, mapping, expected_message
):
    with pytest.raises(InvalidRequestError, match=expected_message):
        import_values(tmp_path, declaration, files, mapping)


def import_tables(directory, stays_rows, labs_rows, mapping="", patient_rule=""):
    (directory / "schema.toml").write_text(
        'name = "clinic"\nprivacy_unit = "person"\n'
        + "".join(
            f'[tables.{name}.columns]\nperson = {{ type = "identifier"{rule} }}\n'
            'visit = { type = "identifier" }\nunit = { type = "text" }\n'
            for name, rule in (("stays", patient_rule), ("labs", ""))
        )
    )
    header = "person,visit,unit\n"
    files = {"stays.csv": f"{header}{stays_rows}\n", "labs.csv": f"{header}{labs_rows}\n"}
    report = import_export(directory, load_schema(directory / "schema.toml"), files, mapping)
    return read_tables(open_snapshot(directory / report.snapshot_id))


@pytest.mark.parametrize(
    "options",
    [
        {"patient_rule": ", verbatim = true"},
        {"mapping": '[tables.stays]\nverbatim_columns = ["visit"]'},
    ],
)
def test_identifier_is_verbatim_in_all_tables_or_in_none(tmp_path, options):
    row = f"{UUID},{UUID},g"
    with pytest.raises(InvalidRequestError, match="verbatim in only some tables"):
        import_tables(tmp_path, row, row, **options)
    options = options | {"mapping": 'verbatim_columns = ["person", "visit"]'}
    tables = import_tables(tmp_path, row, row, **options)
    assert tables["stays"] == tables["labs"]


@pytest.mark.parametrize(("first", "second"), [("0011", "11"), ("v11", "V11")])
def test_two_spellings_of_a_visit_are_refused_within_a_patient(tmp_path, first, second):
    rows = (f"1,{first},g\n1,5,g", f"1,{second},g")
    with pytest.raises(InvalidRequestError, match=f"'{first}' and visit '{second}'.*verbatim"):
        import_tables(tmp_path, *rows)
    tables = import_tables(tmp_path, *rows, 'verbatim_columns = ["visit"]')
    assert tables["labs"]["visit"][0] not in tables["stays"]["visit"]
    assert len(import_tables(tmp_path, f"1,{first},g", f"2,{second},g")["labs"]) == 1


@pytest.mark.parametrize("number", ["7", "7" * 21])
def test_padded_patient_shares_the_block_of_her_other_spelling(number):
    assert len(set(hash_identifiers(pa.array([number, number.zfill(24)])))) == 1


def test_table_option_with_the_default_value_takes_precedence(tmp_path):
    mapping = 'encoding = "cp1252"\n[tables.labs]\nencoding = "utf-8"'
    assert import_tables(tmp_path, "1,1,g", "1,1,µg", mapping)["labs"]["unit"].to_pylist() == ["µg"]
