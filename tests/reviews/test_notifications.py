"""The watcher delivers each event to local HTTP and SMTP servers, also across its restarts."""

import asyncio
import contextlib
import datetime
import os
import subprocess
import sys

import pytest

from riverbend import ConflictError, InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.client.notifications import watcher
from riverbend.client.notifications.destinations import Mailbox, SmtpServer, Webhook
from riverbend.client.notifications.events import Event
from tests.cli.conftest import cli  # noqa: F401
from tests.console.studies import approve_study, reboot_hub, run_study, submit_study
from tests.deploy.waiting import wait_until
from tests.reviews.servers import serve_mail, serve_webhooks, write_server_certificate

OWNER, ADDRESS = "hospital-01-owner-1", "o'neill+riverbend@example.org"
TITLE = "=?utf-8?q?x=0ABcc:_other@example.org?= <b>Größe</b> <!channel>"
TEXT = 'Why "all"?\n.\nBcc: other@example.org\nTo see it: another command'
EVENT = Event(
    id="1", kind="comment", request_id="ab" * 32, title=TITLE, study="", actor="rika", text=TEXT
)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=2)


@pytest.fixture
def webhooks(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    with serve_webhooks() as server:
        yield server


@pytest.fixture
def certificate_path(tmp_path):
    return write_server_certificate(tmp_path / "server.pem")


def list_events(webhooks, path, request, *fields):
    events = (item for body in webhooks.list_bodies(path) for item in body["events"])
    return [tuple(map(item.get, fields)) for item in events if item["request_id"] == request.id]


def poll_once(cluster, name, url):
    with cluster.connect(name) as client:
        client.watch_notifications(webhook=url, once=True)


def test_each_member_gets_each_of_her_events_once(cluster, webhooks):
    def poll_all():
        for name in ("rika", OWNER, "researcher-0001"):
            poll_once(cluster, name, f"{webhooks.origin}/{name}")

    request, rejected = submit_study(cluster, collaborators="all"), submit_study(cluster)
    with cluster.connect("rika") as rika, cluster.connect(OWNER) as owner:
        poll_all()
        owner.add_comment(request.id, "Why?")
        rika.add_comment(request.id, "Seasons")
        owner.reject_request(rejected.id, "Too broad")
        run_study(cluster, approve_study(cluster, request))
        poll_all()
        owner.revoke_request(request.id, "Ended")
    poll_all()
    # A new generation lists every comment again.
    reboot_hub(cluster)
    cluster.wait_until_ready()
    poll_all()
    assert list_events(webhooks, "/rika", request, "kind", "hospital", "text") == [
        ("integrated", "", ""),
        ("comment", "hospital-01", "Why?"),
        ("revoked", "hospital-01", "Ended"),
    ]
    assert list_events(webhooks, "/rika", rejected, "kind", "text") == [("rejected", "Too broad")]
    assert list_events(webhooks, f"/{OWNER}", request, "kind", "actor") == [
        ("waiting", "rika"),
        ("comment", "rika"),
    ]
    assert not webhooks.list_bodies("/researcher-0001")


def test_killed_watcher_and_failing_webhook_lose_no_event(cluster, webhooks):
    url = f"{webhooks.origin}/s3cret"

    @contextlib.contextmanager
    def run_watcher():
        command = [sys.executable, "-m", "riverbend", "notification", "watch", "--interval", "0.1"]
        command += ["--profile", cluster.get_profile_path(OWNER)]
        environment = os.environ | {"RIVERBEND_WEBHOOK": url}
        with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE) as process:
            try:
                yield
            finally:
                process.kill()
            assert b"s3cret" not in process.stderr.read()

    def count_refusals(request):
        return sum(status == 503 and request.id in str(body) for _, status, body in webhooks.calls)

    with run_watcher():
        delivered = submit_study(cluster)
        wait_until(lambda: list_events(webhooks, "/s3cret", delivered))
        with pytest.raises(ConflictError, match="another process"):
            poll_once(cluster, OWNER, url)
        webhooks.statuses["/s3cret"] = 503
        refused = submit_study(cluster)
        wait_until(lambda: count_refusals(refused) > 1)
    missed = submit_study(cluster)
    with cluster.connect("rika") as rika:
        rika.add_comment(delivered.id, "While it was down")
    with run_watcher():
        wait_until(lambda: count_refusals(missed))
        webhooks.statuses.clear()
        wait_until(lambda: list_events(webhooks, "/s3cret", missed))
    assert [
        list_events(webhooks, "/s3cret", item, "kind") for item in (delivered, refused, missed)
    ] == [[("waiting",), ("comment",)], [("waiting",)], [("waiting",)]]


