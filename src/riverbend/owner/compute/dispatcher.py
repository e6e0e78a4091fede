"""Spreads the leader's queue of computations over the workers of every replica.

When nodes share saturated cores, further workers add no throughput. They only take time from
hospitals with longer queues, shrink the batches and add messages. So a replica whose workers wait
for cores is used only as far as the hospital's backlog calls for. See journal/workers.md.
"""

import asyncio
import collections
import functools
import math
from dataclasses import dataclass

from riverbend.owner.compute import tasks
from riverbend.owner.compute.job_queue import Job, JobQueue
from riverbend.owner.compute.worker_pool import WorkerPool
from riverbend.owner.peers import Peer, Peers
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError

# A replica is sent this much work per worker, to cover the round trip to it.
_PREFETCH_SECONDS = 0.01
# A job waits this long for a local worker rather than go to a peer, which costs both replicas CPU.
_LOCAL_WAIT_SECONDS = 0.005
# A replica is contended if its workers wait for a core this long per second of CPU time.
_MIN_CONTENDED_DELAY_RATIO = 0.5
# The time constant with which earlier replies lose weight in that ratio.
_DELAY_DECAY_SECONDS = 0.1
# Contention ends this long after a replica's last reply. A job that has run for this long no longer
# counts against the limit below, since it may be stuck.
_EXPIRY_SECONDS = 0.5
# Under contention, a hospital runs one further job for each such amount of outstanding work.
_CONTENDED_SECONDS_PER_JOB = 0.4
# With less work, and every replica contended, queued runs wait up to this long to form batches.
_MAX_GATHERING_SECONDS = 0.25


@dataclass(slots=True)
class _Load:
    """The unfinished tasks of one replica, and the contention that its replies have shown."""

    task_count: int = 0
    seconds: float = 0.0
    # A decaying sum, which is positive if the delays exceed _MIN_CONTENDED_DELAY_RATIO.
    excess_delay_seconds: float = 0.0
    replied_at: float = -math.inf

    def add_reply(self, cpu_seconds: float, delay_seconds: float, now: float) -> None:
        self.excess_delay_seconds *= math.exp((self.replied_at - now) / _DELAY_DECAY_SECONDS)
        self.excess_delay_seconds += delay_seconds - _MIN_CONTENDED_DELAY_RATIO * cpu_seconds
        self.replied_at = now

    def is_contended(self, now: float) -> bool:
        return self.excess_delay_seconds > 0 and now < self.replied_at + _EXPIRY_SECONDS

    def has_room(self, worker_count: int) -> bool:
        return self.task_count < worker_count or self.seconds < worker_count * _PREFETCH_SECONDS


