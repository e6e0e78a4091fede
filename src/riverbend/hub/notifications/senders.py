"""One blocking attempt to deliver a message."""

import contextlib
import http.client
import smtplib
import socket
import ssl
from collections.abc import Sequence

from riverbend.hub.notifications.messages import build_email, build_webhook_body
from riverbend.hub.notifications.targets import split_webhook_url
from riverbend.hub.state.notifications import QueuedEvent
from riverbend.protocol.member_records import Subscription
from riverbend.system.configuration import NotificationConfig
from riverbend.system.errors import UnavailableError
from riverbend.transport.blocking import open_http_connection, open_socket

# Each limits a whole attempt. An email takes about ten round trips.
_WEBHOOK_TIMEOUT_SECONDS, _EMAIL_TIMEOUT_SECONDS = 10.0, 30.0
_DEFAULT_SMTP_PORTS = {"starttls": 587, "tls": 465, "none": 25}


def send_message(
    subscription: Subscription, items: Sequence[QueuedEvent], config: NotificationConfig
) -> None:
    """Deliver items, or raise UnavailableError. The subscriber reads it, so it quotes no reply."""
    is_email = subscription.channel == "email"
    try:
        (_send_email if is_email else _post_webhook)(subscription.target, items, config)
    except (OSError, http.client.HTTPException, UnicodeError) as error:
        server = "the mail server" if is_email else "the webhook"
        raise UnavailableError(f"{server} {_describe_error(error)}") from error


def _describe_error(error: Exception) -> str:
    match error:
        case smtplib.SMTPAuthenticationError():
            return f"refused the hub's username or password, with code {error.smtp_code}"
        case smtplib.SMTPRecipientsRefused():
            return "refused the recipient's address"
        case smtplib.SMTPResponseException():
            return f"refused the message, with code {error.smtp_code}"
        case smtplib.SMTPNotSupportedError():
            return "does not offer the STARTTLS or AUTH extension that the hub is set to use"
        case ssl.SSLCertVerificationError():
            return f"has an invalid certificate: {error.verify_message}"
    return f"did not answer ({type(error).__name__})"


def _create_tls_context(config: NotificationConfig) -> ssl.SSLContext:
    context = ssl.create_default_context()
    if config.ca_certificate:
        context.load_verify_locations(config.ca_certificate)
    return context


class _SmtpClient(smtplib.SMTP):
    """A client on a socket that is already connected to host."""

    def __init__(self, host: str, port: int, connection: socket.socket) -> None:
        self._connection = connection
        super().__init__(host, port)

    def _get_socket(self, *_: object) -> socket.socket:
        return self._connection


def _send_email(address: str, items: Sequence[QueuedEvent], config: NotificationConfig) -> None:
    assert config.smtp
    smtp = config.smtp
    port = smtp.port or _DEFAULT_SMTP_PORTS[smtp.security]
    with contextlib.ExitStack() as stack:
        stream = stack.enter_context(open_socket(smtp.host, port, _EMAIL_TIMEOUT_SECONDS))
        if smtp.security == "tls":
            stream = _create_tls_context(config).wrap_socket(stream, server_hostname=smtp.host)
            stack.enter_context(stream)
        connection = stack.enter_context(contextlib.closing(_SmtpClient(smtp.host, port, stream)))
        if smtp.security == "starttls":
            connection.starttls(context=_create_tls_context(config))
        if smtp.username:
            connection.login(smtp.username, smtp.password)
        connection.send_message(build_email(items, smtp.sender, address), smtp.sender, [address])
        # The server has accepted the message, so a failure from here on must not repeat it.
        with contextlib.suppress(OSError), stack.pop_all():
            connection.quit()


def _post_webhook(url: str, items: Sequence[QueuedEvent], config: NotificationConfig) -> None:
    """http.client follows no redirect and uses no proxy, so it reaches only the allowed origin."""
    origin, path = split_webhook_url(url, config)
    scheme, _, host = origin.removesuffix("/").partition("://")
    context = _create_tls_context(config) if scheme == "https" else None
    headers = {"Content-Type": "application/json", "User-Agent": "riverbend"}
    with open_http_connection(host, context, _WEBHOOK_TIMEOUT_SECONDS) as connection:
        connection.request("POST", path, build_webhook_body(items), headers)
        status = connection.getresponse().status
    if not 200 <= status < 300:
        raise UnavailableError(f"the webhook answered with HTTP status {status}")
