import duckdb
import pyarrow as pa
import pyarrow.csv
import pytest

from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.importing.importer import import_files
from riverbend.model.schema import load_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError


@pytest.fixture(scope="module")
def query_omop(tmp_path_factory):
    directory, schema = tmp_path_factory.mktemp("omop"), load_schema("omop")
    snapshot = open_snapshot(directory / create_synthetic_snapshot(schema, 390_000, 3, directory))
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
        write_snapshot(batches, schema.select_tables(batches), tmp_path),
    )


@pytest.mark.parametrize(
    ("domain", "table", "prefix"),
    [("condition", "condition_occurrence", "condition"), ("drug", *["drug_exposure"] * 2)],
)
def test_synthetic_eras_merge_events_within_30_days(query_omop, domain, table, prefix):
    expected = query_omop(
        f"""WITH events AS (
                SELECT person_id, {domain}_concept_id AS concept, {table}_id AS id,
                    {prefix}_start_date AS start, coalesce({prefix}_end_date, start + 1) AS stop
                FROM {table}
            ), marked AS (
                SELECT *, coalesce(start > 30 + max(stop) OVER (
                    PARTITION BY person_id, concept ORDER BY start, id
                    ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), true) AS is_first
                FROM events
            ), numbered AS (
                SELECT *, count_if(is_first) OVER (
                    PARTITION BY person_id, concept ORDER BY start, id) AS era
                FROM marked
            )
            SELECT person_id, concept, min(start), max(stop), count(*)
            FROM numbered GROUP BY person_id, concept, era"""
    )
    actual = query_omop(
        f"""SELECT person_id, {domain}_concept_id, {domain}_era_start_date, {domain}_era_end_date,
                {table}_count FROM {domain}_era"""
    )
    # The row count cuts off the last patient of each of the three blocks.
    assert len({row[0] for row in set(actual) ^ set(expected)}) <= 3
    assert sum(row[-1] > 1 for row in actual) > 100


def write_required_tables(directory):
    schema = load_schema("omop")
    schema = schema.select_tables([table.table for table in schema.tables if not table.optional])
    directory.mkdir()
    for table in schema.tables:
        rows = pa.Table.from_batches(generate_batches(schema, 500, 0, table=table.table))
        pyarrow.csv.write_csv(rows, directory / f"{table.table}.csv")
    return schema


def test_dataset_lacks_an_optional_table_without_a_file(tmp_path):
    required = write_required_tables(tmp_path / "export")
    report = import_files([tmp_path / "export"], load_schema("omop"), tmp_path)
    assert len(required.tables) == 9
    assert open_snapshot(tmp_path / report.snapshot_id).schema == required
    assert report.snapshot_id == import_files([tmp_path / "export"], required, tmp_path).snapshot_id
    assert any("drug_era" in note and "the dataset lacks them" in note for note in report.notes)


def test_an_optional_table_is_required_once_the_dataset_has_it(tmp_path):
    write_required_tables(export := tmp_path / "export")
    (export / "drug_era.csv").write_text(
        "drug_era_id,person_id,drug_concept_id,drug_era_start_date,drug_era_end_date,"
        "drug_exposure_count,gap_days\n1,1,1503297,2020-01-01,2020-03-01,2,0\n"
    )
    report = import_files([export], load_schema("omop"), tmp_path)
    assert len(report.table_row_counts) == 10 and report.table_row_counts["drug_era"] == 1
    (export / "drug_era.csv").unlink()
    with pytest.raises(InvalidRequestError, match="the table drug_era needs a file"):
        import_files([export], open_snapshot(tmp_path / report.snapshot_id).schema, tmp_path)


def test_numbered_part_of_an_optional_table_is_refused(tmp_path):
    write_required_tables(tmp_path / "export")
    (tmp_path / "export/drug_era_1.csv").write_text("person_id\n")
    with pytest.raises(InvalidRequestError, match="the table drug_era needs a file"):
        import_files([tmp_path / "export"], load_schema("omop"), tmp_path)