class Dispatcher:
    """A lost task fails with UnavailableError, and its caller computes the run again."""

    def __init__(self, workers: WorkerPool, peers: Peers, snapshots: SnapshotStore) -> None:
        self._workers = workers
        self._peers = peers
        self._snapshots = snapshots
        self._loop = asyncio.get_running_loop()
        self._queue = JobQueue(snapshots.get_row_count)
        self._is_dispatch_scheduled = False
        self._retry_timer: asyncio.TimerHandle | None = None
        self._retry_time = math.inf
        # By the sequence of each running job, oldest first.
        self._start_times: dict[int, float] = {}
        # The CPU time of all finished jobs.
        self.computed_seconds = 0.0
        # The key None is this replica.
        self._loads: dict[Peer | None, _Load] = collections.defaultdict(_Load)

    def get_queue_age_seconds(self) -> float:
        """Return how long the oldest queued run has waited."""
        return self._queue.get_age_seconds()

    def is_idle(self) -> bool:
        """Tell whether nothing is queued or being computed."""
        return not self._count_tasks()

    def is_saturated(self) -> bool:
        """Tell whether a new task would have to wait for a worker."""
        return self._count_tasks() >= self._queue.worker_count

    def _count_tasks(self) -> int:
        return len(self._queue) + sum(load.task_count for load in self._loads.values())

    def compute_partial(
        self, task: tasks.ComputePartials, researcher: str
    ) -> "asyncio.Future[Candidate]":
        """Return the future of the candidate for a task of one run. Cancelling it withdraws it."""
        # Runs that arrive together are all queued before the first starts, so that they can batch.
        if not self._is_dispatch_scheduled:
            self._is_dispatch_scheduled = True
            self._loop.call_soon(self.dispatch_tasks)
        return self._queue.add_run(task, researcher)

    def _list_replicas(self, snapshot_id: str) -> dict[Peer | None, int]:
        """Return the worker count of each replica that can compute on a snapshot."""
        replicas: dict[Peer | None, int] = {}
        if self._snapshots.has_snapshot(snapshot_id) and self._workers.is_ready():
            replicas[None] = self._workers.worker_count
        for peer in self._peers.list_live_peers():
            if peer.status and peer.status.worker_count and snapshot_id in peer.status.snapshot_ids:
                replicas[peer] = peer.status.worker_count
        return replicas

    def dispatch_tasks(self) -> None:
        """Start queued jobs while any replica has room."""
        self._is_dispatch_scheduled = False
        while job := self._queue.find_next_job():
            replicas = self._list_replicas(job.task.snapshot_id)
            if not replicas:
                job.fail_runs(UnavailableError("no replica has the snapshot ready"))
                continue
            running_seconds = sum(self._loads[peer].seconds for peer in replicas)
            backlogs = {
                peer: _estimate_backlog(self._loads[peer], count, peer is None)
                for peer, count in self._limit_replicas(replicas, job, running_seconds).items()
                if self._loads[peer].has_room(count)
            }
            if not backlogs:
                return
            job = self._queue.take_next_job(running_seconds)
            self._start_job(min(backlogs, key=backlogs.__getitem__), job)

    def _limit_replicas(
        self, replicas: dict[Peer | None, int], job: Job, running_seconds: float
    ) -> dict[Peer | None, int]:
        """Set the queue's capacity, and omit the contended replicas if job should wait."""
        now = self._loop.time()
        uncontended = {
            peer: count
            for peer, count in replicas.items()
            if not self._loads[peer].is_contended(now)
        }
        backlog = (self._queue.queued_seconds + running_seconds) / _CONTENDED_SECONDS_PER_JOB
        max_job_count = 1 + int(backlog)
        worker_count = sum(replicas.values())
        self._queue.worker_count = max(sum(uncontended.values()), min(max_job_count, worker_count))
        self._queue.is_contended = not uncontended
        if len(uncontended) == len(replicas):
            return replicas
        # The job may start when fewer than max_job_count have started recently and not finished.
        start_time = -math.inf
        if len(self._start_times) >= max_job_count:
            start_time = list(self._start_times.values())[-max_job_count] + _EXPIRY_SECONDS
        if not uncontended and job.parts is None and len(self._queue) > 1:
            gathered_time = job.runs[0].queued_at + _MAX_GATHERING_SECONDS * (1 - backlog)
            start_time = max(start_time, gathered_time)
        if start_time <= now:
            return replicas
        self._schedule_retry(start_time)
        return uncontended

    def _schedule_retry(self, time: float) -> None:
        if time < self._retry_time:
            if self._retry_timer:
                self._retry_timer.cancel()
            self._retry_timer, self._retry_time = (
                self._loop.call_at(time, self._retry_dispatch),
                time,
            )

    def _retry_dispatch(self) -> None:
        self._retry_timer, self._retry_time = None, math.inf
        self.dispatch_tasks()

    def _start_job(self, peer: Peer | None, job: Job) -> None:
        load, task = self._loads[peer], job.task
        self._start_times[job.sequence] = self._loop.time()
        load.task_count += 1
        load.seconds += task.estimated_seconds
        reply = peer.endpoint.send_call(encode(task)) if peer else self._workers.submit_task(task)
        reply.add_done_callback(functools.partial(self._finish_job, peer, job))

    def _finish_job(self, peer: Peer | None, job: Job, reply: "asyncio.Future[bytes]") -> None:
        load = self._loads[peer]
        del self._start_times[job.sequence]
        load.task_count -= 1
        load.seconds = load.seconds - job.task.estimated_seconds if load.task_count else 0.0
        try:
            if reply.cancelled():
                raise UnavailableError("cancelled")
            computed = job.task.decode_reply(reply.result())
            cpu_seconds = computed.scan_seconds + computed.other_seconds
            self.computed_seconds += cpu_seconds
            load.add_reply(cpu_seconds, computed.delay_seconds, self._loop.time())
            self._queue.complete_job(job, computed)
        except RiverbendError as error:
            if peer and isinstance(error, UnavailableError):
                peer.status = None
                self._queue.add_job(job)
            else:
                self._queue.fail_job(job, error)
        self.dispatch_tasks()


def _estimate_backlog(load: _Load, worker_count: int, is_local: bool) -> tuple[float, float]:
    """Return a replica's rank for the next job: the wait for a worker, then the work per worker."""
    seconds = load.seconds / worker_count
    wait_seconds = seconds if load.task_count >= worker_count else 0.0
    return wait_seconds + (0.0 if is_local else _LOCAL_WAIT_SECONDS), seconds
