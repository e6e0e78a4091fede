"""verify rejects inconsistent arrays whose hashes are right, as a faulty writer leaves them."""

import hashlib
import json

import numpy as np
import pyarrow as pa
import pytest

from riverbend.model.schema import Column, Index, Schema
from riverbend.storage.format import MANIFEST_NAME, SnapshotError
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot

SCHEMA = Schema(
    "visits",
    "patient_id",
    (
        Column("patient_id", "identifier", nullable=False),
        Column("visit_id", "identifier", nullable=False),
        Column("day", "integer", nullable=False, minimum=0, maximum=10**6),
        Column("code", "integer", nullable=False, minimum=0, maximum=10**6),
    ),
    order_column="day",
    indexes=(Index("code", columns=()),),
)
ROW_COUNT = 62
ROWS = {
    "patient_id": [1] * ROW_COUNT,
    "visit_id": np.arange(ROW_COUNT, 0, -1),
    "day": np.arange(ROW_COUNT) * 10_000,
    "code": np.arange(ROW_COUNT) * 10_000,
}


def forge_snapshot(directory, array_name=None, values=(), flag=None):
    """Return a snapshot whose array starts with values, or whose visit_id has flag."""
    path = directory / write_snapshot([pa.record_batch(ROWS)], SCHEMA, directory)
    manifest = json.loads((path / MANIFEST_NAME).read_bytes())
    [segment] = manifest["segments"]
    content = bytearray((path / segment["file_name"]).read_bytes())
    if array_name:
        offset, _, bit_width = segment["arrays"][array_name]
        np.frombuffer(content, f"<u{max(bit_width // 8, 1)}", len(values), offset)[:] = values
    if flag:
        manifest["columns"][0][flag] = True
    segment["sha256"] = hashlib.sha256(content).hexdigest()
    (path / segment["file_name"]).write_bytes(content)
    (path / MANIFEST_NAME).write_bytes(text := json.dumps(manifest).encode())
    return open_snapshot(path.rename(directory / hashlib.sha256(text).hexdigest()))


def test_snapshot_with_recomputed_hashes_and_no_change_is_accepted(tmp_path):
    forge_snapshot(tmp_path).verify()


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"array_name": "visit_id", "values": [1]}, "visit_id .* order or uniqueness"),
        ({"flag": "is_increasing"}, "visit_id .* order or uniqueness"),
        ({"array_name": "day", "values": [150_000]}, "day .* order or uniqueness"),
        ({"array_name": "starts", "values": [1, *bytes(6), 128]}, "bits past its end"),
        ({"array_name": "starts", "values": [1, *bytes(7), 1]}, "bits past its end"),
    ],
    ids=str,
)
def test_inconsistent_snapshot_is_rejected(tmp_path, changes, message):
    with pytest.raises(SnapshotError, match=message):
        forge_snapshot(tmp_path, **changes).verify()
