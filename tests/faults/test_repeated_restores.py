"""Restores that erase every trace of a run's partial, or that hide released debits."""

import shutil
from decimal import Decimal

import pytest

import riverbend
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.protocol.owner_calls import GetDatasetSchema
from riverbend.protocol.schema import load_default_schema

HOSPITAL, DATASET = "hospital-01", "hospital-01/visits"
DATA_OWNER = f"{HOSPITAL}-owner-1"
# Two independent draws of these 12 cells are equal with a probability below 1e-30.
REQUEST = {
    "title": "Visits",
    "purpose": "Test",
    "datasets": [DATASET],
    "epsilon": 0.01,
    "max_runs": 10,
    "max_rows_per_patient": 1,
    "sql": "SELECT sex, visit_type, COUNT(*) AS visit_count FROM visits GROUP BY ALL",
}


def create_backups(cluster, group, directory):
    for name in cluster.get_node_names(group):
        create_backup(cluster.load_node_config(name), directory / name)


def restore_backups(cluster, group, directory):
    """Stop a group and restore it as after a reboot, so that nothing reveals the restore."""
    names = cluster.get_node_names(group)
    cluster.stop(*names, force=True)
    for name in names:
        config = cluster.load_node_config(name)
        restore_backup(config, directory / name)
        shutil.rmtree(config.witness_directory, ignore_errors=True)


def start_group(cluster, group):
    for name in cluster.get_node_names(group):
        cluster.start(name)


def test_a_hospital_declines_a_run_that_both_copies_may_have_answered(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1)
    with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:
        request_id = data_owner.approve_request(rika.submit_request(REQUEST).id).id
        create_backups(cluster, HOSPITAL, tmp_path)
        cluster.stop(*cluster.get_node_names(HOSPITAL))
        run_id = rika.submit_run(request_id, deadline_seconds=3600).id
    create_backups(cluster, "hub", tmp_path)

    def restore_network():
        for group in ("hub", HOSPITAL):
            restore_backups(cluster, group, tmp_path)
        start_group(cluster, HOSPITAL)

    def read_outcome(is_confirmed):
        start_group(cluster, "hub")
        with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:
            if is_confirmed:
                with cluster.connect(f"{HOSPITAL}-operator") as operator:
                    operator.add_data_owner(cluster.directory / "keys" / f"{DATA_OWNER}.pem")
                data_owner.confirm_budget(DATASET, data_owner.get_budget(DATASET).remaining)
                data_owner.approve_request(request_id)
            result = rika.wait_for_result(rika.resume_run(run_id).id, timeout_seconds=120)
            return result.partials, result.excluded, data_owner.get_budget(DATASET).spent

    for _ in range(3):
        restore_network()
        assert read_outcome(is_confirmed=True) == ({}, {HOSPITAL: "restored"}, 0)

    # An unconfirmed ledger finishes no upload either, so this one precedes the restore.
    snapshot_id = create_synthetic_snapshot(load_default_schema(), 100, 99, tmp_path)
    with cluster.connect(f"{HOSPITAL}-operator") as operator:
        operator.upload_snapshot(tmp_path / snapshot_id)
    restore_network()
    with cluster.connect(f"{HOSPITAL}-operator") as operator:
        for name in cluster.get_node_names(HOSPITAL):
            cluster.wait_until_reachable(name)
        other_id = create_synthetic_snapshot(load_default_schema(), 100, 98, tmp_path)
        with pytest.raises(riverbend.UnavailableError, match="cannot finish an upload"):
            operator.upload_snapshot(tmp_path / other_id)
        with pytest.raises(riverbend.UnavailableError, match="out of date"):
            operator.publish_dataset(DATASET, snapshot_id, allow_shrink=True)
    assert read_outcome(is_confirmed=False) == ({}, {HOSPITAL: "budget_unconfirmed"}, 0)


def test_a_restored_hospital_shows_no_budget_until_it_has_recovered(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1)
    create_backups(cluster, HOSPITAL, tmp_path)
    with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:
        request_id = data_owner.approve_request(rika.submit_request(REQUEST).id).id
        assert rika.wait_for_result(rika.submit_run(request_id).id).state == "complete"
        cluster.stop(*cluster.get_node_names())
        # With their witnesses, the replicas need no hub to know that they are current.
        start_group(cluster, HOSPITAL)
        assert data_owner.get_budget(DATASET).spent == Decimal("0.01")

        restore_backups(cluster, HOSPITAL, tmp_path)
        start_group(cluster, HOSPITAL)
        call = data_owner.asynchronous.call_hospital(GetDatasetSchema(DATASET))
        assert data_owner.run_coroutine(call).may_be_stale
        profile_path = cluster.get_profile_path(DATA_OWNER)
        with (
            riverbend.connect(profile_path, timeout_seconds=5) as client,
            pytest.raises(riverbend.UnavailableError),
        ):
            client.get_budget(DATASET)
        start_group(cluster, "hub")
        assert data_owner.get_budget(DATASET).spent == Decimal("0.01")
