"""The governance group's replica as the server of the run groups."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from riverbend.hub.groups import calls
from riverbend.hub.groups.clients import gather_by_group, require_results
from riverbend.hub.groups.context import GroupContext
from riverbend.hub.listings import Listings
from riverbend.hub.messages import ListAssignedGroups
from riverbend.hub.state import commands
from riverbend.hub.state.groups.records import GovernanceRecords, Lease, LeaseKey
from riverbend.hub.sync_window import SYNC_WINDOW_SECONDS, wait_for_access
from riverbend.node.service import Service
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.encoding import decode
from riverbend.system.configuration import GOVERNANCE_GROUP
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.identity import Identity

_RECALL_TIMEOUT_SECONDS = _REFRESH_TIMEOUT_SECONDS = 3.0
# A read of run counts waits this long for a run group, and then shows what that has reported.
_USAGE_TIMEOUT_SECONDS = 0.8
# A run group's own sync window starts only after that of the governance group.
_USAGE_WINDOW_SECONDS = 2 * SYNC_WINDOW_SECONDS + 2


class _ReportedBudget(msgspec.Struct, array_like=True):
    """The first fields of a DatasetStatus, with the schema left encoded."""

    schema: msgspec.Raw
    budget: BudgetStatus


class GovernanceRole:
    """Without run groups, no method makes a call."""

    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._state = context.state

    def register_calls(self, service: Service) -> None:
        """Let service answer the run groups."""
        service.register(calls.SyncWithGovernance, ["hub"], self._sync_group)
        service.register(calls.RequestLease, ["hub"], self._grant_lease)
        service.register(ListAssignedGroups, ["researcher"], self._list_assigned_groups)
        service.register(
            calls.ListBasicDatasets,
            ["hub"],
            lambda _, call: self.list_basic_datasets(call.datasets),
        )

    async def _list_assigned_groups(self, _caller: Identity, call: ListAssignedGroups) -> object:
        await self._context.replica.read_barrier()
        await wait_for_access(self._state)
        rules = self._state.groups
        return [
            name
            for name in rules.slots.routing.assigned_groups
            if not (call.request_id and rules.has_all_usages(name))
            or rules.granted_leases.has_lease(call.request_id, name)
        ]

    async def _sync_group(
        self, _caller: Identity, call: calls.SyncWithGovernance
    ) -> GovernanceRecords:
        session = await self._context.open_fence()
        await self._context.merge_routing(call.routing)
        rules = self._state.groups
        has_new_runs = set(call.misrouted_run_ids) - rules.slots.get_misrouted_runs().keys()
        is_changed = has_new_runs or call.absent_owners != rules.get_absent_owners(call.group)
        if call.usages or is_changed or not rules.has_all_usages(call.group):
            fields = (call.group, call.usages, call.complete_generation, call.misrouted_run_ids)
            await self._context.commit_command(
                commands.RecordUsages(session, *fields, call.absent_owners)
            )
        return self._state.groups.build_governance_records()

    async def time_usage_window(self) -> None:
        """Return once no run group's usages are awaited, after _USAGE_WINDOW_SECONDS at most."""
        proposer = self._context.proposer
        while self._state.groups.list_awaited_groups() and proposer.get_incarnation():
            command = commands.EndUsageWindow(proposer.session)
            await asyncio.sleep(_USAGE_WINDOW_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._context.commit_command(command)

    async def _refresh_groups(
        self, groups: Iterable[str], timeout_seconds: float
    ) -> dict[str, RiverbendError | None]:
        call_group = self._context.clients.call_group
        return await gather_by_group(
            groups, lambda group: call_group(group, calls.RefreshGroup(), timeout_seconds)
        )

    async def distribute_records(self) -> list[str]:
        """Make the run groups copy the governance records, and return those that have not."""
        groups = list(self._state.groups.slots.routing.addresses)
        errors = await self._refresh_groups(groups, _REFRESH_TIMEOUT_SECONDS)
        return [group for group, error in errors.items() if error]

    def _list_run_groups(self) -> list[str]:
        groups = self._state.groups.slots.routing.assigned_groups
        return [name for name in groups if name != GOVERNANCE_GROUP]

    def build_count_check(self) -> Callable[[str], bool]:
        """Return a function that tells by request id whether no group can lack a lost run."""
        rules, groups = self._state.groups, self._list_run_groups()
        if not all(map(rules.has_all_usages, groups)):
            return lambda _: False
        names = set(self._state.generations.list_absent_members())
        names.update(*map(rules.get_absent_owners, groups))
        return lambda request_id: (
            not names or names.isdisjoint(self._state.votes.get_votes(request_id))
        )

    async def collect_run_counts(self, request_id: str | None = None) -> bool:
        """Update the run count of a request, or of all. Return whether every group answered."""
        rules = self._state.groups
        groups = self._list_run_groups()
        if groups and request_id:
            holders = rules.granted_leases.list_holders(request_id)
            groups = [name for name in groups if name in holders or not rules.has_all_usages(name)]
        if not groups:
            return True
        errors = await self._refresh_groups(groups, _USAGE_TIMEOUT_SECONDS)
        await self._context.replica.read_barrier()
        return not any(errors.values())

    async def _grant_lease(self, _caller: Identity, call: calls.RequestLease) -> Lease:
        session, state = await self._context.open_fence(), self._state
        await wait_for_access(state)
        request_id = call.usage.key.request_id
        request_state = state.requests.find_state(request_id)
        if not request_state and (error := state.generations.find_omission_error()):
            raise error
        command = commands.GrantLease(session, call.group, call.usage, call.needed_count)
        lease: Lease = await self._context.commit_command(command)
        if lease.state == "pending" and (error := state.generations.find_outcome_error(request_id)):
            raise error
        is_empty = lease.run_limit <= call.usage.run_count
        if is_empty and await self._recall_leases(lease.key, call.group):
            lease = await self._context.commit_command(command)
        request = None if call.has_request else Listings(state).load_document(request_id)
        return replace(lease, request=request)

    async def renew_lease(self, key: LeaseKey) -> None:
        """Free runs for this group's own admissions."""
        await self._recall_leases(key, GOVERNANCE_GROUP)

    async def _recall_leases(self, key: LeaseKey, kept_group: str) -> bool:
        """Return whether another group had unused runs. Raise if none of them has answered."""
        session, generation = await self._context.open_fence(), self._state.generations.current
        leases = self._state.groups.granted_leases.list_unused(key)
        numbers = {group: number for group, number, _ in leases if group != kept_group}

        async def recall_lease(group: str) -> None:
            call = calls.RecallLease(key, generation, numbers[group])
            usage = await self._context.clients.call_group(group, call, _RECALL_TIMEOUT_SECONDS)
            command = commands.ReleaseLease(session, group, usage, call.number)
            await self._context.commit_command(command)

        errors = await gather_by_group(numbers, recall_lease)
        if all(errors.values()):
            require_results(errors)
        return bool(numbers)

    async def list_basic_datasets(self, datasets: tuple[str, ...]) -> list[str]:
        """Answer ListBasicDatasets."""

        def list_names() -> list[str]:
            statuses = Listings(self._state).list_datasets(list(datasets), True)
            budgets = (decode(bytes(item), _ReportedBudget).budget for item in statuses)
            return [budget.dataset for budget in budgets if budget.policy.accountant != "zcdp"]

        if not list_names():
            return []
        # This replica may lack a new policy.
        await self._context.replica.read_barrier()
        return list_names()
