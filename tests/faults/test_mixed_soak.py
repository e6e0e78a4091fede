"""The shortest soak under Mixed: one burst that exhausts the default budgets, and a final one."""

from pathlib import Path

import pytest

from tests.faults.burst_soak import run_burst_soak
from tests.faults.bursts import BurstOptions
from tests.faults.scenario import RUNS_PER_SECOND


def run_mixed_soak(directory):
    options = BurstOptions(
        row_counts=[3000] * 2, run_count=100, interval_seconds=2, process_count=1, request_count=70
    )
    return run_burst_soak(directory, 0, 1, RUNS_PER_SECOND, options, None)


async def test_mixed_with_default_policies_breaks_no_promise(tmp_path):
    counts = (await run_mixed_soak(tmp_path)).counts
    assert counts["Burst run"] == 2 * (100 + 2 + 6) and not counts["Burst without a partial"]
    assert counts["Exclusion budget_exhausted"] and counts["Fault pause_workers"]
    assert counts["Fault erase_disk blobs"] + counts["Fault damage blobs"]


async def test_mixed_finds_a_deliberate_bug(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("patches")))
    monkeypatch.setenv("FAULTS_BUG", "checking the budget at proposal")
    with pytest.raises(AssertionError, match="VIOLATION debits_stay_within_budget"):
        await run_mixed_soak(tmp_path)
