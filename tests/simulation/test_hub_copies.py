"""A hospital and the hub are restored to before a result or a request."""

import asyncio
import functools
import re

import pytest

from riverbend import NotFoundError, UnavailableError
from riverbend.owner.leader.hub_link import FRESHNESS_SECONDS
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.protocol.network_records import NetworkRecords
from tests.simulation.fakes import SNAPSHOT_IDS, FakeCredentials
from tests.simulation.injection import inject_bug, replace_result
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import (
    DATASET,
    DEADLINE_SECONDS,
    OWNER,
    fetches_records,
    has_answer,
    has_envelope,
    is_call,
    is_report,
    open_scenario,
    opens_session,
)


@pytest.fixture
def scenario():
    with open_scenario(1) as scenario:
        yield scenario


def execute_run(scenario, owner_count=1):
    run_id = scenario.submit_run(DEADLINE_SECONDS, owner_count)
    scenario.simulation.run_for(6)
    return run_id


def create_backups(scenario):
    return {group: scenario.deployment.create_backup(group) for group in (OWNER, "hub")}


def restore_in_turn(scenario, backups):
    for group, backup in backups.items():
        scenario.deployment.restore_backup(group, backup)
        scenario.simulation.run_for(15)


def assert_same_result(status, expected):
    assert expected.state == "complete"
    assert (status.closure, status.partials) == (expected.closure, expected.partials)


@pytest.mark.parametrize("is_imported_again", [False, True])
def test_a_result_survives_a_restore_of_a_hospital_and_then_of_the_hub(scenario, is_imported_again):
    backups, run_id = create_backups(scenario), execute_run(scenario, owner_count=2)
    expected = scenario.get_status(run_id)
    if is_imported_again:
        scenario.import_rows(SNAPSHOT_IDS[1])
    restore_in_turn(scenario, backups)
    assert_same_result(scenario.get_status(run_id), expected)


_NO_COPY = pytest.mark.xfail(strict=True, raises=NotFoundError, reason="no disk has the result")


@pytest.mark.parametrize("has_own_copy", [True, pytest.param(False, marks=_NO_COPY)])
def test_a_result_survives_a_restore_of_the_hub_during_the_fetch(scenario, has_own_copy):
    backups, run_id = create_backups(scenario), execute_run(scenario)
    expected = scenario.get_status(run_id)
    scenario.is_lost = fetches_records
    restore_in_turn(scenario, backups)
    if has_own_copy:
        scenario.run_task(scenario.workload.get_researcher(run_id).return_result(run_id))
    assert_same_result(scenario.get_status(run_id), expected)


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_result_survives_a_restore_before_its_hospital_has_the_verdict(
    scenario, is_run_in_backup, changes_leader
):
    deployment = scenario.deployment
    scenario.set_policy(escrow_allowance=0)
    backup = deployment.create_backup("hub")

    async def lose_verdict(call_hub, call, *arguments):
        reply = await call_hub(call, *arguments)
        if has_envelope(encode(call)) or is_delivered.is_set():
            is_delivered.set()
            raise UnavailableError("no reply")
        return reply

    is_delivered = asyncio.Event()
    calls = {node: node.hub.call for node in deployment.list_nodes(OWNER)}
    for node, call_hub in calls.items():
        node.hub.call = functools.partial(lose_verdict, call_hub)
    scenario.is_lost = has_answer
    run_id = execute_run(scenario, owner_count=2)
    backup = deployment.create_backup("hub") if is_run_in_backup else backup
    scenario.stop_losing_calls()
    scenario.simulation.run_for(12)
    expected = scenario.get_status(run_id)
    assert scenario.get_debit_state(run_id) == "held"
    if changes_leader:
        deployment.groups[OWNER].find_leader().crash()
    deployment.restore_backup("hub", backup)
    scenario.simulation.run_for(5)
    for node, call_hub in calls.items():
        node.hub.call = call_hub
    is_delivered.clear()
    scenario.simulation.run_for(20)
    assert_same_result(scenario.get_status(run_id), expected)
    assert scenario.get_debit_state(run_id) == "settled"


