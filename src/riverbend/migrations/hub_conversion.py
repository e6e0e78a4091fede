"""Converts the hub tables from format 3 to format 4."""

import apsw

from riverbend.migrations import hub_schema
from riverbend.migrations.format3.hub.machine import HubState as OldState
from riverbend.migrations.machine import Migration


def _convert_tables(old: OldState, database: apsw.Connection, epoch: int) -> None:
    raise NotImplementedError


HUB_MIGRATION = Migration(hub_schema.TABLES, OldState, lambda *_: True, _convert_tables)
