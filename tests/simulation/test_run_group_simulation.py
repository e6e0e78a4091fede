"""Random histories of a hub with run groups."""

from tests.simulation import run_group_campaign
from tests.simulation.bug_search import assert_paths_are_reached


def test_seeds_keep_every_promise_and_reach_the_rare_paths():
    # These two take too many seeds. test_run_group_scenarios.py has losses of each kind of group.
    paths = set(run_group_campaign.RARE_PATHS) - {"hub restore", "run group restore"}
    assert_paths_are_reached(run_group_campaign.run_seed, 12, paths)
