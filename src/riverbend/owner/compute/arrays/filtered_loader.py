"""Derives a node's filtered layouts while it is idle, in memory that no other tiles can need.

What it derives and when follows from the leader's offers, nominal sizes, padded times and the start
times of rounds. A round ends every derivation that is not past its padded end, finished or not. So
no scan waits for one, or runs beside one.
"""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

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
from riverbend.storage.tiles.filtered_layouts import FilteredLayout
from riverbend.system.errors import RiverbendError
from riverbend.system.futures import call_in_daemon_thread

# No derivation starts for this long after a round's padded end, or the start of a load.
IDLE_SECONDS = 1.0
# A layout whose derivation has failed is left out for this long.
_RETRY_SECONDS = 600.0
# A layout that is in memory counts at this multiple of its priority, so that few are replaced.
_RESIDENCE_FACTOR = 2
# A process is padded like a load of the first size, plus the second for each layout, plus this
# multiple of their nominal sizes. That covers most batches, whose filters keep a third of the rows.
_PROCESS_BYTES, _LAYOUT_BYTES, _SIZE_FACTOR = 700_000_000, 80_000_000, 4
# A larger batch would need a longer pause between runs, and a size class of its own in the padding.
_MAX_BATCH_BYTES = 3_000_000_000
# The chunks are then sealed and verified, which is padded like a load of this share of their size.
_SEALING_SHARE = 1 / 2


class _Entry(NamedTuple):
    key: ChunkKey
    layout: FilteredLayout
    group: ArrayGroup


# Chunks of one segment.
_Batch = list[_Entry]


def _count_load_bytes(batch: _Batch) -> int:
    byte_count = count_nominal_bytes(entry.group for entry in batch)
    return _PROCESS_BYTES + _LAYOUT_BYTES * len(batch) + _SIZE_FACTOR * byte_count


class ChunkCache(Protocol):
    """The part of ArrayCache that a FilteredLoader uses."""

    start_tile_writer: Callable[[], Awaitable[socket.socket]]

    def has_selection(self, cache_id: str) -> bool:
        """See ArrayCache."""

    def is_loaded(self, key: ChunkKey) -> bool:
        """See ArrayCache."""

    def is_loading(self) -> bool:
        """See ArrayCache."""

    def list_filtered_keys(self) -> list[ChunkKey]:
        """See ArrayCache."""

    def count_spare_capacity(self) -> tuple[int, int]:
        """See ArrayCache."""

    def add_filtered_chunks(
        self,
        chunks: Mapping[ChunkKey, tuple[ArrayGroup, SealedChunk]],
        kept_keys: Collection[ChunkKey],
    ) -> None:
        """See ArrayCache."""

    def report_failure(self, snapshot_id: str, cause: Exception) -> RiverbendError:
        """See ArrayCache."""


