"""A replica deletes a snapshot that no dataset uses after its retention time, and no other."""

import asyncio
import contextlib
import os
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.consensus.file_quorum import FileQuorum
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.owner import snapshot_api, snapshots
from riverbend.owner.dataset_api import DatasetApi
from riverbend.owner.peers import Peers
from riverbend.protocol.owner_calls import WriteSnapshotChunk
from riverbend.system.configuration import Member
from riverbend.system.errors import ConflictError, UnavailableError
from tests.data.samples import SCHEMA
from tests.owner.state_harness import OwnerHarness
from tests.owner.test_snapshot_store import create_store


class RetentionHarness:
    """One replica of three with a replaced, a current and an unpublished snapshot, unverified."""

    def __init__(self, directory, monkeypatch):
        self.now = 0.0
        clock = SimpleNamespace(monotonic=lambda: self.now, time=time.time)
        monkeypatch.setattr(snapshot_api, "time", clock)
        monkeypatch.setattr(snapshots, "time", clock)
        self.directory, self.owner = directory, OwnerHarness()
        self.replaced_id, self.current_id, self.unpublished_id = (
            create_synthetic_snapshot(SCHEMA, 10, seed, directory) for seed in range(3)
        )
        self.owner.publish_dataset(self.replaced_id)
        self.owner.publish_dataset(self.current_id)
        self.replica = mock.AsyncMock(is_active=True)
        self.peers = [SimpleNamespace(status=None) for _ in range(2)]
        self.restart_replica()

    def restart_replica(self):
        self.store = create_store(self.directory)
        peers = SimpleNamespace(list_peers=lambda: self.peers)
        self.api = snapshot_api.SnapshotApi("a", self.owner.state, self.replica, self.store, peers)

    def install_snapshot(self, snapshot_id):
        assert asyncio.run(self.store.install_snapshot(snapshot_id))

    def write_chunk(self, now):
        """Return whether the first chunk of another upload has space."""
        self.now = now
        with contextlib.suppress(ConflictError):
            asyncio.run(self.store.write_chunk(WriteSnapshotChunk("a" * 64, "a", 0, b"rows")))
        return self.store.list_staged_ids() == ["a" * 64]

    def run_pass(self, now):
        """Run the deletion loop until it sleeps, and return the ids that remain."""
        self.now, earlier_ids, on_deletion = now, self.store.list_stored_ids(), mock.Mock()
        sleep = mock.Mock(side_effect=TimeoutError)
        with mock.patch("asyncio.sleep", sleep), pytest.raises(TimeoutError):
            asyncio.run(self.api.delete_replaced_snapshots(on_deletion))
        self.sleep_seconds = sleep.call_args.args[0]
        assert 0 < self.sleep_seconds <= snapshot_api._DELETION_INTERVAL_SECONDS
        assert on_deletion.call_count == len(earlier_ids - self.store.list_stored_ids())
        return self.store.list_stored_ids()


@pytest.fixture
def harness(tmp_path, monkeypatch):
    harness = RetentionHarness(tmp_path, monkeypatch)
    harness.run_pass(0)
    return harness


def test_a_replaced_snapshot_is_deleted_once_its_successor_is_installed(harness):
    assert harness.replaced_id in harness.run_pass(1000)
    harness.store.touch_snapshot(harness.replaced_id)
    harness.install_snapshot(harness.current_id)
    assert harness.replaced_id in harness.run_pass(1599)
    assert harness.sleep_seconds == 1
    assert harness.run_pass(1600) == {harness.current_id, harness.unpublished_id}


def test_a_replaced_snapshot_does_not_wait_for_an_abandoned_publication(harness):
    governance = harness.owner.state.governance
    assert harness.replaced_id in harness.run_pass(5000)
    governance.abandoned_ids = {entry.publication_id: 1 for entry in governance.datasets.values()}
    assert harness.run_pass(5000) == {harness.current_id, harness.unpublished_id}


