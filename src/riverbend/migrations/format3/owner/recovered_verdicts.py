"""Applying the settlements and refunds that receipts carry.

The hub's answer does not determine them: after a removal it refuses both a strict envelope that
left, which stays charged, and one that never did.
"""

from riverbend.migrations.format3.ledger import EarlierDebitsEntry, SettlementEntry, UnsentEntry
from riverbend.migrations.format3.owner.debits import Debits
from riverbend.migrations.format3.owner.ledger import Ledger

# In refused_senders: only a recovered UnsentEntry can free the debit's allowance.
RECOVERY_SENDER = b"recovery"


def recover_settlement(ledger: Ledger, debits: Debits, entry: SettlementEntry) -> None:
    """Apply the verdicts of entry to the debits that are still held."""
    applied = SettlementEntry([], [])
    for run_id in entry.settled:
        if (debit := debits.outbox.get(debits.find_position(run_id))) and not debit.is_settled:
            debits.settle_debit(debit)
            applied.settled.append(run_id)
            # The run may still await a strict envelope.
            if debit.entry.is_escrow:
                debits.discard_partial(debits.outbox.pop(debit.position))
    for run_id in entry.voided:
        if (debit := debits.outbox.get(debits.find_position(run_id))) and not debit.is_settled:
            debits.void_debit(debits.outbox.pop(debit.position))
            applied.voided.append(run_id)
            if debit.entry.is_escrow:
                debits.refused_senders[debit.position] = RECOVERY_SENDER
    if applied.settled or applied.voided:
        ledger.append_entry(applied)


def recover_earlier_debits(ledger: Ledger, debits: Debits, entry: EarlierDebitsEntry) -> None:
    """Apply the verdicts, refunds and charges of entry, and append it."""
    recover_settlement(ledger, debits, SettlementEntry(entry.settled, entry.voided))
    recover_refunds(ledger, debits, UnsentEntry(entry.unsent))
    for run_id, epsilon in entry.charges:
        debits.replace_charge(run_id, epsilon)
    ledger.append_entry(entry)


def recover_refunds(ledger: Ledger, debits: Debits, entry: UnsentEntry) -> None:
    """Make the refunds of entry that this ledger has not made."""
    run_ids = []
    for position in filter(None, map(debits.find_position, entry.run_ids)):
        debit = debits.read_debit(position)
        if position in debits.refused_senders or (debit.is_settled and not debit.entry.is_escrow):
            run_ids.append(debits.refund_unsent_envelope(position))
    if run_ids:
        ledger.append_entry(UnsentEntry(run_ids))
