"""A replica deletes a replaced snapshot after its retention time, and no other."""

import asyncio
import time
from types import SimpleNamespace

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.owner import snapshot_api
from riverbend.owner.snapshots import SnapshotStore
from tests.data.samples import SCHEMA
from tests.owner.state_harness import OwnerHarness


def test_a_replaced_snapshot_is_deleted_once_its_successor_is_installed(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot_api, "RETENTION_SECONDS", 0.2)
    monkeypatch.setattr(snapshot_api, "_DELETION_INTERVAL_SECONDS", 0.01)
    config = SimpleNamespace(snapshot_directory=tmp_path, verification_directory=tmp_path / "v")
    store, owner = SnapshotStore(config), OwnerHarness()
    replaced_id, current_id, unpublished_id = (
        create_synthetic_snapshot(SCHEMA, 10, seed, tmp_path) for seed in range(3)
    )
    owner.publish_dataset(replaced_id)
    owner.publish_dataset(current_id)
    api = snapshot_api.SnapshotApi("a", owner.state, SimpleNamespace(is_active=True), store, None)

    async def run_scenario():
        has_deleted = asyncio.Event()
        task = asyncio.create_task(api.delete_replaced_snapshots(has_deleted.set))
        await asyncio.sleep(0.5)
        assert replaced_id in store.list_stored_ids()
        uploaded_at = time.monotonic()
        store.touch_snapshot(replaced_id)
        assert await store.install_snapshot(current_id)
        await asyncio.wait_for(has_deleted.wait(), 30)
        assert time.monotonic() - uploaded_at > 0.15
        task.cancel()

    asyncio.run(run_scenario())
    assert store.list_stored_ids() == {current_id, unpublished_id}
