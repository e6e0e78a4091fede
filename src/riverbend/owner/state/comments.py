"""The comments that this hospital keeps for a hub that loses them."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.node.store import Store
from riverbend.protocol.comments import ChainPosition, CommentRecord, CopyPage
from riverbend.protocol.encoding import decode, encode


class CopyCheckpoint(NamedTuple):
    """A hub with head has all copies up to row_id, and none is missing here up to sequence."""

    row_id: int = 0
    sequence: int = 0
    head: ChainPosition = ChainPosition()


@dataclass
class CommentCopies:
    """A hospital stores the records as it gets them, and only the hub merges them."""

    _store: Store

    def add_page(self, page: CopyPage) -> None:
        """Store a page that was fetched after the hub had taken all earlier copies."""
        head = encode(page.head)
        self._store.execute_many(
            "INSERT OR REPLACE INTO comment_copies VALUES (NULL, ?, ?, ?, ?, ?)",
            [
                (record.compute_id(), sequence, head, record.kind, encode(record))
                for sequence, record in page.items
            ],
        )

    def list_checkpoints(self) -> list[CopyCheckpoint]:
        """Return the checkpoint of the newest copy, and earlier ones at doubling distances."""
        query = (
            "SELECT row_id, sequence, head FROM comment_copies WHERE row_id <= ?"
            " ORDER BY row_id DESC LIMIT 1"
        )
        checkpoints: list[CopyCheckpoint] = []
        max_row_id = 2**62
        while row := self._store.execute(query, (max_row_id,)).fetchone():
            row_id, sequence, head = row
            max_row_id = row_id - 2 ** len(checkpoints)
            checkpoints.append(CopyCheckpoint(row_id, sequence, decode(head, ChainPosition)))
        return checkpoints

    def iterate_records(self, after_row_id: int) -> Iterator[CommentRecord]:
        """Yield the copies after a row, with the requests first."""
        query = "SELECT id FROM comment_copies WHERE row_id > ? ORDER BY kind != 'request', row_id"
        for (record_id,) in self._store.execute(query, (after_row_id,)).fetchall():
            query = "SELECT record FROM comment_copies WHERE id = ?"
            yield decode(self._store.fetch_value(query, record_id), CommentRecord)
