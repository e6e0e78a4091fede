"""Connects the RoundScheduler to the event loop, to every replica's gate, and to the log."""

import asyncio
import functools
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.cache import LOAD_SECONDS_PER_BYTE, count_load_bytes
from riverbend.owner.compute.rounds import evidence
from riverbend.owner.compute.rounds.accounts import Accounts, StatisticKey
from riverbend.owner.compute.rounds.calls import RoundResult
from riverbend.owner.compute.rounds.costs import ScanCost
from riverbend.owner.compute.rounds.gate import RoundGate
from riverbend.owner.compute.rounds.queue import Round, Statistic
from riverbend.owner.compute.rounds.scheduler import RoundScheduler
from riverbend.owner.compute.rounds.side_tasks import SideAttempt
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.compute.work import Work, WorkerId
from riverbend.owner.peers import Peers
from riverbend.owner.state.commands import RaiseSlot
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.timers import Timer

# A round that waits for its stake's commit checks the log at this interval.
_COMMIT_POLL_SECONDS = 0.02


@dataclass
class RoundDispatcher:
    """Sends one message for each round. Change the scheduler only through its methods."""

    _state: OwnerState
    _defer_command: Callable[[RaiseSlot], None]
    _supervisor: WorkerSupervisor
    _peers: Peers
    # Called with a work and its Candidate, another task's reply, or a RiverbendError.
    _on_release: Callable[[Work, object], None]
    # Called with the name of a replica on which a task was lost.
    _on_loss: Callable[[str], None]
    _gate: RoundGate

    def __post_init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._timer = Timer(self._advance_scheduler)
        # Its times are on the event loop's clock.
        self.scheduler = RoundScheduler()
        self._accounts = Accounts(self._state, self._defer_command)

    def set_workers(
        self, workers: Mapping[WorkerId, frozenset[str]], memory_shares: Mapping[str, Sequence[int]]
    ) -> None:
        """Take the snapshots that each worker can read, and by replica each worker's bytes."""
        self.scheduler.set_workers(workers, memory_shares)
        self._timer.schedule_soon()

    def create_statistic(self, key: StatisticKey, limits: tasks.PlanLimits) -> Statistic:
        """Return the scheduler's state for a statistic that has just been planned."""
        name, accounts = evidence.choose_account_name(limits.patient_seconds), self._accounts
        byte_count = limits.segment_count * count_load_bytes(limits.array_groups.values())
        return Statistic(
            limits,
            accounts.get_dataset_account(key, name),
            accounts.get_statistic_account(key, limits.patient_seconds),
            accounts.get_dataset_account(key, evidence.MEASUREMENT_ACCOUNT_NAME),
            ScanCost.create_prior(limits),
            byte_count * LOAD_SECONDS_PER_BYTE,
            # A replaced snapshot gets no placement, so its rounds load one segment each.
            min_part_count=max(limits.segment_count, 1),
        )

    def clear_accounts(self) -> None:
        """Read all evidence from the log again, since another leader may have spent some."""
        self._accounts = Accounts(self._state, self._defer_command)

    def add_work(self, work: Work, statistic: Statistic | None) -> None:
        """Queue work, which is a run if it has a statistic."""
        self.scheduler.add_work(work, statistic)
        # Runs that arrive together are all queued before the first starts, so they share a round.
        self._timer.schedule_soon()

    def cancel_work(self, work: Work) -> None:
        """Start nothing more for work."""
        self.scheduler.cancel_work(work)
        self._timer.schedule_soon()

    def _advance_scheduler(self) -> None:
        for effect in self.scheduler.advance(self._loop.time()):
            if isinstance(effect, Round):
                self._start_when_committed(effect, self._accounts)
            elif isinstance(effect, SideAttempt):
                reply = self._send_task(effect.worker, effect.task)
                reply.add_done_callback(functools.partial(self._finish_attempt, effect))
            else:
                self._on_release(*effect)
        if (wake_time := self.scheduler.queue.wake_time) < math.inf:
            # The loop's clock counts whole milliseconds.
            self._timer.schedule_at(math.ceil(wake_time * 1000) / 1000)

    def _start_when_committed(
        self, started: Round, accounts: Accounts, has_waited: bool = False
    ) -> None:
        """Hold back a round that will return its stakes until this leader has committed them.

        The log would otherwise merge them with the next leader's, and the return would erase those.
        """
        # A leader that loses its role cancels all runs before it applies another leader's entries.
        if has_waited and all(work.has_ended for work in started.list_works()):
            started.replica.round = None
            self._return_when_committed(started, accounts)
            self._timer.schedule_soon()
        elif accounts.are_committed(started.stakes):
            self._start_round(started)
        else:
            arguments = started, accounts, True
            self._loop.call_later(_COMMIT_POLL_SECONDS, self._start_when_committed, *arguments)

    def _return_when_committed(self, unsent: Round, accounts: Accounts) -> None:
        """Return the stakes of a round that was never sent, unless this leadership ends first."""
        if not self._peers.is_leader() or accounts is not self._accounts:
            return
        if accounts.are_committed(unsent.stakes):
            for account, stake in unsent.stakes.items():
                account.close_stake(stake, None)
        else:
            arguments = unsent, accounts
            self._loop.call_later(_COMMIT_POLL_SECONDS, self._return_when_committed, *arguments)

    def _send_task(self, worker: WorkerId, task: tasks.Task) -> "asyncio.Future[bytes]":
        try:
            if worker.replica:
                body = encode(tasks.RunTask(worker.worker_index, task))
                return self._peers.send_call(worker.replica, body)
            return self._supervisor.call_worker(worker.worker_index, task)
        except RiverbendError as error:
            reply: asyncio.Future[bytes] = self._loop.create_future()
            reply.set_exception(error)
            return reply

    def _start_round(self, started: Round) -> None:
        if not (name := started.replica.name):
            result = self._gate.start_round(started.call)
            result.add_done_callback(functools.partial(self._finish_local_round, started))
            return
        try:
            # The replica is idle from its reply until the next round arrives.
            callback = functools.partial(self._finish_remote_round, started)
            self._peers.get_endpoint(name).send_urgent_call(encode(started.call), callback)
        except RiverbendError as error:
            self._loop.call_soon(self._finish_round, started, error)

    def _finish_remote_round(self, ended: Round, reply: "asyncio.Future[bytes]") -> None:
        self._finish_round(ended, _read_outcome(ended.call.decode_reply, reply))

    def _finish_local_round(self, ended: Round, result: "asyncio.Future[RoundResult]") -> None:
        is_lost = result.cancelled()
        self._finish_round(ended, UnavailableError("cancelled") if is_lost else result.result())

    def _finish_round(self, ended: Round, outcome: object) -> None:
        self.scheduler.finish_round(ended, outcome, self._loop.time())
        self._follow_outcome(ended.replica.name, outcome)

    def _finish_attempt(self, attempt: SideAttempt, reply: "asyncio.Future[bytes]") -> None:
        outcome = _read_outcome(attempt.task.decode_reply, reply)
        self.scheduler.finish_attempt(attempt, outcome, self._loop.time())
        self._follow_outcome(attempt.worker.replica, outcome)

    def _follow_outcome(self, replica: str, outcome: object) -> None:
        if isinstance(outcome, UnavailableError):
            self._on_loss(replica)
        # The replica is idle until then, so this does not wait for other callbacks.
        self._advance_scheduler()


def _read_outcome(
    decode_reply: Callable[[bytes], object], reply: "asyncio.Future[bytes]"
) -> object:
    """Return a finished call's decoded reply or error. UnavailableError means that it was lost."""
    if reply.cancelled():
        return UnavailableError("the call was cancelled")
    try:
        return decode_reply(reply.result())
    except tasks.DamagedSnapshotError as error:
        return UnavailableError(str(error))
    except RiverbendError as error:
        return error
