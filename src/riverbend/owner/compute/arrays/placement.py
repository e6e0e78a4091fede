"""Which replica holds, and so scans, which segments. No value here depends on a patient."""

import math
from typing import NamedTuple

from riverbend.storage.array_groups import list_part_segments

# A window's chunks that are not resident may take this share of a node's capacity.
_STREAMED_SHARE = 1 / 4


class Placement(NamedTuple):
    """Each live replica prefers an equal, contiguous range of a snapshot's segments."""

    # In an order on which all leaders agree.
    replicas: tuple[str, ...]

    def count_ranges(self) -> int:
        """Return the least part count with which each part has one preferred replica."""
        return len(self.replicas)

    def find_replica(self, part_index: int, part_count: int) -> str:
        """Return the preferred replica of the middle of a part."""
        return self.replicas[(2 * part_index + 1) * len(self.replicas) // (2 * part_count)]

    def list_segments(self, replica: str, segment_count: int) -> list[int]:
        """Return the segments that replica prefers. Two replicas prefer one at a range's end."""
        index = self.replicas.index(replica)
        return list(list_part_segments(segment_count, index, len(self.replicas)))

    def list_other_segments(self, replica: str, segment_count: int) -> list[int]:
        """Return the remaining segments, first those that replica gets if another one fails."""
        indexes = []
        for failed in self.replicas:
            if failed != replica:
                survivors = tuple(item for item in self.replicas if item != failed)
                indexes += Placement(survivors).list_segments(replica, segment_count)
        preferred = set(self.list_segments(replica, segment_count))
        return [i for i in dict.fromkeys([*indexes, *range(segment_count)]) if i not in preferred]


def count_windows(preferred_ratio: float) -> int:
    """Return into how many windows a range is divided that is preferred_ratio times the capacity.

    A replica reads two windows at once. Either both fit its capacity, or little of each is missing.
    """
    return math.ceil(min(2 * preferred_ratio, (preferred_ratio - 1) / _STREAMED_SHARE))
