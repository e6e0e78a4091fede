"""Random histories of the whole network. network_campaign runs longer campaigns."""

import pytest

from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.network_campaign import RARE_PATHS, run_seed
from tests.simulation.release_bugs import RELEASE_BUGS
from tests.simulation.test_envelope_scenarios import BUGS as SCRIPTED_BUGS
from tests.simulation.test_scripted_paths import SCENARIOS_BY_PATH

SEED_LIMITS = {
    # 5 to 10% of seeds reach these.
    "answer request_cap": 400,
    "claim refused after its blob was synced": 400,
    "early debit computed in another session": 400,
    "ledger cut at a fork": 400,
    "old disk": 400,
    "partial computed again": 400,
    "policy refused": 400,
    "power loss after an archive's commit": 400,
    "power loss after an archive's deletion": 400,
    "power loss after an archive's first copy": 400,
    "power loss after an archive's quorum": 400,
    "power loss of the network": 400,
    "recovered YearEntry": 400,
    "report fenced after its blob was synced": 400,
    "unconfirmed budget read": 400,
    "verdict after the new year": 400,
    "worker crash": 400,
    # 2 to 5% reach these.
    "chunk refused": 1000,
    "reference to a collected blob": 1000,
    "report of a deposed leader": 1000,
    "report of a restored hospital fenced after its blob was synced": 1000,
    "restore after a report overtook another": 1000,
    "worker stuck": 1000,
}


@pytest.mark.timeout(1800)
def test_seeds_violate_no_promise_and_reach_every_rare_path():
    assert_paths_are_reached(run_seed, 200, set(RARE_PATHS) - SCENARIOS_BY_PATH.keys(), SEED_LIMITS)


def test_seed_determines_the_network_history():
    assert run_seed(3) == run_seed(3) != run_seed(4)


@pytest.mark.parametrize("bug", [bug for bug in RELEASE_BUGS if bug not in SCRIPTED_BUGS])
def test_seeds_catch_deliberate_release_bug(bug):
    assert_bug_is_caught(run_seed, *RELEASE_BUGS[bug])
