"""Fetching the sealed partials of recovered debits, which a later restore of the hub needs."""

import asyncio

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.lost_records import split_into_batches
from riverbend.owner.state.commands import KeepPartials
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.hub_calls import GetDeliveredPartial, ReturnedPartial
from riverbend.system.errors import ConflictError, NotFoundError

_PAGE_SIZE = 8
_VERDICT_POLL_SECONDS = 1.0


async def fetch_delivered_partials(state: OwnerState, replica: Replica, link: HubLink) -> None:
    """Return once every recovered debit has its verdict and, if the hub has it, its partial."""

    async def fetch_partial(position: int, run_id: str) -> tuple[int, ReturnedPartial | None]:
        if state.debits.find_state(run_id) != "settled":
            return position, None
        try:
            return position, await link.call_hub(GetDeliveredPartial(run_id))
        except (ConflictError, NotFoundError):
            return position, None

    while state.debits.released_partials.list_missing(0, 1):
        await asyncio.sleep(_VERDICT_POLL_SECONDS)
        position = 0
        while page := state.debits.released_partials.list_missing(position, _PAGE_SIZE):
            position = page[-1][0]
            # A page without a verdict awaits nothing, and there can be a year of them.
            await asyncio.sleep(0)
            tasks = [
                link.tasks.create_task(fetch_partial(*item))
                for item in page
                if item[0] not in state.debits.outbox
            ]
            for batch in split_into_batches(await asyncio.gather(*tasks)):
                await commit_command(replica, KeepPartials(batch))
