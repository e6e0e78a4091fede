"""Divides a scan into ranges of tiles, so that one patient moves a boundary by one tile at most."""

import itertools
from collections.abc import Iterable
from fractions import Fraction
from typing import Literal, NamedTuple

import numpy as np

from riverbend.engine.compiled.indexes import Partition
from riverbend.storage.array_groups import list_part_segments
from riverbend.storage.format import SnapshotError
from riverbend.storage.tiles.tile_set import LANE_COUNT, SEEDS_NAME, TileSet, get_offsets_name

# Each is the least row count of a class of storage/tiles/arrangement.py.
_STRATUM_HEIGHTS = sorted({lead << shift for lead in range(2, 8) for shift in range(16)})


class Morsel(NamedTuple):
    """A segment's heavy tiles, or its light ones from one share to another."""

    segment_index: int
    region: Literal["light", "heavy"]
    start: Fraction = Fraction(0)
    end: Fraction = Fraction(1)


def list_morsels(segment_count: int, part_index: int = 0, part_count: int = 1) -> list[Morsel]:
    """Return the morsels of one part. The part with the start of a segment has its heavy tiles."""
    morsels = []
    start, end = (Fraction(segment_count * x, part_count) for x in (part_index, part_index + 1))
    for index in list_part_segments(segment_count, part_index, part_count):
        shares = max(start - index, Fraction(0)), min(end - index, Fraction(1))
        morsels += [Morsel(index, "light", *shares), *[Morsel(index, "heavy")] * (not shares[0])]
    return morsels


def _split_strata(tiles: range, bounds: Iterable[int], morsel: Morsel) -> list[range]:
    strata = itertools.pairwise(dict.fromkeys([tiles.start, *bounds, tiles.stop]))
    shares = morsel.start, morsel.end
    return [range(*(first + int((end - first) * x) for x in shares)) for first, end in strata]


def list_blocks(
    tile_set: TileSet, partition: Partition, morsel: Morsel, step_count: int
) -> list[tuple[int, int]]:
    """Return the morsel's tiles as ranges, each with about step_count steps of the largest table.

    A morsel takes its share of the tiles of each stratum of heights. With shares of all steps, one
    high tile would move hundreds of low ones to another morsel.
    """
    tiles: range = getattr(tile_set.locate_partition(partition.number), morsel.region)
    tables = [tile_set.arrays[get_offsets_name(name)] for name, _ in partition.layout.tables]
    tile_count = min(len(tile_set.arrays[SEEDS_NAME]) // LANE_COUNT, *(len(x) - 1 for x in tables))
    if not 0 <= tiles.start <= tiles.stop <= tile_count:
        raise SnapshotError("a partition has tiles that its arrays lack")
    offsets, ranges = max(tables, key=lambda array: int(array[-1])), [tiles]
    if morsel.end - morsel.start < 1:
        # The heights of one of several tables do not ascend.
        heights = np.diff(offsets[tiles.start : tiles.stop + 1] if len(tables) == 1 else [])
        bounds = np.searchsorted(heights, _STRATUM_HEIGHTS) + tiles.start
        ranges = _split_strata(tiles, bounds.tolist(), morsel)
    blocks: list[tuple[int, int]] = []
    for item in filter(None, ranges):
        first_step, end_step = int(offsets[item.start]), int(offsets[item.stop])
        steps = np.arange(first_step, end_step, step_count, dtype=offsets.dtype)
        starts = offsets[item.start : item.stop].searchsorted(steps) + item.start
        blocks += itertools.pairwise(sorted({item.start, *starts.tolist(), item.stop}))
    return blocks
