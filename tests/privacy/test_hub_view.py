"""What the hub stores must not let it test a guess of a hospital's rows."""

import json

from riverbend.audit.export import export_ledger
from riverbend.storage.snapshot import open_snapshot
from tests.owner.state_harness import DATASET

REQUEST = {
    "title": "Visits",
    "purpose": "Test",
    "datasets": [DATASET],
    "epsilon": 1,
    "max_runs": 2,
    "max_rows_per_patient": 1,
    "sql": "SELECT count(*) AS n FROM visits",
}


def read_files(directories):
    paths = (path for directory in directories for path in directory.rglob("*"))
    return b"".join(path.read_bytes() for path in paths if path.is_file())


def test_no_hash_of_the_rows_reaches_the_hub(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1)
    snapshot = open_snapshot(cluster.get_snapshot_path("hospital-01"))
    with (
        cluster.connect("rika") as rika,
        cluster.connect("hospital-01-owner-1") as data_owner,
        cluster.connect("hospital-01-operator") as operator,
    ):
        request = data_owner.approve_request(rika.submit_request(REQUEST).id)
        assert rika.wait_for_result(rika.submit_run(request.id).id).state == "complete"
        operator.publish_dataset(DATASET, snapshot.id)
        assert rika.wait_for_result(rika.submit_run(request.id).id).state == "complete"
        export_ledger(data_owner, tmp_path / "ledger.jsonl")
    lines = [json.loads(line) for line in (tmp_path / "ledger.jsonl").read_text().splitlines()]
    labels = [line["publication_id"] for line in lines if line.get("type") == "debit"]
    # Equal labels would tell the hub that no patient was added between two publications.
    assert len(set(labels)) == 2

    hub_bytes = read_files(cluster.directory.glob("data/hub-*"))
    assert all(label.encode() in hub_bytes for label in labels)
    secrets = [bytes.fromhex(snapshot.id), snapshot.row_digest]
    assert [item for item in secrets if item in hub_bytes or item.hex().encode() in hub_bytes] == []

    log_bytes = read_files(cluster.directory.glob("data/hospital-*/consensus"))
    assert labels[0].encode() in log_bytes
    assert snapshot.row_digest not in log_bytes
