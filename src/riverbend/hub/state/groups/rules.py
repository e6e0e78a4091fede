"""Applies the commands that connect the hub's groups, and adds their checks to an admission."""

import hashlib

from riverbend.hub.state import commands
from riverbend.hub.state.groups.leases import GrantedLeases, HeldLeases
from riverbend.hub.state.groups.records import (
    GovernanceRecords,
    Lease,
    RunElsewhereError,
    SlotNotServedError,
)
from riverbend.hub.state.groups.slots import SlotTable
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.recovery.generations import LOSS_DESCRIPTION, Generations, build_key_error
from riverbend.hub.state.requests import RequestTable, RunQuota
from riverbend.hub.state.verdicts import VerdictRule
from riverbend.node.store import Store, StoreRevocations
from riverbend.protocol.documents import RequestDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.network_records import MembershipDocument
from riverbend.protocol.routing import compute_slot
from riverbend.system.configuration import GOVERNANCE_GROUP
from riverbend.system.errors import RiverbendError, UnavailableError


def _compute_digest(records: GovernanceRecords) -> int:
    return int.from_bytes(hashlib.sha256(encode(records)).digest()[:8], signed=True)


class GroupRules:
    """name is that of this replica's group. A hub of one group has only the governance group."""

    def __init__(
        self,
        name: str,
        store: Store,
        owners: OwnerTable,
        requests: RequestTable,
        verdicts: VerdictRule,
        generations: Generations,
    ) -> None:
        self.name = name
        self.is_governance = name == GOVERNANCE_GROUP
        self._store = store
        self._owners = owners
        self._verdicts = verdicts
        self._generations = generations
        self.slots = SlotTable(store, name)
        self.granted_leases = GrantedLeases(store, requests)
        self.held_leases = HeldLeases(store, requests)
        self._check_name()

    def store_name(self, name: str) -> None:
        """Store the group's name unless it has one."""
        self._store.execute("INSERT OR IGNORE INTO settings VALUES ('run_group', ?)", (name,))
        self._check_name()

    def _check_name(self) -> None:
        """End the process, since this replica would apply the log differently from its peers."""
        name = self._store.fetch_value("SELECT value FROM settings WHERE name = 'run_group'")
        if name not in (None, self.name):
            raise RuntimeError(f"run_group is {self.name!r}, but this is the log of {name!r}")

    def apply_command(self, command: commands.GroupCommand) -> object:
        """Apply command, and return its result."""
        match command:
            case commands.MergeRouting():
                self.merge_routing(command.documents, command.is_new)
                if command.is_handover and not self.find_handover_error():
                    self._store.set_setting("has_handed_over", True)
            case commands.StoreRunLocations():
                self.slots.store_locations(command.group, command.run_ids)
                if command.may_lack_refusals:
                    self._generations.record_lost_refusals()
            case commands.AcquireSlots():
                self.slots.acquire_slots(command)
            case commands.GrantLease():
                self._check_usages_complete()
                return self.granted_leases.grant_lease(command, self._generations.current)
            case commands.StoreLease():
                self._check_reported_runs(command.lease)
                self.held_leases.store_lease(command.lease)
            case commands.EndLease():
                return self.held_leases.end_lease(command)
            case commands.ReleaseLease():
                self.granted_leases.release_lease(command)
            case commands.RecordUsages():
                self._record_usages(command)
            case commands.EndUsageWindow():
                self._store.set_setting("has_usage_window_ended", True)
            case commands.CopyGovernance():
                self._copy_governance(command)
        return None

    def merge_routing(self, documents: list[Signed], is_new: bool = False) -> None:
        """Add verified RoutingDocuments, which the hospitals then store."""
        if self.slots.lacks_documents(documents):
            self.slots.merge_documents(documents)
            self._owners.advance_records_version()
            if self.is_governance and not is_new:
                self.slots.mark_misrouted_runs(self._store.get_setting("routed_run_sequence"))

    def end_generation(self, last_run_sequence: int) -> None:
        """Distrust the leases and the routing table, since the log may be an old copy."""
        self.held_leases.discard_leases()
        self._store.set_setting("has_usage_window_ended", False)
        if not self._generations.find_absence_error(self._owners.records):
            self._store.set_setting("routed_run_sequence", last_run_sequence)

    def find_route_error(self, run_id: str) -> RiverbendError | None:
        """Return why this group cannot decide about a run that it does not have."""
        if not self.slots.is_slot_served(compute_slot(run_id)):
            return self._generations.find_omission_error() or SlotNotServedError(self.name)
        group = self.slots.find_location(run_id)
        return RunElsewhereError(group) if group else None

    def find_handover_error(self) -> UnavailableError | None:
        """Return an error if a member may hold a run that this group has admitted and lost."""
        generations = self._generations
        error = generations.find_omission_error()
        return error or generations.find_absence_error(self._owners.records)

    def list_awaited_owners(self) -> list[str]:
        """Return the hospitals that were removed after a known loss here or in an earlier group."""
        records = self._owners.records
        names = {
            name
            for name in self._owners.unsynced_names
            if records[name].copy_state == "lost" and not records[name].is_removed_since_sync
        }
        inherited_names = set[str]().union(*self.slots.awaited_owners.values())
        return sorted(names | (inherited_names & self._owners.removed_names))

    def find_key_error(self, admission: commands.Admission) -> UnavailableError | None:
        """Like Generations.find_key_error, for the runs that the slot's earlier groups lost."""
        names = self.slots.awaited_owners.get(compute_slot(admission.run_id), ())
        for name in () if admission.is_key_new else names:
            if name in admission.owners:
                return build_key_error(f"{name} has not connected since {LOSS_DESCRIPTION}")
        return None

    def has_handed_over(self) -> bool:
        """Return whether this group has ever listed its run ids for another."""
        return bool(self._store.get_setting("has_handed_over"))

    def record_returned_runs(self, holder: str, after_sequence: int) -> None:
        """A removed hospital can return a run after the handover of its slot.

        A restore can reset has_handed_over, but the removal of holder is stored elsewhere too.
        """
        if self.slots.routing.documents and (
            self.has_handed_over()
            or self._owners.find_membership(holder)
            or self._store.get_setting(f"was_removed/{holder}")
        ):
            self.slots.mark_misrouted_runs(after_sequence)

    def check_lease(self, admission: commands.Admission, quota: RunQuota) -> None:
        """Raise unless the other groups leave room for the run within max_runs."""
        if not admission.is_counted or quota.state != "integrated":
            return
        if not self.is_governance:
            self.held_leases.check_admission(admission, quota)
            self.held_leases.mark_unreported(admission.request_id, quota, admission.researcher)
        elif self.slots.routing.documents:
            self._check_usages_complete()
            self.granted_leases.check_admission(admission, quota)

    # The governance group

    def has_all_usages(self, group: str) -> bool:
        """Return whether group has reported every lease to this generation."""
        return self._store.get_setting(f"usage_generation/{group}") == self._generations.current

    def get_absent_owners(self, group: str) -> list[str]:
        """Return the absent_owners of group's last RecordUsages."""
        query = "SELECT value FROM settings WHERE name = ?"
        encoded = self._store.fetch_value(query, f"absent_owners/{group}")
        names: list[str] = decode_union(encoded, list[str]) if encoded else []
        return names

    def _record_usages(self, command: commands.RecordUsages) -> None:
        self._store.set_setting(f"absent_owners/{command.group}", encode(command.absent_owners))
        for usage in command.usages:
            self.granted_leases.record_usage(command.group, usage)
        self.slots.store_misrouted_runs(dict.fromkeys(command.misrouted_run_ids, command.group))
        if command.complete_generation == self._generations.current:
            self._store.set_setting(f"usage_generation/{command.group}", self._generations.current)

    def list_awaited_groups(self) -> list[str]:
        """A new generation may have lost leases, so the run groups get time to report them."""
        groups = [name for name in self.slots.routing.assigned_groups if name != self.name]
        if not (groups and self.is_governance) or self._store.get_setting("has_usage_window_ended"):
            return []
        return [name for name in groups if not self.has_all_usages(name)]

    def _check_usages_complete(self) -> None:
        if groups := self.list_awaited_groups():
            raise UnavailableError(
                f"run group {groups[0]} has not reported its runs since the governance group "
                "restarted"
            )

    def build_governance_records(self) -> GovernanceRecords:
        """Return what the run groups copy."""
        memberships = self._owners.get_network_records().memberships
        return GovernanceRecords(
            self._generations.current,
            self._owners.get_network_records().version,
            self._store.revocations,
            self.slots.routing.documents,
            self._owners.list_members(),
            sorted(self._owners.removed_names),
            is_complete=not self._generations.find_access_error(),
            misrouted_runs=self.slots.get_misrouted_runs(),
            ever_removed_owners=[
                decode(signed.payload, MembershipDocument).owner for signed in memberships
            ],
        )

    # A run group

    def _check_reported_runs(self, lease: Lease) -> None:
        """Refuse a lease that would reuse the count of runs which an absent hospital may hold."""
        usage = self.held_leases.get_usage(lease.key.request_id, lease.key.researcher)
        if usage.run_count >= lease.reported_run_count or lease.state != "integrated":
            return
        if lease.request:
            datasets = decode(lease.request.payload, RequestDocument).draft.datasets
            owners = [get_owner(dataset) for dataset in datasets]
        else:
            query = "SELECT owner FROM requests JOIN decisions ON request = sequence WHERE id = ?"
            owners = [owner for (owner,) in self._store.execute(query, (lease.key.request_id,))]
        if error := self._generations.find_absence_error(owners):
            raise error

    def get_copy_number(self) -> int:
        """Return the number of CopyGovernance commands that have applied."""
        return self._store.get_setting("governance_copy_number")

    def has_records(self, records: GovernanceRecords) -> bool:
        """Return whether a copy of records would change nothing."""
        is_equal = self._store.get_setting("governance_digest") == _compute_digest(records)
        return is_equal and not (records.is_complete and self._generations.awaits_governance)

    def _copy_governance(self, command: commands.CopyGovernance) -> None:
        if command.previous_number != self.get_copy_number():
            raise UnavailableError("a concurrent copy of the governance records may be newer")
        self.store_name(command.group)
        self._store.set_setting("governance_copy_number", command.previous_number + 1)
        self.held_leases.mark_reported(command.reported_usages)
        if self.has_records(records := command.records):
            return
        self._store.set_setting("governance_digest", _compute_digest(records))
        self._store.store_revocations(StoreRevocations(records.revocations))
        self.held_leases.set_generation(records.generation)
        self.merge_routing(records.routing)
        self.slots.store_misrouted_runs(records.misrouted_runs)
        for owner in records.ever_removed_owners:
            self._store.set_setting(f"was_removed/{owner}", True)
        owners = self._owners
        for owner in sorted(set(records.removed_owners) - owners.removed_names):
            owners.set_removed(owner, True)
            self._verdicts.exclude_removed_owner(owner)
        if records.is_complete:
            for owner in sorted(owners.removed_names.difference(records.removed_owners)):
                owners.set_removed(owner, False)
            may_have_runs = self.name in self.slots.routing.assigned_groups
            self._generations.adopt_members(records.members, may_have_runs)
