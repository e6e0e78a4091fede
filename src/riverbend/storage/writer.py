"""Writes snapshots. A snapshot's directory appears only when all its files are durable."""

import contextlib
import errno
import fcntl
import hashlib
import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec
import pyarrow as pa

from riverbend.model.schema import Schema
from riverbend.storage.arrow_columns import Array
from riverbend.storage.encoding import BlockEncoder
from riverbend.storage.format import FORMAT_VERSION, MANIFEST_NAME, Manifest
from riverbend.storage.layout import Layout, list_ranked_identifiers, plan_layout
from riverbend.storage.segment import WrittenSegment, write_segment
from riverbend.storage.spill import BUCKET_COUNT, RowSpill
from riverbend.system.files import replace_file, sync_path

SEGMENT_ROW_COUNT = 8_000_000
# Rows that are encoded together. Their temporary arrays stay in the processor's caches.
_BLOCK_ROW_COUNT = 1 << 17
_STAGING_PREFIX = ".staging-"


def write_snapshot(
    batches: Iterable[pa.RecordBatch],
    schema: Schema,
    output_directory: str | os.PathLike[str],
    *,
    on_progress: Callable[[int, int], None] | None = None,
    segment_row_count: int = SEGMENT_ROW_COUNT,
    checks_spellings: bool = False,
) -> str:
    """Write the rows of batches to output_directory/<snapshot_id>, and return snapshot_id.

    The rows may come in any order, which does not change the id. Once batches is exhausted,
    on_progress receives the encoded and the total row count. checks_spellings refuses patients
    such as 7 and 007, who may be one.
    """
    with (
        create_staging_directory(Path(output_directory)) as staging_directory,
        tempfile.TemporaryFile(dir=staging_directory) as spill_file,
    ):
        spill = RowSpill(spill_file, schema, batches)
        layout = plan_layout(schema, spill.open_text_values, spill.patient_row_bound)
        encoder = BlockEncoder(layout, checks_spellings)
        row_counts = spill.bucket_row_counts
        segments: list[WrittenSegment] = []
        for buckets in _group_buckets(range(BUCKET_COUNT), row_counts, segment_row_count):
            blocks = []
            for block_buckets in _group_buckets(buckets, row_counts, _BLOCK_ROW_COUNT):
                blocks.append(encoder.encode_block(spill.read_buckets(block_buckets)))
                if on_progress:
                    encoded_row_count = int(row_counts[: block_buckets[-1] + 1].sum())
                    on_progress(encoded_row_count, int(row_counts.sum()))
            path = get_segment_path(staging_directory, len(segments))
            segments.append(write_segment(path, layout, blocks))
        return publish_snapshot(staging_directory, layout, segments)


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
        with _lock_directory(output_directory, fcntl.LOCK_EX):
            for directory in output_directory.glob(f"{_STAGING_PREFIX}*"):
                with contextlib.suppress(OSError), _lock_directory(directory):
                    shutil.rmtree(directory)
            directory = Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=output_directory))
            stack.enter_context(_lock_directory(directory))
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        yield directory


def publish_snapshot(
    staging_directory: Path, layout: Layout, segments: list[WrittenSegment]
) -> str:
    """Add the manifest, rename staging_directory to the snapshot's id, and return that id."""
    columns = dict(layout.columns)
    for name in list_ranked_identifiers(layout.schema):
        columns[name] = msgspec.structs.replace(
            columns[name],
            is_increasing=all(name in written.increasing_identifiers for written in segments),
            is_unique=all(name in written.unique_identifiers for written in segments),
        )
    manifest = Manifest(
        format_version=FORMAT_VERSION,
        schema=layout.schema,
        max_patient_row_count=max((item.max_patient_row_count for item in segments), default=0),
        columns=tuple(columns.values()),
        projections=layout.projections,
        segments=tuple(written.segment for written in segments),
    )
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


def _group_buckets(buckets: Iterable[int], row_counts: Array, max_rows: int) -> list[list[int]]:
    """Return the non-empty buckets, in groups of at most max_rows rows or of a single bucket."""
    groups: list[list[int]] = []
    group_row_count = max_rows
    for bucket in filter(row_counts.__getitem__, buckets):
        if group_row_count + row_counts[bucket] > max_rows:
            groups.append([])
            group_row_count = 0
        groups[-1].append(bucket)
        group_row_count += row_counts[bucket]
    return groups


@contextlib.contextmanager
def _lock_directory(
    directory: Path, operation: int = fcntl.LOCK_EX | fcntl.LOCK_NB
) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)
