"""What the operator's calls to add and remove a member promise."""

import asyncio
from unittest import mock

import pytest

from riverbend.consensus.records import Membership
from riverbend.consensus.replica import Replica
from riverbend.protocol.calls import AddMember, RemoveMember
from riverbend.system.configuration import Member
from riverbend.system.errors import ConflictError, UnavailableError
from tests.transport.test_group_client import identities, start_group  # noqa: F401

MEMBER = Member("hub-4", "new:1", "new:2")


@pytest.mark.parametrize("call", [AddMember(MEMBER, 1), RemoveMember(MEMBER.name, 1)])
async def test_a_refusal_is_not_raised_while_another_copy_can_apply(start_group, call):  # noqa: F811
    async with start_group() as (client, paused, other), asyncio.timeout(60):
        paused.is_answering = other.is_answering = False
        task = asyncio.create_task(client.call(call, 600, 0.05))
        while not other.calls:
            await asyncio.sleep(0.01)
        connection, call_id = other.calls.pop()
        connection.reply_error(call_id, ConflictError("no majority would be active"))
        with pytest.raises(UnavailableError, match="another may have applied"):
            await task


async def test_an_addition_with_a_members_current_address_names_the_logged_member():
    logged_member = Member(MEMBER.name, "old:1", "old:2")
    replica = mock.Mock(members=[MEMBER], _submit=mock.AsyncMock())
    replica._node.core.members = (logged_member,)
    await Replica.add_member(replica, MEMBER)
    assert replica._submit.call_args.args[0].args[1] == logged_member


async def test_a_removal_that_leaves_its_mark_is_not_reported_as_refused():
    replica = mock.Mock(_submit=mock.AsyncMock(side_effect=[None, ConflictError("no majority")]))
    membership, log = Membership(9, (MEMBER,), leaving_name=MEMBER.name), replica._node.core.log
    log.memberships, log.get_membership = [membership], lambda _: membership
    with pytest.raises(UnavailableError, match="removal of hub-4 is incomplete"):
        await Replica.remove_member(replica, MEMBER.name, 1, mock.AsyncMock())
