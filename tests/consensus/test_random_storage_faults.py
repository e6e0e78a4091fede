"""Random histories of one replica's real files, with an error at any disk call or random damage.

The model is the list of applied values. A replica either reads exactly that, or fails. After a
failure it restarts with a checkpoint that its log continues, or knows that its disk is damaged.
"""

import collections
import contextlib
import errno
import os
import random
import shutil
from unittest import mock

import apsw
import pytest

from riverbend.consensus import database, log_storage, state_storage
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.records import Entry, Position, SnapshotInfo, WriteBatch
from tests.consensus.test_consensus_storage import HARD_STATE, create_storage

SEED_COUNT, STEP_COUNT = 150, 25
DISK_CALLS = [
    *((os, name) for name in ("open", "pread", "pwrite", "fsync", "fdatasync", "unlink")),
    (state_storage, "_copy_wal_into_file"),
    (database._DatabaseFile, "_read_verified"),
    (database._WalFile, "_read_verified"),
    (database._WalFile, "_record_write"),
]


class StorageHistory:
    def __init__(self, root, seed):
        self.root = root
        self.random = random.Random(seed)
        self.values = []
        self.failures = []
        self.storage = create_storage(root)
        self.storage.load()
        self.state = self.storage.state
        self.state.open_database(self._record_failure)
        self.state.database.execute("PRAGMA cache_size = 10")
        self.state.begin_transaction()
        self.state.database.execute("CREATE TABLE items (value)")

    def _record_failure(self, error):
        self.failures.append(error)
        raise error

    def append_value(self):
        value = self.random.randbytes(self.random.choice([100, 30_000]))
        batch = WriteBatch(HARD_STATE, None, [Entry(len(self.values) + 1, 1, value)])
        self.storage.log.register_batch(batch, self.storage.write_batch(batch))
        self.values.append(value)
        self.state.begin_transaction()
        self.state.database.execute("INSERT INTO items VALUES (?)", (value,))

    def check_values(self):
        """A query's exception ends no process, so only the failure handler counts."""
        values = None
        with contextlib.suppress(OSError, DamagedStorageError, apsw.Error):
            values = read_values(self.state)
        assert self.failures or values == self.values

    def write_checkpoint(self):
        snapshot = SnapshotInfo(Position(len(self.values), 1))
        assert self.state.commit_transaction(snapshot)
        self.state.write_checkpoint(snapshot)
        self.state.truncate_wal()
        log = self.storage.log
        log.delete_segments(log.detach_segments(len(self.values), 0)[1])

    def run_steps(self):
        steps = [self.append_value, self.check_values, self.write_checkpoint]
        for step in [self.append_value, *self.random.choices(steps, [3, 2, 1], k=STEP_COUNT)]:
            try:
                step()
            except (OSError, DamagedStorageError, RuntimeError, apsw.Error) as error:
                self.failures.append(error)
            if self.failures:
                return

    def run_with_error(self):
        owner, name = self.random.choice(DISK_CALLS)
        function, countdown = getattr(owner, name), iter(range(self.random.randrange(8), -999, -1))

        def call_or_fail(*arguments, **options):
            if next(countdown, -1) == 0:
                raise OSError(errno.EIO, "injected")
            return function(*arguments, **options)

        with mock.patch.object(owner, name, call_or_fail):
            self.run_steps()
        return f"{owner.__name__}.{name}"

    def run_with_damage(self):
        paths = sorted((self.root / "consensus").glob("state-*"))
        path = self.random.choice([p for p in paths if p.stat().st_size and "-shm" not in p.name])
        # Closing the file earlier would release this process's SQLite locks.
        with path.open("r+b", buffering=0) as stream:
            stream.seek(self.random.randrange(path.stat().st_size))
            stream.write(self.random.randbytes(self.random.choice([1, 512])))
            self.run_steps()
        return path.suffix

    def check_restart(self, may_be_damaged):
        # A process that exits does not close its database, which would run a checkpoint.
        directory = self.root / "consensus"
        contents = {path: path.read_bytes() for path in directory.iterdir()}
        with contextlib.suppress(Exception):
            self.storage.close()
        restarted_directory = self.root / "restarted" / "consensus"
        restarted_directory.mkdir(parents=True)
        for path, content in contents.items():
            (restarted_directory / path.name).write_bytes(content)
        with contextlib.closing(create_storage(restarted_directory.parent)) as storage:
            stored = storage.load()
            if stored.is_damaged:
                assert may_be_damaged
                return
            storage.state.open_database()
            index = stored.snapshot.position.index
            values = read_values(storage.state) if index else []
            assert len(values) == index
            values += [stored.log.get_entry(i + 1).command for i in range(index, len(self.values))]
            assert values == self.values


def read_values(state):
    return [value for (value,) in state.database.execute("SELECT value FROM items")]


@pytest.mark.parametrize(
    ("fault", "expected_kind_count"), [("run_with_error", len(DISK_CALLS)), ("run_with_damage", 2)]
)
def test_no_fault_changes_the_state_unnoticed(tmp_path, monkeypatch, fault, expected_kind_count):
    monkeypatch.setattr(log_storage, "SEGMENT_BYTES", 50_000)
    failure_counts = collections.Counter()
    for seed in range(SEED_COUNT):
        history = StorageHistory(tmp_path / str(seed), seed)
        history.run_steps()
        assert history.failures == []
        failure_counts[getattr(history, fault)()] += bool(history.failures)
        history.check_restart(may_be_damaged=fault == "run_with_damage")
        shutil.rmtree(history.root)
    assert len(+failure_counts) == expected_kind_count, failure_counts
