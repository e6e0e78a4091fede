"""Decisions and changes whose hospital is restored between their first copy and a later one."""

import asyncio
import functools

import pytest

from riverbend import ConflictError, PermissionDeniedError, RiverbendError, UnavailableError
from riverbend.client.changes import make_change
from riverbend.protocol import owner_calls
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.encoding import encode
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.group import GroupClient
from tests.simulation.fakes import FakeCredentials
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import (
    DATA_OWNER,
    DATASET,
    OPERATOR,
    OWNER,
    open_scenario,
    opens_session,
)

NEW_OWNER = FakeCredentials("new-owner", "data_owner", OWNER)


@pytest.fixture
def scenario():
    with open_scenario(seed=1) as scenario:
        yield scenario


def get_state(scenario):
    return scenario.deployment.get_leader_state(OWNER)


async def send_call(scenario, credentials, call):
    client = GroupClient(list(scenario.deployment.groups[OWNER].replicas), credentials, OWNER)
    return await client.call(call, timeout_seconds=30)


async def get_error_type(coroutine):
    try:
        await coroutine
    except RiverbendError as error:
        return type(error)
    return None


def send_change(scenario, credentials, call_type, *fields):
    send = functools.partial(send_call, scenario, credentials)
    return get_error_type(make_change(send, lambda nonce: call_type(nonce, *fields)))


def add_new_owner(scenario):
    change = send_change(scenario, OPERATOR, owner_calls.AddDataOwner, NEW_OWNER.certificate, ())
    assert scenario.run_task(change) is None


def build_decision(credentials, request_id, kind, *nonce):
    document = DecisionDocument(request_id=request_id, dataset=DATASET, kind=kind)
    return owner_calls.Decide(credentials.sign("decision", encode(document)), *nonce)


def drop_replies(patch, call_type):
    def send_without_reply(endpoint, body, on_interim=None, send=Endpoint.send_call):
        reply = send(endpoint, body, on_interim)
        if not body.startswith(encode(call_type.__name__), 1):
            return reply
        reply.add_done_callback(lambda future: future.cancelled() or future.exception())
        return asyncio.ensure_future(fail_after_delay())

    async def fail_after_delay():
        await asyncio.sleep(0.5)
        raise UnavailableError("the connection was closed")

    patch.setattr(Endpoint, "send_call", send_without_reply)


def test_an_approval_in_force_is_not_refused_after_a_restore(scenario, monkeypatch):
    backup = scenario.deployment.create_backup(OWNER)
    add_new_owner(scenario)
    request_id = scenario.run_task(scenario.workload.submit_request((DATASET,), 10))
    scenario.checker.requests.signed_approvals.add((request_id, DATASET))
    nonce = scenario.call_group(NEW_OWNER, owner_calls.StartChange())
    call = build_decision(NEW_OWNER, request_id, "approve", nonce)
    with monkeypatch.context() as patch:
        drop_replies(patch, owner_calls.Decide)
        task = scenario.workload.start_task(get_error_type(send_call(scenario, NEW_OWNER, call)))
        scenario.simulation.run_for(2)
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    scenario.stop_losing_calls()
    scenario.simulation.run_for(30)
    position = get_state(scenario).governance.requests[request_id, DATASET].approval_position
    assert position
    assert task.result() is None
    repetition = build_decision(NEW_OWNER, request_id, "approve")
    assert scenario.call_group(NEW_OWNER, repetition) == position


def test_a_recovered_change_is_not_refused_after_its_authors_removal(scenario, monkeypatch):
    backup, budget = scenario.deployment.create_backup(OWNER), 2 * 10**10
    add_new_owner(scenario)
    with monkeypatch.context() as patch:
        drop_replies(patch, owner_calls.SetPolicy)
        task = scenario.workload.start_task(
            send_change(scenario, NEW_OWNER, owner_calls.SetPolicy, DATASET, {"budget": budget})
        )
        scenario.simulation.run_for(2)
        removal = send_change(scenario, OPERATOR, owner_calls.RemoveDataOwner, "new-owner")
        assert scenario.run_task(removal) is None
        scenario.deployment.restore_backup(OWNER, backup)
        scenario.simulation.run_for(10)
    wait_until(scenario.simulation, task.done, "the change")
    assert get_state(scenario).budgets.get_budget(DATASET).policy.budget == budget
    assert task.result() is None


def test_a_refusal_is_definite_only_once_the_ledger_is_confirmed(scenario):
    def revoke_request():
        call = build_decision(NEW_OWNER, scenario.workload.request_ids[0], "revoke")
        return scenario.call_group(NEW_OWNER, call)

    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, scenario.deployment.create_backup(OWNER))
    scenario.simulation.run_for(5)
    assert revoke_request() is UnavailableError
    scenario.stop_losing_calls()
    scenario.simulation.run_for(15)
    assert revoke_request() is PermissionDeniedError
    fields = (owner_calls.SetPolicy, DATASET, {"budget": 1}, "outdated")
    assert scenario.run_task(send_change(scenario, DATA_OWNER, *fields)) is ConflictError


def test_an_unconfirmed_ledger_keeps_a_revocation_and_releases_nothing(scenario):
    scenario.set_policy(escrow_allowance=None)
    request_id = scenario.workload.request_ids[0]
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, scenario.deployment.create_backup(OWNER))
    scenario.simulation.run_for(5)
    call = build_decision(DATA_OWNER, request_id, "revoke")
    assert scenario.call_group(DATA_OWNER, call) is UnavailableError
    change = send_change(scenario, DATA_OWNER, owner_calls.SetPolicy, DATASET, {"budget": 1})
    assert scenario.run_task(change) is UnavailableError
    assert scenario.call_group(DATA_OWNER, owner_calls.GetDecisions(request_id, DATASET)).block
    run_id = scenario.submit_run()
    scenario.simulation.run_for(1)
    scenario.stop_losing_calls()
    assert scenario.wait_for_answer(run_id) == "revoked"
    assert scenario.get_budget().spent == 0


def test_a_decision_is_refused_only_if_no_copy_of_it_is_unanswered(scenario, monkeypatch):
    """A lost reply looks like a delayed call, which could apply after a restore."""
    call = build_decision(NEW_OWNER, scenario.workload.request_ids[0], "revoke")
    with monkeypatch.context() as patch:
        drop_replies(patch, owner_calls.Decide)
        task = scenario.workload.start_task(get_error_type(send_call(scenario, NEW_OWNER, call)))
        scenario.simulation.run_for(2)
    wait_until(scenario.simulation, task.done, "the decision")
    assert task.result() is UnavailableError
    assert scenario.call_group(NEW_OWNER, call) is PermissionDeniedError
