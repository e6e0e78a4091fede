"""The pages of debits and ledger records that data owners read."""

from collections.abc import Iterator

from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.stored_documents import unpack_plaintext
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.protocol.owner_calls import ChainSummary, DebitRow, DebitState, ListDebits

_PAGE_BYTES = 8 * 2**20
# Nothing else reads a value for a user. One that the hub never accepted may yet be refunded.
_JOIN_PARTIALS = """LEFT JOIN partials
    ON partials.run_id = debits.run_id AND was_settled AND partials.commitment = debits.commitment
"""


def iterate_debits(state: OwnerState, call: ListDebits) -> Iterator[tuple[DebitRow, int]]:
    """Yield the reply to ListDebits, each row with the position whose receipt confirms it."""
    rows = state.store.execute(
        "SELECT position, plaintext, partial, max(position, verdict_position)"
        f" FROM debits {_JOIN_PARTIALS} WHERE position < ?1 AND dataset = ?2"
        " AND (?3 IS NULL OR researcher = ?3) AND (?4 IS NULL OR request_id = ?4)"
        " ORDER BY position DESC LIMIT ?5",
        (call.before_position or 2**62, call.dataset, call.researcher, call.request_id, call.limit),
    )
    byte_count = 0
    for position, *columns, confirming_position in rows:
        debit = state.debits.read_debit(position)
        name: DebitState = debit.state if debit.state in ("held", "settled") else "voided"
        name = "unresolved" if state.debits.is_unresolved(debit) else name
        row = DebitRow(
            position, debit.held_at, name, debit.entry, unpack_plaintext(*columns) or None
        )
        yield row, confirming_position
        if (byte_count := byte_count + len(encode(row))) > _PAGE_BYTES:
            return


def iterate_ledger(
    state: OwnerState, first_position: int, last_position: int
) -> Iterator[tuple[bytes, bytes | None]]:
    """Yield the reply to ReadLedger. It has no value whose commitment follows last_position."""
    rows = state.store.execute(
        "SELECT record, earlier_plaintexts.plaintext, partials.plaintext, partial FROM ledger"
        " LEFT JOIN debits USING (position) LEFT JOIN earlier_plaintexts USING (position)"
        f" {_JOIN_PARTIALS} AND commitment_position <= ?2"
        " WHERE ledger.position BETWEEN ?1 AND ?2 ORDER BY ledger.position LIMIT ?3",
        (first_position, last_position, MAX_PAGE_SIZE),
    )
    byte_count = 0
    for record, plaintext, *columns in rows:
        if plaintext is None:
            plaintext = unpack_plaintext(*columns) or None
        yield record, plaintext
        if (byte_count := byte_count + len(record) + len(plaintext or b"")) > _PAGE_BYTES:
            return


def summarize_chain(state: OwnerState) -> ChainSummary:
    """Return the summary of a ledger that has records."""
    ledger = state.ledger
    start = ledger.read_record(ledger.start_position)
    has_earlier_records = ledger.has_record(start.position - 1, start.previous_hash)
    return ChainSummary(
        first_position=1 if has_earlier_records else start.position,
        start_position=start.position,
        receipted_position=ledger.receipted_position,
        adopted_ranges=list(state.store.execute("SELECT * FROM adopted_ranges ORDER BY 1")),
    )
