"""The leader's queue of computations, spread over the workers of every replica.

Order: each researcher has a virtual clock that advances by the cost of her runs. Runs start in the
order of those clocks, which is arrival order until one researcher submits more than the hospital
can compute. A scan that is long, or that finds idle workers, is split by patient range.
"""

import asyncio
import collections
import functools
import heapq
import itertools
import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.owner import tasks
from riverbend.owner.commands import Candidate
from riverbend.owner.peers import Peer, Peers
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.worker_pool import WorkerPool
from riverbend.protocol.encoding import encode
from riverbend.protocol.errors import UnavailableError

# No part should occupy a worker for longer than the first, or be shorter than the second.
_MAX_PART_SECONDS = 0.25
_MIN_PART_SECONDS = 0.01
_MAX_PART_COUNT = 64
# A replica is sent this much work per worker, to cover the round trip to it.
_PREFETCH_SECONDS = 0.01
_DEFAULT_SECONDS_PER_ROW = 0.4e-9
_DEFAULT_OTHER_SECONDS = 0.0005
_MAX_ESTIMATE_COUNT = 4096


@dataclass(slots=True)
class _Load:
    """The unfinished tasks of one replica."""

    task_count: int = 0
    seconds: float = 0.0


@dataclass(slots=True, order=True)
class _QueuedTask:
    start_tag: float
    sequence: int
    queued_at: float = field(compare=False)
    task: tasks.ComputePartial = field(compare=False)
    future: "asyncio.Future[bytes]" = field(compare=False)


