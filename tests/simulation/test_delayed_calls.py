"""Random histories with late calls. delayed_call_campaign runs longer campaigns."""

from tests.simulation.bug_search import assert_bug_is_caught, count_paths
from tests.simulation.delayed_call_campaign import RARE_PATHS, run_seed
from tests.simulation.hub_bugs import HUB_BUGS

SEEDS = range(60)


def test_late_calls_of_every_kind_violate_no_promise():
    path_counts = count_paths(run_seed, SEEDS)
    assert [path for path in RARE_PATHS if not path_counts[path]] == []


def test_seeds_catch_a_missing_session_fence():
    assert_bug_is_caught(run_seed, *HUB_BUGS["ignoring the session fence"])
