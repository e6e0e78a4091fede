"""Intervals in the result exports of releases 0.1 and 0.2."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from riverbend.audit.lines import VerificationError
from riverbend.audit.verify import verify_export
from tests.formats.fixture import ARCHIVE_DIRECTORY

# Release 0.2 wrote this export of a count and a standard deviation.
EXPORT_DIRECTORY = Path(__file__).parent / "export_0_2"


def verify_edited_export(directory, field, column, value):
    path = directory / "result.jsonl"
    *lines, last_line = path.read_text().splitlines()
    row = json.loads(last_line)
    row[field][column] = value
    path.write_text("\n".join([*lines, json.dumps(row), ""]))
    return verify_export(path, next(directory.rglob("ca.pem")))


def test_an_earlier_result_verifies_with_a_note_on_its_intervals():
    report = verify_export(EXPORT_DIRECTORY / "result.jsonl", EXPORT_DIRECTORY / "ca.pem")
    assert report.intervals[0]["age_deviation"] != (0.0, 17.478545777142205)
    assert "The values are verified, but the intervals of 3 rows" in report.notes[-1]


@pytest.mark.parametrize(
    "edit", [("values", "age_deviation", 21.5), ("intervals", "visit_count", [175, 177])]
)
def test_an_edited_value_or_total_beside_a_simulated_interval_fails_verification(tmp_path, edit):
    with pytest.raises(VerificationError, match="row 3"):
        verify_edited_export(shutil.copytree(EXPORT_DIRECTORY, tmp_path / "export"), *edit)


def test_an_edited_simulated_interval_is_not_reported_as_verified(tmp_path):
    directory = shutil.copytree(EXPORT_DIRECTORY, tmp_path / "export")
    report = verify_edited_export(directory, "intervals", "age_deviation", [21.8, 21.9])
    assert report == verify_export(EXPORT_DIRECTORY / "result.jsonl", EXPORT_DIRECTORY / "ca.pem")


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
@pytest.mark.parametrize(("field", "value"), [("intervals", [-1.5, 1.5]), ("values", -7)])
def test_edited_row_of_an_earlier_request_fails_verification(tmp_path, release, field, value):
    with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        for name in ("./result.jsonl", "./authority/ca.pem"):
            archive.extract(name, tmp_path)
    with pytest.raises(VerificationError, match="row 3"):
        verify_edited_export(tmp_path, field, "visit_count", value)
