"""Which stored draws answer a run, and what a new draw must add to them. It uses only integers."""

import math
from collections.abc import Sequence
from typing import NamedTuple


class DrawPlan(NamedTuple):
    """reused_indexes ascend. Only fresh_epsilon, in units of 1e-9, is charged. It may be 0."""

    reused_indexes: list[int]
    fresh_epsilon: int


def plan_draws(
    is_gaussian: bool, epsilon: int, stored_epsilons: Sequence[int], max_draw_count: int
) -> DrawPlan:
    """Return the cheapest plan of at most max_draw_count draws that are as precise as epsilon.

    Independent Gaussian draws, weighted by rho, have the variance of one draw at the sum of their
    rho. Laplace draws do not, so one is reused only if it suffices alone.
    """
    indexes = sorted(range(len(stored_epsilons)), key=lambda index: -stored_epsilons[index])
    count = max_draw_count if is_gaussian else 1
    squares = [stored_epsilons[index] ** 2 for index in indexes[:count]]
    if sum(squares) >= epsilon**2:
        return DrawPlan(sorted(indexes[:count]), 0)
    shortfall = epsilon**2 - sum(squares[: count - 1])
    return DrawPlan(sorted(indexes[: count - 1]), math.isqrt(shortfall - 1) + 1)
