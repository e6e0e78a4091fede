"""A process that was paused during a restore of the hub still has a verdict of the lost history."""

from unittest import mock

import pytest

from riverbend.owner.leader import reports
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.protocol.owner_calls import ListDebits
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import (
    DATA_OWNER,
    DATASET,
    OWNER,
    has_envelope,
    is_report,
    open_scenario,
)


def call_at_verdict(simulation, is_accepted, function):
    """Run until some process queues the given verdict, and call function at that instant."""
    calls = []

    def add_verdicts(queue, verdicts, *arguments, add=DebitQueue.add_verdicts):
        add(queue, verdicts, *arguments)
        if not calls and is_accepted in verdicts.values():
            calls.append(function())

    with mock.patch.object(DebitQueue, "add_verdicts", add_verdicts):
        wait_until(simulation, lambda: calls, "the verdict")


@pytest.mark.parametrize("seed", range(4))
def test_a_refusal_of_the_lost_history_voids_no_released_partial(seed):
    with open_scenario(seed) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        leader = deployment.groups[OWNER].find_leader()
        scenario.is_lost = has_envelope
        scenario.start_run()
        researcher = scenario.workload.get_researcher(scenario.run_id)
        researcher.keeps_closures = False
        backup = deployment.create_backup("hub")
        call_at_verdict(simulation, False, leader.pause)
        deployment.restore_backup("hub", backup)
        scenario.stop_losing_calls()
        scenario.workload.start_task(researcher.resume_run(scenario.run_id))
        call_at_verdict(simulation, True, leader.resume)
        simulation.run_for(10)
        assert scenario.get_debit_state(scenario.run_id) == "settled"
        assert scenario.finish() == ("delivered", False)


def test_a_restored_hospital_returns_an_interrupted_run_to_a_restored_hub():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
        scenario.is_lost = has_envelope
        scenario.start_run()
        scenario.workload.get_researcher(scenario.run_id).keeps_closures = False
        deployment.restore_backup("hub", deployment.create_backup("hub"))
        scenario.stop_losing_calls()
        simulation.run_for(20)
        assert scenario.get_debit_state(scenario.run_id) == "reserved"
        for group, backup in backups.items():
            deployment.restore_backup(group, backup)
            simulation.run_for(20)
        scenario.resume_run(scenario.run_id)
        assert scenario.finish() == ("delivered", False)


def read_debit(scenario):
    call = ListDebits(DATASET, None, None, None, 10)
    (row,) = scenario.call_group(DATA_OWNER, call)
    return row.state, row.is_confirmed


def test_a_settled_debit_is_unconfirmed_while_a_restore_can_undo_its_verdict():
    with open_scenario(0) as scenario:
        backup = scenario.deployment.create_backup(OWNER)
        scenario.submit_run()
        call_at_verdict(scenario.simulation, True, lambda: setattr(scenario, "is_lost", is_report))
        assert read_debit(scenario) == ("settled", False)
        scenario.stop_losing_calls()
        scenario.simulation.run_for(15)
        assert read_debit(scenario) == ("settled", True)
        scenario.deployment.restore_backup(OWNER, backup)
        scenario.simulation.run_for(15)
        assert read_debit(scenario) == ("settled", True)


@pytest.mark.parametrize("seed", range(6))
def test_a_read_just_after_a_verdict_does_not_wait_for_its_deferred_receipt(seed):
    with open_scenario(seed) as scenario, mock.patch.object(reports, "_RECEIPT_DELAY_SECONDS", 60):
        scenario.submit_run()
        call_at_verdict(scenario.simulation, True, lambda: None)
        assert read_debit(scenario) == ("settled", True)
