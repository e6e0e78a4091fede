"""The reference executor: DuckDB runs the checked plan, rendered as SQL.

It is the oracle for compiled scans, its fallback, and the benchmark's baseline. It reads the
snapshot's cache file if benchmarks/duckdb_cache.py has made one, and otherwise decodes one segment
at a time, which is slower but needs no disk space.
"""

import bisect
import contextlib
import functools
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.reference.aggregation import (
    SEED_BITS,
    add_sample_rows,
    render_count_without_cell,
    render_row_limit,
    render_sample,
)
from riverbend.engine.reference.buckets import split_by_index, split_by_seed
from riverbend.model.relations import list_scans
from riverbend.model.release import MAX_PATIENT_COUNT
from riverbend.model.schema import Schema
from riverbend.query.limits import MAX_PATIENT_BYTES
from riverbend.query.plan import Plan
from riverbend.query.render.evaluation import connect_duckdb
from riverbend.query.render.expression_sql import SQL_TYPES, Parameters
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import Snapshot

if TYPE_CHECKING:
    import duckdb

CACHE_SUFFIX = ".v2.duckdb"
# Every worker has its own DuckDB, so both its buffer pool and a statement's input are bounded.
_CACHE_MEMORY_LIMIT = "450MB"
# With less memory than MAX_PATIENT_BYTES, a statement has fewer rows in proportion.
_ROWS_PER_STATEMENT = 2_000_000


