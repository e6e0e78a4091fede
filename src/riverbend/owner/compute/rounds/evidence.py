"""The accounts that bound what a dataset's rounds reveal in a budget year.

balance    what has accrued of the yearly limit, day by day, and is not spent
deposit    a fixed, small share of the balance, which each run may spend whatever its duration
savings    the deposits that rounds have not spent, up to a limit
stake      what a round spends if it overruns, which sets its noise: deposits and some savings

So overruns, as from waits for a core, can use up the savings, but not the balance.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from riverbend.owner.compute.rounds.noise import (
    LEVEL_FACTOR,
    MAX_DRAW_EVIDENCE,
    NOISE_SHIFT,
    compute_level_evidence,
)

# The yearly limit for a patient who affects only one statistic.
MAX_STATISTIC_EVIDENCE = 0.126
# This account pays for the CPU times that improve estimates, and has no plans of its own.
MEASUREMENT_ACCOUNT_NAME = "rounds/measurements"
# The share of a stake that pays for the scans' CPU times, which an overrun shows.
CPU_SHARE = 1 / 12
_YEAR_DAY_COUNT = 366
# Without runs, the savings grow by this share of the accrual.
_IDLE_ACCRUAL_SHARE = 3 / 4
# A round stakes at most this share of the savings, and of what remains of the yearly limit.
_MAX_STAKED_SHARE = 1 / 4
# Only a round that has to meet a deadline stakes more than this.
_MAX_USUAL_STAKE = 0.02
# The sum of all waits is least if a stake grows with these powers of its sensitivity and deposits.
_SENSITIVITY_EXPONENT, _DEPOSIT_EXPONENT = 2 / 3, 1 / 2
# Stakes are constant while the savings exceed this share of their limit, so that a burst which
# starts with full savings is no faster than the next.
_AMPLE_SHARE = 1 / 3
# From this many pending runs on, a run has all the deposits of a burst.
_BURST_RUN_COUNT = 5.25
# Noise alone causes overruns that take at most this share of the deposits.
_NOISE_OVERRUN_SHARE = 1 / 5
# The log is given this share of the usable balance more than is needed, so that few rounds need an
# entry. A new leader counts it as spent.
_LEASE_SHARE = 1 / 64


class AccountTerms(NamedTuple):
    """The constants of one account."""

    # Its plans' largest patient_seconds.
    max_patient_seconds: float
    yearly_evidence: float
    # The share of that which has accrued when the year starts.
    initial_share: float
    # Deposits and savings are constant while the balance exceeds this share of the initial one.
    usable_share: float
    # The number of deposits that the usable balance pays for.
    deposit_count: float
    # The limit of the savings, as a share of the usable balance.
    savings_share: float
    # A round with this sensitivity and one deposit stakes a twelfth of the full savings.
    unit_sensitivity_seconds: float
    max_margin_scale_count: float
    # The log covers the stakes of running rounds, which a new leader counts as spent. If they are
    # too large to forfeit after every leader, each is taken off the log when its round ends.
    returns_stakes: bool = False
    # The deposits of a run in a burst, where a margin delays other runs too, and busy cores cause
    # more overruns.
    max_deposit_count: float = 12


# The yearly limits add up to (4.4, 1e-5)-DP. The first account starts with the deposits of 50
# bursts of 400 runs, and accrues those of one a day.
# Deposits shrink only if more is really spent.
ACCOUNT_TERMS = {
    "rounds/ordinary": AccountTerms(
        256e-6, 0.54, 1 / 6, 1 / 4, 200_000, 1 / 2, 150e-6, 12, max_deposit_count=27
    ),
    "rounds/wide": AccountTerms(0.012, 0.12, 1 / 3, 1 / 2, 30_000, 1, 300e-6, 12),
    "rounds/widest": AccountTerms(math.inf, 0.13, 1, 1, 70_000, 1, 0.04, 11, True),
    MEASUREMENT_ACCOUNT_NAME: AccountTerms(0, 0.06, 1 / 4, 1, 1000, 0, 1, 0),
}


def choose_account_name(patient_seconds: float) -> str:
    """Return the account of a plan."""
    items = ACCOUNT_TERMS.items()
    return next(name for name, terms in items if patient_seconds <= terms.max_patient_seconds)


def derive_statistic_terms(terms: AccountTerms) -> AccountTerms:
    """Return the terms of one statistic's own account, which starts with the stakes of terms."""
    initial_share = terms.initial_share * terms.yearly_evidence / MAX_STATISTIC_EVIDENCE
    initial_share = min(initial_share, max(terms.initial_share, 3 / 4))
    return terms._replace(yearly_evidence=MAX_STATISTIC_EVIDENCE, initial_share=initial_share)


class Stake(NamedTuple):
    """The evidence that a round spends if it overruns at level 0."""

    evidence: float
    # The part of evidence that is its runs' own.
    deposit: float
    # By how many noise scales its padded duration exceeds its estimate, or 0 if it has none.
    margin_scale_count: float = 0.0
    level_count: int = 1

    def scale(self, factor: float) -> "Stake":
        """Return a share of it."""
        return self._replace(evidence=self.evidence * factor, deposit=self.deposit * factor)


