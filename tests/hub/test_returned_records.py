"""The hub takes back only what the right member has signed."""

import pytest
from msgspec.structs import replace

from riverbend import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord, decode_closure
from riverbend.protocol.documents import PartialDocument, compute_request_id
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.network_records import MembershipDocument
from tests.hub.harness import build_request
from tests.hub.histories import get_run_id
from tests.hub.test_closures import finish_run


def change_closure(signer, status, **fields):
    closure = replace(decode_closure(status.closure, status.run), **fields)
    return replace(status, closure=signer.sign("closure", encode(closure)))


def change_partial(signer, status, **fields):
    partial = replace(decode(decode(status.partials[0], Signed).payload, PartialDocument), **fields)
    return replace(status, partials=[encode(signer.sign("partial", encode(partial)))])


FORGERIES = {
    "no closure": lambda network, status: replace(status, closure=None),
    "closure by a researcher": lambda network, status: change_closure(network.rika, status),
    "closure by a hospital": lambda network, status: change_closure(network.a.credentials, status),
    "closure of another run": lambda network, status: replace(
        status, run=network.sign_run(epsilon=2 * 10**6), partials=[]
    ),
    "run signature": lambda network, status: replace(
        status, run=replace(status.run, signature=bytes(64))
    ),
    "partial by another hospital": lambda network, status: change_partial(
        network.b.credentials, status
    ),
    "partial with other values": lambda network, status: change_partial(
        network.a.credentials, status, commitment=bytes(32)
    ),
    "partial of another run": lambda network, status: change_partial(
        network.a.credentials, status, run_digest=bytes(32)
    ),
    "excluded partial": lambda network, status: replace(
        status, partials=[network.b.build_claim(status.run).partial]
    ),
}


@pytest.mark.parametrize("forgery", FORGERIES)
def test_a_forged_result_is_refused(network, forgery):
    run, status = finish_run(network, "deadline")
    network.a.records, network.b.records = {}, {}
    network.restore("before the run")
    network.sync("abc")
    with pytest.raises((PermissionDeniedError, InvalidRequestError)):
        network.return_result(FORGERIES[forgery](network, status))
    with pytest.raises(NotFoundError):
        network.read_run(run)


def test_a_researcher_returns_only_her_own_result(network):
    other = network.issue_credentials("other", "researcher", "consortium")
    with pytest.raises(PermissionDeniedError, match="another researcher"):
        network.return_result(finish_run(network)[1], other)


def test_a_hospital_returns_and_fetches_only_its_own_part(network):
    run, status = finish_run(network)
    fetch = hub_calls.FetchRunRecords([get_run_id(run), "0" * 32], with_partials=True)
    assert network.b.call(fetch) == [RunRecord(run, status.closure, status.partials[1:]), None]
    assert network.c.call(fetch) == [None, None]
    network.a.records, network.b.records = {}, {}
    network.restore("before the run")
    network.sync("abc")
    network.c.call(hub_calls.ReturnRecords(runs=[RunRecord(run, status.closure)]))
    valid_run = network.sign_run("valid")
    records = [RunRecord(run, None, status.partials), RunRecord(valid_run)]
    network.a.call(hub_calls.ReturnRecords(runs=records))
    with pytest.raises(NotFoundError):
        network.read_run(run)
    assert network.read_run(valid_run).state == "interrupted"


@pytest.mark.parametrize("second_endorsement", ["missing", "by another hospital", "a rejection"])
def test_an_integration_needs_every_hospitals_own_approval(pending_network, second_endorsement):
    network = pending_network
    endorsements = {
        "missing": [],
        "by another hospital": [network.a.build_endorsement("approve", "b/visits")],
        "a rejection": [network.b.build_endorsement("reject")],
    }[second_endorsement] + [network.a.build_endorsement("approve")]
    request = hub_calls.ReturnedRequest(network.request, 0, endorsements)
    network.a.call(hub_calls.ReturnRecords([request]))
    assert network.get_request_state() == "pending"


def test_the_closure_of_a_revoked_hub_node_ends_no_open_run(network):
    stolen_key = network.issue_credentials("hub-2", "hub", "hub")
    run, status = finish_run(network, "deadline")
    network.publish_revocations("hub-2")
    network.restore("answered")
    network.sync("abc")
    network.resume_run(run)
    network.return_result(change_closure(stolen_key, status))
    assert network.read_run(run).state == "running"


