"""Converts the hub's tables from format 4 to format 5."""

import apsw

from riverbend.migrations.format4.hub.machine import HubState as Format4State
from riverbend.migrations.format5.documents import RequestDocument
from riverbend.migrations.format5.hub.machine import HubState
from riverbend.protocol.encoding import Signed, decode


def convert_tables(old: Format4State, database: apsw.Connection, _epoch: int) -> None:
    """Give database the tables of format5/hub/schema.py. Open runs stay open."""
    old.flush()
    database.execute(
        "CREATE TABLE model_requests (request INTEGER PRIMARY KEY, round_count INTEGER);"
        "CREATE TABLE reserved_runs (run_id TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;"
    )
    # Decoding only the documents with this field's name keeps the conversion short.
    query = "SELECT * FROM request_documents WHERE instr(document, CAST('formula' AS BLOB))"
    for sequence, document in list(database.execute(query)):
        assert isinstance(document, bytes)
        request = decode(decode(document, Signed).payload, RequestDocument)
        if model := request.draft.statistic.model:
            database.execute(
                "INSERT INTO model_requests VALUES (?, ?)", (sequence, model.round_count)
            )
    new = HubState()
    new.open(database)
    # Release 0.4 recorded none.
    new.departures.record_departures()
    new.flush()
