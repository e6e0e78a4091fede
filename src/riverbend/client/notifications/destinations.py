"""Webhooks and email addresses. Users' text is only in an email's body, or in a JSON string."""

import asyncio
import contextlib
import email.policy
import email.utils
import hashlib
import re
import smtplib
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field
from email.message import EmailMessage
from typing import Literal, get_args

import msgspec

from riverbend.client.notifications.events import Event
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import split_address
from riverbend.system.errors import InvalidRequestError, UnavailableError
from riverbend.system.text import escape_prose, format_count, quote_value

SmtpSecurity = Literal["starttls", "tls", "none"]
# The first limits a whole attempt, and the second each reply of the mail server.
_WEBHOOK_TIMEOUT_SECONDS, _SMTP_TIMEOUT_SECONDS = 10.0, 30.0
_ADDRESS_PATTERN = r"[\w'+-][\w.'+-]{0,63}@[A-Za-z0-9][A-Za-z0-9.-]{0,252}"
_SUMMARIES = {
    "waiting": "Request {id} by {actor} awaits your decision",
    "comment": "{actor} commented on request {id}",
    "integrated": "Request {id} is approved by all, and can run",
    "rejected": "{hospital} rejected request {id}",
    "revoked": "{hospital} revoked request {id}",
}


def _summarize_event(event: Event) -> str:
    fields = {"id": event.request_id[:12], "actor": event.actor, "hospital": event.hospital}
    return escape_prose(_SUMMARIES[event.kind].format_map(fields))


def _check_email_address(address: str, name: str) -> None:
    if not re.fullmatch(_ADDRESS_PATTERN, address, re.ASCII):
        raise InvalidRequestError(
            f"{name} must be one ASCII address of the form name@example.org, got "
            f"{quote_value(address)}"
        )


@dataclass(frozen=True)
class Webhook:
    """A URL that gets a POST of JSON. It may hold a secret, so no message quotes it."""

    target: str = field(repr=False)

    def __post_init__(self) -> None:
        import yarl

        with contextlib.suppress(ValueError):
            if (url := yarl.URL(self.target)).scheme in ("http", "https") and url.host:
                return
        raise InvalidRequestError("webhook must have the form https://HOST[:PORT]/PATH")

    async def send_events(self, events: Sequence[Event]) -> None:
        """Deliver one message, or raise UnavailableError. No redirect is followed."""
        import aiohttp

        # Chat services interpret markup in "text", so no user writes that.
        text = "\n".join(f"{_summarize_event(event)}." for event in events)
        timeout = aiohttp.ClientTimeout(total=_WEBHOOK_TIMEOUT_SECONDS)
        try:
            async with (
                aiohttp.ClientSession(timeout=timeout, trust_env=True) as session,
                session.post(
                    self.target,
                    data=msgspec.json.encode({"text": text, "events": events}),
                    headers={"Content-Type": "application/json"},
                    allow_redirects=False,
                    ssl=ssl.create_default_context(),
                ) as response,
            ):
                status = response.status
        except (aiohttp.ClientError, OSError, UnicodeError) as error:
            raise UnavailableError(f"the webhook {_describe_error(error)}") from None
        if not 200 <= status < 300:
            raise UnavailableError(f"the webhook answered with HTTP status {status}")


@dataclass(frozen=True)
class SmtpServer:
    """A mail server at host:port. An empty sender stands for the recipient's own address."""

    address: str
    security: SmtpSecurity = "starttls"
    sender: str = ""
    username: str = ""
    password: str = field(default="", repr=False)

    def __post_init__(self) -> None:
        split_address(self.address)
        if self.security not in get_args(SmtpSecurity):
            raise InvalidRequestError(f"security must be one of {get_args(SmtpSecurity)}")
        if self.sender:
            _check_email_address(self.sender, "sender")
        if self.username and self.security == "none":
            raise InvalidRequestError('username needs the security "starttls" or "tls"')
        if bool(self.username) != bool(self.password):
            raise InvalidRequestError("give the mail server's username and password, or neither")
        if not (self.username + self.password).isascii():
            raise InvalidRequestError("the mail server's username and password must be ASCII")


@dataclass(frozen=True)
class Mailbox:
    """An email address, and the server through which it is reached."""

    target: str
    server: SmtpServer

    def __post_init__(self) -> None:
        _check_email_address(self.target, "email")

    async def send_events(self, events: Sequence[Event]) -> None:
        """Deliver one message, or raise UnavailableError."""
        try:
            await asyncio.to_thread(self._send_message, self._build_message(events))
        except OSError as error:
            raise UnavailableError(f"the mail server {_describe_error(error)}") from None

    def _build_message(self, events: Sequence[Event]) -> EmailMessage:
        sender = self.server.sender or self.target
        message = EmailMessage(email.policy.SMTP.clone(cte_type="7bit"))
        # A title can look like an encoded word, which a mail client would decode in a header.
        subject = format_count(len(events), "update") if events[1:] else _summarize_event(events[0])
        digest = hashlib.sha256(encode((self.target, [event.id for event in events]))).hexdigest()
        message["Subject"] = f"Riverbend: {subject}"
        message["From"], message["To"] = sender, self.target
        message["Date"] = email.utils.formatdate(usegmt=True)
        message["Message-ID"] = f"<{digest[:32]}@{sender.rpartition('@')[2]}>"
        message["Auto-Submitted"] = "auto-generated"
        message.set_content("\n\n".join(map(_describe_event, events)))
        return message

    def _send_message(self, message: EmailMessage) -> None:
        server, context = self.server, ssl.create_default_context()
        host, port = split_address(server.address)
        connection = (
            smtplib.SMTP_SSL(host, port, timeout=_SMTP_TIMEOUT_SECONDS, context=context)
            if server.security == "tls"
            else smtplib.SMTP(host, port, timeout=_SMTP_TIMEOUT_SECONDS)
        )
        with contextlib.closing(connection):
            if server.security == "starttls":
                connection.starttls(context=context)
            if server.username:
                connection.login(server.username, server.password)
            connection.send_message(message, server.sender or self.target, [self.target])
            # The server has accepted the message, so a failure from here on must not repeat it.
            with contextlib.suppress(OSError):
                connection.quit()


def _describe_event(event: Event) -> str:
    lines = [f"{_summarize_event(event)}.", f"Title: {event.title}"]
    lines += [f"Study: {event.study}"] if event.study else []
    # With the prefix, no line of a comment can pass for one of the watcher's.
    lines += [f"> {line}" for line in event.text.splitlines()]
    lines.append(f"To see it: riverbend request show {event.request_id[:12]}")
    return "\n".join(map(escape_prose, lines))


def _describe_error(error: Exception) -> str:
    match error:
        case smtplib.SMTPAuthenticationError():
            return f"refused the username or password, with code {error.smtp_code}"
        case smtplib.SMTPRecipientsRefused():
            return "refused the recipient's address"
        case smtplib.SMTPResponseException():
            return f"refused the message, with code {error.smtp_code}"
        case smtplib.SMTPNotSupportedError():
            return "does not offer STARTTLS or AUTH"
        case ssl.SSLCertVerificationError():
            return "has an invalid certificate; SSL_CERT_FILE can name its authority"
    return f"did not answer ({type(error).__name__})"
