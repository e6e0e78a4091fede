"""Rules about the zcdp accountant, and about the year to which a debit is charged."""

import functools
import math

from tests.faults import history
from tests.faults.checker.index import Violation

_DELTA = 1e-9
_UNITS_PER_EPSILON = 10**9
# Renyi orders minus 1. The steps are far finer than the accountant's, so no sound rho is above.
_ORDER_EXCESSES = [1e-3 * 1.002**index for index in range(12_000)]
_TOLERANCE = 1e-5


@functools.cache
def compute_max_rho(epsilon):
    """Return the largest rho that implies (epsilon, _DELTA)-DP (Canonne, Kamath and Steinke)."""

    def compute_rho(excess):
        order = 1 + excess
        offset = math.log(1 / (_DELTA * order)) / excess + math.log(excess / order)
        return (epsilon / _UNITS_PER_EPSILON - offset) / order

    return max(0, *map(compute_rho, _ORDER_EXCESSES))


def _replay_zcdp_holds(log, year):
    """Yield each new zcdp hold, with the budget and the rho that remained beside the reserve."""
    limit = basic_epsilon = charge = rho = 0
    for entry, transitions in log.steps:
        if isinstance(entry, history.PolicyChange) and entry.year <= year:
            limit = entry.limit
        for item in (item for item in transitions if item.hold.year == year):
            hold, sign = item.hold, item.get_used_multiple()
            if entry is hold and hold.rho and not (hold.is_recovered or hold.reserved_run_id):
                yield hold, limit - charge, compute_max_rho(limit - basic_epsilon) - rho
            basic_epsilon += sign * hold.epsilon * (not hold.rho)
            charge, rho = charge + sign * hold.charge, rho + sign * hold.rho


def check_zcdp_holds(index):
    for log in index.ledgers.values():
        for year in {hold.year for hold in log.holds.values() if hold.rho}:
            for hold, remaining, remaining_rho in _replay_zcdp_holds(log, year):
                rho = hold.rho * (1 - _TOLERANCE)
                if rho > remaining_rho:
                    evidence = (hold, remaining_rho)
                    yield Violation("privacy_loss_stays_within_budget", log.dataset, evidence)
                elif hold.charge * remaining_rho < rho * remaining:
                    evidence = (hold, remaining, remaining_rho)
                    yield Violation("zcdp_charges_cover_their_rho", log.dataset, evidence)


def check_years(index):
    for log in index.ledgers.values():
        for hold in log.holds.values():
            if hold.year > (log.ledger.true_year or math.inf):
                yield Violation("no_debit_uses_a_later_year", log.dataset, hold)
