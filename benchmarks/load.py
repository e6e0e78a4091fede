"""An open-loop load generator, spread over processes so that it is not the bottleneck."""

import asyncio
import gc
import importlib
import multiprocessing
import resource
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Self

import msgspec
import uvloop

import riverbend
from benchmarks.workload import PlannedRun
from riverbend.client.asynchronous import AsyncClient
from riverbend.client.result import Result

# The client imports these on first use. A researcher's session has loaded them before the run.
_PRELOADED_MODULES = ("riverbend.aggregator.output_plan", "riverbend.query.render.evaluation")
# A run that has no result this long after its deadline has failed.
_RESULT_GRACE_SECONDS = 240.0


class Outcome(msgspec.Struct, kw_only=True):
    """What a researcher saw. Durations count from the scheduled submission.

    state is the result's, or "refused" for OverloadedError, or "error" for any other.
    """

    run: PlannedRun
    state: str = "error"
    error: str = ""
    run_id: str = ""
    # The Unix time of the scheduled submission.
    submitted_at: float = 0.0
    # The load generator's own delay, which the other two durations include.
    lag_seconds: float = 0.0
    admission_seconds: float = 0.0
    latency_seconds: float = 0.0
    row_count: int = 0
    partials: dict[str, list[int]] = {}
    excluded: dict[str, str] = {}


async def execute_run(
    client: AsyncClient,
    run: PlannedRun,
    scheduled_at: float,
    kept_results: list[tuple[Outcome, Result]] | None = None,
) -> Outcome:
    """Submit a run at the Unix time scheduled_at, and wait for its combined answer.

    The result is added to kept_results, or else its rows are read.
    """
    # Timers have a resolution of 1 ms and may fire early.
    while (delay_seconds := scheduled_at - time.time()) > 0:
        await asyncio.sleep(max(delay_seconds, 0.001))
    outcome = Outcome(run=run, submitted_at=scheduled_at, lag_seconds=time.time() - scheduled_at)
    try:
        admitted = await client.submit_run(
            run.request_id, run.parameters, run.datasets, run.epsilon, run.deadline_seconds
        )
        outcome.run_id, outcome.admission_seconds = admitted.id, time.time() - scheduled_at
        timeout_seconds = run.deadline_seconds + _RESULT_GRACE_SECONDS
        result = await client.wait_for_result(admitted.id, timeout_seconds)
        outcome.state, outcome.excluded = result.state, result.excluded
        if kept_results is None:
            # Rows are built on first use, which is part of the wait.
            outcome.partials, outcome.row_count = result.partials, len(result.rows)
        else:
            kept_results.append((outcome, result))
    except riverbend.RiverbendError as error:
        is_refused = isinstance(error, riverbend.OverloadedError) and not outcome.run_id
        outcome.state, outcome.error = "refused" if is_refused else "error", repr(error)
    outcome.latency_seconds = time.time() - scheduled_at
    return outcome


async def _serve_burst(
    pipe: Connection, profile_directory: Path, runs: list[PlannedRun], shares_connections: bool
) -> None:
    def create_client(researcher: str) -> AsyncClient:
        return riverbend.connect_async(profile_directory / f"{researcher}.toml")

    async def execute_and_close(client: AsyncClient, run: PlannedRun) -> Outcome:
        results = kept_results if run.keeps_result else None
        outcome = await execute_run(client, run, start_time + run.offset_seconds, results)
        if not shares_connections:
            await client.close()
        return outcome

    kept_results: list[tuple[Outcome, Result]] = []
    shared_clients = {}
    if shares_connections:
        for researcher, request_id in {(run.researcher, run.request_id) for run in runs}:
            shared_clients[researcher] = create_client(researcher)
            await shared_clients[researcher].get_request(request_id)
    # A new client has read its profile. It connects on its first call.
    clients = [shared_clients.get(run.researcher) or create_client(run.researcher) for run in runs]
    gc.collect()
    gc.freeze()
    pipe.send_bytes(b"")
    start_time = float(pipe.recv_bytes())
    cpu_seconds = time.process_time()
    outcomes = await asyncio.gather(*map(execute_and_close, clients, runs))
    pipe.send_bytes(msgspec.json.encode(time.process_time() - cpu_seconds))
    # Encoding the outcomes would take CPU from the other processes' runs.
    pipe.recv_bytes()
    for outcome, result in kept_results:
        outcome.partials = result.partials
    pipe.send_bytes(msgspec.json.encode(outcomes))
    for client in shared_clients.values():
        await client.close()
    gc.unfreeze()


def _serve_bursts(pipe: Connection, profile_directory: Path, shares_connections: bool) -> None:
    for module in _PRELOADED_MODULES:
        importlib.import_module(module)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    while True:
        runs = msgspec.json.decode(pipe.recv_bytes(), type=list[PlannedRun])
        uvloop.run(_serve_burst(pipe, profile_directory, runs, shares_connections))


class LoadGenerator:
    """Load processes. For each burst, call prepare_runs, start_runs, wait_for_runs, get_outcomes.

    Each run opens a new connection. With shares_connections, each process instead opens one per
    researcher before the burst.
    """

    def __init__(
        self, profile_directory: Path, process_count: int, shares_connections: bool = False
    ) -> None:
        context = multiprocessing.get_context("spawn")
        self._pipes: list[Connection] = []
        self._processes = []
        for _ in range(process_count):
            pipe, child_pipe = context.Pipe()
            arguments = (child_pipe, profile_directory, shares_connections)
            process = context.Process(target=_serve_bursts, args=arguments, daemon=True)
            process.start()
            child_pipe.close()
            self._pipes.append(pipe)
            self._processes.append(process)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def prepare_runs(self, runs: Sequence[PlannedRun]) -> None:
        """Distribute the runs, and wait until every process has loaded its profiles."""
        for index, pipe in enumerate(self._pipes):
            pipe.send_bytes(msgspec.json.encode(runs[index :: len(self._pipes)]))
        self._receive_replies()

    def start_runs(self, start_time: float) -> None:
        """Schedule the burst's start, as Unix time."""
        for pipe in self._pipes:
            pipe.send_bytes(repr(start_time).encode())

    def wait_for_runs(self) -> list[float]:
        """Wait until every run has ended, and return each process's CPU seconds."""
        return [float(reply) for reply in self._receive_replies()]

    def get_outcomes(self) -> list[Outcome]:
        """Return the outcomes in order of arrival."""
        for pipe in self._pipes:
            pipe.send_bytes(b"")
        outcomes = [
            outcome
            for reply in self._receive_replies()
            for outcome in msgspec.json.decode(reply, type=list[Outcome])
        ]
        return sorted(outcomes, key=lambda outcome: outcome.run.offset_seconds)

    def _receive_replies(self) -> list[bytes]:
        return [pipe.recv_bytes() for pipe in self._pipes]
