"""Fetching the partials and requests that no receipt carries, for a later restore of the hub."""

import asyncio
import contextlib

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, record_command
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.lost_records import split_into_batches
from riverbend.owner.state.commands import KeepPartials, KeepRequest
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.hub_calls import GetDeliveredPartial, GetRequestDocument, ReturnedPartial
from riverbend.system.errors import ConflictError, NotFoundError, PermissionDeniedError

_PAGE_SIZE = 8
_VERDICT_POLL_SECONDS = 1.0


async def fetch_decided_requests(state: OwnerState, replica: Replica, link: HubLink) -> None:
    """Store each request that the hub has, and of which this ledger has only a decision."""
    for request_id in state.decided_requests.list_missing_ids(state.ledger.upgrade_position):
        with contextlib.suppress(NotFoundError, PermissionDeniedError):
            request = await link.call_hub(GetRequestDocument(request_id))
            if compute_request_id(request.payload) == request_id:
                await record_command(replica, KeepRequest, request)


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
