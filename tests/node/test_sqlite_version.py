"""An older SQLite would end a replica in the middle of applying its log."""

import pytest

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.node import startup


def test_node_refuses_to_start_with_an_old_sqlite(tmp_path, monkeypatch, caplog):
    LocalCluster.provision(tmp_path, ClusterSettings(hospital_count=1, researcher_count=0))
    monkeypatch.setattr("sys.argv", ["hub", str(tmp_path / "nodes/hub-1/node.toml")])
    monkeypatch.setattr("sqlite3.sqlite_version_info", (3, 34, 1))
    monkeypatch.setattr(startup, "configure_logging", lambda _: None)
    with pytest.raises(SystemExit, match="1"):
        startup.run_node("riverbend.hub.node:HubNode", "riverbend.hub.child")
    assert "nodes need 3.35" in caplog.text
