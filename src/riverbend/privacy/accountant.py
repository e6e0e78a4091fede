"""Privacy filters: a run is admitted while the sum of costs, its own included, is at most the cap.

Costs and caps are integers, and the sum of a cap and a cost fits in 63 bits.

basic: the cost is epsilon and the cap is the budget, both in units of 1e-9.
zcdp:  an epsilon-DP run is (epsilon^2 / 2)-zCDP. The cost is epsilon^2 and the cap is 2 rho, both
       in units of 1e-12, where rho-zCDP implies (budget, 1e-9)-DP.
"""

import functools
from decimal import ROUND_FLOOR, Context, Decimal, localcontext
from typing import Literal

Accountant = Literal["basic", "zcdp"]

ZCDP_DELTA = Decimal("1e-9")
_SQUARED_UNITS_PER_COST_UNIT = 10**6
_MAX_ZCDP_CAP = 4 * 10**18
_CAP_SIGNIFICANT_DIGITS = 3


def compute_cost(accountant: Accountant, epsilon: int) -> int:
    """Return the cost of one run at epsilon (in units of 1e-9), rounded up."""
    if accountant == "basic":
        return epsilon
    # A cost that saturates exceeds every cap, so saturation never admits a run.
    return min(-(-epsilon * epsilon // _SQUARED_UNITS_PER_COST_UNIT), _MAX_ZCDP_CAP + 1)


def compute_cap(accountant: Accountant, budget: int) -> int:
    """Return the largest total cost that budget (in units of 1e-9) allows, rounded down."""
    return budget if accountant == "basic" else _compute_zcdp_cap(budget)


def is_allowance_low(allowance: int, voided: int) -> bool:
    """Tell whether voided debits have used up at least half of an escrow allowance."""
    return 0 < allowance <= 2 * voided


def convert_to_epsilon(accountant: Accountant, cost: int, budget: int) -> int:
    """Return cost's share of the cap as a share of budget, in units of 1e-9, for display.

    Under zcdp this is not the privacy loss so far: a filter bounds only the loss at its cap.
    """
    if accountant == "basic":
        return cost
    return -(-cost * budget // max(compute_cap(accountant, budget), 1))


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
    return max(0, min(int(cap), _MAX_ZCDP_CAP))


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
