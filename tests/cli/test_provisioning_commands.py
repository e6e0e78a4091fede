import shutil
import socket
import tarfile
import time
from pathlib import Path

import pytest

from riverbend.deploy.addresses import choose_addresses
from riverbend.system.configuration import split_address
from tests.deploy.waiting import wait_until


@pytest.fixture
def hub_addresses(cli, tmp_path, monkeypatch):
    """Create an authority and hub-1's certificate in the working directory."""
    monkeypatch.chdir(tmp_path)
    cli.run("certificate", "init-ca", "ca")
    cli.run("certificate", "request", "hub-1", "--role=hub")
    cli.run("certificate", "sign", "hub-1.csr", "--authority=ca", "--role=hub")
    return choose_addresses(6)


def get_init_command(addresses):
    pairs = enumerate(zip(addresses[::2], addresses[1::2], strict=True), start=1)
    members = [f"--member=hub-{number}={','.join(pair)}" for number, pair in pairs]
    identity = ["--certificate=hub-1.pem", "--ca-certificate=ca/ca.pem"]
    return ["node", "init", "node.toml", "--data-directory=data", *identity, *members]


def read_findings(cli, expected_exit_code):
    output = cli.run("node", "check", "node.toml", expected_exit_code=expected_exit_code).stdout
    return {line.split("  ")[0]: line for line in output.splitlines()}


def test_request_for_another_role_is_not_signed(cli, hub_addresses):
    cli.run("certificate", "request", "rika", "--role=admin")
    sign = ("certificate", "sign", "rika.csr", "--authority=ca", "--role=researcher")
    assert "asks for role admin" in cli.read_error(3, *sign)
    assert [row["name"] for row in cli.read_json("certificate", "list", "--authority=ca")] == [
        "hub-1"
    ]


def test_init_refuses_a_configuration_that_cannot_work(cli, hub_addresses):
    command = get_init_command(hub_addresses)
    assert "2 replicas" in cli.read_error(3, *command[:-1])
    assert "lists only hub-1" in cli.read_error(3, *command[:-2], "--joining")
    assert "more than once" in cli.read_error(3, *command, command[-1])
    assert "NAME=HOST:PORT" in cli.read_error(3, *command, "--member=hub-4")
    cli.run("certificate", "init-ca", "other")
    assert "not issued by" in cli.read_error(3, *command, "--ca-certificate=other/ca.pem")
    assert "not the key of" in cli.read_error(3, *command, "--private-key=other/ca.key")
    assert not Path("node.toml").exists()
    cli.run(*command)
    assert "already exists" in cli.read_error(6, *command)
    profile = ("profile", "init", "profile.toml", *command[4:6], f"--hub={hub_addresses[0]}")
    assert "identifies a node" in cli.read_error(3, *profile)


def test_check_finds_each_local_fault(cli, hub_addresses):
    cli.run(*get_init_command(hub_addresses), "--witness-directory=data/witness")
    cli.run("certificate", "renew", "hub-1.pem", "--authority=ca", "--days=5")
    Path("data").write_text("")
    with socket.create_server(split_address(hub_addresses[1])):
        findings = read_findings(cli, expected_exit_code=1)
    assert "renew it" in findings["certificate"]
    assert "cannot write" in findings["disk"]
    assert "inside data_directory" in findings["witness"]
    assert f"cannot listen on {hub_addresses[1]}" in findings["node"]
    assert "cannot connect" in findings["peer hub-2"]


def test_check_of_a_running_node_finds_a_damaged_snapshot_and_a_wrong_clock(
    cli, cluster, monkeypatch
):
    check = ("node", "check", cluster.get_config_path("hospital-03-1"))
    findings = cli.read_json(*check)
    assert {finding["result"] for finding in findings if finding["check"] != "disk"} == {"ok"}
    snapshot_path = cluster.get_snapshot_path("hospital-03")
    path = max(snapshot_path.iterdir(), key=lambda path: path.stat().st_size)
    content = path.read_bytes()
    path.unlink()
    path.write_bytes(content[:-1] + b"\x01")
    real_time = time.time
    monkeypatch.setattr(time, "time", lambda: real_time() - 3600)
    output = cli.run(*check, expected_exit_code=1).stdout
    assert "SHA-256" in output
    assert " s behind the other nodes" in output


