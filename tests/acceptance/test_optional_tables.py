"""Hospitals whose OMOP exports have different optional tables, on a cluster."""

import pyarrow as pa
import pyarrow.parquet
import pytest

from riverbend import InvalidRequestError
from riverbend.engine.synthetic import generate_batches
from riverbend.importing.importer import import_files
from riverbend.model.schema import load_schema
from tests.console.studies import approve_study, submit_study
from tests.deploy.waiting import wait_until

SCHEMA = load_schema("omop")
# Large enough that a count has no noise, except with negligible probability.
FIELDS = {"epsilon": 100, "max_rows_per_patient": 1, "vocabulary": "synthetic"}
METFORMIN = 1503297
ERA_SQL = """SELECT concept_name, count(DISTINCT person_id)
             FROM drug_era JOIN concept ON concept_id = drug_concept_id
             WHERE concept_name LIKE 'metf%' GROUP BY ALL"""


def import_tables(directory, seed, optional_names):
    """Return the snapshot's path, and the ids of the persons with an era of metformin."""
    (export := directory / "export").mkdir(parents=True)
    tables = {
        table.table: pa.Table.from_batches(generate_batches(SCHEMA, 8000, seed, table=table.table))
        for table in SCHEMA.tables
        if not table.optional or table.table in optional_names
    }
    for name, rows in tables.items():
        pyarrow.parquet.write_table(rows, export / f"{name}.parquet")
    eras = tables["drug_era"].to_pylist() if "drug_era" in tables else []
    person_ids = {row["person_id"] for row in eras if row["drug_concept_id"] == METFORMIN}
    return directory / import_files([export], SCHEMA, directory).snapshot_id, person_ids


def test_a_table_is_refused_until_every_hospital_has_it(create_cluster, tmp_path):
    first_path, first_ids = import_tables(tmp_path / "first", 1, ["visit_detail", "drug_era"])
    second_path, _ = import_tables(tmp_path / "second", 2, [])
    paths = [str(first_path), str(second_path)]
    cluster = create_cluster(hospital_count=2, schema=SCHEMA, snapshot_paths=paths)
    with pytest.raises(InvalidRequestError, match=r"schema of hospital-02/omop.*`drug_era`"):
        submit_study(cluster, sql=ERA_SQL, **FIELDS)
    visit_sql = "SELECT count(DISTINCT person_id) FROM visit_occurrence"
    request = approve_study(cluster, submit_study(cluster, sql=visit_sql, **FIELDS))
    with cluster.connect("rika") as rika, cluster.connect("hospital-02-operator") as operator:
        before = rika.execute_run(request.id)
        # The table has another index here than at the first hospital.
        path, second_ids = import_tables(tmp_path / "third", 2, ["drug_era"])
        operator.upload_snapshot(path)
        operator.publish_dataset("hospital-02/omop", path.name)
        wait_until(lambda: len(rika.list_datasets(["hospital-02/omop"])[0].schema.tables) == 10)
        after = rika.execute_run(request.id)
        request = approve_study(cluster, submit_study(cluster, sql=ERA_SQL, **FIELDS))
        eras = rika.execute_run(request.id)
    assert before.state == after.state == eras.state == "complete"
    assert before.rows == after.rows and before.data_versions != after.data_versions
    assert first_ids and second_ids
    (row,) = eras.rows
    assert list(row.values()) == ["metformin", len(first_ids) + len(second_ids)]
