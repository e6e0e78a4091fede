"""Pacing: a share of a budget unlocks day by day, for the requests that have `paced = true`.

It is one more cap in the units of charges. It only refuses runs, so privacy does not depend on it.
"""

import calendar
import datetime

from msgspec import UNSET
from msgspec.structs import replace

from riverbend.privacy.charges import compute_remaining
from riverbend.protocol.budgets import UNITS_PER_SHARE, BudgetStatus, Pace, Policy

MILLISECONDS_PER_DAY = 86_400_000
# Monotonic clocks miss the time in which no replica runs, so wall clocks may be this far ahead.
MAX_DOWNTIME_DAY_COUNT = 7
# The number of days whose amount is unlocked on the first day.
_ADVANCE_DAY_COUNT = 7
# One run may take the balance divided by this. See journal/pacing.md.
RUN_LIMIT_DIVISOR = 300
_DAILY_CAP_DIVISOR = 5


def get_year_start(year: int) -> int:
    """Return the Unix time in milliseconds at which year begins."""
    return calendar.timegm((min(max(year, 1970), datetime.MAXYEAR), 1, 1, 0, 0, 0)) * 1000


def count_days(year: int) -> int:
    """Return the number of days of year."""
    return 365 + calendar.isleap(year)


def compute_day_index(year: int, unix_day: int, elapsed_until: int) -> int:
    """Return Pace.day. As with years, wall clocks that jump ahead unlock no budget."""
    unix_day = min(unix_day, elapsed_until // MILLISECONDS_PER_DAY + MAX_DOWNTIME_DAY_COUNT)
    day_index = unix_day - get_year_start(year) // MILLISECONDS_PER_DAY
    return min(max(day_index, 0), count_days(year) - 1)


def create_budget(dataset: str, year: int, policy: Policy) -> BudgetStatus:
    """Return the budget of a year that continues the policy of an earlier one."""
    empty = BudgetStatus(dataset, year, Policy())
    return adjust_pace(empty, replace(empty, policy=policy.clear_move()), 0)


def adjust_pace(previous: BudgetStatus, budget: BudgetStatus, day_index: int) -> BudgetStatus:
    """Return budget, which a data owner has changed from previous, with its new pace."""
    share, remaining, pace = budget.policy.paced_share or 0, compute_remaining(budget), budget.pace
    if share != (previous.policy.paced_share or 0):
        used = pace.used if pace else 0
        pace = Pace(used + remaining * share // UNITS_PER_SHARE, used, used, day_index, day_index)
    elif pace:
        cap = min(max(_scale_cap(previous, budget, pace), pace.used), pace.used + remaining)
        pace = replace(pace, cap=cap, start_used=min(pace.start_used, cap))
    return replace(budget, pace=pace)


def _scale_cap(previous: BudgetStatus, budget: BudgetStatus, pace: Pace) -> int:
    change = compute_remaining(budget) - compute_remaining(previous)
    offset = (previous.policy.pace_offset or 0) - (budget.policy.pace_offset or 0)
    return pace.cap + offset + change * (budget.policy.paced_share or 0) // UNITS_PER_SHARE


def add_pace_offset(previous: BudgetStatus, policy: Policy) -> Policy:
    """Return policy, which replaces that of previous, with what adjust_pace would clamp away."""
    budget = replace(previous, policy=replace(policy, pace_offset=UNSET))
    pace = adjust_pace(previous, budget, 0).pace
    if not (pace and previous.pace and policy.paced_share == previous.policy.paced_share):
        return budget.policy
    if compute_remaining(budget) == compute_remaining(previous):
        return policy
    offset = _scale_cap(previous, budget, previous.pace) - pace.cap
    return replace(policy, pace_offset=offset or UNSET)


def set_day(budget: BudgetStatus, day_index: int) -> BudgetStatus:
    """Return budget on another day of its year."""
    return replace(budget, pace=replace(budget.pace, day=day_index)) if budget.pace else budget


def add_paced_charge(budget: BudgetStatus, charge: int) -> BudgetStatus:
    """Return budget with charge, which is negative for a refund, taken from its balance."""
    pace = budget.pace or Pace()
    return replace(budget, pace=replace(pace, used=pace.used + charge))


def compute_paced_remaining(budget: BudgetStatus) -> int:
    """Return the part of the remaining budget that only paced runs can spend, unlocked or not."""
    pace = budget.pace
    return max(pace.cap - pace.used, 0) if pace and budget.policy.paced_share else 0


def _unlock_amount(amount: int, year: int, start_day: int, day: int) -> int:
    day_count = count_days(year) - start_day
    return amount * min(max(day - start_day, 0) + _ADVANCE_DAY_COUNT, day_count) // day_count


def compute_balance(budget: BudgetStatus) -> int:
    """Return what is unlocked, and neither spent nor reserved."""
    if not (budget.policy.paced_share and (pace := budget.pace)):
        return 0
    unlocked = _unlock_amount(pace.cap - pace.start_used, budget.year, pace.start_day, pace.day)
    return max(pace.start_used + unlocked - pace.used, 0)


def compute_run_limit(budget: BudgetStatus) -> int:
    """Return the largest charge that a paced run may have now."""
    return compute_balance(budget) // RUN_LIMIT_DIVISOR


def compute_daily_cap(budget: BudgetStatus) -> int:
    """Return how much one researcher's paced runs may have been charged today.

    The limit per run alone would let her take the balance in many small runs or refinements. The
    floor keeps the runs of others from shutting her out late in the day.
    """
    pace = budget.pace or Pace()
    daily_amount = (pace.cap - pace.start_used) // (count_days(budget.year) - pace.start_day)
    return max(compute_balance(budget), daily_amount) // _DAILY_CAP_DIVISOR


def is_within_pace(budget: BudgetStatus, charge: int, daily_total: int) -> bool:
    """Tell whether a paced run may have charge, if its researcher has had daily_total today."""
    if daily_total + charge <= (run_limit := compute_run_limit(budget)):
        return True
    return charge <= run_limit and daily_total + charge <= compute_daily_cap(budget)


def get_daily_scope(budget: BudgetStatus) -> str:
    """Return the name of the total that compute_daily_cap limits. No refund lowers that total."""
    return f"paced_on_{budget.pace.day if budget.pace else 0}"


def compute_unlocked_cap(budget: BudgetStatus, cap: int) -> int:
    """Return how much of a researcher's cap her paced runs may have used by now."""
    return _unlock_amount(cap, budget.year, 0, budget.pace.day if budget.pace else 0)
