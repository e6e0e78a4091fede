"""Converts the owner tables from format 3 to format 4."""

import apsw

from riverbend.migrations import owner_schema
from riverbend.migrations.format3.owner.machine import OwnerState as OldState
from riverbend.migrations.machine import Migration


def _convert_tables(old: OldState, database: apsw.Connection, epoch: int) -> None:
    raise NotImplementedError


OWNER_MIGRATION = Migration(owner_schema.TABLES, OldState, lambda *_: True, _convert_tables)
