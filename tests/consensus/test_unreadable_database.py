"""A database with a sector that the disk can no longer read."""

import asyncio
import contextlib
import errno
import itertools
import os
from unittest import mock

import apsw
import pytest

from riverbend.consensus import state_storage
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.records import DiskStatus, Entry, HardState, WriteBatch
from riverbend.consensus.replica import Replica
from riverbend.consensus.state_storage import StateStorage
from riverbend.consensus.storage import RESTORE_MARKER_NAME
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Credentials
from tests.consensus import test_consensus_storage, test_replica_processes
from tests.consensus.key_value import KeyValueStore
from tests.consensus.test_consensus_storage import (
    get_disk_status,
    load_state,
    open_storage,
    write_entries,
)

root = test_consensus_storage.root
group = test_replica_processes.group


def fail_reads(root, failure_count=1000, error_number=errno.EIO):
    """Return a context in which the first reads of the current database file fail."""
    [path] = root.glob("consensus/state-*.sqlite")
    unreadable_status, read_indexes = path.stat(), itertools.count()

    def read_or_fail(descriptor, read=state_storage.read_page_checksums):
        is_unreadable = os.path.samestat(os.fstat(descriptor), unreadable_status)
        if is_unreadable and next(read_indexes) < failure_count:
            raise OSError(error_number, "injected")
        return read(descriptor)

    return mock.patch.object(state_storage, "read_page_checksums", read_or_fail)


def test_unreadable_database_is_set_aside(root):
    [path] = root.glob("consensus/state-*.sqlite")
    with fail_reads(root):
        for _ in range(2):
            assert load_state(root).is_damaged
    assert (path.parent / "damaged" / path.name).exists()


def test_single_read_error_sets_nothing_aside(root):
    with fail_reads(root, failure_count=1):
        assert load_state(root).log.last_index == 4


def test_single_read_error_hides_no_old_disk(root):
    with open_storage(root) as (storage, _):
        storage.witness.write_digest(b"a record that the disk lacks")
    with fail_reads(root, failure_count=1):
        assert get_disk_status(load_state(root)) is DiskStatus.STALE


def test_single_read_error_proves_no_disk_current(root):
    with fail_reads(root, failure_count=1):
        assert get_disk_status(load_state(root)) is DiskStatus.RECOVERING


def test_other_errors_set_nothing_aside(root):
    with fail_reads(root, error_number=errno.ENOMEM), pytest.raises(OSError, match="injected"):
        load_state(root)
    assert load_state(root).matches_witness


@pytest.mark.parametrize("entries", [[], [Entry(1, 1, b"from the leader")]])
def test_files_return_when_the_error_has_passed(root, entries):
    with fail_reads(root), open_storage(root) as (storage, _):
        storage.write_batch(WriteBatch(HardState(disk_status=DiskStatus.STALE), None, entries))
    stored = load_state(root)
    assert (stored.log.last_index, get_disk_status(stored)) == (4, DiskStatus.RECOVERING)


def test_restored_files_return_as_restored(root):
    (root / "consensus" / RESTORE_MARKER_NAME).touch()
    with fail_reads(root), open_storage(root) as (storage, _):
        storage.write_batch(WriteBatch(HardState(disk_status=DiskStatus.STALE), None, []))
    assert load_state(root).is_restored


def test_files_do_not_replace_entries_that_were_stored_since(root):
    with fail_reads(root), open_storage(root) as (storage, _):
        write_entries(storage, range(1, 7))
    assert load_state(root).log.last_index == 6


@pytest.mark.parametrize("name", ["link", "unlink", "fsync"])
def test_crash_at_any_step_keeps_the_unreadable_files(root, name):
    function = getattr(os, name)
    for crash_index in itertools.count():
        call_indexes = itertools.count(-crash_index)

        def call_or_crash(*arguments, call_indexes=call_indexes, **options):
            if next(call_indexes) >= 0:
                raise SystemExit
            return function(*arguments, **options)

        with (
            fail_reads(root),
            mock.patch.object(os, name, call_or_crash),
            contextlib.suppress(SystemExit),
        ):
            load_state(root)
            load_state(root)
            break
        assert load_state(root).log.last_index == 4
    assert crash_index > 2


@pytest.mark.parametrize("error_type", [apsw.IOError, apsw.FullError, DamagedStorageError])
def test_storage_error_at_a_start_is_one_log_line(group, error_type):
    config = group.replicas[0].config
    group.stop()
    replica = Replica(config, Credentials(config), KeyValueStore())
    with (
        mock.patch.object(StateStorage, "open_database", side_effect=error_type("injected")),
        pytest.raises(RiverbendError, match=r"cannot open the database in .*injected"),
    ):
        asyncio.run(replica.start())
