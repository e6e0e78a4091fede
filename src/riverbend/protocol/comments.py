"""Comments on requests, which members sign and hospitals keep for the hub.

The hub orders the records in one hash-chained sequence. A comment is confirmed once a hospital has
committed its copy, and a restored hub takes the union of the returned copies.
"""

import hashlib
from typing import Annotated, Literal

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.documents import Document, compute_request_id
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.hub_calls import Digest
from riverbend.system.errors import InvalidRequestError

MAX_COMMENT_LENGTH = 2000
# Of one member on one request.
MAX_COMMENT_COUNT = 100
COMMENT_PAGE_SIZE = 200


class CommentDocument(Document, frozen=True, kw_only=True):
    """A researcher's or data owner's text on a request. It decides nothing."""

    request_id: Name
    author: Name
    # The author's hospital. It is empty for a researcher.
    hospital: Annotated[str, msgspec.Meta(max_length=200)]
    text: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_COMMENT_LENGTH)]
    # The last comment of another member. So a repetition before any reply is the same comment.
    previous_id: Annotated[str, msgspec.Meta(max_length=64)] = ""


class CommentRecord(msgspec.Struct, frozen=True, array_like=True):
    """A signed comment, or the signed request that precedes its first comment."""

    kind: Literal["request", "comment"]
    signed: Signed
    # Unix milliseconds at the hub.
    received_at: Count

    def compute_id(self) -> str:
        """Return the id of the request or comment."""
        if self.kind == "request":
            return compute_request_id(self.signed.payload)
        return hashlib.sha256(self.signed.payload).hexdigest()[:32]


class ChainPosition(msgspec.Struct, frozen=True, array_like=True):
    """A hub that has a position has all earlier records."""

    sequence: Count = 0
    chain_hash: Digest = b""


class CopyPage(msgspec.Struct, frozen=True, array_like=True):
    """The records up to last_sequence that the calling hospital must keep, with their sequences."""

    items: list[tuple[Count, CommentRecord]]
    last_sequence: Count
    # The hub's latest position, which covers all that the caller has returned or fetched.
    head: ChainPosition


class CommentCursor(msgspec.Struct, frozen=True):
    """A position in the order of confirmations, which holds only within one generation."""

    generation: Count = 0
    confirmation_number: Count = 0


class AddComment(Call[CommentRecord], frozen=True):
    """Store the caller's signed CommentDocument. The reply waits until a hospital has it."""

    comment: Signed

    def is_refusal_final(self, error: BaseException) -> bool:
        # The caller's revocation, or a restore of the hub, can follow another copy.
        return isinstance(error, InvalidRequestError)


class ListComments(Call[list[CommentRecord]], frozen=True):
    """List COMMENT_PAGE_SIZE confirmed comments, oldest first, after the one with after_id."""

    request_id: Name
    after_id: Name | None = None
    # True accepts a list without the comments that only an absent hospital can return.
    allows_omissions: bool = False


class ListNewComments(Call[tuple[list[CommentRecord], CommentCursor]], frozen=True):
    """List COMMENT_PAGE_SIZE of the caller's comments after cursor, and return the next cursor.

    A cursor of another generation starts the list again.
    """

    cursor: CommentCursor


class FindChainPosition(Call[Count], frozen=True):
    """Return the index of the first of positions that the hub has, or else their count."""

    session: Count
    positions: Annotated[list[ChainPosition], msgspec.Meta(max_length=64)]


class ReturnComments(Call[None], frozen=True):
    """Give the hub records that it may lack, each request before its comments."""

    session: Count
    records: list[CommentRecord]


class FetchComments(Call[CopyPage], frozen=True):
    """Confirm that the hospital has committed its records up to sequence, and read the next."""

    session: Count
    sequence: Count
