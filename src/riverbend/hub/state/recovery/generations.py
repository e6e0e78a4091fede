"""The end of a generation, known losses, and what the hub refuses until hospitals have synced."""

from collections.abc import Callable, Iterable

from riverbend.hub.state.commands import Admission, MergeNetworkRecords
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.recovery.memberships import MembershipRecovery
from riverbend.hub.state.recovery.results import ResultRecovery
from riverbend.hub.state.run import Run
from riverbend.hub.state.verdicts import VerdictRule
from riverbend.hub.state.votes import VoteTable, derive_outcome
from riverbend.node.store import Store
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import LOST_KEY_MESSAGE
from riverbend.protocol.network_records import MembershipDocument
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError
from riverbend.transport.identity import Identity, RevocationList

# Far above any time in Unix milliseconds, and far below the largest Count.
_MAX_UNVERIFIED_NUMBER = 2**53
# With an owner's name, the setting of the last generation in which it has set assumes_no_loss.
_ASSUMPTION_PREFIX = "assumption_generation/"
# With an owner's name, that of the last generation before its copy became lost.
_LOSS_PREFIX = "generation_before_loss/"


class Generations:
    """The current generation. Each find method returns None if nothing stands in the way."""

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
        self._memberships = MembershipRecovery(store, owners)
        self._votes = votes
        self._verdicts = verdicts
        self._results = results
        self._on_owner_change = on_owner_change
        # 0 from an epoch until the first store opens.
        self.current = store.get_setting("generation")
        self.is_sync_window_open = bool(store.get_setting("is_sync_window_open"))

    def start_generation(self, generation: int) -> None:
        """Start a generation with a random id, unless one has started in this epoch."""
        if not self.current:
            self._set_generation(generation)
            self._owners.add_generation(generation)
            self._set_sync_window(True)

    def _set_generation(self, generation: int) -> None:
        self.current = generation
        self._store.set_setting("generation", generation)

    def _set_sync_window(self, is_open: bool) -> None:
        self.is_sync_window_open = is_open
        self._store.set_setting("is_sync_window_open", is_open)

    def end_sync_window(self) -> None:
        """Stop giving the hospitals time to reconnect."""
        self._set_sync_window(False)
        for owner in sorted(self._owners.unsynced_names):
            self._votes.recount_votes(owner)

    def end_generation(self, is_history_lost: bool) -> None:
        """Keep only what is signed or confirmed, and make every hospital sync again."""
        self._set_generation(0)
        self._set_sync_window(True)
        self._votes.tentative_outcomes.clear()
        self._votes.suspend_withdrawals()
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

    def _record_loss(self, reporter: str = "") -> None:
        self._results.forbid_automatic_resumption()
        for name in sorted(self._owners.unsynced_names):
            self.lose_copy(name, keeps_session=name == reporter)

    def record_kept_revocations(self, revocations: RevocationList) -> None:
        """Note the entries of a machine's NAME.crl that the state lacks, before they are stored.

        They may never have been published, so they show a rollback only if a hospital has them.
        """
        serial_numbers = revocations.serial_numbers - self._store.revocations.serial_numbers
        for name, record in self._owners.records.items() if serial_numbers else ():
            if not record.has_returned_records:
                record.unsent_serial_numbers = sorted(
                    serial_numbers.union(record.unsent_serial_numbers)
                )
                self._owners.unsaved_names.add(name)

    def report_double_losses(self, reporter: str, known_generations: list[int]) -> None:
        """Make each hospital that took this rollback for a power loss append a LossEntry.

        It may have been rolled back too. An origin that is not its own stands for that history.
        reporter has returned its records in or after each of known_generations, so its proof is of
        a later rollback than those.
        """
        for name, record in sorted(self._owners.records.items()):
            generation = self._store.get_setting(_ASSUMPTION_PREFIX + name)
            if record.assumes_no_loss and generation not in known_generations:
                record.assumes_no_loss = False
                self._owners.add_origins(name, [self.current.to_bytes(8)])
                self._owners.unsaved_names.add(name)
                if name != reporter:
                    self._owners.end_session(name)
                    self._on_owner_change(name)

    def lose_copy(self, owner: str, keeps_session: bool = False) -> None:
        """Note that the hub's copy of owner's ledger may lack records that it has acknowledged."""
        record = self._owners.records.get(owner)
        if not record or record.copy_state != "lost":
            generations = self._owners.get_network_records().generations
            earlier = [generation for generation in generations if generation != self.current]
            self._store.set_setting(_LOSS_PREFIX + owner, earlier[-1] if earlier else 0)
        self._owners.set_copy_state(owner, "lost")
        if not keeps_session:
            # The owner has chosen how to sync by the state that its session showed.
            self._owners.end_session(owner)
            self._on_owner_change(owner)

    def _may_have_synced(self, owner: str, known_generations: list[int]) -> bool:
        """Tell whether an unsynced owner knows a generation in which its copy was already lost."""
        generations = self._owners.get_network_records().generations
        if (previous := self._store.get_setting(_LOSS_PREFIX + owner)) in generations:
            generations = generations[generations.index(previous) + 1 :]
        return not (self._owners.is_synced(owner) or set(generations).isdisjoint(known_generations))

    def expect_owners(self, names: Iterable[str]) -> None:
        """Await the hospitals of a returned request. Just after an upgrade, none has a roster."""
        # Once every member has returned the roster, the author has invented any other name.
        if not self.list_lost_members():
            return
        for name in sorted(set(names) - self._owners.get_network_records().roster.keys()):
            self.lose_copy(name)

    def merge_network_records(self, command: MergeNetworkRecords) -> None:
        """Add the roster and the memberships that a hospital has stored."""
        owners, holder = self._owners, command.owner
        record = owners.get_session(holder, command.session)
        if command.assumes_no_loss:
            record.assumes_no_loss = True
            self._store.set_setting(_ASSUMPTION_PREFIX + holder, self.current)
        known_names = owners.get_network_records().roster
        lost_names = {name for name in command.roster if name not in known_names}
        if lost_names and not owners.is_synced(holder):
            # These were admitted without the hospitals that the hub had forgotten.
            for name in sorted(known_names.keys() - command.roster.keys() - owners.removed_names):
                owners.mark_uncertain(name)
        if command.is_history_lost and record.copy_state != "lost":
            lost_names.add(holder)
        # A hospital gets its list only from the hub.
        known_numbers = self._store.revocations.serial_numbers - set(record.unsent_serial_numbers)
        lacks_revocations = command.revocations.serial_numbers - known_numbers
        if lacks_revocations and record.copy_state == "rebooted":
            lost_names.add(holder)
        # A synced hospital has told all that it knew. Its own restore can bring back other records.
        if lost_names and not owners.is_synced(holder):
            self._record_loss(holder)
            self.report_double_losses(holder, command.generations)
            for name in sorted(lost_names):
                self.lose_copy(name, keeps_session=name == holder)
        elif command.is_history_lost and self._may_have_synced(holder, command.generations):
            # An image that was taken during its last sync already calls its copy lost.
            self.report_double_losses(holder, command.generations)
        for name in sorted(command.roster.keys() & owners.records.keys()):
            owners.add_origins(name, command.roster[name])
        unverified = [
            signed
            for signed in command.unverified_memberships
            if self._trusts_holder(holder, decode(signed.payload, MembershipDocument))
        ]
        uncertain_names = sorted(owners.records.keys() & command.uncertain_names)
        previous_memberships = list(map(owners.find_membership, uncertain_names))
        for signed in (*command.memberships, *unverified):
            self.merge_membership(signed)
        for name, previous in zip(uncertain_names, previous_memberships, strict=True):
            if name not in known_names or owners.find_membership(name) != previous:
                owners.mark_uncertain(name)
        record.has_restored_records |= command.is_restored and not record.has_returned_records
        record.has_returned_records, record.unsent_serial_numbers = True, []
        # Any other hospital's list has no revocation that the hub had lost.
        is_lost = record.copy_state == "lost"
        self._memberships.resolve_removals(command.revocations if is_lost else RevocationList())
        owners.unsaved_names.add(holder)
        # A further holder can rule out that their approvals were reopened.
        for name in sorted(filter(owners.is_copy_lost, owners.removed_names)):
            self._votes.recount_votes(name)

    def resolve_removals(self) -> None:
        """Decide the provisional removals if the stored revocation list is known to be current."""
        if self._memberships.is_list_current():
            self._memberships.resolve_removals(self._store.revocations)

    def merge_membership(self, signed: Signed, admin: Identity | None = None) -> None:
        """Apply a MembershipDocument, and stop waiting for its hospital if that is then removed."""
        if (membership := self._memberships.merge_membership(signed, admin)).is_removed:
            self._verdicts.exclude_removed_owner(membership.owner)
        self._votes.recount_votes(membership.owner)

    def _trusts_holder(self, holder: str, membership: MembershipDocument) -> bool:
        """Return whether a membership without a valid signature is taken on holder's word."""
        is_own_admission = membership.owner == holder and not membership.is_removed
        is_lost = self._owners.records[holder].copy_state == "lost"
        return is_lost and not is_own_admission and membership.number <= _MAX_UNVERIFIED_NUMBER

    # Refusals

    def find_absence_error(self, owners: Iterable[str]) -> UnavailableError | None:
        """Return the refusal of what an unsynced member among owners could contradict."""
        names = self._owners.unsynced_names.intersection(owners) - self._owners.removed_names
        if not names:
            return None
        name = min(names)
        return UnavailableError(
            f"{self._describe_absence(name)}, and may hold records that the hub lacks; "
            f"if it will not return, the admin can run `riverbend hospital remove {name}`"
        )

    def _describe_absence(self, owner: str) -> str:
        is_lost = self._owners.records[owner].copy_state == "lost"
        event = "the hub lost part of its history" if is_lost else "the whole hub restarted"
        return f"{owner} has not connected since {event}"

    def list_lost_members(self) -> list[str]:
        """Return the members that have not synced since a known loss."""
        names = self._owners.unsynced_names - self._owners.removed_names
        return sorted(filter(self._owners.is_copy_lost, names))

    def list_warnings(self) -> list[str]:
        """Say why every user is refused after a known loss, and name an unsynced member."""
        absence_error = self.find_absence_error(self.list_lost_members())
        errors = self._memberships.find_quorum_error(), absence_error
        return [str(error) for error in errors if error]

    def find_window_error(self) -> UnavailableError | None:
        """Return an error while the hospitals have time to show that the hub was rolled back."""
        names = self._owners.unsynced_names if self.is_sync_window_open else ()
        return self.find_absence_error(names)

    def find_omission_error(self, owners: Iterable[str] | None = None) -> UnavailableError | None:
        """Return an error if the hub may lack a request, run or dataset of owners, or of any."""
        if not self._owners.get_network_records().roster:
            return UnavailableError("no hospital has connected since the hub started empty")
        names = set(self.list_lost_members())
        names = names if owners is None else names.intersection(owners)
        return self.find_window_error() or self.find_absence_error(names)

    def find_revocation_error(self) -> UnavailableError | None:
        """Return an error if a known loss may have taken an acknowledged revocation or removal."""
        if self._memberships.is_list_current():
            return None
        if not self._owners.get_network_records().roster:
            return self.find_omission_error()
        return self._memberships.find_quorum_error()

    def find_access_error(self) -> UnavailableError | None:
        """Return the refusal of every user but the admin."""
        if not self._owners.unsynced_names and self._owners.get_network_records().roster:
            return None
        return self.find_window_error() or self.find_revocation_error()

    def find_key_error(self, admission: Admission) -> RiverbendError | None:
        """Return an error if a hospital may have answered an unknown run's key before."""
        if admission.is_key_new:
            return None
        error = self.find_unknown_key_error(admission.owners)
        if error or not admission.was_admitted:
            return error
        names = self._owners.list_later_losses(admission.loss_digest).intersection(admission.owners)
        if names := names - self._owners.removed_names:
            return ConflictError(
                f"{LOST_KEY_MESSAGE}, and {min(names)} may have lost its answer to it; nothing was "
                "charged now, and a new run needs another key"
            )
        return None

    def find_unknown_key_error(self, owners: Iterable[str]) -> UnavailableError | None:
        """Return an error if one of owners is absent, and may hold a run that the hub lacks."""
        advice = "for this idempotency_key; if the run is new, submit it without a key"
        return self._find_result_error(owners, advice)

    def find_resumption_error(self, run: Run) -> UnavailableError | None:
        """Return an error if an absent hospital may hold a closure of an interrupted run."""
        if run.may_resume:
            return None
        names = filter(self._owners.is_copy_lost, run.owners)
        return self._find_result_error(names, f"of run {run.id}; a new run is charged anew")

    def _find_result_error(self, owners: Iterable[str], advice: str) -> UnavailableError | None:
        # A removal alone does not end this refusal, since the hospital can return that result.
        for name in sorted(self._owners.unsynced_names.intersection(owners)):
            is_exempt = self._owners.records[name].is_removed_since_sync
            if not (is_exempt or self._owners.is_removed_and_revoked(name)):
                return UnavailableError(
                    f"{self._describe_absence(name)}, and may hold a result {advice}; if it will "
                    "not return, the admin can remove it and publish the revocation of its group"
                )
        return None

    def find_quota_error(self, admission: Admission) -> UnavailableError | None:
        """Return an error if an absent member may hold lost runs that count toward max_runs."""
        if not (admission.is_counted and (names := self.list_lost_members())):
            return None
        return self.find_absence_error(self._votes.get_votes(admission.request_id).keys() & names)

    def find_outcome_error(self, request_id: str) -> UnavailableError | None:
        """Return the refusal to call a request pending that may have an outcome."""
        if request_id in self._votes.tentative_outcomes:
            return UnavailableError(f"the outcome of request {request_id[:12]} is being confirmed")
        return self.find_vote_error(request_id)

    def find_vote_error(self, request_id: str) -> UnavailableError | None:
        """Return an error if an unsynced hospital may hold a vote that has ended the request."""
        votes = self._votes.get_votes(request_id)
        if error := self.find_absence_error(votes):
            return error
        # A removed hospital still votes, so a removal changes nothing about what it may hold.
        has_outcome = derive_outcome(votes.values())
        names = [
            name
            for name in filter(self._votes.may_have_lost_vote, votes)
            if has_outcome or not votes[name] or self._votes.may_have_lost_reopening(name, votes)
        ]
        if names := names or self._list_lost_approvers(request_id, votes):
            return UnavailableError(
                f"{self._describe_absence(min(names))}, and may hold the outcome of request "
                f"{request_id[:12]}; submit a request without its dataset"
            )
        return None

    def _list_lost_approvers(self, request_id: str, votes: dict[str, str | None]) -> list[str]:
        """Return the departed hospitals whose lost approvals may have integrated the request."""
        names = [name for name, vote in votes.items() if vote != "approved"]
        for name in names:
            if votes[name] or not self._owners.is_copy_lost(name):
                return []
            departure = self._owners.records[name].departure
            if departure and request_id in departure.undecided_request_ids:
                return []
        return names
