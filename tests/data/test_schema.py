import datetime
from decimal import Decimal

import msgspec
import pytest

from riverbend.model.schema import SCHEMA_DIRECTORY, Schema, load_schema
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import is_printable
from riverbend.system.toml_files import MAX_FILE_BYTES
from tests.data.samples import SCHEMA, write_schema


def test_default_schema_has_the_documented_domains():
    assert (SCHEMA.table, SCHEMA.privacy_unit, len(SCHEMA.columns)) == ("visits", "patient_id", 13)
    cost, date = SCHEMA.get_column("total_cost"), SCHEMA.get_column("admit_date")
    assert cost.decode_value(cost.maximum) == Decimal(10_000_000)
    assert date.decode_value(date.minimum) == datetime.date(2015, 1, 1)
    assert [column.name for column in SCHEMA.columns if column.nullable] == [
        *("procedure_code", "systolic_bp", "hba1c")
    ]


@pytest.mark.parametrize("name", sorted(path.stem for path in SCHEMA_DIRECTORY.glob("*.toml")))
def test_shipped_schema_survives_encoding(name):
    schema = load_schema(name)
    assert msgspec.json.decode(msgspec.json.encode(schema), type=Schema) == schema


def test_byte_order_mark_and_crlf_give_the_same_schema(tmp_path):
    content = (SCHEMA_DIRECTORY / "visits.toml").read_bytes()
    (tmp_path / "saved.toml").write_bytes(b"\xef\xbb\xbf" + content.replace(b"\n", b"\r\n"))
    assert load_schema(tmp_path / "saved.toml") == SCHEMA


def test_bounds_are_exact_decimals_and_may_be_quoted(tmp_path):
    schema = write_schema(
        tmp_path,
        'dose = { type = "DECIMAL(4, 2)", min = -0.07, max = "0.29" }\n'
        'day = { type = "date", min = "1970-01-02", max = 1970-01-03 }',
    )
    assert [(column.minimum, column.maximum) for column in schema.columns[1:]] == [(-7, 29), (1, 2)]


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ('a = { type = "float" }', "column a: type 'float' is not one of"),
        ('a = { type = "integer", max = 3 }', "column a: min is required"),
        ('a = { type = "integer", min = 4, max = 3 }', "min is greater than max"),
        ('a = { type = "integer", min = 0.5, max = 3 }', "min is not a value of type integer"),
        ('a = { type = "integer", min = nan, max = 1e999999999 }', "min is not a value"),
        ('a = { type = "decimal(3,1)", min = 0, max = 100 }', "do not fit the type"),
        ('a = { type = "decimal(30,1)", min = 0, max = 1 }', "precision must be"),
        ('a = { type = "text", values = ["x", "x"] }', "values must be distinct"),
        ('a = { type = "text", values = [" x"] }', "neither start nor end with a space"),
        ('a = { type = "text", examples = [1] }', "1 in examples is not a value"),
        ('a = { type = "text", min = 1 }', "has no min or max"),
        ('a = { type = "text", nulable = true }', "unknown field `nulable`"),
        ('a = { type = "text", belongs_to_patient = true }', "only an identifier"),
        ('_ordinal = { type = "text" }', "column name '_ordinal' must be"),
        ('[[indexes]]\ncolumn = "b"', "has no column 'b'"),
        ('[[indexes]]\ncolumn = "person"', "needs a text column"),
        ("a = {", "line 6"),
        ("a = " + "[" * 100_000, "recursion|nest"),
        ("a" + ".a" * 100_000 + " = 1", "dotted key of more than 32 parts"),
        ("#" * MAX_FILE_BYTES, "larger than"),
    ],
    ids=lambda value: value[:40],
)
def test_invalid_schema_is_refused_with_its_cause(tmp_path, columns, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        write_schema(tmp_path, columns)


def test_unknown_name_lists_the_shipped_schemas():
    with pytest.raises(InvalidRequestError, match="omop_visit_occurrence"):
        load_schema("ohdsi")


# U+31350 is assigned since Unicode 15, and U+40000 in no version.
@pytest.mark.parametrize("character", ["\U00031350", "\U00040000"])
def test_validity_is_independent_of_the_unicode_version(tmp_path, character):
    escape = f"\\U{ord(character):08X}"
    declaration = f'a = {{ type = "text", values = ["{escape}"], description = "{escape}" }}'
    column = write_schema(tmp_path, declaration).get_column("a")
    assert (column.values, column.description) == ((character,), character)


def test_is_printable_accepts_all_that_earlier_releases_did():
    assert is_printable("".join(filter(str.isprintable, map(chr, range(0x110000)))))


def test_is_printable_refuses_controls_separators_and_private_use():
    assert not any(map(is_printable, "\0\t\n\x85\xa0\xad\u200b\u202e\u2028\u3000\ue000\U000e0041"))
