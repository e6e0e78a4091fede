"""A reservation counts for others only as far as it can become a debit."""

from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError, UnavailableError
from riverbend.client.model_checks import complete_draft
from riverbend.inference.newton import plan_round
from riverbend.model.design import FIT_ID, FIT_ROUND, build_design, split_epsilon
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import encode_parameters
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.documents import RequestDocument, compute_request_id
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.reservations import RESERVATION_LEASE_SECONDS, ReserveDebits
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.cli.test_interrupted_spending import LOGISTIC
from tests.hub.harness import build_run
from tests.owner.state_harness import UNIT

DATASETS = ["a/visits", "b/visits"]


@pytest.fixture
def request_ids(network):
    """Return the ids of two integrated requests. network refers to the second, of three runs."""
    first_id = network.request_id
    network.submit_request("ba", max_runs=3)
    return first_id, network.integrate().request_id


def reserve_debits(network, request_id, epsilons):
    """Return the open debits that precede the reservation, by dataset."""
    reservation = network.call(ReserveDebits(request_id, epsilons, DATASETS))
    return {item.dataset: item for item in reservation.open_debits}


def test_only_the_largest_reservations_within_max_runs_count(network, request_ids):
    for index in range(10):
        reserve_debits(network, network.request_id, {f"key-{index}": index + 1})
    debits = reserve_debits(network, request_ids[0], {"key": 1})
    assert [item.epsilon_sum for item in debits.values()] == [10 + 9 + 8] * 2
    for index in range(3):
        run = network.start_run(f"plain-{index}")
        network.a.claim(run)
        network.b.claim(run)
    assert reserve_debits(network, request_ids[0], {"key": 1}) == {}


def test_reservation_does_not_count_at_a_hospital_that_has_revoked(network, request_ids):
    reserve_debits(network, network.request_id, {"key": UNIT})
    network.a.decide("revoke")
    assert list(reserve_debits(network, request_ids[0], {"key": 1})) == ["b/visits"]


@pytest.mark.parametrize("policy", [Policy(request_cap=7), Policy(named_caps={"rika": 7})])
def test_open_debits_state_their_cap(network, request_ids, policy):
    network.a.report(budgets=[BudgetStatus("a/visits", 2027, policy)])
    reserve_debits(network, network.request_id, {"key": UNIT})
    debits = reserve_debits(network, request_ids[0], {"key": 1})
    assert [debits[name].max_charge for name in DATASETS] == [7, None]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_checked", [False, True])
def test_a_run_passes_a_silent_hospital_only_without_it(
    network, request_ids, is_checked, is_restarted
):
    if is_checked:
        reserve_debits(network, network.request_id, {"key": 10**6})
    earlier_run = network.start_run()
    if is_restarted:
        network.restart_process()
    for _ in range(4):
        network.hub.run_for(hub_calls.OWNER_SILENCE_SECONDS / 2)
        network.a.report()
    debits = reserve_debits(network, network.request_id, {"later": 1})
    assert [debits[name].is_stalled for name in DATASETS] == [False, True]
    network.call(ReserveDebits(network.request_id, {"later": 1}, DATASETS, silent_owners=("b",)))
    run = network.start_run("later")
    assert network.b.claim(run) == hub_calls.Outcome.REFUSED
    assert network.a.claim(run) == network.b.claim(earlier_run) == hub_calls.Outcome.ACCEPTED


@pytest.mark.parametrize("epsilons", [{"a": 1, "b": 1}, {"a": 5 * UNIT + 1}, {"a": 0}])
def test_reservation_is_for_one_valid_run(network, epsilons):
    with pytest.raises(InvalidRequestError, match="one run or fit"):
        reserve_debits(network, network.request_id, epsilons)


def integrate_model(network):
    """Return the key and the epsilon of each round of a fit of a new request."""
    schema, fields = load_default_schema(), {"title": "Fit", "purpose": "Test", "epsilon": 5}
    fields |= {"datasets": DATASETS, "max_runs": 1, "max_rows_per_patient": 1, **LOGISTIC}
    draft = complete_draft(load_request_draft(fields), schema)
    plan = compile_statistic(draft.statistic, schema)
    document = RequestDocument(
        author="rika", draft=draft, release=plan.release, columns_read=tuple(plan.columns_read)
    )
    network.request = network.rika.sign("request", encode(document))
    network.request_id = compute_request_id(network.request.payload)
    network.call(hub_calls.SubmitRequest(network.request))
    network.integrate()
    epsilons = split_epsilon(document.draft.statistic, document.draft.epsilon)
    return [(f"fit/{number}", epsilon) for number, epsilon in enumerate(epsilons, 1)]


def test_reservation_of_a_fit_is_for_its_unpaid_rounds(network):
    other_id, rounds = network.request_id, integrate_model(network)
    epsilons = [epsilon for _, epsilon in rounds]
    for invalid in (rounds[:2], [*rounds[1:], ("other/1", 1)], [("fit/4", epsilons[3] + 1)]):
        with pytest.raises(InvalidRequestError, match="one run or fit"):
            reserve_debits(network, network.request_id, dict(invalid))
    # This fit has no first round.
    reserve_debits(network, network.request_id, dict(rounds[1:]))
    assert reserve_debits(network, other_id, {"first": 1}) == {}
    reserve_debits(network, network.request_id, dict(rounds))
    debits = network.call(ReserveDebits(other_id, {"second": 1}, DATASETS[:1])).open_debits
    assert [item.epsilon_sum for item in debits] == [sum(epsilons), 1]


