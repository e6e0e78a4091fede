"""An owner leader's sessions with the hub: a sync first, then pulling runs and reporting."""

import asyncio
import contextlib
import logging
import math
import os
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, get_unix_milliseconds, record_command
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.leader.comments import CommentSync
from riverbend.owner.leader.cost_reports import CostReporter
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.leader.pulls import PullStream
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.record_fetcher import RecordFetcher
from riverbend.owner.leader.recovery import LedgerSync
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.runs import RunServer
from riverbend.owner.leader.uploads import EnvelopeUploader
from riverbend.owner.leader.voter import Voter
from riverbend.owner.leader.years import (
    UptimeClock,
    choose_day,
    choose_earliest_time,
    choose_latest_time,
    choose_next_year,
    get_utc_day,
    get_utc_year,
)
from riverbend.owner.peers import Peers
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.release import HELD
from riverbend.protocol import hub_calls
from riverbend.protocol.ledger import VetoEntry
from riverbend.protocol.network_records import NetworkRecords
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
# Runs wait this long at most for a year that is due, and for the clocks of a new leader's peers.
_YEAR_TIMEOUT_SECONDS = 5.0
_YEAR_POLL_SECONDS = 0.02
_CLOCK_INTERVAL_MILLISECONDS = 3_600_000
# Within the committed day, the clocks are compared at most this often.
_CLOCK_CHECK_SECONDS = 0.2
# This close to midnight, they are compared for every run and envelope.
_DAY_MARGIN_SECONDS = 10.0


