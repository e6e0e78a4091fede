"""Scripted losses for the rules of recovery that random histories reach rarely."""

from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.hub.state.machine import HubState
from riverbend.hub.state.recovery.generations import Generations
from riverbend.hub.state.votes import VoteTable
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.state import recovery
from riverbend.owner.state.debits import Debits
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.release import ReleaseRule
from tests.simulation.injection import Injection, inject_bug, replace_result
from tests.simulation.network_campaign import check_convergence, wait_for_recovery
from tests.simulation.network_scenario import DATASET, OWNER, is_report, open_scenario
from tests.simulation.recovery_bugs import RECOVERY_BUGS
from tests.simulation.researcher import Researcher


def set_paused(scenario, owner, is_paused):
    for replica in scenario.list_replicas(owner):
        replica.pause() if is_paused else replica.resume()


def check_approval_of_an_absent_hospital(scenario):
    deployment, workload = scenario.deployment, scenario.workload
    absent_owner = deployment.owners[1]
    datasets = (DATASET, f"{absent_owner}/visits")
    request_id = scenario.run_task(workload.submit_request(datasets, 1000))
    scenario.run_task(workload.decide_request(request_id, datasets[1], "approve"))
    set_paused(scenario, absent_owner, True)
    deployment.restore_backup("hub", deployment.create_backup("hub"))
    scenario.simulation.run_for(10)
    workload.start_operation(workload.decide_request(request_id, DATASET, "approve"))
    scenario.simulation.run_for(5)
    assert scenario.checker.requests.states[request_id] == "pending"
    set_paused(scenario, absent_owner, False)
    check_convergence(deployment, workload)
    assert scenario.checker.requests.states[request_id] == "integrated"


def check_revocation_of_an_absent_hospital(scenario):
    deployment, workload = scenario.deployment, scenario.workload
    backup, request_id = deployment.create_backup("hub"), workload.request_ids[0]
    scenario.run_task(workload.decide_request(request_id, DATASET, "revoke"))
    set_paused(scenario, OWNER, True)
    deployment.restore_backup("hub", backup)
    scenario.simulation.run_for(10)
    scenario.run_task(workload.read_request(request_id))
    assert scenario.simulation.path_counts["decision shown as unknown"]


def check_lost_removal(scenario):
    deployment, admin = scenario.deployment, scenario.workload.admin
    backup = deployment.create_backup("hub")
    scenario.remove_hospital()
    deployment.restore_backup("hub", backup)
    wait_for_recovery(deployment)
    admin.check_memberships()


def check_run_after_a_sync(scenario):
    """The hospital is restored and changes its session while the hub is current."""
    scenario.deployment.restore_backup(OWNER, scenario.deployment.create_backup(OWNER))
    scenario.simulation.run_for(10)
    with mock.patch.object(DebitQueue, "add_verdicts"):
        assert scenario.execute_run() == "delivered"
        leader = scenario.deployment.groups[OWNER].find_leader()
        leader.crash()
    leader.start()
    scenario.simulation.run_for(10)


def check_lost_acceptance(scenario):
    """The hub loses an acceptance that its hospital has not committed."""
    deployment = scenario.deployment
    backup = deployment.create_backup("hub")
    # A waiting researcher would submit the run again.
    with (
        mock.patch.object(DebitQueue, "add_verdicts"),
        mock.patch.object(Researcher, "wait_for_result"),
    ):
        set_paused(scenario, deployment.owners[1], True)
        assert scenario.wait_for_answer(scenario.submit_run(owner_count=2)) == "delivered"
        deployment.restore_backup("hub", backup)
    set_paused(scenario, deployment.owners[1], False)
    scenario.simulation.run_for(30)
    budget = scenario.get_budget()
    assert budget.unresolved == budget.reserved > 0


