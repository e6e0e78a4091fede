"""Follows docs/deployment.md and then docs/operations.md. The tests share one network."""

import datetime
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import riverbend
from riverbend.system.configuration import NodeConfig
from tests.deploy.machines import DOCS_DIRECTORY
from tests.deploy.network import (
    DATASET,
    DEPLOYMENT,
    EPSILON,
    OPERATIONS,
    OPERATOR,
    VISITS,
    Network,
    deploy_network,
)
from tests.deploy.waiting import wait_until

REPLACE_BACKUP = {"riverbend node backup": "rm -f backup.tar; riverbend node backup"}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with deploy_network(Network(tmp_path_factory.mktemp("machines"))) as network:
        yield network


@pytest.fixture(scope="module")
def replaced_machine(network):
    """The later procedures of the page name hospital-01-4 instead of hospital-01-3."""
    with network.expect_no_failed_run():
        network.control_service("hospital-01-3", "stop")
        network.run_operation("Replace a machine")


def test_deployment_ends_in_a_correct_run_through_the_proxy(network):
    output = network.outputs["Make the first run"]
    assert "is complete: 1 of 1 hospitals" in output
    estimate = int(re.search(r"^ *([\d,]+) +[\d,]+ to ", output, re.MULTILINE)[1].replace(",", ""))
    # The noise has scale 10, and exceeds 250 with probability 1e-11.
    assert abs(estimate - len(VISITS["patient_id"].unique())) < 250
    assert network.proxy.tunnel_count > 0
    assert not list((network.get_home("authority")).glob("*.*key"))


def test_every_configuration_key_is_documented():
    table = (DOCS_DIRECTORY / "deployment.md").read_text().partition("## Node configuration")[2]
    keys = re.findall(r"`(\w+)`", "".join(re.findall(r"^\| (`.*?) \|", table, re.MULTILINE)))
    assert sorted(keys) == sorted(NodeConfig.__struct_fields__)


def test_every_operation_has_a_test():
    source = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*.py"))
    assert set(re.findall(r'run_operation\(\s*"(.+?)"', source)) == set(OPERATIONS)


def test_health_checks_pass_and_every_metric_is_documented(network):
    output = network.run_operation("Check health")
    output += network.run_operation("Check health", {OPERATOR: "admin", "hospital-01-1": "hub-1"})
    assert "failed" not in re.sub(r'# HELP .*|\{result="failed"\} 0\.0', "", output)
    assert output.count('"healthy": true') == 2
    page = (DOCS_DIRECTORY / "operations.md").read_text()
    documented = re.findall(r"`(\w+)`", "".join(re.findall(r"^\| (`.*?) \|", page, re.MULTILINE)))
    assert set(re.findall(r"^# TYPE riverbend_(\w+)", output, re.MULTILINE)) == set(documented)
    command = [sys.executable, "-m", "riverbend", "node", "alerts"]
    alerted = set(re.findall(r"riverbend_(\w+)", subprocess.check_output(command, text=True)))
    assert "data_age_seconds" in alerted and alerted <= set(documented)


@pytest.mark.parametrize(("group", "operator"), [("hospital-01", OPERATOR), ("hub", "admin")])
def test_rolling_restart_fails_no_run(network, group, operator):
    with network.expect_no_failed_run():
        for name in network.get_group(operator):
            pid = network.get_pid(name)
            replacements = {OPERATOR: operator, "hospital-01-1": name}
            network.run_operation("Restart or upgrade a replica", replacements)
            assert name.startswith(group)
            assert network.get_pid(name) not in (pid, None)


def test_replica_with_a_new_disk_fetches_the_dataset(network):
    with network.expect_no_failed_run():
        network.run_operation("Replace a disk")
    assert "20,000 rows" in network.run_commands("hospital-01-2", "riverbend node check node.toml")


@pytest.mark.usefixtures("replaced_machine")
def test_replacing_a_dead_machine_fails_no_run(network):
    assert list(network.get_group()) == ["hospital-01-1", "hospital-01-2", "hospital-01-4"]


@pytest.mark.usefixtures("replaced_machine")
def test_vouching_recovers_a_lost_quorum_with_its_debits(network):
    spent = network.get_spent()
    for name in ("hospital-01-2", "hospital-01-4"):
        network.control_service(name, "stop")
        shutil.rmtree(network.get_data_directory(name))
    for name in ("hospital-01-2", "hospital-01-4"):
        network.control_service(name, "start")
    wait_until(lambda: "old, empty or damaged" in str(network.get_group().get("hospital-01-1")))
    assert network.run_shell(OPERATOR, "riverbend group wait --timeout 1").returncode == 7
    network.run_operation("Recover a lost quorum")
    assert network.run_request(network.create_request(["hospital-01"])).state == "complete"
    assert network.get_spent() == spent + EPSILON


@pytest.mark.usefixtures("replaced_machine")
def test_restoring_every_replica_gives_back_no_budget_and_no_approval(network):
    revoked_request_id = network.create_request(["hospital-01"])
    with network.expect_no_failed_run():
        network.run_operation("Back up", REPLACE_BACKUP)
    with network.connect("hospital-01-owner-1") as data_owner:
        data_owner.set_policy(DATASET, budget=9)
    assert network.run_request(revoked_request_id).state == "complete"
    with network.connect("hospital-01-owner-1") as data_owner:
        data_owner.revoke_request(revoked_request_id)
    spent = network.get_spent()
    for name in network.get_group():
        shutil.rmtree(network.get_data_directory(name) / "snapshots")

    network.run_operation("Restore")

    assert network.run_request(revoked_request_id).excluded == {"hospital-01": "revoked"}
    with network.connect("hospital-01-owner-1") as data_owner:
        budget = data_owner.get_budget(DATASET)
    assert (budget.spent, budget.limit) == (spent, 9)


