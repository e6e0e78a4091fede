"""Random histories of the whole network. network_campaign runs longer campaigns."""

import pytest

from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.network_campaign import RARE_PATHS, run_seed
from tests.simulation.release_bugs import RELEASE_BUGS
from tests.simulation.test_envelope_scenarios import BUGS as SCRIPTED_BUGS


def test_seeds_violate_no_promise_and_reach_every_rare_path():
    assert_paths_are_reached(run_seed, 200, RARE_PATHS)


def test_seed_determines_the_network_history():
    assert run_seed(3) == run_seed(3) != run_seed(4)


@pytest.mark.parametrize("bug", [bug for bug in RELEASE_BUGS if bug not in SCRIPTED_BUGS])
def test_seeds_catch_deliberate_release_bug(bug):
    assert_bug_is_caught(run_seed, *RELEASE_BUGS[bug])
