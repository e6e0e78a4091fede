"""Writes the data directory that each later release must still be able to start on.

    python -m tests.formats.fixture

It replaces the archive of the current release, so run it only before that release is published.
The archive's private keys belong to this fixture's own certificate authority and protect nothing.
"""

import datetime
import json
import tarfile
import tempfile
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from riverbend.audit.export import export_ledger, export_result
from riverbend.deploy.authority import CertificateAuthority, write_certificate
from riverbend.deploy.backup import create_backup
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.protocol.snapshot_calls import GetPublication
from riverbend.protocol.version import SOFTWARE_VERSION
from riverbend.transport.identity import load_certificate
from tests.deploy.waiting import wait_until

ARCHIVE_DIRECTORY = Path(__file__).parent / "releases"
DATASET = "hospital-01/visits"
DATA_OWNER = "hospital-01-owner-1"
BACKUP_NODE = "hospital-01-3"
ROW_COUNT = 500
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
REUSING_REQUEST = REQUEST | {"title": "Visits by sex, reused after an import", "reuse_days": 366}
COMMENT = "Why does this need 366 days?"
DATA_DATE = datetime.date(2024, 3, 1)


def provision_cluster(directory):
    """Return a cluster with relative paths only, whose certificates are valid for decades."""
    settings = ClusterSettings(
        hospital_count=1, researcher_count=0, budget=10**7, row_counts=[ROW_COUNT]
    )
    with mock.patch.multiple(
        "riverbend.deploy.authority", _ROOT_VALIDITY=VALIDITY, BACKDATING=BACKDATING
    ):
        cluster = LocalCluster.provision(
            directory,
            settings,
            edit_config=lambda config: replace(config, witness_directory="witness"),
        )
        authority = CertificateAuthority(directory / "authority")
        for path in [*directory.glob("keys/*.pem"), *directory.glob("nodes/*/*.pem")]:
            certificate = authority.renew_certificate(load_certificate(path), VALIDITY.days)
            write_certificate(path, certificate)
    return cluster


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


def record_reuse(cluster):
    """Record a comment, a data date, and a run that reuses the values of a replaced import."""
    with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:
        request = rika.submit_request(REUSING_REQUEST)
        data_owner.add_comment(request.id, COMMENT)
        data_owner.approve_request(request.id)
        rika.wait_for_result(rika.submit_run(request.id, PARAMETERS).id)
        wait_until(lambda: not data_owner.get_budget(DATASET).held)
        with cluster.connect("hospital-01-operator") as operator:
            call = operator.asynchronous.call_hospital(GetPublication(DATASET))
            snapshot_id = operator.run_coroutine(call).snapshot_id
            operator.publish_dataset(DATASET, snapshot_id, data_through=DATA_DATE)
        result = rika.wait_for_result(rika.submit_run(request.id, PARAMETERS).id)
        assert result.charges == {"hospital-01": 0}
        wait_until(lambda: all(item.state == "settled" for item in data_owner.list_debits(DATASET)))
        export_ledger(data_owner, cluster.directory / "reuse-ledger.jsonl")
    # The number of charged runs, and of all runs, in the archive.
    counts = {"charged_run_count": 2, "run_count": 3}
    return {"reusing_request_id": request.id, "reusing_run_id": result.run.id, **counts}


def write_archive(archive_path):
    def select_member(member):
        if Path(member.name).name in ("node.log", "node.pid"):
            return None
        member.uid = member.gid = 0
        member.uname = member.gname = ""
        return member

    with tempfile.TemporaryDirectory() as directory:
        cluster = provision_cluster(Path(directory))
        with cluster.run():
            expected = run_study(cluster) | record_reuse(cluster)
            create_backup(cluster.load_node_config(BACKUP_NODE), cluster.directory / "backup.tar")
            # A replica that is stopped writes a checkpoint. The killed ones must replay their log.
            cluster.stop("hub-1", "hospital-01-1")
        (cluster.directory / "expected.json").write_text(json.dumps(expected))
        archive_path.parent.mkdir(exist_ok=True)
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(directory, ".", filter=select_member)


if __name__ == "__main__":
    write_archive(ARCHIVE_DIRECTORY / f"{SOFTWARE_VERSION}.tar.xz")
