"""The public capacities of heavy tiles, for which a scan takes a fixed time.

A member's height is her highest row count in any table. A patient whose height exceeds
HEAVY_ROW_LIMIT is pooled: one segment's tiles hold all such patients of several segments, so that a
scan pays for the highest possible patient only once.

Heavy and pooled members are each in ascending order of height, and only their first tile has empty
lanes. So the last tile is at most as high as their limit, and any other at most as high as the mean
of the next one. Together that is at most the limit plus the sum of the heights over LANE_COUNT. A
capacity is that bound, with the sum rounded up at secret thresholds. No region is ever full: more
rows give a higher capacity. See journal/heavy-tiles.md.
"""

import itertools

from riverbend.storage.thresholds import count_passed_thresholds
from riverbend.storage.tiles.tile_set import LANE_COUNT

# A patient at a region's limit passes one of its thresholds with at most 1 over this probability.
# That is below the 1/73 with which 16,384 rows add a segment.
THRESHOLD_PATIENT_COUNT = 80
# A snapshot has one pool up to this sum of heights, and then one more for each such sum.
POOL_ROW_COUNT = 1 << 21


def compute_capacity(height_sum: int, max_height: int, region_count: int, secret: bytes) -> int:
    """Return the most steps of the tiles of members with height_sum, if each counts its height.

    One patient adds at most region_count times max_height to all sums that have such a capacity.
    """
    distance = THRESHOLD_PATIENT_COUNT * region_count * max_height
    passed_count = count_passed_thresholds(height_sum, distance, secret)
    return max_height + (passed_count + 1) * distance // LANE_COUNT


def list_pools(height_sum: int, segment_count: int, secret: bytes) -> list[range]:
    """Return the segments of each pool. height_sum is that of the snapshot's pooled patients."""
    excess = max(height_sum - POOL_ROW_COUNT, 0)
    count = min(count_passed_thresholds(excess, POOL_ROW_COUNT, secret) + 1, segment_count)
    ends = (segment_count * index // count for index in range(count + 1))
    return list(itertools.starmap(range, itertools.pairwise(ends)))
