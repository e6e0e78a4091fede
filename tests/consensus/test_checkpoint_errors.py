"""SQLite reports a read that fails with EIO as a malformed database. The replica must not."""

import itertools
import os
import struct
import subprocess
import sys
from pathlib import Path
from unittest import mock

import apsw
import pytest

from riverbend.consensus import state_storage
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.records import Position, SnapshotInfo
from tests.consensus.test_consensus_storage import (
    count_rows,
    create_storage,
    insert_rows,
    open_storage,
    write_checkpoint,
)
from tests.faults.disk_faults import FaultyDisk, compile_library

SNAPSHOT = SnapshotInfo(Position(0, 0))


def set_failing_call(number):
    """Fail this process's disk call with number, and return the calls that were left before."""
    with Path(os.environ["DISK_FAULTS_STATE_DIRECTORY"], "control").open("r+b") as file:
        [previous] = struct.unpack("i", os.pread(file.fileno(), 4, 12))
        os.pwrite(file.fileno(), struct.pack("i", number), 12)
    return previous


def commit_rows(state):
    """Commit a schema of several pages, which the checkpoint's connection has to read."""
    insert_rows(state, 5, 1000)
    for index in range(3):
        state.database.execute(f"CREATE TABLE table_{index} (c{'x' * 3000})")
    assert state.commit_transaction(SNAPSHOT)


def fail_each_call_of_a_checkpoint(root):
    for call_number in itertools.count(1):
        with open_storage(root / str(call_number)) as (storage, _):
            commit_rows(storage.state)
            set_failing_call(call_number)
            try:
                storage.state.write_checkpoint(SNAPSHOT)
            except (OSError, apsw.IOError):
                continue
            if set_failing_call(0):
                return call_number


def fail_each_call_of_a_recovery(root):
    for call_number in itertools.count(1):
        directory = root / str(call_number)
        if not (process_id := os.fork()):
            crash = mock.patch.object(state_storage, "_copy_wal_into_file", lambda _: os._exit(0))
            with open_storage(directory) as (storage, _), crash:
                commit_rows(storage.state)
                storage.state.write_checkpoint(SNAPSHOT)
        assert os.waitpid(process_id, 0)[1] == 0
        storage = create_storage(directory)
        set_failing_call(call_number)
        try:
            stored = storage.load()
        except apsw.IOError:
            # The node exits if it cannot extend the WAL index, and is started again.
            storage.close()
            stored = (storage := create_storage(directory)).load()
        assert not stored.is_damaged, call_number
        remaining_count = set_failing_call(0)
        storage.state.open_database()
        assert count_rows(storage.state) == 5
        storage.close()
        if remaining_count:
            return call_number


@pytest.mark.parametrize("function", [fail_each_call_of_a_checkpoint, fail_each_call_of_a_recovery])
def test_one_failed_disk_call_is_never_taken_for_damage(tmp_path, function):
    root = tmp_path / "data"
    root.mkdir()
    disk = FaultyDisk(compile_library(tmp_path), root, tmp_path / "state")
    script = f"from {__name__} import *; assert {function.__name__}(Path({str(root)!r})) > 10"
    subprocess.run([sys.executable, "-c", script], env=os.environ | disk.environment, check=True)
    assert disk.get_injected_error_count() >= 10


def test_a_checkpoint_names_a_damaged_schema_page_as_damage(tmp_path):
    with open_storage(tmp_path) as (storage, _):
        commit_rows(storage.state)
        storage.state.write_checkpoint(SNAPSHOT)
        storage.state.truncate_wal()
        insert_rows(storage.state, 1, 10)
        [path] = (tmp_path / "consensus").glob("state-*.sqlite")
        # Closing a descriptor in this process would release SQLite's locks.
        script = "import sys, pathlib; path = pathlib.Path(sys.argv[1]); data = path.read_bytes();"
        script += "path.write_bytes(data.replace(b'CREATE TABLE table_1', b'CREATE ELBAT table_1'))"
        subprocess.run([sys.executable, "-c", script, path], check=True)
        with pytest.raises(DamagedStorageError, match="is damaged"):
            write_checkpoint(storage.state, 0)


def test_the_database_opens_under_a_symbolic_link(tmp_path):
    (tmp_path / "volume").mkdir()
    (tmp_path / "link").symlink_to("volume")
    with open_storage(tmp_path / "link") as (storage, _):
        commit_rows(storage.state)
        storage.state.write_checkpoint(SNAPSHOT)
    with open_storage(tmp_path / "link") as (storage, _):
        assert count_rows(storage.state) == 5
