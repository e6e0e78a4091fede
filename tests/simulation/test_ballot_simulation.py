"""Random histories in which runs compete for limits. ballot_campaign runs longer campaigns."""

from tests.simulation.ballot_campaign import RARE_PATHS, run_seed
from tests.simulation.bug_search import assert_paths_are_reached


def test_seeds_violate_no_promise_and_reach_every_rare_path():
    assert_paths_are_reached(run_seed, 12, RARE_PATHS, dict.fromkeys(RARE_PATHS, 120))
