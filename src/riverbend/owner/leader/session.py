"""An owner leader's sessions with the hub: recovery first, then pulling runs and reporting."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Sequence
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, record_command
from riverbend.node.store import StoreRevocations
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.leader.lost_records import return_records, return_unconfirmed_partials
from riverbend.owner.leader.pulls import PullStream
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.recovery import Recovery
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.runs import RunServer
from riverbend.owner.leader.years import choose_next_year, get_clock_year
from riverbend.owner.peers import Peers
from riverbend.owner.state import commands
from riverbend.owner.state.debits import Debit
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.release import HELD, build_query
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import DeclineEntry, OutcomeEntry
from riverbend.system.errors import PermissionDeniedError, RiverbendError, UnavailableError
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
# Runs wait this long at most for a year that is due, and for the clocks of a new leader's peers.
_YEAR_TIMEOUT_SECONDS = 5.0
_YEAR_POLL_SECONDS = 0.02
# A recovery waits this long for the partials that it has lost. New runs wait too.
_RECOMPUTATION_TIMEOUT_SECONDS = 15.0
# A strict claim stays charged without its partial, so it also waits for the import of its rows.
_STRICT_RECOMPUTATION_TIMEOUT_SECONDS = 86_400.0
# A report is one command of the hub's log, and a recovery can hold a whole year's debits.
_MAX_QUERY_COUNT = 1024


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
    # Counts by RUN_RESULTS, which this session adds to.
    _run_results: dict[str, int]
    # When the hub last answered a pull of this leader, on the event loop's clock.
    answered_at: float
    _is_opening_year = False
    # None until the hub has opened the session.
    _needs_sync: bool | None = None
    _reports: ReportStream | None = None

    def list_problems(self) -> list[str]:
        """Return why the hub may lack receipts of this hospital, or the hospital its verdicts."""
        if self._needs_sync is None:
            return ["the leader has no session with the hub"]
        if self._reports and self._reports.is_complete:
            return []
        if self._needs_sync:
            return ["the hub may have lost receipts, which are being sent again"]
        return ["the leader has yet to report its ledger and its held debits to the hub"]

    async def run_until_error(self) -> None:
        """Open the session and serve it. It starts from state, not from a cursor."""
        try:
            async with self._link.tasks:
                await self._start_streams()
        except* RiverbendError as errors:
            _logger.warning("the hub session ended", extra={"reason": str(errors.exceptions[0])})

    async def _start_streams(self) -> None:
        state, link, queue = self._state, self._link, self._queue
        await self._replica.read_barrier()
        epoch = self._replica.epoch
        if not state.ledger.is_upgraded:
            await record_command(self._replica, commands.UpgradeRules)
        recovery = Recovery(state.restoration, self._replica, link, self._credentials)
        try:
            has_changes = state.has_unreported_change()
            session = await link.call_hub(hub_calls.OpenSession(os.urandom(16), has_changes))
        except PermissionDeniedError:
            if epoch > state.restoration.confirmed_epoch:
                # The hub's replicas send their list when a connection opens.
                await self._store_revocations(self._credentials.revocations.encoded)
                await recovery.confirm_without_session(epoch)
            await self._settle_without_session()
            raise
        self._needs_sync = session.needs_sync
        # Whatever an earlier session reported was committed before this barrier.
        await self._replica.read_barrier()
        if session.needs_sync or not state.noise_secret:
            await commit_command(self._replica, commands.PrepareSession(os.urandom(32)))
        self._fence, self._opened_at = state.outcome_fence, link.get_time()
        await self._store_revocations(session.revocation_list)
        position, inputs_ids = await recovery.confirm_ledger(session, epoch)
        if has_changes:
            # A removed hospital's session ends with its report, perhaps before the reply arrives.
            queue.add_verdicts([], position, self._fence, is_urgent=True)
        if state.governance.list_unreported_datasets() or state.earlier_debits.needs_entries():
            await record_command(self._replica, commands.RepublishDatasets)
        receipts = ReceiptBuilder(state, self._credentials.sign, position, inputs_ids)
        run_ids = session.undelivered_run_ids
        if session.needs_sync:
            claimed_ids = [debit.entry.run_id for debit in state.debits.outbox.values()]
            receipts.watched_run_ids = session.open_run_ids + run_ids + claimed_ids
            receipts.needs_sync = True
            if await return_records(state, link, session, position):
                await return_unconfirmed_partials(state, self._replica, link, session, self._peers)
            if (revocations := state.store.revocations).number:
                with contextlib.suppress(RiverbendError):
                    await link.call_hub(hub_calls.PublishRevocations(revocations.encoded))
        # Restores of both the hub and this hospital have lost these debits.
        if lost_ids := [run_id for run_id in run_ids if not state.debits.find_state(run_id)]:
            reason = hub_calls.RESTORED_REASON
            await self._record_outcomes([DeclineEntry(run_id, reason) for run_id in lost_ids])
        _logger.info("opened a hub session", extra={"session": session.number})
        self._integrator = Integrator(state, self._replica, link, self._compute)
        hospital = self._credentials.identity.group
        self._runs = RunServer(
            hospital, state, link, self._compute, self._integrator, queue, self._finish_run
        )
        recomputations = await self._start_recomputations()
        PullStream(state, link, session.number, self._handle_work).start_pulls()
        self._reports = ReportStream(state, link, session.number, queue, receipts, recomputations)
        await self._reports.send_reports()

    async def _settle_without_session(self) -> None:
        """A removed hospital still needs the verdict on each debit that it holds."""
        debits = list(self._state.debits.outbox.values())
        for offset in range(0, len(debits), _MAX_QUERY_COUNT):
            await self._query_verdicts(debits[offset : offset + _MAX_QUERY_COUNT])

    async def _query_verdicts(self, debits: list[Debit]) -> None:
        fence = self._state.outcome_fence
        queries = [build_query(debit, self._queue.sender.may_have_left(debit)) for debit in debits]
        outcomes = await self._link.call_hub(hub_calls.Report(0, answers=queries))
        verdicts: list[commands.Verdict] = [
            (debit.position, outcome, True)
            for debit, outcome in zip(debits, outcomes, strict=False)
            if outcome not in (hub_calls.Outcome.OPEN, hub_calls.Outcome.UNDECIDED)
        ]
        self._queue.add_verdicts(verdicts, 0, fence, is_urgent=True)

    async def _start_recomputations(self) -> dict[int, asyncio.Task[None]]:
        """Return the task of each accepted claim that lacks its partial, by debit position."""
        tasks: dict[int, asyncio.Task[None]] = {}
        if positions := self._state.restoration.list_recomputable_debits():
            for run in await self._link.call_hub(hub_calls.ListUndeliveredRuns()):
                position = positions.get(decode(run.payload, RunDocument).compute_id(), 0)
                if debit := self._state.debits.outbox.get(position):
                    tasks[position] = self._link.tasks.create_task(
                        self._restore_partial(run, debit)
                    )
        # A settled debit delays no session, since its rows can be missing through many.
        held_positions = {debit.position for debit in self._state.debits.list_held_debits()}
        if awaited := [task for position, task in tasks.items() if position in held_positions]:
            await asyncio.wait(awaited, timeout=_RECOMPUTATION_TIMEOUT_SECONDS)
        return tasks

    async def _restore_partial(self, run: Signed, debit: Debit) -> None:
        """Noise repeats, so a claim that was accepted before a restore can still be delivered."""
        entry, seconds = debit.entry, _STRICT_RECOMPUTATION_TIMEOUT_SECONDS
        seconds = _RECOMPUTATION_TIMEOUT_SECONDS if entry.is_escrow else seconds
        if candidate := await self._runs.recompute_partial(run, entry.dataset, seconds):
            fields = (debit.position, candidate.commitment, candidate.partial)
            await commit_command(self._replica, commands.RestorePartial(*fields))

    async def _handle_work(self, work: hub_calls.Work, answered_at: float) -> None:
        self.answered_at = max(self.answered_at, answered_at)
        self._link.client.prefer_address(work.preferred_address)
        await self._store_revocations(work.revocation_list)
        if self._start_year_if_due(work.clock) and work.runs:
            self._link.tasks.create_task(self._add_runs_in_new_year(work, answered_at))
        else:
            self._add_runs(work, answered_at)
        if work.outcomes:
            self._link.tasks.create_task(self._integrator.prefetch_integrations(work.outcomes))
            self._link.tasks.create_task(self._record_outcomes(work.outcomes))
        self._queue.resume_work()

    async def _store_revocations(self, encoded: bytes | None) -> None:
        if encoded and encoded != self._state.store.revocations.encoded:
            revocations = self._credentials.verifier.load_revocation_list(encoded)
            await commit_command(self._replica, StoreRevocations(revocations))

    def _add_runs(self, work: hub_calls.Work, answered_at: float) -> None:
        for open_run in work.runs:
            self._runs.add_run(open_run, answered_at)

    async def _add_runs_in_new_year(self, work: hub_calls.Work, answered_at: float) -> None:
        """The budget of a year that has ended must neither pay for the runs nor decline them."""
        expiry_time = self._link.get_time() + _YEAR_TIMEOUT_SECONDS
        while self._start_year_if_due(work.clock) and self._link.get_time() < expiry_time:
            await asyncio.sleep(_YEAR_POLL_SECONDS)
        self._add_runs(work, answered_at)

    def _start_year_if_due(self, hub_clock: float) -> bool:
        """Return whether a year is opening, or may open once more peers have sent their clocks."""
        open_year, replica_count = self._state.budgets.year, len(self._replica.members)
        clocks = self._peers.list_clocks(False)
        self._queue.clock_year = get_clock_year(hub_clock, clocks)
        year = choose_next_year(open_year, hub_clock, clocks, replica_count)
        if year and not self._is_opening_year:
            self._is_opening_year = True
            self._link.tasks.create_task(self._open_year(year))
        # Only reported clocks open a year. Runs wait for those that are about to report it.
        clocks = self._peers.list_clocks(True)
        if self._link.get_time() < self._opened_at + _YEAR_TIMEOUT_SECONDS:
            clocks = clocks + [hub_clock] * (replica_count - len(clocks))
        return bool(choose_next_year(open_year, hub_clock, clocks, replica_count))

    async def _open_year(self, year: int) -> None:
        with contextlib.suppress(UnavailableError):
            await record_command(self._replica, commands.OpenYear, year)
        self._is_opening_year = False

    def _finish_run(self, run_id: str, result: str) -> None:
        self._run_results[result] += 1
        # At the deadline the hub excludes this owner by itself, unless a last hold still arrives.
        if result not in (HELD, "deadline"):
            self._link.tasks.create_task(self._record_outcomes([DeclineEntry(run_id, result)]))

    async def _record_outcomes(self, entries: Sequence[OutcomeEntry | DeclineEntry]) -> None:
        self._queue.propose_deferred_commands()
        await record_command(self._replica, commands.RecordOutcomes, self._fence, [*entries])
