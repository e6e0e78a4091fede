"""A process that records a share of every burst, and later of the final reads.

It reads one job per line from stdin, and prints a job's id and result when the job has ended. At
the end of stdin it cancels what is outstanding.
"""

import asyncio
import base64
import contextlib
import functools
import gc
import importlib
import itertools
import pickle
import random
import resource
import sys
import time
from pathlib import Path

import msgspec
import uvloop

from tests.faults.history import MAX_CLOSURE_SECONDS, HistoryWriter
from tests.faults.ledgers import record_export, record_ledger
from tests.faults.recorder import Profiles, Recorder
from tests.faults.workload import RunPlan, Workload, retry_call

_REPOSITORY_DIRECTORY = Path(__file__).parents[2]
# The client imports these on first use, which would delay the first burst's submissions.
_PRELOADED_MODULES = ("riverbend.aggregator.output_plan", "riverbend.query.render.evaluation")
_REPEATED_SUBMISSION_SHARE = 0.05
_PINNED_READ_SHARE = 0.1
_MAX_READ_DELAY_SECONDS = 3.0
_TIMER_ERROR_SECONDS = 0.01
_MAX_CONCURRENT_FINAL_READS = _MAX_CONCURRENT_REQUESTS = 8


class _Job(msgspec.Struct):
    """Jobs are pickled, since JSON would turn a request's dates and decimals into text."""


class IntegrateRequests(_Job):
    """The first researcher submits each request. The result is the list of their ids."""

    sources: list[dict]


class ExecuteRuns(_Job):
    """Each run has the monotonic time of its submission."""

    runs: list[tuple[float, RunPlan]]


class ReadResults(_Job):
    """Read every result of this process a second time."""


class RecordLedger(_Job):
    dataset: str
    run_ids: set[str]


class RecordExport(_Job):
    dataset: str


class BurstProcess:
    """The parent's handle of one process."""

    def __init__(self, process):
        self._process = process
        self._job_ids, self._futures = itertools.count(), {}
        self._reader = asyncio.create_task(self._read_replies())

    @classmethod
    async def start(cls, profiles, history_path):
        pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            *("-c", f"import {__name__} as module; module.run_process()", history_path.resolve()),
            cwd=_REPOSITORY_DIRECTORY,
            **pipes,
        )
        process.stdin.write(msgspec.json.encode(profiles) + b"\n")
        handle = cls(process)
        await handle.run_job(ExecuteRuns([]))
        return handle

    async def _read_replies(self):
        async for line in self._process.stdout:
            job_id, result = msgspec.json.decode(line)
            self._futures.pop(job_id).set_result(result)

    async def run_job(self, job):
        job_id = next(self._job_ids)
        future = self._futures[job_id] = asyncio.get_running_loop().create_future()
        self._process.stdin.write(base64.b64encode(pickle.dumps((job_id, job))) + b"\n")
        await asyncio.wait([future, self._reader], return_when=asyncio.FIRST_COMPLETED)
        if not future.done():
            raise ChildProcessError(f"a burst process ended during {type(job).__name__}")
        return future.result()

    async def stop(self):
        self._process.stdin.close()
        await self._process.wait()


class _JobRunner:
    def __init__(self, profiles, writer):
        self._create_recorder = lambda: contextlib.aclosing(Recorder(profiles, writer))
        self._admitted_runs = []
        # A verification blocks the event loop, so another export's calls would time out.
        self._export_lock = asyncio.Lock()

    async def run_job(self, job_id, job):
        result = None
        match job:
            case IntegrateRequests():
                result = await self._integrate_requests(job.sources)
            case ExecuteRuns():
                await asyncio.gather(*itertools.starmap(self._execute_run, job.runs))
            case ReadResults():
                await self._read_results()
            case RecordLedger():
                async with self._create_recorder() as recorder:
                    await record_ledger(recorder, job.dataset, job.run_ids, {})
            case RecordExport():
                async with self._export_lock, self._create_recorder() as recorder:
                    await record_export(recorder, job.dataset)
        print(msgspec.json.encode((job_id, result)).decode(), flush=True)

    async def _integrate_requests(self, sources):
        semaphore = asyncio.Semaphore(_MAX_CONCURRENT_REQUESTS)

        async def integrate_request(source):
            async with semaphore:
                request_id = await workload.submit_request(source)
                await workload.approve_request(request_id, source["datasets"])
            return request_id

        async with self._create_recorder() as recorder:
            workload = Workload(recorder, [], epsilon=0, deadline_seconds=0, seed=0)
            return await asyncio.gather(*map(integrate_request, sources))

    async def _execute_run(self, start_time, run):
        """Execute run on a new connection. Some are also submitted or read at a single replica."""
        async with self._create_recorder() as recorder:
            recorder.get_client(run.researcher)
            await asyncio.sleep(max(0, start_time - time.monotonic()))
            calls = [self._submit_run(recorder, run)]
            address = random.choice(recorder.hub_addresses)
            if random.random() < _REPEATED_SUBMISSION_SHARE:
                calls.append(self._submit_run(recorder, run, address))
            if random.random() < _PINNED_READ_SHARE:
                calls.append(self._read_status(recorder, run, address))
            if any(await asyncio.gather(*calls)):
                self._admitted_runs.append(run)

    async def _submit_run(self, recorder, run, address=""):
        """Return whether run was admitted. A first attempt that is refused is not repeated."""
        operation = await recorder.submit_run(run, address)
        if operation.error == "UnavailableError":
            operation = await retry_call(functools.partial(recorder.submit_run, run))
        if not operation.error:
            result = asyncio.ensure_future(retry_call(functools.partial(recorder.read_result, run)))
            delay_seconds = run.deadline_seconds + MAX_CLOSURE_SECONDS + _TIMER_ERROR_SECONDS
            await asyncio.wait([result], timeout=delay_seconds)
            if not result.done():
                await recorder.read_run(run)
            await result
        return not operation.error

    async def _read_status(self, recorder, run, address):
        await asyncio.sleep(random.uniform(0, _MAX_READ_DELAY_SECONDS))
        await recorder.read_run(run, address)

    async def _read_results(self):
        semaphore = asyncio.Semaphore(_MAX_CONCURRENT_FINAL_READS)
        runs_by_researcher = {}
        for run in self._admitted_runs:
            runs_by_researcher.setdefault(run.researcher, []).append(run)

        async def read(runs):
            async with semaphore, self._create_recorder() as recorder:
                for run in runs:
                    await retry_call(functools.partial(recorder.read_result, run))

        await asyncio.gather(*map(read, runs_by_researcher.values()))


async def _serve_jobs(history_path):
    reader = asyncio.StreamReader(limit=1 << 30)
    protocol = asyncio.StreamReaderProtocol(reader)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    profiles = msgspec.json.decode(await reader.readline(), type=Profiles)
    runner = _JobRunner(profiles, HistoryWriter(history_path, is_new=False))
    jobs = (pickle.loads(base64.b64decode(line)) async for line in reader)
    gc.freeze()
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(runner.run_job(*item)) async for item in jobs]
        for task in tasks:
            task.cancel()


def run_process():
    for module in _PRELOADED_MODULES:
        importlib.import_module(module)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    uvloop.run(_serve_jobs(sys.argv[1]))
