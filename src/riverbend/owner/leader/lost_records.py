"""Returning requests and released partials to a hub that may have lost them."""

import itertools
from collections.abc import Iterable, Iterator
from typing import TypeVar

from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import LostRecords, Report, Session
from riverbend.protocol.ledger import IntegrationEntry, LedgerRecord

_BATCH_BYTES = 2**20
_Item = TypeVar("_Item")


def split_into_batches(items: Iterable[_Item]) -> Iterator[tuple[_Item, ...]]:
    """Yield items in batches that end once their encoding has _BATCH_BYTES."""
    batch, byte_count = [], 0
    for item in items:
        batch.append(item)
        if (byte_count := byte_count + len(encode(item))) >= _BATCH_BYTES:
            yield tuple(batch)
            batch, byte_count = [], 0
    if batch:
        yield tuple(batch)


def _iterate_integrations(
    state: OwnerState, after_position: int
) -> Iterator[tuple[IntegrationEntry, int]]:
    state.store.flush_tables()
    query = "SELECT integration_position FROM requests WHERE integration_position > ? ORDER BY 1"
    for (position,) in state.store.execute(query, (after_position,)).fetchall():
        encoded = state.store.fetch_value("SELECT record FROM ledger WHERE position = ?", position)
        record = decode(encoded, LedgerRecord)
        assert isinstance(record.entry, IntegrationEntry)
        yield record.entry, record.recorded_at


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
    decided = state.decided_requests.iterate_requests(receipt_position)
    integrations = _iterate_integrations(state, receipt_position)
    integrated = ((entry.request, integrated_at) for entry, integrated_at in integrations)
    for requests in split_into_batches(itertools.chain(decided, integrated)):
        await send_records(LostRecords(requests=requests))
    integrations = _iterate_integrations(state, receipt_position)
    approvals = (signed for entry, _ in integrations for signed in entry.endorsements)
    for endorsements in split_into_batches(approvals):
        await send_records(LostRecords(endorsements=endorsements))
    released = state.debits.released_partials
    positions = released.list_positions(receipt_position)
    for partials in split_into_batches(map(released.read_partial, positions)):
        await send_records(LostRecords(partials=partials))
