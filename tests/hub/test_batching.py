"""The batch period, and when a batch starts."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from riverbend.consensus.node import MAX_COMMAND_BYTES
from riverbend.hub.batching import Batcher
from riverbend.hub.blobs.format import BlobBuilder
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.gateway.reports import ReportApi
from riverbend.hub.messages import Feed
from riverbend.hub.pacing import BatchPacer
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state import commands
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Report
from tests.hub.harness import HubHarness, build_run, wrap_document
from tests.hub.node_harness import VirtualTimeLoop


@pytest.mark.parametrize(
    ("run_count", "age_seconds", "utilization", "expected_seconds"),
    [
        (0, 0, 1, 0),
        (1, 3600, 1, 0.00015),
        (400, 1, 0.5, 0.003),
        (400, 1, 0.9, 0.027),
        (400, 1, 1, 0.06),
        (400, 0.1, 1, 0.01),
        (20_000, 10, 1, 0.15),
    ],
)
def test_the_period_is_long_only_for_many_old_runs_on_a_busy_machine(
    run_count, age_seconds, utilization, expected_seconds
):
    state = SimpleNamespace(runs=SimpleNamespace(running=dict.fromkeys(range(run_count))))
    deadlines = SimpleNamespace(get_age_seconds=lambda _: age_seconds)
    times = [0]
    pacer = BatchPacer(state, deadlines, lambda: utilization, lambda: times[-1])
    times.append(1)
    assert pacer.compute_period() == pytest.approx(expected_seconds)
    pacer.record_commit(1.2)
    assert pacer.compute_period() == pytest.approx(min(0.3, run_count * 0.00015, age_seconds / 10))


@pytest.mark.parametrize(
    ("sync_seconds", "expected"), [(0.5, [[0], [1, 1.002]]), (0.005, [[0], [1], [1.002]])]
)
def test_close_inputs_share_only_a_slow_sync(sync_seconds, expected):
    loop, batches = VirtualTimeLoop(0), []

    async def process_batch(values):
        batches.append(values)
        await asyncio.sleep(sync_seconds)
        return values

    async def submit_inputs():
        batcher = Batcher(process_batch, 0, 1, has_commit_delay=True)
        for time in (0, 1, 1.002):
            loop.call_later(time, batcher.submit_input, time, True)
        await asyncio.sleep(30)

    loop.run_until_complete(submit_inputs())
    loop.close()
    assert batches == expected


def test_a_batch_starts_at_once_when_idle_and_early_for_an_urgent_input():
    loop, batches = VirtualTimeLoop(0), []

    async def process_batch(values):
        batches.append((round(loop.time(), 1), values))
        return values

    async def submit_inputs():
        batcher = Batcher(process_batch, 10)
        for time, is_urgent in [(0, False), (1, False), (2, False), (10.5, False), (11, True)]:
            loop.call_later(time, batcher.submit_input, time, is_urgent)
        await asyncio.sleep(30)

    loop.run_until_complete(submit_inputs())
    loop.close()
    assert batches == [(0, [0]), (10, [1, 2]), (12, [10.5, 11])]


def test_synchronized_batchers_start_their_batches_together():
    loop, batches = VirtualTimeLoop(0), []

    async def process_batch(values):
        batches.append((round(loop.time(), 1), values))
        return values

    async def submit_inputs():
        first, second = Batcher(process_batch, 10), Batcher(process_batch, 10)
        first.synchronize_batches(second)
        for time, batcher in [(0, first), (1, second), (10.5, second), (11, first)]:
            loop.call_later(time, batcher.submit_input, time, time == 11)
        await asyncio.sleep(30)

    loop.run_until_complete(submit_inputs())
    loop.close()
    assert batches == [(0, [0]), (10, [1]), (12, [11]), (12, [10.5])]


def test_a_backlog_of_large_admissions_is_split_into_commands_that_fit_the_log():
    hub, command_sizes = HubHarness().integrate(), []
    run = replace(build_run(hub.request_id), parameters={"codes": ["x" * 200] * 300})
    admission = commands.Admission.from_document(wrap_document(run), run, 0, 0)

    async def commit_command(command):
        command_sizes.append(len(encode(command)))
        return hub.apply(command)

    async def submit_runs():
        deadlines = Deadlines(hub.state, lambda: True, lambda: 0, b"")
        proposer = BatchProposer("hub-2", hub.state, deadlines, commit_command, lambda: 0)
        gateway = Batcher(proposer.admit_runs, 0)
        byte_count = admission.count_bytes()
        calls = [gateway.submit_input(admission, False, byte_count) for _ in range(600)]
        return await asyncio.gather(*calls)

    assert {entry.unfinished.id for entry in asyncio.run(submit_runs())} == {admission.run_id}
    assert max(command_sizes) < MAX_COMMAND_BYTES < sum(command_sizes)


async def test_reports_are_urgent_until_budgets_show_that_the_window_has_room():
    urgencies = []

    async def commit_reports(call):
        urgencies.append(call.is_urgent)
        return [[]]

    link = SimpleNamespace(handlers={Feed: []}, call=commit_reports)
    api = ReportApi(link, SimpleNamespace(create_builder=lambda **_: BlobBuilder(1)))
    status = BudgetStatus("a/visits", 2026, Policy(100, escrow_allowance=0))
    for owner, held_charges in [("a", []), ("a", [1]), ("a", []), ("b", []), ("a", [0]), ("a", [])]:
        budgets = [replace(status, held=charge) for charge in held_charges]
        await api.apply_report(SimpleNamespace(group=owner), Report(1, budgets=budgets))
    assert urgencies == [False, True, True, False, False, False]
