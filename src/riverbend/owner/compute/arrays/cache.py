"""A node's verified arrays in sealed memory. A chunk holds one array group of one segment.

Only nominal sizes, the start of a job and the leader's selection change what is loaded. In
particular a running job pins nothing, since its end would show its unpadded time.
"""

import asyncio
import collections
import itertools
import logging
import math
import resource
import socket
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping
from typing import NoReturn

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.filtered_loader import FilteredLoader
from riverbend.owner.compute.arrays.kept_chunks import MAX_KEPT_COUNT, KeptChunks, RecoveredChunk
from riverbend.owner.compute.arrays.load_padding import LoadPadding, create_mapping_padding
from riverbend.owner.compute.arrays.selection_file import (
    read_filtered_groups,
    read_selections,
    write_filtered_groups,
    write_selections,
)
from riverbend.owner.compute.memory_shares import (
    choose_data_bytes,
    choose_worker_count,
    limit_data_bytes,
    round_available_bytes,
)
from riverbend.owner.compute.tasks import ChunkKey
from riverbend.owner.snapshots import SnapshotStore
from riverbend.storage.array_groups import (
    ArrayGroup,
    count_nominal_bytes,
    list_part_segments,
)
from riverbend.storage.format import SnapshotError
from riverbend.storage.sealed_chunks import EXHAUSTION_ERRORS, SealedChunk, close_unused_chunks
from riverbend.storage.thresholds import is_small_snapshot
from riverbend.storage.tiles.chunks import derive_chunks
from riverbend.storage.tiles.filtered_layouts import MIN_LAYOUT_ID
from riverbend.storage.tiles.groups import count_segment_bytes, list_chunk_groups
from riverbend.system.configuration import NodeConfig
from riverbend.system.cores import count_cores
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError
from riverbend.system.futures import call_in_daemon_thread, complete_future
from riverbend.system.memory_limits import read_memory_bytes

_logger = logging.getLogger(__name__)
# A load from the page cache takes about half of its padded duration.
_LOAD_SECONDS, LOAD_SECONDS_PER_BYTE = 0.02, 1.2e-9
# Deriving tiles adds the time of loading this multiple of their nominal size, and of these sizes
# for the order of the base layout and for that of each index.
_DERIVATION_FACTOR, _BASE_LAYOUT_BYTES, _INDEX_LAYOUT_BYTES = 1, 200_000_000, 700_000_000
# The share of a segment's time for a small snapshot. Near the threshold, its first loads are late.
_SMALL_LOAD_SHARE = 1 / 4
# Verifying a chunk of the previous process takes this share of the time of a load.
_RECOVERY_SHARE = 1 / 4
# Those that no load has claimed are freed after this time.
_RECOVERY_SECONDS, _RECOVERY_POLL_SECONDS = 30.0, 0.1
# A cold node postpones the segments of other replicas for at most this time while it has rounds.
_MAX_POSTPONEMENT_SECONDS = 10.0
# Half of Linux's default vm.max_map_count.
_MAX_CHUNK_COUNT = 32_000
# A locked chunk takes two descriptors, and the node needs others for its connections and files.
_DESCRIPTORS_PER_CHUNK = 4
_REHASH_INTERVAL_SECONDS, _REHASH_BYTES_PER_SECOND = 2.0, 16e6
# The counts of uses are halved when one reaches this, so that old popularity fades.
_MAX_USE_COUNT = 4096

Load = asyncio.Future[SealedChunk]
# Chunks of one segment.
_Entries = dict[ChunkKey, tuple[Load, ArrayGroup]]


