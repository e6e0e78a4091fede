"""Connects the scheduler to the event loop, to the workers of every replica, and to the log."""

import asyncio
import contextlib
import functools
import math
import random
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.jobs import Attempt, Release, StoreOverrun, Work, WorkerId
from riverbend.owner.compute.memory_shares import describe_shortage
from riverbend.owner.compute.scheduler import Scheduler
from riverbend.owner.compute.slots import Slot
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.peers import Peers
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state.commands import Candidate, RaiseSlot
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.futures import complete_future
from riverbend.system.timers import Timer

# The name under which work that no run has asked for shares the workers.
BACKGROUND_RESEARCHER = ""
# Such work starts only when no run has arrived or ended for this long.
_IDLE_SECONDS = 1.0
# Workers plan this many of the newest requests before any run needs them.
_PLANNED_REQUEST_COUNT = 256
_PLANNING_INTERVAL_SECONDS, _PLANNING_TIMEOUT_SECONDS = 0.1, 2.0
# Under the code's digest alone, the log has the overruns of releases before 0.3.
_SLOT_KEY_SUFFIX, _SETUP_KEY_SUFFIX = b"/3", b"/3/setup"


class _SlotKey(NamedTuple):
    year: int
    dataset: str
    code_digest: bytes
    snapshot_id: str


class _RunSource(NamedTuple):
    request_id: str
    dataset: str
    snapshot_id: str


