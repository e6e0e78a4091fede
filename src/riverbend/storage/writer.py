"""Writes snapshots. A snapshot's directory appears only when all its files are durable."""

import contextlib
import dataclasses
import errno
import hashlib
import itertools
import math
import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from riverbend.model.schema import Schema
from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import (
    FORMAT_VERSION,
    IMPORTER_VERSION,
    MANIFEST_NAME,
    SEGMENT_ROW_COUNT,
    Manifest,
)
from riverbend.storage.layout import Layout, list_ranked_identifiers, plan_layout
from riverbend.storage.own_texts import check_own_texts
from riverbend.storage.segment import WrittenSegment
from riverbend.storage.shared_identifiers import SharedIdentifierCheck, verify_comparisons
from riverbend.storage.spill import BUCKET_COUNT, RowSpill, read_spilled_rows
from riverbend.storage.spilled_segments import SpilledSegment, write_spilled_segment
from riverbend.storage.thresholds import ThresholdKey
from riverbend.storage.values import EncodedRows
from riverbend.system.cores import count_cores
from riverbend.system.files import lock_path, replace_file, sync_path
from riverbend.system.threads import ThreadPool, open_thread_pool

# Rows that are encoded together. Fewer would contend for the interpreter lock, more miss caches.
_BLOCK_ROW_COUNT = 1 << 18
# Each block reads from every run of the spill, so larger inputs have larger blocks.
_MAX_BLOCK_COUNT = 1 << 10
# Writing a full segment takes about half of this.
_MEMORY_BYTES_PER_SEGMENT = 1_500_000_000
_MAX_SEGMENT_THREAD_COUNT = 6
_STAGING_PREFIX = ".staging-"


class WriterPools(NamedTuple):
    """The threads of one or more writers. A large segment also gets a process."""

    compute: ThreadPool
    segments: ThreadPool


def count_concurrent_segments() -> int:
    """Return how many segments the cores can write at once, in half of the memory."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(count_cores(), memory_bytes // _MEMORY_BYTES_PER_SEGMENT))


@contextlib.contextmanager
def open_writer_pools() -> Iterator[WriterPools]:
    """Yield threads for every core."""
    with (
        open_thread_pool(-(-count_concurrent_segments() // 2)) as segments,
        open_thread_pool(count_cores()) as compute,
    ):
        yield WriterPools(compute, segments)


def write_snapshot(
    batches: Iterable[pa.RecordBatch] | Mapping[str, Iterable[pa.RecordBatch]],
    schema: Schema,
    output_directory: str | os.PathLike[str],
    *,
    on_progress: Callable[[int, int], None] | None = None,
    segment_row_count: int = SEGMENT_ROW_COUNT,
    checked_identifiers: frozenset[str] = frozenset(),
    limits_own_texts: bool = False,
    threshold_secret: bytes = b"",
    salt: str = "",
    exclusion_version: str = "",
    source_row_counts: Mapping[str, int] | None = None,
    pools: WriterPools | None = None,
) -> str:
    """Write the rows of batches to output_directory/<snapshot_id>, and return snapshot_id.

    For several tables, batches is by table. The rows may come in any order, which does not change
    the id. Once batches is exhausted, on_progress receives the written and the total row count.
    In the columns checked_identifiers, spellings such as 7 and 007 are refused, since they may be
    one identifier. limits_own_texts applies check_own_texts. Without pools, the calling thread does
    all the work. threshold_secret keys the thresholds of thresholds.py, and so can change the id.
    salt and exclusion_version are only stored in the manifest. So are source_row_counts, the
    tables' row counts before exclusions, which are read once batches is exhausted.

    The snapshot's schema lacks belongs_to_patient where patients share an identifier's values.
    """
    pool, segment_pool = pools or (ThreadPool(), ThreadPool())
    batches_by_table = batches if isinstance(batches, Mapping) else {schema.table: batches}
    with contextlib.ExitStack() as stack:
        staging_directory = stack.enter_context(create_staging_directory(Path(output_directory)))
        spills, identifier_counts = [], np.zeros(1, np.int64)
        file = stack.enter_context(tempfile.TemporaryFile(dir=staging_directory))
        check = SharedIdentifierCheck(file, schema)
        for table in schema.list_tables():
            file = stack.enter_context(tempfile.TemporaryFile(dir=staging_directory))
            spills.append(
                RowSpill(file, table, batches_by_table[table.table], pool, check.add_rows)
            )
            if limits_own_texts:
                check_own_texts(spills[-1], pool)
            column_count = len(list_ranked_identifiers(table))
            identifier_counts = identifier_counts + spills[-1].slot_row_counts * column_count
        distinct_values = [
            {name: list(values) for name, values in spill.encoder.value_numbers.items()}
            for spill in spills
        ]
        row_counts = np.sum([spill.bucket_row_counts for spill in spills], axis=0)
        total_row_count = int(row_counts.sum())
        block_row_count = max(_BLOCK_ROW_COUNT, total_row_count // _MAX_BLOCK_COUNT)
        key = ThresholdKey(threshold_secret)
        groups = _divide_buckets(row_counts, segment_row_count, key)
        thread_count = min(max(3, count_cores() // max(len(groups), 1)), _MAX_SEGMENT_THREAD_COUNT)

        def read_rows(table: Schema) -> Iterator[EncodedRows]:
            spill = spills[schema.list_tables().index(table)]
            for block in _group_buckets(range(BUCKET_COUNT), row_counts, block_row_count):
                yield read_spilled_rows(spill.locate_buckets(block), table)

        verified_schema = check.verify_schema(read_rows, pool)
        layout = plan_layout(verified_schema, distinct_values, int(identifier_counts.max()))

        def write_buckets(index: int, buckets: range) -> WrittenSegment:
            blocks = _group_buckets(buckets, row_counts, block_row_count)
            task = SpilledSegment(
                str(get_segment_path(staging_directory, index)),
                layout,
                distinct_values,
                [[spill.locate_buckets(block) for spill in spills] for block in blocks],
                checked_identifiers,
                thread_count if pools else 1,
            )
            return write_spilled_segment(task, row_counts[buckets.start : buckets.stop].sum())

        results = segment_pool.run_tasks(
            partial(write_buckets, *item) for item in enumerate(groups)
        )
        segments: list[WrittenSegment] = []
        for written in stack.enter_context(contextlib.closing(results)):
            segments.append(written)
            if on_progress:
                on_progress(sum(item.segment.row_count for item in segments), total_row_count)
        patients = [item for written in segments for item in written.conflicting_patients]
        verified_schema = verify_comparisons(verified_schema, patients)
        if verified_schema != schema:
            declared = schema.declared_schema or schema
            verified_schema = msgspec.structs.replace(verified_schema, declared_schema=declared)
        layout = dataclasses.replace(layout, schema=verified_schema)
        return publish_snapshot(
            staging_directory,
            layout,
            segments,
            salt=salt,
            threshold_seed=key.derive_seed(),
            exclusion_version=exclusion_version,
            source_row_counts=dict(source_row_counts or {}),
        )


def get_segment_path(staging_directory: Path, segment_index: int) -> Path:
    """Return the path of one segment's file."""
    return staging_directory / f"segment-{segment_index:04}.bin"


