"""The calls with which the hub's operators and the admin spread runs over consensus groups."""

import asyncio
import itertools
import time
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from riverbend.client.base import BaseClient
from riverbend.model.statistic import check_count
from riverbend.protocol.routing import MAX_ADDRESS_COUNT, SLOT_COUNT, RoutingDocument
from riverbend.protocol.routing_calls import ChangeRouting, GetRouting, RunGroupStatus
from riverbend.system.configuration import check_run_group_name
from riverbend.system.errors import InvalidRequestError, NotFoundError, UnavailableError
from riverbend.system.text import quote_value

# The hub probes groups, and waits for the hospitals, before it replies to a change.
_CHANGE_HEDGE_SECONDS = 6.0
_MOVE_TIMEOUT_SECONDS, _POLL_SECONDS = 120.0, 0.2


def format_slots(slots: Sequence[int]) -> str:
    """Return "0-2,7" for the sorted slots 0, 1, 2 and 7."""
    texts = []
    for _, pairs in itertools.groupby(enumerate(slots), lambda pair: pair[1] - pair[0]):
        first, *others = (slot for _, slot in pairs)
        texts.append(f"{first}-{others[-1]}" if others else str(first))
    return ",".join(texts)


def describe_run_group(status: RunGroupStatus) -> dict[str, object]:
    """Return one row of `run-group status`."""
    state = "acquiring" if status.pending_slots else "serving"
    return {
        "name": status.name,
        "state": state if status.is_reachable else "unreachable",
        "slot_count": len(status.slots),
        "slots": format_slots(status.slots),
        "pending_slots": format_slots(status.pending_slots),
        "open_run_count": status.open_run_count if status.is_reachable else None,
        "run_count": status.run_count if status.is_reachable else None,
        "addresses": " ".join(status.addresses),
        "problem": status.problem,
    }


def plan_balance(
    slots_by_group: Mapping[str, Sequence[int]], target_groups: Sequence[str]
) -> dict[str, list[int]]:
    """Return the fewest slots to move to each of target_groups, so that they share all evenly."""
    names = sorted(set(target_groups), key=lambda name: (-len(slots_by_group[name]), name))
    min_count, remainder = divmod(SLOT_COUNT, len(names))
    counts = {name: min_count + (index < remainder) for index, name in enumerate(names)}
    free_slots = sorted(
        slot for name, slots in slots_by_group.items() for slot in slots[counts.get(name, 0) :]
    )
    moves = {}
    for name in names:
        if (missing_count := counts[name] - len(slots_by_group[name])) > 0:
            moves[name], free_slots = free_slots[:missing_count], free_slots[missing_count:]
    return moves


class RunGroupClient(BaseClient):
    """A run's id hashes into one of 256 slots, and each slot is assigned to one group."""

    async def list_run_groups(self) -> list[RunGroupStatus]:
        """Return each group of the hub with its slots and runs, the governance group first."""
        return (await self.call_hub(GetRouting(), _CHANGE_HEDGE_SECONDS)).groups

    async def add_run_group(self, name: str, addresses: Sequence[str]) -> None:
        """Add a running group, which has no slots yet, or replace the addresses of a known one."""
        check_run_group_name(name)
        if isinstance(addresses, str):
            raise InvalidRequestError("addresses must be a list of host:port texts")
        check_count(len(addresses), "the number of addresses", MAX_ADDRESS_COUNT)
        unique_addresses = list(dict.fromkeys(addresses))
        await self._change_routing(
            RoutingDocument(number=0, group=name, addresses=unique_addresses)
        )

    async def move_slots(self, slots: Iterable[int], group: str) -> list[RunGroupStatus]:
        """Let group admit the new runs of slots, and return list_run_groups once it does.

        Earlier runs stay in their groups, and open ones continue.
        """
        unique_slots = set()
        for slot in slots:
            check_count(slot, "a slot", SLOT_COUNT - 1, 0)
            unique_slots.add(slot)
        return await self._move_slots({group: sorted(unique_slots)})

    async def balance_slots(self, groups: Sequence[str] = ()) -> list[RunGroupStatus]:
        """Spread the slots evenly over the named groups, or over all, as move_slots does."""
        slots_by_group = {status.name: status.slots for status in await self.list_run_groups()}
        names = [groups] if isinstance(groups, str) else list(groups)
        if unknown_names := set(names) - slots_by_group.keys():
            raise NotFoundError(f"the hub has no run group {quote_value(min(unknown_names))}")
        return await self._move_slots(plan_balance(slots_by_group, names or list(slots_by_group)))

    async def _change_routing(self, *documents: RoutingDocument) -> None:
        """A late copy of the call keeps its number, and so undoes no later change."""
        last_number = (await self.call_hub(GetRouting(), _CHANGE_HEDGE_SECONDS)).last_number
        # The clock orders the change after those of a history that the hub has lost.
        number = max(last_number + 1, time.time_ns() // 1_000_000)
        call = ChangeRouting([replace(document, number=number) for document in documents])
        await self.call_hub(call, _CHANGE_HEDGE_SECONDS)

    async def _move_slots(self, moves: Mapping[str, list[int]]) -> list[RunGroupStatus]:
        if moves:
            await self._change_routing(
                *(RoutingDocument(number=0, group=name, slots=moves[name]) for name in moves)
            )
        expiry_time = time.monotonic() + _MOVE_TIMEOUT_SECONDS
        while True:
            statuses = await self.list_run_groups()
            pending_names = [
                status.name
                for status in statuses
                if status.name in moves
                and (set(status.pending_slots) & set(moves[status.name]) or not status.is_reachable)
            ]
            if not pending_names:
                return statuses
            if time.monotonic() >= expiry_time:
                raise UnavailableError(
                    f"the slots are assigned to {pending_names[0]}, which does not serve them "
                    f"after {_MOVE_TIMEOUT_SECONDS:g} s; see `riverbend run-group status`"
                )
            await asyncio.sleep(_POLL_SECONDS)
