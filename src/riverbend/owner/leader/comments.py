"""One session's exchange of comments; see protocol/comments.py."""

from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command
from riverbend.owner.leader.hub_link import HubLink, split_into_batches
from riverbend.owner.state.commands import KeepComments
from riverbend.owner.state.comments import CopyCheckpoint
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.comments import FetchComments, FindChainPosition, ReturnComments


@dataclass
class CommentSync:
    """The hub gets the copies that it lacks before the hospital fetches any."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    _session_number: int
    _session_id: bytes
    # In the hub's sequence: what the hospital has committed, and what it has told the hub of that.
    _stored_sequence = _confirmed_sequence = 0
    _has_returned = _is_fetching = False

    @property
    def is_catching_up(self) -> bool:
        """Whether the session's first fetch runs, which replaces the copies lost in a restore."""
        return self._is_fetching and not self._confirmed_sequence

    async def return_comments(self) -> None:
        """Send the copies after the newest checkpoint that the hub has, once per session."""
        if not self._has_returned and (checkpoints := self._state.comments.list_checkpoints()):
            call = FindChainPosition(self._session_number, [item.head for item in checkpoints])
            index = await self._link.call_hub(call)
            common = checkpoints[index] if index < len(checkpoints) else CopyCheckpoint()
            for batch in split_into_batches(self._state.comments.iterate_records(common.row_id)):
                await self._link.call_hub(ReturnComments(self._session_number, batch))
            self._stored_sequence = common.sequence
        self._has_returned = True

    def start_fetch(self, head_sequence: int) -> None:
        """Fetch the records up to Work.comment_sequence in the background."""
        if head_sequence > self._confirmed_sequence and not self._is_fetching:
            self._is_fetching = True
            self._link.tasks.create_task(self._fetch_comments())

    async def _fetch_comments(self) -> None:
        await self.return_comments()
        while self._is_fetching:
            call = FetchComments(self._session_number, self._stored_sequence)
            page = await self._link.call_hub(call)
            if page.items:
                await commit_command(self._replica, KeepComments(self._session_id, page))
            self._stored_sequence, self._is_fetching = page.last_sequence, bool(page.items)
        self._confirmed_sequence = self._stored_sequence
