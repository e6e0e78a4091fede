"""A busy hub proposes the admissions of one period together, and a quiet hub delays none."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.hub.user_api import UserApi
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.hub_calls import SubmitRun
from tests.hub.test_hub_state import DATASETS, HubHarness
from tests.owner.state_harness import wrap_document
from tests.simulation.simulated_time import run_in_simulated_time

ARRIVAL_MILLISECONDS = [1, 10, 24, 26, 49, 80]


def record_admissions(open_run_count):
    """Return the time of each arrival's proposal in milliseconds, and the proposed commands."""
    node = mock.Mock(state=HubHarness().state)
    node.config = SimpleNamespace(max_open_runs_per_owner=99, max_open_runs_per_researcher=99)
    node.state.runs.running.update(dict.fromkeys(map(str, range(open_run_count))))

    async def commit_command(command):
        return asyncio.get_running_loop().time() * 1000, command

    async def admit_run(api, arrival_milliseconds):
        run = RunDocument(
            researcher="rika",
            request_id="0" * 64,
            idempotency_key=str(arrival_milliseconds),
            parameters={},
            datasets=DATASETS,
            epsilon=1,
            deadline_milliseconds=30_000,
            partial_key=bytes(32),
        )
        await asyncio.sleep(arrival_milliseconds / 1000)
        return await api._admit_run(SubmitRun(wrap_document(run)), run)

    async def admit_runs():
        api = UserApi(node)
        return await asyncio.gather(*(admit_run(api, time) for time in ARRIVAL_MILLISECONDS))

    node.commit_command = commit_command
    return zip(*run_in_simulated_time(admit_runs()), strict=True)


def test_with_31_open_runs_each_admission_is_proposed_on_arrival():
    proposal_milliseconds, _ = record_admissions(open_run_count=31)
    assert proposal_milliseconds == pytest.approx(ARRIVAL_MILLISECONDS, abs=0.1)


def test_with_32_open_runs_admissions_are_proposed_at_the_end_of_their_period():
    proposal_milliseconds, _ = record_admissions(open_run_count=32)
    assert proposal_milliseconds == pytest.approx([25, 25, 25, 50, 50, 100], abs=0.1)


def test_the_wait_for_the_end_of_the_period_counts_toward_the_deadline():
    _, commands = record_admissions(open_run_count=32)
    waited_milliseconds = [command.waited_milliseconds for command in commands]
    assert waited_milliseconds == [24, 15, 1, 24, 1, 20]
