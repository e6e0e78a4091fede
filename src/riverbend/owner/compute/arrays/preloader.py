"""Has every replica load its arrays, and every worker map them, ahead of the first run."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NoReturn

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.working_set import WorkingSet
from riverbend.system.errors import RiverbendError

_POLL_INTERVAL_SECONDS, _RETRY_SECONDS = 0.1, 1.0


@dataclass
class Preloader:
    """Both functions take the name of a replica. Set has_changed when working_set has."""

    _working_set: WorkingSet
    _select_arrays: Callable[[str, tasks.SelectArrays], Awaitable[bool]]
    _map_on_workers: Callable[[str, tasks.MapArrays], Awaitable[None]]
    has_changed: asyncio.Event = field(default_factory=asyncio.Event)
    is_busy: bool = False

    async def preload_arrays(self) -> NoReturn:
        """Follow the working set, until cancelled."""
        while True:
            self.has_changed.clear()
            self.is_busy = True
            await asyncio.gather(*map(self._prepare_replica, self._working_set.selections))
            self.is_busy = False
            await self.has_changed.wait()

    async def _prepare_replica(self, replica: str) -> None:
        try:
            while True:
                selections = self._working_set.selections.get(replica)
                if not selections:
                    return
                if await self._select_arrays(replica, tasks.SelectArrays(selections)):
                    break
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            for cache_id, (groups, preferred_segments, _) in selections.items():
                # One segment at a time, so that a new run does not wait long for a worker.
                for index in preferred_segments:
                    if self.has_changed.is_set():
                        return
                    task = tasks.MapArrays(cache_id, [index], groups)
                    await self._map_on_workers(replica, task)
        except (RiverbendError, TimeoutError):
            await asyncio.sleep(_RETRY_SECONDS)
            self.has_changed.set()
