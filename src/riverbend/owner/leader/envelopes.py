"""When an envelope may leave, and the record of those that have left this process."""

import math
import os
import struct
from collections.abc import Callable

from riverbend.consensus.witness import Witness
from riverbend.owner.state.outbox import ANY_SENDER, OpenDebit, Outbox

# An answer of the hub is evidence for this long after the hub can have written it.
_FRESHNESS_SECONDS = 1.0
_PURGE_INTERVAL_SECONDS = 10.0
# A sender's id, and the last ledger position whose envelope it has sent.
_SENDER_RECORD = struct.Struct("!16sQ")
_SENDER_RECORD_COUNT = 8


class OpenRuns:
    """One session's evidence that runs are open. All times are those of clock."""

    def __init__(self, clock: Callable[[], float], is_connected: Callable[[], bool]) -> None:
        self._clock = clock
        self._is_connected = is_connected
        self._answered_at = -math.inf
        self._expiry_times: dict[str, float] = {}
        self._purged_at = clock()

    def record_answer(self, answered_at: float) -> bool:
        """Note a reply that the hub wrote no earlier than answered_at. Tell whether it is fresh."""
        self._answered_at = max(self._answered_at, answered_at)
        if answered_at > self._purged_at + _PURGE_INTERVAL_SECONDS:
            items = self._expiry_times.items()
            self._expiry_times = {key: time for key, time in items if time > self._purged_at}
            self._purged_at = answered_at
        return self._clock() - answered_at <= _FRESHNESS_SECONDS

    def record_deadline(self, run_id: str, deadline: float) -> None:
        """Note that a pulled run takes answers until deadline."""
        self._expiry_times[run_id] = deadline

    def record_acceptance(self, run_id: str) -> None:
        """Note that the hub awaits the envelope of a strict claim, which has no deadline."""
        if self.is_hub_fresh():
            self._expiry_times[run_id] = self._clock() + _FRESHNESS_SECONDS

    def is_hub_fresh(self) -> bool:
        """Tell whether the hub has just answered, and has not gone since."""
        return self._clock() - self._answered_at <= _FRESHNESS_SECONDS and self._is_connected()

    def is_run_open(self, run_id: str) -> bool:
        """Tell whether an envelope that is sent now can be expected to be accepted."""
        return self.is_hub_fresh() and self._clock() < self._expiry_times.get(run_id, -math.inf)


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

    def may_send(self, debit: OpenDebit) -> bool:
        """Tell whether the log allows this process to send a debit's envelope."""
        is_allowed = debit.sender in (self.id, ANY_SENDER)
        return is_allowed and debit.position not in self._withheld_positions

    def may_have_left(self, debit: OpenDebit) -> bool:
        """Tell whether this or another process may have sent a debit's envelope."""
        return not self._is_unsent(debit.position, debit.sender)

    def record_sent(self, positions: list[int]) -> None:
        """Note envelopes before they are passed to a connection."""
        self._sent_positions.update(positions)
        if (position := max(positions, default=0)) > self._last_sent_position:
            self._last_sent_position = position
            self._write_witness()

    def withhold_envelopes(self, senders: dict[int, bytes]) -> list[int]:
        """Return the positions in senders whose envelope has not left, and now never will."""
        positions = [key for key, sender in senders.items() if self._is_unsent(key, sender)]
        self._withheld_positions.update(positions)
        return positions

    def forget_finished(self, outbox: Outbox) -> None:
        """Drop the positions about which the log can no longer ask."""
        for positions in (self._sent_positions, self._withheld_positions):
            positions -= positions.difference(outbox.debits).difference(outbox.refused_senders)

    def _is_unsent(self, position: int, sender: bytes) -> bool:
        if sender == self.id:
            return position not in self._sent_positions
        return position > self._predecessors.get(sender, math.inf)

    def _write_witness(self) -> None:
        records = [(self.id, self._last_sent_position), *self._predecessors.items()]
        self._witness.write_digest(b"".join(_SENDER_RECORD.pack(*item) for item in records))