@pytest.mark.parametrize("is_envelope_sent", [False, True])
def test_a_returned_closure_ends_the_resumed_run_and_charges_no_one(scenario, is_envelope_sent):
    scenario.set_policy(accountant="basic")
    scenario.is_lost = lambda body: is_report(body) or opens_session(body)
    scenario.start_run()
    run_id, backup = scenario.run_id, scenario.deployment.create_backup("hub")
    scenario.outlast_deadline()
    expected, researcher = scenario.get_status(run_id), scenario.workload.get_researcher(run_id)
    scenario.deployment.restore_backup("hub", backup)
    is_lost = scenario.is_lost
    scenario.stop_losing_calls()
    scenario.simulation.run_for(10)
    # Any other lost report would hold the envelope back.
    scenario.is_lost = has_envelope if is_envelope_sent else is_lost
    if not is_envelope_sent:
        # The hospital loses its session, and so does not see the resumption.
        scenario.simulation.run_for(10)
    # She resumes the run on another machine, which lacks the closure.
    status = scenario.run_task(researcher.call_for_run(run_id, hub_calls.ResumeRun(run_id)))
    assert status.state == "running"
    if is_envelope_sent:
        wait_until(scenario.simulation, scenario.has_lost_envelope, "the envelope")
    scenario.run_task(researcher.return_result(run_id))
    assert scenario.has_lost_envelope() == is_envelope_sent
    assert scenario.finish() == ("deadline", is_envelope_sent)
    assert scenario.get_debit_state(run_id) == ("reserved" if is_envelope_sent else "refunded")
    budget, expected_reserve = scenario.get_budget(), scenario.workload.epsilon * is_envelope_sent
    assert budget.reserved == budget.unresolved == expected_reserve
    status = scenario.get_status(run_id)
    assert (status.closure, status.other_generations) == (expected.closure, [])
    assert scenario.simulation.path_counts["attempt ended by a returned closure"]


def test_a_hub_restore_sends_no_envelope_that_an_earlier_leader_withheld(scenario):
    deployment = scenario.deployment
    backup, group = deployment.create_backup("hub"), deployment.groups[OWNER]
    scenario.is_lost = lambda body: is_report(body) or opens_session(body)
    scenario.start_run()
    leader = group.find_leader()
    leader.pause()
    scenario.simulation.run_for(3)
    leader.resume()
    scenario.simulation.run_for(1)
    assert group.find_leader() is not leader
    scenario.remove_hospital()
    deployment.restore_backup("hub", backup)
    scenario.stop_losing_calls()
    scenario.simulation.run_for(30)
    assert not scenario.checker.envelopes.sent_entries[OWNER]
    assert scenario.get_debit_state(scenario.run_id) == "refunded"


def test_a_hospital_is_unhealthy_until_it_has_fetched_its_partials(scenario):
    backup = scenario.deployment.create_backup(OWNER)
    execute_run(scenario)
    scenario.deployment.restore_backup(OWNER, backup)
    for is_lost, expected in ((fetches_records, True), (lambda _: False, False)):
        scenario.is_lost = is_lost
        scenario.simulation.run_for(15)
        nodes = scenario.deployment.list_nodes(OWNER)
        assert any("partials" in text for n in nodes for text in n.get_problems()) == expected


@pytest.mark.parametrize("fault", [None, "failover", "removal"])
def test_no_replica_is_healthy_before_the_fetch_has_ended(scenario, fault):
    deployment, workload = scenario.deployment, scenario.workload
    backup, run_id = deployment.create_backup(OWNER), execute_run(scenario)
    request_id = scenario.run_task(workload.submit_request((DATASET,), 10))
    scenario.run_task(workload.decide_request(request_id, DATASET, "reject"))
    if fault == "removal":
        scenario.remove_hospital()
    backup_epoch = deployment.list_nodes(OWNER)[0].replica.epoch
    deployment.restore_backup(OWNER, backup)

    def has_copies(state):
        debit = state.debits.find_debit(run_id)
        record = debit and state.release.build_run_record(debit)
        requests = (item.request for _, item in state.kept_requests.iterate_changes(0))
        has_result = record and record.closure and record.partials
        return has_result and workload.requests[request_id] in requests

    def check_replicas(seconds):
        for _ in range(seconds * 100):
            scenario.simulation.run_for(0.01)
            for node in deployment.list_nodes(OWNER):
                if node.replica.epoch > backup_epoch and not has_copies(node.state):
                    assert re.search("catching up|compared|fetched", str(node.get_problems()))

    for name in ("GetRequestDocument", "FetchRunRecords"):
        scenario.is_lost = functools.partial(is_call, name)
        check_replicas(6)
    if fault == "failover":
        leader = deployment.groups[OWNER].find_leader()
        leader.pause()
        check_replicas(3)
        leader.resume()
    scenario.stop_losing_calls()
    check_replicas(15)
    for node in deployment.list_nodes(OWNER):
        assert has_copies(node.state)
        assert node.get_problems() == []


