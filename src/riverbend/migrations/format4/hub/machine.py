"""The hub's replicated state machine. It reads no clock, and a refusal changes nothing."""

import apsw

from riverbend.migrations.format4.hub.owners import OwnerTable
from riverbend.migrations.format4.hub.recovery.generations import Generations
from riverbend.migrations.format4.hub.recovery.results import ResultRecovery
from riverbend.migrations.format4.hub.requests import RequestTable
from riverbend.migrations.format4.hub.votes import VoteTable
from riverbend.migrations.format4.store import Store
from riverbend.migrations.format5.closures import PENDING
from riverbend.migrations.format5.documents import get_owner
from riverbend.migrations.format5.hub import commands
from riverbend.migrations.format5.hub import machine as format5
from riverbend.migrations.format5.hub.blobs import BlobTable
from riverbend.migrations.format5.hub.machine import _CACHE_KIBIBYTES, _catch_refusal
from riverbend.migrations.format5.hub.receipts import ReceiptTable
from riverbend.migrations.format5.hub.requests import RunQuota
from riverbend.migrations.format5.hub.run import ClockReading
from riverbend.migrations.format5.hub.runs import RunEntry, RunTable
from riverbend.migrations.format5.hub.verdicts import VerdictRule
from riverbend.migrations.format5.hub.votes import DecisionRecord
from riverbend.migrations.format5.hub_calls import (
    STALE_MEMBERSHIP_MESSAGE,
    Outcome,
    Report,
    Session,
)
from riverbend.migrations.format5.items import Item
from riverbend.migrations.format5.network_records import MembershipDocument
from riverbend.migrations.format5.store import StoreRevocations
from riverbend.protocol.encoding import decode, decode_union
from riverbend.system.errors import (
    ConflictError,
    OverloadedError,
    PermissionDeniedError,
    UnavailableError,
)


def _list_decision_records(owner: str, report: Report) -> list[DecisionRecord]:
    """Return the records in report about owner's own datasets."""
    records = [DecisionRecord.from_endorsement(signed) for signed in report.endorsements]
    records += [DecisionRecord.from_veto(*veto) for veto in report.vetoes]
    return [record for record in records if get_owner(record.dataset) == owner]


