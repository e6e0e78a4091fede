"""A resumption counts a partial that the hub has kept, whose hospital has no verdict on it."""

from unittest import mock

from riverbend.hub.confirmations import OutcomeConfirmer
from riverbend.owner.leader.debit_queue import DebitQueue
from tests.simulation.network_scenario import (
    fetches_records,
    mark_known_issue,
    open_scenario,
    require_outcome,
)


@mark_known_issue("a hospital learns of the closure only after its reader")
def test_a_budget_read_includes_a_kept_partial_that_has_been_read():
    with open_scenario(0) as scenario:
        simulation, researcher_calls = scenario.simulation, "tests.simulation.researcher.Researcher"
        with (
            mock.patch(f"{researcher_calls}.wait_for_result"),
            mock.patch.object(OutcomeConfirmer, "propose_confirmations"),
            mock.patch.object(DebitQueue, "add_verdicts"),
        ):
            assert scenario.wait_for_answer(run_id := scenario.submit_run()) == "delivered"
            scenario.checker.is_hub_healthy = False
            for replica in scenario.list_replicas("hub"):
                replica.lose_power()
        for replica in scenario.list_replicas("hub"):
            replica.start()
        simulation.run_for(20)
        assert scenario.get_budget().reserved
        scenario.is_lost = fetches_records
        assert scenario.resume_run(run_id).state == "complete"
        budget = scenario.get_budget()
        assert budget.reserved == budget.unresolved
        require_outcome(budget.unresolved, 0)
