"""Rounds of two workers, on real processes."""

import functools
import os
import signal

import msgspec
import pytest

from tests.deploy.waiting import wait_until
from tests.owner.test_padded_runs import (
    COUNT_SQL,
    DATASET,
    HOSPITAL,
    integrate_request,
    list_worker_pids,
)

REQUEST = {
    "title": "Test",
    "purpose": "Test",
    "datasets": [DATASET],
    "sql": "SELECT count(DISTINCT patient_id) AS n FROM visits WHERE age >= $age",
    "parameters": {"age": {"type": "int", "min": 0, "max": 200}},
    "epsilon": 0.5,
    "max_runs": 100,
    "max_rows_per_patient": 1,
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    edit_config = functools.partial(msgspec.structs.replace, worker_count=2)
    return create_module_cluster(hospital_count=1, edit_config=edit_config)


def test_each_run_of_a_backlog_gets_its_own_value(cluster):
    with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
        request_id = owner.approve_request(rika.submit_request(REQUEST).id).id
        ages = [0, 200, 1, 199] * 4
        runs = [rika.submit_run(request_id, {"age": age}, deadline_seconds=120) for age in ages]
        counts = [rika.wait_for_result(run.id).rows[0]["n"] for run in runs]
    # The noise has the scale 2.2, and passes 60 once in 10^11 draws.
    assert [abs(count) < 60 for count in counts] == [age > 100 for age in ages]


def test_stopped_workers_are_replaced_and_the_run_completes(cluster):
    request_id, names = integrate_request(cluster, COUNT_SQL), cluster.get_node_names(HOSPITAL)
    with cluster.connect("rika") as rika:
        assert rika.wait_for_result(rika.submit_run(request_id).id).state == "complete"
        wait_until(lambda: not any(node.is_preparing for node in cluster.get_status(names)))
        pids = {pid for name in names for pid in list_worker_pids(cluster, name)}
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        run = rika.submit_run(request_id, deadline_seconds=120)
        assert rika.wait_for_result(run.id).state == "complete"
    assert not pids <= {pid for name in names for pid in list_worker_pids(cluster, name)}
