"""A client reaches a hub on port 443 through Squid."""

import secrets
import socket

import msgspec
import pytest

import riverbend
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.system.configuration import HUB_GROUP, Member, Profile, load_config
from riverbend.system.retries import iterate_attempts
from tests.portability.squid import ENCODED_CREDENTIALS, run_squid, skip_without_squid
from tests.portability.test_restricted_client import request_path  # noqa: F401


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    skip_without_squid()
    prefix = f"127.43.{secrets.randbelow(256)}"
    try:
        socket.create_server((f"{prefix}.1", 443)).close()
    except OSError as error:
        pytest.skip(f"cannot listen on port 443: {error.strerror}")
    settings = ClusterSettings(hospital_count=1, row_counts=[2000])
    names = list(settings.get_node_groups())
    addresses, members = iter(choose_addresses(2 * len(names))), {}
    for number, name in enumerate(names, 1):
        address = f"{prefix}.{number}:443" if name.startswith(HUB_GROUP) else next(addresses)
        members[name] = Member(name, address, next(addresses))
    with LocalCluster.provision(
        tmp_path_factory.mktemp("cluster"),
        settings,
        members=members,
        edit_config=lambda config: msgspec.structs.replace(config, worker_count=1),
    ).run() as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture(scope="module")
def password_proxy():
    with run_squid(requires_password=True) as (address, _):
        yield address


def count_datasets(profile_path):
    with riverbend.connect(profile_path) as client:
        return len(client.list_datasets())


def test_a_study_passes_the_default_rules(cluster, request_path, monkeypatch):  # noqa: F811
    with run_squid() as (address, log_path):
        monkeypatch.setenv("HTTPS_PROXY", address)
        with cluster.connect("rika") as client, cluster.connect("hospital-01-owner-1") as owner:
            request = client.submit_request(request_path)
            # Squid would refuse the hospital's port, so this call is direct.
            owner.approve_request(request.id)
            client.wait_for_request(request.id)
            assert len(client.wait_for_result(client.submit_run(request.id).id).rows) == 2
        assert any("TCP_TUNNEL/200" in log_path.read_text() for _ in iterate_attempts(60, 0.05))
        assert "TCP_DENIED" not in log_path.read_text()


@pytest.mark.parametrize("credentials", ["", "rika:incorrect@"])
def test_wrong_credentials_are_a_final_error(cluster, password_proxy, monkeypatch, credentials):
    monkeypatch.setenv("HTTPS_PROXY", f"http://{credentials}{password_proxy}")
    with pytest.raises(riverbend.PermissionDeniedError, match="the proxy answered 407") as info:
        count_datasets(cluster.get_profile_path("rika"))
    assert "incorrect" not in str(info.value)


def test_valid_credentials_are_accepted(cluster, password_proxy, monkeypatch):
    monkeypatch.setenv("https_proxy", f"http://{ENCODED_CREDENTIALS}@{password_proxy}/")
    assert count_datasets(cluster.get_profile_path("rika")) == 1


def test_no_proxy_exempts_the_hub(cluster, password_proxy, monkeypatch):
    members = cluster.load_node_config("hub-1").members
    monkeypatch.setenv("HTTPS_PROXY", password_proxy)
    monkeypatch.setenv("NO_PROXY", ", ".join(item.address.split(":")[0] for item in members))
    assert count_datasets(cluster.get_profile_path("rika")) == 1


def test_the_profile_overrides_the_environment(cluster, password_proxy, monkeypatch, tmp_path):
    monkeypatch.setenv("HTTPS_PROXY", password_proxy)
    profile = msgspec.structs.replace(
        load_config(cluster.get_profile_path("rika"), Profile),
        proxy=f"http://{ENCODED_CREDENTIALS}@{password_proxy}",
    )
    (path := tmp_path / "profile.toml").write_bytes(msgspec.toml.encode(profile))
    assert count_datasets(path) == 1


@pytest.mark.parametrize("proxy", ["socks5://127.0.0.1:1080", "http://127.0.0.1:port"])
def test_an_unsupported_proxy_is_named(cluster, monkeypatch, proxy):
    monkeypatch.setenv("HTTPS_PROXY", proxy)
    with pytest.raises(riverbend.InvalidRequestError, match="proxy is not of the form"):
        count_datasets(cluster.get_profile_path("rika"))
