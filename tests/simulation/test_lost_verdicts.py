"""A process that was paused during a restore of the hub still has a verdict of the lost history."""

from unittest import mock

import pytest

from riverbend.owner.leader.debit_queue import DebitQueue
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import OWNER, has_envelope, open_scenario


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
