"""A query worker: the only process that reads patient rows.

It verifies a run's signature, computes the exact values, and noises, seals and signs them. The
result is only a candidate, which the hospital's log may drop.
"""

import logging
import os
import signal
import socket
import time
from contextlib import suppress
from dataclasses import dataclass
from typing import NoReturn

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from riverbend.engine.memory import keep_freed_memory, reserve_memory
from riverbend.engine.recovery import execute_with_recovery
from riverbend.engine.scalars.binder import Parameters
from riverbend.engine.version import ENGINE_VERSION
from riverbend.model.request_file import validate_draft
from riverbend.model.statistic import decode_parameters
from riverbend.node.children import run_template
from riverbend.node.memory import postpone_memory_release
from riverbend.owner.compute import tasks
from riverbend.owner.compute.compilations import limit_compilation
from riverbend.owner.compute.memory_shares import ProcessMemory, describe_shortage
from riverbend.owner.compute.plan_cache import PlanCache, PlannedStatistic, compile_code
from riverbend.owner.compute.scan_verifier import ScanVerifier
from riverbend.owner.state.commands import Candidate
from riverbend.privacy.noise import add_noise, derive_randomness
from riverbend.privacy.omissions import noise_omitted_count
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.envelope import seal_values
from riverbend.query.limits import raise_recursion_limit
from riverbend.storage.checksums import get_checksum_path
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


def _interrupt_scan(*_: object) -> NoReturn:
    _ignore_timers()
    raise _ScanInterrupt


def _check_interrupt() -> None:
    """Raise _ScanInterrupt again, since DuckDB replaces it with an exception of its own."""
    if signal.getsignal(signal.SIGALRM) is not _interrupt_scan:
        raise _ScanInterrupt


def _ignore_timers() -> None:
    for signal_number in (signal.SIGALRM, signal.SIGPROF):
        signal.signal(signal_number, lambda *_: None)
    for timer in (signal.ITIMER_REAL, signal.ITIMER_PROF):
        signal.setitimer(timer, 0)


def _scan_rows(
    statistic: PlannedStatistic, task: tasks.ComputePartials, batch: list[Parameters]
) -> _ExactValues:
    """Return each run's exact values over the task's part, or nothing if a limit interrupts it."""
    try:
        try:
            for signal_number, timer, seconds in (
                (signal.SIGPROF, signal.ITIMER_PROF, task.max_cpu_seconds),
                (signal.SIGALRM, signal.ITIMER_REAL, task.timeout_seconds),
            ):
                signal.signal(signal_number, _interrupt_scan)
                signal.setitimer(timer, max(seconds, _MIN_TIMER_SECONDS))
            return execute_with_recovery(
                statistic.prepared, batch, task.part_index, task.part_count, _check_interrupt
            )
        except Exception:
            _check_interrupt()
            raise
        finally:
            _ignore_timers()
    except _ScanInterrupt:
        return []


