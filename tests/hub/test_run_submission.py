import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.hub.catalog import Catalog
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.user_api import UserApi
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.hub_calls import SubmitRun
from tests.hub.test_hub_state import DATASETS, HubHarness
from tests.owner.state_harness import wrap_document


@pytest.mark.parametrize(("waited_milliseconds", "expected_seconds"), [(50_000, 950), (2**62, 900)])
def test_the_wait_before_admission_counts_up_to_a_tenth_of_the_deadline(
    waited_milliseconds, expected_seconds
):
    hub = HubHarness()
    for owner in "ab":
        hub.decide(owner, "approve")
    run = RunDocument(
        researcher="rika",
        request_id=hub.request_id,
        idempotency_key="key",
        parameters={},
        datasets=DATASETS,
        epsilon=10**6,
        deadline_milliseconds=1_000_000,
        partial_key=bytes(32),
    )
    node = mock.Mock(state=hub.state, catalog=Catalog(hub.state))
    node.config = SimpleNamespace(max_open_runs_per_owner=9, max_open_runs_per_researcher=9)
    node.commit_command = mock.AsyncMock(side_effect=hub.apply)

    async def submit_and_restart():
        await UserApi(node)._submit_run(None, SubmitRun(wrap_document(run), waited_milliseconds))
        hub.reopen()
        deadlines = Deadlines(node)
        deadlines.track_runs(hub.state.runs.running)
        return deadlines.get_remaining_seconds(run.compute_id())

    assert asyncio.run(submit_and_restart()) == pytest.approx(expected_seconds, abs=10)