def start_round(network, key, epsilon, datasets=DATASETS, **fields):
    statistic = decode(network.request.payload, RequestDocument).draft.statistic
    values = plan_round(build_design(statistic), []) | {FIT_ID: "fit", FIT_ROUND: key.split("/")[1]}
    run = replace(
        build_run(network.request_id, key, epsilon, tuple(datasets)),
        parameters=encode_parameters(statistic.parameters, values),
        **fields,
    )
    network.submit_run(signed := network.rika.sign("run", encode(run)), is_key_new=True)
    return signed


@pytest.mark.parametrize("missed_index", [1, 3])
def test_retry_of_a_round_keeps_the_rank_of_its_fit(network, missed_index):
    other_id, rounds = network.request_id, integrate_model(network)
    reserve_debits(network, network.request_id, dict(rounds))

    def get_open_sums():
        debits = reserve_debits(network, other_id, {"later": 1})
        return [debits[name].epsilon_sum if name in debits else 0 for name in DATASETS]

    get_open_sums()
    for index, (key, epsilon) in enumerate(rounds[: missed_index + 1]):
        network.b.claim(run := start_round(network, key, epsilon))
        if index < missed_index:
            network.a.claim(run)
    network.hub.run_for(1.5)
    unpaid = sum(amount for _, amount in rounds[missed_index + 1 :])
    reserve_debits(network, network.request_id, dict(rounds))
    assert get_open_sums() == [unpaid + epsilon, unpaid]
    run = start_round(network, f"{key}/retry", epsilon, DATASETS[:1])
    assert get_open_sums() == [unpaid + epsilon, unpaid]
    network.a.claim(run)
    assert get_open_sums() == [unpaid, unpaid]


def test_reservations_keep_their_order_across_a_restart(network):
    other_id, rounds = network.request_id, integrate_model(network)
    calls = [
        ReserveDebits(network.request_id, dict(rounds), DATASETS),
        ReserveDebits(other_id, {"later": 1}, DATASETS),
    ]
    fit_call, later_call = (replace(call, rank=network.call(call).rank) for call in calls)
    start_round(network, *rounds[0], deadline_milliseconds=60_000)
    commands = network.hub.replica.commands
    network.restart_process()
    # The log index continues.
    network.hub.replica.commands[:0] = commands
    reply = network.hub.start_call(network.rika, later_call)
    network.hub.run_for(RESERVATION_LEASE_SECONDS / 4)
    assert all(item.is_same_request for item in network.call(fit_call).open_debits)
    debits = network.hub.loop.run_until_complete(reply).open_debits
    assert [item.epsilon_sum for item in debits] == [sum(dict(rounds).values())] * 2


def test_a_replayed_last_round_precedes_a_waiting_run(network):
    other_id, rounds = network.request_id, integrate_model(network)
    start_round(network, *rounds[0], deadline_milliseconds=1000)
    network.hub.run_for(30)
    network.pull_work()
    backup, commands = network.hub.create_backup(), network.hub.replica.commands
    backup_index = len(commands)
    network.call(ReserveDebits(network.request_id, dict(rounds[-1:]), DATASETS))
    later_call = ReserveDebits(other_id, {"later": 1}, DATASETS)
    later_call = replace(later_call, rank=network.call(later_call).rank)
    start_round(network, *rounds[-1], deadline_milliseconds=60_000)
    expected = [item.epsilon_sum for item in network.call(later_call).open_debits]
    assert expected == [rounds[-1][1]] * 2
    replayed_commands = list(enumerate(commands, 1))[backup_index:]
    network.hub.restore(backup, begins_epoch=False, replayed_commands=replayed_commands)
    network.hub.replica.commands[:0] = commands
    assert [item.epsilon_sum for item in network.call(later_call).open_debits] == expected


def cause_outage(network, duration_seconds):
    """Let the replica have no majority for duration_seconds."""
    with mock.patch.object(network.hub.replica, "read_barrier", side_effect=UnavailableError("")):
        network.hub.run_for(duration_seconds)


def test_reservations_keep_their_order_across_an_outage_that_exceeds_the_lease(network):
    other_id, rounds = network.request_id, integrate_model(network)
    calls = [
        ReserveDebits(network.request_id, dict(rounds), DATASETS),
        ReserveDebits(other_id, {"later": 1}, DATASETS),
    ]
    fit_call, later_call = (replace(call, rank=network.call(call).rank) for call in calls)
    start_round(network, *rounds[0], deadline_milliseconds=60_000)
    cause_outage(network, RESERVATION_LEASE_SECONDS + 2)
    reply = network.hub.start_call(network.rika, later_call)
    network.hub.run_for(RESERVATION_LEASE_SECONDS / 4)
    network.call(fit_call)
    debits = network.hub.loop.run_until_complete(reply).open_debits
    assert [item.epsilon_sum for item in debits] == [sum(dict(rounds).values())] * 2