class ReferenceStatistic:
    """A plan, ready to be executed on one snapshot with memory_share of the full memory."""

    def __init__(self, plan: Plan, snapshot: Snapshot, memory_share: float = 1) -> None:
        # What the patients of one statement may need. The largest has to fit.
        self._max_bytes = max(int(MAX_PATIENT_BYTES * memory_share), plan.duckdb_bytes)
        self.plan = plan
        self.snapshot = snapshot
        # Nothing verifies that copy, so a worker ignores it.
        self._has_cache = snapshot.reads_files and get_cache_path(snapshot).exists()
        # The number of patients in the temporary tables, or 0 with a cache file.
        self._stored_count = 0
        # The columns that the plan reads, by the index of their table.
        self._column_names: dict[int, set[str]] = {}
        for scan in list_scans(*(aggregation.input for aggregation in plan.aggregations)):
            self._column_names.setdefault(scan.table_index, set()).update(scan.sources)

    def execute(
        self, parameters: Parameters, part_index: int = 0, part_count: int = 1
    ) -> NDArray[np.int64]:
        """Return the exact components over one of `part_count` parts of the patients."""
        return self.execute_patients(parameters, self.find_patients(part_index, part_count))

    def execute_batch(
        self, batch: Sequence[Parameters], part_index: int = 0, part_count: int = 1
    ) -> list[NDArray[np.int64]]:
        """Like execute for each of batch."""
        return [self.execute(parameters, part_index, part_count) for parameters in batch]

    def find_patients(self, part_index: int, part_count: int) -> Sequence[int]:
        """Return the ascending indexes of one part's patients, who are in its list_part_segments.

        A part has a fixed range of each segment's seeds, so no patient moves another between parts.
        """
        segments, first_patient, patients = self.snapshot.segments, 0, list[int]()
        for index, segment in enumerate(segments):
            count = segment.description.patient_count
            # Segments count as equal, so that no patient decides which of them a part reads.
            first, end = (
                min(max(part * len(segments) - index * part_count, 0), part_count)
                for part in (part_index, part_index + 1)
            )
            if self._has_cache or end - first in (0, part_count):
                first, end = (first_patient + count * x // part_count for x in (first, end))
                patients += range(first, end)
            else:
                shares = self._read_seeds(index) * part_count >> SEED_BITS
                patients += (
                    first_patient + np.flatnonzero((first <= shares) & (shares < end))
                ).tolist()
            first_patient += count
        return patients

    def _read_seeds(self, segment_index: int) -> NDArray[np.int64]:
        table = self.snapshot.schema.list_tables()[min(self._column_names, default=0)]
        segment = self.snapshot.get_table(table.table).segments[segment_index]
        return segment.read_array("seeds").astype(np.int64)

    def execute_patients(
        self, parameters: Parameters, patients: Sequence[int]
    ) -> NDArray[np.int64]:
        """Return the exact components over the patients with the ascending indexes `patients`."""
        if not patients:
            return self._execute_without_rows(parameters)
        totals = np.zeros(self.plan.release.value_count, np.int64)
        for cursor, bucket in self._open_cursors(patients):
            totals += self._execute_chunk(cursor, parameters, bucket)
        return totals

    def _execute_without_rows(self, parameters: Parameters) -> NDArray[np.int64]:
        """Return zeros, or raise what DuckDB raises for the plan's SQL on any data."""
        with _open_database(os.getpid()).cursor() as cursor:
            for index, names in self._column_names.items():
                columns = map(self.snapshot.schema.list_tables()[index].get_column, names)
                items = ["_patient BIGINT", "_ordinal BIGINT"]
                items += (f'"{item.name}" {SQL_TYPES[item.type]}' for item in columns)
                cursor.execute(f"CREATE TEMP TABLE stored_rows_{index} ({', '.join(items)})")
            return self._execute_statements(cursor, parameters, range(1))

    def _execute_chunk(
        self, cursor: "duckdb.DuckDBPyConnection", parameters: Parameters, patients: Sequence[int]
    ) -> NDArray[np.int64]:
        import duckdb

        with contextlib.suppress(duckdb.OutOfMemoryException):
            return self._execute_statements(cursor, parameters, patients)
        if len(patients) > 1:
            halves = (patients[: len(patients) // 2], patients[len(patients) // 2 :])
            first, second = (self._execute_chunk(cursor, parameters, half) for half in halves)
            return first + second
        # One patient cannot be split, and must not fail. The plan's bound on her memory holds
        # for the plan's own join order, so that bound takes the place of DuckDB's limit.
        memory_limit = _CACHE_MEMORY_LIMIT if self._has_cache else f"{self._max_bytes}B"
        _configure_database(cursor, "1TB", "join_order")
        try:
            return self._execute_statements(cursor, parameters, patients)
        finally:
            _configure_database(cursor, memory_limit)

    def _execute_statements(
        self, cursor: "duckdb.DuckDBPyConnection", parameters: Parameters, patients: Sequence[int]
    ) -> NDArray[np.int64]:
        values, cutoff_counts = [], []
        for aggregation in self.plan.aggregations:
            table, tables = aggregation.table, self._render_tables(patients, [])
            left_out: list[str] = []
            # The largest patient must not decide whether all rows are read again.
            for inputs, limit in aggregation.resolve_row_limits():
                sql = render_row_limit(inputs, limit, tables, parameters)
                left_out += (str(patient) for (patient,) in cursor.execute(sql).fetchall())
                tables = self._render_tables(patients, left_out)
            shapes = [(table.cell_count, item.bin_count) for item in table.components]
            blocks = [np.zeros(shape, np.int64) for shape in shapes]
            for sample in aggregation.samples:
                cursor.execute(render_sample(aggregation, sample, tables, parameters))
                cutoff_counts += add_sample_rows(table, sample, cursor.fetchall(), blocks)
            values += [block.ravel() for block in blocks]
            if aggregation.counts_without_cell:
                cursor.execute(render_count_without_cell(aggregation, tables, parameters))
                cutoff_counts += cursor.fetchall()[0]
            if aggregation.counts_left_out:
                cutoff_counts.append(len(left_out))
        return np.concatenate([*values, np.array(cutoff_counts, np.int64)])

    def _render_tables(self, patients: Sequence[int], left_out: list[str]) -> dict[int, str]:
        """Return the SQL of each table's rows of `patients`, without the `_patient` in left_out."""
        test = f"_patient >= {patients[0] << SEED_BITS} AND "
        test += f"_patient < {patients[-1] + 1 << SEED_BITS}"
        if patients[-1] - patients[0] >= len(patients) and len(patients) != self._stored_count:
            test += f" AND _patient >> {SEED_BITS} IN (SELECT unnest({list(patients)}))"
        if left_out:
            test += f" AND _patient NOT IN ({', '.join(left_out)})"
        return {index: f"(FROM stored_rows_{index} WHERE {test})" for index in self._column_names}

    def _open_cursors(
        self, patients: Sequence[int]
    ) -> Iterator[tuple["duckdb.DuckDBPyConnection", list[int]]]:
        """Yield cursors, each with a bucket of `patients` that its tables `stored_rows_N` hold."""
        cache_path, process_id = get_cache_path(self.snapshot), os.getpid()
        has_cache = self._has_cache
        database = (
            _open_cache_file(cache_path, process_id) if has_cache else _open_database(process_id)
        )
        snapshot = self.snapshot
        tables = [snapshot.get_table(table.table) for table in snapshot.schema.list_tables()]
        with database.cursor() as cursor:
            if not has_cache:
                _configure_database(cursor, f"{self._max_bytes}B")
            for segment_index, first_patient, indexes in self._list_segment_patients(patients):
                readers = {
                    index: tables[index].create_row_reader(segment_index, names)
                    for index, names in self._column_names.items()
                    if not has_cache
                }
                for bucket in self._split_patients(segment_index, indexes):
                    for index, read_rows in readers.items():
                        sql = render_stored_rows(tables[index].schema, self._column_names[index])
                        cursor.register("batch", read_rows(bucket))
                        cursor.execute(f"DROP TABLE IF EXISTS stored_rows_{index}")
                        cursor.execute(f"CREATE TEMP TABLE stored_rows_{index} AS {sql}")
                    self._stored_count = 0 if has_cache else len(bucket)
                    yield cursor, (first_patient + bucket).tolist()

    def _list_segment_patients(
        self, patients: Sequence[int]
    ) -> Iterator[tuple[int, int, NDArray[np.intp]]]:
        """Yield each segment's index, its first patient, and its indexes of `patients`."""
        first_patient = 0
        for segment_index, segment in enumerate(self.snapshot.segments):
            end_patient = first_patient + segment.description.patient_count
            first, end = (bisect.bisect_left(patients, x) for x in (first_patient, end_patient))
            if first < end:
                yield segment_index, first_patient, np.array(patients[first:end]) - first_patient
            first_patient = end_patient

    def _split_patients(
        self, segment_index: int, indexes: NDArray[np.intp]
    ) -> Iterator[NDArray[np.intp]]:
        """Yield buckets of `indexes` within _max_bytes, _ROWS_PER_STATEMENT and the plan's time.

        DuckDB's memory limit omits some allocations, such as the values of a quantile.
        """
        segment = self.snapshot.segments[segment_index]
        row_counts = np.diff(segment.read_array("offsets"))[indexes].astype(np.float64)
        weights = row_counts / (_ROWS_PER_STATEMENT * self._max_bytes / MAX_PATIENT_BYTES)
        for aggregation in self.plan.aggregations:
            byte_counts = np.polyval(
                np.array(aggregation.byte_coefficients[::-1], float), row_counts
            )
            weights = np.maximum(weights, np.minimum(byte_counts / self._max_bytes, 1))
        if self._has_cache:
            # No worker reads the cache file, so its time needs no bound.
            return (indexes[bucket] for bucket in split_by_index(weights))
        time_weights = np.interp(row_counts, *np.transpose(self.plan.duckdb_weights))
        seeds = self._read_seeds(segment_index)[indexes]
        return (indexes[x] for x in split_by_seed(seeds, np.maximum(weights, time_weights)))


def prepare_statistic(
    plan: Plan, snapshot: Snapshot, memory_share: float = 1
) -> ReferenceStatistic:
    """Return `plan` bound to `snapshot`."""
    if snapshot.patient_count > MAX_PATIENT_COUNT:
        raise SnapshotError(f"a snapshot may have at most {MAX_PATIENT_COUNT} patients")
    return ReferenceStatistic(plan, snapshot, memory_share)


def get_cache_path(snapshot: Snapshot) -> Path:
    """Return the path of the DuckDB copy of `snapshot`, which is next to its directory."""
    return snapshot.directory.with_name(snapshot.directory.name + CACHE_SUFFIX)


def _configure_database(
    database: "duckdb.DuckDBPyConnection", memory_limit: str, *disabled_optimizers: str
) -> "duckdb.DuckDBPyConnection":
    # This one inlines the projections above a join, in memory that can double with each of them.
    names = ",".join(["partial_aggregate_pushdown", *disabled_optimizers])
    return database.execute(
        f"SET memory_limit = '{memory_limit}'; SET disabled_optimizers = '{names}'"
    )


@functools.cache
def _open_database(process_id: int) -> "duckdb.DuckDBPyConnection":
    return _configure_database(connect_duckdb(), f"{MAX_PATIENT_BYTES}B")


@functools.lru_cache(maxsize=4)
def _open_cache_file(path: Path, process_id: int) -> "duckdb.DuckDBPyConnection":
    return _configure_database(connect_duckdb(str(path)), _CACHE_MEMORY_LIMIT)


def render_stored_rows(schema: Schema, names: Iterable[str]) -> str:
    """Return SQL that converts the Arrow table `batch` to the plan's representation."""
    items = [f'"{schema.privacy_unit}" * {2**SEED_BITS} + _seed AS _patient', "_ordinal"]
    for column in map(schema.get_column, names):
        value = f'"{column.name}"'
        if column.type == "decimal":
            value = f"({value}::DECIMAL(38, {column.scale}) * {10**column.scale})"
        if column.name != schema.privacy_unit:
            items.append(f'{value}::{SQL_TYPES[column.type]} AS "{column.name}"')
    return f"SELECT {', '.join(items)} FROM batch"
