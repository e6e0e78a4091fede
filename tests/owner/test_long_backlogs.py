"""The scheduler's own work must not grow with the square of its queue."""

from unittest import mock

from riverbend.owner.compute.jobs import Batch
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
    with count_calls("get_single_job_seconds") as method:
        hospital.scheduler.advance(hospital.now)
    assert hospital.schedule.jobs
    assert 0 < method.call_count < 10 * 100


def test_runs_that_are_cancelled_together_leave_the_queue_in_one_pass():
    class CountingList(list):
        pass_count = 0

        def __iter__(self):
            self.pass_count += 1
            return super().__iter__()

    hospital, works = queue_costly_runs(1, 100)
    queue = hospital.schedule.queue = CountingList(hospital.schedule.queue)
    for work in works:
        hospital.scheduler.cancel_work(work)
    hospital.scheduler.advance(0)
    assert not queue
    assert queue.pass_count < 5
