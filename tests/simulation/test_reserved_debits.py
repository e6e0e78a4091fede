"""A removal, a restore or a pause neither frees a reserved debit nor charges a refunded one."""

import pytest

from tests.simulation.network_scenario import (
    DEADLINE_SECONDS,
    OWNER,
    has_envelope,
    is_report,
    open_scenario,
)

BUDGET_RUN_COUNT = 3


@pytest.fixture
def scenario():
    with open_scenario(seed=1) as scenario:
        # Each run then exceeds the default escrow window.
        budget = BUDGET_RUN_COUNT * scenario.workload.epsilon
        scenario.set_policy(accountant="basic", escrow_allowance=None, budget=budget)
        scenario.set_policy(request_cap=None, researcher_cap=None)
        yield scenario


def get_run_counts(scenario):
    """Return what is spent, held and reserved, in runs."""
    budget = scenario.get_budget()
    return [
        item / scenario.workload.epsilon for item in (budget.spent, budget.held, budget.reserved)
    ]


@pytest.mark.parametrize("is_sent", [False, True])
@pytest.mark.parametrize("backup_state", ["none", "held"])
def test_a_restore_keeps_the_verdict_of_a_removal(scenario, is_sent, backup_state):
    deployment = scenario.deployment
    backup = deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope if is_sent else is_report
    scenario.start_run()
    if backup_state == "held":
        backup = deployment.create_backup(OWNER)
    scenario.remove_hospital()
    assert scenario.has_lost_envelope() == is_sent
    scenario.stop_losing_calls()
    scenario.run_task(scenario.workload.admin.set_membership(OWNER, is_removed=False))
    scenario.simulation.run_for(20)
    spent_count = BUDGET_RUN_COUNT - is_sent
    assert [scenario.execute_run() for _ in range(spent_count)] == ["delivered"] * spent_count
    deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(20)
    assert scenario.get_debit_state(scenario.run_id) == ("reserved" if is_sent else "refunded")
    assert get_run_counts(scenario) == [spent_count, 0, is_sent]
    assert scenario.execute_run() == "budget_exhausted"


@pytest.mark.parametrize(
    ("does_arrive", "answer", "run_counts"),
    [(True, "delivered", [1, 0, 0]), (False, "deadline", [0, 0, 1])],
)
def test_a_pause_after_an_envelope_delays_no_run(scenario, does_arrive, answer, run_counts):
    def pause_hospital(body):
        if has_envelope(body):
            scenario.stop_losing_calls()
            for replica in scenario.list_replicas():
                scenario.simulation.schedule(0, replica.pause)
            return not does_arrive
        return False

    scenario.is_lost = pause_hospital
    run_id = scenario.submit_run(DEADLINE_SECONDS, owner_count=2)
    scenario.simulation.run_for(DEADLINE_SECONDS + 1)
    status = scenario.get_status(run_id)
    assert status.closure and status.answers == [answer, "delivered"]
    assert scenario.get_debit_state(run_id) == "held"
    for replica in scenario.list_replicas():
        replica.resume()
    scenario.simulation.run_for(20)
    assert get_run_counts(scenario) == run_counts
