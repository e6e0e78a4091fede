"""A hospital and then the hub are restored to before a result or a request."""

import asyncio
import functools
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from riverbend import ConflictError, UnavailableError
from riverbend.owner.leader.hub_link import FRESHNESS_SECONDS
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import decode, encode
from tests.simulation.fakes import SNAPSHOT_IDS, FakeCredentials
from tests.simulation.hub_loss_campaign import HubLossChecker, HubLossWorkload
from tests.simulation.network_campaign import wait_until
from tests.simulation.test_envelope_scenarios import (
    DATASET,
    OWNER,
    has_answer,
    has_envelope,
    is_report,
    open_scenario,
)


@pytest.fixture
def scenario():
    with open_scenario(1, HubLossChecker, HubLossWorkload) as scenario:
        yield scenario


def fetches_partial(body):
    return body.startswith(encode("GetDeliveredPartial"), 1)


def call_hub(scenario, credentials, call):
    return scenario.run_task(scenario.workload._call(credentials, "hub", call))


def execute_run(scenario, datasets):
    """Return the arguments of call_hub that read a new run's result."""
    run_id = scenario.workload.start_run(datasets, 20_000)
    scenario.simulation.run_for(6)
    return scenario.workload._runs[-1][0], hub_calls.GetRunStatus(run_id)


@pytest.mark.parametrize("is_imported_again", [False, True])
def test_a_result_survives_a_restore_of_a_hospital_and_then_of_the_hub(scenario, is_imported_again):
    deployment = scenario.deployment
    backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    read = execute_run(scenario, tuple(f"{owner}/visits" for owner in deployment.owners[:2]))
    expected = call_hub(scenario, *read)
    assert expected.state == "complete"
    if is_imported_again:
        scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
        scenario.simulation.run_for(15)
    status = call_hub(scenario, *read)
    assert (status.answers, status.partials) == (expected.answers, expected.partials)


@pytest.mark.xfail(strict=True, raises=ConflictError, reason="the partial is not yet fetched")
def test_a_result_survives_a_restore_of_the_hub_during_the_fetch(scenario):
    deployment = scenario.deployment
    backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    read = execute_run(scenario, (DATASET,))
    scenario.is_lost = fetches_partial
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
        scenario.simulation.run_for(15)
    assert call_hub(scenario, *read).state == "complete"


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_strict_result_survives_a_restore_before_its_delivery_is_confirmed(
    scenario, is_run_in_backup, changes_leader
):
    deployment, workload = scenario.deployment, scenario.workload
    scenario.run_task(workload.set_policy(OWNER, {"escrow_allowance": 0}))
    backup = deployment.create_backup("hub")

    async def lose_confirmation(call_hub, call, *arguments):
        reply = await call_hub(call, *arguments)
        if has_envelope(encode(call)) or is_delivered.is_set():
            is_delivered.set()
            raise UnavailableError("no reply")
        return reply

    is_delivered, nodes = asyncio.Event(), deployment.list_nodes(OWNER)
    for node in nodes:
        node.hub.call = functools.partial(lose_confirmation, node.hub.call)
    scenario.is_lost = has_answer
    read = execute_run(scenario, tuple(f"{owner}/visits" for owner in deployment.owners[:2]))
    backup = deployment.create_backup("hub") if is_run_in_backup else backup
    scenario.is_lost = lambda _: False
    scenario.simulation.run_for(12)
    expected = call_hub(scenario, *read)
    assert expected.state == "complete"
    assert [debit.is_settled for debit in nodes[0].state.debits.outbox.values()] == [True]
    if changes_leader:
        deployment.groups[OWNER].find_leader().crash()
    deployment.restore_backup("hub", backup)
    scenario.simulation.run_for(5)
    for node in nodes:
        del node.hub.call
    scenario.simulation.run_for(20)
    status = call_hub(scenario, *read)
    assert (status.answers, status.partials) == (expected.answers, expected.partials)
    assert not deployment.get_leader_state(OWNER).debits.outbox


def test_a_hub_restore_sends_no_strict_envelope_that_an_earlier_leader_withheld(scenario):
    deployment, workload = scenario.deployment, scenario.workload
    scenario.run_task(workload.set_policy(OWNER, {"escrow_allowance": 0}))
    backup, group = deployment.create_backup("hub"), deployment.groups[OWNER]

    def has_settled_debit():
        outboxes = (node.state.debits.outbox for node in deployment.list_nodes(OWNER))
        return any(debit.is_settled for outbox in outboxes for debit in outbox.values())

    scenario.is_lost = lambda body: is_report(body) and has_settled_debit()
    _, read = execute_run(scenario, (DATASET,))
    assert has_settled_debit()
    leader, sent_bodies = group.find_leader(), []
    for node in deployment.list_nodes(OWNER):
        node.hub.call = AsyncMock(side_effect=UnavailableError("the hospital is cut off"))
    leader.pause()
    scenario.simulation.run_for(3)
    leader.resume()
    scenario.is_lost = sent_bodies.append
    scenario.simulation.run_for(1)
    assert group.find_leader() is not leader
    scenario.run_task(workload.set_membership(OWNER, is_removed=True))
    scenario.simulation.run_for(10)
    deployment.restore_backup("hub", backup)
    for node in deployment.list_nodes(OWNER):
        del node.hub.call
    scenario.simulation.run_for(30)
    reports = [decode(body, hub_calls.Report) for body in sent_bodies if is_report(body)]
    assert not any(report.lost_records.is_unconfirmed for report in reports)
    assert deployment.get_leader_state(OWNER).debits.find_state(read.run_id) == "voided"


