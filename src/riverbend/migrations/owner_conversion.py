"""Converts an owner's tables from format 3 to format 4.

In format 4 the tables follow from the ledger, of which the hub has a copy. The old records hold
snapshot ids, so they stay in the hospital. A checkpoint starts the new chain, and the records after
it restate the old tables.
"""

import itertools

import apsw
from msgspec.structs import astuple, replace

from riverbend.migrations import owner_format5, owner_format6, owner_schema
from riverbend.migrations.format3 import ledger as old_entries
from riverbend.migrations.format3.charges import read_charge
from riverbend.migrations.format3.hub_calls import ReturnedPartial
from riverbend.migrations.format3.owner import machine as old_machine
from riverbend.migrations.format3.owner.commands import UpgradeRules
from riverbend.migrations.format3.owner.publications import WITHDRAWN_SCHEMA_ID
from riverbend.migrations.format4.documents import PartialDocument
from riverbend.migrations.format4.owner.machine import OwnerState
from riverbend.migrations.format5 import ledger as entries
from riverbend.migrations.format5.budgets import BudgetTotals, PrivacyLoss
from riverbend.migrations.format5.hub_calls import ReturnedRequest
from riverbend.migrations.format5.owner import schema as format5_schema
from riverbend.migrations.format5.owner.machine import OwnerState as Format5State
from riverbend.migrations.format5.owner.publications import Publication, encrypt_publication
from riverbend.migrations.machine import Migration, OldFormat
from riverbend.migrations.old_budgets import convert_budget
from riverbend.migrations.schema import replace_tables
from riverbend.model.schema import Schema
from riverbend.owner.state.machine import OwnerState as CurrentOwnerState
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.system.errors import InvalidRequestError

# A group of release 0.1 is in epoch 0, and never recorded a comparison with the hub's receipts.
FIRST_EPOCH = 1
_KEPT_TABLES = ("ledger", "replaced_snapshots", "slots")
_KEPT_SETTINGS = ("revocations", "noise_secret")
# The author of each restated policy.
_AUTHOR = "upgrade"
_DEBITS_PER_VERDICT = 1000
_PUBLICATION_ID_LENGTH = 16


class OldOwnerState(old_machine.OwnerState):
    """Also remembers a restore of the data of release 0.1 or 0.2, which recorded none."""

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Only some replicas replay an epoch that precedes the first Migrate."""
        super().begin_epoch(is_history_lost)
        if is_history_lost and self.store.get_setting("migration_epoch"):
            self.store.set_setting("is_history_lost", True)

    def is_confirmed(self, epoch: int) -> bool:
        """Tell whether the ledger has been compared with the hub's receipts in epoch."""
        return self.restoration.confirmed_epoch >= max(epoch, FIRST_EPOCH)

    def knows_of_loss(self) -> bool:
        """Tell whether an unconfirmed ledger is known to have been restored."""
        return any(map(self.store.get_setting, ("is_history_lost", "restore_position")))


def _is_ready(old: OldOwnerState, epoch: int) -> bool:
    """See owner_preparation.py. Release 0.1 had no noise secret."""
    return old.is_confirmed(epoch) and bool(old.noise_secret)


def _convert_tables(old: OldOwnerState, database: apsw.Connection, epoch: int) -> None:
    # No clock is read, so that equal ledgers get equal chains, also when a backup is converted.
    last_record = next(old.ledger.iterate_backward(), None)
    recorded_at = last_record.recorded_at if last_record else 0
    old.apply_command(UpgradeRules(recorded_at))
    old.governance.republish_datasets()
    old.flush()
    publications, reported_position = _list_publications(old), old.reported_position
    database.execute("ALTER TABLE ledger DROP COLUMN is_reported")
    with replace_tables(database, format5_schema.TABLES, _KEPT_TABLES, _KEPT_SETTINGS):
        new = OwnerState()
        new.open(database)
        query = "SELECT request, decided_at FROM old_decided_requests ORDER BY rowid"
        for request, decided_at in new.store.execute(query):
            new.kept_requests.add_request(ReturnedRequest(decode(request, Signed), decided_at))
        for entry in (entries.CheckpointEntry(), *_list_settings(old), *publications):
            new.ledger.append_entry(entry, recorded_at)
        _restate_requests(old, new)
        _restate_debits(old, new, recorded_at)
        _restate_totals(old, new, recorded_at)
        new.store.set_setting("earlier_receipted_position", reported_position)
        new.ledger.set_copy_state("confirmed" if old.is_confirmed(epoch) else "lost")
        new.flush()


