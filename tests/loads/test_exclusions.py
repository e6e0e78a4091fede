"""An excluded patient stays out of a running hospital's dataset."""

import shutil
from pathlib import Path

import pytest

from riverbend.consensus.witness import Witness
from riverbend.importing.importer import import_files
from riverbend.importing.patient_lists import parse_patient_list
from riverbend.protocol.owner_calls import ExclusionAddition, PublishDataset
from riverbend.protocol.snapshot_calls import ExclusionList
from riverbend.system.errors import ConflictError, InvalidRequestError
from tests.console.studies import approve_study, restore_hospital_afterward, submit_study
from tests.loads.clinic import DATASET, OPERATOR, load_clinic_schema, write_patients


def test_exclusion_holds_for_every_later_load(clinic, tmp_path):
    clinic.import_rows(export := write_patients(tmp_path, range(5)), "--data-through", "2024-03-31")
    (path := tmp_path / "opt-outs.txt").write_bytes(b"\xef\xbb\xbf1\r\n\r\n 2 \r\n77")
    assert "6 rows of 2 patients" in clinic.run_command("exclude-patients", path).stdout
    first = clinic.execute_run()
    assert round(first.rows[0]["n"]) == 3
    assert "0 rows" in clinic.run_command("exclude-patients", path).stdout
    old, new = (result.data_versions["hospital-01"] for result in (first, clinic.execute_run()))
    assert old.publication_id != new.publication_id
    assert str(new.data_date) == "2024-03-31"
    increment = write_patients(tmp_path, [1, 77, 8])
    arguments = (increment, "--upsert", "--key", "drug=person_id")
    outcome = clinic.import_rows(*arguments, "--data-through", "2024-03-30", expected_exit_code=3)
    assert "has data through 2024-03-31" in outcome.stderr
    assert "error: --data-through is 2024-03-30" in outcome.stderr
    outcome = clinic.import_rows(*arguments, "--data-through", "2024-04-01")
    assert "6 rows of excluded patients" in outcome.stdout
    assert clinic.count_visits() == 4
    assert "6 rows of excluded patients" in clinic.import_rows(export, "--allow-older").stdout
    with clinic.cluster.connect(OPERATOR) as operator:
        unfiltered_id = import_files([export], load_clinic_schema(), tmp_path).snapshot_id
        with pytest.raises(ConflictError, match="excluded patients"):
            operator.publish_dataset(DATASET, operator.upload_snapshot(tmp_path / unfiltered_id))
        paths = [write_patients(tmp_path, range(6))]
        refused_id = import_files(paths, load_clinic_schema(), tmp_path).snapshot_id
        with pytest.raises(ConflictError, match="excluded patients"):
            operator.publish_dataset(DATASET, operator.upload_snapshot(tmp_path / refused_id))
        copies = [item for item in operator.list_snapshots() if item.snapshot_id == refused_id]
        assert [bool(item.deletes_at) for item in copies] == [True] * 3
        with pytest.raises(InvalidRequestError, match="no identifier map"):
            operator.exclude_patients("hospital-01/visits", [1])
        with pytest.raises(InvalidRequestError, match=r"1,001 patients.*--capacity"):
            operator.exclude_patients(DATASET, range(1004))
        assert clinic.count_visits() == 3
        merged = operator.exclude_patients(DATASET, range(4, 30_000), capacity=30_000)
        assert merged.excluded_patient_count == 1
        expected = parse_patient_list([1, 2, *range(4, 30_000)])
        assert operator.get_exclusion_list(DATASET).fingerprints == expected
    assert clinic.count_visits() == 2


def test_open_run_and_second_dataset(clinic, tmp_path):
    clinic.import_rows(export := write_patients(tmp_path, range(5)))
    assert clinic.count_visits() == 5
    other_dataset, cluster = "hospital-01/other", clinic.cluster
    with cluster.connect(OPERATOR) as operator, cluster.connect("rika") as rika:
        snapshot_id = import_files([export], load_clinic_schema(), tmp_path).snapshot_id
        operator.publish_dataset(other_dataset, operator.upload_snapshot(tmp_path / snapshot_id))
        runs = [rika.submit_run(clinic.request.id) for _ in range(5)]
        operator.exclude_patients(DATASET, [1])
        assert {round(rika.wait_for_result(run.id).rows[0]["n"]) for run in runs} <= {4, 5}
        assert operator.exclude_patients(other_dataset, [2, 3]).table_row_counts["visit"] == 3
    assert clinic.count_visits() == 4


