"""Computes the exact components of a statistic on a snapshot. See docs/engine.md."""

import math
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.engine import _kernels as kernels
from riverbend.engine.memory import FULL_MEMORY_BYTES, limit_static_cache
from riverbend.engine.operators.aggregation import Aggregation
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.cells import create_key_indexes
from riverbend.engine.operators.sharing import Readers, SharedRows
from riverbend.engine.operators.storage import SegmentVectors, Storage, get_storage
from riverbend.engine.reference import executor as reference
from riverbend.engine.scalars.binder import (
    BatchCache,
    Binder,
    Parameters,
    StaticCache,
    select_portable_entries,
)
from riverbend.engine.scalars.encodings import ANY_TEXT
from riverbend.engine.vectors import BlockTooLargeError
from riverbend.model.relations import list_scans
from riverbend.model.release import MAX_PATIENT_COUNT
from riverbend.query.plan import Plan
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import Snapshot

# A block grows or shrinks until its intermediate results take about this many bytes.
# Twice the L2 cache, within the sizes that were measured (journal/engine-execution.md).
TARGET_BLOCK_BYTES = 2 * min(max(kernels.get_l2_cache_bytes() or 1 << 20, 512 << 10), 1 << 20)
# That size is for up to TARGET_CALL_COUNT kernel calls in a block. The interpreter's cost
# follows the calls, so the size grows with further ones (journal/engine-scan-cost.md).
TARGET_CALL_COUNT, MAX_CALL_COUNT = 50, 100
FIRST_BLOCK_ROW_COUNT = 1 << 18
# Each block needs up to this many bytes per selected partition of an index, however few its rows.
_PARTITION_BYTES = 256


class _Scan(NamedTuple):
    """The same aggregation of some runs, which advance together block by block."""

    aggregations: Sequence[Aggregation]
    readers: Readers
    max_block_row_count: int
    target_block_bytes: int


