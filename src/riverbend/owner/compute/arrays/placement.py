"""Which replica holds, and so scans, which segments. No value here depends on a patient."""

import math
from typing import NamedTuple

from riverbend.storage.array_groups import list_part_segments

# The running jobs' chunks that are not resident take about this share of a node's capacity.
_STREAMED_SHARE = 1 / 4


class Placement(NamedTuple):
    """Each member prefers an equal, contiguous range of a snapshot's segments.

    The live replicas divide the range of one that is down, and keep their own.
    """

    # In an order on which all leaders agree.
    members: tuple[str, ...]
    live_replicas: tuple[str, ...]

    def count_ranges(self) -> int:
        """Return the least part count with which each part has one preferred replica."""
        is_complete = len(self.live_replicas) == len(self.members)
        return len(self.members) * (1 if is_complete else len(self.live_replicas))

    def find_replica(self, part_index: int, part_count: int) -> str:
        """Return the preferred replica of the middle of a part."""
        live_count = len(self.live_replicas)
        position = (2 * part_index + 1) * len(self.members) * live_count // (2 * part_count)
        member = self.members[position // live_count]
        return member if member in self.live_replicas else self.live_replicas[position % live_count]

    def list_segments(self, replica: str, segment_count: int) -> list[int]:
        """Return the segments that replica prefers. Two replicas prefer one at a range's end."""
        count = self.count_ranges()
        parts = (index for index in range(count) if self.find_replica(index, count) == replica)
        return sorted({i for part in parts for i in list_part_segments(segment_count, part, count)})

    def list_other_segments(self, replica: str, segment_count: int) -> list[int]:
        """Return the remaining segments, first those that replica gets if another one fails."""
        indexes = []
        for failed in self.live_replicas:
            if failed != replica:
                survivors = tuple(item for item in self.live_replicas if item != failed)
                indexes += Placement(self.members, survivors).list_segments(replica, segment_count)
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
