"""A hospital's log of release 0.2 replays to the ledger and the totals that 0.2 derived from it."""

import lzma
import sqlite3
from pathlib import Path

import msgspec

from riverbend.owner.state.machine import OwnerState
from tests.formats.owner_histories import summarize_state

HISTORIES_PATH = Path(__file__).with_name("owner-histories-0.2.0.xz")


def test_stored_logs_replay_as_they_first_applied():
    histories = msgspec.msgpack.decode(lzma.decompress(HISTORIES_PATH.read_bytes()))
    assert histories
    for log, expected in histories:
        state = OwnerState()
        state.open(sqlite3.connect(":memory:"))
        for index, command in enumerate(log, start=1):
            state.apply(index, command)
        assert summarize_state(state) == expected
