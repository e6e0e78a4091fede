"""Converts an owner's tables from format 4 to format 5. The ledger's chain continues."""

import apsw

from riverbend.migrations.format4.owner.machine import OwnerState as Format4State


def convert_tables(old: Format4State, database: apsw.Connection, _epoch: int) -> None:
    """Give database the tables of owner_schema.py."""
    old.flush()
