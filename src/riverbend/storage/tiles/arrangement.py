"""Assigns patients to the lanes of tiles, so that one patient changes few tiles.

Light patients with similar row counts form a class. Each class starts a new tile, and its order is
a secret, uniform permutation. Adding a patient to such an order is distributed like appending her
and exchanging her with a uniformly drawn member. So for each order without her there is an equally
likely one with her that differs in at most two tiles, both of her class. Without the permutation,
or without the new tile, she would shift every later patient to another lane.

The heights of heavy patients ascend from tile to tile and descend within one; see heavy_region.py.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.tiles.tile_set import LANE_COUNT, LIGHT_ROW_LIMIT

# The row counts of a class agree in this many leading bits, so a lane is under 1/8 empty.
_CLASS_BIT_COUNT = 4


class Arrangement(NamedTuple):
    """A member is one patient in one partition."""

    # Per lane of each tile: its member's index, or the number of members if it has none.
    members: NDArray[Any]
    # As the array PARTITIONS_NAME.
    partition_bounds: NDArray[Any]


def arrange_members(
    row_counts: Sequence[NDArray[Any]],
    partitions: NDArray[Any],
    partition_count: int,
    secret_ranks: NDArray[Any],
    is_host: bool,
) -> Arrangement:
    """All arrays are per member, and row_counts is by table. secret_ranks orders each class.

    is_host says that the segment has a pool, without which no member may be heavy.
    """
    heights = np.max(row_counts, axis=0)
    is_heavy = heights > LIGHT_ROW_LIMIT
    regions = partitions.astype(np.int64) + partition_count * is_heavy
    classes = np.where(is_heavy, 0, _classify_row_counts(np.sum(row_counts, axis=0)))
    classes += regions << int(classes.max(initial=0)).bit_length()
    order = sort_rows([classes, np.where(is_heavy, heights, secret_ranks)])
    first_members = np.flatnonzero(mark_changes(classes.take(order)))
    sizes = np.diff(first_members, append=len(order))
    class_regions = regions.take(order.take(first_members))
    # By region and one more: the empty tiles before it.
    empty_counts = is_host * np.maximum(np.arange(-partition_count, partition_count + 1), 0)
    first_tiles = np.append(0, (-(-sizes // LANE_COUNT)).cumsum())
    first_classes = np.searchsorted(class_regions, np.arange(2 * partition_count + 1))
    bounds = first_tiles.take(first_classes) + empty_counts
    # A class's empty lanes are in its first tile, beside the smallest of heavy patients.
    end_tiles = first_tiles[1:] + empty_counts.take(class_regions + 1)
    shifts = LANE_COUNT * end_tiles - sizes - first_members
    members = np.full(LANE_COUNT * bounds[-1], len(order))
    members[(np.arange(len(order)) + np.repeat(shifts, sizes)) ^ LANE_COUNT - 1] = order
    return Arrangement(members, bounds.astype("<u4"))


def _classify_row_counts(row_counts: NDArray[Any]) -> NDArray[Any]:
    """Return each count's class, which ascends with it."""
    counts = np.arange(row_counts.max(initial=0) + 1)
    shifts = np.maximum(np.frexp(counts)[1] - _CLASS_BIT_COUNT, 0)
    classes: NDArray[Any] = (counts >> shifts) + (shifts << _CLASS_BIT_COUNT - 1)
    return classes.take(row_counts)
