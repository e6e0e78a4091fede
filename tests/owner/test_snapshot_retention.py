"""A replica lists every snapshot that it holds, and deletes only those that no run needs."""

import asyncio
import os
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.owner import snapshot_api
from riverbend.owner.snapshots import SnapshotStore
from riverbend.protocol.owner_calls import WriteSnapshotChunk
from tests.data.samples import SCHEMA
from tests.owner.state_harness import OwnerHarness


def open_store(directory):
    paths = {"snapshot_directory": directory, "verification_directory": directory / "verified"}
    return SnapshotStore(SimpleNamespace(**paths))


def create_api(owner, store):
    replica = SimpleNamespace(is_active=True, read_barrier=AsyncMock())
    return snapshot_api.SnapshotApi("a", owner.state, replica, store, None)


async def list_states(api):
    return sorted(item.state for item in await api._list_snapshots(None, None))


def test_a_replaced_snapshot_is_deleted_once_its_successor_is_installed(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot_api, "RETENTION_SECONDS", 0.2)
    monkeypatch.setattr(snapshot_api, "_DELETION_INTERVAL_SECONDS", 0.01)
    store, owner = open_store(tmp_path), OwnerHarness()
    replaced_id, current_id, unpublished_id = (
        create_synthetic_snapshot(SCHEMA, 10, seed, tmp_path) for seed in range(3)
    )
    owner.publish_dataset(replaced_id)
    owner.publish_dataset(current_id)
    api = create_api(owner, store)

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


def test_an_unpublished_merge_result_is_deleted_after_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot_api, "RETENTION_SECONDS", 0.01)
    store, owner = open_store(tmp_path), OwnerHarness()
    current_id, unpublished_id = (
        create_synthetic_snapshot(SCHEMA, 10, seed, tmp_path / "merged") for seed in range(2)
    )

    async def run_scenario():
        for snapshot_id in (current_id, unpublished_id):
            await store.install_merged(tmp_path / "merged" / snapshot_id)
        await store.mark_temporary("0" * 64)
        owner.publish_dataset(current_id)
        restarted_store, has_deleted = open_store(tmp_path), asyncio.Event()
        await restarted_store.verify_installed_snapshots()
        api = create_api(owner, restarted_store)
        task = asyncio.create_task(api.delete_replaced_snapshots(has_deleted.set))
        await asyncio.wait_for(has_deleted.wait(), 30)
        task.cancel()

    asyncio.run(run_scenario())
    assert {path.name for path in tmp_path.iterdir()} == {current_id, "merged", "verified"}


def test_staged_rows_are_listed_until_they_are_deleted(tmp_path):
    store = open_store(tmp_path)
    api = create_api(OwnerHarness(), store)

    async def run_scenario():
        for staging_id in ("0" * 64, "1" * 64):
            await store.write_chunk(WriteSnapshotChunk(staging_id, "segment-0000.bin", 0, b"rows"))
        async with store.create_merge_directory() as merge_directory:
            for path in tmp_path.rglob("*"):
                os.utime(path, (0, 0))
            await store.write_chunk(WriteSnapshotChunk("1" * 64, "segment-0000.bin", 4, b"rows"))
            assert await list_states(api) == ["incomplete"] * 3
            await store.remove_idle_staging(snapshot_api.RETENTION_SECONDS)
            assert set(tmp_path.iterdir()) == {merge_directory, store.get_staging_path("1" * 64)}
        assert await list_states(api) == ["incomplete"]

    asyncio.run(run_scenario())


def test_a_snapshot_that_is_installed_during_a_listing_is_listed(tmp_path, monkeypatch):
    store = open_store(tmp_path)
    (staging_path := store.get_staging_path("0" * 64)).mkdir()
    list_staged_ids = store.list_staged_ids

    def install_and_list():
        staging_path.rename(store.get_path("0" * 64))
        return list_staged_ids()

    monkeypatch.setattr(store, "list_staged_ids", install_and_list)
    assert asyncio.run(list_states(create_api(OwnerHarness(), store))) == ["unpublished"]


def test_a_restored_publication_is_not_current_before_the_hub_confirms_it(tmp_path):
    owner = OwnerHarness()
    owner.publish_dataset(create_synthetic_snapshot(SCHEMA, 10, 0, tmp_path))
    api = create_api(owner, open_store(tmp_path))
    assert asyncio.run(list_states(api)) == ["current"]
    owner.state.begin_epoch(True)
    assert asyncio.run(list_states(api)) == ["unconfirmed"]
