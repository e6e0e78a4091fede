"""Converts an owner's tables from format 4 to format 5. The ledger's chain continues."""

import collections

import apsw

from riverbend.migrations.earlier_restores import find_unreceipted_year, has_recovery_in_last_year
from riverbend.migrations.format4.owner.machine import OwnerState as Format4State
from riverbend.migrations.format5.charges import add_unresolved
from riverbend.migrations.format5.owner.debits import (
    CONVERTED_POSITION_SETTING,
    get_lost_verdict_key,
)
from riverbend.migrations.format5.owner.machine import OwnerState


def convert_tables(old: Format4State, database: apsw.Connection, _epoch: int) -> None:
    """Give database the tables of format5/owner/schema.py."""
    old.flush()
    new = OwnerState()
    new.open(database)
    _derive_unresolved_charges(new)
    new.store.set_setting(CONVERTED_POSITION_SETTING, new.ledger.position)
    if year := find_unreceipted_year(new.store):
        new.recovery.record_unreceipted_year(year, has_recovery_in_last_year(new.store))
    new.flush()


def _derive_unresolved_charges(state: OwnerState) -> None:
    """Format 4 counted lost acceptances, and what a confirmation took, as plain reserves."""
    unresolved, reserved = (collections.Counter[tuple[str, int]]() for _ in range(2))
    query = "SELECT position, was_settled FROM debits WHERE state = 'reserved' ORDER BY 1"
    for position, was_settled in state.store.execute(query).fetchall():
        debit = state.debits.read_debit(position)
        key, charge = (debit.entry.dataset, debit.entry.year), debit.entry.charge
        if was_settled:
            state.ledger.values[get_lost_verdict_key(debit.entry.run_id)] = 1
        if not debit.is_transferred:
            (unresolved if was_settled else reserved)[key] += charge
    has_loss = "loss_position" in state.ledger.values
    for key, budget in sorted(state.budgets.statuses.items()):
        amount = budget.reserved - reserved[key] if has_loss else unresolved[key]
        state.budgets.store_budget(add_unresolved(budget, amount))
