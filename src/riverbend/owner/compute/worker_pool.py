"""A node's query workers, with the plans that each has prepared."""

import asyncio
import collections
import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.node.children import RESTART_DELAY_SECONDS, ChildTemplate
from riverbend.owner.compute import tasks
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.group import discard_outcome
from riverbend.transport.rpc import Connection

_logger = logging.getLogger(__name__)
MAX_PREPARED_COUNT = 128
# A busy worker is sent further tasks only while its backlog is shorter than this. That hides the
# round trip for short tasks, and keeps any task from queueing behind a long one.
_PIPELINE_SECONDS = 0.01
_PLANNING_SECONDS = 0.01
# Each worker's own plans and changed pages take over 20 MB. After this long without a task, the
# template plans instead, and new forks of it replace the workers. See journal/footprint.md.
RENEWAL_IDLE_SECONDS = 15.0
# Less estimated work than this changes too few pages to be worth a renewal.
_MIN_RENEWAL_WORK_SECONDS = 0.05


@dataclass(slots=True, eq=False)
class _Worker:
    connection: Connection
    backlog_seconds: float = 0.0
    # Each key's dataset, in order of last use.
    prepared_keys: dict[tasks.StatisticKey, str] = field(default_factory=dict)
    # Set when the worker has exited, or is to be renewed.
    needs_successor: asyncio.Event = field(default_factory=asyncio.Event)