class HubState(format5.HubState):
    """The methods that format 5 changed."""

    requests: RequestTable
    results: ResultRecovery

    def open(self, database: apsw.Connection) -> None:
        """Attach to a database with the tables of schema.py."""
        # A burst inserts into the indexes of runs and receipts at random.
        database.execute(f"PRAGMA cache_size = -{_CACHE_KIBIBYTES}")
        self.store = store = Store(database)
        notify_owner = self.on_owner_change
        self.blobs = BlobTable(store)
        self.owners = OwnerTable(store)
        self.receipts = ReceiptTable(store, self.blobs)
        self.requests = RequestTable(store)
        self.votes = VoteTable(store, self.owners, self.on_request_change, notify_owner)
        self.runs = RunTable(store, self.on_run_change)
        self.verdicts = VerdictRule(self.runs, self.owners, notify_owner)
        self.results = ResultRecovery(
            store, self.blobs, self.requests, self.votes, self.runs, self.verdicts, notify_owner
        )
        self.generations = Generations(
            store, self.owners, self.votes, self.verdicts, self.results, notify_owner
        )

    def begin_epoch(self, is_history_lost: bool = False) -> None:
        """Distrust the log: a majority of the disks may have returned to a backup.

        is_history_lost is True if that is known. The epoch may otherwise follow a mere power loss.
        """
        self.blobs.close_stores()
        self.generations.end_generation(is_history_lost)
        self._save_changes()
        self.on_epoch()

    def _apply_command(self, index: int, encoded_command: bytes) -> object:
        command = decode_union(encoded_command, commands.HubCommand)
        if isinstance(command, commands.FencedCommand):
            self.blobs.check_session(command.store)
        match command:
            case commands.ApplyBatch():
                return self._apply_batch(command)
            case commands.ConfirmOutcomes():
                for run_id, closure in command.closures:
                    self.verdicts.finalize_run(run_id, closure)
                for request_id in command.request_ids:
                    self.votes.confirm_outcome(request_id)
            case commands.StartSession():
                return self._open_session(index, command)
            case commands.AddRequest():
                self._add_request(command)
            case commands.StartWithdrawal():
                self._withdraw_request(command.request_id)
            case commands.OpenStore():
                self.blobs.open_store(command)
                self.generations.start_generation(command.incarnation)
            case commands.ShareDeadlines():
                self.on_deadlines(command)
            case commands.CommitArchive():
                self._commit_archive(command)
            case commands.DrawChangeNumber():
                return self.owners.draw_membership_number(command.started_at)
            case commands.StoreMembership():
                self._store_membership(command)
            case commands.StoreCatalog():
                self.owners.merge_catalog(command.catalog, command.signer)
            case StoreRevocations():
                self._store_revocations(command.revocations)
                self.store.set_setting("is_list_republished", True)
            case _:
                return self._apply_recovery_command(command)
        return None

    def _apply_recovery_command(self, command: commands.RecoveryCommand) -> object:
        match command:
            case commands.EndSyncWindow():
                self.generations.end_sync_window()
            case commands.MergeNetworkRecords():
                self.generations.merge_network_records(command)
                self._store_revocations(command.revocations)
                for item in command.catalogs:
                    _catch_refusal(self.owners.merge_catalog, item.catalog, item.signer)
                return self.owners.get_network_records()
            case commands.ReopenRun():
                if error := self.generations.find_access_error():
                    raise error
                self.results.reopen_run(command, self.generations.current)
            case commands.DropBlob():
                return self._drop_blob(command.blob_id, command.offset, command.end_offset)
        return None

    def _admit_run(
        self, admission: commands.Admission, quotas: dict[str, RunQuota], clock: ClockReading
    ) -> RunEntry:
        if entry := self.runs.find_entry(admission.run_id):
            if entry.fingerprint != admission.fingerprint:
                raise ConflictError(
                    f"the idempotency_key already names run {admission.run_id}, which has other "
                    "parameters, datasets or epsilon"
                )
            return entry
        request_id, generations = admission.request_id, self.generations
        if request_id not in quotas:
            quotas[request_id] = self.requests.load_quota(request_id)
        quota = quotas[request_id]
        is_pending = quota.state == "pending"
        outcome_error = generations.find_outcome_error(request_id) if is_pending else None
        if error := outcome_error or generations.find_key_error(admission):
            raise error
        if admission.attempt_id:
            self.requests.check_attempt(admission.attempt_id, quota.state)
        run = self.verdicts.open_run(admission, quota, generations.current, clock)
        return RunEntry(run.researcher, admission.fingerprint, [], run)

    def _withdraw_request(self, request_id: str) -> None:
        # A veto would outrank a rejection that the hub has shown and lost.
        error = self.generations.find_absence_error(self.votes.get_votes(request_id))
        if error and self.requests.find_state(request_id) == "pending":
            raise error
        self.votes.cancel_request(request_id, "withdrawn")

    def _open_session(self, index: int, command: commands.StartSession) -> Session:
        """Return the session without its receipt."""
        if not self.generations.current:
            raise UnavailableError("the hub has restarted since the proposal")
        owner = command.leader.group
        record = self.owners.open_session(command.leader, command.nonce, index)
        self.on_owner_change(owner)
        run_ids = sorted(
            run.id
            for run in self.runs.unfinished.values()
            if owner in run.owners and run.get_answer(owner) == PENDING
        )
        generation = self.generations.current
        return Session(record.session, generation, record.copy_state, open_run_ids=run_ids)

    def _store_membership(self, command: commands.StoreMembership) -> None:
        number = decode(command.membership.payload, MembershipDocument).number
        if number > self.store.get_setting("last_change_number"):
            raise ConflictError(STALE_MEMBERSHIP_MESSAGE)
        # The revocation can return between the replica's check and this entry.
        if command.admin and self.store.revocations.is_revoked(command.admin):
            raise PermissionDeniedError(f"the certificate of {command.admin.name} is revoked")
        self.generations.merge_membership(command.membership, command.admin)

    def _apply_report(
        self,
        logged: commands.LoggedReport | commands.LoggedReturn,
        adopted_items: list[Item | None],
    ) -> list[Outcome]:
        """Append the items that the state now references to adopted_items."""
        if isinstance(logged, commands.LoggedReturn):
            self.results.merge_records(logged, adopted_items)
            return []
        owner, report = logged.owner, logged.report
        record = self.owners.get_session(owner, report.session)
        if report.number > record.report_number + 1:
            # Its receipt would leave a gap in the hub's copy of the ledger. This error makes the
            # owner repeat it on the same connection, and so in order.
            raise OverloadedError(f"report {record.report_number + 1} of {owner} is not applied")
        if report.number > record.report_number:
            self._apply_ledger_changes(logged)
            adopted_items.append(logged.receipt)
            record.report_number = report.number
            self.owner_loads[owner] = report.load
            self.on_report(owner)
            if record.has_returned_records:
                record.records_version = max(record.records_version, report.records_version)
            self.owners.unsaved_names.add(owner)
        inbox = self.runs.inboxes[owner]
        open_run_count = len(inbox)
        outcomes = []
        for answer, partial in zip(report.answers, logged.partials, strict=True):
            outcome, is_adopted = self.verdicts.apply_answer(owner, answer, partial)
            outcomes.append(outcome)
            if is_adopted:
                adopted_items.append(partial)
        self.answer_counts[owner] += open_run_count - len(inbox)
        return outcomes

    def _apply_ledger_changes(self, logged: commands.LoggedReport) -> None:
        owner, report = logged.owner, logged.report
        if report.schemas and any(get_owner(name) != owner for name in report.schemas):
            raise PermissionDeniedError(f"{owner} reported another hospital's dataset")
        records = _list_decision_records(owner, report)
        if logged.receipt is not None:
            self.receipts.add_receipt(owner, logged.receipt)
            if self.owners.is_synced(owner) and not self.owners.records[owner].origins:
                # The first receipts of a ledger are no whole copy of it until is_complete.
                self.owners.set_copy_state(owner, "rebooted")
            if not self.owners.is_synced(owner):
                self.votes.delete_records(owner, report.first_position)
        for dataset, schema in report.schemas.items():
            self.owners.set_schema(dataset, schema)
        for dataset, publication_id in report.publication_ids.items():
            self.owners.set_publication_id(owner, dataset, publication_id)
        for budget in report.budgets:
            self.owners.set_budget(owner, budget.dataset, budget)
        owner_record = self.owners.records[owner]
        owner_record.loss_position = report.loss_position
        for record in records:
            self.votes.add_record(record)
            if record.kind == "approval" and 0 < report.loss_position < record.position:
                self.votes.add_renewal(record)
        if report.is_complete:
            owner_record.acknowledged_origins = [report.ledger_origin, *report.lost_origins]
            self.owners.set_copy_state(owner, "confirmed")
            self.owners.add_origins(owner, [report.ledger_origin])
            self.votes.recount_votes(owner)
            self.on_owner_change(owner)
