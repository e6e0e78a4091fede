"""Records the logs of the state fuzzers of release 0.3 to 0.5, with digests of its final tables.

Usage, in that release's checkout: PYTHONPATH=.:src python PATH/fuzzed_logs.py COUNT OUTPUT.xz
"""

import hashlib
import lzma
import random
import sys
from pathlib import Path
from unittest import mock

import msgspec


def hash_tables(database):
    """Return a digest of each table's rows. The settings with the format's version do not count."""
    query = "SELECT name FROM sqlite_schema WHERE type = 'table'"
    digests = {}
    for (name,) in database.execute(query).fetchall():
        rows = database.execute(f"SELECT * FROM {name}")
        rows = [row for row in rows if row[0] not in ("format_version", "table_version")]
        digests[name] = hashlib.sha256(msgspec.msgpack.encode(rows)).digest()[:4]
    return digests


def record_log(fuzzer, seed):
    """An item of the log is an index and a command, or the is_history_lost of a new epoch."""
    pairs = []

    class RecordingPair(fuzzer.ReplicaPair):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self.log = []
            pairs.append(self)

        def apply_command(self, command):
            self.log.append(
                (self.index + 1, msgspec.msgpack.encode(command, order="deterministic"))
            )
            return super().apply_command(command)

        def begin_epoch(self, is_history_lost):
            self.log.append(bool(is_history_lost))
            super().begin_epoch(is_history_lost)

        def create_backup(self):
            return super().create_backup(), list(self.log)

        def restore_backup(self, backup):
            super().restore_backup(backup[0])
            self.log = list(backup[1])

    with mock.patch.multiple(
        fuzzer,
        ReplicaPair=RecordingPair,
        COMMAND_COUNT=150,
        mutate_repeatedly=lambda item, *_: item,
    ):
        fuzzer.run_case(random.Random(seed))
    return pairs[0].log, hash_tables(pairs[0].databases[0])


if __name__ == "__main__":
    from tests.fuzz import hub_state, owner_state

    logs = {
        name: [record_log(fuzzer, seed) for seed in range(int(sys.argv[1]))]
        for name, fuzzer in (("hub", hub_state), ("owner", owner_state))
    }
    Path(sys.argv[2]).write_bytes(lzma.compress(msgspec.msgpack.encode(logs)))
