"""The part of each report that follows from the ledger: its receipt, votes and datasets."""

from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import ledger
from riverbend.protocol.documents import EndorsementDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Cancellation, Report
from riverbend.transport.identity import DocumentKind

NO_POSITION_LIMIT = 2**62
_MAX_RECORDS = 1024
_MAX_RECORD_BYTES = 2 * 2**20
_MAX_DATASET_BYTES = 2**19


def _is_background(entry: ledger.LedgerEntry) -> bool:
    """A restore that loses such an entry loses nothing: the hub repeats an acceptance."""
    if isinstance(entry, ledger.VerdictEntry):
        return not (entry.reserved or entry.refunded)
    return isinstance(entry, ledger.ClockEntry)


@dataclass
class ReceiptBuilder:
    """Reads applied, and therefore committed, state. Each receipt continues the previous one."""

    _state: OwnerState
    _sign: Callable[[DocumentKind, bytes], Signed]
    # The last record of the latest receipt. At first, the last that both copies have.
    position: int
    # No receipt carries a later record yet; see LedgerSync.return_records.
    max_position: int = NO_POSITION_LIMIT
    # What the hub has been told, by dataset.
    _publication_ids: dict[str, str] = field(default_factory=dict)
    _budget_summaries: dict[str, object] = field(default_factory=dict)
    # The ledger's position when the hub was last told of every dataset, and when a receipt was last
    # deferred. Both follow from the ledger alone.
    _dataset_position = _deferred_position = -1
    # Whether a user's call may wait for the hub to confirm a record of the last receipt.
    is_awaited = False

    def is_behind(self) -> bool:
        """Tell whether the ledger has records that no receipt has carried."""
        return self.position < self._state.ledger.position

    def has_changes(self) -> bool:
        """Tell whether a record or a dataset's change may be missing from the reports so far."""
        return min(self.position, self._dataset_position) < self._state.ledger.position

    def build_report(self, session: int, number: int, may_defer: bool = False) -> Report:
        """Return what is new since the last call. may_defer omits a receipt that can wait."""
        loss_position = self._state.ledger.values.get("loss_position", 0)
        report, self.is_awaited = Report(session, number, loss_position=loss_position), False
        if loss_position:
            report = replace(report, loss_hash=self._state.ledger.find_record_hash(loss_position))
        chain = self._state.ledger
        if chain.position != self._dataset_position and self._state.budgets.year:
            self._add_dataset_changes(report)
        if may_defer and chain.position == self._deferred_position:
            return report
        first_position = max(self.position + 1, chain.start_position)
        max_count = min(self.max_position + 1 - first_position, _MAX_RECORDS)
        if max_count <= 0 or not self.is_behind():
            return report
        records = chain.list_records(self.position, max_count, _MAX_RECORD_BYTES)
        entries = {
            position: decode(record, ledger.LedgerRecord).get_content()
            for position, record in enumerate(records, first_position)
            if position not in self._state.debits.outbox
        }
        # Like a debit, a commitment or evidence is receipted at once, and no user's call waits.
        entries = {
            position: entry
            for position, entry in entries.items()
            if not isinstance(entry, ledger.CommitmentEntry | ledger.EvidenceEntry)
        }
        self.is_awaited = not all(map(_is_background, entries.values()))
        if may_defer and not self.is_awaited and len(entries) == len(records):
            self._deferred_position = first_position + len(records) - 1
            return report
        for position, entry in entries.items():
            self._add_vote(report, position, entry)
        self.position = first_position + len(records) - 1
        document = ledger.ReceiptDocument(
            position=self.position,
            record_hash=ledger.compute_record_hash(records[-1]),
            records=records,
        )
        receipt = self._sign("receipt", encode(document))
        return replace(report, receipt=receipt, first_position=first_position)

    def _add_vote(self, report: Report, position: int, entry: ledger.LedgerEntry) -> None:
        """Add what the hub must know of entry, since it does not read receipts."""
        match entry:
            case ledger.DecisionEntry():
                endorsement = EndorsementDocument(
                    position=position, data_owner=entry.data_owner, decision=entry.decision
                )
                report.endorsements.append(self._sign("endorsement", encode(endorsement)))
            case ledger.VetoEntry():
                veto = Cancellation(entry.request_id, entry.dataset, entry.cause)
                report.vetoes.append((position, veto))

    def _add_dataset_changes(self, report: Report) -> None:
        byte_count, budgets = 0, self._state.budgets
        for name, publication in self._state.governance.datasets.items():
            # A report is one command in the hub's log. The next reports have the other datasets.
            if byte_count > _MAX_DATASET_BYTES:
                return
            if self._publication_ids.get(name) != publication.publication_id:
                self._publication_ids[name] = publication.publication_id
                report.publication_ids[name] = publication.publication_id
                report.schemas[name] = publication.schema
                byte_count += len(encode(publication.schema))
            budget, is_due = budgets.get_budget(name), budgets.needs_confirmation(name)
            # A settlement changes only what is held, which is not worth a commit at the hub.
            summary = (
                budget.year,
                budget.policy,
                budget.spent,
                budget.reserved,
                budget.unresolved,
                budget.pace,
                is_due,
            )
            if self._budget_summaries.get(name) != summary:
                cap_usage = budgets.summarize_cap_usage(budget)
                budget = replace(budget, needs_confirmation=is_due, cap_usage=cap_usage)
                report.budgets.append(budget)
                byte_count += len(encode(budget))
                self._budget_summaries[name] = summary
        self._dataset_position = self._state.ledger.position
