"""A voter's removal that overlaps the write of a blob."""

import concurrent.futures
import os
import shutil

import pytest

from riverbend.hub.state.commands import StoredBlob
from riverbend.system.errors import UnavailableError
from tests.console.studies import approve_study, run_study, submit_study
from tests.deploy.waiting import wait_until
from tests.hub.harness import HubHarness

# The stores of hub-3 and hub-4 stall while "stalled" exists. A removal waits after its count.
FAULT_HOOKS = """
import asyncio, pathlib, sys, time

if any(argument.startswith("riverbend.hub") for argument in sys.orig_argv):
    from riverbend.hub.blobs.files import BlobFiles
    from riverbend.hub.node import HubNode

    directory = pathlib.Path(__file__).parent
    call_maintenance = HubNode._call_maintenance

    def add_stall(method):
        def call_method(self, *arguments):
            while self._directory.parent.name in ("hub-3", "hub-4") and is_set("stalled"):
                time.sleep(0.02)
            return method(self, *arguments)
        return call_method

    def is_set(name):
        return (directory / name).exists()

    async def count_and_wait(self, call):
        await call_maintenance(self, call)
        if type(call).__name__ == "CheckRemoval":
            (directory / "counted").touch()
            while not is_set("resumed"):
                await asyncio.sleep(0.02)

    BlobFiles.write_chunk = add_stall(BlobFiles.write_chunk)
    BlobFiles.repair_blob = add_stall(BlobFiles.repair_blob)
    HubNode._call_maintenance = count_and_wait
"""


def test_a_result_that_is_stored_during_a_removal_has_a_majority(create_cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(FAULT_HOOKS)
    python_path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    cluster = create_cluster(
        hospital_count=1, hub_replica_count=5, environment={"PYTHONPATH": python_path}
    )
    # A small partial would be stored in the log.
    sql = "SELECT age, sex, COUNT(*) AS visits FROM visits GROUP BY age, sex"
    request = approve_study(cluster, submit_study(cluster, sql=sql))
    run_study(cluster, request)
    with (
        cluster.connect("admin") as admin,
        cluster.connect("rika") as rika,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        removal = pool.submit(admin.remove_member, "hub-5")
        wait_until((tmp_path / "counted").exists)
        (tmp_path / "stalled").touch()
        run = rika.submit_run(request.id)
        try:
            with pytest.raises(UnavailableError, match="has no result"):
                rika.wait_for_result(run.id, timeout_seconds=3)
        finally:
            (tmp_path / "resumed").touch()
            (tmp_path / "stalled").unlink()
        removal.result()
        expected_rows = rika.wait_for_result(run.id).rows
    cluster.stop("hub-1", "hub-2", "hub-5", force=True)
    for name in ("hub-1", "hub-2"):
        shutil.rmtree(cluster.load_node_config(name).blob_directory)
        cluster.start(name)
    with cluster.connect("rika") as rika:
        assert rika.wait_for_result(run.id).rows == expected_rows


def test_a_blob_commits_only_under_the_membership_that_counted_its_copies():
    state = HubHarness().state
    state.observe_membership(7)
    for membership_index in (7, None):
        state.blobs.check_quorum(StoredBlob(1, 1, [], {}, 0, 0, membership_index))
    for membership_index in (-1, 0, 6):
        with pytest.raises(UnavailableError, match="members have changed"):
            state.blobs.check_quorum(StoredBlob(1, 1, [], {}, 0, 0, membership_index))
