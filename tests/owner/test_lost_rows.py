"""An upload of equal rows does not serve an import whose rows the replicas have lost."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend import UnavailableError
from riverbend.owner.dataset_api import DatasetApi
from riverbend.owner.state import commands
from tests.deploy.waiting import wait_until
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import DATA_OWNER, DATASET, OwnerHarness
from tests.owner.unsigned_audit import check_audit


def test_no_debit_names_an_abandoned_publication():
    owner = OwnerHarness()
    owner.integrate()
    hold = owner.build_hold("run")
    owner.apply(commands.AbandonPublication, hold.publication_id)
    owner.publish_dataset("a")
    owner = owner.copy()
    assert owner.apply_command(hold) == "not_ready"
    assert owner.hold("run") == "held"


def start_upload(harness, call_peer):
    """Check the publications on a replica without rows, whose peers' statuses list none."""
    names = [f"hospital-01-{number}" for number in (1, 2, 3)]
    endpoints = [SimpleNamespace(peer_name=name, call=call_peer) for name in names[1:]]
    peers = [SimpleNamespace(status=True, endpoint=endpoint) for endpoint in endpoints]
    owner_api = mock.AsyncMock()
    owner_api.wait_for_receipt.side_effect = lambda *_: harness.send_receipts()
    snapshots = SimpleNamespace(install_snapshot=mock.AsyncMock(return_value=False))
    parts = (harness, snapshots, SimpleNamespace(list_peers=lambda: peers), None, owner_api)
    api = DatasetApi("hospital-01-1", harness.owner.state, *parts)
    api._list_copies = mock.AsyncMock(return_value=dict.fromkeys(names, frozenset()))
    asyncio.run(api._abandon_lost_publications())


def test_no_publication_is_abandoned_while_a_peer_verifies_its_rows():
    harness = RestoreHarness()
    call_peer = mock.AsyncMock(side_effect=[UnavailableError("no reply"), False, True])
    with pytest.raises(UnavailableError):
        start_upload(harness, call_peer)
    start_upload(harness, call_peer)
    assert harness.owner.hold("run") == "held"


def test_a_restore_brings_back_no_abandoned_publication():
    harness = RestoreHarness()
    backup = harness.owner.copy()
    start_upload(harness, mock.AsyncMock(return_value=False))
    harness.restore_hospital(backup)
    harness.run_session()
    assert harness.owner.hold("run") == "not_ready"
    check_audit(harness.owner)


@pytest.mark.parametrize("lost_count", [1, 3])
def test_an_upload_without_a_publication_brings_back_no_lost_import(
    create_cluster, tmp_path, lost_count
):
    cluster = create_cluster(hospital_count=1)
    source = {"title": "Visits", "purpose": "Test", "datasets": [DATASET], "epsilon": 1}
    source |= {"max_runs": 9, "max_rows_per_patient": 1, "sql": "SELECT count(*) AS n FROM visits"}
    names = cluster.get_node_names("hospital-01")
    paths = [next(cluster.load_node_config(name).snapshot_directory.iterdir()) for name in names]
    copy = shutil.copytree(paths[0], tmp_path / paths[0].name)
    with (
        cluster.connect("rika") as rika,
        cluster.connect(DATA_OWNER[0]) as data_owner,
        cluster.connect("hospital-01-operator") as operator,
    ):
        request_id = rika.submit_request(source).id
        data_owner.approve_request(request_id)
        old_version = rika.execute_run(request_id).data_versions["hospital-01"]
        cluster.stop(*names)
        for path in paths[:lost_count]:
            shutil.rmtree(path)
        for name in names:
            cluster.start(name)
        wait_until(lambda: data_owner.get_budget(DATASET))
        operator.upload_snapshot(copy)
        if lost_count == len(names):
            result = rika.execute_run(request_id, reuse=False, deadline_seconds=5)
            assert result.excluded == {"hospital-01": "deadline"}
            operator.publish_dataset(DATASET, copy.name)
        version = rika.execute_run(request_id, reuse=False).data_versions["hospital-01"]
        assert (version == old_version) == (lost_count < len(names))
