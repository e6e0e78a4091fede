"""Errors and damage that a replica's files meet while it runs."""

import signal

import pytest

from riverbend.consensus.replica import FATAL_EXIT_CODE
from riverbend.consensus.witness import Witness
from riverbend.system.errors import UnavailableError
from tests.consensus.process_group import ProcessExitedError, ProcessGroup

# More than SQLite's cache holds, so that a scan evicts dirty pages and reads others back.
VALUE_COUNT, VALUE_BYTES = 200, 20_000
WAL_INDEX_HEADER_BYTES = 136
MARKED_VALUE = "x" * 5000 + "marker" + "x" * 5000


@pytest.fixture
def replica(tmp_path):
    """One replica of three, with values that no checkpoint covers."""
    group = ProcessGroup(tmp_path, 3)
    try:
        group.start()
        replica = group.replicas[0]
        replica.call("disable_checkpoints")
        replica.call("put_value", "marked", MARKED_VALUE)
        replica.call("put_values", "key", VALUE_COUNT, VALUE_BYTES)
        yield replica
    finally:
        group.stop()


def damage_marker(replica, pattern):
    [path] = replica.consensus_directory.glob(pattern)
    with path.open("r+b") as stream:
        stream.seek(stream.read().rindex(b"marker"))
        stream.write(b"M")


def check_exit(replica, *command):
    with pytest.raises(ProcessExitedError):
        replica.call(*command)
    assert replica.process.wait(30) == FATAL_EXIT_CODE


def check_recovery(replica):
    replica.stop()
    replica.start()
    replica.wait_until_active()
    assert replica.call("get_value", "marked") == MARKED_VALUE
    assert replica.call("scan_values") == VALUE_COUNT * VALUE_BYTES + len(MARKED_VALUE)


def test_query_on_a_full_disk_ends_the_process(replica):
    replica.call("limit_file_size", 100_000)
    check_exit(replica, "scan_values")
    check_recovery(replica)


def test_rollback_without_a_storage_error_ends_the_process(replica):
    check_exit(replica, "execute_statement", "INSERT OR ROLLBACK INTO items SELECT * FROM items")
    check_recovery(replica)


def test_damaged_wal_page_is_not_read(replica):
    damage_marker(replica, "state-*.sqlite-wal")
    check_exit(replica, "get_value", "marked")
    check_recovery(replica)


def test_damaged_wal_index_gives_no_outdated_page(replica):
    [path] = replica.consensus_directory.glob("state-*.sqlite-shm")
    with path.open("r+b") as stream:
        stream.seek(WAL_INDEX_HEADER_BYTES)
        stream.write(bytes(path.stat().st_size - WAL_INDEX_HEADER_BYTES))
    check_exit(replica, "scan_values")
    check_recovery(replica)


def test_damaged_wal_page_enters_no_checkpoint(replica):
    damage_marker(replica, "state-*.sqlite-wal")
    assert replica.stop(signal.SIGTERM) == FATAL_EXIT_CODE
    check_recovery(replica)


def test_damaged_database_page_is_not_read(replica):
    assert replica.stop(signal.SIGTERM) == 0
    replica.start()
    replica.wait_until_active()
    damage_marker(replica, "state-*.sqlite")
    check_exit(replica, "get_value", "marked")
    check_recovery(replica)


def test_idle_replica_whose_disk_hangs_fails_the_progress_check(replica):
    replica.call("check_progress", 60)
    replica.call("delay_syncs", 3600)
    with pytest.raises(UnavailableError):
        replica.call("check_progress", 1)


@pytest.mark.parametrize("is_reopened", [False, True])
def test_shorter_witness_record_replaces_a_longer_one(tmp_path, is_reopened):
    witness = Witness(tmp_path, "hub", "hub-1")
    witness.write_digest(b"a longer digest")
    if is_reopened:
        witness.close()
    for digest in (b"short", b"other"):
        witness.write_digest(digest)
        assert witness.read_digest() == digest
    witness.close()
