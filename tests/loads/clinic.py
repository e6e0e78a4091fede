"""A small dataset of three tables, and a hospital that loads it."""

import contextlib
import functools
import http.client
import math
import re
import tempfile
from pathlib import Path

from riverbend.model.schema import load_schema
from tests.console.studies import approve_study, submit_study

SCHEMA_PATH = Path(__file__).with_name("clinic.toml")
DATASET, OPERATOR = "hospital-01/clinic", "hospital-01-operator"


@functools.cache
def load_clinic_schema():
    return load_schema(SCHEMA_PATH)


def write_export(directory, **rows_by_table):
    """Return a new directory with a CSV file for each of rows_by_table."""
    export_directory = Path(tempfile.mkdtemp(dir=directory))
    for name, rows in rows_by_table.items():
        header = [column.name for column in load_clinic_schema().get_table(name).columns]
        lines = (",".join(map(str, row)) + "\n" for row in (header, *rows))
        (export_directory / f"{name}.csv").write_text("".join(lines))
    return export_directory


def write_patients(directory, patients):
    """Return an export in which each of patients has one row in each table."""
    return write_export(
        directory,
        person=[(patient, 40) for patient in patients],
        visit=[(patient, f"V{patient}", "2024-01-01", "E11", 1) for patient in patients],
        drug=[(patient, f"V{patient}", 5) for patient in patients],
    )


class Clinic:
    """Runs the commands of hospital-01's operator, and counts its visits with negligible noise."""

    def __init__(self, cluster, cli):
        self.cluster, self.cli = cluster, cli

    def run_command(self, *arguments, expected_exit_code=0):
        profile = ("--profile", self.cluster.get_profile_path(OPERATOR), "--dataset", DATASET)
        return self.cli.run("dataset", *arguments, *profile, expected_exit_code=expected_exit_code)

    def import_rows(self, *arguments, **options):
        return self.run_command("import", *arguments, "--schema", SCHEMA_PATH, **options)

    @functools.cached_property
    def request(self):
        with self.cluster.connect("hospital-01-owner-1") as data_owner:
            data_owner.set_policy(DATASET, budget=1000)
        sql = "SELECT COUNT(*) AS n FROM visit"
        fields = {"datasets": [DATASET], "epsilon": 30, "max_runs": 30, "max_rows_per_patient": 1}
        return approve_study(self.cluster, submit_study(self.cluster, sql=sql, **fields))

    def execute_run(self, **options):
        with self.cluster.connect("rika") as rika:
            return rika.wait_for_result(rika.submit_run(self.request.id, **options).id)

    def count_visits(self):
        return round(self.execute_run().rows[0]["n"])

    def read_data_age(self):
        address = self.cluster.load_node_config("hospital-01-1").metrics_address
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        match = re.search(rf'data_age_seconds{{.*dataset="{DATASET}".*}} (.*)', text)
        return float(match[1]) if match else math.inf
