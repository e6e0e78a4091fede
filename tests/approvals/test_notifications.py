"""Comments and notifications on real processes, with a real mail server."""

import contextlib
import datetime
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from riverbend import InvalidRequestError, PermissionDeniedError
from riverbend.system.configuration import SmtpConfig
from tests.approvals import servers
from tests.console.studies import approve_study, run_study, submit_study
from tests.deploy.waiting import wait_until

OWNER, COLLEAGUE = "hospital-01-owner-1", "hospital-01-owner-2"


@pytest.fixture(scope="module")
def certificate_path(tmp_path_factory):
    return servers.write_server_certificate(tmp_path_factory.mktemp("tls") / "server.pem")


@pytest.fixture(scope="module")
def mail(certificate_path):
    with servers.serve_mail(certificate_path) as server:
        yield server


@pytest.fixture(scope="module")
def webhooks():
    with servers.serve_webhooks() as server:
        yield server


@pytest.fixture(scope="module")
def cluster(create_module_cluster, mail, webhooks, certificate_path):
    edit_config = servers.configure_hub(
        smtp=mail.config, webhook_origins=(webhooks.origin,), ca_certificate=str(certificate_path)
    )
    return create_module_cluster(hospital_count=2, edit_config=edit_config)


@contextlib.contextmanager
def subscribe_member(cluster, name, digest=None, **target):
    with cluster.connect(name) as client:
        client.add_notification(digest=digest, **target)
        yield client
        client.remove_notification(**target)


def wait_for_delivery(*clients):
    for client in clients:
        wait_until(lambda c=client: not any(item.pending_count for item in c.list_notifications()))


def test_each_side_learns_of_the_other(cluster, mail, webhooks):
    with (
        subscribe_member(cluster, OWNER, email="owner@example.org") as owner,
        subscribe_member(cluster, "rika", webhook=f"{webhooks.origin}/rika") as rika,
    ):
        submit_study(cluster, datasets=cluster.datasets[1:])
        first, second = submit_study(cluster), submit_study(cluster)
        question = owner.add_comment(first.id[:8], " Why five runs?\r\nOne should do. ")
        assert owner.add_comment(first.id, "Why five runs?\nOne should do.") == question
        answer = rika.add_comment(first.id, "One a year.")
        assert rika.list_comments(first.id) == [question, answer]
        assert rika.get_request(first.id).state == "pending"
        approve_study(cluster, first)
        owner.reject_request(second.id, "Too broad")
        owner.revoke_request(first.id, "Ended")
        wait_for_delivery(owner, rika)
    assert webhooks.list_events("/rika", "kind", "request_id", "actor", "text") == [
        ("comment", first.id, OWNER, question.text),
        ("integrated", first.id, "", ""),
        ("rejected", second.id, OWNER, "Too broad"),
        ("revoked", first.id, OWNER, "Ended"),
    ]
    assert list(
        dict.fromkeys(item["Subject"] for item in mail.list_messages("owner@example.org"))
    ) == [
        f"Riverbend: Request {first.id[:12]} by rika awaits your decision",
        f"Riverbend: Request {second.id[:12]} by rika awaits your decision",
        f"Riverbend: rika commented on request {first.id[:12]}",
    ]


def test_commands(cluster, webhooks, cli):
    profile, url = ("--profile", cluster.get_profile_path(OWNER)), f"{webhooks.origin}/commands"
    cli.run("notification", "add", "--webhook", url, "--digest", "daily", *profile)
    request = submit_study(cluster)
    with servers.serve_webhooks() as other:
        arguments = ("notification", "add", "--webhook", other.origin, *profile)
        assert "webhook_origins" in cli.read_error(3, *arguments)
    assert "either" in cli.read_error(3, "notification", "add", *profile)
    (row,) = cli.read_json("notification", "list", *profile)
    assert (row["target"], row["digest_seconds"], row["pending_count"]) == (url, 86_400, 1)
    cli.run("notification", "remove", "--webhook", url, *profile)
    cli.read_error(4, "notification", "remove", "--webhook", url, *profile)
    cli.run("request", "comment", request.id[:8], "Which years?", *profile)
    assert "U+001B" in cli.read_error(3, "request", "comment", request.id, "\x1b[2J", *profile)
    assert "length" in cli.read_error(3, "request", "comment", request.id, " ", *profile)
    assert "\n  Which years?" in cli.run("request", "show", request.id, *profile).stdout
    (comment,) = cli.read_json("request", "show", request.id, *profile)["comments"]
    assert (comment["author"], comment["hospital"]) == (OWNER, "hospital-01")
    assert not other.calls and not webhooks.list_bodies("/commands")


