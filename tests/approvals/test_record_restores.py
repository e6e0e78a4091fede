"""Comments and subscriptions survive restores of the hub and of their hospitals."""

import contextlib

import pytest

from riverbend import ConflictError, PermissionDeniedError, UnavailableError, connect
from riverbend.deploy.backup import create_backup, restore_backup
from tests.approvals import servers
from tests.console import studies
from tests.console.studies import approve_study, submit_study
from tests.deploy.waiting import wait_until

OWNER, COLLEAGUE = "hospital-01-owner-1", "hospital-01-owner-2"


def vouch_for_hub(cluster):
    addresses = [
        cluster.wait_until_reachable(name).address for name in cluster.get_node_names("hub")
    ]
    with cluster.connect("admin") as admin:
        for address in addresses[:2]:
            with contextlib.suppress(ConflictError):
                admin.vouch(address)


def restore_hub(cluster, backup_directory):
    names = cluster.get_node_names("hub")
    cluster.stop(*names, force=True)
    for name in names:
        restore_backup(cluster.load_node_config(name), backup_directory / name)
        cluster.start(name)
    vouch_for_hub(cluster)


def back_up_hub(cluster, backup_directory):
    for name in cluster.get_node_names("hub"):
        create_backup(cluster.load_node_config(name), backup_directory / name)


def test_restores_lose_no_record_and_undo_no_removal(create_cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        webhooks = stack.enter_context(servers.serve_webhooks())
        edit_config = servers.configure_hub(webhook_origins=(webhooks.origin,))
        cluster = create_cluster(hospital_count=1, edit_config=edit_config)
        rika, owner, colleague, operator = (
            stack.enter_context(cluster.connect(name))
            for name in ("rika", OWNER, COLLEAGUE, "hospital-01-operator")
        )
        ended_url, kept_url = f"{webhooks.origin}/ended", f"{webhooks.origin}/kept"
        approved = submit_study(cluster)
        comments = [owner.add_comment(approved.id, "In the backup")]
        for client in (rika, colleague):
            client.add_notification(webhook=ended_url)
        back_up_hub(cluster, tmp_path)
        # The hospital loses its copies first, and must fetch them again.
        with studies.restore_hospital_afterward(cluster, tmp_path):
            operator.remove_data_owner(COLLEAGUE)
            rika.remove_notification(webhook=ended_url)
            undecided = submit_study(cluster)
            comments.append(rika.add_comment(approved.id, "After the backup"))
            comments.append(owner.add_comment(undecided.id, "On a request that nobody decided"))
            approve_study(cluster, approved)
            owner.revoke_request(approved.id, "Ended")
            owner.reject_request(submit_study(cluster).id, "Too broad")
            rika.add_notification(webhook=kept_url)

        for is_erased in (False, True, False):
            if is_erased:
                studies.erase_hub(cluster)
                vouch_for_hub(cluster)
            else:
                restore_hub(cluster, tmp_path)
            cluster.wait_until_ready()
            assert rika.list_comments(approved.id) + rika.list_comments(undecided.id) == comments
            assert [item.target for item in rika.list_notifications()] == [kept_url]
            with pytest.raises(PermissionDeniedError, match="not a listed data owner"):
                colleague.add_comment(undecided.id, "Too late")
            comments.append(owner.add_comment(undecided.id, f"Comment {len(comments)}"))
            wait_until(lambda: not rika.list_notifications()[0].pending_count)
        # Only the outcome of a request that is pending in the backup is announced again.
        assert webhooks.list_events("/kept", "kind", "request_id", "text") == [
            ("integrated", approved.id, ""),
            *(("comment", undecided.id, item.text) for item in comments[3:]),
        ]
        assert not webhooks.list_bodies("/ended")
        assert owner.approve_request(undecided.id).state == "integrated"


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
            client = connect(cluster.get_profile_path("rika"), timeout_seconds=3)
            assert rika.list_comments(request.id, allow_omissions=True) == []
            with client, pytest.raises(UnavailableError):
                client.list_comments(request.id)
        assert rika.list_comments(request.id) == [comment]
