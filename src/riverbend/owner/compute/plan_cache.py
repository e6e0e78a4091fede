"""The statistics that a worker has ready to execute, by code and snapshot."""

import contextlib
import functools
import os
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.engine.executor import PreparedStatistic, prepare_statistic
from riverbend.engine.memory import compute_min_memory_bytes
from riverbend.engine.version import ENGINE_VERSION
from riverbend.model.expressions import Call
from riverbend.model.relations import list_scans
from riverbend.model.schema import Schema
from riverbend.model.statistic import decode_parameters, get_first_parameters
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
# Bounds the size of a batch's reply, and the time that its noise takes.
_MAX_BATCH_VALUE_COUNT = 100_000
# Planning has no memory share, so a plan that may need more than this is first bound by a run.
_MAX_PREBOUND_PATIENT_BYTES = 128 << 20


class PlannedStatistic(NamedTuple):
    """Nothing here belongs to one request."""

    code: tasks.Code
    plan: Plan
    prepared: PreparedStatistic
    limits: tasks.PlanLimits
    generation: int


@functools.lru_cache(MAX_PLAN_COUNT)
def compile_code(encoded_code: bytes, schema: Schema, directory: Path) -> tuple[tasks.Code, Plan]:
    """Check the SQL here, and require the release that the data owners were shown."""
    code = decode(encoded_code, tasks.Code)
    load = functools.partial(load_plan, code.statistic, schema, directory, ENGINE_VERSION)
    return code, compile_approved_plan(code.statistic, code.release, code.columns_read, load)


def select_plan_groups(plan: Plan, schema: Schema) -> dict[int, ArrayGroup]:
    """Return the array groups that plan may read with any parameters, by number."""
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

    def get_statistic(self, encoded_code: bytes, generation: int | None = None) -> PlannedStatistic:
        """Return a statistic, after planning it if it is missing or of another generation."""
        statistic = self._statistics.find_value(encoded_code)
        if statistic is None or generation not in (None, statistic.generation):
            statistic = self._plan_statistic(encoded_code, generation or 0)
            self._statistics.store_value(encoded_code, statistic)
        return statistic

    def discard_statistic(self, encoded_code: bytes) -> None:
        """Make the next use of a statistic plan it again."""
        self._statistics.discard_value(encoded_code)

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

    def _plan_statistic(self, encoded_code: bytes, generation: int) -> PlannedStatistic:
        code, plan = compile_code(encoded_code, self.snapshot.schema, self._plan_directory)
        self._check_identifiers(encoded_code, plan)
        if plan.duckdb_reason or any(isinstance(node, Call) for node in walk_plan(plan)):
            # Loading DuckDB takes 0.1 s, which would otherwise count toward the first scan.
            get_memory_database(os.getpid())
        run_count = min(tasks.MAX_BATCH_COUNT, _MAX_BATCH_VALUE_COUNT // plan.release.value_count)
        # DuckDB shares nothing between the runs of a batch.
        run_count = 1 if plan.cost_class == "duckdb" else max(run_count, 1)
        min_bytes = compute_min_memory_bytes(plan.patient_bytes)
        reads_order = not self.snapshot.manifest.importer_version and reads_identifier_order(plan)
        groups = select_plan_groups(plan, self.snapshot.schema)
        arrays = tuple(groups.items()), len(self.snapshot.segments)
        limits = tasks.PlanLimits(plan.patient_seconds, run_count, min_bytes, reads_order, *arrays)
        limits = replace(limits, value_count=plan.release.value_count)
        prepared = prepare_statistic(plan, self.snapshot)
        if plan.patient_bytes <= _MAX_PREBOUND_PATIENT_BYTES:
            domains = code.statistic.parameters
            # A run repeats a binding that fails, and recovers from the error.
            with contextlib.suppress(Exception):
                prepared.bind_public_terms(
                    decode_parameters(domains, get_first_parameters(domains))
                )
        return PlannedStatistic(code, plan, prepared, limits, generation)
