"""The hub's blob stores, and the loss of a majority of its disks, in random histories."""

import pytest

from tests.simulation import hub_loss_campaign, network_campaign
from tests.simulation.bug_search import assert_bug_is_caught, count_paths
from tests.simulation.hub_bugs import HUB_BUGS
from tests.simulation.recovery_bugs import RECOVERY_BUGS


def test_a_hub_that_loses_its_disks_breaks_no_promise():
    path_counts = count_paths(hub_loss_campaign.run_seed, range(80))
    assert [path for path in hub_loss_campaign.RARE_PATHS if not path_counts[path]] == []


@pytest.mark.parametrize("bug", RECOVERY_BUGS)
def test_seeds_catch_deliberate_bug_in_a_restored_hub(bug):
    assert_bug_is_caught(hub_loss_campaign.run_seed, *RECOVERY_BUGS[bug])


@pytest.mark.parametrize("bug", HUB_BUGS)
def test_seeds_catch_deliberate_hub_bug(bug):
    assert_bug_is_caught(network_campaign.run_seed, *HUB_BUGS[bug])
