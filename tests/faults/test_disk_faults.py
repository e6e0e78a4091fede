"""The disk fault library does what the fault tests rely on."""

import os
import sqlite3
import subprocess
import sys

import pytest

from tests.faults.disk_faults import FaultyDisk, compile_library


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "data").mkdir()
    return FaultyDisk(compile_library(tmp_path), tmp_path / "data", tmp_path / "state")


def run_script(disk, script):
    return subprocess.run(
        [sys.executable, "-c", f"import os, sqlite3\n{script}\nos._exit(0)"],
        cwd=disk.environment["DISK_FAULTS_DATA_DIRECTORY"],
        env=os.environ | disk.environment,
        capture_output=True,
        text=True,
    )


def test_power_loss_keeps_exactly_the_synced_bytes(disk, tmp_path):
    script = """
descriptor = os.open("file", os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"synced bytes")
os.fdatasync(descriptor)
os.pwrite(descriptor, b"LOST", 2)
os.writev(descriptor, [b"appended", b"twice"])
os.ftruncate(descriptor, 3)
os.rename("file", "renamed")
"""
    assert run_script(disk, script).stderr == ""
    assert (tmp_path / "data/renamed").read_bytes() == b"syL"
    assert disk.drop_unsynced_writes() == 3
    assert (tmp_path / "data/renamed").read_bytes() == b"synced bytes"


@pytest.mark.parametrize("later_write_count", [0, 1])
def test_overlapping_syncs_cover_only_earlier_writes(disk, tmp_path, later_write_count):
    script = f"""
import pathlib, struct, threading, time
def wait_for_started_syncs(count):
    path = pathlib.Path(os.environ["DISK_FAULTS_STATE_DIRECTORY"], "control")
    while struct.unpack("i", path.read_bytes()[-4:])[0] < count:
        time.sleep(0.01)
descriptor = os.open("file", os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"synced")
first_sync, second_sync = (threading.Thread(target=os.fsync, args=[descriptor]) for _ in "12")
first_sync.start()
wait_for_started_syncs(1)
time.sleep(0.3)
second_sync.start()
wait_for_started_syncs(2)
first_sync.join()
for _ in range({later_write_count}):
    os.write(descriptor, b"LOST")
second_sync.join()
"""
    disk.set_faults(sync_delay_seconds=0.6)
    assert run_script(disk, script).stderr == ""
    assert disk.drop_unsynced_writes() == later_write_count
    assert (tmp_path / "data/file").read_bytes() == b"synced"


def test_power_loss_drops_an_unsynced_sqlite_commit(disk, tmp_path):
    script = """
database = sqlite3.connect("state.db", isolation_level=None)
database.executescript('''
    PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
    CREATE TABLE items (name); INSERT INTO items VALUES ('synced');
    PRAGMA synchronous = OFF; INSERT INTO items VALUES ('unsynced');
''')
"""
    assert run_script(disk, script).stderr == ""
    disk.drop_unsynced_writes()
    database = sqlite3.connect(tmp_path / "data/state.db")
    assert database.execute("SELECT name FROM items").fetchall() == [("synced",)]


@pytest.mark.parametrize(
    ("fault", "message"),
    [("fails_next_sync", "Input/output error"), ("is_full", "No space left on device")],
)
def test_errors_apply_only_to_the_data_directory(disk, fault, message):
    script = "file = open({!r}, 'wb', buffering=0); file.write(b'x'); os.fsync(file.fileno())"
    disk.set_faults(**{fault: True})
    assert run_script(disk, script.format("../outside")).stderr == ""
    assert message in run_script(disk, script.format("inside")).stderr
    assert disk.get_injected_error_count() == 1
