"""A LocalCluster sizes its nodes for the imported snapshots."""

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings


def test_configuration_whose_sizes_do_not_change_keeps_its_comments(tmp_path):
    cluster = LocalCluster.provision(tmp_path, ClusterSettings(hospital_count=1, row_counts=[100]))
    cluster.load_data()
    path = cluster.get_config_path("hub-1")
    path.write_text(content := f"# An operator's comment.\n{path.read_text()}")
    cluster.resize_nodes([cluster.get_snapshot_path("hospital-01")])
    assert path.read_text() == content
