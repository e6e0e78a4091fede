"""Membership changes while the hub may have lost the revocation of the admin who makes them."""

from riverbend.migrations.format4.hub.owners import OwnerTable
from riverbend.migrations.format5.hub.recovery import memberships as format5
from riverbend.migrations.format5.identity import Identity, RevocationList
from riverbend.migrations.format5.network_records import MembershipDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import UnavailableError


class MembershipRecovery(format5.MembershipRecovery):
    """The methods that format 5 changed."""

    def __init__(self, owners: OwnerTable) -> None:
        self._owners = owners

    def merge_membership(self, signed: Signed, admin: Identity | None) -> MembershipDocument:
        """Merge a new change by admin, or else a returned one, and return the one in force."""
        owners, membership = self._owners, decode(signed.payload, MembershipDocument)
        error = self._find_quorum_error() if admin else None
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
        in_force = owners.merge_membership(signed)
        if record:
            if owners.find_membership(membership.owner) != previous:
                record.is_removed_since_sync = False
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
        if records and not self._find_quorum_error():
            for _, record in records:
                record.membership_candidates = []

    def _find_quorum_error(self) -> UnavailableError | None:
        """Return an error until half of the members have returned their lists after a loss.

        Neither a publication nor a removal lowers that count, since a revoked admin can make both.
        """
        records = self._owners.records
        names = {*self._owners.list_members(), *filter(self._is_removal_provisional, records)}
        returned_count = sum(records[name].has_returned_records for name in names)
        is_lost = any(records[name].copy_state == "lost" for name in names)
        if not is_lost or 2 * returned_count >= len(names):
            return None
        return UnavailableError(
            f"only {returned_count} of {len(names)} hospitals have connected since the hub lost "
            "part of its history, so it may lack the revocation of an admin; an admission needs "
            "half of them, including those removed since"
        )
