"""The paced share of a budget, the committed day, and the expiry of requests."""

import collections
import datetime
import random

import pytest

from riverbend.owner.leader.years import choose_day
from riverbend.owner.state import commands
from riverbend.privacy import pacing
from riverbend.protocol.hub_calls import Outcome
from riverbend.system.errors import InvalidRequestError
from tests.owner.state_harness import UNIT, OwnerHarness

FIRST_DAY = (datetime.date(2027, 1, 1) - datetime.date(1970, 1, 1)).days
# With a share of 0.73 of 10, each of the 365 days unlocks this much.
DAILY = UNIT // 50
SHARE = 73 * UNIT // 100


@pytest.fixture
def owner():
    owner = OwnerHarness()
    owner.set_policy(paced_share=SHARE)
    owner.integrate(max_runs=10_000, paced=True)
    return owner


def set_day(owner, day_index, has_uptime=True):
    day = FIRST_DAY + day_index
    if has_uptime:
        owner.apply(commands.AdvanceClock, day * pacing.MILLISECONDS_PER_DAY)
    owner.apply(commands.SetDay, owner.state.budgets.day, day)


def get_balance(owner):
    return pacing.compute_balance(owner.get_budget())


def test_the_share_unlocks_day_by_day_from_a_week_in_advance(owner):
    for day_index, expected_day_count in ((0, 7), (1, 8), (100, 107), (358, 365), (364, 365)):
        set_day(owner, day_index)
        assert get_balance(owner) == expected_day_count * DAILY


def test_a_run_takes_at_most_a_three_hundredth_of_the_balance(owner):
    limit = 7 * DAILY // 300
    assert owner.hold("large", limit + 1) == "pace_limit"
    assert (owner.get_budget().spent, owner.list_debits()) == (0, [])
    assert [owner.hold(name, limit) for name in "ab"] == ["held", "pace_limit"]
    assert get_balance(owner) == 7 * DAILY - limit


def test_no_day_can_spend_more_than_is_unlocked(owner):
    for index in range(2000):
        limit = pacing.compute_run_limit(owner.get_budget())
        assert owner.hold(str(index), limit, researcher=f"researcher-{index % 100}") == "held"
    assert 6.9 * DAILY < owner.get_budget().spent <= 7 * DAILY


