"""A hospital that has voted against a request returns its outcome, so no other one is awaited."""

import pytest
from msgspec.structs import replace

from riverbend import UnavailableError
from riverbend.protocol import hub_calls
from tests.hub.histories import LOSSES
from tests.hub.test_departures import restore_hub, retire_hospital


@pytest.mark.parametrize("backup_name", ["empty", "pending"])
@pytest.mark.parametrize("loss", LOSSES)
def test_a_rejection_is_read_although_a_hospital_never_returns(pending_network, backup_name, loss):
    network = pending_network
    network.a.decide("reject")
    network.a.fetch_outcome()
    restore_hub(network, backup_name, loss)
    assert network.get_request_state() == "rejected"
    retire_hospital(network, "b")
    restore_hub(network, backup_name, loss)
    assert network.get_request_state() == "rejected"


def test_a_rejection_is_read_without_the_approver_in_a_network_of_two(pending_network):
    network = pending_network
    retire_hospital(network, "c")
    network.a.decide("approve")
    backup = network.hub.create_backup()
    network.b.decide("reject")
    network.b.fetch_outcome()
    network.restore(backup)
    network.sync("b")
    retire_hospital(network, "a")
    assert network.get_request_state() == "rejected"


@pytest.mark.parametrize("has_outcome", [False, True])
def test_a_rejection_that_a_veto_has_outranked_is_not_the_outcome(pending_network, has_outcome):
    network = pending_network
    network.a.session = None
    network.withdraw_request()
    network.a.decide("reject")
    network.sync("a")
    if has_outcome:
        network.a.fetch_outcome()
    restore_hub(network, "pending")
    if has_outcome:
        assert network.get_request_state() == "withdrawn"
    else:
        with pytest.raises(UnavailableError, match="b has not connected"):
            network.get_request_state()


def test_a_hospital_that_the_request_does_not_name_returns_no_outcome(pending_network):
    network = pending_network
    item = replace(hub_calls.ReturnedRequest(network.request, 0), outcome="rejected")
    network.c.call(hub_calls.ReturnRecords([item]))
    assert network.get_request_state() == "pending"


def test_a_veto_outranks_the_rejection_that_follows_it_in_one_report(pending_network):
    network = pending_network
    network.submit_request("a")
    session, network.a.session = network.a.session, None
    with pytest.raises(UnavailableError, match="did not answer"):
        network.withdraw_request()
    network.a.append_record(hub_calls.Cancellation(network.request_id, "a/visits", "withdrawn"))
    network.a.decide("reject")
    network.a.session = session
    network.a._send_receipt(len(network.a.ledger) - 1)
    assert network.get_request_state() == "withdrawn"
    restore_hub(network, "empty")
    assert network.get_request_state() == "withdrawn"


@pytest.mark.parametrize("has_outcome", [False, True])
def test_the_veto_of_a_rejection_shows_the_outcome_only_if_that_was_stored(
    pending_network, has_outcome
):
    network = pending_network
    network.a.decide("approve")
    backup = network.hub.create_backup()
    network.a.decide("reject")
    network.b.pull_work()
    network.b.requests[network.request_id] = hub_calls.ReturnedRequest(network.request, 0)
    assert network.get_request_state() == "rejected"
    if has_outcome:
        network.b.fetch_outcome()
    network.restore(backup)
    network.sync("bc")
    network.hub.run_for(6)
    if has_outcome:
        assert network.get_request_state() == "rejected"
    else:
        with pytest.raises(UnavailableError, match="a has not connected"):
            network.get_request_state()
