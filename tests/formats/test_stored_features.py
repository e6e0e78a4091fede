"""Each kind of state that a release from 0.4 on has stored reads back whole, and stays in force."""

import json
import shutil
import tarfile

import apsw
import pytest

from riverbend import ConflictError, PermissionDeniedError
from riverbend.audit.export import export_ledger
from riverbend.audit.verify import verify_export
from riverbend.client.renewal import create_key_proof
from riverbend.client.result_store import ResultStore
from riverbend.deploy.authority import CertificateAuthority, load_private_key
from riverbend.deploy.backup import restore_backup
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.migrations import hub_schema, owner_schema
from riverbend.protocol.login import RenewalCall
from riverbend.protocol.version import SOFTWARE_VERSION
from riverbend.storage.format import MANIFEST_NAME, OUTLIER_SUFFIXES
from riverbend.storage.snapshot import open_snapshot
from riverbend.transport.identity import encode_private_key
from tests.formats import feature_network, stored_login
from tests.formats.feature_network import DATASETS, DEADLINE_SECONDS, HOSPITALS, RUN_GROUP
from tests.formats.fixture import FEATURE_DIRECTORY
from tests.formats.stored_state import convert_to_json, describe_result, read_network
from tests.formats.test_stored_releases import replace_addresses

ARCHIVE_PATHS = sorted(FEATURE_DIRECTORY.glob("*.tar.xz"))
CURRENT_ARCHIVE_PATH = FEATURE_DIRECTORY / f"{SOFTWARE_VERSION}.tar.xz"
# These have rows only while work is in progress, or after an upgrade or fault that is left out.
EMPTY_HUB_TABLES = {
    "answer_batches",
    "erasures",
    "misrouted_runs",
    "missing_partials",
    "tentative_outcomes",
}
EMPTY_OWNER_TABLES = {
    "discarded_records",
    "earlier_plaintexts",
    "incomplete_runs",
    "outbox",
    "refused_envelopes",
}


def extract_archive(archive_path, directory):
    with tarfile.open(archive_path) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
    replace_addresses(directory)
    return directory


@pytest.fixture(scope="module", params=ARCHIVE_PATHS, ids=lambda path: path.name)
def archive_path(request):
    return request.param


@pytest.fixture(scope="module")
def directory(archive_path, tmp_path_factory):
    """A copy on which no node has run."""
    return extract_archive(archive_path, tmp_path_factory.mktemp("stored"))


@pytest.fixture(scope="module")
def expected(directory):
    return json.loads((directory / "expected.json").read_text())


@pytest.fixture(scope="module")
def started_cluster(archive_path, expected, tmp_path_factory):
    """The running cluster, and its state before any test has changed it."""
    cluster = LocalCluster(extract_archive(archive_path, tmp_path_factory.mktemp("started")))
    for name in feature_network.BACKUP_NODES:
        backup_path = cluster.directory / "backups" / f"{name}.tar"
        restore_backup(cluster.load_node_config(name), backup_path)
    with cluster.run():
        with cluster.connect("admin") as admin:
            members = cluster.load_node_config(f"{RUN_GROUP}-1").members
            admin.add_run_group(RUN_GROUP, [member.address for member in members])
        yield cluster, read_network(cluster, expected["ids"], expected["year"])


@pytest.fixture
def cluster(started_cluster):
    return started_cluster[0]


def select_stored_fields(value, stored):
    """Return value without the fields that later releases have added to stored."""
    if isinstance(value, dict) and isinstance(stored, dict):
        return {name: select_stored_fields(value[name], stored[name]) for name in stored}
    if isinstance(value, list) and isinstance(stored, list) and len(value) == len(stored):
        return list(map(select_stored_fields, value, stored))
    return value


def read_definitions(database):
    return dict(database.execute("SELECT name, sql FROM sqlite_schema WHERE sql NOT NULL"))


@pytest.mark.parametrize(
    ("groups", "tables", "empty_tables"),
    [
        (["hub", RUN_GROUP], hub_schema.TABLES, EMPTY_HUB_TABLES),
        (HOSPITALS, owner_schema.TABLES, EMPTY_OWNER_TABLES),
    ],
    ids=["hub", "owner"],
)
def test_the_current_archive_has_rows_in_the_current_tables(tmp_path, groups, tables, empty_tables):
    assert CURRENT_ARCHIVE_PATH.stat().st_size < 1_000_000
    directory, current = extract_archive(CURRENT_ARCHIVE_PATH, tmp_path), apsw.Connection("")
    current.execute(tables)
    names = {name for (name,) in current.execute("SELECT tbl_name FROM sqlite_schema")}
    for group in groups:
        (path,) = directory.glob(f"data/{group}-1/consensus/state-*.sqlite")
        stored = apsw.Connection(str(path))
        assert read_definitions(current).items() <= read_definitions(stored).items()
        names = {name for name in names if not stored.execute(f"SELECT 1 FROM {name}").fetchall()}
        stored.close()
    assert names <= empty_tables


def test_every_user_reads_what_the_release_showed(started_cluster, expected):
    cluster, state = started_cluster
    # A replica that could not read its files would otherwise catch up from a peer unnoticed.
    assert list(cluster.directory.glob("data/*/consensus/damaged")) == []
    for name, stored in expected["state"].items():
        assert select_stored_fields(state[name], stored) == stored, name


