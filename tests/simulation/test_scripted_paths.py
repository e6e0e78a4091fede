"""Scripted histories for the paths of network_campaign that at most 2% of its seeds reach."""

import asyncio
from unittest import mock

import pytest

from riverbend.hub.state.prices import PriceTable
from riverbend.owner.compute import tasks
from tests.simulation.fake_workers import FakeWorker
from tests.simulation.fakes import SNAPSHOT_IDS
from tests.simulation.injection import inject_bug, replace_result
from tests.simulation.network_campaign import check_convergence, wait_until
from tests.simulation.network_scenario import DATASET, OWNER, has_envelope, open_scenario
from tests.simulation.test_blob_scenarios import delay_reference
from tests.simulation.test_envelope_scenarios import check_revocation_before_hold


def check_replaced_disk(scenario):
    """A store that has acknowledged a blob loses its disk before the blob's reference."""
    proposer_names, is_replaced = [], False

    def may_commit(_):
        proposer_names.append(asyncio.get_running_loop().name)
        return is_replaced

    blob = delay_reference(scenario, may_commit)
    replicas = scenario.deployment.groups["hub"].replicas
    replica = replicas[min(blob.incarnations.keys() - {proposer_names[0]})]
    scenario.checker.is_hub_healthy = False
    replica.replace_disk()
    scenario.checker.hub.emptied_disks[replica.name] = replica.disk
    replica.start()
    wait_until(scenario.simulation, lambda: not replica.has_lost_blobs, "the store's repair")
    is_replaced = True
    scenario.simulation.run_for(2)
    assert scenario.finish() == ("delivered", False)


def check_import_during_recomputation(scenario):
    """A restored hospital computes a debit's lost value again, while an import is committed."""
    backup, scenario.is_lost = scenario.deployment.create_backup(OWNER), has_envelope
    scenario.start_run()
    replies = []

    def delay_scan(worker, task, *arguments, finish_task=FakeWorker._finish_task):
        if isinstance(task, tasks.ComputePass | tasks.ComputePartials):
            replies.append((worker._process.call_soon, finish_task, worker, task, *arguments))
        else:
            finish_task(worker, task, *arguments)

    with mock.patch.object(FakeWorker, "_finish_task", delay_scan):
        scenario.deployment.restore_backup(OWNER, backup)
        scenario.stop_losing_calls()
        wait_until(scenario.simulation, lambda: replies, "the recomputation")
        assert scenario.import_rows(SNAPSHOT_IDS[1])
    for call_soon, *arguments in replies:
        call_soon(*arguments)
    assert scenario.finish() == ("restored", True)


def check_late_rejection(scenario):
    workload = scenario.workload
    scenario.run_task(workload.decide_request(workload.request_ids[0], DATASET, "reject"))
    assert scenario.execute_run() == "revoked"


def check_stuck_worker(scenario):
    faults = iter(["worker stuck"])
    with mock.patch.object(FakeWorker, "_draw_fault", lambda _, name, __: name == next(faults, "")):
        assert scenario.execute_run() == "delivered"
    path_counts = scenario.simulation.path_counts
    wait_until(scenario.simulation, lambda: path_counts["worker killed"], "the worker's end")


def check_researcher_cap(scenario):
    scenario.set_policy(accountant="basic", researcher_cap=scenario.workload.epsilon)
    answers = {scenario.execute_run() for _ in range(len(scenario.workload.researchers) + 1)}
    assert answers == {"delivered", "researcher_cap"}


def check_budget_race(scenario):
    """The hub holds no ballot, so runs that exceed the budget together reach the hospital's log."""
    scenario.set_policy(accountant="basic", budget=3 * scenario.workload.epsilon)
    with inject_bug(replace_result(PriceTable, "fits_plainly", True)):
        run_ids = [scenario.submit_run() for _ in range(20)]
        scenario.simulation.run_for(10)
    admitted_ids = [run_id for run_id in run_ids if run_id in scenario.checker.hub.answers]
    answers = list(map(scenario.wait_for_answer, admitted_ids))
    assert answers.count("delivered") == 3 and set(answers) == {"delivered", "budget_exhausted"}


SCENARIOS_BY_PATH = {
    "candidate dropped: budget_exhausted": check_budget_race,
    "answer researcher_cap": check_researcher_cap,
    "candidate dropped: restored": check_import_during_recomputation,
    "candidate dropped: revoked": check_revocation_before_hold,
    "reference to a blob that a replaced disk had": check_replaced_disk,
    "rejection after integration": check_late_rejection,
    "worker killed": check_stuck_worker,
}


@pytest.mark.parametrize("path", SCENARIOS_BY_PATH)
def test_scenario_reaches_its_path(path):
    with open_scenario(0) as scenario:
        SCENARIOS_BY_PATH[path](scenario)
        check_convergence(scenario.deployment, scenario.workload)
        assert scenario.simulation.path_counts[path]
