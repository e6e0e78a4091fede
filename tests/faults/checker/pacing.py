"""Decides whether a hospital had a reason to decline a run as pace_limit."""

import bisect
import functools
import math

from tests.faults import history
from tests.faults.checker.budgets import list_earliest_times, list_known_positions


def _compute_max_price(log, submission):
    """Return an upper bound on the full price of a run. A charge is in proportion to its rho."""
    holds = [hold for hold in log.holds.values() if hold.charge]
    if not holds or not all(hold.rho for hold in holds):
        return submission.epsilon
    own_holds = (hold for hold in holds if hold.request_id == submission.request_id)
    rho_factor = next((hold.rho / hold.epsilon**2 for hold in own_holds), 0.5e-18)
    rate = max(hold.charge / hold.rho for hold in holds)
    return math.ceil(rate * rho_factor * submission.epsilon**2) + 1


class PaceCauses:
    """Compares a run with its own researcher's limits, in the states that it can have met."""

    def __init__(self, index):
        self._index = index
        self._list_known_positions = functools.cache(functools.partial(list_known_positions, index))
        self._list_earliest_times = functools.cache(functools.partial(list_earliest_times, index))

    def has_cause(self, run, dataset, seen_at):
        """Tell whether run had a price above its limit between its submission and seen_at."""
        log, submission = self._index.ledgers.get(dataset), run.submission
        if not (log and self._index.requests[submission.request_id].submission.is_paced):
            return False
        price = _compute_max_price(log, submission)
        return any(
            state.limits.get(submission.client, state.default_limit) < price
            and not self._is_free(log, submission, state)
            for state in self._list_states(log, run.submitted_at, seen_at)
        )

    def _list_states(self, log, start_time, end_time):
        states = log.ledger.pace_states
        known = (
            position for time, position in self._list_known_positions(log) if time < start_time
        )
        count = bisect.bisect(states, max(known, default=0), key=lambda state: state.position)
        times = self._list_earliest_times(log).items()
        end = min((position for position, time in times if time > end_time), default=math.inf)
        return [state for state in states[max(count - 1, 0) :] if state.position < end]

    def _is_free(self, log, submission, state):
        """Tell whether one settled draw of the run's own request sufficed in state."""
        is_shared = self._index.requests[submission.request_id].submission.is_shared
        # A restore can lose the values of a settled debit.
        if self._index.restores[log.owner] or not (
            is_shared if submission.reuse is None else submission.reuse
        ):
            return False
        return any(
            (hold.request_id, hold.parameters) == (submission.request_id, submission.parameters)
            and (is_shared or hold.researcher == submission.client)
            and hold.epsilon >= submission.epsilon
            and hold.publication_id == state.publication_id
            and log.states[hold.run_id] == ["held", "settled"]
            for entry in log.ledger.entries
            if isinstance(entry, history.Settlement) and entry.position <= state.position
            for hold in filter(None, map(log.holds.get, entry.settled))
        )

    def explains_refusal(self, run, submission):
        """A client refuses by a report of any age, if the hospital does not answer its check."""
        dataset, separator, _ = submission.message.partition(" would decline the run as pace_limit")
        if not (separator and (log := self._index.ledgers.get(dataset))):
            return False
        price = _compute_max_price(log, run.submission)
        return any(
            state.limits.get(submission.client, state.default_limit) < price
            for state in self._list_states(log, -math.inf, submission.completed_at)
        )