class ComputeDriver:
    """Only a leader submits work. Cancelling a call withdraws its work."""

    def __init__(
        self,
        state: OwnerState,
        defer_command: Callable[[RaiseSlot], None],
        code: ApprovedCode,
        workers: WorkerSupervisor,
        peers: Peers,
        snapshots: SnapshotStore,
    ) -> None:
        self._scheduler = Scheduler(random.SystemRandom())
        self._state = state
        self._defer_command = defer_command
        self._workers = workers
        self._code = code
        self._peers = peers
        self._snapshots = snapshots
        self._loop = asyncio.get_running_loop()
        self._timer = Timer(self._advance_scheduler)
        self._futures: dict[Work, asyncio.Future[Any]] = {}
        self._works_by_source: dict[_RunSource, set[Work]] = {}
        self._slots: dict[_SlotKey, Slot] = {}
        self._slot_keys: dict[Slot, _SlotKey] = {}
        self._planning_locks: dict[_SlotKey, asyncio.Lock] = {}
        self._last_run_time = -math.inf
        # Set when a worker may lack a plan.
        self.needs_planning = asyncio.Event()

    def get_queue_age_seconds(self) -> float:
        """Return how long the oldest queued work has waited."""
        return self._scheduler.get_queue_age_seconds(self._loop.time())

    def get_stall_seconds(self) -> float:
        """Return how long pending work has made no progress."""
        return self._scheduler.get_stall_seconds(self._loop.time())

    def has_backlog(self) -> bool:
        """Tell whether any work is unreleased. A worker's own state would reveal its scan time."""
        return bool(self._futures)

    def update_workers(self) -> None:
        """Tell the scheduler which workers there are now, this replica's first."""
        worker_count = self._workers.worker_count * self._workers.is_ready()
        replicas = [("", worker_count, self._snapshots.list_snapshot_ids())]
        shares = {"": self._workers.memory_shares}
        for peer in self._peers.list_peers():
            if status := peer.status:
                shares[peer.endpoint.address] = status.memory_shares
                replicas.append((peer.endpoint.address, status.worker_count, status.snapshot_ids))
        snapshot_ids = {
            WorkerId(replica, index): ids
            for replica, count, ids in replicas
            for index in range(count)
        }
        if shares != self._scheduler.memory_shares:
            self._scheduler.memory_shares = shares
            self._timer.schedule_soon()
        if snapshot_ids != self._scheduler.workers:
            self._scheduler.workers = snapshot_ids
            self.cancel_obsolete_work()
            self.needs_planning.set()
            self._timer.schedule_soon()

    def cancel_obsolete_work(self) -> None:
        """Fail the work of revoked requests and of deleted snapshots with UnavailableError."""
        for source, works in self._works_by_source.items():
            if reason := self._find_obsolescence(source):
                for work in works:
                    self._scheduler.cancel_work(work)
                    complete_future(self._futures[work], None, UnavailableError(reason))
                self._timer.schedule_soon()

    async def drain_long_jobs(self, timeout_seconds: float) -> bool:
        """Wait for the started long jobs, and start no longer one. Tell whether there were any."""
        deadline, has_waited = self._loop.time() + timeout_seconds, False
        self._scheduler.is_draining = True
        while (works := self._scheduler.list_long_works()) and self._loop.time() < deadline:
            futures, has_waited = [self._futures[work] for work in works], True
            await asyncio.wait(futures, timeout=deadline - self._loop.time())
        return has_waited

    async def compute_partial(
        self, task: tasks.ComputePartials, run: RunDocument, deadline: float
    ) -> Candidate:
        """Return the candidate for a task of one run. deadline is on the event loop's clock."""
        arrival_time = self._last_run_time = self._loop.time()
        digest = self._code.get_request(run.request_id, task.dataset).code_digest
        key = _SlotKey(self._state.budgets.year, task.dataset, digest, task.snapshot_id)
        slot = self._slots.get(key) or await self._load_slot(key, run.request_id, run.researcher)
        self._check_memory(slot)
        parameters = encode(run.parameters)
        work = Work(task, run.researcher, arrival_time, deadline, key.snapshot_id, slot, parameters)
        candidate: Candidate = await self._run_dataset_work(work, run.request_id, task.dataset)
        self._last_run_time = self._loop.time()
        return candidate

    async def verify_integration(self, task: tasks.VerifyIntegration, researcher: str) -> None:
        """Raise unless a worker accepts the request and its approvals."""
        await self._run_work(Work(task, researcher, self._loop.time()))

    async def wait_until_idle(self) -> None:
        """Return when background work would delay no run."""
        while (delay_seconds := self._last_run_time + _IDLE_SECONDS - self._loop.time()) > 0:
            await asyncio.sleep(delay_seconds)

    def clear_slots(self) -> None:
        """Read each slot from the log again, since another leader may have raised it."""
        self._slots.clear()
        self._slot_keys.clear()

    async def plan_statistics(self) -> None:
        """Until cancelled, have every worker plan the newest requests ahead of their first run."""
        planned: dict[_SlotKey, set[WorkerId]] = {}
        digests: dict[tuple[str, str], bytes] = {}
        while True:
            self.needs_planning.clear()
            previous, planned = planned, {}
            await self.wait_until_idle()
            digests = {
                item: digests.get(item) or self._code.get_request(*item).code_digest
                for item in self._state.governance.list_recent_integrations(_PLANNED_REQUEST_COUNT)
            }
            for (request_id, dataset), digest in digests.items():
                snapshot_id = self._state.governance.datasets[dataset].snapshot_id
                key = _SlotKey(self._state.budgets.year, dataset, digest, snapshot_id)
                workers = self._scheduler.workers.keys() & previous.get(key, ())
                await self._plan_on_workers(key, request_id, planned.setdefault(key, workers))
            await asyncio.sleep(_PLANNING_INTERVAL_SECONDS)
            await self.needs_planning.wait()

    async def _plan_on_workers(
        self, key: _SlotKey, request_id: str, planned: set[WorkerId]
    ) -> None:
        """Plan on one replica at a time, so that a new run finds idle workers."""
        while workers := [
            worker
            for worker, snapshot_ids in self._scheduler.workers.items()
            if key.snapshot_id in snapshot_ids and worker not in planned
        ]:
            await self.wait_until_idle()
            workers = [worker for worker in workers if worker.replica == workers[0].replica]
            planned.update(workers)
            plan = functools.partial(self._plan_statistic, key, request_id, BACKGROUND_RESEARCHER)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_PLANNING_TIMEOUT_SECONDS):
                    await asyncio.gather(*map(plan, workers), return_exceptions=True)

    def _check_memory(self, slot: Slot) -> None:
        """Raise ExecutionError, before any row is read, if no worker has the memory for a plan."""
        if slot.min_memory_bytes > (max_bytes := max(self._workers.memory_shares)):
            statuses = (peer.status for peer in self._peers.list_peers() if peer.status)
            max_bytes = max([max_bytes, *(n for item in statuses for n in item.memory_shares)])
            if slot.min_memory_bytes > max_bytes:
                raise tasks.ExecutionError(describe_shortage(slot.min_memory_bytes, max_bytes))

    async def _load_slot(self, key: _SlotKey, request_id: str, researcher: str) -> Slot:
        async with self._planning_locks.setdefault(key, asyncio.Lock()):
            if key not in self._slots:
                await self._plan_statistic(key, request_id, researcher, None)
                self._planning_locks.pop(key, None)
            return self._slots[key]

    async def _plan_statistic(
        self, key: _SlotKey, request_id: str, researcher: str, worker: WorkerId | None
    ) -> None:
        """Have a worker plan a statistic, and create its slot from the plan's limits."""
        task = tasks.PlanStatistic(request_id, key.dataset, key.snapshot_id)
        work = Work(task, researcher, self._loop.time(), math.inf, key.snapshot_id)
        work.required_worker = worker
        limits: tasks.PlanLimits = await self._run_dataset_work(work, request_id, key.dataset)
        if key not in self._slots:
            get_slot = functools.partial(self._state.slots.get_slot, key.year, key.dataset)
            seconds, count = get_slot(key.code_digest + _SLOT_KEY_SUFFIX)
            slot = Slot(limits.patient_seconds, limits.max_run_count, seconds, count, count > 0)
            _, slot.earlier_overrun_count = get_slot(key.code_digest)
            slot.min_memory_bytes = limits.min_memory_bytes
            slot.setup_seconds, _ = get_slot(key.code_digest + _SETUP_KEY_SUFFIX)
            self._slots[key], self._slot_keys[slot] = slot, key

    def _find_obsolescence(self, source: _RunSource) -> str | None:
        """Return why no work of source may or can be done any more, if so."""
        governance = self._state.governance
        if governance.requests[source.request_id, source.dataset].block_position:
            return f"request {source.request_id} is revoked"
        entry = governance.datasets.get(source.dataset)
        is_current = entry and entry.snapshot_id == source.snapshot_id
        if not is_current and not self._snapshots.has_snapshot(source.snapshot_id):
            return f"snapshot {source.snapshot_id} has been replaced"
        return None

    async def _run_dataset_work(self, work: Work, request_id: str, dataset: str) -> Any:
        source = _RunSource(request_id, dataset, work.snapshot_id)
        if reason := self._find_obsolescence(source):
            raise UnavailableError(reason)
        works = self._works_by_source.setdefault(source, set())
        works.add(work)
        try:
            return await self._run_work(work)
        finally:
            works.remove(work)
            if not works:
                del self._works_by_source[source]

    async def _run_work(self, work: Work) -> Any:
        future = self._futures[work] = self._loop.create_future()
        if len(self._futures) == 1:
            self.update_workers()
        self._scheduler.add_work(work)
        # Runs that arrive together are all queued before the first starts, so that they can batch.
        self._timer.schedule_soon()
        try:
            return await future
        finally:
            del self._futures[work]
            if not work.has_ended:
                self._scheduler.cancel_work(work)
                self._timer.schedule_soon()

    def _advance_scheduler(self) -> None:
        for effect in self._scheduler.advance(self._loop.time()):
            match effect:
                case Attempt():
                    self._start_attempt(effect)
                case StoreOverrun(slot, has_raised_setup) if key := self._slot_keys.get(slot):
                    self._store_seconds(key, _SLOT_KEY_SUFFIX, slot.seconds)
                    if has_raised_setup:
                        self._store_seconds(key, _SETUP_KEY_SUFFIX, slot.setup_seconds)
                case Release(work, outcome) if work in self._futures:
                    error = outcome if isinstance(outcome, RiverbendError) else None
                    complete_future(self._futures[work], outcome, error)
        if (wake_time := self._scheduler.wake_time) < math.inf:
            # The loop's clock counts whole milliseconds.
            self._timer.schedule_at(math.ceil(wake_time * 1000) / 1000)

    def _store_seconds(self, key: _SlotKey, suffix: bytes, seconds: float) -> None:
        fields = key.dataset, key.code_digest + suffix, round(seconds * 1e6)
        self._defer_command(RaiseSlot(get_unix_milliseconds(), *fields))

    def _start_attempt(self, attempt: Attempt) -> None:
        replica, worker_index = attempt.worker
        try:
            if replica:
                body = encode(tasks.RunTask(worker_index, attempt.task))
                reply = self._peers.send_call(replica, body)
            else:
                reply = self._workers.call_worker(worker_index, attempt.task)
        except RiverbendError as error:
            reply = self._loop.create_future()
            reply.set_exception(error)
        reply.add_done_callback(functools.partial(self._finish_attempt, attempt))

    def _finish_attempt(self, attempt: Attempt, reply: "asyncio.Future[bytes]") -> None:
        outcome: object = UnavailableError("the call was cancelled")
        if not reply.cancelled():
            try:
                outcome = attempt.task.decode_reply(reply.result())
            except tasks.DamagedSnapshotError as error:
                outcome = UnavailableError(str(error))
            except RiverbendError as error:
                outcome = error
        # With the loop's rounded time, the padding would not cancel a fraction of a millisecond.
        self._scheduler.finish_attempt(attempt, outcome, time.monotonic())
        if isinstance(outcome, UnavailableError):
            self._peers.discard_status(attempt.worker.replica)
            self.update_workers()
        self._timer.schedule_soon()
