"""A session's stream of reports. The hub applies them in the order of their numbers."""

import asyncio
import collections
import contextlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.fair_queue import Demand, FairQueue
from riverbend.owner.leader.hub_link import CALL_TIMEOUT_SECONDS, HubLink
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.uploads import EnvelopeUploader
from riverbend.owner.state.debits import Debit
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.ballots import Vote
from riverbend.protocol.hub_calls import REPORT_INTERVAL_SECONDS, Answer, Outcome, OwnerLoad, Report
from riverbend.system.errors import UnavailableError
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer
from riverbend.system.tracing import record_step
from riverbend.transport.group import Affinity

_MAX_PARTIAL_BYTES, _MAX_CLAIM_COUNT = 2 * 2**20, 4096
# A debit without a verdict is asked about again after this long, unless its envelope can be sent.
_QUERY_INTERVAL_SECONDS = 0.25
# A report's first attempt repeats its envelopes for this long on a fast link. Then their runs are
# checked again.
_ENVELOPE_TIMEOUT_SECONDS = 2.0
# A report also waits for the hub's disks, so its window is about twice that of pulls. A reply that
# takes longer than this shows an overloaded hub, for which fewer and larger reports are cheaper.
_OVERLOAD_SECONDS = 0.15
# The reports that may be outstanding while the hub alone takes that long.
_OVERLOAD_WINDOW_SIZE = 2
_RETRY_SECONDS = 0.05
# Settlements wait this long for a receipt that has other records too.
_RECEIPT_DELAY_SECONDS = 1.0
# A refund is final, so an interrupted run's client first gets this long to resume it.
_RESUMPTION_GRACE_SECONDS = 10.0


def _count_sent_bytes(claim: Answer) -> int:
    """A claim keeps its partial beside the upload_key that is sent in its place."""
    return 0 if claim.upload_key else len(claim.partial or claim.padding)