def check_open_run_at_a_double_loss(scenario):
    deployment = scenario.deployment
    assert scenario.execute_run() == "delivered"
    backups = {OWNER: deployment.create_backup(OWNER)}
    set_paused(scenario, OWNER, True)
    run_id = scenario.submit_run()
    scenario.simulation.run_for(3)
    backups["hub"] = deployment.create_backup("hub")
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
    scenario.simulation.run_for(20)
    workload = scenario.workload
    scenario.run_task(workload.add_data_owner(OWNER))
    scenario.run_task(workload.confirm_budget(scenario.get_budget()))
    scenario.run_task(workload.decide_request(workload.request_ids[0], DATASET, "approve"))
    assert scenario.resume_run(run_id).answers == ["restored"]


def check_losses_with_a_sync_between(scenario):
    for group in ("hub", OWNER):
        scenario.deployment.restore_backup(group, scenario.deployment.create_backup(group))
        scenario.simulation.run_for(15)
    assert not scenario.get_budget().needs_confirmation


def check_outcome_after_a_double_loss(scenario, lost_kind=None):
    """The double loss takes a vote of lost_kind, or none. A later outcome outlasts a restore."""
    deployment, workload = scenario.deployment, scenario.workload
    request_id = scenario.run_task(workload.submit_request((DATASET,), 1000))
    backups = {group: deployment.create_backup(group) for group in ("hub", OWNER)}
    if lost_kind:
        scenario.run_task(workload.decide_request(request_id, DATASET, lost_kind))
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
    scenario.simulation.run_for(15)
    scenario.run_task(workload.add_data_owner(OWNER))
    backup = deployment.create_backup("hub")
    scenario.run_task(workload.decide_request(request_id, DATASET, "reject"))
    deployment.restore_backup("hub", backup)
    scenario.simulation.run_for(15)
    scenario.run_task(workload.read_request(request_id))
    assert scenario.checker.requests.states[request_id] == "rejected"


def check_outcome_after_a_lost_vote(scenario):
    check_outcome_after_a_double_loss(scenario, lost_kind="approve")


def check_proof_after_a_network_sync(scenario):
    """Every hospital syncs after a silent double loss. One then proves another rollback."""
    deployment = scenario.deployment
    for group in ("hub", OWNER):
        deployment.restore_backup(group, deployment.create_backup(group), is_marked=False)
    scenario.simulation.run_for(15)
    assert deployment.get_leader_state("hub").owners.records[OWNER].assumes_no_loss
    backup = deployment.create_backup("hub")
    scenario.run_task(scenario.workload.set_policy(deployment.owners[1], {"escrow_allowance": 1}))
    deployment.restore_backup("hub", backup, is_marked=False)
    scenario.simulation.run_for(15)
    assert not scenario.get_budget().needs_confirmation


def check_approval_during_a_withdrawal(scenario):
    """The hub's request for a veto arrives after the hospital's approval."""
    workload = scenario.workload
    request_id = scenario.run_task(workload.submit_request((DATASET,), 1000))
    scenario.is_lost = is_report
    workload.start_operation(workload.decide_request(request_id, DATASET, "approve"))
    scenario.simulation.run_for(0.5)
    workload.start_operation(workload.withdraw_request(request_id))
    scenario.simulation.run_for(1)
    scenario.stop_losing_calls()
    scenario.simulation.run_for(15)
    assert scenario.checker.requests.states[request_id] == "integrated"


def _replace_every_approval(veto_request, governance, entry, _is_reopened):
    veto_request(governance, entry, True)


def _distrust_every_restore(is_double_loss, copies):
    return copies.own_state == "lost" or is_double_loss(copies)


def _ignore_returned_rejections(set_outcome, votes, request_id, outcome):
    """A hospital returns the outcome too, if it has stored that before the restore."""
    if outcome != "rejected" or request_id in votes.tentative_outcomes:
        set_outcome(votes, request_id, outcome)


