"""Executes rounds on a node's workers, and lets nothing about one leave before its noised end.

A node executes one round at a time, so one draw covers all scans that share its cores and caches.
"""

import asyncio
import random
import time
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds.calls import ExecuteRound, RoundResult, Scan, ScanResult
from riverbend.owner.compute.rounds.noise import add_noise, draw_overrun
from riverbend.owner.compute.rounds.sealing import divide_sealing
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import decode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.futures import call_in_daemon_thread, discard_outcome
from riverbend.system.tracing import Step, record_step
from riverbend.transport.rpc import encode_error

# A round's workers are checked at this interval, and a stopped one is replaced.
_STOP_CHECK_SECONDS = 0.04
# A thread sleeps for this last part of a round.
_THREAD_SLEEP_SECONDS = 0.05

# A worker's reply or error.
PartOutcome = tasks.Computed | RiverbendError


def _find_error(outcomes: Sequence[PartOutcome]) -> RiverbendError | None:
    return next((item for item in outcomes if isinstance(item, RiverbendError)), None)


def draw_result(
    call: ExecuteRound,
    elapsed_seconds: float,
    outcomes: Sequence[Sequence[PartOutcome]],
    generator: random.Random,
) -> RoundResult:
    """Return all that may be known of a round, given the outcome of each scan's parts."""
    seconds, level = draw_overrun(elapsed_seconds, call.noise_scale, call.thresholds, generator)
    results = []
    for scan, parts in zip(call.scans, outcomes, strict=True):
        if error := _find_error(parts):
            pairs = zip(scan.worker_indexes, parts, strict=True)
            indexes = [index for index, item in pairs if isinstance(item, UnavailableError)]
            results.append(ScanResult(error=encode_error(error), lost_worker_indexes=indexes))
            continue
        replies = [item for item in parts if isinstance(item, tasks.Computed)]
        cpu_seconds = 0.0
        if noise_scale := scan.get_cpu_noise_scale(level, seconds):
            cpu_seconds = add_noise(
                sum(item.cpu_seconds for item in replies), noise_scale, generator
            )
        # Noise is positive, so this holds for every scan that a worker has interrupted.
        may_be_interrupted = seconds >= scan.task.timeout_seconds
        may_be_interrupted |= scan.may_reach_limit(min(seconds, cpu_seconds))
        if may_be_interrupted or not all(item.exact_values for item in replies):
            replies = []
        values = [item.exact_values for item in replies], [item.engine_version for item in replies]
        results.append(ScanResult([], *values, cpu_seconds))
    return RoundResult(seconds, level, results)


async def sleep_until(end_time: float) -> None:
    """Return at end_time on the monotonic clock.

    The event loop would sleep whole milliseconds from its last event, which is the last worker's
    reply. The time of its wakeup would then show the fraction of a millisecond of that reply.
    """
    # Even a sleep of 0 waits for the callbacks of a busy leader, which could pass end_time.
    if (seconds := end_time - time.monotonic() - _THREAD_SLEEP_SECONDS) > 0:
        await asyncio.sleep(seconds)
    await call_in_daemon_thread(lambda: time.sleep(max(end_time - time.monotonic(), 0)))


