"""Finds the files of each table, and the parts within directories."""

import hashlib
import os
import re
import sys
import urllib.parse
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from riverbend.importing.commit_logs import check_commit_logs
from riverbend.importing.compression import decompress_file
from riverbend.importing.sources import UnreadableFileError, format_names
from riverbend.model.schema import Schema
from riverbend.system.errors import InvalidRequestError

# Checksums, success markers and the lock files of spreadsheets.
_HIDDEN_PREFIXES = (".", "_", "~$")
# What converting, compressing or copying a file appends to its name.
_COPY_SUFFIX_PATTERN = re.compile(
    r"(\.(csv|tsv|txt|parquet|snappy|gz|bz2|xz|zst|zip)|~| ?\(\d+\)"
    r"|[ ._-]+(bak|backup|old|orig|tmp|copy)( \d+)?)+$"
)
_COMPARED_BYTES = 1 << 20
_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


class DataFile(NamedTuple):
    """A file, with the values that directories named COLUMN=VALUE give to all of its rows."""

    path: Path
    partition_values: dict[str, str]


def list_table_files(
    paths: Sequence[str | os.PathLike[str]],
    schema: Schema,
    has_columns: Callable[[DataFile], bool],
) -> tuple[dict[str, list[DataFile]], list[str]]:
    """Return the files of each table of schema, and a note on those that belong to none.

    An optional table without a file has no entry.
    has_columns returns whether a file has the columns of schema, if that is a single table.
    """
    entries = list(map(Path, paths))
    is_export = len(entries) == 1 and entries[0].is_dir()
    if is_export:
        entries = list_directory(entries[0])
    matches = {
        table.table: [entry for entry in entries if _get_table_name(entry) == table.table]
        for table in schema.list_tables()
    }
    others = [entry for entry in entries if _get_table_name(entry) not in matches]
    # visits.1.csv and visits.2.csv are parts of the table, and visits.csv is all of it.
    named_entries = [entry for entry in entries if entry.name.lower().startswith(schema.table)]
    has_own_entry = is_export and any(
        len(named_entries) == 1 or _get_original_name(entry) == schema.table
        for entry in matches.get(schema.table, ())
    )
    if not (schema.tables or has_own_entry):
        return {schema.table: _list_data_files(paths)}, []
    for name, table_entries in matches.items():
        # Ignoring person_2.csv would lose rows, and reading person.csv.bak would double them.
        parts = [e for e in others if re.match(rf"(?i){name}[\W_]*(part[\W_]*)?\d", e.name)]
        if schema.get_table(name).optional and not (table_entries or parts):
            continue
        if not table_entries:
            raise InvalidRequestError(
                f"{', '.join(map(str, paths))}: the table {name} needs a file such as {name}.csv "
                f"or {name}.parquet, or a directory {name}. For an empty table, give only a header."
            )
        table_entries += parts
        if not schema.tables:
            table_entries += [e for e in others if _may_hold_table(e, name, has_columns)]
        if len(table_entries) > 1:
            raise InvalidRequestError(
                f"both {table_entries[0]} and {table_entries[1]} may hold the table {name}; remove "
                f"one, or move the table's parts into a directory {name}"
            )
    ignored_names = format_names([entry.name for entry in others])
    if others and not is_export:
        raise InvalidRequestError(f"{schema.name} has no table for {ignored_names}")
    notes = [f"{paths[0]}: the schema has no table for {ignored_names}"] if others else []
    return {name: _list_data_files(items) for name, items in matches.items() if items}, notes


def _may_hold_table(entry: Path, name: str, has_columns: Callable[[DataFile], bool]) -> bool:
    if re.search(rf"(?i)[\W_]{name}([\W_].*)?\.(csv|tsv|parquet)", entry.name):
        return True
    try:
        return any(map(has_columns, _list_data_files([entry])))
    except UnreadableFileError as error:
        raise InvalidRequestError(
            f"{error}. It may hold rows of the table {name}; repair or remove it, or name the "
            "files to import instead of their directory"
        ) from None
    except InvalidRequestError:
        return False


