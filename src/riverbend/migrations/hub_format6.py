"""Converts the hub's tables from format 5 to format 6."""

import apsw

from riverbend.hub.state.machine import HubState
from riverbend.migrations.format5.hub.machine import HubState as Format5State
from riverbend.migrations.hub_schema import BALLOT_TABLES, COMMENT_TABLES
from riverbend.privacy.limits import RequestPrices


def convert_tables(old: Format5State, database: apsw.Connection, _epoch: int) -> None:
    """Give database the tables of hub_schema.py. Open runs stay open."""
    # The rows of answer_batches have another layout. Those of run_records stay readable.
    old.runs.compact_answers()
    old.runs.save_changes()
    old.flush()
    database.execute(f"DROP TABLE reserved_runs; {BALLOT_TABLES} {COMMENT_TABLES}")
    new = HubState()
    new.open(database)
    for run in new.runs.running.values():
        new.prices.count_running_run(run)
    _convert_reservations(old, new)
    new.flush()


def _convert_reservations(old: Format5State, new: HubState) -> None:
    """A reserved run that is not running becomes a hold, which its fit's running round renews."""
    rows = old.reservations.rows
    running_ids = {row.rank: key for key, row in sorted(rows.items()) if key in new.runs.running}
    for run_id, row in sorted(rows.items()):
        if not new.requests.find_state(row.request_id):
            continue
        prices = RequestPrices(new.requests.load_document(row.request_id))
        terms = prices.build_plain_terms(row.request_id, row.researcher, row.epsilon, row.datasets)
        for dataset in row.datasets:
            (charge,) = new.prices.list_charges(terms, dataset)
            new.prices.hold_charge(run_id, terms, dataset, charge, running_ids.get(row.rank, ""))
