"""What an owner's leader sends to the hub in one session. It does no I/O."""

from collections.abc import Callable

from riverbend.model.schema import Schema
from riverbend.owner.state.commands import Settle
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import EndorsementDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Answer, BudgetStatus, Outcome, Report
from riverbend.protocol.ledger import (
    DecisionEntry,
    HoldEntry,
    LedgerRecord,
    PolicyEntry,
    ReceiptDocument,
    YearEntry,
    compute_record_hash,
)
from riverbend.transport.identity import DocumentKind

_MAX_RECORDS = 1024
_MAX_RECORD_BYTES = 2 * 2**20
_MAX_PARTIAL_BYTES = 2 * 2**20


class ReportBuilder:
    """Builds each report from applied, and therefore committed, state.

    One report is outstanding at a time, so decisions reach the hub in ledger order, and each
    receipt continues the previous one.
    """

    def __init__(
        self,
        state: OwnerState,
        sign: Callable[[DocumentKind, bytes], Signed],
        session: int,
        position: int,
    ) -> None:
        self._state = state
        self._sign = sign
        self.session = session
        # The hub has every reported record up to this position.
        self._position = position
        # The position of this session's last receipt that the hub has answered, or 0.
        self.confirmed_position = self._receipt_position = 0
        self._recovered_id = state.restoration.get_recovered_id()
        self._declines: dict[str, str] = {}
        self._claims: dict[int, Answer] = {}
        # Debits whose verdict is being committed, and need no further claim unless that fails.
        self._settling_positions: set[int] = set()
        self._budgets: dict[str, BudgetStatus] = {}
        self._schemas: dict[str, Schema] = {}
        self._needs_settle = position > state.reported_position
        # Whether the last report reached a size limit, so that another must follow.
        self.is_truncated = False

    def decline_run(self, run_id: str, reason: str) -> None:
        """Queue a decline for the next report."""
        self._declines[run_id] = reason

    def build_report(self) -> Report | None:
        """Return the next report, or None if there is nothing to tell."""
        state = self._state
        receipt, endorsements = self._build_receipt()
        self._claims = state.release.list_claims(
            self._position, self._settling_positions, _MAX_PARTIAL_BYTES
        )
        partial_byte_count = sum(len(claim.partial) for claim in self._claims.values())
        self.is_truncated |= partial_byte_count >= _MAX_PARTIAL_BYTES
        answers = [*self._claims.values(), *(Answer(*item) for item in self._declines.items())]
        self._declines.clear()
        schemas, budgets = {}, []
        for name, entry in state.governance.datasets.items() if state.budgets.year else ():
            if self._schemas.get(name) is not entry.schema:
                schemas[name] = self._schemas[name] = entry.schema
            budget = state.budgets.get_budget(name)
            previous = self._budgets.get(name)
            # A settlement changes only what is held, which is not worth a commit at the hub.
            if previous is None or _get_summary(previous) != _get_summary(budget):
                budgets.append(budget)
                self._budgets[name] = budget
        if not (receipt or answers or schemas or budgets or self._needs_settle):
            return None
        return Report(
            self.session,
            receipt,
            self._position,
            endorsements,
            answers,
            schemas,
            budgets,
            self.confirmed_position,
        )

    def build_settlement(self, outcomes: list[Outcome], recorded_at: int) -> Settle | None:
        """Return the command that records the hub's reply to the last report, if one is needed."""
        self.confirmed_position = self._receipt_position
        verdicts = [
            (position, outcome, bool(claim.partial or claim.decline_reason))
            for (position, claim), outcome in zip(self._claims.items(), outcomes, strict=False)
        ]
        if not verdicts and not self._needs_settle:
            return None
        self._needs_settle = False
        self._settling_positions.update(position for position, _, _ in verdicts)
        return Settle(recorded_at, verdicts, self._position)

    def finish_settlement(self, settle: Settle) -> None:
        """Note that settle was applied, or that its proposal failed."""
        self._settling_positions.difference_update(position for position, _, _ in settle.outcomes)
        self._needs_settle |= settle.reported_position > self._state.reported_position

    def _build_receipt(self) -> tuple[Signed | None, list[Signed]]:
        records, endorsements = [], []
        byte_count = 0
        rows = self._state.ledger.list_reported_records(self._position, _MAX_RECORDS)
        for self._position, record in rows:
            records.append(record)
            entry = decode(record, LedgerRecord).entry
            self._needs_settle |= not isinstance(entry, HoldEntry)
            if isinstance(entry, DecisionEntry):
                endorsement = EndorsementDocument(
                    position=self._position, data_owner=entry.data_owner, decision=entry.decision
                )
                endorsements.append(self._sign("endorsement", encode(endorsement)))
            byte_count += len(record)
            # No envelope leaves under an allowance that a recovery would not know of.
            if byte_count > _MAX_RECORD_BYTES or isinstance(entry, PolicyEntry | YearEntry):
                break
        self.is_truncated = len(rows) == _MAX_RECORDS or len(records) < len(rows)
        if not records:
            return None, []
        self._receipt_position = self._position
        receipt = ReceiptDocument(
            position=self._position,
            record_hash=compute_record_hash(records[-1]),
            records=records,
            recovered_id=self._recovered_id,
        )
        return self._sign("receipt", encode(receipt)), endorsements


def _get_summary(budget: BudgetStatus) -> tuple[object, ...]:
    return budget.year, budget.policy, budget.spent
