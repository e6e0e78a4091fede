"""The files that each release wrote can still be read, and a cluster starts and runs on them."""

import re
import tomllib
from decimal import Decimal

from riverbend.aggregator.cutoffs import VERSION_1_NOTICE, VERSION_2_NOTICE
from riverbend.audit.export import export_ledger
from riverbend.audit.verify import verify_export
from riverbend.deploy.backup import restore_backup
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.migrations.machine import STATE_FORMAT_VERSION
from riverbend.protocol.version import SOFTWARE_VERSION, WIRE_VERSION
from riverbend.storage.format import (
    MANIFEST_NAME,
    NARROW_SUFFIXES,
    SPARSE_SUFFIXES,
    TREE_SUFFIXES,
    VALIDITY_SUFFIX,
)
from riverbend.storage.snapshot import open_snapshot
from tests.deploy.waiting import wait_until
from tests.formats import fixture
from tests.formats.archives import ARCHIVE_NAMES
from tests.formats.fixture import DATA_OWNER, DATASET


def test_the_current_release_has_a_small_archive(current_archive_path):
    assert current_archive_path.stat().st_size < 1_000_000


def test_each_format_and_wire_version_has_its_own_release(pytestconfig):
    project = tomllib.loads((pytestconfig.rootpath / "pyproject.toml").read_text())["project"]
    changelog = (pytestconfig.rootpath / "CHANGELOG.md").read_text()
    releases = re.findall(r"^## (\S+)", changelog, re.MULTILINE)
    assert project["version"] == SOFTWARE_VERSION == releases[0]
    published = releases[1:] if f"## {SOFTWARE_VERSION} (unreleased)" in changelog else releases
    assert sorted(f"{name}.tar.xz" for name in published) == ARCHIVE_NAMES
    assert len(releases) >= max(WIRE_VERSION, STATE_FORMAT_VERSION)


def test_the_stored_snapshot_has_every_form_of_array_and_verifies(directory):
    snapshot = open_snapshot(next(directory.rglob(MANIFEST_NAME)).parent)
    (segment,) = snapshot.manifest.segments
    # Bit planes and a projection's bitmaps of patients end with a number.
    suffixes = ["#0", VALIDITY_SUFFIX]
    if snapshot.manifest.projections:
        suffixes += ["/rows", "/patients#0"]
    # Importer version 5 is that of release 0.5, which writes no narrow array and no tree.
    if snapshot.manifest.importer_version < 5:
        suffixes += [*NARROW_SUFFIXES, *TREE_SUFFIXES, ".month#leaves"]
    for suffix in [*suffixes, *SPARSE_SUFFIXES]:
        assert any(name.endswith(suffix) for name in segment.arrays), suffix
    snapshot.verify()


def test_stored_exports_verify(directory, expected):
    ca_certificate = directory / "authority" / "ca.pem"
    assert verify_export(directory / "result.jsonl", ca_certificate).rows == expected["rows"]
    report = verify_export(directory / "ledger.jsonl", ca_certificate)
    assert (report.integration_count, report.release_count) == (1, 1)


def check_stored_reuse(researcher, expected):
    request = researcher.get_request(expected["reusing_request_id"])
    assert request.document.draft.reuse_days == fixture.REUSING_REQUEST["reuse_days"]
    assert [comment.text for comment in researcher.list_comments(request.id)] == [fixture.COMMENT]
    result = researcher.wait_for_result(expected["reusing_run_id"])
    assert (result.rows, result.charges) == (expected["rows"], {"hospital-01": 0})
    assert result.data_versions["hospital-01"].data_date is None


def test_a_cluster_reads_its_stored_state_and_runs_on_it(directory, expected):
    cluster = LocalCluster(directory)
    restore_backup(cluster.load_node_config(fixture.BACKUP_NODE), directory / "backup.tar")
    epsilon = Decimal(fixture.REQUEST["epsilon"])
    with cluster.run(), cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:
        # A replica that could not read its files would otherwise catch up from a peer unnoticed.
        assert list(directory.glob("data/*/consensus/damaged")) == []
        request = rika.get_request(expected["request_id"])
        assert (request.state, request.run_count) == ("integrated", 1)
        assert rika.submit_request(fixture.REQUEST | {"revision": 1}).state == "pending"
        stored_result = rika.wait_for_result(expected["run_id"])
        assert stored_result.rows == expected["rows"]
        spent = data_owner.get_budget(DATASET, expected["year"]).spent
        assert spent == epsilon * expected["charged_run_count"]
        debits = data_owner.list_debits(DATASET)
        assert [debit.state for debit in debits] == ["settled"] * expected["run_count"]
        (debit,) = (debit for debit in debits if debit.run_id == expected["run_id"])
        assert list(debit.partial) == stored_result.partials["hospital-01"]

        statistic = request.document.draft.statistic
        is_version_1 = statistic.is_version_1
        if statistic.is_before_version_3:
            notice = VERSION_1_NOTICE if is_version_1 else VERSION_2_NOTICE
            assert stored_result.cutoff_notices[0] == notice
            assert notice in stored_result.to_pandas().to_csv()
            declined = rika.wait_for_result(rika.submit_run(request.id, fixture.PARAMETERS).id)
            assert declined.excluded == {"hospital-01": "needs_revision"}
            assert data_owner.list_debits(DATASET) == debits
            request = data_owner.approve_request(rika.resubmit_request(request.id).id)
            with cluster.connect("hospital-01-operator") as operator:
                assert operator.confirm_dataset(DATASET)
        assert rika.submit_request(fixture.REQUEST).id == request.id
        assert data_owner.approve_request(request.id).state == "integrated"
        result = rika.wait_for_result(rika.submit_run(request.id, fixture.PARAMETERS).id)
        assert (result.state, result.rows) == ("complete", expected["rows"])
        assert sum(row["visit_count"] for row in result.rows) == fixture.ROW_COUNT
        if "reusing_request_id" in expected:
            check_stored_reuse(rika, expected)
            assert result.data_versions["hospital-01"].data_date == fixture.DATA_DATE
            verify_export(directory / "reuse-ledger.jsonl", directory / "authority" / "ca.pem")
        wait_until(lambda: not data_owner.get_budget(DATASET).held)
        export_ledger(data_owner, directory / "continued.jsonl")
    report = verify_export(directory / "continued.jsonl", directory / "authority" / "ca.pem")
    assert (report.release_count, report.recovered_count) == (expected["run_count"] + 1, 0)
