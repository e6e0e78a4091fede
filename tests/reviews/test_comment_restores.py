"""Comments survive restores of the hub and of their hospitals."""

import contextlib

import pytest

from riverbend import ConflictError, UnavailableError, connect
from riverbend.audit.export import export_ledger
from riverbend.audit.verify import verify_export
from riverbend.deploy.backup import create_backup, restore_backup
from tests.console import studies
from tests.console.studies import approve_study, submit_study

OWNER = "hospital-01-owner-1"


def vouch_for_hub(cluster):
    names = cluster.get_node_names("hub")
    addresses = [cluster.wait_until_reachable(name).address for name in names]
    with cluster.connect("admin") as admin:
        for address in addresses[:2]:
            with contextlib.suppress(ConflictError):
                admin.vouch(address)


def back_up_hub(cluster, backup_directory):
    for name in cluster.get_node_names("hub"):
        create_backup(cluster.load_node_config(name), backup_directory / name)


def restore_hub(cluster, backup_directory):
    names = cluster.get_node_names("hub")
    cluster.stop(*names, force=True)
    for name in names:
        restore_backup(cluster.load_node_config(name), backup_directory / name)
        cluster.start(name)
    vouch_for_hub(cluster)


def test_restores_lose_no_comment(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1)
    with cluster.connect("rika") as rika, cluster.connect(OWNER) as owner:
        approved = submit_study(cluster)
        comments = [owner.add_comment(approved.id, "In the backup")]
        back_up_hub(cluster, tmp_path)
        # The hospital loses its copies first, and must fetch them again.
        with studies.restore_hospital_afterward(cluster, tmp_path):
            undecided = submit_study(cluster)
            comments.append(rika.add_comment(approved.id, "After the backup"))
            comments.append(owner.add_comment(undecided.id, "On a request that nobody decided"))
            approve_study(cluster, approved)
        for is_erased in (False, True):
            if is_erased:
                studies.erase_hub(cluster)
                vouch_for_hub(cluster)
            else:
                restore_hub(cluster, tmp_path)
            cluster.wait_until_ready()
            assert rika.list_comments(approved.id) + rika.list_comments(undecided.id) == comments
            comments.append(owner.add_comment(undecided.id, f"Comment {len(comments)}"))
        assert owner.approve_request(undecided.id).state == "integrated"
        export_ledger(owner, tmp_path / "ledger.jsonl")
    verify_export(tmp_path / "ledger.jsonl", cluster.directory / "authority" / "ca.pem")


def test_comment_needs_a_hospitals_copy(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    request = submit_study(cluster, datasets=cluster.datasets[1:])
    back_up_hub(cluster, tmp_path)
    with cluster.connect("rika") as rika:
        with studies.stop_groups(cluster, "hospital-02"):
            client = connect(cluster.get_profile_path("rika"), timeout_seconds=2)
            with client, pytest.raises(UnavailableError):
                client.add_comment(request.id, "Is anything unclear?")
            assert rika.list_comments(request.id) == []
        comment = rika.add_comment(request.id, "Is anything unclear?")
        with studies.stop_groups(cluster, "hospital-02"):
            restore_hub(cluster, tmp_path)
            comments, warning = rika.load_comment_threads([request])[request.id]
            assert comments == [] and "hospital-02" in warning
            client = connect(cluster.get_profile_path("rika"), timeout_seconds=1)
            with client, pytest.raises(UnavailableError):
                client.list_comments(request.id)
        assert rika.list_comments(request.id) == [comment]
