"""Decides whether a hospital had a reason to decline a run as pace_limit."""

import bisect
import functools
import math

from tests.faults.checker.budgets import list_earliest_times, list_known_positions


@functools.lru_cache(maxsize=64)
def _list_commit_bounds(index, log):
    return list_known_positions(index, log), list_earliest_times(index, log)


def _list_states(index, log, start_time, end_time):
    """Return the PaceStates that the ledger can have had within a span."""
    known_positions, earliest_times = _list_commit_bounds(index, log)
    start = max((position for time, position in known_positions if time < start_time), default=0)
    end = min((key for key, time in earliest_times.items() if time > end_time), default=math.inf)
    states = log.ledger.pace_states
    count = bisect.bisect(states, start, key=lambda state: state.position)
    return [state for state in states[max(count - 1, 0) :] if state.position < end]


def has_low_pace_limit(index, log, run, charge, seen_at):
    """Tell whether the limit of run's own researcher was below charge while run was open."""
    return index.requests[run.submission.request_id].submission.is_paced and any(
        state.limits.get(run.submission.client, state.default_limit) < charge
        for state in _list_states(index, log, run.submitted_at, seen_at)
    )