@dataclass
class ReportStream:
    """Claims are keyed by the position of their debit."""

    _state: OwnerState
    _link: HubLink
    _session: int
    _queue: DebitQueue
    _receipts: ReceiptBuilder
    _uploader: EnvelopeUploader
    # That of the committed NetworkRecords, and the last that a report has carried.
    records_version: int = 0
    # Returns OwnerLoad.cost_microseconds.
    take_costs: Callable[[], dict[str, int]] = dict
    # Returns RunTerms.day.
    get_latest_day: Callable[[], int] = lambda: 0
    _reported_version: int = 0
    _declines: list[Answer] = field(default_factory=list)
    _votes: list[Vote] = field(default_factory=list)
    # The debits of the outstanding reports.
    _claimed_positions: set[int] = field(default_factory=set)
    _query_times: dict[int, float] = field(default_factory=dict)
    # When the hub first called the run of each refundable debit interrupted.
    _interruption_times: dict[int, float] = field(default_factory=dict)
    # Whether an attempt has failed, for the number of each outstanding report.
    _has_failed: dict[int, bool] = field(default_factory=dict)
    # By the same numbers. Set if the previous report was sent or answered since the last attempt.
    _retry_events: dict[int, asyncio.Event] = field(default_factory=dict)
    _number = _extra_window_size = 0
    # The positions of the debits whose envelope waits for the window, or for room in a report.
    _envelopes: FairQueue[int] = field(default_factory=FairQueue)
    _recheck_time = -math.inf
    # From this time on, no receipt is deferred.
    _receipt_time = -math.inf
    # A read waits for the receipt of the record at this position.
    _awaited_position = 0
    _has_sent_ledger = False
    # When the last report started, and whether the next one is due even if it is empty.
    _report_time, _is_heartbeat_due = -math.inf, False
    # Set once the hub has confirmed a report that left no record untold.
    is_complete: asyncio.Event = field(default_factory=asyncio.Event)

    def __post_init__(self) -> None:
        self._estimator = self._link.estimator
        self._heartbeat_timer = Timer(self._check_heartbeat)
        # The hub has every record up to this position.
        self.receipted_position = self._receipts.position

    def allow_receipts(self, position: int) -> None:
        """Let receipts carry the records up to position."""
        self._receipts.max_position = position
        self._queue.needs_report.set()

    def request_receipt(self) -> None:
        """Have the ledger's receipt sent, and the hub's reply committed, without their delays."""
        self._awaited_position = self._state.ledger.position
        if self._receipts.is_behind():
            self._receipt_time = -math.inf
            self._queue.needs_report.set()

    def add_decline(self, run_id: str, reason: str) -> None:
        """Tell the hub in the next report that a run gets no partial."""
        self._declines.append(Answer(run_id, reason))
        self._queue.needs_report.set()

    def add_vote(self, vote: Vote) -> None:
        """Send vote in the next report."""
        self._votes.append(vote)
        self.request_heartbeat()

    def request_heartbeat(self) -> None:
        """Send a report soon, which shows the hub that this hospital is not silent."""
        self._is_heartbeat_due = True
        self._queue.needs_report.set()

    def start_heartbeats(self) -> None:
        """Report at least once per REPORT_INTERVAL_SECONDS, until every run has a result."""
        self._heartbeat_timer.schedule_after(REPORT_INTERVAL_SECONDS)

    def _check_heartbeat(self) -> None:
        if not self._queue.expects_holds:
            return
        due_time = self._report_time + REPORT_INTERVAL_SECONDS
        if self._link.get_time() + TIMER_RESOLUTION_SECONDS < due_time:
            self._heartbeat_timer.schedule_at(due_time)
            return
        # Behind a slow report, an empty one would only delay the next holds.
        if len(self._has_failed) <= self._link.window_size // 2:
            self.request_heartbeat()
        self.start_heartbeats()

    def _measure_load(self) -> OwnerLoad:
        report_milliseconds = round(self._estimator.report_seconds * 1000)
        return OwnerLoad(report_milliseconds, self._queue.is_window_full(), self.take_costs())

    async def send_reports(self) -> None:
        """Send whatever is new, until cancelled."""
        self._receipt_timer = Timer(self._queue.needs_report.set)
        self._queue.can_report = lambda: self._has_capacity() and self._link.is_hub_fresh()
        self._queue.estimator = self._estimator
        while True:
            self._queue.needs_report.clear()
            if not (self._has_capacity() and self._start_report() and self._may_have_more()):
                await self._queue.needs_report.wait()

    def _may_have_more(self) -> bool:
        """Tell whether the last report may have been cut short by one of its limits."""
        has_many_claims = len(self._claimed_positions) >= _MAX_CLAIM_COUNT
        return bool(has_many_claims or self._envelopes.items or self._receipts.has_changes())

    def _has_capacity(self) -> bool:
        window_size = self._link.window_size + self._extra_window_size
        if (report_seconds := self._estimator.report_seconds) > _OVERLOAD_SECONDS:
            if report_seconds - self._estimator.transit_seconds > _OVERLOAD_SECONDS:
                window_size = min(window_size, _OVERLOAD_WINDOW_SIZE)
            if self._queue.window.is_half_full():
                # The receipts of the next envelopes must not wait for the verdicts on these.
                window_size = max(window_size, _OVERLOAD_WINDOW_SIZE)
        # The hub would refuse a new report that overtakes a repeated one.
        return len(self._has_failed) < window_size and not any(self._has_failed.values())

    def _start_report(self) -> bool:
        """Start delivering the next report, unless it would be empty."""
        receipts, now = self._receipts, self._link.get_time()
        may_defer = self._has_sent_ledger and now + TIMER_RESOLUTION_SECONDS < self._receipt_time
        report = receipts.build_report(self._session, self._number + 1, may_defer)
        if receipts.is_behind() and self._has_sent_ledger:
            self._receipt_time = min(self._receipt_time, now + _RECEIPT_DELAY_SECONDS)
            self._receipt_timer.schedule_at(max(self._receipt_time, now))
        elif not receipts.is_behind():
            self._receipt_time = math.inf
            if not self._has_sent_ledger:
                self._has_sent_ledger = True
                report = replace(
                    report,
                    is_complete=True,
                    ledger_origin=self._state.ledger.find_origin(),
                    lost_origins=self._state.ledger.list_recorded_origins(),
                )
        claims, charges = self._build_claims()
        contents = (report.receipt, report.schemas, report.budgets, self._declines, claims)
        if (
            not (any(contents) or report.is_complete or self._is_heartbeat_due)
            and self.records_version == self._reported_version
        ):
            return False
        load, version = self._measure_load(), self.records_version
        report = replace(report, answers=self._declines, records_version=version, load=load)
        if self._votes:
            report, self._votes = replace(report, votes=self._votes), []
        self._report_time, self._is_heartbeat_due = now, False
        self._declines, self._reported_version = [], self.records_version
        self._number, self._has_failed[report.number] = report.number, False
        is_awaited = receipts.is_awaited or report.number == 1
        self._add_padding(claims)
        delivery = self._deliver_report(report, receipts.position, claims, charges, is_awaited)
        self._link.tasks.create_task(delivery)
        if charges:
            self._queue.retry_holds()
        return True

    def _build_claims(self) -> tuple[dict[int, Answer], collections.Counter[str]]:
        """Return the claims of the next report, and what they add to the escrow window."""
        claims: dict[int, Answer] = {}
        outbox, now = self._state.debits.outbox, self._link.get_time()
        waiting = self._envelopes.items
        positions = outbox.keys() - self._claimed_positions - self._queue.verdicts.keys()
        # A waiting envelope whose run has ended gets a query.
        if is_recheck_due := now >= self._recheck_time:
            self._recheck_time = now + _QUERY_INTERVAL_SECONDS
        for position in list(waiting) if is_recheck_due else waiting.keys() - positions:
            self._envelopes.remove_item(position)
        positions.difference_update(waiting)
        day, envelopes = self.get_latest_day() if positions or waiting else 0, {}
        for position in sorted(positions):
            if position > self._receipts.position or len(claims) >= _MAX_CLAIM_COUNT:
                break
            debit, is_query_due = outbox[position], now >= self._query_times.get(position, now)
            # A hub that accepts an envelope then also has the record of its commitment.
            if debit.commitment_position > self._receipts.position:
                continue
            if not (debit.partial or is_query_due):
                continue
            claim = self._build_claim(debit, day)
            if claim.partial:
                fields = (debit.held_at / 1000, debit.entry.researcher, len(claim.partial))
                window = debit.entry.dataset if self._risks_reserve(debit) else ""
                self._envelopes.add_item(position, Demand(*fields, window))
                envelopes[position] = claim
            elif is_query_due:
                claims[position] = claim
        charges = self._add_envelopes(claims, envelopes, day) if waiting else collections.Counter()
        for position in claims:
            self._query_times.pop(position, None)
        self._claimed_positions.update(claims)
        return claims, charges

    def _build_claim(self, debit: Debit, day: int) -> Answer:
        fields = (self.receipted_position, self._queue.sender.id, day)
        claim = self._state.release.build_claim(debit, *fields)
        if not claim.partial:
            return claim
        if key := self._uploader.find_key(claim.run_id, claim.partial):
            claim = replace(claim, upload_key=key)
        elif self._uploader.needs_upload(len(claim.partial)):
            if self._queue.sender.may_send(debit) and self._link.is_run_open(claim.run_id):
                self._uploader.start_upload(claim.run_id, debit.entry.researcher, claim.partial)
            return Answer(claim.run_id)
        is_deliverable = self._is_deliverable(debit, _count_sent_bytes(claim))
        return (
            claim if is_deliverable and self._queue.sender.may_send(debit) else Answer(claim.run_id)
        )

    def _add_envelopes(
        self, claims: dict[int, Answer], envelopes: dict[int, Answer], day: int
    ) -> collections.Counter[str]:
        """Add the envelopes that may leave now to claims, and return their charges.

        envelopes has the claims that have just been built.
        """
        window, charges = self._queue.window, collections.Counter[str]()
        full_datasets, byte_count, estimator = set[str](), 0, self._estimator
        max_outstanding_bytes = estimator.compute_report_bytes()
        unix_time = get_unix_milliseconds() / 1000
        max_byte_count = self._envelopes.choose_batch_bytes(unix_time, _MAX_PARTIAL_BYTES)
        for position in self._envelopes.iterate_items(full_datasets):
            if byte_count >= max_byte_count or len(claims) >= _MAX_CLAIM_COUNT:
                break
            debit = self._state.debits.outbox[position]
            dataset, charge = debit.entry.dataset, debit.entry.charge * self._risks_reserve(debit)
            if charge and dataset in full_datasets:
                continue
            claim = envelopes.get(position) or self._build_claim(debit, day)
            outstanding_bytes = estimator.outstanding_byte_count + _count_sent_bytes(claim)
            # Pulls share the connection, and must not wait long behind the envelopes.
            if _count_sent_bytes(claim) and outstanding_bytes > max_outstanding_bytes:
                break
            if charge and claim.partial:
                if not self._is_deliverable(debit, outstanding_bytes):
                    continue
                # Later, smaller charges would keep the window from ever having room for this one.
                if not window.may_send(dataset, charge):
                    full_datasets.add(dataset)
                    continue
                window.sent_charges[dataset] += charge
                charges[dataset] += charge
            claims[position] = claim
            self._envelopes.serve_item(position)
            byte_count += len(claim.partial)
            estimator.outstanding_byte_count = outstanding_bytes
        return charges

    def _risks_reserve(self, debit: Debit) -> bool:
        """Tell whether sending the envelope is what would make a refusal reserve its charge."""
        return bool(debit.entry.charge) and not self._queue.sender.may_have_left(debit)

    def _is_deliverable(self, debit: Debit, byte_count: int) -> bool:
        """Tell whether the run is open, and would be once byte_count bytes sent now arrive."""
        seconds = self._estimator.estimate_delivery_seconds(byte_count)
        return self._link.is_run_open(debit.entry.run_id, seconds * self._risks_reserve(debit))

    def _add_padding(self, claims: dict[int, Answer]) -> None:
        """Add padding to one query, if only the estimated time withholds its envelope."""
        for position in claims if self._estimator.may_send_padding(self._link.get_time()) else ():
            if claims[position].partial or claims[position].decline_reason:
                continue
            debit = self._state.debits.outbox[position]
            if (
                not self._is_deliverable(debit, len(debit.partial))
                and self._link.is_run_open(debit.entry.run_id)
                # The slices of a large envelope measure the link themselves.
                and not self._uploader.needs_upload(len(debit.partial))
            ):
                byte_count = self._estimator.choose_padding_bytes(len(debit.partial))
                claims[position] = replace(claims[position], padding=bytes(byte_count))
                self._estimator.outstanding_byte_count += byte_count
                return

    async def _deliver_report(
        self,
        report: Report,
        last_position: int,
        claims: dict[int, Answer],
        charges: collections.Counter[str],
        is_urgent: bool,
    ) -> None:
        """Repeat a report until the hub answers, and queue its verdicts for their commit."""
        window = self._queue.window
        outcomes = await self._measure_report(report, claims)
        del self._has_failed[report.number], self._retry_events[report.number]
        self._allow_retry(report.number + 1)
        window.sent_charges -= charges
        if report.is_complete:
            self.is_complete.set()
        is_urgent |= self.receipted_position < self._awaited_position <= last_position
        self.receipted_position = max(self.receipted_position, last_position)
        self._claimed_positions.difference_update(claims)
        verdicts: dict[int, bool] = {}
        for (position, claim), outcome in zip(claims.items(), outcomes, strict=False):
            debit = self._state.debits.outbox.get(position)
            # Without a verdict, the gateway lacked the upload or has dropped it.
            if claim.upload_key or outcome != Outcome.OPEN:
                self._uploader.drop_upload(claim.run_id)
            if debit and self._is_verdict(debit, outcome):
                verdicts[position] = outcome == Outcome.ACCEPTED
                is_urgent |= not (verdicts[position] and claim.partial)
            elif debit:
                self._query_times[position] = self._link.get_time() + _QUERY_INTERVAL_SECONDS
        self._queue.add_verdicts(verdicts, last_position, is_urgent)
        self._queue.resume_work()

    async def _measure_report(self, report: Report, claims: dict[int, Answer]) -> list[Outcome]:
        """Time all attempts together, since a slow transfer can outlast the first."""
        estimator, started_at = self._estimator, self._link.get_time()
        byte_count = sum(map(_count_sent_bytes, claims.values()))
        has_padding = any(claim.padding for claim in claims.values())
        outstanding_byte_count = estimator.outstanding_byte_count
        outcomes = await self._repeat_report(report, claims)
        now = self._link.get_time()
        estimator.outstanding_byte_count -= byte_count
        # A report without bytes may have waited for those of others, or overtaken them.
        if byte_count or not outstanding_byte_count:
            estimator.record_report(started_at, now, outstanding_byte_count)
        sent_bytes = byte_count + len(report.receipt.payload if report.receipt else b"")
        is_full = outstanding_byte_count == byte_count >= estimator.compute_report_bytes() // 2
        estimator.record_upload(sent_bytes, now - started_at, is_full)
        if has_padding:
            estimator.record_padding(min(now - started_at, CALL_TIMEOUT_SECONDS), now)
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
        """Make one attempt, in which a query replaces each envelope that may no longer leave."""
        sender, sent_positions, day = self._queue.sender, [], self.get_latest_day()
        for position, claim in claims.items():
            if claim.partial:
                debit = self._state.debits.outbox.get(position)
                if debit and self._build_claim(debit, day).partial:
                    sent_positions.append(position)
                else:
                    claims[position] = Answer(claim.run_id)
        sender.record_sent(sent_positions)
        record_step("sent", (claims[position].run_id for position in sent_positions))
        answers = [
            replace(item, partial=b"") if item.upload_key else item for item in claims.values()
        ]
        call = replace(report, answers=[*report.answers, *answers])
        link, sent_at = self._link, self._link.get_time()
        is_first_envelope = sent_positions and not self._has_failed[report.number]
        expiry_times = (link.expiry_times[claims[position].run_id] for position in sent_positions)
        # Hedges end with the first run.
        open_seconds = min(expiry_times, default=math.inf) - sent_at
        keyed_ids = (item.run_id for item in claims.values() if item.upload_key)
        outcomes = await link.call_once(
            call,
            _ENVELOPE_TIMEOUT_SECONDS if is_first_envelope else CALL_TIMEOUT_SECONDS,
            # An envelope also waits for the sync of its blob, and of the one before it.
            self._estimator.report_seconds * (3 if sent_positions else 1),
            max_timeout_seconds=max(open_seconds, _ENVELOPE_TIMEOUT_SECONDS),
            affinity=Affinity(self._uploader.find_gateway(next(keyed_ids, ""))),
        )
        self._link.record_answer(sent_at)
        record_step("accepted", (claims[position].run_id for position in sent_positions))
        is_overloaded = self._link.get_time() - sent_at > _OVERLOAD_SECONDS
        self._extra_window_size = 0 if is_overloaded else self._link.window_size - 1
        return outcomes[len(report.answers) :]

    def _is_verdict(self, debit: Debit, outcome: Outcome) -> bool:
        """Tell whether to commit outcome. Otherwise the debit is claimed again."""
        now = self._link.get_time()
        interrupted_at = self._interruption_times.pop(debit.position, now)
        if outcome != Outcome.INTERRUPTED:
            return outcome != Outcome.OPEN
        # This session has been offered the run, so the reply precedes its resumption.
        if debit.entry.run_id in self._link.expiry_times:
            return False
        is_recent = now < interrupted_at + _RESUMPTION_GRACE_SECONDS
        if is_recent and self._queue.sender.is_refundable(debit):
            self._interruption_times[debit.position] = interrupted_at
        return debit.position not in self._interruption_times
