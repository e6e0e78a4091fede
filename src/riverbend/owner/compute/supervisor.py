"""Keeps a replica's worker processes running, and replaces one that does not answer."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from riverbend.node.children import RESTART_DELAY_SECONDS, ChildTemplate
from riverbend.owner.compute import tasks
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.arrays.cache import ArrayCache, Load
from riverbend.owner.compute.memory_shares import divide_beside_arrays
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.memory_limits import read_available_bytes, read_memory_bytes
from riverbend.system.timers import Timer
from riverbend.transport.rpc import Connection, decode_error

_logger = logging.getLogger(__name__)
# A worker is killed if a task takes this long plus this many times its CPU limit.
_SILENCE_SECONDS, _SILENCE_FACTOR = 10.0, 4
# The CPU limit that is assumed for verification and planning.
_PLANNING_SECONDS = 5.0
# A measurement of the available memory serves for this long.
MEASUREMENT_SECONDS = 0.1
# A task unmaps this many evicted chunks beyond twice those that it maps, since that delays it.
_MAX_REMOVED_COUNT = 16
# An idle worker gets a task that only unmaps at this interval.
_RELEASE_INTERVAL_SECONDS = 0.25


@dataclass(slots=True)
class _WorkerProcess:
    connection: Connection
    # The chunks that it has mapped, and those of them that the node has evicted.
    mapped_keys: set[tasks.ChunkKey] = field(default_factory=set)
    evicted_keys: set[tasks.ChunkKey] = field(default_factory=set)
    # When its last scan has certainly ended. The real end is private.
    scan_end_time: float = -math.inf
    last_reply: "asyncio.Future[bytes] | None" = None


def _count_timeout_seconds(task: tasks.Task | tasks.ComputePass) -> float:
    if isinstance(task, tasks.ComputePass):
        return sum(_count_timeout_seconds(scan) for scan, _ in task.scans)
    cpu_seconds = _PLANNING_SECONDS
    if isinstance(task, tasks.ComputePartials):
        cpu_seconds = task.max_cpu_seconds
    return _SILENCE_FACTOR * cpu_seconds + task.max_compilation_seconds


def _divide_reply(
    task: tasks.ComputePass, replies: "list[asyncio.Future[bytes]]", reply: "asyncio.Future[bytes]"
) -> None:
    """Give each of replies the outcome of its scan."""
    error = UnavailableError("the pass was cancelled") if reply.cancelled() else reply.exception()
    outcomes = [(b"", b"")] * len(replies) if error else task.decode_reply(reply.result())
    for future, (body, error_body) in zip(replies, outcomes, strict=True):
        if future.cancelled():
            continue
        if body:
            future.set_result(body)
        else:
            future.set_exception(error or decode_error(error_body))


class WorkerSupervisor:
    """on_change is called when a worker has started or exited."""

    def __init__(
        self, template: ChildTemplate, code: ApprovedCode, arrays: ArrayCache, worker_count: int
    ) -> None:
        self.worker_count = worker_count
        self.arrays = arrays
        self._memory_bytes = read_memory_bytes()
        self._memory_shares: tuple[int, ...] = ()
        self._measurement_time = -math.inf
        self._last_timeout_time = -math.inf
        self.on_change: Callable[[], None] = lambda: None
        self._template = template
        self._code = code
        self._processes: dict[int, _WorkerProcess] = {}
        self._holds: dict[int, asyncio.Event] = {}
        self._release_timer = Timer(self._release_chunks)
        arrays.start_tile_writer = template.start_helper
        arrays.on_eviction = self._record_eviction
        arrays.measure_available_bytes = self._measure_available_bytes

    @property
    def memory_shares(self) -> tuple[int, ...]:
        """Each worker's bytes of the memory that other programs leave.

        What the workers hold counts as available, since it depends on the rows of earlier scans.
        The arrays count at their nominal size, since the real one is private too.
        """
        if (now := time.monotonic()) >= self._measurement_time + MEASUREMENT_SECONDS:
            sizes = self._memory_bytes, self._measure_available_bytes(), self.worker_count
            self._memory_shares = divide_beside_arrays(*sizes, self.arrays.nominal_bytes)
            self._measurement_time = now
        return self._memory_shares

    def _measure_available_bytes(self) -> float:
        connections = (process.connection for process in self._processes.values())
        process_ids = map(self._template.get_process_id, connections)
        return read_available_bytes(process_ids) + self.arrays.real_bytes

    def is_ready(self) -> bool:
        """Tell whether any worker runs."""
        return bool(self._processes)

    def may_have_worked_since(self, start_time: float) -> bool:
        """Tell whether a task's timeout ends after start_time. The task's real end is private."""
        return self._last_timeout_time >= start_time

    async def supervise_worker(self, worker_index: int) -> None:
        """Keep one worker running, until cancelled."""
        while True:
            connection = await self._template.start_receiving_child()
            self._processes[worker_index] = _WorkerProcess(connection)
            self.on_change()
            await connection.wait_until_closed()
            del self._processes[worker_index]
            self.on_change()
            _logger.error("a worker exited; starting another")
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    def kill_stopped_worker(self, worker_index: int) -> None:
        """Replace a worker if a signal or a debugger has stopped it."""
        if process := self._processes.get(worker_index):
            path = Path(f"/proc/{self._template.get_process_id(process.connection)}/stat")
            with contextlib.suppress(OSError):
                if path.read_text().rpartition(")")[2].split()[0] in "Tt":
                    _logger.error("killing a stopped worker")
                    self._template.kill_child(process.connection)

    def check_task(self, task: tasks.Task) -> None:
        """Raise what call_worker would for a task that this replica's ledger does not authorize."""
        self._code.authorize_task(task)

    @contextlib.contextmanager
    def hold_workers(self, worker_indexes: Iterable[int]) -> Iterator[None]:
        """Delay call_worker for these workers, whose reply would show when their scans end."""
        self._holds = dict.fromkeys(worker_indexes, released := asyncio.Event())
        self.arrays.filtered_loader.suspend_derivations()
        try:
            yield
        finally:
            self.arrays.filtered_loader.resume_derivations()
            self._holds = {}
            released.set()

    def call_worker(self, worker_index: int, task: tasks.Task) -> "asyncio.Future[bytes]":
        """Authorize task, and return its encoded reply. A lost worker gives UnavailableError."""
        if released := self._holds.get(worker_index):
            self.check_task(task)
            return asyncio.create_task(self._call_when_released(released, worker_index, task))
        assignment = self._code.authorize_task(task)
        return self._send_after_loads(worker_index, assignment, self.arrays.request_chunks(task))

    async def _call_when_released(
        self, released: asyncio.Event, worker_index: int, task: tasks.Task
    ) -> bytes:
        await released.wait()
        return await self.call_worker(worker_index, task)

    def call_held_workers(
        self, scans: Sequence[tuple[int, tasks.ComputePartials]]
    ) -> "list[asyncio.Future[bytes]]":
        """Like call_worker for each worker index and task, for the caller of hold_workers.

        A worker gets all its tasks in one pass. Every error is in the future of its task.
        """
        replies = [asyncio.get_running_loop().create_future() for _ in scans]
        for index in dict.fromkeys(index for index, _ in scans):
            pairs = zip(scans, replies, strict=True)
            self._start_pass(index, [(task, reply) for (i, task), reply in pairs if i == index])
        return replies

    def _start_pass(
        self, worker_index: int, scans: "list[tuple[tasks.ComputePartials, asyncio.Future[bytes]]]"
    ) -> None:
        task, loads, replies = tasks.ComputePass([]), dict[tasks.ChunkKey, Load](), []
        for scan, reply in scans:
            reply.add_done_callback(functools.partial(self._report_damage, scan))
            try:
                code = self._code.authorize_task(scan).code
                loads |= self.arrays.request_chunks(scan)
            except RiverbendError as error:
                reply.set_exception(error)
            else:
                task.scans.append((scan, code))
                replies.append(reply)
        try:
            if replies:
                result = self._send_after_loads(worker_index, tasks.Assignment(task, b""), loads)
                callback = functools.partial(_divide_reply, task, replies)
                if process := self._processes.get(worker_index):
                    process.connection.set_reply_callback(result, callback)
                else:
                    result.add_done_callback(callback)
        except RiverbendError as error:
            for reply in replies:
                reply.set_exception(error)

    def _send_after_loads(
        self, worker_index: int, assignment: tasks.Assignment, loads: dict[tasks.ChunkKey, Load]
    ) -> "asyncio.Future[bytes]":
        if all(load.done() for load in loads.values()):
            return self._send_assignment(worker_index, assignment, loads)
        return asyncio.create_task(self._send_when_loaded(worker_index, assignment, loads))

    async def _send_when_loaded(
        self, worker_index: int, assignment: tasks.Assignment, loads: dict[tasks.ChunkKey, Load]
    ) -> bytes:
        await asyncio.wait(loads.values())
        return await self._send_assignment(worker_index, assignment, loads)

    def _send_assignment(
        self, worker_index: int, assignment: tasks.Assignment, loads: dict[tasks.ChunkKey, Load]
    ) -> "asyncio.Future[bytes]":
        process, task = self._processes.get(worker_index), assignment.task
        if process is None or process.connection.is_closed:
            raise UnavailableError(f"worker {worker_index} is not running")
        connection = process.connection
        assignment = replace(assignment, memory_bytes=self.memory_shares[worker_index])
        if process.evicted_keys or not process.mapped_keys.issuperset(loads):
            assignment = self._send_chunks(process, assignment, loads)
        timeout_seconds = _SILENCE_SECONDS + _count_timeout_seconds(task)
        loop = asyncio.get_running_loop()
        timer = loop.call_later(timeout_seconds, self._kill_worker, connection, timeout_seconds)
        self._last_timeout_time = max(self._last_timeout_time, time.monotonic() + timeout_seconds)
        reply = process.last_reply = connection.call(encode(assignment))
        # The worker starts while this process prepares the round's other passes.
        connection.flush()
        if isinstance(task, tasks.ComputePartials | tasks.ComputePass):
            process.scan_end_time = loop.time() + timeout_seconds
        reply.add_done_callback(lambda _: timer.cancel())
        if not isinstance(task, tasks.ComputePass):
            reply.add_done_callback(functools.partial(self._report_damage, task))
        return reply

    def _send_chunks(
        self,
        process: _WorkerProcess,
        assignment: tasks.Assignment,
        loads: dict[tasks.ChunkKey, Load],
    ) -> tasks.Assignment:
        """Send the descriptors that the worker lacks, and list the changes in assignment."""
        mapped_keys, evicted_keys = process.mapped_keys, process.evicted_keys
        added = [key for key in loads if key not in mapped_keys or key in evicted_keys]
        descriptors = [loads[key].result().descriptor for key in added]
        try:
            self._template.send_descriptors(process.connection, descriptors)
        except OSError as error:
            # The worker may have received some of them.
            self._template.kill_child(process.connection)
            raise UnavailableError(f"cannot send chunks to a worker: {error}") from None
        evicted_keys.difference_update(added)
        removed = sorted(evicted_keys)
        if not (isinstance(assignment.task, tasks.MapArrays) and assignment.task.unmaps_all):
            del removed[_MAX_REMOVED_COUNT + 2 * len(added) :]
        evicted_keys.difference_update(removed)
        mapped_keys.difference_update(removed)
        mapped_keys.update(added)
        for key in added:
            if not self.arrays.is_cached(key, loads[key]):
                self._record_eviction(key)
        return replace(assignment, removed_chunks=removed, added_chunks=added)

    def _record_eviction(self, key: tasks.ChunkKey) -> None:
        for process in self._processes.values():
            if key in process.mapped_keys:
                process.evicted_keys.add(key)
                self._release_timer.schedule_after(_RELEASE_INTERVAL_SECONDS)

    def _release_chunks(self) -> None:
        """Have idle workers unmap evicted chunks, whose memory is not free until then."""
        now = asyncio.get_running_loop().time()
        for index, process in self._processes.items():
            if key := next(iter(process.evicted_keys), None):
                self._release_timer.schedule_after(_RELEASE_INTERVAL_SECONDS)
                is_idle = process.last_reply is None or process.last_reply.done()
                if is_idle and now >= process.scan_end_time:
                    with contextlib.suppress(UnavailableError):
                        self.call_worker(index, tasks.MapArrays(key[0], [], ()))

    def _report_damage(self, task: tasks.Task, reply: "asyncio.Future[bytes]") -> None:
        error = None if reply.cancelled() else reply.exception()
        is_damaged = isinstance(error, tasks.DamagedSnapshotError)
        if is_damaged and not isinstance(task, tasks.VerifyIntegration):
            self.arrays.on_damage(task.snapshot_id)

    def _kill_worker(self, connection: Connection, timeout_seconds: float) -> None:
        _logger.error("killing a silent worker", extra={"timeout_seconds": timeout_seconds})
        self._template.kill_child(connection)
