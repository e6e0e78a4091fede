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
    names = tuple(column.name for column in snapshot.schema.columns)
    rows_sql = render_stored_rows(snapshot.schema, names)
    directory_descriptor = os.open(snapshot.directory, os.O_RDONLY)
    try:
        fcntl.flock(directory_descriptor, fcntl.LOCK_EX)
        if path.exists() or not snapshot.row_count:
            return path
        for stale_path in (partial_path, Path(f"{partial_path}.wal")):
            stale_path.unlink(missing_ok=True)
        with duckdb.connect(partial_path, config={"threads": 1, "memory_limit": "1GB"}) as database:
            for index, batch in enumerate(snapshot.read_batches()):
                database.register("batch", batch)
                command = "INSERT INTO stored_rows" if index else "CREATE TABLE stored_rows AS"
                database.execute(f"{command} {rows_sql}")
        partial_path.chmod(0o600)
        return partial_path.rename(path)
    finally:
        os.close(directory_descriptor)
