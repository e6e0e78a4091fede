"""An owner leader's session with the hub: recovery first, then pulling runs and reporting."""

import asyncio
import contextlib
import datetime
import functools
import logging
import os
from typing import TYPE_CHECKING

from riverbend.engine.version import ENGINE_VERSION
from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.leader.envelopes import OpenRuns
from riverbend.owner.leader.holds import HoldQueue
from riverbend.owner.leader.pulls import PullStream
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.recovery import Recovery
from riverbend.owner.leader.reports import PendingReport, ReportBuilder
from riverbend.owner.leader.scheduler import Scheduler
from riverbend.owner.state import commands
from riverbend.owner.state.release import build_query
from riverbend.protocol import hub_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.ledger import OutcomeEntry
from riverbend.system.errors import PermissionDeniedError, RiverbendError, UnavailableError
from riverbend.system.retries import retry_while_unavailable

if TYPE_CHECKING:
    from riverbend.owner.node import OwnerNode

_logger = logging.getLogger(__name__)
_SESSION_RETRY_SECONDS = 0.2
_CALL_TIMEOUT_SECONDS = 10.0
# A report's envelopes are repeated for this long at most. Then their runs are checked again.
_ENVELOPE_TIMEOUT_SECONDS = 2.0
# No envelope leaves this close to the deadline, or within the last twentieth of a shorter time.
_ENVELOPE_MARGIN_SECONDS = 0.05


async def serve_as_leader(node: "OwnerNode") -> None:
    """Keep a session open until cancelled. A new session starts from state, not from a cursor."""
    while True:
        # A task group swallows a cancellation that coincides with a child's error, so the session
        # runs in a task of its own, and this one always sees the cancellation.
        session = node.start_task(_run_session(node))
        try:
            await asyncio.wait([session])
        finally:
            session.cancel()
        await asyncio.sleep(_SESSION_RETRY_SECONDS)


async def _run_session(node: "OwnerNode") -> None:
    try:
        await HubSession(node).run_until_error()
    except* RiverbendError as errors:
        _logger.warning("the hub session ended", extra={"reason": str(errors.exceptions[0])})


