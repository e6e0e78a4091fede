"""A node's query workers, with the plans that each has prepared."""

import asyncio
import collections
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.node.children import RESTART_DELAY_SECONDS, ChildTemplate
from riverbend.owner import tasks
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.protocol.errors import RiverbendError, UnavailableError
from riverbend.transport.rpc import Connection

_logger = logging.getLogger(__name__)
MAX_PREPARED_COUNT = 128
# A busy worker is sent further tasks only while its backlog is shorter than this. That hides the
# round trip for short tasks, and keeps any task from queueing behind a long one.
_PIPELINE_SECONDS = 0.01
_PLANNING_SECONDS = 0.01


@dataclass(slots=True, eq=False)
class _Worker:
    connection: Connection
    backlog_seconds: float = 0.0
    # In order of last use.
    prepared_keys: dict[tasks.StatisticKey, None] = field(default_factory=dict)


class WorkerPool:
    """read_request(request id, dataset) returns an integrated, encoded RequestDocument."""

    def __init__(
        self, config_path: str, worker_count: int, read_request: Callable[[str, str], bytes]
    ) -> None:
        self.worker_count = worker_count
        self._template = ChildTemplate("riverbend.owner.worker", config_path)
        self._read_request = read_request
        self._workers: list[_Worker] = []
        self._queue: collections.deque[tuple[Call[object], asyncio.Future[bytes]]] = (
            collections.deque()
        )
        # Called when a worker has started, and has no plan.
        self.on_worker_started: Callable[[], None] = lambda: None

    def is_ready(self) -> bool:
        """Tell whether any worker runs."""
        return bool(self._workers)

    async def supervise_worker(self) -> None:
        """Keep one worker running."""
        while True:
            worker = _Worker(await self._template.start_child())
            try:
                # The first reply shows that the template has finished importing.
                await worker.connection.call(encode(tasks.ReloadCertificate()))
                self._workers.append(worker)
                self.on_worker_started()
                self._dispatch_tasks()
                await worker.connection.wait_until_closed()
            except RiverbendError:
                pass
            finally:
                worker.connection.close()
                self._workers = [other for other in self._workers if other is not worker]
            _logger.error("a worker exited; starting another")
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    def stop(self) -> None:
        """End the template. Each worker ends when its supervisor is cancelled."""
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
        keys[key] = None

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