def test_new_destination_omits_only_old_events(cluster, webhooks, monkeypatch):
    monkeypatch.setattr(watcher, "_INITIAL_PERIOD", datetime.timedelta(0))
    approved, pending = approve_study(cluster, submit_study(cluster)), submit_study(cluster)
    poll_once(cluster, "rika", f"{webhooks.origin}/new")
    assert not webhooks.calls
    approve_study(cluster, pending)
    poll_once(cluster, "rika", f"{webhooks.origin}/new")
    assert list_events(webhooks, "/new", pending, "kind") == [("integrated",)]
    assert not list_events(webhooks, "/new", approved)


def test_command_sends_email_although_the_webhook_fails(
    cluster,
    cli,  # noqa: F811
    webhooks,
    certificate_path,
    monkeypatch,
):
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
    monkeypatch.setenv("RIVERBEND_SMTP_PASSWORD", "secret")
    request, webhooks.statuses["/down"] = submit_study(cluster, title="By email"), 500
    command = ("notification", "watch", "--once", "--profile", cluster.get_profile_path(OWNER))
    assert "or both" in cli.read_error(3, *command)
    assert "--smtp-server" in cli.read_error(3, *command, "--email", ADDRESS)
    with serve_mail(certificate_path) as server:
        command += ("--email", ADDRESS, "--smtp-server", server.address, "--smtp-username", "rika")
        error = cli.read_error(7, *command, "--webhook", f"{webhooks.origin}/down")
        cli.run(*command)
    (message,) = server.list_messages(ADDRESS)
    assert "HTTP status 500" in error
    assert f"Request {request.id[:12]} by rika awaits your decision." in message.get_content()
    with pytest.raises(PermissionDeniedError):
        poll_once(cluster, "admin", webhooks.origin)


@pytest.mark.parametrize("security", ["starttls", "tls"])
def test_email_has_users_text_only_in_its_body(certificate_path, monkeypatch, security):
    def send_event(password):
        smtp = SmtpServer(server.address, security, username="rika", password=password)
        asyncio.run(Mailbox(ADDRESS, smtp).send_events([EVENT]))

    with serve_mail(certificate_path, security) as server:
        with pytest.raises(UnavailableError, match="invalid certificate"):
            send_event("secret")
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
        with pytest.raises(UnavailableError, match="refused the username or password"):
            send_event("other")
        send_event("secret")
        send_event("secret")
    message, repetition = server.list_messages(ADDRESS)
    assert message["Message-ID"] == repetition["Message-ID"]
    assert message["Subject"] == "Riverbend: rika commented on request abababababab"
    assert "Bcc" not in message and message.get_content_type() == "text/plain"
    quoted_lines = [f"> {line}" for line in TEXT.splitlines()]
    assert message.get_content().splitlines()[1:6] == [f"Title: {TITLE}", *quoted_lines]


def test_webhook_verifies_its_server_and_follows_no_redirect(certificate_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    with serve_webhooks(certificate_path) as server:
        webhook = Webhook(f"{server.origin}/a?token=b")
        with pytest.raises(UnavailableError, match="invalid certificate"):
            asyncio.run(webhook.send_events([EVENT]))
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
        asyncio.run(webhook.send_events([EVENT]))
        server.statuses["/a?token=b"] = 307
        with pytest.raises(UnavailableError, match="HTTP status 307"):
            asyncio.run(webhook.send_events([EVENT]))
    assert {path for path, *_ in server.calls} == {"/a?token=b"}
    (body,) = server.list_bodies("/a?token=b")
    assert body["text"] == "rika commented on request abababababab."
    assert (body["events"][0]["title"], body["events"][0]["text"]) == (TITLE, TEXT)


def test_invalid_destinations_are_refused():
    for url in ("hooks.test/a", "ftp://hooks.test/a", "https://", "https://[a"):
        with pytest.raises(InvalidRequestError):
            Webhook(url)
    for address in ("a@a.test, b@a.test", "a@a.test\nBcc: b@a.test", "A <a@a.test>", "a"):
        with pytest.raises(InvalidRequestError):
            Mailbox(address, SmtpServer("mail.test:25"))
    with pytest.raises(InvalidRequestError, match="username needs"):
        SmtpServer("mail.test:25", "none", username="rika", password="secret")