@dataclass
class HubSession:
    """One session. The hub ignores reports of any earlier one, such as a deposed leader's."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    _credentials: Credentials
    _compute: ComputeDriver
    _queue: DebitQueue
    _peers: Peers
    _uptime_clock: UptimeClock
    # Counts by RUN_RESULTS, which this session adds to.
    _run_results: dict[str, int]
    # When the hub last answered a pull of this leader, on the event loop's clock.
    answered_at: float
    # ReceiptMarker.is_set.
    _had_receipts: bool = False
    # A year that the wall clocks have reached, and that only a data owner can open. Otherwise 0.
    blocked_year = 0
    _is_recording_time = _is_vetoing = False
    # None until the hub has opened the session.
    _session: hub_calls.Session | None = None
    _is_synced = False
    # The hub's Unix time in its last reply.
    _hub_clock = 0.0
    _clock_check_time = -math.inf
    # The last result of _get_latest_day, and the event loop's time until which it holds.
    _latest_day, _latest_day_expiry_time = 0, -math.inf

    def list_problems(self) -> list[str]:
        """Return why a restore of the hub or of this hospital could now lose data."""
        if self._session is None:
            return ["the leader has no session with the hub"]
        if self._is_synced and self._comments.is_catching_up:
            return ["comments are being fetched from the hub"]
        if self._is_synced:
            problem = "closures and partials are being fetched from the hub"
            return [] if self._fetcher.has_caught_up else [problem]
        if self._session.copy_state != "confirmed":
            return ["the hub may have lost receipts, which are being sent again"]
        return ["the leader has yet to report its ledger and its held debits to the hub"]

    def request_receipt(self) -> None:
        """Answer RequestReceipt. Before the session is synced, no receipt is deferred."""
        if self._is_synced:
            self._reports.request_receipt()

    async def run_until_error(self) -> None:
        """Open the session and serve it. It starts from state, not from a cursor."""
        try:
            async with self._link.tasks:
                await self._start_streams()
        except* RiverbendError as errors:
            _logger.warning("the hub session ended", extra={"reason": str(errors.exceptions[0])})

    async def _start_streams(self) -> None:
        state, link, queue, credentials = self._state, self._link, self._queue, self._credentials
        await self._replica.read_barrier()
        self._session_id = os.urandom(16)
        session = self._session = await link.call_hub(hub_calls.OpenSession(self._session_id))
        # Whatever an earlier session reported was committed before this barrier.
        await self._replica.read_barrier()
        queue.start_session(self._session_id)
        self._sync = LedgerSync(state, self._replica, link, credentials, self._had_receipts)
        position = await self._sync.start_session(session, self._session_id)
        _logger.info("opened a hub session", extra={"session": session.number})
        self._opened_at, self._records_lock = link.get_time(), asyncio.Lock()
        self._fetcher = RecordFetcher(state, self._replica, link, credentials, queue)
        self._integrator = Integrator(state, self._replica, link, self._compute)
        uploader = EnvelopeUploader(link, queue.needs_report.set)
        costs = CostReporter(state, self._compute, lambda: self._reports.request_heartbeat())
        self._costs = costs
        parts = (credentials, state, link, self._compute, self._integrator, queue, uploader, costs)
        callbacks = (self._finish_run, self._get_latest_day, lambda: bool(self.blocked_year))
        self._runs = RunServer(*parts, *callbacks)
        receipts = ReceiptBuilder(state, credentials.sign, position, max_position=position)
        version = state.read_network_records().version
        getters = (costs.take_costs, self._get_latest_day)
        self._reports = ReportStream(
            state, link, session.number, queue, receipts, uploader, version, *getters
        )
        self._voter = Voter(
            *(credentials.identity.group, state, link, self._integrator, queue),
            *(self._runs.reuser, self._reports.add_vote, self._reports.request_heartbeat),
            *(self._runs.explain_result, self._runs.find_unconfirmed_reason, self._get_latest_day),
        )
        self._comments = CommentSync(state, self._replica, link, session.number, self._session_id)
        self._pulls = PullStream(link, session.number, version, self._handle_work)
        self._pulls.start_pulls()
        link.tasks.create_task(self._reports.send_reports())
        if session.copy_state != "confirmed":
            await self._comments.return_comments()
        await self._sync.return_records(self._reports.allow_receipts)
        await self._reports.is_complete.wait()
        if not state.ledger.is_confirmed:
            command = commands.ConfirmLedger(self._session_id, self._reports.receipted_position)
            await commit_command(self._replica, command)
        self._is_synced = True
        link.tasks.create_task(self._compute.plan_statistics())
        await self._fetcher.fetch_records()

    async def _handle_work(self, work: hub_calls.Work, answered_at: float) -> None:
        self._state.check_session(self._session_id)
        if abs(work.clock - self._hub_clock) >= _DAY_MARGIN_SECONDS / 2:
            self._latest_day_expiry_time = -math.inf
        self._hub_clock = work.clock
        self._fetcher.receive_closures(work)
        if answered_at - self.answered_at > hub_calls.OWNER_SILENCE_SECONDS:
            self._reports.request_heartbeat()
        if work.runs:
            self._reports.start_heartbeats()
        self.answered_at = max(self.answered_at, answered_at)
        self._link.client.prefer_address(work.preferred_address)
        if work.network_records:
            await self._store_network_records(work.network_records)
        if self._start_year_if_due(work.clock) and (work.runs or work.vote_requests):
            self._link.tasks.create_task(self._add_runs_in_new_year(work, answered_at))
        else:
            self._add_runs(work, answered_at)
        if request_ids := [request_id for _, request_id in work.integrations]:
            self._link.tasks.create_task(self._integrator.prefetch_integrations(request_ids))
            self._costs.record_integrations(request_ids)
        if work.cancellations and self._is_synced and not self._is_vetoing:
            self._is_vetoing = True
            self._link.tasks.create_task(self._veto_requests(work.cancellations))
        self._fetcher.return_partials(work.missing_run_ids)
        self._comments.start_fetch(work.comment_sequence)
        self._queue.resume_work()

    async def _store_network_records(self, records: NetworkRecords) -> None:
        # Pulls overlap, and an earlier version must not be committed last.
        async with self._records_lock:
            await self._sync.store_network_records(records)
        if self._sync.list_lost_origins():
            raise ConflictError("the roster shows that this hospital had another ledger")
        self._reports.records_version = self._state.read_network_records().version

    async def _veto_requests(self, cancellations: list[hub_calls.Cancellation]) -> None:
        """The documents come first, so that a hub which loses the outcomes gets both back."""
        await self._fetcher.fetch_requests([item.request_id for item in cancellations])
        entries = [VetoEntry(item.request_id, item.dataset, item.cause) for item in cancellations]
        reopened_ids = [item.request_id for item in cancellations if item.replaces_approval]
        await record_command(self._replica, commands.Veto, entries, self._session_id, reopened_ids)
        self._is_vetoing = False

    def _add_runs(self, work: hub_calls.Work, answered_at: float) -> None:
        self._runs.blocked_runs.apply_work(work)
        for open_run in work.runs:
            self._runs.add_run(open_run, answered_at)
        # The runs that DeferredRunFetcher has downloaded come without the hub's requests.
        if work.vote_requests or not work.runs:
            self._voter.set_requests(work.vote_requests)

    async def _add_runs_in_new_year(self, work: hub_calls.Work, answered_at: float) -> None:
        """A year or a day that has ended must neither admit the runs nor decline them."""
        expiry_time = self._link.get_time() + _YEAR_TIMEOUT_SECONDS
        while self._start_year_if_due(work.clock) and self._link.get_time() < expiry_time:
            await asyncio.sleep(_YEAR_POLL_SECONDS)
        self._add_runs(work, answered_at)

    def _get_latest_day(self) -> int:
        """Budgets.day follows the slower side, which is safe for pacing but not for an expiry."""
        if (now := self._link.get_time()) >= self._latest_day_expiry_time:
            clocks, replica_count = self._peers.list_clocks(True), len(self._replica.members)
            latest_time = choose_latest_time(self._hub_clock, clocks, replica_count)
            self._latest_day = get_utc_day(latest_time)
            is_day_ending = get_utc_day(latest_time + _DAY_MARGIN_SECONDS) != self._latest_day
            self._latest_day_expiry_time = now + _CLOCK_CHECK_SECONDS * (not is_day_ending)
        return self._latest_day

    def _start_year_if_due(self, hub_clock: float) -> bool:
        """Return whether a year or day begins, or may once more peers have sent their clocks."""
        budgets, replica_count = self._state.budgets, len(self._replica.members)
        is_current = get_utc_day(hub_clock) == budgets.day and not self.blocked_year
        if is_current and get_utc_year(hub_clock) == budgets.year:
            if self._link.get_time() < self._clock_check_time:
                return False
            self._clock_check_time = self._link.get_time() + _CLOCK_CHECK_SECONDS
        clocks = self._peers.list_clocks()
        year = choose_next_year(budgets.year, hub_clock, clocks, replica_count)
        self.blocked_year = year if year and not budgets.may_open_year(year) else 0
        uptime = self._uptime_clock.read_milliseconds(budgets.elapsed_until, self._link.get_time())
        now = get_unix_milliseconds()
        earliest_time = int(1000 * choose_earliest_time(hub_clock, clocks, replica_count))
        latest_time = int(1000 * choose_latest_time(hub_clock, clocks, replica_count))
        if year and not self.blocked_year:
            # A fast clock must not count as uptime, nor a slow one date a loss before the year.
            opened_at = latest_time if budgets.year else earliest_time
            self._start_recording_time(commands.OpenYear(opened_at, year))
        elif earliest_time and budgets.may_rewind_clock(latest_time):
            self._start_recording_time(commands.RewindClock(now, latest_time))
        elif (
            budgets.year and min(uptime, now) > budgets.elapsed_until + _CLOCK_INTERVAL_MILLISECONDS
        ):
            self._start_recording_time(commands.AdvanceClock(now, min(uptime, now)))
        elif budgets.year:
            day = choose_day(budgets.day, hub_clock, clocks, replica_count)
            if day != budgets.day:
                self._start_recording_time(commands.SetDay(now, budgets.day, day))
        # Only reported clocks open a year. Runs wait for those that are about to report it.
        clocks = self._peers.list_clocks(True)
        if self._link.get_time() < self._opened_at + _YEAR_TIMEOUT_SECONDS:
            clocks = clocks + [hub_clock] * (replica_count - len(clocks))
        year = choose_next_year(budgets.year, hub_clock, clocks, replica_count)
        day = choose_day(budgets.day, hub_clock, clocks, replica_count)
        return bool((year and budgets.may_open_year(year)) or (budgets.year and day > budgets.day))

    def _start_recording_time(self, command: commands.RecordedCommand) -> None:
        async def record_time() -> None:
            with contextlib.suppress(UnavailableError):
                await commit_command(self._replica, command)
            self._is_recording_time = False

        if self._is_synced and not self._is_recording_time:
            self._is_recording_time = True
            self._link.tasks.create_task(record_time())

    def _finish_run(self, run_id: str, result: str) -> None:
        self._run_results["deadline" if result.startswith("needs_deadline") else result] += 1
        self._pulls.record_result(run_id)
        # At the deadline the hub excludes this owner by itself, unless a last hold still arrives.
        if result not in (HELD, "deadline"):
            self._link.tasks.create_task(self._decline_run(run_id, result))

    async def _decline_run(self, run_id: str, reason: str) -> None:
        await self._queue.commit_deferred_commands()
        self._reports.add_decline(run_id, reason)
