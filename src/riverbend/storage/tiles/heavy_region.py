"""The pools of heavy patients, the storage of their tiles, and the steps that a scan takes there.

A height is the highest row count in any table. A patient whose stored height exceeds
LIGHT_ROW_LIMIT is pooled: one segment's tiles hold all such patients of several segments, so that a
scan pays for the highest possible patient only once. See journal/heavy-tiles.md.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.model.schema import Schema
from riverbend.storage.thresholds import count_passed_thresholds
from riverbend.storage.tiles.tile_set import LANE_COUNT, LIGHT_ROW_LIMIT

# A snapshot has one pool up to the first sum of heights, and then one more for each second sum.
POOL_ROW_COUNTS = 1 << 21, 3 << 20
# From this many segments on, their own thresholds are passed with at most half the stated
# probability, and those of the pools take the other half.
_MIN_DIVIDED_SEGMENT_COUNT = 3


def admits_heavy_patients(schema: Schema) -> bool:
    """Tell whether snapshots of schema have heavy tiles."""
    return any(table.get_patient_row_limit() > LIGHT_ROW_LIMIT for table in schema.list_tables())


def list_pools(height_sum: int, segment_count: int, secret: bytes) -> list[range]:
    """Return the segments of each pool. height_sum is that of the snapshot's pooled patients."""
    first_sum, distance = POOL_ROW_COUNTS
    excess = max(height_sum - first_sum, 0) * (segment_count >= _MIN_DIVIDED_SEGMENT_COUNT)
    count = min(count_passed_thresholds(excess, distance, secret) + 1, segment_count)
    ends = (segment_count * index // count for index in range(count + 1))
    return list(itertools.starmap(range, itertools.pairwise(ends)))


class HeavySlots(NamedTuple):
    """One table's slots in heavy tiles."""

    # As the table's array of heavy steps.
    steps: NDArray[Any]
    # Per slot: its index among the lanes of all heavy tiles, and its step in its tile.
    lanes: NDArray[Any]
    ordinals: NDArray[Any]


def pack_heavy_slots(row_counts: NDArray[Any], first_slot: int) -> HeavySlots:
    """Return the slots from first_slot on. row_counts is by heavy tile and lane.

    A step ends with its last row. Heights descend within a tile, so a lane has at most as many
    slots as its height. With whole steps, the time of a load would show one high patient.
    """
    slot_counts = np.maximum.accumulate(row_counts[:, ::-1], axis=1)[:, ::-1].ravel()
    heights = slot_counts[::LANE_COUNT]
    lanes = np.repeat(np.arange(len(slot_counts), dtype=np.int32), slot_counts)
    ordinals = np.arange(len(lanes), dtype=np.int32)
    ordinals -= (slot_counts.cumsum(dtype=np.int32) - slot_counts).take(lanes)
    tiles, bits = np.divmod(lanes, LANE_COUNT)
    steps = (heights.cumsum() - heights).take(tiles) + ordinals
    widths = np.bincount(steps)
    first_slots = widths.cumsum() - widths
    presence = np.bincount(steps, np.ldexp(ordinals < row_counts.take(lanes), bits, dtype=float))
    order = np.empty_like(lanes)
    order[first_slots.take(steps) + bits] = np.arange(len(lanes), dtype=np.int32)
    step_array = np.column_stack([first_slot + first_slots, presence]).astype("<u4").ravel()
    return HeavySlots(step_array, lanes.take(order), ordinals.take(order))


class HeavyCapacity(NamedTuple):
    """Bounds on a partition's heavy tiles, without the highest.

    One patient changes each by at most 1 / LANE_COUNT of her own tile, whatever the others are.
    """

    step_count: float
    tile_count: float


def extend_heavy_tiles(
    heights: NDArray[Any], row_limit: int
) -> tuple[HeavyCapacity, list[tuple[int, int]]]:
    """Return the capacity of a partition, and the tiles to scan with the step count of each.

    heights is by heavy tile and lane, and is cut to row_limit. Heights ascend from tile to tile,
    so a tile is at most as high as the mean of the LANE_COUNT members that follow its highest.
    The last tile is extended to row_limit. The empty first one takes what the others leave of the
    capacity, which is at most row_limit too.
    """
    heights = np.minimum(heights, row_limit)
    step_count = (int(heights.sum()) - int(heights.max())) / LANE_COUNT
    tile_count = max(int(np.count_nonzero(heights)) - 1, 0) / LANE_COUNT
    middle = heights[1:-1, 0].tolist()
    tiles = [*enumerate([int(step_count) - sum(middle), *middle]), (len(heights) - 1, row_limit)]
    return HeavyCapacity(step_count, tile_count), tiles
