"""A run is admitted only if it fits beside all earlier ones, and refused only if it cannot fit."""

from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend import ConflictError, InvalidRequestError, UnavailableError
from riverbend.client.model_checks import complete_draft
from riverbend.hub.state.ballots import BallotTable
from riverbend.inference.newton import plan_round
from riverbend.model.design import FIT_ID, FIT_ROUND, build_design, split_epsilon
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import encode_parameters
from riverbend.owner.state import release
from riverbend.privacy import pacing
from riverbend.privacy.limits import Limits
from riverbend.protocol import hub_calls
from riverbend.protocol.ballots import (
    AGREED,
    ALL_CONTRIBUTORS,
    CONTESTED,
    DEFAULT_CONTRIBUTORS,
    HOLD_SECONDS,
    SILENT,
    ReleaseRounds,
    Vote,
    encode_min_contributors,
)
from riverbend.protocol.budgets import UNITS_PER_SHARE, UNLISTED_KEY, BudgetStatus, Policy
from riverbend.protocol.documents import RequestDocument, compute_request_id
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import OWNER_SILENCE_SECONDS, STALE_ATTEMPT_MESSAGE
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.cli.test_interrupted_spending import LOGISTIC
from tests.hub.harness import build_run
from tests.hub.histories import DEADLINE_SECONDS, get_run_id
from tests.owner.state_harness import UNIT, build_request

DATASETS = ("a/visits", "b/visits")


class Submission:
    """A client's submission, which repeats its long poll while a ballot is open."""

    def __init__(self, network, run, min_contributors=DEFAULT_CONTRIBUTORS, attempt_id=b""):
        self._network, self.run = network, network.rika.sign("run", encode(run))
        self.call = hub_calls.SubmitRun(
            self.run, attempt_id=attempt_id, is_key_new=True, min_contributors=min_contributors
        )
        self._start_call(self.call)

    def _start_call(self, call):
        self._reply = self._network.hub.start_call(self._network.rika, call)
        # A test may end without reading the reply.
        self._reply.add_done_callback(lambda reply: reply.exception())
        self._network.hub.run_for(0.02)

    def get_outcome(self):
        """Return "waiting", "admitted", or the answers of the refusal."""
        self._network.hub.run_for(0.02)
        while self._reply.done() and (ballot := self._reply.result().ballot):
            if ballot.is_refused:
                return ballot.answers
            self._start_call(replace(self.call, ballot_number=ballot.number))
        return "admitted" if self._reply.done() else "waiting"


def integrate_request(network, request=None, **fields):
    """Return the id of a new request of a and b."""
    request = request or build_request(DATASETS, **fields)
    network.request = network.rika.sign("request", encode(request))
    network.request_id = compute_request_id(network.request.payload)
    network.call(hub_calls.SubmitRequest(network.request))
    return network.integrate().request_id


@pytest.fixture
def request_id(network):
    return integrate_request(network)


def submit_run(network, request_id, key, epsilon, *arguments, datasets=DATASETS, **fields):
    run = build_run(request_id, key, epsilon, datasets)
    fields.setdefault("deadline_milliseconds", 1000 * DEADLINE_SECONDS)
    return Submission(network, replace(run, **fields), *arguments)


def report_budget(hospital, limit, spent=0, cap_usage=None, **fields):
    budget = BudgetStatus(hospital.dataset, 2027, Policy(limit, **fields), spent)
    hospital.report(budgets=[replace(budget, cap_usage=cap_usage)])


def pull_work(hospital):
    return hospital.call(hub_calls.PullWork(0, 0, 2**40, 0.01, hospital.session.number))


def list_requests(hospital):
    return pull_work(hospital).vote_requests


def send_votes(hospital, *fields, **options):
    """Answer every open request alike, and return their number."""
    requests = list_requests(hospital)
    hospital.report(votes=[Vote(item.number, *fields, **options) for item in requests])
    return len(requests)


def wait_while_reporting(network, duration_seconds, names="ab"):
    for _ in range(round(2 * duration_seconds)):
        network.hub.run_for(0.5)
        for name in names:
            network.hospitals[name].report()


