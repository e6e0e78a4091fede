"""Keeps a replica's worker processes running, and replaces one that does not answer."""

import asyncio
import functools
import logging
import math
import time
from collections.abc import Callable

from msgspec.structs import replace

from riverbend.node.children import RESTART_DELAY_SECONDS, ChildTemplate
from riverbend.owner.compute import tasks
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.memory_shares import divide_available_memory
from riverbend.protocol.encoding import encode
from riverbend.system.errors import UnavailableError
from riverbend.system.memory_limits import read_available_bytes, read_memory_bytes
from riverbend.transport.rpc import Connection

_logger = logging.getLogger(__name__)
# A worker is killed if a task takes this long plus this many times its CPU limit.
_SILENCE_SECONDS, _SILENCE_FACTOR = 10.0, 4
# The CPU limit that is assumed for verification and planning.
_PLANNING_SECONDS = 5.0
# A measurement of the available memory serves for this long.
_MEASUREMENT_SECONDS = 0.1


class WorkerSupervisor:
    """on_change is called when a worker has started or exited.

    on_damage and on_crash get the id of a snapshot that a worker found damaged, or exited on.
    """

    def __init__(self, template: ChildTemplate, code: ApprovedCode, worker_count: int) -> None:
        self.worker_count = worker_count
        self._memory_bytes = read_memory_bytes()
        self._memory_shares: tuple[int, ...] = ()
        self._measurement_time = -math.inf
        self.on_change: Callable[[], None] = lambda: None
        self.on_damage: Callable[[str], None] = lambda _: None
        self.on_crash: Callable[[str], None] = lambda _: None
        self._template = template
        self._code = code
        self._connections: dict[int, Connection] = {}

    @property
    def memory_shares(self) -> tuple[int, ...]:
        """Each worker's bytes of the memory that other programs leave.

        What the workers hold counts as available, since it depends on the rows of earlier scans.
        """
        if (now := time.monotonic()) >= self._measurement_time + _MEASUREMENT_SECONDS:
            process_ids = map(self._template.get_process_id, self._connections.values())
            sizes = self._memory_bytes, read_available_bytes(process_ids), self.worker_count
            self._memory_shares, self._measurement_time = divide_available_memory(*sizes), now
        return self._memory_shares

    def is_ready(self) -> bool:
        """Tell whether any worker runs."""
        return bool(self._connections)

    async def supervise_worker(self, worker_index: int) -> None:
        """Keep one worker running, until cancelled."""
        while True:
            connection = self._connections[worker_index] = await self._template.start_child()
            self.on_change()
            await connection.wait_until_closed()
            del self._connections[worker_index]
            self.on_change()
            _logger.error("a worker exited; starting another")
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    def call_worker(self, worker_index: int, task: tasks.Task) -> "asyncio.Future[bytes]":
        """Authorize task, and return its encoded reply. A lost worker gives UnavailableError."""
        assignment = self._code.authorize_task(task)
        connection = self._connections.get(worker_index)
        if connection is None:
            raise UnavailableError(f"worker {worker_index} is not running")
        cpu_seconds = (
            task.max_cpu_seconds if isinstance(task, tasks.ComputePartials) else _PLANNING_SECONDS
        )
        assignment = replace(assignment, memory_bytes=self.memory_shares[worker_index])
        timeout_seconds = _SILENCE_SECONDS + _SILENCE_FACTOR * cpu_seconds
        timeout_seconds += task.max_compilation_seconds
        loop = asyncio.get_running_loop()
        timer = loop.call_later(timeout_seconds, self._kill_worker, connection, timeout_seconds)
        reply = connection.call(encode(assignment))
        reply.add_done_callback(lambda _: timer.cancel())
        if not isinstance(task, tasks.VerifyIntegration):
            report_fault = functools.partial(self._report_fault, task.snapshot_id)
            reply.add_done_callback(report_fault)
        return reply

    def _report_fault(self, snapshot_id: str, reply: "asyncio.Future[bytes]") -> None:
        error = None if reply.cancelled() else reply.exception()
        if isinstance(error, tasks.DamagedSnapshotError):
            self.on_damage(snapshot_id)
        elif isinstance(error, UnavailableError):
            # Reading a mapped page that the disk cannot supply ends a worker with SIGBUS.
            self.on_crash(snapshot_id)

    def _kill_worker(self, connection: Connection, timeout_seconds: float) -> None:
        _logger.error("killing a silent worker", extra={"timeout_seconds": timeout_seconds})
        self._template.kill_child(connection)
