"""A replica that was down during an import fetches its snapshot, even if no row has changed."""

import asyncio
import contextlib
from typing import NamedTuple

import pytest

from riverbend.importing.importer import import_files
from riverbend.owner.compute.tasks import GetPeerStatus
from riverbend.protocol.calls import NodeStatus
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import Credentials
from tests.data.samples import format_csv, generate_records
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
    with cluster.connect(f"{HOSPITAL}-operator") as operator:

        def import_rows(row_count):
            (path := directory / "rows.csv").write_text(format_csv(generate_records(row_count)))
            secret, schema = operator.get_threshold_secret(DATASET), cluster.settings.schema
            report = import_files([path], schema, directory, threshold_secret=secret)
            return directory / report.snapshot_id

        operator.publish_dataset(DATASET, operator.upload_snapshot(import_rows(ROW_COUNT)))
        paths = [import_rows(count) for count in (ROW_COUNT, ROW_COUNT + 1)]
    return [miss_import(cluster, path) for path in paths]


def test_only_the_hospital_sees_that_a_replica_fetches_rows(observations):
    for observation in observations:
        assert "is being verified or fetched" in observation.operator_status.problems[0]
        assert observation.admin_status.problems == []


def test_the_number_of_workers_hides_whether_a_row_changed(observations):
    equal, changed = observations
    assert equal.takes_jobs == changed.takes_jobs
