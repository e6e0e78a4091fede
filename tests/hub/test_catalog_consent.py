"""A catalog's approval is unknown if the hub and the hospital may both have lost its revocation."""

import pytest
from msgspec.structs import replace

from riverbend.protocol import hub_calls
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import encode
from tests.hub.harness import build_request


@pytest.fixture
def network(pending_network):
    network, request = pending_network, build_request(("a/visits", "b/visits"), 2)
    request = replace(request, draft=replace(request.draft, catalog=True, collaborators=()))
    network.request = network.rika.sign("request", encode(request))
    network.request_id = compute_request_id(network.request.payload)
    network.call(hub_calls.SubmitRequest(network.request))
    return network


def assert_consent(network, expected):
    """Check the decision of hospital a in both the request's status and its row in a list."""
    assert network.get_decision_states() == [expected, "approved"]
    row = network.call(hub_calls.ListRequests(None, None, None, None, 9))[0]
    assert row.unknown_decision_count == (expected == "unknown")


def test_each_loss_requires_a_renewal_which_survives_an_erased_hub(network):
    network.integrate()
    for _ in range(2):
        network.a.append_loss()
        assert_consent(network, "unknown")
        network.restore("empty")
        network.sync("abc")
        assert_consent(network, "unknown")
        network.a.decide("approve")
        assert_consent(network, "approved")
        network.restore("empty")
        network.sync("cba")
        assert_consent(network, "approved")
    network.a.append_loss()
    network.a.decide("revoke")
    assert_consent(network, "revoked")


def test_approvals_at_later_positions_of_a_lost_history_are_no_renewal(network):
    network.a.ledger += [None] * 5
    network.integrate().a.append_loss()
    network.a.decide("approve")
    network.reboot()
    del network.a.ledger[1:]
    network.a.append_loss()
    network.sync("bc")
    network.a.sync(first_position=2)
    assert_consent(network, "unknown")


def test_consent_is_unknown_as_soon_as_another_hospital_proves_the_double_loss(network):
    network.integrate().b.append_record(None)
    network.restore("before the run", "machine image")
    network.a.open_session()
    session, records = network.a.session.number, network.a.network_records
    network.a.call(hub_calls.ExchangeNetworkRecords(session, records, False, assumes_no_loss=True))
    network.a.report(is_complete=True, ledger_origin=b"a")
    network.a.session = None
    network.sync("bc")
    assert_consent(network, "unknown")
    network.a.append_loss()
    network.a.decide("approve")
    network.sync("a")
    origins = [origin for origin in network.a.network_records.roster["a"] if origin != b"a"]
    network.a.report(is_complete=True, ledger_origin=b"a", lost_origins=origins)
    assert_consent(network, "approved")
