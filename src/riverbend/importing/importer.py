"""Imports files or database tables: read, convert, validate, and write one snapshot."""

import contextlib
import functools
import os
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec
import pyarrow as pa

from riverbend.importing.files import DataFile, list_table_files
from riverbend.importing.mapping import Mapping, list_identifier_names, validate_mapping
from riverbend.importing.postgresql import DatabaseSource, copy_tables
from riverbend.importing.rows import TableReader, has_table_columns
from riverbend.importing.sources import MAX_PROBLEM_COUNT, format_names
from riverbend.model.exclusion_lists import hash_exclusion_list
from riverbend.model.schema import Schema
from riverbend.protocol.snapshot_calls import ExclusionList
from riverbend.storage.format import count_table_rows
from riverbend.storage.patient_exclusions import ExclusionFilter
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
    # The rows of excluded patients, which the other counts omit.
    excluded_row_count: int = 0
    excluded_patient_count: int = 0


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
    is_increment: bool = False,
    pools: WriterPools | None = None,
) -> ImportReport:
    """Write the rows of all paths to output_directory/<snapshot_id>.

    For several tables, paths is a directory with a file or subdirectory for each, or lists those.
    A DatabaseSource in place of paths adds a first phase, "copying", in tables.
    An invalid row raises InvalidRequestError, unless on_invalid is "skip". A dry run does all the
    work and discards the snapshot. on_progress receives a phase with its completed and total
    amount: "reading" in bytes, then "writing" in rows. expected_rows is the source's row count, of
    all tables and with invalid rows. Files with another count raise InvalidRequestError.
    threshold_secret is the hospital's reply to GetThresholdSecret. Without it, the thresholds that
    decide how rows are stored are public. The patients in exclusion_list are left out.
    is_increment writes a snapshot for upsert_rows, which applies the dataset's exclusion list
    itself. Any table may then be absent.
    """
    mapping = mapping or Mapping()
    validate_mapping(mapping, schema)
    if on_invalid not in ("stop", "skip"):
        raise InvalidRequestError(f'on_invalid is {on_invalid!r}, expected "stop" or "skip"')
    if expected_rows is not None and (type(expected_rows) is not int or expected_rows < 0):
        raise InvalidRequestError(f"expected_rows is {expected_rows!r}, expected an integer from 0")
    report_progress = on_progress or (lambda phase, completed, total: None)
    directory, read_byte_count = Path(output_directory), 0

    # A row that moves to an excluded patient must replace the stored one, so the merge filters it.
    fingerprints = exclusion_list.fingerprints if exclusion_list and not is_increment else b""
    exclusions = ExclusionFilter(fingerprints, schema.privacy_unit)

    def add_read_bytes(byte_count: int) -> None:
        nonlocal read_byte_count
        read_byte_count += byte_count
        report_progress("reading", read_byte_count, total_byte_count)

    def read_rows(name: str, pool: ThreadPool) -> Generator[pa.RecordBatch]:
        yield from readers[name].read_rows(pool, add_read_bytes)
        unread_names.remove(name)
        if not unread_names and expected_rows is not None:
            _check_row_count(readers.values(), expected_rows)

    try:
        with contextlib.ExitStack() as stack:
            source_schema = _make_tables_optional(schema) if is_increment else schema
            files, notes = stack.enter_context(
                _open_source(paths, source_schema, mapping, directory, report_progress)
            )
            if not (unread_names := set(files)):
                raise InvalidRequestError(f"the increment has no table of {schema.name}")
            if not is_increment:
                notes += _describe_absent_tables(paths, schema, unread_names)
                schema = schema.select_tables(files)
            readers = {
                table.table: TableReader(
                    files[table.table], table, mapping.select_table(table), on_invalid == "skip"
                )
                for table in schema.select_tables(files).list_tables()
            }
            total_byte_count = sum(reader.byte_count for reader in readers.values())
            if dry_run:
                directory = stack.enter_context(create_staging_directory(directory)) / "dry-run"
            pools = pools or stack.enter_context(open_writer_pools())
            batches: dict[str, Iterable[pa.RecordBatch]]
            batches = {table.table: () for table in schema.list_tables()}
            for name in readers:
                rows = stack.enter_context(contextlib.closing(read_rows(name, pools.compute)))
                batches[name] = exclusions.filter_batches(rows, pools.compute)
            snapshot_id = write_snapshot(
                batches,
                schema,
                directory,
                on_progress=lambda completed, total: report_progress("writing", completed, total),
                checked_identifiers=list_identifier_names(mapping, schema, is_verbatim=False),
                limits_own_texts=not is_increment,
                stores_identifiers=True,
                is_increment=is_increment,
                exclusion_digest=hash_exclusion_list(fingerprints),
                threshold_secret=threshold_secret,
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
        if not (reader.row_count or is_increment):
            notes.append(f"the input has no rows for {name}, so that table is empty")
    row_counts = count_table_rows(manifest)
    return ImportReport(
        None if dry_run else snapshot_id,
        sum(row_counts.values()),
        sum(reader.skipped_row_count for reader in readers.values()),
        problems[:MAX_PROBLEM_COUNT],
        notes,
        row_counts,
        exclusions.removed_row_count,
        len(exclusions.matched_fingerprints),
    )


def _describe_absent_tables(source: Source, schema: Schema, present_names: set[str]) -> list[str]:
    names = [table.table for table in schema.list_tables() if table.table not in present_names]
    if not names:
        return []
    if isinstance(source, DatabaseSource):
        return [f"the source has none of the tables {', '.join(names)}"]
    return [f"there is no file for {format_names(names)}, so the import has no such table"]


def _make_tables_optional(schema: Schema) -> Schema:
    tables = (msgspec.structs.replace(table, optional=True) for table in schema.tables)
    return msgspec.structs.replace(schema, tables=tuple(tables))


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


def _check_row_count(readers: Collection[TableReader], expected_rows: int) -> None:
    row_count = sum(reader.row_count + reader.skipped_row_count for reader in readers)
    if row_count != expected_rows:
        skipped_count, advice = sum(item.skipped_row_count for item in readers), "export them again"
        if expected_rows in range(row_count - skipped_count, row_count):
            problems = [problem for reader in readers for problem in reader.problems]
            advice = (
                f"that count includes {format_count(skipped_count, 'skipped row')}, so remove any "
                f"footer among them. The skipped rows include {'; '.join(problems[-3:])}"
            )
        raise InvalidRequestError(
            f"the files have {format_count(row_count, 'row')}, but expected_rows "
            f"(--expected-rows) is {expected_rows:,}; {advice}"
        )


def import_datasets(
    datasets: Sequence[tuple[str, Path, bytes]], schema: Schema, mapping: Mapping | None
) -> Generator[ImportReport]:
    """Import each (path, output_directory, threshold_secret) concurrently. Yield in order."""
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
