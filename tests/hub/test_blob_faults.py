"""Interrupted writes and racing maintenance, on the real files of three stores in one process."""

import asyncio
import errno
import os
import signal
import subprocess
import sys
from types import SimpleNamespace

import pytest

from riverbend.hub import messages
from riverbend.hub.blobs import calls
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.format import BlobBuilder
from riverbend.hub.blobs.maintenance import (
    BURST_ORPHAN_PASS_COUNT,
    ORPHAN_PASS_COUNT,
    StoreMaintenance,
)
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.state import commands
from riverbend.system.errors import UnavailableError
from tests.hub.harness import HubHarness

BLOB_ID = 7
_builder = BlobBuilder(BLOB_ID)
EXTENTS = [_builder.add_item(item) for item in (b"first", b"second", b"third")]
CONTENT = _builder.build_content()
OFFSETS = [0, *(extent.end_offset for extent in EXTENTS)]


class Machine:
    """One store. It is also the link to its replica, and the PeerStore of the other machines."""

    def __init__(self, directory, table):
        self.name, self.directory, self.table = directory.name, directory, table
        self.path = directory / f"{BLOB_ID:016x}.blob"
        self.files = BlobFiles(directory)
        self.peers, self.disk_errors, self.is_in_burst = {}, [], False
        self.before_fence = self.after_read = lambda: asyncio.sleep(0)
        self.restart_node()

    def restart_node(self):
        self.files.prepare_directory()
        config = SimpleNamespace(name=self.name)
        self.store = BlobStore(config, None, self.files, self.disk_errors.append)
        self._fence_store()
        store = SimpleNamespace(
            files=self.files, peers=self.peers, list_peer_names=lambda _: list(self.peers)
        )
        self._maintenance = StoreMaintenance(self, store)

    def is_unreachable(self):
        return False

    def _fence_store(self):
        previous = self.table.get_store(self.name).incarnation
        session = commands.StoreSession(self.name, 1)
        self.table.open_store(commands.OpenStore(session, previous, previous + 1))
        self.store.set_map(messages.StoreMap({}, 3, previous + 1, 0))

    async def call(self, call):
        match call:
            case calls.ReadBlob():
                content = self.files.read_blob(call.blob_id)
                await self.after_read()
                return content
            case messages.ListBlobs():
                sizes = [row[:2] for row in self.table.list_blobs(self.name)]
                erasures = self.table.list_erasures()
                return messages.BlobListing(
                    sizes, set(dict(sizes)), erasures, False, self.is_in_burst
                )
            case messages.FenceStore():
                await self.before_fence()
                self._fence_store()
            case messages.ReportStoreHealth():
                self.missing_count = call.missing_count
            case _:
                pytest.fail(f"unexpected call {call}")
        return None

    async def write_chunk(self, index):
        start, end = OFFSETS[index : index + 2]
        call = calls.WriteBlob(BLOB_ID, start, CONTENT[start:end])
        return await self.store._write_copy(self.name, call)

    async def run_passes(self, count=1):
        for _ in range(count):
            await self._maintenance._run_pass()


@pytest.fixture
def machines(tmp_path):
    hub = HubHarness()
    machines = [Machine(tmp_path / name, hub.state.blobs) for name in "abc"]
    for machine in machines:
        machine.peers.update({peer.name: peer for peer in machines if peer is not machine})
    return machines


async def store_chunk(machines, index):
    incarnations = {machine.name: await machine.write_chunk(index) for machine in machines}
    start, end = OFFSETS[index : index + 2]
    return commands.StoredBlob(BLOB_ID, end, list(incarnations), incarnations, 2, start)


def commit_chunk(table, blob, erasures=()):
    table.check_quorum(blob)
    table.check_offset(blob)
    table.add_blob(blob, 1 + len(erasures))
    table.erase_items(erasures)


async def append_chunks(machines, *indexes):
    for index in indexes:
        commit_chunk(machines[0].table, await store_chunk(machines, index))


def kill_writer(machine, statement, function_name):
    """Run statement in a process that is killed when it calls the named function of os."""
    script = (
        "import os, pathlib\n"
        "from riverbend.hub.blobs.files import BlobFiles\n"
        f"files = BlobFiles(pathlib.Path({str(machine.directory)!r}))\n"
        f"os.{function_name} = lambda *_: os.kill(os.getpid(), 9)\n{statement}"
    )
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == -signal.SIGKILL


@pytest.mark.parametrize("padding", [b"", b"\0", b"\xff"])
async def test_a_copy_torn_at_any_byte_is_repaired_without_its_refused_item(machines, padding):
    *peers, machine = machines
    await append_chunks(peers, 0)
    commit_chunk(machine.table, await store_chunk(peers, 1), [EXTENTS[1]])
    await append_chunks(peers, 2)
    for size in range(len(CONTENT)):
        machine.path.write_bytes(CONTENT[:size] + padding * (len(CONTENT) - size))
        machine.restart_node()
        await machine.run_passes()
        assert machine.path.read_bytes() == CONTENT.replace(b"second", bytes(6))
        assert machine.missing_count == 0


async def test_an_unreferenced_tail_torn_at_any_byte_is_truncated(machines):
    machine = machines[0]
    await append_chunks(machines, 0)
    for size in range(OFFSETS[1], len(CONTENT)):
        machine.path.write_bytes(CONTENT[:size])
        machine.restart_node()
        await machine.run_passes(ORPHAN_PASS_COUNT)
        assert machine.path.read_bytes() == CONTENT[: OFFSETS[1]]


