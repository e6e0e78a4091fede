"""Random histories in which the hub and hospitals lose their disks, also during an upgrade."""

import pytest

from tests.simulation import hub_loss_campaign, network_upgrade_campaign
from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.recovery_bugs import RECOVERY_BUGS


def test_a_hub_that_loses_its_disks_breaks_no_promise():
    assert_paths_are_reached(hub_loss_campaign.run_seed, 80, hub_loss_campaign.RARE_PATHS)


def test_losses_during_an_upgrade_break_no_promise():
    campaign = network_upgrade_campaign
    assert_paths_are_reached(campaign.run_seed, 30, campaign.RARE_PATHS)


@pytest.mark.parametrize("bug", RECOVERY_BUGS)
def test_seeds_catch_deliberate_bug_in_a_rule_of_recovery(bug):
    assert_bug_is_caught(hub_loss_campaign.run_seed, *RECOVERY_BUGS[bug])
