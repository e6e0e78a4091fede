"""Who may comment and be notified: the data owners that each hospital has reported."""

from riverbend.hub.state.owners import OwnerTable
from riverbend.node.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import ListedDataOwner
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.identity import Identity


class DataOwnerTable:
    """A hospital acknowledges a removal only after the report that changes this table."""

    def __init__(self, store: Store, owners: OwnerTable) -> None:
        self._store = store
        self._owners = owners

    def replace_data_owners(self, owner: str, data_owners: list[ListedDataOwner]) -> None:
        """Store the whole list of owner."""
        self._store.execute("DELETE FROM listed_data_owners WHERE owner = ?", (owner,))
        rows = [(owner, item.name, encode(item)) for item in data_owners]
        self._store.execute_many("INSERT OR REPLACE INTO listed_data_owners VALUES (?, ?, ?)", rows)

    def find_member_error(
        self, member: Identity, request_sequence: int | None = None
    ) -> PermissionDeniedError | None:
        """Return an error if member is revoked or removed, or is no party to the request."""
        fetch_value, name = self._store.fetch_value, member.name
        if self._store.revocations.is_revoked(member):
            return PermissionDeniedError(f"the certificate of {name} is revoked")
        if member.role == "researcher":
            query = "SELECT 1 FROM runners WHERE request = ? AND name = ?"
            if request_sequence and not fetch_value(query, request_sequence, name):
                return PermissionDeniedError(f"{name} is no author or collaborator of the request")
            return None
        if member.group in self._owners.removed_names:
            return PermissionDeniedError(f"{member.group} was removed from the network")
        query = "SELECT entry FROM listed_data_owners WHERE owner = ? AND name = ?"
        encoded = fetch_value(query, member.group, name)
        entry = decode(encoded, ListedDataOwner) if encoded else None
        if entry is None or entry.public_key != member.public_key:
            return PermissionDeniedError(f"{name} is not a listed data owner of {member.group}")
        if request_sequence:
            query = "SELECT dataset FROM decisions WHERE request = ? AND owner = ?"
            dataset = fetch_value(query, request_sequence, member.group)
            if not dataset or (entry.datasets and dataset not in entry.datasets):
                return PermissionDeniedError(f"{name} is no data owner of the request's datasets")
        return None