async def test_a_collection_fails_no_commit_that_waits_in_a_burst(machines):
    machine = machines[0]
    await append_chunks(machines, 0)
    second, _ = [await store_chunk(machines[:2], index) for index in (1, 2)]
    machine.is_in_burst = True
    await machine.run_passes(2 * ORPHAN_PASS_COUNT)
    commit_chunk(machine.table, second)
    await machine.run_passes(BURST_ORPHAN_PASS_COUNT)
    assert machine.path.read_bytes() == CONTENT[: OFFSETS[2]]


async def test_only_the_next_chunk_of_the_same_incarnation_is_acknowledged(machines):
    machine = machines[0]
    replies = [await machine.write_chunk(index) for index in (1, 0, 2, 1, 1, 0)]
    assert replies == [0, 1, 0, 1, 0, 1]
    machine.restart_node()
    assert await machine.write_chunk(2) == 0
    assert machine.path.read_bytes() == CONTENT[: OFFSETS[2]]


async def test_a_collection_keeps_a_chunk_committed_before_its_fence_and_voids_the_next(machines):
    machine = machines[0]
    await append_chunks(machines, 0)
    second, third = [await store_chunk(machines[:2], index) for index in (1, 2)]

    async def commit_second_chunk():
        commit_chunk(machine.table, second)

    machine.before_fence = commit_second_chunk
    await machine.run_passes(ORPHAN_PASS_COUNT)
    assert machine.path.read_bytes() == CONTENT[: OFFSETS[2]]
    with pytest.raises(UnavailableError, match="restarted or collected"):
        commit_chunk(machine.table, third)


async def test_a_repair_keeps_the_chunks_that_are_acknowledged_during_its_fetch(machines):
    source, _, machine = machines
    await append_chunks(machines, 0)
    await append_chunks(machines[:2], 1)

    async def deliver_chunks():
        assert await machine.write_chunk(1)
        await append_chunks([source, machine], 2)

    source.after_read = deliver_chunks
    await machine.run_passes()
    assert machine.path.read_bytes() == CONTENT


async def test_a_chunk_of_an_archived_blob_is_refused_and_deleted(machines):
    machine = machines[0]
    await append_chunks(machines, 0)
    await machine.run_passes()
    blob = await store_chunk(machines, 1)
    machine.table.release_references({BLOB_ID: 1})
    with pytest.raises(UnavailableError, match="does not end at"):
        commit_chunk(machine.table, blob)
    await machine.run_passes()
    assert await machine.write_chunk(2) == 0
    assert not list(machine.directory.iterdir())


@pytest.mark.parametrize("failing_index", range(3), ids=["first chunk", "directory", "append"])
async def test_no_chunk_is_acknowledged_after_a_failed_sync(machines, monkeypatch, failing_index):
    machine, sync_indexes = machines[0], iter(range(10))

    def sync_file(_descriptor):
        if next(sync_indexes) == failing_index:
            raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", sync_file)
    replies = await asyncio.gather(*map(machine.write_chunk, range(3)), return_exceptions=True)
    assert [reply == 1 for reply in replies] == [failing_index == 2, False, False]
    assert len(machine.disk_errors) == 1


async def test_a_learner_must_keep_a_blob_if_only_a_later_chunk_counts_its_copy(machines):
    origin, _, learner = machines
    await append_chunks(machines[:2], 0)
    await learner.write_chunk(0)
    await append_chunks([origin, learner], 1)
    for machine in machines:
        assert origin.table.list_blobs(machine.name) == [(BLOB_ID, OFFSETS[2], True)]


@pytest.mark.parametrize("function_name", ["fsync", "unlink"])
async def test_a_killed_gateway_leaves_no_unreferenced_envelope(machines, function_name):
    machine = machines[0]
    kill_writer(machine, f"files.write_chunk({BLOB_ID}, 0, {CONTENT!r})", function_name)
    await machine.run_passes(ORPHAN_PASS_COUNT)
    assert not list(machine.directory.iterdir())


async def test_a_pass_keeps_the_temporary_file_of_a_running_write(machines, monkeypatch):
    machine, loop, link_file = machines[0], asyncio.get_running_loop(), os.link

    def link_after_pass(*paths):
        asyncio.run_coroutine_threadsafe(machine.run_passes(), loop).result()
        link_file(*paths)

    monkeypatch.setattr(os, "link", link_after_pass)
    assert await machine.write_chunk(0)
    assert machine.files.read_item(EXTENTS[0]) == b"first"


@pytest.mark.parametrize("is_node_restarted", [False, True])
async def test_a_killed_repair_is_synced_before_the_store_is_healthy(
    machines, monkeypatch, is_node_restarted
):
    machine, synced_inodes = machines[2], set()
    await append_chunks(machines, 0)
    await append_chunks(machines[:2], 1, 2)
    kill_writer(machine, f"files.repair_blob({BLOB_ID}, {CONTENT!r})", "fsync")
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    if is_node_restarted:
        machine.restart_node()
    await machine.run_passes()
    assert machine.missing_count == 0
    assert machine.path.stat().st_ino in synced_inodes
