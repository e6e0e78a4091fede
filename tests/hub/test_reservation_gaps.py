"""A fit between two rounds keeps its budget across faults, and against later plain runs."""

import pytest
from msgspec.structs import replace

from riverbend import OverloadedError
from riverbend.protocol.reservations import RESERVATION_LEASE_SECONDS, EpsilonTotals, ReserveDebits
from tests.hub.test_reservations import (
    DATASETS,
    cause_outage,
    integrate_model,
    reserve_debits,
    start_round,
)


@pytest.mark.parametrize("fault", [None, "restart", "outage", "pause"])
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
        cause_outage(network, RESERVATION_LEASE_SECONDS + 3)
    elif fault == "pause":
        network.hub.loop.now += RESERVATION_LEASE_SECONDS + 3
    reply = network.hub.start_call(network.rika, later_call)
    network.hub.run_for(RESERVATION_LEASE_SECONDS / 4)
    network.call(fit_call)
    debits = network.hub.loop.run_until_complete(reply).open_debits
    assert [item.epsilon_sum for item in debits] == [sum(dict(rounds[1:]).values())] * 2


@pytest.mark.parametrize("is_restarted", [False, True])
def test_reservation_of_a_crashed_client_expires(network, is_restarted):
    other_id, rounds = network.request_id, integrate_model(network)
    reserve_debits(network, network.request_id, dict(rounds))
    if is_restarted:
        commands = network.hub.replica.commands
        network.restart_process()
        network.hub.replica.commands[:0] = commands
    network.hub.run_for(RESERVATION_LEASE_SECONDS - 2)
    assert reserve_debits(network, other_id, {"later": 1})
    network.hub.run_for(3)
    assert not reserve_debits(network, other_id, {"later": 1})


@pytest.mark.parametrize("limit", ["total", "same_researcher"])
def test_runs_past_the_spare_epsilon_of_a_fit_need_a_reservation(network, limit):
    network.submit_request("ab", max_runs=10)
    other_id, rounds = network.integrate().request_id, integrate_model(network)
    spare_epsilons = replace(EpsilonTotals(10**9, 10**9), **{limit: 2 * 10**6})
    call = ReserveDebits(network.request_id, dict(rounds), DATASETS, spare_epsilons=spare_epsilons)
    network.call(call)
    network.request_id = other_id
    network.start_run("first")
    reserve_debits(network, other_id, {"checked": 10**6})
    network.hub.run_for(RESERVATION_LEASE_SECONDS / 4)
    network.call(call)
    network.restart_process()
    with pytest.raises(OverloadedError, match="an earlier fit"):
        network.start_run("second")
    for key in ("first", "checked"):
        network.start_run(key)
    network.call(replace(call, datasets=[]))
    network.start_run("second")
