"""The scripted owners and clients of benchmarks.hub."""

import asyncio
import gc
import itertools
import math
import os
import resource
import threading
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import uvloop

from benchmarks.workload import PlannedRun
from riverbend.client.base import WAIT_MARGIN_SECONDS
from riverbend.deploy.provisioning import get_profile_path
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.schema import Schema
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    RunDocument,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.schema import load_default_schema
from riverbend.system.configuration import HUB_GROUP, NodeConfig, Profile, load_config
from riverbend.system.errors import OverloadedError
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials

Result = TypeVar("Result")
_TIMEOUT_SECONDS = 120.0
# The size of a signed partial without its values, and that of a debit's ledger record.
_PARTIAL_OVERHEAD_BYTES = 640
_RECORD_BYTES = 360
_MAX_RUN_BYTES = 2**20


class Refusal(NamedTuple):
    """An OverloadedError, which arrived this long after its submission."""

    duration_seconds: float
    retry_after_seconds: float


class Submission(NamedTuple):
    """The time from a run's first submission to its result, and the refusals in between."""

    duration_seconds: float
    refusals: list[Refusal]


def run_script(script: Callable[..., Coroutine[Any, Any, Result]], *arguments: object) -> Result:
    """Run a script in this process."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.disable()
    try:
        return uvloop.run(script(*arguments))
    finally:
        gc.collect()


class ScriptedOwner:
    """A hospital's leader that answers the runs that it has pulled, up to runs_per_second."""

    def __init__(self, directory: Path, name: str, runs_per_second: float = math.inf) -> None:
        self._runs_per_second = runs_per_second
        config = load_config(directory / "nodes" / f"{name}-1" / "node.toml", NodeConfig)
        self._name = name
        self._credentials = Credentials(config)
        self._hub = GroupClient(config.hub_addresses, self._credentials, HUB_GROUP)
        self._dataset = f"{name}/{load_default_schema().table}"
        self._budgets = [BudgetStatus(self._dataset, 2027, Policy())]
        self._answers: list[hub_calls.Answer] = []
        self._has_answers = asyncio.Event()
        self._session, self._report_numbers = 0, itertools.count(1)
        self._records_version = 0
        # For each report with envelopes, the seconds until its verdicts arrived.
        self.verdict_durations: list[float] = []

    async def _call_hub(self, call: Call[Reply]) -> Reply:
        return await self._hub.call(call, _TIMEOUT_SECONDS)

    async def _open_session(self) -> None:
        self._session = (await self._call_hub(hub_calls.OpenSession(os.urandom(16)))).number
        self._report_numbers = itertools.count(1)

    async def _send_report(self, **fields: Any) -> None:
        number, sent_at = next(self._report_numbers), time.monotonic()
        report = hub_calls.Report(self._session, budgets=self._budgets, number=number, **fields)
        await self._call_hub(report)
        if report.answers:
            self.verdict_durations.append(time.monotonic() - sent_at)

    async def _pull_work(self, run_sequence: int, integration_sequence: int) -> hub_calls.Work:
        pull = hub_calls.PullWork(
            run_sequence,
            integration_sequence,
            self._records_version,
            0.6,
            self._session,
            with_closures=True,
        )
        work = await self._call_hub(pull)
        assert work
        return work

    async def publish_dataset(self, schema: Schema) -> None:
        """Report the hospital's dataset."""
        await self._open_session()
        await self._send_report(
            schemas={self._dataset: schema}, is_complete=True, ledger_origin=b"origin"
        )

    async def approve_requests(self, request_ids: Sequence[str]) -> None:
        """Report an approval of each request. Only real owners check its signatures."""
        endorsements = []
        for request_id in request_ids:
            fields = DecisionDocument(request_id=request_id, dataset=self._dataset, kind="approve")
            decision = self._wrap_payload(encode(fields))
            endorsement = EndorsementDocument(position=1, data_owner="script", decision=decision)
            endorsements.append(self._wrap_payload(encode(endorsement)))
        await self._send_report(endorsements=endorsements)

    def _wrap_payload(self, payload: bytes) -> Signed:
        return Signed(payload, self._credentials.certificate, bytes(64))

    async def _pull_runs(self, value_counts: Mapping[str, int], round_trip_seconds: float) -> None:
        run_sequence = integration_sequence = 0
        while True:
            work = await self._pull_work(run_sequence, integration_sequence)
            if work.integrations:
                integration_sequence = work.integrations[-1][0]
            if work.network_records:
                self._records_version = work.network_records.version
            self._hub.prefer_address(work.preferred_address)
            sequences = (item.sequence for item in (*work.runs, *work.deferred_runs))
            run_sequence = max(sequences, default=run_sequence)
            signed_runs = [open_run.run for open_run in work.runs]
            for deferred_run in work.deferred_runs:
                call = hub_calls.FetchRunRecords([deferred_run.run_id], False, _MAX_RUN_BYTES)
                signed_runs += [record.run for record in await self._call_hub(call) if record]
            for signed in signed_runs:
                run = decode(signed.payload, RunDocument)
                run_id = run.compute_id()
                partial = _build_partial(run_id, self._name, value_counts[run.request_id])
                self._answers.append(hub_calls.Answer(run_id, "", partial, bytes(32), "0" * 16))
                self._has_answers.set()
            await asyncio.sleep(round_trip_seconds)

    async def answer_runs(self, value_counts: Mapping[str, int], round_trip_seconds: float) -> None:
        """Answer runs until cancelled."""
        await self._open_session()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._pull_runs(value_counts, round_trip_seconds))
            while True:
                await self._has_answers.wait()
                await asyncio.sleep(round_trip_seconds)
                answer_count = math.ceil(min(len(self._answers), self._runs_per_second / 5))
                answers, self._answers = self._answers[:answer_count], self._answers[answer_count:]
                if not self._answers:
                    self._has_answers.clear()
                receipt = self._wrap_payload(bytes(_RECORD_BYTES * len(answers)))
                report = self._send_report(receipt=receipt, answers=answers)
                await asyncio.gather(report, asyncio.sleep(answer_count / self._runs_per_second))

    def close(self) -> None:
        """Close the connections."""
        self._hub.close()