def _get_table_name(entry: Path) -> str:
    return entry.name.partition(".")[0].lower()


def _get_original_name(entry: Path) -> str:
    return _COPY_SUFFIX_PATTERN.sub("", entry.name.lower())


def _check_copies(entries: list[Path]) -> None:
    """Refuse two entries of which one is named like a copy of the other."""
    originals: dict[str, Path] = {}
    for entry in entries:
        is_partition = "=" in entry.name and entry.is_dir()
        original = originals.setdefault(_get_original_name(entry), entry)
        if original != entry and not is_partition:
            raise InvalidRequestError(
                f"{original} and {entry} may hold the same rows; remove one, or name each file "
                "to import instead of the directory"
            )


def check_equal_files(files: Sequence[tuple[DataFile, int]]) -> None:
    """Refuse two files that have equal partition values and content. Each has its row count."""
    groups: dict[object, list[Path]] = {}
    for (path, partition_values), row_count in files:
        groups.setdefault((row_count, frozenset(partition_values.items())), []).append(path)
    similar = list(groups.values())
    # Parts often have equal row counts, and nearly always differ at their start.
    for byte_count in (_COMPARED_BYTES, sys.maxsize):
        groups = {}
        for index, paths in enumerate(paths for paths in similar if len(paths) > 1):
            for path in paths:
                groups.setdefault((index, _hash_content(path, byte_count)), []).append(path)
        similar = list(groups.values())
    for original, path, *_ in (paths for paths in similar if len(paths) > 1):
        raise InvalidRequestError(
            f"{original} and {path} are equal, which would double their rows; remove one, "
            "or merge them into one file if each row did occur twice"
        )


def _hash_content(path: Path, byte_count: int) -> bytes:
    """Return a digest of the first byte_count bytes of the decompressed file."""
    digest = hashlib.sha256()
    with path.open("rb") as file, decompress_file(path, file) as stream:
        while byte_count and (block := stream.read(min(byte_count, _COMPARED_BYTES))):
            digest.update(block)
            byte_count -= len(block)
    return digest.digest()


def _list_data_files(paths: Sequence[str | os.PathLike[str]]) -> list[DataFile]:
    """Return the files among paths, and every file below the directories among them."""
    if not paths:
        raise InvalidRequestError("there is no file to import")
    visited_paths: set[Path] = set()

    def walk_path(path: Path) -> Iterator[DataFile]:
        if not (path.is_file() or path.is_dir()):
            raise UnreadableFileError(f"{path} does not exist or is not a regular file")
        if path.resolve() in visited_paths:
            raise InvalidRequestError(f"{path} is listed twice, which would double its rows")
        visited_paths.add(path.resolve())
        if path.is_file():
            yield DataFile(path, _read_partition_values(path))
            return
        entries = list_directory(path)
        _check_copies(entries)
        for entry in entries:
            yield from walk_path(entry)

    files = []
    for path in paths:
        if not (found_files := list(walk_path(Path(path)))):
            raise InvalidRequestError(f"the directory {path} has no file to import")
        files += found_files
    return files


def _read_partition_values(path: Path) -> dict[str, str]:
    """Return what the directories above path give, also those above the path that was named."""
    values = {}
    for directory_name in Path(os.path.abspath(path)).parent.parts:
        name, separator, value = map(urllib.parse.unquote, directory_name.partition("="))
        if separator:
            values[name] = "" if value == _HIVE_NULL else value
    return values


def list_directory(directory: Path) -> list[Path]:
    """Return the entries of directory that may hold rows, in name order."""
    try:
        entries = sorted(directory.iterdir())
    except OSError as error:
        raise UnreadableFileError(f"cannot read {directory}: {error.strerror}") from None
    hidden_entries = [entry for entry in entries if entry.name.startswith(_HIDDEN_PREFIXES)]
    data_entries = [entry for entry in entries if not entry.name.startswith(_HIDDEN_PREFIXES)]
    check_commit_logs(data_entries, hidden_entries)
    return data_entries
