import pytest

from tests.query.harness import allow_overflow


def pytest_addoption(parser):
    parser.addoption("--engine-seeds", type=int, default=400, help="generated statistics")


@pytest.fixture(autouse=True)
def compile_overflowing_sql():
    """The executors must stay total for overflow, although the compiler refuses it."""
    with allow_overflow():
        yield
