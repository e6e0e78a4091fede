"""Soaks of nodes with small storage limits or a deliberate bug."""

import os
from pathlib import Path

import pytest

from tests.faults.late_claim_soak import run_late_claim_soak
from tests.faults.storage_soak import run_storage_soak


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
        ("forgetting voided escrow", "escrow_stays_within_allowance"),
        ("charging a late owner", "excluded_owners_are_not_charged"),
    ],
)
async def test_late_claims_expose_a_deliberate_bug(tmp_path, monkeypatch, bug, rule):
    monkeypatch.setenv("FAULTS_BUG", bug)
    with pytest.raises(AssertionError, match=f"VIOLATION {rule}"):
        await run_late_claim_soak(tmp_path, 0, 0, hospital_count=1)
