"""Follows docs/operations.md on the hub. The tests share one network."""

import datetime
import re
import shutil
import tomllib

import pytest
import tomli_w

import riverbend
from tests.deploy.network import DATASET, DEPLOYMENT, EPSILON, OPERATOR, Network, deploy_network
from tests.deploy.waiting import wait_until

HOSPITALS = ["hospital-01"]
AT_THE_HUB = {OPERATOR: "admin", "hospital-01-": "hub-", "owner --group hospital-01": "hub"}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with deploy_network(Network(tmp_path_factory.mktemp("machines"))) as network:
        yield network


@pytest.fixture(scope="module")
def replaced_machine(network):
    """The later procedures of the page name hub-4 instead of hub-3."""
    with network.expect_no_failed_run():
        network.control_service("hub-3", "stop")
        network.run_operation("Replace a machine of the hub")


def test_a_hub_replica_with_a_new_disk_fails_no_run(network):
    with network.expect_no_failed_run():
        network.run_operation("Replace a disk", AT_THE_HUB)


@pytest.mark.usefixtures("replaced_machine")
def test_replacing_a_dead_hub_machine_fails_no_run(network):
    assert list(network.get_group("admin")) == ["hub-1", "hub-2", "hub-4"]
    assert "failed" not in network.run_commands("hospital-01-1", "riverbend node check node.toml")


@pytest.mark.usefixtures("replaced_machine")
def test_adding_and_removing_a_learner_fails_no_run(network):
    with network.expect_no_failed_run():
        output = network.run_operation("Add or remove a machine of the hub")
    assert re.search(r"hub-5 .* learner", output)
    assert list(network.get_group("admin")) == ["hub-1", "hub-2", "hub-4"]


def test_a_renewed_hub_certificate_is_served_without_a_restart(network):
    pid = network.get_pid("hub-1")
    expiry = str(datetime.date.today() + datetime.timedelta(days=998))
    with network.expect_no_failed_run():
        network.run_operation("Renew a certificate", AT_THE_HUB)
        wait_until(lambda: network.get_group("admin")["hub-1"]["certificate_expires_on"] > expiry)
    assert network.get_pid("hub-1") == pid


def test_replacing_a_hub_key_fails_no_run(network):
    with network.expect_no_failed_run():
        network.run_operation("Replace a key", AT_THE_HUB)


@pytest.mark.usefixtures("replaced_machine")
def test_vouching_recovers_the_hub_from_a_lagging_survivor(network):
    request_id = network.create_request(HOSPITALS)
    network.control_service("hub-1", "stop")
    for _ in range(3):
        assert network.run_request(request_id).state == "complete"
    spent = network.get_spent()
    for name in ("hub-2", "hub-4"):
        network.control_service(name, "stop")
        shutil.rmtree(network.get_data_directory(name))
    for name in ("hub-1", "hub-2", "hub-4"):
        network.control_service(name, "start")
    wait_until(lambda: "old, empty or damaged" in str(network.get_group("admin").get("hub-1")))
    network.run_operation("Recover a lost quorum", AT_THE_HUB)
    assert network.run_request(request_id).state == "complete"
    assert network.get_spent() == spent + EPSILON


@pytest.mark.usefixtures("replaced_machine")
def test_a_restored_hub_gets_runs_decisions_and_receipts_again(network):
    network.run_script(DEPLOYMENT["Add a researcher"], {"rika": "researcher-0001"})
    request_id, pending = network.create_request(HOSPITALS), network.submit_request(HOSPITALS)
    network.run_operation("Back up", {"hospital-01-4": "hospital-01-3"})
    network.run_operation("Back up", AT_THE_HUB)
    for _ in range(3):
        assert network.run_request(request_id).state == "complete"
    with network.connect("hospital-01-owner-1") as data_owner:
        data_owner.approve_request(pending.id)
        data_owner.set_policy(DATASET, budget=9)
    network.run_operation("Remove a researcher")
    spent = network.get_spent()

    network.run_operation("Restore the hub")

    with network.connect("rika") as rika:
        wait_until(lambda: rika.get_request(pending.id).state == "integrated")
    assert network.run_request(request_id).state == "complete"
    with (
        network.connect("researcher-0001") as researcher,
        pytest.raises(riverbend.PermissionDeniedError, match="revoked"),
    ):
        researcher.list_datasets()
    # The hospital can recover only if it has sent the receipts that the hub lost.
    network.run_operation("Restore", {"hospital-01-4": "hospital-01-3"})
    assert network.run_request(request_id).state == "complete"
    with network.connect("hospital-01-owner-1") as data_owner:
        budget = data_owner.get_budget(DATASET)
    assert (budget.spent, budget.limit) == (spent + 2 * EPSILON, 9)


@pytest.mark.usefixtures("replaced_machine")
def test_the_current_members_start_empty_without_any_membership_file(network):
    request_id, spent = network.create_request(HOSPITALS), network.get_spent()
    names = ["hub-1", "hub-2", "hub-4"]
    paths = {name: network.get_home(name) / "node.toml" for name in names}
    configs = {name: tomllib.loads(path.read_text()) for name, path in paths.items()}
    members = [item for name in names for item in configs[name]["members"] if item["name"] == name]
    network.reboot_machines(*names)
    for name, config in configs.items():
        shutil.rmtree(network.get_data_directory(name))
        (network.get_home(name) / f"{name}.membership").unlink()
        config.pop("joining", None)
        paths[name].write_text(tomli_w.dumps(config | {"members": members}))
    for name in names:
        network.control_service(name, "start")
    network.run_commands("admin", "riverbend group wait")
    assert list(network.get_group("admin")) == names
    assert network.run_request(request_id).state == "complete"
    assert network.get_spent() == spent + EPSILON
