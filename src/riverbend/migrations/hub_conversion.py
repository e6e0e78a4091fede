"""Converts the hub's tables from format 3 to format 4.

The conversion ends generation 0: final runs keep their results, and open ones are interrupted.
Old receipts and archives stay as they are.
"""

import apsw
import msgspec

from riverbend.migrations import hub_format5, hub_format6, hub_schema
from riverbend.migrations.format3.hub.commands import Admission as OldAdmission
from riverbend.migrations.format3.hub.machine import HubState as OldHubState
from riverbend.migrations.format3.hub_calls import BudgetStatus as OldBudgetStatus
from riverbend.migrations.format4.hub import schema as format4_schema
from riverbend.migrations.format4.hub.machine import HubState
from riverbend.migrations.format5.closures import DELIVERED
from riverbend.migrations.format5.documents import get_owner
from riverbend.migrations.format5.hub import schema as format5_schema
from riverbend.migrations.format5.hub.machine import HubState as Format5State
from riverbend.migrations.format5.hub.recovery.results import reset_answers
from riverbend.migrations.format5.hub.run import Phase, Run
from riverbend.migrations.format5.hub.votes import DecisionRecord
from riverbend.migrations.format5.hub_calls import CopyState
from riverbend.migrations.format5.items import Item
from riverbend.migrations.format5.network_records import MembershipDocument
from riverbend.migrations.machine import Migration, OldFormat
from riverbend.migrations.old_budgets import convert_budget
from riverbend.migrations.schema import replace_tables
from riverbend.protocol.encoding import Signed, decode, decode_union, encode

_KEPT_TABLES = (
    "blobs",
    "erasures",
    "receipts",
    "receipt_pages",
    "refused_attempts",
    "request_documents",
    "runners",
)
_KEPT_SETTINGS = ("revocations", "blob_generation", "last_change_number")
_COPY_REQUESTS = """
INSERT INTO requests (
    sequence, id, title, author, state, epsilon, max_runs, dataset_count, submitted_at
) SELECT sequence, id, title, author, state, epsilon, max_runs, dataset_count, submitted_at
FROM old_requests;
INSERT INTO decisions (request, owner, dataset, state, data_owner, reason)
SELECT * FROM old_decisions;
INSERT INTO integrations (request) SELECT sequence FROM requests WHERE state = 'integrated';
"""
# Release 0.1 told no hospital an outcome, so only a veto lets one outlast the hub's disks.
_REQUEST_VETOES = """
UPDATE requests SET cancellation = state
WHERE EXISTS (SELECT 1 FROM decisions WHERE request = sequence AND vote IS NULL) AND (
    state = 'withdrawn' OR state = 'rejected'
    AND NOT EXISTS (SELECT 1 FROM decisions WHERE request = sequence AND vote = 'rejected')
)
"""


def _convert_tables(old: OldHubState, database: apsw.Connection, _epoch: int) -> None:
    old.flush()
    is_loss_known = old.owners.is_recovering or bool(old.store.get_setting("is_loss_known"))
    last_sequence_before_loss = old.store.get_setting("last_sequence_before_loss")
    memberships = _list_memberships(old)
    with replace_tables(database, format4_schema.TABLES, _KEPT_TABLES, _KEPT_SETTINGS):
        new = HubState()
        new.open(database)
        new.begin_epoch(is_history_lost=False)
        unsynced_state: CopyState = "lost" if is_loss_known else "rebooted"
        for name, record in sorted(old.owners.records.items()):
            new.owners.set_copy_state(name, "confirmed" if record.is_synced else unsynced_state)
        for membership in memberships:
            new.owners.merge_membership(Signed(encode(membership), b"", b""))
        _convert_datasets(new)
        _convert_requests(new)
        _convert_final_runs(new)
        for old_run in old.runs.unfinished.values():
            run = decode(encode(old_run), Run)
            _store_interrupted_run(new, run, may_resume=run.sequence > last_sequence_before_loss)
        _convert_returned_runs(new, old.runs.last_sequence)
        # A lost run counts again when a hospital returns it.
        new.store.execute(
            "UPDATE requests SET run_count = 0;"
            "UPDATE requests SET run_count = total FROM"
            " (SELECT request, COUNT(*) AS total FROM runs GROUP BY 1) WHERE request = sequence"
        )
        new.flush()


def _list_memberships(old: OldHubState) -> list[MembershipDocument]:
    """Release 0.2 numbered no change, and an admission was not in force without a witness."""
    memberships = []
    for name in sorted({*old.owners.records, *old.owners.removed_names}):
        number, is_removed = (
            old.membership.get_change(name).number,
            name in old.owners.removed_names,
        )
        if number or is_removed:
            memberships.append(MembershipDocument(owner=name, is_removed=is_removed, number=number))
    return memberships


def _convert_datasets(new: HubState) -> None:
    new.store.execute("INSERT INTO datasets (name, owner, schema) SELECT * FROM old_datasets")
    for dataset, encoded in new.store.execute("SELECT * FROM old_budgets ORDER BY dataset"):
        budget = convert_budget(decode(encoded, OldBudgetStatus))
        new.owners.set_budget(get_owner(dataset), dataset, budget)


