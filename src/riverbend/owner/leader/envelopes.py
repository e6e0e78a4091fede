"""The record of the envelopes that have left this process."""

import math
import os
import struct

from riverbend.consensus.witness import Witness
from riverbend.owner.state.debits import ANY_SENDER, Debit, Debits

# A sender's id, and the last ledger position whose envelope it has sent.
_SENDER_RECORD = struct.Struct("!16sQ")
_SENDER_RECORD_COUNT = 8


class Sender:
    """This process as the sender of envelopes. It outlives sessions and leadership.

    A witness file has the last position that each recent process of this replica sent. So until
    the machine reboots, a process can also answer for its predecessors.
    """

    def __init__(self, witness: Witness) -> None:
        self.id = os.urandom(16)
        self._witness = witness
        self._last_sent_position = 0
        # The last position that each predecessor sent, by its id, newest first.
        self._predecessors: dict[bytes, int] = {}
        self._sent_positions: set[int] = set()
        self._withheld_positions: set[int] = set()

    def load_predecessors(self) -> None:
        """Read the witness and add this process, which must hold the lock on the replica's data."""
        records = list(_SENDER_RECORD.iter_unpack(self._witness.read_digest() or b""))
        self._predecessors = dict(records[: _SENDER_RECORD_COUNT - 1])
        self._write_witness()

    def may_send(self, debit: Debit) -> bool:
        """Tell whether the log allows this process to send a debit's envelope."""
        is_withheld = debit.position in self._withheld_positions
        return debit.sender == ANY_SENDER or (debit.sender == self.id and not is_withheld)

    def may_have_left(self, debit: Debit) -> bool:
        """Tell whether this or another process may have sent a debit's envelope."""
        return not self._is_unsent(debit.position, debit.sender)

    def record_sent(self, positions: list[int]) -> None:
        """Note envelopes before they are passed to a connection."""
        self._sent_positions.update(positions)
        if (position := max(positions, default=0)) > self._last_sent_position:
            self._last_sent_position = position
            self._write_witness()

    def withhold_envelopes(self, senders: dict[int, bytes]) -> list[tuple[int, bytes]]:
        """Return the (position, sender) items whose envelope has not left, and now never will."""
        unsent = [item for item in senders.items() if self._is_unsent(*item)]
        self._withheld_positions.update(position for position, _ in unsent)
        return unsent

    def is_refundable(self, debit: Debit) -> bool:
        """Tell whether this or another process may yet show that a debit's envelope never left."""
        is_known = debit.sender in (ANY_SENDER, self.id, *self._predecessors)
        return not (is_known and self.may_have_left(debit))

    def forget_finished(self, debits: Debits) -> None:
        """Drop the positions about which the log can no longer ask."""
        for positions in (self._sent_positions, self._withheld_positions):
            positions -= positions.difference(debits.outbox).difference(debits.refused_senders)

    def _is_unsent(self, position: int, sender: bytes) -> bool:
        if sender == self.id:
            return position not in self._sent_positions
        return position > self._predecessors.get(sender, math.inf)

    def _write_witness(self) -> None:
        records = [(self.id, self._last_sent_position), *self._predecessors.items()]
        self._witness.write_digest(b"".join(_SENDER_RECORD.pack(*item) for item in records))
