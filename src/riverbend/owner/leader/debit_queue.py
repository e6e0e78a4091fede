"""Commits holds and the hub's verdicts, one log entry at a time.

Whatever arrives during a commit, or while no report can be sent, forms the next entry. So a lone
run never waits, and batches grow with the load.
"""

import asyncio
import collections
import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, get_unix_milliseconds
from riverbend.node.store import Command
from riverbend.owner.leader.delivery_time import DeliveryTimer
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.state import release
from riverbend.owner.state.commands import DebitBatch, Hold, Settle, Verdict
from riverbend.owner.state.debits import Debit
from riverbend.owner.state.machine import OwnerState
from riverbend.privacy.charges import compute_window
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import BudgetStatus, Outcome
from riverbend.system.errors import RiverbendError
from riverbend.system.futures import discard_outcome
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer

# A run waits this long, or half of its remaining time, for room in an explicit escrow allowance.
_MAX_ESCROW_WAIT_SECONDS = 3.0
# No researcher waits for the settlement of an escrow debit, so it can wait for the next hold:
# for the first duration, or for the second while runs are being computed.
_IDLE_DELAY_SECONDS, _BUSY_DELAY_SECONDS = 0.12, 0.3
_MAX_BATCH_BYTES = 2**20
# A hold also waits for its receipt, and for the envelopes before it.
_LATENESS_FACTOR = 2.5


class _QueuedHold(NamedTuple):
    hold: Hold
    submitted_at: float
    deadline: float
    # From this time on, strict release is allowed.
    strict_time: float
    result: "asyncio.Future[str]"


def _must_wait(budget: BudgetStatus, charge: int, held_charge: int) -> bool:
    """Without an explicit allowance, a run that exceeds the escrow window is held alone."""
    if budget.policy.escrow_allowance is None:
        return held_charge > 0 and held_charge + charge > compute_window(budget)
    return release.choose_mode(replace(budget, escrow_held=held_charge), charge) == "wait"


