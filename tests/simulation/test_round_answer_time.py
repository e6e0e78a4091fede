"""The attacks of timing_campaign against rounds, judged by the evidence that was charged."""

import math
import statistics

import pytest
from msgspec.structs import replace

from riverbend.owner.compute.rounds import gate, layout
from tests.simulation.injection import Injection, inject_bug
from tests.simulation.timing_campaign import (
    COVERED_CASES,
    LIGHT_CASE,
    STRATEGIES,
    compute_accuracy,
    run_series,
)

# One for each account.
CASES = {
    "ordinary": LIGHT_CASE,
    "wide": COVERED_CASES["linear, the largest patient"],
    "widest": COVERED_CASES["median over pairs, 1,500 rows"],
}
# Over twice the sampling error of the accuracy in 8 trials.
TOLERANCE = 0.04


def measure_accuracy(case, strategy):
    """Return the best test's accuracy, and by how much it beats a Gaussian one with the charges."""
    targets = [run_series("rounds", case, strategy, [n], bool(n % 2))[0] for n in range(8)]
    accounts = [account for target in targets for account in target.hospital.accounts.values()]
    assert all(item.spent_evidence < item.terms.yearly_evidence for item in accounts)
    charged_evidence = sum(item.spent_evidence for item in accounts) / len(targets)
    accuracy = compute_accuracy([[target.log_ratio] for target in targets])
    return accuracy, accuracy - statistics.NormalDist().cdf(math.sqrt(charged_evidence) / 2)


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("case", CASES)
def test_best_distinguisher_learns_no_more_than_was_charged(case, strategy):
    accuracy, excess = measure_accuracy(CASES[case], strategy)
    # The first is the bound of test_answer_time for one statistic.
    assert accuracy < 0.61 and excess < TOLERANCE


def test_attack_exposes_a_sensitivity_that_is_four_times_too_low():
    def divide_seconds(get_patient_seconds, request):
        return get_patient_seconds(request) / 4

    with inject_bug(Injection(layout.ScanRequest, "get_patient_seconds", divide_seconds)):
        assert measure_accuracy(LIGHT_CASE, "tuned")[1] > TOLERANCE


def keep_finished_scans(draw_result, call, elapsed_seconds, outcomes, generator):
    result = draw_result(call, elapsed_seconds, outcomes, generator)
    for index, parts in enumerate(outcomes):
        if all(values := [part.exact_values for part in parts]):
            fields = {"exact_parts": values, "part_versions": [b""] * len(values)}
            result.scans[index] = replace(result.scans[index], **fields)
    return result


def add_elapsed_time(draw_result, call, elapsed_seconds, outcomes, generator):
    result = draw_result(call, elapsed_seconds, outcomes, generator)
    return replace(result, seconds=result.seconds + elapsed_seconds)


@pytest.mark.parametrize(
    ("strategy", "leak"), [("overrun", keep_finished_scans), ("tuned", add_elapsed_time)]
)
def test_replay_exposes_a_deliberate_leak(strategy, leak):
    with (
        inject_bug(Injection(gate, "draw_result", leak)),
        pytest.raises((AssertionError, ValueError, KeyError, IndexError)),
    ):
        for seed in range(4):
            run_series("rounds", CASES["wide"], strategy, [seed], has_patient=False)
