"""Recorded logs and databases of earlier releases, and replicas in memory that open them.

hub-histories-0.1.0.xz has logs from 0.1's network simulation, each with a removal added. With each
log it has 0.1's database at four of its entries, and the requests and runs at its end.

hub-logs-0.2.0.xz has cases of that release's hub fuzzer, with its database at the start, in the
middle and at the end of each. An entry without a command begins an epoch.

owner-histories-0.2.0.xz has cases of its owner fuzzer, with the ledger's last hash, the positions
that receipts carry, and the totals of each budget. recorders/fuzzed_logs.py wrote the later ones.
"""

import lzma
from pathlib import Path

import msgspec

from riverbend.consensus.database import open_memory_database
from riverbend.hub.state.machine import HubState
from riverbend.migrations.format3.owner.commands import PrepareSession
from riverbend.migrations.hub_conversion import HUB_MIGRATION
from riverbend.migrations.machine import ApplyOldCommand, Migrate, MigratingState
from riverbend.migrations.owner_conversion import OWNER_MIGRATION
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.encoding import encode

STATE_TYPES = {"hub": (HubState, HUB_MIGRATION), "owner": (OwnerState, OWNER_MIGRATION)}


def load_recording(name):
    return msgspec.msgpack.decode(lzma.decompress((Path(__file__).parent / name).read_bytes()))


def dump_rows(database):
    """Return each table's rows, in an order that does not depend on when they were written."""
    names = database.execute("SELECT name FROM sqlite_schema WHERE type = 'table'").fetchall()
    return {name: sorted(database.execute(f"SELECT * FROM {name}"), key=repr) for (name,) in names}


class MemoryReplica:
    """kind is "hub" or "owner", and image a serialized database of any format."""

    def __init__(self, kind, image=b""):
        create_state, migration = STATE_TYPES[kind]
        self.kind, self.state = kind, create_state()
        self.machine = MigratingState(self.state, migration)
        self.database = open_memory_database(image)
        self.machine.open(self.database)

    def apply_log(self, log):
        """An item is an index with a command or None, or the is_history_lost of a new epoch."""
        for item in log:
            if isinstance(item, bool) or not item[1]:
                self.machine.begin_epoch(item is True)
            else:
                self.machine.apply(*item)
        self.machine.flush()
        return self

    def start_format(self, version):
        """Apply the first entry of a leader whose release has that format version."""
        self.machine.apply_first_command(encode(Migrate(version)), 0)
        return self

    def restart(self):
        """Return a replica that opens a checkpoint of this one."""
        self.machine.flush()
        return MemoryReplica(self.kind, self.database.serialize("main"))

    def migrate(self):
        """Apply a leader's first entry, and convert the state even if it was not ready."""
        self.machine.apply_first_command(self.machine.first_command, 0)
        if self.machine.get_migration_problem():
            self.machine.apply(0, encode(ApplyOldCommand(encode(PrepareSession(bytes(32))))))
            self.machine.apply(0, self.machine.first_command)
        self.machine.flush()
        return self
