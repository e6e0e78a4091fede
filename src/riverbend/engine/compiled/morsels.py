"""Divides a scan into parts of whole segments, so that no patient moves a tile between parts."""

import itertools
from typing import Literal, NamedTuple

import numpy as np

from riverbend.engine.compiled.indexes import Partition
from riverbend.storage.format import SnapshotError
from riverbend.storage.tiles.tile_set import LANE_COUNT, SEEDS_NAME, TileSet, get_offsets_name


class Morsel(NamedTuple):
    """A segment's light or heavy tiles."""

    segment_index: int
    region: Literal["light", "heavy"]


def list_morsels(segment_count: int, part_index: int = 0, part_count: int = 1) -> list[Morsel]:
    """Return the morsels of the segments that start within one of equal shares of all segments."""
    first, end = (-(-x * segment_count // part_count) for x in (part_index, part_index + 1))
    return [x for i in range(first, end) for x in (Morsel(i, "light"), Morsel(i, "heavy"))]


def list_blocks(
    tile_set: TileSet, partition: Partition, morsel: Morsel, step_count: int
) -> list[tuple[int, int]]:
    """Return the morsel's tiles as ranges of about step_count steps for each table."""
    tiles: range = getattr(tile_set.locate_partition(partition.number), morsel.region)
    tables = [tile_set.arrays[get_offsets_name(name)] for name, _ in partition.layout.tables]
    tile_count = min(len(tile_set.arrays[SEEDS_NAME]) // LANE_COUNT, *(len(x) - 1 for x in tables))
    if not 0 <= tiles.start <= tiles.stop <= tile_count:
        raise SnapshotError("a partition has tiles that its arrays lack")
    # One row could decide which table is the largest, and so change all blocks.
    offsets = np.array([array[: tile_count + 1] for array in tables], np.int64).sum(axis=0)
    first_step, end_step = int(offsets[tiles.start]), int(offsets[tiles.stop])
    steps = np.arange(first_step, end_step, step_count * len(tables))
    starts = offsets[tiles.start : tiles.stop].searchsorted(steps) + tiles.start
    return list(itertools.pairwise(sorted({tiles.start, *starts.tolist(), tiles.stop})))
