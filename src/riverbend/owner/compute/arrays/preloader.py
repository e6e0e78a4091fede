"""Has every replica load its arrays ahead of the first run, and evict them for a large plan."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import NoReturn

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.working_set import WorkingSet
from riverbend.owner.compute.memory_shares import ORDINARY_PLAN_BYTES
from riverbend.owner.compute.supervisor import MEASUREMENT_SECONDS
from riverbend.system.errors import RiverbendError

_POLL_INTERVAL_SECONDS, _RETRY_SECONDS = 0.1, 1.0
# A large plan keeps its memory this long after a run, so that a series of runs evicts only once.
_RETENTION_SECONDS = 30.0
# Its first run expects to wait the first duration for a replica to evict, and at most the second.
_MIN_EVICTION_SECONDS, _EVICTION_TIMEOUT_SECONDS = 1.0, 10.0


@dataclass
class _PlanDemand:
    """The runs that need one amount of memory."""

    eviction: asyncio.Task[None]
    run_count: int = 0


@dataclass
class Preloader:
    """The first two functions take a replica's name. Set has_changed when working_set has."""

    _working_set: WorkingSet
    _select_arrays: Callable[[str, tasks.SelectArrays], Awaitable[bool]]
    _map_on_workers: Callable[[str, tasks.MapArrays], Awaitable[None]]
    # Updates the leader's knowledge of each replica's capacity and memory shares. It returns the
    # bytes that the first worker of every replica has.
    _refresh_replicas: Callable[[], Awaitable[int]]
    has_changed: asyncio.Event = field(default_factory=asyncio.Event)
    is_busy: bool = False
    # By min_memory_bytes.
    _demands: dict[int, _PlanDemand] = field(default_factory=dict)

    @contextlib.asynccontextmanager
    async def provide_memory(self, plan_bytes: int, spare_seconds: float) -> AsyncIterator[bool]:
        """Keep the arrays small enough for a run that needs plan_bytes, if that is possible.

        spare_seconds is what its deadline leaves beside its scan. A run that cannot be in time
        evicts nothing, and one that fails retains nothing, since neither is charged. The result
        tells whether the run was too late for an eviction.
        """
        is_large = plan_bytes > ORDINARY_PLAN_BYTES
        if not is_large or (
            spare_seconds < _MIN_EVICTION_SECONDS and plan_bytes not in self._demands
        ):
            yield is_large
            return
        if not (demand := self._demands.get(plan_bytes)):
            eviction = asyncio.create_task(self._evict_arrays(plan_bytes))
            demand = self._demands[plan_bytes] = _PlanDemand(eviction)
        demand.run_count += 1
        try:
            await asyncio.shield(demand.eviction)
            yield False
        except BaseException:
            self._end_run(plan_bytes)
            raise
        asyncio.get_running_loop().call_later(_RETENTION_SECONDS, self._end_run, plan_bytes)

    def _end_run(self, plan_bytes: int) -> None:
        self._demands[plan_bytes].run_count -= 1
        if not self._demands[plan_bytes].run_count:
            del self._demands[plan_bytes]
            self.has_changed.set()

    async def preload_arrays(self) -> NoReturn:
        """Follow the working set and the demands of large plans, until cancelled."""
        while True:
            self.has_changed.clear()
            self.is_busy = True
            # Mapping waits until the hospital is idle, so a change does not wait for its end.
            preparation = asyncio.create_task(self._prepare_replicas())
            try:
                await self.has_changed.wait()
            finally:
                preparation.cancel()

    async def _evict_arrays(self, plan_bytes: int) -> None:
        # The known shares are seconds old, and arrays may have been loaded since.
        share_bytes = await self._refresh_replicas()
        self.has_changed.set()
        if plan_bytes <= share_bytes:
            return
        await asyncio.gather(*map(self._evict_on_replica, self._working_set.selections))
        await asyncio.sleep(MEASUREMENT_SECONDS)
        await self._refresh_replicas()

    async def _evict_on_replica(self, replica: str) -> None:
        """The scheduler gives each worker the task, since only it knows that a scan has ended."""
        with contextlib.suppress(RiverbendError, TimeoutError):
            async with asyncio.timeout(_EVICTION_TIMEOUT_SECONDS):
                if selections := await self._send_selections(replica):
                    task = tasks.MapArrays(next(iter(selections)), [], (), unmaps_all=True)
                    await self._map_on_workers(replica, task)

    async def _prepare_replicas(self) -> None:
        await asyncio.gather(*map(self._prepare_replica, self._working_set.selections))
        self.is_busy = False

    async def _prepare_replica(self, replica: str) -> None:
        try:
            selections = await self._send_selections(replica)
            for cache_id, (groups, preferred_segments, _) in selections.items():
                # One segment at a time, so that a new run does not wait long for a worker.
                for index in preferred_segments:
                    await self._map_on_workers(replica, tasks.MapArrays(cache_id, [index], groups))
        except (RiverbendError, TimeoutError):
            await asyncio.sleep(_RETRY_SECONDS)
            self.has_changed.set()

    async def _send_selections(self, replica: str) -> dict[str, tasks.ArraySelection]:
        """Return the replica's selections, once it has loaded and evicted chunks for them."""
        while selections := self._working_set.selections.get(replica, {}):
            call = tasks.SelectArrays(selections, frozenset(self._demands))
            if await self._select_arrays(replica, call):
                break
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return selections
