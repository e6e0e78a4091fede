"""Which copies of a blob count, and what happens when each of them is damaged."""

import asyncio
import errno
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.hub import messages
from riverbend.hub.blobs import calls, store
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.maintenance import check_removal
from riverbend.system.errors import UnavailableError
from tests.hub import test_blob_faults
from tests.hub.test_blob_faults import BLOB_ID, CONTENT, EXTENTS, OFFSETS, append_chunks

VOTERS, LEARNERS = ["hub-1", "hub-2", "hub-3"], ["hub-4", "hub-5", "hub-6"]
machines = test_blob_faults.machines


class FakeEndpoint:
    """Like a connection, it keeps the certificate that it was opened with."""

    def __init__(self, address, credentials, *_):
        self.address, self._credentials = address, credentials
        self._certificate = credentials.certificate
        self.start_dial = self.close = lambda: None

    async def call(self, _call, _timeout_seconds):
        if {self.address, self._certificate} & self._credentials.refused:
            raise UnavailableError("refused")
        return 1


@pytest.fixture
def credentials(monkeypatch):
    monkeypatch.setattr(store, "Endpoint", FakeEndpoint)
    return SimpleNamespace(certificate=b"first", refused=set())


def create_store(name, credentials, directory):
    config = SimpleNamespace(name=name, peer_proxy="")
    blob_store = store.BlobStore(config, credentials, BlobFiles(directory), pytest.fail)
    addresses = {member: member for member in VOTERS + LEARNERS}
    blob_store.set_map(messages.StoreMap(addresses, len(VOTERS), 1, 0, frozenset(LEARNERS)))
    return blob_store


@pytest.mark.parametrize("name", ["hub-3", "hub-4"])
async def test_only_voters_form_the_quorum_of_a_write(credentials, tmp_path, name):
    blob_store = create_store(name, credentials, tmp_path)
    blob = await blob_store.write_chunk(blob_store.create_builder())
    assert len(blob.incarnations) >= 2
    assert blob.incarnations.keys() <= set(VOTERS)
    credentials.refused = {"hub-1", "hub-2"}
    with pytest.raises(UnavailableError, match="no 2 blob stores"):
        await blob_store.write_chunk(blob_store.create_builder())


async def test_store_calls_its_peers_with_the_reloaded_certificate(credentials, tmp_path):
    blob_store = create_store("hub-1", credentials, tmp_path)
    credentials.certificate, credentials.refused = b"renewed", {b"first"}
    assert len((await blob_store.write_chunk(blob_store.create_builder())).incarnations) >= 2


async def test_a_blob_ends_once_a_slow_store_has_a_backlog_of_its_chunks(credentials, tmp_path):
    blob_store, has_synced = create_store("hub-4", credentials, tmp_path), asyncio.Event()

    async def call_slow_store(_call):
        await has_synced.wait()
        return 1

    async def list_written_ids():
        builders = (blob_store.create_builder(may_extend=True) for _ in range(chunk_count))
        return [(await blob_store.write_chunk(builder)).id for builder in builders]

    chunk_count = 3 * store.MAX_PENDING_WRITE_COUNT
    assert len(set(await list_written_ids())) == 1
    blob_store.set_map(blob_store._map)
    blob_store.peers["hub-3"].call = call_slow_store
    assert len(set(await list_written_ids())) == 3
    has_synced.set()


async def test_removal_counts_no_damaged_copy(machines):
    machine, call = machines[0], messages.CheckRemoval([machines[0].name], 1)
    await append_chunks(machines, 0, 1, 2)
    await check_removal(machine, machine.store, call)
    machine.path.write_bytes(CONTENT.replace(b"second", b"SECOND"))
    machine.restart_node()
    with pytest.raises(UnavailableError, match="1 blobs have fewer"):
        await check_removal(machine, machine.store, call)


async def test_copies_that_are_damaged_in_different_items_are_merged(machines):
    await append_chunks(machines, 0, 1, 2)
    for machine, item in zip(machines, (b"first", b"second", b"third"), strict=True):
        machine.path.write_bytes(CONTENT.replace(item, item.upper()))
    for machine in machines:
        await machine.run_passes()
        assert (machine.path.read_bytes(), machine.missing_count) == (CONTENT, 0)


def apply_loss_reports(machine):
    answer_call = machine.call

    async def apply_loss(call):
        if isinstance(call, messages.ReportLostBlob):
            return machine.table.erase_range(call.blob_id, call.offset, call.end_offset)
        return await answer_call(call)

    machine.call = apply_loss


async def test_only_the_item_that_no_machine_has_is_dropped(machines):
    await append_chunks(machines, 0, 1, 2)
    for machine in machines:
        machine.path.write_bytes(
            CONTENT[: OFFSETS[1]].ljust(OFFSETS[2], b"\0") + CONTENT[OFFSETS[2] :]
        )
    apply_loss_reports(machines[0])
    for machine in machines:
        await machine.run_passes(8)
        assert list(map(machine.files.read_item, EXTENTS)) == [b"first", None, b"third"]
        assert machine.missing_count == 0


@pytest.mark.parametrize("reporter_index", [0, 1])
async def test_chunk_that_is_torn_in_its_only_copy_is_dropped(machines, reporter_index):
    await append_chunks(machines, 0, 1, 2)
    machines[0].path.write_bytes(CONTENT[: OFFSETS[2]].ljust(len(CONTENT), b"\0"))
    for machine in machines[1:]:
        machine.path.unlink()
    apply_loss_reports(machines[reporter_index])
    await machines[reporter_index].run_passes(2)
    for machine in machines:
        await machine.run_passes(4)
        assert (machine.path.read_bytes(), machine.missing_count) == (CONTENT[: OFFSETS[2]], 0)


async def test_lack_of_descriptors_is_no_disk_failure(machines):
    machine = machines[0]
    machine.files.write_chunk = mock.Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
    with pytest.raises(UnavailableError):
        await machine.store._write_copy(machine.name, calls.WriteBlob(BLOB_ID, 0, CONTENT))
    assert machine.disk_errors == []


async def test_unreadable_copy_is_replaced(machines):
    machine = machines[0]
    await append_chunks(machines, 0, 1, 2)
    machine.path.write_bytes(bytes(len(CONTENT)))
    machine.files.read_blob = machine.files._change_blob = mock.Mock(
        side_effect=OSError(errno.EIO, "Input/output error")
    )
    await machine.run_passes()
    assert machine.path.read_bytes() == CONTENT
