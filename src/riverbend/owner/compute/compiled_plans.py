"""The statistics that a worker has compiled, by code and snapshot. See docs/engine.md."""

import functools
import logging
import math
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from riverbend.engine.compiled.executor import CompiledStatistic, compile_plan
from riverbend.engine.compiled.filters.choice import MIN_SHARE, choose_layout
from riverbend.engine.compiled.ir.function import UnsupportedPlanError
from riverbend.engine.compiled.object_files import CompilerError, CompilerTimeoutError
from riverbend.engine.compiled.program import MARGIN_FACTOR
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.engine.memory import compute_min_memory_bytes
from riverbend.model.statistic import ParameterDomain, decode_parameters, get_first_parameters
from riverbend.owner.compute import tasks
from riverbend.owner.compute.plan_cache import MAX_PLAN_COUNT, PlannedStatistic
from riverbend.owner.compute.worker_scans import call_within_planning_limits
from riverbend.query.plan import Plan
from riverbend.storage.array_groups import count_nominal_bytes
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.thresholds import is_small_snapshot
from riverbend.storage.tiles.groups import list_chunk_groups, select_tile_groups
from riverbend.system.caches import LruCache

_logger = logging.getLogger(__name__)
# A node kills a worker that is silent for 10 s or more.
COMPILER_TIMEOUT_SECONDS = 6.0
# After a timeout, a worker allows this share of it until it has a compiled plan again. That
# suffices for an ordinary plan, and a compiler that always hangs blocks it less for each statistic.
_SHORT_TIMEOUT_SHARE = 1 / 6
# A failure may have been a lack of memory or processes.
_RETRY_SECONDS = 30.0
# A plan goes to DuckDB if compiling it would multiply its padding by this, to over this time.
_MAX_PADDING_RATIO, _ACCEPTED_PADDING_SECONDS = 1.5, 0.5
# Bounds the size of a batch's reply, and the time that its noise takes.
_MAX_BATCH_VALUE_COUNT = 100_000
# A filtered layout has to be guessed to keep at most this share of the rows that a run reads.
_MAX_FILTERED_RATIO = 0.7


@dataclass
class CompiledPlan:
    """limits replace those of DuckDB."""

    statistic: CompiledStatistic
    limits: tasks.PlanLimits
    domains: Mapping[str, ParameterDomain]

    def plan_filtered_layout(self) -> tasks.FilteredPlan | None:
        """Return the filtered layout, if any. Runs read it from the first call on."""
        return self._filtered_plan

    @functools.cached_property
    def _filtered_plan(self) -> tasks.FilteredPlan | None:
        compiled, domains, schema = self.statistic, self.domains, self.statistic.snapshot.schema
        if is_small_snapshot(compiled.snapshot.manifest):
            return None
        arguments = compiled.plan, domains, schema, compiled.columns
        choice = call_within_planning_limits(lambda: choose_layout(*arguments))
        parameters = decode_parameters(domains, get_first_parameters(domains))
        if not choice or choice.share > _MAX_FILTERED_RATIO * compiled.guess_row_share(parameters):
            return None
        compiled.layout_choice, layout = choice, choice.layout
        seconds = compiled.estimate_segment_seconds(parameters, max(choice.share, MIN_SHARE))
        byte_count = count_nominal_bytes([layout.create_group(schema)])
        return tasks.FilteredPlan(layout.compute_id(), layout, seconds, byte_count)


def reads_tiles(task: tasks.ComputePartials, snapshot: Snapshot) -> bool:
    """Tell whether task has the array groups of a CompiledPlan.

    The leader thus chooses one executor for all parts of a batch, and pads for that executor.
    """
    groups = list_chunk_groups(snapshot.schema)[: max(task.array_groups, default=-1) + 1]
    return bool(groups) and groups[-1].layout_number is not None


class CompiledPlans:
    """The most recently used statistics of one snapshot. directory has the node's object files."""

    def __init__(self, snapshot: Snapshot, directory: Path) -> None:
        self._snapshot, self._directory = snapshot, directory
        self._plans = LruCache[bytes, tuple[CompiledPlan | None, float]](MAX_PLAN_COUNT)
        self._timeout_share = 1.0

    def find_plan(self, encoded_code: bytes, statistic: PlannedStatistic) -> CompiledPlan | None:
        """Return the compiled form of a statistic, or None if only DuckDB can execute it.

        Raises NotCompiledError if the compiler has failed on it within _RETRY_SECONDS.
        """
        plan, retry_time = self._plans.find_value(encoded_code) or (None, -math.inf)
        if time.monotonic() >= retry_time:
            try:
                plan, retry_time = self._compile(statistic), math.inf
            except Exception as error:
                if isinstance(error, CompilerTimeoutError):
                    self._timeout_share = _SHORT_TIMEOUT_SHARE
                # The compiler reads no row and no text, so its messages depend on no patient.
                _logger.error("a plan could not be compiled", extra={"error": repr(error)[:500]})
                retry_time = time.monotonic() + _RETRY_SECONDS
            self._plans.store_value(encoded_code, (plan, retry_time))
        if retry_time < math.inf:
            raise tasks.NotCompiledError("this replica could not compile the plan")
        return plan

    def _compile_for_any_target(
        self, plan: Plan, domains: Mapping[str, ParameterDomain]
    ) -> CompiledStatistic:
        """After a crash, try a slower instruction set, for which LLVM gets other IR."""
        arguments = plan, domains, self._snapshot, self._directory
        timeout_seconds = self._timeout_share * COMPILER_TIMEOUT_SECONDS
        *faster_sets, last_set = list_instruction_sets()
        for name in faster_sets:
            try:
                return compile_plan(*arguments, name, timeout_seconds)
            except CompilerTimeoutError:
                raise
            except CompilerError as error:
                _logger.error("the compiler crashed", extra={"error": repr(error)[:500]})
        return compile_plan(*arguments, last_set, timeout_seconds)

    def _compile(self, statistic: PlannedStatistic) -> CompiledPlan | None:
        snapshot, plan = self._snapshot, statistic.plan
        domains = statistic.code.statistic.parameters
        try:
            compiled = self._compile_for_any_target(plan, domains)
            self._timeout_share = 1.0
            parameters = decode_parameters(domains, get_first_parameters(domains))
            segment_seconds = compiled.estimate_segment_seconds(parameters)
        except UnsupportedPlanError:
            return None
        duckdb_seconds = MARGIN_FACTOR * statistic.limits.patient_seconds
        max_seconds = max(_MAX_PADDING_RATIO * duckdb_seconds, _ACCEPTED_PADDING_SECONDS)
        if compiled.estimate_padding_seconds() > max_seconds:
            return None
        groups = select_tile_groups(snapshot.schema, compiled.columns, compiled.layouts)
        min_bytes = compute_min_memory_bytes(max(compiled.scratch_bytes, plan.table_bytes or 0))
        run_count = min(tasks.MAX_BATCH_COUNT, _MAX_BATCH_VALUE_COUNT // plan.release.value_count)
        limits = replace(
            statistic.limits,
            patient_seconds=compiled.count_scan_seconds(),
            max_run_count=max(run_count, 1),
            min_memory_bytes=min_bytes,
            numbered_groups=tuple(groups.items()),
            max_part_count=max(len(snapshot.segments), 1),
            segment_seconds=segment_seconds,
        )
        return CompiledPlan(compiled, limits, domains)
