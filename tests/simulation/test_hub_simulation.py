"""Deliberate bugs in the hub's normal path and its blob stores, in random histories."""

import pytest

from tests.simulation import network_campaign
from tests.simulation.bug_search import assert_bug_is_caught
from tests.simulation.hub_bugs import HUB_BUGS
from tests.simulation.test_blob_scenarios import SCENARIOS_BY_BUG
from tests.simulation.test_envelope_scenarios import BUGS

SCRIPTED_BUGS = {*SCENARIOS_BY_BUG, *BUGS}


@pytest.mark.parametrize("bug", [bug for bug in HUB_BUGS if bug not in SCRIPTED_BUGS])
def test_seeds_catch_deliberate_hub_bug(bug):
    assert_bug_is_caught(network_campaign.run_seed, *HUB_BUGS[bug])
