"""The stored form follows from exact counts and a hospital's secret, and from nothing else."""

import numpy as np
import pytest

from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.storage import thresholds
from riverbend.storage.column_arrays import build_column_arrays
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.synthetic.segments import plan_synthetic_layout

SCHEMA = load_default_schema()
COLUMN = plan_synthetic_layout(SCHEMA)[0].columns["total_cost"]
ROW_COUNT = 4096 * 199 + 400


def describe_form(codes, secret):
    """Return the suffixes, the base of a narrow array and the default of a sparse one."""
    key = thresholds.ThresholdKey(bytes([secret]))
    arrays = build_column_arrays(COLUMN, codes.astype("<u4"), len(codes), key)
    return (*arrays, *(int(arrays[name][-1]) for name in ("#base", "#values") if name in arrays))


def test_same_rows_and_secret_give_the_same_snapshot_id(tmp_path, monkeypatch):
    monkeypatch.setattr(thresholds, "_MAX_COVERED_ROW_COUNT", 0)
    batches, segment_counts = list(generate_batches(SCHEMA, 900, 0)), set()
    for secret in range(10):
        options = {"segment_row_count": 1000, "threshold_secret": bytes([secret])}
        [snapshot_id] = {write_snapshot(batches, SCHEMA, tmp_path, **options) for _ in range(3)}
        segment_counts.add(len(open_snapshot(tmp_path / snapshot_id).segments))
    assert segment_counts == {1, 2}


@pytest.mark.parametrize(
    ("period", "suffix"),
    [
        ([0, 0, 0, 7], "#values"),
        ([3, 5], "#values"),
        ([9_000_000, *range(199)], "#base"),
        ([*range(311_187, 311_387)], "#base"),
    ],
    ids=["sparse", "two defaults", "outliers", "two bases"],
)
def test_rows_that_shift_periodic_codes_do_not_change_their_form(period, suffix):
    codes = np.resize(period, ROW_COUNT)
    for secret in range(3):
        neighbors = (np.append(np.full(count, period[-1]), codes) for count in range(4))
        [form] = {describe_form(item, secret) for item in neighbors}
        assert suffix in form


@pytest.mark.parametrize(
    "period",
    [[0] * 43 + [*range(1, 58)], [3, 5], [9_000_000, *range(113)]],
    ids=["sparse", "two defaults", "outliers"],
)
def test_secret_decides_the_form_near_a_threshold(period):
    codes = np.resize(period, ROW_COUNT)
    assert len({describe_form(codes, secret) for secret in range(12)}) == 2
