"""A run group's replica as a client of the governance group."""

import asyncio
import contextlib
import functools
import logging
import weakref

from riverbend.hub.batching import Batcher
from riverbend.hub.groups import calls
from riverbend.hub.groups.context import GroupContext
from riverbend.hub.state import commands
from riverbend.hub.state.groups.records import LeaseKey, LeaseUsage
from riverbend.hub.state.recovery.generations import GOVERNANCE_AWAITED_MESSAGE
from riverbend.node.service import Service
from riverbend.system.configuration import GOVERNANCE_GROUP
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Identity

_logger = logging.getLogger(__name__)
_SYNC_INTERVAL_SECONDS = 0.5
_SYNC_TIMEOUT_SECONDS = 3.0
_MAX_USAGE_COUNT = 2000


class RunGroupRole:
    """Copies the governance group's records, and holds leases from it."""

    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._state = context.state
        self._syncs: Batcher[None, None] = Batcher(self._sync_records, 0, max_concurrent_count=1)
        self._renewals = weakref.WeakValueDictionary[LeaseKey, Batcher[None, None]]()
        self._sync_problem = ""

    def register_calls(self, service: Service) -> None:
        """Let service answer the governance group."""
        service.register(calls.RefreshGroup, ["hub"], lambda *_: self._syncs.submit_input(None))
        service.register(calls.RecallLease, ["hub"], self._recall_lease)

    def list_warnings(self) -> list[str]:
        """Say if the group lacks the records, and why the leader's last sync failed."""
        is_failing = self._sync_problem and self._context.replica.is_leader
        warnings = [GOVERNANCE_AWAITED_MESSAGE] if self._state.generations.awaits_governance else []
        return warnings + ([self._sync_problem] if is_failing else [])

    async def sync_periodically(self) -> None:
        """Until cancelled, keep the copy current while this replica leads."""
        while True:
            if self._context.replica.is_leader:
                try:
                    await self._syncs.submit_input(None)
                    self._sync_problem = ""
                except RiverbendError as error:
                    _logger.warning("cannot copy the governance records: %s", error)
                    self._sync_problem = str(error)
            await asyncio.sleep(_SYNC_INTERVAL_SECONDS)

    async def _sync_records(self, waiters: list[None]) -> list[None]:
        while not await self._exchange_records():
            pass
        return waiters

    async def _exchange_records(self) -> bool:
        """Return whether the governance group's generation now has every usage."""
        session, groups = await self._context.open_fence(), self._state.groups
        number, leases = groups.get_copy_number(), groups.held_leases
        usages = leases.list_unreported(_MAX_USAGE_COUNT)
        generation = leases.get_generation() if len(usages) < _MAX_USAGE_COUNT else 0
        # The counts may lack runs that hospitals are about to return.
        complete_generation = 0 if self._state.generations.find_window_error() else generation
        routing = groups.slots.routing.documents
        misrouted_runs = groups.slots.get_misrouted_runs()
        run_ids = [run_id for run_id, group in misrouted_runs.items() if group == groups.name]
        fields = (groups.name, routing, usages, complete_generation, run_ids)
        call = calls.SyncWithGovernance(*fields, self._state.generations.list_absent_members())
        clients = self._context.clients
        records = await clients.call_group(GOVERNANCE_GROUP, call, _SYNC_TIMEOUT_SECONDS)
        if usages or not self._state.groups.has_records(records):
            command = commands.CopyGovernance(session, groups.name, number, records, usages)
            await self._context.commit_command(command)
        return records.generation == generation

    async def renew_lease(self, key: LeaseKey) -> None:
        """Commit a lease that is granted after this call. Concurrent calls share one."""
        renew = functools.partial(self._fetch_lease, key)
        renewals = self._renewals.setdefault(key, Batcher(renew, 0, max_concurrent_count=1))
        await renewals.submit_input(None)

    async def _fetch_lease(self, key: LeaseKey, waiters: list[None]) -> list[None]:
        session, groups = await self._context.open_fence(), self._state.groups
        usage = groups.held_leases.get_usage(key.request_id, key.researcher)
        request_state = self._state.requests.find_state(key.request_id)
        if request_state == "integrated" and usage.run_count + len(waiters) <= usage.run_limit:
            return waiters
        call = calls.RequestLease(groups.name, usage, len(waiters), bool(request_state))
        lease = await self._context.clients.call_group(GOVERNANCE_GROUP, call)
        await self._adopt_generation(lease.generation)
        await self._context.commit_command(commands.StoreLease(session, lease))
        return waiters

    async def _adopt_generation(self, generation: int) -> None:
        if generation != self._state.groups.held_leases.get_generation():
            # The command that follows is refused if this fails.
            with contextlib.suppress(RiverbendError):
                await self._syncs.submit_input(None)

    async def _recall_lease(self, _caller: Identity, call: calls.RecallLease) -> LeaseUsage:
        session = await self._context.open_fence()
        await self._adopt_generation(call.generation)
        # The count would lack the runs that hospitals have yet to return.
        if error := self._state.generations.find_omission_error():
            raise error
        command = commands.EndLease(session, call.key, call.generation, call.number)
        usage: LeaseUsage = await self._context.commit_command(command)
        return usage

    async def list_basic_datasets(self, datasets: tuple[str, ...]) -> list[str]:
        """Return the governance group's answer to ListBasicDatasets."""
        call = calls.ListBasicDatasets(datasets)
        return await self._context.clients.call_group(GOVERNANCE_GROUP, call)
