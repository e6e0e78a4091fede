"""The accounts that bound what a dataset's rounds reveal in a budget year.

An account's yearly limit accrues day by day, so the noise follows the recent load and not the date.
A round gets a stake: the evidence that it spends if it overruns, which sets its noise.
"""

import abc
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.owner.compute.rounds.noise import (
    LEVEL_FACTOR,
    MAX_DRAW_EVIDENCE,
    NOISE_SHIFT,
    compute_level_evidence,
)

_YEAR_DAY_COUNT = 366
# The log is given this share of the initial balance more than has been spent, so that few rounds
# need an entry. A new leader counts it as spent.
_PREPAID_LEASE_SHARE = 1 / 256
# The initial balance pays for this many days of this many runs. Deposits are constant until half of
# it is gone. Under a higher load they settle at the accrual per run.
_INITIAL_DAY_COUNT, _EXPECTED_DAILY_RUN_COUNT = 30, 2000
# As shares of that half: the savings with which a leader starts, and the most that it keeps.
_INITIAL_SAVINGS_SHARE, _MAX_SAVINGS_SHARE = 1 / 8, 1 / 4
# A round of n runs stakes at most n / (n + this) of the savings.
_SAVINGS_RUN_COUNT = 64
# A round that has no use for this many of its deposits is faster without padding.
_MIN_PADDED_DEPOSIT_COUNT = 6
# A measuring round stakes at most this many of its deposits.
_MEASURING_DEPOSIT_COUNT = 8
# Noise alone causes overruns that take this share of the deposits.
_NOISE_OVERRUN_SHARE = 1 / 8
# The levels of an OverrunAccount's stake.
_LEVEL_COUNT = 4


class Stake(NamedTuple):
    """The evidence that a round spends if it overruns at level 0."""

    evidence: float
    # By how many noise scales its padded duration exceeds its estimate, or 0 if it has none.
    margin_scale_count: float = 0.0
    level_count: int = 1
    # The part of evidence that is charged at the start, whether or not it overruns.
    deposit: float = 0.0


@dataclass(eq=False)
class EvidenceAccount(abc.ABC):
    """The spent evidence and the stakes of running rounds stay below yearly_evidence."""

    yearly_evidence: float
    initial_share: float
    # Returns the days since the start of the budget year.
    get_day_count: Callable[[], float]
    # Proposes a new total to the log, ahead of every later hold and decline.
    store_evidence: Callable[[float], None]
    spent_evidence: float = 0.0

    def get_balance(self) -> float:
        """Return the evidence that has accrued and is not spent. It is positive."""
        year_share = min(max(self.get_day_count() / _YEAR_DAY_COUNT, 0), 1)
        accrued_share = self.initial_share + (1 - self.initial_share) * year_share
        # After a leader whose clock was ahead, more may be spent than has accrued by this one's.
        min_balance = (self.yearly_evidence - self.spent_evidence) * self.initial_share / 64
        return max(self.yearly_evidence * accrued_share - self.spent_evidence, min_balance)

    @abc.abstractmethod
    def quote_stake(
        self, run_count: int, patient_seconds: float, max_evidence: float, is_measuring: bool
    ) -> Stake:
        """Return the stake of a round of run_count distinct runs that started now.

        The round has no use for more than max_evidence. A measuring one is not padded.
        """

    @abc.abstractmethod
    def open_stake(self, stake: Stake) -> None:
        """Set aside the last result of quote_stake."""

    @abc.abstractmethod
    def close_stake(self, stake: Stake, overrun_level: int | None) -> None:
        """Spend or return a stake. A round without a reply counts as an overrun at level 0."""


def _compute_charge(stake: Stake, overrun_level: int | None) -> float:
    return 0.0 if overrun_level is None else compute_level_evidence(stake.evidence, overrun_level)


