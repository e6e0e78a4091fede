"""A node derives filtered layouts while it is idle, in spare memory, and no run waits for them."""

import asyncio
import collections
import math
import os
import signal
import socket
import subprocess
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from riverbend.engine.compiled.filters.choice import choose_layout
from riverbend.engine.reference import executor as reference
from riverbend.node.children import ChildTemplate
from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays import cache, filtered_loader, kept_chunks, selection_file
from riverbend.owner.compute.arrays.load_padding import LoadPadding
from riverbend.owner.compute.arrays.worker_chunks import WorkerChunks
from riverbend.query.compiler import compile_statistic
from riverbend.storage.array_groups import count_nominal_bytes
from riverbend.storage.tiles.filtered_layouts import FilteredLayout, RowFilter, RowTest, ValueSet
from riverbend.storage.tiles.groups import count_segment_bytes
from riverbend.system.processes import send_descriptors
from tests.data.samples import SCHEMA
from tests.deploy.waiting import wait_until
from tests.engine.compiled.harness import compile_here
from tests.owner.test_data_beyond_memory import MEMORY_PATCH, Hospital
from tests.owner.test_sealed_arrays import Replica
from tests.owner.test_sealed_arrays import skip_padding as skip_padding
from tests.owner.test_sealed_tiles import AGE_TILES, FakeStore
from tests.query.harness import make_statistic

SEGMENT_COUNT = 4
# The dataset counts as a large one, and workers log the kind of each layout that they scan.
PATCH = """
import sys
from pathlib import Path

if any("compute.worker" in item for item in sys.orig_argv):
    from riverbend.engine.compiled.passes import BoundRun
    from riverbend.owner.compute import compiled_plans

    def get_logged(*arguments, get_partition=BoundRun.get_partition):
        with Path(__file__).with_name("layouts").open("a") as file:
            print(type(get_partition(*arguments).layout).__name__, file=file)
        return get_partition(*arguments)

    BoundRun.get_partition = get_logged
    compiled_plans.is_small_snapshot = lambda _: False
    compiled_plans.COMPILER_TIMEOUT_SECONDS = 25
"""
WRITER_CODE = """import socket
from riverbend.storage.tiles.writer import serve_tile_task
serve_tile_task(socket.socket(fileno=0))"""


def create_layout(min_age):
    test = RowTest("visits", (("age", ValueSet((min_age,))),))
    return FilteredLayout((("visits", ("age",)),), (RowFilter((test,)),))


LAYOUT_BYTES = SEGMENT_COUNT * count_nominal_bytes([create_layout(0).create_group(SCHEMA)])
TILE_BYTES = SEGMENT_COUNT * count_segment_bytes(SCHEMA)


class Node:
    """A cache with room for layout_count layouts of one column, beside all other tiles."""

    def __init__(self, directory, layout_count):
        self.replica = Replica(directory)
        self.cache_id, self.evicted_keys = self.replica.snapshot.id, []
        assert len(self.replica.snapshot.segments) == SEGMENT_COUNT
        self.arrays = self.replica.create_cache(TILE_BYTES + layout_count * LAYOUT_BYTES)
        self.arrays.on_eviction = self.evicted_keys.append
        self.loader = self.arrays.filtered_loader

    async def select_tiles(self, **options):
        selection = tasks.ArraySelection(tuple(AGE_TILES), list(range(SEGMENT_COUNT)), [])
        call = tasks.SelectArrays({self.cache_id: selection}, **options)
        while not self.arrays.select_arrays(call, 2):
            await asyncio.sleep(0.01)

    def offer_once(self, priorities):
        items = priorities.items()
        offers = [tasks.LayoutOffer(self.cache_id, x.compute_id(), x, y) for x, y in items]
        return self.loader.select_layouts(tasks.OfferLayouts(offers))

    async def offer_layouts(self, priorities):
        """Return the ready layouts, once the node needs no more."""
        while not (status := self.offer_once(priorities)).is_done:
            await asyncio.sleep(0.01)
        return {x for x in priorities if (self.cache_id, x.compute_id()) in status.ready}

    def request_chunks(self, layout):
        options = {"array_groups": tuple(AGE_TILES), "filtered_layout_id": layout.compute_id()}
        task = tasks.ComputePartials("hospital/visits", self.cache_id, [], b"", **options)
        return self.arrays.request_chunks(task)


@pytest.fixture
def no_delays(monkeypatch, skip_padding):
    """Return the nominal size of each load."""
    monkeypatch.setattr(filtered_loader, "IDLE_SECONDS", 0)
    return skip_padding