def test_a_closure_with_a_pending_answer_is_refused(network):
    signer, (_, status) = (
        network.issue_credentials("hub-2", "hub", "hub"),
        finish_run(network, "deadline"),
    )
    with pytest.raises(PermissionDeniedError):
        network.return_result(
            change_closure(signer, status, generation=1, answers=["delivered", "pending"])
        )


def test_two_closures_from_before_the_upgrade_that_disagree_are_refused(network):
    signer, (run, status) = network.issue_credentials("hub-2", "hub", "hub"), finish_run(network)
    network.restore("before the run")
    network.sync("abc")
    first = change_closure(signer, status, generation=0, commitments=[b"", b""])
    for _ in range(2):
        network.return_result(first)
    assert network.read_run(run).partials == status.partials
    second = change_closure(signer, first, answers=["delivered", "deadline"])
    network.return_result(replace(second, partials=status.partials[:1]))
    with pytest.raises(ConflictError, match="disagree"):
        network.read_run(run)


@pytest.mark.parametrize("signer", ["nobody", "the hospital", "a revoked admin"])
def test_a_removed_hospital_cannot_return_its_own_admission(network, signer):
    former_admin = network.issue_credentials("former", "admin", "consortium")
    network.set_membership("b", is_removed=True)
    network.publish_revocations("former")
    network.restore(network.hub.create_backup())
    payload = encode(MembershipDocument(owner="b", is_removed=False, number=2**50))
    signed = {
        "nobody": Signed(payload, b"", b""),
        "the hospital": network.b.credentials.sign("membership", payload),
        "a revoked admin": former_admin.sign("membership", payload),
    }[signer]
    network.b.network_records = replace(network.b.network_records, memberships=[signed])
    network.sync("bac")
    assert network.list_members() == "ac"


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_a_request_with_invented_hospitals_stops_no_hub_that_has_lost_nothing(network, is_rebooted):
    datasets = tuple(f"{name}/visits" for name in "awxyz")
    network.request = network.rika.sign("request", encode(build_request(datasets, 1)))
    network.request_id = compute_request_id(network.request.payload)
    network.a.decide("approve")
    if is_rebooted:
        network.reboot()
        network.sync("abc")
    data_owner = network.issue_credentials("a-owner", "data_owner", "a")
    network.call(hub_calls.ReturnRequest(network.request), data_owner)
    assert network.list_members() == "abc"


def test_a_removed_hospital_that_stays_absent_lets_nobody_invent_hospitals(network):
    network.set_membership("c", is_removed=True)
    network.restore(network.hub.create_backup())
    network.sync("ab")
    datasets = tuple(f"{name}/visits" for name in "awxyz")
    network.request = network.rika.sign("request", encode(build_request(datasets, 1)))
    network.request_id = compute_request_id(network.request.payload)
    network.a.decide("approve")
    data_owner = network.issue_credentials("a-owner", "data_owner", "a")
    network.call(hub_calls.ReturnRequest(network.request), data_owner)
    assert network.list_members() == "ab"


def test_an_integration_is_refused_at_once_if_no_hospital_can_return_an_approval(network):
    status = finish_run(network)[1]
    network.restore("empty")
    network.a.requests[network.request_id] = hub_calls.ReturnedRequest(network.request, 0)
    network.sync("ac")
    network.return_result(status)
    call = hub_calls.GetIntegration(network.request_id)
    with pytest.raises(UnavailableError):
        network.a.call(call)
    network.b.ledger, network.b.requests, network.b.records = [None], {}, {}
    network.sync("b")
    with pytest.raises(ConflictError, match="approve it again"):
        network.a.call(call)
    network.b.decide("approve")
    assert len(network.a.call(call).endorsements) == 2


def test_a_partial_returns_without_its_request_once_the_hub_has_that(network):
    network.a.claim(run := network.start_run(names="a"))
    expected = network.read_run(run)
    call = hub_calls.ReturnResult(None, RunRecord(run, expected.closure, expected.partials))
    network.a.requests, network.a.records, network.b.requests = {}, {}, {}
    network.restore("before the request")
    network.sync("abc")
    with pytest.raises(NotFoundError):
        network.call(call)
    network.call(hub_calls.ReturnResult(network.request, RunRecord(run, expected.closure)))
    network.call(call)
    assert network.read_run(run).partials == expected.partials
