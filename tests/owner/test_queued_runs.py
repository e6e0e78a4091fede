"""Runs that are queued or padded while their request, snapshot or leader changes."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.owner.compute import tasks
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.protocol.encoding import encode
from riverbend.system.errors import UnavailableError
from tests.deploy.waiting import wait_until
from tests.owner.state_harness import OwnerHarness
from tests.owner.test_padded_runs import DATASET, HOSPITAL, PAIR_SQL
from tests.owner.test_worker_shares import SORTED_PAIRS_SECONDS

YEAR, CODE_DIGEST = 2030, b"code"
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
        start_time = time.monotonic()
        run = rika.submit_run(long_id, {"gap": 0}, deadline_seconds=600)
        rika.wait_for_result(rika.submit_run(short_id, {"gap": 0}, deadline_seconds=600).id)
        leader = cluster.find_leader(HOSPITAL).name
        cluster.stop(leader)
        assert time.monotonic() - start_time > SORTED_PAIRS_SECONDS
        assert rika.wait_for_result(run.id).state == "complete"
        cluster.start(leader)


def start_run(snapshot_id, snapshot_ids, replies, slots=None):
    """Return a driver whose one worker gives replies, its run's task, and its log commands."""
    state, workers, commands = mock.Mock(slots=slots), mock.Mock(worker_count=1), []
    state.budgets.year, workers.memory_shares = YEAR, [2**30]
    state.governance.requests = {("request", DATASET): SimpleNamespace(block_position=0)}
    state.governance.datasets = {DATASET: SimpleNamespace(snapshot_id="new", publication_id="1")}
    state.governance.abandoned_ids = set()
    snapshots = SimpleNamespace(
        has_snapshot=snapshot_ids.__contains__, list_snapshot_ids=lambda: frozenset(snapshot_ids)
    )
    workers.is_ready.return_value = True
    workers.arrays.get_capacity = tasks.ArrayCapacity
    futures = [asyncio.create_task(asyncio.sleep(0, encode(reply))) for reply in replies]
    workers.call_worker.side_effect = [*futures, asyncio.Future()]
    code = mock.Mock(get_request=lambda *_: SimpleNamespace(code_digest=CODE_DIGEST))
    peers = mock.Mock(list_peers=list, list_replicas=list, refresh_statuses=mock.AsyncMock())
    driver = ComputeDriver(state, commands.append, code, workers, peers, snapshots, mock.Mock())
    run = mock.Mock(request_id="request", researcher="rika", parameters={})
    task = tasks.ComputePartials(DATASET, snapshot_id, ["run"], b"")
    call = driver.compute_partial(task, run, asyncio.get_running_loop().time() + 60)
    return driver, asyncio.create_task(call), commands


def test_run_that_waits_for_a_deleted_snapshot_is_returned_to_its_caller():
    async def replace_snapshot():
        snapshot_ids = {"old", "new"}
        driver, call, _ = start_run("old", snapshot_ids, [])
        assert not (await asyncio.wait([call], timeout=0.05))[0]
        snapshot_ids.remove("old")
        driver.update_workers()
        await asyncio.wait_for(call, 10)

    with pytest.raises(UnavailableError, match="has been replaced"):
        asyncio.run(replace_snapshot())


def test_an_import_of_equal_rows_is_planned_again():
    async def list_publication_ids():
        driver, call, _ = start_run("new", {"new"}, [], OwnerHarness.create_empty().state.slots)
        await asyncio.wait([call], timeout=0.05)
        call.cancel()
        driver.follow_state()
        driver.needs_planning.clear()
        driver._state.governance.datasets[DATASET].publication_id = "2"
        driver.follow_state()
        assert driver.needs_planning.is_set()
        driver._workers.arrays.discard_snapshot.assert_called_once_with("new1")
        return [item.args[1].publication_id for item in driver._workers.call_worker.call_args_list]

    assert asyncio.run(list_publication_ids()) == ["1"]


def test_only_a_published_snapshot_starts_background_work():
    async def list_wakeups():
        snapshot_ids, wakeups = set(), []
        driver, call, _ = start_run("new", snapshot_ids, [])
        await asyncio.wait([call], timeout=0.05)
        call.cancel()
        for snapshot_id in ("unpublished", "new"):
            driver.needs_planning.clear()
            driver._preloader.has_changed.clear()
            driver._layout_offers.has_changed.clear()
            snapshot_ids.add(snapshot_id)
            driver.update_workers()
            wakeups.append(driver.is_preparing())
        return wakeups

    assert asyncio.run(list_wakeups()) == [False, True]


def test_a_publication_updates_the_snapshots_of_all_workers():
    async def publish_snapshot():
        snapshot_ids = {"old"}
        driver, call, _ = start_run("old", snapshot_ids, [])
        await asyncio.wait([call], timeout=0.05)
        call.cancel()
        driver._state.governance.list_recent_integrations.return_value = []
        driver._peers.refresh_statuses = mock.AsyncMock()
        snapshot_ids.add("new")
        driver.follow_state()
        assert list(driver._snapshot_ids.values()) == [{"old", "new"}]
        await asyncio.wait([asyncio.create_task(driver.plan_statistics())], timeout=0.05)
        driver._peers.refresh_statuses.assert_awaited_once()

    asyncio.run(publish_snapshot())
