"""Executes a TileTask, in a process that is forked for it."""

import contextlib
import functools
import itertools
import os
import select
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from zlib_ng.zlib_ng import crc32

from riverbend.storage.array_groups import uses_huge_pages
from riverbend.storage.checksums import PAGE_BYTES, CheckedRange, read_checksums
from riverbend.storage.format import SnapshotError
from riverbend.storage.huge_pages import allocate_huge_pages
from riverbend.storage.sealed_chunks import EXHAUSTION_ERRORS
from riverbend.storage.snapshot import Snapshot, read_manifest
from riverbend.storage.tiles.builder import TileBuilder
from riverbend.storage.tiles.chunks import COUNT_BYTES, DerivedChunks, TileTask
from riverbend.storage.tiles.filtered_layouts import DESCRIPTION_NAME, FilteredLayout
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.tiles.tile_set import Arrays, encode_arrays
from riverbend.system.processes import receive_descriptors


def _read_checked_range(
    task: TileTask, snapshot: Snapshot, segment_index: int, start: int, end: int
) -> NDArray[np.uint8]:
    """Return a private copy of a range of a segment's file, which has been verified there."""
    segment, first = snapshot.segments[segment_index], start - start % PAGE_BYTES
    pages = first, min(end + -end % PAGE_BYTES, segment.description.size)
    try:
        source = Path(task.checksum_path), snapshot.manifest, segment_index
        [checked_range] = read_checksums(*source, [pages])
        content = np.fromfile(segment.path, np.uint8, pages[1] - first, offset=first)
    except OSError as error:
        if error.errno in EXHAUSTION_ERRORS:
            raise
        raise SnapshotError(f"cannot read {segment.path}: {error}") from None
    checked_range.verify_content(content.data)
    return content[start - first : end - first]


def _write_chunks(task: TileTask, descriptors: list[int]) -> Iterator[CheckedRange]:
    directory = Path(task.snapshot_directory)
    snapshot = Snapshot(directory, *read_manifest(directory))
    for table in snapshot.tile_source.tables.values():
        for index, segment in enumerate(table.segments):
            segment.read_range = functools.partial(_read_checked_range, task, snapshot, index)
            if task.filtered_layouts:
                segment.read_range = functools.cache(segment.read_range)
    if task.filtered_layouts:
        for filtered, descriptor in zip(task.filtered_layouts, descriptors, strict=True):
            yield _write_filtered_layout(snapshot, task.segment_index, filtered, descriptor)
        return
    pairs = zip(task.groups, descriptors, strict=True)
    for number, targets in itertools.groupby(pairs, lambda item: item[0].layout_number):
        assert number is not None
        layout = list_tile_layouts(snapshot.schema)[number]
        builder = TileBuilder(snapshot.tile_source, task.segment_index, layout)
        for group, descriptor in targets:
            arrays = builder.structure
            if group.table_index is not None:
                table_name = snapshot.schema.list_tables()[group.table_index].table
                arrays = builder.build_arrays(table_name, group.column)
            yield _write_arrays(descriptor, arrays, uses_huge_pages(snapshot.manifest, group))


def _write_filtered_layout(
    snapshot: Snapshot, segment_index: int, layout: FilteredLayout, descriptor: int
) -> CheckedRange:
    arrays = TileBuilder(snapshot.tile_source, segment_index, layout).build_all_arrays()
    arrays[DESCRIPTION_NAME] = np.frombuffer(msgspec.msgpack.encode(layout), np.uint8)
    return _write_arrays(descriptor, arrays, is_huge=True)


def _write_arrays(descriptor: int, arrays: Arrays, is_huge: bool) -> CheckedRange:
    pieces, checksum = encode_arrays(arrays), 0
    size = sum(map(len, pieces))
    if is_huge:
        allocate_huge_pages(descriptor, size)
    with open(descriptor, "wb", closefd=False) as file:
        for piece in pieces:
            checksum = crc32(piece, checksum)
            file.write(piece)
    return CheckedRange(0, size, 0, checksum)


def _execute_task(task: TileTask, descriptors: list[int]) -> DerivedChunks:
    try:
        return DerivedChunks(list(_write_chunks(task, descriptors)), time.process_time())
    except SnapshotError as error:
        return DerivedChunks(damage=str(error))


def serve_tile_task(stream: socket.socket) -> None:
    """Answer one call of derive_chunks, unless its process ends."""
    stream.setblocking(True)
    with contextlib.ExitStack() as stack, contextlib.suppress(ConnectionError):
        count = int.from_bytes(stream.recv(COUNT_BYTES, socket.MSG_WAITALL))
        for descriptor in (descriptors := receive_descriptors(stream, count)):
            stack.callback(os.close, descriptor)
        if content := stack.enter_context(stream.makefile("rb")).read():
            task = msgspec.json.decode(content, type=TileTask)
            # The end of the process, which frees its memory, need not delay the load.
            stream.sendall(msgspec.json.encode(_execute_task(task, descriptors)) + b"\n")
            if task.filtered_layouts:
                # The node ends this process at a public time, or else closes its stream.
                poller = select.poll()
                poller.register(stream, select.POLLHUP)
                poller.poll()
