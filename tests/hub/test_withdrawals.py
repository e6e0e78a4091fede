"""A withdrawal reverses no outcome, whichever backup brings it back."""

import pytest

from riverbend.protocol import hub_calls
from tests.hub.histories import LOSSES
from tests.hub.test_departures import start_withdrawal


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
