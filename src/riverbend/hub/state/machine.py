"""The hub's replicated state machine. It reads no clock, and a refusal changes nothing."""

import collections
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import apsw

from riverbend.hub.blobs.format import Item
from riverbend.hub.state import commands
from riverbend.hub.state.attempts import AttemptTable
from riverbend.hub.state.ballots import Ballot, BallotTable
from riverbend.hub.state.blobs import BlobTable
from riverbend.hub.state.comments import CommentTable
from riverbend.hub.state.durability import clear_durable_changes, is_catalog_durable
from riverbend.hub.state.owners import OwnerRecord, OwnerTable
from riverbend.hub.state.prices import PriceTable
from riverbend.hub.state.receipts import ReceiptTable
from riverbend.hub.state.recovery.departures import DepartureRecovery
from riverbend.hub.state.recovery.generations import Generations
from riverbend.hub.state.recovery.results import ResultRecovery
from riverbend.hub.state.requests import RequestTable, RunQuota
from riverbend.hub.state.run import ClockReading, Run, decode_deliveries
from riverbend.hub.state.runs import RunEntry, RunTable
from riverbend.hub.state.verdicts import VerdictRule
from riverbend.hub.state.votes import DecisionRecord, VoteTable
from riverbend.node.store import Store, StoreRevocations
from riverbend.protocol.ballots import DEFAULT_CONTRIBUTORS, BallotStatus
from riverbend.protocol.closures import PENDING
from riverbend.protocol.documents import RequestDocument, compute_request_id, get_owner
from riverbend.protocol.encoding import decode, decode_union
from riverbend.protocol.hub_calls import (
    STALE_MEMBERSHIP_MESSAGE,
    Attempt,
    Outcome,
    OwnerLoad,
    Report,
    Session,
)
from riverbend.protocol.network_records import MembershipDocument
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.identity import RevocationList

_CACHE_KIBIBYTES = 64 * 1024
Result = TypeVar("Result")
AdmissionResult = RunEntry | BallotStatus | RiverbendError


class BatchResult(NamedTuple):
    """The results of an ApplyBatch, parallel to its admissions and to its groups of reports."""

    admissions: list[AdmissionResult]
    report_groups: list[list[list[Outcome] | RiverbendError] | RiverbendError]


def _catch_refusal(function: Callable[..., Result], *arguments: object) -> Result | RiverbendError:
    try:
        return function(*arguments)
    except RiverbendError as error:
        return error.with_traceback(None)


def _check_fingerprint(admission: commands.Admission, fingerprint: bytes) -> None:
    if fingerprint != admission.fingerprint:
        raise ConflictError(
            f"the idempotency_key already names run {admission.run_id}, which has other "
            "parameters, datasets or epsilon"
        )


def _list_decision_records(owner: str, report: Report) -> list[DecisionRecord]:
    """Return the records in report about owner's own datasets, in the order of its ledger."""
    records = [DecisionRecord.from_endorsement(signed) for signed in report.endorsements]
    records += [DecisionRecord.from_veto(*veto) for veto in report.vetoes]
    records.sort(key=lambda record: record.position)
    return [record for record in records if get_owner(record.dataset) == owner]


