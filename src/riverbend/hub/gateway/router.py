"""Sends each call to the group of the hub that answers it, so that a caller needs one connection.

A call about a run goes to the group of the run's slot, and any other call that needs a log to the
governance group. A hospital names the group itself, in a GroupCall.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Collection
from typing import Any

import msgspec

from riverbend.hub import messages
from riverbend.hub.groups import calls as group_calls
from riverbend.hub.groups.clients import GroupClients
from riverbend.hub.link import ReplicaLink
from riverbend.hub.state.groups.records import RunElsewhereError, SlotNotServedError
from riverbend.node.service import CallType, LargeReply, Service
from riverbend.protocol import catalogs, hub_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import decode, decode_union, encode
from riverbend.protocol.routing import GroupCall, RoutingTable, compute_slot
from riverbend.system.configuration import GOVERNANCE_GROUP, NodeConfig
from riverbend.system.errors import NotFoundError, UnavailableError
from riverbend.transport.identity import Credentials, Identity, Role
from riverbend.transport.rpc import Connection

_Handler = Callable[[Identity, Any], Awaitable[object]]
_GROUP_CALL_TAG = encode(GroupCall.__name__)
# What a hospital may ask of a run group.
_OWNER_CALL = (
    hub_calls.OpenSession
    | hub_calls.PullWork
    | hub_calls.Report
    | hub_calls.FetchRunRecords
    | hub_calls.ReturnRecords
)
# A call waits this long for the move of its slot, and is then refused as unavailable.
_MOVE_TIMEOUT_SECONDS, _MOVE_POLL_SECONDS = 2.0, 0.05


def is_group_call(body: bytes) -> bool:
    """Return whether body is a GroupCall in the canonical encoding."""
    return body.startswith(_GROUP_CALL_TAG, 1)


def _get_run_id(call: Any) -> str:
    match call:
        case hub_calls.SubmitRun():
            return decode(call.run.payload, RunDocument).compute_id()
        case hub_calls.ReturnResult():
            return decode(call.record.run.payload, RunDocument).compute_id()
        case catalogs.PublishCatalog():
            return decode(call.catalog.payload, catalogs.CatalogDocument).run_id
    return str(call.run_id)


class Router:
    """A registered handler answers its call from this gateway's own group."""

    def __init__(self, config: NodeConfig, credentials: Credentials, link: ReplicaLink) -> None:
        self.routing = RoutingTable(link.network_records.routing)
        # Answers the calls that name no group.
        self.service = Service(credentials)
        self._group_service = Service(credentials)
        self._group = config.run_group
        self._credentials = credentials
        self._link = link
        self._loop = asyncio.get_running_loop()
        self._clients = GroupClients(config, credentials, lambda: self.routing)
        self._handlers: dict[type, _Handler] = {}
        link.handlers[messages.SetNetworkRecords].append(self._set_routing)
        self.service.register(group_calls.ReceivedGroupCall, ["owner"], self._route_owner_call)
        self.register_group_call(group_calls.CallReplica, ["hub"], self._call_replica)

    def _set_routing(self, message: messages.SetNetworkRecords) -> None:
        if message.records.routing != self.routing.documents:
            self.routing = RoutingTable(message.records.routing)

    def register_group_call(
        self,
        call_type: type[CallType],
        roles: Collection[Role],
        handler: Callable[[Identity, CallType], Awaitable[object]],
    ) -> None:
        """Register a call that is answered only if it names this group."""
        self._handlers[call_type] = handler
        self._group_service.register(call_type, roles, handler)

    def register_governance_call(
        self,
        call_type: type[CallType],
        roles: Collection[Role],
        handler: Callable[[Identity, CallType], Awaitable[object]],
    ) -> None:
        """Register a call that goes to the governance group unless it names another."""
        self.register_group_call(call_type, roles, handler)
        route = functools.partial(self.route_call, GOVERNANCE_GROUP)
        self.service.register(call_type, roles, route)

    def register_run_call(
        self,
        call_type: type[CallType],
        roles: Collection[Role],
        handler: Callable[[Identity, CallType], Awaitable[object]],
    ) -> None:
        """Register a call that goes to the group of its run."""
        self.register_group_call(call_type, roles, handler)
        self.service.register(call_type, roles, self._route_run_call)

    def dispatch_call(
        self, connection: Connection, call_id: int, body: bytes
    ) -> "asyncio.Task[None]":
        """Start answering one call, and return the task that does."""
        peer = connection.peer
        if peer.role != "hub" or not is_group_call(body):
            return self.service.dispatch(peer, connection, call_id, body)
        self._credentials.revocations.check_identity(peer)
        call = decode(body, group_calls.ReceivedGroupCall)
        if call.group != self._group:
            name = self._credentials.identity.name
            raise UnavailableError(f"{name} belongs to {self._group}, and not to {call.group}")
        caller = call.caller or peer
        return self._group_service.dispatch(caller, connection, call_id, bytes(call.body))

    async def route_call(self, group: str, caller: Identity, call: Call[Any]) -> object:
        """Return group's reply to call, in a form that a Service can send."""
        if group == self._group:
            return await self._handlers[type(call)](caller, call)
        return msgspec.Raw(await self._clients.forward_call(group, call, caller))

    async def call_group(self, group: str, caller: Identity, call: Call[Reply]) -> Reply:
        """Return group's decoded reply to call."""
        reply = await self.route_call(group, caller, call)
        if isinstance(reply, LargeReply):
            reply = await reply.build_reply()
        return call.decode_reply(encode(reply))

    async def _route_owner_call(
        self, caller: Identity, call: group_calls.ReceivedGroupCall
    ) -> object:
        return await self.route_call(
            call.group, caller, decode_union(bytes(call.body), _OWNER_CALL)
        )

    async def _route_run_call(self, caller: Identity, call: Call[Any]) -> object:
        expiry_time = self._loop.time() + _MOVE_TIMEOUT_SECONDS
        while True:
            has_groups = self.routing.documents
            group = self.routing.get_group(_get_run_id(call)) if has_groups else GOVERNANCE_GROUP
            try:
                return await self.route_call(group, caller, call)
            except RunElsewhereError as error:
                return await self._route_to_location(str(error), caller, call)
            except SlotNotServedError:
                if self._loop.time() >= expiry_time:
                    slot = compute_slot(_get_run_id(call))
                    raise UnavailableError(f"slot {slot} is being moved to {group}") from None
            await asyncio.sleep(_MOVE_POLL_SECONDS)

    async def _route_to_location(self, group: str, caller: Identity, call: Call[Any]) -> object:
        """Call the group that admitted a run before its slot moved."""
        try:
            return await self.route_call(group, caller, call)
        except RunElsewhereError:
            raise UnavailableError(f"the slot of run {_get_run_id(call)} has moved again") from None
        except SlotNotServedError:
            raise NotFoundError(
                f"the hub's group {group} has lost run {_get_run_id(call)}, and no hospital has "
                "returned it; submit it with another idempotency_key"
            ) from None

    def send_governance_call(self, call: Call[Any], caller: Identity) -> "asyncio.Future[bytes]":
        """Like ReplicaLink.send_call, but to a replica of the governance group."""
        if self._group == GOVERNANCE_GROUP:
            return self._link.send_call(call, caller)
        forwarded = group_calls.CallReplica(caller, encode(call))
        return asyncio.create_task(self._clients.forward_call(GOVERNANCE_GROUP, forwarded))

    async def _call_replica(self, _peer: Identity, call: group_calls.CallReplica) -> msgspec.Raw:
        return msgspec.Raw(await self._link.send_encoded_call(call.body, call.caller))
