"""Returning requests and released partials to a hub that may have lost them."""

import itertools
from collections.abc import Iterable, Iterator
from typing import TypeVar

from riverbend.consensus.replica import Replica
from riverbend.node.base import record_command
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.peers import Peers
from riverbend.owner.state.commands import Settle
from riverbend.owner.state.debits import ANY_SENDER
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import LostRecords, Outcome, Report, Session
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
) -> bool:
    """Send what follows receipt_position. A session that sent receipts first could not resume.

    Return whether the hub is known to have lost part of its history.
    """
    has_lost_verdict = any(
        state.debits.find_state(run_id) == "settled" for run_id in session.open_run_ids
    )

    async def send_records(records: LostRecords) -> None:
        await link.call_hub(Report(session.number, lost_records=records))

    if is_history_lost := has_lost_verdict or state.reported_position > receipt_position:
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
    return is_history_lost or session.is_recovering


async def return_unconfirmed_partials(
    state: OwnerState, replica: Replica, link: HubLink, session: Session, peers: Peers
) -> None:
    """Send the strict envelopes that a lost history may have put in a result, without a reply."""
    outbox, released = state.debits.outbox, state.debits.released_partials
    if not any(debit.is_settled for debit in outbox.values()):
        return
    # An envelope that never left is in no result, and its debit may yet be refunded.
    unsent_positions = await peers.fetch_unsent_positions()
    verdicts = [
        (position, Outcome.OPEN, True)
        for position, debit in outbox.items()
        if debit.is_settled and position not in unsent_positions and released.has_partial(position)
    ]
    if not verdicts:
        return
    # The envelopes then count as sent, so no process can have their debits refunded.
    await record_command(replica, Settle, verdicts, 0, [], state.outcome_fence)
    stored = [
        released.read_partial(position)
        for position, _, _ in verdicts
        if position in outbox and outbox[position].sender == ANY_SENDER
    ]
    for partials in split_into_batches(stored):
        records = LostRecords(partials=partials, is_unconfirmed=True)
        await link.call_hub(Report(session.number, lost_records=records))
