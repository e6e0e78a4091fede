"""Soaks of nodes with small storage limits, a wrong clock or a deliberate bug."""

import os
from pathlib import Path

import pytest

from tests.faults.late_claim_soak import run_late_claim_soak
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario
from tests.faults.storage_soak import run_storage_soak

_YEAR_SECONDS = 366 * 86_400


@pytest.fixture(autouse=True)
def enable_patches(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("patches")), prepend=os.pathsep)


async def test_disk_errors_and_damage_while_running_break_no_promise(tmp_path, monkeypatch):
    monkeypatch.setenv("FAULTS_SMALL_LOGS", "1")
    report = await run_storage_soak(tmp_path, seed=0, duration_seconds=0)
    assert report.counts["Fault damage_open_file"] == 3


async def test_late_claims_break_no_promise(tmp_path):
    report = await run_late_claim_soak(tmp_path, 0, 0, hospital_count=1)
    assert report.counts["Debit voided"]


@pytest.mark.parametrize(
    ("bug", "rule"),
    [
        ("ignoring the escrow window", "envelopes_stay_within_the_window"),
        ("refunding a sent envelope", "refunded_envelopes_never_left"),
        ("charging a late owner", "excluded_owners_are_not_charged"),
    ],
)
async def test_late_claims_expose_a_deliberate_bug(tmp_path, monkeypatch, bug, rule):
    monkeypatch.setenv("FAULTS_BUG", bug)
    with pytest.raises(AssertionError, match=f"VIOLATION {rule}"):
        await run_late_claim_soak(tmp_path, 0, 0, hospital_count=1)


async def exhaust_zcdp_budget(directory, clock_offsets):
    """Move a dataset to zcdp, and exhaust it while its leader and the hub's are killed."""
    async with run_scenario(directory) as scenario:
        faults, workload, dataset = scenario.faults, scenario.workload, scenario.datasets[0]
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id)
        await scenario.recorder.set_budget(dataset, 20, accountant="zcdp")
        faults.cluster.clock_offsets = clock_offsets
        faults.record_fault("shift_clock", clock_offsets)
        await faults.kill(*clock_offsets)
        await faults.repair_all()
        async with workload.generate_load(RUNS_PER_SECOND):
            for group in ("hospital-01", "hub", "hospital-01"):
                await scenario.wait_for_claims("hospital-02", 10)
                await faults.kill(await faults.find_leader(group))
                await faults.repair_all()
        for _ in range(40):
            await workload.execute_run(workload.plan_run(request_id, [dataset]))
    return scenario.report


async def test_a_zcdp_budget_holds_with_a_minority_of_wrong_clocks(tmp_path):
    offsets = {"hub-1": _YEAR_SECONDS, "hub-2": -600, "hospital-01-1": _YEAR_SECONDS}
    report = await exhaust_zcdp_budget(tmp_path, offsets)
    assert report.counts["Debit zcdp"] and report.counts["Exclusion budget_exhausted"]
    assert not report.counts["Exclusion year_not_open"]


async def test_a_jump_of_every_wall_clock_opens_no_year(tmp_path):
    names = [f"{group}-{number}" for group in ("hub", "hospital-01") for number in (1, 2, 3)]
    report = await exhaust_zcdp_budget(tmp_path, dict.fromkeys(names, _YEAR_SECONDS))
    assert report.counts["Debit zcdp"] and report.counts["Exclusion year_not_open"]
