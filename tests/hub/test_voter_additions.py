"""A new voter raises the number of disks that the hub may lose, so its blobs need more copies."""

import contextlib
import functools
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.hub import messages
from riverbend.hub.blobs import joiners, maintenance
from riverbend.hub.blobs.maintenance import AdditionListing, check_removal, check_store
from riverbend.hub.node import HubNode
from riverbend.protocol import calls
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import Member
from riverbend.system.errors import ConflictError, UnavailableError
from tests.hub import test_blob_faults
from tests.hub.test_blob_faults import BLOB_ID, append_chunks

machines = test_blob_faults.machines
NAMES = ["hub-1", "hub-2", "hub-3", "hub-4"]


def create_node(monkeypatch, has_space):
    """Return a voter of three, and a joiner that answers HasSpace with has_space."""
    *members, joiner = (Member(name, f"{name}:1", f"{name}:2") for name in NAMES)
    node = HubNode.__new__(HubNode)
    node.config = SimpleNamespace(name="hub-1", group="hub", peer_proxy="")
    node._check_operator, node.credentials, node.state = mock.Mock(), None, mock.Mock()
    node.state.blobs.list_blobs.return_value = [(1, 30 * 10**6, True), (2, 2 * 10**6, False)]
    node.replica, node._maintenance_child = mock.AsyncMock(members=members), mock.AsyncMock()
    endpoint = mock.Mock(call=mock.AsyncMock(return_value=has_space))
    monkeypatch.setattr(joiners, "Endpoint", lambda *_: endpoint)
    return node, joiner


async def test_a_machine_without_space_for_the_blobs_is_not_added(monkeypatch):
    node, joiner = create_node(monkeypatch, has_space=False)
    with pytest.raises(ConflictError, match="hub-4 has too little free space for the hub's 32 MB"):
        await node._add_member(None, calls.AddMember(joiner))
    node.replica.add_member.assert_not_called()


async def test_a_fetch_leaves_half_of_the_reserve_of_the_log(machines, monkeypatch):
    await append_chunks(machines, 0)
    machine, usage = machines[2], SimpleNamespace(total=4000, free=501)
    machine.path.unlink()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    await machine.run_passes()
    assert (machine.path.exists(), machine.missing_count) == (False, 1)
    usage.free = 999
    await machine.run_passes()
    assert (machine.path.exists(), machine.missing_count) == (True, 0)


async def test_a_fetch_does_not_wait_for_an_unreachable_peer_or_report_a_loss(machines):
    await append_chunks(machines, 0)
    silent, *others = machines
    for machine in others:
        machine.path.unlink()
    silent.is_unreachable, silent.after_read = lambda: True, mock.AsyncMock()
    await others[0].run_passes(3)
    silent.after_read.assert_not_called()
    assert others[0].missing_count == 1


async def test_a_long_repair_ends_its_pass_only_after_progress(machines, monkeypatch):
    monkeypatch.setattr(maintenance, "_MAX_REPAIR_SECONDS", -1, raising=False)
    store_maintenance = machines[0]._maintenance
    store_maintenance._fetch_blob = mock.AsyncMock(side_effect=lambda blob_id: blob_id >= 4)
    assert await store_maintenance._repair_blobs(list(range(12))) == 8
    assert store_maintenance._fetch_blob.await_count == 8


async def test_an_addition_succeeds_only_once_a_majority_of_the_new_voters_has_every_blob(
    monkeypatch,
):
    node, joiner = create_node(monkeypatch, has_space=True)
    members = node.replica.members
    node.replica.add_member.side_effect = lambda *_: setattr(
        node.replica, "members", [*members, joiner]
    )
    child = node._maintenance_child
    error = UnavailableError("7 blobs lack copies")
    child.call.side_effect = [error, None, error, None]
    with pytest.raises(UnavailableError, match="hub-4 cannot be added yet: 7 blobs"):
        await node._add_member(None, calls.AddMember(joiner))
    child.call.assert_called_with(encode(messages.CheckRemoval(NAMES[:3], None)))
    node.replica.add_member.assert_not_called()
    with pytest.raises(UnavailableError, match="hub-4 is added, but 7 blobs"):
        await node._add_member(None, calls.AddMember(joiner))
    await node._add_member(None, calls.AddMember(joiner))
    child.call.assert_called_with(encode(messages.CheckRemoval(NAMES, 3)))


async def test_an_addition_needs_a_copy_on_each_of_three_voters_that_answers(machines):
    await append_chunks(machines, 0, 1, 2)
    first, _, third = machines
    third.path.unlink()
    for machine in machines[1:]:
        first.store.peers[machine.name] = mock.Mock(call=machine.store.list_missing_blobs)
    call = messages.CheckRemoval([machine.name for machine in machines], None)
    with pytest.raises(UnavailableError, match="1 blobs have fewer than 3"):
        await check_removal(first, first.store, call)
    first.store.peers[third.name].call = mock.AsyncMock(side_effect=UnavailableError("down"))
    await check_removal(first, first.store, call)


async def test_a_store_is_unhealthy_until_it_has_fetched_the_chunks_that_it_missed(machines):
    await append_chunks(machines, 0, 1, 2)
    machine, reported_counts = machines[2], []
    await machine.run_passes()
    machine.path.unlink()
    with pytest.raises(UnavailableError, match="lacks 1 blobs"):
        await check_store(machine, machine.store)

    async def record_count():
        reported_counts.append(machine.missing_count)

    machines[0].after_read = machines[1].after_read = record_count
    await machine.run_passes()
    assert (reported_counts, machine.missing_count) == ([1], 0)
    await check_store(machine, machine.store)


async def test_a_repeated_addition_does_not_wait_for_chunks_since_the_first(machines):
    first, _, slow = machines
    for machine in machines[1:]:
        first.store.peers[machine.name] = mock.Mock(call=machine.store.list_missing_blobs)
    call = messages.CheckRemoval([machine.name for machine in machines], None)
    await append_chunks(machines, 0)
    content, listing = slow.path.read_bytes(), AdditionListing()
    slow.path.unlink()
    with pytest.raises(UnavailableError, match="1 blobs have fewer than 3"):
        await check_removal(first, first.store, call, listing)
    slow.path.write_bytes(content)
    await append_chunks(machines, 1)
    slow.path.write_bytes(content)
    await check_removal(first, first.store, call, listing)
    with pytest.raises(UnavailableError, match="1 blobs have fewer than 3"):
        await check_removal(first, first.store, call, AdditionListing())


@pytest.mark.parametrize(
    ("is_learner", "is_assigned"), [(True, False), (True, True), (False, False)]
)
async def test_a_lost_blob_blocks_the_removal_of_a_learner_only_if_it_was_written_to_it(
    machines, monkeypatch, is_learner, is_assigned
):
    await append_chunks(machines, 0, 1, 2)
    for machine in machines:
        machine.path.unlink()
    node, _ = create_node(monkeypatch, has_space=True)
    node.replica.members = [Member(machines[0].name, "", ""), Member("gone", "", "", is_learner)]
    node.state.blobs.list_blobs.return_value = [(BLOB_ID, 1, is_assigned)]
    node._call_maintenance = functools.partial(check_removal, machines[0], machines[0].store)
    is_blocked = is_assigned or not is_learner
    refusal = pytest.raises(UnavailableError, match="1 blobs have fewer")
    with refusal if is_blocked else contextlib.nullcontext():
        await node.check_copies("gone")