def _scan_verified_rows(
    statistic: PlannedStatistic,
    task: tasks.ComputePartials,
    batch: list[Parameters],
    verifier: ScanVerifier,
) -> _ExactValues:
    """Repeat _scan_rows, within the task's limits, until its very bytes have been verified."""
    part = statistic.plan, task.part_index, task.part_count
    cpu_limit = time.thread_time() + task.max_cpu_seconds
    deadline = time.monotonic() + task.timeout_seconds
    reserve_memory(statistic.plan)
    verifier.load_pages(*part)
    while True:
        cpu_seconds, timeout_seconds = cpu_limit - time.thread_time(), deadline - time.monotonic()
        remainder = replace(task, max_cpu_seconds=cpu_seconds, timeout_seconds=timeout_seconds)
        try:
            exact_values = _scan_rows(statistic, remainder, batch)
        finally:
            # Damage can also be the cause of an exception or an interrupt.
            is_verified = verifier.verify_scan(*part)
        if is_verified or not exact_values:
            return exact_values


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
        self, config: NodeConfig, credentials: Credentials, node: Connection, _: list[socket.socket]
    ) -> None:
        self._config = config
        self._credentials = credentials
        # By dataset, for the snapshot that was used last.
        self._snapshots: dict[str, tuple[ScanVerifier, PlanCache]] = {}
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
        task, code = assignment.task, assignment.code
        plan_directory = self._config.verification_directory
        if isinstance(task, tasks.VerifyIntegration):
            request = verify_integration(self._credentials.verifier, task.entry)
            validate_draft(request.draft)
            # Planning repeats this check, and declines each run with the reason needs_revision.
            with suppress(NeedsRevisionError), limit_compilation(task.max_compilation_seconds):
                compile_code(encode(tasks.extract_code(request)), task.schema, plan_directory)
            return None
        try:
            verifier, plans = self._open_snapshot(task.dataset, task.snapshot_id)
            if isinstance(task, tasks.PlanStatistic):
                with limit_compilation(task.max_compilation_seconds):
                    return plans.get_statistic(code).limits
            memory_bytes = self._memory.limit_share(assignment.memory_bytes, verifier.mapped_bytes)
            return self._compute_partials(task, code, verifier, plans, memory_bytes)
        except (SnapshotError, OSError, MemoryError, UnavailableError) as error:
            # These are faults of this replica. Its plans may hold values from unverified bytes.
            self._snapshots.pop(task.dataset, None)
            message = f"cannot compute on snapshot {task.snapshot_id}: {type(error).__name__}"
            if isinstance(error, SnapshotError | OSError):
                raise tasks.DamagedSnapshotError(message) from None
            raise UnavailableError(message) from None

    def _open_snapshot(self, dataset: str, snapshot_id: str) -> tuple[ScanVerifier, PlanCache]:
        verifier, _ = self._snapshots.get(dataset, (None, None))
        if verifier is None or verifier.snapshot.id != snapshot_id or verifier.has_changed():
            directory = self._config.verification_directory
            checksum_path = get_checksum_path(directory, snapshot_id)
            verifier = ScanVerifier(self._config.snapshot_directory / snapshot_id, checksum_path)
            self._snapshots[dataset] = verifier, PlanCache(verifier.snapshot, directory)
        return self._snapshots[dataset]

    def _compute_partials(
        self,
        task: tasks.ComputePartials,
        code: bytes,
        verifier: ScanVerifier,
        plans: PlanCache,
        memory_bytes: int,
    ) -> tasks.Computed:
        with limit_compilation(task.max_compilation_seconds):
            statistic = plans.get_statistic(code, task.plan_generation)
        # Adding the parts reads no rows.
        if (min_bytes := statistic.limits.min_memory_bytes) > memory_bytes and not task.exact_parts:
            raise tasks.ExecutionError(describe_shortage(min_bytes, memory_bytes))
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
            exact_values = _scan_verified_rows(statistic, task, batch, verifier)
            cpu_seconds, wall_seconds = time.thread_time() - cpu_time, time.monotonic() - wall_time
            scan_wait_seconds = read_core_wait_seconds() - earlier_wait_seconds
        wait_seconds = max(read_core_wait_seconds() - self._core_wait_seconds, 0)
        # The waits within a scan grow with its CPU time, so the scheduler may see them only noised.
        times = wall_seconds, wall_seconds, max(wait_seconds - scan_wait_seconds, 0)
        if self._config.shares_cores:
            times = cpu_seconds, wall_seconds, wait_seconds
        if not exact_values:
            # The interrupt may have left one of the statistic's lookup tables incomplete.
            plans.discard_statistic(code)
            return tasks.Computed([], b"", *times)
        is_returned = task.part_count > 1 or task.returns_exact_values
        exact_part = np.concatenate(exact_values).tobytes() if is_returned else b""
        if task.part_count > 1:
            return tasks.Computed([], exact_part, *times, ENGINE_VERSION)
        # Parts from other software may add up to other exact values, which need other noise.
        is_repeatable = set(task.part_versions) <= {ENGINE_VERSION}
        engine_version = ENGINE_VERSION if is_repeatable else os.urandom(len(ENGINE_VERSION))
        candidates = []
        inputs = task.noise_secret, plans.snapshot.row_digest, engine_version
        for run, values in zip(runs, exact_values, strict=True):
            epsilon = run.document.epsilon
            if task.draw_epsilons:
                epsilon = task.draw_epsilons.get(run.document.compute_id(), epsilon)
            key, salt = derive_randomness(*inputs, run.payload, release.mechanism, epsilon)
            noised_values = add_noise(release, values[:-1], epsilon, key)
            omitted_count = noise_omitted_count(release, int(values[-1]), epsilon, key)
            candidates.append(
                self._seal_candidate(run, noised_values, omitted_count, salt, engine_version)
            )
        return tasks.Computed(candidates, exact_part, *times, ENGINE_VERSION)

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
