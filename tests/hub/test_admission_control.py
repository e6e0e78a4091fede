"""Admission control in virtual time, against an owner that works in arrival order."""

import collections
import itertools
from types import SimpleNamespace

import pytest

from riverbend import OverloadedError
from riverbend.hub.admission import (
    MAX_WAITED_SHARE,
    UNTIMED_RUN_COUNT,
    AdmissionControl,
    Overload,
    Undecided,
)
from riverbend.hub.state.run import Phase
from riverbend.node.counts import decrement_count
from riverbend.protocol.hub_calls import OwnerLoad

TICK_SECONDS = 0.02


class Hub:
    """The queue of the owner a, and the admission control that watches it. b is always idle."""

    def __init__(self, run_seconds=0.001, reported_seconds=None):
        self.inbox, self.now, self.silent_owners = {}, 1.0, set()
        # By request id: how long the owner really needs for one run.
        self.run_seconds = {"request": run_seconds}
        self.waits, self.refusal_waits, self._waiting_runs = [], [], []
        self._numbers, self._credit_seconds = itertools.count(), 0.0
        runs = SimpleNamespace(
            running=self.inbox,
            inboxes={"a": self.inbox, "b": {}},
            running_counts=collections.Counter(),
        )
        self._state = SimpleNamespace(
            runs=runs,
            answer_counts=collections.Counter(),
            owner_loads=collections.defaultdict(OwnerLoad),
            escrow_windows={},
            prices=SimpleNamespace(prices={}),
            ballots=SimpleNamespace(researcher_counts=collections.Counter()),
        )
        config = SimpleNamespace(max_open_runs_per_owner=20_000, max_open_runs_per_researcher=1000)
        self.control = AdmissionControl(
            config, self._state, lambda: self.now, lambda: 1, self.silent_owners.__contains__
        )
        self.report_costs(request=reported_seconds or run_seconds)

    def report_costs(self, **seconds):
        costs = {name: round(1e6 * item) for name, item in seconds.items()}
        self._state.owner_loads["a"] = OwnerLoad(cost_microseconds=costs)
        self.control.backlogs.record_report("a")

    def build_run(self, researcher=None, deadline_seconds=30, request_id="request", owners="ab"):
        """By default, each run has a researcher of its own."""
        run_id = str(next(self._numbers))
        return SimpleNamespace(
            id=run_id,
            run_id=run_id,
            request_id=request_id,
            researcher=researcher or run_id,
            owners=list(owners),
            deadline_milliseconds=1000 * deadline_seconds,
            waited_milliseconds=0,
            submission_time=self.now,
            terms=SimpleNamespace(request_id=request_id, epsilon=1),
            phase=Phase.RUNNING,
        )

    def open_run(self, run):
        self.inbox[run.id] = self._state.prices.prices[run.id] = run
        self._state.runs.running_counts[run.researcher] += 1
        self.control.record_run_change(run)

    def add_runs(self, count, *arguments, **options):
        for _ in range(count):
            self.open_run(self.build_run(*arguments, **options))

    def assess_run(self, run=None, **options):
        run = run or self.build_run("rika", **options)
        if (obstacle := self.control.reserve_capacity(run)) is None:
            self.control.release_capacity([run])
        return self.control.build_refusal(obstacle) if isinstance(obstacle, Overload) else obstacle

    def submit_run(self, run):
        max_milliseconds = MAX_WAITED_SHARE * run.deadline_milliseconds
        run.waited_milliseconds = int(
            min(1000 * (self.now - run.submission_time), max_milliseconds)
        )
        if (verdict := self.assess_run(run)) is None:
            self.open_run(run)
        elif isinstance(verdict, Undecided):
            self._waiting_runs.append((self.now + 0.2, run))
        else:
            self.refusal_waits.append((self.now, self.now - run.submission_time))

    def advance_time(self, duration_seconds, runs_per_second=0, speed=1):
        """Submit runs at a rate, and let the owner work at a share of its speed."""
        end_time, due_count = self.now + duration_seconds - 1e-9, 0.0
        while self.now < end_time:
            self.now += TICK_SECONDS
            self._answer_runs(speed * TICK_SECONDS)
            waiting_runs, self._waiting_runs = self._waiting_runs, []
            for due_time, run in waiting_runs:
                if due_time <= self.now:
                    self.submit_run(run)
                else:
                    self._waiting_runs.append((due_time, run))
            due_count += runs_per_second * TICK_SECONDS
            while due_count >= 1:
                due_count -= 1
                self.submit_run(self.build_run())

    def _answer_runs(self, seconds):
        self._credit_seconds += seconds
        for run in list(itertools.islice(self.inbox.values(), 1000)):
            if self._credit_seconds < self.run_seconds[run.request_id]:
                return
            self._credit_seconds -= self.run_seconds[run.request_id]
            del self.inbox[run.id], self._state.prices.prices[run.id]
            decrement_count(self._state.runs.running_counts, run.researcher)
            self._state.answer_counts["a"] += 1
            self.waits.append(self.now - run.submission_time)
            run.phase = Phase.CLOSED
            self.control.record_run_change(run)
        self._credit_seconds = 0.0


