"""Increments on a running hospital."""

import asyncio
import datetime
from concurrent.futures import ThreadPoolExecutor

import pytest

from riverbend.importing.importer import import_files
from riverbend.protocol.owner_calls import PublishDataset
from riverbend.system.errors import InvalidRequestError
from tests.deploy.waiting import wait_until
from tests.loads.clinic import DATASET, OPERATOR, load_clinic_schema, write_export, write_patients

DATA_DATE = datetime.date(2024, 2, 2)


def write_visit(directory, patient):
    return write_export(directory, visit=[(patient, f"V{patient}", "2024-02-02", "I10", 2)])


def import_increment(directory, patient):
    paths, schema = [write_visit(directory, patient)], load_clinic_schema()
    return directory / import_files(paths, schema, directory, is_increment=True).snapshot_id


def call_before_publication(operator, function):
    call_hospital, pending = operator.asynchronous.call_hospital, [function]

    async def delay_publication(call, *arguments, **options):
        if isinstance(call, PublishDataset) and pending:
            await asyncio.to_thread(pending.pop())
        return await call_hospital(call, *arguments, **options)

    operator.asynchronous.call_hospital = delay_publication


def test_interrupted_upsert_changes_nothing_and_concurrent_ones_lose_no_row(clinic, tmp_path):
    clinic.import_rows(write_patients(tmp_path, range(5)))
    expected, increment = clinic.execute_run(), import_increment(tmp_path, 5)

    def interrupt_upsert():
        raise InterruptedError

    def upsert_other_row():
        clinic.import_rows(write_visit(tmp_path, 6), "--upsert", "--data-through", DATA_DATE)

    with clinic.cluster.connect(OPERATOR) as operator:
        call_before_publication(operator, interrupt_upsert)
        with pytest.raises(InterruptedError):
            operator.upsert_rows(DATASET, increment, data_through=DATA_DATE)
        result = clinic.execute_run()
        assert (result.data_versions, round(result.rows[0]["n"])) == (expected.data_versions, 5)
        copies = [item for item in operator.list_snapshots() if item.state != "current"]
        assert [(item.state, bool(item.deletes_at)) for item in copies] == [
            ("unpublished", True)
        ] * 3
        call_before_publication(operator, upsert_other_row)
        operator.upsert_rows(DATASET, increment, data_through=DATA_DATE)
        with pytest.raises(InvalidRequestError, match="only an increment"):
            operator.publish_dataset(
                DATASET, operator.upload_snapshot(increment), allow_shrink=True, allow_older=True
            )
    result = clinic.execute_run()
    assert round(result.rows[0]["n"]) == 7
    assert result.data_versions["hospital-01"].data_date == DATA_DATE


def test_old_export_cannot_replace_an_increment_of_an_undated_dataset(clinic, tmp_path):
    clinic.import_rows(export := write_patients(tmp_path, range(10)))
    increment = write_visit(tmp_path, 10)
    outcome = clinic.import_rows(increment, "--upsert", expected_exit_code=3)
    assert "(--data-through) is missing" in outcome.stderr
    with (
        clinic.cluster.connect(OPERATOR) as operator,
        pytest.raises(InvalidRequestError, match="an increment needs a date"),
    ):
        operator.upsert_rows(DATASET, import_increment(tmp_path, 10), data_through=None)
    clinic.import_rows(increment, "--upsert", "--dry-run")
    clinic.import_rows(increment, "--upsert", "--data-through", DATA_DATE)
    assert "--allow-older" in clinic.import_rows(export, expected_exit_code=3).stderr
    assert clinic.count_visits() == 11


def test_upsert_survives_the_death_of_the_merging_replica(clinic, tmp_path):
    clinic.import_rows(write_patients(tmp_path, range(5)))
    cluster, increment = clinic.cluster, import_increment(tmp_path, 5)
    config = cluster.load_node_config(cluster.get_node_names("hospital-01")[0])
    with cluster.connect(OPERATOR) as operator, ThreadPoolExecutor() as executor:
        upsert = executor.submit(operator.upsert_rows, DATASET, increment, data_through=DATA_DATE)
        wait_until(lambda: list(config.snapshot_directory.glob(f"staging-*/{increment.name}")))
        cluster.stop(config.name, force=True)
        assert upsert.result().table_row_counts["visit"] == 6
        cluster.start(config.name)
        expected = ["current", "current", "replaced"] * 3
        wait_until(lambda: [item.state for item in operator.list_snapshots()] == expected)
    assert clinic.count_visits() == 6
