"""The batch period, and when a batch starts."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from riverbend.consensus.node import MAX_COMMAND_BYTES
from riverbend.hub.batching import Batcher
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.pacing import BatchPacer
from riverbend.hub.proposals import MAX_PROPOSED_ADMISSION_COUNT, BatchProposer
from riverbend.hub.state import commands
from riverbend.protocol.encoding import encode
from riverbend.transport.identity import RevocationList
from tests.hub.harness import HubHarness, build_run, wrap_document
from tests.hub.node_harness import VirtualTimeLoop


@pytest.mark.parametrize(
    ("run_count", "age_seconds", "utilization", "expected_seconds"),
    [
        (0, 0, 1, 0),
        (1, 3600, 1, 0.00015),
        (400, 1, 0.5, 0.001),
        (400, 1, 0.9, 0.009),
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
        proposer = BatchProposer(
            "hub-2", hub.state, deadlines, commit_command, lambda: 0, RevocationList
        )
        gateway = Batcher(proposer.admit_runs, 0)
        byte_count = admission.count_bytes()
        calls = [gateway.submit_input(admission, False, byte_count) for _ in range(600)]
        return await asyncio.gather(*calls)

    assert {entry.unfinished.id for entry in asyncio.run(submit_runs())} == {admission.run_id}
    assert max(command_sizes) < MAX_COMMAND_BYTES < sum(command_sizes)


def test_a_report_overtakes_a_backlog_of_admissions():
    hub, loop, admitted_counts = HubHarness().integrate(), VirtualTimeLoop(0), []
    run = build_run(hub.request_id)
    admissions = [commands.Admission.from_document(wrap_document(run), run, 0, 0)] * 100

    async def commit_command(command):
        await asyncio.sleep(0.01)
        admitted_counts.append(len(getattr(command, "admissions", ())))
        return hub.apply(command)

    async def submit_inputs():
        deadlines = Deadlines(hub.state, lambda: True, lambda: 0, b"")
        proposer = BatchProposer(
            "hub-2", hub.state, deadlines, commit_command, lambda: 0, RevocationList
        )
        backlog = asyncio.gather(*(proposer.admit_runs(admissions) for _ in range(50)))
        await asyncio.sleep(0.001)
        await proposer.commit_reports(encode(commands.ReportGroup(None, [hub.build_report("a")])))
        preceding_count = sum(admitted_counts)
        await backlog
        return preceding_count

    assert loop.run_until_complete(submit_inputs()) < 2 * MAX_PROPOSED_ADMISSION_COUNT + 200
    loop.close()
    assert sum(admitted_counts) == 5000
