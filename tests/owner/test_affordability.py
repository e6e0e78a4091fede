"""The client's rule of affordability, against the hospital's on random policies and histories."""

import asyncio
import bisect
import calendar
import datetime
import functools
import itertools
import random
import re
from decimal import Decimal
from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.client import affordability, forecasts
from riverbend.client.accuracy_plans import find_epsilon_limit, quote_margin
from riverbend.client.affordability import RunPricing
from riverbend.client.base import BaseClient
from riverbend.client.models import build_spending
from riverbend.model.epsilon import parse_epsilon, to_decimal
from riverbend.privacy.charges import Charge
from riverbend.privacy.limits import Limits, OpenCharges, RequestPrices
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.owner_calls import SpendingRows
from tests.hub.harness import build_run
from tests.owner.state_harness import UNIT, OwnerHarness, build_request
from tests.owner.test_pacing import set_day

RESEARCHERS = ("rika", "researcher-1", "researcher-2")
MAX_RUNS = 40
SQLS = ("SELECT COUNT(*) AS n FROM visits", "SELECT COUNT(*) AS n, SUM(age) AS age FROM visits")
LIMIT_REASONS = {"budget_exhausted", "pace_limit", "request_cap", "researcher_cap", "library_cap"}


class History:
    """A hospital with random requests. More than 16 of them leave some use of caps unlisted."""

    def __init__(self, seed):
        self.random, self.owner, self.requests = random.Random(seed), OwnerHarness(), {}
        self._run_numbers, self._day_index = itertools.count(), 0
        for revision in range(self.random.choice([4, 24])):
            fields = {
                "sql": self.random.choice(SQLS),
                "collaborators": self.random.choice(["all", RESEARCHERS[1:]]),
                "paced": self.random.random() < 0.5,
                "max_runs": MAX_RUNS,
                "revision": revision,
            }
            self.owner.integrate(**fields)
            self.requests[self.owner.request_id] = build_request(**fields)
        for _ in range(120):
            steps = self.change_policy, self.advance_day, self.submit_random_run
            self.random.choices(steps, [6, 3, 91])[0]()

    def advance_day(self):
        self._day_index += self.random.choice([1, 1, 30, 150])
        if self.owner.state.budgets.year == 2027 and self._day_index >= 365:
            self.owner.open_next_year()
        set_day(self.owner, self._day_index)

    def choose_amount(self, low_exponent=-4.5, high_exponent=0.3):
        return int(UNIT * 10 ** self.random.uniform(low_exponent, high_exponent))

    def change_policy(self):
        cap = self.random.choice([None, 0, *[self.choose_amount(-1.5)] * 6])
        changes = [
            {"accountant": "zcdp"},
            {"paced_share": self.random.choice([0, 3, 7, 10]) * UNIT // 10},
            {"budget": self.choose_amount(0, 1.3)},
            *({name: cap} for name in ("request_cap", "researcher_cap", "library_cap")),
            {"named_caps.researcher-1": cap},
        ]
        self.owner.set_policy(**self.random.choice(changes))

    def choose_pricing(self):
        request_id = self.random.choice(list(self.requests))
        researcher = self.random.choice(RESEARCHERS)
        return RunPricing(request_id, self.requests[request_id], researcher), request_id, researcher

    def submit_run(self, owner, request_id, researcher, epsilon):
        """Return the hospital's reason to decline, or None after a debit."""
        owner.request_id, run_id = request_id, f"run-{next(self._run_numbers)}"
        reason = owner.hold(run_id, epsilon, researcher, run_id.encode())
        return None if owner.state.debits.find_debit(run_id) else reason

    def submit_random_run(self):
        self.submit_run(self.owner, *self.choose_pricing()[1:], self.choose_amount())
        # A refused envelope is refunded, or else reserved.
        [outcome] = self.random.choices([Outcome.ACCEPTED, Outcome.REFUSED], [9, 1])
        self.owner.answer_claims(outcome, is_unsent=self.random.random() < 0.5)

    def report_budget(self):
        budget = self.owner.get_budget()
        return replace(budget, cap_usage=self.owner.state.budgets.summarize_cap_usage(budget))


@pytest.mark.parametrize("seed", range(40))
def test_quotes_and_refusals_name_what_the_hospital_would_pay(seed):
    history = History(seed)
    budget = history.report_budget()
    for _ in range(10):
        pricing, *key = history.choose_pricing()
        limit = pricing.find_limit(budget)
        if limit != pricing.find_limit(budget, is_worst_case=True):
            # The client then asks the hospital.
            continue

        def submit_run(epsilon, key=key):
            return history.submit_run(history.owner.copy(), *key, epsilon)

        release, epsilon_limit = pricing.request.release, find_epsilon_limit(pricing, [budget])
        quote = quote_margin(release, 1, {"n": 10 ** history.random.uniform(0, 5)}, epsilon_limit)
        epsilon = parse_epsilon(quote.epsilon)
        if quote.is_affordable:
            assert not submit_run(epsilon)
        elif limit.reason != "pace_limit":
            assert submit_run(epsilon)
        if quote.max_epsilon:
            best = quote_margin(release, 1, quote.best_margins, epsilon_limit)
            assert best.is_affordable and not submit_run(parse_epsilon(best.epsilon))
        if not (decline := pricing.find_decline(budget, [5 * UNIT])):
            assert not submit_run(5 * UNIT)
            continue
        run = build_run(key[0], epsilon=5 * UNIT, datasets=(budget.dataset,))
        message = str(pricing.build_refusal(run, {budget.dataset: decline.reason}, [budget], 0))
        advice = re.search(r"epsilon of at most ([\d.]+)", message)
        assert not (advice and submit_run(parse_epsilon(advice[1])))
        least_declined = 1 + bisect.bisect_right(
            range(1, 5 * UNIT), limit.charge, key=functools.partial(pricing.compute_charge, budget)
        )
        assert least_declined == 1 or not submit_run(least_declined - 1)
        reason = submit_run(least_declined)
        # Past several limits at once, either may be named.
        assert reason and (f"as {reason}:" in message or least_declined == 1)


@pytest.mark.parametrize("seed", range(40))
def test_declines_and_charges_are_those_of_the_hospital(seed):
    history = History(seed)
    budget = history.report_budget()
    for _ in range(15):
        pricing, request_id, researcher = history.choose_pricing()
        limit, owner = pricing.find_max_epsilon(budget), history.owner.copy()
        base = history.random.choice([history.choose_amount(), limit, limit + 1, limit // 2 + 1])
        epsilons = [min(max(base, 1), 5 * UNIT)] * history.random.choice([1, 1, 2, 3])
        reasons = [history.submit_run(owner, request_id, researcher, item) for item in epsilons]
        assert set(reasons) <= {None, *LIMIT_REASONS}
        # The two differ only where the report leaves out the use of a cap.
        if pricing.find_decline(budget, epsilons):
            assert any(reasons)
        if not pricing.find_decline(budget, epsilons, is_worst_case=True):
            assert not any(reasons)
            charge = owner.get_budget().spent - budget.spent
            assert 0 <= pricing.compute_charge(budget, *epsilons) - charge < len(epsilons)
        if limit:
            assert not pricing.find_decline(budget, [limit])


@pytest.mark.parametrize("seed", range(20))
def test_runs_that_the_hub_admits_together_are_debited_in_any_order(seed):
    history = History(seed)
    budget = history.report_budget()
    limits = Limits(budget)
    for _ in range(15):
        admitted, others = [], OpenCharges()
        pricings = [history.choose_pricing() for _ in range(history.random.choice([1, 3]))]
        for _ in range(12):
            pricing, *key = history.random.choice(pricings)
            limit = pricing.find_max_epsilon(budget)
            share = history.random.choice([0.05, 0.1, 0.35, 0.5, 1, 1.105, 1.11])
            epsilon = min(max(int(limit * share), 1), 5 * UNIT)
            terms = RequestPrices(pricing.request).build_plain_terms(*key, epsilon, ())
            charge = limits.compute_charge(terms, epsilon)
            is_plain = not (terms.is_paced or terms.is_library)
            is_plain &= others.total + epsilon <= limits.plain_limit
            if is_plain or not limits.find_exceeded_limit(terms, [charge], others):
                others.add_charge(terms, charge)
                admitted.append((*key, epsilon))
            elif limits.find_exceeded_limit(terms, [charge], OpenCharges(), is_best_case=True):
                assert history.submit_run(history.owner.copy(), *key, epsilon)
        owner = history.owner.copy()
        history.random.shuffle(admitted)
        assert not any(history.submit_run(owner, *run) for run in admitted)


@pytest.mark.parametrize("seed", range(40))
def test_no_request_spends_more_than_its_preview(seed):
    history = History(seed)
    budgets, budget = history.owner.state.budgets, history.owner.get_budget()
    totals = [budgets.list_spending(budget, scope) for scope in ("day", "researcher", "request")]
    spending = build_spending(SpendingRows(budget, *totals))
    for request_id, request in history.random.sample(list(history.requests.items()), 3):
        debit_count = history.owner.state.governance.requests[
            request_id, budget.dataset
        ].debit_count
        is_library = bool(request.draft.all_researchers)
        runs = forecasts.UnusedRuns(request_id, 5, MAX_RUNS - debit_count, request, is_library)
        preview, owner = forecasts.build_preview(spending, [runs], []), history.owner.copy()
        reasons = [
            history.submit_run(owner, request_id, researcher, 5 * UNIT >> halvings)
            for researcher, halvings in itertools.product(RESEARCHERS, range(20))
        ]
        charge = to_decimal(owner.get_budget().spent - budget.spent)
        assert charge <= min(preview.charge, preview.available)
        if is_library and not budget.policy.get_library_cap():
            assert preview.charge == 0
        is_limited = is_library or {"max_runs", "pace_limit"} & set(reasons)
        if budget.policy.accountant == "basic" and any(reasons) and not is_limited:
            # The halvings leave little of a limit unused. A preview takes no reserve from a cap.
            slack = Decimal("0.0001") + to_decimal(budget.reserved)
            assert charge >= min(preview.charge, preview.available) - slack


@pytest.mark.parametrize(
    ("owner", "name", "mutant", "check"),
    [
        (
            RunPricing,
            "_list_caps",
            lambda *_: [],
            test_quotes_and_refusals_name_what_the_hospital_would_pay,
        ),
        (
            affordability,
            "compute_available",
            lambda budget, _: budget.policy.budget // 2,
            test_quotes_and_refusals_name_what_the_hospital_would_pay,
        ),
        (
            RunPricing,
            "compute_debit",
            lambda _pricing, _budget, epsilon: Charge(epsilon),
            test_declines_and_charges_are_those_of_the_hospital,
        ),
        (
            RunPricing,
            "is_paced",
            lambda *_: False,
            test_declines_and_charges_are_those_of_the_hospital,
        ),
        (
            OpenCharges,
            "add_charge",
            lambda *_: None,
            test_runs_that_the_hub_admits_together_are_debited_in_any_order,
        ),
        (
            forecasts,
            "_subtract_spending",
            lambda *_: Decimal("Infinity"),
            test_no_request_spends_more_than_its_preview,
        ),
        (
            forecasts,
            "compute_available",
            lambda *_: 0,
            test_no_request_spends_more_than_its_preview,
        ),
    ],
)
def test_a_mutation_of_the_rule_is_detected(monkeypatch, owner, name, mutant, check):
    monkeypatch.setattr(owner, name, mutant)
    with pytest.raises(AssertionError):
        for seed in range(20):
            check(seed)


@pytest.mark.parametrize("client_day_count", [0, 1])
@pytest.mark.parametrize("node_day_count", [0, 1])
def test_request_costs_nothing_once_the_client_and_a_node_have_passed_its_last_day(
    monkeypatch, client_day_count, node_day_count
):
    last_day, budget = datetime.date(2027, 12, 31), OwnerHarness().get_budget()
    today = last_day + datetime.timedelta(client_day_count)
    monkeypatch.setattr(affordability, "get_utc_date", lambda: today)
    node_time = calendar.timegm((last_day + datetime.timedelta(node_day_count)).timetuple())
    client = mock.AsyncMock(role="data_owner", _node_date=datetime.date.min)
    client.call_hospital.return_value.clock = node_time
    request = build_request(expires_on=last_day)
    is_expired = asyncio.run(BaseClient.is_expired(client, request.draft))
    runs = forecasts.UnusedRuns("id", 5, 1, request, is_expired=is_expired)
    spending = build_spending(SpendingRows(budget, {}, {}, {}))
    preview = forecasts.build_preview(spending, [runs], [runs])
    expected = 0 if client_day_count and node_day_count else 5
    assert preview.charge == preview.other_charge == expected
    assert RunPricing("id", request, "rika", is_expired).find_max_epsilon(budget) == expected * UNIT
