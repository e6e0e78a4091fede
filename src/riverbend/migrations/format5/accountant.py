"""Privacy filters: a run is admitted while the sum of costs, its own included, is at most the cap.

Costs and caps are integers, and the sum of a cap and a cost fits in 63 bits.

basic: the cost is epsilon and the cap is the budget, both in units of 1e-9.
zcdp:  an epsilon-DP component is (epsilon^2 / 2)-zCDP. The cost is the sum of the components'
       epsilon^2 and the cap is 2 rho, both in units of 1e-12, where rho-zCDP implies
       (budget, 1e-9)-DP. A run with Gaussian noise is (epsilon^2 / 2)-zCDP as a whole. It is not
       epsilon-DP, so a hospital declines it under basic.

A year that moves from basic to zcdp keeps the units of basic. rho is then that of the epsilon which
remained, and a run that takes a share of that rho costs the same share of that epsilon.
charges.py turns costs into the amounts that a budget counts.
"""

import functools
from decimal import ROUND_FLOOR, Context, Decimal, localcontext
from fractions import Fraction

import msgspec

from riverbend.migrations.format5.budgets import Policy, ZcdpMove
from riverbend.migrations.format5.sensitivity import compute_cost_shares
from riverbend.model.release import ReleaseSpec

ZCDP_DELTA = Decimal("1e-9")
_SQUARED_UNITS_PER_COST_UNIT = 10**6
MAX_ZCDP_CAP = 4 * 10**18
_CAP_SIGNIFICANT_DIGITS = 3


def sum_squared_shares(release: ReleaseSpec) -> Fraction:
    """Return 2 rho / epsilon^2 of a run: for Laplace noise, the sum of the squared shares."""
    if release.is_gaussian:
        return Fraction(1)
    shares = [share for table_shares in compute_cost_shares(release) for share in table_shares]
    return Fraction(sum(share * share for share in shares) or 1, sum(shares) ** 2 or 1)


def compute_cost(policy: Policy, epsilon: int, squared_shares: Fraction | int = 1) -> int:
    """Return the cost of one run at epsilon (in units of 1e-9), rounded up."""
    if policy.accountant == "basic":
        return epsilon
    numerator = epsilon * epsilon * squared_shares.numerator
    denominator = _SQUARED_UNITS_PER_COST_UNIT * squared_shares.denominator
    if move := policy.zcdp_move:
        numerator *= move.remaining
        denominator *= _compute_zcdp_cap(move.remaining)
    # A cost that saturates exceeds every cap, so saturation never admits a run.
    if numerator >= denominator * (MAX_ZCDP_CAP + 1):
        return MAX_ZCDP_CAP + 1
    return -(-numerator // denominator)


def compute_cap(policy: Policy) -> int:
    """Return the largest total cost that the policy's budget allows, rounded down."""
    if policy.accountant == "basic":
        return policy.budget
    if not (move := policy.zcdp_move):
        return _compute_zcdp_cap(policy.budget)
    # A refund buys rho at the rate of move.remaining, which is more than a lower budget allows.
    spent = move.spent - move.held * (policy.budget < move.spent + move.remaining)
    if policy.budget <= move.spent or not (moved_cap := _compute_zcdp_cap(move.remaining)):
        return min(policy.budget, spent)
    cap = _compute_zcdp_cap(policy.budget - move.spent) * move.remaining // moved_cap
    return min(spent + cap, MAX_ZCDP_CAP)


def move_to_zcdp(policy: Policy, spent: int, held: int) -> Policy:
    """Return the policy for the rest of a year in which spent was charged under basic."""
    move = ZcdpMove(spent, max(policy.budget - spent, 0), held)
    return msgspec.structs.replace(policy, accountant="zcdp", zcdp_move=move)


def convert_to_epsilon(policy: Policy, cost: int) -> int:
    """Return cost's share of the cap as a share of the budget, in units of 1e-9, for display.

    Under zcdp this is not the privacy loss so far: a filter bounds only the loss at its cap.
    """
    if policy.accountant == "basic":
        return cost
    return -(-cost * policy.budget // max(compute_cap(policy), 1))


@functools.lru_cache(maxsize=64)
def _compute_zcdp_cap(budget: int) -> int:
    """Return 2 rho in cost units, maximized over a fixed grid of Renyi orders.

    For every order a > 1, rho-zCDP implies (a * rho + offset(a), delta)-DP (Canonne, Kamath and
    Steinke 2020), so any grid is sound. Decimal arithmetic is correctly rounded, so every
    replica computes the same integer.
    """
    if budget == 0:
        return 0
    with localcontext(Context(prec=40, rounding=ROUND_FLOOR)):
        epsilon = Decimal(budget).scaleb(-9)
        rho = max((epsilon - offset) / order for order, offset in _compute_order_offsets())
        cap = Context(prec=_CAP_SIGNIFICANT_DIGITS, rounding=ROUND_FLOOR).plus(2 * rho.scaleb(12))
    return max(0, min(int(cap), MAX_ZCDP_CAP))


@functools.cache
def _compute_order_offsets() -> list[tuple[Decimal, Decimal]]:
    """Return (order, offset) for order - 1 from 0.004 to 5e6, in steps of 10%."""
    offsets = []
    log_inverse_delta = -ZCDP_DELTA.ln()
    excess = Decimal("0.004")
    for _ in range(220):
        order = 1 + excess
        offsets.append((order, (log_inverse_delta - order.ln()) / excess + (excess / order).ln()))
        excess *= Decimal("1.1")
    return offsets
