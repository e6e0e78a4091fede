"""The debits that await the hub, and the refused ones whose envelope may never have left.

A sender is a random id of one replica process. While a debit names one, no other process may send
its envelope, so that process alone can tell whether the envelope has left.
"""

from dataclasses import dataclass

from riverbend.node.store import Store
from riverbend.protocol.encoding import decode
from riverbend.protocol.ledger import HoldEntry, LedgerRecord

TABLES = "CREATE TABLE outbox (position INTEGER PRIMARY KEY, partial BLOB);"
MIGRATION = """
ALTER TABLE outbox ADD COLUMN sender BLOB DEFAULT x'';
ALTER TABLE outbox ADD COLUMN inputs_id TEXT DEFAULT '';
CREATE TABLE refused_envelopes (position INTEGER PRIMARY KEY, sender BLOB);
"""
ANY_SENDER = b""


@dataclass(slots=True)
class OpenDebit:
    """A debit that awaits the hub's verdict or, once settled in strict release, its delivery."""

    position: int
    held_at: int
    entry: HoldEntry
    sender: bytes = ANY_SENDER
    inputs_id: str = ""
    is_settled: bool = False
    is_recovered: bool = False


def decode_debit(encoded_record: bytes) -> OpenDebit:
    """Return the debit that an encoded LedgerRecord of a HoldEntry describes."""
    record = decode(encoded_record, LedgerRecord)
    assert isinstance(record.entry, HoldEntry)
    return OpenDebit(
        record.position, record.recorded_at, record.entry, is_recovered=record.is_recovered
    )


class Outbox:
    """Everything but the partials is also kept in memory, and written through."""

    def __init__(self, store: Store) -> None:
        self._execute = store.execute
        # By position, in ascending order.
        self.debits: dict[int, OpenDebit] = {}
        # The debits that a restore has left without a partial.
        self.valueless_positions: set[int] = set()
        for record, sender, inputs_id, state, byte_count in self._execute(
            "SELECT record, sender, inputs_id, state, length(partial) FROM outbox"
            " CROSS JOIN debits USING (position) CROSS JOIN ledger USING (position)"
            " ORDER BY outbox.position"
        ):
            debit = decode_debit(record)
            debit.sender, debit.inputs_id, debit.is_settled = sender, inputs_id, state == "settled"
            self.debits[debit.position] = debit
            if not byte_count:
                self.valueless_positions.add(debit.position)
        self.refused_senders: dict[int, bytes] = dict(
            self._execute("SELECT position, sender FROM refused_envelopes")
        )

    def add_debit(self, debit: OpenDebit, partial: bytes) -> None:
        """Store a new debit's signed partial, which is empty for a recovered debit."""
        self.debits[debit.position] = debit
        if not partial:
            self.valueless_positions.add(debit.position)
        row = (debit.position, partial, debit.sender, debit.inputs_id)
        self._execute("INSERT INTO outbox VALUES (?, ?, ?, ?)", row)

    def read_partial(self, position: int) -> bytes:
        """Return the signed partial of a debit in the outbox."""
        query = "SELECT partial FROM outbox WHERE position = ?"
        return bytes(self._execute(query, (position,)).fetchone()[0])

    def discard_partial(self, position: int) -> None:
        """Make a debit decline its run, if it is in the outbox."""
        if position in self.debits:
            self.valueless_positions.add(position)
            self._execute("UPDATE outbox SET partial = x'' WHERE position = ?", (position,))

    def set_partial(self, position: int, partial: bytes) -> None:
        """Store the partial of a debit that has none."""
        self.valueless_positions.remove(position)
        self._execute("UPDATE outbox SET partial = ? WHERE position = ?", (partial, position))

    def allow_any_sender(self, debit: OpenDebit) -> None:
        """Let every leader send a debit's envelope. It then counts as sent."""
        debit.sender = ANY_SENDER
        self._execute("UPDATE outbox SET sender = x'' WHERE position = ?", (debit.position,))

    def remove_debit(self, position: int) -> None:
        """Stop reporting a debit, and erase its partial."""
        del self.debits[position]
        self.valueless_positions.discard(position)
        self._execute("DELETE FROM outbox WHERE position = ?", (position,))

    def add_refusal(self, debit: OpenDebit) -> None:
        """Remember who alone could have sent a refused debit's envelope."""
        if debit.sender != ANY_SENDER:
            self.refused_senders[debit.position] = debit.sender
            row = (debit.position, debit.sender)
            self._execute("INSERT INTO refused_envelopes VALUES (?, ?)", row)

    def remove_refusal(self, position: int) -> None:
        """Forget a refusal whose sender has answered for it."""
        del self.refused_senders[position]
        self._execute("DELETE FROM refused_envelopes WHERE position = ?", (position,))
