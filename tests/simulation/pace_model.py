"""An independent model of the paced share of one dataset's budget."""

import collections
import datetime
from dataclasses import dataclass
from fractions import Fraction
from math import floor

from riverbend.protocol import ledger

_EPOCH = datetime.datetime(1970, 1, 1)


@dataclass
class _Share:
    fraction: Fraction = Fraction(0)
    total: int = 0
    base: int = 0
    first_day: int = 0
    # What the last budget would have had beyond total, without the limits of the budget.
    excess: int = 0


class PaceModel:
    """It follows the open year. The caller sums the debits, so no total here can drift."""

    def __init__(self):
        self.share = _Share()
        self._daily_charges = collections.Counter()
        self._year_start = self._uptime = self._date = _EPOCH
        self._rewound_time = datetime.timedelta()

    def apply_time(self, entry, recorded_at):
        if isinstance(entry, ledger.DayEntry):
            self._date = _EPOCH + datetime.timedelta(entry.day)
        elif isinstance(entry, ledger.ClockEntry):
            uptime = _EPOCH + datetime.timedelta(milliseconds=entry.elapsed_until)
            self._rewound_time += max(self._uptime - uptime, datetime.timedelta())
            self._uptime = uptime
        elif isinstance(entry, ledger.YearEntry):
            if self._uptime == _EPOCH or isinstance(entry, ledger.ManualYearEntry):
                time = _EPOCH + datetime.timedelta(milliseconds=recorded_at)
                self._uptime = min(time, datetime.datetime(entry.year + 1, 1, 1))
            self._year_start = datetime.datetime(entry.year, 1, 1)
            self._rewound_time = datetime.timedelta()
            self._uptime = max(self._uptime, self._year_start)
            self._date = max(self._date, self._uptime)

    def get_unix_day(self):
        return (self._date - _EPOCH).days

    def start_year(self, policy):
        fraction = Fraction(policy.paced_share or 0, 10**9)
        self.share = _Share(fraction, floor(fraction * policy.budget))

    def change_budget(self, policy, used, previous_remaining, remaining, is_new_policy):
        fraction, share = Fraction(policy.paced_share or 0, 10**9), self.share
        if fraction != share.fraction:
            self.share = _Share(fraction, used + floor(fraction * remaining), used, self._get_day())
            return
        left = share.total - used + floor(fraction * (remaining - previous_remaining))
        is_new_budget = is_new_policy and remaining != previous_remaining
        left += share.excess if is_new_budget else 0
        share.total = used + sorted([0, left, remaining])[1]
        share.excess = left + used - share.total if is_new_budget else share.excess
        share.base = min(share.base, share.total)

    def _count_days(self):
        return (self._year_start.replace(year=self._year_start.year + 1) - self._year_start).days

    def _get_day(self):
        date = min(self._date, self._uptime + self._rewound_time + datetime.timedelta(weeks=1))
        return sorted([0, (date - self._year_start).days, self._count_days() - 1])[1]

    def get_unlocked_fraction(self, first_day=0):
        day_count = max(self._get_day() - first_day, 0) + 7
        return min(Fraction(day_count, self._count_days() - first_day), 1)

    def add_daily_charge(self, entry):
        """Return what the researcher of entry has been charged today, refunded or not."""
        key = (entry.year, self._get_day(), entry.researcher)
        self._daily_charges[key] += entry.charge
        return self._daily_charges[key]

    def compute_daily_cap(self, used):
        share = self.share
        amount = Fraction(share.total - share.base, self._count_days() - share.first_day)
        return max(amount, self.compute_balance(used)) // 5

    def compute_limit(self, used, researcher):
        """Return the largest charge that researcher may have now."""
        total = self._daily_charges[self._year_start.year, self._get_day(), researcher]
        daily_limit = self.compute_daily_cap(used) - total
        return min(self.compute_balance(used) // 300, daily_limit)

    def compute_balance(self, used):
        share = self.share
        unlocked = (share.total - share.base) * self.get_unlocked_fraction(share.first_day)
        return max(share.base + floor(unlocked) - used, 0) if share.fraction else 0