class RoundGate:
    """Every replica has one."""

    def __init__(self, supervisor: WorkerSupervisor) -> None:
        self._supervisor = supervisor
        self._generator = random.SystemRandom()
        # A new leader's round may arrive during one of the previous leader.
        self._lock = asyncio.Lock()

    def start_round(self, call: ExecuteRound) -> "asyncio.Future[RoundResult]":
        """Return the future of a round's result. Cancelling it does not free the node earlier."""
        task = asyncio.create_task(self._execute_round(call))
        task.add_done_callback(discard_outcome)
        return asyncio.shield(task)

    async def _execute_round(self, call: ExecuteRound) -> RoundResult:
        async with self._lock:
            # A new leader does not know that these workers are busy.
            with self._supervisor.hold_workers(call.collect_worker_indexes()):
                result = await self._scan_rows(call)
            # Sealing follows the release time, since an interrupted scan would omit it.
            return replace(result, scans=await self._seal_scans(call.scans, result.scans))

    async def _scan_rows(self, call: ExecuteRound) -> RoundResult:
        start_time = time.monotonic()
        _record_round("started", call, node_worker_count=self._supervisor.worker_count)
        outcomes = await self._run_tasks([_list_parts(scan) for scan in call.scans])
        result = draw_result(call, time.monotonic() - start_time, outcomes, self._generator)
        _record_scans(call, outcomes, result)
        await sleep_until(start_time + result.seconds)
        _record_round("freed", call)
        return result

    async def _seal_scans(self, scans: list[Scan], results: list[ScanResult]) -> list[ScanResult]:
        """Replace the exact values of each scan of all parts with its candidates."""
        groups: dict[int, list[tuple[int, tasks.ComputePartials]]] = {}
        for index, worker_index, task in divide_sealing(scans, results):
            groups.setdefault(index, []).append((worker_index, task))
        for index, items in zip(groups, await self._run_tasks([*groups.values()]), strict=True):
            cpu_seconds = results[index].cpu_seconds
            if error := _find_error(items):
                results[index] = ScanResult(cpu_seconds=cpu_seconds, error=encode_error(error))
            else:
                replies = (item for item in items if isinstance(item, tasks.Computed))
                candidates = [candidate for item in replies for candidate in item.candidates]
                results[index] = ScanResult(candidates, cpu_seconds=cpu_seconds)
        return results

    async def _run_tasks(
        self, groups: list[list[tuple[int, tasks.ComputePartials]]]
    ) -> list[list[PartOutcome]]:
        """Send each task to its worker index at once, and return the outcomes in equal groups."""
        items = [item for group in groups for item in group]
        futures = self._supervisor.call_held_workers(items)
        worker_indexes = {reply: index for reply, (index, _) in zip(futures, items, strict=True)}
        pending = set(worker_indexes)
        while pending:
            _, pending = await asyncio.wait(pending, timeout=_STOP_CHECK_SECONDS)
            for index in {worker_indexes[reply] for reply in pending}:
                self._supervisor.kill_stopped_worker(index)
        replies = iter(futures)
        return [[_read_part(task, next(replies)) for _, task in group] for group in groups]


def _list_parts(scan: Scan) -> list[tuple[int, tasks.ComputePartials]]:
    return [
        (worker_index, replace(scan.task, part_index=part_index, omits_candidates=True))
        for part_index, worker_index in enumerate(scan.worker_indexes, scan.task.part_index)
    ]


def _read_part(task: tasks.ComputePartials, reply: "asyncio.Future[bytes]") -> PartOutcome:
    try:
        return task.decode_reply(reply.result())
    except (tasks.DamagedSnapshotError, asyncio.CancelledError) as error:
        return UnavailableError(str(error))
    except RiverbendError as error:
        return error


def _iterate_run_ids(call: ExecuteRound) -> Iterator[str]:
    runs = (run for scan in call.scans for run in scan.task.runs)
    return (decode(run.payload, RunDocument).compute_id() for run in runs)


def _record_round(step: Step, call: ExecuteRound, **measurements: float) -> None:
    record_step(step, _iterate_run_ids(call), job_id=id(call), **measurements)


def _record_scans(
    call: ExecuteRound, outcomes: list[list[PartOutcome]], result: RoundResult
) -> None:
    replies = [item for parts in outcomes for item in parts if isinstance(item, tasks.Computed)]
    _record_round(
        "scanned",
        call,
        held_worker_count=len(call.collect_worker_indexes()),
        cpu_seconds=sum(item.cpu_seconds for item in replies),
        scan_seconds=sum(item.wall_seconds for item in replies),
        part_count=sum(len(scan.worker_indexes) for scan in call.scans),
        load_seconds=call.load_seconds,
        sensitivity_seconds=call.sensitivity_seconds,
        noise_scale=call.noise_scale,
        padded_seconds=call.thresholds[0],
        overrun_level=-1 if result.overrun_level is None else result.overrun_level,
    )
