"""A hospital is restored from a backup with records that its later history has discarded."""

import pytest

from riverbend import UnavailableError
from riverbend.hub.state.recovery.generations import Generations
from riverbend.protocol import owner_calls
from tests.simulation.injection import inject_bug, replace_result
from tests.simulation.network_campaign import check_convergence, wait_until
from tests.simulation.network_scenario import (
    DATA_OWNER,
    DATASET,
    OWNER,
    has_envelope,
    is_report,
    open_scenario,
)


@pytest.fixture
def scenario():
    with open_scenario(1) as scenario:
        yield scenario


def reboot_hub(scenario):
    scenario.checker.is_hub_healthy = False
    for replica in scenario.list_replicas("hub"):
        replica.lose_power()
    for replica in scenario.list_replicas("hub"):
        replica.start()


@pytest.mark.parametrize("is_hub_rebooted", [False, True])
def test_a_longer_discarded_history_undoes_no_acknowledged_change(scenario, is_hub_rebooted):
    deployment, epsilon = scenario.deployment, scenario.workload.epsilon
    first_backup = deployment.create_backup(OWNER)
    scenario.is_lost = is_report
    for run_count in range(100, 104):
        nonce = scenario.call_group(DATA_OWNER, owner_calls.StartChange())
        call = owner_calls.SetPolicy(nonce, DATASET, {"budget": run_count * epsilon})
        assert scenario.call_group(DATA_OWNER, call) is UnavailableError
    longer_backup = deployment.create_backup(OWNER)
    deployment.restore_backup(OWNER, first_backup)
    scenario.stop_losing_calls()
    scenario.set_policy(budget=epsilon)
    deployment.restore_backup(OWNER, longer_backup)
    if is_hub_rebooted:
        reboot_hub(scenario)
    assert scenario.get_budget().policy.budget == epsilon


@pytest.mark.parametrize("hub_fault", [None, "reboot", "restore"])
def test_a_backup_from_before_a_double_loss_undoes_no_later_change(scenario, hub_fault):
    deployment, epsilon = scenario.deployment, scenario.workload.epsilon
    first_backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    for run_count in range(100, 110):
        scenario.set_policy(budget=run_count * epsilon)
    longer_backup = deployment.create_backup(OWNER)
    for group, backup in first_backups.items():
        deployment.restore_backup(group, backup)
    scenario.run_task(scenario.workload.add_data_owner(OWNER))
    scenario.set_policy(budget=epsilon)
    deployment.restore_backup(OWNER, longer_backup)
    if hub_fault == "reboot":
        reboot_hub(scenario)
    elif hub_fault == "restore":
        deployment.restore_backup("hub", deployment.create_backup("hub"))
    scenario.simulation.run_for(15)
    assert scenario.get_budget().policy.budget == epsilon


def test_the_refund_of_a_discarded_history_frees_no_budget(scenario):
    deployment, simulation = scenario.deployment, scenario.simulation
    scenario.is_lost = is_report
    scenario.start_run()
    run_id = scenario.run_id
    deployment.restore_backup("hub", deployment.create_backup("hub"))
    scenario.is_lost = lambda body: is_report(body) and scenario.get_debit_state(run_id) != "held"
    simulation.run_for(6)
    held_backup = deployment.create_backup(OWNER)
    wait_until(simulation, lambda: scenario.get_debit_state(run_id) == "refunded", "the refund")
    refunded_backup = deployment.create_backup(OWNER)
    deployment.restore_backup(OWNER, held_backup)
    scenario.is_lost = has_envelope
    scenario.workload.start_task(scenario.workload.get_researcher(run_id).resume_run(run_id))
    wait_until(simulation, scenario.has_lost_envelope, "the envelope")
    deployment.restore_backup(OWNER, refunded_backup)
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", True)
    assert simulation.path_counts["ledger cut at a fork"]


def prove_rollback_late(scenario):
    deployment, simulation = scenario.deployment, scenario.simulation
    images = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    scenario.submit_run(owner_count=2)
    simulation.run_for(6)
    intact_replicas = scenario.list_replicas(deployment.owners[1])
    for replica in intact_replicas:
        replica.pause()
    for group, image in images.items():
        deployment.restore_backup(group, image, is_marked=False)
    simulation.run_for(15)
    assert not scenario.get_budget().needs_confirmation
    for replica in intact_replicas:
        replica.resume()
    simulation.run_for(15)


def test_a_hospital_that_proves_a_rollback_late_stops_one_that_was_rolled_back_too(scenario):
    prove_rollback_late(scenario)
    assert scenario.get_budget().needs_confirmation
    check_convergence(scenario.deployment, scenario.workload)


def test_the_checker_catches_a_hub_that_ignores_a_late_proof(scenario):
    with inject_bug(replace_result(Generations, "report_double_losses")):
        prove_rollback_late(scenario)
    with pytest.raises(AssertionError, match="continues after a double loss"):
        check_convergence(scenario.deployment, scenario.workload)
