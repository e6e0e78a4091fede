"""What a login's certificate has signed, after its renewal, expiry or revocation."""

import time
from types import SimpleNamespace

import pytest

import riverbend
from riverbend import PermissionDeniedError
from riverbend.hub.notifications.dispatcher import NotificationDispatcher
from riverbend.hub.state.notifications import Queue
from riverbend.protocol.hub_calls import GetRunStatus
from riverbend.protocol.member_records import Subscription
from riverbend.system.configuration import NotificationConfig, Profile, load_config
from riverbend.transport.approvals import verify_run
from riverbend.transport.identity import Credentials, Identity
from tests.approvals import servers
from tests.approvals.test_record_restores import back_up_hub, restore_hub
from tests.console.studies import approve_study, submit_study
from tests.deploy.waiting import wait_until
from tests.login.conftest import read_identity, wait_until_expired
from tests.login.test_issuer_limits import (
    wait_until_revocation_is,
    write_delegated_certificate,
)
from tests.login.test_renewal import expire_certificate

OWNER = "hospital-01-owner-1"


@pytest.fixture(scope="module")
def webhooks():
    with servers.serve_webhooks() as server:
        yield server


@pytest.fixture(scope="module")
def cluster(create_module_cluster, webhooks):
    edit_config = servers.configure_hub(webhook_origins=(webhooks.origin,), login_grace_days=0)
    cluster = create_module_cluster(hospital_count=1, edit_config=edit_config)
    with cluster.connect("rika") as rika:
        rika.add_notification(webhook=f"{webhooks.origin}/control")
    return cluster


def deliver_comments(cluster, webhooks, request, *texts):
    """Comment as a data owner. Each comment waits until the control has received the last."""
    with cluster.connect(OWNER) as owner:
        for text in texts:
            owner.add_comment(request.id, text)
            wait_until(lambda item=(text,): item in webhooks.list_events("/control", "text"))


def create_expired_credentials(issuer, subject, directory):
    expire_certificate(issuer, login := issuer.log_in(subject, directory))
    return Credentials(load_config(login.profile_path, Profile))


def test_documents_are_accepted_after_a_renewal(cluster, issuer, webhooks, tmp_path):
    source = {
        "title": "Visits",
        "purpose": "Test",
        "datasets": cluster.datasets,
        "epsilon": "0.1",
        "max_runs": 1,
        "max_rows_per_patient": 3,
        "catalog": True,
        "sql": "SELECT sex, count(*) AS n FROM visits GROUP BY ALL",
    }
    own, other = (create_expired_credentials(issuer, name, tmp_path / name) for name in "ab")
    with riverbend.connect(issuer.log_in("a", tmp_path / "renewed").profile_path) as client:
        client.asynchronous.credentials.sign = own.sign
        request = approve_study(cluster, client.submit_request(source))
        client.wait_for_request(request.id)
        assert [client.add_comment(request.id, "Own")] == client.list_comments(request.id)
        client.add_notification(webhook=f"{webhooks.origin}/renewed")
        result = client.wait_for_result(client.submit_run(request.id).id)
        assert [item.run_id for item in client.list_catalogs()] == [result.run.id]
        client.asynchronous.credentials.sign = other.sign
        with pytest.raises(PermissionDeniedError, match="another member's subscriptions"):
            client.add_notification(webhook=f"{webhooks.origin}/other")


def test_messages_wait_until_an_expired_member_returns(cluster, start_issuer, webhooks, tmp_path):
    issuer = start_issuer(certificate_seconds=8)
    login = issuer.log_in("subject-1", tmp_path)
    request = submit_study(cluster, collaborators=[login.name])
    with riverbend.connect(login.profile_path) as client:
        client.add_notification(webhook=f"{webhooks.origin}/expired")
    wait_until_expired(read_identity(login))
    deliver_comments(cluster, webhooks, request, "One", "Two")
    assert webhooks.list_events("/expired", "text") == []
    # Each replica extends the subscription, whether it leads or not.
    expected = [("One",), ("Two",)]
    write_delegated_certificate(tmp_path / "login.key", issuer.files, login.name)
    statuses = map(cluster.wait_until_reachable, cluster.get_node_names("hub"))
    address = next(item.address for item in statuses if item.role == "follower")
    with riverbend.connect(login.profile_path, address=address) as client:
        wait_until(
            lambda: client.list_requests() and webhooks.list_events("/expired", "text") == expected
        )


def test_a_reinstatement_revives_nothing_of_an_expired_certificate(
    cluster, issuer, webhooks, change_revocations, tmp_path
):
    lost = create_expired_credentials(issuer, "subject-2", tmp_path / "lost")
    login = issuer.log_in("subject-2", tmp_path / "new")
    request = approve_study(cluster, submit_study(cluster, collaborators=[login.name]))
    back_up_hub(cluster, tmp_path)
    with riverbend.connect(login.profile_path) as client:
        client.wait_for_request(request.id)
        client.asynchronous.credentials.sign = lost.sign
        client.add_notification(webhook=f"{webhooks.origin}/lost")
        client.wait_for_result(run_id := client.submit_run(request.id).id)
        status = client.run_coroutine(client.asynchronous.call_hub(GetRunStatus(run_id)))
    for action in ("revoke", "reinstate"):
        change_revocations(action, login.name)
        wait_until_revocation_is(action == "revoke", login)
    # This is a hospital's check of a new or resumed run.
    verify_run(lost, status.run)
    pem = issuer.authority.revocation_list_path.read_bytes()
    lost.adopt_revocations(lost.verifier.load_revocation_list(pem))
    with pytest.raises(PermissionDeniedError, match="revoked"):
        verify_run(lost, status.run)
    for stage in ("Reinstated", "Restored"):
        if stage == "Restored":
            restore_hub(cluster, tmp_path)
            cluster.wait_until_ready()
        with riverbend.connect(login.profile_path) as client:
            assert client.list_notifications() == []
            assert client.wait_for_result(run_id).rows
            deliver_comments(cluster, webhooks, request, f"{stage} 1", f"{stage} 2")
    assert webhooks.list_events("/lost", "text") == []
    with riverbend.connect(login.profile_path) as client:
        client.add_notification(webhook=f"{webhooks.origin}/new")
        deliver_comments(cluster, webhooks, request, "New")
        wait_until(lambda: webhooks.list_events("/new", "text") == [("New",)])
        client.asynchronous.credentials.sign = lost.sign
        with pytest.raises(riverbend.RiverbendError, match="revoked"):
            client.add_comment(request.id, "Forged")
        with pytest.raises(riverbend.RiverbendError, match="revoked"):
            client.submit_run(request.id)


@pytest.mark.parametrize(
    ("name", "expired_days", "is_expected"),
    [("rika", -1, True), ("rika", 1, False), ("rika@a.org", 13, True), ("rika@a.org", 15, False)],
)
def test_only_a_login_has_a_grace_period(name, expired_days, is_expected):
    generations = SimpleNamespace(find_omission_error=lambda: None, find_access_error=lambda: None)
    state = SimpleNamespace(generations=generations)
    dispatcher = NotificationDispatcher(None, "hub-1", state, NotificationConfig(), None)
    member = Identity(name, "researcher", "consortium", b"", "1", 0)
    certified_until = time.time() - expired_days * 86_400
    queue = Queue(1, Subscription("email", "rika@a.org"), member, 0, 1, "", certified_until)
    assert dispatcher._is_due(queue) == is_expected
