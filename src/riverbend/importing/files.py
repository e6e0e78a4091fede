"""Finds the files of a table: those given, and the parts within directories."""

import os
import urllib.parse
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from riverbend.system.errors import InvalidRequestError

# Checksums, success markers and the lock files of spreadsheets.
_HIDDEN_PREFIXES = (".", "_", "~$")
# Beside these, some files hold rows that were deleted, replaced or never committed.
_TRANSACTION_DIRECTORIES = ("_delta_log", ".hoodie", "_temporary")
_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


class DataFile(NamedTuple):
    """A file, with the values that directories named COLUMN=VALUE give to all of its rows."""

    path: Path
    partition_values: dict[str, str]


def list_data_files(paths: Sequence[str | os.PathLike[str]]) -> list[DataFile]:
    """Return the files among paths, and every file below the directories among them."""
    if not paths:
        raise InvalidRequestError("there is no file to import")
    visited_paths: set[Path] = set()

    def walk_path(path: Path, partition_values: dict[str, str]) -> Iterator[DataFile]:
        if not (path.is_file() or path.is_dir()):
            raise InvalidRequestError(f"{path} does not exist or is not a regular file")
        if path.resolve() in visited_paths:
            raise InvalidRequestError(f"{path} is listed twice, which would double its rows")
        visited_paths.add(path.resolve())
        if path.is_file():
            yield DataFile(path, partition_values)
            return
        name, separator, value = map(urllib.parse.unquote, path.name.partition("="))
        if separator:
            partition_values = partition_values | {name: "" if value == _HIVE_NULL else value}
        for entry in list_directory(path):
            yield from walk_path(entry, partition_values)

    files = []
    for path in paths:
        if not (found_files := list(walk_path(Path(path), {}))):
            raise InvalidRequestError(f"the directory {path} has no file to import")
        files += found_files
    return files


def list_directory(directory: Path) -> list[Path]:
    """Return the entries of directory that may hold rows, in name order."""
    try:
        entries = sorted(directory.iterdir())
    except OSError as error:
        raise InvalidRequestError(f"cannot read {directory}: {error.strerror}") from None
    for entry in entries:
        if entry.name in _TRANSACTION_DIRECTORIES:
            raise InvalidRequestError(
                f"{directory} contains {entry.name}, so its files may hold deleted or uncommitted "
                "rows; export the table as plain Parquet"
            )
    return [entry for entry in entries if not entry.name.startswith(_HIDDEN_PREFIXES)]
