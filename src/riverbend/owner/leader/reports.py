"""A session's stream of reports. The hub applies them in the order of their numbers."""

import asyncio
import collections
import contextlib
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.delivery_time import DeliveryTimer
from riverbend.owner.leader.hub_link import CALL_TIMEOUT_SECONDS, FRESHNESS_SECONDS, HubLink
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.state.commands import Verdict
from riverbend.owner.state.debits import ANY_SENDER, Debit
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.release import build_claim
from riverbend.privacy.charges import compute_window
from riverbend.protocol.hub_calls import Answer, Outcome, Report
from riverbend.system.errors import UnavailableError

_MAX_PARTIAL_BYTES = 2 * 2**20
# A debit without a verdict is asked about again after this long, unless its envelope can be sent.
_QUERY_INTERVAL_SECONDS = 0.25
# A report's first attempt repeats its envelopes for this long. Then their runs are checked again.
_ENVELOPE_TIMEOUT_SECONDS = 2.0
# A report also waits for the hub's disks, so its window is about twice that of pulls. A reply that
# takes longer than this shows an overloaded hub, for which fewer and larger reports are cheaper.
_OVERLOAD_SECONDS = 0.15
_RETRY_SECONDS = 0.05
_NO_POSITION = 2**63


@dataclass
class ReportStream:
    """Claims are keyed by the position of their debit."""

    _state: OwnerState
    _link: HubLink
    _session: int
    _queue: DebitQueue
    _receipts: ReceiptBuilder
    # By debit position. Until its task ends, a debit without a partial does not decline its run.
    _recomputations: dict[int, asyncio.Task[None]] = field(default_factory=dict)
    # The debits of the outstanding reports.
    _claimed_positions: set[int] = field(default_factory=set)
    # The debits that any report has claimed, or None after the first complete report.
    _told_positions: set[int] | None = field(default_factory=set)
    _query_times: dict[int, float] = field(default_factory=dict)
    # For each settled strict debit, the position of a receipt that covers its settlement.
    _settlement_positions: dict[int, int] = field(default_factory=dict)
    # Whether an attempt has failed, for the number of each outstanding report.
    _has_failed: dict[int, bool] = field(default_factory=dict)
    # By the same numbers. Set if the previous report was sent or answered since the last attempt.
    _retry_events: dict[int, asyncio.Event] = field(default_factory=dict)
    _number = _extra_window_size = 0
    # The charges of the escrow envelopes in outstanding reports, by dataset.
    _sent_charges: collections.Counter[str] = field(default_factory=collections.Counter)
    _timer: DeliveryTimer = field(default_factory=DeliveryTimer)
    # Whether the hub has confirmed a report that left no record and no debit untold.
    is_complete = False

    async def send_reports(self) -> None:
        """Send whatever is new, until cancelled."""
        # The hub has every reported record up to this position.
        self._receipted_position = self._receipts.position
        self._queue.can_report = lambda: self._has_capacity() and self._link.is_hub_fresh()
        self._queue.is_deliverable, self._queue.delivery_timer = self._is_deliverable, self._timer
        while True:
            self._queue.needs_report.clear()
            if not (self._has_capacity() and self._start_report()):
                await self._queue.needs_report.wait()

    def _has_capacity(self) -> bool:
        window_size = self._link.window_size + self._extra_window_size
        # The hub would refuse a new report that overtakes a repeated one.
        return len(self._has_failed) < window_size and not any(self._has_failed.values())

    def _start_report(self) -> bool:
        """Start delivering the next report, unless it would be empty."""
        receipts = self._receipts
        report = receipts.build_report(self._session, self._number + 1)
        claims, charges = self._build_claims()
        if self._told_positions is not None:
            self._told_positions.update(claims)
            is_told = self._told_positions.issuperset(self._state.debits.outbox)
            if is_told and not receipts.is_truncated:
                report, self._told_positions = replace(report, is_complete=True), None
        contents = (report.receipt, report.schemas, report.budgets, report.verdicts, claims)
        if self._number and not report.is_complete and not any(contents):
            return False
        self._number, self._has_failed[report.number] = report.number, False
        is_awaited = receipts.is_awaited or report.number == 1
        self._add_padding(claims)
        self._link.tasks.create_task(self._deliver_report(report, claims, charges, is_awaited))
        return True

    def _build_claims(self) -> tuple[dict[int, Answer], collections.Counter[str]]:
        """Return the claims of the next report, and what they add to _sent_charges."""
        claims: dict[int, Answer] = {}
        full_datasets: set[str] = set()
        byte_count, now, earlier_charges = 0, self._link.get_time(), self._sent_charges.copy()
        for position, debit in self._state.debits.outbox.items():
            if position > self._receipts.position or byte_count >= _MAX_PARTIAL_BYTES:
                break
            if position in self._claimed_positions or position in self._queue.verdicts:
                continue
            task = self._recomputations.get(position)
            is_recomputing = bool(task and not task.done())
            may_send = self._is_receipted(debit) and self._may_send(debit) and not is_recomputing
            if may_send and self._risks_reserve(debit):
                earlier_byte_count = self._timer.outstanding_byte_count + byte_count
                if not self._is_deliverable(debit, earlier_byte_count):
                    continue
                # Later, smaller charges would keep the window from ever having room for this one.
                if debit.entry.dataset in full_datasets or not self._fits_in_window(debit):
                    full_datasets.add(debit.entry.dataset)
                    continue
                self._sent_charges[debit.entry.dataset] += debit.charge.epsilon
            if may_send or now >= self._query_times.get(position, now):
                self._query_times.pop(position, None)
                may_have_left = self._queue.sender.may_have_left(debit)
                claims[position] = build_claim(debit, may_send, may_have_left, is_recomputing)
                byte_count += len(claims[position].partial)
        self._claimed_positions.update(claims)
        self._timer.outstanding_byte_count += byte_count
        return claims, self._sent_charges - earlier_charges

    def _is_receipted(self, debit: Debit) -> bool:
        """Tell whether a recovery would find the debit and, if it is strict, its settlement."""
        position = debit.position
        if not debit.entry.is_escrow:
            # A strict debit that is recovered as held can be voided, and then reserves nothing.
            if debit.is_settled and not self._receipts.is_truncated:
                self._settlement_positions.setdefault(position, self._receipts.position)
            position = self._settlement_positions.get(position, _NO_POSITION)
        return position <= self._receipted_position

    def _risks_reserve(self, debit: Debit) -> bool:
        """Tell whether sending the envelope is what would make a refusal reserve its charge."""
        return debit.entry.is_escrow and not self._queue.sender.may_have_left(debit)

    def _fits_in_window(self, debit: Debit) -> bool:
        """One pause or partition delays at most half of the escrow window, or one envelope."""
        sent_charge = self._sent_charges[debit.entry.dataset]
        window = compute_window(self._state.budgets.get_budget(debit.entry.dataset))
        return not sent_charge or 2 * (sent_charge + debit.charge.epsilon) <= window

    def _is_deliverable(self, debit: Debit, earlier_byte_count: int = 0) -> bool:
        """Tell whether the run is open, and would be when an envelope first sent now arrives."""
        seconds = self._timer.estimate_seconds(earlier_byte_count + len(debit.partial))
        return self._link.is_run_open(debit.entry.run_id, seconds * self._risks_reserve(debit))

    def _may_send(self, debit: Debit) -> bool:
        return self._is_deliverable(debit) and self._queue.sender.may_send(debit)

    def _add_padding(self, claims: dict[int, Answer]) -> None:
        """Give one query the length of its envelope, if only the estimated time withholds that."""
        for position in claims if self._timer.may_send_padding(self._link.get_time()) else ():
            debit = self._state.debits.outbox[position]
            is_open_query = claims[position].is_query and self._link.is_run_open(debit.entry.run_id)
            if is_open_query and not self._is_deliverable(debit):
                claims[position] = replace(claims[position], padding=bytes(len(debit.partial)))
                self._timer.outstanding_byte_count += len(debit.partial)
                return

    async def _deliver_report(
        self,
        report: Report,
        claims: dict[int, Answer],
        charges: collections.Counter[str],
        is_urgent: bool,
    ) -> None:
        """Repeat a report until the hub answers, and queue its verdicts for their commit."""
        fence = self._state.outcome_fence
        outcomes = await self._measure_report(report, claims)
        del self._has_failed[report.number], self._retry_events[report.number]
        self._allow_retry(report.number + 1)
        self._sent_charges -= charges
        self.is_complete |= report.is_complete
        # A committed reported_position beyond the hub's receipts shows that it has lost history.
        is_urgent |= max(claims, default=0) > self._receipted_position
        self._receipted_position = max(self._receipted_position, report.receipt_position)
        self._claimed_positions.difference_update(claims)
        verdicts: list[Verdict] = []
        for (position, claim), outcome in zip(claims.items(), outcomes, strict=False):
            debit = self._state.debits.outbox.get(position)
            if debit and (verdict := self._interpret_outcome(debit, outcome)):
                is_last_message = bool(claim.partial or claim.decline_reason or claim.is_query)
                verdicts.append((position, verdict, is_last_message))
                if verdict != Outcome.OPEN:
                    self._settlement_positions.pop(position, None)
                is_urgent |= verdict != Outcome.ACCEPTED or not claim.partial
        self._queue.add_verdicts(verdicts, report.receipt_position, fence, is_urgent)
        self._queue.resume_work()

    async def _measure_report(self, report: Report, claims: dict[int, Answer]) -> list[Outcome]:
        """Time all attempts together, since a slow transfer can outlast the first."""
        timer, started_at = self._timer, self._link.get_time()
        byte_count = sum(len(claim.partial or claim.padding) for claim in claims.values())
        has_padding = any(claim.padding for claim in claims.values())
        outstanding_byte_count = timer.outstanding_byte_count
        outcomes = await self._repeat_report(report, claims)
        now = self._link.get_time()
        timer.outstanding_byte_count -= byte_count
        # A report without bytes may have waited for those of others, or overtaken them.
        if byte_count or not outstanding_byte_count:
            timer.record_duration(now - started_at, outstanding_byte_count)
        if has_padding:
            timer.record_padding(min(now - started_at, CALL_TIMEOUT_SECONDS), now)
        return outcomes

    async def _repeat_report(self, report: Report, claims: dict[int, Answer]) -> list[Outcome]:
        """Retry right after the previous report. Separate timers would keep a wrong order."""
        retry_event = self._retry_events[report.number] = asyncio.Event()
        while True:
            retry_event.clear()
            self._allow_retry(report.number + 1)
            with contextlib.suppress(UnavailableError):
                return await self._send_report(report, claims)
            self._has_failed[report.number] = True
            claims |= {key: replace(claim, padding=b"") for key, claim in claims.items()}
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RETRY_SECONDS):
                    await retry_event.wait()

    def _allow_retry(self, number: int) -> None:
        if retry_event := self._retry_events.get(number):
            retry_event.set()

    async def _send_report(self, report: Report, claims: dict[int, Answer]) -> list[Outcome]:
        """Make one attempt, in which a query replaces each envelope that has expired."""
        sender, sent_positions = self._queue.sender, []
        for position, claim in claims.items():
            if claim.partial:
                debit = self._state.debits.outbox.get(position)
                if debit and self._may_send(debit):
                    sent_positions.append(position)
                else:
                    claim = Answer(claim.run_id, is_query=True)
                may_have_left = debit is None or sender.may_have_left(debit)
                claims[position] = replace(claim, may_have_left=may_have_left)
        sender.record_sent(sent_positions)
        # A decline precedes its run's debit in the ledger, and so in every history of the hub.
        call = replace(report, answers=[*report.answers, *claims.values()])
        timeout_seconds = _ENVELOPE_TIMEOUT_SECONDS if sent_positions else CALL_TIMEOUT_SECONDS
        sent_at = self._link.get_time()
        if sent_positions and self._has_failed[report.number]:
            # A slow hub may need longer for every attempt. Hedges still end with the first run.
            run_ids = [claims[position].run_id for position in sent_positions]
            open_seconds = min(self._link.expiry_times[run_id] for run_id in run_ids) - sent_at
            timeout_seconds = min(max(timeout_seconds, open_seconds), CALL_TIMEOUT_SECONDS)
        outcomes = await self._link.client.call(call, timeout_seconds)
        self._link.record_answer(sent_at)
        is_overloaded = self._link.get_time() - sent_at > _OVERLOAD_SECONDS
        self._extra_window_size = 0 if is_overloaded else self._link.window_size - 1
        return outcomes[len(report.answers) :]

    def _interpret_outcome(self, debit: Debit, outcome: Outcome) -> Outcome | None:
        """Return the verdict to commit, or None if the debit is only to be claimed again."""
        awaits_envelope = not debit.entry.is_escrow and outcome in (Outcome.OPEN, Outcome.ACCEPTED)
        if outcome == Outcome.UNDELIVERED:
            outcome, awaits_envelope = Outcome.OPEN, True
        if awaits_envelope and self._link.is_hub_fresh():
            # The delivery of an accepted claim has no deadline.
            self._link.expiry_times[debit.entry.run_id] = self._link.get_time() + FRESHNESS_SECONDS
        if outcome == Outcome.UNDECIDED:
            self._link.expiry_times.pop(debit.entry.run_id, None)
        # An OPEN verdict is committed only to take over another process's envelope.
        is_own = debit.sender in (self._queue.sender.id, ANY_SENDER)
        awaits_partial = outcome == Outcome.OPEN and not debit.partial
        if outcome == Outcome.UNDECIDED or (outcome == Outcome.OPEN and is_own) or awaits_partial:
            self._query_times[debit.position] = self._link.get_time() + _QUERY_INTERVAL_SECONDS
            return None
        return outcome
