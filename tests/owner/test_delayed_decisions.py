"""A decision or change applies to what its caller saw, once, and never after its refusal."""

import pytest

from riverbend import ConflictError, NotFoundError, PermissionDeniedError, UnavailableError, connect
from riverbend.node.store import StoreRevocations
from riverbend.owner.state import commands
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.encoding import encode
from riverbend.protocol.owner_calls import Decide, StartChange
from riverbend.transport.identity import RevocationList
from tests.deploy.waiting import wait_until
from tests.owner.state_harness import (
    DATA_OWNER,
    DATASET,
    UNIT,
    OwnerHarness,
    build_identity,
    wrap_document,
)

CALLER = build_identity(*DATA_OWNER, serial_number="serial")


@pytest.fixture
def owner():
    return OwnerHarness()


def build_approval(owner, dataset=DATASET):
    decision = DecisionDocument(request_id="request", dataset=dataset, kind="approve")
    return (commands.Decide, CALLER, owner.start_change(), wrap_document(decision))


def test_a_refused_approval_stays_refused_after_its_author_is_listed_again(owner):
    owner.set_data_owner(DATA_OWNER[0], b"")
    approval = build_approval(owner)
    assert isinstance(owner.apply(*approval), PermissionDeniedError)
    owner.set_data_owner(*DATA_OWNER)
    owner = owner.copy()
    assert isinstance(owner.apply(*approval), PermissionDeniedError)
    assert not owner.state.governance.requests["request", DATASET].approval_position
    assert owner.apply(*build_approval(owner)) == owner.state.ledger.position


def test_a_refused_approval_stays_refused_after_its_dataset_is_imported(owner):
    approval = build_approval(owner, "hospital-01/labs")
    assert isinstance(owner.apply(*approval), NotFoundError)
    assert owner.publish_dataset("a", UNIT, "hospital-01/labs") is None
    assert isinstance(owner.apply(*approval), NotFoundError)


@pytest.mark.parametrize("cause", ["listing", "import"])
def test_a_delayed_approval_does_not_apply_after_the_refusal_of_its_repetition(owner, cause):
    dataset = DATASET if cause == "listing" else "hospital-01/labs"
    delayed = build_approval(owner, dataset)
    if cause == "listing":
        owner.set_data_owner(DATA_OWNER[0], b"")
    refusal = owner.apply(*build_approval(owner, dataset))
    assert isinstance(refusal, PermissionDeniedError if cause == "listing" else NotFoundError)
    if cause == "listing":
        owner.set_data_owner(*DATA_OWNER)
    else:
        owner.publish_dataset("a", UNIT, dataset)
    assert owner.apply(*delayed) is None
    assert not owner.state.governance.requests["request", dataset].approval_position
    assert owner.apply(*build_approval(owner, dataset)) == owner.state.ledger.position


def test_a_committed_approval_is_not_refused_after_its_author_is_removed(owner):
    approval = build_approval(owner)
    position = owner.apply(*approval)
    owner.set_data_owner(DATA_OWNER[0], b"")
    assert owner.apply(*approval) == position


def test_a_delayed_call_of_a_revoked_certificate_is_refused(owner):
    nonce = owner.start_change()
    owner.state.apply(1, encode(StoreRevocations(RevocationList(1, frozenset(["serial"]), b"pem"))))
    change = (commands.SetPolicy, CALLER, nonce, DATASET, {"budget": 1})
    position = owner.state.ledger.position
    for command in (build_approval(owner), change):
        assert isinstance(owner.apply(*command), PermissionDeniedError)
    assert owner.state.ledger.position == position


@pytest.mark.parametrize("error_type", [PermissionDeniedError, NotFoundError, ConflictError])
def test_the_refusal_of_one_copy_of_a_decision_says_nothing_about_a_delayed_copy(owner, error_type):
    """A restore loses the stored refusal, and the delayed copy is then judged again."""
    assert not Decide(build_approval(owner)[-1]).is_refusal_final(error_type("refused"))


def test_a_conditional_change_needs_the_policy_that_was_read(create_cluster):
    with create_cluster(hospital_count=1, budget=14).connect(DATA_OWNER[0]) as client:
        version = client.get_spending(DATASET).budget.policy_version
        for _ in range(2):
            assert client.set_policy(DATASET, budget=30, expected_version=version).limit == 30
        client.set_policy(DATASET, budget=14)
        with pytest.raises(ConflictError, match="has changed since it was read"):
            client.set_policy(DATASET, budget=30, expected_version=version)
        (budget,) = client.list_budgets()
        assert budget.limit == 14
        assert (
            client.set_policy(DATASET, budget=5, expected_version=budget.policy_version).limit == 5
        )


def test_pending_requests_are_blocked_while_the_hub_is_down(create_cluster):
    cluster = create_cluster(hospital_count=2)
    source = {"title": "Visits", "purpose": "Test", "datasets": [DATASET, "hospital-02/visits"]}
    source |= {"epsilon": 1, "max_runs": 1, "max_rows_per_patient": 1}
    source |= {"sql": "SELECT count(*) AS n FROM visits"}
    with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER[0]) as data_owner:
        request_ids = [rika.submit_request(source | {"revision": n}).id for n in range(2)]
        data_owner.approve_request(request_ids[0])
        cluster.stop(*cluster.get_node_names("hub"))
        with connect(cluster.get_profile_path(DATA_OWNER[0]), timeout_seconds=4) as client:
            for request_id, kind in zip(request_ids, ("revoke", "reject"), strict=True):
                outcome = client.decide_request(request_id, kind)
                assert outcome.error_type is UnavailableError
                # Only its approval tells the hospital which dataset a request reads.
                assert ("reads another dataset" in outcome.remark) == (kind == "reject")
        cluster.start_cluster()
        wait_until(lambda: {rika.get_request(key).state for key in request_ids} == {"rejected"})


def test_a_revocation_of_a_request_that_the_hub_lost_is_not_refused(create_cluster):
    with create_cluster(hospital_count=1).connect(DATA_OWNER[0]) as client:
        approval = DecisionDocument(request_id="a" * 64, dataset=DATASET, kind="approve")
        nonce = client.run_coroutine(client.asynchronous.call_hospital(StartChange()))
        call = Decide(client.asynchronous.credentials.sign("decision", encode(approval)), nonce)
        client.run_coroutine(client.asynchronous.call_hospital(call))
        assert "has revoked it for good" in client.decide_request("a" * 64, "revoke").remark
