"""A node derives tiles from verified arrays, and a worker reads them from sealed chunks."""

import asyncio
import contextlib
import errno
import fcntl
import itertools
import os
import socket

import numpy as np
import pytest

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays import cache, kept_chunks
from riverbend.owner.compute.arrays.worker_chunks import WorkerChunks
from riverbend.storage import array_groups
from riverbend.storage.array_groups import count_nominal_bytes
from riverbend.storage.format import SnapshotError
from riverbend.storage.sealed_chunks import SealedChunk, map_chunk
from riverbend.storage.tiles import chunks
from riverbend.storage.tiles.groups import list_chunk_groups, select_tile_groups
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.system.errors import UnavailableError
from riverbend.system.processes import send_descriptors
from tests.data.samples import SCHEMA
from tests.owner.test_sealed_arrays import AGE, Replica, start_tile_writer
from tests.owner.test_sealed_arrays import skip_padding as skip_padding

pytestmark = pytest.mark.usefixtures("skip_padding")
AGE_TILES = select_tile_groups(SCHEMA, {"visits": ["age"]}, list_tile_layouts(SCHEMA)[:1])


@pytest.fixture
def channel():
    sender, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with sender, receiver:
        yield sender, receiver


def send_chunks(replica, worker, sender, groups):
    """Load groups of the first segment in a new cache, and have worker map them."""
    part_count = len(replica.snapshot.segments)
    loaded = asyncio.run(replica.load_part(replica.create_cache(2**40), groups, 0, part_count))
    send_descriptors(sender, [chunk.descriptor for chunk in loaded])
    keys = [(replica.snapshot.id, 0, number) for number in groups]
    worker.update_chunks(tasks.Assignment(None, b"", added_chunks=keys))
    return keys


@pytest.mark.parametrize("schema_name", ["visits", "omop"])
def test_chunks_of_separate_loads_make_up_the_tiles(tmp_path, channel, schema_name):
    replica = Replica(tmp_path, schema_name)
    worker, schema = WorkerChunks(replica.config, channel[1]), replica.snapshot.schema
    groups = enumerate(list_chunk_groups(schema))
    numbers = [number for number, group in groups if group.layout_number is not None]
    keys = [
        key for i in range(3) for key in send_chunks(replica, worker, channel[0], numbers[i::3])
    ]
    snapshot = worker.open_snapshot(replica.snapshot.id)
    for layout in list_tile_layouts(schema):
        arrays = snapshot.get_tile_set(0, layout).arrays
        np.testing.assert_equal(arrays, replica.snapshot.get_tile_set(0, layout).arrays)
        assert all(array.ctypes.data % 64 == 0 for array in arrays.values() if len(array))
    worker.update_chunks(tasks.Assignment(None, b"", removed_chunks=keys))
    assert not any(snapshot.get_tile_set(0, item).arrays for item in list_tile_layouts(schema))


def test_a_plan_gets_only_its_columns_beside_any_stored_groups(tmp_path, channel):
    replica = Replica(tmp_path)
    worker = WorkerChunks(replica.config, channel[1])
    send_chunks(replica, worker, channel[0], AGE_TILES | AGE)
    snapshot = worker.open_snapshot(replica.snapshot.id)
    names = "seeds partitions heights visits/offsets visits/#heavy visits/#present visits/age"
    assert list(snapshot.get_tile_set(0, list_tile_layouts(SCHEMA)[0]).arrays) == names.split()
    assert len(snapshot.segments[0].read_array("age")) == snapshot.segments[0].description.row_count


def test_damaged_rows_give_no_tiles(tmp_path):
    replica, damaged_ids = Replica(tmp_path), []
    replica.flip_bit(0, replica.snapshot.segments[0].description.arrays["age"].byte_offset)
    arrays = replica.create_cache(2**40)
    arrays.on_damage = damaged_ids.append
    with pytest.raises(UnavailableError, match="cannot load"):
        asyncio.run(replica.load_part(arrays, AGE_TILES, 0, 4))
    assert (damaged_ids, arrays.nominal_bytes) == ([replica.snapshot.id], 0)


def test_tiles_are_verified_after_they_are_sealed(tmp_path, monkeypatch):
    def seal_changed_tiles(chunk, ranges, seal=SealedChunk.seal):
        if bytes(map_chunk(chunk.descriptor)[:2]) == b"[[":
            os.pwrite(chunk.descriptor, b"\xff\xff", 4096)
        seal(chunk, ranges)

    replica = Replica(tmp_path)
    task = replica.store.describe_tiles(replica.snapshot.id, 0, list(AGE_TILES.values()))
    (chunk, *_), _ = chunks.derive_chunks(asyncio.run(start_tile_writer()), task)
    with pytest.raises(PermissionError):
        os.pwrite(chunk.descriptor, b"x", 0)
    monkeypatch.setattr(SealedChunk, "seal", seal_changed_tiles)
    with pytest.raises(SnapshotError, match="checksum"):
        chunks.derive_chunks(asyncio.run(start_tile_writer()), task)


def test_a_lost_process_fails_the_load_without_withdrawing_the_snapshot(tmp_path):
    replica, damaged_ids = Replica(tmp_path), []
    arrays = replica.create_cache(2**40)
    arrays.on_damage = damaged_ids.append
    arrays.start_tile_writer = lambda: start_tile_writer(lambda stream: None)
    with pytest.raises(UnavailableError, match="cannot load"):
        asyncio.run(replica.load_part(arrays, AGE_TILES, 0, 4))
    assert (damaged_ids, arrays.nominal_bytes) == ([], 0)


