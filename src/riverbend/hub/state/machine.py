"""The hub's replicated state machine. It reads no clock, and a refusal changes nothing."""

import collections
import sqlite3
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from riverbend.hub.blobs.format import Extent, Item
from riverbend.hub.state import (
    blobs,
    commands,
    membership,
    notices,
    owners,
    receipts,
    requests,
    runs,
    upgrade,
    verdicts,
)
from riverbend.hub.state.expiry_stamps import ExpiryStamps
from riverbend.hub.state.lost_results import EXCLUSION_REASONS, LostResults
from riverbend.hub.state.rules import Rules
from riverbend.hub.state.run import ACCEPTED, DELIVERED, Run, build_loss_error
from riverbend.hub.state.runs import RunEntry
from riverbend.node.store import Store, StoreRevocations
from riverbend.protocol.documents import RequestDocument, RunDocument, get_owner
from riverbend.protocol.encoding import decode, decode_union
from riverbend.protocol.hub_calls import Outcome, Report, Session
from riverbend.protocol.ledger import OutcomeEntry
from riverbend.system.errors import (
    ConflictError,
    OverloadedError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)

_MODULES = (blobs, owners, receipts, notices, requests, runs, verdicts)
_ANY_COMMAND = commands.HubCommand | upgrade.OldCommand
_CACHE_KIBIBYTES = 64 * 1024
Result = TypeVar("Result")


class BatchResult(NamedTuple):
    """The results of an ApplyBatch, parallel to its admissions and to its groups of reports."""

    admissions: list[RunEntry | RiverbendError]
    report_groups: list[list[list[Outcome] | RiverbendError] | RiverbendError]


def _catch_refusal(function: Callable[..., Result], *arguments: object) -> Result | RiverbendError:
    try:
        return function(*arguments)
    except RiverbendError as error:
        return error.with_traceback(None)


