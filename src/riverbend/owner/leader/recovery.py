"""Recovery of a ledger that is behind its receipts, as after a restore of every disk."""

import itertools
import logging
from typing import TYPE_CHECKING

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.state import commands
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import ReceiptDocument
from riverbend.system.errors import PermissionDeniedError

if TYPE_CHECKING:
    from riverbend.owner.leader.session import HubSession

_logger = logging.getLogger(__name__)
_BATCH_BYTES = 2**18


async def recover_ledger(session: "HubSession", opened: hub_calls.Session) -> int:
    """Restore whatever the hub's receipts hold and the ledger lacks.

    Return the position after which reporting resumes. No hold is made before this returns.
    """
    node = session.node

    def read_receipt(signed: Signed) -> ReceiptDocument:
        if node.credentials.verifier.verify("receipt", signed).group != node.config.group:
            raise PermissionDeniedError("the hub sent another hospital's receipt")
        return decode(signed.payload, ReceiptDocument)

    if opened.receipt is None:
        return 0
    position = node.state.restoration.find_resume_position(read_receipt(opened.receipt))
    if position is not None:
        return position
    _logger.warning("the ledger is behind the hub's latest receipt; recovering")
    missing_receipts: list[ReceiptDocument] = []
    last_sequence = opened.receipt_sequence
    while position is None:
        page = await session.call_hub(hub_calls.ListReceipts(last_sequence))
        position = None if page else 0
        for sequence, signed in page:
            receipt = read_receipt(signed)
            if (position := node.state.restoration.find_resume_position(receipt)) is not None:
                break
            missing_receipts.append(receipt)
            last_sequence = max(sequence - 1, 0)
    batch: list[bytes] = []
    byte_count = 0
    for record in itertools.chain.from_iterable(r.records for r in reversed(missing_receipts)):
        batch.append(record)
        byte_count += len(record)
        if byte_count > _BATCH_BYTES:
            await node.commit_command(commands.RecoverRecords(get_unix_milliseconds(), batch))
            batch, byte_count = [], 0
    await node.commit_command(commands.RecoverRecords(get_unix_milliseconds(), batch))
    await node.commit_command(
        commands.FinishRecovery(get_unix_milliseconds(), opened.receipt, position)
    )
    _logger.warning("recovered the ledger", extra={"receipt_count": len(missing_receipts)})
    return position
