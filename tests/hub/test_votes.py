"""An outcome that a client has seen is never followed by another, whatever the hub has lost."""

import contextlib

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.protocol import hub_calls
from tests.hub.histories import LOSSES


@pytest.fixture
def network(pending_network):
    return pending_network


def find_request_state(network):
    """Return None if the read is refused."""
    with contextlib.suppress(UnavailableError):
        network.call(hub_calls.SubmitRequest(network.request))
        return network.get_request_state()


def test_a_rejection_before_the_last_approval_is_final(network):
    network.a.decide("approve", "reject")
    assert network.get_request_state() == "rejected"
    assert network.get_decision_states() == ["rejected", "pending"]
    network.b.decide("approve")
    network.a.decide("approve")
    assert network.get_request_state() == "rejected"
    with pytest.raises(ConflictError, match="rejected"):
        network.start_run()


def test_one_hospital_cannot_vote_twice_or_for_another(network):
    network.a.decide("approve", "approve")
    network.a.append_record(network.a.build_endorsement("approve", "b/visits"))
    network.c.append_record(hub_calls.Cancellation(network.request_id, "b/visits", "withdrawn"))
    network.c.decide("approve", "reject")
    assert network.get_request_state() == "pending"
    assert network.get_decision_states() == ["approved", "pending"]


def test_a_late_rejection_revokes_and_a_late_withdrawal_is_refused(network):
    network.integrate().a.decide("reject")
    assert network.submit_run(network.sign_run()).answers == ["revoked", "pending"]
    with pytest.raises(ConflictError, match="already integrated"):
        network.withdraw_request()


@pytest.mark.parametrize("cause", ["rejected", "withdrawn"])
def test_an_approval_that_precedes_the_veto_in_its_ledger_wins(network, cause):
    network.b.session = None
    network.b.decide("approve")
    network.a.decide("approve")
    if cause == "rejected":
        network.a.decide("reject")
    else:
        with pytest.raises(UnavailableError, match="and b did not answer"):
            network.withdraw_request()
    assert network.get_request_state() == "pending"
    network.sync("b")
    assert network.get_request_state() == "integrated"
    assert network.get_decision_states()[0] == ("revoked" if cause == "rejected" else "approved")


def test_an_outcome_is_shown_only_once_a_second_commit_has_confirmed_it(network):
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    for hospital in (network.a, network.b):
        hospital.decide("approve")
    assert find_request_state(network) is None
    with pytest.raises(UnavailableError):
        network.start_run()
    with pytest.raises(UnavailableError):
        network.a.call(hub_calls.GetIntegration(network.request_id))
    listing = hub_calls.ListRequests(None, None, None, None, 9)
    with pytest.raises(UnavailableError):
        network.call(listing)
    network.hub.replica.dropped_types.clear()
    assert network.call(listing)[0].state == "integrated"
    assert network.get_request_state() == "integrated"


def test_an_uncommitted_vote_in_an_image_is_replaced_by_its_ledger(network):
    network.a.decide("approve")
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    network.b.decide("approve")
    network.restore(network.hub.create_backup(), "machine image")
    # The true history had dropped that approval, and b was restored from it.
    network.b.ledger.pop()
    network.b.decide("reject")
    network.sync("ac")
    assert find_request_state(network) is None
    network.b.sync(first_position=len(network.b.ledger))
    assert network.get_request_state() == "rejected"


@pytest.mark.parametrize("backup_name", ["empty", "before the request", "pending"])
@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("names", ["cab", "cba"])
@pytest.mark.parametrize(
    ("steps", "outcome"),
    [
        ("a:approve b:reject", "rejected"),
        ("b:reject a:approve", "rejected"),
        ("a:approve a:reject", "rejected"),
        ("a:approve b:approve a:reject", "integrated"),
        ("a:approve withdraw", "withdrawn"),
        ("withdraw a:approve b:approve", "withdrawn"),
        ("withdraw b:reject", "withdrawn"),
    ],
)
def test_an_outcome_and_its_decisions_survive(network, backup_name, loss, names, steps, outcome):
    for step in steps.split():
        name, _, kind = step.partition(":")
        network.hospitals[name].decide(kind) if kind else network.withdraw_request()
        expected = network.get_request_status()
    assert expected.state == outcome
    network.restore(backup_name, loss)
    for name in names:
        assert find_request_state(network) in (None, outcome)
        network.sync(name)
    assert find_request_state(network) == outcome
    assert network.get_request_status().decisions == expected.decisions


@pytest.mark.parametrize(("loss", "absence_seconds"), [("node restore", 60), ("machine image", 3)])
def test_a_withdrawal_outranks_a_later_rejection_that_returns_first(network, loss, absence_seconds):
    network.b.session = None
    network.withdraw_request()
    network.b.decide("reject")
    network.restore("pending", loss)
    network.sync("bc")
    network.hub.run_for(absence_seconds)
    network.sync("a")
    assert network.get_request_state() == "withdrawn"


def test_a_rejection_that_races_with_a_veto_gives_the_same_outcome_after_a_restore(network):
    network.a.session = network.b.session = None
    with pytest.raises(UnavailableError):
        network.withdraw_request()
    network.a.append_record(hub_calls.Cancellation(network.request_id, "a/visits", "withdrawn"))
    network.b.decide("reject")
    network.sync("b")
    assert network.get_request_state() == "pending"
    network.sync("a")
    assert network.get_request_state() == "withdrawn"
    network.restore("empty")
    network.sync("bca")
    assert network.get_request_state() == "withdrawn"


