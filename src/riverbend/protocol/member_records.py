"""Comments and subscriptions, which members sign and hospitals keep for the hub.

The hub orders these member records in one hash-chained sequence. A record is confirmed once a
hospital has committed its copy, and a restored hub takes the union of the returned copies.
"""

import hashlib
from typing import Annotated, Literal

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.documents import Document
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.hub_calls import Digest
from riverbend.system.errors import InvalidRequestError

MAX_COMMENT_LENGTH = 2000
# Of one member on one request.
MAX_COMMENT_COUNT = 100
MAX_SUBSCRIPTION_COUNT = 10
MAX_TARGET_LENGTH = 1000
MAX_DIGEST_SECONDS = 7 * 86_400
COMMENT_PAGE_SIZE = 200

Channel = Literal["email", "webhook"]
RecordKind = Literal["request", "comment", "subscriptions"]


class CommentDocument(Document, frozen=True, kw_only=True):
    """A researcher's or data owner's text on a request. It decides nothing."""

    request_id: Name
    author: Name
    text: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_COMMENT_LENGTH)]
    # The last comment of another member. So a repetition before any reply is the same comment.
    previous_id: Annotated[str, msgspec.Meta(max_length=64)] = ""


def compute_comment_id(payload: bytes) -> str:
    """Return the id of an encoded CommentDocument."""
    return hashlib.sha256(payload).hexdigest()[:32]


class Subscription(msgspec.Struct, frozen=True, array_like=True):
    """A destination of notifications. target is an email address or a URL."""

    channel: Channel
    target: Annotated[str, msgspec.Meta(max_length=MAX_TARGET_LENGTH)]
    # The least time between two digests. With 0, each event is a message of its own.
    digest_seconds: Annotated[int, msgspec.Meta(ge=0, le=MAX_DIGEST_SECONDS)] = 0


class SubscriptionsDocument(Document, frozen=True, kw_only=True):
    """All subscriptions of its signer. The highest version is in force."""

    version: Count
    subscriptions: Annotated[list[Subscription], msgspec.Meta(max_length=MAX_SUBSCRIPTION_COUNT)]


class MemberRecord(msgspec.Struct, frozen=True, array_like=True):
    """A signed document of kind. A request is one from its first comment on."""

    kind: RecordKind
    signed: Signed
    # Unix milliseconds at the hub.
    received_at: Count


class ChainPosition(msgspec.Struct, frozen=True, array_like=True):
    """A hub that has a position has all earlier records, or their replacements."""

    sequence: Count = 0
    chain_hash: Digest = b""


class RecordPage(msgspec.Struct, frozen=True, array_like=True):
    """The caller's records up to last_sequence. Each replaces any earlier one with its key."""

    # (sequence, key, record)
    items: list[tuple[Count, Name, MemberRecord]]
    last_sequence: Count
    # The hub's latest position, which covers all that the caller has returned or fetched.
    head: ChainPosition


class AddComment(Call[MemberRecord], frozen=True):
    """Store the caller's signed CommentDocument. The reply waits until a hospital has it."""

    comment: Signed

    def is_refusal_final(self, error: BaseException) -> bool:
        # The caller's removal, or a restore of the hub, can follow another copy.
        return isinstance(error, InvalidRequestError)


class ListComments(Call[list[MemberRecord]], frozen=True):
    """List COMMENT_PAGE_SIZE confirmed comments, oldest first, after the one with after_id."""

    request_id: Name
    after_id: Name | None = None
    # True accepts a list without the comments that only an absent hospital can return.
    allows_omissions: bool = False


class SubscriptionRow(msgspec.Struct, frozen=True, array_like=True):
    """A subscription, its number of undelivered events, and the error of its last attempt."""

    subscription: Subscription
    pending_count: int
    error: str


class SubscriptionList(msgspec.Struct, frozen=True, array_like=True):
    """The version in force, and the one that a change must have."""

    version: Count
    next_version: Count
    rows: list[SubscriptionRow]


class ListSubscriptions(Call[SubscriptionList], frozen=True):
    """List the caller's subscriptions."""


class SetSubscriptions(Call[None], frozen=True):
    """Replace previous_version by the caller's signed SubscriptionsDocument.

    Any other version in force gives ConflictError. The reply waits until a hospital has it.
    """

    subscriptions: Signed
    previous_version: Count

    def is_refusal_final(self, error: BaseException) -> bool:
        return False


class FindChainPosition(Call[Count], frozen=True):
    """Return the index of the first of positions that the hub has, or else their count."""

    session: Count
    positions: Annotated[list[ChainPosition], msgspec.Meta(max_length=64)]


class ReturnMemberRecords(Call[None], frozen=True):
    """Give the hub records that it may lack, each request before its comments."""

    session: Count
    records: list[MemberRecord]


class FetchMemberRecords(Call[RecordPage], frozen=True):
    """Confirm that the hospital has committed its records up to sequence, and read the next."""

    session: Count
    sequence: Count
