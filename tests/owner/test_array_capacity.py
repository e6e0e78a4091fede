"""How a node divides its memory between arrays and plans."""

import asyncio
import math
from unittest.mock import AsyncMock

import pytest

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays import preloader
from riverbend.owner.compute.arrays.working_set import ReplicaResources, WorkingSet
from riverbend.owner.compute.memory_shares import (
    ORDINARY_PLAN_BYTES,
    choose_data_bytes,
    choose_worker_count,
    divide_beside_arrays,
    limit_data_bytes,
)
from riverbend.storage.format import SEGMENT_ROW_COUNT
from riverbend.storage.tiles.groups import list_chunk_groups
from tests.data.samples import SCHEMA

GIB = 1 << 30
SNAPSHOT_ID = "0" * 64
STORED_BYTES_PER_ROW = 37


def place_all_groups(memory_bytes, segment_count, replicas="abc"):
    """Return the working set of nodes with default settings, and its plan's limits."""
    working_set, worker_count = WorkingSet(lambda _: {}), choose_worker_count(memory_bytes, 64)
    capacity = tasks.ArrayCapacity(choose_data_bytes(memory_bytes, worker_count), 32_000)
    resources = ReplicaResources(worker_count, frozenset([SNAPSHOT_ID]), capacity)
    working_set.replicas = dict.fromkeys(replicas, resources)
    groups = tuple(
        x for x in enumerate(list_chunk_groups(SCHEMA)) if x[1].layout_number is not None
    )
    limits = tasks.PlanLimits(0, 1, numbered_groups=groups, segment_count=segment_count)
    working_set.place_segments([(SNAPSHOT_ID, limits)])
    return working_set, limits


@pytest.mark.parametrize(
    ("gibibytes", "replicas"),
    [
        *((gibibytes, "abc") for gibibytes in (4, 6, 8, 12, 16, 32, 128)),
        pytest.param(8, "a", marks=pytest.mark.xfail(reason="nominal sizes exceed real ones")),
    ],
)
def test_data_of_up_to_70_percent_of_the_memory_are_never_reloaded(gibibytes, replicas):
    row_count = 0.7 * gibibytes * GIB / STORED_BYTES_PER_ROW
    # The secret factor of an import is at most 1.25.
    for segment_count in range(1, math.ceil(1.25 * row_count / SEGMENT_ROW_COUNT) + 1):
        working_set, limits = place_all_groups(gibibytes * GIB, segment_count, replicas)
        assert working_set.count_min_parts(SNAPSHOT_ID, limits) == 1


@pytest.mark.parametrize("core_count", [1, 2, 8, 64])
@pytest.mark.parametrize("gibibytes", [1, 2, 4, 8, 16, 32, 128])
def test_arrays_take_no_memory_that_a_plan_cannot_get_back(gibibytes, core_count):
    memory_bytes = gibibytes * GIB
    for available_bytes in (math.inf, 0.6 * memory_bytes):
        sizes = memory_bytes, available_bytes, choose_worker_count(memory_bytes, core_count)
        empty, full = (divide_beside_arrays(*sizes, size) for size in (0, memory_bytes))
        assert min(full) >= min(*empty, ORDINARY_PLAN_BYTES)
        for data_bytes in range(0, choose_data_bytes(memory_bytes, sizes[2]) + 1, GIB // 8):
            shares = divide_beside_arrays(memory_bytes, math.inf, sizes[2], data_bytes)
            assert data_bytes + sum(shares) <= memory_bytes
        for plan_bytes in (*range(GIB // 2, empty[0], GIB // 2), empty[0]):
            data_bytes = limit_data_bytes(*sizes, [plan_bytes, 100 * memory_bytes])
            assert divide_beside_arrays(*sizes, data_bytes)[0] >= plan_bytes
            assert (data_bytes == math.inf) == (plan_bytes <= full[0])
            if data_bytes < math.inf:
                assert divide_beside_arrays(*sizes, data_bytes + GIB // 2)[0] < plan_bytes


def test_large_plan_waits_for_one_eviction_and_returns_the_memory(monkeypatch):
    async def select_arrays(replica, call):
        sizes[replica] = call.plan_sizes
        if not call.plan_sizes and events:
            has_returned.set()
        return True

    async def map_on_workers(replica, task):
        if not task.unmaps_all:
            # The hospital is never idle.
            await asyncio.Future()
        events.append(("unmap", replica, sizes[replica]))

    async def refresh_replicas():
        events.append("refresh")
        return GIB

    async def run_plans():
        working_set, _ = place_all_groups(8 * GIB, 5)
        loader = preloader.Preloader(working_set, select_arrays, map_on_workers, refresh_replicas)
        task = asyncio.create_task(loader.preload_arrays())
        await asyncio.sleep(0.01)
        async with loader.provide_memory(ORDINARY_PLAN_BYTES, 30), loader.provide_memory(GIB, 30):
            assert events == ["refresh"]
            async with loader.provide_memory(6 * GIB, 30), loader.provide_memory(6 * GIB, 30):
                unmappings = [("unmap", name, {GIB, 6 * GIB}) for name in "abc"]
                assert events[1:] == ["refresh", *unmappings, "refresh"]
        await has_returned.wait()
        task.cancel()

    monkeypatch.setattr(preloader, "_RETENTION_SECONDS", 0)
    sizes, events, has_returned = {}, [], asyncio.Event()
    asyncio.run(asyncio.wait_for(run_plans(), 60))


def test_uncharged_run_takes_no_memory_from_the_arrays():
    async def run_plans():
        select_arrays = AsyncMock(return_value=True)
        callbacks = select_arrays, AsyncMock(), AsyncMock(return_value=GIB)
        loader = preloader.Preloader(place_all_groups(8 * GIB, 5)[0], *callbacks)
        async with loader.provide_memory(6 * GIB, 0.1):
            select_arrays.assert_not_called()
        with pytest.raises(tasks.ExecutionError):
            async with loader.provide_memory(6 * GIB, 30):
                raise tasks.ExecutionError("failed")
        async with loader.provide_memory(5 * GIB, 30):
            assert select_arrays.call_args.args[1].plan_sizes == {5 * GIB}

    asyncio.run(run_plans())