def _convert_requests(new: HubState) -> None:
    execute = new.store.execute
    execute(_COPY_REQUESTS)
    for request_id, cause in execute(
        "SELECT * FROM (SELECT * FROM old_tentative_outcomes UNION SELECT * FROM"
        " old_earlier_outcomes) WHERE outcome != 'integrated'"
    ).fetchall():
        new.votes.cancel_request(request_id, cause)
    # A hospital recorded no approval after its block, so this is the order of each ledger.
    _add_endorsements(new, "old_endorsements")
    _add_endorsements(new, "old_returned_endorsements")
    _add_endorsements(new, "old_deferred_reports")
    for request_id, dataset, data_owner, reason in execute(
        "SELECT id, dataset, data_owner, reason FROM old_decisions JOIN old_requests"
        " ON request = sequence WHERE old_decisions.state IN ('rejected', 'revoked')"
        " ORDER BY request, owner"
    ):
        new.votes.add_record(DecisionRecord(request_id, dataset, "block", 0, data_owner, reason))
    execute(_REQUEST_VETOES)


def _add_endorsements(new: HubState, table: str) -> None:
    query = f"SELECT endorsement FROM {table} WHERE endorsement NOT NULL ORDER BY rowid"
    for (encoded,) in new.store.execute(query):
        record = DecisionRecord.from_endorsement(decode(encoded, Signed))
        new.votes.add_record(record._replace(position=0))


def _convert_final_runs(new: HubState) -> None:
    """A run whose result the old release had lost becomes unknown, so that it can be returned."""
    execute = new.store.execute
    execute(
        "INSERT INTO runs (sequence, id, researcher, request, fingerprint, shown_attempt)"
        " SELECT *, sequence FROM old_runs WHERE id NOT IN old_lost_runs"
        " OR sequence IN (SELECT sequence FROM old_run_records);"
        "INSERT INTO run_records SELECT * FROM old_run_records"
    )
    for sequence, request, record, refused_owners, *location in execute(
        "SELECT sequence, request, record, refused_owners, blob_id, offset, length FROM runs"
        " JOIN old_final_runs USING (sequence) LEFT JOIN old_run_records USING (sequence)"
    ):
        if record:
            contributors = decode(record, Run).list_owners(DELIVERED)
        else:
            # Only the archive has the run's own owners. No other can ask for a verdict on it.
            refused = decode(refused_owners, list[str])
            rows = execute("SELECT owner FROM decisions WHERE request = ? ORDER BY 1", (request,))
            contributors = [owner for (owner,) in rows if owner not in refused]
        execute(
            "INSERT INTO closures VALUES (?1, ?1, 0, ?2, ?3, ?4, ?5, ?6)",
            (sequence, encode(contributors), bool(record), *location),
        )


def _store_interrupted_run(new: HubState, run: Run, may_resume: bool) -> None:
    run = msgspec.structs.replace(
        run,
        phase=Phase.INTERRUPTED,
        commitments=[b""] * len(run.owners),
        publication_ids=[""] * len(run.owners),
        charges=[None] * len(run.owners),
        may_resume=may_resume,
    )
    reset_answers(run)
    new.store.execute(
        "REPLACE INTO run_records VALUES (?, ?)", (run.sequence, new.store.encode_value(run))
    )


def _convert_returned_runs(new: HubState, last_sequence: int) -> None:
    """Keep the partials that an unfinished recovery has collected, in interrupted runs."""
    execute = new.store.execute
    query = "SELECT admission FROM old_returned_runs WHERE admission NOT NULL"
    rows = execute(f"{query} AND id NOT IN (SELECT id FROM runs) ORDER BY admitted_at, id")
    for sequence, (encoded,) in enumerate(rows.fetchall(), last_sequence + 1):
        admission = decode(encoded, OldAdmission)
        if not execute(
            "INSERT INTO runs SELECT ?1, ?2, ?3, sequence, ?4, ?1 FROM requests WHERE id = ?5",
            (
                sequence,
                admission.run_id,
                admission.researcher,
                admission.fingerprint,
                admission.request_id,
            ),
        ).rowcount:
            continue
        run = Run(
            sequence=sequence,
            id=admission.run_id,
            researcher=admission.researcher,
            signed=admission.signed,
            admitted_at=admission.admitted_at,
            deadline_milliseconds=admission.deadline_milliseconds,
            waited_milliseconds=0,
            owners=admission.owners,
            answers=[DELIVERED] * len(admission.owners),
            partials=[_take_partial(new, admission.run_id, name) for name in admission.owners],
        )
        _store_interrupted_run(new, run, may_resume=False)
    rows = execute("SELECT item FROM old_returned_answers WHERE item NOT NULL")
    new.blobs.release_items([decode_union(item, Item) for (item,) in rows])


def _take_partial(new: HubState, run_id: str, owner: str) -> Item | None:
    rows = new.store.execute(
        "DELETE FROM old_returned_answers WHERE run_id = ? AND owner = ? AND answer = 'delivered'"
        " AND item NOT NULL RETURNING item",
        (run_id, owner),
    ).fetchall()
    return decode_union(rows[0][0], Item) if rows else None


HUB_MIGRATION: Migration[OldHubState | HubState | Format5State] = Migration(
    tables={4: format4_schema.TABLES, 5: format5_schema.TABLES, 6: hub_schema.TABLES},
    old_formats={
        3: OldFormat(OldHubState, _convert_tables),
        4: OldFormat(HubState, hub_format5.convert_tables),
        5: OldFormat(Format5State, hub_format6.convert_tables),
    },
)
