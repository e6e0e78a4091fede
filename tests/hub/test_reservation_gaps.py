"""The order of reservations when the hub has lost that of a fit without an open round."""

import pytest
from msgspec.structs import replace

from riverbend.protocol.reservations import RESERVATION_LEASE_SECONDS, ReserveDebits
from tests.hub.test_reservations import DATASETS, integrate_model, start_round

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only an open round shows that a fit will renew"
)


@pytest.mark.parametrize(
    "fault",
    [None, *(pytest.param(name, marks=EXPECTED_FAILURE) for name in ("restart", "outage"))],
)
def test_fit_between_two_rounds_precedes_a_waiting_run(network, fault):
    other_id, rounds = network.request_id, integrate_model(network)
    calls = [
        ReserveDebits(network.request_id, dict(rounds), DATASETS),
        ReserveDebits(other_id, {"later": 1}, DATASETS),
    ]
    fit_call, later_call = (replace(call, rank=network.call(call).rank) for call in calls)
    network.a.claim(run := start_round(network, *rounds[0]))
    network.b.claim(run)
    if fault == "restart":
        commands = network.hub.replica.commands
        network.restart_process()
        # The log index continues.
        network.hub.replica.commands[:0] = commands
    elif fault == "outage":
        network.hub.run_for(RESERVATION_LEASE_SECONDS + 3)
    reply = network.hub.start_call(network.rika, later_call)
    network.hub.run_for(RESERVATION_LEASE_SECONDS / 4)
    network.call(fit_call)
    debits = network.hub.loop.run_until_complete(reply).open_debits
    assert [item.epsilon_sum for item in debits] == [sum(dict(rounds[1:]).values())] * 2
