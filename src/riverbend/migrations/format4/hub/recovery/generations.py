"""The end of a generation, known losses, and what the hub refuses until hospitals have synced."""

from collections.abc import Callable, Iterable

from riverbend.migrations.format4.hub.owners import OwnerTable
from riverbend.migrations.format4.hub.recovery.memberships import MembershipRecovery
from riverbend.migrations.format4.hub.recovery.results import ResultRecovery
from riverbend.migrations.format4.hub.votes import VoteTable
from riverbend.migrations.format4.store import Store
from riverbend.migrations.format5.hub.commands import Admission, MergeNetworkRecords
from riverbend.migrations.format5.hub.recovery import generations as format5
from riverbend.migrations.format5.hub.verdicts import VerdictRule
from riverbend.migrations.format5.identity import Identity, RevocationList
from riverbend.migrations.format5.network_records import MembershipDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import UnavailableError


class Generations(format5.Generations):
    """The methods that format 5 changed."""

    def __init__(
        self,
        store: Store,
        owners: OwnerTable,
        votes: VoteTable,
        verdicts: VerdictRule,
        results: ResultRecovery,
        on_owner_change: Callable[[str], None],
    ) -> None:
        self._store = store
        self._owners = owners
        self._memberships = MembershipRecovery(owners)
        self._votes = votes
        self._verdicts = verdicts
        self._results = results
        self._on_owner_change = on_owner_change
        # 0 from an epoch until the first store opens.
        self.current = store.get_setting("generation")
        self.is_sync_window_open = bool(store.get_setting("is_sync_window_open"))

    def end_generation(self, is_history_lost: bool) -> None:
        """Keep only what is signed or confirmed, and make every hospital sync again."""
        self._set_generation(0)
        self._set_sync_window(True)
        self._store.set_setting("is_list_republished", False)
        self._votes.tentative_outcomes.clear()
        self._results.interrupt_runs()
        is_in_doubt = bool(self.find_absence_error(self._owners.records)) and not is_history_lost
        for name, record in sorted(self._owners.records.items()):
            record.assumes_no_loss &= is_in_doubt
            record.has_returned_records, record.records_version = False, 0
            if self._owners.is_synced(name):
                record.is_removed_since_sync = name in self._owners.removed_names
            # A loss stays known through later reboots.
            if record.copy_state != "lost":
                self._owners.set_copy_state(name, "rebooted")
            self._owners.end_session(name)
        if is_history_lost:
            self._record_loss()

    def expect_owners(self, names: Iterable[str]) -> None:
        """Await the hospitals of a returned request. Just after an upgrade, none has a roster."""
        for name in sorted(set(names) - self._owners.get_network_records().roster.keys()):
            self.lose_copy(name)

    def merge_network_records(self, command: MergeNetworkRecords) -> None:
        """Add the roster and the memberships that a hospital has stored."""
        owners, holder = self._owners, command.owner
        record = owners.get_session(holder, command.session)
        record.assumes_no_loss |= command.assumes_no_loss
        known_names = owners.get_network_records().roster
        lost_names = {name for name in command.roster if name not in known_names}
        if command.is_history_lost and record.copy_state != "lost":
            lost_names.add(holder)
        # A synced hospital has told all that it knew. Its own restore can bring back other records.
        if lost_names and not owners.is_synced(holder):
            self._record_loss(holder)
            self.report_double_losses(holder)
            for name in sorted(lost_names):
                self.lose_copy(name, keeps_session=name == holder)
        for name in sorted(command.roster.keys() & owners.records.keys()):
            owners.add_origins(name, command.roster[name])
        unverified = [
            signed
            for signed in command.unverified_memberships
            if self._trusts_holder(holder, decode(signed.payload, MembershipDocument))
        ]
        for signed in (*command.memberships, *unverified):
            self.merge_membership(signed)
        record.has_returned_records = True
        # Any other hospital's list has no revocation that the hub had lost.
        is_lost = record.copy_state == "lost"
        self._memberships.resolve_removals(command.revocations if is_lost else RevocationList())
        owners.unsaved_names.add(holder)

    def merge_membership(self, signed: Signed, admin: Identity | None = None) -> None:
        """Apply a MembershipDocument, and stop waiting for its hospital if that is then removed."""
        if (membership := self._memberships.merge_membership(signed, admin)).is_removed:
            self._verdicts.exclude_removed_owner(membership.owner)
            self._votes.recount_votes(membership.owner)

    def find_revocation_error(self) -> UnavailableError | None:
        """Return an error if a known loss may have taken an acknowledged certificate revocation.

        More than half of the members have stored each, so any half of them has them all.
        """
        if self._store.get_setting("is_list_republished") or not self.find_omission_error():
            return None
        records, members = self._owners.records, self._owners.list_members()
        returned_count = sum(records[name].has_returned_records for name in members)
        if returned_count and 2 * returned_count >= len(members):
            return None
        return UnavailableError(
            f"only {returned_count} of {len(members)} known hospitals have connected since the hub "
            "lost part of its history, so it may lack a certificate revocation; the admin can "
            "publish the revocation list again, or remove hospitals that will not return"
        )

    def find_key_error(self, admission: Admission) -> UnavailableError | None:
        """Return an error if an absent hospital may hold a closure for an unknown run's key."""
        if admission.is_key_new:
            return None
        # A removal does not end this refusal, since the hospital may have charged that result.
        for name in sorted(self._owners.unsynced_names.intersection(admission.owners)):
            if not self._owners.records[name].is_removed_since_sync:
                return UnavailableError(
                    f"{self._describe_absence(name)}, and may hold a result for this "
                    "idempotency_key; if the run is new, submit it without a key"
                )
        return None

    def find_outcome_error(self, request_id: str) -> UnavailableError | None:
        """Return the refusal to call a request pending that may have an outcome."""
        if request_id in self._votes.tentative_outcomes:
            return UnavailableError(f"the outcome of request {request_id[:12]} is being confirmed")
        return self.find_absence_error(self._votes.get_votes(request_id))
