"""One process's connections to the hub's other groups."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

from riverbend.hub.groups.calls import ForwardedGroupCall
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.routing import RoutingTable
from riverbend.system.configuration import GOVERNANCE_GROUP, HUB_GROUP, NodeConfig
from riverbend.system.errors import OverloadedError, RiverbendError, UnavailableError
from riverbend.transport.group import DEFAULT_HEDGE_SECONDS, GroupClient
from riverbend.transport.identity import Credentials, Identity

# Longer than a group's sync window, and than its wait for the hospitals to store a record.
_CALL_TIMEOUT_SECONDS = 8.0
Result = TypeVar("Result")


async def gather_by_group(
    groups: Iterable[str], operation: Callable[[str], Awaitable[Result]]
) -> dict[str, Result | RiverbendError]:
    """Run operation for all groups at once, and return each result or error."""

    async def catch_error(group: str) -> tuple[str, Result | RiverbendError]:
        try:
            return group, await operation(group)
        except RiverbendError as error:
            return group, error

    return dict(await asyncio.gather(*map(catch_error, groups)))


def require_results(results: dict[str, Result | RiverbendError]) -> list[Result]:
    """Return the results of gather_by_group, or raise its first error."""
    values = []
    for result in results.values():
        if isinstance(result, RiverbendError):
            raise result
        values.append(result)
    return values


class GroupClients:
    """A group is dialed at its first call, so a hub of one group opens no connection."""

    def __init__(
        self, config: NodeConfig, credentials: Credentials, get_routing: Callable[[], RoutingTable]
    ) -> None:
        self._config = config
        self._credentials = credentials
        self._get_routing = get_routing
        self._clients: dict[str, tuple[list[str], GroupClient]] = {}

    def _create_client(self, addresses: list[str]) -> GroupClient:
        return GroupClient(addresses, self._credentials, HUB_GROUP, self._config.peer_proxy)

    def _get_client(self, group: str) -> GroupClient:
        addresses = self._get_routing().addresses.get(group, [])
        if group == GOVERNANCE_GROUP:
            addresses = self._config.hub_addresses
        if not addresses:
            raise UnavailableError(f"{self._config.name} has no address of it")
        known = self._clients.get(group)
        if known is None or known[0] != addresses:
            if known:
                known[1].close()
            known = self._clients[group] = addresses, self._create_client(addresses)
        return known[1]

    async def forward_call(
        self,
        group: str,
        call: Call[Any],
        caller: Identity | None = None,
        timeout_seconds: float = _CALL_TIMEOUT_SECONDS,
    ) -> bytes:
        """Make call in group, for caller if one is given, and return the encoded reply."""
        wait_seconds = getattr(call, "wait_seconds", 0.0)
        try:
            reply: bytes = await self._get_client(group).call(
                ForwardedGroupCall(group, call, caller),
                timeout_seconds + wait_seconds,
                DEFAULT_HEDGE_SECONDS + wait_seconds,
            )
        except OverloadedError:
            raise
        except UnavailableError as error:
            raise UnavailableError(f"the hub's group {group} did not answer: {error}") from None
        return reply

    async def call_group(
        self, group: str, call: Call[Reply], timeout_seconds: float = _CALL_TIMEOUT_SECONDS
    ) -> Reply:
        """Make this node's own call in group."""
        return call.decode_reply(await self.forward_call(group, call, None, timeout_seconds))

    async def probe_address(
        self, group: str, address: str, call: Call[Any], timeout_seconds: float
    ) -> None:
        """Make call in group at one address, which the routing table need not have."""
        with contextlib.closing(self._create_client([address])) as client:
            await client.call(ForwardedGroupCall(group, call, None), timeout_seconds)
