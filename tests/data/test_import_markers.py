"""Markers, default times and zero fractions change no other value of an import."""

import datetime

import pyarrow as pa
import pytest

from riverbend.system.errors import InvalidRequestError
from tests.data.exports import import_values
from tests.data.test_import_kinds import COST, DAY, TEXT, create_csv, create_table
from tests.data.test_import_values import BERLIN, CONCEPT, UTC_COLUMN

NULLABLE_DAY = f"{DAY}, nullable = true"


def create_timestamps(*texts, zone=None):
    return create_table(list(map(datetime.datetime.fromisoformat, texts)), pa.timestamp("us", zone))


def create_utc_timestamps(*texts):
    return create_timestamps(*texts, zone="UTC")


def create_utc_csv(*texts):
    return create_csv(*(f"{text}Z" for text in texts))


ZONELESS_WRITERS = [create_csv, create_timestamps]
UTC_WRITERS = [create_utc_csv, create_utc_timestamps]


@pytest.mark.parametrize("content", [create_csv("0", "0.00", "99"), create_table([0, 0, 99])])
def test_marker_with_leading_zeros_matches_no_number(tmp_path, content):
    mapping = 'null_values = ["00000000", "099"]'
    values = import_values(tmp_path, f"{CONCEPT}, nullable = true", content, mapping)
    assert values == ["0", "0", "99"]


@pytest.mark.parametrize("create_file", ZONELESS_WRITERS + UTC_WRITERS)
@pytest.mark.parametrize("zone_option", ['time_zone = "UTC"\n', 'time_zone = "America/New_York"\n'])
@pytest.mark.parametrize(
    ("mapping", "expected"),
    [
        ('null_values = ["1900-01-01"]', "2024-01-05 None None"),
        ('null_values = ["01.01.1900"]', "2024-01-05 None None"),
        ('null_values = ["1900-01-01 00:00:00"]', "1900-01-01 2024-01-05 None"),
        ('[values.value]\n1900-01-01 = "2000-01-01"', "2000-01-01 2000-01-01 2024-01-05"),
    ],
)
def test_date_key_matches_timestamps(tmp_path, create_file, zone_option, mapping, expected):
    content = create_file("1900-01-01 00:00:00.000", "1900-01-01 09:15:00", "2024-01-05 14:35:00")
    assert import_values(tmp_path, NULLABLE_DAY, content, zone_option + mapping) == expected.split()


@pytest.mark.parametrize(
    ("text", "date_format"),
    [("02.01.1900 00:00", "%d.%m.%Y"), ("19000102000000", "%Y%m%d%H%M%S"), ("02JAN1900", "")],
)
def test_date_marker_matches_other_formats(tmp_path, text, date_format):
    mapping = f'null_values = ["1900-01-02", "0000-00-00", "-1"]\ndate_format = "{date_format}"'
    content = create_csv(text, "0000-00-00 00:00:00", "-1", "")
    assert import_values(tmp_path, NULLABLE_DAY, content, mapping) == ["None"] * 4


@pytest.mark.parametrize(
    ("create_file", "mapping"),
    [
        *((create_file, BERLIN + UTC_COLUMN) for create_file in ZONELESS_WRITERS),
        *((create_file, BERLIN) for create_file in UTC_WRITERS),
        (lambda *texts: create_timestamps(*texts, zone="Europe/Berlin"), BERLIN),
    ],
)
def test_date_marker_matches_the_local_date(tmp_path, create_file, mapping):
    content = create_file("1899-12-31 23:00:00", "2038-06-30 22:00:00")
    mapping += 'null_values = ["1900-01-01"]'
    assert import_values(tmp_path, NULLABLE_DAY, content, mapping) == ["2038-07-01", "None"]


@pytest.mark.parametrize("declaration", [TEXT, CONCEPT, '"identifier"'])
@pytest.mark.parametrize("fraction", [",0", ".00", ".000000"])
def test_imprecise_float_is_refused_with_any_zero_fraction(tmp_path, declaration, fraction):
    with pytest.raises(InvalidRequestError, match="exported as a float"):
        import_values(tmp_path, declaration, create_csv("1", f"10811161000119108{fraction}"))


@pytest.mark.parametrize("declaration", [TEXT, CONCEPT])
def test_exact_decimals_keep_their_digits(tmp_path, declaration):
    codes = ["10811161000119107", "10811161000119108"]
    content = create_csv(*(f"{code}.000000" for code in codes))
    assert import_values(tmp_path, declaration, content) == codes


@pytest.mark.parametrize("source_type", [pa.int32(), pa.float64(), pa.decimal128(10, 2)])
@pytest.mark.parametrize(("date_format", "number"), [("%d%m%Y", 10122012), ("%Y%d%m", 20121012)])
def test_date_format_applies_to_numbers(tmp_path, source_type, date_format, number):
    content = create_table([number], source_type)
    assert import_values(tmp_path, DAY, content, f'date_format = "{date_format}"') == ["2012-12-10"]


def test_date_format_with_separators_leaves_numbers(tmp_path):
    content = create_table([20121012])
    assert import_values(tmp_path, DAY, content, 'date_format = "%d.%m.%Y"') == ["2012-10-12"]


def test_open_end_marker_does_not_prove_the_order(tmp_path):
    with pytest.raises(InvalidRequestError, match="set date_format"):
        import_values(tmp_path, DAY, create_csv("01/07/2024", "12/31/2099"))
    content = create_csv("01/07/2024", "13/07/2024", "12/31/2099")
    assert import_values(tmp_path, DAY, content) == ["2024-07-01", "2024-07-13", "2099-12-31"]


def test_abbreviated_amount_requires_rounding(tmp_path):
    with pytest.raises(InvalidRequestError, match="set round_decimals"):
        import_values(tmp_path, COST, create_csv("1.23E+06"))
    values = import_values(tmp_path, COST, create_csv("1.23E+06"), "round_decimals = true")
    assert values == ["1230000.00"]


def test_laboratory_results_in_open_text_are_accepted(tmp_path):
    assert import_values(tmp_path, TEXT, create_csv("100.0", "2.5")) == ["100.0", "2.5"]
    assert import_values(tmp_path, TEXT, create_csv("1000.0", "2.5")) == ["1000", "2.5"]
    # Without the patient who has 2.5, these would be the integer codes 100 and 1000.
    content = create_csv("1000.0", "100.0", "2.5")
    with pytest.raises(InvalidRequestError, match="verbatim_columns"):
        import_values(tmp_path, TEXT, content)
    mapping = 'verbatim_columns = ["value"]'
    assert import_values(tmp_path, TEXT, content, mapping) == ["100.0", "1000.0", "2.5"]


@pytest.mark.parametrize("undotted_code", ["2500", "2500.0"])
def test_code_without_its_dot_in_another_file_is_refused(tmp_path, undotted_code):
    files = {"a.csv": create_csv("250.0", "38.93"), "b.csv": create_csv(undotted_code)}
    with pytest.raises(InvalidRequestError, match="has the spellings"):
        import_values(tmp_path, TEXT, files)
