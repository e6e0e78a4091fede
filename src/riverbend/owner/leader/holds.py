"""The leader's queue of candidates.

The candidates that finish while a batch is being committed, or while no report can be sent, form
the next batch. So a lone run never waits, and batches grow with the load.
"""

import asyncio
import collections
import functools
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

from msgspec.structs import replace

from riverbend.owner.leader.settlements import Propose, Settlements
from riverbend.owner.state import release
from riverbend.owner.state.commands import Hold
from riverbend.owner.state.earlier_runs import compute_inputs_id
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError
from riverbend.system.timers import Timer

# A run waits this long, or half of its remaining time, for room in the escrow allowance.
_MAX_ESCROW_WAIT_SECONDS = 3.0


@dataclass(slots=True)
class _QueuedHold:
    hold: Hold
    deadline: float
    # From this time on, strict release is allowed.
    strict_time: float
    result: "asyncio.Future[str]"


class HoldQueue:
    """Proposes holds only when a report can follow, and as the escrow allowance has room."""

    def __init__(
        self,
        state: OwnerState,
        propose: Propose,
        can_report: Callable[[], bool],
        settlements: Settlements,
    ) -> None:
        self._state = state
        self._propose = propose
        self._can_report = can_report
        self._settlements = settlements
        self._loop = asyncio.get_running_loop()
        self._queue: list[_QueuedHold] = []
        self._proposal_count = 0
        self._timer = Timer(self._propose_holds)

    def submit_hold(self, hold: Hold, deadline: float) -> "asyncio.Future[str]":
        """Return the future of hold_debit's result. Cancelling it withdraws an unproposed hold."""
        now = self._loop.time()
        strict_time = now + min(_MAX_ESCROW_WAIT_SECONDS, (deadline - now) / 2)
        queued = _QueuedHold(hold, deadline, strict_time, self._loop.create_future())
        self._queue.append(queued)
        self.resume_holds()
        return queued.result

    def resume_holds(self) -> None:
        """Try again, for example because the hub has answered or a hold has left escrow."""
        if self._queue and not self._proposal_count:
            self._timer.schedule_soon()

    def _propose_holds(self) -> None:
        if self._proposal_count or not self._can_report():
            return
        now = self._loop.time()
        queue, self._queue = self._queue, []
        # Waiting verdicts share the commit, and make room in escrow for the holds behind them.
        self._settlements.commit_verdicts()
        proposed_costs: collections.Counter[str] = collections.Counter()
        for debit in map(self._state.debits.outbox.debits.get, self._settlements.positions):
            if debit and debit.entry.is_escrow:
                proposed_costs[debit.entry.dataset] -= debit.entry.cost
        full_datasets: set[str] = set()
        for queued in queue:
            if queued.result.done() or now >= queued.deadline:
                continue
            terms, allows_strict = queued.hold.terms, now >= queued.strict_time
            if allows_strict or terms.dataset not in full_datasets:
                budget = self._state.budgets.get_budget(terms.dataset)
                cost = self._state.release.compute_cost(budget.policy, terms)
                mode = release.choose_mode(budget, cost, proposed_costs[terms.dataset])
                if allows_strict or mode != "wait":
                    proposed_costs[terms.dataset] += cost
                    self._propose_hold(queued, allows_strict)
                    continue
            full_datasets.add(terms.dataset)
            self._queue.append(queued)
            self._timer.schedule_at(queued.strict_time)

    def _propose_hold(self, queued: _QueuedHold, allows_strict: bool) -> None:
        hold = queued.hold
        inputs = (hold.candidate.engine_version, hold.terms.dataset, hold.snapshot_id)
        hold = replace(
            hold,
            allows_strict=allows_strict,
            sender=self._settlements.sender.id,
            inputs_id=compute_inputs_id(self._state.noise_secret, *inputs),
        )
        self._proposal_count += 1
        proposal = self._propose(encode(hold))
        proposal.add_done_callback(functools.partial(self._finish_proposal, queued))

    def _finish_proposal(self, queued: _QueuedHold, proposal: "asyncio.Future[object]") -> None:
        self._proposal_count -= 1
        error = proposal.exception()
        result = None if error else proposal.result()
        if queued.result.done():
            pass
        elif result == release.ESCROW_FULL:
            self._queue.append(queued)
        elif isinstance(result, str):
            queued.result.set_result(result)
        else:
            queued.result.set_exception(error or cast(RiverbendError, result))
        self.resume_holds()