@pytest.mark.parametrize("loss", ["node restore", "machine image"])
def test_a_withdrawal_does_not_replace_a_rejection_that_the_hub_has_lost(network, loss):
    network.b.decide("reject")
    assert network.get_request_state() == "rejected"
    network.restore("pending", loss)
    network.sync("ac")
    network.hub.run_for(6)
    with pytest.raises(UnavailableError, match="b has not connected"):
        network.withdraw_request()
    network.pull_work()
    network.sync("b")
    assert network.get_request_state() == "rejected"


@pytest.mark.parametrize("outcome", ["withdrawn", "rejected"])
def test_a_removal_does_not_end_the_wait_for_a_lost_vote(network, outcome):
    network.b.session = None
    network.withdraw_request() if outcome == "withdrawn" else network.a.decide("reject")
    network.restore("pending")
    network.sync("bc")
    network.set_membership("a", is_removed=True)
    assert find_request_state(network) is None
    with pytest.raises(UnavailableError, match="a has not connected"):
        network.withdraw_request()
    network.b.pull_work()
    network.b.decide("reject")
    assert find_request_state(network) is None
    network.sync("a")
    assert network.get_request_state() == outcome


def test_a_removed_hospital_that_has_approved_delays_no_rejection(network):
    network.a.decide("approve")
    network.set_membership("a", is_removed=True)
    network.restore(network.hub.create_backup())
    network.sync("bc")
    assert network.get_request_state() == "pending"
    network.b.decide("reject")
    assert network.get_request_state() == "rejected"


@pytest.mark.parametrize("loss", LOSSES)
def test_a_read_waits_in_the_sync_window_for_the_veto_of_a_removed_hospital(network, loss):
    network.set_membership("a", is_removed=True)
    network.b.decide("approve")
    network.withdraw_request()
    network.restore("pending", loss)
    network.sync("bc")
    reply = network.hub.start_call(network.rika, hub_calls.GetRequestState(network.request_id))
    network.hub.run_for(1)
    network.sync("a")
    network.hub.run_for(0.5)
    assert reply.result() == "withdrawn"


def test_one_hospitals_integration_lets_runs_start_without_the_other(network):
    network.integrate().restore("empty")
    network.sync("ac")
    assert network.get_request_state() == "integrated"
    assert network.get_decision_states() == ["approved", "unknown"]
    integration = network.a.call(hub_calls.GetIntegration(network.request_id))
    assert integration.endorsements == [network.a.ledger[1], network.b.ledger[1]]
    with pytest.raises(UnavailableError, match="b has not connected"):
        network.start_run(names="a")
    network.set_membership("b", is_removed=True)
    network.a.claim(run := network.start_run(names="a"))
    assert network.read_run(run).state == "complete"


def test_a_pending_request_waits_only_for_its_own_hospitals(network):
    network.a.decide("approve")
    network.restore(network.hub.create_backup())
    network.sync("bc")
    network.b.decide("approve")
    assert find_request_state(network) is None
    network.restore(network.hub.create_backup())
    network.sync("ab")
    assert network.get_request_state() == "integrated"


@pytest.mark.parametrize(
    ("outcome", "is_removed"), [("rejected", False), ("rejected", True), ("withdrawn", True)]
)
def test_one_undecided_hospital_ends_a_request_without_the_other(network, outcome, is_removed):
    network.reboot()
    network.sync("ac")
    if is_removed:
        network.set_membership("b", is_removed=True)
    assert find_request_state(network) == ("pending" if is_removed else None)
    network.a.decide("reject") if outcome == "rejected" else network.withdraw_request()
    assert network.get_request_state() == outcome


def test_the_removal_of_an_absent_hospital_integrates_nothing(network):
    network.b.decide("approve")
    network.restore(network.hub.create_backup())
    network.sync("ac")
    network.set_membership("b", is_removed=True)
    network.a.decide("approve")
    assert find_request_state(network) is None
    (row,) = network.call(hub_calls.ListRequests(None, None, None, None, 9))
    assert (row.state, row.approval_count, row.unknown_decision_count) == ("pending", 1, 1)


def test_a_removed_hospital_votes_and_gets_no_run(network):
    network.set_membership("b", is_removed=True)
    assert network.integrate().submit_run(network.sign_run()).answers == ["pending", "removed"]
    assert network.b.pull_work() == []


def test_a_request_whose_hospitals_are_all_removed_can_be_withdrawn(network):
    for name in "ab":
        network.set_membership(name, is_removed=True)
    network.withdraw_request()
    network.restore("pending")
    network.sync("abc")
    assert network.get_request_state() == "withdrawn"


def test_a_status_omits_no_revocation_by_a_removed_hospital(network):
    network.integrate().set_membership("b", is_removed=True)
    backup = network.hub.create_backup()
    network.b.decide("revoke")
    network.restore(backup)
    network.sync("ac")
    started_at = network.hub.loop.time()
    assert network.get_decision_states() == ["approved", "unknown"]
    assert network.hub.loop.time() - started_at < 0.1
    network.sync("b")
    assert network.get_decision_states() == ["approved", "revoked"]


def test_a_data_owner_returns_a_lost_request_only_if_her_hospital_has_voted(network):
    data_owner = network.issue_credentials("a-owner", "data_owner", "a")
    network.restore("before the request")
    network.sync("abc")
    listing = hub_calls.ListRequests(None, None, None, None, 9)
    network.call(hub_calls.ReturnRequest(network.request), data_owner)
    assert network.call(listing) == []
    network.a.decide("reject")
    network.call(hub_calls.ReturnRequest(network.request), data_owner)
    assert network.get_request_state() == "rejected"
