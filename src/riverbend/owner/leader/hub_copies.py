"""Fetching the partials and requests that no receipt carries, for a later restore of the hub."""

import asyncio
import contextlib
import logging
import math
from dataclasses import dataclass

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, record_command
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.lost_records import split_into_batches
from riverbend.owner.state.commands import FinishRequestFetch, KeepPartials, KeepRequest
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.hub_calls import GetDeliveredPartial, GetRequestDocument, ReturnedPartial
from riverbend.system.errors import (
    ConflictError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
)

_logger = logging.getLogger(__name__)
_PAGE_SIZE = 8
_POLL_SECONDS = 0.5
_MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES = 2**14, 2**21
# Pulls and reports share the connection. The window shrinks if it delays them by more than this.
_MAX_DELAY_SECONDS = 0.1


def list_fetch_problems(state: OwnerState, epoch: int) -> list[str]:
    """Return why a restore of the hub could now lose data that this hospital should keep."""
    if state.restoration.confirmed_epoch < epoch:
        return ["the ledger has not been compared with the hub's receipts"]
    problems, outbox = [], state.debits.outbox
    if state.decided_requests.is_fetch_due():
        problems.append("the requests of recovered decisions are being fetched from the hub")
    # A debit that has its envelope is like any other that awaits its verdict.
    missing = state.debits.released_partials.list_missing(len(outbox) + 1)
    positions = [position for position, _ in missing if position > state.ledger.upgrade_position]
    if any(position not in outbox for position in positions):
        problems.append("the partials of recovered debits are being fetched from the hub")
    elif not all(outbox[position].partial for position in positions):
        problems.append("recovered debits await the hub's verdicts and their partials")
    return problems


def list_fetch_warnings(state: OwnerState) -> list[str]:
    """The hub's backup from the upgrade has these partials, so their absence is no problem."""
    if state.debits.released_partials.list_missing(1, state.ledger.upgrade_position):
        return ["the partials of releases 0.1 and 0.2 are being fetched from the hub"]
    return []


@dataclass
class CopyFetcher:
    """Needs no session, since a removed hospital has none."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    # The bytes of partials that are requested at once.
    _window_bytes = _MIN_WINDOW_BYTES
    _min_reply_seconds = math.inf
    _has_fetched_requests = False

    async def fetch_copies(self) -> None:
        """Store whatever is missing, until cancelled."""
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if self._state.restoration.confirmed_epoch < self._replica.epoch:
                continue
            try:
                if not self._has_fetched_requests or self._state.decided_requests.is_fetch_due():
                    await self._fetch_requests()
                await self._fetch_partials()
            except RiverbendError as error:
                _logger.warning("a fetch from the hub failed", extra={"reason": str(error)})

    async def _fetch_requests(self) -> None:
        """Store each request that the hub has, and of which this ledger has only a decision."""
        state, position = self._state, self._state.ledger.position
        for request_id in state.decided_requests.list_missing_ids(state.ledger.upgrade_position):
            with contextlib.suppress(NotFoundError, PermissionDeniedError):
                request = await self._link.call_hub(GetRequestDocument(request_id))
                if compute_request_id(request.payload) == request_id:
                    await record_command(self._replica, KeepRequest, request)
        if state.decided_requests.is_fetch_due():
            await commit_command(self._replica, FinishRequestFetch(position))
        self._has_fetched_requests = True

    async def _fetch_partials(self) -> None:
        """Store the hub's copy for each debit that has its verdict, newest first."""
        debits = self._state.debits
        page = debits.released_partials.list_missing(_PAGE_SIZE)
        while page:
            # A page without a verdict awaits nothing, and there can be a year of them.
            await asyncio.sleep(0)
            run_ids = {key: run_id for key, run_id in page if key not in debits.outbox}
            settled_ids = [key for key in run_ids.values() if debits.find_state(key) == "settled"]
            partials = await self._download_partials(settled_ids)
            rows = [(position, partials.get(run_id)) for position, run_id in run_ids.items()]
            for batch in split_into_batches(rows):
                await commit_command(self._replica, KeepPartials(batch))
            page = debits.released_partials.list_missing(_PAGE_SIZE, page[-1][0])

    async def _download_partials(self, run_ids: list[str]) -> dict[str, ReturnedPartial]:
        """Return the partials that the hub has. A short slice is the last of its partial."""
        partials: dict[str, ReturnedPartial] = {}
        offsets = dict.fromkeys(run_ids, 0)
        while offsets:
            # Each reply repeats the signed run, so only the first slices share the window.
            run_ids = [*offsets][:1] if any(offsets.values()) else [*offsets]
            byte_count = self._window_bytes // len(run_ids)
            calls = [GetDeliveredPartial(key, offsets.pop(key), byte_count) for key in run_ids]
            for run_id, reply in zip(run_ids, await self._fetch_slices(calls), strict=True):
                previous = partials.pop(run_id, None)
                if reply:
                    content = (previous.partial if previous else b"") + reply.partial
                    partials[run_id] = replace(reply, partial=content)
                    if len(reply.partial) == byte_count:
                        offsets[run_id] = len(content)
        return partials

    async def _fetch_slices(self, calls: list[GetDeliveredPartial]) -> list[ReturnedPartial | None]:
        """Return the replies to calls, and adapt the window to their duration."""
        started_at = self._link.get_time()
        results = await asyncio.gather(*map(self._link.call_hub, calls), return_exceptions=True)
        seconds = self._link.get_time() - started_at
        for result in results:
            is_absent = isinstance(result, ConflictError | NotFoundError)
            if isinstance(result, BaseException) and not is_absent:
                raise result
        replies = [item if isinstance(item, ReturnedPartial) else None for item in results]
        self._min_reply_seconds = min(self._min_reply_seconds, seconds)
        if seconds > self._min_reply_seconds + _MAX_DELAY_SECONDS:
            self._window_bytes = max(self._window_bytes // 2, _MIN_WINDOW_BYTES)
        else:
            byte_count = sum(len(reply.partial) for reply in replies if reply)
            self._window_bytes = min(max(self._window_bytes, 2 * byte_count), _MAX_WINDOW_BYTES)
        return replies
