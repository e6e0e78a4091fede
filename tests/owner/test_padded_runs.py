"""The scheduler on a running hospital. No test here has an upper limit on a wait."""

import os
import re
import signal
import time

import pytest

from riverbend.views.results import describe_exclusion
from tests.deploy.waiting import wait_until
from tests.node.test_child_processes import list_child_pids

HOSPITAL, DATASET = "hospital-01", "hospital-01/visits"
COUNT_SQL = "SELECT count(*) FROM visits"
PAIR_SQL = """
    SELECT count(*) FROM (
        SELECT a.patient_id, avg(abs(a.systolic_bp - b.systolic_bp)) AS gap
        FROM visits a JOIN visits b ON a.patient_id = b.patient_id GROUP BY a.patient_id
    ) WHERE gap > 5
"""


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1)


def integrate_request(cluster, sql):
    fields = {"title": "Test", "purpose": "Test", "datasets": [DATASET], "sql": sql}
    limits = {"epsilon": 0.01, "max_runs": 100, "max_rows_per_patient": 1}
    with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
        return owner.approve_request(rika.submit_request(fields | limits).id).id


def list_worker_pids(cluster, node_name):
    def get_parent_pid(pid):
        with open(f"/proc/{pid}/stat") as file:
            return int(file.read().rpartition(")")[2].split()[1])

    node_pid = cluster.get_pid(node_name)
    return [pid for pid in list_child_pids(node_pid) if get_parent_pid(pid) != node_pid]


def test_pair_statistic_is_padded_and_a_shorter_deadline_costs_nothing(cluster):
    request_id = integrate_request(cluster, PAIR_SQL)
    with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
        for _ in range(2):
            started_at = time.monotonic()
            assert rika.wait_for_result(rika.submit_run(request_id).id).state == "complete"
            assert time.monotonic() - started_at >= 1
        spent = owner.get_budget(DATASET).spent
        reasons = []

        def is_run_declined():
            """On a loaded machine, the hub can close the run before the decline arrives."""
            run = rika.submit_run(request_id, deadline_seconds=0.9)
            reasons.append(rika.wait_for_result(run.id).excluded[HOSPITAL])
            return reasons[-1] != "deadline"

        wait_until(is_run_declined, 60)
        # The compiled plan's margin depends on the instruction set.
        seconds = int(reasons[-1].removeprefix("needs_deadline_").removesuffix("s"))
        assert 3 < seconds < 15
        assert f"deadline of at least {seconds} s" in describe_exclusion(reasons[-1])
        assert owner.get_budget(DATASET).spent == spent


def test_paused_workers_are_reported_and_then_replaced(cluster):
    def list_problems():
        return " ".join(item for node in cluster.get_status(names) for item in node.problems)

    request_id, names = integrate_request(cluster, COUNT_SQL), cluster.get_node_names(HOSPITAL)
    with cluster.connect("rika") as rika:
        rika.wait_for_result(rika.submit_run(request_id).id)
        # A node replaces stopped workers at once, but their stopped template only after seconds.
        for name in names:
            for pid in list_child_pids(cluster.get_pid(name)):
                os.kill(pid, signal.SIGSTOP)
        run = rika.submit_run(request_id, deadline_seconds=120)
        pattern = "no worker is running|runs have made no progress"
        wait_until(lambda: re.search(pattern, list_problems()))
        assert rika.wait_for_result(run.id).state == "complete"
        wait_until(lambda: not re.search(pattern, list_problems()))
