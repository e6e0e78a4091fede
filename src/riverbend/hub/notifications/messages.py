"""The content of notifications. Users' text is only in an email's body, or in a JSON string."""

import email.policy
import email.utils
import hashlib
from collections.abc import Sequence
from email.message import EmailMessage

import msgspec

from riverbend.hub.state.notifications import Event, QueuedEvent
from riverbend.protocol.encoding import encode
from riverbend.system.text import escape_prose, format_count

_SUMMARIES = {
    "waiting": "Request {id} by {actor} awaits your decision",
    "comment": "{actor} commented on request {id}",
    "integrated": "Request {id} is approved by all, and can run",
    "rejected": "{hospital} rejected request {id}",
    "revoked": "{hospital} revoked request {id}",
}
_FOOTER = "To stop these messages, run `riverbend notification remove` with this address."


def _compute_id(value: object) -> str:
    """A repeated delivery has the same id, by which its receiver can drop it."""
    return hashlib.sha256(encode(value)).hexdigest()[:32]


def _summarize_event(event: Event) -> str:
    fields = {"id": event.request_id[:12], "actor": event.actor, "hospital": event.hospital}
    return escape_prose(_SUMMARIES[event.kind].format_map(fields))


def build_webhook_body(items: Sequence[QueuedEvent]) -> bytes:
    """Return a JSON document. Chat services interpret markup in "text", so no user writes that."""
    events = [
        {"id": _compute_id(item.event), "title": item.title, "study": item.study}
        | msgspec.structs.asdict(item.event)
        for item in items
    ]
    text = "\n".join(f"{_summarize_event(item.event)}." for item in items)
    return msgspec.json.encode({"text": text, "events": events})


def _describe_event(item: QueuedEvent) -> str:
    lines = [f"{_summarize_event(item.event)}.", f"Title: {item.title}"]
    lines += [f"Study: {item.study}"] if item.study else []
    # With the prefix, no line of a comment can pass for one of the hub's.
    lines += [f"> {line}" for line in item.event.text.splitlines()]
    lines.append(f"To see it: riverbend request show {item.event.request_id[:12]}")
    return "\n".join(map(escape_prose, lines))


def build_email(items: Sequence[QueuedEvent], sender: str, recipient: str) -> EmailMessage:
    """Return a plain-text message."""
    events = [item.event for item in items]
    message = EmailMessage(email.policy.SMTP.clone(cte_type="7bit"))
    subject = format_count(len(events), "update") if events[1:] else _summarize_event(events[0])
    message["Subject"] = f"Riverbend: {subject}"
    message["From"], message["To"] = sender, recipient
    message["Date"] = email.utils.formatdate(usegmt=True)
    message["Message-ID"] = f"<{_compute_id((recipient, events))}@{sender.rpartition('@')[2]}>"
    message["Auto-Submitted"] = "auto-generated"
    message.set_content("\n\n".join([*map(_describe_event, items), _FOOTER]))
    return message
