"""The hub's sequence of comments; see protocol/comments.py."""

import contextlib
import hashlib
from collections.abc import Callable

from riverbend.hub.state import commands
from riverbend.hub.state.owners import OwnerTable
from riverbend.node.store import Store
from riverbend.protocol.comments import (
    COMMENT_PAGE_SIZE,
    MAX_COMMENT_COUNT,
    ChainPosition,
    CommentDocument,
    CommentRecord,
    CopyPage,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import InvalidRequestError, NotFoundError
from riverbend.transport.identity import Identity

_PAGE_BYTES = 2**16
_HOSPITAL_FILTER = (
    "EXISTS (SELECT 1 FROM decisions WHERE request = comments.request AND owner = :group)"
)
# Every researcher sees a library request, but only its author and collaborators see its comments.
_RUNNER_FILTER = "EXISTS (SELECT 1 FROM runners WHERE request = comments.request AND name = :name)"


class CommentTable:
    """A comment is shown only once it is confirmed. head is the position of the latest record."""

    def __init__(
        self,
        store: Store,
        owners: OwnerTable,
        add_request: Callable[[commands.AddRequest], None],
        on_owner_change: Callable[[str], None],
    ) -> None:
        self._store = store
        self._owners = owners
        self._add_request = add_request
        self._on_owner_change = on_owner_change
        query = "SELECT sequence, chain_hash FROM comments ORDER BY sequence DESC LIMIT 1"
        self.head = ChainPosition(*store.execute(query).fetchone() or ())

    def apply_command(self, command: commands.CommentCommand) -> None:
        """Apply a command, or raise its refusal."""
        if isinstance(command, commands.StoreComment):
            self._store_comment(CommentRecord("comment", command.comment, command.received_at))
            return
        self._owners.get_session(command.owner, command.session)
        if isinstance(command, commands.MergeComments):
            for record in command.records:
                self._merge_record(record)
        else:
            for record_id in self.list_unconfirmed_ids(command.owner, command.sequence):
                self._confirm_record(record_id)

    def _store_comment(self, record: CommentRecord) -> None:
        if self.find_record(record.compute_id()):
            return
        comment = decode(record.signed.payload, CommentDocument)
        if not (request := self._find_request_sequence(comment.request_id)):
            raise NotFoundError(f"no request has the id {comment.request_id!r}")
        query = "SELECT count(*) FROM comments WHERE request = ? AND author = ?"
        if self._store.fetch_value(query, request, _get_author_key(comment)) >= MAX_COMMENT_COUNT:
            raise InvalidRequestError(
                f"{comment.author} has {MAX_COMMENT_COUNT} comments on the request, the limit"
            )
        if not self.find_record(comment.request_id):
            # No hospital may have decided the request, and a comment needs it after a restore.
            document, submitted_at = self._store.execute(
                "SELECT document, submitted_at FROM requests JOIN request_documents"
                " USING (sequence) WHERE sequence = ?",
                (request,),
            ).fetchone()
            signed = decode(document, Signed)
            self._append_record(CommentRecord("request", signed, submitted_at), request, None)
        self._append_record(record, request, _get_author_key(comment))

    def _merge_record(self, record: CommentRecord) -> None:
        """Add a returned record. Its signer may have been revoked since she signed."""
        if self.find_record(record_id := record.compute_id()):
            return
        if record.kind == "request":
            self._add_request(commands.AddRequest(record.signed, record.received_at, True))
            request_id, author = record_id, None
        else:
            comment = decode(record.signed.payload, CommentDocument)
            request_id, author = comment.request_id, _get_author_key(comment)
        if request := self._find_request_sequence(request_id):
            self._append_record(record, request, author)
            self._confirm_record(record_id)

    def _find_request_sequence(self, request_id: str) -> int | None:
        query = "SELECT sequence FROM requests WHERE id = ?"
        sequence: int | None = self._store.fetch_value(query, request_id)
        return sequence

    def _append_record(self, record: CommentRecord, request: int, author: str | None) -> None:
        encoded = encode(record)
        position = self.head.sequence + 1, hashlib.sha256(self.head.chain_hash + encoded).digest()
        self._store.execute(
            "INSERT INTO comments VALUES (?, ?, ?, ?, ?, ?, NULL, ?)",
            (*position, record.compute_id(), request, author, record.received_at, encoded),
        )
        self.head = ChainPosition(*position)
        query = "SELECT owner FROM decisions WHERE request = ?"
        for (owner,) in self._store.execute(query, (request,)).fetchall():
            self._on_owner_change(owner)

    def _confirm_record(self, record_id: str) -> None:
        query = "UPDATE comments SET confirmation_number = ? WHERE id = ?"
        self._store.execute(query, (self._get_last_confirmation_number() + 1, record_id))

    def _get_last_confirmation_number(self) -> int:
        return self._store.fetch_value("SELECT max(confirmation_number) FROM comments") or 0

    def find_record(self, record_id: str, must_be_confirmed: bool = False) -> CommentRecord | None:
        """Return the record of a comment or a request."""
        query = "SELECT record FROM comments WHERE id = ? AND (confirmation_number OR NOT ?)"
        encoded = self._store.fetch_value(query, record_id, must_be_confirmed)
        return decode(encoded, CommentRecord) if encoded else None

    def has_position(self, position: ChainPosition) -> bool:
        """Return whether position is that of a record."""
        query = "SELECT 1 FROM comments WHERE sequence = ? AND chain_hash = ?"
        return bool(self._store.fetch_value(query, position.sequence, position.chain_hash))

    def is_runner(self, researcher: str, request: int) -> bool:
        """Return whether researcher is the author or a named collaborator of request."""
        query = "SELECT 1 FROM runners WHERE request = ? AND name = ?"
        return bool(self._store.fetch_value(query, request, researcher))

    def list_unconfirmed_ids(self, owner: str, last_sequence: int) -> list[str]:
        """Return the ids of the unconfirmed records up to last_sequence that owner keeps."""
        rows = self._store.execute(
            "SELECT id FROM comments INDEXED BY comments_by_confirmation"
            " WHERE confirmation_number IS NULL AND sequence <= :last"
            f" AND {_HOSPITAL_FILTER} ORDER BY sequence",
            {"group": owner, "last": last_sequence},
        )
        return [record_id for (record_id,) in rows]

    def read_page(self, owner: str, after_sequence: int) -> CopyPage:
        """Return the next records that owner must keep."""
        items, byte_count = [], 0
        rows = self._store.execute(
            "SELECT sequence, record FROM comments"
            f" WHERE sequence > :after AND {_HOSPITAL_FILTER} ORDER BY sequence",
            {"group": owner, "after": after_sequence},
        )
        with contextlib.closing(rows):
            for sequence, encoded in rows:
                items.append((sequence, decode(encoded, CommentRecord)))
                if (byte_count := byte_count + len(encoded)) >= _PAGE_BYTES:
                    return CopyPage(items, sequence, self.head)
        return CopyPage(items, self.head.sequence, self.head)

    def list_comments(self, request: int, after_id: str | None) -> list[CommentRecord]:
        """Answer ListComments."""
        after = self.find_record(after_id) if after_id else None
        rows = self._store.execute(
            "SELECT record FROM comments WHERE request = ? AND author NOT NULL"
            " AND confirmation_number AND (received_at, id) > (?, ?)"
            " ORDER BY received_at, id LIMIT ?",
            (request, after.received_at if after else -1, after_id, COMMENT_PAGE_SIZE),
        )
        return [decode(encoded, CommentRecord) for (encoded,) in rows]

    def list_new_comments(
        self, reader: Identity, after_number: int
    ) -> tuple[list[CommentRecord], int]:
        """Return the comments of ListNewComments, and the last confirmation number examined."""
        condition = _RUNNER_FILTER if reader.role == "researcher" else _HOSPITAL_FILTER
        rows = self._store.execute(
            "SELECT confirmation_number, record FROM comments WHERE confirmation_number > :after"
            f" AND author NOT NULL AND {condition} ORDER BY confirmation_number LIMIT :limit",
            {"after": after_number, "limit": COMMENT_PAGE_SIZE}
            | {"name": reader.name, "group": reader.group},
        ).fetchall()
        is_full = len(rows) == COMMENT_PAGE_SIZE
        last_number = rows[-1][0] if is_full else self._get_last_confirmation_number()
        return [decode(encoded, CommentRecord) for _, encoded in rows], last_number


def _get_author_key(comment: CommentDocument) -> str:
    return f"{comment.hospital}/{comment.author}"
