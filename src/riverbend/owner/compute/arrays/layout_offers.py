"""The leader's list of filtered layouts, which it offers to its replicas in order of priority."""

import asyncio
import collections
import contextlib
import heapq
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from typing import NoReturn

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.filtered_loader import IDLE_SECONDS
from riverbend.owner.compute.arrays.working_set import WorkingSet
from riverbend.owner.compute.tasks import LayoutKey, LayoutOffer
from riverbend.system.errors import RiverbendError

_POLL_INTERVAL_SECONDS = 0.25
# The offers are repeated at this interval, which restores evicted layouts and follows the runs.
_REPEAT_INTERVAL_SECONDS = 60.0
_MAX_OFFER_COUNT = 128
# The counts of runs are halved when their sum reaches this, so that old popularity fades.
_MAX_RUN_COUNT = 4096
# A layout starts with this count, so that its first few runs do not outweigh its gain.
_PRIOR_RUN_COUNT = 4


@dataclass
class LayoutOffers:
    """The first two functions take a replica's name. Set has_changed for a new plan or replica."""

    _working_set: WorkingSet
    _offer_layouts: Callable[[str, tasks.OfferLayouts], Awaitable[tasks.LayoutStatus]]
    _map_on_workers: Callable[[str, tasks.MapArrays], Awaitable[None]]
    # Returns the CacheId and the limits of each plan of a published import, the newest last.
    _list_plans: Callable[[], Iterable[tuple[str, tasks.PlanLimits]]]
    # Gets the layouts that have entered or left usable_keys.
    _on_usability_change: Callable[[set[LayoutKey]], None]
    has_changed: asyncio.Event = field(default_factory=asyncio.Event)
    is_busy: bool = False
    # The layouts that all live replicas have.
    usable_keys: set[LayoutKey] = field(default_factory=set)
    _run_counts: collections.Counter[LayoutKey] = field(default_factory=collections.Counter)
    _total_run_count: int = 0
    _last_run_time: float = -math.inf

    def count_run(self, cache_id: str, layout_id: int) -> None:
        """Raise the priority of a layout."""
        self._run_counts[cache_id, layout_id] += 1
        self._total_run_count, self._last_run_time = self._total_run_count + 1, time.monotonic()
        if self._total_run_count >= _MAX_RUN_COUNT:
            halves = {key: count // 2 for key, count in self._run_counts.items()}
            self._run_counts = +collections.Counter(halves)
            self._total_run_count = self._run_counts.total()

    async def offer_layouts(self) -> NoReturn:
        """Have the replicas derive the layouts that fit, and map them, until cancelled."""
        self.usable_keys, mapped = set(), set[tuple[str, LayoutKey]]()
        while True:
            self.has_changed.clear()
            offers = self._rank_offers()
            replicas = list(self._working_set.selections) if offers else []
            self.is_busy = bool(replicas)
            statuses = await asyncio.gather(*(self._send_offers(x, offers) for x in replicas))
            ready = {(x, y) for x, item in zip(replicas, statuses, strict=True) for y in item.ready}
            keys = {key for _, key in ready if all((x, key) in ready for x in replicas)}
            if changed_keys := keys ^ self.usable_keys:
                self.usable_keys = keys
                self._on_usability_change(changed_keys)
            mapped &= ready
            if not all(item.is_done for item in statuses):
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                # A replica derives nothing beside runs, and ranking many plans would delay them.
                while (seconds := self._last_run_time + IDLE_SECONDS - time.monotonic()) > 0:
                    await asyncio.sleep(seconds)
                continue
            await asyncio.gather(*(self._map_layouts(x, ready - mapped) for x in replicas))
            mapped, self.is_busy = ready, False
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_REPEAT_INTERVAL_SECONDS if offers else None):
                    await self.has_changed.wait()
            self.is_busy = True
            await asyncio.sleep(_POLL_INTERVAL_SECONDS * bool(offers))

    def _rank_offers(self) -> list[LayoutOffer]:
        """A priority is the guessed CPU time that a layout saves, for each nominal byte."""
        offers: dict[LayoutKey, LayoutOffer] = {}
        for cache_id, limits in reversed(list(self._list_plans())):
            if filtered := limits.filtered:
                key = cache_id, filtered.layout_id
                seconds = limits.segment_seconds - filtered.segment_seconds
                priority = (
                    (_PRIOR_RUN_COUNT + self._run_counts[key]) * seconds / filtered.segment_bytes
                )
                offers.setdefault(key, LayoutOffer(*key, filtered.layout, priority))
        return heapq.nlargest(_MAX_OFFER_COUNT, offers.values(), lambda offer: offer.priority)

    async def _send_offers(self, replica: str, offers: list[LayoutOffer]) -> tasks.LayoutStatus:
        """A replica that does not answer keeps the estimates as they are."""
        try:
            return await self._offer_layouts(replica, tasks.OfferLayouts(offers))
        except (RiverbendError, TimeoutError):
            return tasks.LayoutStatus(list(self.usable_keys), True)

    async def _map_layouts(self, replica: str, layouts: set[tuple[str, LayoutKey]]) -> None:
        for cache_id, layout_id in (key for name, key in layouts if name == replica):
            if selection := self._working_set.selections.get(replica, {}).get(cache_id):
                task = tasks.MapArrays(cache_id, selection.preferred_segments, (layout_id,))
                with contextlib.suppress(RiverbendError, TimeoutError):
                    await self._map_on_workers(replica, task)
