"""A login's certificate renews itself, and what it signed outlasts it."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

import riverbend
from riverbend import PermissionDeniedError, UnavailableError
from riverbend.deploy.authority import load_private_key
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.login import browser
from riverbend.system.configuration import Profile, load_config
from riverbend.transport.identity import Credentials
from tests.login.conftest import read_identity, send_request, wait_until_expired
from tests.login.test_issuer_limits import write_delegated_certificate


def expire_certificate(issuer, login):
    """Replace the login's certificate by an expired one of the same key."""
    write_delegated_certificate(
        login.profile_path.with_name("login.key"), issuer.files, login.name, validity_seconds=-60
    )


def count_datasets(login, timeout_seconds=60):
    with riverbend.connect(login.profile_path, timeout_seconds=timeout_seconds) as client:
        return len(client.list_datasets())


def test_a_study_outlasts_its_certificate_and_a_restore(
    cluster, start_issuer, cli, request_path, tmp_path
):
    login = start_issuer(certificate_seconds=8).log_in("subject-1", tmp_path / "profile")
    hub_names, hospital_names = map(cluster.get_node_names, ("hub", "hospital-01"))
    for name in hub_names:
        create_backup(cluster.load_node_config(name), tmp_path / name)
    with riverbend.connect(login.profile_path, timeout_seconds=120) as client:
        request = client.submit_request(request_path)
        wait_until_expired(first_identity := read_identity(login))
        with cluster.connect("hospital-01-owner-1") as owner:
            owner.approve_request(request.id)
        client.wait_for_request(request.id)
        assert read_identity(login).expires_at > first_identity.expires_at

        cluster.stop(*hospital_names)
        run = client.submit_run(request.id, deadline_seconds=300)
        wait_until_expired(read_identity(login))
        cluster.start_cluster()
        result = client.wait_for_result(run.id)
        assert result.contributors == ["hospital-01"]

        cluster.stop(*hub_names)
        for name in hub_names:
            restore_backup(cluster.load_node_config(name), tmp_path / name)
            cluster.start(name)
        with cluster.connect("admin") as admin:
            for address in [cluster.wait_until_reachable(name).address for name in hub_names][:2]:
                # A replica that has already recovered refuses a vouch.
                with contextlib.suppress(riverbend.ConflictError):
                    admin.vouch(address)
        assert client.wait_for_result(run.id).rows == result.rows

    path, owner_profile = tmp_path / "ledger.jsonl", cluster.get_profile_path("hospital-01-owner-1")
    cli.run("audit", "export", "--output", path, "--profile", owner_profile)
    assert login.name in path.read_text()
    cli.run("audit", "verify", path, "--ca-certificate", cluster.directory / "authority/ca.pem")


def test_concurrent_clients_share_one_renewal(issuer, monkeypatch, tmp_path):
    login, replies = issuer.log_in("subject-2", tmp_path), []
    monkeypatch.setattr(issuer.provider, "edit_tokens", lambda item: replies.append(item) or item)
    expire_certificate(issuer, login)
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(count_datasets, [login] * 4)) == [1] * 4
    assert len(replies) == 1


def test_an_account_that_the_provider_disables_is_not_renewed(issuer, tmp_path):
    login = issuer.log_in("subject-3", tmp_path)
    send_request("POST", f"{issuer.provider.url}/users/subject-3/revoke-tokens")
    expire_certificate(issuer, login)
    with pytest.raises(PermissionDeniedError, match=r"refresh token.*run `riverbend login http"):
        count_datasets(login)


def test_an_ended_session_needs_another_login(issuer, cli, tmp_path):
    login = issuer.log_in("subject-4", tmp_path / "lost")
    assert "Ended 1 " in cli.run("issuer", "end-sessions", issuer.config_path, login.name).stdout
    assert count_datasets(issuer.log_in("subject-4", tmp_path / "new")) == 1
    expire_certificate(issuer, login)
    with pytest.raises(PermissionDeniedError, match="the session has ended"):
        count_datasets(login)
    expected_row = {"name": login.name, "subject": "subject-4", "open_sessions": 1}
    assert expected_row in cli.read_json("issuer", "list", issuer.config_path)


def test_required_claims_hold_at_the_login_and_at_each_renewal(start_issuer, tmp_path):
    issuer = start_issuer(required_claims={"groups": "research"})
    login = issuer.log_in("subject-5", tmp_path, groups=["staff", "research"])
    with pytest.raises(PermissionDeniedError, match="lacks 'research' in the claim 'groups'"):
        issuer.log_in("subject-5", tmp_path, groups="no-research")
    expire_certificate(issuer, login)
    with pytest.raises(PermissionDeniedError, match="lacks 'research'"):
        count_datasets(login)


def test_a_failed_issuer_matters_only_after_the_expiry(issuer, caplog, tmp_path):
    login = issuer.log_in("subject-6", tmp_path)
    issuer.kill_process()
    try:
        os.utime(tmp_path / "login.key", (0, 0))
        assert count_datasets(login) == 1
        assert "cannot renew the certificate" in caplog.text
        expire_certificate(issuer, login)
        with pytest.raises(UnavailableError, match="cannot renew the certificate"):
            count_datasets(login, timeout_seconds=5)
    finally:
        issuer.start_process()
    assert count_datasets(login) == 1


def test_the_hub_accepts_only_ones_own_earlier_signature(issuer, request_path, tmp_path):
    login, *earlier_logins = (
        issuer.log_in(subject, tmp_path / str(index))
        for index, subject in enumerate(["subject-7", "subject-7", "subject-8"])
    )
    for item in earlier_logins:
        expire_certificate(issuer, item)
    own, other = (Credentials(load_config(item.profile_path, Profile)) for item in earlier_logins)
    with riverbend.connect(login.profile_path) as client:
        client.asynchronous.credentials.sign = other.sign
        with pytest.raises(PermissionDeniedError, match="another member's request"):
            client.submit_request(request_path)
        client.asynchronous.credentials.sign = own.sign
        assert client.submit_request(request_path).state == "pending"


@pytest.mark.parametrize("subject", ["key-owner", "key-finder"])
def test_a_login_cannot_replace_a_session(issuer, monkeypatch, tmp_path, subject):
    issuer.log_in("key-owner", tmp_path / "first")
    key = load_private_key(tmp_path / "first/login.key")
    expected_files = issuer.read_files()
    monkeypatch.setattr(browser, "Ed25519PrivateKey", SimpleNamespace(generate=lambda: key))
    with pytest.raises(PermissionDeniedError, match="key of an existing session"):
        issuer.log_in(subject, tmp_path / "second")
    assert issuer.read_files() == expected_files


def test_a_renewal_cannot_change_the_name(issuer, tmp_path):
    login = issuer.log_in("renamed", tmp_path)
    name = f"original@{issuer.name}"
    write_delegated_certificate(tmp_path / "login.key", issuer.files, name, validity_seconds=-60)
    with pytest.raises(PermissionDeniedError, match=f"a certificate of {login.name}"):
        count_datasets(login)
