"""The leader's queue of candidates, proposed in batches."""

import asyncio
import collections
import math
from dataclasses import dataclass
from typing import TYPE_CHECKING, cast

from msgspec.structs import replace

from riverbend.owner.state import release
from riverbend.owner.state.commands import Hold
from riverbend.privacy.accountant import compute_cost
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError

if TYPE_CHECKING:
    from riverbend.owner.leader.session import HubSession

# A run waits this long, or half of its remaining time, for room in the escrow allowance.
_MAX_ESCROW_WAIT_SECONDS = 3.0


@dataclass(slots=True)
class _QueuedHold:
    hold: Hold
    # From this time on, strict release is allowed.
    strict_time: float
    result: "asyncio.Future[str]"


class HoldQueue:
    """Proposes holds only while the hub is answering, and as the escrow allowance has room."""

    def __init__(self, session: "HubSession") -> None:
        self._session = session
        self._node = session.node
        self._loop = asyncio.get_running_loop()
        self._queue: collections.deque[_QueuedHold] = collections.deque()
        # The cost of holds that are proposed and not yet applied, by dataset.
        self._proposed_costs: collections.Counter[str] = collections.Counter()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf
        # True while the queue waits for the hub or for escrow, and not merely for a larger batch.
        self.is_blocked = False

    def submit_hold(self, hold: Hold, deadline: float) -> "asyncio.Future[str]":
        """Return the future of hold_debit's result. Cancelling it withdraws an unproposed hold."""
        now = self._loop.time()
        strict_time = now + min(_MAX_ESCROW_WAIT_SECONDS, (deadline - now) / 2)
        queued = _QueuedHold(hold, strict_time, self._loop.create_future())
        self._queue.append(queued)
        if self.is_blocked:
            self._schedule_proposal(strict_time)
        else:
            # The timer lets the other runs of this job join.
            self._schedule_proposal(now)
        return queued.result

    def unblock_holds(self) -> None:
        """Try again, because the hub has answered or a hold has left escrow."""
        if self.is_blocked:
            self.propose_holds()

    def _schedule_proposal(self, time: float) -> None:
        if time < self._timer_time:
            if self._timer:
                self._timer.cancel()
            self._timer, self._timer_time = self._loop.call_at(time, self.propose_holds), time

    def propose_holds(self) -> None:
        """Propose every queued hold that need not wait."""
        if self._timer:
            self._timer.cancel()
        self._timer, self._timer_time = None, math.inf
        if self._session.is_hub_fresh():
            now = self._loop.time()
            full_datasets: set[str] = set()
            for _ in range(len(self._queue)):
                queued = self._queue.popleft()
                if queued.result.done():
                    continue
                terms, allows_strict = queued.hold.terms, now >= queued.strict_time
                if allows_strict or terms.dataset not in full_datasets:
                    budget = self._node.state.budgets.get_budget(terms.dataset)
                    cost = compute_cost(budget.policy.accountant, terms.epsilon)
                    mode = release.choose_mode(budget, cost, self._proposed_costs[terms.dataset])
                    if allows_strict or mode != "wait":
                        self._propose_hold(queued, cost, allows_strict)
                        continue
                full_datasets.add(terms.dataset)
                self._queue.append(queued)
            if self._queue:
                self._schedule_proposal(min(queued.strict_time for queued in self._queue))
        self.is_blocked = bool(self._queue)
        # Waiting settlements share the commit, and make room in escrow.
        if self.is_blocked or self._session.are_settlements_due():
            self._session.commit_settlements()

    def _propose_hold(self, queued: _QueuedHold, cost: int, allows_strict: bool) -> None:
        def finish_proposal(proposal: "asyncio.Future[object]") -> None:
            self._proposed_costs[dataset] -= cost
            error = proposal.exception()
            result = None if error else proposal.result()
            if queued.result.done():
                pass
            elif result == release.ESCROW_FULL:
                self._queue.append(queued)
                self.is_blocked = True
            elif isinstance(result, str):
                queued.result.set_result(result)
            else:
                queued.result.set_exception(error or cast(RiverbendError, result))
            if result != release.HELD:
                self._schedule_proposal(self._loop.time())

        dataset = queued.hold.terms.dataset
        self._proposed_costs[dataset] += cost
        hold = replace(queued.hold, allows_strict=allows_strict)
        self._node.replica.propose(encode(hold)).add_done_callback(finish_proposal)
