"""A scan reads only sealed chunks, which are verified and which follow from its plan and part."""

import asyncio
import mmap
import os
import random
import socket
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.engine import draw_parameters
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays import cache
from riverbend.owner.compute.arrays.load_padding import LoadPadding
from riverbend.owner.compute.arrays.selection_file import write_selections
from riverbend.owner.compute.arrays.worker_chunks import WorkerChunks
from riverbend.owner.compute.plan_cache import select_plan_groups
from riverbend.owner.snapshots import SnapshotStore
from riverbend.query.compiler import compile_statistic
from riverbend.storage.array_groups import (
    count_nominal_bytes,
    list_array_groups,
    list_part_segments,
    locate_group,
    select_array_groups,
)
from riverbend.storage.format import SnapshotError
from riverbend.storage.sealed_chunks import close_unused_chunks, map_chunk
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.tiles.groups import select_tile_groups
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.tiles.writer import serve_tile_task
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import UnavailableError
from riverbend.system.processes import send_descriptors
from tests.engine.cases import REQUEST_PATHS, ROOT
from tests.examples import OMOP_EXAMPLE_PATHS

PATHS = {
    "visits": [*REQUEST_PATHS, *sorted(ROOT.glob("benchmarks/unseen/**/*.toml"))],
    "omop": OMOP_EXAMPLE_PATHS,
}
PART_COUNT = 3
AGE, COST = (select_array_groups(load_schema("visits"), 0, [n]) for n in ("age", "total_cost"))


async def start_tile_writer(serve=serve_tile_task):
    """A node forks a process for this."""

    def serve_and_close():
        with writer_end:
            serve(writer_end)

    node_end, writer_end = socket.socketpair()
    threading.Thread(target=serve_and_close).start()
    return node_end


class Replica:
    def __init__(self, directory, schema_name="visits", row_count=5000, segment_row_count=1500):
        schema = load_schema(schema_name)
        batches = {
            table.table: generate_batches(schema, row_count, 0, table=table.table)
            for table in schema.list_tables()
        }
        snapshot_id = write_snapshot(
            batches, schema, directory, segment_row_count=segment_row_count
        )
        self.snapshot = open_snapshot(directory / snapshot_id)
        paths = {"snapshot_directory": directory, "verification_directory": directory / "verified"}
        self.config = SimpleNamespace(
            **paths, padding_directory=directory / "padding", shares_cores=False, worker_count=2
        )
        self.store = SnapshotStore(self.config)
        asyncio.run(self.store.verify_installed_snapshots())

    def create_cache(self, max_bytes):
        self.config.data_memory_bytes = max_bytes
        arrays = cache.ArrayCache(self.config, self.store)
        arrays.start_tile_writer = start_tile_writer
        return arrays

    async def load_part(self, arrays, groups, part_index=0, part_count=1):
        fields = "hospital/visits", self.snapshot.id, [], b"", part_index, part_count
        loads = arrays.request_chunks(tasks.ComputePartials(*fields, array_groups=tuple(groups)))
        return await asyncio.gather(*loads.values())

    def map_part(self, plan, part_index):
        """Return a worker's snapshot that has only the chunks of one part."""
        snapshot_id, groups = self.snapshot.id, select_plan_groups(plan, self.snapshot.schema)
        sender, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with sender, receiver:
            worker = WorkerChunks(self.config, receiver)
            for index in list_part_segments(len(self.snapshot.segments), part_index, PART_COUNT):
                chunks = self.store.load_chunks(snapshot_id, index, groups.values())
                send_descriptors(sender, [chunk.descriptor for chunk in chunks])
                keys = [(snapshot_id, index, number) for number in groups]
                worker.update_chunks(tasks.Assignment(None, b"", added_chunks=keys))
        close_unused_chunks()
        return worker.open_snapshot(snapshot_id)

    def flip_bit(self, segment_index, offset):
        segment = self.snapshot.segments[segment_index]
        with segment.path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([segment.mapping[offset] ^ 1]), offset)


@pytest.fixture
def skip_padding(monkeypatch):
    """Return the nominal size of each load."""
    sizes = []
    monkeypatch.setattr(LoadPadding, "pad_duration", lambda _, size, __: sizes.append(size) or 0)
    return sizes


@pytest.mark.usefixtures("skip_padding")
@pytest.mark.parametrize("schema_name", PATHS)
def test_a_part_needs_only_the_groups_of_its_plan_in_its_segments(schema_name, tmp_path):
    replica = Replica(tmp_path, schema_name, 30_000, 8_000)
    assert len(replica.snapshot.segments) > PART_COUNT
    for path in PATHS[schema_name][::3]:
        statistic = load_request_draft(path).statistic
        plan = compile_statistic(statistic, replica.snapshot.schema)
        prepared = prepare_statistic(plan, replica.snapshot)
        for part_index in range(PART_COUNT):
            batch = [draw_parameters(statistic, random.Random(part_index))]
            expected = prepared.execute_batch(batch, part_index, PART_COUNT)
            sealed = prepare_statistic(plan, replica.map_part(plan, part_index))
            values = sealed.execute_batch(batch, part_index, PART_COUNT)
            np.testing.assert_array_equal(values, expected, f"{path}, part {part_index}")