def restart_process(network):
    commands = network.hub.replica.commands
    network.restart_process()
    # The log index continues.
    network.hub.replica.commands[:0] = commands


def test_runs_that_fit_need_one_command_and_no_ballot(network, request_id):
    report_budget(network.a, 10)
    command_count = len(network.hub.replica.commands)
    with mock.patch.object(BallotTable, "build_ballot", side_effect=AssertionError):
        runs = [submit_run(network, request_id, str(index), 5) for index in range(2)]
    assert [run.get_outcome() for run in runs] == ["admitted"] * 2
    assert len(network.hub.replica.commands) == command_count + 2


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_debited", [False, True])
def test_contested_run_waits_for_the_earlier_one(network, request_id, is_debited, is_restarted):
    report_budget(network.a, 10)
    first = submit_run(network, request_id, "first", 6)
    second, third = (submit_run(network, request_id, key, 5) for key in ("second", "third"))
    if is_restarted:
        restart_process(network)
        # The order of the repetitions changes nothing.
        third, second = (submit_run(network, request_id, key, 5) for key in ("third", "second"))
    assert second.get_outcome() == "waiting" and not list_requests(network.a)
    if not is_debited:
        network.a.decline(first.run, "failed")
        assert second.get_outcome() == third.get_outcome() == "admitted"
        return
    report_budget(network.a, 10, spent=6)
    network.a.claim(first.run)
    assert (send_votes(network.a, "budget_exhausted"), send_votes(network.b)) == (2, 0)
    assert second.get_outcome() == third.get_outcome() == ["budget_exhausted", AGREED]


def test_later_run_does_not_overtake_a_waiting_one(network, request_id):
    report_budget(network.a, 10)
    first, large, small = (
        submit_run(network, request_id, str(epsilon), epsilon) for epsilon in (3, 9, 2)
    )
    assert small.get_outcome() == "waiting"
    network.a.decline(first.run, "failed")
    assert (large.get_outcome(), small.get_outcome()) == ("admitted", "waiting")
    assert (
        submit_run(network, request_id, "b", 1, datasets=DATASETS[1:]).get_outcome() == "admitted"
    )


def test_refusal_uses_neither_the_key_nor_max_runs_and_is_final(network):
    request_id = integrate_request(network, max_runs=1)
    report_budget(network.a, 1)
    refused = submit_run(network, request_id, "key", 2)
    send_votes(network.a, "budget_exhausted")
    assert refused.get_outcome() == ["budget_exhausted", AGREED]
    assert network.b.pull_work() == [] and network.get_request_status().run_count == 0
    report_budget(network.a, 10)
    with pytest.raises(ConflictError, match=STALE_ATTEMPT_MESSAGE):
        network.call(refused.call)
    attempt_id = network.call(hub_calls.RefuseAttempts(request_id, "key")).encode_id()
    assert submit_run(network, request_id, "key", 3, 0, attempt_id).get_outcome() == "admitted"


@pytest.mark.parametrize("obstacle", ["max_runs", "refused attempts"])
def test_ballot_admits_no_run_that_has_been_barred_meanwhile(network, obstacle):
    request_id = integrate_request(network, max_runs=1)
    report_budget(network.a, 1)
    waiting = submit_run(network, request_id, "key", 2)
    if obstacle == "max_runs":
        submit_run(network, request_id, "other", 1, datasets=DATASETS[1:])
    else:
        assert network.call(hub_calls.RefuseAttempts(request_id, "key"))
    report_budget(network.a, 10)
    with pytest.raises(ConflictError, match=r"max_runs|may precede a refusal"):
        waiting.get_outcome()
    assert network.a.pull_work() == []


def test_key_of_an_open_ballot_serves_no_other_question(network, request_id):
    report_budget(network.a, 1)
    submit_run(network, request_id, "key", 2)
    with pytest.raises(ConflictError, match="other parameters"):
        submit_run(network, request_id, "key", 1).get_outcome()


def test_hospital_overrules_its_outdated_report(network, request_id):
    report_budget(network.a, 1)
    run = submit_run(network, request_id, "key", 2)
    send_votes(network.a, "", 2)
    assert run.get_outcome() == "admitted"