def test_a_hospital_is_unhealthy_until_it_has_fetched_its_partials(scenario, monkeypatch):
    # The simulated replicas have no status.
    monkeypatch.setattr("riverbend.node.base.Node.get_problems", lambda _: [])
    backup = scenario.deployment.create_backup(OWNER)
    execute_run(scenario, (DATASET,))
    scenario.deployment.restore_backup(OWNER, backup)
    for is_lost, expected in ((fetches_partial, True), (lambda _: False, False)):
        scenario.is_lost = is_lost
        scenario.simulation.run_for(15)
        nodes = scenario.deployment.list_nodes(OWNER)
        assert any("partials" in text for n in nodes for text in n.get_problems()) == expected


@pytest.mark.parametrize("fault", [None, "failover", "removal"])
def test_no_replica_is_healthy_before_the_fetch_has_ended(scenario, monkeypatch, fault):
    monkeypatch.setattr("riverbend.node.base.Node.get_problems", lambda _: [])
    deployment, workload = scenario.deployment, scenario.workload
    backup = deployment.create_backup(OWNER)
    _, read = execute_run(scenario, (DATASET,))
    request_id = scenario.run_task(workload._submit_request((DATASET,), 10))
    scenario.run_task(workload._decide(request_id, DATASET, "reject"))
    if fault == "removal":
        scenario.run_task(workload.set_membership(OWNER, is_removed=True))
        scenario.simulation.run_for(10)
    backup_epoch = deployment.list_nodes(OWNER)[0].replica.epoch
    deployment.restore_backup(OWNER, backup)

    def has_copies(state):
        position = state.debits.find_position(read.run_id)
        requests = (request.payload for request, _ in state.decided_requests.iterate_requests(0))
        has_request = request_id in map(compute_request_id, requests)
        return has_request and position in state.debits.released_partials.list_positions(0)

    def check_replicas(seconds):
        for _ in range(seconds * 100):
            scenario.simulation.run_for(0.01)
            for node in deployment.list_nodes(OWNER):
                # Node.get_problems covers a replica until it has applied the restore's election.
                if node.replica.epoch > backup_epoch and not has_copies(node.state):
                    assert any("recovered" in p or "compared" in p for p in node.get_problems())

    for name in ("GetRequestDocument", "GetDeliveredPartial"):
        scenario.is_lost = lambda body, name=name: body.startswith(encode(name), 1)
        check_replicas(6)
    if fault == "failover":
        leader = deployment.groups[OWNER].find_leader()
        leader.pause()
        check_replicas(3)
        leader.resume()
    scenario.is_lost = lambda _: False
    check_replicas(15)
    for node in deployment.list_nodes(OWNER):
        assert has_copies(node.state)
        assert node.get_problems() == [] or fault == "removal"


def test_a_fetch_keeps_a_slow_link_free_for_runs(scenario):
    """Each partial is replaced by one of 750 kB, on a link of 1 Mbit/s."""
    deployment, content, pending_seconds = scenario.deployment, bytes(range(250)) * 3000, []
    backup = deployment.create_backup(OWNER)
    for _ in range(2):
        assert call_hub(scenario, *execute_run(scenario, (DATASET,))).state == "complete"
    link_lock, queue_seconds = asyncio.Lock(), []

    async def call_slowly(call_hub, call, *arguments):
        reply = await call_hub(call, *arguments)
        if isinstance(call, hub_calls.GetDeliveredPartial):
            reply = replace(reply, partial=content[call.offset :][: call.max_byte_count])
            pending_seconds.append(len(reply.partial) / 125_000)
            queue_seconds.append(sum(pending_seconds))
            async with link_lock:
                await asyncio.sleep(pending_seconds[0])
                del pending_seconds[0]
        return reply

    deployment.restore_backup(OWNER, backup)
    wait_until(scenario.simulation, lambda: len(deployment.list_nodes(OWNER)) >= 3, "the start")
    for node in deployment.list_nodes(OWNER):
        node.hub.call = functools.partial(call_slowly, node.hub.call)
    scenario.simulation.run_for(30)
    released = deployment.get_leader_state(OWNER).debits.released_partials
    partials = [released.read_partial(key).partial for key in released.list_positions(0)]
    assert partials == [content] * 2
    assert max(queue_seconds) < FRESHNESS_SECONDS


def test_a_request_survives_a_restore_of_its_hospital_and_then_of_the_hub(scenario):
    deployment, workload = scenario.deployment, scenario.workload
    backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    request_id = scenario.run_task(workload._submit_request((DATASET,), 10))
    scenario.run_task(workload._decide(request_id, DATASET, "reject"))
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
        scenario.simulation.run_for(15)
    assert deployment.get_leader_state("hub").requests.find_state(request_id) == "rejected"


def test_a_hospital_gets_no_partial_of_another(scenario):
    researcher, read = execute_run(scenario, (DATASET,))
    call = hub_calls.GetDeliveredPartial(read.run_id)
    own, other = (
        call_hub(scenario, FakeCredentials(f"{owner}-node", "owner", owner), call)
        for owner in scenario.deployment.owners[:2]
    )
    assert [own.partial] == call_hub(scenario, researcher, read).partials
    assert other is None
    credentials = FakeCredentials(f"{OWNER}-node", "owner", OWNER)
    piece = call_hub(scenario, credentials, hub_calls.GetDeliveredPartial(read.run_id, 2, 3))
    assert piece.partial == own.partial[2:5]
