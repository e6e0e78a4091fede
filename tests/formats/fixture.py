"""Writes the two data directories that each later release must still be able to start on.

    python -m tests.formats.fixture

It replaces the archives of the current release, so run it only before that release is published.
Their private keys belong to this fixture's own certificate authorities and protect nothing.
"""

import datetime
import json
import tarfile
import tempfile
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from riverbend.audit.export import export_ledger, export_result
from riverbend.deploy.backup import create_backup
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.protocol.version import SOFTWARE_VERSION
from tests.deploy.waiting import wait_until
from tests.formats import feature_network
from tests.formats.stored_state import read_network

ARCHIVE_DIRECTORY = Path(__file__).parent / "releases"
FEATURE_DIRECTORY = Path(__file__).parent / "features"
DATASET = "hospital-01/visits"
DATA_OWNER = "hospital-01-owner-1"
BACKUP_NODE = "hospital-01-3"
ROW_COUNT = 500
SETTINGS = ClusterSettings(
    hospital_count=1, researcher_count=0, budget=10**7, row_counts=[ROW_COUNT]
)
PARAMETERS = {"min_age": 0}
VALIDITY = datetime.timedelta(days=50 * 365)
BACKDATING = datetime.timedelta(days=10 * 365)
REQUEST = {
    "title": "Visits by sex",
    "purpose": "A stored request that later releases must still run",
    "datasets": [DATASET],
    # Large enough that a count has no noise, except with negligible probability.
    "epsilon": 100_000,
    "max_runs": 10,
    "max_rows_per_patient": ROW_COUNT,
    "sql": "SELECT sex, COUNT(*) AS visit_count FROM visits WHERE age >= $min_age GROUP BY sex",
    "parameters": {"min_age": {"type": "int", "min": 0, "max": 110}},
}


def extend_validity():
    """Return a context in which the authority and the issuer certify for decades."""
    return mock.patch.multiple(
        "riverbend.deploy.authority",
        _ROOT_VALIDITY=VALIDITY,
        DEFAULT_VALIDITY_DAYS=VALIDITY.days,
        BACKDATING=BACKDATING,
    )


def provision_cluster(directory, settings=SETTINGS, edit_config=lambda config: config):
    """Return a cluster with relative paths only, whose certificates are valid for decades."""
    with extend_validity():
        return LocalCluster.provision(
            directory,
            settings,
            edit_config=lambda config: replace(edit_config(config), witness_directory="witness"),
        )


def run_study(cluster):
    """Integrate and run REQUEST, write the exports, and return what a reader must find."""
    with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:
        request = rika.submit_request(REQUEST)
        data_owner.approve_request(request.id)
        result = rika.wait_for_result(rika.submit_run(request.id, PARAMETERS).id)
        wait_until(lambda: not data_owner.get_budget(DATASET).held)
        year = data_owner.get_budget(DATASET).year
        export_result(result, cluster.directory / "result.jsonl")
        export_ledger(data_owner, cluster.directory / "ledger.jsonl")
    return {"request_id": request.id, "run_id": result.run.id, "rows": result.rows, "year": year}


def write_basic_cluster(directory):
    cluster = provision_cluster(directory)
    with cluster.run():
        expected = run_study(cluster)
        create_backup(cluster.load_node_config(BACKUP_NODE), cluster.directory / "backup.tar")
        # A replica that is stopped writes a checkpoint. The killed ones must replay their log.
        cluster.stop("hub-1", "hospital-01-1")
    return expected


def write_feature_cluster(directory):
    edit_config = feature_network.build_config_editor()
    cluster = provision_cluster(directory, feature_network.SETTINGS, edit_config)
    with extend_validity(), cluster.run():
        ids = feature_network.record_features(cluster)
        with cluster.connect(DATA_OWNER) as data_owner:
            year = data_owner.get_budget(DATASET).year
        state = read_network(cluster, ids, year)
        cluster.stop(*(name for name in cluster.get_node_names() if name.endswith("-1")))
    return {"ids": ids, "year": year, "state": state}


def write_archive(archive_path, write_cluster):
    def select_member(member):
        if Path(member.name).name in ("node.log", "node.pid"):
            return None
        member.uid = member.gid = 0
        member.uname = member.gname = ""
        return member

    with tempfile.TemporaryDirectory() as directory:
        expected = write_cluster(Path(directory))
        Path(directory, "expected.json").write_text(json.dumps(expected))
        archive_path.parent.mkdir(exist_ok=True)
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(directory, ".", filter=select_member)


if __name__ == "__main__":
    write_archive(ARCHIVE_DIRECTORY / f"{SOFTWARE_VERSION}.tar.xz", write_basic_cluster)
    write_archive(FEATURE_DIRECTORY / f"{SOFTWARE_VERSION}.tar.xz", write_feature_cluster)
