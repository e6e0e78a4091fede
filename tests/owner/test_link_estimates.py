"""What a session concludes from the durations of its calls."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import pytest

from riverbend.hub.gateway.pulls import _select_runs, _Stream
from riverbend.hub.messages import OpenedRun
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.pulls import PullStream
from riverbend.protocol.hub_calls import PullWork
from riverbend.system.errors import UnavailableError


class ScriptedLink(HubLink):
    def __init__(self):
        self.now, self.transfer_time = 0.0, -math.inf
        endpoint = SimpleNamespace(get_transfer_expiry_time=lambda: self.transfer_time)
        super().__init__(
            SimpleNamespace(endpoints=[endpoint], has_responsive_endpoint=lambda: True)
        )
        self.get_time = lambda: self.now

    def complete_calls(self, seconds, concurrent_count=1, has_report=False):
        sent_at = self.now
        self.now += seconds
        for _ in range(concurrent_count):
            self.estimator.record_pull(sent_at, sent_at, self.now, self.is_narrow())
            self.record_answer(sent_at)
        if has_report:
            self.estimator.record_report(sent_at, self.now, 0)


@pytest.fixture
def link():
    async def create_link():
        return ScriptedLink()

    link = asyncio.run(create_link())
    link.complete_calls(0.002, has_report=True)
    return link


def test_the_replies_that_one_pause_has_delayed_are_not_fresh(link):
    link.complete_calls(20, concurrent_count=8, has_report=True)
    assert not link.is_hub_fresh()
    assert link.list_problems(silence_seconds=0) == link.list_warnings() == []


@pytest.mark.parametrize(("seconds", "expected"), [(0.05, 0.002), (1.1, 1.1)])
def test_only_a_large_and_lasting_rise_counts_as_distance(link, seconds, expected):
    for _ in range(200):
        link.complete_calls(seconds)
    assert link.is_hub_fresh()
    assert link.estimator.round_trip_seconds == pytest.approx(expected)


def test_the_queue_of_a_narrow_link_does_not_enlarge_its_downloads(link):
    for _ in range(20):
        link.transfer_time = link.now
        link.estimator.record_download(32_000, link.now, link.now + 1)
        link.complete_calls(1)
    assert link.estimator.round_trip_seconds == 0.002
    assert link.compute_download_bytes(0.5, 2**15) == pytest.approx(16_000)


@pytest.mark.parametrize(("seconds", "expected_counts"), [(1.1, (0, 0)), (3, (1, 0)), (8, (1, 1))])
def test_a_link_that_is_too_slow_for_runs_is_named(link, seconds, expected_counts):
    for _ in range(2):
        link.complete_calls(seconds, has_report=True)
    warnings, problems = link.list_warnings(), link.list_problems(silence_seconds=2 * seconds)
    assert (len(warnings), len(problems)) == expected_counts
    assert all(f"deadline of over {4 * seconds} s" in text for text in warnings + problems)


@pytest.mark.parametrize(
    ("max_byte_count", "min_remaining_seconds", "expected"),
    [(1000, 9, [1, 2, 3, 4, 5]), (200, 0, [1, 2]), (200, 2.5, [3, 4]), (200, 9, [5])],
)
def test_only_a_backlog_makes_a_pull_skip_late_runs(
    max_byte_count, min_remaining_seconds, expected
):
    stream = _Stream(runs={number: OpenedRun(number, number, bytes(100)) for number in range(1, 6)})
    call = PullWork(
        0, 0, 0, max_byte_count=max_byte_count, min_remaining_seconds=min_remaining_seconds
    )
    page, deferred = _select_runs(stream, call, now=0)
    assert [run.sequence for run in page] == expected and not deferred


def test_a_large_envelope_is_not_timely_until_the_upload_rate_is_measured(link):
    estimator, envelope_bytes = link.estimator, 1_800_000
    estimator.record_report(0, 0.02, 500)
    assert estimator.estimate_delivery_seconds(500) < 0.1
    assert estimator.estimate_delivery_seconds(envelope_bytes) > 30
    assert estimator.may_send_padding(1)
    estimator.record_report(1, 1.03, 2**17)
    assert estimator.estimate_delivery_seconds(envelope_bytes) < 1


def test_a_round_trip_above_the_first_timeout_is_measured(link):
    async def call_hub(call, timeout_seconds, *_):
        link.now += min(timeout_seconds, round_trip_seconds)
        if timeout_seconds < round_trip_seconds:
            raise UnavailableError("the call has timed out")
        return SimpleNamespace(waited_seconds=0, runs=[], closures=None)

    async def send_pulls():
        for _ in range(4):
            with contextlib.suppress(UnavailableError):
                await pulls._send_pull()

    link.client.call, pulls = call_hub, PullStream(link, 1, 0, None)
    for round_trip_seconds in (9, 0.01):
        asyncio.run(send_pulls())
        assert link.estimator.transit_seconds == pytest.approx(round_trip_seconds)
    assert pulls._timeout_seconds == 4


def test_a_burst_that_a_shaper_passes_allows_no_large_message(link):
    estimator = link.estimator
    estimator.record_upload(2**14, 0.002, is_full=True)
    assert estimator.compute_slice_bytes() == estimator.compute_report_bytes() == 2**17
    for expected in (2**19, 2**21):
        estimator.record_upload(estimator.compute_slice_bytes(), 0.01, is_full=True)
        assert estimator.compute_slice_bytes() == expected
    link.complete_calls(11)
    assert estimator.compute_slice_bytes() == estimator.compute_report_bytes() == 2**17


def test_a_late_report_lowers_the_rate_although_it_was_not_full(link):
    estimator = link.estimator
    estimator.record_upload(2**21, 0.01, is_full=True)
    assert estimator.compute_report_bytes() > 960_000
    estimator.record_upload(960_000, 15, is_full=False)
    assert estimator.compute_report_bytes() == pytest.approx(64_000, rel=0.01)
