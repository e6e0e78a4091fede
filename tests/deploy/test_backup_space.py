"""A backup leaves the space that a node on the same disk needs for its log and state."""

from types import SimpleNamespace

import pytest

from riverbend import ConflictError
from riverbend.deploy.backup import create_backup
from riverbend.node.disk_space import MAX_RESERVE_BYTES


def count_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def test_a_backup_is_refused_before_it_uses_the_reserve(create_cluster, tmp_path, monkeypatch):
    cluster, directory = create_cluster(hospital_count=1), tmp_path / "backups"
    cluster.stop("hub-1")
    config = cluster.load_node_config("hub-1")
    create_backup(config, tmp_path / "first.tar")
    state_bytes = (tmp_path / "first.tar").stat().st_size

    def limit_space(byte_count):
        def measure_usage(_):
            free_bytes = MAX_RESERVE_BYTES + byte_count - count_bytes(directory)
            return SimpleNamespace(total=2**40, free=free_bytes)

        monkeypatch.setattr("shutil.disk_usage", measure_usage)

    # The first has no space for the copy, and the second none for the archive.
    for byte_count in (state_bytes // 2, state_bytes + 1024):
        limit_space(byte_count)
        with pytest.raises(ConflictError, match="too little free space"):
            create_backup(config, directory / "backup.tar")
        assert not list(directory.iterdir())
    limit_space(3 * state_bytes)
    create_backup(config, directory / "backup.tar")


def test_a_backup_is_written_to_a_file_system_without_a_size(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(hospital_count=1)
    cluster.stop("hub-1")
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=0, free=0))
    create_backup(cluster.load_node_config("hub-1"), tmp_path / "backup.tar")
    assert (tmp_path / "backup.tar").stat().st_size
