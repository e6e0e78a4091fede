"""Membership changes while the hub may have lost the revocation of the admin who makes them.

An admission is then refused. A removal must apply, since it may be the only way to end a wait, but
it is provisional: it is undone if a hospital returns its admin's revocation.
"""

from riverbend.migrations.format5.hub.owners import OwnerTable, rank_membership
from riverbend.migrations.format5.identity import Identity, RevocationList
from riverbend.migrations.format5.network_records import MembershipDocument
from riverbend.migrations.format5.store import Store
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import UnavailableError


class MembershipRecovery:
    """Maintains each OwnerRecord's membership_candidates."""

    def __init__(self, store: Store, owners: OwnerTable) -> None:
        self._store = store
        self._owners = owners

    def merge_membership(self, signed: Signed, admin: Identity | None) -> MembershipDocument:
        """Merge a new change by admin, or else a returned one, and return the one in force."""
        owners, membership = self._owners, decode(signed.payload, MembershipDocument)
        error = self.find_quorum_error() if admin else None
        if error and not membership.is_removed:
            raise error
        record, previous = (
            owners.records.get(membership.owner),
            owners.find_membership(membership.owner),
        )
        if record and (error or record.membership_candidates):
            candidates = record.membership_candidates
            if previous and not candidates:
                candidates.append((previous, None))
            # A hospital can return the provisional removal itself.
            if all(item.payload != signed.payload for item, _ in candidates):
                candidates.append((signed, admin if error else None))
        was_member = membership.owner in owners.list_members()
        in_force = owners.merge_membership(signed)
        if record:
            if owners.find_membership(membership.owner) != previous:
                record.is_removed_since_sync = False
            versions = (record.removal_version, record.admission_version)
            if admin and was_member == in_force.is_removed:
                owners.mark_uncertain(membership.owner)
            if not in_force.is_removed or self.is_list_current():
                record.removal_version = 0
            if in_force.is_removed:
                record.admission_version = 0
            if versions != (record.removal_version, record.admission_version):
                owners.advance_records_version()
            owners.unsaved_names.add(membership.owner)
        return in_force

    def resolve_removals(self, returned_revocations: RevocationList) -> None:
        """Undo the provisional removals by revoked admins, and finalize the others at a quorum."""
        owners = self._owners
        records = sorted(item for item in owners.records.items() if item[1].membership_candidates)
        for name, record in records:
            valid_candidates = [
                (signed, admin)
                for signed, admin in record.membership_candidates
                if not (admin and returned_revocations.is_revoked(admin))
            ]
            if valid_candidates != record.membership_candidates:
                record.membership_candidates = valid_candidates
                owners.delete_membership(name)
                for signed, _ in valid_candidates:
                    owners.merge_membership(signed)
            owners.unsaved_names.add(name)
        restored_names = [
            name for name in owners.records if owners.records[name].has_restored_records
        ]
        if (records or restored_names) and not self.find_quorum_error():
            for _, record in records:
                record.membership_candidates = []
            for name in restored_names:
                owners.records[name].has_restored_records = False
                owners.unsaved_names.add(name)

    def _is_removal_provisional(self, owner: str) -> bool:
        candidates = self._owners.records[owner].membership_candidates
        final = [
            decode(item.payload, MembershipDocument) for item, admin in candidates if not admin
        ]
        return bool(candidates) and not (final and max(final, key=rank_membership).is_removed)

    def is_list_current(self) -> bool:
        """Return whether the authority has signed the stored revocation list in this generation."""
        return (
            f"{self._store.get_setting('generation'):x}" in self._store.revocations.serial_numbers
        )

    def find_quorum_error(self) -> UnavailableError | None:
        """Return an error until half of the members have returned their records after a loss.

        More than half have stored each acknowledged revocation and membership. A provisional
        removal does not lower the count, since a revoked admin can make it. Neither does one that
        is not durable, since a lost history may have lacked it. A hospital whose admission is not
        durable counts only while it is absent. A restored one counts only once none is absent.
        """
        records = self._owners.records
        names = {*self._owners.list_members(), *filter(self._is_removal_provisional, records)}
        names.update(self._owners.list_unstored_removals())
        names.difference_update(self._owners.list_new_members())
        is_lost = any(map(self._owners.is_copy_lost, names))
        returned = [records[name] for name in names if records[name].has_returned_records]
        returned_count = sum(not record.has_restored_records for record in returned)
        has_quorum = 2 * returned_count >= len(names) or len(returned) == len(names)
        if not is_lost or has_quorum or self.is_list_current():
            return None
        note = "" if returned_count == len(returned) else " (not counting those that were restored)"
        return UnavailableError(
            f"only {returned_count} of {len(names)} hospitals have connected since the hub lost "
            f"part of its history{note}, so it may lack a certificate revocation or a removal; if "
            "half of them will not return, the admin can publish the list of `riverbend "
            f"certificate revoke --generation {self._store.get_setting('generation')}`"
        )
