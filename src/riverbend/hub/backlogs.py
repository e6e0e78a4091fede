"""How long each owner needs for its open runs, by their reported costs and its measured speed.

All times are on this replica's own clock, and nothing here is committed.
"""

import collections
import math
from dataclasses import dataclass, field

from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Run
from riverbend.privacy.limits import PriceTerms

# No run costs an owner less, since its leader handles each one. This is also an unreported cost.
MIN_COST_SECONDS = 0.001
# Owners keep a replica free of runs that cost this much, so cheaper ones do not wait for them.
LONG_COST_SECONDS = 1.0
# An idle owner has not measured its reports, so each counts as at least this long.
_MIN_REPORT_SECONDS = 0.05
# A window of this many charges rarely binds. Its cost would vary with the reports' duration, and so
# distort the measured speed.
_WIDE_WINDOW_CHARGE_COUNT = 12
_MAX_COST_COUNT = 1024
# A backlog is counted again after this long, or after the second for each open run of the hub.
_SAMPLE_SECONDS, _SAMPLE_SECONDS_PER_RUN = 0.1, 100e-6
# A speed covers the last one to two periods of this length.
_PERIOD_SECONDS = 2.0
# Answers come in batches, so the speed of a shorter time could be far too high.
_MIN_MEASUREMENT_SECONDS = 0.5


@dataclass(slots=True)
class Backlog:
    """The open runs of one owner. Their work is in seconds of the whole hospital, as reported."""

    # When it began, and the time of its last count.
    start_time: float
    sample_time: float
    answer_count: int
    # By run id. It has the runs that were open at sample_time, or have opened since.
    costs: dict[str, float] = field(default_factory=dict)
    work: float = 0.0
    # The share of work that is in runs of LONG_COST_SECONDS or more.
    long_work: float = 0.0
    # The researcher with the most work at sample_time, and her work.
    largest_share: tuple[str, float] = ("", 0.0)
    finished_work: float = 0.0
    has_finished_long_run: bool = False
    # (time, finished_work) at the start of the previous and of the current period.
    periods: collections.deque[tuple[float, float]] = field(
        default_factory=lambda: collections.deque(maxlen=2)
    )
    # The work that the owner has recently finished per second.
    speed: float = 0.0
    # The same at the first count with an answer, or after the hub's last slow commit.
    recovery: tuple[float, float] = (-math.inf, 0.0)
    # The first and the last refusal of a series, and when the owner has room for those runs.
    overload_time: float = math.inf
    refusal_time: float = -math.inf
    retry_time: float = 0.0

    def get_preceding_work(self, researcher: str, cost: float) -> float:
        """Owners work in arrival order, but one researcher's backlog delays mostly her own runs."""
        name, work = self.largest_share
        work = self.work if name == researcher else min(self.work, 2 * (self.work - work))
        return work if cost >= LONG_COST_SECONDS else min(work, self.work - self.long_work)


