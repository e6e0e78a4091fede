"""The verdicts on owners' answers. A first answer is final, and an expired run takes no claim.

An epoch may follow a restore, and so a lost history in which runs had results. These rules keep the
hub from contradicting that history:

- A run that an owner's ledger shows to have progressed further is lost: it is refused, and never
  computed or closed again.
- A run from an earlier epoch does not close at its deadline until its pending owners are synced.
- Before a run closes at its deadline, other hospitals commit whom it excludes, as its witnesses.
- An envelope that may have left in a lost history is refused if a witness says so. Otherwise it may
  have been released, so it is accepted once every possible witness is synced.

Most epochs follow a mere power loss. Once a loss is known, these rules apply too:

- A run from an earlier epoch takes no answer and excludes nobody until every hospital is synced.
  If it awaits only removed owners, it is suspended until then.
- If an owner has lost a partial that may have been released, the run is lost and the debit stays.
"""

from collections.abc import Callable
from typing import Literal

from riverbend.migrations.format3.documents import RunDocument
from riverbend.migrations.format3.hub.blobs import BlobTable
from riverbend.migrations.format3.hub.lost_results import (
    EXCLUSION_REASONS,
    UNDELIVERED_REASONS,
    LostResults,
)
from riverbend.migrations.format3.hub.notices import NoticeTable
from riverbend.migrations.format3.hub.owners import OwnerTable
from riverbend.migrations.format3.hub.rules import Rules
from riverbend.migrations.format3.hub.run import (
    ACCEPTED,
    CHARGED_ANSWERS,
    DELIVERED,
    PENDING,
    VALUE_LOST,
    Run,
    Stage,
)
from riverbend.migrations.format3.hub.runs import RunTable
from riverbend.migrations.format3.hub_calls import ANSWERED_REASON, RESTORED_REASON, Answer, Outcome
from riverbend.migrations.format3.items import Item, is_in_tail
from riverbend.migrations.format3.ledger import OutcomeEntry
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import Signed, decode

# lost_verdicts has what is known of the claims on runs that are lost or unknown.
TABLES = """
CREATE TABLE lost_runs (id TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE lost_verdicts (
    run_id TEXT, owner TEXT, is_accepted INTEGER, PRIMARY KEY (run_id, owner)
) WITHOUT ROWID;
"""
# The declines of inherited runs that are recorded unless a witness gives another reason.
_DEFERRED_DECLINES_TABLE = """
CREATE TABLE IF NOT EXISTS deferred_declines (
    run_id TEXT, owner TEXT, reason TEXT, PRIMARY KEY (run_id, owner)
) WITHOUT ROWID
"""
# The doubtful owners that first claimed in this epoch, so that nothing was released.
_DEFERRED_CLAIMS_TABLE = """
CREATE TABLE IF NOT EXISTS deferred_claims (
    run_id TEXT, owner TEXT, PRIMARY KEY (run_id, owner)
) WITHOUT ROWID
"""
# The exclusions of removed owners that had not synced, while no loss of history was known.
_UNCONFIRMED_REMOVALS_TABLE = """
CREATE TABLE IF NOT EXISTS unconfirmed_removals (
    owner TEXT, run_id TEXT, PRIMARY KEY (owner, run_id)
) WITHOUT ROWID
"""
_WITNESS_COUNT = 2


def _get_outcome(is_accepted: bool) -> Outcome:
    return Outcome.ACCEPTED if is_accepted else Outcome.REFUSED


def _may_have_left(answer: Answer, partial: Item | None) -> bool:
    return answer.may_have_left or partial is not None or answer.decline_reason == RESTORED_REASON