def test_a_fetch_keeps_a_slow_link_free_for_runs(scenario):
    """Each partial has 750 kB, on a link of 1 Mbit/s."""
    deployment, pending_seconds = scenario.deployment, []
    deployment.envelope_padding = bytes(range(250)) * 3000
    backup, run_ids = deployment.create_backup(OWNER), [execute_run(scenario) for _ in range(2)]
    expected_partials = [scenario.get_status(run_id).partials for run_id in run_ids]
    link_lock, queue_seconds = asyncio.Lock(), []

    async def call_slowly(call_hub, call, *arguments):
        reply = await call_hub(call, *arguments)
        pending_seconds.append(len(encode(reply)) / 125_000)
        queue_seconds.append(sum(pending_seconds))
        async with link_lock:
            await asyncio.sleep(pending_seconds[0])
            del pending_seconds[0]
        return reply

    deployment.restore_backup(OWNER, backup)
    for node in deployment.list_nodes(OWNER):
        node.hub.call = functools.partial(call_slowly, node.hub.call)
    scenario.simulation.run_for(30)
    state = deployment.get_leader_state(OWNER)
    records = map(state.release.build_run_record, map(state.debits.find_debit, run_ids))
    assert [record.partials for record in records] == expected_partials
    assert max(queue_seconds) < FRESHNESS_SECONDS


def test_a_request_survives_a_restore_of_its_hospital_and_then_of_the_hub(scenario):
    backups, workload = create_backups(scenario), scenario.workload
    request_id = scenario.run_task(workload.submit_request((DATASET,), 10))
    scenario.run_task(workload.decide_request(request_id, DATASET, "reject"))
    restore_in_turn(scenario, backups)
    assert scenario.run_task(workload.read_request(request_id)).state == "rejected"


def test_an_erased_hub_learns_of_an_absent_hospital_from_a_returned_request(scenario):
    """No hospital has a roster just after an upgrade."""
    workload, absent_owner = scenario.workload, scenario.deployment.owners[1]
    request_id, dataset = workload.request_ids[0], f"{absent_owner}/visits"
    scenario.run_task(workload.decide_request(request_id, dataset, "revoke"))
    for replica in scenario.list_replicas(absent_owner):
        replica.pause()
    with inject_bug(replace_result(OwnerState, "read_network_records", NetworkRecords())):
        scenario.deployment.erase_group("hub")
        scenario.simulation.run_for(10)
    status = scenario.run_task(workload.read_request(request_id))
    assert (status.state, status.decisions[dataset].state) == ("integrated", "unknown")


def test_a_rejection_after_a_veto_is_shown_and_survives_restores(scenario):
    backups, workload = create_backups(scenario), scenario.workload
    request_id = scenario.run_task(workload.submit_request((DATASET,), 10))
    scenario.run_task(workload.withdraw_request(request_id))
    scenario.run_task(workload.decide_request(request_id, DATASET, "reject"))
    restore_in_turn(scenario, backups)
    status = scenario.run_task(workload.read_request(request_id))
    assert (status.state, status.decisions[DATASET].state) == ("withdrawn", "rejected")


def test_a_hospital_gets_no_partial_of_another(scenario):
    run_ids = [execute_run(scenario, owner_count) for owner_count in (1, 2)]
    call = hub_calls.FetchRunRecords(run_ids, with_partials=True)
    own, other = (
        scenario.call_group(FakeCredentials(f"{owner}-node", "owner", owner), call, "hub")
        for owner in scenario.deployment.owners[:2]
    )
    assert own[0].partials == scenario.get_status(run_ids[0]).partials
    assert other[0] is None
    assert other[1].partials == scenario.get_status(run_ids[1]).partials[1:]