class Backlogs:
    """Keeps a Backlog only for the owners that get_backlog has been asked about."""

    def __init__(self, state: HubState) -> None:
        self._state = state
        # By owner and request id, oldest first.
        self.costs: dict[str, dict[str, float]] = collections.defaultdict(dict)
        # By owner, the largest of those.
        self.max_costs: dict[str, float] = collections.defaultdict(lambda: MIN_COST_SECONDS)
        # Answers are then queued at the hub, so that owners only seem slow.
        self.slow_commit_time = -math.inf
        self._backlogs: dict[str, Backlog] = {}

    def record_report(self, owner: str) -> None:
        """Take the costs from the OwnerLoad that owner has just reported."""
        if not (reported := self._state.owner_loads[owner].cost_microseconds):
            return
        costs, max_cost, is_max_lost = self.costs[owner], self.max_costs[owner], False
        for request_id, microseconds in reported.items():
            previous_cost = costs.pop(request_id, 0.0)
            cost = costs[request_id] = max(microseconds / 1e6, MIN_COST_SECONDS)
            is_max_lost |= cost < previous_cost == max_cost
            max_cost = max(max_cost, cost)
            if cost > 2 * previous_cost and (backlog := self._backlogs.get(owner)):
                # Only the count of a short backlog is cheap.
                backlog.sample_time -= _SAMPLE_SECONDS
        while len(costs) > _MAX_COST_COUNT:
            is_max_lost |= costs.pop(next(iter(costs))) == max_cost > MIN_COST_SECONDS
        self.max_costs[owner] = max(costs.values()) if is_max_lost else max_cost

    def compute_window_cost(self, owner: str, epsilon: int) -> float:
        """Return how long a run at epsilon holds the whole escrow window of owner.

        Its debit is in the window for two reports: that of its receipt, and that of its envelope.
        """
        window = self._state.escrow_windows.get(owner, 0)
        if not 0 < window < _WIDE_WINDOW_CHARGE_COUNT * epsilon:
            return 0.0
        report_seconds = self._state.owner_loads[owner].report_milliseconds / 1000
        return 2 * max(report_seconds, _MIN_REPORT_SECONDS) / (window // epsilon or 1)

    def compute_cost(self, owner: str, terms: PriceTerms) -> float:
        """Return how long a run holds the workers or the escrow window of owner."""
        scan_cost = self.costs[owner].get(terms.request_id, MIN_COST_SECONDS)
        return max(scan_cost, self.compute_window_cost(owner, terms.epsilon))

    def _get_cost(self, owner: str, run_id: str) -> float:
        price = self._state.prices.prices.get(run_id)
        return self.compute_cost(owner, price.terms) if price else 0.0

    def record_opened_run(self, run: Run) -> None:
        """Add a run that has just become running to the backlogs of its owners."""
        for owner in self._backlogs.keys() & run.owners if self._backlogs else ():
            backlog, inbox = self._backlogs[owner], self._state.runs.inboxes[owner]
            if len(inbox) <= 1:
                # The owner has been idle.
                del self._backlogs[owner]
            else:
                cost = backlog.costs[run.id] = self._get_cost(owner, run.id)
                backlog.work += cost
                backlog.long_work += cost * (cost >= LONG_COST_SECONDS)

    def get_backlog(self, owner: str, now: float) -> Backlog:
        """Return the backlog of owner, which is counted again if that is due."""
        backlog, run_count = self._backlogs.get(owner), len(self._state.runs.running)
        interval_seconds = max(_SAMPLE_SECONDS, run_count * _SAMPLE_SECONDS_PER_RUN)
        if backlog and now < backlog.sample_time + interval_seconds:
            return backlog
        inbox = self._state.runs.inboxes[owner]
        if not backlog or backlog.costs.keys().isdisjoint(inbox):
            backlog = self._backlogs[owner] = Backlog(now, now, self._state.answer_counts[owner])
            backlog.periods.append((now, 0.0))
        self._measure_speed(owner, backlog, now)
        shares = collections.defaultdict[str, float](float)
        backlog.costs = {run_id: self._get_cost(owner, run_id) for run_id in inbox}
        for run, cost in zip(inbox.values(), backlog.costs.values(), strict=True):
            shares[run.researcher] += cost
        backlog.work, backlog.sample_time = sum(shares.values()), now
        backlog.long_work = sum(c for c in backlog.costs.values() if c >= LONG_COST_SECONDS)
        backlog.largest_share = max(shares.items(), key=lambda item: item[1], default=("", 0.0))
        return backlog

    def _measure_speed(self, owner: str, backlog: Backlog, now: float) -> None:
        inbox, answer_count = self._state.runs.inboxes[owner], self._state.answer_counts[owner]
        # The time until the first answers is latency, and says nothing about the throughput.
        is_starting = not backlog.finished_work
        if ended_costs := [cost for run_id, cost in backlog.costs.items() if run_id not in inbox]:
            # A run that has ended at its deadline is no finished work.
            answered_share = min((answer_count - backlog.answer_count) / len(ended_costs), 1)
            backlog.has_finished_long_run |= max(ended_costs) >= LONG_COST_SECONDS
            backlog.finished_work += sum(ended_costs) * answered_share
        backlog.answer_count, periods = answer_count, backlog.periods
        # A period also lasts for a few answers, which can take longer.
        is_long = now - periods[-1][0] >= _PERIOD_SECONDS
        max_cost = max(ended_costs, default=math.inf)
        if is_long and backlog.finished_work - periods[-1][1] >= 4 * max_cost:
            periods.append((now, backlog.finished_work))
        if is_starting or backlog.recovery[0] < self.slow_commit_time:
            backlog.recovery = now, backlog.finished_work
        backlog.speed = max(
            (backlog.finished_work - work) / max(now - time, _MIN_MEASUREMENT_SECONDS)
            for time, work in (periods[0], max(periods[0], backlog.recovery))
        )
