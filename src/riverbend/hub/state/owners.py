"""The hospitals of the network, with their sessions, memberships and datasets."""

import hashlib
import zlib
from collections.abc import Container

import msgspec

from riverbend.node.store import Store
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.catalogs import CatalogDocument
from riverbend.protocol.documents import get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import CopyState
from riverbend.protocol.network_records import Departure, MembershipDocument, NetworkRecords
from riverbend.system.errors import ConflictError
from riverbend.transport.identity import Identity, read_issue_number

# Exceeds the position of every ledger record.
_FUTURE_POSITION = 2**62

# After more epochs than this, a proof of a rollback counts against every assumption again.
_MAX_GENERATION_COUNT = 32


class OwnerRecord(msgspec.Struct, array_like=True):
    """An owner's latest session, and the state of the hub's copy of its ledger."""

    copy_state: CopyState = "new"
    # Every Report.ledger_origin that it has had, sorted.
    origins: list[bytes] = []
    session: int = 0
    nonce: bytes = b""
    is_open: bool = False
    # The number of the session's last report.
    report_number: int = 0
    # The node that opened the session.
    leader: Identity | None = None
    # Whether it has returned its NetworkRecords in this generation, and the version that it has
    # stored since.
    has_returned_records: bool = False
    records_version: int = 0
    # As in ExchangeNetworkRecords, until no member is left that could show a loss.
    assumes_no_loss: bool = False
    # Whether it has stayed removed since it was last synced, and so can have answered no lost run.
    is_removed_since_sync: bool = False
    # Empty unless one of its removals is provisional. Then it has every competing
    # MembershipDocument, each with its admin if it is provisional.
    membership_candidates: list[tuple[Signed, Identity | None]] = []
    # The last Report.loss_position.
    loss_position: int = 0
    # The ledger_origin and lost_origins of the last Report with is_complete.
    acknowledged_origins: list[bytes] = []
    departure: Departure | None = None
    # The NetworkRecords.version of its removal until that is durable, and otherwise 0.
    removal_version: int = 0
    # The requests whose withdrawal began after its removal, and has never been sent to it.
    exempt_request_ids: list[str] = []
    # The pending requests for which it is asked to replace its approval by a veto.
    reopened_request_ids: list[str] = []
    # As removal_version, for its admission or its first sync.
    admission_version: int = 0
    # Whether it returned the NetworkRecords of a backup or an empty disk, until there is a quorum.
    has_restored_records: bool = False
    # The last Report.loss_hash.
    loss_hash: bytes = b""
    # The revocations from a machine's NAME.crl that this history of the hub cannot have sent it.
    unsent_serial_numbers: list[str] = []


def rank_membership(membership: MembershipDocument) -> tuple[int, bool]:
    """Return the key by which the highest membership of a hospital wins, in any order."""
    return membership.number, membership.is_removed


