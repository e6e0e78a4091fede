"""What each accountant would allow for the rest of the year, at a dataset's own traffic."""

import bisect
import datetime
import math
from collections import Counter
from collections.abc import Sequence
from decimal import Decimal
from typing import NamedTuple

from riverbend.client.forecasts import count_days_left
from riverbend.client.models import Debit, Spending
from riverbend.model.release import ReleaseSpec
from riverbend.privacy.accountant import Accountant

# Every epsilon of two significant digits, in ascending order.
_EPSILONS = [Decimal(digits).scaleb(power) for power in range(-9, 8) for digits in range(10, 100)]


class Capacity(NamedTuple):
    """What is left of a budget, under one accountant."""

    # At the usual epsilon.
    run_count: int
    # The largest at which all expected runs fit.
    epsilon: Decimal


class Comparison(NamedTuple):
    """The accountants that a dataset can use, for expected_run_count more runs this year."""

    usual_epsilon: Decimal
    expected_run_count: int
    capacities: dict[Accountant, Capacity]


def find_usual_run(debits: Sequence[Debit]) -> tuple[str, Decimal]:
    """Return the request id and epsilon of the most frequent run with the median epsilon."""
    epsilon = sorted(debit.epsilon for debit in debits)[len(debits) // 2]
    request_ids = Counter(debit.request_id for debit in debits if debit.epsilon == epsilon)
    return request_ids.most_common(1)[0][0], epsilon


def compare_accountants(
    spending: Spending, epsilon: Decimal, release: ReleaseSpec | None, today: datetime.date
) -> Comparison:
    """Compare them for runs of release, at the number of debits a day that the year has had."""
    budget = spending.budget
    first_day = min(map(datetime.date.fromisoformat, spending.by_day), default=today)
    runs_per_day = spending.debit_count / max((today - first_day).days + 1, 1)
    expected_count = max(math.ceil(runs_per_day * count_days_left(today)), 1)

    def compute_capacity(accountant: Accountant) -> Capacity:
        def is_too_large(candidate: Decimal) -> bool:
            return budget.count_runs(candidate, release, accountant) < expected_count

        index = bisect.bisect_left(_EPSILONS, True, key=is_too_large)
        largest = _EPSILONS[index - 1] if index else Decimal(0)
        return Capacity(budget.count_runs(epsilon, release, accountant), largest)

    accountants: list[Accountant] = ["basic", "zcdp"] if budget.accountant == "basic" else ["zcdp"]
    return Comparison(
        epsilon, expected_count, {name: compute_capacity(name) for name in accountants}
    )