class Dispatcher:
    """A lost task fails with UnavailableError, and its caller computes the run again."""

    def __init__(self, workers: WorkerPool, peers: Peers, snapshots: SnapshotStore) -> None:
        self._workers = workers
        self._peers = peers
        self._snapshots = snapshots
        self._loop = asyncio.get_running_loop()
        self._queue: list[_QueuedTask] = []
        self._worker_count = 1
        self._sequence = itertools.count()
        # The key None is this replica.
        self._loads: dict[Peer | None, _Load] = collections.defaultdict(_Load)
        self._virtual_clocks: dict[str, float] = {}
        # (scan seconds, other seconds) of a whole run.
        self._estimates: dict[tasks.StatisticKey, tuple[float, float]] = {}

    def get_queue_age_seconds(self) -> float:
        """Return how long the oldest queued task has waited."""
        now = self._loop.time()
        return now - min((q.queued_at for q in self._queue if not q.future.done()), default=now)

    def is_idle(self) -> bool:
        """Tell whether nothing is queued or being computed."""
        return not self._queue and not any(load.task_count for load in self._loads.values())

    def is_saturated(self) -> bool:
        """Tell whether a new task would have to wait for a worker."""
        task_count = len(self._queue) + sum(load.task_count for load in self._loads.values())
        return task_count >= self._worker_count

    async def compute_partial(self, task: tasks.ComputePartial, researcher: str) -> Candidate:
        """Return the candidate for a run."""
        key = (task.request_id, task.snapshot_id)
        scan_seconds, other_seconds = self._estimates.get(key) or (
            self._snapshots.get_row_count(task.snapshot_id) * _DEFAULT_SECONDS_PER_ROW,
            _DEFAULT_OTHER_SECONDS,
        )
        replicas = self._list_replicas(task.snapshot_id)
        worker_count = self._worker_count = sum(replicas.values()) or 1
        start_tag = self._advance_clock(researcher, (scan_seconds + other_seconds) / worker_count)
        busy_count = len(self._queue) + sum(self._loads[peer].task_count for peer in replicas)
        part_count = max(
            min(worker_count - busy_count, int(scan_seconds / _MIN_PART_SECONDS)),
            min(math.ceil(scan_seconds / _MAX_PART_SECONDS), _MAX_PART_COUNT),
        )
        parts: list[tasks.Computed] = []
        if part_count > 1:
            parts = await self._compute_parts(task, part_count, scan_seconds, start_tag)
            task = replace(task, exact_parts=[part.exact_values for part in parts])
        task = replace(task, estimated_seconds=other_seconds + (0 if parts else scan_seconds))
        computed = task.decode_reply(await self._queue_task(task, start_tag))
        measured = (sum(part.scan_seconds for part in (*parts, computed)), computed.other_seconds)
        self._update_estimate(key, measured)
        if computed.candidate is None:
            raise UnavailableError("a replica returned no candidate")
        return computed.candidate

    async def _compute_parts(
        self, task: tasks.ComputePartial, part_count: int, scan_seconds: float, start_tag: float
    ) -> list[tasks.Computed]:
        task = replace(task, part_count=part_count, estimated_seconds=scan_seconds / part_count)
        futures = [
            self._queue_task(replace(task, part_index=index), start_tag)
            for index in range(part_count)
        ]
        try:
            return [task.decode_reply(body) for body in await asyncio.gather(*futures)]
        finally:
            for future in futures:
                future.cancel()

    def _advance_clock(self, researcher: str, seconds: float) -> float:
        now = self._loop.time()
        if not self._queue:
            self._virtual_clocks.clear()
        start_tag = max(now, self._virtual_clocks.get(researcher, now))
        self._virtual_clocks[researcher] = start_tag + seconds
        return start_tag

    def _update_estimate(self, key: tasks.StatisticKey, measured: tuple[float, float]) -> None:
        previous = self._estimates.pop(key, measured)
        self._estimates[key] = ((previous[0] + measured[0]) / 2, (previous[1] + measured[1]) / 2)
        if len(self._estimates) > _MAX_ESTIMATE_COUNT:
            del self._estimates[next(iter(self._estimates))]

    def _list_replicas(self, snapshot_id: str) -> dict[Peer | None, int]:
        """Return the worker count of each replica that can compute on a snapshot."""
        replicas: dict[Peer | None, int] = {}
        if self._snapshots.has_snapshot(snapshot_id) and self._workers.is_ready():
            replicas[None] = self._workers.worker_count
        for peer in self._peers.list_live_peers():
            if peer.status and peer.status.worker_count and snapshot_id in peer.status.snapshot_ids:
                replicas[peer] = peer.status.worker_count
        return replicas

    def _queue_task(self, task: tasks.ComputePartial, start_tag: float) -> "asyncio.Future[bytes]":
        future: asyncio.Future[bytes] = self._loop.create_future()
        queued = _QueuedTask(start_tag, next(self._sequence), self._loop.time(), task, future)
        heapq.heappush(self._queue, queued)
        self.dispatch_tasks()
        return future

    def dispatch_tasks(self) -> None:
        """Start queued tasks while any replica has room."""
        while self._queue:
            queued = self._queue[0]
            if queued.future.done():
                heapq.heappop(self._queue)
                continue
            replicas = self._list_replicas(queued.task.snapshot_id)
            if not replicas:
                heapq.heappop(self._queue)
                queued.future.set_exception(UnavailableError("no replica has the snapshot ready"))
                continue
            backlogs = {
                peer: (load.task_count >= count, load.seconds / count)
                for peer, count in replicas.items()
                if (load := self._loads[peer]).task_count <= count
                or load.seconds < count * _PREFETCH_SECONDS
            }
            if not backlogs:
                return
            self._start_task(min(backlogs, key=backlogs.__getitem__), heapq.heappop(self._queue))

    def _start_task(self, peer: Peer | None, queued: _QueuedTask) -> None:
        load, task = self._loads[peer], queued.task
        load.task_count += 1
        load.seconds += task.estimated_seconds
        reply = peer.endpoint.send_call(encode(task)) if peer else self._workers.submit_task(task)
        reply.add_done_callback(functools.partial(self._finish_task, peer, queued))

    def _finish_task(
        self, peer: Peer | None, queued: _QueuedTask, reply: "asyncio.Future[bytes]"
    ) -> None:
        load = self._loads[peer]
        load.task_count -= 1
        load.seconds = load.seconds - queued.task.estimated_seconds if load.task_count else 0.0
        error = UnavailableError("cancelled") if reply.cancelled() else reply.exception()
        if peer and isinstance(error, UnavailableError):
            peer.status = None
            heapq.heappush(self._queue, queued)
        elif queued.future.done():
            pass
        elif error:
            queued.future.set_exception(error)
        else:
            queued.future.set_result(reply.result())
        self.dispatch_tasks()
