"""What the hub may contact, and what it sends there."""

import contextlib
import time

import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError, UnavailableError
from riverbend.hub.notifications import senders
from riverbend.hub.notifications.senders import send_message
from riverbend.hub.notifications.targets import check_subscription, split_webhook_url
from riverbend.hub.state.notifications import Event, QueuedEvent
from riverbend.protocol.member_records import Subscription
from riverbend.system.configuration import NotificationConfig, SmtpConfig
from riverbend.transport.https import fetch_json
from tests.approvals.servers import (
    HOST,
    create_server_context,
    serve_connections,
    serve_mail,
    serve_webhooks,
    write_server_certificate,
)

SMTP = SmtpConfig(host="mail.test", sender="hub@example.org", recipient_domains=("Example.org",))
CONFIG = NotificationConfig(smtp=SMTP, webhook_origins=("https://hooks.test",))
TITLE = "=?utf-8?q?x=0ABcc:_other@example.org?= <b>Größe</b> <!channel>"
TEXT = 'Why "all"?\n.\nBcc: other@example.org\nTo see it: another command'
ITEMS = [QueuedEvent(1, Event("comment", "ab" * 32, "rika", "", TEXT, "1"), 1, TITLE, "")]
ADDRESS = Subscription("email", "o'neill+riverbend@example.org")


@pytest.fixture
def certificate_path(tmp_path):
    return write_server_certificate(tmp_path / "server.pem")


@pytest.mark.parametrize(
    "target",
    [
        "http://hooks.test/a",
        "https://hooks.test:8443/a",
        "https://hooks.test:80/a",
        "https://hooks.test.other.test/a",
        "https://hooks.test@other.test/a",
        "https://other.test/https://hooks.test",
        "https://other.test#@hooks.test",
        "https://hooks.test\\@other.test",
        "https://hooks.test/a HTTP/1.1\nHost: other.test",
        "https://hooks.test/a\n",
        "ftp://hooks.test/a",
        "a@example.org, b@example.org",
        "a@example.org\nBcc: b@example.org",
        "A <a@example.org>",
        "a%other.test@example.org",
        "=?utf-8?q?a?=@example.org",
        "a@other.test",
    ],
)
def test_other_targets_are_refused(target):
    with pytest.raises(InvalidRequestError):
        check_subscription(
            Subscription("webhook" if "://" in target else "email", target), CONFIG, "hub-4"
        )


def test_only_the_configuration_allows_a_server():
    assert split_webhook_url("https://Hooks.test:443?a=b", CONFIG) == (
        "https://hooks.test",
        "/?a=b",
    )
    assert check_subscription(ADDRESS, CONFIG, "hub-4") == "mail.test"
    for subscription in (ADDRESS, Subscription("webhook", "https://hooks.test/a")):
        with pytest.raises(InvalidRequestError, match=r"^hub-4 .* its operator must"):
            check_subscription(subscription, NotificationConfig(), "hub-4")
    with pytest.raises(ValueError, match="a username needs security"):
        SmtpConfig(host="mail.test", sender="hub@example.org", security="none", username="hub")


@pytest.mark.parametrize("security", ["starttls", "tls"])
def test_email_has_users_text_only_in_its_body(certificate_path, security):
    with serve_mail(certificate_path, security) as server:
        config = NotificationConfig(smtp=server.config)
        with pytest.raises(UnavailableError, match="invalid certificate"):
            send_message(ADDRESS, ITEMS, config)
        config = replace(config, ca_certificate=str(certificate_path))
        with pytest.raises(UnavailableError, match="refused the hub's username or password"):
            send_message(ADDRESS, ITEMS, replace(config, smtp=replace(config.smtp, password="x")))
        for _ in range(2):
            send_message(ADDRESS, ITEMS, config)
        message, repetition = server.list_messages(ADDRESS.target)
    assert message["Message-ID"] == repetition["Message-ID"]
    assert message["Subject"] == "Riverbend: rika commented on request abababababab"
    assert "Bcc" not in message and message.get_content_type() == "text/plain"
    quoted_lines = [f"> {line}" for line in TEXT.splitlines()]
    assert message.get_content().splitlines()[1:6] == [f"Title: {TITLE}", *quoted_lines]


def test_webhook_verifies_its_server_and_follows_no_redirect(certificate_path):
    with serve_webhooks(certificate_path) as server:
        config = NotificationConfig(webhook_origins=(server.origin,))
        subscription = Subscription("webhook", f"{server.origin}/a?token=b")
        with pytest.raises(UnavailableError, match="invalid certificate"):
            send_message(subscription, ITEMS, config)
        config = replace(config, ca_certificate=str(certificate_path))
        send_message(subscription, ITEMS, config)
        server.statuses["/a?token=b"] = 307
        with pytest.raises(UnavailableError, match="HTTP status 307"):
            send_message(subscription, ITEMS, config)
    assert {path for path, *_ in server.calls} == {"/a?token=b"}
    assert server.list_events("/a?token=b", "title", "text") == [(TITLE, TEXT)]
    assert server.calls[0][2]["text"] == "rika commented on request abababababab."


@pytest.mark.parametrize("uses_tls", [False, True])
@pytest.mark.parametrize("channel", ["webhook", "email", "issuer"])
def test_a_reply_that_never_ends_times_out(certificate_path, monkeypatch, channel, uses_tls):
    def send_slowly(connection):
        if uses_tls:
            connection = create_server_context(certificate_path).wrap_socket(connection, True)
        with contextlib.closing(connection):
            connection.sendall(b"220 " if channel == "email" else b"HTTP/1.1 200 OK\r\nX: ")
            for _ in range(1200):
                connection.sendall(b"a")
                time.sleep(0.05)

    for name in ("_WEBHOOK_TIMEOUT_SECONDS", "_EMAIL_TIMEOUT_SECONDS"):
        monkeypatch.setattr(senders, name, 1)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
    monkeypatch.setenv("no_proxy", "*")
    with serve_connections(send_slowly) as port:
        url = f"{'https' if uses_tls else 'http'}://{HOST}:{port}"
        smtp = replace(SMTP, host=HOST, port=port, security="tls" if uses_tls else "none")
        config = NotificationConfig(smtp=smtp, webhook_origins=(url,))
        subscription = ADDRESS if channel == "email" else Subscription("webhook", url)
        with pytest.raises(UnavailableError, match=r"TimeoutError|no complete reply|timed out"):
            if channel == "issuer":
                fetch_json(url, dict, timeout_seconds=1)
            else:
                send_message(subscription, ITEMS, config)
