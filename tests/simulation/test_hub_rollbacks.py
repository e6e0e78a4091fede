"""The hub's machines return to images, which `node restore` has not marked."""

import pytest

from riverbend import NotFoundError
from tests.simulation.network_scenario import (
    OWNER,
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


def pause_group(scenario, group):
    for replica in scenario.list_replicas(group):
        replica.pause()


def resume_group(scenario, group):
    for replica in scenario.list_replicas(group):
        replica.resume()
    scenario.simulation.run_for(15)


def roll_back_without_proof(scenario, absent_owners):
    """The hub loses a record of the first of absent_owners, which stay paused."""
    scenario.checker.is_hub_healthy = False
    image = scenario.deployment.create_backup("hub")
    scenario.run_task(scenario.workload.set_policy(absent_owners[0], {"escrow_allowance": 1}))
    for owner in absent_owners:
        pause_group(scenario, owner)
    scenario.deployment.restore_backup("hub", image, is_marked=False)
    scenario.simulation.run_for(15)


@pytest.mark.parametrize("is_proof_first", [False, True])
def test_a_power_loss_after_an_unproved_rollback_stops_no_intact_hospital(is_proof_first):
    with open_scenario(1) as scenario:
        prover = scenario.deployment.owners[1]
        roll_back_without_proof(scenario, [prover])
        hub_replicas, own_replicas = scenario.list_replicas("hub"), scenario.list_replicas(OWNER)
        for replica in (*hub_replicas, *own_replicas):
            replica.lose_power()
        for replica in hub_replicas:
            replica.start()
        if is_proof_first:
            resume_group(scenario, prover)
        for replica in own_replicas:
            replica.start()
        scenario.simulation.run_for(15)
        assert not scenario.get_budget().needs_confirmation
        if not is_proof_first:
            resume_group(scenario, prover)
        assert not scenario.get_budget().needs_confirmation


def test_the_proof_of_a_second_rollback_counts_after_that_of_the_first():
    with open_scenario(1) as scenario:
        deployment = scenario.deployment
        first_prover, second_prover = deployment.owners[1:]
        roll_back_without_proof(scenario, [first_prover, second_prover])
        images = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
        resume_group(scenario, second_prover)
        for owner in (OWNER, second_prover):
            scenario.run_task(scenario.workload.set_policy(owner, {"escrow_allowance": 2}))
        pause_group(scenario, second_prover)
        for group, image in images.items():
            deployment.restore_backup(group, image, is_marked=False)
        scenario.simulation.run_for(15)
        resume_group(scenario, first_prover)
        assert not scenario.get_budget().needs_confirmation
        resume_group(scenario, second_prover)
        assert scenario.get_budget().needs_confirmation
