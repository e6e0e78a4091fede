"""Runs the recovery of release 0.3 on a ledger that was rebooted or restored before its upgrade.

The hub's old receipts may have debits and revocations that such a ledger lacks, and only the old
rules can apply them. So its leader compares the two first, and then proposes the conversion.
"""

import asyncio
import logging
import os
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.migrations.earlier_restores import find_unreceipted_year
from riverbend.migrations.format3 import store as old_store
from riverbend.migrations.format3.identity import RevocationList as OldRevocationList
from riverbend.migrations.format3.ledger import EarlierRunsEntry
from riverbend.migrations.format3.ledger import ReceiptDocument as OldReceipt
from riverbend.migrations.format3.owner import commands as old_commands
from riverbend.migrations.format4.owner.machine import OwnerState as Format4State
from riverbend.migrations.format5.owner.machine import OwnerState as Format5State
from riverbend.migrations.machine import ApplyOldCommand, Migrate, MigratingState
from riverbend.migrations.owner_conversion import FIRST_EPOCH, OldOwnerState
from riverbend.node.base import commit_command, get_unix_milliseconds
from riverbend.owner.leader.hub_link import HubLink, split_into_batches
from riverbend.owner.leader.recovery import read_receipt
from riverbend.owner.state.ledger import OwnCopyState
from riverbend.owner.state.recovery import Copies, is_double_loss
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.network_records import NetworkRecords
from riverbend.system.errors import ConflictError, RiverbendError
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
_POLL_SECONDS = 0.1


@dataclass
class LedgerPreparation:
    """Each step can be repeated, also by a deposed leader, as in a session of release 0.3."""

    _machine: MigratingState[OldOwnerState | Format4State | Format5State]
    _replica: Replica
    _link: HubLink
    _credentials: Credentials

    async def run_until_migrated(self) -> None:
        """Prepare and convert the ledger whenever this replica leads, until that has succeeded."""
        while self._machine.get_migration_problem():
            try:
                if self._machine.find_unready_state() and self._is_leader():
                    await self._prepare_ledger(max(self._replica.epoch, FIRST_EPOCH))
            except RiverbendError as error:
                _logger.warning("cannot convert the ledger yet", extra={"reason": str(error)})
            await asyncio.sleep(_POLL_SECONDS)

    def _is_leader(self) -> bool:
        """Replica.is_leader is False until the conversion."""
        return self._replica.get_status().role == "leader"

    def _get_old_state(self) -> OldOwnerState:
        """During any await, a snapshot or another leader's Migrate can replace the old tables."""
        if isinstance(old := self._machine.find_unready_state(), OldOwnerState):
            return old
        raise ConflictError("the ledger has been converted since its preparation started")

    async def _commit_old_command(self, command: old_store.Command) -> None:
        await commit_command(self._replica, ApplyOldCommand(encode(command)))

    async def _prepare_ledger(self, epoch: int) -> None:
        await self._commit_old_command(old_commands.UpgradeRules(get_unix_milliseconds()))
        await self._commit_old_command(old_commands.PrepareSession(os.urandom(32)))
        if not self._get_old_state().is_confirmed(epoch):
            session = await self._link.call_hub(hub_calls.OpenSession(os.urandom(16)))
            await self._confirm_ledger(session, epoch)
        await commit_command(self._replica, Migrate())

    def _read_old_receipt(self, signed: Signed) -> OldReceipt | None:
        """Return None for a receipt of a converted ledger."""
        is_old = read_receipt(self._credentials, signed).format_version < 3
        return decode(signed.payload, OldReceipt) if is_old else None

    async def _confirm_ledger(self, session: hub_calls.Session, epoch: int) -> None:
        """A ledger that stays unconfirmed counts as restored when it next syncs."""
        head = self._read_old_receipt(session.receipt) if session.receipt else None
        if session.receipt and not head:
            # The hub has the chain of a later history, which restates all of the old receipts.
            return
        records, position = await self._fetch_missing_records(session.receipt_sequence)
        copies = self._describe_copies(session, head, position)
        stored = NetworkRecords(revocation_list=self._get_old_state().store.revocations.encoded)
        call = hub_calls.ExchangeNetworkRecords(session.number, stored, copies.lacks_receipts())
        if encoded := (await self._link.call_hub(call)).revocation_list:
            revocations = encode(self._credentials.verifier.load_revocation_list(encoded))
            await self._commit_old_command(
                old_store.StoreRevocations(decode(revocations, OldRevocationList))
            )
        now = get_unix_milliseconds()
        for batch in split_into_batches(records):
            await self._commit_old_command(old_commands.RecoverRecords(now, batch, True, position))
        if session.receipt:
            await self._commit_old_command(
                old_commands.FinishRecovery(now, session.receipt, position, epoch)
            )
        if self._get_old_state().restoration.list_revoked_positions(position):
            await self._commit_old_command(old_commands.UndoRevokedChanges(now, position))
        # See Recovery.may_lack_earlier_debits.
        is_incomplete = copies.own_state == "lost" and find_unreceipted_year(
            self._get_old_state().store
        )
        if not (is_incomplete or is_double_loss(copies)):
            await self._commit_old_command(
                old_commands.ConfirmLedger(now, epoch, EarlierRunsEntry([], []), position)
            )

    def _describe_copies(
        self, session: hub_calls.Session, head: OldReceipt | None, position: int
    ) -> Copies:
        old = self._get_old_state()
        own_state: OwnCopyState = "rebooted" if old.reported_position else "new"
        # This also holds after an interrupted preparation has recovered every record.
        is_behind = head is not None and not old.ledger.has_record(head.position, head.record_hash)
        return Copies(
            own_state="lost" if old.knows_of_loss() else own_state,
            own_position=old.ledger.position,
            receipted_position=old.reported_position,
            hub_state=session.copy_state,
            hub_position=position + is_behind,
            common_position=position,
        )

    async def _fetch_missing_records(self, sequence: int) -> tuple[list[bytes], int]:
        """Return the receipts' records that the ledger lacks, and the position before them."""
        records: list[bytes] = []
        while page := await self._link.call_hub(hub_calls.ListReceipts(sequence)):
            restoration = self._get_old_state().restoration
            for receipt in filter(None, (self._read_old_receipt(signed) for _, signed in page)):
                if (position := restoration.find_resume_position(receipt)) is not None:
                    return records[::-1], position
                records += reversed(receipt.records)
            sequence = max(page[-1][0] - 1, 0)
        return records[::-1], 0