@contextlib.contextmanager
def create_staging_directory(output_directory: Path) -> Iterator[Path]:
    """Yield a new directory within output_directory, and remove it unless it was published.

    A writer holds a lock on its directory, so an unlocked one was left by a crash, and is removed.
    """
    new_directories = [p for p in (output_directory, *output_directory.parents) if not p.exists()]
    output_directory.mkdir(parents=True, exist_ok=True)
    for directory in new_directories:
        sync_path(directory.parent)
    with contextlib.ExitStack() as stack:
        with lock_path(output_directory):
            for directory in output_directory.glob(f"{_STAGING_PREFIX}*"):
                with contextlib.suppress(OSError), lock_path(directory, is_blocking=False):
                    shutil.rmtree(directory)
            directory = Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=output_directory))
            stack.enter_context(lock_path(directory, is_blocking=False))
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        yield directory


def publish_snapshot(
    staging_directory: Path, layout: Layout, segments: list[WrittenSegment], **fields: object
) -> str:
    """Add the manifest with fields, rename staging_directory to the snapshot's id, return that."""
    manifest = msgspec.structs.replace(build_manifest(layout, segments), **fields)
    content = msgspec.json.encode(manifest, order="deterministic")
    replace_file(staging_directory / MANIFEST_NAME, content)
    directory = staging_directory.with_name(hashlib.sha256(content).hexdigest())
    try:
        staging_directory.rename(directory)
    except OSError as error:
        if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
            raise
        # The snapshot exists. Replacing its files with equal ones repairs any that are damaged.
        for path in list(staging_directory.iterdir()):
            path.replace(directory / path.name)
        sync_path(directory)
    sync_path(directory.parent)
    return directory.name


def build_manifest(layout: Layout, segments: list[WrittenSegment]) -> Manifest:
    """Return the manifest of segments, without the fields of an import."""
    columns = dict(layout.columns)
    for name in list_ranked_identifiers(layout.schema):
        columns[name] = msgspec.structs.replace(
            columns[name],
            is_increasing=all(name in written.increasing_identifiers for written in segments),
            is_unique=all(name in written.unique_identifiers for written in segments),
        )
    return Manifest(
        format_version=FORMAT_VERSION,
        importer_version=IMPORTER_VERSION,
        schema=layout.schema,
        max_patient_row_count=max((item.max_patient_row_count for item in segments), default=0),
        columns=tuple(columns.values()),
        projections=(),
        segments=tuple(written.segment for written in segments),
        tables=tuple(
            build_manifest(table, [written.tables[index] for written in segments])
            for index, table in enumerate(layout.tables)
        ),
    )


def _divide_buckets(row_counts: Array, segment_row_count: int, key: ThresholdKey) -> list[range]:
    """Return equal ranges of buckets with at most segment_row_count rows on average, if not empty.

    Only their number follows from the rows. If their ends did, one large patient would move others
    between segments, and so between the parts of a scan, by more time than padding hides.
    """
    row_count = int(row_counts.sum())
    count = math.ceil(row_count * key.derive_factor("segments", row_count) / segment_row_count)
    count = min(max(count, 1), BUCKET_COUNT)
    ends = itertools.pairwise(BUCKET_COUNT * index // count for index in range(count + 1))
    return [range(start, end) for start, end in ends if row_counts[start:end].any()]


def _group_buckets(buckets: range, row_counts: Array, max_rows: int) -> list[range]:
    """Return ranges of buckets, each with 1 to max_rows rows or with a single bucket."""
    groups: list[range] = []
    group_row_count = max_rows
    for bucket in (
        np.flatnonzero(row_counts[buckets.start : buckets.stop]) + buckets.start
    ).tolist():
        if group_row_count + row_counts[bucket] > max_rows:
            groups.append(range(bucket, bucket))
            group_row_count = 0
        groups[-1] = range(groups[-1].start, bucket + 1)
        group_row_count += row_counts[bucket]
    return groups
