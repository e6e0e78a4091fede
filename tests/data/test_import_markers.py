"""Markers, default times and zero fractions change no other value of an import."""

import contextlib
import datetime

import pyarrow as pa
import pytest

from riverbend.system.errors import InvalidRequestError
from tests.data.exports import import_values
from tests.data.test_import_kinds import COST, DAY, TEXT, create_csv, create_table
from tests.data.test_import_values import BERLIN, CONCEPT

NULLABLE_DAY = f"{DAY}, nullable = true"
MIDNIGHTS = [f"2024-01-0{day} 23:00:00" for day in (1, 2, 3)]
LOCAL_DATES = ["2024-01-02", "2024-01-03", "2024-01-04"]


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
def test_open_end_marker_does_not_hide_midnights(tmp_path, create_file):
    content = create_file(*(text for m in MIDNIGHTS for text in (m, "9999-12-31 23:59:59")))
    # In Berlin, the last UTC second of 9999 is outside the column's range, so its rows are skipped.
    markers = ["9999-12-31"] * 3 if create_file in ZONELESS_WRITERS else []
    assert import_values(tmp_path, DAY, content, BERLIN) == LOCAL_DATES + markers
    with pytest.raises(InvalidRequestError, match="set time_zone"):
        import_values(tmp_path, DAY, content)


@pytest.mark.parametrize("create_file", ZONELESS_WRITERS)
@pytest.mark.parametrize(
    "texts",
    [
        MIDNIGHTS + ["2020-05-05 09:12:00"] * 9,
        [MIDNIGHTS[0], *(f"{date} 00:00:00" for date in LOCAL_DATES)],
    ],
)
def test_midnights_are_refused_if_rows_and_dates_disagree(tmp_path, create_file, texts):
    with pytest.raises(InvalidRequestError, match="other rows do not settle"):
        import_values(tmp_path, DAY, create_file(*texts), BERLIN)


def test_noon_that_may_be_a_midnight_is_refused(tmp_path):
    mapping = 'time_zone = "Pacific/Auckland"'
    with pytest.raises(InvalidRequestError, match="remove time_zone"):
        import_values(tmp_path, DAY, create_csv("15/07/2024 12:00 PM"), mapping)


@pytest.mark.parametrize("create_file", ZONELESS_WRITERS)
@pytest.mark.parametrize("hour", [12, 21])
def test_default_time_does_not_move_late_times(tmp_path, create_file, hour):
    content = create_file(*[f"2024-01-05 {hour}:00:00"] * 8, "2024-01-31 23:00:00")
    assert import_values(tmp_path, DAY, content, BERLIN) == ["2024-01-05"] * 8 + ["2024-01-31"]


@pytest.mark.parametrize("create_file", ZONELESS_WRITERS + UTC_WRITERS)
@pytest.mark.parametrize("zone_option", ["", 'time_zone = "America/New_York"\n'])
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
        *((create_file, BERLIN) for create_file in ZONELESS_WRITERS + UTC_WRITERS),
        (lambda *texts: create_timestamps(*texts, zone="Europe/Berlin"), ""),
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


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="without time_zone, these local midnights stored as UTC keep their UTC date",
)
@pytest.mark.parametrize(
    "content",
    [
        pytest.param(create_utc_csv(*MIDNIGHTS, *["2020-05-05 09:12:00"] * 9), id="placeholder"),
        pytest.param(create_csv("1/30/2024 3:00 PM", "1/31/2024 3:00 PM"), id="Tokyo"),
    ],
)
def test_undetected_midnights_require_time_zone(tmp_path, content):
    with pytest.raises(InvalidRequestError, match="set time_zone"):
        import_values(tmp_path, DAY, content)


MISREAD_EXPORTS = {
    "constant local 22:00": (DAY, create_csv("2024-07-15 22:00"), BERLIN, "2024-07-16"),
    "Parquet integer": (DAY, create_table([20121012]), 'date_format = "%d%m%Y"', "2012-10-12"),
    "unlisted marker": (DAY, create_csv("01/07/2024", "12/31/2099"), "", "2024-01-07"),
    "short exponent": (COST, create_csv("1.23E+06"), "", "1230000.00"),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one of two readings is stored")
@pytest.mark.parametrize("name", MISREAD_EXPORTS)
def test_unproven_reading_is_not_stored(tmp_path, name):
    *arguments, unproven_value = MISREAD_EXPORTS[name]
    with contextlib.suppress(InvalidRequestError):
        assert unproven_value not in import_values(tmp_path, *arguments)


@pytest.mark.xfail(
    strict=True,
    raises=InvalidRequestError,
    reason="1000.0 is read as 1000, which then counts as a second spelling of the code 100.0",
)
def test_laboratory_results_in_open_text_are_accepted(tmp_path):
    assert len(import_values(tmp_path, TEXT, create_csv("1000.0", "100.0", "2.5"))) == 3
