"""Three hospitals, as snapshots and as one pooled table that never passed through a snapshot."""

import duckdb
import pyarrow
import pytest

from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot

ROW_COUNTS = (90_000, 40_000, 20_000)


@pytest.fixture(scope="session")
def hospital_tables():
    schema = load_default_schema()
    return [
        pyarrow.Table.from_batches(generate_batches(schema, row_count, seed))
        for seed, row_count in enumerate(ROW_COUNTS, 4100)
    ]


@pytest.fixture(scope="session")
def snapshot_paths(hospital_tables, tmp_path_factory):
    directory, schema = tmp_path_factory.mktemp("snapshots"), load_default_schema()
    return [
        directory / write_snapshot(table.to_batches(), schema, directory)
        for table in hospital_tables
    ]


@pytest.fixture(scope="session")
def snapshots(snapshot_paths):
    return [open_snapshot(path) for path in snapshot_paths]


@pytest.fixture(scope="session")
def pooled_database(hospital_tables):
    """Identifiers are local to a hospital, so the pooled ones include its index."""
    selects = []
    with duckdb.connect(config={"threads": 1}) as database:
        for index, table in enumerate(hospital_tables):
            database.register(f"hospital_{index}", table)
            selects.append(f"""
                SELECT * REPLACE (
                    patient_id::HUGEINT * 10 + {index} AS patient_id,
                    visit_id::HUGEINT * 10 + {index} AS visit_id,
                    length_of_stay::INTEGER AS length_of_stay,
                    age::INTEGER AS age,
                    systolic_bp::INTEGER AS systolic_bp)
                FROM hospital_{index}""")
        database.execute("CREATE TABLE visits AS" + " UNION ALL ".join(selects))
        yield database
