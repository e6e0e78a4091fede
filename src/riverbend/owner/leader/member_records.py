"""One session's exchange of comments and subscriptions; see protocol/member_records.py."""

from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command
from riverbend.owner.leader.hub_link import HubLink, split_into_batches
from riverbend.owner.state.commands import KeepMemberRecords
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.member_records import RecordCheckpoint
from riverbend.protocol.member_records import (
    FetchMemberRecords,
    FindChainPosition,
    ReturnMemberRecords,
)


@dataclass
class MemberRecordSync:
    """return_records must end before the hospital syncs, and before any fetch."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    _session_number: int
    _session_id: bytes
    # In the hub's sequence: what the hospital has committed, and what it has told the hub of that.
    _stored_sequence = _confirmed_sequence = 0
    _is_fetching = False

    @property
    def is_catching_up(self) -> bool:
        """Whether the session's first fetch runs, which replaces the copies lost in a restore."""
        return self._is_fetching and not self._confirmed_sequence

    async def return_records(self) -> None:
        """Send the copies after the newest checkpoint that the hub has."""
        if not (checkpoints := self._state.member_records.list_checkpoints()):
            return
        call = FindChainPosition(self._session_number, [item.head for item in checkpoints])
        index = await self._link.call_hub(call)
        common = checkpoints[index] if index < len(checkpoints) else RecordCheckpoint()
        for batch in split_into_batches(self._state.member_records.iterate_records(common.row_id)):
            await self._link.call_hub(ReturnMemberRecords(self._session_number, batch))
        self._stored_sequence = common.sequence

    def start_fetch(self, head_sequence: int) -> None:
        """Fetch the records up to Work.member_record_sequence in the background."""
        if head_sequence > self._confirmed_sequence and not self._is_fetching:
            self._is_fetching = True
            self._link.tasks.create_task(self._fetch_records())

    async def _fetch_records(self) -> None:
        while self._is_fetching:
            call = FetchMemberRecords(self._session_number, self._stored_sequence)
            page = await self._link.call_hub(call)
            if page.items:
                await commit_command(self._replica, KeepMemberRecords(self._session_id, page))
            self._stored_sequence, self._is_fetching = page.last_sequence, bool(page.items)
        self._confirmed_sequence = self._stored_sequence
