"""Starts a round whenever a replica is free and a run is queued. It does no I/O.

Every reply that it sees has passed a node's gate, so no decision here needs a privacy argument.
"""

import math
from collections.abc import Mapping, Sequence

from riverbend.owner.compute import tasks
from riverbend.owner.compute.deadlines import DeadlineError
from riverbend.owner.compute.memory_shares import ORDINARY_PLAN_BYTES
from riverbend.owner.compute.rounds.assignment import PART_OVERHEAD_SECONDS
from riverbend.owner.compute.rounds.calls import RoundResult, Scan, ScanResult
from riverbend.owner.compute.rounds.estimates import update_estimates
from riverbend.owner.compute.rounds.failures import LOSS_BACKOFF_SECONDS
from riverbend.owner.compute.rounds.layout import build_round
from riverbend.owner.compute.rounds.queue import (
    LONG_ROUND_SECONDS,
    Batch,
    Replica,
    Round,
    RunQueue,
    Statistic,
)
from riverbend.owner.compute.rounds.quotes import LONG_MARGIN_SECONDS, estimate_delay_seconds
from riverbend.owner.compute.rounds.sealing import build_sealing_task, select_runs
from riverbend.owner.compute.rounds.selection import (
    RoundSelector,
    check_deadline,
)
from riverbend.owner.compute.rounds.side_tasks import SideAttempt, SideTask, SideTasks
from riverbend.owner.compute.work import Release, Work, WorkerId
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.rpc import decode_error

# A replica that is this many times slower than the fastest gets a round only after the others.
_SLOW_REPLICA_FACTOR = 1.5
# The CPU limit of an interrupted run grows at least by this factor.
_CPU_LIMIT_GROWTH = 4
# Runs join a started batch until their sealing, which no fair share counts, takes this long.
_MAX_LATE_SEALING_SECONDS = 0.1
# The hub keeps slack for uncertain costs, which a margin does not need. It counts with this share.
_EXACT_SHARE = 0.6

Effect = Round | SideAttempt | Release


