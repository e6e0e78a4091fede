"""A replica that was down during an import lacks its snapshot only if a row has changed."""

import asyncio
import contextlib
from typing import NamedTuple

import pytest

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.owner.compute.tasks import GetPeerStatus
from riverbend.protocol.calls import NodeStatus
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import Credentials
from tests.deploy.waiting import wait_until

HOSPITAL, DATASET, ROW_COUNT = "hospital-01", "hospital-01/visits", 100


class Observation(NamedTuple):
    operator_status: NodeStatus
    admin_status: NodeStatus
    takes_jobs: bool


async def get_peer_status(config):
    address = config.get_own_member().address
    with contextlib.closing(Endpoint(address, Credentials(config), HOSPITAL)) as endpoint:
        return await endpoint.call(GetPeerStatus(), 30)


def miss_import(cluster, snapshot_path):
    """Return what a follower shows once it has applied the import, while any fetch fails."""
    leader = cluster.find_leader(HOSPITAL)
    name = min(set(cluster.get_node_names(HOSPITAL)) - {leader.name})
    config = cluster.load_node_config(name)
    cluster.stop(name)
    with cluster.connect(f"{HOSPITAL}-operator") as operator, cluster.connect("admin") as admin:
        operator.upload_snapshot(snapshot_path)
        operator.publish_dataset(DATASET, snapshot_path.name)
        (config.snapshot_directory / f"staging-{snapshot_path.name}").touch()
        commit_index = operator.get_node_status(leader.address, HOSPITAL, 30).replica.commit_index
        cluster.start(name)
        target = cluster.wait_until_reachable(name).address, HOSPITAL, 30

        def has_caught_up():
            status = operator.get_node_status(*target)
            is_healthy = all("snapshot" in problem for problem in status.problems)
            return is_healthy and status.replica.applied_index >= commit_index

        wait_until(has_caught_up)
        if (config.snapshot_directory / snapshot_path.name).exists():
            cluster.wait_until_ready([name])
        takes_jobs = snapshot_path.name in asyncio.run(get_peer_status(config)).snapshot_ids
        statuses = (client.get_node_status(*target) for client in (operator, admin))
        return Observation(*statuses, takes_jobs)


@pytest.fixture(scope="module")
def observations(create_module_cluster, tmp_path_factory):
    """Those of an import of equal rows, and then of one with a further row."""
    cluster = create_module_cluster(hospital_count=1, row_counts=[ROW_COUNT])
    directory = tmp_path_factory.mktemp("snapshots")
    changed_id = create_synthetic_snapshot(cluster.settings.schema, ROW_COUNT + 1, 0, directory)
    paths = cluster.get_snapshot_path(HOSPITAL), directory / changed_id
    return [miss_import(cluster, path) for path in paths]


def test_only_the_hospital_sees_that_a_replica_fetches_changed_rows(observations):
    equal, changed = observations
    assert equal.operator_status.problems == []
    assert "is being verified or fetched" in changed.operator_status.problems[0]
    assert equal.admin_status.problems == changed.admin_status.problems == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only changed rows need a fetch")
def test_the_number_of_workers_hides_whether_a_row_changed(observations):
    equal, changed = observations
    assert equal.takes_jobs == changed.takes_jobs
