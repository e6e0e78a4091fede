"""Creates the tables of a state, in an empty database or in place of an earlier format's."""

import contextlib
from collections.abc import Collection, Iterator

import apsw

from riverbend.consensus.database import open_memory_database

SETTINGS_TABLE = "CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value);"


def create_memory_database(tables: str) -> apsw.Connection:
    """Return an empty state in memory. tables is the TABLES of hub_schema or owner_schema."""
    database = open_memory_database()
    database.execute(SETTINGS_TABLE + tables)
    return database


@contextlib.contextmanager
def replace_tables(
    database: apsw.Connection,
    tables: str,
    kept_tables: Collection[str],
    kept_settings: Collection[str],
) -> Iterator[None]:
    """Create tables, empty except for kept_tables. The block reads each other one as old_NAME."""
    kept_tables = {*kept_tables, "settings", "consensus_snapshot"}
    old_names = []
    for kind, name, table, _ in _list_schema(database):
        if kind == "index":
            database.execute(f"DROP INDEX {name}")
        elif table not in kept_tables:
            database.execute(f"ALTER TABLE {name} RENAME TO old_{name}")
            old_names.append(f"old_{name}")
    for _, name, _, statement in _list_schema(create_memory_database(tables)):
        if name not in kept_tables:
            database.execute(statement)
    placeholders = ", ".join("?" * len(kept_settings))
    database.execute(f"DELETE FROM settings WHERE name NOT IN ({placeholders})", [*kept_settings])
    yield
    for name in old_names:
        database.execute(f"DROP TABLE {name}")


def _list_schema(database: apsw.Connection) -> list[tuple[str, ...]]:
    query = "SELECT type, name, tbl_name, sql FROM sqlite_schema WHERE name NOT LIKE 'sqlite_%'"
    return [tuple(map(str, row)) for row in database.execute(query)]