def test_catalog_keeps_an_excluded_patient_only_until_its_next_run(clinic, tmp_path):
    clinic.import_rows(write_patients(tmp_path, range(5)))
    assert clinic.count_visits() == 5
    fields = {"datasets": [DATASET], "epsilon": 30, "max_rows_per_patient": 1, "catalog": True}
    request = submit_study(clinic.cluster, sql="SELECT COUNT(*) AS n FROM visit", **fields)
    approve_study(clinic.cluster, request)
    with clinic.cluster.connect(OPERATOR) as operator, clinic.cluster.connect("rika") as rika:
        rika.wait_for_result(rika.submit_run(request.id).id)
        operator.exclude_patients(DATASET, [1])
        assert rika.query_catalog(request.id, "SELECT n FROM cells").rows == [{"n": 5}]
        rika.wait_for_result(rika.submit_run(request.id).id)
        assert rika.query_catalog(request.id, "SELECT n FROM cells").rows == [{"n": 4}]


def test_exclusion_survives_a_restore_of_an_earlier_backup(clinic, tmp_path):
    clinic.import_rows(export := write_patients(tmp_path, range(5)))
    assert clinic.count_visits() == 5
    (path := tmp_path / "opt-outs.txt").write_text("1\n")
    with restore_hospital_afterward(clinic.cluster, tmp_path):
        clinic.run_command("exclude-patients", path)
    assert clinic.count_visits() == 4
    clinic.import_rows(export)
    assert clinic.count_visits() == 4


def erase_hospital(cluster):
    cluster.stop(*(names := cluster.get_node_names("hospital-01")))
    for config in map(cluster.load_node_config, names):
        shutil.rmtree(config.data_directory)
        Witness(Path(config.witness_directory), config.group, config.name).delete()
        cluster.start(config.name)
    for name in names:
        cluster.wait_until_reachable(name)


def test_import_after_the_loss_of_every_disk_needs_the_list_again(clinic, tmp_path):
    (path := tmp_path / "opt-outs.txt").write_text("1\n")
    export, cluster = write_patients(tmp_path, range(5)), clinic.cluster
    clinic.import_rows(export, "--exclude-patients", path)
    erase_hospital(cluster)
    assert "--exclude-patients FILE" in clinic.import_rows(export, expected_exit_code=3).stderr
    (empty_path := tmp_path / "empty.txt").touch()
    for outcome in (
        clinic.run_command("exclude-patients", empty_path, expected_exit_code=3),
        clinic.import_rows(export, "--exclude-patients", empty_path, expected_exit_code=3),
    ):
        assert "--complete-list" in outcome.stderr
    with cluster.connect(OPERATOR) as operator:
        snapshot_id = import_files([export], load_clinic_schema(), tmp_path).snapshot_id
        operator.upload_snapshot(tmp_path / snapshot_id)
        stale_list = ExclusionList(addition=ExclusionAddition())
        with pytest.raises(InvalidRequestError, match="--complete-list"):
            operator.publish_dataset(DATASET, snapshot_id, exclusion_list=stale_list)
    outcome = clinic.import_rows(export, "--exclude-patients", path, "--complete-list")
    assert "excluded patients with rows in this import: 1," in outcome.stderr
    assert "3 rows of excluded patients" in clinic.import_rows(export, "--allow-older").stdout


def test_only_the_last_part_of_a_long_complete_list_ends_the_refusal(clinic, tmp_path):
    (path := tmp_path / "opt-outs.txt").write_text("\n".join(map(str, range(10, 60_000))))
    export, publication_count = write_patients(tmp_path, range(40)), 0
    options = ("--exclude-patients", path, "--capacity", 60_000)
    clinic.import_rows(export, *options)
    erase_hospital(clinic.cluster)
    with clinic.cluster.connect(OPERATOR) as operator:
        call_hospital = operator.asynchronous.call_hospital

        async def interrupt_third_publication(call, *arguments, **options):
            nonlocal publication_count
            publication_count += isinstance(call, PublishDataset)
            if isinstance(call, PublishDataset) and publication_count == 3:
                raise InterruptedError
            return await call_hospital(call, *arguments, **options)

        operator.asynchronous.call_hospital = interrupt_third_publication
        identifiers, schema = range(10, 60_000), load_clinic_schema()
        with pytest.raises(InvalidRequestError, match=r"which the hub learns$"):
            operator.get_exclusion_list(DATASET, identifiers, 25_000, is_complete=True)
        complete = operator.get_exclusion_list(DATASET, identifiers, 60_000, is_complete=True)
        report = import_files([export], schema, tmp_path, exclusion_list=complete)
        snapshot_id = operator.upload_snapshot(tmp_path / report.snapshot_id)
        with pytest.raises(InterruptedError):
            operator.publish_dataset(DATASET, snapshot_id, exclusion_list=complete)
    for arguments in ((), ("--upsert", "--key", "drug=person_id", "--data-through", "2024-04-01")):
        outcome = clinic.import_rows(export, *arguments, expected_exit_code=3)
        assert "--complete-list" in outcome.stderr
    clinic.run_command("exclude-patients", path, "--capacity", 30_000, "--complete-list")
    assert "90 rows of excluded patients" in clinic.import_rows(export, "--allow-older").stdout
    with clinic.cluster.connect(OPERATOR) as operator:
        assert operator.get_exclusion_list(DATASET).fingerprints == complete.fingerprints
