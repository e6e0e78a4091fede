"""After a power loss, the replicas divide the derivation of their tiles."""

import asyncio
import math
from unittest import mock

import pytest

from riverbend.model.schema import load_schema
from riverbend.owner.compute import driver, tasks
from riverbend.owner.compute.arrays import cache, filtered_loader
from riverbend.owner.compute.arrays.load_padding import LoadPadding
from riverbend.owner.compute.arrays.selection_file import write_selections
from riverbend.owner.compute.arrays.working_set import ReplicaResources, WorkingSet
from riverbend.storage.tiles.groups import select_tile_groups
from riverbend.storage.tiles.layouts import list_tile_layouts
from tests.owner import test_first_runs
from tests.owner.test_sealed_arrays import Replica

SNAPSHOT_ID, SCHEMA = "0" * 64, load_schema("visits")
CAPACITY = tasks.ArrayCapacity(2**40, 2**20)
AGE_TILES, ALL_TILES = (
    select_tile_groups(SCHEMA, {"visits": columns}, list_tile_layouts(SCHEMA)[:1])
    for columns in (["age"], ["age", "total_cost"])
)


def place_segments(cold_replicas, segment_count=19):
    working_set = WorkingSet(lambda _: {})
    working_set.replicas = {
        name: ReplicaResources(8, frozenset([SNAPSHOT_ID]), CAPACITY, name in cold_replicas)
        for name in "abc"
    }
    groups = tuple(AGE_TILES.items())
    limits = tasks.PlanLimits(0, 1, numbered_groups=groups, segment_count=segment_count)
    working_set.place_segments([(SNAPSHOT_ID, limits)])
    return working_set


def test_cold_replicas_prefer_the_segments_that_they_started_to_derive_without_a_leader():
    warm, cold = place_segments(""), place_segments("abc")
    assert cold.placements[SNAPSHOT_ID].replicas == tuple("abc")
    for name in "abc":
        stored = warm.selections[name][SNAPSHOT_ID].preferred_segments
        preferred = cold.selections[name][SNAPSHOT_ID].preferred_segments
        assert sorted(stored) == list(range(19))
        assert len(preferred) == 7 and preferred == stored[:7]


@pytest.mark.parametrize(("cold_replicas", "segment_count"), [("", 19), ("ab", 19), ("abc", 8)])
def test_one_warm_replica_or_a_core_for_each_segment_ends_the_division(
    cold_replicas, segment_count
):
    working_set = place_segments(cold_replicas, segment_count)
    assert not working_set.placements and not working_set.cold_ids


@pytest.mark.parametrize("has_peer_started", [True, False])
def test_run_waits_for_a_missing_cold_replica_until_a_timeout(monkeypatch, has_peer_started):
    async def run_statistic():
        leader = test_first_runs.Leader()
        peers = leader.driver._peers
        peers.list_replicas = lambda: ["", "peer"]
        leader.driver._workers.arrays.is_cold = True
        run = asyncio.create_task(leader.run_statistic("first"))
        await asyncio.wait([run], timeout=0.3)
        assert not run.done()
        if has_peer_started:
            status = tasks.PeerStatus(1, frozenset([test_first_runs.SNAPSHOT_ID]), 0, (), CAPACITY)
            peer = mock.Mock(status=status, endpoint=mock.Mock(address="peer"))
            peers.list_peers = lambda: [peer]
            leader.driver.update_workers()
        else:
            deadlines = leader.driver._cold_deadlines
            deadlines.update(dict.fromkeys(deadlines, 0))
        await asyncio.wait_for(run, 60)

    monkeypatch.setattr(driver, "_COLD_TIMEOUT_SECONDS", math.inf)
    asyncio.run(run_statistic())


@pytest.fixture
def replica(tmp_path, monkeypatch):
    monkeypatch.setattr(LoadPadding, "pad_duration", lambda *_: 0)
    monkeypatch.setattr(filtered_loader, "IDLE_SECONDS", 0)
    monkeypatch.setattr(cache, "_MAX_POSTPONEMENT_SECONDS", math.inf)
    replica = Replica(tmp_path)
    selection = tasks.ArraySelection(tuple(ALL_TILES), [2], [3, 0, 1])
    write_selections(replica.config.verification_directory, {replica.snapshot.id: selection})
    return replica


def test_cold_node_derives_other_segments_after_its_rounds_and_each_only_once(replica):
    async def restart_node():
        def list_loaded_segments():
            keys = ((replica.snapshot.id, i, max(ALL_TILES)) for i in range(4))
            return [key[1] for key in keys if arrays.is_loaded(key)]

        arrays = replica.create_cache(2**40)
        arrays.start_tile_writer = mock.AsyncMock(side_effect=arrays.start_tile_writer)
        arrays.filtered_loader.suspend_derivations()
        await replica.store.verify_installed_snapshots()
        await replica.load_part(arrays, AGE_TILES, 2, 4)
        await replica.load_part(arrays, AGE_TILES, 0, 4)
        await asyncio.wait([arrays._preloading], timeout=0.3)
        assert arrays.is_cold and list_loaded_segments() == [0, 2]
        arrays.filtered_loader.resume_derivations()
        await arrays._preloading
        assert not arrays.is_cold and list_loaded_segments() == [0, 1, 2, 3]
        assert arrays.start_tile_writer.call_count == 4

    asyncio.run(restart_node())


def test_node_with_a_core_for_each_segment_is_not_cold(replica):
    async def restart_node():
        arrays = replica.create_cache(2**40)
        await replica.store.verify_installed_snapshots()
        assert not arrays.is_cold
        await arrays._preloading

    replica.config.worker_count = 4
    asyncio.run(restart_node())
