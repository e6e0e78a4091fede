"""A process that was paused during a restore of the hub still has a verdict of the lost history."""

from unittest import mock

import pytest

from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.session import HubSession
from riverbend.protocol.hub_calls import Outcome
from tests.simulation.hub_loss_campaign import HubLossChecker, HubLossWorkload
from tests.simulation.network_campaign import wait_until
from tests.simulation.test_envelope_scenarios import OWNER, has_envelope, open_scenario


def call_at_verdict(simulation, outcome, function):
    """Run until some process queues a verdict with outcome, and call function at that instant."""
    calls = []

    def add_verdicts(queue, verdicts, *arguments, add=DebitQueue.add_verdicts, **options):
        add(queue, verdicts, *arguments, **options)
        if not calls and any(verdict[1] == outcome for verdict in verdicts):
            calls.append(function())

    with mock.patch.object(DebitQueue, "add_verdicts", add_verdicts):
        wait_until(simulation, lambda: calls, outcome.name)


@pytest.mark.parametrize("seed", range(4))
def test_a_refusal_of_the_lost_history_voids_no_released_partial(seed):
    with open_scenario(seed, HubLossChecker, HubLossWorkload) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        leader = deployment.groups[OWNER].find_leader()
        witnesses = [
            replica
            for owner in deployment.owners[1:]
            for replica in deployment.groups[owner].replicas.values()
        ]
        scenario.is_lost = has_envelope
        scenario.start_run()
        backup = deployment.create_backup("hub")
        for replica in witnesses:
            replica.crash()
        # In a small network, the hospital would witness its own exclusion.
        with mock.patch.object(HubSession, "_record_outcomes", mock.AsyncMock()):
            call_at_verdict(simulation, Outcome.REFUSED, leader.pause)
        deployment.restore_backup("hub", backup)
        scenario.is_lost = lambda body: False
        for replica in witnesses:
            replica.start()
        call_at_verdict(simulation, Outcome.ACCEPTED, leader.resume)
        simulation.run_for(10)
        (debit,) = deployment.checker.ledgers[OWNER].debits.values()
        assert debit.state == "settled"
