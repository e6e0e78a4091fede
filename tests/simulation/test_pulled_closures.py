"""A hospital gets its closures with its pulls, and polls only for those that it may have missed."""

from unittest import mock

import pytest

from riverbend.hub.gateway import closure_queue
from riverbend.protocol.encoding import encode
from tests.simulation.connection import SimulatedConnection
from tests.simulation.network_scenario import OWNER, fetches_records, open_scenario


@pytest.mark.parametrize("fault", [None, "lost reply", "full queue"])
def test_a_closure_is_stored_long_before_the_deadline(monkeypatch, fault):
    fetches, lost_replies = [], []

    def send_reply(connection, call_id, body, send=SimulatedConnection._send_reply):
        has_closure = isinstance(body, bytes) and encode(run_id) in body
        is_lost = fault == "lost reply" and has_closure and not lost_replies
        if is_lost and connection._identity.group == OWNER:
            lost_replies.append(body)
        else:
            send(connection, call_id, body)

    if fault == "full queue":
        monkeypatch.setattr(closure_queue, "MAX_QUEUED_BYTES", 0)
    with open_scenario(1) as scenario:
        scenario.is_lost = lambda body: fetches_records(body) and fetches.append(body)
        other_replicas = scenario.list_replicas(scenario.deployment.owners[1])
        for replica in other_replicas:
            replica.pause()
        run_id = scenario.submit_run(deadline_seconds=600, owner_count=2)
        assert scenario.wait_for_answer(run_id) == "delivered"
        scenario.simulation.run_for(5)
        assert not fetches
        for replica in other_replicas:
            replica.resume()
        with mock.patch.object(SimulatedConnection, "_send_reply", send_reply):
            scenario.simulation.run_for(8)
        expected = scenario.get_status(run_id).closure
        for node in scenario.deployment.list_nodes(OWNER):
            assert expected and node.state.debits.run_records.find_closure(run_id) == expected
        assert bool(fetches) == bool(fault)


@pytest.mark.parametrize("deadline_seconds", [5, 5.1])
def test_a_pulled_closure_is_stored_although_the_deadline_has_started_the_polling(deadline_seconds):
    with open_scenario(1) as scenario:
        scenario.is_lost = fetches_records
        for replica in scenario.list_replicas(scenario.deployment.owners[1]):
            replica.pause()
        run_id = scenario.submit_run(deadline_seconds, owner_count=2)
        scenario.simulation.run_for(deadline_seconds + 1)
        expected = scenario.get_status(run_id).closure
        state = scenario.deployment.get_leader_state(OWNER)
        assert expected and state.debits.run_records.find_closure(run_id) == expected


@pytest.mark.parametrize("seed", range(3))
def test_the_closure_of_a_complete_run_is_stored_within_a_second(seed):
    with open_scenario(seed) as scenario:
        run_id = scenario.submit_run()
        assert scenario.wait_for_answer(run_id) == "delivered"
        scenario.simulation.run_for(1)
        state = scenario.deployment.get_leader_state(OWNER)
        closure = state.debits.run_records.find_closure(run_id)
        assert closure and closure == scenario.get_status(run_id).closure
