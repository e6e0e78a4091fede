"""The attacks of timing_campaign, judged by the evidence that was charged."""

import itertools
import math
import statistics

import pytest
from msgspec.structs import replace

from riverbend.owner.compute.rounds import gate, layout
from riverbend.owner.compute.work import WorkerId
from tests.simulation.hospital_model import HospitalModel, create_statistic
from tests.simulation.injection import Injection, inject_bug
from tests.simulation.timing_campaign import (
    CASES,
    COVERED_CASES,
    LIGHT_CASE,
    PADDED_CASE,
    STRATEGIES,
    WIDE_CASE,
    compute_accuracy,
    list_log_ratios,
    run_series,
)

# At least one for each account.
ACCOUNT_CASES = {
    "ordinary": LIGHT_CASE,
    "ordinary, the largest patient": COVERED_CASES["linear, the largest patient"],
    "ordinary, padded": PADDED_CASE,
    "wide": WIDE_CASE,
    "wide, padded": WIDE_CASE._replace(is_padded=True),
    "widest": COVERED_CASES["median over pairs, 1,500 rows"],
    "widest, with a smaller stake": COVERED_CASES["mean over pairs, 1,500 rows"],
}
# Over twice the sampling error of the accuracy in 8 trials.
TOLERANCE = 0.04


def measure_accuracy(case, strategy):
    """Return the best test's accuracy, its excess over a Gaussian test with the charged evidence,
    and the ratio of the Fisher information to that evidence, which has no sampling error.
    """
    targets = [run_series(case, strategy, [n], bool(n % 2))[0] for n in range(8)]
    accounts = [account for target in targets for account in target.hospital.accounts.values()]
    assert all(item.spent_evidence < item.terms.yearly_evidence for item in accounts)
    charged_evidence = sum(item.spent_evidence for item in accounts) / len(targets)
    accuracy = compute_accuracy([[target.log_ratio] for target in targets])
    excess = accuracy - statistics.NormalDist().cdf(math.sqrt(charged_evidence) / 2)
    ratio = statistics.mean(target.information for target in targets) / charged_evidence
    return accuracy, excess, ratio


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("case", ACCOUNT_CASES)
def test_best_distinguisher_learns_no_more_than_was_charged(case, strategy):
    accuracy, excess, ratio = measure_accuracy(ACCOUNT_CASES[case], strategy)
    # The first is the documented bound for one statistic, plus the sampling error.
    assert accuracy < 0.61 and excess < TOLERANCE and ratio <= 1


@pytest.mark.parametrize("case", [LIGHT_CASE, PADDED_CASE], ids=["unpadded", "padded"])
def test_attack_exposes_a_sensitivity_that_is_four_times_too_low(case):
    def divide_seconds(get_patient_seconds, request):
        return get_patient_seconds(request) / 4

    with inject_bug(Injection(layout.ScanRequest, "get_patient_seconds", divide_seconds)):
        assert measure_accuracy(case, "tuned")[2] > 2


def test_attack_exposes_a_patient_who_changes_the_time_of_every_segment():
    assert measure_accuracy(PADDED_CASE._replace(is_in_every_part=True), "rotated")[2] > 2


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


def free_node_at_reply(draw_result, call, elapsed_seconds, outcomes, generator):
    result = draw_result(call, elapsed_seconds, outcomes, generator)
    return replace(result, seconds=elapsed_seconds) if result.overrun_level is None else result


def cancel_hedge(draw_result, hospital, started, elapsed_seconds, outcomes):
    """The leader learns only whether the last worker has replied before the hedge is due."""
    if hospital.now + elapsed_seconds < started.hedge_time:
        started.hedge_time = math.inf
    return draw_result(hospital, started, elapsed_seconds, outcomes)


# By strategy, a leak that it has to expose.
LEAKS = {
    "overrun": Injection(gate, "draw_result", keep_finished_scans),
    "tuned": Injection(gate, "draw_result", add_elapsed_time),
    "queued": Injection(gate, "draw_result", free_node_at_reply),
    "hedge": Injection(HospitalModel, "draw_result", cancel_hedge),
}