@pytest.mark.parametrize(
    ("min_contributors", "reasons", "is_refused"),
    [
        (DEFAULT_CONTRIBUTORS, ["request_cap", ""], True),
        (DEFAULT_CONTRIBUTORS, ["needs_import", ""], False),
        (1, ["request_cap", ""], False),
        (1, ["request_cap", "pace_limit"], False),
        (2, ["needs_import", ""], True),
        (2, ["", ""], False),
        (ALL_CONTRIBUTORS, ["needs_import", ""], True),
        (ALL_CONTRIBUTORS, ["", ""], False),
    ],
)
def test_min_contributors_decides(network, request_id, min_contributors, reasons, is_refused):
    for hospital in (network.a, network.b):
        report_budget(hospital, 1)
    run = submit_run(network, request_id, "key", 2, min_contributors)
    for hospital, reason in zip((network.a, network.b), reasons, strict=True):
        assert run.get_outcome() == "waiting"
        send_votes(hospital, reason, 2)
    if is_refused:
        assert run.get_outcome() == [reason or AGREED for reason in reasons]
    else:
        assert run.get_outcome() == "admitted"
        assert network.read_run(run.run).answers == [reason or "pending" for reason in reasons]


@pytest.mark.parametrize("min_contributors", [DEFAULT_CONTRIBUTORS, 1, 2, ALL_CONTRIBUTORS])
def test_revocation_refuses_only_a_run_that_needs_the_hospital(
    network, request_id, min_contributors
):
    report_budget(network.a, 0)
    network.a.decide("revoke")
    run = submit_run(network, request_id, "key", 2, min_contributors)
    outcome = run.get_outcome()
    assert outcome == "admitted" if min_contributors in (0, 1) else outcome[0] == "revoked"


def test_revocation_after_an_agreement_refuses_a_run_of_all(network, request_id):
    run = submit_run(network, request_id, "key", 2, ALL_CONTRIBUTORS)
    send_votes(network.a, "", 2)
    network.a.decide("revoke")
    send_votes(network.b, "", 2)
    assert run.get_outcome() == ["revoked", AGREED]


def test_min_contributors_is_at_most_the_number_of_datasets(network, request_id):
    with pytest.raises(InvalidRequestError, match="only 2 datasets"):
        submit_run(network, request_id, "key", 1, 3).get_outcome()


@pytest.mark.parametrize("value", [0, -1, True, 1.5, "", "most", "²", 10**10, [2]])
def test_invalid_min_contributors_is_refused(value):
    with pytest.raises(InvalidRequestError, match="positive integer"):
        encode_min_contributors(value)


@pytest.mark.parametrize("is_contested", [False, True])
def test_silent_hospital_delays_a_ballot_once_and_keeps_its_deadline(
    network, request_id, is_contested
):
    report_budget(network.a, 6 if is_contested else 1)
    if is_contested:
        submit_run(network, request_id, "earlier", 6)
    run = submit_run(network, request_id, "first", 2)
    wait_while_reporting(network, OWNER_SILENCE_SECONDS - 0.5, "b")
    assert run.get_outcome() == "waiting"
    wait_while_reporting(network, 0.5, "b")
    network.hub.run_for(0.1)
    assert run.get_outcome() == "admitted"
    later, strict = (
        submit_run(network, request_id, str(count), 2, count) for count in (0, ALL_CONTRIBUTORS)
    )
    send_votes(network.b, "", 2)
    network.hub.run_for(0.1)
    assert (later.get_outcome(), strict.get_outcome()) == ("admitted", [SILENT, AGREED])
    assert network.a.query(run.run) == hub_calls.Outcome.OPEN


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("earlier_outcome", ["debit", "decline"])
def test_run_that_has_passed_a_silent_hospital_follows_the_earlier_ones_there(
    network, request_id, earlier_outcome, is_restarted
):
    report_budget(network.a, 6)
    earlier, run = (submit_run(network, request_id, key, 4) for key in ("earlier", "later"))
    wait_while_reporting(network, OWNER_SILENCE_SECONDS + 0.5, "b")
    assert run.get_outcome() == "admitted"
    if is_restarted:
        restart_process(network)
    work = pull_work(network.a)
    assert work.blocked_sequences == [work.runs[1].sequence]
    if earlier_outcome == "debit":
        report_budget(network.a, 6, spent=4)
        network.a.claim(earlier.run)
        send_votes(network.a, "budget_exhausted")
    else:
        network.a.decline(earlier.run, "failed")
        assert submit_run(network, request_id, "last", 4).get_outcome() == "waiting"
    assert not pull_work(network.a).blocked_sequences
    expected = "budget_exhausted" if earlier_outcome == "debit" else "pending"
    assert network.read_run(run.run).answers == [expected, "pending"]


