"""The driver's interface to a scheduler, which it connects to the event loop and the workers."""

import abc
import asyncio
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Generic, NamedTuple, Protocol, TypeVar

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.placement import Placement
from riverbend.owner.compute.jobs import Work, WorkerId
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.peers import Peers
from riverbend.owner.state.commands import RaiseSlot
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.slots import EVIDENCE_KEY_PREFIX
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.timers import Timer

# An evidence account holds multiples of 1e-12, so the state returns the evidence times this factor
# in place of seconds.
_EVIDENCE_FACTOR = 1e6


class StatisticKey(NamedTuple):
    """A statistic's code on one import of a dataset, in one budget year."""

    year: int
    dataset: str
    code_digest: bytes
    snapshot_id: str
    # "" for a snapshot that has been replaced.
    publication_id: str

    @property
    def cache_id(self) -> str:
        """The CacheId of the import."""
        return self.snapshot_id + self.publication_id


class PlacedStatistic(Protocol):
    """The attributes of a scheduler's statistic that the driver sets."""

    placement: Placement | None
    min_part_count: int


_Statistic = TypeVar("_Statistic", bound=PlacedStatistic)


@dataclass
class Dispatcher(abc.ABC, Generic[_Statistic]):
    """All times are on the event loop's clock."""

    _state: OwnerState
    _defer_command: Callable[[RaiseSlot], None]
    _supervisor: WorkerSupervisor
    _peers: Peers
    # Called with a work and its Candidate, another task's reply, or a RiverbendError.
    _on_release: Callable[[Work, object], None]
    # Called with the name of a replica on which a task was lost.
    _on_loss: Callable[[str], None]

    def __post_init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._timer = Timer(self._advance_scheduler)

    @abc.abstractmethod
    def set_workers(
        self, workers: Mapping[WorkerId, frozenset[str]], memory_shares: Mapping[str, Sequence[int]]
    ) -> None:
        """Take the snapshots that each worker can read, and by replica each worker's bytes."""

    @abc.abstractmethod
    def create_statistic(self, key: StatisticKey, limits: tasks.PlanLimits) -> _Statistic:
        """Return the scheduler's state for a statistic that has just been planned."""

    @abc.abstractmethod
    def clear_accounts(self) -> None:
        """Read all evidence from the log again, since another leader may have spent some."""

    @abc.abstractmethod
    def add_work(self, work: Work, statistic: _Statistic | None) -> None:
        """Queue work, which is a run if it has a statistic."""

    @abc.abstractmethod
    def cancel_work(self, work: Work) -> None:
        """Start nothing more for work."""

    @abc.abstractmethod
    def get_queue_age_seconds(self) -> float:
        """Return how long the oldest queued work has waited."""

    @abc.abstractmethod
    def estimate_run_seconds(self, statistic: _Statistic) -> float:
        """Return the least time of one run at an idle hospital, from public and noised values."""

    @abc.abstractmethod
    def estimate_worker_seconds(self, statistic: _Statistic) -> float:
        """Return for how long one more run of a backlog holds a worker."""

    @abc.abstractmethod
    def get_stall_seconds(self) -> float:
        """Return how long pending work has made no progress."""

    @abc.abstractmethod
    def drain_long_works(self) -> list[Work]:
        """Start no long scan that would outlast the running ones, and return their runs."""

    @abc.abstractmethod
    def _advance_scheduler(self) -> None:
        """Carry out what is due now."""

    def _schedule_wakeup(self, wake_time: float) -> None:
        if wake_time <= self._loop.time():
            self._timer.schedule_soon()
        elif wake_time < math.inf:
            # The loop's clock counts whole milliseconds.
            self._timer.schedule_at(math.ceil(wake_time * 1000) / 1000)

    def _read_evidence(self, year: int, dataset: str, account_name: str) -> float:
        key = EVIDENCE_KEY_PREFIX + account_name.encode()
        return self._state.slots.get_slot(year, dataset, key)[0] / _EVIDENCE_FACTOR

    def _store_evidence(self, year: int, dataset: str, account_name: str, evidence: float) -> None:
        key = EVIDENCE_KEY_PREFIX + account_name.encode()
        self._raise_slot(year, dataset, key, evidence * _EVIDENCE_FACTOR)

    def _raise_slot(self, year: int, dataset: str, key: bytes, seconds: float) -> None:
        # The log applies each value to the open year.
        if year == self._state.budgets.year:
            fields = dataset, key, math.ceil(seconds * 1e6)
            self._defer_command(RaiseSlot(get_unix_milliseconds(), *fields))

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


def read_outcome(decode_reply: Callable[[bytes], object], reply: "asyncio.Future[bytes]") -> object:
    """Return a finished call's decoded reply or error. UnavailableError means that it was lost."""
    if reply.cancelled():
        return UnavailableError("the call was cancelled")
    try:
        return decode_reply(reply.result())
    except tasks.DamagedSnapshotError as error:
        return UnavailableError(str(error))
    except RiverbendError as error:
        return error
