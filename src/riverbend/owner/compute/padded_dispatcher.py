"""Connects the Scheduler to the event loop, to the workers of every replica, and to the log."""

import asyncio
import functools
import random
import time
import weakref
from collections.abc import Mapping, Sequence

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.cache import LOAD_SECONDS_PER_BYTE, count_load_bytes
from riverbend.owner.compute.dispatcher import Dispatcher, StatisticKey, read_outcome
from riverbend.owner.compute.jobs import (
    Attempt,
    Release,
    StoreEvidence,
    StoreOverrun,
    Work,
    WorkerId,
)
from riverbend.owner.compute.padding.estimates import PaddedStatistic
from riverbend.owner.compute.padding.evidence import (
    MAX_STATISTIC_EVIDENCE,
    DatasetEvidence,
    convert_overrun_count,
)
from riverbend.owner.compute.padding.padder import Padder
from riverbend.owner.compute.scheduler import Scheduler
from riverbend.system.errors import UnavailableError
from riverbend.system.tracing import record_step

# The log keeps a maximum and a count under each key. A statistic's keys are its code's digest with
# these suffixes, and hold microseconds. The last has the count of overruns before an upgrade.
_SCAN_KEY_SUFFIX, _SETUP_KEY_SUFFIX, _COUNT_KEY_SUFFIX = b"/scan", b"/setup", b"/3"


class PaddedDispatcher(Dispatcher[PaddedStatistic]):
    """Sends each job to its worker, and withholds the reply at the leader."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._scheduler = Scheduler(Padder(random.SystemRandom()))
        self._schedule = self._scheduler.schedule
        # A statistic that the driver has evicted can still have jobs, whose evidence is stored.
        self._statistic_keys = weakref.WeakKeyDictionary[PaddedStatistic, StatisticKey]()
        # By year and dataset.
        self._accounts: dict[tuple[int, str], DatasetEvidence] = {}

    def set_workers(
        self, workers: Mapping[WorkerId, frozenset[str]], memory_shares: Mapping[str, Sequence[int]]
    ) -> None:
        """See Dispatcher."""
        self._schedule.workers, self._schedule.memory_shares = workers, memory_shares
        self._timer.schedule_soon()

    def create_statistic(self, key: StatisticKey, limits: tasks.PlanLimits) -> PaddedStatistic:
        """Read the statistic's padding from the log."""
        read_value = functools.partial(self._state.slots.get_slot, key.year, key.dataset)
        read_evidence = functools.partial(self._read_evidence, key.year, key.dataset)
        byte_count = limits.segment_count * count_load_bytes(limits.array_groups.values())
        dataset = self._accounts.setdefault((key.year, key.dataset), DatasetEvidence(read_evidence))
        account = dataset.get_account(key.code_digest.hex(), MAX_STATISTIC_EVIDENCE)
        _, overrun_count = read_value(key.code_digest + _COUNT_KEY_SUFFIX)
        min_evidence = convert_overrun_count(overrun_count, limits.patient_seconds)
        account.spent_evidence = max(account.spent_evidence, min_evidence)
        scan_seconds, _ = read_value(key.code_digest + _SCAN_KEY_SUFFIX)
        statistic = PaddedStatistic(
            limits.patient_seconds,
            limits.max_run_count,
            dataset,
            account,
            scan_seconds=scan_seconds,
            setup_seconds=read_value(key.code_digest + _SETUP_KEY_SUFFIX)[0],
            is_measured=scan_seconds > 0,
            min_memory_bytes=limits.min_memory_bytes,
            # A replaced snapshot gets no placement, so its jobs load one segment each.
            min_part_count=max(limits.segment_count, 1),
            load_seconds=byte_count * LOAD_SECONDS_PER_BYTE,
        )
        self._statistic_keys[statistic] = key
        return statistic

    def clear_accounts(self) -> None:
        """See Dispatcher."""
        self._statistic_keys.clear()
        self._accounts.clear()

    def add_work(self, work: Work, statistic: PaddedStatistic | None) -> None:
        """See Dispatcher."""
        work.statistic = statistic
        self._scheduler.add_work(work)
        # Runs that arrive together are all queued before the first starts, so that they can batch.
        self._timer.schedule_soon()

    def cancel_work(self, work: Work) -> None:
        """See Dispatcher."""
        self._scheduler.cancel_work(work)
        self._timer.schedule_soon()

    def get_queue_age_seconds(self) -> float:
        """See Dispatcher."""
        return self._schedule.get_queue_age_seconds(self._loop.time())

    def estimate_run_seconds(self, statistic: PaddedStatistic) -> float:
        """See Dispatcher."""
        return statistic.get_padded_duration(1, max(len(self._schedule.workers), 1))

    def estimate_worker_seconds(self, statistic: PaddedStatistic) -> float:
        """See Dispatcher."""
        return statistic.get_padded_duration(1, 1)

    def get_stall_seconds(self) -> float:
        """See Dispatcher."""
        return self._scheduler.get_stall_seconds(self._loop.time())

    def drain_long_works(self) -> list[Work]:
        """See Dispatcher."""
        self._schedule.is_draining = True
        return self._scheduler.list_long_works()

    def _advance_scheduler(self) -> None:
        for effect in self._scheduler.advance(self._loop.time()):
            match effect:
                case Attempt():
                    self._start_attempt(effect)
                case StoreOverrun() | StoreEvidence():
                    self._store_padding(effect)
                case Release(work, outcome):
                    self._on_release(work, outcome)
        self._schedule_wakeup(self._schedule.wake_time)

    def _store_padding(self, effect: StoreOverrun | StoreEvidence) -> None:
        statistic = effect.statistic
        if (key := self._statistic_keys.get(statistic)) is None:
            return
        if isinstance(effect, StoreEvidence):
            for account in effect.accounts:
                self._store_evidence(key.year, key.dataset, account.name, account.spent_evidence)
            return
        raise_slot = functools.partial(self._raise_slot, key.year, key.dataset)
        raise_slot(key.code_digest + _SCAN_KEY_SUFFIX, statistic.scan_seconds)
        if effect.has_raised_setup:
            raise_slot(key.code_digest + _SETUP_KEY_SUFFIX, statistic.setup_seconds)

    def _start_attempt(self, attempt: Attempt) -> None:
        worker_count = len(self._schedule.workers)
        record_step(
            "started", attempt.iterate_run_ids(), job_id=id(attempt), worker_count=worker_count
        )
        reply = self._send_task(attempt.worker, attempt.task)
        reply.add_done_callback(functools.partial(self._finish_attempt, attempt))

    def _finish_attempt(self, attempt: Attempt, reply: "asyncio.Future[bytes]") -> None:
        outcome = read_outcome(attempt.task.decode_reply, reply)
        if isinstance(outcome, tasks.Computed):
            record_step(
                "scanned",
                attempt.iterate_run_ids(),
                job_id=id(attempt),
                cpu_seconds=outcome.cpu_seconds or outcome.counted_seconds,
                scan_seconds=outcome.wall_seconds,
            )
        # With the loop's rounded time, the padding would not cancel a fraction of a millisecond.
        self._scheduler.finish_attempt(attempt, outcome, time.monotonic())
        if isinstance(outcome, UnavailableError):
            self._on_loss(attempt.worker.replica)
        self._schedule_wakeup(self._schedule.wake_time)
