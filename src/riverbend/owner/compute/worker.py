"""A query worker: the only process that reads patient rows.

It checks a run, computes the exact values, and noises, seals and signs them. The result is only a
candidate, which the hospital's log may drop.
"""

import asyncio
import gc
import importlib
import logging
import math
import socket
import time
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.executor import PreparedStatistic
from riverbend.engine.scalars.binder import Parameters
from riverbend.engine.vectors import UnsupportedError
from riverbend.engine.version import ENGINE_VERSION
from riverbend.node.children import load_template_config, run_template
from riverbend.owner.compute import tasks
from riverbend.owner.compute.plan_cache import PlanCache, Statistic
from riverbend.owner.compute.priority import CoreDelay, lower_priority
from riverbend.owner.state.commands import Candidate
from riverbend.privacy.noise import add_noise, derive_randomness
from riverbend.protocol.documents import RunDocument, RunLimits
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.envelope import seal_values
from riverbend.system.configuration import NodeConfig
from riverbend.system.errors import (
    PermissionDeniedError,
    RiverbendError,
)
from riverbend.transport.approvals import verify_integration
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection

_logger = logging.getLogger(__name__)
_TASK = (
    tasks.ComputePartials
    | tasks.PrepareStatistic
    | tasks.ListStatistics
    | tasks.VerifyIntegration
    | tasks.ReloadCertificate
)
_MAX_REPLY_DELAY_SECONDS = 0.01
_IDLE_SECONDS = 1.0


@dataclass(slots=True)
class _CheckedRun:
    payload: bytes
    document: RunDocument
    signer_serial_number: str
    parameters: Parameters


def _compute_exact_values(
    prepared: PreparedStatistic,
    task: tasks.ComputePartials,
    runs: list[_CheckedRun],
    value_count: int,
) -> list[NDArray[np.int64]]:
    if task.exact_parts:
        byte_count = len(runs) * value_count * np.dtype(np.int64).itemsize
        if any(len(part) != byte_count for part in task.exact_parts):
            raise tasks.ExecutionError(f"each of exact_parts must have {byte_count} bytes")
        parts = [np.frombuffer(part, np.int64) for part in task.exact_parts]
        return list(np.sum(parts, 0).reshape(len(runs), -1))
    batch = [run.parameters for run in runs]
    try:
        return prepared.execute_batch(batch, task.part_index, task.part_count)
    except UnsupportedError:
        raise tasks.ExecutionError("the runs could not be executed as a batch") from None


