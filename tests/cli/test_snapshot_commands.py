"""The guard against a shrinking import, and the list of each replica's snapshots."""

import asyncio
import datetime
import shutil
from unittest import mock

import pytest

import riverbend
from riverbend.client.operator import OperatorClient
from riverbend.client.row_loss import check_row_loss
from riverbend.client.synchronous import Client
from riverbend.importing.importer import import_files
from riverbend.protocol.snapshot_calls import Publication
from tests.cli.concurrent_imports import import_before_publication
from tests.data.samples import SCHEMA, format_csv, generate_records
from tests.deploy.waiting import wait_until

DATASET, OPERATOR = "hospital-01/visits", "hospital-01-operator"


@pytest.mark.parametrize(
    ("current", "new", "is_refused"),
    [
        ({"a": 1000}, {"a": 800}, False),
        ({"a": 1000}, {"a": 799}, True),
        ({"a": 1000}, {"renamed": 1000}, False),
        ({"a": 1000}, {"a": 10, "b": 2000}, True),
        ({"a": 1000, "b": 3}, {"a": 999, "b": 2}, False),
        ({"a": 1000, "b": 1}, {"a": 1000, "b": 0}, True),
        ({"a": 1000, "b": 20}, {"a": 9000, "b": 10}, True),
        ({"a": 1000, "b": 20}, {"a": 9000}, True),
        ({"a": 1000, "b": 0}, {"a": 1000}, False),
    ],
)
def test_each_table_is_checked_for_lost_rows(current, new, is_refused):
    if is_refused:
        with pytest.raises(riverbend.InvalidRequestError, match="--allow-shrink"):
            check_row_loss(DATASET, current, new)
    else:
        assert check_row_loss(DATASET, current, new) is None


def test_a_shrinking_import_needs_allow_shrink_and_its_predecessor_is_listed(
    cli, create_cluster, tmp_path
):
    cluster = create_cluster(hospital_count=1, total_rows=1000)
    first_id, path = cluster.get_snapshot_path("hospital-01").name, tmp_path / "visits.csv"
    path.write_text(format_csv(generate_records(100)))
    profile = ("--profile", cluster.get_profile_path(OPERATOR))
    command = ("dataset", "import", path, *profile)
    for options in ((), ("--dry-run",), ("--allow-empty",)):
        assert "from 1,000 to 100" in cli.read_error(3, *command, *options)
    assert "100 rows" in cli.read_error(3, *command, "--allow-shrink", "--expected-rows", "101")
    copies = cli.read_json("dataset", "snapshots", *profile)
    assert [(item["snapshot_id"], item["state"]) for item in copies] == [(first_id, "current")] * 3
    second_id = cli.read_json(*command, "--allow-shrink", "--expected-rows", "100")["snapshot_id"]

    path.write_text(format_csv(generate_records(10)))
    third_id = import_files([path], SCHEMA, tmp_path).snapshot_id
    with cluster.connect(OPERATOR) as operator:
        operator.upload_snapshot(tmp_path / third_id)
        with pytest.raises(riverbend.InvalidRequestError, match="allow_shrink"):
            operator.publish_dataset(DATASET, third_id)
        copies = operator.list_snapshots()
        expected = [(first_id, "replaced"), (second_id, "current"), (third_id, "unpublished")]
        assert sorted((item.snapshot_id, item.state) for item in copies) == sorted(expected * 3)
        now = datetime.datetime.now(datetime.UTC)
        for item in copies:
            if max_delay := {"replaced": 600, "unpublished": 4200}.get(item.state):
                assert max_delay - 100 < (item.deletes_at - now).total_seconds() <= max_delay
            else:
                assert item.deletes_at is None
        assert not operator.confirm_dataset(DATASET)

        cluster.stop("hospital-01-3")
        operator.publish_dataset(DATASET, third_id, allow_shrink=True)
        copies = operator.list_snapshots()
        assert (third_id, (DATASET,)) in [(item.snapshot_id, item.datasets) for item in copies]
        assert [item.replica for item in copies if item.state == "unreachable"] == ["hospital-01-3"]
    assert "unreachable" in cli.run("dataset", "snapshots", *profile).stdout
    with cluster.connect("rika") as rika, pytest.raises(riverbend.PermissionDeniedError):
        rika.list_snapshots()


