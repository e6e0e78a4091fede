import duckdb
import pyarrow
import pytest

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot


@pytest.fixture(scope="session")
def visits_snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("snapshot")
    snapshot_id = create_synthetic_snapshot(load_default_schema(), 200_000, 7, directory)
    return open_snapshot(directory / snapshot_id)


@pytest.fixture(scope="session")
def visits_database(visits_snapshot):
    """Plain DuckDB with the snapshot's rows as the table visits."""
    with duckdb.connect(config={"threads": 1}) as connection:
        rows = pyarrow.Table.from_batches(visits_snapshot.read_batches())
        connection.from_arrow(rows).create("visits")
        yield connection
