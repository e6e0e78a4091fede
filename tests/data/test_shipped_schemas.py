import duckdb
import pyarrow as pa
import pyarrow.csv
import pytest

from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.importing.importer import import_files
from riverbend.model.schema import load_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot


@pytest.fixture(scope="module")
def query_omop(tmp_path_factory):
    directory, schema = tmp_path_factory.mktemp("omop"), load_schema("omop")
    snapshot = open_snapshot(directory / create_synthetic_snapshot(schema, 200_000, 3, directory))
    snapshot.verify()
    with duckdb.connect(config={"threads": 1}) as connection:
        for table in schema.tables:
            batches = snapshot.get_table(table.table).read_batches()
            connection.register(table.table, pa.Table.from_batches(batches))
        yield lambda sql: connection.execute(sql).fetchall()


@pytest.mark.parametrize("table", load_schema("omop").tables[2:], ids=lambda table: table.table)
def test_synthetic_events_lie_within_life_and_observation(query_omop, table):
    ((row_count, valid_count),) = query_omop(
        f"""SELECT count(*), count_if(
                e.{table.order_column} BETWEEN observation_period_start_date
                    AND least(observation_period_end_date, d.death_date)
                AND observation_period_start_date
                    >= make_date(year_of_birth, month_of_birth, day_of_birth))
            FROM {table.table} e LEFT JOIN person USING (person_id)
            LEFT JOIN observation_period USING (person_id) LEFT JOIN death d USING (person_id)"""
    )
    assert valid_count == row_count > 50


def test_synthetic_drugs_and_results_follow_the_diagnoses(query_omop):
    assert query_omop(
        """SELECT DISTINCT condition_concept_id FROM drug_exposure
           LEFT JOIN condition_occurrence USING (person_id, visit_occurrence_id)
           WHERE drug_concept_id = 1503297 AND visit_occurrence_id IS NOT NULL"""
    ) == [(201826,)]
    (_, untreated), (_, treated) = query_omop(
        """SELECT person_id IN (SELECT person_id FROM drug_exposure
                                WHERE drug_concept_id = 1503297), avg(value_as_number)
           FROM measurement WHERE measurement_concept_id = 3004410 GROUP BY 1 ORDER BY 1"""
    )
    assert 5 < untreated < treated - 1


@pytest.mark.parametrize("name", ["omop", "synthea"])
def test_export_under_the_aliases_gives_the_same_snapshot(tmp_path, name):
    schema, batches = load_schema(name), {}
    (tmp_path / "export").mkdir()
    for table in schema.tables:
        batches[table.table] = list(generate_batches(schema, 3_000, 0, table=table.table))
        header = [
            (*column.import_rules.aliases, column.name)[0].upper() for column in table.columns
        ]
        rows = pa.Table.from_batches(batches[table.table]).rename_columns(header)
        pyarrow.csv.write_csv(rows, tmp_path / "export" / f"{table.table.upper()}.csv")
    report = import_files([tmp_path / "export"], schema, tmp_path)
    assert (report.row_count, report.snapshot_id) == (
        3_000,
        write_snapshot(batches, schema, tmp_path),
    )
