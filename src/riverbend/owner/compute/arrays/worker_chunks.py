"""A worker's snapshots, which consist of the sealed chunks that its node has sent."""

import collections
import os
import socket
import time
import weakref
from collections.abc import Callable
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.load_padding import create_mapping_padding
from riverbend.storage.array_groups import ArrayGroup, count_nominal_bytes
from riverbend.storage.sealed_chunks import map_chunk
from riverbend.storage.snapshot import Snapshot, read_manifest
from riverbend.storage.tiles.filtered_layouts import MIN_LAYOUT_ID
from riverbend.storage.tiles.groups import list_chunk_groups
from riverbend.system.configuration import NodeConfig
from riverbend.system.processes import receive_descriptors


class _MappedChunk(NamedTuple):
    snapshot: Snapshot
    group: ArrayGroup
    detach_arrays: Callable[[], None]


class WorkerChunks:
    """A snapshot stays open while it has a mapped chunk, or a caller refers to it."""

    def __init__(self, config: NodeConfig, channel: socket.socket) -> None:
        # A nominal size.
        self.mapped_bytes = 0
        # The third items of the mapped chunks' keys.
        self.mapped_numbers: set[int] = set()
        self._config = config
        self._channel = channel
        self._padding = create_mapping_padding(config)
        self._snapshots = weakref.WeakValueDictionary[str, Snapshot]()
        self._mapped_chunks: dict[tasks.ChunkKey, _MappedChunk] = {}
        # The descriptor of each chunk that has to be mapped, or None if it has to be unmapped.
        self._changes: dict[tasks.ChunkKey, int | None] = {}

    def open_snapshot(self, cache_id: str) -> Snapshot:
        """Return a snapshot, which has only the arrays of the mapped chunks."""
        if (snapshot := self._snapshots.get(cache_id)) is None:
            path = self._config.snapshot_directory / tasks.get_snapshot_id(cache_id)
            snapshot = self._snapshots[cache_id] = Snapshot(path, *read_manifest(path))
        return snapshot

    def update_chunks(self, assignment: tasks.Assignment) -> None:
        """Map and unmap chunks, in a time that follows from their nominal size.

        After an exception, the next call also completes this one.
        """
        descriptors = receive_descriptors(self._channel, len(assignment.added_chunks))
        changes: dict[tasks.ChunkKey, int | None] = dict.fromkeys(assignment.removed_chunks)
        changes.update(zip(assignment.added_chunks, descriptors, strict=True))
        self._discard_changes(list(changes))
        self._changes |= changes
        if self._changes:
            start_time, cpu_time = time.monotonic(), time.thread_time()
            byte_count = self._apply_changes()
            seconds = time.monotonic() - start_time
            if self._config.shares_cores:
                seconds = time.thread_time() - cpu_time
            end_time = start_time + self._padding.pad_duration(byte_count, seconds)
            time.sleep(max(end_time - time.monotonic(), 0))

    def _apply_changes(self) -> int:
        """Return the nominal size of the changes."""
        groups = collections.defaultdict[tuple[Snapshot, int], list[ArrayGroup]](list)
        for key, descriptor in list(self._changes.items()):
            if chunk := self._mapped_chunks.pop(key, None):
                chunk.detach_arrays()
                groups[chunk.snapshot, key[1]].append(chunk.group)
            if descriptor is not None:
                chunk = self._mapped_chunks[key] = self._map_chunk(key, descriptor)
                groups[chunk.snapshot, key[1]].append(chunk.group)
            self._discard_changes([key])
        self.mapped_numbers = {key[2] for key in self._mapped_chunks}
        self.mapped_bytes = count_nominal_bytes(item.group for item in self._mapped_chunks.values())
        return sum(map(count_nominal_bytes, groups.values()))

    def _map_chunk(self, key: tasks.ChunkKey, descriptor: int) -> _MappedChunk:
        cache_id, index, number = key
        snapshot = self.open_snapshot(cache_id)
        if number >= MIN_LAYOUT_ID:
            layout, detach_arrays = snapshot.attach_filtered_chunk(index, map_chunk(descriptor))
            return _MappedChunk(snapshot, layout.create_group(snapshot.schema), detach_arrays)
        group = list_chunk_groups(snapshot.schema)[number]
        detach_arrays = snapshot.attach_chunk(index, group, map_chunk(descriptor))
        return _MappedChunk(snapshot, group, detach_arrays)

    def _discard_changes(self, keys: list[tasks.ChunkKey]) -> None:
        for key in keys:
            if (descriptor := self._changes.pop(key, None)) is not None:
                os.close(descriptor)