def test_a_file_time_in_the_future_delays_no_deletion(harness, tmp_path):
    os.utime(tmp_path / harness.replaced_id, (time.time() + 86_400,) * 2)
    harness.install_snapshot(harness.current_id)
    assert harness.replaced_id not in harness.run_pass(600)


def test_a_replica_without_the_successor_deletes_once_a_majority_has_that(harness):
    for peer in harness.peers:
        assert harness.replaced_id in harness.run_pass(600)
        peer.status = SimpleNamespace(snapshot_ids={harness.current_id})
    assert harness.replaced_id not in harness.run_pass(600)


def test_an_unpublished_snapshot_counts_as_no_copy_before_it_is_deleted(harness):
    harness.install_snapshot(harness.current_id)
    harness.install_snapshot(harness.unpublished_id)
    harness.run_pass(3599)
    assert harness.store.has_snapshot(harness.unpublished_id)
    assert harness.unpublished_id in harness.run_pass(3600)
    assert not harness.store.has_snapshot(harness.unpublished_id)
    assert harness.run_pass(4200) == {harness.current_id}


def test_a_replica_that_has_missed_a_publication_keeps_its_snapshot(harness):
    harness.install_snapshot(harness.current_id)
    harness.replica.read_barrier.side_effect = UnavailableError("no leader")
    assert len(harness.run_pass(5000)) == 3
    harness.replica.read_barrier.side_effect = lambda: harness.owner.publish_dataset(
        harness.unpublished_id
    )
    assert harness.unpublished_id in harness.run_pass(5000)


def test_an_abandoned_upload_is_deleted(harness):
    harness.now = 100
    asyncio.run(harness.store.write_chunk(WriteSnapshotChunk("a" * 64, "segment.bin", 0, b"rows")))
    harness.run_pass(700)
    assert harness.store.list_staged_ids() == ["a" * 64]
    harness.run_pass(701)
    assert not harness.store.list_staged_ids()


def test_an_upload_without_space_replaces_only_an_idle_one(harness, monkeypatch):
    def check_free_space(_directory, _byte_count):
        if len(harness.store.list_staged_ids()) > 1:
            raise ConflictError("too little free space")

    def write_chunk(snapshot_id):
        asyncio.run(harness.store.write_chunk(WriteSnapshotChunk(snapshot_id, "a", 0, b"rows")))

    monkeypatch.setattr(snapshots, "check_free_space", check_free_space)
    write_chunk(first_id := "a" * 64)
    with pytest.raises(ConflictError, match=r"dataset snapshots.*discard_snapshot"):
        write_chunk(second_id := "b" * 64)
    assert harness.store.list_staged_ids() == [first_id]
    harness.now += 2
    write_chunk(second_id)
    assert harness.store.list_staged_ids() == [second_id]
    assert len(harness.store.list_stored_ids()) == 3
    with pytest.raises(UnavailableError, match="repeat the import"):
        asyncio.run(harness.store.write_chunk(WriteSnapshotChunk(first_id, "a", 4, b"rows")))


@pytest.fixture
def upload_id(harness, tmp_path, monkeypatch):
    """The id of a complete upload, beside which the disk has no space for another."""
    path = tmp_path / create_synthetic_snapshot(SCHEMA, 10, 3, tmp_path)
    path.rename(path.with_name(f"staging-{path.name}"))
    harness.install_snapshot(path.name)

    def check_free_space(_directory, _byte_count):
        if path.exists():
            raise ConflictError("too little free space")

    monkeypatch.setattr(snapshots, "check_free_space", check_free_space)
    return path.name


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_publication_lost", [False, True])
def test_a_complete_upload_of_a_killed_client_does_not_block_the_next_import(
    harness, upload_id, is_restarted, is_publication_lost
):
    if is_publication_lost:
        harness.owner.state.governance.datasets.clear()
    if is_restarted:
        harness.restart_replica()
    earlier_ids = harness.store.list_stored_ids()
    assert not harness.write_chunk(now=1)
    assert harness.write_chunk(now=2)
    assert harness.store.list_stored_ids() == earlier_ids - {upload_id}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_an_upload_that_a_publication_has_counted_is_evicted_only_if_that_has_failed(
    harness, upload_id, is_restarted
):
    harness.store.pin_snapshot(upload_id)
    if is_restarted:
        harness.restart_replica()
    assert not harness.write_chunk(now=600)
    # A restore may have lost the publication since an earlier process pinned it.
    assert harness.write_chunk(now=601) != is_restarted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its publication may yet commit")
