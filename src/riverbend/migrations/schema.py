"""The table that every state has, and empty states in memory."""

import apsw

from riverbend.consensus.database import open_memory_database

SETTINGS_TABLE = "CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value);"


def create_memory_database(tables: str) -> apsw.Connection:
    """Return an empty state in memory. tables is the TABLES of hub_schema or owner_schema."""
    database = open_memory_database()
    database.execute(SETTINGS_TABLE + tables)
    return database
