"""The order, batching and splitting of the leader's queue."""

import asyncio

import pytest

from riverbend.owner.compute import tasks
from riverbend.owner.compute.job_queue import JobQueue
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.encoding import Signed
from riverbend.system.errors import InvalidRequestError, UnavailableError


class Harness:
    """A queue on a clock that only the test advances. A run's payload is its name."""

    def __init__(self, loop):
        self.now = 0.0
        loop.time = lambda: self.now
        self.queue = JobQueue(lambda snapshot_id: 100)
        self.futures = {}

    def add_runs(self, request_id, names, researcher=None):
        for name in map(str, names):
            signed = Signed(payload=name.encode(), signature=b"", certificate=b"")
            task = tasks.ComputePartials(request_id, "hospital/visits", "0" * 64, [signed])
            self.futures[name] = self.queue.add_run(task, researcher or name)

    def take_jobs(self, running_seconds=0.0):
        jobs = []
        while self.queue.find_next_job():
            jobs.append(self.queue.take_next_job(running_seconds))
            running_seconds += jobs[-1].task.estimated_seconds
        return jobs

    def complete_job(self, job, scan_seconds=0.001):
        candidates = [Candidate("", run.payload, b"", b"") for run in job.task.runs]
        if job.task.part_count > 1:
            computed = tasks.Computed([], b"%d" % job.task.part_index, scan_seconds, 0.0)
        else:
            computed = tasks.Computed(candidates, b"", scan_seconds, 0.0)
        self.queue.complete_job(job, computed)

    def set_cost(self, request_id, scan_seconds):
        self.add_runs(request_id, ["first"])
        self.complete_job(*self.take_jobs(), scan_seconds)


@pytest.fixture
def harness():
    loop = asyncio.new_event_loop()

    async def create_harness():
        return Harness(loop)

    yield loop.run_until_complete(create_harness())
    loop.close()


def list_names(job):
    return [run.payload.decode() for run in job.task.runs]


def test_queued_runs_of_one_statistic_share_a_job_and_get_their_own_candidates(harness):
    for request_id in "ab":
        harness.set_cost(request_id, 0.001)
    for request_id, name in zip("abaab", "12345", strict=True):
        harness.add_runs(request_id, name)
    jobs = harness.take_jobs()
    assert list(map(list_names, jobs)) == [["1", "3", "4"], ["2", "5"]]
    for job in jobs:
        harness.complete_job(job)
    assert [harness.futures[name].result().plaintext.decode() for name in "12345"] == list("12345")
    assert len(harness.queue) == 0


def test_a_statistic_of_unknown_cost_is_not_batched(harness):
    harness.add_runs("a", "123")
    assert list(map(list_names, harness.take_jobs())) == [["1"], ["2"], ["3"]]


def test_on_contended_cores_a_statistic_of_unknown_cost_has_small_batches(harness):
    harness.queue.is_contended = True
    harness.add_runs("a", "123456")
    assert list(map(list_names, harness.take_jobs())) == [list("1234"), list("56")]


@pytest.mark.parametrize("worker_count", [1, 3, 24])
@pytest.mark.parametrize("scan_seconds", [1e-5, 0.004, 0.03, 0.2, 3.0])
def test_every_part_of_every_run_is_in_one_job_of_bounded_size(harness, scan_seconds, worker_count):
    harness.set_cost("a", scan_seconds)
    harness.queue.worker_count = worker_count
    harness.add_runs("a", range(200))
    shares = {str(name): [] for name in range(200)}
    for job in harness.take_jobs():
        assert len(job.task.runs) <= tasks.MAX_BATCH_COUNT
        assert len(job.task.runs) * scan_seconds / job.task.part_count <= 0.15 + 1e-9
        for name in list_names(job):
            shares[name].append((job.task.part_index, job.task.part_count))
    for parts in shares.values():
        assert sorted(parts) == [(index, len(parts)) for index in range(len(parts))]


