"""The hub admits every run without a ballot, so only a hospital's own check protects its budget."""

from collections import Counter

import pytest

from riverbend.hub.state.prices import PriceTable
from riverbend.owner.state.release import ReleaseRule
from riverbend.protocol.closures import DELIVERED
from tests.simulation.injection import Injection, inject_bug, replace_result
from tests.simulation.network_campaign import check_convergence
from tests.simulation.network_scenario import OWNER, open_scenario
from tests.simulation.release_bugs import RELEASE_BUGS

BUDGET_RUN_COUNT = 3
RUN_COUNT = 20


def run_budget_race(seed, has_leader_crash):
    """Return the counts of the answers, and the ids of the runs that hold_debit has refused."""
    refused_ids = set()

    def record_refusal(hold_debit, rule, hold, revocations):
        result = hold_debit(rule, hold, revocations)
        if result == "budget_exhausted":
            refused_ids.add(hold.terms.run_id)
        return result

    with (
        inject_bug(
            replace_result(PriceTable, "fits_plainly", True),
            Injection(ReleaseRule, "hold_debit", record_refusal),
        ),
        open_scenario(seed) as scenario,
    ):
        scenario.set_policy(accountant="basic", budget=BUDGET_RUN_COUNT * scenario.workload.epsilon)
        run_ids = [scenario.submit_run() for _ in range(RUN_COUNT)]
        if has_leader_crash:
            debits = scenario.checker.ledgers.models[OWNER].debits
            # A first batch that exactly fills the budget would leave the next leader no race.
            assert scenario.simulation.run_until(
                lambda: 0 < len(debits) < BUDGET_RUN_COUNT or (debits and refused_ids), 20
            )
            scenario.deployment.groups[OWNER].find_leader().crash()
        scenario.simulation.run_for(10)
        # The hub refuses the submissions that exceed a researcher's limit of open runs.
        admitted_ids = [run_id for run_id in run_ids if run_id in scenario.checker.hub.answers]
        answer_counts = Counter(map(scenario.wait_for_answer, admitted_ids))
        for replica in scenario.list_replicas():
            replica.start()
        check_convergence(scenario.deployment, scenario.workload)
    return answer_counts, refused_ids


@pytest.mark.parametrize("has_leader_crash", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_runs_that_exceed_the_budget_together_are_refused_at_apply_time(seed, has_leader_crash):
    answer_counts, refused_ids = run_budget_race(seed, has_leader_crash)
    assert answer_counts.keys() == {DELIVERED, "budget_exhausted"}
    assert answer_counts[DELIVERED] == BUDGET_RUN_COUNT
    assert refused_ids, "no run passed the leader's check and was then refused by hold_debit"


def test_the_race_exceeds_the_budget_without_the_check_at_apply_time():
    pattern, *injections = RELEASE_BUGS["checking the budget at proposal"]
    with inject_bug(*injections), pytest.raises(AssertionError, match=pattern):
        run_budget_race(0, has_leader_crash=False)