class DebitQueue:
    """One per process: a verdict outlives its session, and a deposed leader still answers."""

    def __init__(self, state: OwnerState, replica: Replica, sender: Sender) -> None:
        self._state = state
        self._replica = replica
        self.sender = sender
        # Set by the session. Holds are proposed only when a report can follow.
        self.can_report: Callable[[], bool] = lambda: False
        # Set by the session. Only the debits that can still be delivered fill the escrow window.
        self.is_deliverable: Callable[[Debit], bool] = lambda _: True
        self.delivery_timer = DeliveryTimer()
        self._commit_seconds = 0.0
        # Set by the session while a run has no result.
        self.expects_holds = False
        # Set by the session; see Hold.
        self.clock_year = 0
        # Set when there may be something to report.
        self.needs_report = asyncio.Event()
        # Those that are queued or being committed, by position.
        self.verdicts: dict[int, Verdict] = {}
        # The outcome fences of the verdicts that have not been proposed.
        self._fences: set[int] = set()
        self._deferred_commands: list[Command] = []
        self._holds: list[_QueuedHold] = []
        self._reported_position = self._last_refused_position = 0
        self._settlement_time = math.inf
        self._get_time = asyncio.get_running_loop().time
        self._is_due = asyncio.Event()
        self._timer = Timer(self._is_due.set)

    def submit_hold(
        self, hold: Hold, submitted_at: float, deadline: float
    ) -> "asyncio.Future[str]":
        """Return the future of hold_debit's result. Cancelling it withdraws an unproposed hold."""
        now, hold = self._get_time(), replace(hold, clock_year=self.clock_year)
        strict_time = now + min(_MAX_ESCROW_WAIT_SECONDS, (deadline - now) / 2)
        self._holds.append(_QueuedHold(hold, submitted_at, deadline, strict_time, asyncio.Future()))
        self._is_due.set()
        return self._holds[-1].result

    def resume_work(self) -> None:
        """Try the waiting holds and the next report, because the hub has answered."""
        # Holds wake first. Receipts of expired runs could otherwise take every free report.
        if self._holds:
            self._is_due.set()
        self.needs_report.set()

    def add_verdicts(
        self, verdicts: list[Verdict], position: int, fence: int, is_urgent: bool
    ) -> None:
        """Queue the reply to a report that was sent under fence, with receipts up to position."""
        self.verdicts |= {verdict[0]: verdict for verdict in verdicts}
        self._fences.add(fence)
        self._reported_position = max(self._reported_position, position)
        self._schedule_settlement(is_urgent)

    def _schedule_settlement(self, is_urgent: bool = False) -> None:
        delay_seconds = _BUSY_DELAY_SECONDS if self.expects_holds else _IDLE_DELAY_SECONDS
        due_time = self._get_time() + (0 if is_urgent else delay_seconds)
        self._settlement_time = min(self._settlement_time, due_time)
        self._timer.schedule_at(due_time)

    def defer_command(self, command: Command) -> None:
        """Let command share the commit of the next hold or decline, which it precedes."""
        self._deferred_commands.append(command)
        self._schedule_settlement()

    def propose_deferred_commands(self) -> None:
        """Put the deferred commands ahead of whatever is proposed next."""
        for command in self._deferred_commands:
            self._replica.propose(encode(command)).add_done_callback(discard_outcome)
        self._deferred_commands.clear()

    def list_unsent_positions(self) -> tuple[int, ...]:
        """Return the strict debits whose envelope this replica knows not to have left."""
        debits = (
            debit for debit in self._state.debits.outbox.values() if not debit.entry.is_escrow
        )
        return tuple(debit.position for debit in debits if not self.sender.may_have_left(debit))

    def check_refusals(self) -> None:
        """Answer for the envelopes of this process whose refusal another leader has committed."""
        position = next(reversed(self._state.debits.refused_senders), 0)
        if position != self._last_refused_position:
            self._last_refused_position = position
            self._schedule_settlement()

    async def commit_batches(self) -> None:
        """Commit what is due, until cancelled."""
        while await self._is_due.wait():
            self._is_due.clear()
            self._timer.cancel()
            holds = self._take_holds() if self._holds and self.can_report() else []
            if holds or self._get_time() + TIMER_RESOLUTION_SECONDS >= self._settlement_time:
                self.propose_deferred_commands()
                started_at = self._get_time()
                await self._commit_batch(self._take_verdicts(), holds)
                self._commit_seconds = self._get_time() - started_at
                self.resume_work()
            self._timer.schedule_at(self._settlement_time)

    def _take_holds(self) -> list[_QueuedHold]:
        """Remove and return the holds that fit in the escrow window, or need not."""
        state, now = self._state, self._get_time()
        held_charges = self._sum_held_charges()
        holds = [item for item in self._holds if now < item.deadline and not item.result.done()]
        # A run that was slow to compute does not also wait behind later runs for the window.
        # Under overload the oldest runs would all be late, so those come last.
        held_byte_count = sum(len(debit.partial) for debit in state.debits.outbox.values())
        holds.sort(key=lambda item: (self._may_be_late(item, held_byte_count), item.submitted_at))
        self._holds, taken, full_datasets, byte_count = [], [], set[str](), 0
        for queued in holds:
            terms = queued.hold.terms
            budget = state.budgets.get_budget(terms.dataset)
            strict_time = math.inf if budget.policy.escrow_allowance is None else queued.strict_time
            allows_strict = now >= strict_time
            if byte_count < _MAX_BATCH_BYTES and (
                allows_strict or terms.dataset not in full_datasets
            ):
                charge = state.release.compute_charge(budget, terms).epsilon
                must_wait = _must_wait(budget, charge, held_charges[terms.dataset])
                if allows_strict:
                    queued = queued._replace(hold=replace(queued.hold, allows_strict=True))
                if allows_strict or not must_wait or state.release.find_obstacle(terms):
                    held_charges[terms.dataset] += charge
                    byte_count += len(encode(queued.hold))
                    taken.append(queued)
                    continue
            full_datasets.add(terms.dataset)
            self._holds.append(queued)
            self._timer.schedule_at(strict_time)
        return taken

    def _may_be_late(self, queued: _QueuedHold, held_byte_count: int) -> bool:
        byte_count = held_byte_count + len(queued.hold.candidate.partial)
        seconds = self._commit_seconds + self.delivery_timer.estimate_seconds(byte_count)
        return self._get_time() + _LATENESS_FACTOR * seconds > queued.deadline

    def _sum_held_charges(self) -> collections.Counter[str]:
        """Return what fills each dataset's escrow window after the verdicts of the next batch."""
        held_charges = collections.Counter[str]()
        for position, debit in self._state.debits.outbox.items():
            entry, verdict = debit.entry, self.verdicts.get(position)
            if entry.is_escrow and (verdict is None or verdict[1] == Outcome.OPEN):
                policy = self._state.budgets.get_budget(entry.dataset).policy
                # A verdict can take as long as another hospital is absent.
                if policy.escrow_allowance is not None or self.is_deliverable(debit):
                    held_charges[entry.dataset] += debit.charge.epsilon
        return held_charges

    def _take_verdicts(self) -> Settle:
        """Return the queued verdicts, and which refused envelopes have left this replica."""
        self._settlement_time = math.inf
        debits, verdicts = self._state.debits, [*self.verdicts.values()]
        senders = debits.refused_senders | {
            position: debits.outbox[position].sender
            for position, outcome, _ in verdicts
            if outcome == Outcome.REFUSED and position in debits.outbox
        }
        unsent = self.sender.withhold_envelopes(senders)
        fence, self._fences = min(self._fences, default=0), set()
        sent = [item for item in self.sender.list_sent(senders) if debits.is_strict(item[0])]
        fields = (verdicts, self._reported_position, unsent, fence, sent, self.sender.id)
        return Settle(get_unix_milliseconds(), *fields)

    async def _commit_batch(self, settle: Settle, holds: list[_QueuedHold]) -> None:
        is_ahead = settle.reported_position > self._state.reported_position
        has_envelopes = settle.unsent_envelopes or settle.sent_envelopes
        if not (holds or settle.outcomes or has_envelopes or is_ahead):
            return
        try:
            batch = DebitBatch(settle, [queued.hold for queued in holds])
            results = await commit_command(self._replica, batch)
        except RiverbendError:
            # The runs try again, and the next report asks for the verdicts again.
            results = [release.NOT_READY] * len(holds)
            self._schedule_settlement()
        for position, _, _ in settle.outcomes:
            del self.verdicts[position]
        self.sender.forget_finished(self._state.debits)
        for queued, result in zip(holds, results, strict=True):
            if result == release.ESCROW_FULL:
                self._holds.append(queued)
            elif not queued.result.done():
                queued.result.set_result(result)
