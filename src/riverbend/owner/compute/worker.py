"""A query worker: the only process that reads patient rows.

It verifies a run's signature, computes the exact values, and noises, seals and signs them. The
result is only a candidate, which the hospital's log may drop.
"""

import logging
import socket
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from riverbend.engine.memory import FULL_MEMORY_BYTES, keep_freed_memory
from riverbend.engine.reference.executor import ReferenceStatistic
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
from riverbend.owner.compute.worker_scans import (
    CompiledScan,
    ExactValues,
    ScanOutcome,
    bind_constants,
    execute_pass,
    scan_in_duckdb,
)
from riverbend.owner.state.commands import Candidate
from riverbend.privacy.noise import derive_randomness
from riverbend.privacy.omissions import noise_partial
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.envelope import seal_values
from riverbend.query.limits import raise_recursion_limit
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.version import TILE_VERSION
from riverbend.storage.tiles.writer import serve_tile_task
from riverbend.system.configuration import NodeConfig
from riverbend.system.cores import lower_priority
from riverbend.system.errors import (
    NeedsRevisionError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.approvals import verify_integration, verify_run
from riverbend.transport.identity import Credentials, Identity
from riverbend.transport.rpc import Connection, encode_error

_logger = logging.getLogger(__name__)
_Result = TypeVar("_Result")


@dataclass(slots=True)
class _CheckedRun:
    payload: bytes
    document: RunDocument
    # None in a part that has not verified the signature.
    signer: Identity | None
    parameters: Parameters


@dataclass(slots=True)
class _CheckedTask:
    task: tasks.ComputePartials
    plans: PlanCache
    statistic: PlannedStatistic
    compiled: CompiledPlan | None
    runs: list[_CheckedRun]


def _add_parts(task: tasks.ComputePartials, value_count: int) -> ExactValues:
    byte_count = len(task.runs) * value_count * np.dtype(np.int64).itemsize
    if any(len(part) != byte_count for part in task.exact_parts):
        raise tasks.ExecutionError(f"each of exact_parts must have {byte_count} bytes")
    parts = [np.frombuffer(part, np.int64) for part in task.exact_parts]
    return list(np.sum(parts, 0).reshape(len(task.runs), -1))


def _encode_outcome(outcome: tasks.Computed | RiverbendError) -> tuple[bytes, bytes]:
    if isinstance(outcome, RiverbendError):
        return b"", encode_error(outcome)
    return encode(outcome), b""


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
        self._memory = ProcessMemory()
        node.on_message = self._handle_message

    def _handle_message(self, node: Connection, call_id: int, body: bytes) -> None:
        # If CPU time alone decided, the page faults of the next scan would show this one's time.
        postpone_memory_release()
        assignment = decode(body, tasks.Assignment)
        reply = self._capture_error(self._run_task, assignment)
        if isinstance(reply, RiverbendError):
            node.reply_error(call_id, reply)
        else:
            node.reply(call_id, reply)

    def _capture_error(
        self, function: Callable[..., _Result], *arguments: object
    ) -> _Result | RiverbendError:
        """Return the result of function, or an error whose message depends on no row."""
        try:
            return function(*arguments)
        except SnapshotError:
            return tasks.DamagedSnapshotError("cannot read the snapshot")
        except (OSError, MemoryError) as error:
            # The fault may have left a lookup table incomplete.
            self._plans.clear()
            return UnavailableError(f"the worker cannot compute: {type(error).__name__}")
        except RiverbendError as error:
            return error
        except Exception as error:
            # An exception's text may quote a value, so only its type is logged.
            _logger.error("a task failed", extra={"error_type": type(error).__name__})
            return tasks.ExecutionError("the plan could not be executed")

    def _run_task(self, assignment: tasks.Assignment) -> bytes:
        self._chunks.update_chunks(assignment)
        return encode(self._dispatch_task(assignment))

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
        if isinstance(task, tasks.PlanStatistic):
            with limit_compilation(task.max_compilation_seconds):
                statistic = self._get_plans(task).get_statistic(code)
            plans = self._compiled_plans[task.dataset]
            compiled = None if task.uses_duckdb else plans.find_plan(code, statistic)
            if not compiled:
                return statistic.limits
            bind_constants(compiled.statistic, compiled.domains)
            return replace(compiled.limits, filtered=compiled.plan_filtered_layout())
        memory_bytes = self._memory.limit_share(assignment.memory_bytes, self._chunks.mapped_bytes)
        if isinstance(task, tasks.ComputePass):
            return list(map(_encode_outcome, self._compute_pass(task.scans, memory_bytes)))
        [outcome] = self._compute_pass([(task, code)], memory_bytes)
        if isinstance(outcome, RiverbendError):
            raise outcome
        return outcome

    def _get_plans(self, task: tasks.PlanStatistic | tasks.ComputePartials) -> PlanCache:
        plans = self._plans.get(task.dataset)
        snapshot = self._chunks.open_snapshot(tasks.get_cache_id(task))
        if plans is None or plans.snapshot is not snapshot:
            plans = self._plans[task.dataset] = PlanCache(snapshot, self._plan_directory)
            self._compiled_plans[task.dataset] = CompiledPlans(snapshot, self._plan_directory)
        return plans

    def _compute_pass(
        self, scans: list[tuple[tasks.ComputePartials, bytes]], memory_bytes: int
    ) -> list[tasks.Computed | RiverbendError]:
        """Return the outcome of each task with its code. The compiled scans come last."""
        outcomes: dict[int, tasks.Computed | RiverbendError] = {}
        passes: dict[Snapshot, dict[int, tuple[_CheckedTask, CompiledScan]]] = {}

        def start_scan(index: int, task: tasks.ComputePartials, code: bytes) -> None:
            checked = self._check_task(task, code, memory_bytes)
            batch = [run.parameters for run in checked.runs]
            if task.exact_parts:
                outcome = ScanOutcome(
                    _add_parts(task, checked.statistic.code.release.value_count + 1)
                )
            elif checked.compiled:
                scan = CompiledScan(checked.compiled.statistic, task, batch)
                passes.setdefault(scan.snapshot, {})[index] = checked, scan
                return
            else:
                inputs = checked.statistic.plan, checked.plans.snapshot
                share = min(memory_bytes / FULL_MEMORY_BYTES, 1)
                outcome = scan_in_duckdb(ReferenceStatistic(*inputs, share), task, batch)
            outcomes[index] = self._build_reply(checked, outcome)

        for index, scan in enumerate(scans):
            if error := self._capture_error(start_scan, index, *scan):
                outcomes[index] = error
        for group in passes.values():
            results = self._capture_error(execute_pass, [scan for _, scan in group.values()])
            if isinstance(results, RiverbendError):
                outcomes |= dict.fromkeys(group, results)
                continue
            for (index, (checked, _)), result in zip(group.items(), results, strict=True):
                outcomes[index] = self._capture_error(self._build_reply, checked, result)
        return [outcomes[index] for index in range(len(scans))]

    def _check_task(
        self, task: tasks.ComputePartials, code: bytes, memory_bytes: int
    ) -> _CheckedTask:
        plans, compiled = self._get_plans(task), None
        with limit_compilation(task.max_compilation_seconds):
            statistic = plans.get_statistic(code)
        compiled_plans = self._compiled_plans[task.dataset]
        # Adding the parts reads no rows.
        if not task.exact_parts:
            is_compiled = reads_tiles(task, plans.snapshot)
            if is_compiled and task.tile_version != TILE_VERSION:
                raise tasks.NotCompiledError(
                    f"the task has tile version {task.tile_version}, expected {TILE_VERSION}"
                )
            if is_compiled and not (compiled := compiled_plans.find_plan(code, statistic)):
                raise tasks.NotCompiledError("this replica has not compiled the plan")
            # A first run has no such chunks, and so does not wait for the choice of a layout.
            if compiled and task.filtered_layout_id in self._chunks.mapped_numbers:
                compiled.plan_filtered_layout()
            limits = (compiled or statistic).limits
            if compiled and limits.patient_seconds > task.patient_seconds:
                raise tasks.NotCompiledError("this replica's kernels exceed patient_seconds")
            if limits.min_memory_bytes > memory_bytes:
                raise tasks.ExecutionError(describe_shortage(limits.min_memory_bytes, memory_bytes))
            if limits.array_groups.keys() - task.array_groups:
                raise tasks.ExecutionError(
                    "the task's array_groups lack a group that its plan reads"
                )
        runs = [self._check_run(signed, statistic.code, task.part_index) for signed in task.runs]
        return _CheckedTask(task, plans, statistic, compiled, runs)

    def _build_reply(self, checked: _CheckedTask, outcome: ScanOutcome) -> tasks.Computed:
        task, runs, exact_values = checked.task, checked.runs, outcome.values
        fields = outcome.cpu_seconds, outcome.wall_seconds, ENGINE_VERSION
        if not exact_values:
            return tasks.Computed([], b"", *fields)
        if task.part_count > 1 or task.omits_candidates:
            return tasks.Computed([], np.concatenate(exact_values).tobytes(), *fields)
        engine_version = combine_engine_versions(task.part_versions)
        candidates, release = [], checked.statistic.code.release
        inputs = task.noise_secret, checked.plans.snapshot.row_digest, engine_version
        for run, values in zip(runs, exact_values, strict=True):
            epsilon = run.document.epsilon
            if task.draw_epsilons:
                epsilon = task.draw_epsilons.get(run.document.compute_id(), epsilon)
            key, salt = derive_randomness(*inputs, run.payload, release.mechanism, epsilon)
            noised_values, omitted_count = noise_partial(release, values, epsilon, key)
            candidates.append(
                self._seal_candidate(run, noised_values, omitted_count, salt, engine_version)
            )
        return tasks.Computed(candidates, b"", *fields)

    def _check_run(self, signed: Signed, code: tasks.Code, part_index: int) -> _CheckedRun:
        """The node has checked the run against its request.

        The first part and the sealing verify its signature. Other parts yield no candidate.
        """
        run, signer = decode(signed.payload, RunDocument), None
        if not part_index:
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
        assert run.signer, "a candidate needs a verified run"
        document, plaintext, envelope_key = seal_values(
            noised_values,
            salt,
            run.payload,
            run.document.partial_key,
            self._config.group,
            omitted_count,
        )
        partial = encode(self._credentials.sign("partial", encode(document)))
        fields = (plaintext, document.commitment, partial, engine_version)
        return Candidate(run.signer.serial_number, *fields, run.signer, envelope_key)


if __name__ == "__main__":
    lower_priority()
    raise_recursion_limit()
    keep_freed_memory()
    run_template(_Worker, serve_tile_task)
