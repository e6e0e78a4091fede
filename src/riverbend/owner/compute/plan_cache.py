"""The statistics that a worker, or the template that it is forked from, has ready to execute."""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from riverbend.engine.executor import PreparedStatistic, prepare_statistic, release_scratch_memory
from riverbend.owner.compute import tasks
from riverbend.owner.compute.planner import Planner
from riverbend.protocol.documents import RequestDocument, RunLimits
from riverbend.protocol.encoding import decode
from riverbend.query.render.evaluation import delegate_queries
from riverbend.storage.snapshot import Snapshot, open_snapshot
from riverbend.system.errors import RiverbendError


@dataclass(slots=True)
class Statistic:
    """An integrated request, planned on one snapshot."""

    limits: RunLimits
    prepared: PreparedStatistic
    row_digest: bytes


class PlanCache:
    """The node decides what is kept. A snapshot stays mapped while any statistic reads it."""

    def __init__(self, snapshot_directory: Path) -> None:
        self.planner = Planner()
        # The number of noised values in one partial of each statistic.
        self.value_count = 0
        self._snapshot_directory = snapshot_directory
        self._statistics: dict[tasks.StatisticKey, Statistic | RiverbendError] = {}
        self._snapshots: dict[str, Snapshot] = {}
        self._prefaulted_ids: set[str] = set()

    def list_keys(self) -> list[tasks.StatisticKey]:
        """Return the keys of the statistics that were planned or refused."""
        return list(self._statistics)

    def get_statistic(self, key: tasks.StatisticKey) -> Statistic:
        """Return a planned statistic, or raise the reason why it was refused."""
        statistic = self._statistics.get(key)
        if statistic is None:
            raise tasks.ExecutionError("the statistic could not be prepared")
        if isinstance(statistic, RiverbendError):
            raise statistic.with_traceback(None)
        return statistic

    def prepare_statistic(self, task: tasks.PrepareStatistic) -> None:
        """Answer PrepareStatistic."""
        if task.evicted_key:
            self._remove_statistic(task.evicted_key)
        request, snapshot_id = decode(task.request, RequestDocument), task.key[1]
        if snapshot_id not in self._snapshots:
            self._snapshots[snapshot_id] = open_snapshot(self._snapshot_directory / snapshot_id)
        snapshot = self._snapshots[snapshot_id]
        try:
            plan = self.planner.compile_request(request, snapshot.schema)
            with delegate_queries(self.planner.execute_query):
                prepared = prepare_statistic(plan, snapshot)
            self._statistics[task.key] = Statistic(
                RunLimits(request), prepared, snapshot.row_digest
            )
            self.value_count += request.release.value_count
        except RiverbendError as error:
            self._statistics[task.key] = error.with_traceback(None)

    def replace_statistics(self, expected: Sequence[tasks.PrepareStatistic]) -> None:
        """Hold exactly the expected statistics, less any that fail: a worker then tries again."""
        for key in self._statistics.keys() - {task.key for task in expected}:
            self._remove_statistic(key)
        for task in expected:
            if task.key not in self._statistics:
                with contextlib.suppress(Exception):
                    self.prepare_statistic(task)
        self.release_memory()

    def prefault_snapshots(self) -> None:
        """Map every page of the new snapshots. A fork would not inherit that work."""
        for snapshot_id in self._snapshots.keys() - self._prefaulted_ids:
            self._snapshots[snapshot_id].prefault()
        self._prefaulted_ids = set(self._snapshots)

    def release_memory(self) -> None:
        """Free what only planning and execution need."""
        self.planner.stop_process()
        release_scratch_memory()

    def _remove_statistic(self, key: tasks.StatisticKey) -> None:
        if isinstance(statistic := self._statistics.pop(key, None), Statistic):
            self.value_count -= statistic.limits.request.release.value_count
        if all(snapshot_id != key[1] for _, snapshot_id in self._statistics):
            self._snapshots.pop(key[1], None)
            self._prefaulted_ids.discard(key[1])
