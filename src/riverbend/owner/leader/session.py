"""An owner leader's session with the hub: recovery first, then pulling runs and reporting."""

import asyncio
import contextlib
import functools
import logging
import os
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any

from riverbend.consensus.replica import Replica
from riverbend.engine.version import ENGINE_VERSION
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.store import Command
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.leader.envelopes import OpenRuns
from riverbend.owner.leader.holds import HoldQueue
from riverbend.owner.leader.hub_link import CALL_TIMEOUT_SECONDS, HubLink
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.leader.pulls import PullStream
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.recovery import Recovery
from riverbend.owner.leader.reports import PendingReport, ReportBuilder
from riverbend.owner.leader.runs import RunServer
from riverbend.owner.leader.years import choose_next_year
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.release import HELD, build_query
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import DeclineEntry, OutcomeEntry
from riverbend.system.errors import PermissionDeniedError, RiverbendError, UnavailableError
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
_SESSION_RETRY_SECONDS = 0.2
# A report's envelopes are repeated for this long at most. Then their runs are checked again.
_ENVELOPE_TIMEOUT_SECONDS = 2.0
# No envelope leaves this close to the deadline, or within the last twentieth of a shorter time.
_ENVELOPE_MARGIN_SECONDS = 0.05
_MAX_PULL_DELAY_SECONDS = 0.1


async def serve_as_leader(
    create_session: "Callable[[], HubSession]",
    start_task: "Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]",
) -> None:
    """Keep a session open until cancelled. A new session starts from state, not from a cursor."""
    while True:
        # A task group swallows a cancellation that coincides with a child's error, so the session
        # runs in a task of its own, and this one always sees the cancellation.
        session = start_task(_run_session(create_session()))
        try:
            await asyncio.wait([session])
        finally:
            session.cancel()
        await asyncio.sleep(_SESSION_RETRY_SECONDS)


async def _run_session(session: "HubSession") -> None:
    try:
        await session.run_until_error()
    except* RiverbendError as errors:
        _logger.warning("the hub session ended", extra={"reason": str(errors.exceptions[0])})


