"""Derives a node's filtered layouts while it is idle, in memory that no other tiles can need.

What it derives and when follows from the leader's offers, nominal sizes, padded times and the start
times of rounds. A round ends every derivation that is not past its padded end, finished or not. So
no scan waits for one, or runs beside one.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from riverbend.node.children import kill_helper
from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.load_padding import LoadPadding
from riverbend.owner.compute.tasks import ChunkKey, LayoutKey, LayoutOffer
from riverbend.owner.snapshots import SnapshotStore
from riverbend.storage.array_groups import ArrayGroup, count_nominal_bytes
from riverbend.storage.checksums import CheckedRange
from riverbend.storage.sealed_chunks import SealedChunk, close_unused_chunks
from riverbend.storage.tiles.chunks import fill_chunks
from riverbend.system.futures import call_in_daemon_thread

if TYPE_CHECKING:
    from riverbend.owner.compute.arrays.cache import ArrayCache

# No derivation starts for this long after a round's padded end, or the start of a load.
IDLE_SECONDS = 1.0
# A layout whose derivation has failed is left out for this long.
_RETRY_SECONDS = 600.0
# A layout that is in memory counts at this multiple of its priority, so that few are replaced.
_RESIDENCE_FACTOR = 2
# A derivation is padded like a load of the first size, plus the second for each copy of the rows,
# plus this multiple of its own nominal size.
_FILTER_BYTES, _COPY_BYTES, _SIZE_FACTOR = 300_000_000, 400_000_000, 5
# Its chunk is then sealed and verified, which is padded like a load of this multiple of that size.
_SEALING_FACTOR = 2


class FilteredLoader:
    """The chunks are in cache, which evicts them before any other. padding is that of its loads."""

    def __init__(
        self, cache: "ArrayCache", snapshots: SnapshotStore, padding: LoadPadding, core_count: int
    ) -> None:
        self._cache, self._snapshots, self._padding = cache, snapshots, padding
        self._core_count = core_count
        self._idle_time, self._is_suspended = -math.inf, False
        self._derivation: asyncio.Task[None] | None = None
        self._retry_times: dict[LayoutKey, float] = {}

    def interrupt_derivations(self) -> None:
        """Discard the running derivations, and start none for IDLE_SECONDS."""
        self._idle_time = time.monotonic() + IDLE_SECONDS
        if self._derivation:
            self._derivation.cancel()
            self._derivation = None

    def suspend_derivations(self) -> None:
        """Derive nothing until resume_derivations, whose time has to be public."""
        self.interrupt_derivations()
        self._is_suspended = True

    def resume_derivations(self) -> None:
        """Allow derivations again after IDLE_SECONDS."""
        self.interrupt_derivations()
        self._is_suspended = False

    def select_layouts(self, call: tasks.OfferLayouts) -> tasks.LayoutStatus:
        """Answer OfferLayouts. The leader repeats the call until no chunk is missing."""
        now, cache = time.monotonic(), self._cache
        self._retry_times = {key: end for key, end in self._retry_times.items() if end > now}
        offers = {
            key: offer
            for offer in call.offers
            if self._snapshots.has_snapshot(tasks.get_snapshot_id(offer.cache_id))
            and (key := (offer.cache_id, offer.layout_id)) not in self._retry_times
        }
        loaded_keys = set(cache.list_filtered_keys())
        selected = self._fit_offers(list(offers.values()), loaded_keys)
        missing = [
            (x, key) for x in selected for key in self._list_keys(x) if key not in loaded_keys
        ]
        is_idle = now >= self._idle_time and not (self._is_suspended or cache.is_loading())
        if missing and is_idle and (not self._derivation or self._derivation.done()):
            kept_keys = {key for offer in selected for key in self._list_keys(offer)}
            self._derivation = asyncio.create_task(self._derive_chunks(iter(missing), kept_keys))
        ready = [key for key, x in offers.items() if loaded_keys.issuperset(self._list_keys(x))]
        # A snapshot has no spare capacity before its first SelectArrays.
        is_selected = all(map(cache.has_selection, {cache_id for cache_id, _ in offers}))
        return tasks.LayoutStatus(ready, is_selected and not missing)

    def _fit_offers(
        self, offers: Sequence[LayoutOffer], loaded_keys: set[ChunkKey]
    ) -> list[LayoutOffer]:
        """Return the offers that fit, by descending priority."""

        def get_priority(offer: LayoutOffer) -> float:
            is_resident = (offer.cache_id, 0, offer.layout_id) in loaded_keys
            return offer.priority * (_RESIDENCE_FACTOR if is_resident else 1)

        (spare_bytes, spare_count), selected = self._cache.count_spare_capacity(), []
        for offer in sorted(offers, key=get_priority, reverse=True):
            count = len(self._list_keys(offer))
            byte_count = count * count_nominal_bytes([self._create_group(offer)])
            if byte_count <= spare_bytes and count <= spare_count:
                spare_bytes, spare_count = spare_bytes - byte_count, spare_count - count
                selected.append(offer)
        return selected

    def _list_keys(self, offer: LayoutOffer) -> list[ChunkKey]:
        manifest = self._snapshots.get_manifest(tasks.get_snapshot_id(offer.cache_id))
        return [(offer.cache_id, index, offer.layout_id) for index in range(len(manifest.segments))]

    def _create_group(self, offer: LayoutOffer) -> ArrayGroup:
        manifest = self._snapshots.get_manifest(tasks.get_snapshot_id(offer.cache_id))
        return offer.layout.create_group(manifest.schema)

    async def _derive_chunks(
        self, missing: Iterator[tuple[LayoutOffer, ChunkKey]], kept_keys: set[ChunkKey]
    ) -> None:
        async def derive_in_turn() -> None:
            for offer, key in missing:
                try:
                    if (offer.cache_id, offer.layout_id) not in self._retry_times:
                        await self._derive_chunk(offer, key, kept_keys)
                except Exception as error:
                    retry_time = time.monotonic() + _RETRY_SECONDS
                    self._retry_times[offer.cache_id, offer.layout_id] = retry_time
                    self._cache.report_failure(tasks.get_snapshot_id(offer.cache_id), error)

        await asyncio.gather(*(derive_in_turn() for _ in range(self._core_count)))

    async def _derive_chunk(
        self, offer: LayoutOffer, key: ChunkKey, kept_keys: set[ChunkKey]
    ) -> None:
        group, start_time = self._create_group(offer), time.monotonic()
        task = self._snapshots.describe_tiles(tasks.get_snapshot_id(key[0]), key[1], [group])
        task = replace(task, filtered_layout=offer.layout)
        byte_count = _FILTER_BYTES + _COPY_BYTES * offer.layout.copy_count
        byte_count += _SIZE_FACTOR * count_nominal_bytes([group])

        stream = await self._cache.start_tile_writer()
        # The thread closes stream.
        with stream.dup() as duplicate, contextlib.ExitStack() as stack:
            stack.callback(kill_helper, duplicate)
            try:
                [chunk], result = await call_in_daemon_thread(lambda: fill_chunks(stream, task))
            finally:
                # An interrupted derivation can be late too.
                seconds = self._padding.pad_duration(byte_count, time.monotonic() - start_time)
            await asyncio.sleep(start_time + seconds - time.monotonic())
        # A round that interrupted this could time it again and again.
        await asyncio.shield(self._seal_chunk(key, group, chunk, result.ranges, kept_keys))

    async def _seal_chunk(
        self,
        key: ChunkKey,
        group: ArrayGroup,
        chunk: SealedChunk,
        ranges: Sequence[CheckedRange],
        kept_keys: set[ChunkKey],
    ) -> None:
        def seal_chunk() -> None:
            close_unused_chunks()
            chunk.seal(ranges)

        start_time = time.monotonic()
        await call_in_daemon_thread(seal_chunk)
        seconds = time.monotonic() - start_time
        seconds = self._padding.pad_duration(
            _SEALING_FACTOR * count_nominal_bytes([group]), seconds
        )
        await asyncio.sleep(start_time + seconds - time.monotonic())
        self._cache.add_filtered_chunk(key, group, chunk, kept_keys)
