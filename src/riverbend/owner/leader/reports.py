"""What an owner's leader sends to the hub in one session. It does no I/O."""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from riverbend.owner.leader.envelopes import OpenRuns
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.settlements import Settlements
from riverbend.owner.state.commands import Verdict
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.outbox import ANY_SENDER, OpenDebit
from riverbend.protocol.hub_calls import Answer, Outcome, Report

_MAX_PARTIAL_BYTES = 2 * 2**20
# A debit without a verdict is asked about again after this long, unless its envelope can be sent.
_QUERY_INTERVAL_SECONDS = 0.25


@dataclass(slots=True)
class PendingReport:
    """An unanswered report. report has only its declines, and claims is keyed by position."""

    report: Report
    claims: dict[int, Answer]
    is_awaited: bool


class ReportBuilder:
    """Several reports can be outstanding. The hub applies them in the order of their numbers."""

    def __init__(
        self,
        state: OwnerState,
        session: int,
        receipts: ReceiptBuilder,
        open_runs: OpenRuns,
        settlements: Settlements,
        clock: Callable[[], float],
    ) -> None:
        self._state = state
        self.session = session
        self._receipts = receipts
        self._open_runs = open_runs
        self._settlements = settlements
        self._sender = settlements.sender
        self._clock = clock
        self._number = self._confirmed_number = 0
        # The numbers of the last reports that changed the allowance, and the inputs ids.
        self._allowance_number = self._inputs_number = 0
        # The hub has every reported record up to this position.
        self._receipted_position = receipts.position
        self._has_sent_complete_report = False
        # The debits that were claimed until then.
        self._told_positions: set[int] = set()
        self._claimed_positions: set[int] = set()
        self._query_times: dict[int, float] = {}

    def build_report(self) -> PendingReport | None:
        """Return the next report, or None if there is none yet."""
        if self._confirmed_number < self._allowance_number:
            return None
        receipts, number = self._receipts, self._number + 1
        earlier_inputs_ids = receipts.inputs_ids
        receipt = receipts.build_receipt()
        if receipts.changes_allowance:
            self._allowance_number = number
        if receipts.inputs_ids != earlier_inputs_ids:
            self._inputs_number = number
        claims, verdicts = self._build_claims(), receipts.collect_verdicts()
        is_complete = not self._has_sent_complete_report and self._is_complete()
        self._has_sent_complete_report |= is_complete
        schemas, budgets = receipts.list_dataset_changes()
        contents = (receipt.signed, claims, schemas, budgets, verdicts, is_complete)
        if self._number and not any(contents):
            return None
        self._number = number
        report = Report(
            session=self.session,
            receipt=receipt.signed,
            receipt_position=receipts.position,
            endorsements=receipt.endorsements,
            answers=receipt.declines,
            schemas=schemas,
            budgets=budgets,
            number=number,
            outcomes=receipt.outcomes,
            verdicts=verdicts,
            is_complete=is_complete,
        )
        return PendingReport(report, claims, receipt.is_awaited or number == 1)

    def build_call(self, pending: PendingReport) -> Report:
        """Return one attempt, to be sent at once. A query replaces each envelope that expired."""
        sent_positions = []
        for position, claim in pending.claims.items():
            if not claim.partial:
                continue
            debit = self._state.debits.outbox.debits.get(position)
            may_have_left = debit is None or self._sender.may_have_left(debit)
            if debit and self._open_runs.is_run_open(claim.run_id) and self._sender.may_send(debit):
                sent_positions.append(position)
            else:
                claim = Answer(claim.run_id, is_query=True)
            pending.claims[position] = replace(claim, may_have_left=may_have_left)
        self._sender.record_sent(sent_positions)
        # A decline precedes its run's debit in the ledger, and so in every history of the hub.
        return replace(pending.report, answers=[*pending.report.answers, *pending.claims.values()])

    def record_reply(self, pending: PendingReport, outcomes: list[Outcome]) -> None:
        """Queue the hub's verdicts for their commit."""
        report, is_urgent = pending.report, pending.is_awaited
        self._confirmed_number = max(self._confirmed_number, report.number)
        self._receipted_position = max(self._receipted_position, report.receipt_position)
        self._claimed_positions.difference_update(pending.claims)
        verdicts: list[Verdict] = []
        outcomes = outcomes[len(report.answers) :]
        for (position, claim), outcome in zip(pending.claims.items(), outcomes, strict=False):
            debit = self._state.debits.outbox.debits.get(position)
            if debit is None:
                continue
            is_last_message = bool(claim.partial or claim.decline_reason or claim.is_query)
            if outcome == Outcome.UNDELIVERED:
                outcome = Outcome.OPEN
                self._open_runs.record_acceptance(claim.run_id)
            elif outcome in (Outcome.OPEN, Outcome.ACCEPTED) and not debit.entry.is_escrow:
                self._open_runs.record_acceptance(claim.run_id)
            # An OPEN verdict is committed only to take over another process's envelope.
            is_own = debit.sender in (self._sender.id, ANY_SENDER)
            if outcome == Outcome.UNDECIDED or (outcome == Outcome.OPEN and is_own):
                self._query_times[position] = self._clock() + _QUERY_INTERVAL_SECONDS
            else:
                verdicts.append((position, outcome, is_last_message))
                is_urgent |= outcome != Outcome.ACCEPTED or not claim.partial
        self._settlements.add_verdicts(verdicts, report.receipt_position, is_urgent)

    def _is_complete(self) -> bool:
        """Tell whether the reports so far cover every record, and every debit in the outbox."""
        self._told_positions |= self._claimed_positions
        open_positions = self._state.debits.outbox.debits.keys()
        return not self._receipts.is_truncated and open_positions <= self._told_positions

    def _build_claims(self) -> dict[int, Answer]:
        claims: dict[int, Answer] = {}
        byte_count, now = 0, self._clock()
        for position, debit in self._state.debits.outbox.debits.items():
            if position > self._receipts.position or byte_count >= _MAX_PARTIAL_BYTES:
                break
            if position in self._claimed_positions or position in self._settlements.positions:
                continue
            may_send = self._may_send_envelope(debit)
            if may_send or now >= self._query_times.get(position, now):
                self._query_times.pop(position, None)
                may_have_left = self._sender.may_have_left(debit)
                claim = self._state.release.build_claim(debit, may_send, may_have_left)
                claims[position] = claim
                byte_count += len(claim.partial)
        self._claimed_positions.update(claims)
        return claims

    def _may_send_envelope(self, debit: OpenDebit) -> bool:
        # After a restore, the hub's receipts must show either the debit or how it was noised.
        is_traceable = debit.position <= self._receipted_position or (
            self._confirmed_number >= self._inputs_number
            and debit.inputs_id in self._receipts.inputs_ids
        )
        is_open = self._open_runs.is_run_open(debit.entry.run_id)
        return is_traceable and is_open and self._sender.may_send(debit)