class ArrayCache:
    """on_damage gets the id of a snapshot whose file failed a load."""

    # Returns the socket of a new process that runs serve_tile_task.
    start_tile_writer: Callable[[], Awaitable[socket.socket]]

    def __init__(self, config: NodeConfig, snapshots: SnapshotStore) -> None:
        self.on_damage: Callable[[str], None] = lambda _: None
        self.on_eviction: Callable[[ChunkKey], None] = lambda _: None
        # Returns the memory that other programs leave to the workers and the chunks.
        self.measure_available_bytes: Callable[[], float] = lambda: math.inf
        # True from a start with more segments to derive than cores, to the padded end of the last.
        self.is_cold = True
        self.nominal_bytes = 0
        # The size of the loaded chunks, which is private.
        self.real_bytes = 0
        self._memory_bytes = read_memory_bytes()
        self._available_bytes = self._memory_bytes
        worker_count = config.worker_count or choose_worker_count(self._memory_bytes, count_cores())
        default_bytes = choose_data_bytes(self._memory_bytes, worker_count)
        self._configured_bytes = config.data_memory_bytes or default_bytes
        # This is lower while runs of plans with _plan_sizes need the memory.
        self._max_bytes = self._configured_bytes
        self._plan_sizes: frozenset[int] = frozenset()
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_count = min(descriptor_limit // _DESCRIPTORS_PER_CHUNK, _MAX_CHUNK_COUNT)
        self._snapshots = snapshots
        self._shares_cores = config.shares_cores
        self._padding = LoadPadding(
            _LOAD_SECONDS, LOAD_SECONDS_PER_BYTE, config.padding_directory / "loads"
        )
        self._closing_padding = create_mapping_padding(config)
        self._loads: dict[ChunkKey, Load] = {}
        # By CacheId and segment index: the groups in _loads, by number.
        self._groups: dict[tuple[str, int], dict[int, ArrayGroup]] = {}
        # The jobs that have read each tuple of groups, by CacheId.
        self._use_counts = collections.Counter[tuple[str, tuple[int, ...]]]()
        # Those of the last job. Beyond capacity, the next jobs read them too.
        self._last_segments: set[tuple[str, int]] = set()
        self._selections: Mapping[str, tasks.ArraySelection] = {}
        self._selection_directory = config.verification_directory
        self._has_leader_selected = False
        self._preloading: asyncio.Task[None] | None = None
        self._filtered_recovery: asyncio.Task[None] | None = None
        self._stored_filtered_groups: dict[tasks.LayoutKey, ArrayGroup] = {}
        self._thread_count = config.worker_count or count_cores()
        # A load holds this for its padded time.
        self._load_semaphore = asyncio.Semaphore(self._thread_count)
        self._load_tasks: set[asyncio.Task[None]] = set()
        self._has_chunks = asyncio.Event()
        self._kept_chunks = KeptChunks(config.verification_directory)
        self.filtered_loader = FilteredLoader(self, snapshots, self._padding, self._thread_count)
        snapshots.on_start = self._restore_selections

    def get_capacity(self) -> tasks.ArrayCapacity:
        """Return what the leader needs to know to place segments."""
        return tasks.ArrayCapacity(self._max_bytes, self._max_count, self._has_leader_selected)

    def get_selected_groups(self, cache_id: str) -> dict[int, ArrayGroup]:
        """Return the groups of a snapshot that the last leader selected, by number."""
        snapshot_id = tasks.get_snapshot_id(cache_id)
        if cache_id not in self._selections or not self._snapshots.has_snapshot(snapshot_id):
            return {}
        groups = list_chunk_groups(self._snapshots.get_manifest(snapshot_id).schema)
        numbers = self._selections[cache_id].array_groups
        # Otherwise stored arrays would stay selected beside the tiles after an upgrade.
        return {
            number: group
            for number, group in enumerate(groups)
            if number in numbers and group.layout_number is not None
        }

    def list_warnings(self) -> list[str]:
        """Say if scans have to load chunks again and again. No text may contain a size."""
        byte_count = chunk_count = 0
        for cache_id, selection in self._selections.items():
            groups = self.get_selected_groups(cache_id).values()
            byte_count += len(selection.preferred_segments) * count_nominal_bytes(groups)
            chunk_count += len(selection.preferred_segments) * len(groups)
        if byte_count > self._configured_bytes:
            remedy = "add memory or replicas, or raise data_memory_bytes"
        elif chunk_count > self._max_count:
            remedy = "add replicas, or raise the limit of open files"
        elif byte_count > self._max_bytes:
            remedy = "a large plan has part of that memory until its runs end"
        else:
            return []
        return [f"the data exceed this node's memory for them, so runs read the disk; {remedy}"]

    def is_cached(self, key: ChunkKey, load: Load) -> bool:
        """Tell whether load, a result of request_chunks, has not been evicted."""
        return self._loads.get(key) is load

    def request_chunks(self, task: tasks.Task) -> dict[ChunkKey, Load]:
        """Return the chunks of task. A scan's are loaded, even if they exceed the capacity."""
        if isinstance(task, tasks.MapArrays):
            keys = _list_keys(task.cache_id, task.segment_indexes, task.array_groups)
            return {key: load for key in keys if (load := self._loads.get(key)) and load.done()}
        if not isinstance(task, tasks.ComputePartials) or task.exact_parts or not task.array_groups:
            return {}
        cache_id, groups = tasks.get_cache_id(task), task.array_groups
        if not self._snapshots.has_snapshot(task.snapshot_id):
            raise UnavailableError(f"this replica lacks snapshot {task.snapshot_id}")
        segment_count = len(self._snapshots.get_manifest(task.snapshot_id).segments)
        segment_indexes = list_part_segments(segment_count, task.part_index, task.part_count)
        self._use_counts[cache_id, groups] += 1
        if self._use_counts[cache_id, groups] >= _MAX_USE_COUNT:
            halves = {key: count // 2 for key, count in self._use_counts.items()}
            self._use_counts = +collections.Counter(halves)
        keys = _list_keys(cache_id, segment_indexes, groups)
        self._last_segments = {key[:2] for key in keys}
        if missing := [key for key in keys if key not in self._loads]:
            loads = self._add_chunks(missing)
            if self.is_cold:
                # Otherwise the next plan would derive the same segments again.
                indexes = dict.fromkeys(key[1] for key in missing)
                others = _list_keys(cache_id, indexes, tuple(self.get_selected_groups(cache_id)))
                other_loads = self._add_chunks([key for key in others if key not in self._loads])
                self._omit_excess_loads(other_loads)
                loads = dict(sorted((loads | other_loads).items()))
            self._start_loads(loads)
            self._free_capacity(set(keys), may_evict_preferred=True)
        if task.filtered_layout_id:
            filtered_keys = _list_keys(cache_id, segment_indexes, (task.filtered_layout_id,))
            keys += filter(self.is_loaded, filtered_keys)
        return {key: self._loads[key] for key in keys}

    def has_selection(self, cache_id: str) -> bool:
        """Tell whether the last selections have any chunks of a snapshot."""
        return cache_id in self._selections

    def is_loaded(self, key: ChunkKey) -> bool:
        """Tell whether a chunk is in the cache, and past the padded end of its load."""
        return key in self._loads and self._loads[key].done()

    def is_loading(self) -> bool:
        """Tell whether a load, other than one of FilteredLoader, is before its padded end."""
        return bool(self._load_tasks)

    def list_filtered_keys(self) -> list[ChunkKey]:
        """Return the chunks of filtered layouts, the oldest first."""
        return [key for key in self._loads if key[2] >= MIN_LAYOUT_ID]

    def count_spare_capacity(self) -> tuple[int, int]:
        """Return the nominal bytes and the chunks that filtered layouts may take.

        That leaves room for all other tiles of the selected snapshots, read or not.
        """
        byte_count = chunk_count = 0
        for snapshot_id in map(tasks.get_snapshot_id, self._selections):
            if self._snapshots.has_snapshot(snapshot_id):
                manifest = self._snapshots.get_manifest(snapshot_id)
                byte_count += len(manifest.segments) * count_segment_bytes(manifest.schema)
                chunk_count += len(manifest.segments) * len(list_chunk_groups(manifest.schema))
        if self._shares_cores or not byte_count:
            return 0, 0
        filtered_keys = self.list_filtered_keys()
        byte_count = max(byte_count, self.nominal_bytes - self._count_bytes(filtered_keys))
        # The memory of a load or a derivation shows its real size and progress.
        if self.filtered_loader.is_at_rest():
            available_bytes = self.measure_available_bytes()
            self._available_bytes = round_available_bytes(self._memory_bytes, available_bytes)
        max_bytes = choose_data_bytes(self._available_bytes, self._thread_count)
        max_bytes = min(self._max_bytes, max_bytes)
        return max_bytes - byte_count, self._max_count - chunk_count

    def _count_bytes(self, keys: Iterable[ChunkKey]) -> int:
        return sum(count_nominal_bytes([self._groups[key[:2]][key[2]]]) for key in keys)

    def add_filtered_chunks(
        self,
        chunks: Mapping[ChunkKey, tuple[ArrayGroup, SealedChunk]],
        kept_keys: Collection[ChunkKey],
    ) -> None:
        """Add chunks at the padded end of their derivation, in place of others than kept_keys."""
        spare_bytes, spare_count = self.count_spare_capacity()
        for key, (group, chunk) in chunks.items():
            if key not in self._loads and self.has_selection(key[0]):
                self._add_chunk(key, group).set_result(chunk)
                self.real_bytes += chunk.size
                if len(self._loads) <= MAX_KEPT_COUNT:
                    self._kept_chunks.add_chunk(key, chunk)
        keys = self.list_filtered_keys()
        spare_bytes, spare_count = spare_bytes - self._count_bytes(keys), spare_count - len(keys)
        for key in keys:
            if key not in kept_keys and min(spare_bytes, spare_count) < 0:
                spare_bytes, spare_count = spare_bytes + self._count_bytes([key]), spare_count + 1
                self._evict_chunk(key)
        groups = {
            (key[0], key[2]): self._groups[key[:2]][key[2]] for key in keys if key in self._loads
        }
        if groups != self._stored_filtered_groups:
            self._stored_filtered_groups, directory = groups, self._selection_directory
            asyncio.get_running_loop().run_in_executor(
                None, write_filtered_groups, directory, groups
            )

    def select_arrays(self, call: tasks.SelectArrays, worker_count: int) -> bool:
        """Answer SelectArrays."""
        has_changed = (call.selections, call.plan_sizes) != (self._selections, self._plan_sizes)
        if call.plan_sizes != self._plan_sizes:
            sizes = self._memory_bytes, self.measure_available_bytes(), worker_count
            max_bytes = min(limit_data_bytes(*sizes, call.plan_sizes), self._configured_bytes)
            self._max_bytes, self._plan_sizes = int(max_bytes), call.plan_sizes
            self.filtered_loader.interrupt_derivations()
        self._has_leader_selected = True
        if has_changed:
            arguments = self._selection_directory, call.selections
            asyncio.get_running_loop().run_in_executor(None, write_selections, *arguments)
        if has_changed or not self._preloading:
            self._selections = call.selections
            if self._preloading:
                self._preloading.cancel()
            self._preloading = asyncio.create_task(self._preload_chunks())
        if is_done := self._preloading.done():
            # The next call restores what has been evicted by then.
            self._preloading = None
        return is_done

    def _restore_selections(self) -> None:
        """Load what the previous process held, while the group starts and elects a leader."""
        if not self._has_leader_selected:
            selections = read_selections(self._selection_directory).items()
            self._selections = {key: item for key, item in selections if self._is_valid(key, item)}
            self._selections = {
                cache_id: item._replace(array_groups=tuple(groups))
                for cache_id, item in self._selections.items()
                if (groups := self.get_selected_groups(cache_id))
            }
            self._preloading = asyncio.create_task(self._preload_chunks())
        filtered_groups = read_filtered_groups(self._selection_directory)
        filtered, keys = dict[ChunkKey, ArrayGroup](), list[ChunkKey]()
        for cache_id, (numbers, preferred, others) in self._selections.items():
            keys += _list_keys(cache_id, (*preferred, *others), numbers)
            own_groups = {x[1]: item for x, item in filtered_groups.items() if x[0] == cache_id}
            for key in _list_keys(cache_id, preferred, tuple(own_groups)):
                filtered[key] = own_groups[key[2]]
        self._kept_chunks.discard_unclaimed([*keys, *filtered])
        missing = itertools.filterfalse(self._kept_chunks.has_unclaimed_chunk, keys)
        self.is_cold &= len({key[:2] for key in missing}) > self._thread_count
        if filtered:
            self._filtered_recovery = asyncio.create_task(self._recover_filtered_chunks(filtered))
        asyncio.get_running_loop().call_later(
            _RECOVERY_SECONDS, self._kept_chunks.discard_unclaimed
        )

    async def _recover_filtered_chunks(self, groups: Mapping[ChunkKey, ArrayGroup]) -> None:
        """Verify the kept chunks among groups, after the other tiles, for which runs wait."""
        await asyncio.sleep(_RECOVERY_POLL_SECONDS)
        while self._load_tasks:
            await asyncio.sleep(_RECOVERY_POLL_SECONDS)
        keys = [key for key in groups if self.has_selection(key[0]) and key not in self._loads]
        keys = list(filter(self._kept_chunks.has_unclaimed_chunk, keys))
        self._start_loads({key: self._add_chunk(key, groups[key]) for key in keys})
        self._free_capacity((), may_evict_preferred=False)

    def _is_valid(self, cache_id: str, selection: tasks.ArraySelection) -> bool:
        if not self._snapshots.has_snapshot(snapshot_id := tasks.get_snapshot_id(cache_id)):
            return False
        manifest = self._snapshots.get_manifest(snapshot_id)
        last_index = max((*selection.preferred_segments, *selection.other_segments), default=0)
        has_groups = max(selection.array_groups) < len(list_chunk_groups(manifest.schema))
        return has_groups and last_index < len(manifest.segments)

    def discard_snapshot(self, id_prefix: str) -> None:
        """Evict the chunks of a deleted snapshot's id, or of a replaced import's CacheId."""
        self.filtered_loader.interrupt_derivations()
        for key in [key for key in self._loads if key[0].startswith(id_prefix)]:
            self._evict_chunk(key)

    async def rehash_chunks(self) -> NoReturn:
        """Verify the chunks again and again, and evict one that faulty memory has changed.

        Also evict stored arrays that no selection has, such as those of a leader before 0.6.
        """
        while True:
            await self._has_chunks.wait()
            await asyncio.sleep(_REHASH_INTERVAL_SECONDS)
            await asyncio.to_thread(close_unused_chunks)
            for key in list(self._loads):
                if key in self._loads and self._loads[key].done():
                    byte_count = count_nominal_bytes([self._groups[key[:2]][key[2]]])
                    if self._is_superseded(key):
                        self._evict_chunk(key)
                        await asyncio.to_thread(close_unused_chunks)
                        continue
                    await self._rehash_chunk(key)
                    seconds = byte_count / _REHASH_BYTES_PER_SECOND
                    await asyncio.sleep(max(seconds, _REHASH_INTERVAL_SECONDS))

    def _is_superseded(self, key: ChunkKey) -> bool:
        is_stored = self._groups[key[:2]][key[2]].layout_number is None
        selection = self._selections.get(key[0])
        return bool(is_stored and selection and key[2] not in selection.array_groups)

    async def _rehash_chunk(self, key: ChunkKey) -> None:
        def rehash_chunk() -> None:
            close_unused_chunks()
            load.result().verify_content()

        load = self._loads[key]
        try:
            await asyncio.to_thread(rehash_chunk)
        except (SnapshotError, OSError):
            if self.is_cached(key, load):
                self._evict_chunk(key)

    async def _preload_chunks(self) -> None:
        async def preload_segments(segments: Iterator[list[ChunkKey]], may_evict: bool) -> None:
            for keys in segments:
                # Otherwise each new plan would start another derivation of the same segment.
                if pending := [x for key in keys if (x := self._loads.get(key)) and not x.done()]:
                    await asyncio.wait(pending)
                if self._snapshots.has_snapshot(tasks.get_snapshot_id(keys[0][0])):
                    loads = self._add_chunks([key for key in keys if key not in self._loads])
                    if may_evict:
                        self._free_capacity(keys, may_evict_preferred=False)
                    self._omit_excess_loads(loads)
                    self._start_loads(loads)
                    if pending := [self._loads[key] for key in keys if key in self._loads]:
                        await asyncio.wait(pending)

        if self._plan_sizes:
            await self._shrink_to_capacity()
        for is_preferred in (True, False):
            segments = (
                _list_keys(cache_id, [index], item.array_groups)
                for cache_id, item in self._selections.items()
                for index in (item.preferred_segments if is_preferred else item.other_segments)
            )
            lanes = (preload_segments(segments, is_preferred) for _ in range(self._thread_count))
            await asyncio.gather(*lanes)
            if is_preferred and any(item.other_segments for item in self._selections.values()):
                await self._wait_for_rounds()
        self.is_cold = False

    async def _wait_for_rounds(self) -> None:
        """Leave a cold node's cores to the runs that have waited for its preferred segments."""
        deadline = time.monotonic() + _MAX_POSTPONEMENT_SECONDS
        while self.is_cold and not self.filtered_loader.is_at_rest():
            if time.monotonic() >= deadline:
                return
            await asyncio.sleep(_RECOVERY_POLL_SECONDS)

    def _omit_excess_loads(self, loads: dict[ChunkKey, Load]) -> None:
        """Remove the last of loads, which have not started, until the chunks fit the capacity."""
        while loads and self._is_over_capacity():
            self._evict_chunk(loads.popitem()[0])

    async def _shrink_to_capacity(self) -> None:
        """Evict chunks and close them, in a time that follows from their nominal size."""
        start_time, byte_count = time.monotonic(), self.nominal_bytes
        self._free_capacity((), may_evict_preferred=True)
        if byte_count := byte_count - self.nominal_bytes:
            await asyncio.to_thread(close_unused_chunks)
            seconds = self._closing_padding.pad_duration(byte_count, time.monotonic() - start_time)
            await asyncio.sleep(start_time + seconds - time.monotonic())

    def _is_over_capacity(self) -> bool:
        return self.nominal_bytes > self._max_bytes or len(self._loads) > self._max_count

    def _free_capacity(self, kept_keys: Collection[ChunkKey], may_evict_preferred: bool) -> None:
        """Evict other replicas' segments, and then the least used groups, last segment first.

        Scans are cyclic, so evicting the least recently used chunk would make every one miss.
        The segments of the last job go last. Filtered layouts go first, the newest first.
        """
        if not self._is_over_capacity():
            return
        for key in reversed(self.list_filtered_keys()):
            self._evict_chunk(key)
            if not self._is_over_capacity():
                return
        preferred_keys = {
            key
            for cache_id, item in self._selections.items()
            for key in _list_keys(cache_id, item.preferred_segments, item.array_groups)
        }
        counts = collections.Counter[tuple[str, int]]()
        for (cache_id, groups), count in self._use_counts.items():
            counts.update({(cache_id, number): count for number in groups})
        keys = [key for key in self._loads if key not in kept_keys]
        keys.sort(key=lambda key: (counts[key[0], key[2]], -key[1]))
        keys.sort(
            key=lambda key: (
                may_evict_preferred and key[:2] in self._last_segments,
                key in preferred_keys,
            )
        )
        for key in keys:
            if not self._is_over_capacity() or (key in preferred_keys and not may_evict_preferred):
                break
            self._evict_chunk(key)

    def _add_chunks(self, keys: list[ChunkKey]) -> dict[ChunkKey, Load]:
        """Account for chunks of one snapshot, and return their loads, which have not started."""
        if not keys:
            return {}
        manifest = self._snapshots.get_manifest(tasks.get_snapshot_id(keys[0][0]))
        groups = list_chunk_groups(manifest.schema)
        if (number := max(key[2] for key in keys)) >= len(groups):
            raise InvalidRequestError(f"array group {number} is not below {len(groups)}")
        self.filtered_loader.interrupt_derivations()
        return {key: self._add_chunk(key, groups[key[2]]) for key in keys}

    def _add_chunk(self, key: ChunkKey, group: ArrayGroup) -> Load:
        self._set_group(key, group)
        self._loads[key] = asyncio.get_running_loop().create_future()
        self._has_chunks.set()
        return self._loads[key]

    def _evict_chunk(self, key: ChunkKey) -> None:
        if (load := self._loads.pop(key)).done() and not load.exception():
            self.real_bytes -= load.result().size
        self._set_group(key, None)
        self._kept_chunks.remove_chunk(key)
        self.on_eviction(key)

    def _set_group(self, key: ChunkKey, group: ArrayGroup | None) -> None:
        groups = self._groups.pop(key[:2], {})
        self.nominal_bytes -= count_nominal_bytes(groups.values())
        if group:
            groups[key[2]] = group
        else:
            del groups[key[2]]
        if groups:
            self._groups[key[:2]] = groups
            self.nominal_bytes += count_nominal_bytes(groups.values())

    def _start_loads(self, loads: dict[ChunkKey, Load]) -> None:
        """Load the segments in order, as many at once as the node has cores."""

        async def load_in_turn(entries: _Entries) -> None:
            async with self._load_semaphore:
                if recovered := self._kept_chunks.claim_chunks(filter(self._loads.get, entries)):
                    await self._recover_chunks({key: entries[key] for key in recovered}, recovered)
                # Only FilteredLoader derives a filtered layout.
                for key, (load, _) in entries.items():
                    if key[2] >= MIN_LAYOUT_ID and not load.done():
                        if self.is_cached(key, load):
                            self._evict_chunk(key)
                        load.cancel()
                if entries := {key: item for key, item in entries.items() if not item[0].done()}:
                    await self._load_segment(entries)

        for segment, keys in itertools.groupby(loads, lambda key: key[:2]):
            entries = {key: (loads[key], self._groups[segment][key[2]]) for key in keys}
            self._load_tasks.add(task := asyncio.create_task(load_in_turn(entries)))
            task.add_done_callback(self._load_tasks.remove)

    async def _recover_chunks(
        self, entries: _Entries, recovered: dict[ChunkKey, RecoveredChunk]
    ) -> None:
        """Complete the loads of entries, unless faulty memory or swap has changed a chunk."""

        def verify_chunks() -> tuple[list[SealedChunk], float]:
            chunks = [SealedChunk(item.descriptor) for item in recovered.values()]
            for chunk, item in zip(chunks, recovered.values(), strict=True):
                chunk.seal([item.get_range()])
            return chunks, time.thread_time()

        byte_count = count_nominal_bytes(group for _, group in entries.values()) * _RECOVERY_SHARE
        try:
            await self._complete_loads(
                entries, int(byte_count), lambda: call_in_daemon_thread(verify_chunks)
            )
        except (OSError, SnapshotError):
            for key in entries:
                self._kept_chunks.remove_chunk(key)

    async def _load_segment(self, entries: _Entries) -> None:
        # Stored groups have the lower numbers.
        entries = dict(sorted(entries.items()))
        (cache_id, index, _), groups = next(iter(entries)), [g for _, g in entries.values()]
        stored_groups = [group for group in groups if group.layout_number is None]
        tile_groups = groups[len(stored_groups) :]
        snapshot_id = tasks.get_snapshot_id(cache_id)

        def read_chunks(stream: socket.socket | None) -> tuple[list[SealedChunk], float]:
            close_unused_chunks()
            source = snapshot_id, index
            chunks = self._snapshots.load_chunks(*source, stored_groups) if stored_groups else []
            task = self._snapshots.describe_tiles(*source, tile_groups)
            tiles, seconds = derive_chunks(stream, task) if stream else ([], 0)
            return chunks + tiles, seconds + time.thread_time()

        async def read_in_thread() -> tuple[list[SealedChunk], float]:
            stream = await self.start_tile_writer() if tile_groups else None
            return await call_in_daemon_thread(lambda: read_chunks(stream))

        try:
            byte_count = count_load_bytes(groups)
            if tile_groups and self._is_small(cache_id):
                byte_count = int(byte_count * _SMALL_LOAD_SHARE)
            await self._complete_loads(entries, byte_count, read_in_thread)
        except Exception as cause:
            error = self.report_failure(snapshot_id, cause)
            for key, (load, _) in entries.items():
                complete_future(load, None, error)
                if self.is_cached(key, load):
                    self._evict_chunk(key)

    def _is_small(self, cache_id: str) -> bool:
        snapshot_id = tasks.get_snapshot_id(cache_id)
        is_known = self._snapshots.has_snapshot(snapshot_id)
        return is_known and is_small_snapshot(self._snapshots.get_manifest(snapshot_id))

    async def _complete_loads(
        self,
        entries: _Entries,
        byte_count: int,
        read_chunks: Callable[[], Awaitable[tuple[list[SealedChunk], float]]],
    ) -> None:
        """Complete entries at the padded end of read_chunks, which also returns its CPU time."""
        start_time = time.monotonic()
        chunks, cpu_seconds = await read_chunks()
        seconds = cpu_seconds if self._shares_cores else time.monotonic() - start_time
        end_time = start_time + self._padding.pad_duration(byte_count, seconds)
        await asyncio.sleep(end_time - time.monotonic())
        # The tiles of a small snapshot are derived faster than a node starts.
        is_kept = not self._is_small(next(iter(entries))[0])
        for (key, (load, group)), chunk in zip(entries.items(), chunks, strict=True):
            if self.is_cached(key, load):
                self.real_bytes += chunk.size
                if is_kept and group.layout_number is not None:
                    self._kept_chunks.add_chunk(key, chunk)
            complete_future(load, chunk)

    def report_failure(self, snapshot_id: str, cause: Exception) -> RiverbendError:
        """Log why a load failed, call on_damage if that is why, and return the error for jobs."""
        number = getattr(cause, "errno", None)
        _logger.error("a load failed", extra={"cause": type(cause).__name__, "errno": number})
        is_read_error = isinstance(cause, OSError) and cause.errno not in EXHAUSTION_ERRORS
        if is_read_error or isinstance(cause, SnapshotError):
            self.on_damage(snapshot_id)
        return UnavailableError(f"cannot load snapshot {snapshot_id}: {type(cause).__name__}")


def _list_keys(cache_id: str, indexes: Iterable[int], groups: tuple[int, ...]) -> list[ChunkKey]:
    return [(cache_id, index, number) for index in indexes for number in groups]


def count_load_bytes(groups: Collection[ArrayGroup]) -> int:
    """Return the nominal size of stored arrays whose load takes as long as that of groups."""
    tile_groups = [group for group in groups if group.layout_number is not None]
    byte_count = count_nominal_bytes(groups) + _DERIVATION_FACTOR * count_nominal_bytes(tile_groups)
    numbers = {group.layout_number for group in tile_groups}
    return byte_count + sum(_INDEX_LAYOUT_BYTES if x else _BASE_LAYOUT_BYTES for x in numbers)
