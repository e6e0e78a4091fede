"""Plans a leader's statistics, places their arrays, and submits its work to the dispatcher."""

import asyncio
import collections
import contextlib
import functools
import itertools
import math
from collections.abc import Callable, Collection, Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from riverbend.engine.version import ENGINE_VERSION
from riverbend.owner.compute import tasks
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.arrays.layout_offers import LayoutOffers
from riverbend.owner.compute.arrays.preloader import Preloader
from riverbend.owner.compute.arrays.working_set import ReplicaResources, WorkingSet
from riverbend.owner.compute.memory_shares import describe_shortage
from riverbend.owner.compute.rounds.accounts import StatisticKey
from riverbend.owner.compute.rounds.costs import ScanCost
from riverbend.owner.compute.rounds.dispatcher import RoundDispatcher
from riverbend.owner.compute.rounds.gate import RoundGate
from riverbend.owner.compute.rounds.queue import Statistic
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.compute.work import Work, WorkerId
from riverbend.owner.peers import Peers
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state.commands import Candidate, RaiseSlot
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import encode
from riverbend.system.errors import NeedsImportError, RiverbendError, UnavailableError
from riverbend.system.futures import complete_future

# The name under which work that no run has asked for shares the workers.
BACKGROUND_RESEARCHER = ""
# Such work starts only when no run has arrived or ended for this long.
_IDLE_SECONDS = 1.0
# Workers plan this many of the newest requests before any run needs them.
_PLANNED_REQUEST_COUNT = 256
_PREFETCHED_DEBIT_COUNT = 256
_PLANNING_INTERVAL_SECONDS, _PLANNING_TIMEOUT_SECONDS = 0.1, 2.0
# This outlasts a compilation, without whose result no arrays are loaded ahead.
_FIRST_PLANNING_SECONDS = 10.0
_MAPPING_TIMEOUT_SECONDS = 10.0
# Runs wait this long for the last replicas of a cold hospital, which is less than one derivation.
_COLD_TIMEOUT_SECONDS, _COLD_POLL_SECONDS = 3.0, 0.05
# The leader keeps this many of the most recently run statistics, and plans any other again.
MAX_STATISTIC_COUNT = 4096
# DuckDB executes a statistic for this long after most replicas have lacked its compiled code.
DUCKDB_SECONDS = 60.0