@dataclass(eq=False)
class PrepaidAccount(EvidenceAccount):
    """Charges each run a deposit that no duration affects.

    What its round does not spend is saved, and later rounds stake the savings for narrower noise.
    So waits for a core can use up the savings, but never the account.
    """

    saves_deposits: bool = True

    def __post_init__(self) -> None:
        self._stored_evidence = self.spent_evidence
        # The initial savings are charged with the first round.
        self._savings = self._uncharged_savings = (
            _INITIAL_SAVINGS_SHARE * self._get_usable_balance()
        )

    def quote_stake(
        self, run_count: int, patient_seconds: float, max_evidence: float, is_measuring: bool
    ) -> Stake:
        """See EvidenceAccount."""
        deposit = self._compute_deposit(run_count)
        if not self.saves_deposits or max_evidence < _MIN_PADDED_DEPOSIT_COUNT * deposit:
            return Stake(deposit, deposit=deposit)
        evidence = deposit + self._savings * run_count / (run_count + _SAVINGS_RUN_COUNT)
        evidence = min(evidence, max_evidence, MAX_DRAW_EVIDENCE)
        if is_measuring:
            return Stake(min(evidence, _MEASURING_DEPOSIT_COUNT * deposit), deposit=deposit)
        margin_scale_count = math.log(NOISE_SHIFT * evidence / deposit / _NOISE_OVERRUN_SHARE)
        # An overrun at the widest level spends less than the deposit.
        level_count = 2 + int(math.log(evidence / deposit, LEVEL_FACTOR**2))
        return Stake(evidence, margin_scale_count, level_count, deposit)

    def open_stake(self, stake: Stake) -> None:
        """See EvidenceAccount."""
        self._savings -= stake.evidence - stake.deposit
        self.spent_evidence += stake.deposit + self._uncharged_savings
        self._uncharged_savings = 0.0
        if self.spent_evidence > self._stored_evidence:
            initial_balance = self.yearly_evidence * self.initial_share
            lease = min(initial_balance, self.get_balance()) * _PREPAID_LEASE_SHARE
            self._stored_evidence = self.spent_evidence + lease
            self.store_evidence(self._stored_evidence)

    def close_stake(self, stake: Stake, overrun_level: int | None) -> None:
        """See EvidenceAccount."""
        savings = self._savings + stake.evidence - _compute_charge(stake, overrun_level)
        self._savings = min(savings, _MAX_SAVINGS_SHARE * self._get_usable_balance())

    def _get_usable_balance(self) -> float:
        return min(self.get_balance(), self.yearly_evidence * self.initial_share / 2)

    def _compute_deposit(self, run_count: int) -> float:
        balance = self._get_usable_balance() - self._uncharged_savings
        horizon_run_count = _EXPECTED_DAILY_RUN_COUNT * _INITIAL_DAY_COUNT / 2
        return min(balance * run_count / (horizon_run_count + run_count), MAX_DRAW_EVIDENCE)


@dataclass(eq=False, kw_only=True)
class OverrunAccount(EvidenceAccount):
    """Charges only overruns. Its plans' margins are so wide that those are rare."""

    # A plan with this patient_seconds stakes this share of the balance. The sum of all margins is
    # least if the share is proportional to patient_seconds**(2/3).
    unit_patient_seconds: float
    unit_share: float
    margin_scale_count: float
    _open_evidence: float = 0.0

    def quote_stake(
        self, run_count: int, patient_seconds: float, max_evidence: float, is_measuring: bool
    ) -> Stake:
        """See EvidenceAccount."""
        share = self.unit_share * math.pow(patient_seconds / self.unit_patient_seconds, 2 / 3)
        balance = min(self.get_balance(), self.yearly_evidence * self.initial_share)
        unspent_evidence = self.yearly_evidence - self.spent_evidence - self._open_evidence
        evidence = min(balance * min(share, 1 / 4), unspent_evidence / 4, MAX_DRAW_EVIDENCE)
        evidence = min(evidence, max_evidence)
        if is_measuring:
            return Stake(compute_level_evidence(evidence, 1))
        return Stake(evidence, self.margin_scale_count, _LEVEL_COUNT)

    def open_stake(self, stake: Stake) -> None:
        """See EvidenceAccount."""
        self._open_evidence += stake.evidence

    def close_stake(self, stake: Stake, overrun_level: int | None) -> None:
        """See EvidenceAccount."""
        self._open_evidence -= stake.evidence
        if overrun_level is not None:
            self.spent_evidence += _compute_charge(stake, overrun_level)
            self.store_evidence(self.spent_evidence)


# The accounts of a dataset, with the largest patient_seconds of each one's plans.
MAX_PATIENT_SECONDS = {"rounds/ordinary": 32e-6, "rounds/wide": 0.012, "rounds/widest": math.inf}
# These add up to (4.4, 1e-5)-DP.
YEARLY_EVIDENCE = {"rounds/ordinary": 0.5, "rounds/wide": 0.2, "rounds/widest": 0.15}


def choose_account_name(patient_seconds: float) -> str:
    """Return the account of a plan."""
    return next(name for name, limit in MAX_PATIENT_SECONDS.items() if patient_seconds <= limit)


def create_account(
    name: str,
    get_day_count: Callable[[], float],
    store_evidence: Callable[[float], None],
    spent_evidence: float = 0.0,
    yearly_share: float = 1.0,
) -> EvidenceAccount:
    """Return the account called name, which may spend yearly_share of its YEARLY_EVIDENCE."""
    # The log rounds each total up, and an account without a balance would have infinite noise.
    evidence = max(YEARLY_EVIDENCE[name] * yearly_share, spent_evidence + 1e-12)
    initial_share = _INITIAL_DAY_COUNT / (_INITIAL_DAY_COUNT + _YEAR_DAY_COUNT)
    fields = get_day_count, store_evidence, spent_evidence
    if name == "rounds/ordinary":
        return PrepaidAccount(evidence, initial_share, *fields)
    if name == "rounds/wide":
        return OverrunAccount(
            evidence,
            initial_share,
            *fields,
            unit_patient_seconds=0.0004,
            unit_share=1 / 32,
            margin_scale_count=11,
        )
    # With these values, a plan over sorted pairs fits the default deadline.
    return OverrunAccount(
        evidence, 1 / 2, *fields, unit_patient_seconds=0.2, unit_share=1 / 4, margin_scale_count=8.5
    )
