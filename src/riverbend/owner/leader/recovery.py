"""Recovery of a ledger that is behind its receipts, as after a restore of every disk."""

import logging
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.base import record_command
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.state.commands import (
    ConfirmLedger,
    FinishRecovery,
    RecoverRecords,
    UndoRevokedChanges,
)
from riverbend.owner.state.restoration import Restoration
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import ListReceipts, Session
from riverbend.protocol.ledger import EarlierRunsEntry, ReceiptDocument
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
_BATCH_BYTES = 2**18


@dataclass
class Recovery:
    """The first step of each session. No hold is made before it has finished."""

    _restoration: Restoration
    _replica: Replica
    _link: HubLink
    _credentials: Credentials

    async def confirm_ledger(self, session: Session, epoch: int) -> tuple[int, list[str]]:
        """Restore whatever the hub's receipts hold and the ledger lacks.

        Return the position after which reporting resumes, and the latest receipt's inputs ids.
        """
        position: int | None = 0
        inputs_ids: list[str] = []
        if session.receipt:
            receipt = self._read_receipt(session.receipt)
            position = self._restoration.find_resume_position(receipt)
            inputs_ids = receipt.inputs_ids or []
        if position is None:
            position = await self._recover_records(session, epoch)
        if epoch > self._restoration.confirmed_epoch:
            if self._restoration.list_revoked_positions(position):
                await record_command(self._replica, UndoRevokedChanges, position)
            open_runs = EarlierRunsEntry(session.open_run_ids, inputs_ids)
            await record_command(self._replica, ConfirmLedger, epoch, open_runs, position)
        return position, inputs_ids

    async def confirm_without_session(self, epoch: int) -> None:
        """Do the same for a removed hospital, which has no open runs but can read its receipts."""
        page = await self._link.call_hub(ListReceipts(2**62))
        sequence, receipt = page[0] if page else (0, None)
        await self._replica.read_barrier()
        await self.confirm_ledger(Session(0, receipt, sequence), epoch)

    def _read_receipt(self, signed: Signed) -> ReceiptDocument:
        signer = self._credentials.verifier.verify("receipt", signed)
        if signer.group != self._credentials.identity.group:
            raise PermissionDeniedError("the hub sent another hospital's receipt")
        return decode(signed.payload, ReceiptDocument)

    async def _recover_records(self, session: Session, epoch: int) -> int:
        assert session.receipt
        _logger.warning("the ledger is behind the hub's latest receipt; recovering")
        records, position = await self._fetch_missing_records(session.receipt_sequence)
        record_count = len(records)
        while records:
            batch, byte_count = [], 0
            while records and byte_count <= _BATCH_BYTES:
                batch.append(records.pop())
                byte_count += len(batch[-1])
            await record_command(self._replica, RecoverRecords, batch, True, position)
        await record_command(self._replica, FinishRecovery, session.receipt, position, epoch)
        _logger.warning("recovered the ledger", extra={"record_count": record_count})
        return position

    async def _fetch_missing_records(self, sequence: int) -> tuple[list[bytes], int]:
        """Return the records of the unknown receipts, newest first, and the position before."""
        records: list[bytes] = []
        while page := await self._link.call_hub(ListReceipts(sequence)):
            for _, signed in page:
                receipt = self._read_receipt(signed)
                if (position := self._restoration.find_resume_position(receipt)) is not None:
                    return records, position
                records += reversed(receipt.records)
            sequence = max(page[-1][0] - 1, 0)
        return records, 0
