"""No upload or fetch of a snapshot takes the space that the log and the state need."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.client import operator
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.protocol.owner_calls import InstallSnapshot, WriteSnapshotChunk
from riverbend.system.errors import ConflictError, UnavailableError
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


def upload_snapshot(directory, *outcomes):
    """Upload to replicas whose installation returns or raises an outcome, or hangs for None."""

    def create_endpoint(outcome):
        async def answer_call(call, _timeout_seconds):
            if isinstance(call, InstallSnapshot) and outcome is None:
                await asyncio.Event().wait()
            if isinstance(outcome, Exception):
                raise outcome
            return outcome

        return SimpleNamespace(call=answer_call)

    client = operator.OperatorClient.__new__(operator.OperatorClient)
    client._require_role = mock.Mock()
    client._get_hospital = lambda: SimpleNamespace(endpoints=list(map(create_endpoint, outcomes)))
    return asyncio.run(asyncio.wait_for(client.upload_snapshot(directory), 20))


def test_an_upload_does_not_wait_for_a_replica_with_a_stalled_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(operator, "_MIN_STRAGGLER_SECONDS", 0.01, raising=False)
    assert upload_snapshot(tmp_path, True, None, True) == tmp_path.name


def test_a_failed_upload_names_the_lack_of_space_before_a_replica_that_is_down(tmp_path):
    with pytest.raises(ConflictError):
        upload_snapshot(tmp_path, UnavailableError("down"), True, ConflictError("no space"))
