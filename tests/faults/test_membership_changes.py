"""Machines of the hub and of a hospital are replaced while others fail."""

import pytest

from tests.faults.membership_soak import run_membership_soak


@pytest.mark.parametrize(("is_founder_dead", "lost_disk_count"), [(False, 8), (True, 4)])
async def test_replacements_with_lost_disks_break_no_promise(
    tmp_path, is_founder_dead, lost_disk_count
):
    report = await run_membership_soak(tmp_path, 0, is_founder_dead)
    assert report.counts["Fault erase_disk"] == lost_disk_count
    assert report.counts["Fault damage_open_snapshot"] == 1