class PreparedStatistic:
    """A plan on one snapshot. It keeps lookup tables that no parameter affects, but no results."""

    def __init__(
        self, plan: Plan, snapshot: Snapshot, memory_bytes: int = FULL_MEMORY_BYTES
    ) -> None:
        if snapshot.patient_count > MAX_PATIENT_COUNT:
            raise SnapshotError(f"{snapshot.directory} has more than {MAX_PATIENT_COUNT} patients")
        self.plan = plan
        self.snapshot = snapshot
        self.limit_memory(memory_bytes)
        self._storage = get_storage(snapshot)
        self._key_indexes = [create_key_indexes(item.table) for item in plan.aggregations]
        self._static_cache: StaticCache = {}
        # The row count of a first block, by the index of the aggregation, its cost class, and
        # whether several runs share the block.
        self._block_row_counts: dict[tuple[int, int, bool], int] = {}

    def limit_memory(self, memory_bytes: int) -> None:
        """Fit later executions into a process that may use memory_bytes."""
        self.memory_share = min(memory_bytes / FULL_MEMORY_BYTES, 1)

    def bind_public_terms(self, parameters: Parameters) -> None:
        """Fill the static cache with what depends on no patient, given any valid parameters.

        The time of this call is not padded, so it evaluates nothing on a private dictionary.
        """
        if self.plan.duckdb_reason:
            return
        scans = list_scans(*(item.input for item in self.plan.aggregations))
        is_private = any(map(self._storage.has_private_dictionary, scans))
        storage = self._storage.create_placeholder() if is_private else self._storage
        cache: StaticCache = {}
        for index in range(len(self.plan.aggregations)):
            self._bind_aggregations(index, [parameters], storage, cache)
        self._static_cache = select_portable_entries(cache) if is_private else cache
        limit_static_cache(self, self._static_cache, self.memory_share)

    def execute(
        self, parameters: Parameters, part_index: int = 0, part_count: int = 1
    ) -> NDArray[np.int64]:
        """Return the exact components over one part of the patients. The parts add up."""
        return self.execute_batch([parameters], part_index, part_count)[0]

    def execute_batch(
        self, batch: Sequence[Parameters], part_index: int = 0, part_count: int = 1
    ) -> list[NDArray[np.int64]]:
        """Like execute for each of batch, in one pass. Equal runs get the same array."""
        runs, patients = _list_distinct_runs(batch), self.find_patients(part_index, part_count)
        if self.plan.duckdb_reason:
            statistic = reference.prepare_statistic(self.plan, self.snapshot, self.memory_share)
            values = [statistic.execute_patients(item, patients) for item in runs]
        else:
            values = self.execute_kernels(runs, patients)
        return [values[runs.index(parameters)] for parameters in batch]

    def find_patients(self, part_index: int, part_count: int) -> range:
        """Return the indexes of one part's patients, who are in its list_part_segments."""
        ends = part_index, part_index + 1
        return range(*(self._find_first_patient(index, part_count) for index in ends))

    def _find_first_patient(self, part_index: int, part_count: int) -> int:
        # Segments count as equal, so that no patient decides which of them a part reads.
        segments = self._storage.segments
        index, remainder = divmod(part_index * len(segments), part_count)
        patient = sum(segment.patient_count for segment in segments[:index])
        if not remainder:
            return patient
        if self.plan.duckdb_reason:
            return patient + segments[index].patient_count * remainder // part_count
        max_weight = _find_max_weight(self.plan)
        return patient + segments[index].find_boundary(remainder, part_count, max_weight)

    def clear_tables(self) -> None:
        """Discard the kept lookup tables, which an exception may have left incomplete."""
        self._static_cache.clear()

    def execute_kernels(
        self, batch: Sequence[Parameters], patients: range
    ) -> list[NDArray[np.int64]]:
        """Return the exact components of each of batch, over the patients with those indexes."""
        values: list[list[NDArray[np.int64]]] = [[] for _ in batch]
        cutoff_counts: list[list[int]] = [[] for _ in batch]
        for table in self._storage.tables or [self._storage]:
            table.selected_partitions = set()
        ranges = self._storage.split_patients(patients.start, patients.stop)
        max_row_count = max(int(self.plan.max_block_row_count * self.memory_share), 1)
        for index in range(len(self.plan.aggregations)):
            aggregations = self._bind_aggregations(index, batch, self._storage, self._static_cache)
            # Runs that read very different shares of the rows need blocks of different sizes.
            groups: dict[int, list[Aggregation]] = {}
            for item in aggregations:
                cost_class = round(math.log2(min(max(item.source.cost, 1 / 32), 8)) / 2)
                groups.setdefault(cost_class, []).append(item)
            for cost_class, group in groups.items():
                scan = _Scan(group, {}, max_row_count, self._get_target_bytes())
                self._scan_ranges(scan, index, cost_class, ranges)
            for run_index, aggregation in enumerate(aggregations):
                values[run_index] += aggregation.collect_values()
                cutoff_counts[run_index] += aggregation.collect_cutoff_counts()
        limit_static_cache(self, self._static_cache, self.memory_share)
        return [
            np.concatenate([*arrays, np.array(counts, np.int64)])
            for arrays, counts in zip(values, cutoff_counts, strict=True)
        ]

    def _get_target_bytes(self) -> int:
        tables = self._storage.tables or [self._storage]
        count = sum(len(table.selected_partitions) for table in tables)
        return TARGET_BLOCK_BYTES + count * _PARTITION_BYTES

    def _scan_ranges(
        self,
        scan: _Scan,
        index: int,
        cost_class: int,
        ranges: list[tuple[SegmentVectors, int, int]],
    ) -> None:
        """Add all ranges to the runs' aggregations at index, which read about 4**cost_class."""
        key = index, cost_class, len(scan.aggregations) > 1
        row_count = self._block_row_counts.get(key) or max(
            int(FIRST_BLOCK_ROW_COUNT / 4**cost_class), 1
        )
        aggregation = self.plan.aggregations[index]
        for segment, first, end in ranges:
            if aggregation.limits_stored_rows:
                # A kernel may evaluate all rows of a block, so larger patients get their own.
                boundary = segment.count_small_patients(aggregation.max_row_product)
                _add_range(scan, segment, max(first, boundary), end, row_count)
                end = min(end, boundary)
            if first < end:
                # The next segment starts with small patients, so it takes the first block's size.
                row_count = _add_range(scan, segment, first, end, row_count)
        self._block_row_counts[key] = row_count

    def _bind_aggregations(
        self, index: int, batch: Sequence[Parameters], storage: Storage, cache: StaticCache
    ) -> list[Aggregation]:
        """Bind the last run first, so that each run finds what it has in common with later ones."""
        batch_cache: BatchCache = {}
        return [
            Aggregation(
                partial(Binder, parameters, cache, batch_cache),
                storage,
                self.plan.aggregations[index],
                self._key_indexes[index],
            )
            for parameters in reversed(batch)
        ][::-1]


