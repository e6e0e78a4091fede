"""The hub's sequence of member records; see protocol/member_records.py."""

import contextlib
import hashlib
from collections.abc import Callable
from dataclasses import dataclass

from riverbend.hub.state import commands
from riverbend.hub.state.data_owners import DataOwnerTable
from riverbend.hub.state.notifications import Event, NotificationTable, get_hospital
from riverbend.hub.state.owners import OwnerTable
from riverbend.node.store import Store
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.member_records import (
    COMMENT_PAGE_SIZE,
    MAX_COMMENT_COUNT,
    ChainPosition,
    CommentDocument,
    MemberRecord,
    RecordPage,
    SubscriptionsDocument,
    compute_comment_id,
)
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError
from riverbend.transport.identity import Identity

_PAGE_BYTES = 2**16
# A request's hospitals keep its records, and a data owner's hospital her subscriptions. Every
# hospital keeps those of researchers.
_HOLDER_FILTER = """iif(
    request IS NULL, hospital IN ('', :owner),
    EXISTS (SELECT 1 FROM decisions WHERE request = member_records.request AND owner = :owner)
)"""


def compute_record_key(record: MemberRecord, signer: Identity) -> str:
    """Return the key under which the hub and the hospitals store record."""
    if record.kind == "subscriptions":
        return get_subscriptions_key(signer)
    compute_id = compute_comment_id if record.kind == "comment" else compute_request_id
    return compute_id(record.signed.payload)


def get_subscriptions_key(member: Identity) -> str:
    """Return the key of every SubscriptionsDocument of member."""
    return f"{get_hospital(member)}/{member.name}"


def _rank_subscriptions(record: MemberRecord | None) -> tuple[int, bytes]:
    """Return the key by which the same document wins in any order of arrival."""
    if record is None:
        return 0, b""
    return decode(record.signed.payload, SubscriptionsDocument).version, record.signed.payload


