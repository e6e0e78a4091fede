"""Copies a schema's tables from one snapshot of a PostgreSQL database to Parquet files.

An import may read its input several times, and the files let the transaction end before that.
"""

import contextlib
import os
import re
import threading
import urllib.parse
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from riverbend.importing.files import DataFile
from riverbend.importing.mapping import Mapping
from riverbend.importing.sources import match_columns
from riverbend.importing.times import convert_to_local_seconds
from riverbend.model.schema import Schema
from riverbend.system.cores import count_cores
from riverbend.system.errors import InvalidRequestError, UnavailableError
from riverbend.system.text import escape_for_terminal, quote_value

if TYPE_CHECKING:
    from adbc_driver_manager.dbapi import Cursor

_CONNECT_TIMEOUT_SECONDS = 10
# libpq would quote a part of the password in its message on any other URL.
_URL_PATTERN = re.compile(
    r"postgres(ql)?://([^:@/?]*(:(?P<password>[^@/]*))?@)?[^@?]*"
    r"(\?(?P<query>\w+=[^&=@]*(&\w+=[^&=@]*)*))?"
)
_INVALID_ESCAPE_PATTERN = re.compile(r"%(?![0-9a-fA-F]{2})|%00|[\s\0]")
# The driver gives these the Arrow types that a Parquet export has.
_NATIVE_TYPES = (
    *("bool", "int2", "int4", "int8", "float4", "float8"),
    *("date", "timestamp", "timestamptz", "bytea"),
)
_DECIMAL_TYPES = ("numeric", "money")
# For a column that the schema declares as a number, and for any other. The first is twice as fast.
_NUMBER_TYPE, _WIDE_DECIMAL_TYPE = pa.decimal128(38, 18), pa.decimal256(76, 38)
# The driver decodes about 600,000 rows a second on one connection.
_MAX_CONNECTION_COUNT = 8
_MIN_RANGE_PAGE_COUNT = 1000
_BEGIN_STATEMENT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
# Arrays, composite types, ranges and intervals.
_REFUSED_CATEGORIES = "ACRT"
# Tables, partitioned tables and views.
_LOCKABLE_KINDS = "rpv"
_TABLE_QUERY = "SELECT oid::regclass::text, relkind::text FROM pg_class WHERE oid = to_regclass($1)"
# The pages of a table's largest partition, or 0 if some rows are not in local tables.
_PAGE_COUNT_QUERY = """
SELECT CASE WHEN bool_and(relkind = 'p' OR relkind = 'r' AND NOT relhassubclass)
    THEN max(pg_relation_size(oid)) / current_setting('block_size')::int ELSE 0 END
FROM pg_class
WHERE oid = to_regclass($1) OR oid IN (SELECT relid FROM pg_partition_tree(to_regclass($1)))
"""
# The recursion replaces a domain with its base type.
_COLUMN_QUERY = """
WITH RECURSIVE columns AS (
    SELECT attnum, attname, atttypid FROM pg_attribute
    WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped
    UNION ALL
    SELECT attnum, attname, typbasetype FROM columns JOIN pg_type ON oid = atttypid
)
SELECT attname::text, quote_ident(attname), typname::text, typcategory::text
FROM columns JOIN pg_type ON oid = atttypid WHERE typbasetype = 0 ORDER BY attnum
"""


@dataclass(frozen=True)
class DatabaseSource:
    """A database, as a libpq URL. tables has the table or view of each differently named table."""

    url: str = field(repr=False)
    tables: dict[str, str] = field(default_factory=dict)


class _SourceColumn(NamedTuple):
    name: str
    quoted_name: str
    type_name: str
    category: str
    decimal_type: pa.DataType = _WIDE_DECIMAL_TYPE


