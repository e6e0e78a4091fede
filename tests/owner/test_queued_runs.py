"""Runs that are queued or padded while their request, snapshot or leader changes."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.owner.compute import tasks
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.system.errors import UnavailableError
from tests.deploy.waiting import wait_until
from tests.owner.test_padded_runs import DATASET, HOSPITAL, PAIR_SQL

REQUEST = {
    "title": "Test",
    "purpose": "Test",
    "datasets": [DATASET],
    "sql": PAIR_SQL.replace("gap > 5", "gap > $gap"),
    "parameters": {"gap": {"type": "int", "min": 0, "max": 999}},
    "epsilon": 0.01,
    "max_runs": 1000,
    "max_rows_per_patient": 1,
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1)


def test_revocation_ends_the_queued_runs_without_executing_them(cluster):
    with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
        request_id = owner.approve_request(rika.submit_request(REQUEST).id).id
        # Executing these would take over six minutes.
        runs = [rika.submit_run(request_id, {"gap": n}, deadline_seconds=3600) for n in range(300)]
        assert rika.wait_for_result(runs[0].id).state == "complete"
        owner.revoke_request(request_id)
        wait_until(lambda: all(run.state != "running" for run in rika.list_runs()))
        assert rika.wait_for_result(runs[-1].id).excluded == {HOSPITAL: "revoked"}


def test_leader_finishes_a_started_long_job_before_it_stops(cluster):
    request = REQUEST | {"sql": REQUEST["sql"].replace("avg(", "median(")}
    with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
        long_id, short_id = (
            owner.approve_request(rika.submit_request(item).id).id
            for item in (request, REQUEST | {"title": "Shorter"})
        )
        run = rika.submit_run(long_id, {"gap": 0}, deadline_seconds=600)
        rika.wait_for_result(rika.submit_run(short_id, {"gap": 0}, deadline_seconds=600).id)
        leader = cluster.find_leader(HOSPITAL).name
        cluster.stop(leader)
        # A new leader would need 11.6 s.
        assert rika.wait_for_result(run.id, 10).state == "complete"
        cluster.start(leader)


def test_run_that_waits_for_a_deleted_snapshot_is_returned_to_its_caller():
    async def replace_snapshot():
        state, snapshot_ids = mock.MagicMock(), {"old", "new"}
        state.governance.requests = {("request", DATASET): SimpleNamespace(block_position=0)}
        state.governance.datasets = {DATASET: SimpleNamespace(snapshot_id="new")}
        snapshots = SimpleNamespace(
            has_snapshot=snapshot_ids.__contains__,
            list_snapshot_ids=lambda: frozenset(snapshot_ids),
        )
        workers = mock.Mock(worker_count=1, is_ready=lambda: True)
        workers.call_worker.return_value = asyncio.Future()
        peers = mock.Mock(list_peers=list)
        driver = ComputeDriver(state, mock.Mock(), mock.Mock(), workers, peers, snapshots)
        run = SimpleNamespace(request_id="request", researcher="rika", parameters={})
        task = tasks.ComputePartials(DATASET, "old", [], b"")
        call = asyncio.create_task(driver.compute_partial(task, run, float("inf")))
        assert not (await asyncio.wait([call], timeout=0.05))[0]
        snapshot_ids.remove("old")
        driver.update_workers()
        await asyncio.wait_for(call, 10)

    with pytest.raises(UnavailableError, match="has been replaced"):
        asyncio.run(replace_snapshot())
