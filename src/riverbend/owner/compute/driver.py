"""Connects the scheduler to the event loop, to the workers of every replica, and to the log."""

import asyncio
import contextlib
import functools
import math
import random
import time
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from riverbend.engine.version import ENGINE_VERSION
from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.arrays.cache import LOAD_SECONDS_PER_BYTE
from riverbend.owner.compute.arrays.preloader import Preloader
from riverbend.owner.compute.arrays.working_set import ReplicaResources, WorkingSet
from riverbend.owner.compute.jobs import (
    Attempt,
    Release,
    StoreEvidence,
    StoreOverrun,
    Work,
    WorkerId,
)
from riverbend.owner.compute.memory_shares import describe_shortage
from riverbend.owner.compute.padding.estimates import PaddedStatistic
from riverbend.owner.compute.padding.evidence import (
    MAX_STATISTIC_EVIDENCE,
    DatasetEvidence,
    convert_overrun_count,
)
from riverbend.owner.compute.padding.padder import Padder
from riverbend.owner.compute.scheduler import Scheduler
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.peers import Peers
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state.commands import Candidate, RaiseSlot
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.slots import EVIDENCE_KEY_PREFIX
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import encode
from riverbend.storage.array_groups import count_nominal_bytes
from riverbend.system.errors import NeedsImportError, RiverbendError, UnavailableError
from riverbend.system.futures import complete_future
from riverbend.system.timers import Timer
from riverbend.system.tracing import record_step

# The name under which work that no run has asked for shares the workers.
BACKGROUND_RESEARCHER = ""
# Such work starts only when no run has arrived or ended for this long.
_IDLE_SECONDS = 1.0
# Workers plan this many of the newest requests before any run needs them.
_PLANNED_REQUEST_COUNT = 256
_PLANNING_INTERVAL_SECONDS, _PLANNING_TIMEOUT_SECONDS = 0.1, 2.0
_MAPPING_TIMEOUT_SECONDS = 10.0
# The log keeps a maximum and a count under each key. A statistic's keys are its code's digest with
# these suffixes, and hold microseconds. The last has the count of overruns before an upgrade.
_SCAN_KEY_SUFFIX, _SETUP_KEY_SUFFIX, _COUNT_KEY_SUFFIX = b"/scan", b"/setup", b"/3"
# An evidence account holds multiples of 1e-12, so the state returns the evidence times this factor
# in place of seconds.
_EVIDENCE_FACTOR = 1e6


