"""The process that executes a TileTask."""

import itertools
import time
from pathlib import Path

from zlib_ng.zlib_ng import crc32

from riverbend.storage.checksums import CheckedRange
from riverbend.storage.huge_pages import allocate_huge_pages
from riverbend.storage.sealed_chunks import map_chunk
from riverbend.storage.snapshot import Snapshot, read_manifest
from riverbend.storage.tiles.builder import TileBuilder
from riverbend.storage.tiles.chunks import DerivedChunks, TileTask
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.tiles.tile_set import Arrays, encode_arrays
from riverbend.system.cores import lower_priority
from riverbend.system.task_processes import serve_tasks


def _execute_task(task: TileTask) -> DerivedChunks:
    directory, ranges = Path(task.snapshot_directory), []
    snapshot = Snapshot(directory, *read_manifest(directory))
    for group, descriptor in task.sources:
        snapshot.attach_chunk(task.segment_index, group, map_chunk(descriptor))
    for number, targets in itertools.groupby(task.targets, lambda item: item[0].layout_number):
        assert number is not None
        layout = list_tile_layouts(snapshot.schema)[number]
        builder = TileBuilder(snapshot.get_tile_source(task.segment_index), layout)
        for group, descriptor in targets:
            arrays = builder.structure
            if group.table_index is not None:
                table = snapshot.schema.list_tables()[group.table_index]
                arrays = builder.build_arrays(table.table, group.column)
            ranges.append(_write_arrays(descriptor, arrays))
    return DerivedChunks(ranges, time.process_time())


def _write_arrays(descriptor: int, arrays: Arrays) -> CheckedRange:
    pieces, checksum = encode_arrays(arrays), 0
    allocate_huge_pages(descriptor, size := sum(map(len, pieces)))
    with open(descriptor, "wb", closefd=False) as file:
        for piece in pieces:
            checksum = crc32(piece, checksum)
            file.write(piece)
    return CheckedRange(0, size, 0, checksum)


if __name__ == "__main__":
    lower_priority()
    serve_tasks(TileTask, lambda task, _: _execute_task(task))
