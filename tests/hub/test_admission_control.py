import collections
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from riverbend import OverloadedError
from riverbend.hub.admission import (
    MAX_DELAYED_RUN_COUNT,
    UNTIMED_RUN_COUNT,
    AdmissionControl,
    Overload,
    Undecided,
)
from riverbend.node.counts import decrement_count
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import OwnerLoad
from tests.hub.harness import build_run
from tests.owner.state_harness import wrap_document


class Hub:
    """One owner's queue, and the admission control that watches it."""

    def __init__(self):
        self.inbox, self.now = {}, 1.0
        self._sequences = itertools.count(1)
        runs = SimpleNamespace(
            running=self.inbox,
            inboxes={"a": self.inbox, "b": {}},
            running_counts=collections.Counter(),
        )
        self.loads, self.silent_owners = {"a": OwnerLoad()}, set()
        self._state = SimpleNamespace(
            runs=runs, answer_counts=collections.Counter(), owner_loads=self.loads
        )
        self.running_counts = runs.running_counts
        config = SimpleNamespace(max_open_runs_per_owner=2000, max_open_runs_per_researcher=1000)
        self.control = AdmissionControl(
            config, self._state, lambda: self.now, lambda: 1, self.silent_owners.__contains__
        )

    def add_runs(self, count, researcher=None):
        """By default, each run has a researcher of its own."""
        for sequence in itertools.islice(self._sequences, count):
            self.inbox[sequence] = SimpleNamespace(
                sequence=sequence, researcher=researcher or sequence
            )
            self.running_counts[researcher or sequence] += 1

    def answer_runs(self, count, duration_seconds):
        self.now += duration_seconds
        self._state.answer_counts["a"] += count
        for key in list(self.inbox)[:count]:
            decrement_count(self.running_counts, self.inbox.pop(key).researcher)

    def delay_runs(self):
        for _ in range(MAX_DELAYED_RUN_COUNT):
            assert isinstance(self.assess_run(), Undecided)

    def assess_run(self, deadline_seconds=30, owners=("a", "b"), is_check=False, allows_reuse=True):
        run = SimpleNamespace(
            allows_reuse=allows_reuse,
            is_counted=not is_check,
            signed=encode(wrap_document(replace(build_run("id"), is_check=is_check))),
            run_id=next(self._sequences),
            researcher="rika",
            owners=owners,
            deadline_milliseconds=1000 * deadline_seconds,
        )
        obstacle = self.control.reserve_capacity(run)
        if obstacle is None:
            self.control.release_capacity([run])
        return self.control.build_refusal(obstacle) if isinstance(obstacle, Overload) else obstacle


@pytest.fixture
def hub():
    hub = Hub()
    hub.add_runs(1000)
    assert isinstance(hub.assess_run(), Undecided)
    return hub


def test_a_burst_is_admitted_whatever_the_speed():
    hub = Hub()
    hub.add_runs(UNTIMED_RUN_COUNT - 1)
    assert hub.assess_run() is None
    hub.answer_runs(1, 10)
    assert hub.assess_run() is None


def test_a_slow_owner_refuses_only_the_runs_that_it_would_make_late(hub):
    hub.answer_runs(25, 0.5)
    hub.delay_runs()
    assert isinstance(hub.assess_run(), Undecided)
    hub.answer_runs(75, 1.5)
    refusal = hub.assess_run()
    assert isinstance(refusal, OverloadedError)
    assert "a needs about 18 s for its 900 open runs" in str(refusal)
    assert hub.assess_run(deadline_seconds=40) is hub.assess_run(owners=["b"]) is None
    hub.answer_runs(round(50 * refusal.retry_after_seconds), refusal.retry_after_seconds)
    assert hub.assess_run() is None


def test_a_flood_is_refused_after_half_a_second_of_measurement(hub):
    hub.answer_runs(30, 0.5)
    hub.delay_runs()
    assert hub.assess_run().retry_after_seconds == pytest.approx(71 / 60, abs=0.05)


def test_a_backlog_of_the_hub_is_not_taken_for_a_slow_owner(hub):
    hub.answer_runs(40, 2)
    hub.delay_runs()
    hub.control.record_commit(1.5)
    assert isinstance(hub.assess_run(), Undecided)
    hub.answer_runs(40, 2)
    assert isinstance(hub.assess_run(), OverloadedError)


def test_a_saturated_hub_with_commits_below_a_second_refuses_no_run_that_fits(hub):
    hub.answer_runs(40, 2)
    hub.delay_runs()
    hub.control.record_commit(0.9)
    verdict = hub.assess_run()
    # The burst has arrived, so the hub has time for the answers.
    hub.answer_runs(len(hub.inbox), 1)
    assert not isinstance(verdict, OverloadedError)


def test_a_fast_owner_takes_runs_at_once_up_to_the_fixed_limit(hub):
    hub.answer_runs(30, 0.01)
    assert isinstance(hub.assess_run(), Undecided)
    hub.answer_runs(170, 0.2)
    hub.add_runs(1199)
    assert hub.assess_run() is None
    hub.add_runs(1)
    assert "2000 open runs, the limit" in str(hub.assess_run())


def test_a_run_waits_through_an_owners_first_second(hub):
    hub.answer_runs(2, 0.9)
    assert isinstance(hub.assess_run(), Undecided)
    hub.answer_runs(90, 0.1)
    assert hub.assess_run() is None


