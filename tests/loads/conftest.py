import socket

import pytest
from msgspec.structs import replace

from tests.cli.conftest import CommandLine
from tests.loads.clinic import Clinic


@pytest.fixture
def clinic(create_cluster, capsys):
    def enable_metrics(config):
        is_first = config.name == "hospital-01-1"
        return replace(config, metrics_address=f"127.0.0.1:{port}") if is_first else config

    with socket.socket() as reservation:
        # The node also sets SO_REUSEADDR, and no other process is given this port.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        cluster = create_cluster(hospital_count=1, edit_config=enable_metrics)
        yield Clinic(cluster, CommandLine(capsys))
