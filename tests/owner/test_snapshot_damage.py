"""A snapshot is damaged on one replica of a running hospital."""

import mmap
import os
import shutil

import pytest

from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import open_snapshot
from tests.deploy.waiting import wait_until
from tests.owner.test_padded_runs import DATASET, HOSPITAL

REQUEST = {
    "title": "Test",
    "purpose": "Test",
    "datasets": [DATASET],
    "sql": "SELECT count(*) AS patient_count FROM visits WHERE age >= $age",
    "parameters": {"age": {"type": "int", "min": 0, "max": 99}},
    # The noise of a count is then 0.
    "epsilon": 10_000,
    "max_runs": 10_000,
    "max_rows_per_patient": 1,
}


def get_segment_path(cluster, node_name):
    [path] = cluster.load_node_config(node_name).snapshot_directory.glob("*/segment-*")
    return path


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(hospital_count=1, row_counts=[20_000], budget=10**9)
    for name in cluster.get_node_names(HOSPITAL):
        # The replicas of a local cluster share their files through hard links.
        path = get_segment_path(cluster, name)
        shutil.copyfile(path, path.with_name("copy")).replace(path)
    return cluster


@pytest.fixture(scope="module")
def execute_runs(cluster):
    def execute():
        runs = [rika.submit_run(request_id, {"age": age}, deadline_seconds=120) for age in ages]
        results = [rika.wait_for_result(run.id) for run in runs]
        return [(result.state, result.rows) for result in results]

    ages = range(0, 100, 2)
    with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
        request_id = owner.approve_request(rika.submit_request(REQUEST).id).id
        yield execute


def wait_until_repaired(cluster, node_name, directory, execute_runs, expected):
    def is_repaired():
        assert execute_runs() == expected
        try:
            open_snapshot(directory).verify()
        except (OSError, SnapshotError):
            return False
        return not cluster.get_status([node_name])[0].problems

    wait_until(is_repaired)


@pytest.mark.parametrize("is_loaded", [True, False])
def test_damage_that_leaves_size_and_times_unchanged_is_repaired(cluster, execute_runs, is_loaded):
    leader = cluster.find_leader(HOSPITAL).name
    path = get_segment_path(cluster, leader)
    arrays = open_snapshot(path.parent).segments[0].description.arrays
    offset = arrays["age"].byte_offset
    record_path = cluster.load_node_config(leader).verification_directory / path.parent.name
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        # Only the first write to a mapped page changes the file's times.
        mapping[offset : offset + 4096] = mapping[offset : offset + 4096]
        expected = execute_runs()
        change_time = b"%d" % path.stat().st_ctime_ns
        wait_until(lambda: record_path.exists() and change_time in record_path.read_bytes())
        if not is_loaded:
            cluster.stop(leader, force=True)
        mapping[offset : offset + 4096] = bytes(4096)
    if not is_loaded:
        cluster.start(leader)
    assert execute_runs() == expected and {state for state, _ in expected} == {"complete"}
    wait_until_repaired(cluster, leader, path.parent, execute_runs, expected)


@pytest.mark.parametrize("damage", ["zeroed", "truncated", "deleted", "checksums"])
def test_other_replicas_answer_while_one_repairs_its_snapshot(cluster, execute_runs, damage):
    leader, expected = cluster.find_leader(HOSPITAL).name, execute_runs()
    path = get_segment_path(cluster, leader)
    directory = path.parent
    if damage == "checksums":
        [path] = cluster.load_node_config(leader).verification_directory.glob("*.crc32")
    if damage == "deleted":
        path.unlink()
    elif damage == "truncated":
        os.truncate(path, 0)
    else:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))
    if damage in ("deleted", "checksums"):
        cluster.stop(leader, force=True)
        cluster.start(leader)
    assert execute_runs() == expected and {state for state, _ in expected} == {"complete"}
    if damage == "checksums":
        wait_until(lambda: execute_runs() and any(path.read_bytes()))
    wait_until_repaired(cluster, leader, directory, execute_runs, expected)
