"""Follows docs/deployment.md and then docs/operations.md. The tests share one network, in order."""

import concurrent.futures
import contextlib
import datetime
import itertools
import json
import re
import shutil
import threading
from decimal import Decimal

import pyarrow
import pyarrow.csv
import pytest

import riverbend
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.config import NodeConfig
from riverbend.protocol.schema import load_default_schema
from tests.deploy.machines import DOCS_DIRECTORY, Machines, read_sections
from tests.deploy.proxy import run_proxy
from tests.deploy.waiting import wait_until

DEPLOYMENT = read_sections("deployment.md")
OPERATIONS = read_sections("operations.md")
OPERATOR = "hospital-01-operator"
DATASET = "hospital-01/visits"
EPSILON = Decimal("0.0001")
VISITS = pyarrow.Table.from_batches(generate_batches(load_default_schema(), 20_000, seed=1))


class Network(Machines):
    revisions = itertools.count()

    def connect(self, name):
        return riverbend.connect(self.get_home(name) / "profile.toml")

    def run_operation(self, heading, replacements=None):
        return self.run_script(OPERATIONS[heading], replacements)

    def get_group(self, machine=OPERATOR):
        output = self.run_commands(machine, "riverbend group status --format json")
        return {row["name"]: row for row in json.loads(output)}

    def create_request(self, hospitals):
        with self.connect("rika") as rika:
            request = rika.submit_request(
                {
                    "title": "Visits",
                    "purpose": "Load during maintenance",
                    "datasets": [f"{hospital}/visits" for hospital in hospitals],
                    "epsilon": EPSILON,
                    "max_runs": 100_000,
                    "revision": next(self.revisions),
                    "max_rows_per_patient": 1,
                    "sql": "SELECT COUNT(*) AS visits FROM visits",
                }
            )
        for hospital in hospitals:
            with self.connect(f"{hospital}-owner-1") as data_owner:
                data_owner.approve_request(request.id)
        return request.id

    def run_request(self, request_id):
        with self.connect("rika") as rika:
            return rika.wait_for_result(rika.submit_run(request_id).id)

    def get_spent(self):
        with self.connect("hospital-01-owner-1") as data_owner:
            return data_owner.get_budget(DATASET).spent

    @contextlib.contextmanager
    def expect_no_failed_run(self):
        """Submit runs throughout the block. Each must complete and be charged exactly once."""
        request_id, spent = self.create_request(["hospital-01"]), self.get_spent()
        finished = threading.Event()

        def submit_runs():
            states = []
            with self.connect("rika") as rika:
                while not finished.wait(0.05):
                    states.append(rika.wait_for_result(rika.submit_run(request_id).id).state)
            return states

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            future = executor.submit(submit_runs)
            try:
                yield
            finally:
                finished.set()
        states = [*future.result(), self.run_request(request_id).state]
        assert len(states) > 1
        assert set(states) == {"complete"}
        assert self.get_spent() == spent + EPSILON * len(states)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    network = Network(tmp_path_factory.mktemp("machines"))
    for operator in (OPERATOR, "hospital-02-operator"):
        pyarrow.csv.write_csv(VISITS, network.get_home(operator) / "visits.csv")
    with run_proxy((network.get_host("proxy"), 3128), network.proxy_routes) as network.proxy:
        try:
            network.outputs = {name: network.run_script(text) for name, text in DEPLOYMENT.items()}
            yield network
        finally:
            network.shut_down()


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
    with open(__file__) as source:
        assert set(re.findall(r'run_operation\(\s*"(.+?)"', source.read())) == set(OPERATIONS)


def test_health_checks_pass_and_every_metric_is_documented(network):
    output = network.run_operation("Check health")
    output += network.run_operation("Check health", {OPERATOR: "admin", "hospital-01-1": "hub-1"})
    assert "failed" not in output
    assert output.count('"healthy": true') == 2
    page = (DOCS_DIRECTORY / "operations.md").read_text()
    documented = re.findall(r"`(\w+)`", "".join(re.findall(r"^\| (`.*?) \|", page, re.MULTILINE)))
    assert set(re.findall(r"^# TYPE riverbend_(\w+)", output, re.MULTILINE)) == set(documented)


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


def test_replacing_a_dead_machine_fails_no_run(network):
    with network.expect_no_failed_run():
        network.control_service("hospital-01-3", "stop")
        network.run_operation("Replace a machine")
    assert list(network.get_group()) == ["hospital-01-1", "hospital-01-2", "hospital-01-4"]


def test_vouching_recovers_a_lost_quorum_with_its_debits(network):
    spent = network.get_spent()
    for name in ("hospital-01-2", "hospital-01-4"):
        network.control_service(name, "stop")
        shutil.rmtree(network.get_data_directory(name))
    for name in ("hospital-01-2", "hospital-01-4"):
        network.control_service(name, "start")
    wait_until(lambda: "old, empty or damaged" in str(network.get_group()["hospital-01-1"]))
    assert network.run_shell(OPERATOR, "riverbend group wait --timeout 1").returncode == 7
    network.run_operation("Recover a lost quorum")
    assert network.run_request(network.create_request(["hospital-01"])).state == "complete"
    assert network.get_spent() == spent + EPSILON


def test_restoring_every_replica_gives_back_no_budget_and_no_approval(network):
    revoked_request_id = network.create_request(["hospital-01"])
    with network.expect_no_failed_run():
        network.run_operation("Back up")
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
    network.run_operation("Remove a hospital")
    result = network.run_request(request_id)
    assert result.contributors == ["hospital-01"]
    assert result.excluded == {"hospital-02": "removed"}
    with network.connect("rika") as rika:
        assert [dataset.name for dataset in rika.list_datasets()] == [DATASET]
