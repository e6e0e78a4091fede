"""The scheduler on a snapshot that exceeds the memory of its replicas."""

import itertools
import math

import pytest

from riverbend.owner.compute.arrays.placement import Placement, count_windows
from tests.simulation.hospital_model import HospitalModel, create_statistic

WINDOW_COUNT = 12


def create_statistics(count, seconds=0.1):
    statistics = [create_statistic(seconds=seconds) for _ in range(count)]
    for statistic in statistics:
        statistic.placement, statistic.min_part_count = Placement(("a", "b", "c")), WINDOW_COUNT
    return statistics


def list_windows(hospital, replica):
    """Return the windows that a replica's rounds have read, without consecutive repetitions."""
    tasks = (item.task for item in hospital.list_parts() if item.worker.replica == replica)
    numbers = (x.part_index * WINDOW_COUNT // x.part_count for x in tasks)
    return [number for number, _ in itertools.groupby(numbers)]


@pytest.mark.parametrize("worker_count", [1, 2, 8])
def test_a_replica_reads_each_window_once_for_all_queued_runs(worker_count):
    hospital, statistics = HospitalModel(worker_count=worker_count), create_statistics(20)
    works = [hospital.submit_run(statistics[i % 20], 0.03, f"researcher-{i}") for i in range(60)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30
    assert [n for name in "abc" for n in list_windows(hospital, name)] == [*range(WINDOW_COUNT)]


def test_a_replica_reads_one_window_at_once():
    hospital, [statistic] = HospitalModel(worker_count=8), create_statistics(1)
    work = hospital.submit_run(statistic, 0.03)
    hospital.run_for(0.0001)
    assert [list_windows(hospital, name) for name in "abc"] == [[0], [4], [8]]
    hospital.run_for(1)
    assert hospital.get_wait(work) < 1


@pytest.mark.parametrize("interval_seconds", [0.001, 0.05])
def test_an_overload_still_completes_runs(interval_seconds):
    hospital, works = HospitalModel(), []
    for index, statistic in enumerate(create_statistics(400, seconds=0.5)):
        works.append(hospital.submit_run(statistic, 0.3, f"researcher-{index}"))
        hospital.run_for(interval_seconds)
    hospital.run_for(30)
    # Three workers can complete about 160 in the 30 s of a deadline.
    assert hospital.get_wait(works[0]) < 20
    assert sum(hospital.get_wait(work) < 30 for work in works) > 120


@pytest.mark.parametrize("fault", ["stuck", "one stuck", "crashing", "refusing", "absent"])
def test_other_workers_take_the_windows_of_one_that_fails(fault):
    hospital, statistics = HospitalModel(worker_count=2), create_statistics(5)
    workers = [worker for worker in hospital.workers if worker.replica == "b"]
    stuck_workers = {"stuck": workers, "one stuck": workers[:1]}.get(fault, ())
    hospital.slowdowns = dict.fromkeys(stuck_workers, math.inf)
    hospital.crashing_workers = set(workers) if fault == "crashing" else set()
    hospital.refusing_replicas = {"b"} if fault == "refusing" else set()
    hospital.set_replicas("ac" if fault == "absent" else "abc")
    works = [hospital.submit_run(statistics[index % 5], 0.03) for index in range(40)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 10


def test_the_number_of_windows_grows_gradually():
    assert [count_windows(ratio) for ratio in (1.01, 1.25, 1.5, 2, 4)] == [1, 1, 2, 4, 8]
