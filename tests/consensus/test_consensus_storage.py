"""The files of one replica under crashes, power loss and flipped bits."""

import contextlib
import itertools
import os
import random
import shutil
import stat
from unittest import mock

import apsw
import pytest

from riverbend.consensus import files, log_storage, state_storage, witness
from riverbend.consensus.raft_state import choose_hard_state
from riverbend.consensus.records import (
    DiskStatus,
    Entry,
    HardState,
    Position,
    SnapshotInfo,
    WriteBatch,
)
from riverbend.consensus.storage import Storage
from riverbend.consensus.witness import Witness
from riverbend.system.errors import InvalidRequestError

HARD_STATE = HardState(1, "hub-1", 7, DiskStatus.ACTIVE)


def create_storage(root):
    return Storage(root / "consensus", Witness(root / "witness", "hub", "hub-1"))


@contextlib.contextmanager
def open_storage(root):
    with contextlib.closing(create_storage(root)) as storage:
        stored = storage.load()
        storage.state.open_database()
        yield storage, stored


def load_state(root):
    with open_storage(root) as (_, stored):
        return stored


def get_disk_status(stored):
    return choose_hard_state(stored, new_nonce=8).disk_status


def write_entries(storage, indexes, byte_count=20, term=1, reset=None):
    entries = [Entry(index, term, bytes([index % 256]) * byte_count) for index in indexes]
    batch = WriteBatch(HARD_STATE, reset, entries)
    location = storage.write_batch(batch)
    storage.log.register_batch(batch, location)
    return location


def insert_rows(state, row_count, byte_count):
    state.begin_transaction()
    state.database.execute("CREATE TABLE IF NOT EXISTS items (key PRIMARY KEY, value)")
    for _ in range(row_count):
        state.database.execute(
            "INSERT INTO items VALUES (randomblob(16), randomblob(?))", (byte_count,)
        )


def count_rows(state):
    return state.database.execute("SELECT count(*) FROM items").fetchall()[0][0]


def write_checkpoint(state, index):
    snapshot = SnapshotInfo(Position(index, 1))
    assert state.commit_transaction(snapshot)
    state.write_checkpoint(snapshot)
    state.truncate_wal()


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1 << offset % 8
    path.write_bytes(data)


@pytest.fixture
def root(tmp_path):
    """A directory with four one-entry records, and a checkpoint at index 2."""
    with open_storage(tmp_path / "root") as (storage, _):
        for index in range(1, 5):
            write_entries(storage, [index])
        insert_rows(storage.state, 2, 100)
        write_checkpoint(storage.state, 2)
    return tmp_path / "root"


def get_used_size(path):
    """Return the size of a file without the zeros at its end."""
    return len(path.read_bytes().rstrip(b"\0"))


def get_segment(root):
    return max((root / "consensus").glob("log-*"))


def test_disk_that_matches_the_witness_resumes(root):
    stored = load_state(root)
    assert choose_hard_state(stored, new_nonce=8) == HARD_STATE
    assert (stored.log.last_index, stored.snapshot.position.index) == (4, 2)


def test_record_beyond_the_witness_is_kept(root):
    with open_storage(root) as (storage, _):
        storage.log.write_batch(WriteBatch(HARD_STATE, None, [Entry(5, 1)]))
    stored = load_state(root)
    assert (get_disk_status(stored), stored.log.last_index) == (DiskStatus.ACTIVE, 5)


def test_disk_without_a_witness_recovers(root):
    shutil.rmtree(root / "witness")
    assert get_disk_status(load_state(root)) is DiskStatus.RECOVERING


def test_witness_of_another_boot_is_ignored(root, monkeypatch):
    monkeypatch.setattr(witness, "read_boot_id", lambda: b"another boot")
    assert get_disk_status(load_state(root)) is DiskStatus.RECOVERING


def test_old_disk_is_stale(root):
    shutil.copytree(root / "consensus", root / "backup")
    with open_storage(root) as (storage, _):
        write_entries(storage, [5])
    shutil.copytree(root / "backup", root / "consensus", dirs_exist_ok=True)
    assert get_disk_status(load_state(root)) is DiskStatus.STALE


@pytest.mark.parametrize(("pattern", "stride"), [("log-*", 3), ("manifest", 1), ("state-*", 199)])
def test_flipped_bit_makes_the_disk_stale(root, pattern, stride):
    [path] = (root / "consensus").glob(pattern)
    for offset in range(0, get_used_size(path), stride):
        copy = shutil.copytree(root, root.with_name("copy"))
        flip_bit(copy / "consensus" / path.name, offset)
        assert get_disk_status(load_state(copy)) is DiskStatus.STALE, offset
        shutil.rmtree(copy)


