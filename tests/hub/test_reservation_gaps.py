"""A fit between two rounds keeps its budget across faults, and against later plain runs."""

from contextlib import nullcontext, suppress

import pytest
from msgspec.structs import replace

from riverbend import ConflictError
from riverbend.client.affordability import RunPricing
from riverbend.client.run_sender import list_contested_datasets
from riverbend.owner.state import release
from riverbend.privacy import pacing
from riverbend.protocol.budgets import UNITS_PER_SHARE, BudgetStatus, Policy
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_request_id
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import (
    STALE_ATTEMPT_MESSAGE,
    RefuseAttempts,
    ResumeRun,
    SubmitRequest,
    SubmitRun,
)
from riverbend.protocol.reservations import RESERVATION_LEASE_SECONDS, EpsilonTotals, ReserveDebits
from tests.hub.harness import build_run
from tests.hub.test_reservations import (
    DATASETS,
    cause_outage,
    integrate_model,
    reserve_debits,
    start_round,
)
from tests.owner.state_harness import UNIT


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


@pytest.mark.parametrize("is_round_open", [False, True])
def test_expired_reservation_follows_the_checks_that_have_passed_it(network, is_round_open):
    other_id, rounds = network.request_id, integrate_model(network)
    call = ReserveDebits(network.request_id, dict(rounds), DATASETS)
    call = replace(call, rank=network.call(call).rank)
    run = start_round(network, *rounds[0], deadline_milliseconds=60_000)
    if not is_round_open:
        network.a.claim(run)
        network.b.claim(run)
    network.hub.run_for(RESERVATION_LEASE_SECONDS + 1)
    later_rank = network.call(ReserveDebits(other_id, {"later": 1}, DATASETS)).rank
    reservation = network.call(call)
    assert reservation.rank > later_rank
    assert [item.epsilon_sum for item in reservation.open_debits if not item.is_same_request] == [
        1,
        1,
    ]


def test_first_checks_after_a_restart_count_a_reservation_of_the_replayed_log(network):
    other_id, rounds = network.request_id, integrate_model(network)
    backup, commands = network.hub.create_backup(), network.hub.replica.commands
    backup_index = len(commands)
    reserve_debits(network, network.request_id, dict(rounds))
    replayed_commands = list(enumerate(commands, 1))[backup_index:]
    network.hub.restore(backup, begins_epoch=False, replayed_commands=replayed_commands)
    network.hub.replica.commands[:0] = commands
    debits = reserve_debits(network, other_id, {"later": 1})
    assert [item.epsilon_sum for item in debits.values()] == [sum(dict(rounds).values())] * 2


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
    with pytest.raises(ConflictError, match="an earlier fit") as refusal:
        network.start_run("second")
    # So the client gets it even after a failed attempt, whose delayed copy stays refused.
    assert SubmitRun(network.sign_run("second")).is_refusal_final(refusal.value)
    for key in ("first", "checked"):
        network.start_run(key)
    network.call(replace(call, datasets=[]))
    with pytest.raises(ConflictError, match=STALE_ATTEMPT_MESSAGE):
        network.start_run("second")
    attempt_id = network.call(RefuseAttempts(other_id, "second")).encode_id()
    assert (
        network.call(SubmitRun(network.sign_run("second"), attempt_id=attempt_id)).state
        == "running"
    )


@pytest.mark.parametrize("skips_wait", [False, True])
def test_reservation_admits_only_a_submission_that_has_waited(network, skips_wait):
    network.request_id = reserve_fit(network, 10)
    reserve_debits(network, network.request_id, {"key": 10**6})
    with pytest.raises(ConflictError, match="an earlier fit") if skips_wait else nullcontext():
        assert network.call(SubmitRun(network.sign_run("key"), skips_wait=skips_wait)).run


@pytest.mark.parametrize(
    ("releasing_ids", "is_kept"), [([1], True), ([2, 2], True), ([2, 1], False), ([0], False)]
)
def test_shared_reservation_ends_with_its_last_caller(network, releasing_ids, is_kept):
    other_id, rounds = network.request_id, integrate_model(network)
    call = ReserveDebits(network.request_id, dict(rounds), DATASETS)
    for caller_id in (1, 2):
        network.call(replace(call, caller_id=caller_id))
    for caller_id in releasing_ids:
        network.call(replace(call, datasets=[], caller_id=caller_id))
    assert bool(reserve_debits(network, other_id, {"later": 1})) == is_kept
    network.hub.run_for(RESERVATION_LEASE_SECONDS + 1)
    assert not reserve_debits(network, other_id, {"later": 1})


