"""A run that is resumed after a loss at the hub gets no contributor that it did not have."""

import contextlib
from unittest import mock

import pytest

from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.record_fetcher import RecordFetcher
from riverbend.protocol.hub_calls import ResumeRun
from tests.simulation.fakes import SNAPSHOT_IDS
from tests.simulation.network_campaign import check_convergence
from tests.simulation.network_scenario import (
    DATASET,
    DEADLINE_SECONDS,
    OWNER,
    has_envelope,
    open_scenario,
)


@contextlib.contextmanager
def drop_closures():
    """Let no hospital store a closure."""
    with (
        mock.patch.object(DebitQueue, "add_run_records"),
        mock.patch.object(RecordFetcher, "_fetch_runs", mock.AsyncMock(return_value=set())),
    ):
        yield


def submit_run(scenario):
    """Submit a run on two hospitals, whose researcher stores no result."""
    run_id = scenario.submit_run(DEADLINE_SECONDS, owner_count=2)
    scenario.workload.get_researcher(run_id).keeps_closures = False
    return run_id


@pytest.mark.parametrize("is_run_in_backup", [False, True])
@pytest.mark.parametrize("has_debit", [False, True], ids=["paused hospital", "late envelope"])
def test_a_hospital_that_a_lost_closure_excludes_stays_excluded(is_run_in_backup, has_debit):
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        backup, scenario.is_lost = deployment.create_backup("hub"), has_envelope
        with drop_closures():
            for replica in () if has_debit else scenario.list_replicas():
                replica.pause()
            run_id = submit_run(scenario)
            simulation.run_for(3)
            backup = deployment.create_backup("hub") if is_run_in_backup else backup
            scenario.outlast_deadline()
            simulation.run_for(10)
            expected = scenario.get_status(run_id)
            assert expected.answers == ["deadline", "delivered"]
            assert bool(scenario.get_budget().reserved) == has_debit
            deployment.restore_backup("hub", backup)
        scenario.stop_losing_calls()
        simulation.run_for(20)
        status = scenario.resume_run(run_id)
        assert (status.answers[0], status.partials) == ("hub_restored", expected.partials)
        simulation.run_for(5)
        assert scenario.get_budget().spent == 0


def test_a_returned_run_gets_no_second_partial_from_a_hospital_that_lost_its_debit():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        workload = scenario.workload
        backups = {group: deployment.create_backup(group) for group in ("hub", OWNER)}
        other_replicas = scenario.list_replicas(deployment.owners[1])
        with drop_closures():
            assert scenario.wait_for_answer(run_id := submit_run(scenario)) == "delivered"
            simulation.run_for(3)
            for replica in other_replicas:
                replica.pause()
            for group, backup in backups.items():
                deployment.restore_backup(group, backup)
        simulation.run_for(20)
        for replica in other_replicas:
            replica.resume()
        simulation.run_for(20)
        scenario.run_task(workload.add_data_owner(OWNER))
        scenario.run_task(workload.confirm_budget(scenario.get_budget()))
        scenario.run_task(workload.decide_request(workload.request_ids[0], DATASET, "approve"))
        scenario.import_rows(SNAPSHOT_IDS[1])
        assert scenario.resume_run(run_id).answers == ["hub_restored", "delivered"]
        assert scenario.execute_run() == "delivered"


def test_a_run_that_only_a_reboot_interrupted_gets_new_debits():
    with open_scenario(0) as scenario:
        for replica in scenario.list_replicas():
            replica.pause()
        run_id = submit_run(scenario)
        scenario.simulation.run_for(3)
        scenario.checker.is_hub_healthy = False
        for replica in scenario.list_replicas("hub"):
            replica.lose_power()
        for replica in scenario.list_replicas("hub"):
            replica.start()
        for replica in scenario.list_replicas():
            replica.resume()
        scenario.simulation.run_for(20)
        assert scenario.resume_run(run_id).state == "complete"


def test_both_closures_stay_readable_if_the_first_returns_after_a_resumption():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        with drop_closures():
            for replica in scenario.list_replicas():
                replica.pause()
            run_id = scenario.submit_run(DEADLINE_SECONDS, owner_count=2)
            simulation.run_for(3)
            backup = deployment.create_backup("hub")
            scenario.outlast_deadline()
            first = scenario.get_status(run_id)
            deployment.restore_backup("hub", backup)
        simulation.run_for(20)
        # The researcher resumes the run on another machine, which lacks the closure.
        researcher = scenario.workload.get_researcher(run_id)
        scenario.run_task(researcher.call_for_run(run_id, ResumeRun(run_id)))
        simulation.run_for(5)
        scenario.run_task(researcher.return_result(run_id))
        second = scenario.get_status(run_id)
        assert (first.answers[0], second.answers[0]) == ("deadline", "hub_restored")
        assert second.other_generations == [first.generation]
        assert scenario.get_status(run_id, generation=first.generation).closure == first.closure
        assert simulation.path_counts["run with two closures"]
        check_convergence(deployment, scenario.workload)
