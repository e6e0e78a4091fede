"""A distant hospital, a narrow link and slow disks cost time, and exclude nobody."""

import pytest

from tests.faults.scenario import run_scenario

HOSPITAL = "hospital-01"
# A stall of the machine also makes an owner repeat its claims.
pytestmark = pytest.mark.timed


@pytest.mark.parametrize(
    ("round_trip_seconds", "kilobits_per_second", "run_count"), [(1.1, 10**6, 5), (0.03, 256, 200)]
)
async def test_a_hospital_on_a_slow_link_answers_every_run(
    tmp_path, round_trip_seconds, kilobits_per_second, run_count
):
    async with run_scenario(tmp_path, can_cut_peers=False) as scenario:
        request_id = await scenario.workload.integrate_request()
        await scenario.complete_runs(request_id)
        scenario.faults.slow_down_link(HOSPITAL, round_trip_seconds, kilobits_per_second)
        await scenario.complete_runs(request_id, run_count)
    counts = scenario.report.counts
    assert counts["Claim repeated"] <= counts["Claim sent"] / 4


async def test_a_hub_with_slow_disks_gets_few_envelopes_twice(tmp_path):
    async with run_scenario(tmp_path, can_cut_peers=False, budget=200) as scenario:
        request_id = await scenario.workload.integrate_request()
        await scenario.complete_runs(request_id)
        for name in scenario.faults.list_nodes("hub"):
            scenario.faults.set_disk_faults(name, sync_delay_seconds=0.5)
        # These fill the escrow window five times.
        await scenario.complete_runs(request_id, 100)
    counts = scenario.report.counts
    assert counts["Claim repeated"] <= counts["Claim sent"] / 4
