"""The statistics that a worker has ready to execute, by code and snapshot."""

import functools
from pathlib import Path
from typing import NamedTuple

from riverbend.engine.executor import PreparedStatistic, prepare_statistic
from riverbend.model.schema import Schema
from riverbend.owner.compute import tasks
from riverbend.protocol.encoding import decode
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import open_snapshot
from riverbend.system.errors import InvalidRequestError

_MAX_PLAN_COUNT = 512
# Bounds the size of a batch's reply, and the time that its noise takes.
_MAX_BATCH_VALUE_COUNT = 100_000


class PlannedStatistic(NamedTuple):
    """Nothing here belongs to one request."""

    code: tasks.Code
    prepared: PreparedStatistic
    limits: tasks.PlanLimits


@functools.lru_cache(_MAX_PLAN_COUNT)
def compile_code(encoded_code: bytes, schema: Schema) -> tuple[tasks.Code, Plan]:
    """Check the SQL here, and require the release that the data owners were shown."""
    code = decode(encoded_code, tasks.Code)
    plan = compile_statistic(code.statistic, schema)
    if plan.release != code.release or plan.columns_read != code.columns_read:
        raise InvalidRequestError("the request's release does not follow from its SQL and schema")
    return code, plan


class PlanCache:
    """The most recently used statistics of one snapshot, which stays mapped while this exists."""

    def __init__(self, directory: Path) -> None:
        self.snapshot = open_snapshot(directory)
        # Page faults during a scan would count as its CPU time, and raise its slot.
        self.snapshot.prefault()
        self._statistics: dict[bytes, PlannedStatistic] = {}

    def get_statistic(self, encoded_code: bytes) -> PlannedStatistic:
        """Return a statistic, after planning it if necessary."""
        statistic = self._statistics.pop(encoded_code, None) or self._plan_statistic(encoded_code)
        self._statistics[encoded_code] = statistic
        if len(self._statistics) > _MAX_PLAN_COUNT:
            self.discard_statistic(next(iter(self._statistics)))
        return statistic

    def discard_statistic(self, encoded_code: bytes) -> None:
        """Make the next use of a statistic plan it again."""
        del self._statistics[encoded_code]

    def _plan_statistic(self, encoded_code: bytes) -> PlannedStatistic:
        code, plan = compile_code(encoded_code, self.snapshot.schema)
        run_count = min(tasks.MAX_BATCH_COUNT, _MAX_BATCH_VALUE_COUNT // plan.release.value_count)
        # DuckDB shares nothing between the runs of a batch.
        run_count = 1 if plan.cost_class == "duckdb" else max(run_count, 1)
        limits = tasks.PlanLimits(plan.patient_seconds, run_count)
        return PlannedStatistic(code, prepare_statistic(plan, self.snapshot), limits)