def test_one_researcher_leaves_most_of_the_balance_each_day(owner):
    for day_index in (0, 200):
        set_day(owner, day_index)
        balance = get_balance(owner)
        results = [owner.hold(f"{day_index}/{index}", balance // 600) for index in range(110)]
        assert results == ["held"] * 100 + ["pace_limit"] * 10
        assert owner.hold(f"{day_index}/other", balance // 600, researcher="other") == "held"


def test_the_reported_use_of_a_cap_is_exact_or_bounded(owner):
    amounts, generator = collections.Counter(), random.Random(0)
    for index in range(200):
        if index == 150:
            set_day(owner, 1)
            amounts.clear()
        name, charge = f"researcher-{generator.randrange(40)}", generator.randint(1, 1000)
        assert owner.hold(str(index), charge, researcher=name) == "held"
        amounts[name] += charge
        usage = owner.state.budgets.summarize_cap_usage(owner.get_budget())["paced_today"]
        bound = usage.pop("", 0)
        assert len(usage) <= 16 and usage.items() <= amounts.items()
        assert bound == max((amounts[key] for key in amounts.keys() - usage.keys()), default=0)


def test_other_requests_spend_only_the_rest(owner):
    paced_id = owner.request_id
    owner.integrate()
    rest = 10 * UNIT - 365 * DAILY
    assert [owner.hold("a", rest + 1), owner.hold("b", rest)] == ["budget_exhausted", "held"]
    assert get_balance(owner) == 7 * DAILY
    owner.request_id = paced_id
    assert owner.hold("c", 1000) == "held"


def test_without_a_share_a_paced_request_spends_like_any_other(owner):
    owner.hold("paced", 1000)
    owner.set_policy(paced_share=0)
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert get_balance(owner) == 0
    assert [owner.hold(name, 5 * UNIT) for name in "ab"] == ["held", "held"]


def test_a_reserve_lowers_the_balance_and_a_refund_restores_it(owner):
    owner.hold("reserved", 1000)
    owner.answer_claims(Outcome.REFUSED)
    owner.hold("refunded", 500)
    assert get_balance(owner) == 7 * DAILY - 1500
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert get_balance(owner) == 7 * DAILY - 1000


def test_a_share_that_is_set_later_covers_what_remains_over_the_remaining_days():
    owner = OwnerHarness()
    owner.integrate()
    owner.hold("earlier", 4 * UNIT)
    set_day(owner, 265)
    owner.set_policy(paced_share=UNIT // 2, accountant="zcdp")
    assert get_balance(owner) == 3 * UNIT * 7 // 100
    set_day(owner, 308)
    # Setting the same share again neither unlocks nor forfeits anything.
    owner.set_policy(paced_share=UNIT // 2)
    assert get_balance(owner) == 3 * UNIT // 2


def test_the_paced_part_follows_the_budget_and_never_passes_what_remains(owner):
    owner.set_policy(budget=20 * UNIT)
    assert get_balance(owner) == 14 * DAILY
    owner.integrate()
    owner.hold("unpaced", 5 * UNIT)
    owner.set_policy(budget=6 * UNIT)
    assert pacing.compute_paced_remaining(owner.get_budget()) == UNIT


def test_repeated_small_runs_cannot_pass_the_unlocked_part_of_a_researcher_cap(owner):
    owner.set_policy(researcher_cap=365_000)
    results = [owner.hold(str(index), 1000) for index in range(8)]
    assert results == ["held"] * 7 + ["pace_limit"]
    assert owner.hold("other", 1000, researcher="other") == "held"
    set_day(owner, 1)
    assert [owner.hold(name, 1000) for name in "ab"] == ["held", "pace_limit"]


def test_a_new_year_starts_with_a_week_of_its_own_share(owner):
    set_day(owner, 364)
    owner.hold("old", 1000)
    owner.open_next_year()
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert get_balance(owner) == 365 * DAILY * 7 // 366


def test_wall_clocks_alone_unlock_at_most_a_week(owner):
    set_day(owner, 300, has_uptime=False)
    assert get_balance(owner) == 14 * DAILY
    set_day(owner, 0, has_uptime=False)
    assert get_balance(owner) == 7 * DAILY


def test_neither_the_time_of_a_hold_nor_a_delayed_command_changes_the_day(owner):
    owner.clock = (FIRST_DAY + 300) * pacing.MILLISECONDS_PER_DAY
    assert owner.hold("a", 7 * DAILY // 300 + 1) == "pace_limit"
    set_day(owner, 2)
    owner.apply(commands.SetDay, FIRST_DAY, FIRST_DAY + 1)
    assert owner.state.budgets.day == FIRST_DAY + 2


def test_a_recovered_ledger_gives_the_same_balance(owner):
    set_day(owner, 30)
    owner.hold("settled", 1000)
    owner.answer_claims()
    owner.hold("held", 500)
    restored = OwnerHarness.create_empty()
    records = owner.state.ledger.list_records(0, 1000, 2**20)
    restored.apply_command(commands.AdoptRecords(restored.state.ledger.record_hash, records))
    assert restored.get_budget() == owner.get_budget() == owner.copy().get_budget()
    assert get_balance(restored) == 37 * DAILY - 1500


def test_a_share_above_one_is_refused(owner):
    assert isinstance(owner.set_policy(paced_share=UNIT + 1), InvalidRequestError)


def test_a_request_runs_through_its_last_day():
    owner = OwnerHarness()
    owner.integrate(expires_on=datetime.date(2027, 1, 3))
    set_day(owner, 2)
    assert owner.hold("a") == "held"
    set_day(owner, 3)
    assert (owner.hold("b"), owner.get_budget().debit_count) == ("expired", 1)


@pytest.mark.parametrize(
    ("hub_day", "replica_days", "expected"),
    [
        (101, [101, 101, 100], 101),
        (101, [101, 100, 100], 100),
        (100, [200, 200, 200], 100),
        (200, [101, 101, 200], 101),
        (101, [101], 100),
        (99, [99, 99, 99], 100),
        (50, [50, 50, 100], 50),
        (50, [100, 100, 50], 100),
        (float("nan"), [101, 101, 101], 100),
    ],
)
def test_the_day_changes_only_if_the_hub_and_most_replicas_agree(hub_day, replica_days, expected):
    clocks = [day * 86_400 + 1 for day in replica_days]
    assert choose_day(100, hub_day * 86_400 + 1, clocks, 3) == expected
