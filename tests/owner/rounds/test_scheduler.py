"""The round scheduler with modelled workers, in simulated time."""

import collections
import itertools
import math
import random
import statistics

import pytest

from riverbend.engine.compiled.morsels import list_morsels
from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.placement import Placement
from riverbend.owner.compute.deadlines import DeadlineError
from riverbend.owner.compute.rounds import noise
from riverbend.owner.compute.work import WorkerId
from riverbend.system.errors import PermissionDeniedError
from tests.simulation.hospital_model import HospitalModel, set_cost
from tests.simulation.timing_year import MACHINES, SIZES, YearSimulation, get_p99

LIGHT_SECONDS, PAIRS_SECONDS = 5e-6, 0.276


def create_known_statistic(hospital, seconds, patient_seconds=LIGHT_SECONDS, **fields):
    """Return a statistic whose cost all replicas have measured."""
    statistic = hospital.create_statistic(patient_seconds, **fields)
    set_cost(statistic, seconds)
    return statistic


def measure_wait(hospital, statistic, seconds, **options):
    work = hospital.submit_run(statistic, seconds, **options)
    hospital.run_for(60)
    return hospital.get_wait(work)


def list_part_segments(started, segment_count):
    return {s.task.part_index * segment_count // s.task.part_count for s in started.call.scans}


def list_worker_segments(batch, scan):
    """Return each worker index with each segment whose patients can change its part of scan."""
    limits, task = batch.statistic.limits, scan.task
    if not limits.max_part_count:
        return list(itertools.product(scan.worker_indexes, range(limits.segment_count)))
    return [
        (worker_index, morsel.segment_index)
        for part_index, worker_index in enumerate(scan.worker_indexes, task.part_index)
        for morsel in list_morsels(limits.segment_count, part_index, task.part_count)
        if morsel.region == "light"
    ]


@pytest.mark.parametrize("seed", range(30))
def test_random_traffic_ends_and_every_round_has_noise_for_its_layout(seed):
    generator = random.Random(seed)
    hospital = HospitalModel(seed, generator.choice([1, 2, 8]), replica_names="abc"[: 1 + seed % 3])
    bounds = [generator.choice([2e-6, 5e-6, 3e-5, 4e-4, 0.02]) for _ in range(6)]
    counts = (generator.choice([1, 3, 64]) for _ in bounds)
    items = [
        # The parts of every other statistic are whole segments.
        hospital.create_statistic(p, 7, max_run_count=next(counts), max_part_count=index % 2 * 7)
        for index, p in enumerate(bounds)
    ]
    if seed % 5 == 0:
        for item in items:
            item.placement = Placement(tuple(hospital.scheduler.queue.replicas))
            item.min_part_count = 1 + seed % 2
    hospital.draw_stall_seconds = lambda *_: generator.expovariate(5) * (generator.random() < 0.02)
    works = []
    for index in range(200):
        seconds, parameters = generator.lognormvariate(-5, 2), b"%d" % generator.randrange(20)
        fields = generator.choice(items), seconds, f"researcher-{index % 3}", 1e4
        works.append(hospital.submit_run(*fields, parameters=parameters))
        if index % 20 == 0:
            hospital.submit_planning(generator.choice([0.05, 2]))
        if generator.random() < 0.3:
            hospital.run_for(generator.expovariate(100))
    hospital.run_for(5000)
    assert max(map(hospital.get_wait, works)) < math.inf
    assert len(hospital.releases) == 210
    parameters = {work.task.runs[0]: work.parameters for work in works}
    for started in hospital.rounds:
        shifts = collections.Counter()
        account, stake = next(iter(started.stakes.items()))
        for batch, scan in zip(started.batches, started.call.scans, strict=True):
            assert len(scan.task.runs) <= batch.statistic.limits.max_run_count
            assert batch.statistic.account is account
            count = len({parameters[run] for run in scan.task.runs})
            shift = count * batch.statistic.limits.patient_seconds
            for key in list_worker_segments(batch, scan):
                shifts[key] += shift
        shift = max(shifts.values())
        spent_evidence = invert_noise_scale(shift, started.call.noise_scale)
        for scan in started.call.scans:
            # Through a shared cache, every part of a scan can move by the round's sensitivity.
            cpu_shift = shift * len(scan.worker_indexes)
            spent_evidence += invert_noise_scale(cpu_shift, scan.cpu_noise_scale)
        assert spent_evidence <= stake.evidence * (1 + 1e-9)
        charges = [value for item, value in started.charges if item in hospital.accounts.values()]
        measured = [scan for scan in started.call.scans if scan.measurement_scale]
        for scan, charge in zip(measured, charges, strict=True):
            cpu_shift = shift * len(scan.worker_indexes)
            assert invert_noise_scale(cpu_shift, scan.measurement_scale) <= charge * (1 + 1e-9)


def test_splitting_runs_over_all_workers_does_not_add_up_their_sensitivities():
    hospital = HospitalModel(worker_count=4, replica_names="b")
    for _ in range(4):
        fields = {"segment_count": 4, "max_part_count": 4}
        hospital.submit_run(create_known_statistic(hospital, 0.04, **fields), 0.04)
    hospital.run_for(1)
    [started] = hospital.rounds
    assert [sorted(scan.worker_indexes) for scan in started.call.scans] == [[0, 1, 2, 3]] * 4
    assert started.call.sensitivity_seconds == LIGHT_SECONDS


@pytest.mark.parametrize(("worker_count", "expected_count"), [(2, 2), (8, 7)])
def test_busy_leader_with_many_workers_keeps_one_core(worker_count, expected_count):
    hospital = HospitalModel(worker_count=worker_count, replica_names="a")
    for _ in range(16):
        hospital.submit_run(create_known_statistic(hospital, 0.005), 0.005)
    hospital.run_for(1)
    assert len(hospital.rounds[0].worker_indexes) == expected_count


@pytest.mark.parametrize("stall_seconds", [0, 0.03, 3], ids=["none", "overruns", "past the limit"])
def test_accounts_are_charged_for_every_scale_that_the_gate_has_shown(stall_seconds):
    def record_draws(started, *arguments):
        result, call = draw_result(started, *arguments), started.call
        if (level := result.overrun_level) is not None:
            shown[False] += (call.sensitivity_seconds / (call.noise_scale * 2**level)) ** 2
        for scan in call.scans:
            if scale := scan.get_cpu_noise_scale(level, result.seconds):
                shift = call.sensitivity_seconds * len(scan.worker_indexes)
                shown[bool(scan.measurement_scale)] += (shift / scale) ** 2
        return result

    # By whether the draws are measurements.
    hospital, shown = HospitalModel(), {False: 0.0, True: 0.0}
    draw_result, hospital.draw_result = hospital.draw_result, record_draws
    hospital.draw_stall_seconds = lambda *_: stall_seconds
    measured = hospital.create_statistic(LIGHT_SECONDS)
    for statistic in (create_known_statistic(hospital, 0.005, 1e-4), measured):
        assert measure_wait(hospital, statistic, 0.005) < 30
    assert shown[False] <= measured.account.spent_evidence
    assert 0 < shown[True] <= measured.measurement_account.spent_evidence


def invert_noise_scale(shift, noise_scale):
    evidence = (noise_scale / shift - 2.5) ** -2
    assert noise.compute_noise_scale(shift, evidence) == pytest.approx(noise_scale)
    return evidence


def test_lone_run_is_spread_over_one_node_and_needs_one_message():
    hospital = HospitalModel(worker_count=8)
    assert measure_wait(hospital, create_known_statistic(hospital, 0.08), 0.08) < 0.03
    [started] = hospital.rounds
    assert len(started.worker_indexes) == 8 and not hospital.side_attempts


def test_long_scan_is_spread_over_all_nodes():
    hospital = HospitalModel(worker_count=2)
    assert measure_wait(hospital, create_known_statistic(hospital, 1.2), 1.2) < 0.4
    assert {started.replica.name for started in hospital.rounds} == set("abc")


def test_equal_runs_are_scanned_once():
    hospital = HospitalModel(replica_names="a")
    statistic = create_known_statistic(hospital, 0.001)
    works = [hospital.submit_run(statistic, 0.001, parameters=b"") for _ in range(50)]
    hospital.run_for(1)
    assert max(map(hospital.get_wait, works)) < 1
    assert [batch.run_count for item in hospital.rounds for batch in item.batches] == [1]


def test_estimate_rises_and_falls():
    hospital = HospitalModel(worker_count=2)
    statistic, waits = hospital.create_statistic(LIGHT_SECONDS), []
    for seconds in (0.004, 0.08, 0.004):
        waits.append([measure_wait(hospital, statistic, seconds) for _ in range(300)][-20:])
        assert statistic.cost.seconds == pytest.approx(seconds, abs=0.005 + seconds / 4)
    assert statistics.median(waits[2]) < 1.3 * statistics.median(waits[0])


def test_scan_that_is_far_longer_than_expected_delays_others_only_briefly():
    hospital = HospitalModel()
    short, long = (create_known_statistic(hospital, 0.002) for _ in range(2))
    long_work, works = hospital.submit_run(long, 12, "mallory"), []
    for _ in range(100):
        hospital.run_for(0.1)
        works.append(hospital.submit_run(short, 0.002))
    hospital.run_for(30)
    assert hospital.get_wait(long_work) < 15
    assert any(part.batch.failures.min_cpu_seconds for part in hospital.list_parts())
    waits = sorted(map(hospital.get_wait, works))
    assert waits[-1] < 1 and waits[85] < 0.05


def test_backlog_of_one_researcher_delays_another_by_about_one_round():
    hospital = HospitalModel(worker_count=2)
    statistic = create_known_statistic(hospital, 0.05)
    backlog = [hospital.submit_run(statistic, 0.05, "mallory") for _ in range(1000)]
    hospital.run_for(2)
    assert measure_wait(hospital, create_known_statistic(hospital, 0.01), 0.01) < 0.6
    assert 8 < max(map(hospital.get_wait, backlog)) < 13


def test_wide_plans_leave_ordinary_runs_a_replica_and_their_evidence():
    hospital = HospitalModel(worker_count=2)
    ordinary = create_known_statistic(hospital, 0.01)
    usual_seconds = measure_wait(hospital, ordinary, 0.01)
    for patient_seconds in (0.0004, 0.005, PAIRS_SECONDS):
        statistic = hospital.create_statistic(patient_seconds)
        for _ in range(100):
            hospital.submit_run(statistic, 0.1, "mallory", 600)
    waits = []
    for _ in range(30):
        hospital.run_for(0.33)
        waits.append(hospital.submit_run(ordinary, 0.01))
    hospital.run_for(1)
    assert statistics.median(map(hospital.get_wait, waits)) <= 1.05 * usual_seconds
    assert max(map(hospital.get_wait, waits)) < 0.1


def test_sorted_pairs_fit_the_default_deadline_and_a_shorter_one_is_refused_at_once():
    hospital = HospitalModel()
    statistic = hospital.create_statistic(PAIRS_SECONDS)
    assert measure_wait(hospital, statistic, 0.5) < 28
    work = hospital.submit_run(statistic, 0.5, timeout_seconds=10)
    hospital.run_for(0.001)
    assert 20 < hospital.releases[work][1].padded_seconds < 28


@pytest.mark.parametrize("patient_seconds", [0.06, PAIRS_SECONDS, 0.51])
def test_pairs_usually_meet_the_deadline_that_release_0_5_asked_for(patient_seconds):
    def is_in_time(seed):
        hospital = HospitalModel(seed, worker_count=4)
        statistic = hospital.create_statistic(patient_seconds)
        seconds = math.ceil(43 * patient_seconds + 2)
        return measure_wait(hospital, statistic, 0.5, timeout_seconds=seconds) < seconds

    assert sum(map(is_in_time, range(100))) > 80


@pytest.mark.parametrize("patient_seconds", [0.25, 0.4])
def test_two_runs_over_sorted_pairs_fit_the_default_deadline_and_the_hubs_limit(patient_seconds):
    hospital = HospitalModel()
    statistic = hospital.create_statistic(patient_seconds)
    works = [hospital.submit_run(statistic, 0.01) for _ in range(2)]
    # The hub admits work for three quarters of the deadline, at a speed of 0.8.
    assert 2 < 0.6 * 30 / (hospital.scheduler.estimate_worker_seconds(statistic) / 3) < 3
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30


def test_estimate_that_refuses_runs_is_measured_again():
    hospital = HospitalModel()
    statistic = hospital.create_statistic(LIGHT_SECONDS)
    work = hospital.submit_run(statistic, 100, timeout_seconds=200)
    hospital.run_for(200)
    assert 30 < hospital.get_wait(work) < 200
    assert measure_wait(hospital, statistic, 100, timeout_seconds=200) > 30
    hospital.run_for(200)
    works = [hospital.submit_run(statistic, 0.01, timeout_seconds=20) for _ in range(5)]
    hospital.run_for(30)
    assert type(hospital.releases[works[0]][1]) is DeadlineError
    assert measure_wait(hospital, statistic, 0.01, timeout_seconds=20) < 20


def test_round_with_a_stuck_worker_is_hedged_on_another_replica():
    hospital = HospitalModel(worker_count=2)
    statistic = create_known_statistic(hospital, 0.02)
    hospital.slowdowns[WorkerId("a", 1)] = math.inf
    work = hospital.submit_run(statistic, 0.02)
    hospital.run_for(1)
    assert hospital.get_wait(work) < 0.12
    assert measure_wait(hospital, statistic, 0.02) < 0.03


def test_slow_replica_is_soon_avoided():
    hospital = HospitalModel()
    statistic = create_known_statistic(hospital, 0.02)
    hospital.slowdowns[WorkerId("a", 0)] = 10
    waits = [measure_wait(hospital, statistic, 0.02) for _ in range(20)]
    assert max(waits) < 0.2 and statistics.median(waits) < 0.05


def test_loss_of_one_worker_leaves_its_replica_available():
    hospital = HospitalModel(worker_count=2, replica_names="a")
    hospital.crashing_workers.add(WorkerId("a", 0))
    assert measure_wait(hospital, create_known_statistic(hospital, 0.02), 0.02) < 0.1


@pytest.mark.parametrize("fault", ["crashing_workers", "refusing_replicas"])
def test_run_survives_one_faulty_replica(fault):
    hospital = HospitalModel()
    getattr(hospital, fault).update([WorkerId("a", 0), "a"])
    assert measure_wait(hospital, create_known_statistic(hospital, 0.01), 0.01) < 0.1


def test_error_of_a_majority_reaches_the_caller():
    hospital = HospitalModel()
    hospital.refusing_replicas.update("ab")
    work = hospital.submit_run(hospital.create_statistic(LIGHT_SECONDS), 0.01)
    hospital.run_for(1)
    assert type(hospital.releases[work][1]) is PermissionDeniedError


def test_invalid_run_fails_alone():
    hospital = HospitalModel()
    statistic = create_known_statistic(hospital, 0.001)
    works = [hospital.submit_run(statistic, 0.001, is_invalid=n == 7) for n in range(30)]
    hospital.run_for(5)
    assert [n for n, work in enumerate(works) if hospital.get_wait(work) == math.inf] == [7]
    assert type(hospital.releases[works[7]][1]) is tasks.ExecutionError


def test_large_plan_runs_only_on_workers_with_its_memory():
    hospital = HospitalModel(worker_count=4)
    hospital.set_replicas("abc", (2**32, 2**32, 2**28, 2**28))
    hospital.low_memory_workers = {worker for worker in hospital.workers if worker.worker_index}
    statistic = create_known_statistic(hospital, 0.04, min_memory_bytes=2**31)
    assert measure_wait(hospital, statistic, 0.04) < 1
    assert [item.worker_indexes for item in hospital.rounds] == [{0, 1}, {0}, {0}]


def test_slow_compilations_finish_and_leave_workers_to_runs():
    hospital = HospitalModel(worker_count=2)
    statistic, slow = (create_known_statistic(hospital, 0.005) for _ in range(2))
    hospital.compilation_seconds[slow] = 3
    plannings = [hospital.submit_planning(10, "mallory") for _ in range(4)]
    slow_work, works = hospital.submit_run(slow, 0.005, "mallory"), []
    for _ in range(100):
        hospital.run_for(0.5)
        works.append(hospital.submit_run(statistic, 0.005))
    hospital.run_for(100)
    assert all(hospital.releases[work][1] is None for work in plannings)
    assert hospital.get_wait(slow_work) < 10 and max(map(hospital.get_wait, works)) < 0.5


def test_each_replica_scans_only_the_segments_that_it_holds():
    hospital = HospitalModel(worker_count=2)
    items = [create_known_statistic(hospital, 0.02, segment_count=3) for _ in range(5)]
    for item in items:
        item.placement = Placement(tuple("abc"))
    works = [hospital.submit_run(items[index % 5], 0.02) for index in range(60)]
    hospital.run_for(5)
    assert max(map(hospital.get_wait, works)) < 1
    for started in hospital.rounds:
        assert list_part_segments(started, 3) == {"abc".index(started.replica.name)}


def test_beyond_memory_each_window_is_read_once_for_all_queued_runs():
    hospital = HospitalModel(worker_count=2, replica_names="a")
    # These cannot share a round.
    bounds = [LIGHT_SECONDS, 1e-4, 4e-4] * 3
    items = [create_known_statistic(hospital, 0.02, p, segment_count=6) for p in bounds]
    for item in items:
        item.min_part_count, item.load_seconds = 3, 1.2
    works = [hospital.submit_run(items[index % 9], 0.02) for index in range(40)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30
    windows = itertools.groupby(list_part_segments(item, 3) for item in hospital.rounds)
    assert [numbers for numbers, _ in windows] == [{0}, {1}, {2}]


@pytest.mark.parametrize("machines", MACHINES)
def test_fiftieth_burst_is_as_fast_as_the_first(machines):
    ratios = []
    # One history's ratio has a sampling error of about 12%, and of 18% on shared cores.
    for seed in range(8 if machines == "shared" else 4):
        simulation = YearSimulation(SIZES["small"], LIGHT_SECONDS, machines, seed)
        # The last ten bursts repeat the runs of the first ten.
        waits = [get_p99(simulation.run_burst(seed=index % 45)) for index in range(55)]
        ratios += [late / early for early, late in zip(waits[:10], waits[-10:], strict=True)]
    assert statistics.geometric_mean(ratios) < 1.2


def test_one_statistic_cannot_spend_more_than_its_own_limit():
    hospital = HospitalModel(replica_names="a")
    hospital.load_account("rounds/ordinary", 0.0, deposit_count=20)
    statistic = hospital.create_statistic(LIGHT_SECONDS)
    for day_count in range(366):
        hospital.day_count = day_count
        for seconds in (0.001, 0.2) * 3:
            assert measure_wait(hospital, statistic, seconds) < 1
    spent_evidence = statistic.account.spent_evidence + statistic.measurement_account.spent_evidence
    assert 0.1 < statistic.own_account.spent_evidence < 0.126
    assert statistic.own_account.spent_evidence == pytest.approx(spent_evidence)
