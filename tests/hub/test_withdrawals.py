"""A withdrawal reverses no outcome after a restore, and needs no hospital that has left."""

import pytest

from riverbend import UnavailableError
from riverbend.protocol import hub_calls
from tests.hub.histories import LOSSES, ScriptedHospital
from tests.hub.test_departures import retire_hospital, revoke_hospital, start_withdrawal
from tests.hub.test_votes import find_request_state


@pytest.fixture
def network(pending_network):
    return pending_network


def restore_and_sync(network, backup, loss, names="bca"):
    network.restore(backup, loss)
    for name in names:
        network.sync(name)
        network.pull_work()
    network.hub.run_for(6)
    network.pull_work()


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("names", ["bca", "acb"])
def test_a_restored_withdrawal_leaves_a_rejection_of_another_history(network, loss, names):
    start_withdrawal(network)
    backup = network.hub.create_backup()
    restore_and_sync(network, "pending", "node restore")
    network.a.decide("reject")
    assert network.get_request_state() == "rejected"
    for item in (backup, "empty"):
        restore_and_sync(network, item, loss, names)
        assert network.get_request_state() == "rejected"


@pytest.mark.parametrize("loss", LOSSES)
def test_a_restored_withdrawal_asks_no_hospital_that_was_admitted_after_a_rejection(network, loss):
    network.set_membership("b", is_removed=True)
    start_withdrawal(network)
    backup = network.hub.create_backup()
    network.a.decide("reject")
    network.sync("ab")
    assert network.get_request_state() == "rejected"
    network.set_membership("b", is_removed=False)
    restore_and_sync(network, backup, loss)
    assert network.get_request_state() == "rejected"


@pytest.mark.parametrize("loss", [None, *LOSSES])
def test_a_withdrawal_continues_once_its_hospitals_have_synced(network, loss):
    start_withdrawal(network)
    restore_and_sync(network, network.hub.create_backup(), loss)
    assert network.get_request_state() == "withdrawn"


def test_a_rejection_waits_for_a_removed_hospital_that_was_asked_before_a_reboot(network):
    start_withdrawal(network)
    network.b.append_record(hub_calls.Cancellation(network.request_id, "b/visits", "withdrawn"))
    network.a.decide("reject")
    restore_and_sync(network, network.hub.create_backup(), None, "ac")
    network.set_membership("b", is_removed=True)
    assert network.get_request_state() == "pending"
    network.sync("b")
    assert network.get_request_state() == "withdrawn"


def remove_undecided_hospital(network):
    network.a.decide("approve")
    network.backups["approved"], network.b.session = network.hub.create_backup(), None
    network.set_membership("b", is_removed=True)


def start_reopening(network):
    """The request for a veto does not reach a."""
    remove_undecided_hospital(network)
    session, network.a.session = network.a.session, None
    with pytest.raises(UnavailableError, match="did not answer"):
        network.withdraw_request()
    return session


@pytest.mark.parametrize("backup_name", ["empty", "approved"])
@pytest.mark.parametrize("outcome", ["withdrawn", "rejected"])
@pytest.mark.parametrize("late_decision", ["approve", "reject"])
def test_an_approver_ends_a_request_whose_undecided_hospital_has_left(
    network, backup_name, outcome, late_decision
):
    remove_undecided_hospital(network)
    network.withdraw_request() if outcome == "withdrawn" else network.a.decide("reject")
    assert network.get_request_state() == outcome
    network.b.decide(late_decision)
    network.restore(backup_name)
    for name in "bca":
        network.sync(name)
        assert find_request_state(network) in (None, outcome)
    assert network.get_request_state() == outcome


@pytest.mark.parametrize("late_decision", [None, "reject"])
def test_the_removal_of_an_absent_approver_does_not_hide_its_veto(network, late_decision):
    remove_undecided_hospital(network)
    network.withdraw_request()
    if late_decision:
        network.b.decide(late_decision)
    restore_and_sync(network, "approved", "node restore", "bc")
    network.set_membership("a", is_removed=True)
    assert find_request_state(network) is None
    network.sync("a")
    assert network.get_request_state() == "withdrawn"


def test_the_veto_of_an_approver_survives_its_departure(network):
    remove_undecided_hospital(network)
    network.withdraw_request()
    network.set_membership("a", is_removed=True)
    revoke_hospital(network, "a")
    revoke_hospital(network, "b")
    restore_and_sync(network, "approved", "node restore", "c")
    assert network.get_request_state() == "withdrawn"


@pytest.mark.parametrize("late_decision", ["approve", "reject"])
def test_a_returning_hospital_ends_no_request_whose_approval_is_reopened(network, late_decision):
    session = start_reopening(network)
    network.restart_process()
    network.b.decide(late_decision)
    network.sync("b")
    assert network.get_request_state() == "pending"
    network.a.session = session
    assert network.get_request_state() == "withdrawn"


def test_an_uncommitted_reopening_in_an_image_reverses_no_integration(network):
    start_reopening(network)
    image = network.hub.create_backup()
    network.hub.restore(network.backups["approved"], begins_epoch=False)
    network.b.decide("approve")
    network.sync("b")
    assert network.get_request_state() == "integrated"
    restore_and_sync(network, image, "machine image", "acb")
    assert network.get_request_state() == "integrated"


def test_after_a_reboot_an_approver_is_asked_once_the_removed_hospital_is_revoked(network):
    remove_undecided_hospital(network)
    restore_and_sync(network, network.hub.create_backup(), None, "ac")
    with pytest.raises(UnavailableError, match="revocation of its group"):
        network.withdraw_request()
    revoke_hospital(network, "b")
    network.withdraw_request()
    assert network.get_request_state() == "withdrawn"


@pytest.mark.parametrize("backup_name", ["empty", "approved"])
def test_a_revocation_rejects_no_request_that_a_departed_hospital_has_integrated(
    network, backup_name
):
    network.hospitals["d"] = ScriptedHospital(network, "d")
    network.sync("d")
    network.pull_work()
    network.a.decide("approve")
    network.backups["approved"], network.a.session = network.hub.create_backup(), None
    network.b.decide("approve")
    assert network.get_request_state() == "integrated"
    retire_hospital(network, "b")
    restore_and_sync(network, backup_name, "node restore", "acd")
    network.a.decide("reject")
    network.pull_work()
    assert find_request_state(network) is None


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_a_rejection_takes_effect_once_the_undecided_hospital_has_left(network, is_rebooted):
    network.b.session = None
    network.a.decide("approve", "reject")
    if is_rebooted:
        restore_and_sync(network, network.hub.create_backup(), None, "ac")
    assert find_request_state(network) in ("pending", None)
    retire_hospital(network, "b") if is_rebooted else network.set_membership("b", is_removed=True)
    assert network.get_request_state() == "rejected"


def test_a_rejection_in_an_approvers_sync_needs_no_hospital_that_has_left(network):
    remove_undecided_hospital(network)
    revoke_hospital(network, "b")
    network.a.session = None
    network.a.decide("reject")
    restore_and_sync(network, network.hub.create_backup(), "node restore", "ca")
    assert network.get_request_state() == "rejected"
