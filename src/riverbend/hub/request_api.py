"""The calls about requests, datasets and members. A gateway has verified their signatures."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from riverbend.consensus.replica import Replica
from riverbend.hub.catalog import Catalog
from riverbend.hub.link import MAX_FEED_AGE_SECONDS
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.membership import build_overtaken_error
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.node.waiters import Waiters
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RequestDocument, compute_request_id, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import (
    ConflictError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.text import quote_value
from riverbend.transport.identity import Identity, Role

_USER_ROLES: list[Role] = ["researcher", "data_owner", "operator", "admin"]
# A read waits this long for a hospital to report an outcome or decision that the hub may have lost.
_OUTCOME_WAIT_SECONDS = 2.0
# A removal waits this long for a witness, and for the hospital's accepted claims.
_MEMBERSHIP_WAIT_SECONDS = 5.0
_OUTCOME_POLL_SECONDS = 0.1


class RequestApi:
    """A read passes a barrier unless what it returns can no longer change.

    waiters is notified with the id of each request that may have changed.
    """

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        commit_command: Callable[[Command], Awaitable[Any]],
        commit_revocations: Callable[[bytes], Awaitable[None]],
    ) -> None:
        self.waiters = Waiters()
        self._replica = replica
        self._state = state
        self._catalog = Catalog(state)
        self._read_barrier = replica.read_barrier
        self._commit_command = commit_command
        self._commit_revocations = commit_revocations

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls that gateways forward."""
        register = service.register
        register(hub_calls.SubmitRequest, ["researcher"], self._submit_request)
        register(hub_calls.ReturnRequest, ["data_owner"], self._return_request)
        register(hub_calls.WithdrawRequest, ["researcher"], self._withdraw_request)
        register(hub_calls.GetRequestDocument, [*_USER_ROLES, "owner"], self._get_request_document)
        register(hub_calls.GetRequestStatus, _USER_ROLES, self._get_request_status)
        register(hub_calls.GetRequestState, _USER_ROLES, self._get_request_state)
        register(hub_calls.ListRequests, _USER_ROLES, self._list_requests)
        register(hub_calls.ResolveId, _USER_ROLES, self._resolve_id)
        register(hub_calls.ListDatasets, _USER_ROLES, self._list_datasets)
        register(hub_calls.GetIntegration, ["owner"], self._get_integration)
        register(hub_calls.ListUndeliveredRuns, ["owner"], self._list_undelivered_runs)
        register(hub_calls.PublishRevocations, ["admin", "owner"], self._publish_revocations)
        register(hub_calls.StartMembershipChange, ["admin"], self._start_membership_change)
        register(hub_calls.SetOwnerRemoved, ["admin"], self._set_owner_removed)

    async def _find_request(self, caller: Identity, request_id: str) -> int:
        if not self._replica.is_active or not self._state.requests.find_state(request_id):
            await self._read_barrier()
        return self._catalog.find_request(caller, request_id)

    async def _wait_until_certain(self, request_id: str) -> None:
        """Raise UnavailableError if the request is pending and may have an outcome."""
        loop = asyncio.get_running_loop()
        expiry_time = loop.time() + _OUTCOME_WAIT_SECONDS
        while doubt := self._state.requests.find_doubt(request_id):
            if self._state.requests.is_withdrawal_suspended(request_id):
                return
            if loop.time() >= expiry_time:
                raise doubt
            await self.waiters.wait_for_key(request_id, _OUTCOME_POLL_SECONDS)

    async def _submit_request(self, _caller: Identity, call: hub_calls.SubmitRequest) -> None:
        await self._read_barrier()
        if error := self._state.owners.find_recovery_error():
            raise error
        await self._commit_command(commands.AddRequest(call.request, get_unix_milliseconds()))

    async def _return_request(self, caller: Identity, call: hub_calls.ReturnRequest) -> None:
        await self._read_barrier()
        request_id = compute_request_id(call.request.payload)
        if self._state.requests.has_deferred_report(request_id, caller.group):
            await self._submit_request(caller, hub_calls.SubmitRequest(call.request))

    async def _withdraw_request(self, caller: Identity, call: hub_calls.WithdrawRequest) -> None:
        await self._find_request(caller, call.request_id)
        author = decode(
            self._catalog.load_document(call.request_id).payload, RequestDocument
        ).author
        if author != caller.name:
            raise PermissionDeniedError(f"only the author, {author}, can withdraw the request")
        await self._commit_command(commands.StartWithdrawal(call.request_id))
        await self._wait_until_certain(call.request_id)
        state = self._state.requests.find_state(call.request_id)
        if self._state.requests.is_withdrawal_suspended(call.request_id):
            raise UnavailableError(
                "the request's hospitals were removed, and none can record the withdrawal; it "
                "takes effect when one of them is admitted again"
            )
        if state == "pending":
            raise UnavailableError("the hub restarted before a hospital recorded the withdrawal")
        if state != "withdrawn":
            raise ConflictError(f"the request is already {state}, so it cannot be withdrawn")

    async def _get_request_document(
        self, caller: Identity, call: hub_calls.GetRequestDocument
    ) -> Signed:
        await self._find_request(caller, call.request_id)
        return self._catalog.load_document(call.request_id)

    async def _get_request_status(
        self, caller: Identity, call: hub_calls.GetRequestStatus
    ) -> hub_calls.RequestStatus:
        await self._read_barrier()
        sequence = self._catalog.find_request(caller, call.request_id)
        if call.wait and self._catalog.get_request_status(sequence).state == "pending":
            await self.waiters.wait_for_key(call.request_id, hub_calls.MAX_WAIT_SECONDS)
        loop = asyncio.get_running_loop()
        expiry_time = loop.time() + _OUTCOME_WAIT_SECONDS
        while True:
            await self._wait_until_certain(call.request_id)
            status = self._catalog.get_request_status(sequence)
            is_known = all(decision.state != "unknown" for decision in status.decisions.values())
            if is_known or loop.time() >= expiry_time:
                return status
            await self.waiters.wait_for_key(call.request_id, _OUTCOME_POLL_SECONDS)

    async def _get_request_state(self, caller: Identity, call: hub_calls.GetRequestState) -> object:
        await self._find_request(caller, call.request_id)
        if self._state.requests.find_state(call.request_id) == "pending":
            await self._read_barrier()
            await self._wait_until_certain(call.request_id)
        return self._state.requests.find_state(call.request_id)

    async def _list_requests(
        self, caller: Identity, call: hub_calls.ListRequests
    ) -> list[hub_calls.RequestRow]:
        await self._read_barrier()
        return self._catalog.list_requests(caller, call)

    async def _resolve_id(self, caller: Identity, call: hub_calls.ResolveId) -> str:
        await self._read_barrier()
        return self._catalog.resolve_id(caller, call)

    async def _list_datasets(
        self, _caller: Identity, call: hub_calls.ListDatasets
    ) -> list[msgspec.Raw]:
        await self._read_barrier()
        datasets = self._catalog.list_datasets(call.datasets)
        may_omit = call.datasets is None or len(datasets) < len(set(call.datasets))
        if may_omit and (error := self._state.owners.find_recovery_error()):
            raise error
        return datasets

    async def _get_integration(
        self, caller: Identity, call: hub_calls.GetIntegration
    ) -> hub_calls.Integration:
        await self._read_barrier()
        sequence = self._catalog.find_request(caller, call.request_id)
        await self._wait_until_certain(call.request_id)
        status = self._catalog.get_request_status(sequence)
        if status.state != "integrated":
            raise ConflictError(f"request {call.request_id} is not integrated")
        endorsements = self._catalog.list_endorsements(sequence)
        is_synced = all(map(self._state.owners.is_synced, map(get_owner, status.decisions)))
        if len(endorsements) < len(status.decisions) and not is_synced:
            raise UnavailableError("the hub has yet to recover an approval of the request")
        return hub_calls.Integration(self._catalog.load_document(call.request_id), endorsements)

    async def _list_undelivered_runs(
        self, caller: Identity, _call: hub_calls.ListUndeliveredRuns
    ) -> list[Signed]:
        await self._read_barrier()
        run_ids = self._state.verdicts.list_undelivered_run_ids(caller.group)
        return [decode(self._state.runs.unfinished[run_id].signed, Signed) for run_id in run_ids]

    async def _publish_revocations(
        self, caller: Identity, call: hub_calls.PublishRevocations
    ) -> None:
        await self._commit_revocations(call.revocation_list)
        if caller.role == "admin":
            # By then every gateway of a connected replica has the list, or checks its feed first.
            await asyncio.sleep(2.5 * MAX_FEED_AGE_SECONDS)

    async def _check_owner(self, owner: str) -> None:
        await self._read_barrier()
        owners = self._state.owners
        if owner not in owners.records and owner not in owners.removed_names:
            raise NotFoundError(f"no hospital {quote_value(owner)} has joined the network")

    async def _start_membership_change(
        self, _caller: Identity, call: hub_calls.StartMembershipChange
    ) -> object:
        await self._check_owner(call.owner)
        return await self._commit_command(commands.DrawChangeNumber(get_unix_milliseconds()))

    async def _set_owner_removed(self, caller: Identity, call: hub_calls.SetOwnerRemoved) -> None:
        owner, state = call.owner, self._state
        await self._check_owner(owner)
        await self._commit_command(
            commands.SetOwnerMembership(
                owner, call.is_removed, True, call.number, call.abandons_records, caller
            )
        )
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        while self._is_change_in_progress(call, loop.time() - started_at):
            await asyncio.sleep(_OUTCOME_POLL_SECONDS)
            await self._read_barrier()
        if call.is_removed:
            await self._commit_command(commands.FinishRemoval(owner, call.number))
        change = state.membership.get_change(owner)
        if change.is_removed != call.is_removed:
            raise build_overtaken_error(owner)
        if change.number != call.number:
            raise ConflictError(hub_calls.STALE_MEMBERSHIP_MESSAGE)
        is_in_effect = call.is_removed == (owner in state.owners.removed_names)
        if not (is_in_effect and state.membership.is_durable(owner)):
            effect = "is removed" if call.is_removed else "awaits its admission"
            raise UnavailableError(f"{owner} {effect}, but no other hospital has recorded that yet")

    def _is_change_in_progress(self, call: hub_calls.SetOwnerRemoved, age_seconds: float) -> bool:
        owner, state = call.owner, self._state
        change = state.membership.get_change(owner)
        if age_seconds >= _MEMBERSHIP_WAIT_SECONDS or change.number != call.number:
            return False
        if call.is_removed and not change.is_known_to_owner and age_seconds < _OUTCOME_WAIT_SECONDS:
            return True
        # A healthy hospital sends these envelopes anyway, and would stay charged for them.
        has_deliveries = call.is_removed and bool(state.verdicts.list_undelivered_run_ids(owner))
        return has_deliveries or not state.membership.is_durable(owner)