class WorkerPool:
    """read_request(request id, dataset) returns an integrated, encoded RequestDocument."""

    def __init__(
        self, config_path: str, worker_count: int, read_request: Callable[[str, str], bytes]
    ) -> None:
        self.worker_count = worker_count
        self._template = ChildTemplate(
            "riverbend.owner.compute.worker", config_path, worker_count == 1
        )
        self._read_request = read_request
        self._workers: list[_Worker] = []
        self._queue: collections.deque[tuple[Call[object], asyncio.Future[bytes]]] = (
            collections.deque()
        )
        # The dataset of each key that the template was last asked to plan.
        self._template_keys: dict[tasks.StatisticKey, str] = {}
        self._work_seconds_since_renewal = self._last_task_time = 0.0
        self._renewal_timer: asyncio.TimerHandle | None = None
        # Called when a worker has started, and may lack plans.
        self.on_worker_started: Callable[[], None] = lambda: None

    def is_ready(self) -> bool:
        """Tell whether any worker runs."""
        return bool(self._workers)

    async def supervise_worker(self) -> None:
        """Keep one worker running."""
        predecessor = None
        try:
            while True:
                worker = await self._start_worker()
                if worker:
                    if predecessor:
                        self._retire_worker(predecessor)
                    predecessor = worker
                    await worker.needs_successor.wait()
                if not worker or worker.connection.is_closed:
                    _logger.error("a worker exited; starting another")
                    await asyncio.sleep(RESTART_DELAY_SECONDS)
        finally:
            if predecessor:
                predecessor.connection.close()

    async def _start_worker(self) -> _Worker | None:
        """Return a new worker that takes tasks, or None if it exited at once."""
        worker = _Worker(await self._template.start_child())
        call = tasks.ListStatistics()
        try:
            # The reply shows that the template has finished importing and planning.
            keys = set(call.decode_reply(await worker.connection.call(encode(call))))
        except RiverbendError:
            worker.connection.close()
            return None
        except asyncio.CancelledError:
            worker.connection.close()
            raise
        if worker.connection.is_closed:
            return None
        worker.prepared_keys = {
            key: dataset for key, dataset in self._template_keys.items() if key in keys
        }
        worker.connection.on_close = lambda _: self._remove_worker(worker)
        self._workers.append(worker)
        self.on_worker_started()
        self._dispatch_tasks()
        return worker

    def _remove_worker(self, worker: _Worker) -> None:
        self._workers = [other for other in self._workers if other is not worker]
        worker.needs_successor.set()

    def _retire_worker(self, worker: _Worker) -> None:
        """End a worker after its outstanding tasks, which it answers in order."""
        self._remove_worker(worker)
        reply = worker.connection.call(encode(tasks.ListStatistics()))
        reply.add_done_callback(discard_outcome)
        reply.add_done_callback(lambda _: worker.connection.close())

    def _schedule_renewal(self, work_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        self._last_task_time = loop.time()
        self._work_seconds_since_renewal += work_seconds
        if self._work_seconds_since_renewal >= _MIN_RENEWAL_WORK_SECONDS:
            self._renewal_timer = self._renewal_timer or loop.call_later(
                RENEWAL_IDLE_SECONDS, self._renew_workers_if_idle
            )

    def _renew_workers_if_idle(self) -> None:
        loop = asyncio.get_running_loop()
        if self.has_backlog() or any(worker.needs_successor.is_set() for worker in self._workers):
            self._last_task_time = loop.time()
        if (delay_seconds := self._last_task_time + RENEWAL_IDLE_SECONDS - loop.time()) > 0:
            self._renewal_timer = loop.call_later(delay_seconds, self._renew_workers_if_idle)
            return
        self._renewal_timer, self._work_seconds_since_renewal = None, 0.0
        items = [item for worker in self._workers for item in worker.prepared_keys.items()]
        self._template_keys = dict(list(dict(items).items())[-MAX_PREPARED_COUNT:])
        plan_tasks = []
        for key, dataset in self._template_keys.items():
            with contextlib.suppress(RiverbendError):
                request = self._read_request(key[0], dataset)
                plan_tasks.append(tasks.PrepareStatistic(key, request, None))
        self._template.send_state(encode(plan_tasks))
        for worker in self._workers:
            worker.needs_successor.set()

    def stop(self) -> None:
        """End the template. Each worker ends when its supervisor is cancelled."""
        if self._renewal_timer:
            self._renewal_timer.cancel()
        self._template.stop()

    def reload_certificate(self) -> None:
        """Make every worker read the certificate again."""
        for worker in self._workers:
            self._send_task(worker, tasks.ReloadCertificate(), 0.0)

    def prepare_statistic(self, request_id: str, dataset: str, snapshot_id: str) -> None:
        """Plan an integrated request on every worker, ahead of its first run."""
        for worker in self._workers:
            self._ensure_prepared(worker, request_id, dataset, snapshot_id)

    def has_backlog(self) -> bool:
        """Tell whether any worker has unfinished tasks."""
        return any(worker.backlog_seconds > 1e-9 for worker in self._workers)

    def submit_task(self, task: Call[Reply]) -> "asyncio.Future[bytes]":
        """Queue a task. Its future fails with UnavailableError if the worker crashes."""
        future: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self._queue.append((task, future))  # type: ignore[arg-type]
        self._dispatch_tasks()
        return future

    async def run_task(self, task: Call[Reply]) -> Reply:
        """Run a task and decode its reply."""
        return task.decode_reply(await self.submit_task(task))

    def _dispatch_tasks(self) -> None:
        while self._queue and self._workers:
            worker = min(self._workers, key=lambda worker: worker.backlog_seconds)
            if worker.backlog_seconds >= _PIPELINE_SECONDS:
                return
            task, future = self._queue.popleft()
            if future.done():
                continue
            seconds = _PLANNING_SECONDS
            if isinstance(task, tasks.ComputePartials):
                seconds = task.estimated_seconds
                try:
                    self._ensure_prepared(worker, task.request_id, task.dataset, task.snapshot_id)
                except RiverbendError as error:
                    future.set_exception(UnavailableError(str(error)))
                    continue
            self._send_task(worker, task, seconds, future)

    def _ensure_prepared(
        self, worker: _Worker, request_id: str, dataset: str, snapshot_id: str
    ) -> None:
        key, keys = (request_id, snapshot_id), worker.prepared_keys
        if key in keys:
            del keys[key]
        else:
            request = self._read_request(request_id, dataset)
            evicted_key = next(iter(keys)) if len(keys) >= MAX_PREPARED_COUNT else None
            if evicted_key:
                del keys[evicted_key]
            task = tasks.PrepareStatistic(key, request, evicted_key)
            self._send_task(worker, task, _PLANNING_SECONDS)
        keys[key] = dataset

    def _send_task(
        self,
        worker: _Worker,
        task: Call[Reply],
        seconds: float,
        future: "asyncio.Future[bytes] | None" = None,
    ) -> None:
        def finish_task(reply: "asyncio.Future[bytes]") -> None:
            worker.backlog_seconds -= seconds
            error = reply.exception()
            if self.worker_count > 1 and not error:
                self._schedule_renewal(seconds)
            if error and isinstance(task, tasks.PrepareStatistic):
                worker.prepared_keys.pop(task.key, None)
            if future and not future.done():
                if error:
                    future.set_exception(error)
                else:
                    future.set_result(reply.result())
            if not worker.connection.is_closed:
                self._dispatch_tasks()

        worker.backlog_seconds += seconds
        worker.connection.call(encode(task)).add_done_callback(finish_task)
