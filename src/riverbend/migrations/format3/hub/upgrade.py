"""Reads the state and the log of release 0.1.

Replicas have checkpoints at different entries, so converting the tables and then applying an old
command must give the same state as applying it under 0.1 and then converting. Partials and receipts
stay in the state until they are archived.
"""

import msgspec

from riverbend.migrations.format3.documents import RunDocument, get_owner
from riverbend.migrations.format3.hub.commands import Admission
from riverbend.migrations.format3.hub.owners import OwnerRecord, OwnerTable
from riverbend.migrations.format3.hub.receipts import ReceiptTable
from riverbend.migrations.format3.hub.requests import RequestTable, decode_endorsement
from riverbend.migrations.format3.hub.run import PENDING
from riverbend.migrations.format3.hub.runs import RunTable
from riverbend.migrations.format3.hub.verdicts import VerdictRule
from riverbend.migrations.format3.hub_calls import Answer
from riverbend.migrations.format3.store import Command, Store
from riverbend.protocol.encoding import Count, Name, Signed, decode, decode_union, encode

_REPLACED_NAMES = ("owners", "receipts", "runs", "closed_runs", "answers")
_DROPPED_NAMES = ("unfinished_runs", "integrations")
# A new database starts with empty stand-ins for the tables that the migration replaces.
OLD_TABLES = "".join(f"CREATE TABLE {name} (unused);" for name in _REPLACED_NAMES + _DROPPED_NAMES)
RENAMES = "".join(
    [f"ALTER TABLE {name} RENAME TO old_{name};" for name in _REPLACED_NAMES]
    + [f"DROP TABLE {name};" for name in _DROPPED_NAMES]
)


class WithdrawRequest(Command, frozen=True):
    """Withdraw a request if it is pending."""

    request_id: Name


class AdmitRun(Command, frozen=True):
    """Open a signed RunDocument."""

    run: Signed
    admitted_at: Count
    waited_milliseconds: Count = 0


class CloseRun(Command, frozen=True):
    """Exclude the owners that have not answered."""

    run_id: Name


class OpenSession(Command, frozen=True):
    """Start an owner's session, whose number is the command's index."""

    owner: Name
    nonce: bytes


class _Report(Command, frozen=True, tag="Report"):
    session: Count
    receipt: Signed | None
    receipt_position: Count
    endorsements: list[Signed]
    answers: list[Answer]
    schemas: dict[Name, msgspec.Raw]
    budgets: list[msgspec.Raw]
    confirmed_position: Count = 0


class ApplyReport(Command, frozen=True):
    """Apply an owner's receipt, decisions, answers and dataset information."""

    owner: Name
    report: _Report


class SetOwnerRemoved(Command, frozen=True):
    """Remove a hospital from the network, or admit it again."""

    owner: Name
    is_removed: bool


OldCommand = WithdrawRequest | AdmitRun | CloseRun | OpenSession | ApplyReport | SetOwnerRemoved


def _build_admission(command: AdmitRun) -> Admission:
    document = decode(command.run.payload, RunDocument)
    return Admission.from_document(
        command.run, document, command.admitted_at, command.waited_milliseconds
    )


def convert_old_tables(store: Store) -> None:
    """Move the rows of the tables that RENAMES has set aside, if they exist, into the new ones."""
    execute = store.execute
    if not execute("SELECT 1 FROM sqlite_schema WHERE name = 'old_runs'").fetchone():
        return
    if execute("SELECT COUNT(*) FROM old_owners").fetchone()[0]:
        _convert_owners(store)
        _convert_runs(store)
    for name in _REPLACED_NAMES:
        execute(f"DROP TABLE old_{name}")


def _convert_owners(store: Store) -> None:
    for name, session, nonce, position in store.execute(
        "SELECT name, session, nonce, (SELECT MAX(position) FROM old_receipts"
        " WHERE owner = name AND session = old_owners.session) FROM old_owners"
    ):
        record = OwnerRecord(session, nonce, report_number=position or 0)
        store.execute("INSERT INTO owners VALUES (?, ?)", (name, encode(record)))
    rows = store.execute("SELECT sequence, owner, receipt FROM old_receipts")
    store.execute_many(
        "INSERT INTO receipts VALUES (?, ?, ?)",
        ((sequence, owner, encode(receipt)) for sequence, owner, receipt in rows),
    )