def test_the_upload_of_a_failed_publication_does_not_block_the_next_import(harness, upload_id):
    harness.store.pin_snapshot(upload_id)
    assert harness.write_chunk(now=60)


@pytest.mark.parametrize("event", ["pin", "publication", "outage"])
def test_an_eviction_depends_on_the_state_after_its_read_barrier(harness, upload_id, event):
    harness.replica.read_barrier.side_effect = {
        "pin": lambda: harness.store.pin_snapshot(upload_id),
        "publication": lambda: harness.owner.publish_dataset(upload_id),
        "outage": UnavailableError("no leader"),
    }[event]
    assert not harness.write_chunk(now=2)
    assert harness.store.has_snapshot(upload_id)


def test_a_snapshot_whose_publication_was_lost_is_never_evicted(harness, upload_id):
    harness.owner.publish_dataset(upload_id)
    harness.run_pass(0)
    harness.owner.state.governance.datasets.clear()
    harness.store.pin_snapshot(upload_id)
    assert not harness.write_chunk(now=1000)


@pytest.mark.parametrize("is_fitting", [False, True])
def test_a_fetch_evicts_an_upload_only_if_it_then_fits_and_is_never_evicted(
    harness, upload_id, tmp_path_factory, monkeypatch, is_fitting
):
    peer_store = create_store(directory := tmp_path_factory.mktemp("peer"))
    snapshot_id = create_synthetic_snapshot(SCHEMA, 10 if is_fitting else 10_000, 4, directory)
    assert asyncio.run(peer_store.install_snapshot(snapshot_id))

    def check_free_space(_directory, byte_count):
        if harness.store.has_snapshot(upload_id) and byte_count > 0:
            raise ConflictError("too little free space")

    monkeypatch.setattr(snapshots, "check_free_space", check_free_space)
    peer, harness.now = SimpleNamespace(call=lambda call, _: peer_store.read_chunk(call)), 2
    with contextlib.nullcontext() if is_fitting else pytest.raises(ConflictError):
        assert asyncio.run(harness.store.fetch_snapshot(snapshot_id, peer))
    assert harness.store.has_snapshot(upload_id) != is_fitting
    harness.now = 1000
    assert not harness.store.is_evictable(snapshot_id)


def test_a_publication_pins_each_copy_that_it_counts(harness, upload_id):
    members = [Member(name, f"{name}:1", f"{name}:2") for name in "ab"]
    replica = mock.AsyncMock(members=members, get_file_quorum=lambda: FileQuorum({"a", "b"}, 1))
    own_store = mock.Mock(list_snapshot_ids=lambda: {upload_id})
    peer_api = DatasetApi("b", None, replica, harness.store, None, mock.Mock(), None)
    peers = Peers(SimpleNamespace(name="a"), None, replica)
    peers.create_endpoint = lambda _: mock.Mock(
        peer_name="b", call=lambda call, _: peer_api._get_peer_status(None, call)
    )
    api = DatasetApi("a", None, replica, own_store, peers, None, None)
    asyncio.run(api._check_import_copies(upload_id))
    own_store.pin_snapshot.assert_called_once_with(upload_id)
    assert not harness.write_chunk(now=2)
