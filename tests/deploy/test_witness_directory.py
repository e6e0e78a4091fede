"""Where a new node keeps its witness."""

from pathlib import Path
from unittest import mock

import pytest

from riverbend.deploy import configuration, diagnostics


@pytest.mark.parametrize(
    ("is_in_container", "has_volume", "expected_parent"),
    [(True, True, "/var/tmp"), (True, False, "/dev/shm"), (False, True, "/dev/shm")],
)
def test_witness_outlives_a_restart_and_is_in_no_copy_of_the_data(
    monkeypatch, is_in_container, has_volume, expected_parent
):
    mount_points = {Path("/"), Path("/volume" if has_volume else "/")}
    monkeypatch.setattr(configuration, "is_in_container", lambda: is_in_container)
    monkeypatch.setattr(configuration, "_SYSTEMD_MARKER_PATH", Path("/nonexistent"))
    monkeypatch.setattr("os.path.ismount", mount_points.__contains__)
    directory = configuration.choose_witness_directory("hub-1", Path("/volume/riverbend"))
    assert Path(directory).parent == Path(expected_parent)


def test_witness_is_in_no_directory_that_the_service_gets_empty(monkeypatch, tmp_path):
    monkeypatch.setattr(configuration, "is_in_container", lambda: True)
    monkeypatch.setattr(configuration, "_SYSTEMD_MARKER_PATH", tmp_path, raising=False)
    monkeypatch.setattr("os.path.ismount", {Path("/"), Path("/volume")}.__contains__)
    directory = configuration.choose_witness_directory("hub-1", Path("/volume/riverbend"))
    assert Path(directory).parent == Path("/dev/shm")
    config = mock.Mock(witness_directory="/var/tmp/witness", data_directory="/volume/riverbend")
    finding = diagnostics._check_witness(config)
    assert "PrivateTmp" in finding.detail
