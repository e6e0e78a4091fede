"""`dataset exclude-patients`, from the list to the result of a run."""

import shutil
from pathlib import Path

import pytest

from riverbend import ConflictError, PermissionDeniedError
from riverbend.client.synchronous import Client
from riverbend.importing.importer import import_files
from riverbend.model.schema import load_schema
from riverbend.protocol import exclusion_calls, owner_calls
from tests.deploy.waiting import wait_until

DATASET, OPERATOR = "hospital-01/visits", "hospital-01-operator"
SCHEMA_TEXT = """table = "visits"
privacy_unit = "patient_id"
[columns]
patient_id = { type = "identifier" }
"""


class Hospital:
    """A hospital whose export has one row for each of the patients OPTOUT-1 to OPTOUT-100."""

    def __init__(self, cli, cluster, directory):
        self.cli, self.cluster, self.directory = cli, cluster, directory
        self.profile = f"--profile={cluster.get_profile_path(OPERATOR)}"
        self.export_path, self.schema_path = directory / "visits.csv", directory / "schema.toml"
        self.export_path.write_text(
            "patient_id\n" + "".join(f"OPTOUT-{n + 1}\n" for n in range(100))
        )
        self.schema_path.write_text(SCHEMA_TEXT)
        self.import_command = ("dataset", "import", self.export_path, self.profile)
        cli.run(*self.import_command, "--schema", self.schema_path, "--allow-shrink")

    def import_rows(self):
        return self.cli.read_json(*self.import_command)["row_count"]

    def exclude_patients(self, *numbers, options=()):
        text = "\ufeff" + "".join(f"OPTOUT-{number}\r\n" for number in numbers)
        (path := self.directory / "opt-outs.txt").write_text(text)
        record = self.cli.read_json("dataset", "exclude-patients", path, self.profile, *options)
        return record["added_count"], record["total_count"]

    def count_warnings(self, text, member=OPERATOR):
        """Return the number of replicas that show text to member."""
        names = self.cluster.get_node_names("hospital-01")
        addresses = [self.cluster.load_node_config(name).get_own_member().address for name in names]
        with self.cluster.connect(member) as client:
            calls = (client.asynchronous.get_node_status(a, "hospital-01", 60) for a in addresses)
            return sum(text in str(client.run_coroutine(call).warnings) for call in calls)


@pytest.fixture
def hospital(cli, create_cluster, tmp_path):
    return Hospital(cli, create_cluster(hospital_count=1, budget=10**6), tmp_path)


def test_excluded_patients_stay_out_of_every_later_import(hospital, monkeypatch):
    cluster = hospital.cluster
    monkeypatch.setattr(exclusion_calls, "MAX_PART_BYTES", 2 * exclusion_calls.TOKEN_BYTES)
    assert hospital.exclude_patients(1, 2, 3, 3, 4, 999) == (5, 5)
    wait_until(lambda: hospital.count_warnings("predate") == 3)
    assert "predate" in hospital.cli.run("group", "status", hospital.profile).stdout
    assert not hospital.count_warnings("predate", "admin")
    assert hospital.import_rows() == 96
    assert hospital.exclude_patients(1, 2) == (0, 5)
    wait_until(lambda: not hospital.count_warnings("predate"))
    assert hospital.exclude_patients(5) == (1, 6)
    assert hospital.import_rows() == hospital.import_rows() == 95
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        fields = {"title": "Count", "purpose": "Count", "epsilon": 1000, "max_runs": 1}
        sql = {"sql": "SELECT count(*) AS n FROM visits", "max_rows_per_patient": 1}
        request = rika.submit_request(fields | sql | {"datasets": [DATASET]})
        data_owner.approve_request(request.id)
        rika.wait_for_request(request.id)
        assert rika.wait_for_result(rika.submit_run(request.id).id).rows == [{"n": 95}]
        with pytest.raises(PermissionDeniedError):
            call = exclusion_calls.GetExclusionIndex(DATASET)
            data_owner.run_coroutine(data_owner.asynchronous.call_hospital(call))
    with cluster.connect(OPERATOR) as operator:
        tokens = operator.get_exclusion_list(DATASET).tokens
    cluster.stop_cluster()
    contents = {"hub": b"", "hospital-01": b""}
    for config in map(cluster.load_node_config, cluster.get_node_names()):
        paths = filter(Path.is_file, Path(config.data_directory).rglob("*"))
        contents[config.group] += b"".join(map(Path.read_bytes, paths))
    assert [group for group, content in contents.items() if tokens[:8] in content] == [
        "hospital-01"
    ]
    assert b"optout" not in b"".join(contents.values()).lower()


