"""The calls about requests and datasets. A gateway has verified their signatures."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.hub.listings import Listings
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.hub.sync_window import wait_for_access, wait_for_sync
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.node.waiters import Waiters
from riverbend.protocol import hub_calls
from riverbend.protocol.catalogs import MAX_CATALOG_COUNT, CatalogRow, ListCatalogs
from riverbend.protocol.documents import (
    RequestDocument,
    compute_request_id,
    compute_run_id,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import (
    ConflictError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.transport.identity import Identity, Role

_USER_ROLES: list[Role] = ["researcher", "data_owner", "operator", "admin"]
# A read waits this long for a hospital to veto a request, or to report what the hub may have lost.
_OUTCOME_WAIT_SECONDS = 2.0
_OUTCOME_POLL_SECONDS = 0.1
_PAGE_INTERVAL_SECONDS = 0.002


class RequestApi:
    """A read passes a barrier unless what it returns can no longer change.

    waiters is notified with the id of each request that may have changed.
    """

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self.waiters = Waiters()
        self._replica = replica
        self._state = state
        self._listings = Listings(state)
        self._read_barrier = replica.read_barrier
        self._commit_command = commit_command

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls that gateways forward."""
        register = service.register
        register(hub_calls.SubmitRequest, ["researcher"], self._submit_request)
        register(hub_calls.ReturnRequest, ["data_owner"], self._return_request)
        register(hub_calls.WithdrawRequest, ["researcher"], self._withdraw_request)
        register(hub_calls.RefuseAttempts, ["researcher"], self._refuse_attempts)
        register(hub_calls.GetRequestDocument, [*_USER_ROLES, "owner"], self._get_request_document)
        register(hub_calls.GetRequestStatus, _USER_ROLES, self._get_request_status)
        register(hub_calls.GetRequestState, [*_USER_ROLES, "owner"], self._get_request_state)
        register(hub_calls.ListRequests, _USER_ROLES, self._list_requests)
        register(hub_calls.ListApprovals, _USER_ROLES, self._list_approvals)
        register(hub_calls.ListAbsentOwners, _USER_ROLES, self._list_absent_owners)
        register(hub_calls.ResolveId, _USER_ROLES, self._resolve_id)
        register(hub_calls.ListDatasets, _USER_ROLES, self._list_datasets)
        register(ListCatalogs, _USER_ROLES, self._list_catalogs)
        register(hub_calls.GetIntegration, ["owner"], self._get_integration)

    async def prepare_read(self, caller: Identity) -> None:
        """Pass a read barrier, and refuse a user whose revocation the hub may have lost."""
        await self._read_barrier()
        if caller.role != "owner" and self._state.generations.find_access_error():
            await (wait_for_sync if caller.role == "admin" else wait_for_access)(self._state)
        self._state.store.revocations.check_identity(caller)

    async def _find_request(self, caller: Identity, request_id: str) -> int:
        is_known = self._replica.is_active and self._state.requests.find_state(request_id)
        if not is_known or self._state.generations.find_access_error():
            await self.prepare_read(caller)
        return self._listings.find_request(caller, request_id)

    async def _wait_until_certain(self, request_id: str) -> None:
        """Wait for an imminent outcome. Raise UnavailableError if one may be missing after that."""
        loop, state = asyncio.get_running_loop(), self._state
        expiry_time = loop.time() + _OUTCOME_WAIT_SECONDS
        while state.requests.find_state(request_id) == "pending":
            error = state.generations.find_outcome_error(request_id)
            if loop.time() < expiry_time and (error or state.votes.is_cancelled(request_id)):
                await self.waiters.wait_for_key(request_id, _OUTCOME_POLL_SECONDS)
            elif error:
                raise error
            else:
                return

    async def _submit_request(self, caller: Identity, call: hub_calls.SubmitRequest) -> None:
        await self.prepare_read(caller)
        state, payload = self._state, call.request.payload
        is_full = state.store.fetch_value("SELECT count(*) FROM catalogs") >= MAX_CATALOG_COUNT
        is_refused = is_full and decode(payload, RequestDocument).draft.catalog
        if is_refused and not state.requests.find_state(compute_request_id(payload)):
            raise ConflictError(
                f"the network has {MAX_CATALOG_COUNT:,} published catalogs, the limit; refresh "
                "one of them, or submit the request without catalog = true"
            )
        await self._commit_command(commands.AddRequest(call.request, get_unix_milliseconds()))

    async def _return_request(self, caller: Identity, call: hub_calls.ReturnRequest) -> None:
        await self.prepare_read(caller)
        if self._state.votes.has_record(compute_request_id(call.request.payload), caller.group):
            now = get_unix_milliseconds()
            await self._commit_command(commands.AddRequest(call.request, now, is_returned=True))

    async def _withdraw_request(self, caller: Identity, call: hub_calls.WithdrawRequest) -> None:
        await self._find_request(caller, call.request_id)
        author = decode(
            self._listings.load_document(call.request_id).payload, RequestDocument
        ).author
        if author != caller.name:
            raise PermissionDeniedError(f"only the author, {author}, can withdraw the request")
        await self._commit_command(commands.StartWithdrawal(call.request_id))
        await self._wait_until_certain(call.request_id)
        state = self._state.requests.find_state(call.request_id)
        if state == "pending":
            votes = self._state.votes.get_votes(call.request_id)
            is_counted = self._state.votes.is_vote_counted
            names = [name for name, vote in votes.items() if not (vote and is_counted(name))]
            raise UnavailableError(
                "the withdrawal takes effect when an undecided hospital records it, and "
                f"{', '.join(names[:5])} did not answer; if one will not return, the admin can "
                "remove it and publish the revocation of its group"
            )
        if state != "withdrawn":
            raise ConflictError(f"the request is already {state}, so it cannot be withdrawn")

    async def _refuse_attempts(self, caller: Identity, call: hub_calls.RefuseAttempts) -> object:
        await self._find_request(caller, call.request_id)
        run_id = compute_run_id(caller.name, call.request_id, call.idempotency_key)
        command = commands.RefuseRunAttempts(run_id, call.next_number, call.owners)
        return await self._commit_command(command)

    async def _get_request_document(
        self, caller: Identity, call: hub_calls.GetRequestDocument
    ) -> Signed:
        await self._find_request(caller, call.request_id)
        return self._listings.load_document(call.request_id)

    async def _get_request_status(
        self, caller: Identity, call: hub_calls.GetRequestStatus
    ) -> hub_calls.RequestStatus:
        await self.prepare_read(caller)
        sequence = self._listings.find_request(caller, call.request_id)
        if call.wait and self._listings.get_request_status(sequence).state == "pending":
            await self.waiters.wait_for_key(call.request_id, hub_calls.MAX_WAIT_SECONDS)
        loop = asyncio.get_running_loop()
        expiry_time = loop.time() + _OUTCOME_WAIT_SECONDS
        while True:
            await self._wait_until_certain(call.request_id)
            status = self._listings.get_request_status(sequence)
            is_absent = self._state.generations.find_absence_error(map(get_owner, status.decisions))
            if not is_absent or loop.time() >= expiry_time:
                run_count = self._listings.count_visible_runs(caller, call.request_id)
                return msgspec.structs.replace(status, run_count=run_count)
            await self.waiters.wait_for_key(call.request_id, _OUTCOME_POLL_SECONDS)

    async def _get_request_state(self, caller: Identity, call: hub_calls.GetRequestState) -> object:
        await self._find_request(caller, call.request_id)
        if self._state.requests.find_state(call.request_id) == "pending":
            await self.prepare_read(caller)
            await self._wait_until_certain(call.request_id)
        return self._state.requests.find_state(call.request_id)

    async def _list_requests(
        self, caller: Identity, call: hub_calls.ListRequests
    ) -> list[hub_calls.RequestRow]:
        await self.prepare_read(caller)
        rows = self._listings.list_requests(caller, call)
        if not self._state.votes.tentative_outcomes:
            return rows
        # After an epoch, a client may have seen any of these outcomes already.
        for request_id in list(self._state.votes.tentative_outcomes):
            await self._wait_until_certain(request_id)
        return self._listings.list_requests(caller, call)

    async def _list_approvals(
        self, caller: Identity, call: hub_calls.ListApprovals
    ) -> list[hub_calls.ApprovalRow]:
        await self.prepare_read(caller)
        pages = self._listings.iterate_approvals(caller, call.request_ids)
        rows, separate_ids = next(pages), set(call.request_ids)
        groups: dict[object, hub_calls.ApprovalRow] = {}
        for page in pages:
            for row in page:
                key = row.id if row.id in separate_ids else replace(row, id="", request_count=0)
                if newest := groups.get(key):
                    row = replace(newest, request_count=newest.request_count + row.request_count)
                groups[key] = row
            # A year's approvals take half a second, which would stall every run.
            await asyncio.sleep(_PAGE_INTERVAL_SECONDS)
        return [*rows, *groups.values()]

    async def _list_absent_owners(
        self, caller: Identity, _call: hub_calls.ListAbsentOwners
    ) -> list[str]:
        await self.prepare_read(caller)
        return self._state.generations.list_lost_members()

    async def _resolve_id(self, caller: Identity, call: hub_calls.ResolveId) -> str:
        await self.prepare_read(caller)
        return self._listings.resolve_id(caller, call)

    async def _list_datasets(
        self, caller: Identity, call: hub_calls.ListDatasets
    ) -> list[msgspec.Raw]:
        await self.prepare_read(caller)
        return self._listings.list_datasets(call.datasets, call.allows_omissions, caller)

    async def _list_catalogs(self, caller: Identity, call: ListCatalogs) -> list[CatalogRow]:
        is_admitted = self._replica.is_active and call.run_id in self._state.runs.running
        if not is_admitted or call.request_id or self._state.generations.find_access_error():
            await self.prepare_read(caller)
        if call.request_id is None:
            return self._listings.list_catalogs(caller, call)
        self._listings.find_request(caller, call.request_id)
        await self._wait_until_certain(call.request_id)
        if (rows := self._listings.list_catalogs(caller, call)) or call.allows_omissions:
            return rows
        raise self._state.generations.find_omission_error() or NotFoundError(
            f"request {call.request_id[:12]} has no published cells; it needs catalog = true, "
            "and its author must run it and read the result"
        )

    async def _get_integration(
        self, caller: Identity, call: hub_calls.GetIntegration
    ) -> hub_calls.Integration:
        await self.prepare_read(caller)
        sequence = self._listings.find_request(caller, call.request_id)
        await self._wait_until_certain(call.request_id)
        status = self._listings.get_request_status(sequence)
        if status.state != "integrated":
            raise ConflictError(f"request {call.request_id} is not integrated")
        endorsements = self._listings.list_endorsements(sequence)
        if len(endorsements) < len(status.decisions):
            owners = map(get_owner, status.decisions)
            raise self._state.generations.find_absence_error(owners) or ConflictError(
                f"an approval of request {call.request_id} is lost; its hospital must approve it "
                "again"
            )
        return hub_calls.Integration(self._listings.load_document(call.request_id), endorsements)
