"""The client's rule of affordability, against the hospital's on random policies and histories."""

import asyncio
import calendar
import datetime
import functools
import itertools
import math
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.client import affordability, forecasts
from riverbend.client.affordability import RunPricing
from riverbend.client.base import BaseClient
from riverbend.client.models import build_spending
from riverbend.model.epsilon import to_decimal
from riverbend.protocol.owner_calls import SpendingRows
from riverbend.protocol.reservations import OpenDebits
from tests.owner.state_harness import UNIT, OwnerHarness, build_request

RESEARCHERS = ("rika", "researcher-1", "researcher-2")
MAX_RUNS = 40
SQLS = ("SELECT COUNT(*) AS n FROM visits", "SELECT COUNT(*) AS n, SUM(age) AS age FROM visits")
LIMIT_REASONS = {"budget_exhausted", "pace_limit", "request_cap", "researcher_cap", "library_cap"}


class History:
    """A hospital with random requests. More than 16 of them leave some use of caps unlisted."""

    def __init__(self, seed):
        self.random, self.owner, self.requests = random.Random(seed), OwnerHarness(), {}
        self._run_numbers = itertools.count()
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
            self.change_policy() if self.random.random() < 0.06 else self.submit_random_run()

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
        self.owner.answer_claims()

    def report_budget(self):
        budget = self.owner.get_budget()
        return replace(budget, cap_usage=self.owner.state.budgets.summarize_cap_usage(budget))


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
def test_run_that_fits_after_the_open_debits_is_not_declined_after_their_runs(seed):
    history = History(seed)
    budget = history.report_budget()
    for _ in range(15):
        pricing, request_id, researcher = history.choose_pricing()
        owner, open_debits = history.owner.copy(), []
        for _ in range(history.random.choice([1, 3])):
            other, *key = history.choose_pricing()
            epsilons = [other.find_max_epsilon(budget) // count + 1 for count in (5, 9, 20)]
            for epsilon in epsilons:
                history.submit_run(owner, *key, epsilon)
            flags = key[0] == request_id, key[1] == researcher, bool(other.request.draft.paced)
            totals = len(epsilons), sum(epsilons), math.ceil(math.hypot(*epsilons))
            open_debits.append(OpenDebits(budget.dataset, *flags, *totals))
        remainder = functools.reduce(pricing.add_open_debits, open_debits, budget)
        epsilon = pricing.find_max_epsilon(remainder)
        if epsilon and not pricing.find_decline(remainder, [epsilon], is_worst_case=True):
            assert not history.submit_run(owner, request_id, researcher, epsilon)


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
        for researcher, halvings in itertools.product(RESEARCHERS, range(20)):
            history.submit_run(owner, request_id, researcher, 5 * UNIT >> halvings)
        charge = to_decimal(owner.get_budget().spent - budget.spent)
        assert charge <= min(preview.charge, preview.available)
        if is_library and not budget.policy.get_library_cap():
            assert preview.charge == 0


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
