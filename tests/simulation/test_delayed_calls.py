"""Random histories with late calls. delayed_call_campaign runs longer campaigns."""

from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.delayed_call_campaign import RARE_PATHS, run_seed
from tests.simulation.hub_bugs import HUB_BUGS


def test_late_calls_of_every_kind_violate_no_promise():
    assert_paths_are_reached(run_seed, 60, RARE_PATHS, dict.fromkeys(RARE_PATHS, 120))


def test_seeds_catch_a_missing_session_fence():
    assert_bug_is_caught(run_seed, *HUB_BUGS["ignoring the session fence"])
