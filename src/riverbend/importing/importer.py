"""Imports files or database tables: read, convert, validate, and write one snapshot."""

import contextlib
import functools
import os
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from secrets import token_hex
from typing import Literal

import msgspec
import pyarrow as pa

from riverbend.importing.exclusions import ExclusionFilter
from riverbend.importing.files import DataFile, list_table_files
from riverbend.importing.mapping import (
    Mapping,
    list_identifier_names,
    mark_verbatim_columns,
    validate_mapping,
)
from riverbend.importing.postgresql import DatabaseSource, copy_tables
from riverbend.importing.rows import TableReader, has_table_columns
from riverbend.importing.sources import MAX_PROBLEM_COUNT
from riverbend.model.schema import Schema
from riverbend.protocol.exclusion_calls import ExclusionList
from riverbend.storage.format import count_source_rows, count_table_rows
from riverbend.storage.shared_identifiers import describe_shared_identifiers
from riverbend.storage.snapshot import read_manifest
from riverbend.storage.writer import (
    WriterPools,
    create_staging_directory,
    open_writer_pools,
    write_snapshot,
)
from riverbend.system.cores import count_cores
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import format_count
from riverbend.system.threads import ThreadPool

ProgressCallback = Callable[[str, int, int], None]
Source = Sequence[str | os.PathLike[str]] | DatabaseSource


class ImportReport(msgspec.Struct, frozen=True):
    """The outcome of an import. snapshot_id is None after a dry run."""

    snapshot_id: str | None
    row_count: int
    skipped_row_count: int
    # The position and cause of the first MAX_PROBLEM_COUNT skipped rows.
    problems: list[str]
    # What the operator may not expect, such as columns that were ignored.
    notes: list[str]
    table_row_counts: dict[str, int]
    # With the excluded patients' rows.
    source_row_counts: dict[str, int]


def import_files(
    paths: Source,
    schema: Schema,
    output_directory: str | os.PathLike[str],
    *,
    mapping: Mapping | None = None,
    dry_run: bool = False,
    on_invalid: Literal["stop", "skip"] = "stop",
    expected_rows: int | None = None,
    on_progress: ProgressCallback | None = None,
    threshold_secret: bytes = b"",
    exclusion_list: ExclusionList | None = None,
    pools: WriterPools | None = None,
) -> ImportReport:
    """Write the rows of all paths to output_directory/<snapshot_id>.

    For several tables, paths is a directory with a file or subdirectory for each, or lists those.
    A DatabaseSource in place of paths adds a first phase, "copying", in tables.
    An invalid row raises InvalidRequestError, unless on_invalid is "skip". A dry run does all the
    work and discards the snapshot. on_progress receives a phase with its completed and total
    amount: "reading" in bytes, then "writing" in rows. expected_rows is the source's row count, of
    all tables and with invalid rows. Files with another count raise InvalidRequestError.
    threshold_secret is the hospital's reply to GetThresholdSecret. With it, each call gives a new
    snapshot_id, so that no replica already has the snapshot if the rows are unchanged. Without it,
    equal rows give equal ids, and the thresholds that decide the segment count are public.
    exclusion_list is the hospital's, whose patients are left out. expected_rows includes them.
    """
    mapping = mapping or Mapping()
    validate_mapping(mapping, schema)
    if on_invalid not in ("stop", "skip"):
        raise InvalidRequestError(f'on_invalid is {on_invalid!r}, expected "stop" or "skip"')
    if expected_rows is not None and (type(expected_rows) is not int or expected_rows < 0):
        raise InvalidRequestError(f"expected_rows is {expected_rows!r}, expected an integer from 0")
    report_progress = on_progress or (lambda phase, completed, total: None)
    directory, read_byte_count = Path(output_directory), 0

    exclusions = None
    source_row_counts: dict[str, int] = {}
    if exclusion_list and exclusion_list.tokens:
        exclusions = ExclusionFilter(exclusion_list, schema.privacy_unit)

    def add_read_bytes(byte_count: int) -> None:
        nonlocal read_byte_count
        read_byte_count += byte_count
        report_progress("reading", read_byte_count, total_byte_count)

    def read_rows(name: str, pool: ThreadPool) -> Generator[pa.RecordBatch]:
        yield from readers[name].read_rows(pool, add_read_bytes)
        unread_names.remove(name)
        if exclusions:
            source_row_counts[name] = readers[name].row_count
        if not unread_names and expected_rows is not None:
            _check_row_count(readers.values(), expected_rows)

    try:
        with contextlib.ExitStack() as stack:
            source = _open_source(paths, schema, mapping, directory, report_progress)
            files, notes = stack.enter_context(source)
            if names := ", ".join(item.table for item in schema.tables if item.table not in files):
                kind = "table" if isinstance(paths, DatabaseSource) else "file"
                notes.append(f"there is no {kind} for {names}, so the dataset lacks them")
            schema, may_skip = schema.select_tables(files), on_invalid == "skip"
            readers = {
                item.table: TableReader(
                    files[item.table], item, mapping.select_table(item), may_skip
                )
                for item in schema.list_tables()
            }
            total_byte_count = sum(reader.byte_count for reader in readers.values())
            unread_names = set(readers)
            if dry_run:
                directory = stack.enter_context(create_staging_directory(directory)) / "dry-run"
            pools = pools or stack.enter_context(open_writer_pools())
            batches = {}
            for name in readers:
                batches[name] = read_rows(name, pools.compute)
                stack.callback(batches[name].close)
                if exclusions:
                    batches[name] = exclusions.filter_batches(batches[name], pools.compute)
                    stack.callback(batches[name].close)
            snapshot_id = write_snapshot(
                batches,
                mark_verbatim_columns(schema, mapping),
                directory,
                on_progress=lambda completed, total: report_progress("writing", completed, total),
                checked_identifiers=list_identifier_names(mapping, schema, is_verbatim=False),
                limits_own_texts=True,
                threshold_secret=threshold_secret,
                salt=token_hex(16) if threshold_secret else "",
                exclusion_version=exclusion_list.version if exclusion_list else "",
                source_row_counts=source_row_counts,
                pools=pools,
            )
            _, manifest = read_manifest(directory / snapshot_id)
    except OSError as error:
        raise InvalidRequestError(f"cannot write to {output_directory}: {error}") from None
    notes += describe_shared_identifiers(schema, manifest.schema)
    problems = []
    for name, reader in readers.items():
        problems += reader.problems
        notes += reader.notes
        if not reader.row_count:
            notes.append(f"the input has no rows for {name}, so that table is empty")
    row_counts = count_table_rows(manifest)
    if exclusions:
        read_row_count = sum(source_row_counts.values())
        notes.append(exclusions.describe_matches(read_row_count - sum(row_counts.values())))
    return ImportReport(
        None if dry_run else snapshot_id,
        sum(row_counts.values()),
        sum(reader.skipped_row_count for reader in readers.values()),
        problems[:MAX_PROBLEM_COUNT],
        notes,
        row_counts,
        count_source_rows(manifest),
    )


