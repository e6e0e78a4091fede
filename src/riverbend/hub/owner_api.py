"""The calls that owners make to the hub. The hub only replies, so a paused owner delays nothing."""

import asyncio
import itertools
import time
from typing import TYPE_CHECKING

from riverbend.hub import commands
from riverbend.hub.report_batches import ReportBatcher
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed
from riverbend.system.errors import ConflictError
from riverbend.transport.identity import Identity

if TYPE_CHECKING:
    from riverbend.hub.node import HubNode

_MAX_RUNS_PER_PULL = 512
_MAX_RECEIPTS_PER_PAGE = 10_000
# Up to this many owners all use the leader, which saves two hops per commit and lets their reports
# share one. More owners stay spread over the replicas.
_MAX_OWNERS_AT_LEADER = 50


class OwnerApi:
    """The caller's certificate names the hospital, so no owner can speak for another."""

    def __init__(self, node: "HubNode") -> None:
        self._node = node
        self._reports = ReportBatcher(node)
        register = node.service.register
        register(hub_calls.OpenSession, ["owner"], self._open_session)
        register(hub_calls.ListReceipts, ["owner"], self._list_receipts)
        register(hub_calls.PullWork, ["owner"], self._pull_work)
        register(hub_calls.GetIntegration, ["owner"], self._get_integration)
        register(hub_calls.Report, ["owner"], self._apply_report)

    async def _open_session(self, caller: Identity, call: hub_calls.OpenSession) -> object:
        return await self._node.commit_command(commands.OpenSession(caller.group, call.nonce))

    async def _list_receipts(
        self, caller: Identity, call: hub_calls.ListReceipts
    ) -> list[tuple[int, Signed]]:
        await self._node.replica.read_barrier()
        return self._node.state.list_receipts(
            caller.group, call.last_sequence, _MAX_RECEIPTS_PER_PAGE
        )

    def _list_open_runs(self, owner: str, after_sequence: int) -> list[hub_calls.OpenRun]:
        newest_first = reversed(self._node.state.runs.inboxes[owner].values())
        new_runs = list(
            itertools.takewhile(lambda run: run.sequence > after_sequence, newest_first)
        )
        get_remaining_seconds = self._node.deadlines.get_remaining_seconds
        return [
            hub_calls.OpenRun(run.sequence, get_remaining_seconds(run.id) or 0.0, run.signed)
            for run in reversed(new_runs[-_MAX_RUNS_PER_PULL:])
        ]

    def _has_cursor(self, owner: str, call: hub_calls.PullWork) -> bool:
        state = self._node.state
        return state.has_progress(owner, call.session, call.confirmed_position) and (
            call.last_run_id is None or state.runs.has_run(call.run_sequence, call.last_run_id)
        )

    async def _pull_work(self, caller: Identity, call: hub_calls.PullWork) -> hub_calls.Work:
        with self._node.replica.subscribe_to_commits():
            return await self._wait_for_work(caller.group, call)

    async def _wait_for_work(self, owner: str, call: hub_calls.PullWork) -> hub_calls.Work:
        node = self._node
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        self._reports.record_pull(owner)
        if not self._has_cursor(owner, call):
            await node.replica.read_barrier()
            if not self._has_cursor(owner, call):
                raise ConflictError(f"the hub has lost or ended session {call.session} of {owner}")
        runs = self._list_open_runs(owner, call.run_sequence) if node.replica.is_active else []
        if not runs:
            # Idle pulls expire at the same instants, so they share a wake-up and a barrier.
            wait_seconds = call.wait_seconds - started_at % call.wait_seconds
            # The barrier makes an owner leave a replica that is cut off.
            if not node.replica.is_active or not await node.waiters.wait_for_key(
                ("inbox", owner), wait_seconds
            ):
                await node.replica.read_barrier()
            runs = self._list_open_runs(owner, call.run_sequence)
        state = node.state
        revocations = state.store.revocations
        is_newer = revocations.number > call.revocation_number
        is_small_network = state.get_owner_count() <= _MAX_OWNERS_AT_LEADER
        return hub_calls.Work(
            runs=runs,
            integrated_request_ids=node.catalog.list_integrations(owner, call.integration_sequence),
            last_integration_sequence=max(
                state.last_integration_sequence, call.integration_sequence
            ),
            waited_seconds=loop.time() - started_at,
            clock=time.time(),
            revocation_list=revocations.encoded if is_newer else None,
            preferred_address=node.leader_address if is_small_network else "",
        )

    async def _get_integration(
        self, caller: Identity, call: hub_calls.GetIntegration
    ) -> hub_calls.Integration:
        await self._node.replica.read_barrier()
        catalog = self._node.catalog
        sequence = catalog.find_request(caller, call.request_id)
        if catalog.get_request_status(sequence).state != "integrated":
            raise ConflictError(f"request {call.request_id} is not integrated")
        document = catalog.load_document(call.request_id)
        return hub_calls.Integration(document, catalog.list_endorsements(sequence))

    async def _apply_report(self, caller: Identity, call: hub_calls.Report) -> object:
        return await self._reports.commit_report(caller.group, call)
