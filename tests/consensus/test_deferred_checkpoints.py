"""A running replica starts no checkpoint while a backup copies its files."""

import shutil
from unittest import mock

from riverbend.consensus.snapshots import CHECKPOINT_BYTES, SnapshotManager
from riverbend.deploy import backup
from tests.consensus.test_consensus_storage import (
    insert_rows,
    open_storage,
    write_checkpoint,
    write_entries,
)


def test_a_backup_succeeds_although_a_checkpoint_is_due_during_each_copy(tmp_path, monkeypatch):
    config = mock.Mock(data_directory=str(tmp_path), group="hospital-01")
    config.name, config.consensus_directory = "hospital-01-1", tmp_path / "consensus"
    config.blob_directory = tmp_path / "blobs"
    with open_storage(tmp_path) as (storage, _):
        write_entries(storage, [1])
        manager = SnapshotManager(storage, None, None, None, None)
        manager._unsaved_byte_count = CHECKPOINT_BYTES
        copy_file = shutil.copyfile

        def copy_slowly(source, destination):
            if source.suffix == ".sqlite" and manager.is_checkpoint_due(0):
                insert_rows(storage.state, 2, 100)
                write_checkpoint(storage.state, 1)
            return copy_file(source, destination)

        monkeypatch.setattr(shutil, "copyfile", copy_slowly)
        assert backup.create_backup(config, tmp_path / "backup.tar").last_index == 1
        assert manager.is_checkpoint_due(0)


def test_a_checkpoint_starts_in_the_pause_after_a_burst(tmp_path):
    with open_storage(tmp_path) as (storage, _):
        manager = SnapshotManager(storage, None, None, None, None)
        manager._unsaved_byte_count, manager._last_apply_time = 1, 100
        manager._unsaved_apply_seconds = 0.05
        assert not manager.is_checkpoint_due(101)
        manager._unsaved_apply_seconds = 0.4
        assert not manager.is_checkpoint_due(100.1)
        assert manager.is_checkpoint_due(101)


def test_a_burst_postpones_a_checkpoint_only_up_to_a_bound(tmp_path):
    with open_storage(tmp_path) as (storage, _):
        manager = SnapshotManager(storage, None, None, None, None)
        manager._unsaved_byte_count, manager._last_apply_time = 1, 100
        manager._unsaved_apply_seconds = 2
        assert manager.is_checkpoint_due(100.1)
        assert not manager.is_checkpoint_due(100.1, is_burst=True)
        assert manager.is_checkpoint_due(101, is_burst=True)
        manager._unsaved_apply_seconds = 8
        assert manager.is_checkpoint_due(100.1, is_burst=True)
