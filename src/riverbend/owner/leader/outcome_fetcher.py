"""Fetching the outcomes of the requests that this hospital has rejected or vetoed.

Its own vote does not tell a restored hub whether an absent hospital's veto has outranked that vote.
"""

from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command
from riverbend.owner.leader.hub_link import CALL_TIMEOUT_SECONDS, HubLink
from riverbend.owner.state.commands import KeepRequest
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.hub_calls import GetRequestState
from riverbend.system.errors import NotFoundError, PermissionDeniedError, UnavailableError

# The delay between attempts is this share of the time since the last new vote.
_RETRY_SHARE, _MAX_RETRY_SECONDS = 0.5, 300.0


@dataclass
class OutcomeFetcher:
    """Works in the background of one session."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    # The Governance.last_block_position that _request_ids reflects, and the time of that listing.
    _block_position = -1
    _listing_time = _due_time = 0.0
    _request_ids: list[str] = field(default_factory=list)
    _finished_ids: set[str] = field(default_factory=set)
    _is_fetching = False

    def start_due_fetch(self) -> None:
        """Ask the hub for the missing outcomes, if there is a new vote or a retry is due."""
        if self._is_fetching:
            return
        now, position = self._link.get_time(), self._state.governance.last_block_position
        if position != self._block_position:
            self._block_position, self._listing_time, self._due_time = position, now, now
            request_ids = self._state.kept_requests.list_blocked_ids()
            self._request_ids = [item for item in request_ids if item not in self._finished_ids]
        if self._request_ids and now >= self._due_time:
            self._is_fetching = True
            self._link.tasks.create_task(self._fetch_outcomes())

    async def _fetch_outcomes(self) -> None:
        for request_id in self._request_ids:
            if await self._fetch_outcome(request_id):
                self._finished_ids.add(request_id)
        self._request_ids = [item for item in self._request_ids if item not in self._finished_ids]
        now = self._link.get_time()
        self._due_time = now + min(_RETRY_SHARE * (now - self._listing_time), _MAX_RETRY_SECONDS)
        self._is_fetching = False

    async def _fetch_outcome(self, request_id: str) -> bool:
        """Return False if a later attempt may store an outcome."""
        kept = self._state.kept_requests.find_request(request_id)
        if kept is None or kept.outcome:
            return kept is not None
        try:
            state = await self._link.client.call(GetRequestState(request_id), CALL_TIMEOUT_SECONDS)
        except (UnavailableError, NotFoundError, PermissionDeniedError):
            return False
        if state in ("rejected", "withdrawn"):
            await commit_command(self._replica, KeepRequest(replace(kept, outcome=state)))
        return state != "pending"
