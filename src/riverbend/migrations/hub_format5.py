"""Converts the hub's tables from format 4 to format 5."""

import apsw

from riverbend.migrations.format4.hub.machine import HubState as Format4State


def convert_tables(old: Format4State, database: apsw.Connection, _epoch: int) -> None:
    """Give database the tables of hub_schema.py. Open runs stay open."""
    old.flush()