@pytest.mark.parametrize("is_killed", [False, True])
def test_only_a_live_caller_keeps_a_reservation_that_others_release(network, is_killed):
    other_id, rounds = network.request_id, integrate_model(network)
    call = ReserveDebits(network.request_id, dict(rounds), DATASETS, caller_id=1)
    network.call(call)
    for caller_id in range(2, 8):
        network.hub.run_for(RESERVATION_LEASE_SECONDS / 4)
        network.call(replace(call, caller_id=caller_id))
        if not is_killed:
            network.call(call)
        network.call(replace(call, datasets=[], caller_id=caller_id))
    assert bool(reserve_debits(network, other_id, {"later": 1})) != is_killed


def test_release_keeps_a_caller_whose_reservation_is_being_committed(network):
    other_id, rounds = network.request_id, integrate_model(network)
    call = ReserveDebits(network.request_id, dict(rounds), DATASETS, caller_id=1)
    network.call(call)
    calls = replace(call, caller_id=2), replace(call, datasets=[])
    for reply in [network.hub.start_call(network.rika, item) for item in calls]:
        network.hub.loop.run_until_complete(reply)
    assert reserve_debits(network, other_id, {"later": 1})


def start_reusing_run(network, request_id, key, epsilon):
    run = replace(
        build_run(request_id, key, epsilon), reuse="allowed", deadline_milliseconds=60_000
    )
    return network.submit_run(network.rika.sign("run", encode(run)), is_key_new=True)


def reserve_fit(network, spare_epsilon):
    """Return the id of another request, of ten runs."""
    network.submit_request("ab", max_runs=10)
    other_id, rounds = network.integrate().request_id, integrate_model(network)
    totals = EpsilonTotals(spare_epsilon, spare_epsilon)
    network.call(ReserveDebits(network.request_id, dict(rounds), DATASETS, spare_epsilons=totals))
    return other_id


@pytest.mark.parametrize("is_checked", [False, True])
def test_run_that_may_be_free_waits_for_a_fit_only_if_its_own_epsilon_does_not_fit(
    network, is_checked
):
    other_id = reserve_fit(network, 10 * is_checked)
    for index in range(5):
        assert start_reusing_run(network, other_id, f"free-{index}", 10).state == "running"
    with pytest.raises(ConflictError, match="an earlier fit") if is_checked else nullcontext():
        start_reusing_run(network, other_id, "large", 11)