def test_restore_refuses_a_running_node_and_a_wrong_or_damaged_backup(cli, cluster, tmp_path):
    config_path, backup_path = cluster.get_config_path("hospital-01-1"), tmp_path / "backup.tar"
    cli.run("node", "backup", config_path, backup_path)
    assert backup_path.stat().st_mode & 0o077 == 0
    assert "already exists" in cli.read_error(6, "node", "backup", config_path, backup_path)
    restore = ("node", "restore", config_path)
    assert "is running" in cli.read_error(6, *restore, backup_path)
    cli.run("node", "backup", cluster.get_config_path("hospital-02-1"), tmp_path / "other.tar")
    cluster.stop("hospital-01-1")
    assert "a backup of 'hospital-02-1'" in cli.read_error(3, *restore, tmp_path / "other.tar")
    assert "cannot read the backup" in cli.read_error(3, *restore, config_path)

    content = backup_path.read_bytes()
    with tarfile.open(backup_path) as archive:
        members = [member for member in archive if member.name != "backup.json"]
    for member in members:
        damaged = bytearray(content)
        damaged[member.offset_data + member.size - 1] ^= 1
        (tmp_path / "damaged.tar").write_bytes(damaged)
        assert "is damaged" in cli.read_error(3, *restore, tmp_path / "damaged.tar")
    with tarfile.open(tmp_path / "escaping.tar", "w") as archive:
        archive.add(config_path, "../escaped")
    assert "unexpected member" in cli.read_error(3, *restore, tmp_path / "escaping.tar")

    assert "previous state is in" in cli.run(*restore, backup_path).stdout
    cluster.start_cluster()
    assert cluster.get_status(["hospital-01-1"])[0].role in ("leader", "follower")


def test_vouch_needs_confirmation_and_a_replica_that_cannot_recover(cli, cluster):
    profile = f"--profile={cluster.get_profile_path('hospital-02-operator')}"
    assert "Pass --yes" in cli.read_error(3, "node", "vouch", "hospital-02-1", profile)
    assert "already recovered" in cli.read_error(6, "node", "vouch", "hospital-02-1", "-y", profile)
    assert "no replica" in cli.read_error(4, "node", "vouch", "hospital-01-1", "-y", profile)
    assert cli.read_json("profile", "show", profile)["group"] == "hospital-02"


def test_rebooted_group_recovers_from_one_backup_after_one_vouch(cli, cluster, tmp_path):
    config_path, backup_path = cluster.get_config_path("hospital-02-1"), tmp_path / "backup.tar"
    cli.run("node", "backup", config_path, backup_path)
    with cluster.connect("hospital-02-owner-1") as data_owner:
        data_owner.set_policy("hospital-02/visits", budget=3)
    with cluster.connect("rika") as rika:
        wait_until(lambda: rika.list_datasets(["hospital-02/visits"])[0].budget.limit == 3)
    cluster.stop_cluster()
    for node in cluster.get_status(cluster.get_node_names("hospital-02")):
        shutil.rmtree(Path(node.data_directory, "consensus"))
    cli.run("node", "restore", config_path, backup_path)
    for name in cluster.get_node_names("hospital-02"):
        cluster.start(name)
        cluster.wait_until_reachable(name)
    profile = f"--profile={cluster.get_profile_path('hospital-02-operator')}"
    cli.run("node", "vouch", "hospital-02-2", "--yes", profile)
    cluster.start_cluster()
    with cluster.connect("hospital-02-owner-1") as data_owner:
        wait_until(lambda: data_owner.get_budget("hospital-02/visits").limit == 3)
