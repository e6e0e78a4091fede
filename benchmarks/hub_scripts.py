"""The scripted owners and clients of benchmarks.hub."""

import asyncio
import collections
import gc
import itertools
import math
import os
import resource
import threading
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import uvloop

from benchmarks.workload import PlannedRun
from riverbend.client.base import WAIT_MARGIN_SECONDS
from riverbend.deploy.provisioning import get_profile_path
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.schema import Schema
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.pulls import PullStream
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.catalogs import ListCatalogs
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    RunDocument,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.schema import load_default_schema
from riverbend.system.configuration import HUB_GROUP, NodeConfig, Profile, load_config
from riverbend.system.errors import OverloadedError, UnavailableError
from riverbend.system.retries import retry_while_unavailable
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials

Result = TypeVar("Result")
_TIMEOUT_SECONDS = 120.0
# The size of a signed partial without its values, and that of a debit's ledger record.
_PARTIAL_OVERHEAD_BYTES = 640
_RECORD_BYTES = 360
# The commit of a batch of holds, and the interval between two.
_HOLD_SECONDS = 0.008
_REPORT_INTERVAL_SECONDS, _RETRY_SECONDS = 0.002, 0.05
# The outstanding reports of a real owner: usually, and after a reply that took over the third.
_MAX_REPORT_COUNT, _OVERLOADED_REPORT_COUNT, _OVERLOAD_SECONDS = 13, 2, 0.15


class Refusal(NamedTuple):
    """An OverloadedError, which arrived this long after its submission."""

    duration_seconds: float
    retry_after_seconds: float


class Submission(NamedTuple):
    """The time from a run's first submission to its result, and the refusals in between."""

    duration_seconds: float
    refusals: list[Refusal]


