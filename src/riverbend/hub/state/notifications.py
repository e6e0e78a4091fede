"""Subscriptions, and each one's queue of undelivered events.

An event is queued by the command that causes it, and dequeued by one that follows its delivery. So
a new leader repeats a message rather than losing it.
"""

from typing import Literal, NamedTuple

import msgspec

from riverbend.hub.state.commands import RecordDelivery
from riverbend.hub.state.data_owners import DataOwnerTable
from riverbend.hub.state.votes import DecisionRecord
from riverbend.node.store import Store
from riverbend.protocol.documents import get_owner
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.member_records import Subscription, SubscriptionRow
from riverbend.transport.identity import Identity

# A subscription whose deliveries fail keeps this many of its newest events.
MAX_QUEUE_LENGTH = 10_000
EventKind = Literal["waiting", "comment", "integrated", "rejected", "revoked"]


class Event(msgspec.Struct, frozen=True, array_like=True):
    """What happened to a request. text is actor's comment or reason."""

    kind: EventKind
    request_id: str
    actor: str = ""
    # That of actor, if she is a data owner.
    hospital: str = ""
    text: str = ""
    comment_id: str = ""


class QueuedEvent(NamedTuple):
    """An event with its number in one queue, and the fields of its request."""

    number: int
    event: Event
    request_sequence: int
    title: str
    study: str


class Queue(NamedTuple):
    """A subscription that has undelivered events."""

    id: int
    subscription: Subscription
    member: Identity
    # Unix milliseconds of the last digest, or of the subscription's start.
    digest_sent_at: int
    last_number: int
    error: str
    # The Unix time at which the member's latest known certificate expires.
    certified_until: float


def get_hospital(member: Identity) -> str:
    """Return a data owner's hospital. A researcher is identified by her name alone."""
    return member.group if member.role == "data_owner" else ""