class OwnerTable:
    """records has every hospital that the hub has heard of. Only save_changes stores those."""

    def __init__(self, store: Store) -> None:
        self._store = store
        rows = store.execute("SELECT name, record FROM owners")
        self.records = {name: decode(record, OwnerRecord) for name, record in rows}
        self.removed_names = {name for (name,) in store.execute("SELECT name FROM removed_owners")}
        # The owners that may have records which the hub lacks.
        self.unsynced_names = {
            name for name, item in self.records.items() if item.copy_state in ("rebooted", "lost")
        }
        self.unsaved_names: set[str] = set()
        self._unsaved_budgets: dict[str, bytes] = {}
        self._network_records: NetworkRecords | None = None
        # Changes with each LossEntry that an owner reports, and is empty until the first.
        self.loss_digest = self._compute_loss_digest()
        encoded = store.fetch_value("SELECT value FROM settings WHERE name = 'catalog_versions'")
        # By request id: the NetworkRecords.version of a publication until that is durable.
        self.catalog_versions = decode(encoded, dict[str, int]) if encoded else {}
        encoded = store.fetch_value("SELECT value FROM settings WHERE name = 'served_catalogs'")
        # For those of them that no history can have served: the last durable CatalogDocument.
        self.served_catalogs = decode(encoded, dict[str, Signed]) if encoded else {}

    def is_synced(self, owner: str) -> bool:
        """Return whether the hub's copy of owner's ledger is confirmed in this generation."""
        record = self.records.get(owner)
        return record is not None and record.copy_state == "confirmed"

    def is_copy_lost(self, owner: str) -> bool:
        """Return whether owner has not synced since a known loss."""
        record = self.records.get(owner)
        return record is not None and record.copy_state == "lost"

    def list_members(self) -> list[str]:
        """Return the hospitals that have joined the network and are not removed."""
        names = self.records.keys() - self.removed_names
        return sorted(name for name in names if self.records[name].copy_state != "new")

    def list_unstored_removals(self) -> list[str]:
        """Return the removed hospitals whose removal too few hospitals have stored."""
        names = self.removed_names & self.records.keys()
        return sorted(name for name in names if self.records[name].removal_version)

    def is_removal_durable(self, owner: str) -> bool:
        """Return whether owner is removed, and enough hospitals have stored that."""
        return owner in self.removed_names and owner not in self.list_unstored_removals()

    def has_all_memberships(self) -> bool:
        """Return whether a holder of each durable removal has returned it in this generation."""
        names = [name for name in self.get_network_records().roster if not self.has_departed(name)]
        returned_count = sum(
            self.records[name].has_returned_records for name in self.list_members()
        )
        new_count = len(self.list_new_members())
        return 2 * (returned_count - new_count) > len(names) - new_count

    def list_new_members(self) -> list[str]:
        """Return the connected members that may have joined too late to hold a lost record."""
        records = ((name, self.records[name]) for name in self.list_members())
        return [
            name for name, item in records if item.admission_version and item.has_returned_records
        ]

    def get_issue_limit(self, owner: str) -> int:
        """Return 0 unless the authority has revoked owner's whole group at some time."""
        return self._store.revocations.get_issue_limit("", owner, b"")

    def is_group_revoked(self, owner: str) -> bool:
        """Return whether owner's whole group is revoked, and has not connected with a later key."""
        if not (leader := self.records[owner].leader):
            return self.has_departed(owner)
        limit = self.get_issue_limit(owner)
        return bool(limit) and read_issue_number(int(leader.serial_number, 16)) < limit

    def is_removed_and_revoked(self, owner: str) -> bool:
        """Return whether owner is removed, and has not connected since its group was revoked."""
        if not (owner in self.removed_names and owner in self.records):
            return False
        if self.records[owner].leader:
            return self.is_group_revoked(owner)
        return bool(self.get_issue_limit(owner))

    def has_departed(self, owner: str) -> bool:
        """Return whether owner is removed, and its Departure has its final votes."""
        departure = self.records[owner].departure if owner in self.records else None
        return departure is not None and departure.is_active and owner in self.removed_names

    def set_copy_state(self, owner: str, copy_state: CopyState) -> None:
        """Set the state of the hub's copy of a ledger, which puts owner on the roster."""
        assert copy_state != "new"
        record = self.records.setdefault(owner, OwnerRecord())
        if record.copy_state == "new":
            self.advance_records_version()
            # A hospital with any other state was on the roster of a lost history.
            if copy_state == "confirmed":
                record.admission_version = self._store.get_setting("records_version")
        record.copy_state = copy_state
        self.unsaved_names.add(owner)
        if copy_state == "lost" and self.served_catalogs:
            self._set_served_catalogs({})
        if copy_state == "confirmed":
            self.unsynced_names.discard(owner)
        else:
            self.unsynced_names.add(owner)

    def mark_uncertain(self, owner: str) -> None:
        """Make the membership of owner uncertain until enough other members have stored it."""
        self.advance_records_version()
        record, version = self.records[owner], self._store.get_setting("records_version")
        if owner in self.removed_names:
            record.removal_version = version
        else:
            record.admission_version = version
        self.unsaved_names.add(owner)

    def add_origins(self, owner: str, origins: list[bytes]) -> None:
        """Add origins to the roster's entry of owner."""
        record = self.records[owner]
        if new_origins := set(origins) - {b"", *record.origins}:
            record.origins = sorted(new_origins.union(record.origins))
            self.unsaved_names.add(owner)
            self.advance_records_version()

    def set_last_loss(self, owner: str, position: int, record_hash: bytes) -> None:
        """Store the position and the hash of the last LossEntry that owner has reported."""
        record = self.records[owner]
        record.loss_position = position
        if record.loss_hash != record_hash:
            record.loss_hash = record_hash
            self.loss_digest = self._compute_loss_digest()

    def _compute_loss_digest(self) -> bytes:
        hashes = sorted(record.loss_hash for record in self.records.values() if record.loss_hash)
        return hashlib.sha256(encode(hashes)).digest() if hashes else b""

    def list_later_losses(self, loss_digest: bytes) -> set[str]:
        """Return the owners that may have lost both copies since the hub had loss_digest."""
        is_current = bool(loss_digest) and loss_digest == self.loss_digest
        positions = self.get_loss_positions().items()
        return {name for name, item in positions if item == _FUTURE_POSITION or not is_current}

    def get_loss_positions(self) -> dict[str, int]:
        """Return the position of the last LossEntry of each owner that has or must append one."""
        positions = {}
        for name, record in self.records.items():
            if set(record.origins).difference(record.acknowledged_origins):
                positions[name] = _FUTURE_POSITION
            elif record.loss_position:
                positions[name] = record.loss_position
        return positions

    # Sessions

    def get_session(self, owner: str, session: int) -> OwnerRecord:
        """Return the record of owner, or raise ConflictError unless session is its open one."""
        record = self.records.get(owner)
        if record is None or record.session != session or not record.is_open:
            raise ConflictError(f"the hub has lost or ended session {session} of {owner}")
        return record

    def open_session(self, leader: Identity, nonce: bytes, index: int) -> OwnerRecord:
        """Start the session with nonce of leader's hospital, which ends all earlier ones."""
        record = self.records.setdefault(leader.group, OwnerRecord())
        if record.nonce != nonce or not record.is_open:
            # A restored log uses its indexes again, and a repeated call its nonce.
            salt = zlib.crc32(encode((nonce, self._store.get_setting("generation"))))
            record.session = (salt >> 11 << 40) + index
            record.nonce, record.report_number = nonce, 0
            record.leader, record.is_open = leader, True
            self.unsaved_names.add(leader.group)
        return record

    def end_session(self, owner: str) -> None:
        """Refuse the pulls and reports of owner until it opens another session."""
        self.records[owner].is_open = False
        self.unsaved_names.add(owner)

    # Network records

    def draw_membership_number(self, unix_milliseconds: int) -> int:
        """Return the number of a new change. The clock orders it after those of a lost history."""
        number = min(
            max(self._store.get_setting("last_change_number") + 1, unix_milliseconds), 2**62
        )
        self._store.set_setting("last_change_number", number)
        return number

    def find_membership(self, owner: str) -> Signed | None:
        """Return the MembershipDocument in force for owner, if it has one."""
        encoded = self._store.fetch_value("SELECT document FROM memberships WHERE owner = ?", owner)
        return decode(encoded, Signed) if encoded else None

    def delete_membership(self, owner: str) -> None:
        """Treat owner as if it had never been removed or admitted."""
        self._store.execute("DELETE FROM memberships WHERE owner = ?", (owner,))
        self._store.execute("DELETE FROM removed_owners WHERE name = ?", (owner,))
        self.removed_names.discard(owner)
        self.advance_records_version()

    def merge_membership(self, signed: Signed) -> MembershipDocument:
        """Put a MembershipDocument in force unless a higher one is, and return the one in force."""
        membership = decode(signed.payload, MembershipDocument)
        owner, execute = membership.owner, self._store.execute
        if in_force := self.find_membership(owner):
            previous = decode(in_force.payload, MembershipDocument)
            if rank_membership(previous) >= rank_membership(membership):
                return previous
        execute("INSERT OR REPLACE INTO memberships VALUES (?, ?)", (owner, encode(signed)))
        if membership.is_removed:
            self.removed_names.add(owner)
            execute("INSERT OR IGNORE INTO removed_owners VALUES (?)", (owner,))
        else:
            self.removed_names.discard(owner)
            execute("DELETE FROM removed_owners WHERE name = ?", (owner,))
        if membership.number > self._store.get_setting("last_change_number"):
            self._store.set_setting("last_change_number", membership.number)
        self.advance_records_version()
        return membership

    def publish_catalog(self, signed: Signed, signer: str) -> None:
        """Merge an author's CatalogDocument. The one that it replaces is served meanwhile."""
        request_id = decode(signed.payload, CatalogDocument).request_id
        served = self.served_catalogs.get(request_id)
        if request_id not in self.catalog_versions:
            served = self._find_catalog(request_id, signer)
        self.merge_catalog(signed, signer)
        # The author may repeat a publication that a lost history has served.
        is_lost = any(map(self.is_copy_lost, self.unsynced_names - self.removed_names))
        if served and request_id in self.catalog_versions and not is_lost:
            self._set_served_catalogs(self.served_catalogs | {request_id: served})

    def merge_catalog(
        self, signed: Signed, signer: str, uncertain_ids: Container[str] | None = None
    ) -> None:
        """Store a CatalogDocument unless signer has a later one. Its request may return later.

        uncertain_ids are the uncertain_catalog_ids of the hospital that has returned it.
        """
        catalog = decode(signed.payload, CatalogDocument)
        request_id, previous = catalog.request_id, self._find_catalog(catalog.request_id, signer)
        rank = decode(previous.payload, CatalogDocument).get_rank() if previous else ()
        if rank < catalog.get_rank():
            row = (request_id, signer, encode(signed))
            self._store.execute("INSERT OR REPLACE INTO catalogs VALUES (?, ?, ?)", row)
            self.advance_records_version()
            # Without an earlier publication, here or at an unsynced hospital, none can come back.
            if previous or self.unsynced_names:
                version = self._store.get_setting("records_version")
                self._set_catalog_version(request_id, version)
        was_durable = uncertain_ids is not None and request_id not in uncertain_ids
        if was_durable and rank <= catalog.get_rank():
            self.confirm_catalog(request_id)

    def confirm_catalog(self, request_id: str) -> None:
        """Serve the stored CatalogDocument of request_id, and tell the hospitals so."""
        if request_id in self.catalog_versions:
            self._set_catalog_version(request_id, 0)
            self.advance_records_version()

    def _find_catalog(self, request_id: str, signer: str) -> Signed | None:
        query = "SELECT document FROM catalogs WHERE request_id = ? AND signer = ?"
        encoded = self._store.fetch_value(query, request_id, signer)
        return decode(encoded, Signed) if encoded else None

    def _set_catalog_version(self, request_id: str, version: int) -> None:
        """Delete the request's entry of served_catalogs, and of catalog_versions for version 0."""
        self.catalog_versions[request_id] = version
        if not version:
            del self.catalog_versions[request_id]
        self._store.set_setting("catalog_versions", encode(self.catalog_versions))
        if self.served_catalogs.pop(request_id, None):
            self._set_served_catalogs(self.served_catalogs)

    def _set_served_catalogs(self, catalogs: dict[str, Signed]) -> None:
        self.served_catalogs = catalogs
        self._store.set_setting("served_catalogs", encode(catalogs))

    def advance_records_version(self) -> None:
        """Note that the revocation list or another of the NetworkRecords has changed."""
        self._store.set_setting("records_version", self._store.get_setting("records_version") + 1)
        self._network_records = None

    def _read_generations(self) -> list[int]:
        encoded = self._store.fetch_value("SELECT value FROM settings WHERE name = 'generations'")
        return decode(encoded, list[int]) if encoded else []

    def add_generation(self, generation: int) -> None:
        """Append to NetworkRecords.generations. No session is open, so the version can stay."""
        generations = [*self._read_generations(), generation][-_MAX_GENERATION_COUNT:]
        self._store.set_setting("generations", encode(generations))
        self._network_records = None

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
                departures={name: item.departure for name, item in records if item.departure},
                uncertain_names=[
                    name for name, item in records if item.removal_version or item.admission_version
                ],
                uncertain_catalog_ids=sorted(self.catalog_versions),
                generations=self._read_generations(),
            )
        return self._network_records

    # Datasets

    def set_schema(self, dataset: str, schema: object) -> None:
        """Store the Schema of a dataset."""
        row = (dataset, get_owner(dataset), encode(schema))
        query = "INSERT INTO datasets VALUES (?1, ?2, ?3, '') ON CONFLICT DO UPDATE SET schema = ?3"
        self._store.execute(query, row)

    def set_publication_id(self, owner: str, dataset: str, publication_id: str) -> None:
        """Store the current publication of dataset, if that is owner's own and has a schema."""
        query = "UPDATE datasets SET publication_id = ? WHERE name = ? AND owner = ?"
        self._store.execute(query, (publication_id, dataset, owner))

    def set_budgets(self, budgets: dict[str, bytes]) -> None:
        """Store the encoded BudgetStatus of some datasets."""
        self._unsaved_budgets |= budgets

    def find_budget(self, dataset: str) -> BudgetStatus | None:
        """Return what the hospital of dataset has last reported."""
        query = "SELECT budget FROM budgets WHERE dataset = ?"
        encoded = self._unsaved_budgets.get(dataset) or self._store.fetch_value(query, dataset)
        return decode(encoded, BudgetStatus) if encoded else None

    def save_changes(self) -> None:
        """Write the changed records and budgets."""
        if self.unsaved_names:
            rows = [(name, encode(self.records[name])) for name in sorted(self.unsaved_names)]
            self._store.execute_many("INSERT OR REPLACE INTO owners VALUES (?, ?)", rows)
            self.unsaved_names.clear()
        if self._unsaved_budgets:
            self._store.execute_many(
                "INSERT INTO budgets VALUES (?1, ?2) ON CONFLICT DO UPDATE SET budget = ?2",
                self._unsaved_budgets.items(),
            )
            self._unsaved_budgets.clear()