class HubSession:
    """One session. The hub ignores reports of any earlier one, such as a deposed leader's."""

    def __init__(self, node: "OwnerNode") -> None:
        self.node = node
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()
        self.start_task = self._tasks.create_task
        self._has_news = asyncio.Event()
        self._open_runs = OpenRuns(self._loop.time)
        self.holds = HoldQueue(node.state, node.replica.propose, self._open_runs, node.settlements)
        self._scheduler = Scheduler(self)
        self._outstanding_report_count = 0
        self._is_opening_year = False

    async def run_until_error(self) -> None:
        """Open the session and serve it."""
        node, state = self.node, self.node.state
        await node.replica.read_barrier()
        epoch = node.replica.epoch
        if not state.noise_secret:
            await node.commit_command(commands.CreateNoiseSecret(os.urandom(32)))
        try:
            session = await self.call_hub(hub_calls.OpenSession(os.urandom(16)))
        except PermissionDeniedError:
            await self._settle_without_session()
            raise
        # Whatever an earlier session reported was committed before this barrier.
        await node.replica.read_barrier()
        if session.needs_sync:
            await node.commit_command(commands.FenceOutcomes(get_unix_milliseconds()))
        self._outcome_fence = state.outcomes.fence
        recovery = Recovery(state.restoration, node.credentials, self.call_hub, node.commit_command)
        position, inputs_ids = await recovery.confirm_ledger(session, epoch)
        receipts = ReceiptBuilder(
            state, node.credentials.sign, ENGINE_VERSION, position, inputs_ids
        )
        if session.needs_sync:
            claimed_ids = [debit.entry.run_id for debit in state.debits.outbox.debits.values()]
            receipts.watched_run_ids = (
                session.open_run_ids + session.undelivered_run_ids + claimed_ids
            )
        self._reports = ReportBuilder(
            state, session.number, receipts, self._open_runs, node.settlements, self._loop.time
        )
        for run_id in session.undelivered_run_ids:
            # Restores of both the hub and this hospital have lost the debit.
            if not state.debits.find_state(run_id):
                self._reports.decline_run(run_id, hub_calls.RESTORED_REASON)
        node.on_ledger_change = self._has_news.set
        node.settlements.on_finished = self._resume_work
        _logger.info("opened a hub session", extra={"session": session.number})
        self._pulls = PullStream(
            node.hub,
            session.number,
            lambda: state.store.revocations.number,
            self._open_runs.record_answer,
            self._handle_work,
            self.start_task,
        )
        async with self._tasks:
            self._pulls.start_pulls(1)
            self.start_task(self._send_reports())

    async def call_hub(self, call: Call[Reply]) -> Reply:
        """Call the hub until it answers."""
        attempt = functools.partial(self.node.hub.call, call, _CALL_TIMEOUT_SECONDS)
        return await retry_while_unavailable(attempt)

    def decline_run(self, run_id: str, reason: str) -> None:
        """Tell the hub that this owner will not contribute to a run."""
        self._reports.decline_run(run_id, reason)
        self._has_news.set()

    def _resume_work(self) -> None:
        self.holds.resume_holds()
        self._has_news.set()

    async def _settle_without_session(self) -> None:
        """A removed hospital still needs the verdict on each debit that it holds."""
        debits = list(self.node.state.debits.outbox.debits.values())
        settlements = self.node.settlements
        queries = [build_query(debit, settlements.sender.may_have_left(debit)) for debit in debits]
        outcomes = await self.call_hub(hub_calls.Report(0, answers=queries)) if debits else []
        verdicts: list[commands.Verdict] = [
            (debit.position, outcome, True)
            for debit, outcome in zip(debits, outcomes, strict=False)
            if outcome not in (hub_calls.Outcome.OPEN, hub_calls.Outcome.UNDECIDED)
        ]
        settlements.add_verdicts(verdicts, 0, is_urgent=True)

    async def _handle_work(self, work: hub_calls.Work, answered_at: float) -> None:
        node = self.node
        node.hub_answered_at = max(node.hub_answered_at, answered_at)
        node.hub.prefer_address(work.preferred_address)
        if work.revocation_list:
            await node.commit_revocations(work.revocation_list)
        self._check_year(work.clock)
        for open_run in work.runs:
            self._add_run(open_run, answered_at)
        if work.outcomes:
            self.start_task(self._record_outcomes(work.outcomes))
        self._resume_work()

    async def _record_outcomes(self, entries: list[OutcomeEntry]) -> None:
        request_ids = [entry.subject_id for entry in entries if entry.outcome == "integrated"]
        self._scheduler.prefetch_integrations(request_ids)
        command = commands.RecordOutcomes(get_unix_milliseconds(), self._outcome_fence, entries)
        await self.node.commit_command(command)

    def _add_run(self, open_run: hub_calls.OpenRun, answered_at: float) -> None:
        deadline = answered_at + open_run.remaining_seconds
        if run_id := self._scheduler.add_run(open_run.run, deadline):
            margin_seconds = min(_ENVELOPE_MARGIN_SECONDS, open_run.remaining_seconds / 20)
            self._open_runs.record_deadline(run_id, deadline - margin_seconds)

    def _check_year(self, hub_clock: float) -> None:
        open_year, hub_year = self.node.state.budgets.year, get_utc_year(hub_clock)
        if hub_year <= open_year:
            return
        year = open_year + 1 if open_year else hub_year
        clock_years = [get_utc_year(clock) for clock in self.node.peers.list_clocks()]
        # After a year or more without service, the years open one by one.
        is_agreed = (lambda other: other >= year) if open_year else year.__eq__
        has_majority = sum(map(is_agreed, clock_years)) > len(self.node.replica.members) // 2
        if has_majority and not self._is_opening_year:
            self._is_opening_year = True
            self.start_task(self._open_year(year))

    async def _open_year(self, year: int) -> None:
        with contextlib.suppress(UnavailableError):
            await self.node.commit_command(commands.OpenYear(get_unix_milliseconds(), year))
        self._is_opening_year = False

    async def _send_reports(self) -> None:
        while True:
            self._has_news.clear()
            while self._outstanding_report_count < self._pulls.get_window_size() and (
                pending := self._reports.build_report()
            ):
                self._outstanding_report_count += 1
                self.start_task(self._deliver_report(pending))
            await self._has_news.wait()

    async def _deliver_report(self, pending: PendingReport) -> None:
        outcomes = await retry_while_unavailable(functools.partial(self._send_report, pending))
        self._reports.record_reply(pending, outcomes)
        self._outstanding_report_count -= 1
        self._resume_work()

    async def _send_report(self, pending: PendingReport) -> list[hub_calls.Outcome]:
        report = self._reports.build_call(pending)
        has_envelope = any(answer.partial for answer in report.answers)
        timeout_seconds = _ENVELOPE_TIMEOUT_SECONDS if has_envelope else _CALL_TIMEOUT_SECONDS
        sent_at = self._loop.time()
        outcomes = await self.node.hub.call(report, timeout_seconds)
        self._open_runs.record_answer(sent_at)
        return outcomes


def get_utc_year(unix_time: float) -> int:
    """Return the year of a Unix time, or 0 for a time outside the calendar."""
    try:
        return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).year
    except (OverflowError, OSError, ValueError):
        return 0
