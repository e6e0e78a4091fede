"""In a backlog every admission is applied late, and each exchange lists every open run."""

import asyncio
from types import SimpleNamespace

import pytest

from riverbend.hub.deadline_exchange import DeadlineExchange
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.state.commands import ShareDeadlines
from tests.hub.harness import STORE, HubHarness
from tests.hub.test_silence_monitor import admit_runs, loop

__all__ = ["loop"]


@pytest.mark.parametrize(
    ("run_count", "is_replayed", "expected_count"),
    [(10, False, 9), (5000, False, 4), (5000, True, 9)],
)
def test_late_admissions_start_exchanges_at_a_bounded_cost(
    loop, run_count, is_replayed, expected_count
):
    hub, request_times = HubHarness().integrate(), []
    runs = admit_runs(hub, run_count)

    async def track_late_runs():
        async def commit_command(command):
            request_times.append(loop.time())
            is_backlog = run_count > 1000 and not is_replayed and len(request_times) > 1
            assert command.is_for_leader == is_backlog
            exchange.handle_command(command)

        deadlines = Deadlines(hub.state, lambda: True, lambda: 10**6, b"")
        proposer = SimpleNamespace(
            session=STORE, get_incarnation=lambda: 1, open_store=lambda: asyncio.sleep(0)
        )
        exchange = DeadlineExchange(deadlines, proposer, commit_command)
        task = asyncio.create_task(exchange.exchange_times())
        for run in runs:
            deadlines.track_run(run, is_replayed)
        for _ in range(90):
            deadlines.track_run(runs[0], is_replayed)
            await asyncio.sleep(0.1)
        task.cancel()

    loop.run_until_complete(track_late_runs())
    assert request_times[0] < 0.1
    assert len(request_times) == expected_count


@pytest.mark.parametrize(("run_count", "expected_seconds"), [(10, 0.04), (500, 2), (5000, 9)])
def test_a_backlog_postpones_the_exchange_for_up_to_a_third_of_the_deadline(
    loop, run_count, expected_seconds
):
    hub = HubHarness().integrate()
    runs, unix_milliseconds = admit_runs(hub, run_count), [0]

    async def measure_delay():
        deadlines = Deadlines(hub.state, lambda: True, lambda: unix_milliseconds[0], b"")
        exchange = DeadlineExchange(deadlines, None, None)
        for run in runs:
            run.admitted_at, run.deadline_milliseconds = 0, 30_000
            unix_milliseconds[0] = 1000 * (run is runs[-1])
            deadlines.track_run(run, is_replayed=False)
        start_time = loop.time()
        await exchange._has_work.wait()
        return loop.time() - start_time

    assert loop.run_until_complete(measure_delay()) == pytest.approx(expected_seconds, abs=0.01)


@pytest.mark.parametrize("is_leader", [False, True])
def test_only_the_leader_answers_the_request_of_a_large_backlog(loop, is_leader):
    hub, commands = HubHarness().integrate(), []
    (run,) = admit_runs(hub, 1)

    async def commit_command(command):
        commands.append(command)

    async def handle_request():
        deadlines = Deadlines(hub.state, lambda: is_leader, lambda: run.admitted_at, b"")
        proposer = SimpleNamespace(
            session=None, get_incarnation=lambda: 1, open_store=lambda: asyncio.sleep(0)
        )
        exchange = DeadlineExchange(deadlines, proposer, commit_command)
        task = asyncio.create_task(exchange.exchange_times())
        deadlines.track_run(run, is_replayed=False)
        exchange.handle_command(ShareDeadlines(STORE, True, [], is_for_leader=True))
        await asyncio.sleep(1)
        task.cancel()

    loop.run_until_complete(handle_request())
    assert [len(command.remaining_milliseconds) for command in commands] == [1] * is_leader
