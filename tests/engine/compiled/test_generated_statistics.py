"""A seeded sample of tests/engine/compiled/campaign.py, and bugs that it has to detect."""

import subprocess
import sys

import pytest

from riverbend.engine.compiled.operators import aggregation, sorting
from tests.engine.cases import ROOT
from tests.engine.compiled.campaign import compare_dataset


def list_failures(number, directory, seeds=None):
    outcomes = [outcome for _, outcome in compare_dataset(number, directory, seeds=seeds)]
    return [item for item in outcomes if isinstance(item, Exception)], outcomes


@pytest.mark.parametrize("number", range(21))
def test_generated_statistics_equal_duckdb(number, tmp_path):
    failures, outcomes = list_failures(number, tmp_path)
    if failures:
        raise failures[0]
    assert outcomes.count("equal, with a nonzero value") >= 2


def test_a_wrong_bound_is_detected(tmp_path, monkeypatch):
    bound_rows = aggregation.AggregationCompiler._bound_rows
    monkeypatch.setattr(
        aggregation.AggregationCompiler,
        "_bound_rows",
        lambda self, rows, needed, limit: bound_rows(self, rows, needed, limit + 1),
    )
    failures, _ = list_failures(0, tmp_path)
    assert failures
    assert all("Mismatched elements" in str(item) for item in failures)


def test_a_missing_sort_is_detected(tmp_path, monkeypatch):
    monkeypatch.setattr(sorting.WordArrays, "sort_records", lambda *_: None)
    failures, _ = list_failures(0, tmp_path)
    assert failures
    assert all("Mismatched elements" in str(item) for item in failures)


def test_a_short_scratch_array_is_detected():
    code = """
from riverbend.engine.compiled.ir.function import Function
from tests.engine.compiled.campaign import main
reserve_scratch = Function.reserve_scratch
Function.reserve_scratch = lambda self, byte_count: reserve_scratch(self, byte_count // 64)
main(0, 10)"""
    result = subprocess.run([sys.executable, "-c", code], cwd=ROOT, capture_output=True, text=True)
    assert "Segmentation fault" in result.stderr or "FAILED" in result.stdout
