import datetime
import random
import shutil

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from riverbend.deploy.local.data import create_snapshots, list_data_files
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping
from riverbend.model.schema import load_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import open_writer_pools, write_snapshot
from riverbend.system.errors import InvalidRequestError

SCHEMA_TEXT = """
name = "clinic"
privacy_unit = "person_id"

[tables.person]
one_row_per_patient = true

[tables.person.columns]
person_id = { type = "identifier", aliases = ["id"] }
birth_year = { type = "integer", min = 1900, max = 2030 }

[tables.visit.columns]
person_id = { type = "identifier" }
visit_id = { type = "identifier", belongs_to_patient = true }
ward = { type = "text", nullable = true }

[tables.drug]
order_column = "day"
indexes = [{ column = "concept_id" }]

[tables.drug.columns]
person_id = { type = "identifier" }
visit_id = { type = "identifier", belongs_to_patient = true, nullable = true }
day = { type = "date", min = 2020-01-01, max = 2020-12-31 }
concept_id = { type = "integer", min = -1, max = 2_147_483_647, nullable = true }
"""
CONCEPT_IDS = [-1, 0, 1, 1_503_297, 2_147_483_647]


@pytest.fixture
def schema(tmp_path):
    (tmp_path / "clinic.toml").write_text(SCHEMA_TEXT)
    return load_schema(tmp_path / "clinic.toml")


def draw_tables(patient_count=200):
    source, rows = random.Random(0), {"person": [], "visit": [], "drug": []}
    for person_id in range(patient_count):
        key = {"person_id": person_id}
        if source.random() < 0.8:
            rows["person"].append(key | {"birth_year": source.randint(1900, 2030)})
        visit_ids = range(first_id := source.getrandbits(40), first_id + 20)
        for visit_id in source.sample(visit_ids, source.choice([0, 1, 5])):
            rows["visit"].append(
                key | {"visit_id": visit_id, "ward": source.choice([None, "a", "b"])}
            )
        for _ in range(source.choice([0, 0, 2, 30])):
            day = datetime.date(2020, source.randint(1, 12), 1)
            values = {"visit_id": [None, *visit_ids], "concept_id": [None, *CONCEPT_IDS]}
            rows["drug"].append(
                key | {"day": day} | {n: source.choice(v) for n, v in values.items()}
            )
    return {name: pa.Table.from_pylist(table_rows) for name, table_rows in rows.items()}


def write_tables(tables, schema, directory, **options):
    batches = {name: table.to_batches() for name, table in tables.items()}
    return write_snapshot(batches, schema, directory, **options)


def read_tables(snapshot):
    names = [table.table for table in snapshot.schema.tables]
    return {name: pa.Table.from_batches(snapshot.get_table(name).read_batches()) for name in names}


def list_patients(tables):
    """Return each patient's rows in all tables, with visit_id replaced by its rank."""
    patients = {}
    for name, table in tables.items():
        for row in table.to_pylist():
            values = {key: value for key, value in sorted(row.items()) if not key.startswith("_")}
            patients.setdefault(values.pop("person_id"), []).append(values | {"table": name})
    for rows in patients.values():
        visit_ids = sorted({row.get("visit_id") for row in rows} - {None})
        for row in rows:
            row["visit_id"] = [None, *visit_ids].index(row.get("visit_id"))
    return sorted(sorted(map(str, rows)) for rows in patients.values())


@pytest.mark.parametrize("segment_row_count", [20, 500, 10_000])
def test_tables_share_patients_seeds_and_identifier_ranks(tmp_path, schema, segment_row_count):
    tables = draw_tables()
    snapshot = open_snapshot(
        tmp_path / write_tables(tables, schema, tmp_path, segment_row_count=segment_row_count)
    )
    snapshot.verify()
    stored = read_tables(snapshot)
    assert list_patients(stored) == list_patients(tables)
    assert snapshot.row_count == sum(map(len, tables.values()))
    seeds = {
        (row["person_id"], row["_seed"]) for table in stored.values() for row in table.to_pylist()
    }
    assert len(seeds) == snapshot.patient_count


def test_worker_processes_give_the_same_snapshot_and_refusal(tmp_path, schema, monkeypatch):
    tables = draw_tables()
    expected_id = write_tables(tables, schema, tmp_path, segment_row_count=1_000)
    monkeypatch.setattr("riverbend.storage.spilled_segments.MIN_PROCESS_ROW_COUNT", 1)
    monkeypatch.delattr("riverbend.storage.spilled_segments.write_segment")
    monkeypatch.setattr("riverbend.storage.writer._BLOCK_ROW_COUNT", 100)
    monkeypatch.setattr("riverbend.storage.spill.RUN_ROW_COUNT", 200)
    with open_writer_pools() as pools:
        options = {"segment_row_count": 1_000, "pools": pools}
        assert write_tables(tables, schema, tmp_path / "parallel", **options) == expected_id
        tables["person"] = pa.concat_tables([tables["person"]] * 2)
        with pytest.raises(InvalidRequestError, match="has 2 rows in person"):
            write_tables(tables, schema, tmp_path / "refused", **options)
    assert not list((tmp_path / "refused").iterdir())


