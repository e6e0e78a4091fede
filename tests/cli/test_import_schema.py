import pytest

from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.importing import importer
from riverbend.storage import writer
from tests.console.studies import restore_hospital_afterward
from tests.data.samples import UNLIMITED_SCHEMA, format_csv, generate_records


@pytest.fixture
def constant_salt(monkeypatch):
    """Make two imports have equal snapshot ids exactly if their schemas and rows are equal."""
    monkeypatch.setattr(importer, "token_hex", lambda _: "0")


@pytest.mark.usefixtures("constant_salt")
def test_import_keeps_the_schema_of_a_dataset_that_the_hub_does_not_list(
    cli, create_cluster, tmp_path
):
    cluster = create_cluster(hospital_count=1)
    (tmp_path / "schema.toml").write_text(
        'table = "visits"\nprivacy_unit = "person"\n[columns]\nperson = { type = "identifier" }'
    )
    (tmp_path / "rows.csv").write_text("person\n1\n")
    operator, admin = map(cluster.get_profile_path, ("hospital-01-operator", "admin"))
    command = ("dataset", "import", tmp_path / "rows.csv", "--profile", operator)
    cli.run("hospital", "remove", "hospital-01", "--profile", admin)
    report = cli.read_json(*command, "--schema", tmp_path / "schema.toml", "--allow-shrink")
    assert cli.read_json(*command) == report | {"notes": []}
    assert cli.read_json(*command, "--dataset", "hospital-01/visits") == report | {"notes": []}
    assert "schema of hospital-01/visits changed" in report["notes"][0]


def test_import_requires_a_schema_until_a_restored_hospital_has_recovered(
    cli, create_cluster, tmp_path
):
    cluster = create_cluster(hospital_count=1)
    names = cluster.get_node_names("hospital-01")
    for name in names:
        create_backup(cluster.load_node_config(name), tmp_path / f"{name}.tar")
    cluster.stop_cluster()
    for name in names:
        restore_backup(cluster.load_node_config(name), tmp_path / f"{name}.tar")
        cluster.start(name)
    (tmp_path / "rows.csv").write_text("person\n1\n")
    command = ("dataset", "import", tmp_path / "rows.csv", "--dataset", "hospital-01/visits")
    operator = cluster.get_profile_path("hospital-01-operator")
    assert "pass --schema" in cli.read_error(7, *command, "--profile", operator)


@pytest.fixture
def secrets(monkeypatch):
    """The threshold_secret of each snapshot that this process writes."""
    recorded_secrets = []

    def record_secret(secret, create_key=writer.ThresholdKey):
        recorded_secrets.append(secret)
        return create_key(secret)

    monkeypatch.setattr(writer, "ThresholdKey", record_secret)
    return recorded_secrets


def test_first_import_of_a_local_cluster_has_the_secret_of_later_ones(
    cli, create_cluster, tmp_path, secrets
):
    path = tmp_path / "rows.csv"
    path.write_text(format_csv(generate_records(200)))
    cluster = create_cluster(hospital_count=1, total_rows=None, data_files=[str(path)])
    profile = cluster.get_profile_path("hospital-01-operator")
    cli.read_json("dataset", "import", path, "--profile", profile)
    first_secret, second_secret = secrets
    assert first_secret == second_secret != b""


def test_each_dataset_keeps_its_own_threshold_secret_across_a_restore(
    cli, create_cluster, tmp_path, secrets
):
    cluster = create_cluster(hospital_count=2, total_rows=100)
    (tmp_path / "rows.csv").write_text(format_csv(generate_records(200)))

    def import_rows(hospital, name):
        options = ("--dataset", f"{hospital}/{name}", "--schema", "visits")
        profile = cluster.get_profile_path(f"{hospital}-operator")
        cli.read_json("dataset", "import", tmp_path / "rows.csv", *options, "--profile", profile)
        return secrets.pop()

    secret = import_rows("hospital-01", "visits")
    others = import_rows("hospital-01", "other"), import_rows("hospital-02", "visits")
    assert len(secret) == 32 and secret not in others
    with restore_hospital_afterward(cluster, tmp_path):
        pass
    assert import_rows("hospital-01", "visits") == secret


@pytest.mark.usefixtures("constant_salt")
def test_only_a_new_dataset_gets_the_row_limit_of_the_shipped_schema(cli, create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1, total_rows=100, schema=UNLIMITED_SCHEMA)
    patient = {"patient_id": "1", "diagnosis_code": "I21.4", "procedure_code": None}
    records = [record | patient for record in generate_records(16_385)]
    (tmp_path / "rows.csv").write_text(format_csv(records))
    operator = cluster.get_profile_path("hospital-01-operator")
    command = ("dataset", "import", tmp_path / "rows.csv", "--profile", operator)
    report = cli.read_json(*command)
    assert report["row_count"] == 16_385
    assert cli.read_json(*command, "--schema", "visits") == report
    error = cli.read_error(3, *command, "--schema", "visits", "--dataset", "hospital-01/new")
    assert "patient_row_limit" in error


@pytest.mark.usefixtures("constant_salt")
def test_import_keeps_the_tie_order_and_names_a_shared_identifier(cli, create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1, total_rows=100)
    (tmp_path / "schema.toml").write_text("""table = "visits"
        privacy_unit = "patient_id"
        [columns]
        patient_id = { type = "identifier" }
        claim_id = { type = "identifier", belongs_to_patient = true }
        visit_id = { type = "identifier", belongs_to_patient = true }""")
    (tmp_path / "rows.csv").write_text("patient_id,claim_id,visit_id\n1,1,7\n2,2,7\n3,3,8\n4,4,8\n")
    command = ("dataset", "import", tmp_path / "rows.csv", "--schema", tmp_path / "schema.toml")
    command += ("--allow-shrink", "--profile", cluster.get_profile_path("hospital-01-operator"))
    report = cli.read_json(*command)
    assert "different patients have the same visit_id" in report["notes"][0]
    assert cli.read_json(*command) == report | {"notes": report["notes"][:1]}
    with cluster.connect("rika") as rika:
        (dataset,) = rika.list_datasets()
    assert dataset.schema.tie_order == ("visit_id",)
    assert dataset.schema.list_patient_identifiers() == ["claim_id"]


@pytest.mark.usefixtures("constant_salt")
def test_a_corrected_export_gets_back_the_key_that_a_faulty_one_lost(cli, create_cluster, tmp_path):
    operator = create_cluster(hospital_count=1).get_profile_path("hospital-01-operator")
    records = generate_records(40)
    (tmp_path / "good.csv").write_text(format_csv(records))
    (tmp_path / "faulty.csv").write_text(format_csv([row | {"visit_id": 0} for row in records]))
    first, faulty, repeated, corrected = (
        cli.read_json("dataset", "import", tmp_path / name, "--profile", operator, "--allow-shrink")
        for name in ("good.csv", "faulty.csv", "faulty.csv", "good.csv")
    )
    assert "has no belongs_to_patient" in faulty["notes"][0] == repeated["notes"][0]
    assert corrected["snapshot_id"] == first["snapshot_id"]
