"""The admin's changes of memberships and of the revocation list, and authors' catalog keys.

Each applies at once, and is acknowledged only when hospitals have stored it, so no restore of the
hub undoes an acknowledged one.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.consensus.replica import Replica
from riverbend.hub.link import MAX_FEED_AGE_SECONDS
from riverbend.hub.state import commands
from riverbend.hub.state.durability import (
    is_catalog_durable,
    is_membership_durable,
    is_revocation_durable,
    list_missing_holders,
)
from riverbend.hub.state.machine import HubState
from riverbend.hub.sync_window import wait_for_sync
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.protocol import hub_calls
from riverbend.protocol.catalogs import CatalogDocument, PublishCatalog
from riverbend.protocol.encoding import decode
from riverbend.protocol.network_records import MembershipDocument
from riverbend.system.errors import ConflictError, NotFoundError, UnavailableError
from riverbend.system.text import quote_value
from riverbend.transport.identity import Identity

_STORAGE_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.05


class NetworkApi:
    """A gateway has verified the signature of each MembershipDocument and CatalogDocument."""

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        commit_command: Callable[[Command], Awaitable[Any]],
        commit_revocations: Callable[[bytes], Awaitable[None]],
    ) -> None:
        self._read_barrier = replica.read_barrier
        self._state = state
        self._commit_command = commit_command
        self._commit_revocations = commit_revocations

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls that gateways forward."""
        service.register(hub_calls.PublishRevocations, ["admin"], self._publish_revocations)
        service.register(hub_calls.StartMembershipChange, ["admin"], self._start_membership_change)
        service.register(hub_calls.SetMembership, ["admin"], self._set_membership)
        service.register(PublishCatalog, ["researcher"], self._publish_catalog)

    async def _wait_until_stored(self, is_durable: Callable[[int], bool]) -> bool:
        """Return whether is_durable held for the present version before the timeout."""
        version, loop = self._state.owners.get_network_records().version, asyncio.get_running_loop()
        expiry_time = loop.time() + _STORAGE_TIMEOUT_SECONDS
        generation = self._state.generations.current
        while not is_durable(version) and loop.time() < expiry_time:
            await asyncio.sleep(_POLL_SECONDS)
            await self._read_barrier()
        return is_durable(version) and self._state.generations.current == generation

    def _build_storage_error(self, effect: str, pronoun: str) -> UnavailableError:
        message = f"{effect}, but too few hospitals have stored {pronoun} yet"
        names = ", ".join(list_missing_holders(self._state.owners))
        return UnavailableError(f"{message}; the hub waits for {names}" if names else message)

    async def _publish_revocations(
        self, _caller: Identity, call: hub_calls.PublishRevocations
    ) -> None:
        await self._commit_revocations(call.revocation_list)
        state = self._state
        is_durable = await self._wait_until_stored(
            lambda version: is_revocation_durable(state.owners, version)
        )
        # By then every gateway of a connected replica has the list, or checks its feed first.
        await asyncio.sleep(2.5 * MAX_FEED_AGE_SECONDS)
        if not is_durable:
            raise self._build_storage_error("the revocation list is in force", "it")

    async def _publish_catalog(self, caller: Identity, call: PublishCatalog) -> None:
        await self._commit_command(commands.StoreCatalog(call.catalog, caller.name))
        request_id = decode(call.catalog.payload, CatalogDocument).request_id
        state = self._state
        names = state.votes.get_votes(request_id)
        if not await self._wait_until_stored(
            lambda version: (
                request_id not in state.owners.catalog_versions
                and is_catalog_durable(state.owners, version, names)
            )
        ):
            raise self._build_storage_error("the hub has the catalog's key", "it")

    async def _check_change(self, caller: Identity, owner: str) -> None:
        await self._read_barrier()
        await wait_for_sync(state := self._state)
        state.store.revocations.check_identity(caller)
        if owner not in state.owners.records and owner not in state.owners.removed_names:
            raise state.generations.find_omission_error() or NotFoundError(
                f"no hospital {quote_value(owner)} has joined the network"
            )

    async def _start_membership_change(
        self, caller: Identity, call: hub_calls.StartMembershipChange
    ) -> object:
        await self._check_change(caller, call.owner)
        return await self._commit_command(commands.DrawChangeNumber(get_unix_milliseconds()))

    async def _set_membership(self, caller: Identity, call: hub_calls.SetMembership) -> None:
        membership, state = decode(call.membership.payload, MembershipDocument), self._state
        owner = membership.owner
        await self._check_change(caller, owner)
        await self._commit_command(commands.StoreMembership(call.membership, caller))
        is_durable = await self._wait_until_stored(
            lambda version: is_membership_durable(state.owners, version, owner)
        )
        if membership.is_removed != (owner in state.owners.removed_names):
            raise ConflictError(f"a later removal or admission of {owner} has replaced this one")
        if not is_durable:
            effect = "removed" if membership.is_removed else "admitted"
            error = self._build_storage_error(f"{owner} is {effect} for now", "that")
            raise UnavailableError(
                f"{error}; a restore, or a change that a hospital returns after one, can undo it, "
                "so repeat this call until it succeeds"
            )
