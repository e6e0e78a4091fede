"""The leader's view of which arrays its statistics read, and of how its replicas divide them."""

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.placement import Placement, count_windows
from riverbend.storage.array_groups import ArrayGroup, count_nominal_bytes


class ReplicaResources(NamedTuple):
    """A member that is down has no workers."""

    worker_count: int = 0
    snapshot_ids: frozenset[str] = frozenset()
    capacity: tasks.ArrayCapacity = tasks.ArrayCapacity()
    is_cold: bool = False


class _Arrays(NamedTuple):
    segment_count: int
    groups: dict[int, ArrayGroup]


class WorkingSet:
    """A snapshot has a Placement only if some replica cannot hold all arrays, or all are cold.

    get_selected_groups gives a new leader the groups of the plans that it has not seen yet. Without
    them, its first plans would seem to fit every replica, and would displace the others' chunks.
    """

    def __init__(self, get_selected_groups: Callable[[str], dict[int, ArrayGroup]]) -> None:
        self._get_selected_groups = get_selected_groups
        # Of all members, in an order on which all leaders agree.
        self.replicas: Mapping[str, ReplicaResources] = {}
        self.placements: dict[str, Placement] = {}
        # The snapshots of which no live replica has derived all tiles since its start.
        self.cold_ids: set[str] = set()
        # By live replica.
        self.selections: dict[str, dict[str, tasks.ArraySelection]] = {}
        # By live replica that cannot hold its preferred chunks: their ratio to its capacity.
        self._excess_ratios: dict[str, float] = {}

    def place_segments(self, plans: Iterable[tuple[str, tasks.PlanLimits]]) -> None:
        """Update placements and selections for plans, each with its CacheId."""
        snapshots: dict[str, _Arrays] = {}
        for cache_id, limits in plans:
            if limits.segment_count:
                arrays = snapshots.setdefault(cache_id, _Arrays(limits.segment_count, {}))
                arrays.groups.update(limits.array_groups)
        for cache_id, arrays in snapshots.items():
            arrays.groups.update(self._get_selected_groups(cache_id))
        live = {name: item for name, item in self.replicas.items() if item.worker_count}
        fits = all(_compute_ratio(snapshots.values(), item) <= 1 for item in live.values())
        self.placements, self.selections, self._excess_ratios = {}, {}, {}
        self.cold_ids = set()
        for cache_id, (segment_count, numbers) in snapshots.items():
            snapshot_id = tasks.get_snapshot_id(cache_id)
            holders = tuple(name for name, item in live.items() if snapshot_id in item.snapshot_ids)
            is_divisible = segment_count >= len(self.replicas) > 1
            # With a core for each segment, a replica derives them all as fast as its range.
            is_cold = all(live[x].is_cold and live[x].worker_count < segment_count for x in holders)
            if is_cold and is_divisible:
                self.cold_ids.add(cache_id)
            is_divided = (is_cold or not fits) and is_divisible and len(holders) > 1
            placement = Placement(holders if is_divided else tuple(self.replicas))
            if is_divided:
                self.placements[cache_id] = placement
            for name in holders:
                preferred = placement.list_segments(name, segment_count)
                others = placement.list_other_segments(name, segment_count)
                if not is_divided:
                    # A restarted replica loads in this order before there is a leader.
                    preferred, others = preferred + others, []
                selection = tasks.ArraySelection(tuple(sorted(numbers)), preferred, others)
                self.selections.setdefault(name, {})[cache_id] = selection
        for name, selections in self.selections.items():
            preferred_arrays = [
                _Arrays(len(item.preferred_segments), snapshots[key].groups)
                for key, item in selections.items()
            ]
            if (ratio := _compute_ratio(preferred_arrays, live[name])) > 1:
                self._excess_ratios[name] = ratio

    def has_all_replicas(self, cache_id: str) -> bool:
        """Tell whether every member has workers and has verified a snapshot."""
        return all(cache_id in self.selections.get(name, ()) for name in self.replicas)

    def count_min_parts(self, cache_id: str, limits: tasks.PlanLimits) -> int:
        """Return how many parts a plan's scan needs, which is 1 if its arrays stay in memory.

        It is equal for all plans of a snapshot, so that their parts can share one load.
        """
        ratios = (
            ratio
            for name, ratio in self._excess_ratios.items()
            if cache_id in self.selections[name]
        )
        if (ratio := max(ratios, default=1)) <= 1:
            return 1
        range_count = self.placements[cache_id].count_ranges() if cache_id in self.placements else 1
        return min(range_count * count_windows(ratio), limits.segment_count)


def _compute_ratio(arrays: Collection[_Arrays], replica: ReplicaResources) -> float:
    """Return the ratio of arrays to the replica's capacity, in bytes or in chunks."""
    byte_count = sum(count * count_nominal_bytes(groups.values()) for count, groups in arrays)
    chunk_count = sum(count * len(groups) for count, groups in arrays)
    return max(byte_count / replica.capacity.max_bytes, chunk_count / replica.capacity.max_count)
