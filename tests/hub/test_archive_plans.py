"""An archive is one message, so a large result shares its archive with nothing."""

from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.hub.blobs.format import Extent
from riverbend.hub.maintenance_api import MaintenanceApi


@pytest.mark.parametrize(
    ("byte_counts", "expected_run_count", "expected_receipt_count"),
    [([7_700_000, 128_000_000], 1, 1), ([128_000_000, 100], 1, 0), ([100, 100], 2, 1)],
)
async def test_a_large_run_is_archived_alone(
    byte_counts, expected_run_count, expected_receipt_count
):
    runs = [SimpleNamespace(signed=b"", partials=[Extent(1, 0, count)]) for count in byte_counts]
    state = mock.MagicMock()
    state.runs.count_archivable_runs.return_value = len(runs)
    state.runs.iterate_archivable_runs.return_value = runs
    state.receipts.list_oldest.return_value = [(1, "a", Extent(2, 0, 8_000_000))]
    api = MaintenanceApi(mock.Mock(), state, mock.Mock(), mock.Mock(), archive_run_count=1)
    plan = await api._plan_archive(None, None)
    assert (plan.runs, len(plan.receipts)) == (runs[:expected_run_count], expected_receipt_count)


async def test_an_archive_waits_for_the_last_runs_of_a_burst():
    state = mock.MagicMock()
    state.runs.count_archivable_runs.return_value = 1
    state.receipts.count_recent.return_value = 0
    api = MaintenanceApi(mock.Mock(), state, mock.Mock(), mock.Mock(), archive_run_count=1)
    for open_count, is_due in [(3, True), (50, False), (3, False), (0, True)]:
        state.runs.running = range(open_count)
        assert api._is_archive_due() == is_due
