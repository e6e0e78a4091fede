"""A hub that loses its data directories has the revocations, whichever hospitals return."""

import shutil

import pytest

from riverbend import PermissionDeniedError, UnavailableError
from riverbend.protocol import hub_calls
from tests.hub.histories import ScriptedHospital
from tests.hub.test_departures import remove_absent_majority
from tests.hub.test_network_records import get_copy_state


def restore_data_directory(network, backup_name, list_source):
    """With the authority's list, the home directory was lost too."""
    if list_source == "authority":
        shutil.copyfile(network.authority.revocation_list_path, network.hub.revocation_path)
    network.restore(backup_name, keeps_revocation_file=True)


@pytest.mark.parametrize("list_source", ["own file", "authority"])
@pytest.mark.parametrize("backup_name", ["empty", "before the run"])
def test_revoked_hospitals_do_not_reopen_a_restored_hub(network, backup_name, list_source):
    remove_absent_majority(network)
    for name in "bc":
        network.authority.revoke_certificates(group=name)
    network.publish_revocations("rika")
    other = network.issue_credentials("other", "researcher", "consortium")
    restore_data_directory(network, backup_name, list_source)
    for name in "bc":
        with pytest.raises(PermissionDeniedError, match="revoked"):
            network.sync(name)
    with pytest.raises(PermissionDeniedError, match="revoked"):
        network.get_request_state()
    with pytest.raises(UnavailableError):
        network.call(hub_calls.ListDatasets(), other)
    network.sync("a")
    assert [item.budget.dataset for item in network.call(hub_calls.ListDatasets(), other)] == [
        "a/visits"
    ]


@pytest.mark.parametrize("list_source", ["own file", "authority"])
def test_an_erased_hub_that_only_a_new_hospital_has_reached_refuses_a_revoked_user(
    network, list_source
):
    network.publish_revocations("rika")
    restore_data_directory(network, "empty", list_source)
    network.hospitals["d"] = ScriptedHospital(network, "d")
    network.sync("d")
    network.hub.run_for(6)
    with pytest.raises(PermissionDeniedError, match="revoked"):
        network.call(hub_calls.ListDatasets())
    network.pull_work()
    assert network.hospitals["d"].network_records.revocation_list


def test_the_kept_list_does_not_hide_a_rollback_of_the_data_disks(network):
    network.set_membership("b", True, network.issue_credentials("former", "admin", "consortium"))
    network.publish_revocations("former")
    network.restore("before the run", "machine image", keeps_revocation_file=True)
    network.sync("a")
    assert get_copy_state(network.c) == "lost"
    network.sync("bc")
    assert network.list_members() == "ac"


def test_an_unpublished_revocation_in_the_kept_list_shows_no_loss(network):
    network.authority.revoke_certificates("rika")
    shutil.copyfile(network.authority.revocation_list_path, network.hub.revocation_path)
    for _ in range(2):
        network.restore(network.hub.create_backup(), None, keeps_revocation_file=True)
        network.a.open_session()
        network.sync("a")
        assert get_copy_state(network.c) == "rebooted"


def test_a_second_reboot_does_not_hide_a_rollback_of_the_data_disks(network):
    network.publish_revocations("rika")
    network.restore("before the run", "machine image", keeps_revocation_file=True)
    network.restore(network.hub.create_backup(), None, keeps_revocation_file=True)
    network.sync("a")
    assert get_copy_state(network.c) == "lost"
