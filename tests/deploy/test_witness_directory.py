"""Where a new node keeps its witness."""

from pathlib import Path

import pytest

from riverbend.deploy import configuration


@pytest.mark.parametrize(
    ("is_in_container", "has_volume", "expected_parent"),
    [(True, True, "/var/tmp"), (True, False, "/dev/shm"), (False, True, "/dev/shm")],
)
def test_witness_outlives_a_restart_and_is_in_no_copy_of_the_data(
    monkeypatch, is_in_container, has_volume, expected_parent
):
    mount_points = {Path("/"), Path("/volume" if has_volume else "/")}
    monkeypatch.setattr(configuration, "is_in_container", lambda: is_in_container)
    monkeypatch.setattr("os.path.ismount", mount_points.__contains__)
    directory = configuration.choose_witness_directory("hub-1", Path("/volume/riverbend"))
    assert Path(directory).parent == Path(expected_parent)
