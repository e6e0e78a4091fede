"""After new runs, an owner's next pull waits for its next report, for at most 15 ms."""

import asyncio
from unittest import mock

import pytest

from riverbend.node.waiters import Waiters
from riverbend.owner.leader.session import HubSession
from riverbend.protocol.hub_calls import OpenRun, PullWork, Report, Work
from tests.simulation.simulated_time import run_in_simulated_time

REPORT_REPLY_SECONDS = 1.0


def create_session(call_hub):
    """Return a session with fake collaborators, whose report builder has nothing to report."""
    node = mock.Mock(waiters=Waiters())
    node.hub.call = call_hub
    node.state.budgets.year = 1970
    with mock.patch("riverbend.owner.leader.session.Scheduler"):
        session = HubSession(node)
    session._reports = mock.Mock(is_truncated=False)
    session._reports.build_report.return_value = None
    session._reports.build_settlement.return_value = None
    return session


async def record_calls(run_count, news_milliseconds, report):
    """Return each call's type and time. The first pull gets run_count runs, the second no reply.

    The ledger changes at news_milliseconds, and the report builder then returns report.
    """
    loop, calls = asyncio.get_running_loop(), []
    replies = [Work([OpenRun(1, 30.0, None)] * run_count, [], 0, 0.0, 0.0, None)]

    async def call_hub(call, *_):
        calls.append((type(call), round(loop.time() * 1000)))
        if isinstance(call, Report):
            return await asyncio.sleep(REPORT_REPLY_SECONDS)
        return replies.pop() if replies else await loop.create_future()

    session = create_session(call_hub)
    tasks = [loop.create_task(session._pull_work()), loop.create_task(session._send_reports())]
    await asyncio.sleep(news_milliseconds / 1000)
    session._reports.build_report.return_value = report
    session._has_news.set()
    finished_tasks, _ = await asyncio.wait(tasks, timeout=2 * REPORT_REPLY_SECONDS)
    assert not finished_tasks
    return calls


@pytest.mark.parametrize(
    ("run_count", "news_milliseconds", "report", "expected_calls"),
    [
        pytest.param(1, 5, Report(1), [(Report, 5), (PullWork, 5)], id="report_ends_the_wait"),
        pytest.param(1, 40, Report(1), [(PullWork, 15), (Report, 40)], id="timeout_ends_the_wait"),
        pytest.param(1, 5, None, [(PullWork, 15)], id="change_without_a_report"),
        pytest.param(0, 5, Report(1), [(PullWork, 0), (Report, 5)], id="no_wait_without_runs"),
    ],
)
def test_the_time_of_the_second_pull(run_count, news_milliseconds, report, expected_calls):
    calls = run_in_simulated_time(record_calls(run_count, news_milliseconds, report))
    assert calls == [(PullWork, 0), *expected_calls]
