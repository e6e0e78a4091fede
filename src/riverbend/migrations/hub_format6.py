"""Converts the hub's tables from format 5 to format 6."""

import apsw

from riverbend.migrations.format5.hub.machine import HubState as Format5State


def convert_tables(old: Format5State, database: apsw.Connection, _epoch: int) -> None:
    """Give database the tables of hub_schema.py. Open runs stay open."""
    # The rows of answer_batches have another layout. Those of run_records stay readable.
    old.runs.compact_answers()
    old.runs.save_changes()
    old.flush()