@pytest.mark.usefixtures("replaced_machine")
def test_rebooted_machines_are_restored_without_vouching(network):
    network.run_operation("Back up", REPLACE_BACKUP)
    request_id, names = network.create_request(["hospital-01"]), list(network.get_group())
    assert network.run_request(request_id).state == "complete"
    spent = network.get_spent()
    network.reboot_machines(*names)
    vouch_commands = {f"riverbend node vouch hospital-01-{number} --yes": "" for number in (1, 2)}
    network.run_operation("Restore", vouch_commands)
    assert network.run_request(request_id).state == "complete"
    assert network.get_spent() == spent + EPSILON


@pytest.mark.usefixtures("replaced_machine")
def test_rebooted_majority_waits_for_a_new_machine_with_the_lost_name(network):
    request_id, spent = network.create_request(["hospital-01"]), network.get_spent()
    network.reboot_machines("hospital-01-1", "hospital-01-2", "hospital-01-4")
    for name in ("hospital-01-1", "hospital-01-2"):
        network.control_service(name, "start")
    wait_until(lambda: "hospital-01-4" in str(network.get_group().get("hospital-01-1")))
    assert network.run_shell(OPERATOR, "riverbend group wait --timeout 1").returncode == 7
    shutil.rmtree(network.get_data_directory("hospital-01-4"))
    network.control_service("hospital-01-4", "start")
    network.run_commands(OPERATOR, "riverbend group wait")
    assert network.run_request(request_id).state == "complete"
    assert network.get_spent() == spent + EPSILON


def test_a_person_keeps_her_role_with_a_renewed_certificate(network):
    for name in ("rika", "hospital-01-owner-1"):
        path = network.get_home(name) / f"{name}.pem"
        certificate = path.read_bytes()
        replacements = {"hospital-01-1": name, "systemctl reload riverbend": ""}
        network.run_operation("Renew a certificate", replacements)
        assert path.read_bytes() != certificate
    assert network.run_request(network.create_request(["hospital-01"])).state == "complete"


def test_a_new_key_of_a_data_owner_decides_once_it_is_listed(network):
    name, request_id = "hospital-01-owner-1", network.create_request(["hospital-01"])
    replacements = {"hospital-01-2": name, "--role owner": "--role data_owner"}
    network.run_operation("Replace a key", replacements | {"systemctl restart riverbend": ""})
    with pytest.raises(riverbend.PermissionDeniedError, match="not a listed data owner"):
        network.get_spent()
    network.run_commands(name, f"scp {name}.pem {OPERATOR}:")
    network.run_commands(OPERATOR, f"riverbend data-owner add {name}.pem")
    for integrated_id in (request_id, network.create_request(["hospital-01"])):
        assert network.run_request(integrated_id).state == "complete"


def test_renewed_certificate_is_served_without_a_restart(network):
    pid = network.get_pid("hospital-01-1")
    expected_expiry = str(datetime.date.today() + datetime.timedelta(days=998))
    with network.expect_no_failed_run():
        network.run_operation("Renew a certificate")
        wait_until(
            lambda: network.get_group()["hospital-01-1"]["certificate_expires_on"] > expected_expiry
        )
    assert network.get_pid("hospital-01-1") == pid


def test_replaced_key_is_refused(network):
    home = network.get_home("hospital-01-2")
    shutil.copytree(home, home / "old")
    with network.expect_no_failed_run():
        network.run_operation("Replace a key")
    result = network.run_shell("hospital-01-2", "riverbend node check old/node.toml")
    assert result.returncode == 1
    assert "the certificate of hospital-01-2 is revoked" in result.stdout


def test_removed_researcher_is_refused_on_an_open_connection(network):
    with network.expect_no_failed_run():
        network.run_script(DEPLOYMENT["Add a researcher"], {"rika": "researcher-0001"})
        with network.connect("researcher-0001") as researcher:
            assert researcher.list_datasets()
            network.run_operation("Remove a researcher")
            with pytest.raises(riverbend.PermissionDeniedError, match="revoked"):
                researcher.list_datasets()


@pytest.mark.usefixtures("replaced_machine")
def test_removed_data_owner_cannot_decide(network):
    replacements = {"owner-1": "owner-2", "hospital-01-3": "hospital-01-4"}
    network.run_script(DEPLOYMENT["Add a data owner"], replacements)
    request_id = network.create_request(["hospital-01"])
    with network.connect("hospital-01-owner-2") as data_owner:
        assert data_owner.get_budget(DATASET).remaining > 0
        assert "hospital-01-owner-1" in network.run_operation("Remove a data owner")
        with pytest.raises(riverbend.PermissionDeniedError):
            data_owner.revoke_request(request_id)
    assert network.run_request(request_id).state == "complete"


def test_hospital_joins_and_leaves_a_running_network(network):
    with network.expect_no_failed_run():
        for heading in ("Add a hospital", "Add a data owner"):
            network.run_script(DEPLOYMENT[heading], {"hospital-01": "hospital-02"})
    request_id = network.create_request(["hospital-01", "hospital-02"])
    assert network.run_request(request_id).contributors == ["hospital-01", "hospital-02"]
    network.run_commands("admin", "riverbend hospital remove hospital-02")
    assert network.run_request(request_id).excluded == {"hospital-02": "removed"}
    network.run_commands("admin", "riverbend hospital admit hospital-02")
    assert network.run_request(request_id).state == "complete"
    network.run_operation("Remove a hospital")
    result = network.run_request(request_id)
    assert result.contributors == ["hospital-01"]
    assert result.excluded == {"hospital-02": "removed"}
    with network.connect("rika") as rika:
        assert [dataset.name for dataset in rika.list_datasets()] == [DATASET]
