"""The scheduler's own work must not grow with the square of its queue."""

from unittest import mock

from riverbend.owner.compute.rounds.queue import Batch
from tests.simulation.hospital_model import HospitalModel, create_statistic


def queue_costly_runs(statistic_count, run_count):
    hospital = HospitalModel(worker_count=4)
    statistics = [create_statistic(12, seconds=12.1) for _ in range(statistic_count)]
    works = [
        hospital.submit_run(statistics[index % statistic_count], 0.01, timeout_seconds=86_400)
        for index in range(run_count)
    ]
    return hospital, works


def count_calls(name):
    return mock.patch.object(Batch, name, autospec=True, side_effect=getattr(Batch, name))


def test_a_round_reads_the_queue_a_few_times_however_many_statistics_it_has():
    hospital, _ = queue_costly_runs(50, 100)
    hospital.run_for(1)
    with count_calls("estimate_seconds") as method:
        hospital.scheduler.advance(hospital.now)
    assert hospital.scheduler.queue.list_rounds()
    assert 0 < method.call_count < 10 * 100


def test_runs_that_are_cancelled_together_leave_the_queue_in_one_pass():
    hospital, works = queue_costly_runs(1, 100)
    with count_calls("is_needed") as method:
        for work in works:
            hospital.scheduler.cancel_work(work)
        hospital.scheduler.advance(0)
    assert not hospital.scheduler.queue.batches
    assert method.call_count < 5 * 100