class EvidenceAccount:
    """The spent evidence and the stakes of running rounds stay below terms.yearly_evidence.

    get_day_count returns the days since the start of the budget year. store_evidence proposes a
    new total to the log, ahead of every later hold and decline. It is lower than the last only with
    terms.returns_stakes.
    """

    def __init__(
        self,
        terms: AccountTerms,
        get_day_count: Callable[[], float],
        store_evidence: Callable[[float], None],
        spent_evidence: float = 0.0,
    ) -> None:
        self.terms = terms
        self.spent_evidence = self._stored_evidence = spent_evidence
        self._get_day_count, self._store_evidence = get_day_count, store_evidence
        self._staked_evidence = 0.0
        # Counts the stakes that have been closed.
        self.change_count = 0
        self._savings = self._get_max_savings()
        self._refill_day_count = get_day_count()
        # Recent deposits beyond the accrual, up to a day's. The savings do not get both.
        self._excess_deposits = 0.0

    def count_run_deposits(self, pending_count: int) -> float:
        """Return how many deposits a run has that starts while pending_count runs are pending."""
        share = min(math.log(max(pending_count, 1), _BURST_RUN_COUNT), 1)
        return math.pow(self.terms.max_deposit_count, share)

    def quote_deposits(self, deposit_count: float) -> float:
        """Return the evidence of that many deposits."""
        share = deposit_count / (self.terms.deposit_count + deposit_count)
        return min(share * self._get_usable_balance(), self.get_max_stake())

    def get_max_stake(self) -> float:
        """Return the most evidence that one draw may spend now."""
        return min(_MAX_STAKED_SHARE * self._get_unspent_evidence(), MAX_DRAW_EVIDENCE)

    def quote_stake(
        self, deposit_count: float, sensitivity_seconds: float, max_evidence: float
    ) -> Stake:
        """Return the stake of a padded round that has no use for more than max_evidence.

        An infinite sensitivity_seconds gives the largest stake.
        """
        terms, deposit = self.terms, self.quote_deposits(deposit_count)
        share = math.pow(
            sensitivity_seconds / terms.unit_sensitivity_seconds, _SENSITIVITY_EXPONENT
        )
        share *= math.pow(deposit_count, _DEPOSIT_EXPONENT)
        if savings := max(self._savings, 0):
            savings = min(share * min(savings, _AMPLE_SHARE * self._get_max_savings()), savings)
        evidence = deposit + _MAX_STAKED_SHARE * savings
        if sensitivity_seconds < math.inf:
            evidence = min(evidence, _MAX_USUAL_STAKE)
        evidence = max(min(evidence, max_evidence, self.get_max_stake()), deposit)
        scale_count = math.log(NOISE_SHIFT * evidence / deposit / _NOISE_OVERRUN_SHARE)
        # An overrun at the widest level spends less than the deposit.
        level_count = 2 + int(math.log(evidence / deposit, LEVEL_FACTOR**2))
        return Stake(evidence, deposit, min(scale_count, terms.max_margin_scale_count), level_count)

    def spend_evidence(self, evidence: float) -> None:
        """Charge up to get_max_stake() to the balance, for a draw that is shown in any case."""
        self.spent_evidence += evidence
        self._update_log()

    def open_stake(self, stake: Stake) -> None:
        """Set aside the last result of quote_stake."""
        self._staked_evidence += stake.evidence
        self._savings -= stake.evidence - stake.deposit
        self._update_log()

    def close_stake(
        self, stake: Stake, overrun_level: int | None, is_past_limit: bool = False
    ) -> None:
        """Spend or return a stake. A round without a reply counts as an overrun at level 0.

        If its noised time is_past_limit of a scan, that scan's CPU time was drawn at level 0.
        """
        terms, day_count = self.terms, self._get_day_count()
        charge, cpu_evidence = 0.0, stake.evidence * CPU_SHARE * is_past_limit
        if overrun_level is not None:
            charge = compute_level_evidence(stake.evidence - cpu_evidence, overrun_level)
            charge += cpu_evidence
        self._staked_evidence -= stake.evidence
        self.spent_evidence += charge
        self.change_count += 1
        self._update_log()
        year_share = (day_count - self._refill_day_count) / _YEAR_DAY_COUNT
        accrual = terms.yearly_evidence * (1 - terms.initial_share) * year_share
        savings = self._savings + stake.evidence - charge
        credit = _IDLE_ACCRUAL_SHARE * accrual - stake.deposit - self._excess_deposits
        self._excess_deposits = min(max(-credit, 0), terms.yearly_evidence / _YEAR_DAY_COUNT)
        self._savings = min(savings + max(credit, 0), self._get_max_savings())
        self._refill_day_count = day_count

    def _update_log(self) -> None:
        evidence = self.spent_evidence + self._staked_evidence
        if self.terms.returns_stakes:
            self._store_evidence(evidence)
        elif evidence > self._stored_evidence:
            balance = min(self._get_usable_balance(), self._get_unspent_evidence())
            self._stored_evidence = evidence + _LEASE_SHARE * balance
            self._store_evidence(self._stored_evidence)

    def _get_max_savings(self) -> float:
        return self.terms.savings_share * self._get_usable_balance()

    def _get_unspent_evidence(self) -> float:
        # The log rounds each total up to a multiple of 1e-12, so it can reach the limit.
        return max(self.terms.yearly_evidence - self.spent_evidence - self._staked_evidence, 1e-18)

    def _get_usable_balance(self) -> float:
        terms = self.terms
        year_share = min(max(self._get_day_count() / _YEAR_DAY_COUNT, 0), 1)
        accrued_share = terms.initial_share + (1 - terms.initial_share) * year_share
        balance = terms.yearly_evidence * accrued_share - self.spent_evidence
        # After a leader whose clock was ahead, more may be spent than has accrued by this one's.
        balance = max(balance, self._get_unspent_evidence() * terms.initial_share / 64)
        return min(balance, terms.yearly_evidence * terms.initial_share * terms.usable_share)