def test_digest_is_one_message(cluster, mail):
    with subscribe_member(cluster, OWNER, "daily", email="digest@example.org") as owner:
        requests = [submit_study(cluster) for _ in range(3)]
        owner.add_notification(email="digest@example.org", digest=datetime.timedelta(seconds=1))
        wait_for_delivery(owner)
    (body,) = {message.get_content() for message in mail.list_messages("digest@example.org")}
    assert all(request.id[:12] in body for request in requests)


def test_concurrent_changes_all_apply(cluster):
    addresses = [f"owner-{index}@example.org" for index in range(10)]
    with cluster.connect(OWNER) as owner, ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda address: owner.add_notification(email=address), addresses))
        assert sorted(item.target for item in owner.list_notifications()) == addresses
        with pytest.raises(InvalidRequestError, match="number of addresses"):
            owner.add_notification(email="further@example.org")
        list(pool.map(lambda address: owner.remove_notification(email=address), addresses))
        assert not owner.list_notifications()


def test_wrong_password_and_failover_lose_no_email(cluster, mail):
    with subscribe_member(cluster, OWNER, email="failover@example.org") as owner:
        mail.password = b"changed"
        requests = [submit_study(cluster) for _ in range(5)]
        wait_until(lambda: "username or password" in owner.list_notifications()[0].error)
        leader = cluster.find_leader("hub")
        wait_until(lambda: "password" in str(owner.get_node_status(leader.address, "hub").warnings))
        cluster.stop(leader.name, force=True)
        assert not mail.list_messages("failover@example.org")
        mail.password = b"secret"
        wait_for_delivery(owner)
        assert owner.list_notifications()[0].error == ""
    subjects = dict.fromkeys(item["Subject"] for item in mail.list_messages("failover@example.org"))
    assert [subject.split()[2] for subject in subjects] == [item.id[:12] for item in requests]
    cluster.start(leader.name)
    cluster.wait_until_ready()


def test_only_current_parties_comment_and_are_notified(cluster, webhooks, cli):
    researcher = "researcher-0001"
    request = submit_study(cluster, collaborators=[researcher])
    library_request = submit_study(cluster, collaborators="all")
    with (
        subscribe_member(cluster, OWNER, webhook=f"{webhooks.origin}/current") as owner,
        cluster.connect(COLLEAGUE) as removed,
        cluster.connect(researcher) as revoked,
        cluster.connect("rika") as rika,
        cluster.connect("hospital-01-operator") as operator,
    ):
        owner.add_comment(library_request.id, "For its author")
        assert revoked.list_comments(library_request.id) == []
        with pytest.raises(PermissionDeniedError, match="no author or collaborator"):
            revoked.add_comment(library_request.id, "From another researcher")
        webhooks.statuses["/former"] = 503
        for client in (removed, revoked):
            client.add_notification(webhook=f"{webhooks.origin}/former")
        rika.add_comment(request.id, "Queued before")
        for client in (removed, revoked):
            wait_until(lambda client=client: "503" in client.list_notifications()[0].error)
        operator.remove_data_owner(COLLEAGUE)
        authority = ("--authority", cluster.directory / "authority")
        cli.run("certificate", "revoke", researcher, *authority)
        cli.run(
            "certificate",
            "publish",
            authority[1] / "revocations.crl",
            "--profile",
            cluster.get_profile_path("admin"),
        )
        webhooks.statuses.clear()
        for client, message in ((removed, "not a listed data owner"), (revoked, "revoked")):
            with pytest.raises(PermissionDeniedError, match=message):
                client.add_comment(request.id, "Too late")
            with pytest.raises(PermissionDeniedError, match=message):
                client.add_notification(email="former@example.org")
        wait_for_delivery(removed)
        rika.add_comment(request.id, "Written after")
        wait_for_delivery(owner, removed)
    assert webhooks.list_events("/current", "text") == [("Queued before",), ("Written after",)]
    assert not webhooks.list_bodies("/former")


def test_silent_mail_server_delays_nothing_else(create_cluster, webhooks):
    with socket.create_server((servers.HOST, 0)) as listener:
        smtp = SmtpConfig(host=servers.HOST, port=listener.getsockname()[1], sender="a@example.org")
        edit_config = servers.configure_hub(smtp=smtp, webhook_origins=(webhooks.origin,))
        cluster = create_cluster(hospital_count=1, edit_config=edit_config)
        with subscribe_member(cluster, OWNER, webhook=f"{webhooks.origin}/beside") as owner:
            for index in range(6):
                owner.add_notification(email=f"owner-{index}@example.org")
            request = approve_study(cluster, submit_study(cluster))
            assert run_study(cluster, request).state == "complete"
            wait_until(lambda: webhooks.list_events("/beside", "request_id") == [(request.id,)])
            assert [item.pending_count for item in owner.list_notifications()[1:]] == [1] * 6