class HubSession:
    """One session. The hub ignores reports of any earlier one, such as a deposed leader's."""

    def __init__(
        self,
        state: OwnerState,
        replica: Replica,
        credentials: Credentials,
        link: HubLink,
        compute: ComputeDriver,
        list_clocks: Callable[[], list[float]],
        commit_command: Callable[[Command], Awaitable[object]],
        commit_revocations: Callable[[bytes], Awaitable[None]],
    ) -> None:
        self._state = state
        self._replica = replica
        self._credentials = credentials
        self._link = link
        self._list_clocks = list_clocks
        self._commit_command = commit_command
        self._commit_revocations = commit_revocations
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()
        self._has_news = asyncio.Event()
        self._open_runs = OpenRuns(self._loop.time, link.is_connected)
        self._holds = HoldQueue(state, replica.propose, self._can_report, link.settlements)
        self._integrator = Integrator(state, compute, link.call_hub, commit_command, self._tasks)
        hospital = credentials.identity.group
        self._runs = RunServer(
            hospital, state, compute, self._integrator, self._holds, self._finish_run, self._tasks
        )
        self._outstanding_report_count = 0
        self._failed_report_numbers: set[int] = set()
        self._is_opening_year = False

    async def run_until_error(self) -> None:
        """Open the session and serve it."""
        state = self._state
        await self._replica.read_barrier()
        epoch = self._replica.epoch
        if not state.noise_secret:
            await self._commit_command(commands.CreateNoiseSecret(os.urandom(32)))
        try:
            session = await self._link.call_hub(hub_calls.OpenSession(os.urandom(16)))
        except PermissionDeniedError:
            await self._settle_without_session()
            raise
        # Whatever an earlier session reported was committed before this barrier.
        await self._replica.read_barrier()
        if session.needs_sync:
            await self._commit_command(commands.FenceOutcomes(get_unix_milliseconds()))
        self._outcome_fence = state.outcomes.fence
        recovery = Recovery(
            state.restoration, self._credentials, self._link.call_hub, self._commit_command
        )
        position, inputs_ids = await recovery.confirm_ledger(session, epoch)
        receipts = ReceiptBuilder(
            state, self._credentials.sign, ENGINE_VERSION, position, inputs_ids
        )
        if session.needs_sync:
            claimed_ids = [debit.entry.run_id for debit in state.debits.outbox.debits.values()]
            receipts.watched_run_ids = (
                session.open_run_ids + session.undelivered_run_ids + claimed_ids
            )
        self._reports = ReportBuilder(
            state,
            session.number,
            receipts,
            self._open_runs,
            self._link.settlements,
            self._loop.time,
        )
        # Restores of both the hub and this hospital have lost these debits.
        if run_ids := [
            key for key in session.undelivered_run_ids if not state.debits.find_state(key)
        ]:
            await self._record_outcomes(
                [DeclineEntry(key, hub_calls.RESTORED_REASON) for key in run_ids]
            )
        self._link.on_ledger_change = self._has_news.set
        self._link.settlements.on_finished = self._resume_work
        _logger.info("opened a hub session", extra={"session": session.number})
        self._pulls = PullStream(
            self._link.client,
            session.number,
            lambda: state.store.revocations.number,
            self._open_runs.record_answer,
            self._handle_work,
            self._tasks.create_task,
        )
        async with self._tasks:
            if positions := state.restoration.list_recomputable_debits():
                runs = await self._link.call_hub(hub_calls.ListUndeliveredRuns())
                await asyncio.gather(*(self._restore_partial(run, positions) for run in runs))
            self._pulls.start_pulls(1)
            self._tasks.create_task(self._send_reports())

    async def _restore_partial(self, run: Signed, positions: dict[str, int]) -> None:
        """Noise repeats, so a claim that was accepted before a restore can still be delivered."""
        position = positions.get(decode(run.payload, RunDocument).compute_id(), 0)
        debit = self._state.debits.outbox.debits.get(position)
        if debit and (candidate := await self._runs.recompute_partial(run, debit.entry.dataset)):
            fields = (position, candidate.commitment, candidate.partial)
            await self._commit_command(commands.RestorePartial(get_unix_milliseconds(), *fields))

    def _finish_run(self, run_id: str, result: str) -> None:
        self._link.run_results[result] += 1
        # At the deadline the hub excludes this owner by itself, unless a last hold still arrives.
        if result not in (HELD, "deadline"):
            self._tasks.create_task(self._record_outcomes([DeclineEntry(run_id, result)]))

    def _has_report_capacity(self) -> bool:
        # The hub would refuse a new report that overtakes a repeated one.
        window_size = 0 if self._failed_report_numbers else self._pulls.get_window_size()
        return self._outstanding_report_count < window_size

    def _can_report(self) -> bool:
        return self._open_runs.is_hub_fresh() and self._has_report_capacity()

    def _resume_work(self) -> None:
        self._holds.resume_holds()
        self._has_news.set()

    async def _settle_without_session(self) -> None:
        """A removed hospital still needs the verdict on each debit that it holds."""
        debits = list(self._state.debits.outbox.debits.values())
        settlements = self._link.settlements
        queries = [build_query(debit, settlements.sender.may_have_left(debit)) for debit in debits]
        outcomes = await self._link.call_hub(hub_calls.Report(0, answers=queries)) if debits else []
        verdicts: list[commands.Verdict] = [
            (debit.position, outcome, True)
            for debit, outcome in zip(debits, outcomes, strict=False)
            if outcome not in (hub_calls.Outcome.OPEN, hub_calls.Outcome.UNDECIDED)
        ]
        settlements.add_verdicts(verdicts, 0, is_urgent=True)

    async def _handle_work(self, work: hub_calls.Work, answered_at: float) -> None:
        self._link.answered_at = max(self._link.answered_at, answered_at)
        self._link.client.prefer_address(work.preferred_address)
        if work.revocation_list:
            await self._commit_revocations(work.revocation_list)
        self._check_year(work.clock)
        backlog_seconds = self._runs.get_backlog_seconds()
        for open_run in work.runs:
            self._add_run(open_run, answered_at)
        if work.outcomes:
            self._integrator.prefetch_integrations(
                [entry.subject_id for entry in work.outcomes if entry.outcome == "integrated"]
            )
            self._tasks.create_task(self._record_outcomes(work.outcomes))
        self._resume_work()
        # Runs that would only queue here collect at the hub instead, and then share batches. With a
        # distant hub, that costs more than it gains; see journal/round-trips.md.
        if work.runs and backlog_seconds and self._pulls.get_window_size() == 1:
            await asyncio.sleep(min(backlog_seconds / 2, _MAX_PULL_DELAY_SECONDS))

    async def _record_outcomes(self, entries: Sequence[OutcomeEntry | DeclineEntry]) -> None:
        command = commands.RecordOutcomes(get_unix_milliseconds(), self._outcome_fence, [*entries])
        await self._commit_command(command)

    def _add_run(self, open_run: hub_calls.OpenRun, answered_at: float) -> None:
        deadline = answered_at + open_run.remaining_seconds
        if run_id := self._runs.add_run(open_run.run, deadline):
            margin_seconds = min(_ENVELOPE_MARGIN_SECONDS, open_run.remaining_seconds / 20)
            self._open_runs.record_deadline(run_id, deadline - margin_seconds)

    def _check_year(self, hub_clock: float) -> None:
        clocks, replica_count = self._list_clocks(), len(self._replica.members)
        year = choose_next_year(self._state.budgets.year, hub_clock, clocks, replica_count)
        if year and not self._is_opening_year:
            self._is_opening_year = True
            self._tasks.create_task(self._open_year(year))

    async def _open_year(self, year: int) -> None:
        with contextlib.suppress(UnavailableError):
            await self._commit_command(commands.OpenYear(get_unix_milliseconds(), year))
        self._is_opening_year = False

    async def _send_reports(self) -> None:
        while True:
            self._has_news.clear()
            while self._has_report_capacity() and (pending := self._reports.build_report()):
                self._outstanding_report_count += 1
                self._tasks.create_task(self._deliver_report(pending))
            await self._has_news.wait()

    async def _deliver_report(self, pending: PendingReport) -> None:
        outcomes = await retry_while_unavailable(functools.partial(self._send_report, pending))
        self._reports.record_reply(pending, outcomes)
        self._outstanding_report_count -= 1
        self._failed_report_numbers.discard(pending.report.number)
        self._resume_work()

    async def _send_report(self, pending: PendingReport) -> list[hub_calls.Outcome]:
        report = self._reports.build_call(pending)
        has_envelope = any(answer.partial for answer in report.answers)
        timeout_seconds = _ENVELOPE_TIMEOUT_SECONDS if has_envelope else CALL_TIMEOUT_SECONDS
        sent_at = self._loop.time()
        try:
            outcomes = await self._link.client.call(report, timeout_seconds)
        except UnavailableError:
            self._failed_report_numbers.add(report.number)
            raise
        self._open_runs.record_answer(sent_at)
        return outcomes
