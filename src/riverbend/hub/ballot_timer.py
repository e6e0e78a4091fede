"""Ends the waits of ballots and holds, and tells the submitters of runs how their ballots ended.

Only the leader measures time, and only while it could commit. So neither an outage nor a pause of
the hub makes a hospital silent, or ends a hold.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from riverbend.consensus.replica import Replica
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state.ballots import Ballot
from riverbend.hub.state.commands import EndWaits, ReleaseHolds
from riverbend.hub.state.machine import HubState
from riverbend.node.store import Command
from riverbend.node.waiters import Waiters
from riverbend.protocol.ballots import HOLD_SECONDS, BallotStatus, ReleaseRounds
from riverbend.protocol.documents import compute_run_id
from riverbend.protocol.hub_calls import MAX_WAIT_SECONDS, OWNER_SILENCE_SECONDS
from riverbend.system.caches import LruCache
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Identity

_TICK_SECONDS = 0.1
# A tick that takes longer counts only as this long.
_MAX_TICK_SECONDS = 0.25
_MAX_REFUSAL_COUNT = 8192


class BallotTimer:
    """One replica's part."""

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
        start_task: Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"],
    ) -> None:
        self._replica = replica
        self._state = state
        self._proposer = proposer
        self._commit_command = commit_command
        self._start_task = start_task
        self._get_time = asyncio.get_running_loop().time
        self._task: asyncio.Task[None] | None = None
        self._waiters = Waiters()
        # By run id and ballot number.
        self._refusals = LruCache[tuple[str, int], BallotStatus](_MAX_REFUSAL_COUNT)
        # How long each owner has been awaited without a report. It keeps that until its next one.
        self._silence_seconds: dict[str, float] = {}
        # By ballot number, and by item of PriceTable.list_expiring_holds.
        self._ballot_ages: dict[int, float] = {}
        self._hold_ages: dict[tuple[str, str], float] = {}

    def record_report(self, owner: str) -> None:
        """Note that a report of owner was applied."""
        self._silence_seconds.pop(owner, None)

    def record_ballot_end(self, ballot: Ballot) -> None:
        """Wake the calls that wait for a ballot which has just been deleted."""
        key, status = (ballot.admission.run_id, ballot.number), ballot.build_status()
        if status.is_refused:
            self._refusals.store_value(key, status, 1)
        self._waiters.notify_key(key)

    async def wait_for_ballot(self, run_id: str, number: int) -> BallotStatus | None:
        """Return a ballot's status, after a bounded wait for its end.

        None means that it has ended otherwise than by a known refusal. A repetition of the
        submission then finds the run, or the reason why it was not admitted.
        """
        if number > self._state.ballots.last_number:
            await self._replica.read_barrier()
        status = self._find_status(run_id, number)
        if status and not status.is_refused:
            if not await self._waiters.wait_for_key((run_id, number), MAX_WAIT_SECONDS):
                # The barrier makes a client leave a replica that is cut off.
                await self._replica.read_barrier()
            status = self._find_status(run_id, number)
        return status

    def _find_status(self, run_id: str, number: int) -> BallotStatus | None:
        ballot = self._state.ballots.ballots.get(run_id)
        if ballot and ballot.number == number and not ballot.sequence:
            return ballot.build_status()
        return self._refusals.find_value((run_id, number))

    async def release_rounds(self, caller: Identity, call: ReleaseRounds) -> None:
        """Answer ReleaseRounds."""
        keys = call.idempotency_keys
        run_ids = [compute_run_id(caller.name, call.request_id, key) for key in keys]
        await self._replica.read_barrier()
        self._state.store.revocations.check_identity(caller)
        if not self._state.prices.hold_ids.isdisjoint(run_ids):
            await self._commit_command(ReleaseHolds(run_ids))

    def schedule_ticks(self) -> None:
        """Keep measuring for as long as this replica leads, and there is a ballot or a hold."""
        if self._has_work() and not (self._task and not self._task.done()):
            self._task = self._start_task(self._repeat_ticks())

    def _has_work(self) -> bool:
        is_waiting = self._state.ballots.researcher_counts or self._state.prices.hold_ids
        return bool(is_waiting) and self._replica.is_leader

    async def _repeat_ticks(self) -> None:
        elapsed_seconds = 0.0
        while self._has_work():
            started_at = self._get_time()
            with contextlib.suppress(RiverbendError):
                await self._replica.read_barrier()
                await self._end_waits(elapsed_seconds)
            await asyncio.sleep(_TICK_SECONDS)
            elapsed_seconds = min(self._get_time() - started_at, _MAX_TICK_SECONDS)
        self._ballot_ages, self._hold_ages = {}, {}

    async def _end_waits(self, elapsed_seconds: float) -> None:
        state, table = self._state, self._state.ballots
        silent_owners, expired_numbers = [], []
        for owner in sorted(table.list_awaited_owners()):
            # An owner without a run or a request has no reason to report.
            if state.runs.inboxes[owner] or table.requests[owner]:
                seconds = self._silence_seconds.get(owner, -elapsed_seconds) + elapsed_seconds
                self._silence_seconds[owner] = seconds
                # A request must reach the owner before its report can start.
                link_seconds = 2 * state.owner_loads[owner].report_milliseconds / 1000
                if seconds >= OWNER_SILENCE_SECONDS + link_seconds:
                    silent_owners.append(owner)
        ages, self._ballot_ages = self._ballot_ages, {}
        for ballot in table.list_waiting_ballots():
            age = ages.get(ballot.number, -elapsed_seconds) + elapsed_seconds
            self._ballot_ages[ballot.number] = age
            # An earlier run with the same deadline ends in that time, and so does its fit's hold.
            if age >= ballot.admission.deadline_milliseconds / 1000 + HOLD_SECONDS:
                expired_numbers.append(ballot.number)
        self._hold_ages = {
            hold: self._hold_ages.get(hold, -elapsed_seconds) + elapsed_seconds
            for hold in state.prices.list_expiring_holds()
        }
        holds = [hold for hold, age in self._hold_ages.items() if age >= HOLD_SECONDS]
        if silent_owners or expired_numbers or holds:
            fields = table.last_number, silent_owners, sorted(expired_numbers), holds
            await self._proposer.open_store()
            clock = self._proposer.read_clock()
            await self._commit_command(EndWaits(self._proposer.session, *fields, clock))
