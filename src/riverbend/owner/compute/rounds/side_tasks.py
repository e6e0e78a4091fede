"""Schedules the tasks that read no rows: planning, verification, mapping and sealing."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds.failures import LOSS_BACKOFF_SECONDS, Failures
from riverbend.owner.compute.rounds.queue import Replica, RunQueue
from riverbend.owner.compute.work import Work, WorkerId
from riverbend.system.errors import RiverbendError, UnavailableError

# Sealing is hedged after the first value, and any other task that long after its compilation limit.
_SEALING_HEDGE_SECONDS, _HEDGE_SECONDS, _MAX_ATTEMPT_COUNT = 0.1, 1.0, 3
# The shares of the workers that may plan or verify: always, in a backlog, and at each slow limit.
_MAX_SHARE, _BACKLOG_SHARE, _SLOW_SHARE = 2 / 3, 1 / 2, 1 / 4


@dataclass(slots=True, eq=False)
class SideTask:
    """A sealing task has the works of a batch, and any other task has its own."""

    works: list[Work]
    task: tasks.Task
    # The time that it is known to take.
    expected_seconds: float = 0.0
    # The replica whose round has completed its scan.
    scan_replica: str | None = None
    failures: Failures = field(default_factory=Failures)
    attempts: list["SideAttempt"] = field(default_factory=list)
    # When it needs another attempt.
    due_time: float = -math.inf

    def is_sealing(self) -> bool:
        """Tell whether it completes runs."""
        return isinstance(self.task, tasks.ComputePartials)


@dataclass(slots=True, eq=False)
class SideAttempt:
    """An effect: send task to worker, and pass the outcome to RoundScheduler.finish_attempt."""

    side_task: SideTask
    worker: WorkerId
    task: tasks.Task


class SideTasks:
    """A task takes a worker that no round uses, ahead of the next round."""

    def __init__(self, queue: RunQueue) -> None:
        self._queue = queue
        # In order of arrival, including those that are running.
        self.items: dict[SideTask, None] = {}
        self._attempts: set[SideAttempt] = set()

    def remove_ended_tasks(self) -> None:
        """Remove the tasks for which no caller waits."""
        items = (item for item in self.items if not all(work.has_ended for work in item.works))
        self.items = dict.fromkeys(items)

    def start_attempts(self) -> list[SideAttempt]:
        """Return the attempts that start now."""
        queue, started = self._queue, list[SideAttempt]()
        for item in self._order_tasks():
            if not any(replica.list_idle_workers() for replica in queue.replicas.values()):
                break
            if queue.has_passed(item.due_time) and self._has_capacity(item):
                started += self._start_attempt(item)
        return started

    def finish_attempt(self, attempt: SideAttempt, outcome: object) -> None:
        """Take a worker's reply or error."""
        queue, item, name = self._queue, attempt.side_task, attempt.worker.replica
        replica = queue.replicas[name]
        replica.side_task_workers.discard(attempt.worker.worker_index)
        self._attempts.remove(attempt)
        item.attempts.remove(attempt)
        if item.is_sealing() and not any(
            other.worker.replica == name and other.side_task.is_sealing()
            for other in self._attempts
        ):
            replica.sealing_time = -math.inf
        if isinstance(outcome, UnavailableError):
            replica.ready_time = queue.now + LOSS_BACKOFF_SECONDS
        outcomes: Sequence[object] = [outcome]
        if isinstance(outcome, tasks.Computed):
            outcomes = outcome.candidates
        if isinstance(outcome, RiverbendError):
            readers = [other.name for other in self._list_readers(item)]
            if not (error := item.failures.record_error(outcome, attempt.task, name, readers)):
                item.due_time = -math.inf
                return
            outcomes = [error] * len(item.works)
        queue.release_works(item.works, outcomes)
        self.items.pop(item, None)

    def _order_tasks(self) -> list[SideTask]:
        """Return sealing first, and then each researcher's first task before any second."""
        counts: dict[str, int] = {}
        ranks = {}
        for item in self.items:
            researcher = item.works[0].researcher
            counts[researcher] = counts.get(researcher, 0) + 1
            ranks[item] = 0 if item.is_sealing() else counts[researcher]
        return sorted(ranks, key=ranks.__getitem__)

    def _list_readers(self, item: SideTask) -> list[Replica]:
        required = item.works[0].required_worker
        replicas = self._queue.list_readers(item.works[0])
        return [replica for replica in replicas if not required or required.replica == replica.name]

    def _has_capacity(self, item: SideTask) -> bool:
        if item.is_sealing():
            return True
        running = [other.side_task for other in self._attempts if not other.side_task.is_sealing()]
        share = _BACKLOG_SHARE if self._queue.batches else _MAX_SHARE
        if item.failures.has_slow_compilation():
            share = _SLOW_SHARE
            seconds = item.failures.compilation_seconds
            running = [other for other in running if other.failures.compilation_seconds == seconds]
        return len(running) < max(int(share * self._queue.count_workers()), 1)

    def _start_attempt(self, item: SideTask) -> list[SideAttempt]:
        queue, required = self._queue, item.works[0].required_worker
        readers, used_names = self._list_readers(item), {a.worker.replica for a in item.attempts}
        workers = [
            WorkerId(replica.name, index)
            for replica in readers
            if item.failures.allows_replica(replica.name, (other.name for other in readers))
            and queue.has_passed(replica.ready_time)
            # The first workers have the memory for large plans, and the plans of lone runs.
            for index in reversed(replica.list_idle_workers())
            if not required or required.worker_index == index
        ]
        if not workers:
            return []
        if item.expected_seconds > _SEALING_HEDGE_SECONDS:
            # The other idle replica may be the one that long rounds leave to short ones.
            workers.sort(key=lambda other: other.replica != item.scan_replica)
        worker = min(workers, key=lambda other: other.replica in used_names)
        seconds = item.failures.compilation_seconds
        attempt = SideAttempt(item, worker, replace(item.task, max_compilation_seconds=seconds))
        item.attempts.append(attempt)
        self._attempts.add(attempt)
        replica = queue.replicas[worker.replica]
        replica.side_task_workers.add(worker.worker_index)
        item.due_time = queue.now + seconds + _HEDGE_SECONDS
        if item.is_sealing() and not item.failures.has_slow_compilation():
            replica.sealing_time = queue.now + _SEALING_HEDGE_SECONDS
            item.due_time = (
                queue.now + (_SEALING_HEDGE_SECONDS + 2 * item.expected_seconds) * replica.slowdown
            )
        if required or len(item.attempts) >= _MAX_ATTEMPT_COUNT:
            item.due_time = math.inf
        queue.has_passed(item.due_time)
        return [attempt]