@pytest.mark.parametrize("pattern", ["log-*", "manifest", "state-*"])
def test_missing_file_counts_as_an_empty_disk(root, pattern):
    shutil.rmtree(root / "witness")
    [path] = (root / "consensus").glob(pattern)
    path.unlink()
    stored = load_state(root)
    assert (stored.is_damaged, stored.log.last_index) == (True, 0)


def test_damage_before_the_last_record_is_not_a_torn_write(root):
    shutil.rmtree(root / "witness")
    flip_bit(get_segment(root), get_used_size(get_segment(root)) // 2)
    stored = load_state(root)
    assert (get_disk_status(stored), stored.log.last_index) == (DiskStatus.STALE, 0)
    assert (root / "consensus" / "damaged" / "manifest").exists()


@pytest.mark.parametrize("lost_range", [(0, 4096), (4096, 8192), (8192, None), (5, None)])
def test_torn_last_record_is_dropped(root, lost_range):
    with open_storage(root) as (storage, _):
        # A command that contains a record of another log must not look like a later record.
        with open_storage(root.with_name("other")) as (other_storage, _):
            write_entries(other_storage, [1])
        command = get_segment(root.with_name("other")).read_bytes().rstrip(b"\0") * 100
        batch = WriteBatch(HARD_STATE, None, [Entry(5, 1, command), Entry(6, 1, command)])
        offset = storage.log.write_batch(batch).offset
    start, end = lost_range
    with get_segment(root).open("r+b") as stream:
        stream.seek(offset + start)
        stream.write(bytes(end - start)) if end else stream.truncate()
    with open_storage(root) as (storage, stored):
        assert (get_disk_status(stored), stored.log.last_index) == (DiskStatus.ACTIVE, 4)
        write_entries(storage, [5])
    assert load_state(root).log.last_index == 5


def test_new_segment_survives_the_loss_of_unsynced_directory_entries(root, monkeypatch):
    directory = root / "consensus"
    durable_names = set(os.listdir(directory))
    fsync = os.fsync

    def record_directory_sync(descriptor):
        fsync(descriptor)
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            durable_names.update(os.listdir(descriptor))

    monkeypatch.setattr(os, "fsync", record_directory_sync)
    monkeypatch.setattr(log_storage, "SEGMENT_BYTES", 100)
    with open_storage(root) as (storage, _):
        write_entries(storage, [5])
    assert len(list(directory.glob("log-*"))) == 2
    for name in set(os.listdir(directory)) - durable_names:
        (directory / name).unlink()
    assert load_state(root).log.last_index == 5


def test_missing_middle_segment_is_damage(root, monkeypatch):
    monkeypatch.setattr(log_storage, "SEGMENT_BYTES", 1)
    with open_storage(root) as (storage, _):
        write_entries(storage, [])
        write_entries(storage, [5])
    _, middle_path, _ = sorted((root / "consensus").glob("log-*"))
    middle_path.unlink()
    assert load_state(root).is_damaged


@pytest.mark.parametrize("seed", range(5))
def test_log_equals_a_list_through_truncation_compaction_and_restart(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(log_storage, "SEGMENT_BYTES", 400)
    generator = random.Random(seed)
    terms = {}
    snapshot_index = 0
    for term in range(1, 30):
        with open_storage(tmp_path) as (storage, stored):
            assert not stored.is_damaged
            assert stored.log.last_index == len(terms)
            for index in range(snapshot_index + 1, len(terms) + 1):
                assert stored.log.get_position(index).term == terms[index]
                assert stored.log.get_entry(index).term == terms[index]
            for _ in range(3):
                first_index = generator.randint(max(snapshot_index, len(terms) - 4), len(terms)) + 1
                indexes = range(first_index, first_index + generator.randint(1, 8))
                write_entries(storage, indexes, term=term)
                terms = {index: terms[index] for index in range(1, first_index)}
                terms |= dict.fromkeys(indexes, term)
            snapshot_index = generator.randint(snapshot_index, len(terms))
            snapshot = SnapshotInfo(Position(snapshot_index, terms.get(snapshot_index, 0)))
            storage.state.commit_transaction(snapshot)
            storage.state.write_checkpoint(snapshot)
            storage.log.delete_segments(storage.log.detach_segments(snapshot_index, 0)[1])
    assert len(list((tmp_path / "consensus").glob("log-*"))) < 10


def test_crash_at_any_step_of_a_checkpoint_leaves_the_old_or_the_new_state(root, monkeypatch):
    crash_directories = []

    def copy_files():
        crash_directories.append(shutil.copytree(root, root.with_name(str(len(crash_directories)))))

    copy_wal_into_file = state_storage._copy_wal_into_file

    def copy_wal_with_crashes(path):
        copy_files()
        old_data = path.read_bytes()
        copy_wal_into_file(path)
        copy_files()
        # Only every second page has reached the disk.
        with (crash_directories[-1] / "consensus" / path.name).open("r+b") as stream:
            for offset in range(0, path.stat().st_size, 8192):
                stream.seek(offset)
                stream.write(old_data[offset : offset + 4096].ljust(4096, b"\0"))
        copy_files()

    with open_storage(root) as (storage, _):
        insert_rows(storage.state, 100, 1000)
        copy_files()
        fsync = os.fsync
        with (
            mock.patch.object(os, "fsync", lambda descriptor: (copy_files(), fsync(descriptor))),
            mock.patch.object(state_storage, "_copy_wal_into_file", copy_wal_with_crashes),
        ):
            write_checkpoint(storage.state, 4)
    outcomes = []
    for directory in crash_directories:
        with open_storage(directory) as (storage, stored):
            assert get_disk_status(stored) is DiskStatus.ACTIVE
            outcomes.append((stored.snapshot.position.index, count_rows(storage.state)))
    assert [outcome for outcome, _ in itertools.groupby(outcomes)] == [(2, 2), (4, 102)]


@pytest.mark.parametrize("seed", range(5))
def test_incremental_checksum_equals_a_full_scan(root, seed):
    generator = random.Random(seed)
    with open_storage(root) as (storage, _):
        state = storage.state
        # A small cache makes SQLite write uncommitted pages to the WAL, and overwrite them there.
        state.database.execute("PRAGMA cache_size = 10")
        for _ in range(20):
            insert_rows(state, generator.randrange(100), generator.choice([10, 3000, 20000]))
            state.database.execute("SAVEPOINT attempt")
            insert_rows(state, 20, 20000)
            state.database.execute(
                "UPDATE items SET value = randomblob(20000) WHERE rowid % 50 = 0"
            )
            state.database.execute("ROLLBACK TO attempt")
            state.database.execute(
                "DELETE FROM items WHERE rowid % 7 = ?", (generator.randrange(7),)
            )
            snapshot = SnapshotInfo(Position(4, 1))
            assert state.commit_transaction(snapshot)
            expected_row_count = count_rows(state)
            if generator.random() < 0.5:
                insert_rows(state, 50, 5000)
            state.write_checkpoint(snapshot)
            state.verify_file()
            if generator.random() < 0.5:
                state.truncate_wal()
    with open_storage(root) as (storage, stored):
        assert (stored.is_damaged, count_rows(storage.state)) == (False, expected_row_count)


def test_checkpoint_does_not_hide_earlier_damage(root):
    with open_storage(root) as (storage, _):
        insert_rows(storage.state, 1, 10)
        [path] = (root / "consensus").glob("state-*.sqlite")
        flip_bit(path, 4096 + 2000)
        write_checkpoint(storage.state, 3)
    assert load_state(root).is_damaged


def test_open_cursor_postpones_the_checkpoint(root):
    with open_storage(root) as (storage, _):
        insert_rows(storage.state, 5, 10)
        cursor = storage.state.database.execute("SELECT * FROM items")
        assert not storage.state.commit_transaction(SnapshotInfo())
        cursor.close()
        write_checkpoint(storage.state, 3)


def test_deleted_value_leaves_the_database_files_at_a_checkpoint(root):
    value = b"erased value" * 1000
    with open_storage(root) as (storage, _):
        for statement in ("INSERT INTO items VALUES (1, ?)", "DELETE FROM items WHERE value = ?"):
            storage.state.begin_transaction()
            storage.state.database.execute(statement, (value,))
            write_checkpoint(storage.state, 3)
        for path in (root / "consensus").glob("state-*"):
            assert b"erased value" not in path.read_bytes()


def test_unknown_format_version_is_refused_and_left_alone(root, monkeypatch):
    monkeypatch.setattr(files, "FORMAT_VERSION", 2)
    with pytest.raises(InvalidRequestError, match="format version 1"):
        load_state(root)
    monkeypatch.undo()
    assert get_disk_status(load_state(root)) is DiskStatus.ACTIVE


def test_directory_is_locked(root):
    with open_storage(root), pytest.raises(InvalidRequestError, match="another process"):
        load_state(root)


def test_full_disk_during_recovery_does_not_count_as_damage(root):
    with open_storage(root):
        pass
    error = apsw.exception_for(apsw.SQLITE_IOERR_SHMSIZE)
    with (
        mock.patch.object(state_storage.StateStorage, "recover_database", side_effect=error),
        pytest.raises(apsw.IOError),
        open_storage(root),
    ):
        pass
    assert not (root / "consensus/damaged").exists()
