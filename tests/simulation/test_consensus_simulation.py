"""Random histories of one group. consensus_campaign runs longer campaigns."""

import pytest

from tests.simulation.bug_search import count_paths
from tests.simulation.consensus_bugs import CONSENSUS_BUGS
from tests.simulation.consensus_campaign import RARE_PATHS, run_seed
from tests.simulation.injection import inject_bug
from tests.simulation.test_consensus_scenarios import SCENARIOS_BY_BUG

SEEDS = range(400)
# The other bugs need so exact a history that only their scripted scenarios catch them quickly.
UNSCRIPTED_BUGS = sorted(CONSENSUS_BUGS.keys() - SCENARIOS_BY_BUG.keys())


def test_seeds_violate_nothing_and_reach_every_rare_path():
    path_counts = count_paths(run_seed, SEEDS)
    assert [path for path in RARE_PATHS if not path_counts[path]] == []


def test_delayed_messages_of_earlier_incarnations_do_not_prevent_convergence():
    assert run_seed(3932)["activation"]


def test_seed_determines_the_history():
    assert run_seed(3) == run_seed(3) != run_seed(4)


@pytest.mark.parametrize("bug", UNSCRIPTED_BUGS)
def test_seeds_catch_deliberate_bug(bug):
    with inject_bug(CONSENSUS_BUGS[bug]), pytest.raises(AssertionError, match="seed: "):
        for seed in SEEDS:
            run_seed(seed)
