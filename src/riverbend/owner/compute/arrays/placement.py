"""Which replica holds, and so scans, which segments. No value here depends on a patient."""

import math
from typing import NamedTuple

from riverbend.storage.array_groups import list_part_segments

# The running jobs' chunks that are not resident take about this share of a node's capacity.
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


def choose_min_part_count(
    scan_ratio: float, preferred_ratio: float, worker_count: int, segment_count: int
) -> int:
    """Return how many parts a scan needs so that a replica's jobs load little beyond its capacity.

    The ratios are to that capacity: of the scan's chunks, and of all that the replica prefers.
    """
    missing_share = 1 - 1 / max(preferred_ratio, 1)
    count = math.ceil(scan_ratio * missing_share * worker_count / _STREAMED_SHARE)
    return max(min(count, segment_count), 1)