@pytest.mark.usefixtures("skip_padding")
@pytest.mark.parametrize("busy_count", [2, 10**6])
def test_a_page_that_the_kernel_holds_is_no_damage(busy_count, tmp_path, monkeypatch):
    def call_fcntl(descriptor, command, *arguments, function=fcntl.fcntl):
        if command == fcntl.F_ADD_SEALS and next(attempts) < busy_count:
            raise OSError(errno.EBUSY, "busy")
        return function(descriptor, command, *arguments)

    replica, damaged_ids, attempts = Replica(tmp_path), [], itertools.count()
    arrays = replica.create_cache(2**40)
    arrays.on_damage = damaged_ids.append
    monkeypatch.setattr(fcntl, "fcntl", call_fcntl)
    with pytest.raises(UnavailableError) if busy_count > 2 else contextlib.nullcontext():
        asyncio.run(replica.load_part(arrays, AGE_TILES, 0, 4))
    assert not damaged_ids


def test_padding_of_a_load_follows_from_its_groups_and_size_class(
    tmp_path, skip_padding, monkeypatch
):
    replica = Replica(tmp_path)
    asyncio.run(replica.load_part(replica.create_cache(2**40), AGE_TILES, 0, 4))
    monkeypatch.setattr(cache, "is_small_snapshot", lambda _: False)
    asyncio.run(replica.load_part(replica.create_cache(2**40), AGE_TILES, 0, 4))
    byte_count = cache.count_load_bytes(AGE_TILES.values())
    assert skip_padding == [byte_count // 4, byte_count]


@pytest.mark.parametrize("is_small", [False, True])
def test_only_public_sizes_decide_which_chunks_have_huge_pages(tmp_path, monkeypatch, is_small):
    monkeypatch.setattr(array_groups, "is_small_snapshot", lambda _: is_small)
    replica = Replica(tmp_path)
    loaded = asyncio.run(replica.load_part(replica.create_cache(2**40), AGE_TILES, 0, 4))
    # The bitmap of present rows is too small in any snapshot.
    assert [chunk.size == 2 << 20 for chunk in loaded] == [not is_small, False, not is_small]


class FakeStore:
    """Stands in for DescriptorStore."""

    def __init__(self):
        self.descriptors = {}

    def recover_descriptors(self):
        return {name: os.dup(descriptor) for name, descriptor in self.descriptors.items()}

    def add_descriptor(self, name, descriptor):
        self.descriptors[name] = os.dup(descriptor)

    def remove_descriptor(self, name):
        os.close(self.descriptors.pop(name))


@pytest.mark.parametrize("change", ["none", "content", "version", "eviction"])
def test_next_process_takes_only_intact_tiles_of_its_version(tmp_path, monkeypatch, change):
    def load_tiles():
        arrays = replica.create_cache(2**40)
        arrays.start_tile_writer = lambda: derivations.append(1) or start_tile_writer()
        loaded = asyncio.run(replica.load_part(arrays, AGE_TILES, 0, 4))
        return arrays, [bytes(map_chunk(x.descriptor)[: x.ranges[0].end]) for x in loaded]

    replica, store, derivations = Replica(tmp_path), FakeStore(), []
    monkeypatch.setattr(kept_chunks, "DescriptorStore", lambda _: store)
    monkeypatch.setattr(cache, "is_small_snapshot", lambda _: False)
    arrays, expected = load_tiles()
    name = next(iter(store.descriptors))
    if change == "content":
        store.remove_descriptor(name)
        store.descriptors[name] = os.memfd_create("test", os.MFD_ALLOW_SEALING)
        os.write(store.descriptors[name], expected[0][:-1] + b"x")
    elif change == "version":
        monkeypatch.setattr(kept_chunks, "TILE_VERSION", 0)
    elif change == "eviction":
        arrays.discard_snapshot(replica.snapshot.id)
        assert not store.descriptors
    arrays, actual = load_tiles()
    assert (actual, len(derivations)) == (expected, 1 if change == "none" else 2)
    arrays._kept_chunks.discard_unclaimed()
    assert len(store.descriptors) == len(AGE_TILES)


def test_stored_arrays_do_not_stay_beside_tiles(tmp_path, monkeypatch):
    async def select_groups(arrays, groups):
        selection = tasks.ArraySelection(tuple(groups), [0], [])
        while not arrays.select_arrays(tasks.SelectArrays({replica.snapshot.id: selection}), 2):
            await asyncio.sleep(0.001)

    async def upgrade_leader():
        arrays = replica.create_cache(2**40)
        await select_groups(arrays, AGE)
        assert arrays.nominal_bytes and not arrays.get_selected_groups(replica.snapshot.id)
        await select_groups(arrays, AGE_TILES)
        rehashing = asyncio.create_task(arrays.rehash_chunks())
        while arrays.nominal_bytes != count_nominal_bytes(AGE_TILES.values()):
            await asyncio.sleep(0.001)
        rehashing.cancel()

    replica = Replica(tmp_path)
    monkeypatch.setattr(cache, "_REHASH_INTERVAL_SECONDS", 0)
    asyncio.run(asyncio.wait_for(upgrade_leader(), 60))