@pytest.mark.usefixtures("no_delays")
def test_a_run_reads_the_layout_in_the_segments_that_have_it(tmp_path):
    async def load_chunks():
        await node.select_tiles()
        await node.offer_layouts({choice.layout: 1})
        return {key: x.result() for key, x in node.request_chunks(choice.layout).items()}

    node, domains = Node(tmp_path, 1), {"age": {"type": "int", "min": 60, "max": 70}}
    statistic = make_statistic(
        "SELECT sum(age) FROM visits WHERE age > $age", 3, parameters=domains
    )
    plan = compile_statistic(statistic, SCHEMA)
    choice = choose_layout(plan, statistic.parameters, SCHEMA, {"visits": ["age"]})
    chunks = asyncio.run(load_chunks())
    # Segment 0 has only the filtered layout, and segment 1 only the base layout.
    keys = [x for x in chunks if x[1] != (1 if x[2] == choice.layout.compute_id() else 0)]
    sender, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with sender, receiver:
        worker = WorkerChunks(node.replica.config, receiver)
        send_descriptors(sender, [chunks[key].descriptor for key in keys])
        worker.update_chunks(tasks.Assignment(None, b"", added_chunks=keys))
        compiled = compile_here(plan, statistic.parameters, worker.open_snapshot(node.cache_id))
        compiled.layout_choice = choice
        expected = reference.prepare_statistic(plan, node.replica.snapshot).execute({"age": 65})
        assert expected.any()
        np.testing.assert_array_equal(compiled.execute({"age": 65}), expected)
        worker.update_chunks(tasks.Assignment(None, b"", removed_chunks=keys))
    assert not compiled.snapshot.has_tile_set(0, choice.layout)


def test_nominal_sizes_and_priorities_decide_what_is_kept_and_how_long_it_takes(
    tmp_path, no_delays
):
    async def offer_in_turn():
        await node.select_tiles()
        no_delays.clear()
        # No row passes the last, and every row the first.
        first, second, third = map(create_layout, (0, 50, 200))
        assert await node.offer_layouts({first: 3, second: 2, third: 1}) == {first, second}
        assert await node.offer_layouts({first: 3, second: 2, third: 3}) == {first, second}
        # A new leader knows few plans at first.
        assert await node.offer_layouts({second: 1}) == {second}
        assert not node.evicted_keys
        assert await node.offer_layouts({first: 3, second: 2, third: 5}) == {first, third}

    node = Node(tmp_path, 2)
    asyncio.run(offer_in_turn())
    assert {key[2] for key in node.evicted_keys} == {create_layout(50).compute_id()}
    # A batch of two layouts and then one of the third, each derived and sealed in every segment.
    assert sorted(collections.Counter(no_delays).values()) == [SEGMENT_COUNT] * 4


@pytest.mark.usefixtures("no_delays")
@pytest.mark.parametrize("cause", ["capacity", "other programs"])
def test_nothing_is_derived_without_memory_beyond_all_other_tiles(tmp_path, cause):
    async def offer_layout():
        await node.select_tiles()
        return await node.offer_layouts({create_layout(50): 1})

    node = Node(tmp_path, cause != "capacity")
    node.arrays.measure_available_bytes = lambda: math.inf if cause == "capacity" else TILE_BYTES
    assert not asyncio.run(offer_layout())


@pytest.mark.usefixtures("no_delays")
def test_filtered_layouts_are_evicted_before_any_other_tiles(tmp_path, monkeypatch):
    async def shrink_capacity():
        await node.select_tiles()
        byte_count = node.arrays.nominal_bytes
        assert await node.offer_layouts({layout: 1})
        # Its chunks are now those of the last job.
        node.request_chunks(layout)
        monkeypatch.setattr(cache, "limit_data_bytes", lambda *_: byte_count)
        await node.select_tiles(plan_sizes=frozenset([1 << 30]))
        assert not await node.offer_layouts({layout: 1})

    node, layout = Node(tmp_path, 1), create_layout(50)
    asyncio.run(shrink_capacity())
    assert [key[2] for key in node.evicted_keys] == [layout.compute_id()] * SEGMENT_COUNT


