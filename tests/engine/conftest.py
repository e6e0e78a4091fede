import pytest

from riverbend.engine import _kernels as kernels


def pytest_addoption(parser):
    parser.addoption("--engine-seeds", type=int, default=400, help="generated statistics")


@pytest.fixture(params=kernels.list_instruction_sets())
def instruction_set(request):
    kernels.select_instruction_set(request.param)
    yield request.param
    kernels.select_instruction_set(kernels.list_instruction_sets()[0])