def _keep_assumptions(end_generation, generations, is_history_lost):
    records = [item for item in generations._owners.records.values() if item.assumes_no_loss]
    end_generation(generations, is_history_lost)
    for record in records:
        record.assumes_no_loss = True
    generations._store.execute("DELETE FROM settings WHERE name LIKE 'assumption_generation/%'")


def _list_every_run(start_session, state, *arguments):
    state.runs.save_rows()
    run_ids = [run_id for (run_id,) in state.store.execute("SELECT id FROM runs")]
    return replace(start_session(state, *arguments), open_run_ids=run_ids)


def _ignore_losses(find_obstacle, rule, terms):
    with inject_bug(replace_result(Debits, "may_have_lost_debit", False)):
        return find_obstacle(rule, replace(terms, follows_loss=False))


# For each bug: its scenario, a pattern of the violation that it must cause, and its injections.
BUGS = {
    **{
        bug: (check_scenario, *RECOVERY_BUGS[bug])
        for bug, check_scenario in {
            "forgetting the removals of a lost history": check_lost_removal,
            "counting unconfirmed votes": check_approval_of_an_absent_hospital,
            "showing an approval that an unsynced hospital may have revoked": (
                check_revocation_of_an_absent_hospital
            ),
        }.items()
    },
    "declining every run after a restore": (
        check_run_after_a_sync,
        "a committed value was lost",
        replace_result(Debits, "may_have_lost_debit", True),
    ),
    "losing verdicts at every session": (
        check_run_after_a_sync,
        "a current hub lost a verdict",
        replace_result(recovery, "is_hub_current", False),
        replace_result(recovery, "is_double_loss", False),
    ),
    "stopping a hospital that is restored after the hub's sync": (
        check_losses_with_a_sync_between,
        "the loss of one copy has stopped a hospital",
        Injection(recovery, "is_double_loss", _distrust_every_restore),
    ),
    "counting no vote again after a double loss has been synced": (
        check_outcome_after_a_double_loss,
        "outcome rejected became pending",
        replace_result(VoteTable, "recount_votes"),
        Injection(VoteTable, "set_outcome", _ignore_returned_rejections),
    ),
    "counting no vote again after a lost vote has been synced": (
        check_outcome_after_a_lost_vote,
        "outcome rejected became pending",
        replace_result(VoteTable, "recount_votes"),
        Injection(VoteTable, "set_outcome", _ignore_returned_rejections),
    ),
    "applying a proof to a rollback that every hospital has synced": (
        check_proof_after_a_network_sync,
        "has stopped a hospital",
        Injection(Generations, "end_generation", _keep_assumptions),
    ),
    "replacing an approval that the hub has not reopened": (
        check_approval_during_a_withdrawal,
        "an approval that the hub may not reopen",
        Injection(Governance, "veto_request", _replace_every_approval),
    ),
    "recording no lost verdict": (
        check_lost_acceptance,
        "an accepted partial counts as reserved",
        replace_result(Debits, "append_run_ids"),
    ),
    "giving up runs that had ended": (
        check_open_run_at_a_double_loss,
        "awaited no answer at the double loss",
        Injection(HubState, "_open_session", _list_every_run),
    ),
    "debiting a run that was open at a double loss": (
        check_open_run_at_a_double_loss,
        "open at a double loss gets a new debit",
        Injection(ReleaseRule, "find_obstacle", _ignore_losses),
    ),
}


@pytest.mark.parametrize("check_scenario", dict.fromkeys(item[0] for item in BUGS.values()))
def test_scenario_has_the_expected_outcome(check_scenario):
    with open_scenario(0) as scenario:
        check_scenario(scenario)


@pytest.mark.parametrize("bug", BUGS)
def test_scenario_catches_deliberate_bug(bug):
    check_scenario, violation, *injections = BUGS[bug]
    with (
        inject_bug(*injections),
        open_scenario(0) as scenario,
        pytest.raises(AssertionError, match=violation),
    ):
        check_scenario(scenario)
