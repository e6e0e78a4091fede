import pytest

from tests.cli.conftest import CommandLine
from tests.loads.clinic import Clinic


@pytest.fixture
def clinic(create_cluster, capsys):
    return Clinic(create_cluster(hospital_count=1), CommandLine(capsys))
