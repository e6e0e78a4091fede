"""Records random logs of a hospital, with the ledger and budgets that this release derives.

Usage, in a release's checkout: python -m tests.formats.owner_histories COUNT OUTPUT
"""

import lzma
import random
import sys
from pathlib import Path
from unittest import mock

from riverbend.protocol.encoding import encode
from tests.fuzz import owner_state
from tests.fuzz.replicas import ReplicaPair


def summarize_state(state):
    """Return the ledger's last hash, the positions that receipts carry, and the totals."""
    positions = [position for position, _ in state.ledger.list_reported_records(0, 2**62)]
    names = ("spent", "held", "escrow_held", "escrow_voided", "debit_count")
    totals = [
        [getattr(item, n) for n in names] for _, item in sorted(state.budgets.statuses.items())
    ]
    return [state.ledger.record_hash, positions, totals]


class RecordingPair(ReplicaPair):
    """log has the commands that a replay from an empty database needs."""

    def __init__(self):
        super().__init__(owner_state.OwnerState)
        self.log = []

    def apply_command(self, command):
        self.log.append(encode(command))
        return super().apply_command(command)

    def create_backup(self):
        return super().create_backup(), list(self.log)

    def restore_backup(self, backup):
        super().restore_backup(backup[0])
        self.log = list(backup[1])


def record_history(seed):
    pair = RecordingPair()
    with (
        mock.patch.object(owner_state, "ReplicaPair", lambda _: pair),
        mock.patch.object(owner_state, "COMMAND_COUNT", 150),
        mock.patch.object(owner_state, "mutate_repeatedly", lambda command, *_: command),
    ):
        owner_state.run_case(random.Random(seed))
    return pair.log, summarize_state(pair.state)


if __name__ == "__main__":
    histories = [record_history(seed) for seed in range(int(sys.argv[1]))]
    Path(sys.argv[2]).write_bytes(lzma.compress(encode(histories)))
