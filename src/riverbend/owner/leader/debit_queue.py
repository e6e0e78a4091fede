"""Commits holds and the hub's verdicts, one log entry at a time.

Whatever arrives during a commit, shortly after one, or while no report can be sent, forms the next
entry. So a lone run's first hold never waits, and batches grow with the load.
"""

import asyncio
import collections
import math
import operator
from collections.abc import Callable, Container, Iterator, Mapping
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, get_unix_milliseconds
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.escrow_window import EscrowWindow
from riverbend.owner.leader.fair_queue import Demand, FairQueue
from riverbend.owner.leader.hub_link import split_into_batches
from riverbend.owner.leader.link_estimator import LinkEstimator
from riverbend.owner.state import release
from riverbend.owner.state.commands import DebitBatch, Hold, RaiseSlot, Resume, RunTerms, Settle
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.encoding import Signed, encode
from riverbend.system.errors import RiverbendError
from riverbend.system.futures import discard_outcome
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer
from riverbend.system.tracing import record_step

# No researcher waits for a settlement, so it can wait for the next hold:
# for the first duration, or for the second while runs are being computed.
_IDLE_DELAY_SECONDS, _BUSY_DELAY_SECONDS = 0.12, 0.3
_MAX_BATCH_BYTES = 2**20
# Each batch of holds costs a sync on every replica and a report. The next one waits for this share
# of a report's duration, which its receipt needs anyway. See journal/hospital-batches.md.
_BATCH_INTERVAL_SHARE, _MAX_BATCH_INTERVAL_SECONDS = 0.25, 0.01
# A hold also waits for its receipt, and for the envelopes before it.
_LATENESS_FACTOR = 2.5


@dataclass(eq=False, slots=True)
class _QueuedHold:
    hold: Hold | Resume
    deadline: float
    result: "asyncio.Future[str]"


