"""Random histories in which the hub and hospitals lose their disks, also during an upgrade."""

import pytest

from tests.simulation import hub_loss_campaign, network_upgrade_campaign
from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.recovery_bugs import RECOVERY_BUGS
from tests.simulation.test_recovery_scenarios import BUGS as SCRIPTED_BUGS

SEED_LIMITS = {
    # 10 to 16% of seeds reach these.
    "answer needs_approval": 200,
    "answer restored": 200,
    "decision shown as unknown": 200,
    "envelope repeated for a resumed run": 200,
    "hospital erasure": 200,
    "hospital resumed with a majority": 200,
    "lost request submitted again": 200,
    "power loss before a closure's commit": 200,
    "run while a hospital is absent after a loss": 200,
    "silent double loss": 200,
    # 3 to 6% reach these.
    "blob lost on every disk": 600,
    "majority with a disk that was rolled back": 600,
    "result lost": 600,
    "withdrawn shown after its loss": 600,
}


def test_a_hub_that_loses_its_disks_breaks_no_promise():
    campaign = hub_loss_campaign
    assert_paths_are_reached(campaign.run_seed, 80, campaign.RARE_PATHS, SEED_LIMITS)


def test_losses_during_an_upgrade_break_no_promise():
    campaign, seed_limits = network_upgrade_campaign, {"recovered CheckpointEntry": 120}
    assert_paths_are_reached(campaign.run_seed, 30, campaign.RARE_PATHS, seed_limits)


@pytest.mark.parametrize("bug", [bug for bug in RECOVERY_BUGS if bug not in SCRIPTED_BUGS])
def test_seeds_catch_deliberate_bug_in_a_rule_of_recovery(bug):
    assert_bug_is_caught(hub_loss_campaign.run_seed, *RECOVERY_BUGS[bug])
