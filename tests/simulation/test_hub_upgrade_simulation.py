"""An upgrade survives power losses, empty disks and snapshots, and its checks catch bugs."""

from unittest import mock

import apsw
import pytest

from riverbend.migrations import hub_conversion
from riverbend.migrations.format3.hub.upgrade import OldLog
from riverbend.migrations.format3.store import Store as OldStore
from riverbend.migrations.machine import MigratingState
from tests.simulation import hub_upgrade_campaign
from tests.simulation.bug_search import count_paths

SEEDS = range(60)


def set_other_setting(store, name, value, set_setting=OldStore.set_setting):
    if name != "table_version":
        set_setting(store, name, value)


def set_record_in_memory(log, owner, record):
    log._owners.records[owner] = record


# The pattern of the expected error, and the arguments of mock.patch.object.
BUGS = {
    "converting format 1 again after a restart": (
        "no such table|already",
        (OldStore, "set_setting", set_other_setting),
    ),
    "keeping an old session only in memory": (
        "changed|differ",
        (OldLog, "_set_record", set_record_in_memory),
    ),
    "checkpointing an old state without its changes in memory": (
        "changed|differ",
        (MigratingState, "flush", lambda machine: machine._state.flush()),
    ),
    "keeping the exclusions of an open run": (
        "a run changed",
        (hub_conversion, "reset_answers", lambda run: None),
    ),
}


def test_an_upgrade_keeps_the_history_although_power_fails_after_any_step():
    path_counts = count_paths(hub_upgrade_campaign.run_seed, SEEDS)
    assert [path for path in hub_upgrade_campaign.RARE_PATHS if not path_counts[path]] == []


@pytest.mark.parametrize("bug", BUGS)
def test_seeds_catch_deliberate_bug_in_the_upgrade(bug):
    pattern, patch_arguments = BUGS[bug]
    with (
        mock.patch.object(*patch_arguments),
        pytest.raises((AssertionError, apsw.SQLError), match=pattern),
    ):
        for seed in SEEDS:
            hub_upgrade_campaign.run_seed(seed)
