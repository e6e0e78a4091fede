"""The network of docs/deployment.md, with a researcher who checks that it works."""

import concurrent.futures
import contextlib
import itertools
import json
import threading
from decimal import Decimal

import pyarrow
import pyarrow.csv

import riverbend
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from tests.deploy.machines import Machines, read_sections
from tests.deploy.proxy import run_proxy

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

    def reboot_machines(self, *names):
        """Stop the nodes, and delete the witnesses that a reboot would."""
        for name in names:
            self.control_service(name, "stop")
            self.delete_witness(name)

    def submit_request(self, hospitals):
        with self.connect("rika") as rika:
            return rika.submit_request(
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

    def create_request(self, hospitals):
        request = self.submit_request(hospitals)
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


@contextlib.contextmanager
def deploy_network(network):
    """Follow docs/deployment.md, and stop every node afterward."""
    for operator in (OPERATOR, "hospital-02-operator"):
        pyarrow.csv.write_csv(VISITS, network.get_home(operator) / "visits.csv")
    with run_proxy((network.get_host("proxy"), 3128), network.proxy_routes) as network.proxy:
        try:
            network.outputs = {name: network.run_script(text) for name, text in DEPLOYMENT.items()}
            yield network
        finally:
            network.shut_down()
