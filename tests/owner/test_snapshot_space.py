"""No upload or fetch of a snapshot takes the space that the log and the state need."""

import asyncio
import shutil
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.client import operator
from riverbend.client.operator import OperatorClient
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.protocol.owner_calls import InstallSnapshot, WriteSnapshotChunk
from riverbend.system.errors import ConflictError, UnavailableError
from tests.consensus.test_group_status import create_status
from tests.data.samples import SCHEMA
from tests.owner.test_snapshot_store import create_store


def measure_size(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def limit_disk(monkeypatch, directory, total_bytes):
    def measure_usage(_):
        return SimpleNamespace(total=total_bytes, free=total_bytes - measure_size(directory))

    monkeypatch.setattr(shutil, "disk_usage", measure_usage)


def test_an_upload_stops_at_the_reserve_and_leaves_no_file(tmp_path, monkeypatch):
    store = create_store(tmp_path)
    limit_disk(monkeypatch, tmp_path, 4000)
    chunks = [WriteSnapshotChunk("a" * 64, "rows.bin", i * 1000, bytes(1000)) for i in range(4)]
    # A repeated chunk needs no further space.
    for chunk in chunks[:3] * 2:
        asyncio.run(store.write_chunk(chunk))
    with pytest.raises(ConflictError, match="too little free space"):
        asyncio.run(store.write_chunk(chunks[3]))
    assert measure_size(tmp_path) == 0


def test_a_fetch_that_does_not_fit_writes_nothing_until_there_is_space(tmp_path, monkeypatch):
    source, store = create_store(tmp_path / "source"), create_store(tmp_path / "target")
    snapshot_id = create_synthetic_snapshot(SCHEMA, 10_000, 0, tmp_path / "source")
    byte_count = measure_size(tmp_path / "source")
    assert asyncio.run(source.install_snapshot(snapshot_id))
    peer = SimpleNamespace(call=lambda call, _: source.read_chunk(call))
    limit_disk(monkeypatch, tmp_path / "target", byte_count)
    with mock.patch.object(store, "write_chunk") as write_chunk, pytest.raises(ConflictError):
        asyncio.run(store.fetch_snapshot(snapshot_id, peer))
    write_chunk.assert_not_called()
    assert store.oversized_ids == {snapshot_id}
    limit_disk(monkeypatch, tmp_path / "target", 2 * byte_count)
    assert asyncio.run(store.fetch_snapshot(snapshot_id, peer))
    assert not store.oversized_ids


def upload_snapshot(directory, *outcomes, on_progress=None):
    """Upload to members whose installation returns or raises an outcome, or hangs for None.

    The profile lists only the first three.
    """
    addresses = {f"node-{index}": str(index) for index in range(len(outcomes))}

    def create_endpoint(address, *_):
        async def answer_call(call, _timeout_seconds):
            outcome = outcomes[int(address)]
            if isinstance(call, InstallSnapshot) and outcome is None:
                await asyncio.Event().wait()
            if isinstance(outcome, Exception):
                raise outcome
            return outcome

        return mock.Mock(transfer=answer_call)

    client = mock.Mock(_install_snapshot=partial(OperatorClient._install_snapshot, None))
    client._list_upload_addresses = partial(OperatorClient._list_upload_addresses, client)
    client._get_hospital().endpoints = list(map(create_endpoint, "012"))
    statuses = {key: create_status(name, "node-0", addresses) for name, key in addresses.items()}
    client.get_group_status = mock.AsyncMock(return_value=statuses)
    with mock.patch.object(operator, "Endpoint", create_endpoint):
        upload = OperatorClient.upload_snapshot(client, directory, on_progress)
        return asyncio.run(asyncio.wait_for(upload, 20))


def test_an_upload_reaches_the_members_that_the_profile_lacks(tmp_path):
    down = UnavailableError("down")
    assert upload_snapshot(tmp_path, True, down, down, True, True) == tmp_path.name
    with pytest.raises(UnavailableError):
        upload_snapshot(tmp_path, True, True, down, down, down)


def test_an_upload_does_not_wait_for_a_replica_with_a_stalled_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(operator, "_MIN_STRAGGLER_SECONDS", 0.01, raising=False)
    assert upload_snapshot(tmp_path, True, None, True) == tmp_path.name


def test_a_failed_upload_names_the_lack_of_space_before_a_replica_that_is_down(tmp_path):
    with pytest.raises(ConflictError):
        upload_snapshot(tmp_path, UnavailableError("down"), True, ConflictError("no space"))


def test_an_upload_sends_the_rows_to_replicas_that_have_them(tmp_path):
    (tmp_path / "rows.bin").write_bytes(bytes(100))
    upload_snapshot(tmp_path, True, True, True, on_progress=(on_progress := mock.Mock()))
    on_progress.assert_called_with(300, 300)
