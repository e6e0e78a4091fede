"""The comments and subscriptions that this hospital keeps for a hub that loses them."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.node.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.member_records import ChainPosition, MemberRecord, RecordPage


class RecordCheckpoint(NamedTuple):
    """A hub with head has all copies up to row_id, and none is missing here up to sequence."""

    row_id: int = 0
    sequence: int = 0
    head: ChainPosition = ChainPosition()


@dataclass
class MemberRecordCopies:
    """A hospital stores the records as it gets them, and only the hub merges them."""

    _store: Store

    def add_page(self, page: RecordPage) -> None:
        """Store a page that was fetched after the hub had taken all earlier copies."""
        head = encode(page.head)
        self._store.execute_many(
            "INSERT OR REPLACE INTO member_records VALUES (NULL, ?, ?, ?, ?, ?)",
            [(key, sequence, head, item.kind, encode(item)) for sequence, key, item in page.items],
        )

    def list_checkpoints(self) -> list[RecordCheckpoint]:
        """Return the checkpoint of the newest copy, and earlier ones at doubling distances."""
        query = (
            "SELECT id, sequence, head FROM member_records WHERE id <= ? ORDER BY id DESC LIMIT 1"
        )
        checkpoints: list[RecordCheckpoint] = []
        max_row_id = 2**62
        while row := self._store.execute(query, (max_row_id,)).fetchone():
            row_id, sequence, head = row
            max_row_id = row_id - 2 ** len(checkpoints)
            checkpoints.append(RecordCheckpoint(row_id, sequence, decode(head, ChainPosition)))
        return checkpoints

    def iterate_records(self, after_row_id: int) -> Iterator[MemberRecord]:
        """Yield the copies after a row, with the requests first."""
        query = "SELECT key FROM member_records WHERE id > ? ORDER BY kind != 'request', id"
        for (key,) in self._store.execute(query, (after_row_id,)).fetchall():
            encoded = self._store.fetch_value(
                "SELECT record FROM member_records WHERE key = ?", key
            )
            yield decode(encoded, MemberRecord)