class VerdictRule:
    """Decides which answers are recorded, and when a run excludes the owners that have none."""

    def __init__(
        self,
        store: Store,
        runs: RunTable,
        owners: OwnerTable,
        notices: NoticeTable,
        blobs: BlobTable,
        rules: Rules,
        lost_results: LostResults,
    ) -> None:
        self._store = store
        self._runs = runs
        self._owners = owners
        self._notices = notices
        self._blobs = blobs
        self._rules = rules
        self._lost_results = lost_results
        store.execute(_DEFERRED_DECLINES_TABLE)
        store.execute(_DEFERRED_CLAIMS_TABLE)
        store.execute(_UNCONFIRMED_REMOVALS_TABLE)
        self._last_inherited_sequence = store.get_setting("last_inherited_sequence")
        self.is_in_grace_period = bool(store.get_setting("is_in_grace_period"))
        self._has_lost_runs = bool(store.execute("SELECT 1 FROM lost_runs LIMIT 1").fetchone())

    def start_grace_period(self) -> None:
        """Give the hospitals time to reconnect, and to show a loss of history."""
        if (self._runs.unfinished or self._owners.is_recovering) and not self._rules.is_legacy:
            self.is_in_grace_period = True
            self._store.set_setting("is_in_grace_period", True)

    def end_grace_period(self) -> None:
        """Apply EndGracePeriod."""
        self.is_in_grace_period = False
        self._store.set_setting("is_in_grace_period", False)
        self.resume_inherited_runs()

    def inherit_runs(self) -> None:
        """Count every existing run as one of an earlier epoch."""
        self._last_inherited_sequence = self._runs.last_sequence
        self._store.set_setting("last_inherited_sequence", self._last_inherited_sequence)

    def begin_epoch(self) -> None:
        """Inherit the runs. A backup can hold an uncommitted expiry that its history replaced."""
        self.inherit_runs()
        self.start_grace_period()
        self._store.execute("DELETE FROM deferred_claims")
        for run in (
            self._runs.running if self._rules.is_legacy else self._runs.unfinished
        ).values():
            if run.doubtful_owners:
                # An owner that still has its debit asks again before it is synced.
                run.doubtful_owners = list(filter(run.is_charged, run.doubtful_owners))
                self._runs.mark_changed(run)
            if run.stage == Stage.ANNOUNCED:
                self._delete_expiry_notices(run)
                self._set_stage(run, Stage.EXPIRED)

    def _delete_expiry_notices(self, run: Run) -> None:
        self._notices.delete_notices(run.id)
        for owner in run.list_owners(PENDING):
            self._notices.delete_notices(f"{run.id}/{owner}")

    def record_loss(self) -> None:
        """Note that a lost history is known to have followed the inherited runs."""
        self._store.set_setting("last_sequence_before_loss", self._last_inherited_sequence)
        self.start_grace_period()

    def precedes_loss(self, run: Run) -> bool:
        """Return whether a lost history is known to have followed the admission of run."""
        return run.sequence <= self._store.get_setting("last_sequence_before_loss")

    def _is_inherited(self, run: Run) -> bool:
        return run.sequence <= self._last_inherited_sequence

    def may_have_ended(self, run: Run) -> bool:
        """Return whether an answer to run must be compared with what a lost history showed."""
        return self._is_inherited(run) and not self._rules.is_legacy

    def _set_stage(self, run: Run, stage: Stage) -> None:
        run.stage = stage
        self._runs.mark_changed(run)

    # Answers

    def apply_answer(
        self, owner: str, is_synced: bool, answer: Answer, partial: Item | None
    ) -> tuple[Outcome, bool]:
        """Return the verdict on the first answer of owner, and whether partial was adopted."""
        outcome, is_adopted = self._decide_answer(owner, is_synced, answer, partial)
        if outcome == Outcome.REFUSED and self._is_for_lost_admission(owner, answer):
            return Outcome.UNKNOWN_RUN, False
        return outcome, is_adopted

    def _is_for_lost_admission(self, owner: str, answer: Answer) -> bool:
        """Return whether an earlier admission of the run may have released the envelope."""
        if self._rules.is_legacy or not answer.may_have_left:
            return False
        entry = self._runs.find_entry(answer.run_id)
        if entry and self._owners.is_run_withheld(owner, entry.sequence):
            self._save_lost_verdict(answer.run_id, owner, is_accepted=True)
        return bool(self._find_lost_verdict(answer.run_id, owner))

    def _decide_answer(
        self, owner: str, is_synced: bool, answer: Answer, partial: Item | None
    ) -> tuple[Outcome, bool]:
        run = self._runs.unfinished.get(answer.run_id)
        if run is None and (entry := self._runs.find_entry(answer.run_id)):
            if entry.archived_record:
                return _get_outcome(owner not in entry.refused_owners), False
            run = entry.run
        if run and owner not in run.owners:
            return Outcome.UNKNOWN_RUN, False
        is_declined = answer.decline_reason not in ("", ANSWERED_REASON, RESTORED_REASON)
        if is_declined and not is_synced and (run is None or run.get_answer(owner) == PENDING):
            # Every history has refused a claim that follows this decline in the owner's ledger.
            self._save_lost_verdict(answer.run_id, owner, is_accepted=False)
        if run and (not is_synced or answer.decline_reason == ANSWERED_REASON):
            run = self._reconcile_answer(run, owner, answer, partial)
        if run is None:
            return self._decide_lost_claim(owner, answer, partial), False
        if self.may_have_ended(run) and (outcome := self._screen_answer(run, owner, answer)):
            return outcome, False
        if run.stage and run.get_answer(owner) == PENDING:
            if owner in run.doubtful_owners and not answer.decline_reason:
                return Outcome.UNDECIDED, False
            # A decline from a lost history keeps its reason.
            if is_synced or not answer.decline_reason:
                self._runs.record_answer(run, owner, "deadline")
                if run.stage != Stage.ANNOUNCED:
                    self._announce_exclusion(run, owner, "expired")
        return self.record_answer(run, owner, answer, partial)

    def _screen_answer(self, run: Run, owner: str, answer: Answer) -> Outcome | None:
        """Return the verdict on an answer to an inherited run, or None if it can be recorded."""
        previous, reason = run.get_answer(owner), answer.decline_reason
        is_doubtful = owner in run.doubtful_owners
        if previous == ACCEPTED and self._owners.is_recovering and not reason:
            # A witness may yet report that the run ended with the owner's removal.
            return Outcome.UNDECIDED
        if previous != PENDING and not (previous == ACCEPTED and is_doubtful):
            return None
        if owner in self._get_deferred_declines(run):
            return Outcome.REFUSED
        query = "SELECT 1 FROM deferred_claims WHERE run_id = ? AND owner = ?"
        is_valueless = reason == RESTORED_REASON and answer.may_have_left
        is_valueless = is_valueless and self.precedes_loss(run)
        if is_valueless and not self._store.fetch_value(query, run.id, owner):
            if previous == PENDING and not self._are_witnesses_synced(run):
                self._add_doubtful_owner(run, owner)
                return Outcome.UNDECIDED
            self._save_lost_verdict(run.id, owner, is_accepted=True)
            self._lose_run(run)
            return Outcome.UNKNOWN_RUN
        if previous == ACCEPTED:
            return None
        if reason and self._must_defer_answer(run, owner):
            self._defer_decline(run, owner, reason)
            return Outcome.REFUSED
        if not reason and (owner in self._owners.removed_names or run.stage == Stage.SUSPENDED):
            return Outcome.UNDECIDED
        is_late = run.stage == Stage.EXPIRED and not (reason or is_doubtful)
        if is_late and self._owners.is_recovering:
            self._defer_decline(run, owner, "deadline")
            return Outcome.REFUSED
        if is_late and self._must_defer_answer(run, owner):
            # A refusal would refund the debit before the run shows its exclusion.
            return Outcome.UNDECIDED
        if reason or run.stage or (answer.is_query and not is_doubtful):
            return None
        if self._must_defer_answer(run, owner):
            if not is_doubtful:
                query = "INSERT OR IGNORE INTO deferred_claims VALUES (?, ?)"
                self._store.execute(query, (run.id, owner))
            self._add_doubtful_owner(run, owner)
            return Outcome.UNDECIDED
        if answer.is_query and self._owners.has_reported(owner):
            self._runs.record_answer(run, owner, ACCEPTED)
        return None

    def _must_defer_answer(self, run: Run, owner: str) -> bool:
        """Return whether another hospital may yet report that an inherited run excluded owner."""
        if self._owners.is_recovering or not self.is_in_grace_period:
            return self._owners.is_recovering
        names = {*run.owners, *self.list_outside_witnesses(run.owners)} - {owner}
        return not all(map(self._owners.is_synced, names))

    def _defer_decline(self, run: Run, owner: str, reason: str) -> None:
        query = "INSERT OR IGNORE INTO deferred_declines VALUES (?, ?, ?)"
        self._store.execute(query, (run.id, owner, reason))

    def _get_deferred_declines(self, run: Run) -> dict[str, str]:
        query = "SELECT owner, reason FROM deferred_declines WHERE run_id = ? ORDER BY owner"
        rows = self._store.execute(query, (run.id,))
        return {owner: reason for owner, reason in rows if run.get_answer(owner) == PENDING}

    def _add_doubtful_owner(self, run: Run, owner: str) -> None:
        if owner not in run.doubtful_owners:
            run.doubtful_owners.append(owner)
            self._runs.mark_changed(run)

    def record_answer(
        self, run: Run, owner: str, answer: Answer, partial: Item | None
    ) -> tuple[Outcome, bool]:
        """Record a claim, a decline or a delivery, without regard to deadlines and epochs."""
        previous = run.get_answer(owner)
        if previous not in (PENDING, ACCEPTED):
            return _get_outcome(previous in CHARGED_ANSWERS), False
        if answer.is_query:
            is_resolved = previous == ACCEPTED and owner in run.doubtful_owners
            return Outcome.UNDELIVERED if is_resolved else Outcome.OPEN, False
        reason = answer.decline_reason
        if previous == PENDING and reason:
            is_reserved = reason in (PENDING, *CHARGED_ANSWERS)
            self._runs.record_answer(run, owner, "declined" if is_reserved else reason)
            if reason == RESTORED_REASON:
                # An owner with a recovered debit commits only its refund, and not this reason.
                self._announce_exclusion(run, owner, "owner_restored")
            return Outcome.REFUSED, False
        if partial is not None:
            self._runs.record_answer(run, owner, DELIVERED, partial)
        elif previous == PENDING:
            self._runs.record_answer(run, owner, ACCEPTED)
        elif reason == RESTORED_REASON:
            self._runs.record_answer(run, owner, VALUE_LOST)
            self._announce_exclusion(run, owner, "owner_lost")
        return Outcome.ACCEPTED, partial is not None

    # Removals

    def exclude_announced_owner(self, owner: str) -> None:
        """Keep the reason that the witnesses are committing for an owner that was just removed."""
        for run in list(self._runs.inboxes[owner].values()):
            if run.stage == Stage.ANNOUNCED and not self._rules.is_legacy:
                self._exclude_late_owner(run, owner)

    def exclude_owner(self, owner: str, undelivered_answer: str = "removed") -> None:
        """Stop waiting for a removed owner. An empty undelivered_answer keeps accepted claims."""
        for run in list(self._runs.unfinished.values()):
            if owner in run.owners and (answer := run.get_answer(owner)) in (PENDING, ACCEPTED):
                reason = "removed" if answer == PENDING else undelivered_answer
                if reason:
                    self._exclude_removed_owner(run, owner, reason)

    def _exclude_removed_owner(self, run: Run, owner: str, reason: str) -> None:
        is_uncertain = owner in run.doubtful_owners or self._owners.is_recovering
        is_uncertain = is_uncertain or (
            run.get_answer(owner) == PENDING and self._must_defer_answer(run, owner)
        )
        if not (is_uncertain and self.may_have_ended(run)):
            if self.may_have_ended(run) and not self._owners.has_reported(owner):
                self._add_unconfirmed_removal(run, owner)
            self._runs.record_answer(run, owner, reason)
            self.announce_removal(run, owner)
        elif run.get_answer(owner) == ACCEPTED:
            if run.state == "delivering" and run.stage != Stage.SUSPENDED:
                self._runs.suspend_run(run)
        elif (
            owner in run.doubtful_owners
            and self._owners.has_reported(owner)
            and self._are_witnesses_synced(run)
        ):
            self._runs.record_answer(run, owner, ACCEPTED)

    def _add_unconfirmed_removal(self, run: Run, owner: str) -> None:
        """Keep the exclusion of owner from refunding an envelope that a lost history released."""
        query = "INSERT OR IGNORE INTO unconfirmed_removals VALUES (?, ?)"
        self._store.execute(query, (owner, run.id))

    def resolve_removals(self, owner: str, is_history_lost: bool) -> None:
        """Decide whether the runs that excluded owner while it was unsynced may refund it."""
        query = "DELETE FROM unconfirmed_removals WHERE owner = ? RETURNING run_id"
        rows = self._store.execute(query, (owner,)).fetchall()
        for (run_id,) in rows if is_history_lost else ():
            self._save_lost_verdict(run_id, owner, is_accepted=True)

    def abandon_owner(self, owner: str) -> None:
        """Stop waiting for the doubtful claims of a removed owner."""
        for run in list(self._runs.unfinished.values()):
            if owner in run.doubtful_owners and self.precedes_loss(run):
                self._lose_run(run)
            elif owner in run.doubtful_owners:
                run.doubtful_owners.remove(owner)
                self._runs.mark_changed(run)
                self._add_unconfirmed_removal(run, owner)

    def lose_abandoned_runs(self) -> None:
        """End a recovery. An unsynced owner may have contributed to the runs that await it."""
        for run in list(filter(self._is_inherited, self._runs.unfinished.values())):
            owners = run.list_owners(PENDING) + run.list_owners(ACCEPTED)
            if not all(map(self._owners.has_reported, owners)):
                self._lose_run(run)

    def suspend_runs(self) -> None:
        """Suspend the running runs that await only removed owners."""
        removed_names = self._owners.removed_names
        for owner in sorted(removed_names):
            for run in self._runs.inboxes[owner].values():
                if run.state == "running" and removed_names.issuperset(run.list_owners(PENDING)):
                    self._runs.suspend_run(run)

    def _list_refutable_owners(self, run: Run, owners: list[str]) -> tuple[str, ...]:
        """Omit the owners whose debit can only be of an earlier admission, and so must stay."""
        return tuple(
            name for name in owners if not self._owners.is_run_withheld(name, run.sequence)
        )

    def announce_removal(self, run: Run, owner: str) -> None:
        """Ask the witnesses of run to commit that it excludes a removed owner."""
        self._announce_exclusion(run, owner, "owner_excluded")

    def _announce_exclusion(
        self,
        run: Run,
        owner: str,
        outcome: Literal["expired", "owner_excluded", "owner_lost", "owner_restored"],
    ) -> None:
        if not self._rules.is_legacy:
            refutable = () if run.is_charged(owner) else self._list_refutable_owners(run, [owner])
            entry = OutcomeEntry(f"{run.id}/{owner}", outcome, refutable)
            self._notices.add_notices(self._choose_witnesses(run), entry)

    def resume_inherited_runs(self) -> None:
        """Record the declines and removals that have waited for a hospital to sync or leave."""
        if self._rules.is_legacy:
            return
        query = "SELECT run_id, owner, reason FROM deferred_declines ORDER BY run_id, owner"
        for run_id, owner, reason in self._store.execute(query).fetchall():
            if run := self._runs.inboxes[owner].get(run_id):
                if self._must_defer_answer(run, owner):
                    continue
                self.record_answer(run, owner, Answer(run_id, reason), None)
                if reason == "deadline":
                    self._announce_exclusion(run, owner, "expired")
            query = "DELETE FROM deferred_declines WHERE run_id = ? AND owner = ?"
            self._store.execute(query, (run_id, owner))
        for run in list(filter(self._is_inherited, self._runs.unfinished.values())):
            for owner in run.list_owners(PENDING):
                if run.stage == Stage.SUSPENDED or owner in self._owners.removed_names:
                    self._exclude_removed_owner(run, owner, "removed")

    def list_undelivered_run_ids(self, owner: str) -> list[str]:
        """Return the runs that lack the partial of an accepted or doubtful claim of owner."""
        return [
            run.id
            for run in self._runs.unfinished.values()
            if (ACCEPTED in run.answers and owner in run.list_owners(ACCEPTED))
            or (owner in run.doubtful_owners and run.get_answer(owner) == PENDING)
        ]

    # Deadlines

    def list_outside_witnesses(self, owners: list[str]) -> list[str]:
        """Return the witnesses of a run of owners, for the case that too few of them answer."""
        return self._owners.list_successors(owners, _WITNESS_COUNT)

    def _choose_witnesses(self, run: Run) -> list[str]:
        absent_owners = {*run.list_owners(PENDING), *self._owners.removed_names}
        witnesses = [owner for owner in run.owners if owner not in absent_owners]
        witnesses.sort(key=run.is_charged, reverse=True)
        if len(witnesses) >= (1 if self._rules.is_legacy else _WITNESS_COUNT):
            return witnesses[:_WITNESS_COUNT]
        witnesses = (witnesses + self.list_outside_witnesses(run.owners))[:_WITNESS_COUNT]
        # The outside witnesses may be down.
        return witnesses if self._rules.is_legacy else witnesses + self._list_pending_members(run)

    def _are_witnesses_synced(self, run: Run) -> bool:
        names = run.owners
        if self._rules.is_legacy or self.is_in_grace_period:
            names = names + self.list_outside_witnesses(run.owners)
        return not (self._owners.is_recovering or any(map(self._is_absent, names)))

    def _is_absent(self, owner: str) -> bool:
        return not self._owners.is_synced(owner) and self._owners.is_awaited(owner)

    def _list_pending_members(self, run: Run) -> list[str]:
        return [name for name in run.list_owners(PENDING) if name not in self._owners.removed_names]

    def can_announce_expiry(self, run: Run) -> bool:
        """Return whether every hospital has reported that could know how run ended."""
        if not self._is_inherited(run):
            return True
        owners = self._list_pending_members(run)
        if self._owners.is_recovering or self._get_deferred_declines(run):
            return False
        if any(self._must_defer_answer(run, owner) for owner in owners):
            return False
        if not set(run.doubtful_owners).isdisjoint(owners):
            return self._are_witnesses_synced(run)
        return not any(map(self._is_absent, owners))

    def expire_run(self, run_id: str) -> None:
        """Refuse further claims on a run whose deadline has passed, and tell its witnesses."""
        run = self._runs.running.get(run_id)
        if run is None or run.stage == Stage.ANNOUNCED:
            return
        if not self.can_announce_expiry(run):
            self._set_stage(run, Stage.EXPIRED)
            return
        self._set_stage(run, Stage.ANNOUNCED)
        for owner in run.doubtful_owners:
            if owner in self._list_pending_members(run):
                self._runs.record_answer(run, owner, ACCEPTED)
        excluded_owners, witnesses = self._list_pending_members(run), self._choose_witnesses(run)
        if excluded_owners and witnesses:
            for entry in self._list_expiry_entries(run, excluded_owners):
                self._notices.add_notices(witnesses, entry)
        else:
            self.close_run(run_id)

    def _list_expiry_entries(self, run: Run, excluded_owners: list[str]) -> list[OutcomeEntry]:
        """The commit of the last entry closes run. The others each name one special case."""
        entries, late_owners = [], []
        for owner in excluded_owners:
            subject_id, refutable = f"{run.id}/{owner}", self._list_refutable_owners(run, [owner])
            if self._is_outdated(owner) and not self._rules.is_legacy:
                entries.append(OutcomeEntry(subject_id, "owner_not_upgraded", refutable))
            elif refutable:
                late_owners.append(owner)
            else:
                entries.append(OutcomeEntry(subject_id, "expired"))
        return [*entries, OutcomeEntry(run.id, "expired", tuple(late_owners))]

    def close_run(self, run_id: str) -> None:
        """Exclude the pending owners of a run whose expiry has been announced."""
        run = self._runs.running.get(run_id)
        if run and run.stage == Stage.ANNOUNCED:
            for owner in self._list_pending_members(run):
                self._exclude_late_owner(run, owner)

    def _is_outdated(self, owner: str) -> bool:
        return owner in self._owners.records and not self._owners.records[owner].is_upgraded

    def _exclude_late_owner(self, run: Run, owner: str) -> None:
        reason = "not_upgraded" if self._is_outdated(owner) else "deadline"
        self._runs.record_answer(run, owner, reason)

    def apply_expiry(self, witness: str, entry: OutcomeEntry) -> None:
        """Adopt the exclusions that the ledger of witness holds."""
        self._notices.delete_notice(witness, entry.subject_id)
        run_id, _, owner = entry.subject_id.partition("/")
        if self._owners.is_recovering and not self._owners.has_reported(witness):
            self._refute_deliveries(run_id, entry.excluded_owners)
        if owner and (run := self._runs.unfinished.get(run_id)):
            if owner in run.owners and not self._owners.has_reported(witness):
                self._adopt_exclusion(run, owner, entry)
        elif run := self._runs.unfinished.get(run_id):
            if run.stage == Stage.ANNOUNCED or not self._owners.has_reported(witness):
                for owner in sorted(set(entry.excluded_owners) & set(run.list_owners(PENDING))):
                    self._exclude_late_owner(run, owner)
            if not self._rules.is_legacy:
                self.close_run(run_id)
        elif self.is_lost(run_id) or not self._runs.find_entry(run_id):
            self.mark_lost(run_id)
            for owner in entry.excluded_owners:
                self._save_lost_verdict(run_id, owner, is_accepted=False)

    def _adopt_exclusion(self, run: Run, owner: str, entry: OutcomeEntry) -> None:
        reason, answer = EXCLUSION_REASONS[entry.outcome], run.get_answer(owner)
        if answer == PENDING or (answer == ACCEPTED and reason in UNDELIVERED_REASONS):
            if owner not in entry.excluded_owners:
                self._save_lost_verdict(run.id, owner, is_accepted=True)
            self._runs.record_answer(run, owner, reason)

    # Lost histories

    def _refute_deliveries(self, run_id: str, excluded_owners: tuple[str, ...]) -> None:
        """A backup can hold an uncommitted delivery that its history replaced by an exclusion."""
        entry = self._runs.find_entry(run_id)
        if entry and (run := entry.run) and self._is_inherited(run):
            owners = [name for name in run.list_owners(DELIVERED) if name in excluded_owners]
            for owner in owners:
                self._save_lost_verdict(run_id, owner, is_accepted=False)
            if owners:
                self._lose_run(run)

    def reconcile_delivery(self, owner: str, run_id: str) -> None:
        """Lose a final run that excludes owner, whose delivery another history has confirmed."""
        entry = self._runs.find_entry(run_id)
        if not entry or self._owners.is_run_withheld(owner, entry.sequence):
            return
        run, is_excluded = entry.run, owner in entry.refused_owners
        if run and run.is_final and owner in run.owners:
            is_excluded = not run.is_charged(owner)
        if is_excluded and not self._find_lost_verdict(run_id, owner):
            self._save_lost_verdict(run_id, owner, is_accepted=True)
            self.mark_lost(run_id)
            if run:
                self._lose_run(run)

    def drop_unclaimed_runs(self, release_excess: Callable[[str], bool]) -> None:
        """Lose the newest unclaimed runs while release_excess accepts the id of their request.

        A backup can hold an uncommitted admission, whose share of max_runs a lost run has used.
        """
        for run in list(filter(self._is_inherited, reversed(self._runs.running.values()))):
            if not (run.doubtful_owners or any(map(run.is_charged, run.owners))):
                document = decode(decode(run.signed, Signed).payload, RunDocument)
                if release_excess(document.request_id):
                    self._lose_run(run)

    def is_lost(self, run_id: str) -> bool:
        """Return whether the hub has lost a result that the run may have had."""
        query = "SELECT 1 FROM lost_runs WHERE id = ?"
        return self._has_lost_runs and bool(self._store.execute(query, (run_id,)).fetchone())

    def _reconcile_answer(
        self, run: Run, owner: str, answer: Answer, partial: Item | None
    ) -> Run | None:
        """Judge an answer that may stem from a lost history. Return None if run is now lost."""
        is_pending = run.get_answer(owner) == PENDING
        if answer.decline_reason == ANSWERED_REASON:
            is_lost = is_pending and owner not in self._get_deferred_declines(run)
        elif not _may_have_left(answer, partial):
            if answer.is_settled and is_pending and self.may_have_ended(run):
                # A lost history has accepted this strict claim, whose delivery has no deadline.
                self._add_doubtful_owner(run, owner)
            return run
        else:
            # An owner pulls only once it is synced, so it did not get this admission of the run.
            is_lost = not self._is_inherited(run) and not self._is_final_without(run, owner)
            is_undelivered = self.may_have_ended(run) and run.get_answer(owner) == ACCEPTED
            if (is_pending or is_undelivered) and not answer.decline_reason:
                self._add_doubtful_owner(run, owner)
        if is_lost:
            self._lose_run(run)
        return None if is_lost else run

    def _is_final_without(self, run: Run, owner: str) -> bool:
        """Return whether run has a result, which may have been read, that owner had no part in."""
        return run.is_final and self._owners.is_run_withheld(owner, run.sequence)

    def reconcile_verdict(self, owner: str, run_id: str, is_accepted: bool) -> None:
        """Compare the state with a verdict after which owner has stopped sending its claim."""
        entry = self._runs.find_entry(run_id)
        run = entry.run if entry else None
        if entry and is_accepted and self._owners.is_run_withheld(owner, entry.sequence):
            # An earlier admission has accepted the claim. A restored owner asks again.
            self._save_lost_verdict(run_id, owner, is_accepted)
        if (entry and entry.archived_record) or (run and owner not in run.owners):
            return
        if run:
            answer = run.get_answer(owner)
            if self._is_final_without(run, owner):
                return
            if answer == PENDING and not is_accepted:
                if self.may_have_ended(run) and self._must_defer_answer(run, owner):
                    self._defer_decline(run, owner, "deadline")
                else:
                    self._exclude_late_owner(run, owner)
                return
            # A strict debit that was settled before its owner's removal may stay charged.
            may_differ = answer == "removed" and not self._owners.is_run_withheld(
                owner, run.sequence
            )
            if may_differ or (answer != ACCEPTED and run.is_charged(owner) == is_accepted):
                return
        if is_accepted and not self._rules.is_legacy:
            # A witness can have the exclusion from another admission of the run.
            query = "DELETE FROM lost_verdicts WHERE run_id = ? AND owner = ?"
            self._store.execute(query, (run_id, owner))
        self._save_lost_verdict(run_id, owner, is_accepted)
        self.mark_lost(run_id)
        if run:
            self._lose_run(run)

    def _decide_lost_claim(self, owner: str, answer: Answer, partial: Item | None) -> Outcome:
        self.mark_lost(answer.run_id)
        if (is_accepted := self._find_lost_verdict(answer.run_id, owner)) is not None:
            return Outcome.UNKNOWN_RUN if is_accepted else Outcome.REFUSED
        may_be_released = _may_have_left(answer, partial)
        may_be_refuted = self._owners.is_recovering or not self._owners.are_all_synced()
        if may_be_released and may_be_refuted:
            return Outcome.UNDECIDED
        if answer.decline_reason in ("", RESTORED_REASON):
            self._save_lost_verdict(answer.run_id, owner, may_be_released)
        return Outcome.UNKNOWN_RUN if may_be_released else Outcome.REFUSED

    def lose_blob(self, blob_id: int, offset: int, end_offset: int) -> None:
        """Lose the runs that have a partial in a range of a blob, which no machine has."""
        for run in (*self._runs.unfinished.values(), *self._runs.iterate_archivable_runs()):
            if any(is_in_tail(item, blob_id, offset, end_offset) for item in run.partials):
                self._lose_run(run)
        for run_id in self._runs.list_archived_run_ids(blob_id, offset, end_offset):
            self.mark_lost(run_id)
        self._lost_results.lose_blob(blob_id, offset, end_offset)

    def _lose_run(self, run: Run) -> None:
        self.mark_lost(run.id)
        for owner, answer in zip(run.owners, run.answers, strict=True):
            # A repeated admission can exclude an owner that contributed to the first.
            is_informed = self._is_inherited(run) or self._owners.is_synced(owner)
            is_informed &= not self._owners.is_run_withheld(owner, run.sequence)
            if answer == ACCEPTED and not self._rules.is_legacy:
                # Only its owner can tell whether the envelope has left.
                is_informed = False
            if answer != PENDING and is_informed:
                self._save_lost_verdict(run.id, owner, answer in CHARGED_ANSWERS)
        self._lost_results.add_lost_run(run, self._is_inherited(run))
        self._blobs.advance_generation()
        self._delete_expiry_notices(run)
        self._runs.discard_run(run)

    def mark_lost(self, run_id: str) -> None:
        """Refuse to read or admit a run that may have had a result."""
        self._has_lost_runs = True
        self._store.execute("INSERT OR IGNORE INTO lost_runs VALUES (?)", (run_id,))

    def _find_lost_verdict(self, run_id: str, owner: str) -> int | None:
        query = "SELECT is_accepted FROM lost_verdicts WHERE run_id = ? AND owner = ?"
        is_accepted: int | None = self._store.fetch_value(query, run_id, owner)
        return is_accepted

    def _save_lost_verdict(self, run_id: str, owner: str, is_accepted: bool) -> None:
        query = "INSERT OR IGNORE INTO lost_verdicts VALUES (?, ?, ?)"
        self._store.execute(query, (run_id, owner, is_accepted))