def test_a_burst_of_cheap_runs_is_admitted_at_once_whatever_the_speed():
    hub = Hub(run_seconds=1, reported_seconds=0.005)
    hub.advance_time(1, UNTIMED_RUN_COUNT - 1)
    assert len(hub.inbox) >= UNTIMED_RUN_COUNT - 20 and not hub.refusal_waits


@pytest.mark.parametrize("error_factor", [0.3, 1, 3])
@pytest.mark.parametrize("run_seconds", [0.001, 0.003])
def test_a_large_burst_that_fits_has_no_refusal_despite_a_slow_start(run_seconds, error_factor):
    hub = Hub(run_seconds, run_seconds * error_factor)
    for _ in range(4):
        hub.control.record_commit(0.5)
        hub.advance_time(0.5, 2500, speed=0.2)
    hub.advance_time(25)
    assert not hub.refusal_waits and len(hub.waits) == 5000 and max(hub.waits) < 20


def test_the_latency_of_the_first_answers_is_not_taken_for_slowness():
    hub = Hub(run_seconds=0.0042)
    hub.advance_time(0.8, 2500, speed=0)
    hub.advance_time(1.2, 2500)
    hub.advance_time(25)
    assert not hub.refusal_waits and 19 < max(hub.waits) < 23


@pytest.mark.parametrize("error_factor", [0.25, 1, 3])
@pytest.mark.parametrize("run_seconds", [0.01, 0.05, 0.3])
def test_a_flood_makes_no_run_late_and_is_soon_refused_at_once(run_seconds, error_factor):
    hub = Hub(run_seconds, run_seconds * error_factor)
    hub.advance_time(20, 30 / run_seconds)
    assert len(hub.waits) >= 0.95 * 20 / run_seconds
    hub.advance_time(40)
    assert not hub.inbox and max(hub.waits) < 30
    assert max(wait for time, wait in hub.refusal_waits if time > 4.5) == 0


@pytest.mark.parametrize("run_seconds", [0.3, 2, 7])
def test_costly_runs_are_refused_at_once(run_seconds):
    hub = Hub(run_seconds)
    hub.advance_time(1, 100)
    hub.advance_time(30)
    assert 12 < max(hub.waits) < 22.5 and len(hub.waits) + len(hub.refusal_waits) == 100
    assert {wait for _, wait in hub.refusal_waits} == {0}


def test_a_slow_owner_refuses_only_the_runs_that_it_would_make_late():
    hub = Hub(run_seconds=0.03, reported_seconds=0.001)
    hub.add_runs(1000)
    assert isinstance(hub.assess_run(), Undecided)
    hub.advance_time(3.04)
    refusal = hub.assess_run()
    assert "a needs about 27 s" in str(refusal)
    assert hub.assess_run(deadline_seconds=40) is hub.assess_run(owners="b") is None
    assert refusal.retry_after_seconds == pytest.approx(4.5, abs=0.3)


def test_refused_runs_that_return_at_their_retry_times_are_admitted():
    hub = Hub(run_seconds=0.03)
    hub.add_runs(900)
    hub.assess_run()
    hub.advance_time(3.1)
    retry_times = [hub.now + hub.assess_run().retry_after_seconds for _ in range(200)]
    for retry_time in retry_times:
        hub.advance_time(retry_time + 0.2 - hub.now)
        hub.submit_run(hub.build_run())
    # The measured speed varies by one run in each period.
    assert len(hub.refusal_waits) <= 2 and len(hub.inbox) > 600


def test_open_runs_of_long_margins_refuse_only_runs_like_them():
    hub = Hub()
    hub.report_costs(pairs=24)
    for researcher in ("rika", "other"):
        hub.open_run(hub.build_run(researcher, request_id="pairs"))
    assert hub.control.reserve_capacity(hub.build_run("rika")) is None
    assert type(hub.control.reserve_capacity(hub.build_run("rika", request_id="pairs"))) is Overload


