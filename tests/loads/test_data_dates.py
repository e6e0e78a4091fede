"""Every form of a result names the date that the operator has stated."""

import datetime
import time

import pytest

from riverbend.client.data_dates import describe_data_dates
from riverbend.client.report import Report
from riverbend.system.errors import InvalidRequestError
from tests.console.studies import fetch_pages
from tests.deploy.waiting import wait_until
from tests.loads.clinic import DATASET, write_patients


def test_hospitals_are_grouped_by_date():
    versions = {"a": "1@2026-02-01", "b": "2", "c": "3@2026-02-01", "d": "4@2026-13-01"}
    assert describe_data_dates(versions) == ["Data through: 2026-02-01 (a, c); not stated (b, d)"]


def test_result_keeps_the_date_of_the_import_that_it_read(clinic, tmp_path):
    export = write_patients(tmp_path, range(5))
    outcome = clinic.import_rows(export, "--data-through", "01/02/2024", expected_exit_code=3)
    assert "such as 2026-03-31" in outcome.stderr
    outcome = clinic.import_rows(export, "--data-through", "2924-03-31", expected_exit_code=3)
    assert "in the future" in outcome.stderr
    clinic.import_rows(export, "--data-through", "2024-03-31")
    end_time = datetime.datetime(2024, 4, 1, tzinfo=datetime.UTC).timestamp()
    wait_until(lambda: abs(time.time() - clinic.read_data_age() - end_time) < 3600)
    result = clinic.execute_run()
    assert result.data_versions["hospital-01"].data_date == datetime.date(2024, 3, 31)
    assert "complete through 2024-03-31" in Report(result).methods
    for options in ((), ("--data-through", "2024-03-30")):
        outcome = clinic.import_rows(export, *options, expected_exit_code=3)
        assert "has data through 2024-03-31" in outcome.stderr
    with clinic.cluster.connect("hospital-01-operator") as operator:
        snapshot_id = operator.list_snapshots()[0].snapshot_id
        with pytest.raises(InvalidRequestError, match="allow_older"):
            operator.publish_dataset(DATASET, snapshot_id, allow_shrink=True)
    clinic.import_rows(export, "--allow-older")
    assert clinic.execute_run().data_versions["hospital-01"].data_date is None
    wait_until(lambda: clinic.read_data_age() < 3600)
    command = ("run", "wait", result.run.id, "--profile", clinic.cluster.get_profile_path("rika"))
    expected = "Data through: 2024-03-31 (hospital-01)"
    assert expected in clinic.cli.run(*command).stdout
    assert expected in fetch_pages(clinic.cluster, "rika", [f"runs/{result.run.id}"])[0]
    version = clinic.cli.read_json(*command)["data_versions"]["hospital-01"]
    assert version["data_date"] == "2024-03-31"