def _find_max_weight(plan: Plan) -> int | None:
    """Return the most rows that one patient counts for in a part, if plan has a row limit."""
    counts = (max(item.max_unchecked_rows, 1) for item in plan.aggregations if item.row_limits)
    return min(counts, default=None)


def _list_distinct_runs(batch: Sequence[Parameters]) -> list[Parameters]:
    """Return batch without repetitions. Runs that have a value in common become adjacent."""
    names = sorted(batch[0], key=lambda name: len({item[name] for item in batch}))
    runs = {tuple(item[name] for name in names): item for item in batch}
    return [runs[key] for key in sorted(runs)]


def _add_range(scan: _Scan, segment: SegmentVectors, first: int, end: int, row_count: int) -> int:
    """Add a range of patients in blocks, the first of about row_count rows.

    Return the row count that would have suited that first block.
    """
    offsets, first_row_count = segment.integers["offsets"], 0
    while first < end:
        first_row = offsets[first]
        remaining = offsets[end] - first_row
        block_count, last = round(remaining / min(row_count, scan.max_block_row_count)), end
        if block_count > 1:
            # Rounding down makes a block that was too large shrink, whatever its patients' sizes.
            row_limit = segment.align_row(first_row + remaining // block_count, first_row)
            last = segment.find_patient(row_limit, first + 1, end)
        suitable_count = _add_block(scan, segment, first, last)
        row_count = max(min(suitable_count, 8 * max(row_count, offsets[last] - first_row)), 1)
        first, first_row_count = last, first_row_count or row_count
    return first_row_count


def _add_block(scan: _Scan, segment: SegmentVectors, first: int, end: int) -> int:
    """Add one block of patients, and return the row count that would have suited it."""
    block = Block(segment, first, end)
    ANY_TEXT.start_block()
    sharing = SharedRows(block, scan.readers) if len(scan.aggregations) > 1 else None
    length, byte_count, stored_byte_count, failed = block.length, 0, 0, []
    kernels.reset_peak_bytes()
    earlier_call_count = kernels.get_call_count()
    for aggregation in scan.aggregations:
        if sharing:
            sharing.start_run(aggregation.serial_number)
        try:
            aggregation.add_block(block)
        except BlockTooLargeError:
            failed.append(aggregation)
        if sharing:
            sharing.end_run()
        byte_count += kernels.reset_peak_bytes()
        stored_byte_count = max(stored_byte_count, block.reset_stored_bytes())
    if sharing:
        sharing.close()
    del block
    # The mean of the runs' own vectors, and those that the block has held for all of them.
    byte_count = byte_count // len(scan.aggregations) + kernels.reset_peak_bytes()
    if failed:
        return _add_range(
            scan._replace(aggregations=failed), segment, first, end, max(length // 4, 1)
        )
    if sharing:
        # The next run reads the same rows, so the stored arrays have to fit the cache too.
        byte_count = (2 * byte_count + stored_byte_count) // 4
    call_count = (kernels.get_call_count() - earlier_call_count) // len(scan.aggregations)
    call_count = min(max(call_count, TARGET_CALL_COUNT), MAX_CALL_COUNT)
    return length * scan.target_block_bytes * call_count // (TARGET_CALL_COUNT * max(byte_count, 1))


def prepare_statistic(
    plan: Plan, snapshot: Snapshot, memory_bytes: int = FULL_MEMORY_BYTES
) -> PreparedStatistic:
    """Return plan, ready to execute on snapshot in a process that may use memory_bytes."""
    return PreparedStatistic(plan, snapshot, memory_bytes)