def test_a_few_runs_wait_five_seconds_for_a_slow_start(hub):
    hub.answer_runs(10, 3)
    assert isinstance(hub.assess_run(), Undecided)
    hub.answer_runs(10, 5)
    assert isinstance(hub.assess_run(), OverloadedError)


def test_refused_runs_that_return_at_their_retry_times_just_fit(hub):
    hub.answer_runs(100, 2)
    hub.delay_runs()
    retry_times = [hub.now + hub.assess_run().retry_after_seconds for _ in range(200)]
    for retry_time in retry_times:
        hub.answer_runs(round(50 * (retry_time - hub.now)), retry_time - hub.now)
        assert hub.assess_run() is None
        hub.add_runs(1)
        assert len(hub.inbox) > UNTIMED_RUN_COUNT - 10


@pytest.mark.parametrize("commit_seconds", [0.01, 1.5])
def test_a_flood_is_refused_at_once_by_the_queue_time_that_its_owner_reports(commit_seconds):
    hub = Hub()
    hub.add_runs(400, "rika")
    hub.loads["a"] = OwnerLoad(400, 20_000)
    hub.control.record_commit(commit_seconds)
    assert hub.assess_run(deadline_seconds=60) is None
    hub.delay_runs()
    refusal = hub.assess_run()
    assert "a needs at least 20 s" in str(refusal)
    assert refusal.retry_after_seconds == pytest.approx(15.5, abs=0.2)
    assert isinstance(hub.assess_run(deadline_seconds=60), OverloadedError)
    assert hub.assess_run(deadline_seconds=150) is None


def test_the_reported_queue_of_one_researcher_refuses_no_run_of_another():
    hub = Hub()
    hub.add_runs(400, "other")
    hub.loads["a"] = OwnerLoad(400, 60_000)
    assert hub.assess_run() is None


@pytest.mark.parametrize("backlog_count", [850, 1000])
@pytest.mark.parametrize("researcher_count", [0, 150])
def test_the_costly_backlog_of_one_researcher_refuses_no_run_of_another(
    backlog_count, researcher_count
):
    hub = Hub()
    hub.add_runs(backlog_count, "other")
    hub.add_runs(20, "rika")
    hub.add_runs(researcher_count)
    hub.loads["a"] = OwnerLoad(len(hub.inbox), 3_000_000)
    for _ in range(3):
        assert hub.assess_run() is None
        hub.answer_runs(1, 3)


@pytest.mark.parametrize("researcher", ["rika", None])
def test_the_costly_backlog_of_one_researcher_refuses_no_burst_of_others(researcher):
    hub = Hub()
    hub.add_runs(1000, "other")
    hub.loads["a"] = OwnerLoad(1000, 3_000_000)
    for _ in range(500):
        assert hub.assess_run() is None
        hub.add_runs(1, researcher)


def test_an_owner_that_reports_without_answering_is_not_taken_for_a_silent_one(hub):
    hub.running_counts["rika"], hub.loads["a"] = 900, OwnerLoad(900, 60_000)
    hub.answer_runs(0, 4)
    hub.delay_runs()
    assert isinstance(hub.assess_run(), OverloadedError)


def test_a_silent_owner_causes_no_refusal(hub):
    hub.silent_owners.add("a")
    hub.answer_runs(0, 2)
    assert isinstance(hub.assess_run(), Undecided)
    hub.answer_runs(0, 1)
    assert hub.assess_run() is None


def test_idle_time_between_bursts_does_not_count_as_slowness(hub):
    hub.answer_runs(1000, 3600)
    hub.add_runs(1000)
    assert isinstance(hub.assess_run(), Undecided)


def test_an_owner_that_slows_down_loses_its_earlier_credit(hub):
    for count in [500] * 10 + [20] * 9:
        hub.answer_runs(count, 1)
        hub.add_runs(count)
        verdict = hub.assess_run()
        assert count == 20 or verdict is None
    assert isinstance(verdict, OverloadedError)


def test_an_owner_that_fell_silent_between_two_submissions_causes_no_refusal(hub):
    hub.answer_runs(1, 1)
    hub.control.record_answers()
    hub.silent_owners.add("a")
    hub.answer_runs(0, 15)
    assert hub.assess_run() is None


def test_a_run_counts_once_while_its_reply_or_its_hedged_copy_is_outstanding():
    hub = Hub()
    for run_id in range(1, UNTIMED_RUN_COUNT):
        run = SimpleNamespace(
            run_id=run_id, researcher="rika", owners=["a"], deadline_milliseconds=1, is_counted=True
        )
        assert hub.control.reserve_capacity(run) is hub.control.reserve_capacity(run) is None
        hub.add_runs(1)
        hub.control.release_run(run_id)
        assert hub.control.reserve_capacity(run) is None
    assert hub.assess_run() is None


def test_a_long_queue_delays_no_check_below_the_limit_of_open_runs(hub):
    hub.answer_runs(30, 3)
    assert hub.assess_run(deadline_seconds=0.001) is not None
    assert hub.assess_run(deadline_seconds=0.001, is_check=True) is None
    hub.add_runs(1100)
    assert isinstance(hub.assess_run(is_check=True), OverloadedError)