@pytest.mark.parametrize("strategy", LEAKS)
def test_replay_exposes_a_deliberate_leak(strategy):
    with (
        inject_bug(LEAKS[strategy]),
        pytest.raises((AssertionError, ValueError, KeyError, IndexError)),
    ):
        for seed in range(4):
            run_series(PADDED_CASE, strategy, [seed], has_patient=False)


@pytest.mark.parametrize("strategy", ["queued", "deadline", "queued hedge"])
def test_waits_for_a_core_reach_the_scheduler_only_noised(strategy):
    case = COVERED_CASES["linear, the largest patient"]._replace(patient_seconds=3e-5, slowdown=5)
    assert compute_accuracy(list_log_ratios(case, strategy, trial_count=20)) < 0.61


def test_attacks_find_a_patient_who_adds_far_more_than_her_bound():
    assert compute_accuracy(list_log_ratios(CASES["linear, 16 times p"], "tuned", 20)) > 0.72


def measure_probe_start(scan_seconds):
    """Return when the only worker starts its second round, if a run arrives during the first."""
    hospital = HospitalModel(replica_names="a")
    hospital.submit_run(create_statistic(0.1, seconds=0.11), scan_seconds)
    hospital.run_for(0.02)
    hospital.submit_run(create_statistic(seconds=0.1), 0.001)
    hospital.run_for(2)
    return hospital.rounds[1].start_time


def test_an_arrival_does_not_show_whether_a_padded_scan_has_ended():
    assert measure_probe_start(0.01) == pytest.approx(measure_probe_start(0.04))
    with inject_bug(Injection(gate, "draw_result", add_elapsed_time)):
        assert measure_probe_start(0.01) != pytest.approx(measure_probe_start(0.04))


def measure_idle_time(seed, has_patient, replica):
    """Return when the slower replica of a hedged round takes the first of many queued probes."""
    hospital = HospitalModel(seed, has_patient=has_patient, replica_names="ab")
    hospital.extra_seconds[WorkerId(replica, 0)] = 0.3
    statistic = create_statistic(seconds=0.02)
    hospital.submit_run(statistic, 0.15, patient_seconds=statistic.limits.patient_seconds)
    hospital.run_for(0.14)
    assert len(hospital.rounds) == 2
    for _ in range(20):
        hospital.submit_run(create_statistic(seconds=0.2), 0.19)
    hospital.run_for(2)
    return next(item.start_time for item in hospital.rounds[2:] if item.replica.name == replica)


@pytest.mark.parametrize("replica", "ab", ids=["first round", "hedge"])
def test_slower_round_frees_its_replica_at_a_noised_time(replica):
    without_patient, with_patient = (
        [measure_idle_time(seed, has_patient, replica) for seed in range(100)]
        for has_patient in (False, True)
    )
    pairs = itertools.product(without_patient, with_patient)
    assert statistics.mean(first < second for first, second in pairs) < 0.53


@pytest.mark.parametrize("timeout_seconds", [0.05, 30], ids=["deadline", "CPU limit"])
def test_schedule_is_equal_whether_or_not_a_late_scan_was_interrupted(timeout_seconds):
    def list_parts(seconds):
        hospital, statistic = HospitalModel(replica_names="a"), create_statistic(seconds=0.008)
        work = hospital.submit_run(statistic, seconds, timeout_seconds=timeout_seconds)
        hospital.run_for(10)
        hospital.submit_run(statistic, 0.001)
        hospital.run_for(10)
        return hospital.get_wait(work), hospital.list_parts()

    def list_times(seconds):
        wait_seconds, parts = list_parts(seconds)
        return [wait_seconds, *(part.start_time for part in parts)]

    limit_seconds = min(list_parts(0.001)[1][0].task.max_cpu_seconds, timeout_seconds)
    finished, interrupted = (list_times(limit_seconds + excess) for excess in (-1e-9, 1e-9))
    assert finished == pytest.approx(interrupted) and finished[0] > 2 * limit_seconds