class HubState:
    """Request outcomes, runs, and what each owner has reported."""

    store: Store

    def __init__(self) -> None:
        # Called when a run opens or its state changes.
        self.on_run_change: Callable[[Run], None] = lambda _: None
        # Called with the id of a request that may have changed.
        self.on_request_change: Callable[[str], None] = lambda _: None
        # Called with an owner whose session has changed, or that has a new notice.
        self.on_owner_change: Callable[[str], None] = lambda _: None
        self.on_epoch: Callable[[], None] = lambda: None
        # Called when the inherited runs are known to precede a lost history.
        self.on_loss: Callable[[], None] = lambda: None
        self.on_deadlines: Callable[[commands.ShareDeadlines], None] = lambda _: None
        # The runs that each owner has answered since this process started. It decides nothing here.
        self.answer_counts: collections.Counter[str] = collections.Counter()

    def open(self, database: sqlite3.Connection) -> None:
        """Attach to the database."""
        # A burst inserts into the indexes of runs and receipts at random.
        database.execute(f"PRAGMA cache_size = -{_CACHE_KIBIBYTES}")
        tables = "".join(module.TABLES for module in _MODULES)
        self.store = store = Store(database, upgrade.OLD_TABLES, upgrade.RENAMES + tables)
        upgrade.convert_old_tables(store)
        self.blobs = blobs.BlobTable(store)
        self.rules = Rules(store)
        self.owners = owners.OwnerTable(store, self.rules)
        self.receipts = receipts.ReceiptTable(store, self.blobs)
        self.notices = notices.NoticeTable(store, self.on_owner_change)
        self.membership = membership.MembershipTable(
            store, self.owners, self.notices, self._handle_membership_entry
        )
        self.requests = requests.RequestTable(
            store, self.owners, self.notices, self.rules, self.on_request_change
        )
        self.runs = runs.RunTable(store, self.on_run_change)
        self.expiry_stamps = ExpiryStamps(store)
        self.lost_results = LostResults(store, self.runs, self.requests, self.owners, self.blobs)
        self.verdicts = verdicts.VerdictRule(
            store, self.runs, self.owners, self.notices, self.blobs, self.rules, self.lost_results
        )

    def observe_membership(self, index: int) -> None:
        """Accept only the blobs whose copies were counted under the membership at index."""
        self.blobs.membership_index = index

    def begin_epoch(self, is_history_lost: bool = False) -> None:
        """Distrust the log: a majority of the disks may have returned to a backup.

        is_history_lost is True if that is known. The epoch may otherwise follow a mere power loss.
        """
        self.blobs.close_stores()
        self.owners.begin_epoch(self.runs.last_sequence)
        for name in self.owners.records:
            self._end_session(name)
        if not self.rules.is_legacy:
            self.membership.begin_epoch(is_history_lost)
        self.requests.forget_tentative_outcomes()
        self.verdicts.begin_epoch()
        if is_history_lost:
            self._begin_recovery()
        elif self.store.get_setting("is_loss_known"):
            self.store.set_setting("is_loss_known", self.owners.is_recovering)
        self._save_changes()
        self.on_epoch()

    def _begin_recovery(self) -> None:
        """Admit, decide and end nothing until every hospital has synced or been abandoned."""
        if not self.owners.is_recovering:
            self.lost_results.start_collection()
            self.owners.set_recovering(True)
        self.store.set_setting("is_loss_known", True)
        self.owners.doubt_upgrades()
        self.verdicts.record_loss()
        self.on_loss()

    def _end_recovery(self) -> None:
        self.membership.undo_revoked_changes()
        if any(map(self.owners.is_awaited, self.owners.records)):
            return
        self.verdicts.lose_abandoned_runs()
        self.lost_results.rebuild_runs()
        self.owners.set_recovering(False)
        self.verdicts.drop_unclaimed_runs(self.requests.release_excess_run)
        self.verdicts.resume_inherited_runs()
        for name in sorted(self.owners.records):
            if name in self.owners.removed_names and not self.owners.records[name].is_open:
                self.verdicts.exclude_owner(name)
            self.on_owner_change(name)
            self.requests.decide_requests(name)

    def apply(self, index: int, command: bytes) -> object:
        """Apply one command. A refusal is returned as a RiverbendError."""
        result = _catch_refusal(self._apply_command, index, command)
        if (
            self.owners.is_recovering
            and not self.rules.is_legacy
            and self.owners.is_history_known()
        ):
            self._end_recovery()
        self._save_changes()
        return result

    def _save_changes(self) -> None:
        self.verdicts.suspend_runs()
        self.runs.save_changes()
        self.receipts.save_changes()

    def flush(self) -> None:
        """Write what nearly every report changes, before a checkpoint."""
        self.owners.save_changes()

    def _apply_command(self, index: int, encoded_command: bytes) -> object:
        match command := decode_union(encoded_command, _ANY_COMMAND):
            case commands.ApplyBatch():
                return self._apply_batch(command)
            case commands.StartSession():
                return self._open_session(index, command)
            case commands.AddRequest():
                self.requests.add_request(command)
            case commands.StartWithdrawal():
                self.requests.withdraw_request(command.request_id)
            case commands.OpenStore():
                self._open_store(command)
            case commands.ShareDeadlines():
                self.blobs.check_session(command.store)
                sequences = {run.sequence for run in self.runs.running.values()}
                self.expiry_stamps.save_stamps(command, sequences)
                self.on_deadlines(command)
            case commands.EndGracePeriod():
                self.blobs.check_session(command.store)
                self.verdicts.end_grace_period()
            case commands.CommitArchive():
                self._commit_archive(command)
            case commands.DropBlob():
                return self._drop_blob(command.blob_id, command.offset, command.end_offset)
            case commands.DrawChangeNumber():
                return self.membership.draw_number(command.started_at)
            case commands.SetOwnerMembership():
                self._set_membership(command)
            case commands.FinishRemoval():
                if command.number in (0, self.membership.get_change(command.owner).number):
                    self._exclude_removed_owner(command.owner, awaits_deliveries=False)
            case StoreRevocations():
                self.store.store_revocations(command)
            case _:
                tables = (self.owners, self.receipts, self.requests, self.runs, self.verdicts)
                upgrade.OldLog(*tables).apply_command(index, command)
        return None

    def _open_store(self, command: commands.OpenStore) -> None:
        if self.rules.adopt_version(command.rules_version):
            self.owners.withhold_later_runs(self.runs.last_sequence)
            self.verdicts.start_grace_period()
            if any(record.is_upgraded for record in self.owners.records.values()):
                # Release 0.2 did not record whether it has had an epoch.
                self.owners.doubt_upgrades()
        self.blobs.open_store(command)

    def _apply_batch(self, batch: commands.ApplyBatch) -> BatchResult:
        self.blobs.count_batch(batch.store, batch.number)
        for run_id in batch.expired_run_ids:
            self.verdicts.expire_run(run_id)
        for run_id in batch.closed_run_ids:
            self.verdicts.close_run(run_id)
        quotas: dict[str, requests.RunQuota] = {}
        is_synced = bool(batch.admissions) and self.owners.are_all_synced()
        admissions = [
            _catch_refusal(self._admit_run, item, quotas, is_synced) for item in batch.admissions
        ]
        for quota in quotas.values():
            self.requests.save_quota(quota)
        groups = [_catch_refusal(self._apply_report_group, item) for item in batch.report_groups]
        return BatchResult(admissions, groups)

    def _admit_run(
        self,
        admission: commands.Admission,
        quotas: dict[str, requests.RunQuota],
        are_all_synced: bool,
    ) -> RunEntry:
        if self.verdicts.is_lost(admission.run_id):
            if self.lost_results.may_rebuild(admission.run_id):
                self._check_recovery(admission)
            raise build_loss_error(admission.run_id)
        if entry := self.runs.find_entry(admission.run_id):
            if entry.fingerprint != admission.fingerprint:
                raise ConflictError(
                    f"the idempotency_key already names run {admission.run_id}, which has other "
                    "parameters, datasets or epsilon"
                )
            return entry
        self._check_recovery(admission)
        if admission.request_id not in quotas:
            quotas[admission.request_id] = self.requests.load_quota(admission.request_id)
        quota = quotas[admission.request_id]
        if doubt := quota.state == "pending" and self.requests.find_doubt(admission.request_id):
            raise doubt
        if not are_all_synced:
            self._check_owners_synced(admission)
        if admission.attempt_id:
            self.requests.check_attempt(admission.attempt_id, quota.state)
        quota.count_run()
        run = self.runs.add_run(admission, quota.sequence)
        self.runs.exclude_owners(run, quota.revoked_owners, self.owners.removed_names)
        for owner in run.list_owners("removed")[:1] if run.is_final else ():
            self.verdicts.announce_removal(run, owner)
        return RunEntry(run.sequence, run.researcher, admission.fingerprint, run, None, [])

    def _check_owners_synced(self, admission: commands.Admission) -> None:
        """Raise UnavailableError if an unsynced owner may know of an earlier result of the run."""
        names = [
            owner
            for owner in admission.owners
            if not self.owners.is_synced(owner) and self.owners.records[owner].is_upgraded
        ]
        if names and (names == admission.owners or not admission.is_key_new):
            raise UnavailableError(
                f"{names[0]} has not connected since the whole hub restarted, and its ledger may "
                "show that the run's idempotency_key has had a result"
            )

    def _check_recovery(self, admission: commands.Admission) -> None:
        """Refuse a run during a recovery.

        The refusal is final for a caller's key that has had no partial, and that only an absent
        outside witness could show to have failed.
        """
        if not (error := self.owners.find_recovery_error()):
            return
        may_wait = admission.is_key_new or self.verdicts.is_in_grace_period
        run_id = admission.run_id
        if may_wait or self.lost_results.has_partials(run_id):
            raise error
        witnesses = self.verdicts.list_outside_witnesses(admission.owners)
        has_reported = self.owners.has_reported
        if all(map(has_reported, admission.owners)) and not all(map(has_reported, witnesses)):
            self.verdicts.mark_lost(run_id)
            raise build_loss_error(run_id)
        raise error

    def _end_session(self, owner: str) -> None:
        self.owners.end_session(owner)
        self.on_owner_change(owner)

    def _needs_session(self, owner: str) -> bool:
        """Return whether a removed owner may have records or partials of a lost history."""
        return not self.rules.is_legacy and bool(
            not self.owners.has_reported(owner) or self.verdicts.list_undelivered_run_ids(owner)
        )

    def _open_session(self, index: int, command: commands.StartSession) -> Session:
        """Return the session without its receipt."""
        owner = command.owner
        is_removed = owner in self.owners.removed_names
        if is_removed and not (command.has_changes or self._needs_session(owner)):
            raise PermissionDeniedError(f"{owner} was removed from the network")
        if not self.rules.is_legacy:
            self.membership.announce_join(owner)
        number = self.owners.open_session(owner, command.nonce, index)
        self.on_owner_change(owner)
        needs_sync = not self.owners.has_reported(owner)
        return Session(
            number,
            receipt=None,
            receipt_sequence=0,
            open_run_ids=list(self.runs.inboxes[owner]),
            needs_sync=needs_sync,
            undelivered_run_ids=self.verdicts.list_undelivered_run_ids(owner),
            revocation_list=self.store.revocations.encoded or None,
            is_recovering=self.owners.is_recovering,
        )

    def _set_membership(self, command: commands.SetOwnerMembership) -> None:
        owner = command.owner
        was_member = owner not in self.owners.removed_names
        if command.number:
            self.membership.apply_change(owner, command.is_removed, command.number, command.admin)
        else:
            self.owners.set_removed(owner, command.is_removed)
        if command.is_removed and was_member:
            self.verdicts.exclude_announced_owner(owner)
        if command.is_removed and command.abandons_records:
            self._abandon_owner(owner)
        self._exclude_removed_owner(owner, command.awaits_deliveries)

    def _exclude_removed_owner(self, owner: str, awaits_deliveries: bool) -> None:
        if owner not in self.owners.removed_names:
            self.on_owner_change(owner)
            return
        if awaits_deliveries:
            self.verdicts.exclude_owner(owner, undelivered_answer="")
        else:
            self._end_session(owner)
            self.verdicts.exclude_owner(owner)
        self.verdicts.resume_inherited_runs()
        self.requests.decide_requests(owner)

    def _abandon_owner(self, owner: str) -> None:
        self.owners.abandon_owner(owner)
        self.verdicts.abandon_owner(owner)
        if self.owners.is_recovering and not any(map(self.owners.is_awaited, self.owners.records)):
            self._end_recovery()

    def _handle_membership_entry(self, owner: str, is_recovered: bool) -> None:
        if is_recovered:
            self._exclude_removed_owner(owner, not self.owners.has_reported(owner))
        else:
            self.requests.decide_requests(owner)
            self.on_owner_change(owner)

    def _apply_report_group(self, encoded_group: bytes) -> list[list[Outcome] | RiverbendError]:
        group = decode(encoded_group, commands.ReportGroup)
        if group.blob:
            self.blobs.check_quorum(group.blob)
            self.blobs.check_offset(group.blob)
        adopted_items: list[Item | None] = []
        results = [
            _catch_refusal(self._apply_report, report, adopted_items) for report in group.reports
        ]
        if group.blob:
            items = [
                item
                for report in group.reports
                for item in (report.receipt, *report.partials, *report.returned_partials)
            ]
            extents = [item for item in items if isinstance(item, Extent)]
            adopted = [item for item in adopted_items if isinstance(item, Extent)]
            erasures = set(extents).difference(adopted) if len(adopted) < len(extents) else ()
            self.blobs.add_blob(group.blob, len(adopted), erasures)
        return results

    def _apply_report(
        self, logged: commands.LoggedReport, adopted_items: list[Item | None]
    ) -> list[Outcome]:
        """Append the items that the state now references to adopted_items."""
        owner, report = logged.owner, logged.report
        is_inquiry = owner in self.owners.removed_names and not report.session
        is_new = False
        if not (is_inquiry and all(answer.is_query for answer in report.answers)):
            is_new = self._count_report(owner, report)
            if not self.owners.has_reported(owner):
                self._apply_lost_records(logged, adopted_items)
        if is_new:
            self._apply_ledger_changes(logged, adopted_items)
        is_synced = self.owners.has_reported(owner)
        inbox = self.runs.inboxes[owner]
        open_run_count = len(inbox)
        outcomes = []
        for answer, partial in zip(report.answers, logged.partials, strict=False):
            run = inbox.get(answer.run_id)
            # Nearly every answer is a timely delivery, which no rule but this one concerns.
            is_open = run and not run.stage and not self.verdicts.may_have_ended(run)
            if run and partial and is_synced and is_open:
                self.runs.record_answer(run, owner, DELIVERED, partial)
                outcomes.append(Outcome.ACCEPTED)
                adopted_items.append(partial)
                continue
            outcome, is_adopted = self.verdicts.apply_answer(owner, is_synced, answer, partial)
            outcomes.append(outcome)
            if is_adopted:
                adopted_items.append(partial)
        self.answer_counts[owner] += open_run_count - len(inbox)
        if is_new and report.is_complete and not is_synced:
            self._finish_sync(owner)
        is_leaving = is_new and owner in self.owners.removed_names
        if is_leaving and self.membership.get_change(owner).is_known_to_owner:
            self._end_needless_session(owner)
        return outcomes

    def _end_needless_session(self, owner: str) -> None:
        if not self._needs_session(owner):
            self._end_session(owner)

    def _finish_sync(self, owner: str) -> None:
        self.owners.mark_synced(owner)
        self.verdicts.resolve_removals(owner, is_history_lost=False)
        self.verdicts.resume_inherited_runs()
        for name in (owner, *sorted(() if self.rules.is_legacy else self.owners.removed_names)):
            self.requests.decide_requests(name)
        self.on_owner_change(owner)

    def _count_report(self, owner: str, report: Report) -> bool:
        """Check a report, and return False if it repeats an earlier one."""
        record = self.owners.get_session(owner, report.session)
        if report.number > record.report_number + 1:
            # Its receipt would hide from a recovery the debits of the report that it overtook.
            # This error makes the owner repeat it on the same connection, and so in order.
            raise OverloadedError(f"report {record.report_number + 1} of {owner} is not applied")
        for endorsement in (*report.endorsements, *report.lost_records.endorsements):
            requests.decode_endorsement(endorsement)
        for request, _ in report.lost_records.requests:
            decode(request.payload, RequestDocument)
        for returned in report.lost_records.partials:
            names = list(map(get_owner, decode(returned.run.payload, RunDocument).datasets))
            if owner not in names or len(set(names)) < len(names):
                raise PermissionDeniedError(f"{owner} returned a partial of an invalid run")
        if report.schemas and any(get_owner(name) != owner for name in report.schemas):
            raise PermissionDeniedError(f"{owner} reported another hospital's dataset")
        if report.number <= record.report_number:
            return False
        record.report_number = report.number
        self.owners.unsaved_names.add(owner)
        return True

    def _apply_lost_records(
        self, logged: commands.LoggedReport, adopted_items: list[Item | None]
    ) -> None:
        owner, report = logged.owner, logged.report
        if report.lost_records.is_history_lost:
            self.verdicts.resolve_removals(owner, is_history_lost=True)
            # An abandoned hospital does not start this epoch's recovery again.
            if not self.store.get_setting("is_loss_known"):
                self.owners.await_removed_owner(owner)
            if self.owners.is_awaited(owner) and not self.owners.is_recovering:
                self._begin_recovery()
        if not self.owners.is_recovering:
            return
        for request, integrated_at in report.lost_records.requests:
            self.requests.add_request(commands.AddRequest(request, integrated_at), is_returned=True)
        for returned, item in zip(
            report.lost_records.partials, logged.returned_partials, strict=False
        ):
            run_id = decode(returned.run.payload, RunDocument).compute_id()
            answer = ACCEPTED if report.lost_records.is_unconfirmed else DELIVERED
            if answer == DELIVERED:
                self.verdicts.reconcile_delivery(owner, run_id)
            if self.lost_results.add_partial(owner, returned, item, answer):
                adopted_items.append(item)
        for endorsement in report.lost_records.endorsements:
            self.requests.add_returned_endorsement(endorsement)
        self.lost_results.add_report(owner, report)

    def _apply_ledger_changes(
        self, logged: commands.LoggedReport, adopted_items: list[Item | None]
    ) -> None:
        owner, report = logged.owner, logged.report
        if logged.receipt is not None:
            self.receipts.add_receipt(owner, logged.receipt)
            adopted_items.append(logged.receipt)
        for dataset, schema in report.schemas.items():
            self.owners.set_schema(dataset, schema)
        for budget in report.budgets:
            self.owners.set_budget(owner, budget.dataset, budget)
        outcome_positions = {
            entry.subject_id: (position, entry)
            for position, entry in [*zip(report.outcome_positions, report.outcomes, strict=False)][
                ::-1
            ]
            if entry.outcome in ("rejected", "withdrawn")
        }
        for signed in report.endorsements:
            endorsement, decision = requests.decode_endorsement(signed)
            outcome = outcome_positions.get(decision.request_id)
            if outcome and outcome[0] < endorsement.position:
                self._apply_outcome(owner, outcome[1])
            self.requests.apply_decision(owner, signed)
        for run_id, request_id in report.request_ids.items():
            if not self.runs.find_entry(run_id):
                self.requests.count_lost_run(request_id, run_id)
        for run_id, is_accepted in report.verdicts.items():
            self.verdicts.reconcile_verdict(owner, run_id, is_accepted)
        for entry in report.outcomes:
            self._apply_outcome(owner, entry)
        self.membership.apply_entries(owner, report.outcomes)

    def _apply_outcome(self, owner: str, entry: OutcomeEntry) -> None:
        match entry.outcome:
            case reason if reason in EXCLUSION_REASONS:
                self.verdicts.apply_expiry(owner, entry)
            case "integrated" | "rejected" | "withdrawn" as outcome:
                self.requests.apply_outcome(owner, entry.subject_id, outcome)
                self.requests.discard_late_approval(owner, entry)

    def _commit_archive(self, command: commands.CommitArchive) -> None:
        self.blobs.check_session(command.store)
        self.blobs.check_quorum(command.blob)
        # A recovery can still refute a final run, but not an archived one.
        if command.generation != self.blobs.generation or self.owners.is_recovering:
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
        self.verdicts.lose_blob(blob_id, offset, end_offset)
        for owner in self.receipts.truncate_receipts(blob_id, offset, end_offset):
            self._end_session(owner)
        return True