def test_only_the_runs_admitted_before_the_end_of_its_check_precede_a_fit(network):
    network.submit_request("ab", max_runs=10)
    other_id, rounds = network.integrate().request_id, integrate_model(network)
    call = ReserveDebits(network.request_id, dict(rounds), DATASETS)
    checked_call = replace(call, spare_epsilons=EpsilonTotals(10, 10))
    network.call(call)
    for key, next_call, expected in (
        ("first", call, []),
        ("second", checked_call, [2, 2]),
        ("third", checked_call, [2, 2]),
    ):
        start_reusing_run(network, other_id, key, 1)
        network.hub.run_for(RESERVATION_LEASE_SECONDS / 4)
        assert [item.run_count for item in network.call(next_call).open_debits] == expected


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each of them counts alone")
def test_charged_runs_that_allow_reuse_together_take_nothing_from_a_fit(network):
    other_id = reserve_fit(network, 10)
    start_reusing_run(network, other_id, "first", 10)
    with pytest.raises(ConflictError, match="an earlier fit"):
        start_reusing_run(network, other_id, "second", 10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is in no hospital's inbox")
def test_interrupted_plain_run_is_ordered_against_a_later_fit(network):
    run, commands = network.start_run(), network.hub.replica.commands
    network.reboot()
    network.hub.replica.commands[:0] = commands
    network.sync("ab")
    rounds = dict(integrate_model(network))
    call = ReserveDebits(network.request_id, rounds, DATASETS, spare_epsilons=EpsilonTotals(1, 1))
    is_counted = bool(network.call(call).open_debits)
    with suppress(ConflictError):
        network.resume_run(run)
    assert is_counted or network.read_run(run).state == "interrupted"


def test_interrupted_run_keeps_its_rank_until_its_resumption_ends(network):
    other_id = network.request_id
    network.submit_request("ab", max_runs=1)
    reserve_debits(network, network.integrate().request_id, {"key": 10**6})
    run = network.start_run()
    assert reserve_debits(network, other_id, {"later": 1})
    commands = network.hub.replica.commands
    network.reboot()
    network.hub.replica.commands[:0] = commands
    network.sync("ab")
    assert list(reserve_debits(network, other_id, {"later": 1})) == DATASETS
    network.call(ResumeRun(decode(run.payload, RunDocument).compute_id()))
    network.a.claim(run)
    assert list(reserve_debits(network, other_id, {"later": 1})) == DATASETS[1:]


def integrate_paced_request(network):
    """Return the id and document of a paced request, and a budget with a paced share."""
    request = decode(network.request.payload, RequestDocument)
    request = replace(request, draft=replace(request.draft, paced=True, max_runs=10))
    network.request = network.rika.sign("request", encode(request))
    request_id = network.request_id = compute_request_id(network.request.payload)
    network.call(SubmitRequest(network.request))
    network.integrate()
    policy = Policy(budget=1000 * UNIT, paced_share=UNITS_PER_SHARE // 2)
    return request_id, request, pacing.create_budget("a/visits", 2027, policy)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no check knows another's daily cap")
def test_paced_run_waits_if_it_would_lower_the_daily_cap_below_an_earlier_run(network):
    request_id, request, budget = integrate_paced_request(network)
    epsilon = pacing.compute_run_limit(budget) // 2
    usage = {"paced_today": {"rika": pacing.compute_daily_cap(budget) - epsilon}}
    budget = replace(budget, cap_usage=usage)
    network.a.report(budgets=[budget])
    reserve_debits(network, request_id, {"earlier": epsilon})
    reservation = network.call(ReserveDebits(request_id, {"later": epsilon}, DATASETS))
    debits = [replace(item, is_same_researcher=False) for item in reservation.open_debits]
    own_pricing, other_pricing = (
        RunPricing(request_id, request, name) for name in ("rika", "omar")
    )
    lowered_budget = pacing.add_paced_charge(budget, epsilon)
    if own_pricing.find_decline(budget, [epsilon]) or not own_pricing.find_decline(
        lowered_budget, [epsilon]
    ):
        pytest.fail("the earlier run must fit only without the later debit")
    reservation = replace(reservation, open_debits=debits)
    assert list_contested_datasets(other_pricing, reservation, [epsilon]) == ["a/visits"]


def test_paced_run_waits_if_it_would_lower_the_limit_below_an_earlier_run(network):
    request_id, request, budget = integrate_paced_request(network)
    network.a.report(budgets=[budget])
    run_limit = pacing.compute_run_limit(budget)
    pricing, later_epsilon = RunPricing(request_id, request, "rika"), run_limit * 9 // 10
    for epsilon, expected in ((run_limit // 2, []), (run_limit * 995 // 1000, ["a/visits"])):
        reserve_debits(network, request_id, {"earlier": epsilon})
        reservation = network.call(ReserveDebits(request_id, {"later": later_epsilon}, DATASETS))
        assert list_contested_datasets(pricing, reservation, [later_epsilon]) == expected
        network.hub.run_for(RESERVATION_LEASE_SECONDS + 2)


def test_round_whose_debit_was_refunded_is_retried(network):
    other_id, rounds = network.request_id, integrate_model(network)
    reserve_debits(network, network.request_id, dict(rounds))
    for key, epsilon in rounds:
        network.b.claim(run := start_round(network, key, epsilon))
        if key != rounds[-1][0]:
            network.a.claim(run)
    network.a.decline(run, release.ANSWERED)
    assert list(reserve_debits(network, other_id, {"later": 1})) == DATASETS[:1]


def test_run_of_a_pending_request_is_refused_as_such_during_a_fit(network):
    rounds = integrate_model(network)
    reserve_debits(network, network.request_id, dict(rounds))
    network.submit_request("ab", max_runs=10)
    with pytest.raises(ConflictError, match="pending"):
        network.start_run()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a fit has spare epsilon")
def test_plain_run_takes_nothing_that_a_single_checked_run_has_reserved(network):
    network.submit_request("ab", max_runs=10)
    network.a.report(budgets=[BudgetStatus("a/visits", 2027, Policy(budget=10**6))])
    reserve_debits(network, network.integrate().request_id, {"checked": 10**6})
    with pytest.raises(ConflictError, match="an earlier"):
        network.start_run("plain")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a silent client may have died")
def test_new_check_counts_a_fit_whose_client_is_cut_off_for_longer_than_its_lease(network):
    other_id, rounds = network.request_id, integrate_model(network)
    reserve_debits(network, network.request_id, dict(rounds))
    start_round(network, *rounds[0], deadline_milliseconds=60_000)
    network.hub.run_for(RESERVATION_LEASE_SECONDS + 2)
    debits = reserve_debits(network, other_id, {"later": 1})
    assert [item.epsilon_sum for item in debits.values()] == [sum(dict(rounds).values())] * 2