class DebitQueue:
    """One per process: a verdict outlives its session, and a deposed leader still answers."""

    def __init__(self, state: OwnerState, replica: Replica, sender: Sender) -> None:
        self._state = state
        self._replica = replica
        self.sender = sender
        # Set by the session. Holds are proposed only when a report can follow.
        self.can_report: Callable[[], bool] = lambda: False
        self.estimator = LinkEstimator()
        self._commit_seconds = 0.0
        # Set by the session while a run has no result.
        self.expects_holds = False
        # Set when there may be something to report.
        self.needs_report = asyncio.Event()
        # As in Settle: the verdicts and the records that are queued or being committed.
        self.verdicts: dict[int, bool] = {}
        self.run_records: dict[str, RunRecord | Signed] = {}
        # The session that got them.
        self._session_id = b""
        self._deferred_commit: asyncio.Future[object] | None = None
        # By dataset and key.
        self._deferred_commands: dict[tuple[str, bytes], RaiseSlot] = {}
        self._holds = FairQueue[_QueuedHold]()
        # By dataset, the first hold that did not fit, if all ranked holds wait behind these.
        self._blocking_holds: dict[str, _QueuedHold] = {}
        # The holds since the last attempt at a batch, while _blocking_holds is not empty.
        self._unchecked_holds: list[_QueuedHold] = []
        # By run id, oldest first: the holds without a partial, whose scans are running.
        self._early_holds: dict[str, Hold] = {}
        # The runs of the early holds in the last batch, while it is being committed.
        self._proposed_early_ids: set[str] = set()
        # The result of _sum_held_charges, if the current batch has needed it.
        self._held_charges: collections.Counter[str] | None = None
        self._receipted_position = self._last_refused_position = 0
        self._settlement_time, self._next_batch_time = math.inf, -math.inf
        self._get_time = asyncio.get_running_loop().time
        self.window = EscrowWindow(state)
        self._is_due = asyncio.Event()
        # While a run waits for another's verdict: an event that the next commit sets.
        self._settlement: asyncio.Event | None = None
        self._timer = Timer(self._is_due.set)

    def submit_hold(
        self, hold: Hold | Resume, submitted_at: float, deadline: float
    ) -> "asyncio.Future[str]":
        """Return the future of its result. Cancelling it withdraws an unproposed hold."""
        queued = _QueuedHold(hold, deadline, asyncio.Future())
        terms = hold.terms
        needs_window = self._needs_window(hold) and terms.run_id not in self._proposed_early_ids
        window = terms.dataset if needs_window else ""
        demand = Demand(submitted_at, terms.researcher, len(encode(hold)), window)
        self._holds.add_item(queued, demand)
        if terms.dataset in self._blocking_holds:
            self._unchecked_holds.append(queued)
        else:
            self._blocking_holds = {}
        self._is_due.set()
        return queued.result

    def add_early_hold(self, hold: Hold) -> None:
        """Propose hold if the escrow window has room before withdraw_early_hold is called."""
        self._early_holds[hold.terms.run_id] = hold
        self._is_due.set()

    def withdraw_early_hold(self, run_id: str) -> None:
        """Leave the debit of a run to the hold with its partial, unless it has been proposed."""
        self._early_holds.pop(run_id, None)

    def _has_holds(self) -> bool:
        return bool(self._holds.items or self._early_holds)

    def has_runs(self) -> bool:
        """Tell whether a run awaits its hold or its verdict. Both follow the padded time."""
        return self.expects_holds or bool(self._state.debits.outbox)

    def is_window_full(self) -> bool:
        """Tell whether a hold waits for room in an escrow window."""
        return bool(self._blocking_holds)

    def resume_work(self) -> None:
        """Try the waiting holds and the next report, because the hub has answered."""
        # Holds wake first. Receipts of expired runs could otherwise take every free report.
        self.retry_holds()
        self.needs_report.set()

    def retry_holds(self) -> None:
        """Try the waiting holds. Each envelope that leaves makes room for them in the window."""
        if self._has_holds():
            self._is_due.set()

    def start_session(self, session_id: bytes) -> None:
        """Drop the replies to an earlier session, whose positions may be of another history."""
        self._session_id, self._receipted_position = session_id, 0
        self.verdicts, self.run_records, self.expects_holds = {}, {}, False
        self.window = EscrowWindow(self._state)

    def add_verdicts(self, verdicts: dict[int, bool], position: int, is_urgent: bool) -> None:
        """Queue the reply to a report with receipts up to position."""
        self.verdicts |= verdicts
        self._receipted_position = max(self._receipted_position, position)
        self._schedule_settlement(is_urgent or bool(verdicts and self._settlement))

    async def wait_for_settlement(self) -> None:
        """Have verdicts committed without their usual delay, and return after the next commit."""
        self._settlement = self._settlement or asyncio.Event()
        if self.verdicts:
            self._schedule_settlement(is_urgent=True)
        await self._settlement.wait()

    def add_run_records(self, records: Mapping[str, RunRecord | Signed]) -> None:
        """Let the hub's records of some runs, or their closures, share the next commit."""
        self.run_records |= records
        self._schedule_settlement()

    def _schedule_settlement(self, is_urgent: bool = False) -> None:
        delay_seconds = _BUSY_DELAY_SECONDS if self.expects_holds else _IDLE_DELAY_SECONDS
        due_time = self._get_time() + (0 if is_urgent else delay_seconds)
        self._settlement_time = min(self._settlement_time, due_time)
        self._timer.schedule_at(due_time)

    def defer_command(self, command: RaiseSlot) -> None:
        """Let command share the commit of the next hold or decline, which it precedes.

        A slot keeps its maximum, so only the largest of its waiting commands is proposed.
        """
        key = command.dataset, command.code_digest
        if command.microseconds >= self._deferred_commands.get(key, command).microseconds:
            self._deferred_commands[key] = command
        self._schedule_settlement()

    def _propose_deferred_commands(self) -> None:
        """Put the deferred commands ahead of whatever is proposed next."""
        for command in self._deferred_commands.values():
            self._deferred_commit = self._replica.propose(encode(command))
            self._deferred_commit.add_done_callback(discard_outcome)
        self._deferred_commands.clear()

    async def commit_deferred_commands(self) -> None:
        """Return once the deferred commands so far have their outcome."""
        self._propose_deferred_commands()
        if self._deferred_commit and not self._deferred_commit.done():
            await asyncio.shield(self._deferred_commit)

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
            if self._get_time() + TIMER_RESOLUTION_SECONDS < self._next_batch_time:
                self._timer.schedule_at(self._next_batch_time)
                continue
            self._timer.cancel()
            holds, early_holds = [], []
            if self._has_holds() and self.can_report():
                added_charges, self._held_charges = collections.Counter[str](), None
                holds = self._take_holds(added_charges)
                early_holds = self._take_early_holds(added_charges)
            is_settlement_due = self._get_time() + TIMER_RESOLUTION_SECONDS >= self._settlement_time
            if holds or early_holds or is_settlement_due:
                self._propose_deferred_commands()
                started_at = self._get_time()
                if holds or early_holds:
                    seconds = _BATCH_INTERVAL_SHARE * self.estimator.report_seconds
                    self._next_batch_time = started_at + min(seconds, _MAX_BATCH_INTERVAL_SECONDS)
                self._proposed_early_ids = {hold.terms.run_id for hold in early_holds}
                await self._commit_batch(self._take_verdicts(), holds, early_holds)
                self._proposed_early_ids.clear()
                self._commit_seconds = self._get_time() - started_at
                self.resume_work()
            self._timer.schedule_at(self._settlement_time)

    def _take_holds(self, added_charges: collections.Counter[str]) -> list[_QueuedHold]:
        """Remove and return the holds that fit in the escrow window, or need not."""
        first_holds = [*self._blocking_holds.values(), *self._unchecked_holds]
        self._unchecked_holds.clear()
        # Ranking on every event would lower the throughput as the backlog grows.
        if self._blocking_holds and all(map(self._is_blocked, first_holds)):
            return []
        taken, blocking_holds, byte_count = [], dict[str, _QueuedHold](), 0
        self._blocking_holds = {}
        max_byte_count = self._holds.choose_batch_bytes(self._get_time(), _MAX_BATCH_BYTES)
        # The receipt of the batch has the parameters of each run, and is one message.
        free_receipt_bytes = self.estimator.compute_report_bytes()
        for queued in self._iterate_holds(blocking_holds):
            terms = queued.hold.terms
            if self._needs_window(queued.hold):
                if terms.dataset in blocking_holds:
                    continue
                if not self._admit_run(terms, added_charges):
                    # Later, smaller charges would keep the window from ever having room for it.
                    blocking_holds[terms.dataset] = queued
                    continue
            taken.append(queued)
            byte_count += self._holds.serve_item(queued)
            if isinstance(queued.hold, Hold):
                free_receipt_bytes -= len(encode(queued.hold.parameters))
            if byte_count >= max_byte_count or free_receipt_bytes <= 0:
                return taken
        self._blocking_holds = blocking_holds
        return taken

    def _needs_window(self, hold: Hold | Resume) -> bool:
        """Only a new draw without a debit adds to what one fault can reserve."""
        is_new = isinstance(hold, Hold) and hold.terms.get_new_epsilon()
        return bool(is_new) and not self._state.debits.find_early_debit(hold.terms.run_id)

    def _admit_run(self, terms: RunTerms, added_charges: collections.Counter[str]) -> bool:
        """Like _add_held_charge, but also True for a run that will be declined."""
        fits = self._add_held_charge(terms, added_charges)
        return fits or bool(self._state.release.find_obstacle(terms))

    def _is_blocked(self, queued: _QueuedHold) -> bool:
        """Tell whether a hold would wait for the escrow window even as the first of a batch."""
        return (
            self._get_time() < queued.deadline
            and not queued.result.done()
            and self._needs_window(queued.hold)
            and not self._admit_run(queued.hold.terms, collections.Counter())
        )

    def _take_early_holds(self, added_charges: collections.Counter[str]) -> list[Hold]:
        """Remove and return the early holds that fit in what the others leave of the window."""
        taken, byte_count = [], 0
        for hold in () if self._holds.items else self._early_holds.values():
            if byte_count >= _MAX_BATCH_BYTES or not self._add_held_charge(
                hold.terms, added_charges
            ):
                break
            taken.append(hold)
            byte_count += len(encode(hold))
        for hold in taken:
            del self._early_holds[hold.terms.run_id]
        return taken

    def _add_held_charge(self, terms: RunTerms, added_charges: collections.Counter[str]) -> bool:
        """Add the charge of a run to those of its batch if it fits, and return whether it does."""
        dataset, budget = terms.dataset, self._state.budgets.get_budget(terms.dataset)
        charge = self._state.release.compute_charge(budget, terms).epsilon
        # budget.held is an upper bound, so the outbox is read only when the window seems full.
        fits = self.window.may_hold(dataset, budget.held + added_charges[dataset], charge)
        if not fits:
            if self._held_charges is None:
                self._held_charges = self._sum_held_charges()
            held_charge = self._held_charges[dataset] + added_charges[dataset]
            fits = self.window.may_hold(dataset, held_charge, charge)
        added_charges[dataset] += charge * fits
        return fits

    def _iterate_holds(self, full_windows: Container[str]) -> Iterator[_QueuedHold]:
        """Under overload the oldest runs would all be late, so those that may be come last."""
        now, late = self._get_time(), []
        partials = map(operator.attrgetter("partial"), self._state.debits.outbox.values())
        held_byte_count = sum(map(len, partials))
        for queued in self._holds.iterate_items(full_windows):
            if now >= queued.deadline or queued.result.done():
                self._holds.remove_item(queued)
                continue
            candidate = queued.hold.candidate
            byte_count = held_byte_count + (len(candidate.partial) if candidate else 0)
            seconds = self._commit_seconds + self.estimator.estimate_delivery_seconds(byte_count)
            if now + _LATENESS_FACTOR * seconds > queued.deadline:
                late.append(queued)
            else:
                yield queued
        yield from late

    def _sum_held_charges(self) -> collections.Counter[str]:
        """Return what fills each dataset's escrow window after the verdicts of the next batch.

        A debit whose envelope can no longer leave counts too: only its sender can refund it.
        """
        held_charges = collections.Counter[str]()
        for position, debit in self._state.debits.outbox.items():
            if debit.state == "held" and position not in self.verdicts:
                held_charges[debit.entry.dataset] += debit.entry.charge
        return held_charges

    def _take_verdicts(self) -> Settle:
        """Return the queued verdicts, and which refused envelopes have left this replica."""
        self._settlement_time = math.inf
        debits, session_id = self._state.debits, self._state.session_id
        # A deposed leader still answers for its envelopes.
        is_current = session_id == self._session_id
        verdicts = [*self.verdicts.items()] if is_current else []
        if not is_current:
            self.run_records = {}
        items = next(split_into_batches(self.run_records.items()), [])
        records = {run_id: item for run_id, item in items if isinstance(item, RunRecord)}
        closures = {run_id: item for run_id, item in items if isinstance(item, Signed)}
        senders = debits.refused_senders | {
            position: debits.outbox[position].sender
            for position, is_accepted in verdicts
            if not is_accepted and position in debits.outbox
        }
        unsent = self.sender.withhold_envelopes(senders)
        position = self._receipted_position if is_current else 0
        fields = (verdicts, position, unsent, records, closures)
        return Settle(get_unix_milliseconds(), session_id, *fields)

    async def _commit_batch(
        self, settle: Settle, holds: list[_QueuedHold], early_holds: list[Hold]
    ) -> None:
        commands = [*(queued.hold for queued in holds), *early_holds]
        is_ahead = settle.receipted_position > self._state.ledger.receipted_position
        records = settle.run_records | settle.closures
        if not (commands or settle.verdicts or settle.unsent_envelopes or records or is_ahead):
            return
        record_step("proposed", (queued.hold.terms.run_id for queued in holds))
        try:
            results = await commit_command(self._replica, DebitBatch(settle, commands))
        except RiverbendError:
            # The runs try again, and the next report asks for the verdicts again.
            results = [release.NOT_READY] * len(holds)
            self._schedule_settlement()
        else:
            record_step("held", (queued.hold.terms.run_id for queued in holds))
            # Nobody asks the hub for a record again, so it stays queued until it is committed.
            for run_id, record in records.items():
                if self.run_records.get(run_id) is record:
                    del self.run_records[run_id]
            if records and self.run_records:
                self._schedule_settlement(is_urgent=True)
        for position, _ in settle.verdicts:
            self.verdicts.pop(position, None)
        self.sender.forget_finished(self._state.debits)
        if self._settlement:
            self._settlement.set()
            self._settlement = None
        # If an early hold is refused, the hold with its partial is checked like any other.
        for queued, result in zip(holds, results, strict=False):
            if not queued.result.done():
                queued.result.set_result(result)