class _StatisticKey(NamedTuple):
    year: int
    dataset: str
    code_digest: bytes
    snapshot_id: str
    # "" for a snapshot that has been replaced.
    publication_id: str

    @property
    def cache_id(self) -> str:
        return self.snapshot_id + self.publication_id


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
        self._scheduler = Scheduler(Padder(random.SystemRandom()))
        self._schedule = self._scheduler.schedule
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
        self._statistics: dict[_StatisticKey, PaddedStatistic] = {}
        self._statistic_keys: dict[PaddedStatistic, _StatisticKey] = {}
        # By year and dataset.
        self._accounts: dict[tuple[int, str], DatasetEvidence] = {}
        self._planning_locks: dict[_StatisticKey, asyncio.Lock] = {}
        self._limits: dict[_StatisticKey, tasks.PlanLimits] = {}
        self._working_set = WorkingSet(workers.arrays.get_selected_groups)
        self._published_ids: set[str] = set()
        self._preloader = Preloader(self._working_set, self._select_arrays, self._map_on_workers)
        self._last_run_time = -math.inf
        # Set when a worker may lack a plan.
        self.needs_planning = asyncio.Event()
        self._is_planning = False
        self._has_new_publication = asyncio.Event()

    def get_queue_age_seconds(self) -> float:
        """Return how long the oldest queued work has waited."""
        return self._schedule.get_queue_age_seconds(self._loop.time())

    def measure_queue(self) -> tuple[int, float]:
        """Return the number of queued runs, and the least padded seconds that they need."""
        return self._schedule.measure_queue()

    def estimate_run_seconds(self, request_id: str, dataset: str) -> float:
        """Return the queue's age plus a run's least padded time, or infinity without a plan."""
        digest = self._code.get_request(request_id, dataset).code_digest
        if not (statistic := self._statistics.get(self._build_key(dataset, digest))):
            return math.inf
        seconds = statistic.get_padded_duration(1, max(len(self._schedule.workers), 1))
        return self.get_queue_age_seconds() + seconds

    def _build_key(self, dataset: str, digest: bytes, snapshot_id: str = "") -> _StatisticKey:
        """Return the key for snapshot_id, which by default is that of the current import."""
        entry, year = self._state.governance.datasets[dataset], self._state.budgets.year
        if snapshot_id in ("", entry.snapshot_id):
            return _StatisticKey(year, dataset, digest, entry.snapshot_id, entry.publication_id)
        return _StatisticKey(year, dataset, digest, snapshot_id, "")

    def has_one_engine_version(self) -> bool:
        """Tell whether every running replica computes the values that this one does."""
        statuses = (peer.status for peer in self._peers.list_peers())
        return all(status.engine_version == ENGINE_VERSION for status in statuses if status)

    def get_stall_seconds(self) -> float:
        """Return how long pending work has made no progress."""
        return self._scheduler.get_stall_seconds(self._loop.time())

    def has_backlog(self) -> bool:
        """Tell whether any work is unreleased. A worker's own state would reveal its scan time."""
        return bool(self._futures)

    def is_preparing(self) -> bool:
        """Tell whether plan_statistics has anything left to do."""
        events = self.needs_planning, self._preloader.has_changed
        return self._is_planning or self._preloader.is_busy or any(item.is_set() for item in events)

    def update_workers(self) -> None:
        """Tell the scheduler which workers there are now, this replica's first."""
        workers = self._workers
        replicas = dict.fromkeys(self._peers.list_replicas(), ReplicaResources())
        resources = self._snapshots.list_snapshot_ids(), workers.arrays.get_capacity()
        replicas[""] = ReplicaResources(workers.worker_count * workers.is_ready(), *resources)
        shares = {"": workers.memory_shares}
        for peer in self._peers.list_peers():
            if status := peer.status:
                shares[peer.endpoint.address] = status.memory_shares
                resources = status.snapshot_ids, status.array_capacity
                replicas[peer.endpoint.address] = ReplicaResources(status.worker_count, *resources)
        if replicas != (previous := self._working_set.replicas):
            self._working_set.replicas = replicas
            self._place_segments()
            # Only an upload of changed rows adds a snapshot, so it must start no background work.
            if self._omit_unpublished_ids(replicas) != self._omit_unpublished_ids(previous):
                self._preloader.has_changed.set()
                self.needs_planning.set()
        snapshot_ids = {
            WorkerId(name, index): replicas[name].snapshot_ids
            for name in shares
            for index in range(replicas[name].worker_count)
        }
        if shares != self._schedule.memory_shares:
            self._schedule.memory_shares = shares
            self._timer.schedule_soon()
        if snapshot_ids != self._schedule.workers:
            self._schedule.workers = snapshot_ids
            self.cancel_obsolete_work()
            self._timer.schedule_soon()

    def _omit_unpublished_ids(
        self, replicas: Mapping[str, ReplicaResources]
    ) -> dict[str, ReplicaResources]:
        published_ids = {entry.snapshot_id for entry in self._state.governance.datasets.values()}
        return {
            name: item._replace(snapshot_ids=item.snapshot_ids & published_ids)
            for name, item in replicas.items()
        }

    def follow_state(self) -> None:
        """Cancel obsolete work, and plan for a newly published snapshot."""
        self.cancel_obsolete_work()
        datasets = self._state.governance.datasets
        cache_ids = {self._build_key(dataset, b"").cache_id for dataset in datasets}
        if cache_ids != self._published_ids:
            # Whether or not its snapshot is published again, so that both take equally long.
            for cache_id in self._published_ids - cache_ids:
                self._workers.arrays.discard_snapshot(cache_id)
            self._published_ids = cache_ids
            # The known statuses list the snapshot only if its rows equal earlier ones.
            self.update_workers()
            self._has_new_publication.set()
            self.needs_planning.set()

    def is_snapshot_retained(self, snapshot_id: str) -> bool:
        """Tell whether this replica has a snapshot, which after a reboot may await verification."""
        snapshots = self._snapshots
        return snapshots.has_snapshot(snapshot_id) or snapshot_id in snapshots.list_stored_ids()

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
        self._schedule.is_draining = True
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
        key = self._build_key(task.dataset, digest, task.snapshot_id)
        statistic = self._statistics.get(key) or await self._load_statistic(key, run)
        self._check_memory(statistic)
        array_groups = tuple(self._limits[key].array_groups)
        task = replace(task, array_groups=array_groups, publication_id=key.publication_id)
        fields = run.researcher, arrival_time, deadline, key.snapshot_id
        work = Work(task, *fields, statistic, encode(run.parameters), run_id=run.compute_id())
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
        """Read all padding from the log again, since another leader may have raised it."""
        self._statistics.clear()
        self._statistic_keys.clear()
        self._limits.clear()
        self._accounts.clear()

    async def plan_statistics(self) -> None:
        """Until cancelled, plan the newest requests and load their arrays, ahead of any run."""
        await asyncio.gather(
            self._refresh_peer_statuses(), self._plan_requests(), self._preloader.preload_arrays()
        )

    async def _refresh_peer_statuses(self) -> None:
        """Ask at each publication, since the next periodic call would delay only changed rows."""
        while True:
            await self._has_new_publication.wait()
            self._has_new_publication.clear()
            await self._peers.refresh_statuses()

    async def _plan_requests(self) -> None:
        planned: dict[_StatisticKey, set[WorkerId]] = {}
        digests: dict[tuple[str, str], bytes] = {}
        while True:
            self.needs_planning.clear()
            self._is_planning = True
            previous, planned = planned, {}
            await self.wait_until_idle()
            digests = {
                item: digests.get(item) or self._code.get_request(*item).code_digest
                for item in self._state.governance.list_recent_integrations(_PLANNED_REQUEST_COUNT)
            }
            for (request_id, dataset), digest in digests.items():
                key = self._build_key(dataset, digest)
                workers = self._schedule.workers.keys() & previous.get(key, ())
                await self._plan_on_workers(key, request_id, planned.setdefault(key, workers))
            await asyncio.sleep(_PLANNING_INTERVAL_SECONDS)
            self._is_planning = False
            await self.needs_planning.wait()

    async def _plan_on_workers(
        self, key: _StatisticKey, request_id: str, planned: set[WorkerId]
    ) -> None:
        """Plan on one replica at a time, so that a new run finds idle workers."""
        while workers := [
            worker
            for worker, snapshot_ids in self._schedule.workers.items()
            if key.snapshot_id in snapshot_ids and worker not in planned
        ]:
            await self.wait_until_idle()
            workers = [worker for worker in workers if worker.replica == workers[0].replica]
            planned.update(workers)
            plan = functools.partial(self._plan_statistic, key, request_id, BACKGROUND_RESEARCHER)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_PLANNING_TIMEOUT_SECONDS):
                    await asyncio.gather(*map(plan, workers), return_exceptions=True)

    def _place_segments(self) -> None:
        working_set, previous = self._working_set, self._working_set.selections
        current = {
            key: limits
            for key, limits in self._limits.items()
            if self._state.governance.datasets[key.dataset].publication_id == key.publication_id
        }
        working_set.place_segments((key.cache_id, limits) for key, limits in current.items())
        for key, limits in current.items():
            statistic = self._statistics[key]
            statistic.placement = working_set.placements.get(key.cache_id)
            statistic.min_part_count = working_set.count_min_parts(key.cache_id, limits)
        if working_set.selections != previous:
            self._preloader.has_changed.set()

    async def _select_arrays(self, replica: str, call: tasks.SelectArrays) -> bool:
        if not replica:
            return self._workers.arrays.select_arrays(call, self._workers.worker_count)
        async with asyncio.timeout(_PLANNING_TIMEOUT_SECONDS):
            return call.decode_reply(await self._peers.send_call(replica, encode(call)))

    async def _map_on_workers(self, replica: str, task: tasks.MapArrays) -> None:
        await self.wait_until_idle()
        fields = task, BACKGROUND_RESEARCHER, self._loop.time(), math.inf, task.snapshot_id
        workers = [worker for worker in self._schedule.workers if worker.replica == replica]
        calls = (self._run_work(Work(*fields, required_worker=worker)) for worker in workers)
        async with asyncio.timeout(_MAPPING_TIMEOUT_SECONDS):
            await asyncio.gather(*calls, return_exceptions=True)

    def _check_memory(self, statistic: PaddedStatistic) -> None:
        """Raise ExecutionError, before any row is read, if no worker has the memory for a plan."""
        if statistic.min_memory_bytes > (max_bytes := max(self._workers.memory_shares)):
            statuses = (peer.status for peer in self._peers.list_peers() if peer.status)
            max_bytes = max([max_bytes, *(n for item in statuses for n in item.memory_shares)])
            if statistic.min_memory_bytes > max_bytes:
                raise tasks.ExecutionError(describe_shortage(statistic.min_memory_bytes, max_bytes))

    async def _load_statistic(self, key: _StatisticKey, run: RunDocument) -> PaddedStatistic:
        async with self._planning_locks.setdefault(key, asyncio.Lock()):
            if key not in self._statistics:
                await self._plan_statistic(key, run.request_id, run.researcher, None)
                self._planning_locks.pop(key, None)
            return self._statistics[key]

    async def _plan_statistic(
        self, key: _StatisticKey, request_id: str, researcher: str, worker: WorkerId | None
    ) -> None:
        """Have a worker plan a statistic, and read its padding from the log."""
        task = tasks.PlanStatistic(
            request_id, key.dataset, key.snapshot_id, publication_id=key.publication_id
        )
        work = Work(task, researcher, self._loop.time(), math.inf, key.snapshot_id)
        work.required_worker = worker
        limits: tasks.PlanLimits = await self._run_dataset_work(work, request_id, key.dataset)
        if (
            limits.reads_earlier_order
            and self._state.governance.datasets[key.dataset].may_be_misordered
        ):
            raise NeedsImportError(
                f"{key.dataset} may order text identifiers by length; import or confirm it"
            )
        if key not in self._statistics:
            statistic = self._statistics[key] = self._read_statistic(key, limits)
            self._statistic_keys[statistic], self._limits[key] = key, limits
            self._place_segments()

    def _read_statistic(self, key: _StatisticKey, limits: tasks.PlanLimits) -> PaddedStatistic:
        read_value = functools.partial(self._state.slots.get_slot, key.year, key.dataset)
        byte_count = limits.segment_count * count_nominal_bytes(limits.array_groups.values())

        def read_evidence(name: str) -> float:
            return read_value(EVIDENCE_KEY_PREFIX + name.encode())[0] / _EVIDENCE_FACTOR

        dataset = self._accounts.setdefault((key.year, key.dataset), DatasetEvidence(read_evidence))
        account = dataset.get_account(key.code_digest.hex(), MAX_STATISTIC_EVIDENCE)
        _, overrun_count = read_value(key.code_digest + _COUNT_KEY_SUFFIX)
        min_evidence = convert_overrun_count(overrun_count, limits.patient_seconds)
        account.spent_evidence = max(account.spent_evidence, min_evidence)
        scan_seconds, _ = read_value(key.code_digest + _SCAN_KEY_SUFFIX)
        return PaddedStatistic(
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

    def _find_obsolescence(self, source: _RunSource) -> str | None:
        """Return why no work of source may or can be done any more, if so."""
        governance = self._state.governance
        if governance.requests[source.request_id, source.dataset].block_position:
            return f"request {source.request_id} is revoked"
        entry = governance.datasets.get(source.dataset)
        is_current = entry and entry.snapshot_id == source.snapshot_id
        if entry and is_current and entry.publication_id in governance.abandoned_ids:
            return f"{source.dataset} awaits an import"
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
                case StoreOverrun() | StoreEvidence():
                    self._store_padding(effect)
                case Release(work, outcome) if work in self._futures:
                    error = outcome if isinstance(outcome, RiverbendError) else None
                    complete_future(self._futures[work], outcome, error)
        self._schedule_wakeup()

    def _schedule_wakeup(self) -> None:
        if (wake_time := self._schedule.wake_time) <= self._loop.time():
            self._timer.schedule_soon()
        elif wake_time < math.inf:
            # The loop's clock counts whole milliseconds.
            self._timer.schedule_at(math.ceil(wake_time * 1000) / 1000)

    def _store_padding(self, effect: StoreOverrun | StoreEvidence) -> None:
        statistic = effect.statistic
        key = self._statistic_keys.get(statistic)
        # The log applies each value to the open year.
        if key is None or key.year != self._state.budgets.year:
            return
        if isinstance(effect, StoreEvidence):
            values = {
                EVIDENCE_KEY_PREFIX + item.name.encode(): item.spent_evidence * _EVIDENCE_FACTOR
                for item in effect.accounts
            }
        else:
            values = {key.code_digest + _SCAN_KEY_SUFFIX: statistic.scan_seconds}
            if effect.has_raised_setup:
                values[key.code_digest + _SETUP_KEY_SUFFIX] = statistic.setup_seconds
        for name, value in values.items():
            fields = key.dataset, name, math.ceil(value * 1e6)
            self._defer_command(RaiseSlot(get_unix_milliseconds(), *fields))

    def _start_attempt(self, attempt: Attempt) -> None:
        replica, worker_index = attempt.worker
        worker_count = len(self._schedule.workers)
        record_step(
            "started", attempt.iterate_run_ids(), job_id=id(attempt), worker_count=worker_count
        )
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
            self._peers.discard_status(attempt.worker.replica)
            self.update_workers()
        self._schedule_wakeup()
