import functools

import pytest

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from tests.query.harness import load_plain_database


def pytest_addoption(parser):
    parser.addoption("--noise-regime", choices=["mixed", "noisy"], default="mixed")


@pytest.fixture(scope="session")
def snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("visits")
    return open_snapshot(
        directory / create_synthetic_snapshot(load_default_schema(), 60_000, 0, directory)
    )


@pytest.fixture(scope="session")
def read_frame(snapshot):
    """A function that returns the rows of SQL on the snapshot, from plain DuckDB."""
    database = load_plain_database(snapshot)
    return functools.cache(lambda sql: database.execute(sql).df())
