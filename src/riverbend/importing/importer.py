"""Imports CSV and Parquet files: read, convert, validate, and write one snapshot."""

import contextlib
import csv
import lzma
import os
import zipfile
import zlib
from collections.abc import Callable, Generator, Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa

from riverbend.importing.conversion import ColumnConverter
from riverbend.importing.csv_source import CsvSource
from riverbend.importing.mapping import Mapping, validate_mapping
from riverbend.importing.parquet_source import PARQUET_MAGIC, ParquetSource
from riverbend.importing.sources import SourceBatch, format_names, list_unused_names
from riverbend.model.schema import Schema
from riverbend.storage.writer import create_staging_directory, write_snapshot
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal

MAX_PROBLEM_COUNT = 20
_READ_ERRORS = (
    OSError,
    EOFError,
    UnicodeError,
    NotImplementedError,
    csv.Error,
    lzma.LZMAError,
    zlib.error,
    zipfile.BadZipFile,
    pa.ArrowException,
)

Source = CsvSource | ParquetSource
ProgressCallback = Callable[[str, int, int], None]


class ImportReport(msgspec.Struct, frozen=True):
    """The outcome of an import. snapshot_id is None after a dry run."""

    snapshot_id: str | None
    row_count: int
    skipped_row_count: int
    # The position and cause of the first MAX_PROBLEM_COUNT skipped rows.
    problems: list[str]
    # What the operator may not expect, such as columns that were ignored.
    notes: list[str]


def import_files(
    paths: Sequence[str | os.PathLike[str]],
    schema: Schema,
    output_directory: str | os.PathLike[str],
    *,
    mapping: Mapping | None = None,
    dry_run: bool = False,
    on_invalid: Literal["stop", "skip"] = "stop",
    on_progress: ProgressCallback | None = None,
) -> ImportReport:
    """Write the rows of all paths to output_directory/<snapshot_id>.

    An invalid row raises InvalidRequestError, unless on_invalid is "skip". A dry run does all the
    work and discards the snapshot. on_progress receives a phase with its completed and total
    amount: "reading" in bytes, then "writing" in rows.
    """
    mapping = mapping or Mapping()
    validate_mapping(mapping, schema)
    if on_invalid not in ("stop", "skip"):
        raise InvalidRequestError(f'on_invalid is {on_invalid!r}, expected "stop" or "skip"')
    report_progress = on_progress or (lambda phase, completed, total: None)
    sources = _open_sources([Path(path) for path in paths], schema, mapping)
    reader = _RowReader(schema, mapping, on_invalid == "skip")
    directory = Path(output_directory)
    try:
        with contextlib.ExitStack() as stack:
            if dry_run:
                directory = stack.enter_context(create_staging_directory(directory)) / "dry-run"
            snapshot_id = write_snapshot(
                stack.enter_context(contextlib.closing(reader.read_rows(sources, report_progress))),
                schema,
                directory,
                on_progress=lambda completed, total: report_progress("writing", completed, total),
            )
    except OSError as error:
        raise InvalidRequestError(f"cannot write to {output_directory}: {error}") from None
    notes = [
        f"{source.path}: ignored the columns {format_names(names)}"
        for source in sources
        if (names := list_unused_names(source.header, source.column_indexes))
    ]
    return ImportReport(
        None if dry_run else snapshot_id,
        reader.row_count,
        reader.skipped_row_count,
        reader.problems,
        notes + ([] if reader.row_count else ["the input has no rows, so the dataset is empty"]),
    )


@contextlib.contextmanager
def _translate_read_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except _READ_ERRORS as error:
        cause = escape_for_terminal(str(error)[:300])
        raise InvalidRequestError(f"cannot read {path}: {cause}") from None


