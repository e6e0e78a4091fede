"""The events of a user's requests, derived from the hub's present state. None holds a result."""

import datetime
import hashlib
from typing import Literal

import msgspec

from riverbend.client import models
from riverbend.client.comments import CommentClient
from riverbend.client.data_owner import DataOwnerClient
from riverbend.protocol.comments import CommentCursor
from riverbend.protocol.documents import RequestDocument, get_owner
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE, ListRequests

EventKind = Literal["waiting", "comment", "integrated", "rejected", "revoked"]


class Event(msgspec.Struct, frozen=True, kw_only=True):
    """Every derivation of one event gives the same id, by which a receiver can drop a repeat."""

    id: str
    kind: EventKind
    request_id: str
    title: str
    study: str
    actor: str = ""
    hospital: str = ""
    # A comment, or the reason of a rejection or revocation.
    text: str = ""
    comment_id: str = ""


class EventPosition(msgspec.Struct, frozen=True):
    """What a poll has examined, so that the next one need not fetch it again."""

    comment_cursor: CommentCursor = CommentCursor()
    # By request id: its state, and its counts of approved and unknown decisions.
    request_states: dict[str, tuple[str, int, int]] = {}


# An event, and the time of its comment or request. That of a waiting request is None.
DatedEvent = tuple[Event, datetime.datetime | None]


class EventClient(CommentClient, DataOwnerClient):
    """An event can be listed again, as after a restore of the hub."""

    async def list_events(self, position: EventPosition) -> tuple[list[DatedEvent], EventPosition]:
        """Return the events that may have occurred since position, and the next position."""
        events: list[DatedEvent] = []
        states: dict[str, tuple[str, int, int]] = {}
        if self.role == "data_owner":
            for item in reversed(await self.list_inbox()):
                fields = {"request_id": item.id, "title": item.title, "study": item.study}
                event_id = _compute_event_id("waiting", item.id, "")
                events.append(
                    (Event(id=event_id, kind="waiting", actor=item.author, **fields), None)
                )
        else:
            for item in reversed(await self._list_own_requests()):
                states[item.id] = item.state, item.approval_count, item.unknown_decision_count
                is_changed = states[item.id] != position.request_states.get(item.id)
                if is_changed and item.state in ("integrated", "rejected"):
                    outcomes = _list_outcomes(await self.get_request(item.id))
                    events += ((event, item.submitted_at) for event in outcomes)
        comments, cursor = await self.list_new_comments(position.comment_cursor)
        for comment in comments:
            if not self.is_own_comment(comment):
                document = await self.get_request_document(comment.request_id)
                details = (comment.author, comment.hospital, comment.text, comment.id)
                event = _build_event("comment", comment.request_id, document, *details)
                events.append((event, comment.received_at))
        return events, EventPosition(cursor, states)

    async def _list_own_requests(self) -> list[models.RequestSummary]:
        summaries: list[models.RequestSummary] = []
        while len(summaries) % MAX_PAGE_SIZE == 0:
            before = summaries[-1].id if summaries else None
            call = ListRequests(
                None, None, None, before, MAX_PAGE_SIZE, allows_omissions=True, is_own=True
            )
            if not (rows := await self.call_hub(call)):
                break
            summaries += map(models.build_request_summary, rows)
        return summaries


def _list_outcomes(request: models.Request) -> list[Event]:
    events = []
    if request.state == "integrated":
        events.append(_build_event("integrated", request.id, request.document))
    for dataset, decision in request.decisions.items():
        if decision.state in ("rejected", "revoked"):
            kind: EventKind = "revoked" if request.state == "integrated" else "rejected"
            details = (decision.data_owner, get_owner(dataset), decision.reason)
            events.append(_build_event(kind, request.id, request.document, *details))
    return events


def _build_event(
    kind: EventKind,
    request_id: str,
    document: RequestDocument,
    actor: str = "",
    hospital: str = "",
    text: str = "",
    comment_id: str = "",
) -> Event:
    return Event(
        id=_compute_event_id(kind, request_id, comment_id or hospital),
        kind=kind,
        request_id=request_id,
        title=document.draft.title,
        study=document.draft.study or "",
        actor=actor,
        hospital=hospital,
        text=text,
        comment_id=comment_id,
    )


def _compute_event_id(kind: EventKind, request_id: str, qualifier: str) -> str:
    return hashlib.sha256(encode((kind, request_id, qualifier))).hexdigest()[:32]