class RoundScheduler:
    """Call advance at queue.wake_time, and after any other call that changes something."""

    def __init__(self, leader_name: str = "") -> None:
        self.queue = RunQueue(leader_name)
        self._side_tasks = SideTasks(self.queue)
        # When work was last completed, or none was pending.
        self._progress_time = 0.0
        self._has_pending_work = self._has_cancelled_work = False

    def set_workers(
        self, workers: Mapping[WorkerId, frozenset[str]], memory_shares: Mapping[str, Sequence[int]]
    ) -> None:
        """Take the snapshots that each worker can read, and by replica each worker's bytes."""
        replicas = self.queue.replicas
        for replica in replicas.values():
            replica.worker_count = 0
        for (name, index), snapshot_ids in workers.items():
            replica = replicas.setdefault(name, Replica(name))
            replica.worker_count, replica.snapshot_ids = index + 1, snapshot_ids
            replica.memory_shares = memory_shares.get(name, ())

    def add_work(self, work: Work, statistic: Statistic | None) -> None:
        """Queue work, which ends with a Release unless it is cancelled."""
        if not statistic:
            self._side_tasks.items[SideTask([work], work.task)] = None
            return
        batch = Batch([work], statistic, work.arrival_time)
        try:
            check_deadline(batch, work.arrival_time, self.queue)
        except DeadlineError as error:
            self.queue.release_works([work], [error])
            return
        if not _join_long_batch(work, statistic):
            self.queue.batches[batch] = None
        if not statistic.is_wide:
            self.queue.ordinary_run_time = work.arrival_time

    def cancel_work(self, work: Work) -> None:
        """Start nothing more for work. A started round keeps its node until its noised end."""
        # One pass over the queue then removes all the work that is cancelled together.
        work.has_ended = self._has_cancelled_work = True

    def advance(self, now: float) -> list[Effect]:
        """Return what has to be done now, in order, and set queue.wake_time."""
        queue = self.queue
        queue.now, queue.wake_time = now, math.inf
        if self._has_cancelled_work:
            queue.batches = {batch: None for batch in queue.batches if batch.is_needed()}
            self._side_tasks.remove_ended_tasks()
            self._has_cancelled_work = False
        if not self._has_pending_work:
            self._progress_time = now
        for running in queue.list_rounds():
            if queue.has_passed(running.hedge_time):
                running.hedge_time = math.inf
                for batch, scan in zip(running.batches, running.call.scans, strict=True):
                    batch.is_hedged = True
                    self._requeue_parts(batch, scan, now)
        effects: list[Effect] = [*self._side_tasks.start_attempts(), *self._start_rounds()]
        has_runs = bool(queue.batches or queue.list_rounds())
        works = (item.works[0] for item in self._side_tasks.items)
        self._has_pending_work = has_runs or any(not work.required_worker for work in works)
        if not has_runs:
            queue.clear_clocks()
        releases, queue.releases = queue.releases, []
        # The next round is then sent before the callers handle their results.
        return [*effects, *releases]

    def finish_attempt(self, attempt: SideAttempt, outcome: object, now: float) -> None:
        """Take the reply or error of a side task."""
        self.queue.now = now
        self._side_tasks.finish_attempt(attempt, outcome)
        if not isinstance(outcome, UnavailableError):
            self._progress_time = now

    def finish_round(self, ended: Round, outcome: object, now: float) -> None:
        """Take a round's RoundResult or error. UnavailableError means that it was lost."""
        self.queue.now, ended.replica.round, call = now, None, ended.call
        level = outcome.overrun_level if isinstance(outcome, RoundResult) else 0
        seconds = outcome.seconds if isinstance(outcome, RoundResult) else 0.0
        is_past_limit = any(scan.may_reach_limit(seconds) for scan in call.scans)
        for account, stake in ended.stakes.items():
            account.close_stake(stake, level, is_past_limit)
        if not isinstance(outcome, RoundResult):
            assert isinstance(outcome, RiverbendError)
            if isinstance(outcome, UnavailableError):
                ended.replica.ready_time = now + LOSS_BACKOFF_SECONDS
            for batch, scan in zip(ended.batches, call.scans, strict=True):
                self._fail_scan(ended.replica, batch, scan, outcome)
            return
        if (seconds := now - ended.start_time - ended.expected_seconds) > 0:
            self.queue.charge_researchers(ended, seconds)
        lost_indexes = {index for item in outcome.scans for index in item.lost_worker_indexes}
        ended.replica.record_losses(ended.worker_indexes, lost_indexes, now)
        if lost_indexes == ended.worker_indexes:
            ended.replica.ready_time = now + LOSS_BACKOFF_SECONDS
        # A wide plan's estimate is too rough to say anything about ordinary rounds.
        is_rough = ended.batches[0].statistic.is_wide and self.queue.has_ordinary_runs()
        # An interrupted scan had a wrong estimate, and a lost one waited for its worker's end.
        is_rough |= not all(item.has_values() for item in outcome.scans)
        update_estimates(ended, outcome, updates_slowdown=ended.is_predictable and not is_rough)
        for batch, scan, result in zip(ended.batches, call.scans, outcome.scans, strict=True):
            if result.error:
                self._fail_scan(ended.replica, batch, scan, decode_error(result.error))
            else:
                self._finish_scan(ended.replica, batch, scan, result)

    def get_queue_age_seconds(self, now: float) -> float:
        """Return how long the oldest queued work has waited."""
        # A batch that is queued again is further back, and so counts only once it is first.
        batches = (batch for batch in self.queue.batches if batch.is_needed())
        items = (item for item in self._side_tasks.items if not item.attempts)
        firsts = next(batches, None), next(items, None)
        return now - min((item.works[0].arrival_time for item in firsts if item), default=now)

    def estimate_run_seconds(self, statistic: Statistic) -> float:
        """Return the least time of one run at an idle hospital, from public and noised values."""
        seconds = estimate_delay_seconds(statistic, is_urgent=True)
        return seconds + statistic.estimate_min_scan_seconds(self.queue.count_workers())

    def estimate_worker_seconds(self, statistic: Statistic) -> float:
        """Return for how long one more run of a backlog holds a worker. All inputs are noised."""
        seconds = statistic.cost.seconds + PART_OVERHEAD_SECONDS + statistic.get_sealing_seconds()
        if (delay_seconds := estimate_delay_seconds(statistic)) > LONG_ROUND_SECONDS:
            least_seconds = estimate_delay_seconds(statistic, is_urgent=True)
            seconds += _EXACT_SHARE * min(delay_seconds, max(least_seconds, LONG_MARGIN_SECONDS))
            # Long rounds leave one replica to others.
            count = max(self.queue.count_replicas(), 1)
            return seconds * count / max(count - 1, 1)
        # The noise of ordinary runs grows far less than their number.
        return seconds + delay_seconds / (1 if statistic.is_wide else 8)

    def get_stall_seconds(self, now: float) -> float:
        """Return how long work has been pending, past any expected time, without progress."""
        seconds = max((item.expected_seconds for item in self.queue.list_rounds()), default=0.0)
        return self._has_pending_work * (now - self._progress_time - seconds)

    def drain_long_works(self) -> list[Work]:
        """Start no long round that would outlast the running ones, and return their runs."""
        self.queue.is_draining = True
        rounds = self.queue.list_rounds()
        long_rounds = (item for item in rounds if item.expected_seconds > LONG_ROUND_SECONDS)
        return [work for item in long_rounds for work in item.list_works() if not work.has_ended]

    def _start_rounds(self) -> list[Round]:
        queue, started = self.queue, list[Round]()
        live = [replica for replica in queue.replicas.values() if replica.worker_count]
        if not queue.batches or not live:
            return started
        min_slowdown = queue.get_min_slowdown()
        idle = [
            replica
            for replica in live
            if not replica.round
            and queue.has_passed(max(replica.ready_time, replica.sealing_time))
            and replica.list_idle_workers()
        ]
        idle.sort(key=lambda replica: replica.slowdown > _SLOW_REPLICA_FACTOR * min_slowdown)
        has_ordinary_runs = self.queue.has_ordinary_runs()
        for replica in idle:
            wide_count = sum(item.batches[0].statistic.is_wide for item in queue.list_rounds())
            may_take_wide_plan = not has_ordinary_runs or wide_count < max(len(live) - 1, 1)
            if not queue.batches:
                break
            if requests := RoundSelector(queue, replica).select_requests(may_take_wide_plan):
                replica.round = new = build_round(requests, replica, queue)
                for account, stake in new.stakes.items():
                    account.open_stake(stake)
                for account, evidence in new.charges:
                    account.spend_evidence(evidence)
                for batch in new.batches:
                    if not batch.pending_parts:
                        del queue.batches[batch]
                    if not batch.is_sealed_by_node:
                        parameters = (work.parameters for work in batch.works)
                        batch.statistic.long_batches |= dict.fromkeys(parameters, batch)
                queue.charge_researchers(new, new.expected_seconds)
                queue.has_passed(new.hedge_time)
                started.append(new)
        return started

    def _requeue_parts(self, batch: Batch, scan: Scan, queue_time: float) -> None:
        if batch.is_needed() and (parts := set(_list_parts(scan)) - batch.exact_parts.keys()):
            batch.pending_parts |= parts
            batch.queue_time = batch.queue_time if batch in self.queue.batches else queue_time
            self.queue.batches[batch] = None

    def _take_works(self, batch: Batch) -> list[Work]:
        """End a batch, so that none of its other parts starts or counts, and return its works."""
        works, long_batches = batch.works + batch.late_works, batch.statistic.long_batches
        batch.works, batch.late_works = [], []
        for parameters in [key for key, item in long_batches.items() if not item.is_needed()]:
            del long_batches[parameters]
        self.queue.batches.pop(batch, None)
        return works

    def _requeue_runs(self, batch: Batch, accepts_runs: bool) -> None:
        for work in self._take_works(batch):
            if not work.has_ended:
                single = Batch([work], batch.statistic, work.arrival_time, accepts_runs)
                single.failures.compilation_seconds = batch.failures.compilation_seconds
                single.failures.min_cpu_seconds = batch.failures.min_cpu_seconds
                self.queue.batches[single] = None

    def _finish_scan(self, replica: Replica, batch: Batch, scan: Scan, result: ScanResult) -> None:
        statistic = batch.statistic
        if not result.has_values():
            batch.failures.min_cpu_seconds = _CPU_LIMIT_GROWTH * scan.task.max_cpu_seconds
            self._requeue_runs(batch, batch.accepts_runs)
            return
        self._progress_time = self.queue.now
        statistic.used_workers.update(WorkerId(replica.name, i) for i in scan.worker_indexes)
        if result.candidates:
            self.queue.release_works(self._take_works(batch), result.candidates)
        elif batch.is_needed():
            self._add_parts(replica, batch, scan, result)

    def _add_parts(self, replica: Replica, batch: Batch, scan: Scan, result: ScanResult) -> None:
        """Keep the exact values of some parts, and queue the sealing after the last."""
        values = zip(result.exact_parts, result.part_versions, strict=True)
        batch.exact_parts.update(zip(_list_parts(scan), values, strict=True))
        batch.pending_parts.difference_update(batch.exact_parts)
        if not batch.pending_parts:
            self.queue.batches.pop(batch, None)
        if len(batch.exact_parts) == batch.part_count:
            parts, versions = map(list, zip(*batch.exact_parts.values(), strict=True))
            task = build_sealing_task(batch.build_task(), parts, versions)
            works, late_works = batch.works, batch.late_works
            self._take_works(batch)
            seconds = batch.statistic.get_sealing_seconds()
            self._side_tasks.items[SideTask(works, task, seconds * len(works), replica.name)] = None
            indexes = {work.parameters: index for index, work in enumerate(works)}
            for work in late_works:
                assert isinstance(work.task, tasks.ComputePartials)
                share = select_runs(task, indexes[work.parameters], indexes[work.parameters] + 1)
                single = build_sealing_task(work.task, share.exact_parts, versions)
                self._side_tasks.items[SideTask([work], single, seconds, replica.name)] = None

    def _fail_scan(self, replica: Replica, batch: Batch, scan: Scan, error: RiverbendError) -> None:
        queue, failures, min_bytes = (
            self.queue,
            batch.failures,
            batch.statistic.limits.min_memory_bytes,
        )
        if not batch.is_needed():
            return
        is_short_of_memory = isinstance(error, tasks.ExecutionError) and any(scan.worker_indexes)
        if is_short_of_memory and min_bytes > ORDINARY_PLAN_BYTES:
            failures.needs_first_worker = True
            self._requeue_parts(batch, scan, batch.queue_time)
            return
        readers = [item.name for item in queue.list_readers(batch.works[0], min_bytes)]
        if not (final_error := failures.record_error(error, scan.task, replica.name, readers)):
            self._requeue_parts(batch, scan, batch.queue_time)
            return
        if failures.failed_replicas:
            self._progress_time = queue.now
        if len(batch.works) + len(batch.late_works) > 1:
            # One of the runs may be the cause of the error.
            self._requeue_runs(batch, accepts_runs=False)
        else:
            queue.release_works(self._take_works(batch), [final_error])


def _join_long_batch(work: Work, statistic: Statistic) -> bool:
    """Have work use the values of an equal run whose scan has started, and tell whether it does."""
    batch = statistic.long_batches.get(work.parameters)
    if not (batch and batch.is_needed()):
        return False
    if (len(batch.late_works) + 1) * statistic.get_sealing_seconds() > _MAX_LATE_SEALING_SECONDS:
        return False
    batch.late_works.append(work)
    return True


def _list_parts(scan: Scan) -> range:
    return range(scan.task.part_index, scan.task.part_index + len(scan.worker_indexes))
