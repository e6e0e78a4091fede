"""`node check` writes to each directory in which the node stores data."""

from unittest.mock import AsyncMock

import pytest

from riverbend.deploy.diagnostics import check_node
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings


def get_disk_finding(config):
    return next(finding for finding in check_node(config) if finding.check == "disk")


@pytest.mark.parametrize("name", ["consensus_directory", "blob_directory", "snapshot_directory"])
def test_disk_check_fails_for_an_unwritable_subdirectory(tmp_path, monkeypatch, name):
    monkeypatch.setattr("riverbend.deploy.diagnostics._check_network", AsyncMock(return_value=[]))
    cluster = LocalCluster.provision(tmp_path / "cluster", ClusterSettings(hospital_count=1))
    config = cluster.load_node_config("hub-1")
    path = getattr(config, name)
    path.parent.mkdir(parents=True, exist_ok=True)
    assert get_disk_finding(config).result != "failed"
    # Unlike a directory's mode, a file in its place also stops root.
    path.touch()
    finding = get_disk_finding(config)
    assert finding.result == "failed"
    assert f"cannot write to {path}" in finding.detail
