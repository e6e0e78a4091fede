"""Intervals in the result exports of releases 0.1 and 0.2."""

import json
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


def test_an_interval_that_cannot_be_verified_fails_with_a_remedy():
    with pytest.raises(VerificationError, match=r"row 1 .* Export the result again"):
        verify_export(EXPORT_DIRECTORY / "result.jsonl", EXPORT_DIRECTORY / "ca.pem")


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
@pytest.mark.parametrize(("field", "value"), [("intervals", [-1.5, 1.5]), ("values", -7)])
def test_edited_row_of_an_earlier_request_fails_verification(tmp_path, release, field, value):
    with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz") as archive:
        for name in ("./result.jsonl", "./authority/ca.pem"):
            archive.extract(name, tmp_path, filter="data")
    with pytest.raises(VerificationError, match="row 3"):
        verify_edited_export(tmp_path, field, "visit_count", value)