class HubState:
    """Request outcomes, runs, and what each owner has reported."""

    store: Store

    def __init__(self) -> None:
        # Called when an attempt at a run enters a phase.
        self.on_run_change: Callable[[Run], None] = lambda _: None
        # Called with the id of a request that may have changed.
        self.on_request_change: Callable[[str], None] = lambda _: None
        # Called with an owner whose session, or anything but the runs that it pulls, has changed.
        self.on_owner_change: Callable[[str], None] = lambda _: None
        self.on_epoch: Callable[[], None] = lambda: None
        self.on_deadlines: Callable[[commands.ShareDeadlines], None] = lambda _: None
        self.on_ballot_end: Callable[[Ballot], None] = lambda _: None
        # The runs that each owner has answered since this process started. It decides nothing here.
        self.answer_counts: collections.Counter[str] = collections.Counter()
        # The same holds for each owner's last Report.load, and its last LoggedReport.escrow_window.
        self.owner_loads: dict[str, OwnerLoad] = collections.defaultdict(OwnerLoad)
        self.escrow_windows: dict[str, int] = {}
        self.on_report: Callable[[str], None] = lambda _: None

    def open(self, database: apsw.Connection) -> None:
        """Attach to a database with the tables of migrations/hub_schema.py."""
        # A burst inserts into the indexes of runs and receipts at random.
        database.execute(f"PRAGMA cache_size = -{_CACHE_KIBIBYTES}")
        self.store = store = Store(database)
        notify_owner = self.on_owner_change
        self.blobs = BlobTable(store)
        self.owners = OwnerTable(store)
        self.receipts = ReceiptTable(store, self.blobs)
        self.requests = RequestTable(store)
        self.attempts = AttemptTable(store)
        self.comments = CommentTable(store, self.owners, self._add_request, notify_owner)
        self.votes = VoteTable(store, self.owners, self.on_request_change, notify_owner)
        self.runs = RunTable(store, self._handle_run_change)
        self.prices = PriceTable(store, self.owners, self.requests, self.runs)
        self.runs.on_answer = self.prices.record_answer
        self.ballots = BallotTable(store, self.prices, self.runs, notify_owner)
        self.verdicts = VerdictRule(self.runs, self.owners, notify_owner)
        self.results = ResultRecovery(
            store, self.blobs, self.requests, self.votes, self.runs, self.verdicts, notify_owner
        )
        self.departures = DepartureRecovery(store, self.owners, self.votes)
        self.generations = Generations(
            store, self.owners, self.votes, self.verdicts, self.results, notify_owner
        )

    def _handle_run_change(self, run: Run) -> None:
        self.prices.record_run_change(run)
        self.ballots.record_run_change(run)
        self.on_run_change(run)

    def observe_membership(self, index: int) -> None:
        """Accept only the blobs whose copies were counted under the membership at index."""
        self.blobs.membership_index = index

    def begin_epoch(self, is_history_lost: bool = False) -> None:
        """Distrust the log: a majority of the disks may have returned to a backup.

        is_history_lost is True if that is known. The epoch may otherwise follow a mere power loss.
        """
        self.blobs.close_stores()
        self.attempts.delete_refusals()
        for ballot in self.ballots.delete_ballots():
            self.on_ballot_end(ballot)
        # A revocation that a hospital has returned records no departure by itself.
        self.departures.record_departures()
        self.generations.end_generation(is_history_lost)
        self._save_changes()
        self.on_epoch()

    def apply(self, index: int, command: bytes) -> object:
        """Apply one command. A refusal is returned as a RiverbendError."""
        # That of the command, if it has one.
        self._clock = ClockReading()
        result = _catch_refusal(self._apply_command, index, command)
        self._end_ballots()
        self._save_changes()
        return result

    def _save_changes(self) -> None:
        self.runs.save_changes()
        self.ballots.save_changes()

    def flush(self) -> None:
        """Write what is kept only in memory until a checkpoint."""
        self.runs.flush()
        self.receipts.save_changes()
        self.owners.save_changes()
        self.prices.flush()
        self.ballots.flush()
        self.store.flush_tables()

    def _apply_command(self, index: int, encoded_command: bytes) -> object:
        command = decode_union(encoded_command, commands.HubCommand)
        if isinstance(command, commands.FencedCommand):
            self.blobs.check_session(command.store)
        match command:
            case commands.ApplyBatch():
                return self._apply_batch(command)
            case commands.ConfirmOutcomes():
                for run_id, signature in command.signatures:
                    if run := self.runs.closed.get(run_id):
                        self.results.announce_closure(run)
                        self.verdicts.finalize_run(run, command.certificate, signature)
                for request_id in command.request_ids:
                    self.votes.confirm_outcome(request_id)
            case commands.StartSession():
                return self._open_session(index, command)
            case commands.AddRequest():
                self._add_request(command)
            case commands.RefuseRunAttempts():
                return self._refuse_attempts(command)
            case commands.StartWithdrawal():
                self._withdraw_request(command.request_id)
            case commands.OpenStore():
                self.blobs.open_store(command)
                self.generations.start_generation(command.incarnation)
                self.generations.record_kept_revocations(command.revocations)
                self._store_revocations(command.revocations)
            case commands.ShareDeadlines():
                self.on_deadlines(command)
            case commands.EndWaits():
                self._clock = command.clock
                self.prices.expire_holds(command.expired_holds)
                self.ballots.end_waits(command)
            case commands.ReleaseHolds():
                self.prices.release_holds(command.run_ids)
            case commands.CommitArchive():
                self._commit_archive(command)
            case commands.DrawChangeNumber():
                return self.owners.draw_membership_number(command.started_at)
            case commands.StoreMembership():
                self._store_membership(command)
            case commands.StoreCatalog():
                self.owners.publish_catalog(command.catalog, command.signer)
            case commands.StoreComment() | commands.MergeComments() | commands.ConfirmComments():
                self.comments.apply_command(command)
            case StoreRevocations():
                self._store_revocations(command.revocations)
                self.generations.resolve_removals()
                self.departures.record_departures()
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
                self.departures.merge_departures(command.departures)
                for item in command.catalogs:
                    arguments = item.catalog, item.signer, command.uncertain_catalog_ids
                    _catch_refusal(self.owners.merge_catalog, *arguments)
                return self.owners.get_network_records()
            case commands.ReopenRun():
                if error := self.generations.find_access_error():
                    raise error
                generations = self.generations
                self.results.resume_run(
                    command, generations.current, generations.find_resumption_error
                )
            case commands.DropBlob():
                return self._drop_blob(command.blob_id, command.offset, command.end_offset)
        return None

    def _apply_batch(self, batch: commands.ApplyBatch) -> BatchResult:
        self.blobs.count_batch(batch.store, batch.number)
        self._clock = batch.clock
        for run_id in batch.expired_run_ids:
            self.verdicts.expire_run(run_id)
        admissions = self._admit_runs(batch) if batch.admissions else []
        groups = [_catch_refusal(self._apply_report_group, item) for item in batch.report_groups]
        return BatchResult(admissions, groups)

    def _admit_runs(self, batch: commands.ApplyBatch) -> list[AdmissionResult]:
        if error := self.generations.find_access_error():
            return [error] * len(batch.admissions)
        quotas: dict[str, RunQuota] = {}
        stored_ids = self.runs.list_stored_ids([item.run_id for item in batch.admissions])
        results = [
            _catch_refusal(self._admit_run, item, stored_ids, quotas) for item in batch.admissions
        ]
        for quota in quotas.values():
            self.requests.save_quota(quota)
        return results

    def _admit_run(
        self, admission: commands.Admission, stored_ids: set[str], quotas: dict[str, RunQuota]
    ) -> RunEntry | BallotStatus:
        run_id, terms = admission.run_id, admission.terms
        is_known = run_id in stored_ids or run_id in self.runs.unfinished
        if is_known and (entry := self.runs.find_entry(run_id)):
            _check_fingerprint(admission, entry.fingerprint)
            return entry
        quota = self._check_admission(admission, quotas)
        if ballot := self.ballots.ballots.get(run_id):
            _check_fingerprint(admission, ballot.admission.fingerprint)
            return ballot.build_status()
        is_plain = admission.min_contributors in (DEFAULT_CONTRIBUTORS, 1)
        if terms and is_plain and self.prices.fits_plainly(run_id, terms):
            self.prices.add_price(run_id, terms, dict.fromkeys(terms.datasets, terms.epsilon))
        elif terms:
            exclusions = self.verdicts.list_exclusions(admission.owners, quota)
            ballot = self.ballots.build_ballot(admission, exclusions)
            if ballot.is_refused() or not ballot.is_decided():
                self.ballots.add_ballot(ballot)
                # Even a refusal is final only at the end of this command.
                return BallotStatus(ballot.number, False, ballot.list_answers())
            return self._open_agreed_run(ballot, quota)
        return self._open_run(admission, quota)

    def _open_run(self, admission: commands.Admission, quota: RunQuota) -> RunEntry:
        run = self.verdicts.open_run(admission, quota, self.generations.current, self._clock)
        return RunEntry(run.researcher, admission.fingerprint, [], run)

    def _open_agreed_run(self, ballot: Ballot, quota: RunQuota) -> RunEntry:
        admission = ballot.admission
        self.prices.add_price(admission.run_id, ballot.terms, {})
        for dataset, charges in ballot.get_charges().items():
            self.prices.add_charges(admission.run_id, dataset, charges)
        entry = self._open_run(admission, quota)
        assert entry.unfinished
        self.verdicts.exclude_owners(entry.unfinished, ballot.get_exclusions())
        self.ballots.block_run(ballot, entry.unfinished)
        return entry

    def _end_ballots(self) -> None:
        """Refuse or admit the run of each decided ballot."""
        for ballot in self.ballots.take_decided_ballots():
            if not ballot.is_refused():
                # After an error here, the submitter's repetition gets the same one.
                _catch_refusal(self._admit_decided_run, ballot)
            if ballot.is_refused():
                # No delayed copy of the submission may be admitted after its refusal.
                self.attempts.refuse_attempts(ballot.admission.run_id, self.generations.current)
            self.on_ballot_end(ballot)

    def _admit_decided_run(self, ballot: Ballot) -> None:
        admission = ballot.admission
        if self.runs.find_entry(admission.run_id) or self.generations.find_access_error():
            return
        quota = self._check_admission(admission, {})
        # A revocation or a removal can follow a hospital's agreement.
        exclusions = self.verdicts.list_exclusions(admission.owners, quota)
        for owner, position in zip(admission.owners, ballot.positions.values(), strict=True):
            position.answer = exclusions.get(owner, position.answer)
        if not ballot.is_refused():
            self._open_agreed_run(ballot, quota)
            self.requests.save_quota(quota)

    def _check_admission(
        self, admission: commands.Admission, quotas: dict[str, RunQuota]
    ) -> RunQuota:
        """Return the quota of a new run's request, which quotas caches, or raise its refusal."""
        request_id, generations = admission.request_id, self.generations
        if request_id not in quotas:
            quotas[request_id] = self.requests.load_quota(request_id)
        quota = quotas[request_id]
        is_pending = quota.state == "pending"
        if is_pending and (outcome_error := generations.find_outcome_error(request_id)):
            raise outcome_error
        if error := generations.find_key_error(admission):
            raise error
        if is_pending:
            self.attempts.refuse_attempts(admission.run_id, generations.current)
        elif quota.state == "integrated":
            if error := generations.find_quota_error(admission):
                raise error
            if admission.attempt_id:
                attempt = Attempt.from_id(admission.attempt_id)
                self.attempts.check_attempt(admission.run_id, attempt, generations.current)
        quota.check_run(admission.researcher, admission.is_counted)
        return quota

    def _refuse_attempts(self, command: commands.RefuseRunAttempts) -> Attempt | None:
        if self.runs.find_entry(command.run_id):
            return None
        if error := self.generations.find_unknown_key_error(command.owners):
            raise error
        generation = self.generations.current
        return self.attempts.refuse_attempts(command.run_id, generation, command.next_number)

    def _add_request(self, command: commands.AddRequest) -> None:
        request_id = compute_request_id(command.request.payload)
        request = decode(command.request.payload, RequestDocument)
        approvals = list(map(DecisionRecord.from_endorsement, command.endorsements))
        if not self.requests.find_state(request_id):
            if not command.is_returned and (name := self.requests.find_unknown_dataset(request)):
                error = self.generations.find_omission_error([get_owner(name)])
                raise error or InvalidRequestError(f"unknown dataset {name!r}")
            if command.is_returned:
                self.generations.expect_owners(map(get_owner, request.draft.datasets))
            self.requests.add_request(command.request, request, command.submitted_at)
            # The votes on a request that the hub has lost can arrive before it.
            self.votes.update_decisions(request_id, request.draft.datasets)
        if approvals:
            self.votes.adopt_integration(request_id, approvals)
        elif command.outcome:
            self.votes.set_outcome(request_id, command.outcome)

    def _withdraw_request(self, request_id: str) -> None:
        # A veto would outrank a rejection that the hub has shown and lost.
        error = self.generations.find_vote_error(request_id)
        if error and self.requests.find_state(request_id) == "pending":
            raise error
        self.votes.cancel_request(request_id, "withdrawn")
        self.votes.reopen_approvals(request_id)

    def _reopen_approvals(self, request_ids: list[str]) -> None:
        for request_id in request_ids:
            if not self.generations.find_vote_error(request_id):
                self.votes.reopen_approvals(request_id)

    def _open_session(self, index: int, command: commands.StartSession) -> Session:
        """Return the session without its receipt."""
        if not self.generations.current:
            raise UnavailableError("the hub has restarted since the proposal")
        owner = command.leader.group
        record = self.owners.open_session(command.leader, command.nonce, index)
        self.departures.cancel_departure(command.leader)
        self.on_owner_change(owner)
        run_ids = sorted(
            run.id
            for run in self.runs.unfinished.values()
            if owner in run.owners and run.get_answer(owner) == PENDING
        )
        fields = record.session, self.generations.current, record.copy_state
        version = self.owners.get_network_records().version
        return Session(*fields, open_run_ids=run_ids, records_version=version)

    def _store_membership(self, command: commands.StoreMembership) -> None:
        number = decode(command.membership.payload, MembershipDocument).number
        if number > self.store.get_setting("last_change_number"):
            raise ConflictError(STALE_MEMBERSHIP_MESSAGE)
        # The revocation can return between the replica's check and this entry.
        if command.admin and self.store.revocations.is_revoked(command.admin):
            raise PermissionDeniedError(f"the certificate of {command.admin.name} is revoked")
        self.generations.merge_membership(command.membership, command.admin)
        self.departures.record_departures()

    def _store_revocations(self, revocations: RevocationList) -> None:
        previous_number = self.store.revocations.number
        self.store.store_revocations(StoreRevocations(revocations))
        if self.store.revocations.number != previous_number:
            self.owners.advance_records_version()

    def _apply_report_group(self, encoded_group: bytes) -> list[list[Outcome] | RiverbendError]:
        group = decode(encoded_group, commands.ReportGroup)
        if group.blob:
            self.blobs.check_quorum(group.blob)
            self.blobs.check_offset(group.blob)
            self.blobs.add_blob(group.blob, group.extent_count)
        results: list[list[Outcome] | RiverbendError] = []
        refused_items: list[Item | None] = []
        for logged in group.reports:
            if isinstance(logged, commands.LoggedReturn):
                results.append(self._apply_return(logged, refused_items))
                continue
            try:
                results.append(self._apply_report(logged, refused_items))
            except RiverbendError as error:
                results.append(error.with_traceback(None))
                refused_items += logged.list_items()
        self.blobs.erase_items(refused_items)
        return results

    def _apply_return(
        self, logged: commands.LoggedReturn, refused_items: list[Item | None]
    ) -> list[Outcome] | RiverbendError:
        adopted_items: list[Item | None] = []
        error = _catch_refusal(self.results.merge_records, logged, adopted_items)
        refused_items += set(logged.list_items()).difference(adopted_items)
        return error or []

    def _apply_report(
        self, logged: commands.LoggedReport, refused_items: list[Item | None]
    ) -> list[Outcome]:
        """Append the items that the state does not reference to refused_items, or raise."""
        owner = logged.owner
        record = self.owners.get_session(owner, logged.session)
        if logged.number > record.report_number + 1:
            # Its receipt would leave a gap in the hub's copy of the ledger. This error makes the
            # owner repeat it on the same connection, and so in order.
            raise OverloadedError(f"report {record.report_number + 1} of {owner} is not applied")
        if logged.number > record.report_number:
            self._apply_ledger_changes(logged, record)
            record.report_number = logged.number
            self.owner_loads[owner] = logged.load
            if logged.escrow_window:
                self.escrow_windows[owner] = logged.escrow_window
            if logged.votes:
                self.ballots.apply_votes(owner, logged.votes)
            self.on_report(owner)
            has_new_version = logged.records_version > record.records_version
            if record.has_returned_records and has_new_version:
                record.records_version = logged.records_version
                clear_durable_changes(self.owners)
                self._confirm_catalogs()
            # A sync, a departure or a durable removal can leave only the approvers to ask.
            is_complete = logged.changes is not None and logged.changes.is_complete
            if (has_new_version or is_complete) and self.owners.removed_names:
                self._reopen_approvals(self.votes.list_cancelled_ids())
            self.owners.unsaved_names.add(owner)
        elif logged.receipt:
            refused_items.append(decode_union(logged.receipt, Item))
        refused_deliveries: list[bytes] = []
        inbox = self.runs.inboxes[owner]
        open_run_count = len(inbox)
        outcomes = self.verdicts.apply_answers(logged, refused_deliveries)
        self.answer_counts[owner] += open_run_count - len(inbox)
        if refused_deliveries:
            refused_items += (item.partial for item in decode_deliveries(refused_deliveries))
        return outcomes

    def _confirm_catalogs(self) -> None:
        for request_id, version in sorted(self.owners.catalog_versions.items()):
            if is_catalog_durable(self.owners, version, self.votes.get_votes(request_id)):
                self.owners.confirm_catalog(request_id)

    def _apply_ledger_changes(
        self, logged: commands.LoggedReport, owner_record: OwnerRecord
    ) -> None:
        owner, report = logged.owner, logged.changes
        if report and any(get_owner(name) != owner for name in report.schemas):
            raise PermissionDeniedError(f"{owner} reported another hospital's dataset")
        # This can raise too, so it precedes every change.
        records = _list_decision_records(owner, report) if report else []
        if logged.receipt:
            self.receipts.add_receipt(owner, logged.receipt)
            if owner_record.copy_state == "confirmed" and not owner_record.origins:
                # The first receipts of a ledger are no whole copy of it until is_complete.
                self.owners.set_copy_state(owner, "rebooted")
            if owner_record.copy_state != "confirmed":
                self.votes.delete_records(owner, logged.first_position)
        self.owners.set_budgets(logged.budgets)
        self.prices.record_budgets(logged.plain_limits)
        if logged.last_loss or owner_record.loss_position or owner_record.loss_hash:
            self.owners.set_last_loss(owner, *(logged.last_loss or (0, b"")))
        if report:
            self._apply_changes(owner, report, records)

    def _apply_changes(self, owner: str, report: Report, records: list[DecisionRecord]) -> None:
        for dataset, schema in report.schemas.items():
            self.owners.set_schema(dataset, schema)
        for dataset, publication_id in report.publication_ids.items():
            self.owners.set_publication_id(owner, dataset, publication_id)
        for record in records:
            self.votes.add_record(record)
            if record.kind == "approval" and 0 < report.loss_position < record.position:
                self.votes.add_renewal(record)
            elif record.kind == "block":
                self._reopen_approvals([record.request_id])
        if report.is_complete:
            if not self.owners.is_synced(owner):
                self.votes.restore_approvals(owner)
            origins = [report.ledger_origin, *report.lost_origins]
            self.owners.records[owner].acknowledged_origins = origins
            self.owners.set_copy_state(owner, "confirmed")
            self.owners.add_origins(owner, [report.ledger_origin])
            self.votes.recount_votes(owner)
            self.on_owner_change(owner)

    def _commit_archive(self, command: commands.CommitArchive) -> None:
        self.blobs.check_quorum(command.blob)
        if command.generation != self.blobs.generation:
            raise ConflictError("the state has changed since the archive was planned")
        self.blobs.advance_generation()
        self.blobs.add_blob(command.blob, len(command.runs) + len(command.receipt_pages))
        self.runs.archive_runs(command.runs)
        self.receipts.archive_receipts(command.last_receipt_sequence, command.receipt_pages)
        self.blobs.release_references(dict(command.released_counts))

    def _drop_blob(self, blob_id: int, offset: int, end_offset: int) -> bool:
        """Return whether the range was still referenced."""
        if not self.blobs.erase_range(blob_id, offset, end_offset):
            return False
        self.blobs.advance_generation()
        self.results.lose_blob(blob_id, offset, end_offset)
        for owner in self.receipts.truncate_receipts(blob_id, offset, end_offset):
            self.generations.lose_copy(owner)
        return True