def _convert_runs(store: Store) -> None:
    store.execute("CREATE INDEX old_answers_by_run ON old_answers (run)")
    runs = RunTable(store, lambda _: None)
    for document, admitted_at, waited_milliseconds, sequence, request_sequence in store.execute(
        "SELECT document, admitted_at, waited_milliseconds, old_runs.sequence, requests.sequence"
        " FROM old_runs CROSS JOIN requests ON requests.id = request_id ORDER BY old_runs.sequence"
    ):
        command = AdmitRun(decode(document, Signed), admitted_at, waited_milliseconds)
        run = runs.add_run(_build_admission(command), request_sequence)
        query = "SELECT owner_index, state, partial FROM old_answers WHERE run = ? ORDER BY id"
        for owner_index, answer, partial in store.execute(query, (sequence,)).fetchall():
            runs.record_answer(run, run.owners[owner_index], answer, partial)
        runs.save_changes()
    store.set_setting("last_inherited_sequence", runs.last_sequence)


class OldLog:
    """Applies commands as release 0.1 did."""

    def __init__(
        self,
        owners: OwnerTable,
        receipts: ReceiptTable,
        requests: RequestTable,
        runs: RunTable,
        verdicts: VerdictRule,
    ) -> None:
        self._owners = owners
        self._receipts = receipts
        self._requests = requests
        self._runs = runs
        self._verdicts = verdicts

    def apply_command(self, index: int, command: OldCommand) -> None:
        """Apply one command. Its proposer has exited, so there is no result."""
        match command:
            case ApplyReport():
                self._apply_report(command.owner, command.report)
            case AdmitRun():
                self._admit_run(_build_admission(command))
            case CloseRun():
                if run := self._runs.running.get(command.run_id):
                    for owner in run.list_owners(PENDING):
                        self._runs.record_answer(run, owner, "deadline")
            case WithdrawRequest():
                if self._requests.find_state(command.request_id) == "pending":
                    self._requests.set_outcome(command.request_id, "withdrawn")
            case OpenSession():
                record = self._owners.records.get(command.owner)
                is_new = record is None or record.nonce != command.nonce
                if is_new and command.owner not in self._owners.removed_names:
                    self._set_record(command.owner, OwnerRecord(index, command.nonce))
            case SetOwnerRemoved():
                self._owners.set_removed(command.owner, command.is_removed)
                if command.is_removed:
                    self._verdicts.exclude_owner(command.owner, undelivered_answer="lost")
                    if record := self._owners.records.get(command.owner):
                        self._set_record(command.owner, OwnerRecord(0, record.nonce))

    def _set_record(self, owner: str, record: OwnerRecord) -> None:
        self._owners.records[owner] = record
        self._owners.unsaved_names.add(owner)

    def _admit_run(self, admission: Admission) -> None:
        if not self._runs.find_entry(admission.run_id):
            quota = self._requests.load_quota(admission.request_id)
            quota.count_run()
            self._requests.save_quota(quota)
            run = self._runs.add_run(admission, quota.sequence)
            self._runs.exclude_owners(run, quota.revoked_owners, self._owners.removed_names)
            self._verdicts.inherit_runs()

    def _apply_report(self, owner: str, report: _Report) -> None:
        record = self._owners.records.get(owner)
        if (
            record is None
            or record.session != report.session
            or record.report_number < report.confirmed_position
            or owner in self._owners.removed_names
            or any(get_owner(dataset) != owner for dataset in report.schemas)
        ):
            return
        request_ids = [decode_endorsement(item)[1].request_id for item in report.endorsements]
        if report.receipt and report.receipt_position > record.report_number:
            record.report_number = report.receipt_position
            self._set_record(owner, record)
            self._receipts.add_receipt(owner, encode(report.receipt))
        for dataset, schema in report.schemas.items():
            self._owners.set_schema(dataset, schema)
        for budget in report.budgets:
            dataset = decode_union(bytes(budget), list[object])[0]
            self._owners.set_budget(owner, dataset, budget)
        for request_id, endorsement in zip(request_ids, report.endorsements, strict=True):
            self._requests.record_decision(owner, endorsement)
            if entry := self._requests.derive_outcome(request_id):
                self._requests.set_outcome(request_id, entry.outcome)
        for answer in report.answers:
            run = self._runs.unfinished.get(answer.run_id)
            if run and owner in run.owners:
                self._verdicts.record_answer(run, owner, answer, answer.partial or None)