@pytest.mark.usefixtures("no_delays")
@pytest.mark.parametrize("has_finished", [False, True])
def test_a_round_discards_a_derivation_before_its_padded_end(tmp_path, monkeypatch, has_finished):
    async def fork_writer():
        """Return the stream of a process that serves its task, or else never answers."""
        stream, child_end = socket.socketpair()
        code = WRITER_CODE if has_finished else "import time; time.sleep(600)"
        with child_end:
            processes.append(subprocess.Popen([sys.executable, "-c", code], stdin=child_end))
        if not has_finished:
            started.release()
        return processes[-1].pid, stream

    def pad_duration(*_):
        (started if has_finished else measured).release()
        return 3600

    async def acquire_twice(semaphore):
        for _ in range(2):
            assert await asyncio.to_thread(semaphore.acquire, timeout=60)

    async def interrupt_derivations():
        await node.select_tiles()
        with monkeypatch.context() as patch:
            patch.setattr(LoadPadding, "pad_duration", pad_duration)
            template = ChildTemplate(SimpleNamespace(fork_child=lambda _: fork_writer()))
            patch.setattr(node.arrays, "start_tile_writer", template.start_helper)
            node.offer_once({layout: 1})
            await acquire_twice(started)
            await asyncio.sleep(0.2)
            spare_capacity = node.arrays.count_spare_capacity()
            patch.setattr(node.arrays, "measure_available_bytes", lambda: 0)
            assert node.arrays.count_spare_capacity() == spare_capacity
            node.loader.suspend_derivations()
            assert node.offer_once({layout: 1}) == ([], False)
            loads = node.request_chunks(layout)
            assert all(load.done() and key[2] in AGE_TILES for key, load in loads.items())
            # Finished or not, each process has lived until now.
            for process in processes:
                assert await asyncio.to_thread(process.wait, 60) == -signal.SIGKILL
            if not has_finished:
                await acquire_twice(measured)
            assert not await asyncio.to_thread(started.acquire, timeout=0.2)
        node.loader.resume_derivations()
        assert not node.arrays.list_filtered_keys()
        assert await node.offer_layouts({layout: 1})

    node, layout = Node(tmp_path, 1), create_layout(50)
    started, measured, processes = threading.Semaphore(0), threading.Semaphore(0), []
    asyncio.run(interrupt_derivations())


@pytest.mark.usefixtures("no_delays")
def test_damaged_rows_give_no_layout(tmp_path):
    async def offer_layout():
        await node.select_tiles()
        node.replica.flip_bit(0, segment.description.arrays["age"].byte_offset)
        return await node.offer_layouts({create_layout(50): 1})

    node, damaged_ids = Node(tmp_path, 1), []
    node.arrays.on_damage, segment = damaged_ids.append, node.replica.snapshot.segments[0]
    assert not asyncio.run(offer_layout())
    assert set(damaged_ids) == {node.cache_id}
    assert all(key[1] for key in node.arrays.list_filtered_keys())


@pytest.mark.usefixtures("no_delays")
@pytest.mark.parametrize("is_damaged", [False, True])
def test_the_next_process_has_the_intact_chunks_without_a_leader(tmp_path, monkeypatch, is_damaged):
    async def derive_layout():
        await node.select_tiles()
        assert await node.offer_layouts({layout: 1})

    async def restart_node():
        node.replica.store.on_start()
        await arrays._filtered_recovery
        while arrays.is_loading():
            await asyncio.sleep(0.01)
        return sorted(key[1] for key in arrays.list_filtered_keys() if arrays.is_loaded(key))

    store = FakeStore()
    monkeypatch.setattr(kept_chunks, "DescriptorStore", lambda _: store)
    monkeypatch.setattr(cache, "is_small_snapshot", lambda _: False)
    node, layout = Node(tmp_path, 1), create_layout(50)
    asyncio.run(derive_layout())
    assert selection_file.read_filtered_groups(node.replica.config.verification_directory)
    if is_damaged:
        name = node.arrays._kept_chunks._names[node.cache_id, 0, layout.compute_id()]
        size = os.fstat(store.descriptors[name]).st_size
        store.remove_descriptor(name)
        store.descriptors[name] = os.memfd_create("test", os.MFD_ALLOW_SEALING)
        os.ftruncate(store.descriptors[name], size)
    arrays = node.replica.create_cache(TILE_BYTES + LAYOUT_BYTES)
    arrays.start_tile_writer = None
    assert asyncio.run(restart_node()) == list(range(is_damaged, SEGMENT_COUNT))
    assert len(arrays.list_filtered_keys()) == SEGMENT_COUNT - is_damaged
    assert len(store.descriptors) == SEGMENT_COUNT * (len(AGE_TILES) + 1) - is_damaged


def test_a_prepared_hospital_answers_from_the_layout(create_cluster, tmp_path, monkeypatch):
    def is_prepared():
        has_loads = all(len(loads) >= 2 for loads in hospital.list_loads())
        return has_loads and not any(node.is_preparing for node in hospital.cluster.get_status())

    patch = MEMORY_PATCH + PATCH
    hospital = Hospital(create_cluster, tmp_path, monkeypatch, 1, patch, shares_cores=False)
    sql = """SELECT count(DISTINCT patient_id) AS patient_count FROM visits
      WHERE age >= $age AND visit_type = 'telehealth'"""
    request_id = hospital.approve_request(sql=sql)
    hospital.rows = [row for row in hospital.rows if row["visit_type"] == "telehealth"]
    hospital.check_answers(request_id)
    wait_until(is_prepared)
    (tmp_path / "layouts").unlink()
    hospital.check_answers(request_id)
    assert set((tmp_path / "layouts").read_text().split()) == {"FilteredLayout"}
