"""Admission control: a run is refused unless its owners can be expected to answer in time.

Owners report what a run of each request costs them, so a short backlog is judged at once. A longer
one is judged by the speed at which this replica sees the owner finish that work, which covers its
cores, link and disks. Owners seem far too slow at the start of a burst, so a run that only that
speed can decide waits for it. See journal/admission-by-cost.md.
"""

import collections
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from riverbend.hub.backlogs import LONG_COST_SECONDS, MIN_COST_SECONDS, Backlog, Backlogs
from riverbend.hub.state.commands import Admission
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Phase, Run
from riverbend.node.counts import decrement_count
from riverbend.system.configuration import NodeConfig
from riverbend.system.errors import OverloadedError

# The time before admission counts toward a deadline, up to this share. No run waits for longer.
MAX_WAITED_SHARE = 0.1
# The expected time in an owner's queue may be the first share of a new run's deadline. A long queue
# adds no throughput, so the second applies after _OVERLOAD_SECONDS of refusals without a gap.
DEADLINE_SHARE, _OVERLOADED_DEADLINE_SHARE = 0.75, 0.3
_OVERLOAD_SECONDS, _REFUSAL_GAP_SECONDS = 3.0, 2.0
# A run behind fewer open runs and less work than these is admitted, whatever the speed.
_SHORT_RUN_COUNT, _SHORT_WORK_SECONDS = 225, 2.0
# Until the speed is known, so is a run behind this many runs and this share of its deadline.
UNTIMED_RUN_COUNT, _UNTIMED_DEADLINE_SHARE = 900, 0.2
# The speed is known once a backlog has lasted this long.
_MEASUREMENT_SECONDS = 3.0
# Too few runs of this cost finish in that time, so their owner is assumed to have this speed.
_COSTLY_RUN_SECONDS, _ASSUMED_SPEED = 0.2, 0.8
# The runs of this cost that all machines admit within one commit could together miss a deadline.
_PACED_RUN_SECONDS = 0.1
# A commit this slow shows that answers are queued at the hub, so that owners only seem slow.
# A run that cannot wait for the end of that expects them to get this much faster.
_SLOW_COMMIT_SECONDS, _RECOVERY_FACTOR = 0.25, 2
# Past this many open runs of one request, further ones wait for its reported cost.
_MAX_UNPRICED_RUN_COUNT = 3
_MIN_RETRY_SECONDS, _DEFAULT_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.1, 1.0, 60.0


class Undecided:
    """The run must be assessed again shortly."""


@dataclass(frozen=True, slots=True)
class Overload:
    """Why a run does not fit. It needs run_seconds at the owner, after excess_seconds of others."""

    cause: str
    backlog: Backlog | None = None
    excess_seconds: float = 0.0
    run_seconds: float = 0.0