@pytest.mark.parametrize("fault", ["outage", "pause"])
def test_fault_of_the_hub_makes_no_hospital_silent(network, request_id, fault):
    report_budget(network.a, 1)
    submit_run(network, request_id, "key", 2)
    interrupt_hub(network, fault, 60)
    run = submit_run(network, request_id, "key", 2)
    send_votes(network.a, "budget_exhausted")
    assert run.get_outcome() == ["budget_exhausted", AGREED]


def interrupt_hub(network, fault, duration_seconds):
    if fault == "restart":
        restart_process(network)
    elif fault == "pause":
        network.hub.loop.now += duration_seconds
    elif fault == "outage":
        error = UnavailableError("no majority")
        with mock.patch.object(network.hub.replica, "read_barrier", side_effect=error):
            network.hub.run_for(duration_seconds)


def test_ballot_behind_a_long_run_expires(network, request_id):
    report_budget(network.a, 10)
    submit_run(network, request_id, "long", 6, deadline_milliseconds=10**6)
    run = submit_run(network, request_id, "short", 6, deadline_milliseconds=1000)
    wait_while_reporting(network, HOLD_SECONDS)
    assert run.get_outcome() == "waiting"
    wait_while_reporting(network, 1.5)
    assert run.get_outcome() == [CONTESTED, AGREED]


def test_reboot_ends_a_ballot_without_its_run(network, request_id):
    report_budget(network.a, 1)
    submit_run(network, request_id, "key", 2)
    network.reboot()
    network.sync("abc")
    assert not list_requests(network.a) and network.a.pull_work() == []


def test_run_that_may_be_free_counts_at_its_quoted_charge(network, request_id):
    report_budget(network.a, 10)
    submit_run(network, request_id, "earlier", 8)
    runs = [submit_run(network, request_id, str(index), 5, reuse="allowed") for index in range(4)]
    numbers = [request.number for request in list_requests(network.a)]
    network.a.report(votes=list(map(Vote, numbers, [""] * 4, [0, 2, 1, 0])))
    assert [run.get_outcome() for run in runs] == ["admitted", "admitted", "waiting", "admitted"]
    network.a.claim(runs[1].run)
    assert runs[2].get_outcome() == "admitted"


def test_unlisted_use_of_a_cap_is_asked_for(network, request_id):
    report_budget(network.a, 100, cap_usage={"request": {UNLISTED_KEY: 10}}, request_cap=10)
    runs = [submit_run(network, request_id, str(index), 3) for index in range(3)]
    assert send_votes(network.a, "", 3, {"request": 2}) == 3
    assert [run.get_outcome() for run in runs] == ["admitted", "admitted", "waiting"]


def test_open_run_uses_no_cap_of_another_request(network, request_id):
    other_id = integrate_request(network, max_runs=7)
    report_budget(network.a, 100, request_cap=10)
    keys = [(request_id, "first"), (other_id, "first"), (request_id, "second")]
    outcomes = [submit_run(network, *key, 10).get_outcome() for key in keys]
    assert outcomes == ["admitted", "admitted", "waiting"]


