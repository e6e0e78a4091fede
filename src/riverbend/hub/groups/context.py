"""What a replica's parts in this package share."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from riverbend.consensus.replica import Replica
from riverbend.hub.groups.clients import GroupClients
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state.commands import MergeRouting, StoreSession
from riverbend.hub.state.machine import HubState
from riverbend.node.store import Command
from riverbend.protocol.encoding import Signed


@dataclass(frozen=True)
class GroupContext:
    """A replica with its state, and its connections to the other groups."""

    replica: Replica
    state: HubState
    proposer: BatchProposer
    commit_command: Callable[[Command], Awaitable[Any]]
    clients: GroupClients

    async def open_fence(self) -> StoreSession:
        """Pass a read barrier, and return a session that no later generation accepts.

        A command that stores another group's reply names the session from before the call.
        """
        await self.proposer.open_store()
        session = self.proposer.session
        await self.replica.read_barrier()
        return session

    async def merge_routing(self, documents: list[Signed]) -> None:
        """Commit those of another group's RoutingDocuments that this one lacks."""
        if self.state.groups.slots.lacks_documents(documents):
            await self.commit_command(MergeRouting(documents))
