import pytest

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from tests.query.harness import load_plain_database


def pytest_addoption(parser):
    parser.addoption(
        "--query-seeds", type=int, default=150, help="generated statistics for each property"
    )


@pytest.fixture(scope="session")
def snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("query_snapshot")
    snapshot_id = create_synthetic_snapshot(load_default_schema(), 20_000, 7, directory)
    return open_snapshot(directory / snapshot_id)


@pytest.fixture(scope="session")
def plain_database(snapshot):
    with load_plain_database(snapshot) as database:
        yield database