def test_an_import_is_checked_for_lost_rows_if_no_replica_has_the_current_ones(
    cli, create_cluster, tmp_path
):
    cluster = create_cluster(hospital_count=1, total_rows=100)
    names = cluster.get_node_names("hospital-01")
    command = ("dataset", "import", "--profile", cluster.get_profile_path(OPERATOR))
    for row_count in (1, 150, 151):
        (tmp_path / f"{row_count}.csv").write_text(format_csv(generate_records(row_count)))
    cli.read_json(*command, tmp_path / "150.csv")
    cluster.stop(*names)
    for name in names:
        shutil.rmtree(cluster.load_node_config(name).snapshot_directory)
        cluster.start(name)
    cluster.find_leader("hospital-01")
    assert "from 150 to 1 " in cli.read_error(3, *command, tmp_path / "1.csv")
    assert cli.read_json(*command, tmp_path / "151.csv")["row_count"] == 151


def test_an_import_does_not_shrink_a_concurrent_one(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1, total_rows=100)
    first_id = cluster.get_snapshot_path("hospital-01").name
    with cluster.connect(OPERATOR) as operator:
        import_before_publication(cluster, operator, 1000, tmp_path)
        with pytest.raises(riverbend.InvalidRequestError, match="from 1,000 to 100"):
            operator.publish_dataset(DATASET, first_id)


def test_an_import_needs_allow_shrink_if_the_current_row_counts_are_unknown():
    operator = mock.AsyncMock()
    operator.call_hospital.side_effect = [Publication("a" * 64, needs_confirmation=False), None]
    with pytest.raises(riverbend.InvalidRequestError, match="--allow-shrink"):
        asyncio.run(OperatorClient.check_row_counts(operator, DATASET, {"visits": 150}))


def test_an_interrupted_import_deletes_its_upload(cli, create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(hospital_count=1, row_counts=[100])
    (path := tmp_path / "rows.csv").write_text(format_csv(generate_records(100)))
    upload_snapshot = Client.upload_snapshot

    def interrupt_upload(*arguments):
        upload_snapshot(*arguments)
        raise riverbend.InvalidRequestError("interrupted")

    monkeypatch.setattr(Client, "upload_snapshot", interrupt_upload)
    profile_path = cluster.get_profile_path(OPERATOR)
    assert "interrupted" in cli.read_error(3, "dataset", "import", "--profile", profile_path, path)
    with cluster.connect(OPERATOR) as operator:
        assert [item.state for item in operator.list_snapshots()] == ["current"] * 3
        operator.discard_snapshot(operator.list_snapshots()[0].snapshot_id)
        assert [item.state for item in operator.list_snapshots()] == ["current"] * 3


def test_an_import_needs_allow_shrink_if_a_recovery_has_lost_the_row_counts(
    cli, create_cluster, tmp_path
):
    cluster = create_cluster(hospital_count=1, row_counts=[100])
    (path := tmp_path / "rows.csv").write_text(format_csv(generate_records(10)))
    cluster.stop(*(names := cluster.get_node_names("hospital-01")))
    for name in names:
        shutil.rmtree(cluster.load_node_config(name).data_directory)
        cluster.start(name)
    profile_path = cluster.get_profile_path(OPERATOR)
    for name in names[:2]:
        cli.run("node", "vouch", name, "--yes", "--profile", profile_path)
    with cluster.connect(OPERATOR) as operator:
        wait_until(operator.list_data_owners)
    command = "dataset", "import", "--profile", profile_path, path, "--schema", "visits"
    assert "--allow-shrink" in cli.read_error(3, *command)
    assert cli.read_json(*command, "--allow-shrink")["row_count"] == 10
