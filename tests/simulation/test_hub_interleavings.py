"""Every interleaving is reached, and exposes a deliberate bug.

test_network_simulation requires the paths of network_campaign. test_hub_simulation searches for
the bugs.
"""

import pytest

from tests.simulation import network_campaign
from tests.simulation.hub_bugs import HUB_BUGS
from tests.simulation.hub_interleavings import INTERLEAVINGS


@pytest.mark.parametrize("interleaving", INTERLEAVINGS)
def test_a_campaign_requires_the_paths_and_the_bugs_of_the_interleaving(interleaving):
    paths, bugs = INTERLEAVINGS[interleaving]
    assert set(paths) <= set(network_campaign.RARE_PATHS)
    assert set(bugs) <= set(HUB_BUGS)
