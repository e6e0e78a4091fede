"""Logins and renewals follow the same rules for proxies as calls to the hub."""

import asyncio
import os

import msgspec
import pytest

from riverbend.client import renewal
from riverbend.system.configuration import Profile, load_config
from tests.approvals.servers import HOST, serve_connections
from tests.login.test_renewal import expire_certificate


@pytest.fixture
def proxy_calls():
    return []


@pytest.fixture
def login(issuer, proxy_calls, monkeypatch, tmp_path):
    """Return a login whose profile names a proxy that refuses every password."""

    def refuse_password(connection):
        proxy_calls.append(connection.recv(4096))
        connection.sendall(b"HTTP/1.1 407 Refused\r\nContent-Length: 0\r\n\r\n")

    login = issuer.log_in("subject-1", tmp_path)
    monkeypatch.setenv("no_proxy", "*")
    with serve_connections(refuse_password) as port:
        profile = msgspec.structs.replace(
            load_config(login.profile_path, Profile),
            proxy=f"http://rika:wrong@{HOST}:{port}",
            login_url=issuer.url.replace("http:", "https:"),
        )
        login.profile_path.write_bytes(msgspec.toml.encode(profile))
        yield login


def test_a_required_renewal_fails_at_once(issuer, login, proxy_calls, cli):
    expire_certificate(issuer, login)
    message = cli.read_error(5, "dataset", "list", "--profile", login.profile_path)
    assert "proxy answered 407" in message and "riverbend login" not in message
    # At most one for each replica of the hub.
    assert 1 <= len(proxy_calls) <= 3


def test_an_early_renewal_sends_the_password_once(login, proxy_calls, monkeypatch, tmp_path):
    monkeypatch.setattr(renewal, "_MAX_RETRY_SECONDS", 0)
    os.utime(tmp_path / "login.key", (0, 0))
    credentials = renewal.load_credentials(load_config(login.profile_path, Profile))
    for _ in range(3):
        asyncio.run(credentials.renew_certificate())
    assert len(proxy_calls) == 1


def test_another_login_uses_the_profiles_proxy(login, proxy_calls, cli, tmp_path):
    url = load_config(login.profile_path, Profile).login_url
    assert "407" in cli.read_error(5, "login", url, "--no-browser", "--directory", tmp_path)
    assert len(proxy_calls) == 1
