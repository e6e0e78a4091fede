"""The hospitals of the network, with their sessions, memberships and datasets."""

from riverbend.migrations.format5.catalogs import CatalogDocument
from riverbend.migrations.format5.hub import owners as format5
from riverbend.migrations.format5.hub.owners import OwnerRecord
from riverbend.migrations.format5.hub_calls import CopyState
from riverbend.migrations.format5.network_records import NetworkRecords
from riverbend.protocol.encoding import Signed, decode, encode


class OwnerTable(format5.OwnerTable):
    """The methods that format 5 changed."""

    def set_copy_state(self, owner: str, copy_state: CopyState) -> None:
        """Set the state of the hub's copy of a ledger, which puts owner on the roster."""
        assert copy_state != "new"
        record = self.records.setdefault(owner, OwnerRecord())
        if record.copy_state == "new":
            self.advance_records_version()
        record.copy_state = copy_state
        self.unsaved_names.add(owner)
        if copy_state == "confirmed":
            self.unsynced_names.discard(owner)
        else:
            self.unsynced_names.add(owner)

    def merge_catalog(self, signed: Signed, signer: str, uncertain_ids: object = None) -> None:
        """Store a CatalogDocument unless signer has a later one. Its request may return later."""
        catalog = decode(signed.payload, CatalogDocument)
        query = "SELECT document FROM catalogs WHERE request_id = ? AND signer = ?"
        if encoded := self._store.fetch_value(query, catalog.request_id, signer):
            previous = decode(decode(encoded, Signed).payload, CatalogDocument)
            if previous.get_rank() >= catalog.get_rank():
                return
        row = (catalog.request_id, signer, encode(signed))
        self._store.execute("INSERT OR REPLACE INTO catalogs VALUES (?, ?, ?)", row)
        self.advance_records_version()

    def get_network_records(self) -> NetworkRecords:
        """Return what every hospital stores for the hub."""
        if self._network_records is None:
            rows = self._store.execute("SELECT document FROM memberships ORDER BY owner")
            records = sorted(self.records.items())
            query = "SELECT document FROM catalogs ORDER BY request_id, signer"
            self._network_records = NetworkRecords(
                version=self._store.get_setting("records_version"),
                revocation_list=self._store.revocations.encoded,
                memberships=[decode(document, Signed) for (document,) in rows],
                roster={name: item.origins for name, item in records if item.copy_state != "new"},
                catalogs=[decode(document, Signed) for (document,) in self._store.execute(query)],
            )
        return self._network_records
