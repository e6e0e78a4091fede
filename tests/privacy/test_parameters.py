"""Parameter values, user text and the encoding of partials."""

import datetime
import sys
import unicodedata
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest

from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import decode_parameters, encode_parameters
from riverbend.protocol.values import pack_values, unpack_values
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import check_visible_text, escape_csv_cell, escape_for_terminal
from tests.privacy.test_request_file import DIABETES_TABLE

INTEGER = {"type": "int", "min": -5, "max": 100}
DECIMAL = {"type": "decimal", "min": 5, "max": 12}
DATE = {"type": "date", "min": "2015-01-01", "max": "2026-12-31"}
CODES = {"type": "text[]", "values": ["E11", "I10", "a,b"], "max_items": 2}
CODE_RANGE = {"type": "text", "min": "A00", "max": "Z99"}


def load_domains(declaration):
    draft = load_request_draft(DIABETES_TABLE | {"parameters": {"p": declaration}})
    return draft.statistic.parameters


@pytest.mark.parametrize(
    ("declaration", "spellings", "expected"),
    [
        (INTEGER, [65, "65", " +65 ", 65.0, np.int64(65), Decimal(65)], 65),
        (DECIMAL, [6.5, "6.50", np.float64(6.5), Decimal("65e-1")], Decimal("6.5")),
        (
            DATE,
            ["2024-01-02", datetime.date(2024, 1, 2), pd.Timestamp("2024-01-02")],
            datetime.date(2024, 1, 2),
        ),
        ({"type": "boolean"}, [True, "true", "TRUE", np.True_], True),
        (CODE_RANGE, ["E11.9", np.str_("E11.9")], "E11.9"),
        (
            CODES,
            [
                ["E11", "I10"],
                "E11, I10",
                '["E11","I10"]',
                {"I10", "E11"},
                pd.Series(["E11", "I10"]),
            ],
            ("E11", "I10"),
        ),
        (CODES, [["a,b"], '["a,b"]'], ("a,b",)),
        ({"type": "list[int]", "min": 0, "max": 9}, [3, "3", [3]], (3,)),
    ],
)
def test_spellings_of_a_value_have_one_encoding(declaration, spellings, expected):
    domains = load_domains(declaration)
    encodings = [encode_parameters(domains, {"p": value}) for value in spellings]
    assert all(encoding == encodings[0] for encoding in encodings)
    decoded = decode_parameters(domains, encodings[0])["p"]
    assert decoded == expected
    assert type(decoded) is type(expected)


@pytest.mark.parametrize(
    ("declaration", "values", "message"),
    [
        (INTEGER, {"p": 101}, "outside its approved domain: got '101', expected int, from -5"),
        (INTEGER, {"p": 1.5}, "must be an integer"),
        (INTEGER, {"p": True}, "must be a finite number"),
        (INTEGER, {"p": np.array([1, 2])}, "must be a finite number"),
        (INTEGER, {}, "missing parameter p"),
        (INTEGER, {"p": 1, "q": 1}, "unknown parameter 'q'"),
        (DECIMAL, {"p": "6,5"}, "must be a finite number"),
        (DECIMAL, {"p": "6.00001"}, "at most 4 decimal places"),
        (DATE, {"p": "01/02/2024"}, "YYYY-MM-DD"),
        (DATE, {"p": "2024-01-02 10:00"}, "YYYY-MM-DD"),
        (DATE, {"p": "2014-12-31"}, "outside its approved domain"),
        (CODE_RANGE, {"p": "E11\u202e"}, "RIGHT-TO-LEFT OVERRIDE"),
        (CODES, {"p": ["E11", "J45"]}, "got 'J45'"),
        (CODES, {"p": []}, "item count"),
        (CODES, {"p": ["E11"] * 3}, "item count"),
        (CODES, {"p": "[" * 100_000}, "JSON array"),
    ],
)
def test_invalid_parameter_is_refused(declaration, values, message):
    with pytest.raises(InvalidRequestError, match=message):
        encode_parameters(load_domains(declaration), values)


@pytest.mark.parametrize(
    ("declaration", "encoded"),
    [(INTEGER, "065"), (INTEGER, ["65"]), (INTEGER, "101"), (DECIMAL, "6.50"), (CODES, "E11")],
)
def test_owner_accepts_only_canonical_values_in_the_domain(declaration, encoded):
    with pytest.raises(InvalidRequestError):
        decode_parameters(load_domains(declaration), {"p": encoded})


def test_every_control_format_and_separator_character_is_refused_and_escaped():
    categories = {"Cc", "Cf", "Cs", "Zl", "Zp", "Zs"}
    for character in map(chr, range(sys.maxunicode + 1)):
        if character != " " and unicodedata.category(character) in categories:
            with pytest.raises(InvalidRequestError, match=f"{ord(character):04X}"):
                check_visible_text(character, "sql")
            assert escape_for_terminal(character).isprintable()


def test_terminal_escape_keeps_visible_text():
    text = "Zoë 患者\n\t\x1b[2J\r"
    assert escape_for_terminal(text) == r"Zoë 患者\n\t\x1b[2J\r"
    assert escape_for_terminal(text, multiline=True) == "Zoë 患者\n\t\\x1b[2J\\r"


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("=1+1", "'=1+1"),
        (" @SUM(A1)", "' @SUM(A1)"),
        ("-2+3", "'-2+3"),
        ("\tx", "'\tx"),
        ("a=b", "a=b"),
        ("a;=1+1;\t@b\tc", "a;'=1+1;\t'@b\tc"),
        ('a\n "+1"; b', 'a\n\' "+1"; b'),
        ("\x1b[2J", "\\x1b[2J"),
        (-3, -3),
        (None, None),
    ],
)
def test_csv_cell_is_never_a_formula(value, expected):
    assert escape_csv_cell(value) == expected


def test_packed_values_have_fixed_bytes_and_a_length_independent_of_magnitude():
    assert pack_values([1, -2]).hex() == "01" + "0100000000000000" + "feffffffffffffff"
    assert pack_values([1], -2).hex() == "02" + "0100000000000000" + "feffffffffffffff"
    assert unpack_values(pack_values([1], -2)) == [1]
    extremes = [-(2**63), 2**63 - 1]
    assert unpack_values(pack_values(extremes)) == extremes
    assert len(pack_values(extremes)) == len(pack_values([0, 0]))


@pytest.mark.parametrize("data", [b"", b"\x03" + bytes(8), b"\x01" + bytes(7), b"\x02"])
def test_malformed_packed_values_are_refused(data):
    with pytest.raises(InvalidRequestError, match="value format"):
        unpack_values(data)