@pytest.mark.parametrize(("percent", "expected"), [(50, "admitted"), (99.9, "waiting")])
def test_paced_run_waits_if_it_would_lower_the_limit_below_an_earlier_run(
    network, percent, expected
):
    request_id = integrate_request(network, paced=True)
    policy = Policy(budget=1000 * UNIT, paced_share=UNITS_PER_SHARE // 2)
    network.a.report(budgets=[budget := pacing.create_budget("a/visits", 2027, policy)])
    run_limit = pacing.compute_run_limit(budget)
    submit_run(network, request_id, "earlier", int(run_limit * percent / 100))
    assert submit_run(network, request_id, "later", run_limit * 9 // 10).get_outcome() == expected


def test_interrupted_run_counts_until_its_resumption_ends(network, request_id):
    run = submit_run(network, request_id, "key", 5 * UNIT).run
    network.reboot()
    network.sync("abc")
    report_budget(network.a, 6 * UNIT)
    later = submit_run(network, request_id, "later", 2 * UNIT)
    assert later.get_outcome() == "waiting"
    network.resume_run(run)
    wait_while_reporting(network, HOLD_SECONDS + 1)
    assert later.get_outcome() == "waiting"
    network.a.decline(run, "failed")
    assert later.get_outcome() == "admitted"


class Fit:
    """A fit of epsilon 5 at hospitals whose budget is 6."""

    def __init__(self, network):
        schema, fields = load_default_schema(), {"title": "Fit", "purpose": "Test", "epsilon": 5}
        fields |= {"datasets": list(DATASETS), "max_runs": 2, "max_rows_per_patient": 1}
        draft = complete_draft(load_request_draft(fields | LOGISTIC), schema)
        plan = compile_statistic(draft.statistic, schema)
        request = RequestDocument(
            author="rika", draft=draft, release=plan.release, columns_read=tuple(plan.columns_read)
        )
        self._network, self._statistic = network, draft.statistic
        self.request_id = integrate_request(network, request)
        self.epsilons = split_epsilon(draft.statistic, draft.epsilon)
        for hospital in (network.a, network.b):
            report_budget(hospital, 6 * UNIT)

    def submit_round(self, number, *arguments, suffix="", **fields):
        values = plan_round(build_design(self._statistic), [])
        values |= {FIT_ID: "fit", FIT_ROUND: str(number)}
        fields["parameters"] = encode_parameters(self._statistic.parameters, values)
        key, epsilon = f"fit/{number}{suffix}", self.epsilons[number - 1]
        return submit_run(self._network, self.request_id, key, epsilon, *arguments, **fields)

    def execute_round(self, number, names="ab"):
        submission = self.submit_round(number)
        assert submission.get_outcome() == "admitted"
        for name in names:
            report_budget(self._network.hospitals[name], 6 * UNIT, sum(self.epsilons[:number]))
            self._network.hospitals[name].claim(submission.run)
        return submission.run


@pytest.mark.parametrize("fault", [None, "restart", "outage", "pause"])
def test_fit_between_two_rounds_precedes_later_runs(network, request_id, fault):
    fit = Fit(network)
    fit.execute_round(1)
    interrupt_hub(network, fault, HOLD_SECONDS + 3)
    assert submit_run(network, request_id, "small", UNIT // 2).get_outcome() == "admitted"
    large = submit_run(network, request_id, "large", UNIT)
    for number in range(2, len(fit.epsilons) + 1):
        assert large.get_outcome() == "waiting"
        fit.execute_round(number)


@pytest.mark.parametrize("ending", ["expiry", "release", "decline"])
def test_fit_that_has_ended_holds_nothing(network, request_id, ending):
    fit = Fit(network)
    run = fit.execute_round(1, "b")
    later = submit_run(network, request_id, "later", 2 * UNIT, datasets=DATASETS[:1])
    # A running round renews the hold.
    wait_while_reporting(network, HOLD_SECONDS + 1)
    assert later.get_outcome() == "waiting"
    if ending == "decline":
        network.a.decline(run, "failed")
    else:
        network.a.claim(run)
        wait_while_reporting(network, HOLD_SECONDS - 1)
        assert later.get_outcome() == "waiting"
    if ending == "release":
        network.call(ReleaseRounds(fit.request_id, ["fit/2", "fit/3", "fit/4"]))
    elif ending == "expiry":
        wait_while_reporting(network, 1.5)
    assert later.get_outcome() == "admitted"


@pytest.mark.parametrize("missed_number", [2, 4])
@pytest.mark.parametrize("reason", ["failed", release.ANSWERED])
def test_missed_round_stays_held_for_its_retry(network, request_id, missed_number, reason):
    fit = Fit(network)
    for number in range(1, missed_number):
        fit.execute_round(number)
    network.a.decline(fit.execute_round(missed_number, "b"), reason)
    later = submit_run(network, request_id, "later", UNIT + 1, datasets=DATASETS[:1])
    retry = fit.submit_round(missed_number, suffix="/retry", datasets=DATASETS[:1])
    assert (retry.get_outcome(), later.get_outcome()) == ("admitted", "waiting")
    network.a.decline(retry.run, "failed")
    assert later.get_outcome() == "admitted"


@pytest.mark.parametrize("is_resumed", [False, True])
def test_binding_with_the_key_of_a_held_round_replaces_the_hold(network, is_resumed):
    fit = Fit(network)
    if is_resumed:
        binding = fit.submit_round(2, is_check="other")
        network.reboot()
        network.sync("abc")
    first = fit.submit_round(1, datasets=DATASETS[:1])
    network.a.claim(first.run)
    if is_resumed:
        network.resume_run(binding.run)
    else:
        binding = fit.submit_round(2, is_check="other")
    for hospital in (network.b, network.a):
        hospital.decline(binding.run, "affordable")
    assert network.read_run(binding.run, wait=True).state == "failed"


def test_ballots_whose_charges_overflow_an_integer_are_stored(network, request_id):
    report_budget(network.a, 10, accountant="zcdp")
    with mock.patch.object(Limits, "compute_charge", return_value=2**62):
        runs = [submit_run(network, request_id, str(index), UNIT) for index in range(6)]
    restart_process(network)
    assert send_votes(network.a, "budget_exhausted") == len(runs)


def test_fit_is_refused_unless_all_its_rounds_fit(network):
    fit = Fit(network)
    report_budget(network.a, 4 * UNIT)
    first = fit.submit_round(1)
    send_votes(network.a, "", fit.epsilons[0])
    assert first.get_outcome() == ["budget_exhausted", AGREED]


def test_later_round_leaves_out_a_hospital_that_cannot_finish(network):
    fit = Fit(network)
    fit.execute_round(1)
    report_budget(network.a, 4 * UNIT, fit.epsilons[0])
    second = fit.submit_round(2)
    send_votes(network.a, "", fit.epsilons[1])
    assert second.get_outcome() == "admitted"
    assert network.read_run(second.run).answers == ["cannot_finish", "pending"]
    assert network.a.pull_work() == [] and get_run_id(second.run) in network.b.pull_work()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a silent client may have died")
def test_later_run_follows_a_fit_whose_client_is_cut_off_for_longer_than_its_hold(
    network, request_id
):
    Fit(network).execute_round(1)
    network.hub.run_for(HOLD_SECONDS + 2)
    assert submit_run(network, request_id, "later", 2 * UNIT).get_outcome() == "waiting"


def test_late_resumption_follows_the_runs_that_have_passed_it(network, request_id):
    run = submit_run(network, request_id, "key", 5 * UNIT).run
    network.reboot()
    network.sync("abc")
    report_budget(network.a, 6 * UNIT)
    network.hub.run_for(HOLD_SECONDS + 2)
    later = submit_run(network, request_id, "later", 2 * UNIT)
    network.resume_run(run)
    assert later.get_outcome() == "admitted" and pull_work(network.a).blocked_sequences
    # The hospital has paid for it before the reboot.
    send_votes(network.a, "", 0)
    assert not pull_work(network.a).blocked_sequences


@pytest.mark.parametrize("answer", ["budget_exhausted", SILENT])
def test_resumption_offers_no_round_to_a_hospital_that_has_not_agreed(network, answer):
    fit = Fit(network)
    report_budget(network.a, 4 * UNIT)
    first = fit.submit_round(1, 1)
    if answer != SILENT:
        send_votes(network.a, "", fit.epsilons[0])
    wait_while_reporting(network, OWNER_SILENCE_SECONDS + 0.5, "b")
    assert first.get_outcome() == "admitted"
    network.reboot()
    network.sync("abc")
    report_budget(network.a, 4 * UNIT)
    network.resume_run(first.run)
    assert pull_work(network.a).blocked_sequences and not pull_work(network.b).blocked_sequences
    send_votes(network.a, "", fit.epsilons[0])
    assert network.read_run(first.run).answers == ["budget_exhausted", "pending"]