def _list_settings(old: OldOwnerState) -> list[entries.LedgerEntry]:
    """Return the entries of the open year, the data owners and each year's policies."""
    items: list[entries.LedgerEntry] = []
    if old.budgets.year:
        items.append(entries.YearEntry(old.budgets.year))
    for _, entry in sorted(old.governance.data_owners.items()):
        items.append(decode(encode(entry), entries.DataOwnerEntry))
    for (dataset, year), budget in sorted(old.budgets.statuses.items()):
        items.append(entries.PolicyEntry(_AUTHOR, dataset, year, convert_budget(budget).policy))
    return items


def _list_publications(old: OldOwnerState) -> list[entries.PublicationEntry]:
    governance, items = old.governance, []
    for name, position in old.store.execute("SELECT * FROM datasets ORDER BY name").fetchall():
        if name in governance.outdated_datasets:
            continue
        entry = governance.datasets[name]
        # Only an operator's import has a nonce. Release 0.3 published earlier ones again by itself.
        may_be_misread = old.ledger.upgrade_position > 1 and not old.changes.find_nonce(
            position + 1
        )
        publication = Publication(
            entry.operator,
            name,
            entry.compute_publication_id(),
            decode(bytes(entry.schema), Schema),
            entry.snapshot_id,
            may_be_misread,
            may_be_misordered=True,
        )
        items.append(encrypt_publication(publication, old.noise_secret))
    for name, publication_id in sorted(governance.outdated_datasets.items()):
        last = governance.find_import(name, old.ledger.position + 1)
        if last and publication_id != WITHDRAWN_SCHEMA_ID:
            schema = decode(bytes(last.schema), Schema)
            items.append(entries.PublicationEntry(last.operator, name, publication_id, schema, b""))
    return items


def _read_old_record(old: OldOwnerState, position: int) -> old_entries.LedgerRecord:
    encoded = old.store.fetch_value("SELECT record FROM ledger WHERE position = ?", position)
    return decode(encoded, old_entries.LedgerRecord)


def _restate_requests(old: OldOwnerState, new: OwnerState) -> None:
    def restate_record(position: int) -> None:
        if position:
            record = _read_old_record(old, position)
            entry = decode_union(encode(record.entry), entries.LedgerEntry)
            new.ledger.append_entry(entry, record.recorded_at)

    endings: dict[str, tuple[entries.VetoCause, int]] = {}
    for record in old.ledger.list_records((old_entries.OutcomeEntry,), 0):
        match record.entry:
            case old_entries.OutcomeEntry(request_id, "rejected" | "withdrawn" as cause):
                endings.setdefault(request_id, (cause, record.recorded_at))
    for request_id, dataset, approval, block, integration in new.store.execute(
        "SELECT id, dataset, approval_position, block_position, integration_position"
        " FROM old_requests ORDER BY max(approval_position, block_position), id, dataset"
    ):
        restate_record(approval)
        if approval and integration:
            restate_record(integration)
        elif (approval or block) and request_id in endings:
            # The last approval may have followed the end, and would integrate it on an empty hub.
            cause, ended_at = endings[request_id]
            new.ledger.append_entry(entries.VetoEntry(request_id, dataset, cause), ended_at)
        restate_record(block)


def _restate_debits(old: OldOwnerState, new: OwnerState, recorded_at: int) -> None:
    new.store.execute(
        "INSERT INTO earlier_plaintexts SELECT position, plaintext FROM old_plaintexts"
        " JOIN old_debits USING (position) WHERE state = 'settled' AND plaintext NOT NULL"
    )
    unsent_ids = old.ledger.list_unsent_ids()
    rows = new.store.execute("SELECT position, state, is_escrow FROM old_debits ORDER BY position")
    while batch := list(itertools.islice(rows, _DEBITS_PER_VERDICT)):
        verdicts = entries.VerdictEntry([], [], [])
        for position, state, is_escrow in batch:
            run_id = _restate_debit(old, new, position)
            if state == "voided":
                verdicts.reserved.append(run_id)
                # A strict envelope left only after its settlement.
                if run_id in unsent_ids or not is_escrow:
                    verdicts.refunded.append(run_id)
            # A settled strict debit whose delivery is unconfirmed is held again.
            elif state == "settled" and (is_escrow or position not in old.debits.outbox):
                verdicts.settled.append(run_id)
        if verdicts != entries.VerdictEntry():
            new.ledger.append_entry(verdicts, recorded_at)


