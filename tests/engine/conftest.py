import pytest

from riverbend.engine import _kernels as kernels
from tests.query.harness import allow_overflow


def pytest_addoption(parser):
    parser.addoption("--engine-seeds", type=int, default=400, help="generated statistics")


@pytest.fixture(params=kernels.list_instruction_sets())
def instruction_set(request):
    kernels.select_instruction_set(request.param)
    yield request.param
    kernels.select_instruction_set(kernels.list_instruction_sets()[0])


@pytest.fixture(autouse=True)
def compile_overflowing_sql():
    """The executors must stay total for overflow, although the compiler refuses it."""
    with allow_overflow():
        yield