@contextlib.contextmanager
def _open_source(
    source: Source,
    schema: Schema,
    mapping: Mapping,
    work_directory: Path,
    on_progress: ProgressCallback,
) -> Iterator[tuple[dict[str, list[DataFile]], list[str]]]:
    """Yield the files of each table, and notes for the report."""
    if not isinstance(source, DatabaseSource):
        table_mapping = mapping.select_table(schema)
        yield list_table_files(
            source, schema, lambda file: has_table_columns(file, schema, table_mapping)
        )
        return
    with create_staging_directory(work_directory) as directory:
        try:
            on_copy = functools.partial(on_progress, "copying")
            yield copy_tables(source, schema, mapping, directory, on_copy), []
        except InvalidRequestError as error:
            raise InvalidRequestError(str(error).replace(f"{directory}/", "table ")) from None


def _check_row_count(readers: Iterable[TableReader], expected_rows: int) -> None:
    row_count = sum(reader.row_count + reader.skipped_row_count for reader in readers)
    if row_count != expected_rows:
        raise InvalidRequestError(
            f"the files have {format_count(row_count, 'row')}, but expected_rows "
            f"(--expected-rows) is {expected_rows:,}; export them again"
        )


def import_datasets(
    datasets: Sequence[tuple[str, Path, bytes]], schema: Schema, mapping: Mapping | None
) -> Generator[ImportReport]:
    """Import each (path, output_directory, threshold_secret), and yield the reports in order."""
    thread_count = max(1, min(len(datasets), count_cores()))
    with ThreadPoolExecutor(thread_count) as importers, open_writer_pools() as pools:
        compute = pools.compute.limit_pending(2 + 2 * count_cores() // thread_count)
        import_dataset = functools.partial(
            import_files, mapping=mapping, pools=pools._replace(compute=compute)
        )
        # After an error the shared pools close first, which ends the other imports.
        futures = [
            importers.submit(import_dataset, [path], schema, directory, threshold_secret=secret)
            for path, directory, secret in datasets
        ]
        for future in futures:
            yield future.result()
