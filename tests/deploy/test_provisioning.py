import shutil
import socket
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from riverbend.deploy import provisioning
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings, plan_worker_counts
from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches, split_row_counts
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.tiles.groups import count_segment_bytes
from riverbend.storage.writer import write_snapshot
from riverbend.system.configuration import Member, Profile, load_config, split_address
from riverbend.system.errors import UnavailableError


def test_clusters_get_separate_hosts_and_ports_below_the_ephemeral_range():
    first, second = (list(map(split_address, choose_addresses(1200))) for _ in range(2))
    assert len(set(first)) == 1200
    assert first[0][0] != second[0][0]
    assert all(host.startswith("127.") and 1024 < port < 32768 for host, port in first)


def test_workers_follow_the_rows():
    settings = ClusterSettings(hospital_count=40)
    row_counts = split_row_counts(1_200_000_000, 40, seed=0)
    counts = plan_worker_counts(settings, row_counts, core_count=32)
    assert counts.pop("hub") == 2
    by_size = [count for _, count in sorted(zip(row_counts, counts.values(), strict=True))]
    assert by_size == sorted(by_size)
    assert (by_size[0], by_size[-1]) == (1, 5)
    small_counts = plan_worker_counts(ClusterSettings(hospital_count=2), [100, 9000], core_count=32)
    assert set(small_counts.values()) == {1}


def test_nodes_hold_their_segments_of_a_snapshot_with_more_than_its_rows_need(
    tmp_path, monkeypatch
):
    def edit_config(config):
        return replace(config, worker_count=9) if config.name == "hospital-01-3" else config

    # The rows need 12 segments, and the machine's memory holds a third of them on each replica.
    monkeypatch.setattr(provisioning, "SEGMENT_ROW_COUNT", 1000)
    monkeypatch.setattr(provisioning, "read_memory_bytes", lambda: 6 << 30)
    schema = load_default_schema()
    batches = generate_batches(schema, 11_700, seed=0)
    path = tmp_path / write_snapshot(batches, schema, tmp_path, segment_row_count=800)
    assert len(open_snapshot(path).segments) == 15
    settings = ClusterSettings(hospital_count=1, snapshot_paths=[str(path)])
    cluster = LocalCluster.provision(tmp_path / "cluster", settings, edit_config=edit_config)
    cluster.load_data()
    config = cluster.load_node_config("hospital-01-1")
    assert config.data_memory_bytes >= 5 * count_segment_bytes(schema)
    assert cluster.get_config_path(config.name).stat().st_mode & 0o777 == 0o600
    assert cluster.load_node_config("hospital-01-3").worker_count == 9


def test_directory_for_other_machines_can_be_moved(tmp_path):
    settings = ClusterSettings(hospital_count=2, row_counts=[10, 20])
    members = {
        name: Member(name, f"{name}.invalid:7400", f"{name}.invalid:7401")
        for name in settings.get_node_groups()
    }
    LocalCluster.provision(
        tmp_path / "original",
        settings,
        members=members,
        edit_config=lambda config: msgspec.structs.replace(config, listen_host="127.0.0.1"),
    )
    cluster = LocalCluster(shutil.move(tmp_path / "original", tmp_path / "moved"))
    config = cluster.load_node_config("hospital-02-3")
    assert (config.get_own_member(), config.listen_host) == (members[config.name], "127.0.0.1")
    profile = load_config(cluster.get_profile_path("rika"), Profile)
    assert profile.hub_addresses == [f"hub-{number}.invalid:7400" for number in (1, 2, 3)]
    assert all(Path(path).is_file() for path in (config.private_key, profile.partial_key))
    snapshot_ids = cluster.load_data(["hospital-02-3"])
    assert list(snapshot_ids) == ["hospital-02"]
    assert cluster.load_data()["hospital-02"] == snapshot_ids["hospital-02"]


def test_existing_snapshot_is_linked_and_environment_reaches_the_nodes(create_cluster, tmp_path):
    snapshot_id = create_synthetic_snapshot(load_default_schema(), 100, 0, tmp_path)
    cluster = create_cluster(
        hospital_count=1,
        snapshot_paths=[str(tmp_path / snapshot_id)],
        environment={"PYTHONPROFILEIMPORTTIME": "1"},
    )
    linked_path = cluster.get_snapshot_path("hospital-01") / "manifest.json"
    assert linked_path.samefile(tmp_path / snapshot_id / "manifest.json")
    log_path = cluster.get_config_path(cluster.find_leader("hospital-01").name).with_name(
        "node.log"
    )
    assert "import time:" in log_path.read_text()


@pytest.mark.parametrize("is_synthetic", [True, False])
def test_no_cluster_gives_up_the_bound_on_answer_times(tmp_path, is_synthetic):
    """A cluster of synthetic rows may import real ones later."""
    (path := tmp_path / "visits.csv").write_text("patient_id\n")
    fields = {"row_counts": [10]} if is_synthetic else {"data_files": [str(path)]}
    settings = ClusterSettings(hospital_count=1, **fields)
    cluster = LocalCluster.provision(tmp_path / "cluster", settings)
    assert not any(cluster.load_node_config(name).shares_cores for name in cluster.get_node_names())


def test_node_that_cannot_start_is_reported_with_its_cause(tmp_path):
    cluster = LocalCluster.provision(tmp_path, ClusterSettings(hospital_count=1, row_counts=[10]))
    address = cluster.load_node_config("hub-2").get_own_member().peer_address
    with (
        socket.create_server(split_address(address)),
        pytest.raises(UnavailableError, match=f"hub-2 is down.*cannot listen on {address}"),
        cluster.run(),
    ):
        pass
    assert {node.role for node in cluster.get_status()} == {"down"}
