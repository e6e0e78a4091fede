"""The log entries of release 0.2 apply as they first did, wherever a replica's checkpoint is.

logs-0.2.0.xz has the first 25 cases of that release's tests/fuzz/hub_state.py, with its database at
the start, in the middle and at the end of each. An entry without a command begins an epoch.
"""

import lzma
import sqlite3
from pathlib import Path

import msgspec

from riverbend.hub.state.machine import HubState
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import BudgetStatus
from tests.fuzz.replicas import dump_tables

ARCHIVE_PATH = Path(__file__).with_name("logs-0.2.0.xz")


def replay_log(image, entries):
    database = sqlite3.connect(":memory:", isolation_level=None)
    database.deserialize(image)
    state = HubState()
    state.open(database)
    for index, command in entries:
        if command:
            state.apply(index, command)
        else:
            state.begin_epoch()
    state.flush()
    tables = dump_tables(database)
    # Two structs have gained fields with defaults, so equal ones can differ in their bytes.
    tables["settings"] = (
        dict(tables["settings"]) | {"revocations": state.store.revocations}
    ).items()
    tables["budgets"] = [decode(budget, BudgetStatus) for _, budget in tables["budgets"]]
    return {name: sorted(rows, key=repr) for name, rows in tables.items()}


def test_a_replayed_log_gives_the_state_that_the_old_release_had():
    for log, checkpoints in msgspec.msgpack.decode(lzma.decompress(ARCHIVE_PATH.read_bytes())):
        *replayed, expected = [replay_log(image, log[count:]) for count, image in checkpoints]
        assert replayed == [expected, expected]
