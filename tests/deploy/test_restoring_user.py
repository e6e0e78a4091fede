"""A restore creates no file that the node's user cannot open."""

import os
import shutil
from pathlib import Path

import pytest

from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.system.errors import PermissionDeniedError


def test_only_the_user_of_a_node_restores_it(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(hospital_count=1)
    config, user_id = cluster.load_node_config("hub-1"), os.geteuid()
    create_backup(config, tmp_path / "backup")
    cluster.stop("hub-1")
    for is_disk_empty in (False, True):
        if is_disk_empty:
            shutil.rmtree(config.data_directory)
        expected_paths = set(Path(config.data_directory).rglob("*"))
        with monkeypatch.context() as patch:
            patch.setattr(os, "geteuid", lambda: user_id + 1)
            with pytest.raises(PermissionDeniedError, match=f"sudo -u '#{user_id}'"):
                restore_backup(config, tmp_path / "backup")
        assert set(Path(config.data_directory).rglob("*")) == expected_paths
    restore_backup(config, tmp_path / "backup")
    assert config.consensus_directory.exists()


@pytest.mark.parametrize("root_field", ["data_directory", "private_key"])
def test_root_does_not_restore_onto_a_new_disk(create_cluster, tmp_path, monkeypatch, root_field):
    cluster = create_cluster(hospital_count=1)
    config, read_status = cluster.load_node_config("hub-1"), Path.stat
    create_backup(config, tmp_path / "backup")
    cluster.stop("hub-1")
    shutil.rmtree(config.data_directory)
    Path(config.data_directory).mkdir()

    def replace_user(path, **options):
        status = read_status(path, **options)
        user_id = 0 if path == Path(getattr(config, root_field)) else 999
        return os.stat_result((*status[:4], user_id, *status[5:]))

    with monkeypatch.context() as patch:
        patch.setattr(Path, "stat", replace_user)
        patch.setattr(os, "geteuid", lambda: 0)
        with pytest.raises(PermissionDeniedError, match="sudo -u '#999'"):
            restore_backup(config, tmp_path / "backup")
