"""Converts an owner's tables from format 5 to format 6."""

import apsw

from riverbend.migrations.format5.owner.machine import OwnerState as Format5State
from riverbend.migrations.owner_schema import COMMENT_TABLES, EXCLUSION_TABLES


def convert_tables(old: Format5State, database: apsw.Connection, _epoch: int) -> None:
    """Give database the tables of owner_schema.py. Open runs stay open."""
    old.flush()
    database.execute("ALTER TABLE requests ADD COLUMN reuse_days INTEGER DEFAULT 0")
    database.execute(EXCLUSION_TABLES + COMMENT_TABLES)
    database.execute(
        "CREATE TABLE certificates (digest BLOB PRIMARY KEY, certificate BLOB) WITHOUT ROWID"
    )
