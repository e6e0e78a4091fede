"""Whether enough hospitals have stored a version of the network records to survive a restore."""

from riverbend.hub.state.owners import OwnerTable


def _list_stored_versions(owners: OwnerTable, excluded_owner: str = "") -> list[int]:
    """Return the version of the network records at each member that can still connect.

    A hospital whose removal is not durable counts too, since a restored hub may take it for one.
    """
    names = {*owners.list_members(), *owners.list_unstored_removals()} - {excluded_owner}
    return [owners.records[name].records_version for name in names if not owners.is_revoked(name)]


def is_membership_durable(owners: OwnerTable, version: int, owner: str) -> bool:
    """Return whether any half of the members, owner included, has one that has stored version.

    owner may be gone for good, so all the others suffice too. It cannot be the only holder.
    """
    versions = _list_stored_versions(owners, owner)
    holder_count = sum(item >= version for item in versions)
    if holder_count == len(versions):
        return True
    record = owners.records.get(owner)
    is_owner_holder = record is not None and record.records_version >= version
    return 2 * (holder_count + is_owner_holder) > len(versions) + 1


def is_catalog_durable(owners: OwnerTable, version: int) -> bool:
    """Return whether a member has stored version, or there is none."""
    return max(_list_stored_versions(owners), default=version) >= version


def is_revocation_durable(owners: OwnerTable, version: int) -> bool:
    """Return whether more than half of the members have stored version, or there are none."""
    versions = _list_stored_versions(owners)
    return not versions or 2 * sum(item >= version for item in versions) > len(versions)


def clear_durable_removals(owners: OwnerTable) -> None:
    """Stop counting the removed hospitals whose removal has become durable."""
    for name in owners.list_unstored_removals():
        record = owners.records[name]
        if is_membership_durable(owners, record.removal_version, name):
            record.removal_version = 0
            owners.unsaved_names.add(name)