def test_the_ledger_does_not_show_whether_a_list_added_a_patient(hospital, tmp_path):
    with hospital.cluster.connect(OPERATOR) as operator:

        def get_ledger_position():
            call = operator.asynchronous.call_hospital(owner_calls.StartChange())
            return owner_calls.get_nonce_position(operator.run_coroutine(call))

        # A session or a day may begin meanwhile, but not during every attempt.
        growths = {True: [], False: []}
        for number in range(4):
            for is_new in growths:
                position = get_ledger_position()
                operator.exclude_patients(DATASET, [number])
                growths[is_new].append(get_ledger_position() - position)
    assert min(growths[True]) == min(growths[False]) == 1
    path, profile = (
        tmp_path / "ledger.jsonl",
        hospital.cluster.get_profile_path("hospital-01-owner-1"),
    )
    hospital.cli.run("audit", "export", "--output", path, "--profile", profile)
    hospital.cli.run("audit", "verify", path, "--profile", profile)
    assert path.read_text().count('"exclusion_list"') >= 8


def test_rows_without_the_current_list_are_not_published(hospital, monkeypatch, tmp_path):
    hospital.exclude_patients(1)
    with hospital.cluster.connect(OPERATOR) as operator:
        report = import_files([hospital.export_path], load_schema(hospital.schema_path), tmp_path)
        snapshot_id = operator.upload_snapshot(tmp_path / report.snapshot_id)
        with pytest.raises(ConflictError, match="current list of excluded patients"):
            operator.publish_dataset(DATASET, snapshot_id)

    def exclude_during_upload(client, *arguments, upload_snapshot=Client.upload_snapshot):
        client.exclude_patients(DATASET, ["OPTOUT-2"])
        return upload_snapshot(client, *arguments)

    monkeypatch.setattr(Client, "upload_snapshot", exclude_during_upload)
    assert "excluded during this import" in hospital.cli.read_error(6, *hospital.import_command)
    assert hospital.import_rows() == 98


def test_a_restore_keeps_the_list_and_needs_the_later_patients_again(hospital, tmp_path):
    cli, cluster = hospital.cli, hospital.cluster
    names = cluster.get_node_names("hospital-01")
    config_path, backup_path = cluster.get_config_path(names[0]), tmp_path / "backup.tar"
    hospital.exclude_patients(1)
    wait_until(lambda: hospital.count_warnings("predate") == 3)
    cli.run("node", "backup", config_path, backup_path)
    hospital.exclude_patients(2)
    cluster.stop_cluster()
    for name in names:
        shutil.rmtree(cluster.load_node_config(name).consensus_directory)
    cli.run("node", "restore", config_path, backup_path)
    for name in names:
        cluster.start(name)
        cluster.wait_until_reachable(name)
    cli.run("node", "vouch", names[1], "--yes", hospital.profile)
    cluster.start_cluster()
    wait_until(lambda: hospital.count_warnings("--complete-list") == 3)
    assert hospital.exclude_patients(3) == (1, 2)
    command = (*hospital.import_command, "--schema", hospital.schema_path)
    assert "--complete-list" in cli.read_error(6, *command)
    assert hospital.exclude_patients(1, 2, 3, options=["--complete-list"]) == (1, 3)
    assert cli.read_json(*command)["row_count"] == 97
