"""A new voter raises the number of disks that the hub may lose, so its blobs need more copies."""

from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.hub import messages
from riverbend.hub.blobs.maintenance import AdditionListing, check_removal, check_store
from riverbend.hub.node import HubNode
from riverbend.protocol import calls
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import Member
from riverbend.system.errors import UnavailableError
from tests.hub import test_blob_faults
from tests.hub.test_blob_faults import append_chunks

machines = test_blob_faults.machines
NAMES = ["hub-1", "hub-2", "hub-3", "hub-4"]


async def test_an_addition_succeeds_only_once_a_majority_of_the_new_voters_has_every_blob():
    *members, joiner = (Member(name, f"{name}:1", f"{name}:2") for name in NAMES)
    node = HubNode.__new__(HubNode)
    node.config, node._check_operator = SimpleNamespace(name="hub-1", group="hub"), mock.Mock()
    node.replica = mock.AsyncMock(members=members)
    node.replica.add_member.side_effect = lambda *_: setattr(
        node.replica, "members", [*members, joiner]
    )
    node._maintenance_child = child = mock.AsyncMock()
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
