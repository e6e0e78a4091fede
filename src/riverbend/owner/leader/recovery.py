"""Recovery of a ledger that is behind its receipts, as after a restore of every disk."""

import itertools
import logging
from collections.abc import Awaitable, Callable

from riverbend.node.base import get_unix_milliseconds
from riverbend.node.store import Command
from riverbend.owner.state import commands
from riverbend.owner.state.restoration import Restoration
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import EarlierRunsEntry, ReceiptDocument
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
_BATCH_BYTES = 2**18


class Recovery:
    """The first step of each session. No hold is made before it has finished."""

    def __init__(
        self,
        restoration: Restoration,
        credentials: Credentials,
        call_hub: Callable[[hub_calls.ListReceipts], Awaitable[list[tuple[int, Signed]]]],
        commit_command: Callable[[Command], Awaitable[object]],
    ) -> None:
        self._restoration = restoration
        self._credentials = credentials
        self._call_hub = call_hub
        self._commit_command = commit_command

    async def confirm_ledger(self, session: hub_calls.Session, epoch: int) -> tuple[int, list[str]]:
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
            position = await self._recover_records(session)
        if epoch > self._restoration.confirmed_epoch:
            open_runs = EarlierRunsEntry(session.open_run_ids, inputs_ids)
            now = get_unix_milliseconds()
            await self._commit_command(commands.ConfirmLedger(now, epoch, open_runs, position))
        return position, inputs_ids

    def _read_receipt(self, signed: Signed) -> ReceiptDocument:
        signer = self._credentials.verifier.verify("receipt", signed)
        if signer.group != self._credentials.identity.group:
            raise PermissionDeniedError("the hub sent another hospital's receipt")
        return decode(signed.payload, ReceiptDocument)

    async def _recover_records(self, session: hub_calls.Session) -> int:
        assert session.receipt
        _logger.warning("the ledger is behind the hub's latest receipt; recovering")
        receipts, position = await self._fetch_missing_receipts(session.receipt_sequence)
        batch: list[bytes] = []
        byte_count = 0
        for record in itertools.chain.from_iterable(item.records for item in reversed(receipts)):
            batch.append(record)
            byte_count += len(record)
            if byte_count > _BATCH_BYTES:
                await self._commit_records(batch)
                batch, byte_count = [], 0
        await self._commit_records(batch)
        now = get_unix_milliseconds()
        await self._commit_command(commands.FinishRecovery(now, session.receipt, position))
        _logger.warning("recovered the ledger", extra={"receipt_count": len(receipts)})
        return position

    async def _commit_records(self, records: list[bytes]) -> None:
        command = commands.RecoverRecords(get_unix_milliseconds(), records, keeps_approvals=True)
        await self._commit_command(command)

    async def _fetch_missing_receipts(self, sequence: int) -> tuple[list[ReceiptDocument], int]:
        """Return the receipts that the ledger lacks, newest first, and the position before them."""
        receipts: list[ReceiptDocument] = []
        while page := await self._call_hub(hub_calls.ListReceipts(sequence)):
            for _, signed in page:
                receipt = self._read_receipt(signed)
                if (position := self._restoration.find_resume_position(receipt)) is not None:
                    return receipts, position
                receipts.append(receipt)
            sequence = max(page[-1][0] - 1, 0)
        return receipts, 0
