"""The statistics that a worker has ready to execute, by code and snapshot."""

import functools
import os
from pathlib import Path
from typing import NamedTuple

from riverbend.engine.memory import compute_min_memory_bytes
from riverbend.engine.version import ENGINE_VERSION
from riverbend.model.expressions import Call
from riverbend.model.relations import list_scans
from riverbend.model.schema import Schema
from riverbend.owner.compute import tasks
from riverbend.protocol.encoding import decode
from riverbend.query.analysis.identifier_uses import reads_identifier_order
from riverbend.query.plan import Plan, walk_plan
from riverbend.query.plan_files import load_plan
from riverbend.query.release_equality import compile_approved_plan
from riverbend.query.render.evaluation import get_memory_database
from riverbend.storage.array_groups import ArrayGroup, select_array_groups
from riverbend.storage.declarations import clear_declarations
from riverbend.storage.snapshot import Snapshot
from riverbend.system.caches import LruCache
from riverbend.system.errors import InvalidRequestError, NeedsImportError, NeedsRevisionError

MAX_PLAN_COUNT = 512


class PlannedStatistic(NamedTuple):
    """Nothing here belongs to one request. limits are those of DuckDB."""

    code: tasks.Code
    plan: Plan
    limits: tasks.PlanLimits


@functools.lru_cache(MAX_PLAN_COUNT)
def compile_code(encoded_code: bytes, schema: Schema, directory: Path) -> tuple[tasks.Code, Plan]:
    """Check the SQL here, and require the release that the data owners were shown."""
    code = decode(encoded_code, tasks.Code)
    load = functools.partial(load_plan, code.statistic, schema, directory, ENGINE_VERSION)
    return code, compile_approved_plan(code.statistic, code.release, code.columns_read, load)


def select_plan_groups(plan: Plan, schema: Schema) -> dict[int, ArrayGroup]:
    """Return the array groups that DuckDB reads for plan, by number."""
    groups: dict[int, ArrayGroup] = {}
    for scan in list_scans(*(aggregation.input for aggregation in plan.aggregations)):
        groups |= select_array_groups(schema, scan.table_index, scan.sources)
    return dict(sorted(groups.items()))


class PlanCache:
    """The most recently used statistics of one snapshot."""

    def __init__(self, snapshot: Snapshot, plan_directory: Path) -> None:
        self._plan_directory = plan_directory
        self.snapshot = snapshot
        self._statistics = LruCache[bytes, PlannedStatistic](MAX_PLAN_COUNT)

    def get_statistic(self, encoded_code: bytes) -> PlannedStatistic:
        """Return a statistic, after planning it if it is missing."""
        statistic = self._statistics.find_value(encoded_code)
        return statistic or self._statistics.store_value(
            encoded_code, self._plan_statistic(encoded_code)
        )

    def _check_identifiers(self, encoded_code: bytes, plan: Plan) -> None:
        """Raise NeedsImportError if plan relies on a belongs_to_patient that no import verified."""
        schema = self.snapshot.schema
        names = {
            name for table in schema.list_tables() for name in table.list_patient_identifiers()
        }
        names &= {name.rpartition(".")[2] for name in plan.columns_read}
        if self.snapshot.manifest.importer_version or not names:
            return
        try:
            compile_code(encoded_code, clear_declarations(schema, names), self._plan_directory)
        except (InvalidRequestError, NeedsRevisionError):
            raise NeedsImportError(
                f"patients may share values of {', '.join(sorted(names))}; import the dataset again"
            ) from None

    def _plan_statistic(self, encoded_code: bytes) -> PlannedStatistic:
        code, plan = compile_code(encoded_code, self.snapshot.schema, self._plan_directory)
        self._check_identifiers(encoded_code, plan)
        if any(isinstance(node, Call) for node in walk_plan(plan)):
            # Loading DuckDB takes 0.1 s, which would otherwise count toward the first scan.
            get_memory_database(os.getpid())
        is_early = not self.snapshot.manifest.importer_version
        limits = tasks.PlanLimits(
            plan.duckdb_patient_seconds,
            # DuckDB shares nothing between the runs of a batch.
            max_run_count=1,
            min_memory_bytes=compute_min_memory_bytes(plan.duckdb_bytes),
            reads_earlier_order=is_early and reads_identifier_order(plan),
            numbered_groups=tuple(select_plan_groups(plan, self.snapshot.schema).items()),
            segment_count=len(self.snapshot.segments),
            value_count=plan.release.value_count,
        )
        return PlannedStatistic(code, plan, limits)
