"""The hub's machines return to images, which `node restore` has not marked."""

from unittest import mock

import pytest

from riverbend import NotFoundError
from tests.simulation.connection import SimulatedConnection
from tests.simulation.network_scenario import (
    OWNER,
    KnownIssueError,
    is_report,
    mark_known_issue,
    open_scenario,
    require_outcome,
)

_STALE_READ = mark_known_issue("without a hospital, a rollback looks like a power loss")


@pytest.mark.parametrize(
    ("pause_seconds", "has_own_copy"),
    [(1.5, False), (20, True), pytest.param(20, False, marks=_STALE_READ)],
)
def test_a_read_after_a_rollback_finds_a_later_result(pause_seconds, has_own_copy):
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        backup, run_id = deployment.create_backup("hub"), scenario.submit_run(30)
        researcher = scenario.workload.get_researcher(run_id)
        researcher.keeps_closures = has_own_copy
        simulation.run_for(5)

        async def read_run_state():
            await researcher.return_result(run_id)
            try:
                return (await researcher.get_status(run_id)).state
            except NotFoundError:
                return None

        assert scenario.run_task(read_run_state()) == "complete"
        for owner in deployment.owners:
            for replica in scenario.list_replicas(owner):
                replica.pause()
                simulation.schedule(pause_seconds, replica.resume)
        deployment.restore_backup("hub", backup, is_marked=False)
        require_outcome(scenario.run_task(read_run_state()), "complete")


@pytest.mark.parametrize("history", ["absent", "synced", "restarted"])
def test_a_rollback_to_just_after_a_power_loss_stops_no_intact_hospital(history):
    with open_scenario(1) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        assert len(deployment.owners) == 3
        scenario.checker.is_hub_healthy = False
        for owner in deployment.owners[1:]:
            for replica in scenario.list_replicas(owner):
                replica.pause()
        replicas = [*scenario.list_replicas("hub"), *scenario.list_replicas(OWNER)]
        for replica in replicas:
            replica.lose_power()
        for replica in replicas:
            replica.start()
        simulation.run_for(15)
        assert not scenario.get_budget().needs_confirmation
        image = deployment.create_backup("hub")
        if history == "restarted":
            for replica in scenario.list_replicas("hub"):
                replica.lose_power()
            for replica in scenario.list_replicas("hub"):
                replica.start()
        # A third hospital that stays absent could still prove a loss at the power failure.
        for owner in deployment.owners[1 : 2 if history == "absent" else 3]:
            for replica in scenario.list_replicas(owner):
                replica.resume()
        simulation.run_for(10)
        scenario.run_task(
            scenario.workload.set_policy(deployment.owners[1], {"escrow_allowance": 1})
        )
        deployment.restore_backup("hub", image, is_marked=False)
        simulation.run_for(15)
        assert not scenario.get_budget().needs_confirmation


@mark_known_issue("a late proof of a rollback also counts against a later power loss")
def test_a_power_loss_after_an_unproved_rollback_stops_no_intact_hospital():
    with open_scenario(1) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        scenario.checker.is_hub_healthy = False
        prover = deployment.owners[1]
        image = deployment.create_backup("hub")
        scenario.run_task(scenario.workload.set_policy(prover, {"escrow_allowance": 1}))
        for replica in scenario.list_replicas(prover):
            replica.pause()
        deployment.restore_backup("hub", image, is_marked=False)
        simulation.run_for(15)
        replicas = [*scenario.list_replicas("hub"), *scenario.list_replicas(OWNER)]
        for replica in replicas:
            replica.lose_power()
        for replica in replicas:
            replica.start()
        simulation.run_for(15)
        assert not scenario.get_budget().needs_confirmation
        for replica in scenario.list_replicas(prover):
            replica.resume()
        try:
            simulation.run_for(15)
        except AssertionError as error:
            if "a power loss has stopped a hospital" not in str(error):
                raise
            raise KnownIssueError(str(error)) from error
        assert not scenario.get_budget().needs_confirmation


def lose_debits(scenario, images):
    for _ in range(3):
        scenario.execute_run()
    scenario.simulation.run_for(3)
    assert scenario.get_budget().spent
    for group, image in images.items():
        scenario.deployment.restore_backup(group, image, is_marked=False)
    scenario.simulation.run_for(15)


def test_the_proof_of_an_earlier_rollback_stops_a_hospital_that_lost_debits():
    with open_scenario(1) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        scenario.checker.is_hub_healthy = False
        prover, image = deployment.owners[1], deployment.create_backup("hub")
        scenario.run_task(scenario.workload.set_policy(prover, {"escrow_allowance": 1}))
        for replica in scenario.list_replicas(prover):
            replica.pause()
        deployment.restore_backup("hub", image, is_marked=False)
        simulation.run_for(15)
        lose_debits(scenario, {group: deployment.create_backup(group) for group in (OWNER, "hub")})
        for replica in scenario.list_replicas(prover):
            replica.resume()
        simulation.run_for(15)
        assert scenario.get_budget().needs_confirmation


@pytest.mark.parametrize("has_power_loss", [False, True])
def test_a_proof_counts_although_the_image_has_an_earlier_one(has_power_loss):
    def send_call(connection, call_id, body, send=SimulatedConnection._send_call):
        if not (body and connection._identity.group == prover and is_report(body)):
            send(connection, call_id, body)

    with open_scenario(1) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        scenario.checker.is_hub_healthy = False
        prover, image = deployment.owners[1], deployment.create_backup("hub")
        scenario.run_task(scenario.workload.set_policy(prover, {"escrow_allowance": 1}))
        with mock.patch.object(SimulatedConnection, "_send_call", send_call):
            deployment.restore_backup("hub", image, is_marked=False)
            simulation.run_for(15)
            images = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
        simulation.run_for(40)
        scenario.run_task(scenario.workload.set_policy(prover, {"escrow_allowance": 2}))
        for replica in scenario.list_replicas(prover):
            replica.pause()
        lose_debits(scenario, images)
        replicas = [*scenario.list_replicas("hub"), *scenario.list_replicas(OWNER)] * has_power_loss
        for replica in replicas:
            replica.lose_power()
        for replica in replicas:
            replica.start()
        simulation.run_for(20)
        for replica in scenario.list_replicas(prover):
            replica.resume()
        simulation.run_for(40)
        assert scenario.get_budget().needs_confirmation