def test_second_row_of_a_patient_is_refused(tmp_path, schema):
    tables = draw_tables()
    tables["person"] = pa.concat_tables([tables["person"], tables["person"].slice(3, 1)])
    with pytest.raises(InvalidRequestError, match="has 2 rows in person, and the limit is 1"):
        write_tables(tables, schema, tmp_path)


@pytest.mark.parametrize("row_count", [1, 5_000])
def test_synthetic_snapshot_holds_the_generated_rows(tmp_path, schema, row_count):
    snapshot = open_snapshot(tmp_path / create_synthetic_snapshot(schema, row_count, 1, tmp_path))
    snapshot.verify()
    stored = read_tables(snapshot)
    generated = {
        name: pa.Table.from_batches(generate_batches(schema, row_count, 1, table=name))
        for name in stored
    }
    assert (snapshot.row_count, list_patients(stored)) == (row_count, list_patients(generated))


@pytest.fixture
def export(tmp_path):
    directory, tables = tmp_path / "export", draw_tables()
    (directory / "Drug").mkdir(parents=True)
    pyarrow.csv.write_csv(
        tables["person"].rename_columns(["Id", "birth_year"]), directory / "PERSON.csv"
    )
    pq.write_table(tables["visit"], directory / "visit.snappy.parquet")
    pq.write_table(tables["drug"].slice(100), directory / "Drug" / "part-0.parquet")
    tables["drug"].slice(0, 100).to_pandas().to_csv(directory / "Drug" / "part-1.csv")
    (directory / "visit_detail.csv").write_text("other,columns\n")
    return directory


def test_directory_import_finds_each_table(tmp_path, schema, export):
    report, tables = import_files([export], schema, tmp_path), draw_tables()
    assert report.snapshot_id == write_tables(tables, schema, tmp_path)
    assert report.table_row_counts == {name: len(table) for name, table in tables.items()}
    assert report.notes == [f"{export}: the schema has no table for 'visit_detail.csv'"]


def test_schema_of_one_table_takes_the_entry_of_its_name(tmp_path, schema, export):
    report = import_files([export], schema.get_table("drug"), tmp_path)
    assert report.row_count == len(draw_tables()["drug"])


def test_local_cluster_imports_a_directory_per_hospital(tmp_path, schema, export):
    names, data_directory = ["hospital-01", "hospital-02", "hospital-03"], tmp_path / "data"
    for index, name in enumerate(names):
        shutil.copytree(export, data_directory / name)
        rows = "".join(f"{person},1950\n" for person in range(index + 1))
        (data_directory / name / "PERSON.csv").write_text("id,birth_year\n" + rows)
    (data_directory / "sites.csv").write_text("name\n")
    settings = ClusterSettings(
        hospital_count=3, schema=schema, data_files=list_data_files(data_directory, True)
    )
    directories = {name: tmp_path / name for name in names}
    secrets = dict.fromkeys(names, b"secret")
    snapshot_ids = create_snapshots(settings, directories, secrets, lambda *progress: None)
    snapshots = [open_snapshot(directories[name] / snapshot_ids[name]) for name in names]
    assert [snapshot.get_table("person").row_count for snapshot in snapshots] == [1, 2, 3]
    (data_directory / names[1] / "PERSON.csv").write_text("id,birth_year\n1,1850\n")
    with pytest.raises(InvalidRequestError, match=r"hospital-02/PERSON.csv, line 2"):
        create_snapshots(settings, directories, secrets, lambda *progress: None)
    assert not list(tmp_path.glob("*/.staging-*"))


def test_mapping_has_shared_options_and_those_of_a_table(tmp_path, schema, export):
    (export / "PERSON.csv").write_text("mrn,born\n1,1950\n")
    mapping = Mapping(
        columns={"birth_year": "born"}, tables={"person": Mapping(columns={"person_id": "mrn"})}
    )
    assert import_files([export], schema, tmp_path, mapping=mapping).table_row_counts["person"] == 1


@pytest.mark.parametrize(
    ("name", "expected_message"),
    [
        ("person_2.csv", "both .* may hold the table person"),
        ("person.csv.bak", "both .*"),
        ("", "the table person needs a file"),
    ],
)
def test_missing_or_repeated_table_is_refused(tmp_path, schema, export, name, expected_message):
    if name:
        (export / name).write_bytes((export / "PERSON.csv").read_bytes())
    else:
        (export / "PERSON.csv").unlink()
    with pytest.raises(InvalidRequestError, match=expected_message):
        import_files([export], schema, tmp_path)


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ('name = "clinic"', 'table = "clinic"', "either `table`"),
        ('name = "clinic"', 'name = "clinic"\norder_column = "day"', "belong under"),
        (
            'person_id = { type = "identifier", a',
            'id = { type = "identifier", a',
            "table person has no column 'person_id'",
        ),
        ("order_column", "order", "table drug: .*unknown field `order`"),
        ('"concept_id" }', '"concept_id", values = ["1"] }', "values of another type"),
        ("ward =", "ranks =", "column name ranks is reserved"),
    ],
)
def test_invalid_schema_is_refused(tmp_path, old, new, expected_message):
    (tmp_path / "schema.toml").write_text(SCHEMA_TEXT.replace(old, new))
    with pytest.raises(InvalidRequestError, match=expected_message):
        load_schema(tmp_path / "schema.toml")
