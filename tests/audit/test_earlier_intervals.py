"""Edited intervals in the result exports of releases 0.1 and 0.2."""

import json
import tarfile

import pytest

from riverbend.audit.lines import VerificationError
from riverbend.audit.verify import verify_export
from tests.formats.fixture import ARCHIVE_DIRECTORY


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="the earlier interval methods are not kept, so a mismatch gives only a note",
)
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_edited_interval_of_an_earlier_request_fails_verification(tmp_path, release):
    with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz") as archive:
        for name in ("./result.jsonl", "./authority/ca.pem"):
            archive.extract(name, tmp_path, filter="data")
    path = tmp_path / "result.jsonl"
    *lines, last_line = path.read_text().splitlines()
    row = json.loads(last_line)
    row["intervals"]["visit_count"] = [-1.5, 1.5]
    path.write_text("\n".join([*lines, json.dumps(row), ""]))
    with pytest.raises(VerificationError):
        verify_export(path, tmp_path / "authority" / "ca.pem")