@dataclass
class MemberRecordTable:
    """A subscription applies at once. A comment is shown only once it is confirmed."""

    _store: Store
    _owners: OwnerTable
    _data_owners: DataOwnerTable
    _notifications: NotificationTable
    _add_request: Callable[[commands.AddRequest], None]
    _on_owner_change: Callable[[str], None]

    def apply_command(self, command: commands.MemberCommand) -> None:
        """Apply a command, or raise its refusal."""
        match command:
            case commands.StoreMemberRecord():
                self._store_record(command)
            case commands.MergeMemberRecords():
                self._owners.get_session(command.owner, command.session)
                for record, signer in command.records:
                    self._merge_record(record, signer)
            case commands.ConfirmMemberRecords():
                self._owners.get_session(command.owner, command.session)
                for key in self.list_unconfirmed_keys(command.owner, command.sequence):
                    self._confirm_record(key)
            case commands.RecordDelivery():
                self._notifications.record_delivery(command)
            case commands.ExtendSubscriptions():
                self._notifications.extend_subscriptions(command.members)

    def _store_record(self, command: commands.StoreMemberRecord) -> None:
        record, signer = command.record, command.signer
        key = compute_record_key(record, signer)
        stored = self.find_record(key)
        if stored and stored.signed.payload == record.signed.payload:
            return
        if record.kind == "subscriptions":
            if _rank_subscriptions(stored)[0] != command.previous_version:
                raise ConflictError(f"the subscriptions of {signer.name} have changed meanwhile")
            self._store_subscriptions(record, signer, is_confirmed=False)
            return
        request_id = decode(record.signed.payload, CommentDocument).request_id
        if not (sequence := self._find_request_sequence(request_id)):
            raise NotFoundError(f"no request has the id {request_id!r}")
        if error := self._data_owners.find_member_error(signer, sequence):
            raise error
        query = (
            "SELECT count(*) FROM member_records WHERE request = ? AND name = ? AND hospital = ?"
        )
        comment_count = self._store.fetch_value(query, sequence, signer.name, get_hospital(signer))
        if comment_count >= MAX_COMMENT_COUNT:
            raise InvalidRequestError(
                f"{signer.name} has {MAX_COMMENT_COUNT} comments on the request, which is the limit"
            )
        if not self._store.fetch_value("SELECT 1 FROM member_records WHERE key = ?", request_id):
            # No hospital may have decided the request, and a comment needs it after a restore.
            document, submitted_at = self._store.execute(
                "SELECT document, submitted_at FROM requests JOIN request_documents"
                " USING (sequence) WHERE sequence = ?",
                (sequence,),
            ).fetchone()
            request = MemberRecord("request", decode(document, Signed), submitted_at)
            self._append_record(request_id, request, None, sequence, is_confirmed=False)
        self._append_record(key, record, signer, sequence, is_confirmed=False)

    def _merge_record(self, record: MemberRecord, signer: Identity) -> None:
        """Add a returned record. Its signer may have been removed or revoked since she signed."""
        key = compute_record_key(record, signer)
        if not self.lacks_record(record, signer):
            return
        if record.kind == "subscriptions":
            self._store_subscriptions(record, signer, is_confirmed=True)
        elif record.kind == "request":
            self._add_request(commands.AddRequest(record.signed, record.received_at, True))
            sequence = self._find_request_sequence(key)
            self._append_record(key, record, None, sequence, is_confirmed=True)
        else:
            request_id = decode(record.signed.payload, CommentDocument).request_id
            if sequence := self._find_request_sequence(request_id):
                self._append_record(key, record, signer, sequence, is_confirmed=True)

    def _store_subscriptions(
        self, record: MemberRecord, signer: Identity, is_confirmed: bool
    ) -> None:
        subscriptions = decode(record.signed.payload, SubscriptionsDocument).subscriptions
        self._notifications.replace_subscriptions(signer, subscriptions, record.received_at)
        self._append_record(get_subscriptions_key(signer), record, signer, None, is_confirmed)

    def _find_request_sequence(self, request_id: str) -> int | None:
        query = "SELECT sequence FROM requests WHERE id = ?"
        sequence: int | None = self._store.fetch_value(query, request_id)
        return sequence

    def _append_record(
        self,
        key: str,
        record: MemberRecord,
        signer: Identity | None,
        request_sequence: int | None,
        is_confirmed: bool,
    ) -> None:
        head, encoded = self.get_head(), encode(record)
        position = (head.sequence + 1, hashlib.sha256(head.chain_hash + encoded).digest())
        name, hospital = (signer.name, get_hospital(signer)) if signer else ("", "")
        fields = (request_sequence, name, hospital, record.received_at, is_confirmed, encoded)
        self._store.execute(
            "INSERT OR REPLACE INTO member_records VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            (*position, key, record.kind, *fields),
        )
        holders = [hospital] if hospital else self._owners.list_members()
        if request_sequence:
            query = "SELECT owner FROM decisions WHERE request = ?"
            holders = [owner for (owner,) in self._store.execute(query, (request_sequence,))]
        for owner in holders:
            self._on_owner_change(owner)

    def _confirm_record(self, key: str) -> None:
        ((name, hospital, encoded),) = self._store.execute(
            "UPDATE member_records SET is_confirmed = 1 WHERE key = ?"
            " RETURNING name, hospital, record",
            (key,),
        ).fetchall()
        if (record := decode(encoded, MemberRecord)).kind == "comment":
            comment = decode(record.signed.payload, CommentDocument)
            event = Event("comment", comment.request_id, name, hospital, comment.text, key)
            self._notifications.add_event(event)

    def find_record(self, key: str) -> MemberRecord | None:
        """Return the record with key, confirmed or not."""
        encoded = self._store.fetch_value("SELECT record FROM member_records WHERE key = ?", key)
        return decode(encoded, MemberRecord) if encoded else None

    def lacks_record(self, record: MemberRecord, signer: Identity) -> bool:
        """Return whether the hub has neither record nor a replacement of it."""
        stored = self.find_record(compute_record_key(record, signer))
        if record.kind == "subscriptions":
            return _rank_subscriptions(stored) < _rank_subscriptions(record)
        return stored is None

    def is_confirmed(self, key: str) -> bool:
        """Return whether a hospital has committed the record with key."""
        query = "SELECT is_confirmed FROM member_records WHERE key = ?"
        return bool(self._store.fetch_value(query, key))

    def get_subscriptions_version(self, member: Identity) -> int:
        """Return the version of member's SubscriptionsDocument, or 0 if she has none."""
        return _rank_subscriptions(self.find_record(get_subscriptions_key(member)))[0]

    def get_head(self) -> ChainPosition:
        """Return the position of the latest record."""
        query = "SELECT sequence, chain_hash FROM member_records ORDER BY sequence DESC LIMIT 1"
        return ChainPosition(*self._store.execute(query).fetchone() or ())

    def has_position(self, position: ChainPosition) -> bool:
        """Return whether position is that of a record which has not been replaced."""
        query = "SELECT 1 FROM member_records WHERE sequence = ? AND chain_hash = ?"
        return bool(self._store.fetch_value(query, position.sequence, position.chain_hash))

    def list_unconfirmed_keys(self, owner: str, last_sequence: int) -> list[str]:
        """Return the keys of the unconfirmed records up to last_sequence that owner keeps."""
        rows = self._store.execute(
            "SELECT key FROM member_records INDEXED BY unconfirmed_member_records"
            f" WHERE NOT is_confirmed AND sequence <= :last AND {_HOLDER_FILTER} ORDER BY sequence",
            {"owner": owner, "last": last_sequence},
        )
        return [key for (key,) in rows]

    def read_page(self, owner: str, after_sequence: int) -> RecordPage:
        """Return the next records that owner must keep."""
        head, items, byte_count = self.get_head(), [], 0
        rows = self._store.execute(
            "SELECT sequence, key, record FROM member_records"
            f" WHERE sequence > :after AND {_HOLDER_FILTER} ORDER BY sequence",
            {"owner": owner, "after": after_sequence},
        )
        with contextlib.closing(rows):
            for sequence, key, encoded in rows:
                items.append((sequence, key, decode(encoded, MemberRecord)))
                if (byte_count := byte_count + len(encoded)) >= _PAGE_BYTES:
                    return RecordPage(items, sequence, head)
        return RecordPage(items, head.sequence, head)

    def list_comments(self, request_sequence: int, after_id: str | None) -> list[MemberRecord]:
        """Answer ListComments."""
        after = self.find_record(after_id) if after_id else None
        rows = self._store.execute(
            "SELECT record FROM member_records WHERE request = ? AND kind = 'comment'"
            " AND is_confirmed AND (received_at, key) > (?, ?) ORDER BY received_at, key LIMIT ?",
            (request_sequence, after.received_at if after else -1, after_id, COMMENT_PAGE_SIZE),
        )
        return [decode(encoded, MemberRecord) for (encoded,) in rows]