def copy_tables(
    source: DatabaseSource,
    schema: Schema,
    mapping: Mapping,
    output_directory: Path,
    on_progress: Callable[[int, int], None],
) -> dict[str, list[DataFile]]:
    """Return each table's file. on_progress receives the copied and the total table count."""
    source_names = {schema.get_table(name).table: text for name, text in source.tables.items()}
    tables, relations, files = [], [], {}
    with contextlib.ExitStack() as stack:
        cursor = stack.enter_context(_open_cursor(source.url))
        for table in schema.list_tables():
            name = source_names.get(table.table, table.table)
            cursor.execute(_TABLE_QUERY, (name,))
            if rows := cursor.fetchall():
                tables.append(table)
                relations += rows
            elif not table.optional or table.table in source_names:
                raise InvalidRequestError(
                    f"the source has no table or view {quote_value(name)} in its search_path; "
                    "name it with --source-table TABLE=SCHEMA.NAME"
                )
        page_counts = [_count_pages(cursor, name) for name, _ in relations]
        cursor.executescript(_BEGIN_STATEMENT)
        # The locks precede the snapshot, in which a table would be empty after a later TRUNCATE.
        names = [name for name, kind in relations if kind in _LOCKABLE_KINDS]
        lock_statement = f"LOCK TABLE {', '.join(names)} IN ACCESS SHARE MODE"
        if names:
            cursor.executescript(lock_statement)
        range_count = min(max(page_counts) // _MIN_RANGE_PAGE_COUNT, _MAX_CONNECTION_COUNT)
        count = min(range_count, count_cores()) - 1
        cursors = [cursor, *_join_snapshot(stack, cursor, source.url, lock_statement, count)]
        for index, (table, (name, _)) in enumerate(zip(tables, relations, strict=True)):
            on_progress(index, len(tables))
            path = output_directory / table.table
            columns = _select_columns(cursor, name, table, mapping)
            time_zone = mapping.select_table(table).time_zone
            queries = _build_queries(name, columns, time_zone, page_counts[index], len(cursors))
            _copy_rows(dict(zip(queries, cursors, strict=False)), columns, path)
            files[table.table] = [DataFile(path, {})]
    return files


def _count_pages(cursor: "Cursor", name: str) -> int:
    cursor.execute(_PAGE_COUNT_QUERY, (name,))
    return int(cursor.fetchall()[0][0])


def _join_snapshot(
    stack: contextlib.ExitStack, cursor: "Cursor", url: str, lock_statement: str, count: int
) -> list["Cursor"]:
    """Return up to count further cursors with the snapshot of cursor, as the server allows."""
    if count <= 0:
        return []
    cursor.execute("SELECT pg_export_snapshot()")
    snapshot_id, cursors = cursor.fetchall()[0][0], []
    for _ in range(count):
        try:
            with contextlib.ExitStack() as attempt:
                other = attempt.enter_context(_open_cursor(url))
                other.executescript(_BEGIN_STATEMENT)
                other.executescript(f"SET TRANSACTION SNAPSHOT '{snapshot_id}'")
                # A wait behind a TRUNCATE, which waits for cursor, would never end.
                other.executescript(f"{lock_statement} NOWAIT")
                stack.enter_context(attempt.pop_all())
        except (InvalidRequestError, UnavailableError):
            break
        cursors.append(other)
    return cursors


def has_password(url: str) -> bool:
    """Tell whether url has a password, as user information or as a parameter."""
    match = _URL_PATTERN.fullmatch(url.strip())
    parameters = urllib.parse.parse_qs(match["query"] or "") if match else {}
    return bool(match and match["password"]) or any(key.endswith("password") for key in parameters)


@contextlib.contextmanager
def _open_cursor(url: str) -> Iterator["Cursor"]:
    """Yield a cursor, and replace the driver's errors with ones that have no password."""
    from adbc_driver_manager import Error as DriverError
    from adbc_driver_postgresql import dbapi

    url = url.strip()
    if not (match := _URL_PATTERN.fullmatch(url)) or _INVALID_ESCAPE_PATTERN.search(url):
        raise InvalidRequestError(
            "the source is not a URL such as postgresql://USER@HOST:PORT/DATABASE; percent-encode "
            "@, /, % and spaces in its parts, or pass the password in PGPASSWORD"
        )
    parameters = urllib.parse.parse_qs((match["query"] or "").replace("+", "%2B"))
    if "connect_timeout" not in parameters and "PGCONNECT_TIMEOUT" not in os.environ:
        url += f"{'&' if match['query'] else '?'}connect_timeout={_CONNECT_TIMEOUT_SECONDS}"

    def describe_error(error: Exception) -> str:
        text = str(error)
        encoded = match["password"] or ""
        for password in (encoded, urllib.parse.unquote(encoded), *parameters.get("password", ())):
            text = text.replace(password, "***") if password else text
        text = re.sub(r"^\w+: |\[libpq\] (Failed to connect: )?", "", text)
        return escape_for_terminal(" ".join(text.split())[:500])

    try:
        connection = dbapi.connect(url, autocommit=True)
    except DriverError as error:
        raise UnavailableError(f"cannot connect to the source: {describe_error(error)}") from None
    try:
        with connection, connection.cursor() as cursor:
            cursor.executescript("SET client_encoding = 'UTF8'")
            # A query that a policy would filter then fails, and does not omit rows.
            cursor.executescript("SET row_security = off")
            yield cursor
    except (DriverError, OSError, pa.ArrowException) as error:
        raise InvalidRequestError(f"cannot copy the source: {describe_error(error)}") from None


def _select_columns(
    cursor: "Cursor", name: str, table: Schema, mapping: Mapping
) -> list[_SourceColumn]:
    """Return the columns that table needs, so that no other leaves the database."""
    cursor.execute(_COLUMN_QUERY, (name,))
    columns = [_SourceColumn(*row) for row in cursor.fetchall()]
    mapping, header = mapping.select_table(table), [column.name for column in columns]
    indexes = match_columns(
        Path(name), header, mapping.get_source_names(table), {*mapping.constants}
    )
    wide_indexes = {
        index
        for key, index in indexes.items()
        if table.get_column(key).type not in ("integer", "decimal")
    }
    columns = [
        columns[i] if i in wide_indexes else columns[i]._replace(decimal_type=_NUMBER_TYPE)
        for i in sorted(set(indexes.values()))
    ]
    for column in columns:
        if column.category in _REFUSED_CATEGORIES:
            raise InvalidRequestError(
                f"{name}: column {quote_value(column.name)} has the type {column.type_name}; "
                "convert it to a single number, date or text in a view"
            )
    return columns


def _build_expression(column: _SourceColumn, time_zone: str | None) -> str:
    name, type_name = column.quoted_name, column.type_name
    if type_name in _DECIMAL_TYPES:
        value, scale = f"nullif({name}::numeric, 'NaN')", column.decimal_type.scale
        return f"round({value}, least(scale({value}), {scale}))::text"
    if type_name not in _NATIVE_TYPES:
        return f"{name}::text"
    if column.category != "D":
        return name
    # The driver's conversion of infinity overflows.
    zone = time_zone if time_zone and type_name == "timestamptz" else "UTC"
    return (
        f"CASE {name} WHEN 'infinity' THEN '{_format_instant('9999-12-31', zone)}' "
        f"WHEN '-infinity' THEN '{_format_instant('0001-01-01', zone)}' "
        f"ELSE {name} END::{type_name}"
    )


def _format_instant(date: str, time_zone: str) -> str:
    """Return an instant that is on date both in UTC and in time_zone."""
    noon = np.array([f"{date}T12:00"], "datetime64[s]").view(np.int64)
    offset_seconds = convert_to_local_seconds(noon, time_zone) - noon
    return f"{(noon - offset_seconds // 2).view('datetime64[s]')[0]}Z"


def _build_queries(
    name: str, columns: list[_SourceColumn], time_zone: str | None, page_count: int, max_count: int
) -> list[str]:
    """Return queries on disjoint ranges of pages. The last is open, since the table can grow."""
    expressions = (f"{_build_expression(c, time_zone)} AS {c.quoted_name}" for c in columns)
    query = f"SELECT {', '.join(expressions)} FROM {name}"
    count = min(page_count // _MIN_RANGE_PAGE_COUNT, max_count)
    if count <= 1:
        return [query]
    starts = [f"'({page_count * index // count},0)'" for index in range(count)]
    ends = [*(f" AND ctid < {start}" for start in starts[1:]), ""]
    return [f"{query} WHERE ctid >= {start}{end}" for start, end in zip(starts, ends, strict=True)]


def _copy_rows(
    cursors_by_query: dict[str, "Cursor"], columns: list[_SourceColumn], path: Path
) -> None:
    """Write one file, since an import settles ambiguous values by file."""
    lock, has_ended = threading.Lock(), threading.Event()
    writers: list[pq.ParquetWriter] = []

    def copy_range(query: str, cursor: "Cursor") -> None:
        cursor.execute(query)
        batches = cursor.fetch_record_batch()
        # As text, the numeric 1.234 could have a thousands separator.
        file_schema = pa.schema(
            (item.name, item.decimal_type if item.type_name in _DECIMAL_TYPES else arrow_type)
            for item, arrow_type in zip(columns, batches.schema.types, strict=True)
        )
        with lock:
            if not writers:
                writers.append(stack.enter_context(_create_writer(path, file_schema)))
        for batch in batches:
            if has_ended.is_set():
                return
            converted = batch.cast(file_schema)
            with lock:
                writers[0].write_batch(converted)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(cursors_by_query)) as pool:
        futures = {pool.submit(copy_range, *item): item[1] for item in cursors_by_query.items()}
        try:
            for future in as_completed(futures):
                future.result()
        finally:
            has_ended.set()
            for cursor in (cursor for future, cursor in futures.items() if not future.done()):
                cursor.adbc_cancel()


def _create_writer(path: Path, schema: pa.Schema) -> pq.ParquetWriter:
    text_names = [item.name for item in schema if item.type == pa.string()]
    options = {"compression": "lz4", "write_statistics": False, "write_page_checksum": True}
    return pq.ParquetWriter(path, schema, use_dictionary=text_names, **options)
