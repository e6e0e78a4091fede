"""The operators' calls that read and change the routing table, in the governance group."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from riverbend.hub.groups import calls
from riverbend.hub.groups.clients import gather_by_group
from riverbend.hub.groups.context import GroupContext
from riverbend.hub.groups.governance import GovernanceRole
from riverbend.hub.groups.slot_moves import SlotMover
from riverbend.hub.state.commands import MergeRouting
from riverbend.hub.sync_window import wait_for_access
from riverbend.node.service import Service
from riverbend.protocol.encoding import encode
from riverbend.protocol.routing import MAX_RUN_GROUP_COUNT, RoutingDocument, RoutingTable
from riverbend.protocol.routing_calls import (
    ChangeRouting,
    GetRouting,
    RoutingStatus,
    RunGroupStatus,
)
from riverbend.system.configuration import GOVERNANCE_GROUP, check_run_group_name, split_address
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.text import quote_value
from riverbend.transport.identity import Credentials, Identity

_STATUS_TIMEOUT_SECONDS = 2.0


class RoutingApi:
    """wait_until_stored returns whether most hospitals have stored the network records."""

    def __init__(
        self,
        context: GroupContext,
        governance: GovernanceRole,
        mover: SlotMover,
        credentials: Credentials,
        check_operator: Callable[[Identity], None],
        wait_until_stored: Callable[[], Awaitable[bool]],
    ) -> None:
        self._context = context
        self._state = context.state
        self._governance = governance
        self._mover = mover
        self._credentials = credentials
        self._check_operator = check_operator
        self._wait_until_stored = wait_until_stored

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls that gateways forward."""
        service.register(GetRouting, ["operator", "admin"], self._get_routing)
        service.register(ChangeRouting, ["operator", "admin"], self._change_routing)

    async def _describe_groups(self, groups: list[str]) -> list[RunGroupStatus]:
        routing = self._state.groups.slots.routing

        async def describe_group(group: str) -> RunGroupStatus:
            call = calls.DescribeGroup(routing.list_slots(group))
            if group == GOVERNANCE_GROUP:
                return await self._mover.describe_group(call)
            status = await self._context.clients.call_group(group, call, _STATUS_TIMEOUT_SECONDS)
            return replace(status, addresses=routing.addresses[group])

        return [
            RunGroupStatus(
                name, routing.addresses.get(name, []), routing.list_slots(name), problem=str(item)
            )
            if isinstance(item, RiverbendError)
            else item
            for name, item in (await gather_by_group(groups, describe_group)).items()
        ]

    async def _get_routing(self, caller: Identity, _call: GetRouting) -> RoutingStatus:
        self._check_operator(caller)
        await self._context.replica.read_barrier()
        routing = self._state.groups.slots.routing
        statuses = await self._describe_groups([GOVERNANCE_GROUP, *routing.addresses])
        return RoutingStatus(statuses, routing.last_number)

    async def _change_routing(self, caller: Identity, call: ChangeRouting) -> None:
        self._check_operator(caller)
        await self._context.replica.read_barrier()
        await wait_for_access(self._state)
        self._state.store.revocations.check_identity(caller)
        signed = [self._credentials.sign("routing", encode(item)) for item in call.documents]
        if self._state.groups.slots.lacks_documents(signed):
            routing = RoutingTable([*self._state.groups.slots.routing.documents, *signed])
            for document in call.documents:
                _check_document(document, routing)
                await self._check_addresses(document)
            await self._check_moves(call.documents, routing)
            await self._context.commit_command(MergeRouting(signed, is_new=True))
        # A group that misses this gets the documents with its next sync, or with HandOverSlots.
        await self._governance.distribute_records()
        if not await self._wait_until_stored():
            raise UnavailableError(
                "the change is in force, but most hospitals have not stored it yet"
            )

    async def _check_addresses(self, document: RoutingDocument) -> None:
        call, probe_address = calls.DescribeGroup([]), self._context.clients.probe_address
        errors = await gather_by_group(
            document.addresses,
            lambda address: probe_address(document.group, address, call, _STATUS_TIMEOUT_SECONDS),
        )
        for address, error in errors.items():
            if error:
                raise InvalidRequestError(
                    f"{address} does not answer as a replica of {document.group}: {error}"
                )

    async def _check_moves(self, documents: list[RoutingDocument], routing: RoutingTable) -> None:
        """A slot admits no run during its move, so no move starts that could not end now."""
        slots = [slot for document in documents for slot in document.slots]
        sources = {group for slot in slots for group in routing.histories[slot][:-1]}
        targets = {document.group for document in documents if document.slots}
        for status in await self._describe_groups(sorted(sources | targets)):
            if not status.is_reachable or (status.problem and status.name in sources):
                raise UnavailableError(
                    f"no slot was moved, since in {status.name}: {status.problem}"
                )


def _check_document(document: RoutingDocument, routing: RoutingTable) -> None:
    """routing is the table with document."""
    group = document.group
    if not (document.addresses or document.slots):
        raise InvalidRequestError(f"no address and no slot is given for {quote_value(group)}")
    if document.addresses:
        check_run_group_name(group)
    for address in document.addresses:
        split_address(address)
    if group != GOVERNANCE_GROUP and group not in routing.addresses:
        raise NotFoundError(f"the hub has no run group {quote_value(group)}")
    if len(routing.addresses) > MAX_RUN_GROUP_COUNT:
        raise InvalidRequestError(f"a hub has at most {MAX_RUN_GROUP_COUNT} run groups")
