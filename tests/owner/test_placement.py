"""The scheduler on a snapshot whose segments the replicas divide among them."""

import math

import pytest

from riverbend.deploy.provisioning import ClusterSettings, plan_data_memory
from riverbend.engine.synthetic import split_row_counts
from riverbend.owner.compute.arrays.placement import Placement
from riverbend.storage.array_groups import (
    list_part_segments,
)
from riverbend.storage.format import SEGMENT_ROW_COUNT
from riverbend.storage.tiles.groups import count_segment_bytes
from tests.simulation.hospital_model import HospitalModel, create_statistic

MEMBERS = ("a", "b", "c")


def run_burst(hospital, placement, run_count=40):
    statistics = [create_statistic(seconds=0.1) for _ in range(5)]
    for statistic in statistics:
        statistic.placement = placement
    works = [hospital.submit_run(statistics[index % 5], 0.03) for index in range(run_count)]
    hospital.run_for(30)
    return max(map(hospital.get_wait, works))


@pytest.mark.parametrize("live_replicas", [MEMBERS, ("a", "c"), ("b", "c")])
@pytest.mark.parametrize("segment_count", [3, 4, 125])
def test_every_part_runs_where_its_segments_are(live_replicas, segment_count):
    hospital, placement = HospitalModel(worker_count=4), Placement(live_replicas)
    hospital.set_replicas(live_replicas)
    assert run_burst(hospital, placement) < 2
    for part in hospital.list_parts():
        task, replica = part.task, part.worker.replica
        preferred = set(placement.list_segments(replica, segment_count))
        assert len(preferred) <= segment_count / len(live_replicas) + 2
        assert preferred >= set(list_part_segments(segment_count, task.part_index, task.part_count))


@pytest.mark.parametrize("fault", ["stuck", "crashing", "refusing", "absent"])
def test_other_replicas_take_the_parts_of_one_that_fails(fault):
    hospital = HospitalModel(worker_count=2)
    workers = {worker for worker in hospital.workers if worker.replica == "b"}
    hospital.slowdowns = dict.fromkeys(workers, math.inf if fault == "stuck" else 1)
    hospital.crashing_workers = workers if fault == "crashing" else set()
    hospital.refusing_replicas = {"b"} if fault == "refusing" else set()
    hospital.set_replicas("ac" if fault == "absent" else "abc")
    assert run_burst(hospital, Placement(MEMBERS)) < 10


@pytest.mark.parametrize("memory_bytes", [115 << 30, 125 << 30, 512 << 30])
def test_local_cluster_holds_its_preferred_segments_within_the_machine(memory_bytes):
    settings, row_counts = ClusterSettings(hospital_count=40), split_row_counts(12 * 10**8, 40, 0)
    sizes, used_bytes = plan_data_memory(settings, row_counts, memory_bytes), 0
    for name, row_count in zip(settings.get_hospital_names(), row_counts, strict=True):
        segment_count = math.ceil(row_count / SEGMENT_ROW_COUNT)
        share = sizes[name] / count_segment_bytes(settings.schema) / segment_count
        assert share >= (1 if segment_count < 3 else 1 / 3)
        used_bytes += 3 * min(share, 1) * 44.5 * row_count
    assert used_bytes + 123 * (250 << 20) < memory_bytes


def test_late_parts_on_contended_cores_cause_no_load_on_another_replica():
    hospital, placement = HospitalModel(worker_count=4), Placement(MEMBERS)
    hospital.slowdowns = dict.fromkeys(hospital.workers, 15)
    statistics, works = [create_statistic(0.02, 0.05) for _ in range(40)], []
    for index in range(200):
        statistic = statistics[index % len(statistics)]
        statistic.placement = placement
        hospital.slowdowns[hospital.workers[0]] = 250 if 40 <= index < 100 else 15
        works.append(hospital.submit_run(statistic, 0.03, f"researcher-{index}"))
        hospital.run_for(0.05)
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 10
    for worker, task, _, _ in hospital.list_parts():
        assert worker.replica == placement.find_replica(task.part_index, task.part_count)


def test_a_short_deadline_moves_the_part_of_a_paused_replica_in_time():
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.1)
    statistic.placement, hospital.slowdowns = Placement(MEMBERS), {hospital.workers[1]: math.inf}
    work = hospital.submit_run(statistic, 0.03, timeout_seconds=0.9)
    hospital.run_for(2)
    assert hospital.get_wait(work) < 0.9


@pytest.mark.parametrize(
    ("load_seconds", "stall_seconds", "is_moved"),
    [(3, 12, False), (3, 20, True), (0.1, 6, True), (60, 20, False)],
)
def test_part_moves_only_if_a_load_and_a_reload_are_faster_and_in_time(
    load_seconds, stall_seconds, is_moved
):
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.1)
    statistic.placement, statistic.load_seconds = Placement(MEMBERS), load_seconds
    hospital.draw_stall_seconds = lambda worker, _: stall_seconds * (worker.replica == "b")
    work = hospital.submit_run(statistic, 0.03)
    hospital.run_for(30)
    assert hospital.get_wait(work) < 30
    replicas = [part.worker.replica for part in hospital.list_parts() if part.task.part_index == 1]
    assert (replicas != ["b"]) == is_moved