class NotificationTable:
    """Records that a restored hub gets back cause no events, since most have caused them before."""

    def __init__(self, store: Store, data_owners: DataOwnerTable) -> None:
        self._store = store
        self._execute = store.execute
        self._data_owners = data_owners

    def replace_subscriptions(
        self, member: Identity, subscriptions: list[Subscription], received_at: int
    ) -> None:
        """Store all subscriptions of member. One whose target remains keeps its queue."""
        key, targets = (get_hospital(member), member.name), [item.target for item in subscriptions]
        query = "SELECT id, target FROM subscriptions WHERE owner = ? AND name = ?"
        for queue_id, target in self._execute(query, key).fetchall():
            if target not in targets:
                self._execute("DELETE FROM subscriptions WHERE id = ?", (queue_id,))
                self._execute("DELETE FROM queued_events WHERE queue = ?", (queue_id,))
        self._store.execute_many(
            "INSERT INTO subscriptions VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, 0, 0, '', ?7)"
            " ON CONFLICT DO UPDATE SET subscription = ?4, member = ?5, certified_until = ?7",
            [
                (*key, item.target, encode(item), encode(member), received_at, member.expires_at)
                for item in subscriptions
            ],
        )

    def needs_extension(self, member: Identity) -> bool:
        """Return whether member's certificate expires after certified_until of her queues."""
        query = "SELECT 1 FROM subscriptions WHERE owner = ? AND name = ? AND certified_until < ?"
        key = (get_hospital(member), member.name)
        return bool(self._store.fetch_value(query, *key, member.expires_at))

    def extend_subscriptions(self, members: list[Identity]) -> None:
        """Apply ExtendSubscriptions. A subscription keeps its signer, who may be revoked."""
        self._store.execute_many(
            "UPDATE subscriptions SET certified_until = ?3"
            " WHERE owner = ?1 AND name = ?2 AND certified_until < ?3",
            [(get_hospital(member), member.name, member.expires_at) for member in members],
        )

    def list_subscriptions(self, member: Identity) -> list[SubscriptionRow]:
        """Return the subscriptions of member, unless a revoked certificate has signed them."""
        rows = self._execute(
            "SELECT member, subscription, last_number - delivered_number, error FROM subscriptions"
            " WHERE owner = ? AND name = ? ORDER BY id",
            (get_hospital(member), member.name),
        )
        return [
            SubscriptionRow(decode(subscription, Subscription), pending_count, error)
            for signer, subscription, pending_count, error in rows
            if not self._store.revocations.is_revoked(decode(signer, Identity))
        ]

    def record_submission(self, request_id: str, author: str) -> None:
        """Tell the data owners of a new request."""
        self._execute("INSERT OR IGNORE INTO awaited_outcomes VALUES (?)", (request_id,))
        self.add_event(Event("waiting", request_id, author))

    def record_decision(self, record: DecisionRecord) -> None:
        """Note a decision that is not a restored one. Call this before the votes get record."""
        row = self._execute(
            "SELECT requests.state, decisions.state FROM requests JOIN decisions"
            " ON request = sequence WHERE id = ? AND owner = ? AND dataset = ?",
            (record.request_id, hospital := get_owner(record.dataset), record.dataset),
        ).fetchone()
        if row and row[0] == "pending":
            self._execute("INSERT OR IGNORE INTO awaited_outcomes VALUES (?)", (record.request_id,))
        elif row == ("integrated", "approved") and record.kind == "block":
            fields = (record.data_owner, hospital, record.reason)
            self.add_event(Event("revoked", record.request_id, *fields))

    def record_outcome(self, request_id: str) -> None:
        """Tell the researchers of a request's outcome, once, if it is final."""
        state = self._store.fetch_value("SELECT state FROM requests WHERE id = ?", request_id)
        query = "DELETE FROM awaited_outcomes WHERE request_id = ? RETURNING 1"
        if state == "pending" or not self._execute(query, (request_id,)).fetchall():
            return
        if state == "integrated":
            self.add_event(Event("integrated", request_id))
        # A rejection that has lost the race against the integration is a revocation.
        for kind, *fields in self._execute(
            "SELECT decisions.state, data_owner, owner, reason FROM requests JOIN decisions"
            " ON request = sequence WHERE id = ? AND decisions.state IN ('rejected', 'revoked')"
            " ORDER BY owner",
            (request_id,),
        ).fetchall():
            self.add_event(Event(kind, request_id, *fields))

    def add_event(self, event: Event) -> None:
        """Queue event for each subscriber whom it concerns, other than its actor."""
        query = "SELECT sequence FROM requests WHERE id = ?"
        sequence = self._store.fetch_value(query, event.request_id)
        rows = self._execute(
            "SELECT id, member FROM decisions CROSS JOIN subscriptions USING (owner)"
            " WHERE request = ?1 AND ?2 IN ('waiting', 'comment') UNION ALL"
            " SELECT id, member FROM runners CROSS JOIN subscriptions USING (name)"
            " WHERE request = ?1 AND owner = '' AND ?2 != 'waiting'",
            (sequence, event.kind),
        ).fetchall()
        for queue_id, encoded_member in rows:
            member = decode(encoded_member, Identity)
            is_actor = (member.name, get_hospital(member)) == (event.actor, event.hospital)
            if is_actor or self._data_owners.find_member_error(member, sequence):
                continue
            ((number,),) = self._execute(
                "UPDATE subscriptions SET last_number = last_number + 1 WHERE id = ?"
                " RETURNING last_number",
                (queue_id,),
            ).fetchall()
            row = (queue_id, number, encode(event))
            self._execute("INSERT INTO queued_events VALUES (?, ?, ?)", row)
            if number > MAX_QUEUE_LENGTH:
                self._dequeue_events(queue_id, number - MAX_QUEUE_LENGTH)

    def _dequeue_events(self, queue_id: int, last_number: int) -> None:
        self._execute(
            "DELETE FROM queued_events WHERE queue = :id AND number <= :number;"
            " UPDATE subscriptions SET delivered_number ="
            " max(delivered_number, min(last_number, :number)) WHERE id = :id",
            {"id": queue_id, "number": last_number},
        )

    def record_delivery(self, command: RecordDelivery) -> None:
        """Apply RecordDelivery."""
        self._dequeue_events(command.queue_id, command.last_number)
        self._execute(
            "UPDATE subscriptions SET digest_sent_at = coalesce(?, digest_sent_at), error = ?"
            " WHERE id = ?",
            (command.digest_sent_at, command.error, command.queue_id),
        )

    def list_queues(self) -> list[Queue]:
        """Return the subscriptions that have undelivered events."""
        rows = self._execute(
            "SELECT id, subscription, member, digest_sent_at, last_number, error, certified_until"
            " FROM subscriptions INDEXED BY nonempty_queues WHERE last_number > delivered_number"
        )
        return [
            Queue(queue_id, decode(subscription, Subscription), decode(member, Identity), *fields)
            for queue_id, subscription, member, *fields in rows
        ]

    def list_events(self, queue: Queue, limit: int) -> list[QueuedEvent]:
        """Return the oldest limit events of queue, or none if its subscription has changed."""
        rows = self._execute(
            "SELECT number, event FROM subscriptions JOIN queued_events ON queue = id"
            " WHERE id = ? AND subscription = ? AND member = ? ORDER BY number LIMIT ?",
            (queue.id, encode(queue.subscription), encode(queue.member), limit),
        )
        items = []
        for number, encoded in rows.fetchall():
            event = decode(encoded, Event)
            fields = self._execute(
                "SELECT sequence, title, study FROM requests WHERE id = ?", (event.request_id,)
            ).fetchone()
            items.append(QueuedEvent(number, event, *fields))
        return items