def _build_partial(run_id: str, owner: str, value_count: int) -> bytes:
    return (run_id + owner).encode().ljust(_PARTIAL_OVERHEAD_BYTES + 8 * value_count)


async def answer_runs(
    directory: Path,
    hospitals: Sequence[str],
    is_finished: threading.Event,
    value_counts: Mapping[str, int],
    round_trip_seconds: float,
    runs_per_second: float,
) -> list[float]:
    """Play hospitals until is_finished is set. Return the duration of each report in seconds."""
    owners = [ScriptedOwner(directory, name, runs_per_second) for name in hospitals]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(o.answer_runs(value_counts, round_trip_seconds)) for o in owners]
        await asyncio.to_thread(is_finished.wait)
        for task in tasks:
            task.cancel()
    for owner in owners:
        owner.close()
    return [seconds for owner in owners for seconds in owner.verdict_durations]


def sign_run(credentials: Credentials, run: PlannedRun) -> tuple[RunDocument, Signed]:
    document = RunDocument(
        researcher=run.researcher,
        request_id=run.request_id,
        idempotency_key=os.urandom(16).hex(),
        parameters=run.parameters,
        datasets=tuple(run.datasets),
        epsilon=parse_epsilon(run.epsilon),
        deadline_milliseconds=round(run.deadline_seconds * 1000),
        partial_key=bytes(32),
    )
    return document, credentials.sign("run", encode(document))


async def execute_run(hub: GroupClient, document: RunDocument, signed: Signed) -> None:
    run_id = document.compute_id()
    _, status = await asyncio.gather(
        hub.call(hub_calls.GetRequestDocument(document.request_id), _TIMEOUT_SECONDS),
        hub.call(hub_calls.SubmitRun(signed), _TIMEOUT_SECONDS),
    )
    started_at = time.monotonic()
    while status.state not in hub_calls.FINAL_RUN_STATES:
        waited_seconds = time.monotonic() - started_at
        call = hub_calls.GetRunStatus(run_id, True, hub_calls.MAX_RUN_WAIT_SECONDS)
        hedge_seconds = call.wait_seconds + WAIT_MARGIN_SECONDS
        status = await hub.call(call, _TIMEOUT_SECONDS, hedge_seconds, max(waited_seconds / 2, 0.2))
    for dataset, partial in zip(document.datasets, status.partials, strict=True):
        if not (partial or b"").startswith(f"{run_id}{get_owner(dataset)} ".encode()):
            raise AssertionError(f"run {run_id} is {status.state} without the partial of {dataset}")


async def submit_runs(
    directory: Path, runs: Sequence[PlannedRun], start_time: float, has_new_connections: bool
) -> list[Submission]:
    """Submit runs on schedule from the Unix time start_time, and again as each refusal advises."""
    profiles = {
        name: load_config(get_profile_path(directory, name), Profile)
        for name in {run.researcher for run in runs}
    }
    credentials = {name: Credentials(profile) for name, profile in profiles.items()}

    def create_client(name: str) -> GroupClient:
        return GroupClient(profiles[name].hub_addresses, credentials[name], HUB_GROUP)

    async def measure_run(run: PlannedRun) -> Submission:
        hub = shared_clients.get(run.researcher) or create_client(run.researcher)
        document, signed = sign_run(credentials[run.researcher], run)
        await asyncio.sleep(start_time + run.offset_seconds - time.time())
        submitted_at = scheduled_at = start_time + run.offset_seconds
        refusals: list[Refusal] = []
        while True:
            try:
                await execute_run(hub, document, signed)
                return Submission(time.time() - scheduled_at, refusals)
            except OverloadedError as error:
                refusals.append(Refusal(time.time() - submitted_at, error.retry_after_seconds))
            finally:
                if has_new_connections:
                    hub.close()
            await asyncio.sleep(refusals[-1].retry_after_seconds)
            submitted_at = time.time()

    shared_clients = {} if has_new_connections else {name: create_client(name) for name in profiles}
    call = hub_calls.ListDatasets([])
    await asyncio.gather(*(hub.call(call, _TIMEOUT_SECONDS) for hub in shared_clients.values()))
    submissions = await asyncio.gather(*map(measure_run, runs))
    for hub in shared_clients.values():
        hub.close()
    return submissions