def test_a_run_waits_for_the_first_cost_of_its_request():
    hub = Hub()
    hub.add_runs(2, request_id="new")
    assert hub.assess_run(request_id="new") is None
    hub.add_runs(1, request_id="new")
    assert isinstance(hub.assess_run(request_id="new"), Undecided) and hub.assess_run() is None
    hub.report_costs(new=8)
    assert isinstance(hub.assess_run(request_id="new"), OverloadedError)


@pytest.mark.parametrize("researcher", ["rika", None])
def test_the_costly_backlog_of_one_researcher_refuses_no_burst_of_others(researcher):
    hub = Hub()
    hub.report_costs(costly=3)
    hub.run_seconds["costly"] = 3
    hub.add_runs(900, "other", 3600, "costly")
    for _ in range(3):
        for _ in range(160):
            hub.submit_run(hub.build_run(researcher))
        hub.advance_time(3)
    assert len(hub.inbox) > 900 + 470 and not hub.refusal_waits
    assert isinstance(hub.assess_run(hub.build_run("other", 30, "costly")), OverloadedError)


def test_a_costly_run_refuses_only_the_costly_runs_of_its_researcher():
    hub = Hub()
    hub.report_costs(costly=25)
    hub.run_seconds["costly"] = 25
    hub.add_runs(1, "author", 60, "costly")
    for _ in range(100):
        assert hub.assess_run(hub.build_run("author")) is None
        hub.add_runs(1, "author")
    assert isinstance(hub.assess_run(hub.build_run("author", 30, "costly")), OverloadedError)


@pytest.mark.parametrize("is_silent", [False, True])
def test_only_a_silent_owner_without_answers_causes_no_refusal(is_silent):
    hub = Hub(run_seconds=0.03)
    hub.add_runs(900)
    hub.assess_run()
    hub.silent_owners.update("a" * is_silent)
    hub.advance_time(4, speed=0)
    assert isinstance(hub.assess_run(), OverloadedError) != is_silent


def test_idle_time_between_bursts_does_not_count_as_slowness():
    hub = Hub()
    for _ in range(2):
        hub.add_runs(1000)
        assert isinstance(hub.assess_run(), Undecided)
        hub.advance_time(2)
        hub.now += 3600


def test_an_owner_that_slows_down_loses_its_earlier_credit():
    hub = Hub(run_seconds=0.002)
    hub.add_runs(1000)
    hub.advance_time(10, 500)
    assert not hub.refusal_waits
    hub.advance_time(5, 20, speed=0.04)
    assert hub.refusal_waits


def test_a_run_counts_once_while_its_reply_or_its_hedged_copy_is_outstanding():
    hub = Hub()
    for _ in range(UNTIMED_RUN_COUNT - 1):
        run = hub.build_run()
        assert hub.control.reserve_capacity(run) is hub.control.reserve_capacity(run) is None
        hub.open_run(run)
        assert hub.control.reserve_capacity(run) is None
    assert hub.assess_run() is None


def test_unapplied_admissions_count_with_their_cost():
    hub = Hub(run_seconds=2)
    verdicts = [hub.control.reserve_capacity(hub.build_run()) for _ in range(20)]
    assert 5 <= verdicts.count(None) <= 10


def test_a_long_queue_delays_no_binding_below_the_limit_of_open_runs():
    hub = Hub()
    hub.add_runs(1000)
    binding = hub.build_run(deadline_seconds=0.001)
    assert hub.assess_run(binding) is not None
    binding.terms = None
    assert hub.assess_run(binding) is None
    hub.add_runs(19_000)
    assert "20000 open runs, the limit" in str(hub.assess_run(binding))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the early speed is trusted")
def test_no_run_is_refused_for_an_owner_that_is_starved_only_while_they_arrive():
    hub = Hub(run_seconds=1 / 60, reported_seconds=0.001)
    hub.advance_time(10, 50, speed=0.1)
    hub.advance_time(20)
    assert not hub.refusal_waits


def test_slower_reports_cause_no_refusal_at_an_owner_with_a_wide_escrow_window():
    hub = Hub(run_seconds=0.04, reported_seconds=0.001)
    hub._state.escrow_windows["a"] = 50
    hub.add_runs(230)
    hub.advance_time(3.5, 25)
    hub._state.owner_loads["a"] = OwnerLoad(report_milliseconds=350)
    hub.advance_time(1, 25)
    assert not hub.refusal_waits
