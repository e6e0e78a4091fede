"""The workers, the queue and the running jobs: the state that the scheduler's policies read."""

import bisect
import math
from collections.abc import Mapping, Sequence

from riverbend.owner.compute.arrays.elevator import Elevator, is_streamed
from riverbend.owner.compute.contention import ContentionDetector
from riverbend.owner.compute.jobs import Batch, Job, Work, WorkerId
from riverbend.owner.compute.padding.estimates import PaddedStatistic
from riverbend.owner.compute.slow_replicas import SlowReplicaDetector

# The partly started batches of a divided snapshot, as a share of the number of workers.
_MAX_LEAD_SHARE = 2 / 3
# A hospital has a backlog if its queue has been longer than this within that time.
_BACKLOG_BATCHES_PER_WORKER, _BACKLOG_MEMORY_SECONDS = 1, 5.0


class Schedule:
    """Nothing here changes when a worker replies, only when the reply's padded time has passed."""

    def __init__(self) -> None:
        self.now = 0.0
        self.wake_time = math.inf
        # In order of preference, with the snapshots that each can read. The driver sets this.
        self.workers: Mapping[WorkerId, frozenset[str]] = {}
        # By replica, the bytes of each worker. The driver sets this too.
        self.memory_shares: Mapping[str, Sequence[int]] = {}
        # Once the driver sets this, a long batch starts only if a running job would outlast it.
        self.is_draining = False
        # In order of arrival.
        self.queue: list[Batch] = []
        self.jobs: list[Job] = []
        # When each busy worker becomes idle: math.inf until its attempt has ended.
        self.idle_times: dict[WorkerId, float] = {}
        # The workers whose task may compile slowly, with its limit in seconds.
        self.compiling_workers: dict[WorkerId, float] = {}
        self.contention = ContentionDetector()
        self.slowness = SlowReplicaDetector()
        self.elevator = Elevator()
        self._backlog_time = -math.inf

    def has_passed(self, time: float) -> bool:
        """Tell whether time has come, and otherwise lower wake_time to it."""
        if time > self.now:
            self.wake_time = min(self.wake_time, time)
        return time <= self.now

    def is_contended(self) -> bool:
        """Tell whether recent jobs have waited for cores."""
        return self.contention.is_contended and self.now < self.contention.expiry_time

    def counts_core_waits(self) -> bool:
        """Tell whether runs are backlogged behind scans whose noised time includes waits."""
        has_backlog = self.now < self.get_backlog_expiry_time()
        return has_backlog and self.contention.is_contended and self.contention.counts_waits

    def get_backlog_expiry_time(self) -> float:
        """Return when counts_core_waits becomes False, unless a long queue or a job renews it."""
        return min(self._backlog_time + _BACKLOG_MEMORY_SECONDS, self.contention.expiry_time)

    def record_backlog(self) -> None:
        """Note whether the queue is long now."""
        if len(self.queue) > _BACKLOG_BATCHES_PER_WORKER * len(self.workers):
            self._backlog_time = self.now

    def get_queue_age_seconds(self, now: float) -> float:
        """Return how long the oldest queued work has waited."""
        return now - self.queue[0].works[0].arrival_time if self.queue else 0.0

    def queue_batch(self, batch: Batch) -> None:
        """Insert batch by the arrival of its first work, unless all its works have ended."""
        if batch.is_needed():
            bisect.insort(self.queue, batch, key=lambda item: item.works[0].arrival_time)

    def take_works(self, batch: Batch) -> list[Work]:
        """End a batch, so that none of its other parts starts or counts, and return its works."""
        works, batch.works = batch.works, []
        if works and batch.started_part_count < batch.part_count and batch in self.queue:
            self.queue.remove(batch)
        return works

    def count_workers(self, share: float) -> int:
        """Return how many workers make up share of all, but at least one."""
        return max(1, int(share * len(self.workers)))

    def list_workers(self, work: Work) -> list[WorkerId]:
        """Return the workers that have the snapshot and the memory for work."""
        return [
            worker
            for worker, snapshot_ids in self.workers.items()
            if (work.snapshot_id in snapshot_ids or not work.snapshot_id)
            and work.required_worker in (None, worker)
            and (not work.statistic or self.has_memory(worker, work.statistic))
        ]

    def list_idle_workers(self, work: Work) -> list[WorkerId]:
        """Return those of list_workers that can start a job now."""
        return [worker for worker in self.list_workers(work) if worker not in self.idle_times]

    def list_preferred_workers(self, work: Work) -> list[WorkerId]:
        """Return list_idle_workers, but those of a slow replica only if no other is idle."""
        workers, slow_replica = self.list_idle_workers(work), self.slowness.slow_replica
        fast_workers = [worker for worker in workers if worker.replica != slow_replica]
        if fast_workers or not workers:
            return fast_workers
        if not work.statistic or self.has_passed(self.slowness.backoff_end_time):
            return workers
        has_alternative = any(item.replica != slow_replica for item in self.list_workers(work))
        return [] if has_alternative else workers

    def assign_parts(self, batch: Batch) -> dict[WorkerId, int]:
        """Return each worker that can start a part of batch now, with the index of that part."""
        if not is_streamed(batch):
            return self._assign_first_parts(batch)
        if loaded_parts := self.assign_loaded_parts(batch):
            return loaded_parts
        full_replicas = self.elevator.list_full_replicas(batch, self.jobs)
        parts = self._assign_first_parts(batch).items()
        return {worker: index for worker, index in parts if worker.replica not in full_replicas}

    def _assign_first_parts(self, batch: Batch) -> dict[WorkerId, int]:
        work, started_parts = batch.works[0], batch.started_parts
        parts = [index for index in range(batch.part_count) if index not in started_parts]
        if batch.find_replica(0) is None:
            is_placed = batch.statistic and batch.statistic.placement and not is_streamed(batch)
            if is_placed and self._is_replica_behind():
                return {}
            return dict.fromkeys(self.list_preferred_workers(work), parts[0])
        replicas, first_parts = self._list_responsive_replicas(work), {}
        for index in reversed(parts):
            replica = batch.find_replica(index)
            first_parts.update(dict.fromkeys(replicas & {replica} or replicas, index))
        workers = (item for item in self.list_idle_workers(work) if item.replica in first_parts)
        return {worker: first_parts[worker.replica] for worker in workers}

    def assign_loaded_parts(self, batch: Batch) -> dict[WorkerId, int]:
        """Like assign_parts, for the parts beyond memory that a replica has just loaded."""
        workers = self.list_idle_workers(batch.works[0]) if is_streamed(batch) else ()
        parts = {item: self.elevator.find_part(batch, item.replica, self.now) for item in workers}
        return {worker: index for worker, index in parts.items() if index is not None}

    def _list_responsive_replicas(self, work: Work) -> set[str]:
        """Return the replicas with a worker that is idle, or busy with a job that is incomplete."""
        active = {attempt.worker for job in self.jobs for attempt in job.attempts}
        workers = self.list_workers(work)
        return {item.replica for item in workers if item in active or item not in self.idle_times}

    def _is_replica_behind(self) -> bool:
        """Tell whether so many batches await one replica that the others should start no more.

        Batches that they started early would miss later runs, and each would reserve evidence.
        """
        started = [item for item in self.queue if item.padding and not item.is_long]
        count = sum(item.find_replica(0) is not None for item in started)
        return count >= self.count_workers(_MAX_LEAD_SHARE)

    def has_memory(self, worker: WorkerId, statistic: PaddedStatistic) -> bool:
        """Tell whether the share of worker holds the statistic's largest possible patient."""
        shares = self.memory_shares.get(worker.replica)
        return not shares or shares[worker.worker_index] >= statistic.min_memory_bytes
