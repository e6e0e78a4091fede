"""Imports CSV and Parquet files: read, convert, validate, and write one snapshot."""

import contextlib
import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from riverbend.importing.files import list_data_files
from riverbend.importing.mapping import Mapping, validate_mapping
from riverbend.importing.rows import TableReader
from riverbend.model.schema import Schema
from riverbend.storage.writer import create_staging_directory, write_snapshot
from riverbend.system.cores import count_cores
from riverbend.system.errors import InvalidRequestError
from riverbend.system.threads import open_thread_pool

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
    reader = TableReader(list_data_files(paths), schema, mapping, on_invalid == "skip")
    directory, read_byte_count = Path(output_directory), 0

    def add_read_bytes(byte_count: int) -> None:
        nonlocal read_byte_count
        read_byte_count += byte_count
        report_progress("reading", read_byte_count, reader.byte_count)

    try:
        with contextlib.ExitStack() as stack:
            if dry_run:
                directory = stack.enter_context(create_staging_directory(directory)) / "dry-run"
            pool = stack.enter_context(open_thread_pool(count_cores()))
            rows = reader.read_rows(pool, count_cores(), add_read_bytes)
            snapshot_id = write_snapshot(
                stack.enter_context(contextlib.closing(rows)),
                schema,
                directory,
                on_progress=lambda completed, total: report_progress("writing", completed, total),
                checks_spellings=schema.privacy_unit not in mapping.verbatim_columns,
            )
    except OSError as error:
        raise InvalidRequestError(f"cannot write to {output_directory}: {error}") from None
    return ImportReport(
        None if dry_run else snapshot_id,
        reader.row_count,
        reader.skipped_row_count,
        reader.problems,
        reader.notes
        + ([] if reader.row_count else ["the input has no rows, so the dataset is empty"]),
    )
