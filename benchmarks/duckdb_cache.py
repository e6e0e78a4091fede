"""Writes the DuckDB copy of a snapshot, so that the DuckDB baseline reads its own storage."""

import fcntl
import os
from pathlib import Path

from riverbend.engine.reference.executor import get_cache_path, render_stored_rows
from riverbend.storage.snapshot import Snapshot


def create_cache_file(snapshot: Snapshot) -> Path:
    """Copy `snapshot` into DuckDB's own storage, unless another process has, and return the path.

    The file never changes, so replicas on one machine can share it by hard link.
    """
    import duckdb

    path = get_cache_path(snapshot)
    partial_path = path.with_name(path.name + ".partial")
    directory_descriptor = os.open(snapshot.directory, os.O_RDONLY)
    try:
        fcntl.flock(directory_descriptor, fcntl.LOCK_EX)
        if path.exists() or not snapshot.row_count:
            return path
        for stale_path in (partial_path, Path(f"{partial_path}.wal")):
            stale_path.unlink(missing_ok=True)
        with duckdb.connect(partial_path, config={"threads": 1, "memory_limit": "1GB"}) as database:
            for table_index, table in enumerate(snapshot.schema.list_tables()):
                rows_sql = render_stored_rows(table, [column.name for column in table.columns])
                name = f"stored_rows_{table_index}"
                for index, batch in enumerate(snapshot.get_table(table.table).read_batches()):
                    database.register("batch", batch)
                    command = f"INSERT INTO {name}" if index else f"CREATE TABLE {name} AS"
                    database.execute(f"{command} {rows_sql}")
        partial_path.chmod(0o600)
        return partial_path.rename(path)
    finally:
        os.close(directory_descriptor)
