"""The blob stores and archives of a running hub. The tests share one cluster, in order."""

import shutil
import tarfile

import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError, PermissionDeniedError
from riverbend.deploy.backup import create_backup, restore_backup
from tests.deploy.waiting import wait_until
from tests.hub.test_skipped_work import REQUEST

HUB_NODES = ("hub-1", "hub-2", "hub-3")
ARCHIVE_RUN_COUNT = 8


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(
        hospital_count=1,
        edit_config=lambda config: replace(config, archive_run_count=ARCHIVE_RUN_COUNT),
    )


def read_blobs(cluster, name):
    try:
        paths = cluster.load_node_config(name).blob_directory.glob("*.blob")
        return {path.name: path.read_bytes() for path in paths}
    except FileNotFoundError:
        return read_blobs(cluster, name)


@pytest.fixture(scope="module")
def results(cluster):
    """The results of one archive's runs, and of two later ones."""
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        request_id = data_owner.approve_request(rika.submit_request(REQUEST).id).id
        results = []
        for index in range(ARCHIVE_RUN_COUNT + 2):
            if index == ARCHIVE_RUN_COUNT:
                wait_until(lambda: all(len(read_blobs(cluster, name)) == 1 for name in HUB_NODES))
            run = rika.submit_run(request_id, idempotency_key=str(index))
            results.append(rika.wait_for_result(run.id))
        return results


def assert_results_are_served(cluster, name, results):
    address = cluster.load_node_config(name).get_own_member().address
    with cluster.connect("rika", address) as rika:
        for result in results:
            assert rika.wait_for_result(result.run.id[:12]).partials == result.partials


def test_archived_runs_are_read_listed_and_repeated_like_any_other(cluster, results):
    assert_results_are_served(cluster, "hub-1", results)
    with cluster.connect("rika") as rika:
        assert [run.id for run in rika.list_runs()] == [item.run.id for item in reversed(results)]
        repetition = rika.submit_run(results[0].run.request_id, idempotency_key="0")
        assert (repetition.id, repetition.state) == (results[0].run.id, "complete")


def test_only_its_researcher_reads_a_run_or_its_cached_request(cluster, results):
    for _ in range(10):
        with cluster.connect("researcher-0001") as other:
            for result in (results[0], results[-1]):
                with pytest.raises(PermissionDeniedError, match="belongs to another researcher"):
                    other.wait_for_result(result.run.id)
            with pytest.raises(PermissionDeniedError, match="neither"):
                other.submit_run(results[0].run.request_id)


def test_every_result_survives_the_loss_of_each_disk_in_turn(cluster, results):
    for name in HUB_NODES:
        cluster.stop(name, force=True)
        shutil.rmtree(cluster.load_node_config(name).data_directory)
        cluster.start(name)
        cluster.wait_until_ready([name])
    assert_results_are_served(cluster, "hub-1", results)


def test_backups_copy_an_archive_once_and_restore_every_result(cluster, results, tmp_path):
    config, directory = cluster.load_node_config("hub-1"), tmp_path / "archives"
    create_backup(config, tmp_path / "first.tar", directory)
    (path,) = directory.iterdir()
    content, modification_time = path.read_bytes(), path.stat().st_mtime_ns
    create_backup(cluster.load_node_config("hub-2"), tmp_path / "second.tar", directory)
    assert (list(directory.iterdir()), path.stat().st_mtime_ns) == ([path], modification_time)
    for name in ("first.tar", "second.tar"):
        with tarfile.open(tmp_path / name) as backup:
            assert path.name not in backup.getnames()
    damaged_content = content[:-9] + bytes(9)
    path.write_bytes(damaged_content)
    create_backup(config, tmp_path / "third.tar", directory)
    assert path.read_bytes() == content

    cluster.stop("hub-1")
    expected_blobs = read_blobs(cluster, "hub-1")
    # The replica's own disk has the archive.
    restore_backup(config, tmp_path / "first.tar")
    shutil.rmtree(config.data_directory)
    with pytest.raises(InvalidRequestError, match="give the --archives"):
        restore_backup(config, tmp_path / "first.tar")
    path.write_bytes(damaged_content)
    with pytest.raises(InvalidRequestError, match=f"no intact archive {path.name}"):
        restore_backup(config, tmp_path / "first.tar", directory)
    path.write_bytes(content)
    restore_backup(config, tmp_path / "first.tar", directory)
    assert read_blobs(cluster, "hub-1")[path.name] == expected_blobs[path.name]
    cluster.start("hub-1")
    cluster.wait_until_ready(["hub-1"])
    assert_results_are_served(cluster, "hub-1", results)


def test_a_damaged_blob_is_read_from_a_peer_and_replaced(cluster, results):
    cluster.stop("hub-2")
    for path in cluster.load_node_config("hub-2").blob_directory.iterdir():
        path.write_bytes(path.read_bytes().replace(b"hospital-01", b"hospital-99"))
    cluster.start("hub-2")
    assert_results_are_served(cluster, "hub-2", results)
    wait_until(lambda: read_blobs(cluster, "hub-2") == read_blobs(cluster, "hub-1"))


def test_an_archived_item_that_is_damaged_everywhere_is_returned_by_its_hospital(cluster, results):
    cluster.stop(*HUB_NODES)
    for name in HUB_NODES:
        paths = cluster.load_node_config(name).blob_directory.iterdir()
        with max(paths, key=lambda path: path.stat().st_size).open("r+b") as archive:
            archive.write(bytes(100))
    for name in HUB_NODES:
        cluster.start(name)
    cluster.wait_until_ready(HUB_NODES)
    assert_results_are_served(cluster, "hub-2", results)
