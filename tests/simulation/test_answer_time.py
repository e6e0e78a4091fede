"""Answer times on neighbouring datasets. timing_campaign measures with more trials."""

import pytest

from riverbend.owner.compute.scheduler import Scheduler
from tests.simulation.mutations import mutate_function
from tests.simulation.timing_campaign import (
    COVERED_CASES,
    STRATEGIES,
    compute_accuracy,
    list_log_ratios,
)

# Each makes one decision read a scan's measured time.
LEAKS = {
    "the scan's time is not subtracted": (
        "tuned",
        Scheduler,
        "finish_attempt",
        "now - scan_seconds",
        "now",
    ),
    "a worker is free at its reply": (
        "queued",
        Scheduler,
        "finish_attempt",
        "[attempt.worker] = base_time + job.padded_seconds",
        "[attempt.worker] = now",
    ),
    "a reply prevents the hedge": (
        "hedge",
        Scheduler,
        "advance",
        "if job.hedge_time <= now",
        "if job.hedge_time <= now and not job.first_finished",
    ),
    "only an interrupted scan is repeated": (
        "overrun",
        Scheduler,
        "_record_scan",
        "return slot.is_measured and ",
        "return ",
    ),
}


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("case", COVERED_CASES)
def test_best_distinguisher_stays_within_the_documented_bound(case, strategy):
    assert compute_accuracy(list_log_ratios(COVERED_CASES[case], strategy, trial_count=40)) < 0.61


@pytest.mark.parametrize("leak", LEAKS)
def test_replay_exposes_a_deliberate_leak(leak):
    strategy, *mutation = LEAKS[leak]
    with mutate_function(*mutation), pytest.raises((AssertionError, ValueError, KeyError)):
        for case in COVERED_CASES:
            list_log_ratios(COVERED_CASES[case], strategy, trial_count=10)
