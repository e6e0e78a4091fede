"""Whether enough hospitals have stored a version of the network records to survive a restore.

A restored hub opens once half of the members that it knows of have returned. It may or may not know
of a removal or an admission that is not durable, so the holders must be a majority in either case.
"""

from collections.abc import Iterable

from riverbend.migrations.format5.hub.owners import OwnerTable


def _list_possible_members(owners: OwnerTable) -> set[str]:
    """Return the hospitals that a restored hub may take for members."""
    return {*owners.list_members(), *owners.list_unstored_removals()}


def _may_connect(owners: OwnerTable, name: str) -> bool:
    """A loss can hide that a revoked member has connected with new keys, and so is a member."""
    is_doubtful = owners.is_copy_lost(name) and name not in owners.removed_names
    return is_doubtful or not owners.is_group_revoked(name)


def _list_missing_names(owners: OwnerTable, version: int, names: Iterable[str]) -> list[str]:
    """Return those of names that lack version, and can still connect."""
    return sorted(
        name
        for name in names
        if owners.records[name].records_version < version and _may_connect(owners, name)
    )


def _is_stored_by_majority(
    owners: OwnerTable, version: int, names: set[str], certain_name: str = ""
) -> bool:
    """Among the names whose membership is uncertain, count only those that lack version.

    A revoked hospital counts too, since it can connect to a hub that has lost its revocation. It
    stores nothing more, so all the others suffice.
    """
    records = {name: owners.records[name] for name in names}
    missing_count = sum(record.records_version < version for record in records.values())
    holder_count = sum(
        name == certain_name or not (record.removal_version or record.admission_version)
        for name, record in records.items()
        if record.records_version >= version
    )
    return holder_count > missing_count or not _list_missing_names(owners, version, names)


def is_membership_durable(owners: OwnerTable, version: int, owner: str) -> bool:
    """Return whether any half of the earlier members has one that has stored version.

    owner may be gone for good, so all the others suffice too.
    """
    names = _list_possible_members(owners) - {owner}
    if not _list_missing_names(owners, version, names):
        return True
    if owner in owners.records and not owners.records[owner].admission_version:
        names.add(owner)
    return _is_stored_by_majority(owners, version, names, owner)


def is_catalog_durable(owners: OwnerTable, version: int, request_owners: Iterable[str]) -> bool:
    """Return whether most members, or all that the catalog's request names, have stored version."""
    names = _list_possible_members(owners).intersection(request_owners)
    versions = [owners.records[name].records_version for name in names]
    return min(versions, default=-1) >= version or is_revocation_durable(owners, version)


def is_revocation_durable(owners: OwnerTable, version: int) -> bool:
    """Return whether more than half of the members have stored version, or there are none."""
    return _is_stored_by_majority(owners, version, _list_possible_members(owners))


def clear_durable_changes(owners: OwnerTable) -> None:
    """Make each membership certain whose removal or admission has become durable."""
    for name in owners.list_unstored_removals():
        record = owners.records[name]
        if is_membership_durable(owners, record.removal_version, name):
            record.removal_version = 0
            owners.advance_records_version()
            owners.unsaved_names.add(name)
    items = owners.records.items()
    admissions = [(item.admission_version, name) for name, item in items if item.admission_version]
    for version, name in sorted(admissions):
        if not is_membership_durable(owners, version, name):
            return
        owners.records[name].admission_version = 0
        owners.advance_records_version()
        owners.unsaved_names.add(name)