def _restate_debit(old: OldOwnerState, new: OwnerState, position: int) -> str:
    """Append the debit at position as a held one, and return its run id."""
    record = _read_old_record(old, position)
    hold = record.entry
    assert isinstance(hold, old_entries.HoldEntry)
    ((plaintext, sealed, *charge),) = new.store.execute(
        "SELECT plaintext, record, epsilon, rho FROM old_debits LEFT JOIN old_plaintexts"
        " USING (position) LEFT JOIN old_sealed_partials USING (position)"
        " LEFT JOIN old_charges USING (position) WHERE position = ?",
        (position,),
    ).fetchall()
    epsilon, rho = read_charge(hold) if charge[0] is None else charge
    kept = decode(sealed, ReturnedPartial) if sealed else None
    unanswered = old.debits.outbox.get(position)
    partial = unanswered.partial if unanswered else kept.partial if kept else b""
    # Release 0.1 named the snapshot, whose id is a hash of the rows.
    is_salted = len(hold.snapshot_id) == _PUBLICATION_ID_LENGTH
    entry = entries.DebitEntry(
        run_id=hold.run_id,
        request_id=hold.request_id,
        dataset=hold.dataset,
        researcher=hold.researcher,
        parameters=hold.parameters,
        year=hold.year,
        epsilon=hold.epsilon,
        charge=epsilon,
        rho=rho,
        publication_id=hold.snapshot_id if is_salted else "unsalted",
        run_digest=_read_run_digest(partial),
        commitment=hold.commitment,
    )
    new.ledger.append_entry(entry, record.recorded_at)
    new.debits.run_records.store_partial(
        entry, kept.run if kept else None, partial, plaintext or b""
    )
    return hold.run_id


def _read_run_digest(partial: bytes) -> bytes:
    """Return no bytes if partial is empty. No stored value may stop a conversion."""
    try:
        return decode(decode(partial, Signed).payload, PartialDocument).run_digest
    except InvalidRequestError:
        return b""


def _restate_totals(old: OldOwnerState, new: OwnerState, recorded_at: int) -> None:
    """The old totals also count superseded debits. A later verdict must make no total negative."""
    for key, old_budget in sorted(old.budgets.statuses.items()):
        budget, derived = convert_budget(old_budget), new.budgets.statuses[key]
        losses = map(max, astuple(budget.privacy_loss), astuple(derived.privacy_loss))
        totals = replace(
            budget,
            held=derived.held,
            reserved=max(budget.reserved, derived.reserved),
            privacy_loss=PrivacyLoss(*losses),
        )
        new.ledger.append_entry(
            entries.TotalsEntry(decode(encode(totals), BudgetTotals)), recorded_at
        )


def list_upgrade_warnings(state: CurrentOwnerState) -> list[str]:
    """Name each escrow_allowance of an earlier release, until a data owner changes the policy."""
    return [
        f"{name} has an escrow_allowance from before the upgrade, which no longer limits the "
        "reserve or selects strict release; review it, and set it again with "
        "`riverbend dataset policy`"
        for name in state.governance.datasets
        if state.budgets.get_budget(name).policy.escrow_allowance is not None
        and not state.changes.get_change_position(f"policy/{name}")
    ]


OWNER_MIGRATION: Migration[OldOwnerState | OwnerState | Format5State] = Migration(
    # Format 5 added no table.
    tables={4: format5_schema.TABLES, 5: format5_schema.TABLES, 6: owner_schema.TABLES},
    old_formats={
        3: OldFormat(OldOwnerState, _convert_tables, _is_ready),
        4: OldFormat(OwnerState, owner_format5.convert_tables),
        5: OldFormat(Format5State, owner_format6.convert_tables),
    },
)
