"""An owner leader's session with the hub: recovery first, then pulling runs and reporting."""

import asyncio
import contextlib
import datetime
import functools
import logging
import os
from typing import TYPE_CHECKING

from msgspec.structs import replace

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.leader.holds import HoldQueue
from riverbend.owner.leader.recovery import recover_ledger
from riverbend.owner.leader.reports import ReportBuilder
from riverbend.owner.leader.scheduler import Scheduler
from riverbend.owner.state import commands
from riverbend.protocol import hub_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError

if TYPE_CHECKING:
    from riverbend.owner.node import OwnerNode

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.2
_CALL_TIMEOUT_SECONDS = 10.0
_PULL_TIMEOUT_SECONDS = 4.0
# How long a pull waits at the hub for a run, and how much longer before another replica is asked.
_PULL_WAIT_SECONDS, _IDLE_PULL_WAIT_SECONDS, _PULL_HEDGE_SECONDS = 0.3, 0.6, 0.4
# An owner is idle when it has had no run for this long.
_IDLE_SECONDS = 5.0
# No hold is made unless the hub has answered this recently.
_FRESHNESS_SECONDS = 1.0
# After new runs, the next pull waits this long for a report. Sent earlier, it would compete with
# those runs for the CPU, and cost the owner, a gateway and a hub replica one more wake-up each.
_PULL_PAUSE_SECONDS = 0.015
# Nothing waits for the settlement of an escrow debit, so it waits this long to share a commit.
_SETTLEMENT_DELAY_SECONDS = 0.12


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
        await asyncio.sleep(_RETRY_SECONDS)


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
        self._scheduler = Scheduler(self)
        self.holds = HoldQueue(self)
        self._settlement: commands.Settle | None = None
        self._settlements_queued_at = 0.0
        self._settlement_timer: asyncio.TimerHandle | None = None
        self._is_opening_year = False

    async def run_until_error(self) -> None:
        """Open the session and serve it."""
        node = self.node
        await node.replica.read_barrier()
        if not node.state.noise_secret:
            await node.commit_command(commands.CreateNoiseSecret(os.urandom(32)))
        session = await self.call_hub(hub_calls.OpenSession(os.urandom(16)))
        # Whatever an earlier session reported was committed before this barrier.
        await node.replica.read_barrier()
        position = await recover_ledger(self, session)
        sign = node.credentials.sign
        self._reports = ReportBuilder(node.state, sign, session.number, position)
        node.on_ledger_change = self._has_news.set
        _logger.info("opened a hub session", extra={"session": session.number})
        async with self._tasks:
            self.start_task(self._pull_work())
            self.start_task(self._send_reports())

    async def call_hub(self, call: Call[Reply]) -> Reply:
        """Call the hub until it answers."""
        while True:
            with contextlib.suppress(UnavailableError):
                return await self.node.hub.call(call, _CALL_TIMEOUT_SECONDS)
            await asyncio.sleep(_RETRY_SECONDS)

    def decline_run(self, run_id: str, reason: str) -> None:
        """Tell the hub that this owner will not contribute to a run."""
        self._reports.decline_run(run_id, reason)
        self._has_news.set()

    def is_hub_fresh(self) -> bool:
        """Tell whether the hub has just answered, so that a hold is likely to be accepted."""
        return self._loop.time() - self.node.hub_answered_at <= _FRESHNESS_SECONDS

    async def _pull_work(self) -> None:
        node = self.node
        run_sequence = integration_sequence = 0
        last_run_id = None
        active_at = self._loop.time()
        while True:
            revocation_number = node.state.store.revocations.number
            sent_at = self._loop.time()
            if self._scheduler.get_oldest_age_seconds():
                active_at = sent_at
            is_idle = sent_at - active_at > _IDLE_SECONDS
            wait_seconds = _IDLE_PULL_WAIT_SECONDS if is_idle else _PULL_WAIT_SECONDS
            pull = hub_calls.PullWork(
                run_sequence,
                integration_sequence,
                revocation_number,
                wait_seconds,
                self._reports.session,
                self._reports.confirmed_position,
                last_run_id,
            )
            try:
                hedge_seconds = wait_seconds + _PULL_HEDGE_SECONDS
                work = await node.hub.call(pull, _PULL_TIMEOUT_SECONDS, hedge_seconds)
            except UnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            # The reply was written no earlier than this, however long it then lay in a buffer.
            answered_at = min(sent_at + work.waited_seconds, self._loop.time())
            if self._loop.time() - answered_at > _FRESHNESS_SECONDS:
                continue
            node.hub_answered_at = answered_at
            node.hub.prefer_address(work.preferred_address)
            self.holds.unblock_holds()
            if work.revocation_list:
                await node.commit_revocations(work.revocation_list)
            self._check_year(work.clock)
            for open_run in work.runs:
                run_sequence = open_run.sequence
                last_run_id = self._scheduler.add_run(
                    open_run.run, answered_at + open_run.remaining_seconds
                )
            integration_sequence = work.last_integration_sequence
            self._scheduler.prefetch_integrations(work.integrated_request_ids)
            if work.runs:
                active_at = answered_at
                await node.waiters.wait_for_key("report", _PULL_PAUSE_SECONDS)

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
            if report := self._reports.build_report():
                self.node.waiters.notify_key("report")
                outcomes = await self.call_hub(report)
                if settle := self._reports.build_settlement(outcomes, get_unix_milliseconds()):
                    self._queue_settlement(settle, bool(report.endorsements))
            if not self._reports.is_truncated:
                await self._has_news.wait()

    def _queue_settlement(self, settle: commands.Settle, is_awaited: bool) -> None:
        """Merge settle with the waiting one. is_awaited is True if a decision's reply needs it."""
        is_strict = not all(is_last_message for _, _, is_last_message in settle.outcomes)
        earlier = self._settlement
        outcomes = earlier.outcomes + settle.outcomes if earlier else settle.outcomes
        self._settlement = replace(settle, outcomes=outcomes)
        if is_strict or is_awaited or self.holds.is_blocked:
            self.commit_settlements()
        elif not earlier:
            self._settlements_queued_at = self._loop.time()
            self._settlement_timer = self._loop.call_later(
                _SETTLEMENT_DELAY_SECONDS, self.commit_settlements
            )

    def are_settlements_due(self) -> bool:
        """Tell whether settlements should join this commit. Applying them delays its holds."""
        return self._loop.time() - self._settlements_queued_at > _SETTLEMENT_DELAY_SECONDS / 2

    def commit_settlements(self) -> None:
        """Propose the settlements that have waited to share a commit."""
        if self._settlement_timer:
            self._settlement_timer.cancel()
        if settle := self._settlement:
            self._settlement = None
            proposal = self.node.replica.propose(encode(settle))
            proposal.add_done_callback(functools.partial(self._finish_settlement, settle))

    def _finish_settlement(self, settle: commands.Settle, _: object) -> None:
        """If the proposal failed, the next report asks for the verdicts again."""
        self._reports.finish_settlement(settle)
        self._has_news.set()
        self.holds.unblock_holds()


def get_utc_year(unix_time: float) -> int:
    """Return the year of a Unix time, or 0 for a time outside the calendar."""
    try:
        return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).year
    except (OverflowError, OSError, ValueError):
        return 0
