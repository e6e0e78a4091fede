"""Random histories of the whole network. network_campaign runs longer campaigns."""

import pytest

from tests.simulation.bug_search import assert_bug_is_caught, count_paths
from tests.simulation.network_campaign import RARE_PATHS, run_seed
from tests.simulation.release_bugs import RELEASE_BUGS
from tests.simulation.test_envelope_scenarios import BUGS as SCRIPTED_BUGS

SEEDS = range(200)


def test_seeds_violate_no_promise_and_reach_every_rare_path():
    path_counts = count_paths(run_seed, SEEDS)
    assert [path for path in RARE_PATHS if not path_counts[path]] == []


def test_seed_determines_the_network_history():
    assert run_seed(3) == run_seed(3) != run_seed(4)


@pytest.mark.parametrize("bug", [bug for bug in RELEASE_BUGS if bug not in SCRIPTED_BUGS])
def test_seeds_catch_deliberate_release_bug(bug):
    assert_bug_is_caught(run_seed, *RELEASE_BUGS[bug])