def test_the_clients_copies_decode_and_give_the_same_results(directory, cluster, expected):
    (store_directory,) = directory.glob("keys/rika.results/*")
    store, results = ResultStore(store_directory), expected["state"]["results"]
    run_ids = [path.stem for path in store_directory.glob("*.run")]
    request_ids = [path.stem for path in store_directory.glob("*.request")]
    assert set(run_ids) == set(results) >= set(expected["state"]["fit"]["run_ids"])
    assert request_ids and all(map(store.load_request, request_ids))
    assert all(store.load_record(run_id).closure for run_id in run_ids)
    with cluster.connect("rika") as rika:
        for run_id, stored in results.items():
            result = convert_to_json(describe_result(rika.wait_for_result(run_id)))
            assert select_stored_fields(result, stored) == stored


def test_snapshots_with_outliers_exclusions_and_optional_tables_verify(directory):
    paths = directory.glob(f"data/hospital-01-1/snapshots/*/{MANIFEST_NAME}")
    snapshots = [open_snapshot(path.parent) for path in paths]
    for snapshot in snapshots:
        snapshot.verify()
    manifests = [snapshot.manifest for snapshot in snapshots]
    assert any(table.schema.optional for manifest in manifests for table in manifest.tables)
    (segment,) = next(item for item in manifests if item.exclusion_digest).segments
    assert segment.identifier_map and segment.arrays[f"total_cost{OUTLIER_SUFFIXES[0]}"].length


def test_stored_exports_verify_and_the_ledgers_continue_them(directory, cluster, expected):
    ca_certificate = directory / "authority" / "ca.pem"
    stored = expected["state"]["results"][expected["ids"]["runs"]["refined"]]
    assert verify_export(directory / "result.jsonl", ca_certificate).rows == stored["rows"]
    for hospital in HOSPITALS:
        report = verify_export(directory / f"{hospital}.jsonl", ca_certificate)
        with cluster.connect(f"{hospital}-owner-1") as data_owner:
            export_ledger(data_owner, path := cluster.directory / "continued.jsonl")
        assert report.head_hash in path.read_text()
        assert verify_export(path, ca_certificate).release_count >= report.release_count > 0
        path.unlink()


def test_an_interrupted_run_resumes_with_its_one_debit(cluster, expected):
    run_id = expected["ids"]["runs"]["interrupted"]
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        result = rika.wait_for_result(rika.resume_run(run_id).id)
        assert (result.excluded, result.is_resumed) == ({}, True)
        assert [debit.run_id for debit in data_owner.list_debits(DATASETS[0])].count(run_id) == 1


def test_an_upsert_uses_the_stored_identifiers_and_exclusions(cluster, expected, tmp_path):
    def count_visits(min_age):
        with cluster.connect("rika") as rika:
            request_id, parameters = expected["ids"]["requests"]["counts"], {"min_age": min_age}
            run = rika.submit_run(request_id, parameters, DATASETS[:1], None, DEADLINE_SECONDS)
            return sum(row["visit_count"] for row in rika.wait_for_result(run.id).rows)

    row_count = 2 * (feature_network.PATIENT_COUNT - len(feature_network.EXCLUDED_PATIENTS))
    upserted_count = len(feature_network.UPSERTED_VISITS)
    assert (count_visits(0), count_visits(100)) == (row_count, upserted_count)
    with cluster.connect("hospital-01-operator") as operator:
        visit_ids = [100, 2 * feature_network.EXCLUDED_PATIENTS[0]]
        feature_network.import_visits(operator, tmp_path, visit_ids, 100, is_increment=True)
    assert (count_visits(0), count_visits(100)) == (row_count, upserted_count + 1)


def test_revocations_and_the_removal_stay_in_force(cluster, expected):
    with (
        pytest.raises(PermissionDeniedError),
        cluster.connect(feature_network.REVOKED_RESEARCHER) as researcher,
    ):
        researcher.list_datasets()
    with cluster.connect("rika") as rika:
        run = rika.submit_run(expected["ids"]["requests"]["restored"], {"min_age": 0})
        assert rika.wait_for_result(run.id).excluded == {HOSPITALS[2]: "removed"}


def test_a_copy_of_the_authority_recovers_its_revocations(directory, tmp_path):
    authority = CertificateAuthority(shutil.copytree(directory / "authority", tmp_path / "ca"))
    assert authority.recover_revocations(authority.revocation_list_path.read_bytes()) == 0
    members = authority.list_members()
    assert [item for item, is_revoked in members if is_revoked] == authority.list_certificates(
        feature_network.REVOKED_RESEARCHER
    )
    with pytest.raises(ConflictError, match="is not revoked"):
        authority.reinstate_login(stored_login.REINSTATED_NAME)


def test_the_issuer_renews_the_stored_login_and_derives_its_partial_key(directory):
    private_key = load_private_key(directory / "login" / "login.key")
    with stored_login.open_issuer(LocalCluster(directory), validity_days=1) as issuer:
        reply = issuer.renew_certificate(RenewalCall(create_key_proof(private_key)))
        account = issuer.store.read_account(stored_login.LOGIN_NAME)
        partial_key = encode_private_key(issuer.store.derive_partial_key(account))
    assert "BEGIN CERTIFICATE" in reply.certificate
    assert partial_key == (directory / "login" / "login.partial-key").read_bytes()
