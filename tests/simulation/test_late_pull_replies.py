"""A hospital uses a pull's reply that took longer to arrive than it counts as fresh."""

from unittest import mock

from tests.simulation.connection import SimulatedConnection
from tests.simulation.network_scenario import (
    DATASET,
    OWNER,
    open_scenario,
)


def test_a_run_whose_every_pull_takes_long_is_answered():
    with open_scenario(0) as scenario:

        def send_reply(connection, call_id, body, send=SimulatedConnection._send_reply):
            has_run = isinstance(body, bytes) and b"idempotency_key" in body
            if has_run and connection._identity.group == OWNER:
                connection._server.call_later(1.5, send, connection, call_id, body)
            else:
                send(connection, call_id, body)

        with mock.patch.object(SimulatedConnection, "_send_reply", send_reply):
            run_id = scenario.workload.start_run((DATASET,), 60_000)
            scenario.simulation.run_for(20)
        assert scenario.checker.hub.answers[run_id] == {OWNER: "delivered"}