def _open_sources(paths: list[Path], schema: Schema, mapping: Mapping) -> list[Source]:
    """Check the header of every file, before the first is read."""
    if not paths:
        raise InvalidRequestError("there is no file to import")
    source_names = mapping.get_source_names(schema)
    sources: dict[Path, Source] = {}
    for path in paths:
        with _translate_read_errors(path):
            if not path.is_file():
                raise InvalidRequestError(f"{path} does not exist or is not a regular file")
            if path.resolve() in sources:
                raise InvalidRequestError(f"{path} is listed twice, which would double its rows")
            with path.open("rb") as file:
                is_parquet = file.read(len(PARQUET_MAGIC)) == PARQUET_MAGIC
            sources[path.resolve()] = (
                ParquetSource(path, source_names)
                if is_parquet
                else CsvSource(path, source_names, mapping)
            )
    return list(sources.values())


class _RowReader:
    """Converts the sources' batches, and stops at or counts the invalid rows."""

    def __init__(self, schema: Schema, mapping: Mapping, may_skip: bool) -> None:
        self._schema = schema
        self._mapping = mapping
        self._may_skip = may_skip
        self.row_count = 0
        self.skipped_row_count = 0
        self.problems: list[str] = []
        self._constants = {}
        for name, value in mapping.constants.items():
            converter = ColumnConverter(schema.get_column(name), mapping, "")
            constant = converter.convert_column(pa.array([str(value)]))
            if constant.is_invalid[0]:
                raise InvalidRequestError(f"constant {name}: {constant.describe_problem(0)}")
            self._constants[name] = constant.values[0]

    def read_rows(
        self, sources: list[Source], on_progress: ProgressCallback
    ) -> Generator[pa.RecordBatch]:
        """Yield the valid rows of sources."""
        sizes = [source.path.stat().st_size for source in sources]
        for index, source in enumerate(sources):
            converters = {
                name: ColumnConverter(
                    self._schema.get_column(name), self._mapping, source.delimiter
                )
                for name in source.column_indexes
            }
            with (
                _translate_read_errors(source.path),
                contextlib.closing(source.read_batches()) as batches,
            ):
                for batch in batches:
                    yield self._convert_batch(source, converters, batch)
                    on_progress("reading", sum(sizes[:index]) + batch.byte_count, sum(sizes))
        if self.skipped_row_count and not self.row_count:
            raise InvalidRequestError(f"every row is invalid. The first: {self.problems[0]}")
        on_progress("reading", sum(sizes), sum(sizes))

    def _convert_batch(
        self, source: Source, converters: dict[str, ColumnConverter], batch: SourceBatch
    ) -> pa.RecordBatch:
        columns = {
            name: converters[name].convert_column(batch.columns[name]) for name in converters
        }
        prefix = f"{source.path}, {source.position_name}"

        def describe_cell(row: int, name: str) -> str:
            source_name = escape_for_terminal(source.header[source.column_indexes[name]].strip())
            cause = columns[name].describe_problem(row)
            return f"{prefix} {batch.positions[row]}, column {source_name}: {cause}"

        is_invalid = np.logical_or.reduce([column.is_invalid for column in columns.values()])
        invalid_rows = np.flatnonzero(is_invalid).tolist()
        malformed_records = batch.malformed_records[:MAX_PROBLEM_COUNT]
        problems = [(line, f"{prefix} {line}: {cause}") for line, cause in malformed_records]
        for row in invalid_rows[:MAX_PROBLEM_COUNT]:
            name = next(name for name, column in columns.items() if column.is_invalid[row])
            problems.append((int(batch.positions[row]), describe_cell(row, name)))
        if problems and not self._may_skip:
            raise InvalidRequestError(min(problems)[1])
        for name, column in columns.items():
            if column.ambiguous_row is not None:
                raise InvalidRequestError(describe_cell(column.ambiguous_row, name))
        self.problems += [problem for _, problem in sorted(problems)]
        del self.problems[MAX_PROBLEM_COUNT:]
        self.skipped_row_count += len(invalid_rows) + len(batch.malformed_records)
        self.row_count += len(is_invalid) - len(invalid_rows)
        arrays = {name: column.values for name, column in columns.items()}
        arrays |= {
            name: pa.repeat(value, len(is_invalid)) for name, value in self._constants.items()
        }
        rows = pa.RecordBatch.from_pydict(arrays)
        return rows.filter(~is_invalid) if invalid_rows else rows
