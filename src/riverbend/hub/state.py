"""The hub's replicated state machine. It reads no clock, and a refusal changes nothing."""

import collections
import sqlite3
from collections.abc import Callable

from riverbend.hub import commands, requests, runs
from riverbend.hub.runs import Run
from riverbend.node.store import Store, StoreRevocations
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.hub_calls import Outcome, Report, Session
from riverbend.system.errors import ConflictError, PermissionDeniedError, RiverbendError

_TABLES = """
CREATE TABLE owners (name TEXT PRIMARY KEY, session INTEGER, nonce BLOB);
CREATE TABLE removed_owners (name TEXT PRIMARY KEY);
CREATE TABLE receipts (
    sequence INTEGER PRIMARY KEY, owner TEXT, session INTEGER, position INTEGER, receipt BLOB
);
CREATE INDEX receipts_by_owner ON receipts (owner, sequence);
CREATE TABLE datasets (name TEXT PRIMARY KEY, owner TEXT, schema BLOB);
CREATE TABLE budgets (dataset TEXT PRIMARY KEY, budget BLOB);
"""
_RECEIPT_PAGE_BYTES = 4 * 2**20


class HubState:
    """Request outcomes, runs, and what each owner has reported."""

    store: Store

    def __init__(self) -> None:
        # Called when a run opens or its state changes.
        self.on_run_change: Callable[[Run], None] = lambda _: None
        # Called with the id of a request that may have changed.
        self.on_request_change: Callable[[str], None] = lambda _: None
        # The runs that each owner has answered since this process started. It decides nothing here.
        self.answer_counts: collections.Counter[str] = collections.Counter()

    def open(self, database: sqlite3.Connection) -> None:
        """Attach to the database."""
        self.store = Store(database, _TABLES + requests.TABLES + runs.TABLES)
        self.runs = runs.RunTable(self.store, lambda run: self.on_run_change(run))
        rows = self.store.execute("SELECT name FROM removed_owners ORDER BY name")
        self._removed_owners = {name: "removed" for (name,) in rows}
        self._sessions: dict[str, int] = dict(
            self.store.execute("SELECT name, session FROM owners")
        )
        self._load_last_integration_sequence()
        # The session and the ledger position of each owner's latest receipt.
        self._receipt_positions: dict[str, tuple[int, int]] = {}
        for owner in self._sessions:
            query = "SELECT session, position FROM receipts WHERE owner = ? ORDER BY sequence DESC"
            if row := self.store.execute(f"{query} LIMIT 1", (owner,)).fetchone():
                self._receipt_positions[owner] = row

    def _load_last_integration_sequence(self) -> None:
        (sequence,) = self.store.execute("SELECT MAX(sequence) FROM integrations").fetchone()
        self.last_integration_sequence: int = sequence or 0

    def apply(self, index: int, command: bytes) -> object:
        """Apply one command. A refusal is returned as a RiverbendError."""
        try:
            return self._apply_command(index, decode_union(command, commands.HubCommand))
        except RiverbendError as error:
            return error.with_traceback(None)

    def _apply_command(self, index: int, command: commands.HubCommand) -> object:
        match command:
            case commands.ApplyReport():
                return self._apply_report(command.owner, command.report)
            case commands.AdmitRun():
                return self._admit_run(command)
            case commands.CloseRun():
                self.runs.close_run(command.run_id)
            case commands.AddRequest():
                requests.add_request(self.store, command)
            case commands.WithdrawRequest():
                requests.withdraw_request(self.store, command.request_id)
                self.on_request_change(command.request_id)
            case commands.OpenSession():
                return self._open_session(index, command)
            case commands.SetOwnerRemoved():
                self._set_owner_removed(command)
            case StoreRevocations():
                self.store.store_revocations(command)
        return None

    def has_owner(self, owner: str) -> bool:
        """Return whether owner has ever opened a session, or is removed."""
        return owner in self._sessions or owner in self._removed_owners

    def get_owner_count(self) -> int:
        """Return the number of owners that have ever opened a session."""
        return len(self._sessions)

    def has_progress(self, owner: str, session: int, confirmed_position: int) -> bool:
        """Return whether this state has a session and its receipt. A restore can lose both."""
        if confirmed_position:
            return self._receipt_positions.get(owner, (0, 0)) >= (session, confirmed_position)
        return self._sessions.get(owner, 0) >= session

    def list_receipts(self, owner: str, last_sequence: int, limit: int) -> list[tuple[int, Signed]]:
        """Return up to limit of an owner's receipts, from last_sequence backward."""
        receipts: list[tuple[int, Signed]] = []
        byte_count = 0
        for sequence, receipt in self.store.execute(
            "SELECT sequence, receipt FROM receipts WHERE owner = ? AND sequence <= ?"
            " ORDER BY sequence DESC LIMIT ?",
            (owner, last_sequence, limit),
        ):
            receipts.append((sequence, decode(receipt, Signed)))
            byte_count += len(receipt)
            if byte_count > _RECEIPT_PAGE_BYTES:
                break
        return receipts

    def _admit_run(self, command: commands.AdmitRun) -> Run:
        document = decode(command.run.payload, RunDocument)
        run_id = document.compute_id()
        if run := self.runs.find_run(run_id):
            if run.document.compute_fingerprint() != document.compute_fingerprint():
                raise ConflictError(
                    f"idempotency_key {document.idempotency_key!r} already names run {run_id}, "
                    "which has other parameters, datasets or epsilon"
                )
            return run
        exclusions = dict.fromkeys(requests.count_run(self.store, document), "revoked")
        exclusions |= self._removed_owners
        return self.runs.add_run(run_id, command, document, exclusions)

    def _open_session(self, index: int, command: commands.OpenSession) -> Session:
        if command.owner in self._removed_owners:
            raise PermissionDeniedError(f"{command.owner} was removed from the network")
        self.store.execute(
            "INSERT INTO owners VALUES (?1, ?2, ?3)"
            " ON CONFLICT DO UPDATE SET session = ?2, nonce = ?3 WHERE nonce != ?3",
            (command.owner, index, command.nonce),
        )
        query = "SELECT session FROM owners WHERE name = ?"
        (number,) = self.store.execute(query, (command.owner,)).fetchone()
        self._sessions[command.owner] = number
        receipts = self.list_receipts(command.owner, 2**62, 1)
        sequence, receipt = receipts[0] if receipts else (0, None)
        return Session(number, receipt, sequence, list(self.runs.inboxes[command.owner]))

    def _apply_report(self, owner: str, report: Report) -> list[Outcome]:
        is_inquiry = owner in self._removed_owners and not report.session
        if is_inquiry and all(answer.is_query for answer in report.answers):
            return self.runs.apply_answers(owner, report.answers)
        if self._sessions.get(owner) != report.session or owner in self._removed_owners:
            raise ConflictError(f"session {report.session} is not the latest of {owner}")
        if not self.has_progress(owner, report.session, report.confirmed_position):
            raise ConflictError(f"the hub has lost a receipt of session {report.session}")
        for endorsement in report.endorsements:
            requests.decode_endorsement(endorsement)
        if report.schemas and any(get_owner(name) != owner for name in report.schemas):
            raise PermissionDeniedError(f"{owner} reported another hospital's dataset")
        position = (report.session, report.receipt_position)
        if report.receipt and position > self._receipt_positions.get(owner, (0, 0)):
            self._receipt_positions[owner] = position
            self.store.execute(
                "INSERT INTO receipts VALUES (NULL, ?, ?, ?, ?)",
                (owner, *position, encode(report.receipt)),
            )
        for name, schema in report.schemas.items():
            self.store.execute(
                "INSERT OR REPLACE INTO datasets VALUES (?, ?, ?)", (name, owner, encode(schema))
            )
        for budget in report.budgets:
            if get_owner(budget.dataset) == owner:
                self.store.execute(
                    "INSERT INTO budgets VALUES (?1, ?2) ON CONFLICT DO UPDATE SET budget = ?2",
                    (budget.dataset, encode(budget)),
                )
        for endorsement in report.endorsements:
            self.on_request_change(requests.apply_decision(self.store, owner, endorsement))
        if report.endorsements:
            self._load_last_integration_sequence()
        inbox = self.runs.inboxes[owner]
        open_run_count = len(inbox)
        outcomes = self.runs.apply_answers(owner, report.answers)
        self.answer_counts[owner] += open_run_count - len(inbox)
        return outcomes

    def _set_owner_removed(self, command: commands.SetOwnerRemoved) -> None:
        owner = command.owner
        if command.is_removed:
            self._removed_owners[owner] = "removed"
            self.store.execute("INSERT OR IGNORE INTO removed_owners VALUES (?)", (owner,))
            self.runs.exclude_owner(owner, "removed", command.refuses_deliveries)
            self.store.execute("UPDATE owners SET session = 0 WHERE name = ?", (owner,))
            if owner in self._sessions:
                self._sessions[owner] = 0
        else:
            self._removed_owners.pop(owner, None)
            self.store.execute("DELETE FROM removed_owners WHERE name = ?", (owner,))