class _Plan(NamedTuple):
    limits: tasks.PlanLimits
    statistic: Statistic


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
        gate: RoundGate,
    ) -> None:
        fields = state, defer_command, workers, peers, self._release_work, self._discard_replica
        self._dispatcher = RoundDispatcher(*fields, gate)
        self._scheduler = self._dispatcher.scheduler
        self._state = state
        self._workers = workers
        self._code = code
        self._peers = peers
        self._snapshots = snapshots
        self._loop = asyncio.get_running_loop()
        # The last arguments of RoundDispatcher.set_workers.
        self._snapshot_ids: dict[WorkerId, frozenset[str]] = {}
        self._memory_shares: dict[str, tuple[int, ...]] = {}
        self._futures: dict[Work, asyncio.Future[Any]] = {}
        self._works_by_source: dict[_RunSource, set[Work]] = {}
        # In order of their last use.
        self._plans = collections.OrderedDict[StatisticKey, _Plan]()
        # By CacheId, the array groups of the plans that _place_segments has seen.
        self._placed_groups: dict[str, set[int]] = {}
        # The statistics whose compiled code has been missing on a majority of the replicas, each
        # with the time at which it is planned again.
        self._duckdb_keys: dict[StatisticKey, float] = {}
        # Each is set when the first planning of its statistic has ended.
        self._planning_events: dict[StatisticKey, asyncio.Event] = {}
        self._working_set = WorkingSet(workers.arrays.get_selected_groups)
        # By CacheId of a cold snapshot, the time until which its runs wait for missing replicas.
        self._cold_deadlines: dict[str, float] = {}
        self._published_ids: set[str] = set()
        self._preloader = Preloader(
            self._working_set, self._select_arrays, self._map_on_workers, self._refresh_replicas
        )
        callbacks = self._map_on_workers, self._list_published_limits, self._reset_costs
        self._layout_offers = LayoutOffers(self._working_set, self._offer_layouts, *callbacks)
        self._last_run_time = -math.inf
        # Set when a worker may lack a plan.
        self.needs_planning = asyncio.Event()
        self._is_planning = False
        self._has_new_publication = asyncio.Event()

    def get_queue_age_seconds(self) -> float:
        """Return how long the oldest queued work has waited."""
        return self._scheduler.get_queue_age_seconds(self._loop.time())

    def estimate_run_seconds(self, request_id: str, dataset: str) -> float:
        """Return the queue's age plus a run's least padded time, or infinity without a plan."""
        digest = self._code.get_request(request_id, dataset).code_digest
        if not (plan := self._plans.get(self._build_key(dataset, digest))):
            return math.inf
        return self.get_queue_age_seconds() + self._scheduler.estimate_run_seconds(plan.statistic)

    def estimate_worker_seconds(self, request_id: str, dataset: str) -> float | None:
        """Return for how long one more run of a backlog holds a worker, or None without a plan.

        It rests on public and noised values only.
        """
        digest = self._code.get_request(request_id, dataset).code_digest
        plan = self._plans.get(self._build_key(dataset, digest))
        return self._scheduler.estimate_worker_seconds(plan.statistic) if plan else None

    def count_workers(self) -> int:
        """Return the number of workers on all running replicas, but at least 1."""
        return max(len(self._snapshot_ids), 1)

    def _build_key(self, dataset: str, digest: bytes, snapshot_id: str = "") -> StatisticKey:
        """Return the key for snapshot_id, which by default is that of the current import."""
        entry, year = self._state.governance.datasets[dataset], self._state.budgets.year
        if snapshot_id in ("", entry.snapshot_id):
            return StatisticKey(year, dataset, digest, entry.snapshot_id, entry.publication_id)
        return StatisticKey(year, dataset, digest, snapshot_id, "")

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
        events = self.needs_planning, self._preloader.has_changed, self._layout_offers.has_changed
        is_loading = self._preloader.is_busy or self._layout_offers.is_busy
        return self._is_planning or is_loading or any(item.is_set() for item in events)

    def update_workers(self) -> None:
        """Tell the scheduler which workers there are now, this replica's first."""
        workers = self._workers
        replicas = dict.fromkeys(self._peers.list_replicas(), ReplicaResources())
        resources = self._snapshots.list_snapshot_ids(), workers.arrays.get_capacity()
        worker_count = workers.worker_count * workers.is_ready()
        replicas[""] = ReplicaResources(worker_count, *resources, workers.arrays.is_cold)
        shares = {"": workers.memory_shares}
        for peer in self._peers.list_peers():
            if status := peer.status:
                shares[peer.endpoint.address] = status.memory_shares
                replicas[peer.endpoint.address] = ReplicaResources(
                    status.worker_count, status.snapshot_ids, status.array_capacity, status.is_cold
                )
        if replicas != (previous := self._working_set.replicas):
            self._working_set.replicas = replicas
            self._place_segments()
            # Only an upload of changed rows adds a snapshot, so it must start no background work.
            if self._omit_unpublished_ids(replicas) != self._omit_unpublished_ids(previous):
                self._preloader.has_changed.set()
                self._layout_offers.has_changed.set()
                self.needs_planning.set()
        snapshot_ids = {
            WorkerId(name, index): replicas[name].snapshot_ids
            for name in shares
            for index in range(replicas[name].worker_count)
        }
        if (snapshot_ids, shares) != (self._snapshot_ids, self._memory_shares):
            has_changed_workers = snapshot_ids != self._snapshot_ids
            self._snapshot_ids, self._memory_shares = snapshot_ids, shares
            self._dispatcher.set_workers(snapshot_ids, shares)
            if has_changed_workers:
                self.cancel_obsolete_work()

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
                    self._dispatcher.cancel_work(work)
                    complete_future(self._futures[work], None, UnavailableError(reason))

    async def drain_long_jobs(self, timeout_seconds: float) -> bool:
        """Wait for the started long jobs, and start no longer one. Tell whether there were any."""
        deadline, has_waited = self._loop.time() + timeout_seconds, False
        while (works := self._scheduler.drain_long_works()) and self._loop.time() < deadline:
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
        source = key, run.request_id, run.researcher
        while True:
            plan = self._find_plan(key) or await self._load_plan(*source)
            try:
                return await self._compute_planned(task, run, key, plan, arrival_time, deadline)
            except tasks.NotCompiledError:
                # Most replicas lack the code, or have a larger p than the one that planned it.
                workers = [worker for worker in self._snapshot_ids if not worker.worker_index]
                calls = (self._plan_statistic(*source, worker) for worker in workers)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_PLANNING_TIMEOUT_SECONDS):
                        await asyncio.gather(*calls, return_exceptions=True)
            if self._plans.get(key) is plan:
                del self._plans[key]
                self._duckdb_keys[key] = self._loop.time() + DUCKDB_SECONDS

    async def _compute_planned(
        self,
        task: tasks.ComputePartials,
        run: RunDocument,
        key: StatisticKey,
        plan: _Plan,
        arrival_time: float,
        deadline: float,
    ) -> Candidate:
        limits, statistic = plan
        array_groups = tuple(limits.array_groups)
        task = replace(task, array_groups=array_groups, publication_id=key.publication_id)
        task = replace(task, patient_seconds=limits.patient_seconds)
        if filtered := limits.filtered:
            task = replace(task, filtered_layout_id=filtered.layout_id)
            self._layout_offers.count_run(key.cache_id, filtered.layout_id)
        fields = run.researcher, arrival_time, deadline, key.snapshot_id
        work = Work(task, *fields, parameters=encode(run.parameters))
        min_bytes = limits.min_memory_bytes
        await self._wait_for_cold_replicas(key.cache_id)
        spare_seconds = deadline - arrival_time - self._scheduler.estimate_run_seconds(statistic)
        async with self._preloader.provide_memory(min_bytes, spare_seconds) as is_late:
            # The scheduler names the deadline that a late run needs.
            if not is_late:
                self._check_memory(min_bytes)
            candidate: Candidate = await self._run_dataset_work(
                work, run.request_id, task.dataset, statistic
            )
        self._last_run_time = self._loop.time()
        return candidate

    async def _wait_for_cold_replicas(self, cache_id: str) -> None:
        """A round for a missing replica's segments would hold another until it had derived them."""
        while self._loop.time() < self._cold_deadlines.get(cache_id, -math.inf):
            if self._working_set.has_all_replicas(cache_id):
                return
            await asyncio.sleep(_COLD_POLL_SECONDS)

    async def verify_integration(self, task: tasks.VerifyIntegration, researcher: str) -> None:
        """Raise unless a worker accepts the request and its approvals."""
        await self._run_work(Work(task, researcher, self._loop.time()))

    async def wait_until_idle(self) -> None:
        """Return when background work would delay no run."""
        while (delay_seconds := self._last_run_time + _IDLE_SECONDS - self._loop.time()) > 0:
            await asyncio.sleep(delay_seconds)

    def clear_slots(self) -> None:
        """Read all evidence from the log again, since another leader may have raised it."""
        self._plans.clear()
        self._placed_groups.clear()
        self._dispatcher.clear_accounts()

    async def prefetch_plans(self) -> None:
        """Plan the statistics of the latest debits until a run arrives, as a new leader does.

        The runs of its predecessor then get early debits, and all fit in the first rounds.
        """

        async def plan_requests() -> None:
            for request_id, dataset in itertools.takewhile(is_idle, requests):
                with contextlib.suppress(RiverbendError):
                    digest = self._code.get_request(request_id, dataset).code_digest
                    key = self._build_key(dataset, digest)
                    await self._load_plan(key, request_id, BACKGROUND_RESEARCHER)

        def is_idle(request: tuple[str, str]) -> bool:
            is_current = state.ledger.is_confirmed and request[1] in state.governance.datasets
            return is_current and self._last_run_time == last_run_time

        state, last_run_time = self._state, self._last_run_time
        requests = iter(state.debits.list_recent_requests(_PREFETCHED_DEBIT_COUNT))
        await asyncio.gather(*(plan_requests() for _ in range(self._workers.worker_count)))

    async def plan_statistics(self) -> None:
        """Until cancelled, plan the newest requests and load their arrays, ahead of any run."""
        await asyncio.gather(
            self._refresh_peer_statuses(),
            self._plan_requests(),
            self._preloader.preload_arrays(),
            self._layout_offers.offer_layouts(),
        )

    async def _refresh_peer_statuses(self) -> None:
        """Ask at each publication, since the next periodic call would delay only changed rows."""
        while True:
            await self._has_new_publication.wait()
            self._has_new_publication.clear()
            await self._peers.refresh_statuses()

    async def _plan_requests(self) -> None:
        planned: dict[StatisticKey, set[WorkerId]] = {}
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
                workers = self._snapshot_ids.keys() & previous.get(key, ())
                await self._plan_on_workers(key, request_id, planned.setdefault(key, workers))
            await asyncio.sleep(_PLANNING_INTERVAL_SECONDS)
            self._is_planning = False
            await self.needs_planning.wait()

    async def _plan_on_workers(
        self, key: StatisticKey, request_id: str, planned: set[WorkerId]
    ) -> None:
        """Plan on one replica at a time, so that a new run finds idle workers."""
        while workers := [
            worker
            for worker, snapshot_ids in self._snapshot_ids.items()
            if key.snapshot_id in snapshot_ids and worker not in planned
        ]:
            await self.wait_until_idle()
            workers = [worker for worker in workers if worker.replica == workers[0].replica]
            planned.update(workers)
            plan = functools.partial(self._plan_statistic, key, request_id, BACKGROUND_RESEARCHER)
            seconds = _PLANNING_TIMEOUT_SECONDS if key in self._plans else _FIRST_PLANNING_SECONDS
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    await asyncio.gather(*map(plan, workers), return_exceptions=True)

    def _is_published(self, key: StatisticKey) -> bool:
        return self._state.governance.datasets[key.dataset].publication_id == key.publication_id

    def _place_segments(self) -> None:
        """Visit every plan. A new plan needs this only if it reads an array that no other does."""
        working_set, previous = self._working_set, self._working_set.selections
        current = {key: plan for key, plan in self._plans.items() if self._is_published(key)}
        working_set.place_segments((key.cache_id, plan.limits) for key, plan in current.items())
        deadline = self._loop.time() + _COLD_TIMEOUT_SECONDS
        self._cold_deadlines = {
            key: self._cold_deadlines.get(key, deadline) for key in working_set.cold_ids
        }
        self._placed_groups = {}
        for key, plan in current.items():
            self._placed_groups.setdefault(key.cache_id, set()).update(plan.limits.array_groups)
            self._place_plan(key, plan)
        if working_set.selections != previous:
            self._preloader.has_changed.set()

    def _place_plan(self, key: StatisticKey, plan: _Plan) -> None:
        plan.statistic.placement = self._working_set.placements.get(key.cache_id)
        plan.statistic.min_part_count = self._working_set.count_min_parts(key.cache_id, plan.limits)

    async def _select_arrays(self, replica: str, call: tasks.SelectArrays) -> bool:
        if not replica:
            return self._workers.arrays.select_arrays(call, self._workers.worker_count)
        async with asyncio.timeout(_PLANNING_TIMEOUT_SECONDS):
            return call.decode_reply(await self._peers.send_call(replica, encode(call)))

    async def _offer_layouts(self, replica: str, call: tasks.OfferLayouts) -> tasks.LayoutStatus:
        if not replica:
            return self._workers.arrays.filtered_loader.select_layouts(call)
        async with asyncio.timeout(_PLANNING_TIMEOUT_SECONDS):
            return call.decode_reply(await self._peers.send_call(replica, encode(call)))

    def _list_published_limits(self) -> list[tuple[str, tasks.PlanLimits]]:
        return [
            (key.cache_id, x.limits) for key, x in self._plans.items() if self._is_published(key)
        ]

    def _reset_costs(self, layout_keys: Collection[tasks.LayoutKey]) -> None:
        for key, plan in self._plans.items():
            if (
                plan.limits.filtered
                and (key.cache_id, plan.limits.filtered.layout_id) in layout_keys
            ):
                self._reset_cost(key, plan)

    def _reset_cost(self, key: StatisticKey, plan: _Plan) -> None:
        """Start again from the first estimate for the tiles that the plan's runs now read."""
        limits, filtered = plan.limits, plan.limits.filtered
        if filtered and (key.cache_id, filtered.layout_id) in self._layout_offers.usable_keys:
            limits = replace(limits, segment_seconds=filtered.segment_seconds)
        plan.statistic.cost = ScanCost.create_prior(limits)

    async def _map_on_workers(self, replica: str, task: tasks.MapArrays) -> None:
        if not task.unmaps_all:
            await self.wait_until_idle()
        fields = task, BACKGROUND_RESEARCHER, self._loop.time(), math.inf, task.snapshot_id
        workers = [worker for worker in self._snapshot_ids if worker.replica == replica]
        calls = (self._run_work(Work(*fields, required_worker=worker)) for worker in workers)
        async with asyncio.timeout(_MAPPING_TIMEOUT_SECONDS):
            await asyncio.gather(*calls, return_exceptions=True)

    async def _refresh_replicas(self) -> int:
        await self._peers.refresh_statuses()
        self.update_workers()
        return min((shares[0] for shares in self._memory_shares.values() if shares), default=0)

    def _check_memory(self, min_bytes: int) -> None:
        """Raise ExecutionError, before any row is read, if no worker has the memory for a plan."""
        if min_bytes > (max_bytes := max(self._workers.memory_shares)):
            statuses = (peer.status for peer in self._peers.list_peers() if peer.status)
            max_bytes = max([max_bytes, *(n for item in statuses for n in item.memory_shares)])
            if min_bytes > max_bytes:
                raise tasks.ExecutionError(describe_shortage(min_bytes, max_bytes))

    def _find_plan(self, key: StatisticKey) -> _Plan | None:
        if key in self._duckdb_keys and self._duckdb_keys[key] <= self._loop.time():
            del self._duckdb_keys[key]
            self._plans.pop(key, None)
        if plan := self._plans.get(key):
            self._plans.move_to_end(key)
        return plan

    async def _load_plan(self, key: StatisticKey, request_id: str, researcher: str) -> _Plan:
        """All callers of one key continue together, so that their runs share a round."""
        if key not in self._plans and (event := self._planning_events.get(key)):
            await event.wait()
        while key not in self._plans:
            event = self._planning_events[key] = asyncio.Event()
            try:
                await self._plan_statistic(key, request_id, researcher, None)
            except tasks.NotCompiledError:
                # The background may have planned it meanwhile.
                if key not in self._plans:
                    self._duckdb_keys[key] = self._loop.time() + DUCKDB_SECONDS
            finally:
                self._planning_events.pop(key, None)
                event.set()
        return self._plans[key]

    async def _plan_statistic(
        self, key: StatisticKey, request_id: str, researcher: str, worker: WorkerId | None
    ) -> None:
        """Have a worker plan a statistic, and read its evidence from the log."""
        task = tasks.PlanStatistic(
            request_id,
            key.dataset,
            key.snapshot_id,
            publication_id=key.publication_id,
            uses_duckdb=key in self._duckdb_keys,
        )
        work = Work(task, researcher, self._loop.time(), math.inf, key.snapshot_id)
        work.required_worker = worker
        limits: tasks.PlanLimits = await self._run_dataset_work(work, request_id, key.dataset)
        if not (entry := self._state.governance.datasets.get(key.dataset)):
            raise UnavailableError(f"a recovery is replaying the records of {key.dataset}")
        if limits.reads_earlier_order and entry.may_be_misordered:
            raise NeedsImportError(
                f"{key.dataset} may order text identifiers by length; import or confirm it"
            )
        # A compiled plan's patient_seconds depends on the instruction set, and the largest counts.
        known = self._plans[key].limits if key in self._plans else None
        is_wider = known and known.max_part_count and limits.max_part_count
        is_wider = is_wider and known and limits.patient_seconds > known.patient_seconds
        if (not known or is_wider) and task.uses_duckdb == (key in self._duckdb_keys):
            self._add_plan(key, _Plan(limits, self._dispatcher.create_statistic(key, limits)))
        if worker and (plan := self._plans.get(key)):
            plan.statistic.used_workers.add(worker)

    def _add_plan(self, key: StatisticKey, plan: _Plan) -> None:
        self._plans[key] = plan
        if len(self._plans) > MAX_STATISTIC_COUNT:
            self._plans.popitem(last=False)
        if not self._is_published(key):
            return
        if plan.limits.filtered:
            self._reset_cost(key, plan)
            self._layout_offers.has_changed.set()
        groups = self._placed_groups.get(key.cache_id)
        if groups is not None and groups.issuperset(plan.limits.array_groups):
            self._place_plan(key, plan)
        else:
            self._place_segments()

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

    async def _run_dataset_work(
        self, work: Work, request_id: str, dataset: str, statistic: Statistic | None = None
    ) -> Any:
        source = _RunSource(request_id, dataset, work.snapshot_id)
        if reason := self._find_obsolescence(source):
            raise UnavailableError(reason)
        works = self._works_by_source.setdefault(source, set())
        works.add(work)
        try:
            return await self._run_work(work, statistic)
        finally:
            works.remove(work)
            if not works:
                del self._works_by_source[source]

    async def _run_work(self, work: Work, statistic: Statistic | None = None) -> Any:
        future = self._futures[work] = self._loop.create_future()
        if len(self._futures) == 1:
            self.update_workers()
        self._dispatcher.add_work(work, statistic)
        try:
            return await future
        finally:
            del self._futures[work]
            if not work.has_ended:
                self._dispatcher.cancel_work(work)

    def _release_work(self, work: Work, outcome: object) -> None:
        if work in self._futures:
            error = outcome if isinstance(outcome, RiverbendError) else None
            complete_future(self._futures[work], outcome, error)

    def _discard_replica(self, replica: str) -> None:
        self._peers.discard_status(replica)
        self.update_workers()