@dataclass
class ReportDurations:
    """The seconds until the reply to each report with new debits, and to each with envelopes."""

    receipts: list[float] = field(default_factory=list)
    verdicts: list[float] = field(default_factory=list)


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
    """A hospital's leader that answers the runs that it has pulled, up to runs_per_second.

    Like one whose scans are short, it reports a receipt for each batch of runs, and then their
    envelopes.
    """

    def __init__(self, directory: Path, name: str, runs_per_second: float = math.inf) -> None:
        self._runs_per_second = runs_per_second
        config = load_config(directory / "nodes" / f"{name}-1" / "node.toml", NodeConfig)
        self._name = name
        self._credentials = Credentials(config)
        self._hub = GroupClient(config.hub_addresses, self._credentials, HUB_GROUP)
        self._dataset = f"{name}/{load_default_schema().table}"
        # No backlog comes near this budget, so no run needs a vote.
        self._budgets = [BudgetStatus(self._dataset, 2027, Policy(budget=parse_epsilon(1000)))]
        # With the times at which their receipt, and their envelope, is due at the hub.
        self._debits = collections.deque[tuple[float, list[hub_calls.Answer]]]()
        self._envelopes = collections.deque[tuple[float, hub_calls.Answer]]()
        self._loop, self._timer = asyncio.get_running_loop(), Timer(self._start_report)
        self._report_count, self._answer_time = 0, 0.0
        self._max_report_count, self._last_reply = _MAX_REPORT_COUNT, asyncio.Event()
        self._last_reply.set()
        self._session, self._report_numbers = 0, itertools.count(1)
        self.durations = ReportDurations()

    async def _call_hub(self, call: Call[Reply]) -> Reply:
        return await self._hub.call(call, _TIMEOUT_SECONDS)

    async def _open_session(self) -> None:
        self._session = (await self._call_hub(hub_calls.OpenSession(os.urandom(16)))).number
        self._report_numbers = itertools.count(1)

    async def _send_report(self, **fields: Any) -> float:
        """Return the seconds until the reply."""
        number, sent_at = next(self._report_numbers), time.monotonic()
        report = hub_calls.Report(self._session, budgets=self._budgets, number=number, **fields)
        previous_reply, reply = self._last_reply, asyncio.Event()
        self._last_reply = reply
        try:
            await self._call_hub(report)
        except UnavailableError:
            # After a change of gateways, a report can overtake the previous one.
            await previous_reply.wait()
            await retry_while_unavailable(lambda: self._call_hub(report), _RETRY_SECONDS)
        reply.set()
        return time.monotonic() - sent_at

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

    async def _handle_work(self, work: hub_calls.Work, _answered_at: float) -> None:
        self._hub.prefer_address(work.preferred_address)
        if not work.runs:
            return
        due_time = self._loop.time() + self._round_trip_seconds + _HOLD_SECONDS
        if not self._debits or self._debits[-1][0] < due_time - _HOLD_SECONDS:
            self._debits.append((due_time + _HOLD_SECONDS * bool(self._debits), []))
        for run in (decode(item.run.payload, RunDocument) for item in work.runs):
            run_id = run.compute_id()
            partial = _build_partial(run_id, self._name, self._value_counts[run.request_id])
            self._debits[-1][1].append(hub_calls.Answer(run_id, "", partial, bytes(32), "0" * 16))
        self._timer.schedule_at(self._debits[0][0])

    def _start_report(self) -> None:
        """Report the debits and the envelopes that are due."""
        if self._report_count >= self._max_report_count:
            return
        now, debited, answers = self._loop.time() + TIMER_RESOLUTION_SECONDS, [], []
        while self._debits and self._debits[0][0] <= now:
            debited += self._debits.popleft()[1]
        while self._envelopes and self._envelopes[0][0] <= now:
            answers.append(self._envelopes.popleft()[1])
        if debited or answers:
            self._report_count += 1
            self._link.tasks.create_task(self._deliver_report(debited, answers))
        for queue in filter(None, (self._debits, self._envelopes)):
            self._timer.schedule_at(max(queue[0][0], now + _REPORT_INTERVAL_SECONDS))

    async def _deliver_report(
        self, debited: list[hub_calls.Answer], answers: list[hub_calls.Answer]
    ) -> None:
        receipt = self._wrap_payload(bytes(_RECORD_BYTES * (len(debited) + len(answers))))
        seconds = await self._send_report(receipt=receipt, answers=answers)
        is_overloaded = seconds > _OVERLOAD_SECONDS
        self._max_report_count = _OVERLOADED_REPORT_COUNT if is_overloaded else _MAX_REPORT_COUNT
        self.durations.receipts += [seconds] * bool(debited)
        self.durations.verdicts += [seconds] * bool(answers)
        for answer in debited:
            self._answer_time += 1 / self._runs_per_second
            self._answer_time = max(self._answer_time, self._loop.time() + self._round_trip_seconds)
            self._envelopes.append((self._answer_time, answer))
        self._report_count -= 1
        self._timer.schedule_soon()

    async def answer_runs(self, value_counts: Mapping[str, int], round_trip_seconds: float) -> None:
        """Answer runs until cancelled. The link's delays all precede a report."""
        await self._open_session()
        self._value_counts, self._round_trip_seconds = value_counts, round_trip_seconds
        self._link = HubLink(self._hub)
        try:
            async with self._link.tasks:
                PullStream(self._link, self._session, 0, self._handle_work).start_pulls()
        finally:
            self._timer.cancel()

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
) -> list[ReportDurations]:
    """Play hospitals until is_finished is set."""
    owners = [ScriptedOwner(directory, name, runs_per_second) for name in hospitals]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(o.answer_runs(value_counts, round_trip_seconds)) for o in owners]
        await asyncio.to_thread(is_finished.wait)
        for task in tasks:
            task.cancel()
    for owner in owners:
        owner.close()
    return [owner.durations for owner in owners]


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


async def execute_run(
    hub: GroupClient, document: RunDocument, signed: Signed, lists_catalogs: bool = False
) -> None:
    """lists_catalogs adds a new client's search for row histograms."""
    run_id = document.compute_id()
    _, status = await asyncio.gather(
        hub.call(hub_calls.GetRequestDocument(document.request_id), _TIMEOUT_SECONDS),
        hub.call(hub_calls.SubmitRun(signed), _TIMEOUT_SECONDS),
    )
    started_at, listing = time.monotonic(), None
    if lists_catalogs:
        listing = asyncio.create_task(hub.call(ListCatalogs(None, True, run_id), _TIMEOUT_SECONDS))
    while status.state not in hub_calls.FINAL_RUN_STATES:
        waited_seconds = time.monotonic() - started_at
        call = hub_calls.GetRunStatus(run_id, True, hub_calls.MAX_RUN_WAIT_SECONDS)
        hedge_seconds = call.wait_seconds + WAIT_MARGIN_SECONDS
        status = await hub.call(call, _TIMEOUT_SECONDS, hedge_seconds, max(waited_seconds / 2, 0.2))
    if listing:
        await listing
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
    for item in credentials.values():
        # Real clients create theirs on their own machines, while their sockets connect.
        assert item.tls_context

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
                lists_catalogs = has_new_connections and run.category == "single_pass"
                await execute_run(hub, document, signed, lists_catalogs)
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
