"""Every interleaving is reached, and exposes a deliberate bug.

test_network_simulation requires the paths of network_campaign. It and test_hub_simulation search
for the bugs that this file does not.
"""

import pytest

from tests.simulation import network_campaign
from tests.simulation.bug_search import assert_bug_is_caught
from tests.simulation.hub_interleavings import INTERLEAVING_BUGS, INTERLEAVINGS
from tests.simulation.hub_mutations import HUB_BUGS
from tests.simulation.release_mutations import RELEASE_BUGS


@pytest.mark.parametrize("interleaving", INTERLEAVINGS)
def test_a_campaign_requires_the_paths_and_the_bugs_of_the_interleaving(interleaving):
    paths, bugs = INTERLEAVINGS[interleaving]
    assert set(paths) <= set(network_campaign.RARE_PATHS)
    assert set(bugs) <= {*RELEASE_BUGS, *HUB_BUGS, *INTERLEAVING_BUGS}


@pytest.mark.parametrize("bug", INTERLEAVING_BUGS)
def test_seeds_catch_deliberate_bug_in_an_interleaving(bug):
    assert_bug_is_caught(network_campaign.run_seed, *INTERLEAVING_BUGS[bug])
