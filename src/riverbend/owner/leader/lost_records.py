"""Returning requests and released partials to a hub that may have lost them."""

from collections.abc import Iterable, Iterator
from typing import TypeVar

from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import LostRecords, Report, Session
from riverbend.protocol.ledger import IntegrationEntry, LedgerRecord

_BATCH_BYTES = 2**20
_Item = TypeVar("_Item")


def _split_into_batches(items: Iterable[_Item]) -> Iterator[tuple[_Item, ...]]:
    batch, byte_count = [], 0
    for item in items:
        batch.append(item)
        if (byte_count := byte_count + len(encode(item))) >= _BATCH_BYTES:
            yield tuple(batch)
            batch, byte_count = [], 0
    if batch:
        yield tuple(batch)


def _iterate_requests(state: OwnerState, after_position: int) -> Iterator[tuple[Signed, int]]:
    yield from state.decided_requests.iterate_requests(after_position)
    state.store.flush_tables()
    query = "SELECT integration_position FROM requests WHERE integration_position > ? ORDER BY 1"
    for (position,) in state.store.execute(query, (after_position,)).fetchall():
        encoded = state.store.fetch_value("SELECT record FROM ledger WHERE position = ?", position)
        record = decode(encoded, LedgerRecord)
        assert isinstance(record.entry, IntegrationEntry)
        yield record.entry.request, record.recorded_at


async def return_records(
    state: OwnerState, link: HubLink, session: Session, receipt_position: int
) -> None:
    """Send what follows receipt_position. A session that sent receipts first could not resume."""
    has_lost_verdict = any(
        state.debits.find_state(run_id) == "settled" for run_id in session.open_run_ids
    )

    async def send_records(records: LostRecords) -> None:
        await link.call_hub(Report(session.number, lost_records=records))

    if has_lost_verdict or state.reported_position > receipt_position:
        await send_records(LostRecords(is_history_lost=True))
    for requests in _split_into_batches(_iterate_requests(state, receipt_position)):
        await send_records(LostRecords(requests=requests))
    released = state.debits.released_partials
    positions = released.list_positions(receipt_position)
    for partials in _split_into_batches(map(released.read_partial, positions)):
        await send_records(LostRecords(partials=partials))
