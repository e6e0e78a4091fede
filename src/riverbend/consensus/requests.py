"""This replica's own proposals, reads and membership changes, on their way to the leader."""

import heapq
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias

from riverbend.consensus import messages
from riverbend.consensus.core import RaftCore
from riverbend.system.configuration import Member
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError

MAX_FORWARDED_BYTES = 32 * 2**20
_MAX_BATCH_BYTES = 2**20
_PROPOSAL_RETRY_SECONDS = 1.0
_QUERY_RETRY_SECONDS = 0.3

# Called once, with a result and None, or with None and an error.
Completion: TypeAlias = Callable[[object, RiverbendError | None], None]
# The name, new_member, known_index and is_announcement of a MembershipRequest.
MembershipChange: TypeAlias = tuple[str, Member | None, int | None, bool]


@dataclass(slots=True)
class _Proposal:
    command: bytes
    deadline: float
    complete: Completion
    is_sent: bool = False


@dataclass(slots=True)
class _Query:
    """Callers that wait until the replica has applied an index that the leader names."""

    waiters: list[tuple[float, Completion]]
    # None for a read.
    change: MembershipChange | None = None
    retry_time: float = 0.0
    is_answered: bool = False


class RequestTracker:
    """Sends requests to the current leader until they complete or pass their deadline.

    Deadlines are in the driver's monotonic time.
    """

    def __init__(self, core: RaftCore) -> None:
        self._core = core
        self._last_id = core.draw_id()
        self._route: tuple[int, str | None] = (0, None)
        self._proposals: dict[int, _Proposal] = {}
        self._unsent_ids: list[int] = []
        self._sent_byte_count = 0
        # The retry time of each proposal that the leader has not acknowledged.
        self._retry_times: dict[int, float] = {}
        self._queries: dict[int, _Query] = {}
        self._unsent_read: _Query | None = None
        # A heap of (index to apply, request id).
        self._answered_queries: list[tuple[int, int]] = []

    def _create_id(self) -> int:
        self._last_id += 1
        return self._last_id

    def add_proposal(self, command: bytes, deadline: float, complete: Completion) -> None:
        """Queue a command. It completes with the result of applying it on this replica."""
        proposal_id = self._create_id()
        self._proposals[proposal_id] = _Proposal(command, deadline, complete)
        heapq.heappush(self._unsent_ids, proposal_id)

    def add_read(self, deadline: float, complete: Completion) -> None:
        """Queue a read barrier. It may share a request only if that has not been sent yet."""
        if self._unsent_read is None:
            self._unsent_read = self._queries[self._create_id()] = _Query([])
        self._unsent_read.waiters.append((deadline, complete))

    def add_membership_change(
        self, change: MembershipChange, deadline: float, complete: Completion
    ) -> None:
        """Queue the addition or the removal of a member."""
        self._queries[self._create_id()] = _Query([(deadline, complete)], change)

    def has_requests(self) -> bool:
        """Return whether any request is pending."""
        return bool(self._proposals or self._queries)

    def has_blocked_requests(self) -> bool:
        """Return whether a query is pending, or a proposal has not been sent."""
        return bool(self._unsent_ids or self._queries)

    def flush(self, applied_term: int) -> bool:
        """Send what is due. Return whether another call would send more."""
        core = self._core
        if self._route != (core.term, core.leader):
            if self._route[0] != core.term:
                self.requeue_proposals()
            self._route = (core.term, core.leader)
            for query in self._queries.values():
                query.retry_time = 0.0
        if core.leader is None:
            return False
        if self._queries:
            self._send_queries(core.leader)
        # Once an entry of this term is applied, no proposal of an earlier term can still apply.
        if not self._unsent_ids or applied_term != core.term:
            return False
        self._send_proposals(core.leader)
        return bool(self._unsent_ids) and self._sent_byte_count < MAX_FORWARDED_BYTES

    def _send_queries(self, leader: str) -> None:
        core = self._core
        self._unsent_read = None
        for request_id, query in self._queries.items():
            if query.is_answered or query.retry_time > core.clock.now:
                continue
            query.retry_time = core.clock.now + _QUERY_RETRY_SECONDS
            if query.change:
                index = core.log.memberships[-1].index
                core.send(leader, messages.MembershipRequest(request_id, index, *query.change))
            else:
                core.send(leader, messages.ReadRequest(request_id))

    def _send_proposals(self, leader: str) -> None:
        clock = self._core.clock
        retry_time = clock.now + _PROPOSAL_RETRY_SECONDS + clock.extension_seconds
        byte_limit = min(self._sent_byte_count + _MAX_BATCH_BYTES, MAX_FORWARDED_BYTES)
        batch = []
        while self._unsent_ids and self._sent_byte_count < byte_limit:
            proposal_id = heapq.heappop(self._unsent_ids)
            if proposal := self._proposals.get(proposal_id):
                proposal.is_sent = True
                self._sent_byte_count += len(proposal.command)
                self._retry_times[proposal_id] = retry_time
                batch.append((proposal_id, proposal.command))
        if batch:
            self._core.send(leader, messages.Propose(batch))

    def _withdraw_proposal(self, proposal_id: int, proposal: _Proposal) -> None:
        if proposal.is_sent:
            proposal.is_sent = False
            self._sent_byte_count -= len(proposal.command)
            self._retry_times.pop(proposal_id, None)

    def _requeue_proposal(self, proposal_id: int) -> None:
        self._withdraw_proposal(proposal_id, self._proposals[proposal_id])
        heapq.heappush(self._unsent_ids, proposal_id)

    def requeue_proposals(self) -> None:
        """Send all proposals again, because this replica may never apply their entries."""
        for proposal_id, proposal in self._proposals.items():
            if proposal.is_sent:
                self._requeue_proposal(proposal_id)

    def handle_response(self, message: messages.Message) -> None:
        """Handle a leader's response. A read index stays valid after its term has ended."""
        if isinstance(message, messages.ProposeResponse) and message.term == self._route[0]:
            for proposal_id in message.proposal_ids:
                self._retry_times.pop(proposal_id, None)
        elif isinstance(message, messages.ReadResponse):
            self._answer_query(message.request_id, message.read_index)
        elif isinstance(message, messages.MembershipResponse):
            if not message.error:
                self._answer_query(message.request_id, message.index)
            elif message.term >= self._core.term:
                # Otherwise a later leader may have got the request too.
                self._complete_query(message.request_id, ConflictError(message.error))

    def _answer_query(self, request_id: int, index: int) -> None:
        query = self._queries.get(request_id)
        if query is None or query.is_answered:
            return
        query.is_answered = True
        if query.change and query.change[:2] == (self._core.name, None) and not query.change[3]:
            # A removed replica receives no further entries.
            self._core.is_removed = True
            index = 0
        heapq.heappush(self._answered_queries, (index, request_id))

    def _complete_query(self, request_id: int, error: RiverbendError | None) -> None:
        if query := self._queries.pop(request_id, None):
            for _, complete in query.waiters:
                complete(None, error)

    def complete_queries(self, applied_index: int) -> None:
        """Complete the reads and membership changes that waited for applied_index."""
        while self._answered_queries and self._answered_queries[0][0] <= applied_index:
            self._complete_query(heapq.heappop(self._answered_queries)[1], None)

    def complete_proposal(
        self, proposal_id: int, result: object, error: RiverbendError | None = None
    ) -> None:
        """Complete a proposal, if it is this replica's and is still pending."""
        if proposal := self._proposals.pop(proposal_id, None):
            self._withdraw_proposal(proposal_id, proposal)
            proposal.complete(result, error)

    def expire_requests(self, monotonic_time: float, describe_failure: Callable[[], str]) -> None:
        """Fail the requests whose deadline has passed, and requeue unacknowledged proposals."""
        for proposal_id, proposal in list(self._proposals.items()):
            if proposal.deadline <= monotonic_time:
                self.complete_proposal(proposal_id, None, UnavailableError(describe_failure()))
        if not self._proposals:
            self._unsent_ids.clear()
        for proposal_id, retry_time in list(self._retry_times.items()):
            if retry_time <= self._core.clock.now:
                self._requeue_proposal(proposal_id)
        self._unsent_read = None
        for request_id, query in list(self._queries.items()):
            expired = [item for item in query.waiters if item[0] <= monotonic_time]
            query.waiters = [item for item in query.waiters if item[0] > monotonic_time]
            if not query.waiters:
                del self._queries[request_id]
            for _, complete in expired:
                complete(None, UnavailableError(describe_failure()))
