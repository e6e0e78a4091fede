"""A time without a zone is local, and one with a zone needs time_zone, whatever the other rows."""

import datetime
import struct
import zoneinfo

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.data.exports import create_value_schema, import_export, import_values
from tests.data.test_import_kinds import DAY, create_csv
from tests.data.test_import_markers import UTC_WRITERS, ZONELESS_WRITERS
from tests.data.test_import_values import BERLIN, UTC_COLUMN

ZONES = ["Europe/Berlin", "Asia/Tokyo", "America/New_York", "UTC"]
each_column = pytest.mark.parametrize(
    "texts",
    [
        ["2024-07-15 22:00"],
        ["2024-01-31 23:41:07"],
        ["2024-01-31 00:00:00"],
        ["2024-01-30 15:00", "2024-01-31 15:00"],
        ["2024-01-01 23:00", "2024-06-30 22:00", *["2025-05-05 09:12"] * 9],
    ],
)


@each_column
@pytest.mark.parametrize("create_file", ZONELESS_WRITERS)
def test_a_time_without_a_zone_keeps_its_date(tmp_path, create_file, texts):
    for zone in ("", *ZONES):
        dates = import_values(tmp_path, DAY, create_file(*texts), f'time_zone = "{zone}"')
        assert dates == [text[:10] for text in texts]


@each_column
@pytest.mark.parametrize("create_file", UTC_WRITERS + ZONELESS_WRITERS)
def test_a_utc_time_takes_its_date_in_the_declared_zone(tmp_path, create_file, texts):
    content, mapping = create_file(*texts), UTC_COLUMN * (create_file in ZONELESS_WRITERS)
    with pytest.raises(InvalidRequestError, match="set time_zone"):
        import_values(tmp_path, DAY, content, mapping)
    instants = [datetime.datetime.fromisoformat(f"{text}Z") for text in texts]
    for zone in ZONES:
        expected = [str(item.astimezone(zoneinfo.ZoneInfo(zone)).date()) for item in instants]
        assert import_values(tmp_path, DAY, content, f'{mapping}time_zone = "{zone}"') == expected


@pytest.mark.parametrize("suffix", ["+01:00", "-0500", " +09", ".5z", " PM UTC", " GMT"])
def test_every_zone_form_needs_time_zone(tmp_path, suffix):
    with pytest.raises(InvalidRequestError, match=r"line 3.*set time_zone"):
        import_values(tmp_path, DAY, create_csv("2024-01-31", f"2024-01-31 11:41:07{suffix}"))


@pytest.mark.parametrize("create_file", ZONELESS_WRITERS)
@pytest.mark.parametrize("mapping", ["", BERLIN, BERLIN + UTC_COLUMN])
def test_the_report_notes_times_that_time_zone_did_not_convert(tmp_path, create_file, mapping):
    schema = create_value_schema(tmp_path, DAY)
    report = import_export(tmp_path, schema, create_file("2024-01-31 23:00"), mapping)
    assert any("utc_columns" in note for note in report.notes) == (mapping == BERLIN)


@pytest.mark.parametrize("zone", [" EST", "CEST", " (MSK)", " pdt", " Asia/Tokyo", " GMT-5"])
@pytest.mark.parametrize("mapping", ["", BERLIN])
def test_a_zone_name_in_date_format_is_refused(tmp_path, zone, mapping):
    mapping = f'date_format = "%Y-%m-%d %H:%M:%S{zone}"\n{mapping}'
    with pytest.raises(InvalidRequestError, match="names a time zone"):
        import_values(tmp_path, DAY, create_csv(f"2024-01-31 18:41:07{zone}"), mapping)


@pytest.mark.parametrize(
    ("time_format", "time_text", "expected"),
    [
        ("%H:%M%z EST", "18:41-0500 EST", "2024-02-01"),
        ("%H:%M GMT-05:00", "18:41 GMT-05:00", "2024-02-01"),
        ("%H:%M UTC", "23:41 UTC", "2024-02-01"),
        ("at %H:%M Uhr", "at 23:41 Uhr", "2024-01-31"),
    ],
)
def test_other_literals_in_date_format_are_read(tmp_path, time_format, time_text, expected):
    content, mapping = (
        create_csv(f"2024-01-31 {time_text}"),
        f'date_format = "%Y-%m-%d {time_format}"\n',
    )
    assert import_values(tmp_path, DAY, content, mapping + BERLIN) == [expected]


def test_a_zone_file_without_transitions_follows_its_rule(tmp_path):
    """A slim TZif file leaves recent times to its footer. The machine's own Berlin is at +1."""
    block = b"TZif2" + bytes(15) + struct.pack(">6iibb", 0, 0, 0, 0, 1, 4, 0, 0, 0) + b"GMT\0"
    (directory := tmp_path / "zones/Europe").mkdir(parents=True)
    (directory / "Berlin").write_bytes(2 * block + b"\nGMT0BST,M3.5.0/0,M10.5.0/1\n")
    # Summer time begins on 31 March 2024 at 00:00 UTC.
    texts = ["2023-12-31 23:30", "2024-07-01 22:30", "2024-03-30 23:59", "2024-03-31 23:00"]
    content = create_csv(*(f"{text}Z" for text in texts))
    zoneinfo.reset_tzpath([directory.parent])
    zoneinfo.ZoneInfo.clear_cache()
    try:
        dates = import_values(tmp_path, DAY, content, 'time_zone = "Europe/Berlin"')
    finally:
        zoneinfo.reset_tzpath()
        zoneinfo.ZoneInfo.clear_cache()
    assert sorted(dates) == ["2023-12-31", "2024-03-30", "2024-04-01", "2024-07-01"]
