"""A voter's backup has every blob that its log references. The tests share one cluster."""

import re
import shutil
from types import SimpleNamespace

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.deploy import backup
from riverbend.hub.blobs.format import HEADER, ITEM_HEADER, Extent
from riverbend.hub.state.blobs import BlobTable
from tests.hub.test_blob_stores import HUB_NODES, assert_results_are_served
from tests.hub.test_skipped_work import REQUEST

DAMAGES = {
    "missing": lambda path: path.unlink(),
    "short": lambda path: path.write_bytes(path.read_bytes()[:100]),
    "torn": lambda path: path.write_bytes(path.read_bytes()[:100].ljust(path.stat().st_size)),
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1)


@pytest.fixture(scope="module")
def results(cluster):
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        request_id = data_owner.approve_request(rika.submit_request(REQUEST).id).id
        return [rika.wait_for_result(rika.submit_run(request_id).id) for _ in range(4)]


@pytest.fixture(scope="module")
def complete_backup(cluster, results):
    """The backup of hub-1, after which the whole hub is killed."""
    assert_results_are_served(cluster, "hub-1", results)
    path = cluster.directory / "complete.tar"
    backup.create_backup(cluster.load_node_config("hub-1"), path)
    cluster.stop(*HUB_NODES, force=True)
    return path


@pytest.fixture
def config(cluster, complete_backup):
    config = cluster.load_node_config("hub-1")
    shutil.rmtree(config.data_directory)
    backup.restore_backup(config, complete_backup)
    return config


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_backup_without_a_referenced_item_is_refused(config, damage, tmp_path, monkeypatch):
    monkeypatch.setattr(backup, "time", SimpleNamespace(sleep=lambda _: None))
    for path in list(config.blob_directory.iterdir()):
        DAMAGES[damage](path)
    with pytest.raises(UnavailableError, match=r"hub-1 lacks \d+ blobs"):
        backup.create_backup(config, tmp_path / "backup.tar")
    assert not list(tmp_path.iterdir())


def test_a_backup_has_no_refused_or_unreferenced_envelope(config, tmp_path, monkeypatch):
    path = next(config.blob_directory.iterdir())
    content, start = path.read_bytes(), len(HEADER) + ITEM_HEADER.size
    extent = Extent(
        int(path.stem, 16), len(HEADER), ITEM_HEADER.unpack_from(content, len(HEADER))[0]
    )
    monkeypatch.setattr(
        BlobTable, "list_erasures", lambda table: [extent] * bool(table._get_size(extent.blob_id))
    )
    refused = b"refused envelope".ljust(extent.length)
    path.write_bytes(content[:start] + refused + content[extent.end_offset :] + b"orphaned chunk")
    path.with_stem("0" * 16).write_bytes(HEADER + b"orphaned blob")
    backup.create_backup(config, tmp_path / "backup.tar")
    archive = (tmp_path / "backup.tar").read_bytes()
    assert not re.findall(b"refused envelope|orphaned chunk|orphaned blob", archive)


def test_a_backup_does_not_overwrite_one_that_finishes_first(config, tmp_path, monkeypatch):
    path = tmp_path / "backup.tar"
    monkeypatch.setattr(backup, "_hash_files", lambda _: path.write_bytes(b"first") and {})
    with pytest.raises(ConflictError, match="not overwritten"):
        backup.create_backup(config, path)
    assert path.read_bytes() == b"first"


def test_a_backup_waits_for_a_repair_and_alone_restores_every_result(
    cluster, results, config, tmp_path, monkeypatch
):
    contents = {path: path.read_bytes() for path in config.blob_directory.iterdir()}

    def repair_blobs(_seconds):
        for path, content in contents.items():
            path.write_bytes(content)

    monkeypatch.setattr(backup, "time", SimpleNamespace(sleep=repair_blobs))
    for path in contents:
        DAMAGES["torn"](path)
    backup.create_backup(config, tmp_path / "backup.tar")
    for name in HUB_NODES:
        shutil.rmtree(cluster.load_node_config(name).data_directory)
        shutil.rmtree(cluster.load_node_config(name).witness_directory, ignore_errors=True)
    backup.restore_backup(config, tmp_path / "backup.tar")
    assert {path: path.read_bytes() for path in contents} == contents
    for name in HUB_NODES:
        cluster.start(name)
    cluster.wait_until_reachable("hub-2")
    with cluster.connect("admin") as admin:
        admin.vouch(cluster.load_node_config("hub-2").get_own_member().address)
    cluster.wait_until_ready(HUB_NODES)
    assert_results_are_served(cluster, "hub-3", results)
    cluster.stop(*HUB_NODES, force=True)
