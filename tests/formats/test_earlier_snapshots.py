"""Runs use a snapshot of release 0.1 or 0.2 only after its operator has confirmed it."""

import tarfile

import pytest

from riverbend.deploy.local.cluster import LocalCluster
from tests.cli import conftest as cli_fixtures
from tests.cli.concurrent_imports import import_before_publication
from tests.console.studies import submit_study
from tests.data.samples import format_csv, generate_records
from tests.formats import fixture
from tests.formats.archives import replace_addresses
from tests.formats.fixture import ARCHIVE_DIRECTORY

cli = cli_fixtures.cli
DATASET, DATA_OWNER = "hospital-01/visits", "hospital-01-owner-1"


def extract_cluster(version, directory):
    with tarfile.open(ARCHIVE_DIRECTORY / f"{version}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
    replace_addresses(directory)
    return LocalCluster(directory)


@pytest.mark.parametrize(
    ("version", "needs_confirmation"), [("0.1.0", True), ("0.2.0", True), ("0.3.0", False)]
)
def test_only_a_snapshot_before_0_3_needs_confirmation(tmp_path, version, needs_confirmation):
    cluster = extract_cluster(version, tmp_path)
    with (
        cluster.run(),
        cluster.connect("rika") as rika,
        cluster.connect(DATA_OWNER) as data_owner,
        cluster.connect("hospital-01-operator") as operator,
    ):
        request = rika.submit_request(fixture.REQUEST | {"revision": 7})
        data_owner.approve_request(request.id)
        rika.wait_for_request(request.id)

        def execute_run():
            return rika.wait_for_result(rika.submit_run(request.id, fixture.PARAMETERS).id)

        assert ("dataset confirm" in str(operator.get_group_status())) == needs_confirmation
        if needs_confirmation:
            debits = data_owner.list_debits(DATASET)
            assert execute_run().excluded == {"hospital-01": "needs_import"}
            assert len(data_owner.list_debits(DATASET)) == len(debits)
        assert operator.confirm_dataset(DATASET)
        assert not operator.confirm_dataset(DATASET)
        cluster.stop_cluster()
        cluster.start_cluster()
        assert sum(row["visit_count"] for row in execute_run().rows) == fixture.ROW_COUNT
        assert "dataset confirm" not in str(operator.get_group_status())


def test_a_new_import_does_not_silently_keep_the_schema_of_0_1(cli, tmp_path):
    cluster = extract_cluster("0.1.0", tmp_path)
    records = [record | {"diagnosis_code": "E119"} for record in generate_records(10)]
    (path := tmp_path / "rows.csv").write_text(format_csv(records))
    options = "--allow-shrink", "--profile", cluster.get_profile_path("hospital-01-operator")
    with cluster.run(), cluster.connect("hospital-01-operator") as operator:
        assert "--schema visits" in cli.read_error(3, "dataset", "import", path, *options)
        assert operator.confirm_dataset(DATASET)
        report = cli.read_json("dataset", "import", path, *options)
    assert report["row_count"] == 10 and "--schema visits" in str(report["notes"])


def test_a_confirmation_does_not_undo_a_concurrent_import(tmp_path):
    cluster = extract_cluster("0.2.0", tmp_path)
    with cluster.run(), cluster.connect("hospital-01-operator") as operator:
        outputs = import_before_publication(cluster, operator, fixture.ROW_COUNT, tmp_path)
        assert not operator.confirm_dataset(DATASET)
        copies = operator.list_snapshots()
    [current_id] = {item.snapshot_id for item in copies if item.state == "current"}
    assert current_id in outputs[0]


def test_a_snapshot_of_0_3_declines_sql_that_relies_on_unshared_identifiers(tmp_path):
    cluster = extract_cluster("0.3.0", tmp_path)
    with cluster.run(), cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:

        def list_exclusions(call):
            request = submit_study(cluster, sql=f"SELECT {call} AS visits FROM visits")
            data_owner.approve_request(request.id)
            return rika.wait_for_result(rika.submit_run(request.id).id).excluded

        spent = data_owner.get_budget(DATASET).spent
        assert list_exclusions("COUNT(DISTINCT visit_id)") == {"hospital-01": "needs_import"}
        assert data_owner.get_budget(DATASET).spent == spent
        assert list_exclusions("COUNT(visit_id)") == {}


def test_a_snapshot_of_0_3_orders_by_an_identifier_only_after_a_confirmation(tmp_path):
    cluster = extract_cluster("0.3.0", tmp_path)
    with cluster.run(), cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:

        def approve_ordering(column):
            sql = f"""SELECT sum(age) AS total FROM (FROM visits
                QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY {column}) = 1)"""
            request = submit_study(cluster, sql=sql)
            data_owner.approve_request(request.id)
            return request.id

        def list_exclusions(request_id):
            return rika.wait_for_result(rika.submit_run(request_id).id).excluded

        request_id, spent = approve_ordering("visit_id"), data_owner.get_budget(DATASET).spent
        assert list_exclusions(request_id) == {"hospital-01": "needs_import"}
        assert data_owner.get_budget(DATASET).spent == spent
        assert list_exclusions(approve_ordering("admit_date")) == {}
        with cluster.connect("hospital-01-operator") as operator:
            assert operator.confirm_dataset(DATASET)
        assert list_exclusions(request_id) == {}