class FilteredLoader:
    """The chunks are in cache, which evicts them before any other. padding is that of its loads."""

    def __init__(
        self, cache: ChunkCache, snapshots: SnapshotStore, padding: LoadPadding, core_count: int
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

    def is_at_rest(self) -> bool:
        """Tell whether no load runs, and no round or derivation has for IDLE_SECONDS."""
        is_deriving = self._derivation and not self._derivation.done()
        is_busy = is_deriving or self._is_suspended or self._cache.is_loading()
        return not is_busy and time.monotonic() >= self._idle_time

    def select_layouts(self, call: tasks.OfferLayouts) -> tasks.LayoutStatus:
        """Answer OfferLayouts. The leader repeats the call until no chunk is missing."""
        now, cache, was_at_rest = time.monotonic(), self._cache, self.is_at_rest()
        self._retry_times = {key: end for key, end in self._retry_times.items() if end > now}
        offers = {
            key: offer
            for offer in call.offers
            if self._snapshots.has_snapshot(tasks.get_snapshot_id(offer.cache_id))
            and (key := (offer.cache_id, offer.layout_id)) not in self._retry_times
        }
        loaded_keys = set(filter(cache.is_loaded, cache.list_filtered_keys()))
        selected = self._fit_offers(list(offers.values()), loaded_keys)
        kept_keys = {key for offer in selected for key in self._list_keys(offer)}
        is_missing = not loaded_keys.issuperset(kept_keys)
        if is_missing and was_at_rest:
            batches = iter(self._list_batches(selected, loaded_keys))
            self._derivation = asyncio.create_task(self._derive_batches(batches, kept_keys))
        ready = [key for key, x in offers.items() if loaded_keys.issuperset(self._list_keys(x))]
        # A snapshot has no spare capacity before its first SelectArrays.
        is_selected = all(map(cache.has_selection, {cache_id for cache_id, _ in offers}))
        return tasks.LayoutStatus(ready, is_selected and not is_missing)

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

    def _list_batches(self, offers: list[LayoutOffer], loaded_keys: set[ChunkKey]) -> list[_Batch]:
        """Divide the missing chunks among processes, each of which reads one segment once."""
        batches, open_batches = list[_Batch](), dict[tuple[str, int], _Batch]()
        for offer in offers:
            group = self._create_group(offer)
            for key in self._list_keys(offer):
                if key in loaded_keys:
                    continue
                batch, entry = open_batches.get(key[:2]), _Entry(key, offer.layout, group)
                if not batch or _count_load_bytes([*batch, entry]) > _MAX_BATCH_BYTES:
                    batches.append(batch := [])
                    open_batches[key[:2]] = batch
                batch.append(entry)
        return batches

    async def _derive_batches(self, batches: Iterator[_Batch], kept_keys: set[ChunkKey]) -> None:
        async def derive_in_turn() -> None:
            for batch in batches:
                layout_keys = [(entry.key[0], entry.key[2]) for entry in batch]
                try:
                    if self._retry_times.keys().isdisjoint(layout_keys):
                        await self._derive_batch(batch, kept_keys)
                except Exception as error:
                    retry_time = time.monotonic() + _RETRY_SECONDS
                    self._retry_times |= dict.fromkeys(layout_keys, retry_time)
                    self._cache.report_failure(tasks.get_snapshot_id(layout_keys[0][0]), error)

        await asyncio.gather(*(derive_in_turn() for _ in range(self._core_count)))
        self._idle_time = time.monotonic() + IDLE_SECONDS

    async def _derive_batch(self, batch: _Batch, kept_keys: set[ChunkKey]) -> None:
        (cache_id, index, _), start_time = batch[0].key, time.monotonic()
        groups = [entry.group for entry in batch]
        task = self._snapshots.describe_tiles(tasks.get_snapshot_id(cache_id), index, groups)
        task = replace(task, filtered_layouts=[entry.layout for entry in batch])
        stream = await self._cache.start_tile_writer()
        # The thread closes stream.
        with stream.dup() as duplicate, contextlib.ExitStack() as stack:
            stack.callback(kill_helper, duplicate)
            try:
                chunks, result = await call_in_daemon_thread(lambda: fill_chunks(stream, task))
            finally:
                # An interrupted derivation can be late too.
                end_time = self._pad_load(_count_load_bytes(batch), start_time)
            await asyncio.sleep(end_time - time.monotonic())
        # A round that interrupted this could time it again and again.
        await asyncio.shield(self._seal_chunks(batch, chunks, result.ranges, kept_keys))

    def _pad_load(self, byte_count: int, start_time: float) -> float:
        """Return the padded end of a load that ends now."""
        return start_time + self._padding.pad_duration(byte_count, time.monotonic() - start_time)

    async def _seal_chunks(
        self,
        batch: _Batch,
        chunks: Sequence[SealedChunk],
        ranges: Sequence[CheckedRange],
        kept_keys: set[ChunkKey],
    ) -> None:
        def seal_chunks() -> None:
            close_unused_chunks()
            for chunk, checked_range in zip(chunks, ranges, strict=True):
                chunk.seal([checked_range])

        start_time, byte_count = time.monotonic(), count_nominal_bytes(x.group for x in batch)
        await call_in_daemon_thread(seal_chunks)
        end_time = self._pad_load(int(_SEALING_SHARE * byte_count), start_time)
        await asyncio.sleep(end_time - time.monotonic())
        pairs = zip(batch, chunks, strict=True)
        self._cache.add_filtered_chunks({x.key: (x.group, chunk) for x, chunk in pairs}, kept_keys)
