"""Both sides of a slot move. state/groups/slots.py has its rule."""

import asyncio
import functools
import logging

from riverbend.hub.groups import calls
from riverbend.hub.groups.context import GroupContext
from riverbend.hub.state.commands import AcquireSlots, MergeRouting, StoreRunLocations, StoreSession
from riverbend.node.service import Service
from riverbend.protocol.routing import RoutingTable
from riverbend.protocol.routing_calls import RunGroupStatus
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Identity

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.5
# This many slots are acquired together, so that the first are served while the others are copied.
_SLOTS_PER_STEP = 32


class SlotMover:
    """The leader acquires the slots that are assigned to its group. Any replica hands one over."""

    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._state = context.state

    def register_calls(self, service: Service) -> None:
        """Let service answer the other groups."""
        service.register(calls.HandOverSlots, ["hub"], self._hand_over_slots)
        service.register(calls.DescribeGroup, ["hub"], lambda _, call: self.describe_group(call))

    async def describe_group(self, call: calls.DescribeGroup) -> RunGroupStatus:
        """Answer DescribeGroup."""
        await self._context.replica.read_barrier()
        groups = self._state.groups
        return RunGroupStatus(
            groups.name,
            [str(member.address) for member in self._context.replica.members],
            call.slots,
            is_reachable=True,
            pending_slots=[slot for slot in call.slots if not groups.slots.is_slot_served(slot)],
            open_run_count=len(self._state.runs.running),
            run_count=self._state.store.fetch_value("SELECT count(*) FROM runs"),
            problem=str(groups.find_handover_error() or ""),
        )

    async def _hand_over_slots(
        self, _caller: Identity, call: calls.HandOverSlots
    ) -> calls.Handover:
        await self._context.replica.read_barrier()
        await self._context.merge_routing(call.routing)
        while not (
            self._state.groups.has_handed_over() or self._state.groups.find_handover_error()
        ):
            await self._context.commit_command(MergeRouting([], is_handover=True))
        groups = self._state.groups
        if error := groups.find_handover_error():
            raise error
        run_ids = groups.slots.list_run_ids(call.slots, call.after_id, calls.MAX_RUN_ID_COUNT)
        may_lack_refusals = self._state.generations.may_lack_refusals
        return calls.Handover(run_ids, groups.list_awaited_owners(), may_lack_refusals)

    def has_work(self) -> bool:
        """Return whether this replica leads a group that may lack run ids of its slots."""
        is_leader = self._context.replica.is_leader
        return is_leader and bool(self._state.groups.slots.list_incomplete_slots())

    async def acquire_pending_slots(self) -> None:
        """Return once has_work is False."""
        while self.has_work():
            slots = self._state.groups.slots
            # One source that is down must not delay the slots that it never had.
            batches: dict[tuple[frozenset[str], frozenset[str]], list[int]] = {}
            for slot in slots.list_incomplete_slots():
                sources = frozenset(slots.routing.histories[slot]) - {self._state.groups.name}
                names = slots.awaited_owners[slot] if slots.is_slot_served(slot) else ()
                batches.setdefault((sources, frozenset(names)), []).append(slot)
            await asyncio.gather(
                *(self._acquire_slots(slots.routing, *key, batch) for key, batch in batches.items())
            )

    async def _acquire_slots(
        self,
        routing: RoutingTable,
        sources: frozenset[str],
        awaited_owners: frozenset[str],
        slots: list[int],
    ) -> None:
        """With awaited_owners, repeat an earlier handover once the sources await others."""
        try:
            session = await self._context.open_fence()
            copy_run_ids = functools.partial(self._copy_run_ids, session, routing, sources)
            # A further loss can make a source forget a hospital that is still removed.
            kept_names = awaited_owners & self._state.owners.removed_names
            if awaited_owners and awaited_owners == kept_names | await copy_run_ids([]):
                await asyncio.sleep(_RETRY_SECONDS)
                return
            for start in range(0, len(slots), _SLOTS_PER_STEP):
                step_slots = slots[start : start + _SLOTS_PER_STEP]
                names = sorted(kept_names | await copy_run_ids(step_slots))
                lengths = [(slot, len(routing.histories[slot])) for slot in step_slots]
                await self._context.commit_command(AcquireSlots(session, lengths, names))
        except RiverbendError as error:
            _logger.warning("cannot acquire slots yet", extra={"reason": str(error)})
            await asyncio.sleep(_RETRY_SECONDS)

    async def _copy_run_ids(
        self,
        session: StoreSession,
        routing: RoutingTable,
        sources: frozenset[str],
        slots: list[int],
    ) -> set[str]:
        """Store the run ids that sources have in slots, and return their awaited_owners."""
        awaited_owners = set[str]()
        for source in sorted(sources):
            after_id = ""
            while True:
                call = calls.HandOverSlots(routing.documents, slots, after_id)
                handover = await self._context.clients.call_group(source, call)
                awaited_owners.update(handover.awaited_owners)
                run_ids, may_lack_refusals = handover.run_ids, handover.may_lack_refusals
                if run_ids or (slots and may_lack_refusals):
                    command = StoreRunLocations(session, source, run_ids, may_lack_refusals)
                    await self._context.commit_command(command)
                if len(run_ids) < calls.MAX_RUN_ID_COUNT:
                    break
                after_id = run_ids[-1]
        return awaited_owners
