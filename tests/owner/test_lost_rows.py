"""An upload of equal rows does not serve an import whose rows the replicas have lost."""

import shutil

import pytest

from riverbend.owner.state import commands
from tests.deploy.waiting import wait_until
from tests.owner.state_harness import DATA_OWNER, DATASET, OwnerHarness


def test_no_debit_names_an_abandoned_publication():
    owner = OwnerHarness()
    owner.integrate()
    hold = owner.build_hold("run")
    owner.apply_command(commands.AbandonPublication(hold.publication_id))
    owner.publish_dataset("a")
    owner = owner.copy()
    assert owner.apply_command(hold) == "not_ready"
    assert owner.hold("run") == "held"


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