def test_batches_leave_no_worker_idle(harness):
    harness.set_cost("a", 0.008)
    harness.queue.worker_count = 8
    harness.add_runs("a", range(16))
    assert len(harness.take_jobs()) >= 8


def test_a_lone_run_is_split_over_idle_workers_and_then_summed(harness):
    harness.set_cost("a", 0.08)
    harness.queue.worker_count = 4
    harness.add_runs("a", "1")
    parts = harness.take_jobs()
    assert [(job.task.part_index, job.task.part_count) for job in parts] == [
        (index, 4) for index in range(4)
    ]
    for job in reversed(parts):
        assert not harness.take_jobs()
        harness.complete_job(job)
    (last_job,) = harness.take_jobs()
    assert sorted(last_job.task.exact_parts) == [b"0", b"1", b"2", b"3"]
    harness.complete_job(last_job)
    assert harness.futures["1"].result().plaintext == b"1"


def test_a_busy_researcher_delays_another_by_one_job(harness):
    harness.set_cost("a", 0.05)
    harness.add_runs("a", range(400), researcher="busy")
    harness.now += 0.01
    harness.add_runs("b", ["other"])
    assert list_names(harness.take_jobs()[1]) == ["other"]


def test_a_batch_takes_no_run_from_far_back_in_the_queue(harness):
    harness.set_cost("a", 0.001)
    harness.add_runs("a", "1")
    harness.add_runs("b", "2")
    harness.now += 0.6
    harness.add_runs("a", "3")
    assert list(map(list_names, harness.take_jobs())) == [["1"], ["2"], ["3"]]


def test_a_later_run_does_not_wait_for_all_parts_of_a_long_scan(harness):
    harness.set_cost("a", 6.0)
    harness.add_runs("a", ["slow"])
    harness.now += 0.1
    harness.add_runs("b", ["other"])
    assert list_names(harness.take_jobs()[1]) == ["other"]


@pytest.mark.parametrize("scan_seconds", [0.001, 0.12], ids=["whole", "split"])
def test_a_failed_batch_is_repeated_run_by_run(harness, scan_seconds):
    harness.set_cost("a", scan_seconds)
    harness.queue.worker_count = 3
    harness.add_runs("a", "123")
    first_job, *other_parts = harness.take_jobs(running_seconds=10.0)
    assert list_names(first_job) == ["1", "2", "3"]
    assert bool(other_parts) == (scan_seconds > 0.1)
    harness.queue.fail_job(first_job, InvalidRequestError("a run is invalid"))
    for job in other_parts[:1]:
        harness.queue.fail_job(job, InvalidRequestError("a run is invalid"))
    for job in other_parts[1:]:
        harness.complete_job(job)
    jobs = harness.take_jobs(running_seconds=10.0)
    assert list(map(list_names, jobs)) == [["1"], ["2"], ["3"]]
    harness.complete_job(jobs[0])
    harness.queue.fail_job(jobs[1], InvalidRequestError("run 2 is invalid"))
    harness.complete_job(jobs[2])
    assert str(harness.futures["2"].exception()) == "run 2 is invalid"
    assert [harness.futures[name].result().plaintext for name in "13"] == [b"1", b"3"]


def test_a_withdrawn_run_is_not_computed_and_does_not_affect_its_batch(harness):
    harness.set_cost("a", 0.001)
    harness.add_runs("a", "12345")
    for name in "13":
        harness.futures[name].cancel()
    (job,) = harness.take_jobs()
    assert list_names(job) == ["2", "4", "5"]
    harness.futures["4"].cancel()
    harness.complete_job(job)
    assert [harness.futures[name].result().plaintext for name in "25"] == [b"2", b"5"]


def test_a_reply_with_too_few_candidates_is_given_to_no_run(harness):
    harness.set_cost("a", 0.001)
    harness.add_runs("a", "12")
    computed = tasks.Computed([Candidate("", b"2", b"", b"")], b"", 0.0, 0.0)
    harness.queue.complete_job(*harness.take_jobs(), computed)
    assert all(isinstance(harness.futures[name].exception(), UnavailableError) for name in "12")
