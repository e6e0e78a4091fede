"""The calls that users make to the hub. The gateway has verified their signatures."""

import asyncio
from typing import TYPE_CHECKING

import msgspec

from riverbend.consensus.timing import HEARTBEAT_SECONDS
from riverbend.hub import commands
from riverbend.hub.admission import AdmissionControl, Undecided
from riverbend.hub.runs import Run
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.counts import decrement_count
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import (
    NotFoundError,
    OverloadedError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.text import quote_value
from riverbend.transport.identity import Identity, Role

if TYPE_CHECKING:
    from riverbend.hub.node import HubNode

_USER_ROLES: list[Role] = ["researcher", "data_owner", "operator", "admin"]
# With no more open runs than this, researchers are sent to the leader, which saves them three hops.
_MAX_RUNS_AT_LEADER = 4
# With this many open runs, admissions wait for the end of the current period. They then share a
# commit, and at each owner a pull. Such runs spend far longer than a period in the owners' queues.
_BUSY_RUN_COUNT = 32
_ADMISSION_PERIOD_SECONDS = 0.025
# Other replicas do not see this one's proposals, so this bounds how far a limit can be exceeded.
_MAX_PROPOSED_ADMISSIONS = 128
_MAX_ADMISSION_SECONDS = 15
_REASSESSMENT_SECONDS = 0.3
# The time before admission counts toward a deadline, up to this share. Owners get the rest.
_MAX_WAITED_SHARE = 0.1


class UserApi:
    """A read passes a barrier unless what it returns can no longer change."""

    def __init__(self, node: "HubNode") -> None:
        self._node = node
        self._catalog = node.catalog
        self._read_barrier = node.replica.read_barrier
        self._admission = AdmissionControl(node.config, node.state)
        self._admission_slots = asyncio.Semaphore(_MAX_PROPOSED_ADMISSIONS)
        self.overload_count = 0
        register = node.service.register
        register(hub_calls.SubmitRequest, ["researcher"], self._submit_request)
        register(hub_calls.WithdrawRequest, ["researcher"], self._withdraw_request)
        register(hub_calls.GetRequestDocument, _USER_ROLES, self._get_request_document)
        register(hub_calls.GetRequestStatus, _USER_ROLES, self._get_request_status)
        register(hub_calls.GetRequestState, _USER_ROLES, self._get_request_state)
        register(hub_calls.ListRequests, _USER_ROLES, self._list_requests)
        register(hub_calls.ResolveId, _USER_ROLES, self._resolve_id)
        register(hub_calls.ListDatasets, _USER_ROLES, self._list_datasets)
        register(hub_calls.SubmitRun, ["researcher"], self._submit_run)
        register(hub_calls.GetRunStatus, ["researcher"], self._get_run_status)
        register(hub_calls.ListRuns, ["researcher"], self._list_runs)
        register(hub_calls.PublishRevocations, ["admin"], self._publish_revocations)
        register(hub_calls.SetOwnerRemoved, ["admin"], self._set_owner_removed)

    async def _find_request(self, caller: Identity, request_id: str) -> int:
        if not self._node.replica.is_active or not self._catalog.find_request_state(request_id):
            await self._read_barrier()
        return self._catalog.find_request(caller, request_id)

    async def _wait_for_change(self, request_or_run_id: str, timeout_seconds: float) -> None:
        with self._node.replica.subscribe_to_commits():
            await self._node.waiters.wait_for_key(request_or_run_id, timeout_seconds)

    async def _submit_request(self, _caller: Identity, call: hub_calls.SubmitRequest) -> None:
        await self._node.commit_command(commands.AddRequest(call.request, get_unix_milliseconds()))

    async def _withdraw_request(self, caller: Identity, call: hub_calls.WithdrawRequest) -> None:
        await self._find_request(caller, call.request_id)
        author = self._catalog.load_run_limits(call.request_id).request.author
        if author != caller.name:
            raise PermissionDeniedError(f"only the author, {author}, can withdraw the request")
        await self._node.commit_command(commands.WithdrawRequest(call.request_id))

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
            await self._wait_for_change(call.request_id, hub_calls.MAX_WAIT_SECONDS)
        return self._catalog.get_request_status(sequence)

    async def _get_request_state(self, caller: Identity, call: hub_calls.GetRequestState) -> object:
        await self._find_request(caller, call.request_id)
        if self._catalog.find_request_state(call.request_id) == "pending":
            await self._read_barrier()
        return self._catalog.find_request_state(call.request_id)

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
        return self._catalog.list_datasets(call.datasets)

    async def _submit_run(self, caller: Identity, call: hub_calls.SubmitRun) -> hub_calls.RunStatus:
        document = decode(call.run.payload, RunDocument)
        if not self._catalog.find_request_state(document.request_id):
            await self._find_request(caller, document.request_id)
        self._catalog.load_run_limits(document.request_id).check_run(document)
        try:
            async with asyncio.timeout(_MAX_ADMISSION_SECONDS):
                run = await self._admit_run(call, document)
        except TimeoutError:
            raise UnavailableError(
                f"{self._node.config.name} did not admit the run within {_MAX_ADMISSION_SECONDS} s"
            ) from None
        # The run may have changed since its admission was applied.
        runs = self._node.state.runs
        status = runs.get_status(runs.find_run(run.id) or run)
        if len(runs.running) > _MAX_RUNS_AT_LEADER:
            return status
        return msgspec.structs.replace(status, preferred_address=self._node.leader_address)

    async def _admit_run(self, call: hub_calls.SubmitRun, document: RunDocument) -> Run:
        node, loop = self._node, asyncio.get_running_loop()
        received_at = loop.time()
        started_at = received_at - call.waited_milliseconds / 1000

        def assess_run() -> OverloadedError | Undecided | None:
            return self._admission.assess_run(document, loop.time(), loop.time() - received_at)

        if len(node.state.runs.running) >= _BUSY_RUN_COUNT:
            await asyncio.sleep(_ADMISSION_PERIOD_SECONDS - received_at % _ADMISSION_PERIOD_SECONDS)
        while True:
            if not assess_run():
                async with self._admission_slots:
                    if not assess_run():
                        return await self._commit_admission(call.run, document, started_at)
            with self._admission.hold_run(document):
                # A refusal takes a linearizable read: this replica may lack the run, or closures.
                await self._read_barrier()
                node.announce_progress()
                verdict = assess_run()
                if verdict and node.state.runs.find_run(document.compute_id()):
                    return await self._commit_admission(call.run, document, started_at)
                if isinstance(verdict, OverloadedError):
                    self.overload_count += 1
                    raise verdict
                if verdict:
                    await asyncio.sleep(_REASSESSMENT_SECONDS)

    async def _commit_admission(
        self, signed: Signed, document: RunDocument, started_at: float
    ) -> Run:
        waited_milliseconds = min(
            int((asyncio.get_running_loop().time() - started_at) * 1000),
            int(document.deadline_milliseconds * _MAX_WAITED_SHARE),
        )
        counts, researcher = self._admission.proposal_counts, document.researcher
        counts[researcher] += 1
        counts[None] += 1
        try:
            command = commands.AdmitRun(signed, get_unix_milliseconds(), waited_milliseconds)
            run: Run = await self._node.commit_command(command)
            return run
        finally:
            decrement_count(counts, researcher)
            counts[None] -= 1

    async def _get_run_status(
        self, caller: Identity, call: hub_calls.GetRunStatus
    ) -> hub_calls.RunStatus:
        state = self._node.state
        run = state.runs.find_run(call.run_id) if self._node.replica.is_active else None
        if call.wait and run and run.state not in hub_calls.FINAL_RUN_STATES:
            await self._wait_for_change(call.run_id, call.wait_seconds)
        if run is None or run.state not in hub_calls.FINAL_RUN_STATES:
            await self._read_barrier()
            run = state.runs.find_run(call.run_id)
        if run is None:
            raise NotFoundError(f"no run has the id {quote_value(call.run_id)}")
        if run.document.researcher != caller.name:
            raise PermissionDeniedError(f"run {run.id} belongs to another researcher")
        return state.runs.get_status(run)

    async def _list_runs(
        self, caller: Identity, call: hub_calls.ListRuns
    ) -> list[hub_calls.RunRow]:
        await self._read_barrier()
        return self._catalog.list_runs(caller, call)

    async def _publish_revocations(
        self, _caller: Identity, call: hub_calls.PublishRevocations
    ) -> None:
        await self._node.commit_revocations(call.revocation_list)
        # A follower without a subscriber applies the list with the next heartbeat.
        await asyncio.sleep(2 * HEARTBEAT_SECONDS)

    async def _set_owner_removed(self, _caller: Identity, call: hub_calls.SetOwnerRemoved) -> None:
        await self._read_barrier()
        if not self._node.state.has_owner(call.owner):
            raise NotFoundError(f"no hospital {quote_value(call.owner)} has joined the network")
        command = commands.SetOwnerRemoved(call.owner, call.is_removed, refuses_deliveries=True)
        await self._node.commit_command(command)
