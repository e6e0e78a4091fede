"""Integer accounting, checked against OpenDP's own conversion of zCDP."""

from decimal import Decimal, localcontext

import pytest
from opendp.combinators import make_zCDP_to_approxDP
from opendp.domains import atom_domain
from opendp.measurements import make_gaussian
from opendp.metrics import absolute_distance
from opendp.mod import enable_features

from riverbend.model.epsilon import MAX_EPSILON_UNITS, parse_epsilon, to_decimal
from riverbend.privacy.accountant import compute_cap, compute_cost, convert_to_epsilon
from riverbend.protocol.budgets import Policy

BUDGET = parse_epsilon(10)


def convert_rho_with_opendp(rho):
    enable_features("contrib")
    space = atom_domain(T=float, nan=False), absolute_distance(T=float)
    measurement = make_gaussian(*space, scale=(2 * rho) ** -0.5)
    return make_zCDP_to_approxDP(measurement).map(1.0).epsilon(1e-9)


def test_decimal_epsilons_add_up_exactly():
    assert parse_epsilon(0.1) + parse_epsilon(0.9) == parse_epsilon(1)
    assert parse_epsilon(0.1) + parse_epsilon("0.2") == parse_epsilon(Decimal("0.3"))
    assert str(to_decimal(BUDGET)) == "10"
    assert parse_epsilon(0, allow_zero=True) == 0


def test_epsilon_does_not_depend_on_the_decimal_context():
    with localcontext(prec=2):
        assert parse_epsilon("123.456789012") == 123_456_789_012
        assert to_decimal(123_456_789_012) == Decimal("123.456789012")


@pytest.mark.parametrize(
    ("epsilon", "basic_runs", "zcdp_runs"),
    [("1", 10, 2), ("0.1", 100, 218), ("0.01", 1_000, 21_800), ("0.001", 10_000, 2_180_000)],
)
def test_run_counts_match_the_documented_table(epsilon, basic_runs, zcdp_runs):
    for accountant, expected in (("basic", basic_runs), ("zcdp", zcdp_runs)):
        cost = compute_cost(Policy(accountant=accountant), parse_epsilon(epsilon))
        assert compute_cap(Policy(BUDGET, accountant)) // cost == expected


@pytest.mark.parametrize("budget", ["0.01", "0.1", "0.7", "1", "3", "10", "25", "100", "500"])
def test_zcdp_cap_is_sound_and_within_two_percent(budget):
    rho = compute_cap(Policy(parse_epsilon(budget), "zcdp")) / 2e12
    assert convert_rho_with_opendp(rho) <= float(budget) < convert_rho_with_opendp(rho * 1.02)


def test_zcdp_cost_rounds_up_and_is_never_free():
    assert [compute_cost(Policy(accountant="zcdp"), units) for units in (1, 1_000, 1_001)] == [
        1,
        1,
        2,
    ]


@pytest.mark.parametrize("accountant", ["basic", "zcdp"])
def test_caps_grow_with_the_budget_and_fit_in_63_bits(accountant):
    caps = [
        compute_cap(Policy(budget, accountant))
        for budget in [0, *(10**power for power in range(19))]
    ]
    assert caps == sorted(caps)
    assert caps[0] == 0
    assert caps[-1] + compute_cost(Policy(accountant=accountant), MAX_EPSILON_UNITS) < 2**63


def test_saturated_zcdp_cost_is_never_admitted():
    assert compute_cost(Policy(accountant="zcdp"), MAX_EPSILON_UNITS) > compute_cap(
        Policy(MAX_EPSILON_UNITS, "zcdp")
    )


@pytest.mark.parametrize("accountant", ["basic", "zcdp"])
def test_displayed_spending_is_the_share_of_the_cap(accountant):
    cap = compute_cap(Policy(BUDGET, accountant))
    shares = [convert_to_epsilon(Policy(BUDGET, accountant), cost) for cost in (0, cap // 2, cap)]
    assert shares == [0, BUDGET // 2, BUDGET]
