"""The start of each session: comparing the ledger with the hub's copy, and merging them.

owner/state/recovery.py has the rules.
"""

import heapq
import logging
import operator
import os
import time
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, record_command
from riverbend.node.store import StoreRevocations
from riverbend.owner.leader.hub_link import HubLink, split_into_batches
from riverbend.owner.leader.receipts import NO_POSITION_LIMIT
from riverbend.owner.leader.years import get_utc_year
from riverbend.owner.state import commands, recovery
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import LedgerRecord, LossEntry, ReceiptDocument, compute_record_hash
from riverbend.protocol.network_records import NetworkRecords
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)


def read_receipt(credentials: Credentials, signed: Signed) -> ReceiptDocument:
    """Return the document of a receipt that the hospital of credentials has signed."""
    if credentials.verifier.verify("receipt", signed).group != credentials.identity.group:
        raise PermissionDeniedError("the hub sent another hospital's receipt")
    return decode(signed.payload, ReceiptDocument)


@dataclass
class LedgerSync:
    """No run is served and no receipt is sent before start_session has returned."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    _credentials: Credentials
    # ReceiptMarker.is_set.
    _had_receipts: bool = False
    # The hub may lack the requests and runs that changed from here on. None if it is current.
    _return_position: int | None = None

    async def start_session(self, session: hub_calls.Session, session_id: bytes) -> int:
        """Give the ledger what it lacks, and return the position that receipts follow."""
        previous_id = self._state.session_id
        copies, hub_records = await self._compare_copies(session)
        await self._exchange_network_records(session, copies)
        position = await self._merge_copies(copies, hub_records)
        # An adoption ends the earlier session, and is refused if the ledger has changed.
        previous_id = b"" if recovery.should_adopt(copies) else previous_id
        loss, origins = None, self.list_lost_origins()
        # Both groups have returned to a time before the chain's first receipt.
        is_forgotten = self._had_receipts and not (copies.receipted_position or copies.hub_position)
        is_forgotten |= self._state.recovery.may_lack_earlier_debits(copies)
        if origins or is_forgotten or recovery.is_double_loss(copies):
            _logger.error("both copies of the ledger may have lost records", extra=copies._asdict())
            loss = LossEntry(max(self._state.budgets.year, get_utc_year(time.time()), 1), origins)
        fields = (session_id, os.urandom(32), loss, session.open_run_ids if loss else [])
        await record_command(self._replica, commands.StartSession, *fields, previous_id)
        while self._state.recovery.has_discarded_records():
            await commit_command(self._replica, commands.RepeatRecords(session_id))
        # A reboot of the hub interrupts its runs too, whose provisional results were readable.
        if not recovery.is_hub_current(copies) and self._state.debits.outbox:
            await record_command(self._replica, commands.RecordLostVerdicts, session_id)
        if not recovery.is_hub_current(copies):
            is_whole = self._has_restated_records(session, copies)
            restated_position = self._state.ledger.values.get("restated_position", 0)
            self._return_position = max(position, restated_position * is_whole)
        return position

    async def _exchange_network_records(
        self, session: hub_calls.Session, copies: recovery.Copies
    ) -> None:
        """After a mere change of leader both sides have equal records, which saves a round trip."""
        records = self._state.read_network_records()
        is_current = copies.own_state == "confirmed" and recovery.is_hub_current(copies)
        # A leader may have stopped between the two commands of store_network_records.
        is_current &= records.revocation_list == self._state.store.revocations.encoded
        version = records.generations[-1:], records.version
        if is_current and version == ([session.generation], session.records_version):
            return
        is_restored = copies.own_state in ("lost", "new")
        flags = (copies.lacks_receipts(), recovery.assumes_no_loss(copies), is_restored)
        call = hub_calls.ExchangeNetworkRecords(session.number, records, *flags)
        # The revocation list must be in force before the ledger is confirmed.
        await self.store_network_records(await self._link.call_hub(call))

    def _has_restated_records(self, session: hub_calls.Session, copies: recovery.Copies) -> bool:
        """A hub that was upgraded with this ledger has all that the checkpoint restates."""
        head = session.receipt and read_receipt(self._credentials, session.receipt)
        earlier_position = self._state.store.get_setting("earlier_receipted_position")
        has_receipts = (head.position if head else 0) >= earlier_position
        return copies.hub_state == "rebooted" and has_receipts and not copies.lacks_receipts()

    async def store_network_records(self, records: NetworkRecords) -> None:
        """Commit the hub's records, and put their revocation list in force."""
        revocations = None
        if records.revocation_list not in (b"", self._state.store.revocations.encoded):
            revocations = self._credentials.verifier.load_revocation_list(records.revocation_list)
        # The hub dates a lost revocation by records.generations, so those must be stored first.
        if records != self._state.read_network_records():
            await commit_command(self._replica, commands.StoreNetworkRecords(records))
        if revocations:
            await commit_command(self._replica, StoreRevocations(revocations))

    def list_lost_origins(self) -> list[bytes]:
        """Return the hospital's other chains that the roster has, and no LossEntry names."""
        ledger, roster = self._state.ledger, self._state.read_network_records().roster
        known_origins = {b"", ledger.find_origin(), *ledger.list_recorded_origins()}
        origins = roster.get(self._credentials.identity.group, ())
        return [origin for origin in origins if origin not in known_origins]

    async def _compare_copies(
        self, session: hub_calls.Session
    ) -> tuple[recovery.Copies, list[bytes]]:
        """Also return the records of the hub's copy that follow the common ones."""
        ledger, hub_state = self._state.ledger, session.copy_state
        head = session.receipt and read_receipt(self._credentials, session.receipt)
        hub_position = common_position = 0
        records: list[bytes] = []
        if head and (chain := await self._fetch_chain(head, session.receipt_sequence)):
            hub_position, (common_position, records) = head.position, chain
        elif head and (head.format_version == 3 or ledger.start_position == 1):
            # The receipts are no whole chain, and no checkpoint of this ledger restates them.
            hub_state = "lost"
        own = (ledger.copy_state, ledger.position, ledger.receipted_position)
        losses = (
            ledger.values.get("loss_position", 0) > common_position,
            any(isinstance(decode(record, LedgerRecord).entry, LossEntry) for record in records),
        )
        return recovery.Copies(*own, hub_state, hub_position, common_position, *losses), records

    async def _fetch_chain(
        self, head: ReceiptDocument, sequence: int
    ) -> tuple[int, list[bytes]] | None:
        """Return the last common position and the hub's records after it, unless some are lost."""
        ledger, records, expected_hash = self._state.ledger, list[bytes](), head.record_hash
        if head.format_version == 3 and ledger.has_record(head.position, expected_hash):
            return head.position, []
        async for encoded in self._iterate_records_backward(sequence):
            # The hub also keeps the receipts of the histories that a sync has overwritten.
            if compute_record_hash(encoded) == expected_hash:
                records.append(encoded)
                record = decode(encoded, LedgerRecord)
                if record.starts_chain():
                    return 0, records[::-1]
                if ledger.has_record(record.position - 1, expected_hash := record.previous_hash):
                    return record.position - 1, records[::-1]
        return None

    async def _iterate_records_backward(self, sequence: int) -> AsyncIterator[bytes]:
        while page := await self._link.call_hub(hub_calls.ListReceipts(sequence)):
            for _, signed in page:
                if (receipt := read_receipt(self._credentials, signed)).format_version < 3:
                    return
                for record in reversed(receipt.records):
                    yield record
            sequence = max(page[-1][0] - 1, 0)

    async def _merge_copies(self, copies: recovery.Copies, hub_records: list[bytes]) -> int:
        """Return the last position that both copies then have."""
        state, is_double_loss = self._state, recovery.is_double_loss(copies)
        should_adopt = recovery.should_adopt(copies)
        for batch in split_into_batches(hub_records):
            if should_adopt:
                command = commands.AdoptRecords(state.ledger.record_hash, batch, is_double_loss)
                await commit_command(self._replica, command)
            elif is_double_loss:
                await commit_command(self._replica, commands.DiscardRecords(batch))
        # An earlier leader may have left this unfinished too.
        while state.recovery.is_replaying():
            await commit_command(self._replica, commands.AdoptRecords(state.ledger.record_hash, []))
        if should_adopt:
            _logger.warning("recovered the ledger", extra={"record_count": len(hub_records)})
        return copies.hub_position if should_adopt else copies.common_position

    async def return_records(self, allow_receipts: Callable[[int], None]) -> None:
        """Send the requests and runs that the hub may lack, in the order of their last change.

        Receipts follow only up to the position that allow_receipts gets. So any later copy at the
        hub shows what it may lack, and the next session continues from there.
        """
        if (position := self._return_position) is not None:
            requests = self._state.kept_requests.iterate_changes(position)
            items = heapq.merge(requests, self._iterate_runs(position), key=operator.itemgetter(0))
            for batch in split_into_batches(items):
                call = hub_calls.ReturnRecords(
                    [item for _, item in batch if isinstance(item, hub_calls.ReturnedRequest)],
                    [item for _, item in batch if isinstance(item, RunRecord)],
                )
                await self._link.call_hub(call)
                # The last record waits, since its receipt ends the sync.
                allow_receipts(min(batch[-1][0], self._state.ledger.position - 1))
        allow_receipts(NO_POSITION_LIMIT)

    def _iterate_runs(self, ledger_position: int) -> Iterator[tuple[int, RunRecord]]:
        debits = self._state.debits
        for change_position, position in debits.run_records.list_changes(ledger_position):
            if record := self._state.release.build_run_record(debits.read_debit(position)):
                yield change_position, record
