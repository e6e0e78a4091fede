"""The window of outstanding reports, and the order of their retries."""

import asyncio
import contextlib
import datetime
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.owner.leader import reports
from riverbend.owner.leader.escrow_window import EscrowWindow
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.link_estimator import LinkEstimator
from riverbend.owner.leader.uploads import EnvelopeUploader
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.hub_calls import Report
from riverbend.system.errors import OverloadedError
from tests.owner.state_harness import DATASET, SENDER, UNIT, OwnerHarness


class ScriptedHub:
    """Leaves each attempt unanswered until the test completes replies[number]."""

    def __init__(self):
        self.now = 0.0
        self.replies = {}
        self._numbers = []

    def call(self, report, *_):
        self._numbers.append(report.number)
        self.replies[report.number] = asyncio.Future()
        return self.replies[report.number]

    def refuse_report(self, number):
        self.replies[number].set_exception(OverloadedError("an earlier report is not applied"))

    async def take_numbers(self):
        """Let the stream become idle, and return the reports that it sent since the last call."""
        for _ in range(50):
            await asyncio.sleep(0)
        numbers, self._numbers = self._numbers, []
        return numbers


@contextlib.asynccontextmanager
async def open_stream(window_size):
    """Yield the hub of a stream that always has something to report, and never retries by time."""
    hub = ScriptedHub()
    link = HubLink(hub)
    link.window_size, link.get_time = window_size, lambda: hub.now
    link.tasks = SimpleNamespace(create_task=asyncio.create_task)
    state = mock.Mock(debits=SimpleNamespace(outbox={}))
    needs_report = asyncio.Event()
    queue = mock.Mock(needs_report=needs_report, resume_work=needs_report.set, verdicts={})
    queue.window, queue.is_window_full.return_value = EscrowWindow(state), False
    receipts = mock.Mock(position=0, is_awaited=False, is_behind=lambda: False)
    budgets = [BudgetStatus("a/visits", 2027, Policy())]
    receipts.build_report = lambda session, number, _: Report(session, number, budgets=budgets)
    with mock.patch.object(reports, "_RETRY_SECONDS", 3600):
        stream = reports.ReportStream(
            state, link, 1, queue, receipts, EnvelopeUploader(link, mock.Mock())
        )
        task = asyncio.create_task(stream.send_reports())
        assert await hub.take_numbers() == list(range(1, window_size + 1))
        yield hub
        task.cancel()


@pytest.mark.parametrize(
    ("window_size", "reply_seconds", "expected_numbers"),
    [(3, 0.08, [4, 5, 6]), (3, 0.5, [4]), (1, 0.08, [2])],
)
def test_only_a_distant_hub_that_replies_quickly_gets_more_reports_than_pulls(
    window_size, reply_seconds, expected_numbers
):
    async def answer_first_report():
        async with open_stream(window_size) as hub:
            hub.now = reply_seconds
            hub.replies[1].set_result([])
            return await hub.take_numbers()

    assert asyncio.run(answer_first_report()) == expected_numbers


def test_refused_reports_are_repeated_in_order_once_their_predecessor_is_answered():
    async def refuse_reports():
        async with open_stream(4) as hub:
            for number in (4, 2, 3):
                hub.refuse_report(number)
                assert await hub.take_numbers() == []
            hub.replies[1].set_result([])
            assert await hub.take_numbers() == [2, 3, 4]
            for number in (2, 3, 4):
                hub.refuse_report(number)
            assert await hub.take_numbers() == []

    asyncio.run(refuse_reports())


def build_claims(owner, **fields):
    link = mock.Mock(get_time=lambda: 0.0, estimator=LinkEstimator())
    queue = mock.Mock(verdicts={}, window=EscrowWindow(owner.state))
    queue.sender.id = SENDER
    queue.sender.may_have_left.return_value = False
    receipts = mock.Mock(position=owner.state.ledger.position)
    claims, _ = reports.ReportStream(
        owner.state, link, 1, queue, receipts, EnvelopeUploader(link, mock.Mock()), **fields
    )._build_claims()
    return list(claims.values())


@pytest.mark.parametrize(("day_offset", "has_envelope"), [(-1, True), (0, False)])
def test_a_waiting_envelope_expires_by_the_day_of_the_leader(day_offset, has_envelope):
    owner = OwnerHarness()
    owner.integrate(expires_on=datetime.date(2027, 1, 3))
    assert owner.hold("run") == "held"
    day = owner.state.governance.requests[owner.request_id, DATASET].expiry_day + day_offset
    (claim,) = build_claims(owner, get_latest_day=lambda: day)
    assert bool(claim.partial) == has_envelope


def test_no_envelope_overtakes_one_that_waits_for_the_window():
    owner = OwnerHarness()
    owner.integrate()
    for run_id, epsilon in {"first": 1000, "large": UNIT * 6 // 10, "later": 1000}.items():
        assert owner.hold(run_id, epsilon) == "held"
    assert [claim.run_id for claim in build_claims(owner)] == ["first"]


@pytest.mark.parametrize(("byte_count", "expected"), [(2000, True), (50_000, False)])
def test_only_a_large_outstanding_envelope_prevents_a_new_measurement(byte_count, expected):
    estimator = LinkEstimator()
    estimator.record_report(0, 3, 47_000)
    estimator.outstanding_byte_count = byte_count
    assert estimator.may_send_padding(now=0) == expected


@pytest.mark.parametrize(("seconds", "has_grown"), [(0.8, True), (4.2, False)])
def test_padding_grows_past_slow_start_but_not_on_a_slow_link(seconds, has_grown):
    estimator, envelope_byte_count = LinkEstimator(), 2_000_000
    estimator.record_report(0, 0.2, 0)
    byte_count = estimator.choose_padding_bytes(envelope_byte_count)
    estimator.record_report(1, 1 + seconds, byte_count)
    estimator.record_padding(seconds, 1 + seconds)
    assert estimator.may_send_padding(1 + seconds) == has_grown
    assert (estimator.choose_padding_bytes(envelope_byte_count) > byte_count) == has_grown


@pytest.mark.parametrize(("transit_seconds", "expected_count"), [(0.03, 2), (0.45, 7)])
def test_only_a_slow_hub_and_no_slow_link_limits_the_reports_to_two(
    transit_seconds, expected_count
):
    async def count_outstanding_reports():
        async with open_stream(7) as hub:
            durations = {"report_seconds": 0.5, "transit_seconds": transit_seconds}
            with mock.patch.multiple(LinkEstimator, **durations):
                hub.now = 0.5
                for reply in hub.replies.values():
                    reply.set_result([])
                return len(await hub.take_numbers())

    assert asyncio.run(count_outstanding_reports()) == expected_count
