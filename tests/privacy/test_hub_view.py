"""What the hub stores must not let it test a guess of a hospital's rows."""

import json

from riverbend.audit.export import export_ledger
from riverbend.owner.state.publications import (
    Publication,
    decrypt_publication,
    encrypt_publication,
    pack_row_counts,
)
from riverbend.protocol.schema import load_default_schema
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


def test_the_length_of_a_publication_hides_its_row_count():
    lengths = set()
    for row_count in (0, 127, 128, 10**10):
        fields = "operator", DATASET, "id", load_default_schema(), "snapshot"
        publication = Publication(*fields, row_counts=pack_row_counts([row_count]))
        entry = encrypt_publication(publication, b"secret")
        assert decrypt_publication(entry, b"secret").unpack_row_counts() == {"visits": row_count}
        lengths.add(len(entry.ciphertext))
    assert len(lengths) == 1


def test_a_publication_without_row_counts_keeps_the_ciphertext_of_format_4():
    fields = "operator", DATASET, "id", load_default_schema(), "snapshot"
    entry = encrypt_publication(Publication(*fields), b"secret")
    # The state machine of release 0.4 gave this.
    assert entry.ciphertext.hex() == "1b1144b9b482734a53b2430609916a45203ae1ad1b04175f0edf85fa"
    assert decrypt_publication(entry, b"secret") == Publication(*fields)
