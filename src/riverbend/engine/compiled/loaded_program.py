"""The kernels of a plan in executable memory, with their inputs and their counted times."""

import ctypes
import mmap
from collections.abc import Sequence
from typing import Any

from riverbend.engine.compiled.filters.choice import LayoutChoice
from riverbend.engine.compiled.indexes import derive_partition
from riverbend.engine.compiled.ir.derived import Derived, Resolver
from riverbend.engine.compiled.operators.scans import StoredArray
from riverbend.engine.compiled.program import (
    DRIVER_NAME,
    Kernel,
    Program,
    count_scan_seconds,
    estimate_delay,
)
from riverbend.engine.compiled.toolchain import LoadedCode
from riverbend.query.plan import Plan
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.thresholds import is_small_snapshot
from riverbend.storage.tiles.heavy_region import HeavyCapacity
from riverbend.storage.tiles.tile_set import LANE_COUNT

# These were fitted to the benchmarks on synthetic visits. A run on an index takes the
# first share of the time, and code that values can skip takes the second share of its count.
_INDEX_SHARE, _VARIABLE_SHARE, _STEP_SECONDS, _FITTED_CYCLE_SECONDS = 0.27, 0.26, 3.4e-9, 7.3e-11
_SEGMENT_STEP_COUNT, _HEAVY_STEP_COUNT = 1 << 18, 2000
# A small snapshot, whose class its loads show anyway, takes this share of a segment's time. A guess
# below the duration is kept, since it costs no deadline and covers the time outside the kernels.
_SMALL_SHARE, _SHORT_SECONDS = 1 / 16, 0.1
_DriverType = ctypes.CFUNCTYPE(*[ctypes.c_int64] * 6)


class LoadedProgram:
    """A plan's loaded kernels, for any parameters on one snapshot."""

    def __init__(
        self, plan: Plan, snapshot: Snapshot, program: Program, object_code: bytes
    ) -> None:
        self.plan, self.snapshot, self.kernels = plan, snapshot, program.kernels
        self._code = LoadedCode(object_code)
        self.addresses = [self._code.get_address(kernel.name) for kernel in self.kernels]
        self.scan_blocks = _DriverType(self._code.get_address(DRIVER_NAME))
        # The columns that the kernels read, by table, and the layouts in which a run may read them.
        self.columns = _list_read_columns(self.kernels)
        self.partition, self.layouts = derive_partition(plan, snapshot.schema)
        # If set, runs read its layout in each segment that has it.
        self.layout_choice: LayoutChoice | None = None
        arguments = (item for kernel in self.kernels for item in kernel.arguments)
        self._inputs = list(dict.fromkeys([self.partition, *arguments]))
        # The results of the inputs that read no parameter, once a run has computed them.
        self._constants: dict[Derived[Any], Any] = {}
        self.scratch_bytes = max(mmap.PAGESIZE, *(kernel.scratch_bytes for kernel in self.kernels))
        self.pads_heavy_tiles = len(self.kernels) > 1 and self.kernels[1].lane_count > 1

    def count_scan_seconds(self) -> float:
        """Return the most time that one patient adds to one run's padded scan of any morsels."""
        return count_scan_seconds(self.kernels)

    def count_heavy_seconds(self, capacity: HeavyCapacity) -> float:
        """Return the time to which one run's scan of a pool with capacity is padded."""
        return self.kernels[1].count_heavy_seconds(capacity) if self.pads_heavy_tiles else 0.0

    def estimate_padding_seconds(self) -> float:
        """Return how long a typical run waits for its margin and its heavy tiles."""
        return estimate_delay(self.kernels)

    def guess_row_share(self, parameters: Parameters) -> float:
        """Return a guess of the share of the rows that a run reads without a filtered layout."""
        partition = Resolver({}).resolve_inputs([self.partition], parameters)[self.partition]
        return _INDEX_SHARE if partition.layout.index_column else 1

    def estimate_segment_seconds(self, parameters: Parameters, row_share: float = 0) -> float:
        """Return a guess of one run's CPU time on one segment. It reads nothing private.

        A row_share above 0 replaces guess_row_share.
        """
        share, kernel = row_share or self.guess_row_share(parameters), self.kernels[0]
        cycles = kernel.fixed_cycles + _VARIABLE_SHARE * kernel.variable_cycles
        cycles *= LANE_COUNT / kernel.lane_count / kernel.max_step_count
        light_seconds = _SEGMENT_STEP_COUNT * (_STEP_SECONDS + cycles * _FITTED_CYCLE_SECONDS)
        if is_small_snapshot(self.snapshot.manifest):
            light_seconds = max(_SMALL_SHARE * light_seconds, min(light_seconds, _SHORT_SECONDS))
        segment_count = max(len(self.snapshot.segments), 1)
        capacity = HeavyCapacity(share * _HEAVY_STEP_COUNT * segment_count, 0)
        return share * light_seconds + self.count_heavy_seconds(capacity) / segment_count

    def resolve_inputs(self, resolver: Resolver, parameters: Parameters) -> dict[Derived[Any], Any]:
        """Return the partition and the kernels' arguments for a run."""
        results = resolver.resolve_inputs(self._inputs, parameters)
        self._constants |= {x: value for x, value in results.items() if not x.parameter_names}
        self._inputs = [item for item in self._inputs if item.parameter_names]
        return results | self._constants


def _list_read_columns(kernels: Sequence[Kernel]) -> dict[str, set[str]]:
    columns: dict[str, set[str]] = {}
    for key in (key for kernel in kernels for key in kernel.arrays):
        if isinstance(key, StoredArray):
            columns.setdefault(key.table, set()).update([key.column] if key.column else [])
    return columns
