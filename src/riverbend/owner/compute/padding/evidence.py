"""The accounts that bound what a dataset's overruns reveal in a budget year.

A batch is charged to three: that of its statistic, one of the dataset's pools, and its researcher's
share of that pool. Its noise is as wide as the emptiest of them requires.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

# The pools' limits add up to under (4.4, 1e-5)-DP. Lone runs spend "idle", so that a year of them
# leaves a burst its margins. Plans that are padded for seconds spend "long".
MAX_POOL_EVIDENCE = {"idle": 0.25, "busy": 0.5, "long": 0.22}
MAX_STATISTIC_EVIDENCE = 0.126
MAX_SHORT_PATIENT_SECONDS = 0.012
# With this share of a pool, one researcher widens the others' noise by at most 60%.
_RESEARCHER_SHARE = 0.57
# The sum of all margins is least if scale_ratio is proportional to patient_seconds**(-1/3). With
# unspent accounts it is 1 at this patient_seconds, but never below the minimum.
_UNIT_RATIO_SECONDS, _MIN_SCALE_RATIO = 0.15, 3.5
# It grows by this factor times the ratio of spent to remaining evidence.
_WIDENING_FACTOR = 0.45
# With a margin of m scales, noise alone causes an overrun with probability 16 * exp(-m). m moves
# through one of these ranges while an account empties.
_CHEAP_MARGIN_SCALES, _COSTLY_MARGIN_SCALES = (9, 13), (12, 15)
_MAX_CHEAP_PATIENT_SECONDS = 0.002


class NoiseLevel(NamedTuple):
    """The noise scale and the margin of one run, in units of its patient_seconds."""

    scale_ratio: float
    margin_ratio: float


@dataclass(slots=True, eq=False)
class EvidenceAccount:
    """spent_evidence and the reservations together always stay below max_evidence."""

    name: str
    max_evidence: float
    spent_evidence: float = 0.0
    # By each batch that has its noise and may still overrun, the most that it would add.
    reservations: dict[object, float] = field(default_factory=dict)

    def get_remaining_share(self, counts_reservations: bool = False) -> float:
        """Return the share of max_evidence that is left."""
        reserved = sum(self.reservations.values()) if counts_reservations else 0.0
        return 1 - (self.spent_evidence + reserved) / self.max_evidence


@dataclass(slots=True, eq=False)
class DatasetEvidence:
    """The accounts of one dataset in one budget year."""

    # Returns the evidence that the log has for an account's name.
    read_evidence: Callable[[str], float] = lambda _: 0.0
    accounts: dict[str, EvidenceAccount] = field(default_factory=dict)
    # Rises with each charge, which outdates the levels that statistics have cached.
    charge_count: int = 0

    def charge_accounts(self, accounts: Iterable[EvidenceAccount], evidence: float) -> None:
        """Spend evidence from each of accounts."""
        self.charge_count += 1
        for account in accounts:
            account.spent_evidence += evidence

    def get_account(self, name: str, max_evidence: float) -> EvidenceAccount:
        """Return the account called name, which is read from the log at its first use."""
        if name not in self.accounts:
            self.accounts[name] = EvidenceAccount(name, max_evidence, self.read_evidence(name))
        return self.accounts[name]

    def get_pool(self, pool_name: str, researcher: str = "") -> EvidenceAccount:
        """Return a pool or, if researcher is given, her share of it."""
        max_evidence = MAX_POOL_EVIDENCE[pool_name] * (_RESEARCHER_SHARE if researcher else 1)
        return self.get_account(f"{pool_name}/{researcher}", max_evidence)


def choose_level(
    patient_seconds: float, accounts: Iterable[EvidenceAccount], counts_reservations: bool
) -> NoiseLevel:
    """Return the narrowest level that all of accounts allow."""
    share = min([item.get_remaining_share(counts_reservations) for item in accounts])
    assert share > 0, "an evidence account is overdrawn"
    # scale_ratio**-2 is at most 1.02 * share / _MIN_SCALE_RATIO**2, which is under 70% of what
    # remains of the smallest account. So no account is ever empty.
    scale_ratio = max(math.cbrt(_UNIT_RATIO_SECONDS / patient_seconds), _MIN_SCALE_RATIO)
    scale_ratio *= 1 + _WIDENING_FACTOR * (1 / share - 1)
    is_costly = patient_seconds > _MAX_CHEAP_PATIENT_SECONDS
    first_scales, last_scales = _COSTLY_MARGIN_SCALES if is_costly else _CHEAP_MARGIN_SCALES
    margin_scales = first_scales * share + last_scales * (1 - share)
    return NoiseLevel(scale_ratio, scale_ratio * margin_scales)


def convert_overrun_count(overrun_count: int, patient_seconds: float) -> float:
    """Return a bound on the evidence of a statistic for which the log has only a count."""
    # Such counts are levels of one of two series. Only a plan of over 0.3 ms can have the steeper.
    slope = 3 if patient_seconds > 0.0003 else 0.3
    return MAX_STATISTIC_EVIDENCE * (1 - 1 / (1 + slope * overrun_count))
