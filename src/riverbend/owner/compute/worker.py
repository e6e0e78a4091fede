"""A query worker: the only process that reads patient rows.

It verifies a run's signature, computes the exact values, and noises, seals and signs them. The
result is only a candidate, which the hospital's log may drop.
"""

import logging
import signal
import socket
import time
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.memory import keep_freed_memory, reserve_memory
from riverbend.engine.recovery import execute_with_recovery
from riverbend.engine.scalars.binder import Parameters
from riverbend.engine.version import ENGINE_VERSION, combine_engine_versions
from riverbend.model.request_file import validate_draft
from riverbend.model.statistic import decode_parameters
from riverbend.node.children import run_template
from riverbend.node.memory import postpone_memory_release
from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.worker_chunks import WorkerChunks
from riverbend.owner.compute.compilations import limit_compilation
from riverbend.owner.compute.compiled_plans import CompiledPlan, CompiledPlans, reads_tiles
from riverbend.owner.compute.memory_shares import ProcessMemory, describe_shortage
from riverbend.owner.compute.plan_cache import PlanCache, PlannedStatistic, compile_code
from riverbend.owner.state.commands import Candidate
from riverbend.privacy.noise import derive_randomness
from riverbend.privacy.omissions import noise_partial
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.envelope import seal_values
from riverbend.query.limits import raise_recursion_limit
from riverbend.storage.format import SnapshotError
from riverbend.system.configuration import NodeConfig
from riverbend.system.cores import lower_priority, read_core_wait_seconds
from riverbend.system.errors import (
    NeedsRevisionError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.approvals import verify_integration, verify_run
from riverbend.transport.identity import Credentials, Identity
from riverbend.transport.rpc import Connection

_logger = logging.getLogger(__name__)
# setitimer takes 0 to mean no timer.
_MIN_TIMER_SECONDS = 1e-6
# For each run, its exact values and then the number of patients whom engine errors left out.
_ExactValues = list[NDArray[np.int64]]


@dataclass(slots=True)
class _CheckedRun:
    payload: bytes
    document: RunDocument
    signer: Identity
    parameters: Parameters


class _ScanInterrupt(BaseException):
    """A scan has reached its timeout or its CPU limit."""


class _ScanTimers:
    """Raises _ScanInterrupt at most once between start_timers and stop_timers."""

    def __init__(self) -> None:
        self._is_running = False

    def start_timers(self, task: tasks.ComputePartials) -> None:
        self._is_running = True
        for signal_number, timer, seconds in (
            (signal.SIGPROF, signal.ITIMER_PROF, task.max_cpu_seconds),
            (signal.SIGALRM, signal.ITIMER_REAL, task.timeout_seconds),
        ):
            signal.signal(signal_number, self._interrupt_scan)
            signal.setitimer(timer, max(seconds, _MIN_TIMER_SECONDS))

    def stop_timers(self) -> None:
        self._is_running = False
        for timer in (signal.ITIMER_REAL, signal.ITIMER_PROF):
            signal.setitimer(timer, 0)

    def check_interrupt(self) -> None:
        """Raise _ScanInterrupt again, since DuckDB replaces it with an exception of its own."""
        if not self._is_running:
            raise _ScanInterrupt

    def _interrupt_scan(self, *_: object) -> None:
        if self._is_running:
            self.stop_timers()
            raise _ScanInterrupt


def _scan_rows(
    statistic: PlannedStatistic | CompiledPlan, task: tasks.ComputePartials, batch: list[Parameters]
) -> _ExactValues:
    """Return each run's exact values over the task's part, or nothing if a limit interrupts it."""
    if isinstance(statistic, PlannedStatistic):
        reserve_memory(statistic.plan)
    timers = _ScanTimers()
    try:
        try:
            timers.start_timers(task)
            if isinstance(statistic, CompiledPlan):
                part = task.part_index, task.part_count
                values = statistic.statistic.execute_batch(batch, *part, pads_heavy_tiles=True)
                timers.check_interrupt()
                return [np.append(item, 0) for item in values]
            return execute_with_recovery(
                statistic.prepared, batch, task.part_index, task.part_count, timers.check_interrupt
            )
        except Exception:
            timers.check_interrupt()
            raise
        finally:
            timers.stop_timers()
    except _ScanInterrupt:
        return []


def _add_parts(task: tasks.ComputePartials, value_count: int) -> _ExactValues:
    first_index, following_count = task.skipped_run_counts
    run_count = first_index + len(task.runs) + following_count
    byte_count = run_count * value_count * np.dtype(np.int64).itemsize
    if any(len(part) != byte_count for part in task.exact_parts):
        raise tasks.ExecutionError(f"each of exact_parts must have {byte_count} bytes")
    parts = [np.frombuffer(part, np.int64) for part in task.exact_parts]
    return list(np.sum(parts, 0).reshape(run_count, -1)[first_index:][: len(task.runs)])


class _Worker:
    def __init__(
        self,
        config: NodeConfig,
        credentials: Credentials,
        node: Connection,
        sockets: list[socket.socket],
    ) -> None:
        self._config = config
        self._credentials = credentials
        self._plan_directory = config.verification_directory
        # By dataset, for the import that was used last.
        self._plans: dict[str, PlanCache] = {}
        self._compiled_plans: dict[str, CompiledPlans] = {}
        self._chunks = WorkerChunks(config, sockets[0])
        self._core_wait_seconds = 0.0
        self._memory = ProcessMemory()
        node.on_message = self._handle_message

    def _handle_message(self, node: Connection, call_id: int, body: bytes) -> None:
        # If CPU time alone decided, the page faults of the next scan would show this one's time.
        postpone_memory_release()
        assignment = decode(body, tasks.Assignment)
        try:
            node.reply(call_id, encode(self._run_task(assignment)))
        except RiverbendError as error:
            node.reply_error(call_id, error)
        except Exception as error:
            # An exception's text may quote a value, so only its type is logged.
            _logger.error("a task failed", extra={"error_type": type(error).__name__})
            node.reply_error(call_id, tasks.ExecutionError("the plan could not be executed"))
        self._core_wait_seconds = read_core_wait_seconds()

    def _run_task(self, assignment: tasks.Assignment) -> object:
        try:
            self._chunks.update_chunks(assignment)
            return self._dispatch_task(assignment)
        except SnapshotError:
            raise tasks.DamagedSnapshotError("cannot read the snapshot") from None
        except (OSError, MemoryError) as error:
            # The fault may have left a lookup table incomplete.
            self._plans.clear()
            raise UnavailableError(f"the worker cannot compute: {type(error).__name__}") from None

    def _dispatch_task(self, assignment: tasks.Assignment) -> object:
        task, code = assignment.task, assignment.code
        plan_directory = self._plan_directory
        if isinstance(task, tasks.VerifyIntegration):
            request = verify_integration(self._credentials.verifier, task.entry)
            validate_draft(request.draft)
            # Planning repeats this check, and declines each run with the reason needs_revision.
            with suppress(NeedsRevisionError), limit_compilation(task.max_compilation_seconds):
                compile_code(encode(tasks.extract_code(request)), task.schema, plan_directory)
            return None
        if isinstance(task, tasks.MapArrays):
            return None
        plans = self._plans.get(task.dataset)
        snapshot = self._chunks.open_snapshot(tasks.get_cache_id(task))
        if plans is None or plans.snapshot is not snapshot:
            plans = self._plans[task.dataset] = PlanCache(snapshot, plan_directory)
            self._compiled_plans[task.dataset] = CompiledPlans(snapshot, plan_directory)
        if isinstance(task, tasks.PlanStatistic):
            with limit_compilation(task.max_compilation_seconds):
                statistic = plans.get_statistic(code)
            compiled = None if task.is_interpreted else self._find_compiled(task, code, statistic)
            return (compiled or statistic).limits
        memory_bytes = self._memory.limit_share(assignment.memory_bytes, self._chunks.mapped_bytes)
        return self._compute_partials(task, code, plans, memory_bytes)

    def _find_compiled(
        self,
        task: tasks.PlanStatistic | tasks.ComputePartials,
        code: bytes,
        statistic: PlannedStatistic,
    ) -> CompiledPlan | None:
        plans = self._compiled_plans[task.dataset]
        return plans.find_plan(code, statistic) if self._config.compiled_scans else None

    def _compute_partials(
        self, task: tasks.ComputePartials, code: bytes, plans: PlanCache, memory_bytes: int
    ) -> tasks.Computed:
        with limit_compilation(task.max_compilation_seconds):
            statistic = plans.get_statistic(code, task.plan_generation)
        scanner: PlannedStatistic | CompiledPlan | None = statistic
        if not task.exact_parts and reads_tiles(task, plans.snapshot):
            scanner = self._find_compiled(task, code, statistic)
        if not scanner:
            raise tasks.NotCompiledError("this replica has not compiled the plan")
        # Adding the parts reads no rows.
        if (min_bytes := scanner.limits.min_memory_bytes) > memory_bytes and not task.exact_parts:
            raise tasks.ExecutionError(describe_shortage(min_bytes, memory_bytes))
        if not task.exact_parts and scanner.limits.array_groups.keys() - task.array_groups:
            raise tasks.ExecutionError("the task's array_groups lack a group that its plan reads")
        statistic.prepared.limit_memory(memory_bytes)
        release = statistic.code.release
        runs = [self._check_run(signed, statistic.code) for signed in task.runs]
        cpu_seconds = wall_seconds = scan_wait_seconds = 0.0
        if task.exact_parts:
            exact_values = _add_parts(task, release.value_count + 1)
        else:
            earlier_wait_seconds = read_core_wait_seconds()
            wall_time, cpu_time = time.monotonic(), time.thread_time()
            batch = [run.parameters for run in runs]
            exact_values = _scan_rows(scanner, task, batch)
            cpu_seconds, wall_seconds = time.thread_time() - cpu_time, time.monotonic() - wall_time
            scan_wait_seconds = read_core_wait_seconds() - earlier_wait_seconds
        wait_seconds = max(read_core_wait_seconds() - self._core_wait_seconds, 0)
        # The waits within a scan grow with its CPU time, so the scheduler may see them only noised.
        times = wall_seconds, wall_seconds, max(wait_seconds - scan_wait_seconds, 0)
        if self._config.shares_cores:
            times = cpu_seconds, wall_seconds, wait_seconds
        fields = *times, ENGINE_VERSION, None if self._config.shares_cores else cpu_seconds
        if not exact_values:
            # The interrupt may have left one of the statistic's lookup tables incomplete.
            plans.discard_statistic(code)
            return tasks.Computed([], b"", *fields)
        omits_candidates = task.part_count > 1 or task.omits_candidates
        is_returned = omits_candidates or task.returns_exact_values
        exact_part = np.concatenate(exact_values).tobytes() if is_returned else b""
        if omits_candidates:
            return tasks.Computed([], exact_part, *fields)
        engine_version = combine_engine_versions(task.part_versions)
        candidates = []
        inputs = task.noise_secret, plans.snapshot.row_digest, engine_version
        for run, values in zip(runs, exact_values, strict=True):
            epsilon = run.document.epsilon
            if task.draw_epsilons:
                epsilon = task.draw_epsilons.get(run.document.compute_id(), epsilon)
            key, salt = derive_randomness(*inputs, run.payload, release.mechanism, epsilon)
            noised_values, omitted_count = noise_partial(release, values, epsilon, key)
            candidates.append(
                self._seal_candidate(run, noised_values, omitted_count, salt, engine_version)
            )
        return tasks.Computed(candidates, exact_part, *fields)

    def _check_run(self, signed: Signed, code: tasks.Code) -> _CheckedRun:
        """The node has checked the run against its request."""
        run, signer = verify_run(self._credentials, signed)
        parameters = decode_parameters(code.statistic.parameters, run.parameters)
        return _CheckedRun(signed.payload, run, signer, parameters)

    def _seal_candidate(
        self,
        run: _CheckedRun,
        noised_values: list[int],
        omitted_count: int,
        salt: bytes,
        engine_version: bytes,
    ) -> Candidate:
        document, plaintext = seal_values(
            noised_values,
            salt,
            run.payload,
            run.document.partial_key,
            self._config.group,
            omitted_count,
        )
        partial = encode(self._credentials.sign("partial", encode(document)))
        fields = (plaintext, document.commitment, partial, engine_version)
        return Candidate(run.signer.serial_number, *fields, run.signer)


if __name__ == "__main__":
    lower_priority()
    raise_recursion_limit()
    keep_freed_memory()
    run_template(_Worker)
