import asyncio
import errno
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.deploy.provisioning import ClusterSettings
from riverbend.engine.synthetic import create_synthetic_snapshots
from riverbend.owner.snapshots import SnapshotStore, verify_segment_hashes
from riverbend.protocol.owner_calls import WriteSnapshotChunk
from riverbend.system.errors import UnavailableError


def create_store(directory):
    paths = {"snapshot_directory": directory, "verification_directory": directory / "verified"}
    return SnapshotStore(SimpleNamespace(**paths))


def test_a_restart_hashes_a_snapshot_only_after_a_reboot_or_a_change(tmp_path):
    create_synthetic_snapshots(ClusterSettings().schema, [(1000, 0, tmp_path)])
    [path] = tmp_path.iterdir()

    def is_hashed_at_start(boot_id):
        with (
            mock.patch("riverbend.owner.snapshots.read_boot_id", return_value=boot_id),
            mock.patch("riverbend.owner.snapshots.verify_segment_hashes") as verify_hashes,
        ):
            verify_hashes.return_value = b""
            assert asyncio.run(create_store(tmp_path).install_snapshot(path.name))
        return verify_hashes.called

    assert list(map(is_hashed_at_start, [b"1", b"1", b"2", b"2"])) == [True, False, True, False]
    segment_path = max(path.iterdir(), key=lambda item: item.stat().st_size)
    shutil.copy2(segment_path, tmp_path / "copy").replace(segment_path)
    assert is_hashed_at_start(b"2")


def test_the_verification_at_the_start_accepts_only_intact_snapshots(tmp_path):
    jobs = [(1000, seed, tmp_path) for seed in range(2)]
    create_synthetic_snapshots(ClusterSettings().schema, jobs)
    intact_path, damaged_path = tmp_path.iterdir()
    shutil.copytree(intact_path, tmp_path / f".{intact_path.name}.linking")
    segment_path = max(damaged_path.iterdir(), key=lambda path: path.stat().st_size)
    content = segment_path.read_bytes()
    segment_path.chmod(0o600)
    segment_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    store = create_store(tmp_path)
    assert not store.list_snapshot_ids()
    asyncio.run(store.verify_installed_snapshots())
    assert store.list_snapshot_ids() == {intact_path.name}


def test_a_verification_in_progress_does_not_bring_back_a_removed_snapshot(tmp_path):
    create_synthetic_snapshots(ClusterSettings().schema, [(1000, 0, tmp_path)])
    [path] = tmp_path.iterdir()
    store = create_store(tmp_path)

    async def verify_and_remove():
        await asyncio.gather(store.verify_installed_snapshots(), store.remove_snapshot(path.name))

    manifest = store._install_files(path.name)
    store._install_files = lambda _: manifest
    asyncio.run(verify_and_remove())
    assert not store.has_snapshot(path.name) and not path.exists()


@pytest.mark.parametrize("failing_name", ["segment-0000.bin", "snapshots"])
def test_files_whose_sync_failed_are_not_installed_by_a_repeated_call(tmp_path, failing_name):
    directory = tmp_path / "snapshots"
    store = create_store(directory)
    [snapshot_id] = create_synthetic_snapshots(ClusterSettings().schema, [(1000, 0, tmp_path)])
    (tmp_path / snapshot_id).rename(directory / f"staging-{snapshot_id}")

    def sync_path(path):
        if path.name == failing_name:
            raise OSError(errno.EIO, "Input/output error")

    with (
        mock.patch("riverbend.owner.snapshots.sync_path", sync_path),
        pytest.raises(UnavailableError, match="Input/output error"),
    ):
        asyncio.run(store.install_snapshot(snapshot_id))
    assert not asyncio.run(store.install_snapshot(snapshot_id))


@pytest.mark.parametrize("is_intact", [True, False])
def test_a_second_upload_is_written_and_hashed_and_then_discarded(tmp_path, is_intact):
    create_synthetic_snapshots(ClusterSettings().schema, [(1000, 0, tmp_path)])
    [path] = tmp_path.iterdir()
    store, contents = create_store(tmp_path), {item: item.read_bytes() for item in path.iterdir()}

    async def upload_again():
        assert await store.install_snapshot(path.name)
        for item, content in contents.items():
            data = content if is_intact else bytes(len(content))
            await store.write_chunk(WriteSnapshotChunk(path.name, item.name, 0, data))
        assert store.list_staged_ids() == [path.name]
        target = "riverbend.owner.snapshots.verify_segment_hashes"
        with mock.patch(target, wraps=verify_segment_hashes) as verify_hashes:
            assert await store.install_snapshot(path.name)
            assert await store.install_snapshot(path.name)
        verify_hashes.assert_called_once()
        await store.remove_staged_files(path.name)

    asyncio.run(upload_again())
    assert {item: item.read_bytes() for item in path.iterdir()} == contents