class _Worker:
    def __init__(
        self, config: NodeConfig, credentials: Credentials, node: Connection, plans: PlanCache
    ) -> None:
        self._config = config
        self._credentials = credentials
        self._plans = plans
        self._last_task_time = self._last_flush_time = 0.0
        self._is_idle_work_scheduled = False
        self._core_delay = CoreDelay()
        node.on_message = self._handle_task

    def _handle_task(self, node: Connection, call_id: int, body: bytes) -> None:
        task = decode_union(body, _TASK)
        # Replies to short tasks share a write, and so a wake-up, but none waits for a long task.
        now = time.monotonic()
        seconds = task.estimated_seconds if isinstance(task, tasks.ComputePartials) else math.inf
        if now + seconds - self._last_flush_time > _MAX_REPLY_DELAY_SECONDS:
            node.flush()
            self._last_flush_time = now
        try:
            node.reply(call_id, encode(self._run_task(task)))
        except RiverbendError as error:
            node.reply_error(call_id, error)
        except Exception as error:
            # An exception's text may quote a value, so only its type is logged.
            _logger.error("a task failed", extra={"error_type": type(error).__name__})
            node.reply_error(call_id, tasks.ExecutionError("the plan could not be executed"))
        self._last_task_time = time.monotonic()
        if not self._is_idle_work_scheduled:
            self._is_idle_work_scheduled = True
            self._release_memory()

    def _release_memory(self) -> None:
        """Wait until the worker is idle, and then free memory."""
        now = time.monotonic()
        if (delay_seconds := self._last_task_time + _IDLE_SECONDS - now) > 0:
            asyncio.get_running_loop().call_later(delay_seconds, self._release_memory)
            return
        self._plans.release_memory()
        self._is_idle_work_scheduled = False

    def _run_task(self, task: object) -> object:
        match task:
            case tasks.ComputePartials():
                return self._compute_partials(task)
            case tasks.PrepareStatistic():
                self._plans.prepare_statistic(task)
                self._plans.prefault_snapshots()
            case tasks.ListStatistics():
                self._plans.prefault_snapshots()
                return self._plans.list_keys()
            case tasks.VerifyIntegration():
                request = verify_integration(self._credentials.verifier, task.entry)
                self._plans.planner.compile_request(request, task.schema)
            case tasks.ReloadCertificate():
                self._credentials.reload()
        return None

    def _compute_partials(self, task: tasks.ComputePartials) -> tasks.Computed:
        started_at = time.thread_time()
        statistic = self._plans.get_statistic((task.request_id, task.snapshot_id))
        runs = [self._check_run(signed, task.request_id, statistic.limits) for signed in task.runs]
        release = statistic.limits.request.release
        scan_started_at = time.thread_time()
        exact_values = _compute_exact_values(statistic.prepared, task, runs, release.value_count)
        scan_seconds = time.thread_time() - scan_started_at
        candidates, exact_part = [], b""
        if task.part_count > 1:
            exact_part = np.concatenate(exact_values).tobytes()
        else:
            candidates = [
                self._create_candidate(statistic, run, values, task.noise_secret)
                for run, values in zip(runs, exact_values, strict=True)
            ]
        other_seconds = time.thread_time() - started_at - scan_seconds
        delay_seconds = self._core_delay.measure_seconds()
        return tasks.Computed(candidates, exact_part, scan_seconds, other_seconds, delay_seconds)

    def _check_run(self, signed: Signed, request_id: str, limits: RunLimits) -> _CheckedRun:
        signer = self._credentials.verifier.verify("run", signed)
        self._credentials.revocations.check_identity(signer)
        run = decode(signed.payload, RunDocument)
        if (signer.name, request_id) != (run.researcher, run.request_id):
            raise PermissionDeniedError(f"{signer.name} signed a run in another's name")
        return _CheckedRun(signed.payload, run, signer.serial_number, limits.check_run(run))

    def _create_candidate(
        self, statistic: Statistic, run: _CheckedRun, exact_values: NDArray[np.int64], secret: bytes
    ) -> Candidate:
        key, salt = derive_randomness(secret, statistic.row_digest, ENGINE_VERSION, run.payload)
        release = statistic.limits.request.release
        noised_values = add_noise(release, exact_values, run.document.epsilon, key)
        document, plaintext = seal_values(
            noised_values, salt, run.payload, run.document.partial_key, self._config.group
        )
        partial = encode(self._credentials.sign("partial", encode(document)))
        return Candidate(run.signer_serial_number, plaintext, document.commitment, partial)


def main() -> None:
    """Run the template."""
    template_config = load_template_config()
    plans = PlanCache(template_config.snapshot_directory)
    if template_config.worker_count == 1:
        # This takes 11 MB, and saves each planner 0.12 s. Only one worker leaves room for it.
        importlib.import_module("riverbend.query.compiler")

    def start_worker(
        config: NodeConfig, credentials: Credentials, node: Connection, _: list[socket.socket]
    ) -> _Worker:
        gc.set_threshold(20_000)
        return _Worker(config, credentials, node, plans)

    def load_plans(state: bytes) -> None:
        plans.replace_statistics(decode(state, list[tasks.PrepareStatistic]))

    lower_priority()
    run_template(start_worker, load_plans)


if __name__ == "__main__":
    main()