def test_a_flipped_bit_at_either_end_of_any_array_fails_the_load_of_its_group(tmp_path):
    replica, names = Replica(tmp_path), []
    manifest = replica.snapshot.manifest
    for group in list_array_groups(manifest.schema):
        for name in locate_group(manifest, 1, group).array_offsets:
            array = manifest.segments[1].arrays[name]
            for offset in (0, (array.length * array.bit_width - 1) // 8):
                replica.flip_bit(1, array.byte_offset + offset)
                with pytest.raises(SnapshotError, match="checksum"):
                    replica.store.load_chunks(replica.snapshot.id, 1, [group])
                replica.flip_bit(1, array.byte_offset + offset)
            names.append(name)
    close_unused_chunks()
    assert sorted(names) == sorted(manifest.segments[1].arrays)


def test_neither_its_file_nor_its_descriptor_can_change_a_chunk(tmp_path):
    replica = Replica(tmp_path)
    _, chunk = replica.store.load_chunks(replica.snapshot.id, 0, AGE.values())
    expected = bytes(map_chunk(chunk.descriptor))
    replica.flip_bit(0, replica.snapshot.segments[0].description.arrays["age"].byte_offset)
    for function, arguments in ((os.pwrite, (b"x", 0)), (os.ftruncate, (0,)), (mmap.mmap, (0,))):
        with pytest.raises(PermissionError):
            function(chunk.descriptor, *arguments)
    assert bytes(map_chunk(chunk.descriptor)) == expected


@pytest.mark.usefixtures("skip_padding")
def test_a_failed_load_is_reported_and_leaves_nothing_in_the_cache(tmp_path):
    replica, damaged_ids = Replica(tmp_path), []
    replica.flip_bit(0, replica.snapshot.segments[0].description.arrays["age"].byte_offset)
    arrays = replica.create_cache(2**40)
    arrays.on_damage = damaged_ids.append
    with pytest.raises(UnavailableError, match="cannot load"):
        asyncio.run(replica.load_part(arrays, AGE, 0, 4))
    assert (damaged_ids, arrays.nominal_bytes) == ([replica.snapshot.id], 0)


@pytest.mark.usefixtures("skip_padding")
def test_a_chunk_that_faulty_memory_has_changed_is_evicted(tmp_path, monkeypatch):
    replica = Replica(tmp_path)
    monkeypatch.setattr(cache, "_REHASH_INTERVAL_SECONDS", 0)

    async def find_evicted_key():
        arrays, evicted = replica.create_cache(2**40), asyncio.Future()
        arrays.on_eviction = evicted.set_result
        _, chunk = await replica.load_part(arrays, AGE, 0, 4)
        with (tmp_path / "faulty").open("w+b", 0) as file:
            file.write(bytes(map_chunk(chunk.descriptor))[::-1])
            os.dup2(file.fileno(), chunk.descriptor)
        rehashing = asyncio.create_task(arrays.rehash_chunks())
        key = await asyncio.wait_for(evicted, 60)
        rehashing.cancel()
        return key

    assert asyncio.run(find_evicted_key()) == (replica.snapshot.id, 0, max(AGE))


def test_loads_and_evictions_do_not_depend_on_the_size_of_the_segments(tmp_path, skip_padding):
    async def trace_cache(replica):
        arrays, generator = replica.create_cache(max_bytes), random.Random(0)
        arrays.on_eviction = lambda key: skip_padding.append(key[1:])
        skip_padding.clear()
        for _ in range(60):
            await replica.load_part(
                arrays, generator.choice([AGE, COST]), generator.randrange(4), 4
            )
            assert arrays.nominal_bytes <= max_bytes
        return list(skip_padding)

    max_bytes = 2 * count_nominal_bytes((AGE | COST).values())
    replicas = (Replica(tmp_path / str(count), row_count=count) for count in (4600, 5900))
    first, second = (asyncio.run(trace_cache(replica)) for replica in replicas)
    assert first == second and len(first) > 60


@pytest.mark.usefixtures("skip_padding")
def test_preferred_segments_are_loaded_first_and_displace_the_others(tmp_path):
    replica = Replica(tmp_path)

    async def preload_chunks(arrays, groups):
        selection = tasks.ArraySelection(tuple(groups), [2, 3], [1, 0])
        while not arrays.select_arrays(tasks.SelectArrays({replica.snapshot.id: selection}), 2):
            await asyncio.sleep(0.01)
        task = tasks.MapArrays(replica.snapshot.id, [0, 1, 2, 3], tuple(range(40)))
        return {key[1:] for key in arrays.request_chunks(task)}

    async def check_chunks():
        arrays = replica.create_cache(2 * count_nominal_bytes((AGE | COST).values()))
        for groups, indexes in ((AGE, range(4)), (AGE | COST, (2, 3))):
            assert await preload_chunks(arrays, groups) == {(i, n) for i in indexes for n in groups}

    asyncio.run(check_chunks())


@pytest.mark.parametrize("seconds", [0.001, 0.5, 3, 200])
def test_the_padded_time_of_repeated_loads_soon_ignores_their_real_time(tmp_path, seconds):
    padding, generator = LoadPadding(0, 1e-9, tmp_path), random.Random(0)
    real_times = [seconds * generator.uniform(0.98, 1) for _ in range(1000)]
    padded_times = [padding.pad_duration(10**9, item) for item in real_times]
    assert all(padded >= real for padded, real in zip(padded_times, real_times, strict=True))
    assert np.count_nonzero(np.diff(padded_times)) <= (16 if seconds > 0.6 else 0)


def test_an_import_of_equal_rows_loads_and_maps_them_again(tmp_path, skip_padding):
    replica = Replica(tmp_path)

    async def count_loads(arrays, publication_id):
        skip_padding.clear()
        fields = {"array_groups": tuple(AGE), "publication_id": publication_id}
        task = tasks.ComputePartials("hospital/visits", replica.snapshot.id, [], b"", **fields)
        await asyncio.gather(*arrays.request_chunks(task).values())
        return len(skip_padding)

    async def count_all_loads():
        arrays = replica.create_cache(2**40)
        return [await count_loads(arrays, item) for item in ("first", "first", "second")]

    segment_count = len(replica.snapshot.segments)
    assert asyncio.run(count_all_loads()) == [segment_count, 0, segment_count]
    worker = WorkerChunks(replica.config, None)
    first, second = (worker.open_snapshot(replica.snapshot.id + item) for item in "12")
    assert first is not second


def test_one_job_loads_as_many_segments_at_once_as_the_node_has_workers(tmp_path, monkeypatch):
    def load_in_pairs(*arguments, load_chunks=SnapshotStore.load_chunks):
        barrier.wait(30)
        return load_chunks(*arguments)

    replica, barrier = Replica(tmp_path), threading.Barrier(2)
    monkeypatch.setattr(SnapshotStore, "load_chunks", load_in_pairs)
    assert len(asyncio.run(replica.load_part(replica.create_cache(2**40), AGE))) == 4 * len(AGE)


@pytest.mark.usefixtures("skip_padding")
@pytest.mark.parametrize("damage", [None, "truncated", "segment", "group"])
def test_a_restarted_node_loads_its_last_selection_without_a_leader(tmp_path, damage):
    async def select_arrays():
        replica.create_cache(2**40).select_arrays(tasks.SelectArrays(selections), 2)

    async def restart_node():
        arrays = replica.create_cache(2**40)
        await replica.store.verify_installed_snapshots()
        await arrays._preloading
        assert not arrays.get_capacity().has_selection
        task = tasks.MapArrays(replica.snapshot.id, [0, 1, 2, 3], tuple(groups))
        return {key[1:] for key in arrays.request_chunks(task)}

    replica, schema = Replica(tmp_path), load_schema("visits")
    groups = select_tile_groups(schema, {"visits": ["age"]}, list_tile_layouts(schema)[:1])
    selection = tasks.ArraySelection(tuple(groups), [2], [1])
    selections = {replica.snapshot.id: selection, "0" * 64: selection}
    asyncio.run(select_arrays())
    if damage == "truncated":
        os.truncate(replica.config.verification_directory / "selections", 50)
    elif damage:
        changes = {"other_segments": [4]} if damage == "segment" else {"array_groups": (999,)}
        selections = {replica.snapshot.id: selection._replace(**changes)}
        write_selections(replica.config.verification_directory, selections)
    assert asyncio.run(restart_node()) == {(i, n) for i in (1, 2) for n in groups if not damage}


@pytest.mark.usefixtures("skip_padding")
def test_the_segment_of_the_last_job_is_evicted_last(tmp_path):
    async def list_evicted_segments():
        arrays, indexes = replica.create_cache(count_nominal_bytes((AGE | COST).values()) + 1), []
        arrays.on_eviction = lambda key: indexes.append(key[1])
        for groups, index in ((AGE, 0), (AGE, 0), (AGE, 3), (COST, 3)):
            await replica.load_part(arrays, groups, index, 4)
        return set(indexes)

    replica = Replica(tmp_path)
    assert asyncio.run(list_evicted_segments()) == {0}
