import duckdb
import pyarrow as pa
import pytest

from riverbend.cohorts.vocabulary import SYNTHETIC_DIRECTORY, VOCABULARY_VARIABLE
from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.storage.snapshot import open_snapshot
from tests.cohorts.builders import SCHEMA

ROW_COUNT = 40_000


@pytest.fixture(autouse=True)
def clear_vocabulary_variable(monkeypatch):
    monkeypatch.delenv(VOCABULARY_VARIABLE, raising=False)


@pytest.fixture(scope="session")
def snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("omop")
    return open_snapshot(directory / create_synthetic_snapshot(SCHEMA, ROW_COUNT, 1, directory))


@pytest.fixture(scope="session")
def database():
    """The rows of snapshot and the synthetic vocabulary, in DuckDB."""
    with duckdb.connect(config={"threads": 1}) as connection:
        for table in SCHEMA.tables:
            rows = pa.Table.from_batches(generate_batches(SCHEMA, ROW_COUNT, 1, table=table.table))
            connection.from_arrow(rows).create(table.table)
        for path in SYNTHETIC_DIRECTORY.glob("*.csv"):
            connection.read_csv(str(path)).create(path.stem)
        yield connection