class AdmissionControl:
    """Judges new runs by the applied state, and by this replica's unapplied admissions."""

    def __init__(
        self,
        config: NodeConfig,
        state: HubState,
        get_time: Callable[[], float],
        count_machines: Callable[[], int],
        is_silent: Callable[[str], bool],
    ) -> None:
        self.refusal_count = 0
        self.backlogs = Backlogs(state)
        self._config = config
        self._state = state
        self._get_time = get_time
        self._count_machines = count_machines
        self._is_silent = is_silent
        # Proposed but not yet applied admissions, each with its cost at those of its owners that
        # had a backlog.
        self._reserved_runs: dict[str, tuple[Admission, dict[str, float]]] = {}
        self._researcher_counts: collections.Counter[str] = collections.Counter()
        self._owner_counts: dict[str, int] = collections.defaultdict(int)
        # By owner, and by whether the runs' costs reach LONG_COST_SECONDS.
        self._owner_work: dict[tuple[str, bool], float] = collections.defaultdict(float)
        # The request of each reserved or running run, and the number of those for each request.
        self._request_ids: dict[str, str] = {}
        self._request_counts: collections.Counter[str] = collections.Counter()

    def reserve_capacity(
        self, run: Admission, *, is_forced: bool = False
    ) -> Overload | Undecided | None:
        """Count run as open until release_capacity and return None, or return the obstacle."""
        if run.run_id in self._reserved_runs or run.run_id in self._state.runs.running:
            return None
        costs: dict[str, float] = {}
        if not is_forced and (obstacle := self._find_obstacle(run, costs)):
            return obstacle
        self._reserved_runs[run.run_id] = run, costs
        self._researcher_counts[run.researcher] += 1
        self._count_owners(run, costs, 1)
        self._count_request(run.run_id, run.request_id)
        return None

    def release_capacity(self, runs: Iterable[Admission]) -> None:
        """Undo reserve_capacity, once the admissions are applied or have failed."""
        for run in runs:
            self._release_run(run.run_id)
            if run.run_id not in self._state.runs.running:
                self._forget_request(run.run_id)

    def record_run_change(self, run: Run) -> None:
        """Note that an attempt has entered a phase. The state counts it once it is running."""
        if run.phase != Phase.RUNNING:
            self._forget_request(run.id)
            return
        self._release_run(run.id)
        self.backlogs.record_opened_run(run)
        if price := self._state.prices.prices.get(run.id):
            self._count_request(run.id, price.terms.request_id)

    def forget_ended_runs(self) -> None:
        """Note that the state has been replaced."""
        for run_id in (
            self._request_ids.keys() - self._state.runs.running - self._reserved_runs.keys()
        ):
            self._forget_request(run_id)

    def _release_run(self, run_id: str) -> None:
        if reserved := self._reserved_runs.pop(run_id, None):
            decrement_count(self._researcher_counts, reserved[0].researcher)
            self._count_owners(*reserved, -1)

    def _count_owners(self, run: Admission, costs: dict[str, float], change: int) -> None:
        counts = self._owner_counts
        for owner in run.owners:
            counts[owner] += change
        for owner, cost in costs.items():
            self._owner_work[owner, cost >= LONG_COST_SECONDS] += change * cost

    def _count_request(self, run_id: str, request_id: str) -> None:
        if run_id not in self._request_ids:
            self._request_ids[run_id] = request_id
            self._request_counts[request_id] += 1

    def _forget_request(self, run_id: str) -> None:
        if request_id := self._request_ids.pop(run_id, None):
            decrement_count(self._request_counts, request_id)

    def record_commit(self, duration_seconds: float) -> None:
        """Note how long this replica has just waited for a proposal to apply."""
        if duration_seconds >= _SLOW_COMMIT_SECONDS:
            self.backlogs.slow_commit_time = self._get_time()

    def build_refusal(self, overload: Overload) -> OverloadedError:
        """Return the error for one refused run, whose retry follows those of earlier ones."""
        self.refusal_count += 1
        retry_seconds = _DEFAULT_RETRY_SECONDS
        if backlog := overload.backlog:
            now = self._get_time()
            if now > backlog.refusal_time + _REFUSAL_GAP_SECONDS:
                backlog.overload_time = now
            backlog.refusal_time = now
            retry_time = max(
                # Each of the hub's machines refuses about as many runs as this one.
                backlog.retry_time + self._count_machines() * overload.run_seconds,
                now + max(overload.excess_seconds, _MIN_RETRY_SECONDS),
            )
            backlog.retry_time = min(retry_time, now + _MAX_RETRY_SECONDS)
            retry_seconds = round(backlog.retry_time - now, 1)
        message = f"{overload.cause}; submit the run again in {retry_seconds:g} s"
        return OverloadedError(message, retry_seconds)

    def _find_obstacle(
        self, run: Admission, costs: dict[str, float]
    ) -> Overload | Undecided | None:
        """Add the cost of run at each owner that has a backlog to costs."""
        config, state, name = self._config, self._state, run.researcher
        own_count = state.runs.running_counts[name] + state.ballots.researcher_counts[name]
        if (own_count := own_count + self._researcher_counts[name]) >= (
            config.max_open_runs_per_researcher
        ):
            return Overload(f"{name} has {own_count} open runs, the limit")
        short_count = min(config.max_open_runs_per_owner, _SHORT_RUN_COUNT)
        inboxes, reserved_counts = state.runs.inboxes, self._owner_counts
        max_costs, result = self.backlogs.max_costs, None
        compute_window_cost = self.backlogs.compute_window_cost
        epsilon = run.terms.epsilon if run.terms else 0
        for owner in run.owners:
            open_count = len(inboxes[owner]) + reserved_counts[owner]
            max_cost = max(max_costs[owner], compute_window_cost(owner, epsilon))
            is_long = open_count >= short_count or open_count * max_cost >= _SHORT_WORK_SECONDS
            if is_long or max_cost >= _PACED_RUN_SECONDS:
                obstacle = self._assess_owner(owner, open_count, run, costs)
                if isinstance(obstacle, Overload):
                    return obstacle
                result = result or obstacle
        is_frequent = self._request_counts[run.request_id] >= _MAX_UNPRICED_RUN_COUNT
        return Undecided() if is_frequent and self._awaits_cost(run) else result

    def _awaits_cost(self, run: Admission) -> bool:
        """Tell whether an owner is about to report a cost of run that may be high."""
        costs, is_due = self.backlogs.costs, False
        for owner in run.owners:
            if (cost := costs[owner].get(run.request_id)) is None:
                has_runs = self._state.runs.inboxes[owner] or self._owner_counts[owner]
                reports_costs = self._state.owner_loads[owner].cost_microseconds is not None
                is_due = is_due or bool(has_runs and reports_costs and not self._is_silent(owner))
            elif cost < _COSTLY_RUN_SECONDS / 10:
                # Hospitals differ in size, but much less than statistics do in cost.
                return False
        return is_due and _may_wait(run)

    def _assess_owner(
        self, owner: str, open_count: int, run: Admission, costs: dict[str, float]
    ) -> Overload | Undecided | None:
        if open_count >= (limit := self._config.max_open_runs_per_owner):
            return Overload(f"{owner} has {limit} open runs, the limit")
        # A key's binding needs no scan. Runs exclude an owner that is down, which beats a refusal.
        if not run.terms or self._is_silent(owner):
            return None
        now, deadline_seconds = self._get_time(), run.deadline_milliseconds / 1000
        backlog = self.backlogs.get_backlog(owner, now)
        cost = costs[owner] = self.backlogs.compute_cost(owner, run.terms)
        work = self._owner_work[owner, False]
        work += self._owner_work[owner, True] * (cost >= LONG_COST_SECONDS)
        # The other machines may be proposing as much, which this one learns with its next commit.
        is_unknown = work * (self._count_machines() - 1) >= _SHORT_WORK_SECONDS
        if is_unknown and cost >= _PACED_RUN_SECONDS and _may_wait(run):
            return Undecided()
        work = backlog.get_preceding_work(run.researcher, cost) + max(work, 0)
        # The number of open runs that precede run, if they had the mean cost.
        rank = open_count * min(work / max(backlog.work, MIN_COST_SECONDS), 1)
        if work < _SHORT_WORK_SECONDS and rank < _SHORT_RUN_COUNT:
            return None
        is_overloaded = now <= backlog.refusal_time + _REFUSAL_GAP_SECONDS
        is_lasting = is_overloaded and now >= backlog.overload_time + _OVERLOAD_SECONDS
        share = _OVERLOADED_DEADLINE_SHARE if is_lasting else DEADLINE_SHARE
        max_seconds, speed = share * deadline_seconds, backlog.speed
        if cost >= LONG_COST_SECONDS and not backlog.has_finished_long_run:
            # The speed of cheaper runs says nothing about those that are mostly padding.
            speed = max(speed, _ASSUMED_SPEED)
        if work + cost <= speed * max_seconds:
            return None
        # While runs are refused, the hub's own backlog is part of the overload.
        slow_commit_time = -math.inf if is_overloaded else self.backlogs.slow_commit_time
        if now < max(backlog.start_time, slow_commit_time) + _MEASUREMENT_SECONDS:
            if rank < UNTIMED_RUN_COUNT and work <= _UNTIMED_DEADLINE_SHARE * deadline_seconds:
                return None
            if work >= rank * _COSTLY_RUN_SECONDS:
                speed = _ASSUMED_SPEED
            elif _may_wait(run):
                return Undecided()
            else:
                speed *= _RECOVERY_FACTOR
        # If no run has finished, the backlog takes at least as long as it has lasted.
        speed = speed or min(work / max(now - backlog.start_time, work), _ASSUMED_SPEED)
        if (seconds := (work + cost) / speed) <= max_seconds:
            return None
        cause = f"{owner} needs about {seconds:.0f} s for the runs before this one"
        return Overload(cause, backlog, seconds - max_seconds, cost / speed)


def _may_wait(run: Admission) -> bool:
    return run.waited_milliseconds < int(MAX_WAITED_SHARE * run.deadline_milliseconds)
