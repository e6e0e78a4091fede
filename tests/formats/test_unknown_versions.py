"""A replica does not accept a snapshot that its workers could not read."""

import asyncio
import hashlib
import json
import types

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.owner.snapshots import SnapshotStore
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.format import FORMAT_VERSION, MANIFEST_NAME


def test_a_snapshot_of_a_later_version_is_not_installed(tmp_path):
    store = SnapshotStore(
        types.SimpleNamespace(
            snapshot_directory=tmp_path, verification_directory=tmp_path / "verified"
        )
    )
    snapshot_id = create_synthetic_snapshot(load_default_schema(), 10, 0, tmp_path)
    assert asyncio.run(store.install_snapshot(snapshot_id))
    manifest_path = tmp_path / snapshot_id / MANIFEST_NAME
    manifest = json.loads(manifest_path.read_text()) | {"format_version": FORMAT_VERSION + 1}
    manifest_path.write_text(json.dumps(manifest))
    later_id = hashlib.sha256(manifest_path.read_bytes()).hexdigest()
    manifest_path.parent.rename(tmp_path / later_id)
    assert not asyncio.run(store.install_snapshot(later_id))
